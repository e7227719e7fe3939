"""The promises of service: what gets through, what stations and operators are told, and when.

A gate that dropped every write would pass nearly all of checks.py.
"""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from math import inf

from . import score
from .checks import Findings, check
from .layout import SLUGGISH, Fault
from .record import Json, Request
from .trace import MARGIN, Trace

# The manual gives no figure for losses between faults. This is 20 times the README's for a flood.
CALM_LOSS = 0.01
# The manual's dearest fault of one node costs 100 ms of writes.
LONGEST_OUTAGE = 0.1
# Machines start a schedule at slightly different times, so a fault can come this early.
EARLY = 0.5
# The lead goes back 250 ms after a node has started, linked up and caught up.
LEAD_RETURNS = 1.0


def pipelined_writes(trace: Trace) -> list[Request]:
    requests = trace.record.requests
    return [r for r in requests if r.kind == "write" and r.style == "pipeline" and r.sent]


def single_faults(trace: Trace) -> Iterator[Fault]:
    """The faults of one node, or one link, that have no other fault within a second."""
    schedule = trace.record.schedule
    for fault in schedule:
        near = (
            f.at - 1 < fault.at + fault.seconds and fault.at - 1 < f.at + f.seconds
            for f in schedule
        )
        if sum(near) == 1 and (len(fault.nodes) == 1 or fault.kind == "cut-link"):
            yield fault


def events(trace: Trace, name: str) -> list[Json]:
    return [event for event in trace.record.events if event["event"] == name]


@check
def a_healthy_cell_serves(trace: Trace) -> Findings:
    calm = [r for r in trace.record.requests if r.style == "pipeline" and trace.calm(r.time)]
    for kind in ("write", "poll"):
        served = [bool(r.answer) and not r.refused for r in calm if r.kind == kind]
        if served.count(False) > CALM_LOSS * len(served):
            yield f"between faults, {served.count(False)} of {len(served)} {kind}s weren't served"


@check
def the_others_write_on(trace: Trace) -> Findings:
    for fault, seconds in outages(trace):
        if seconds > LONGEST_OUTAGE:
            yield f"writes went unserved for {seconds * 1e3:.0f} ms in {fault}"


def outages(trace: Trace) -> Iterator[tuple[Fault, float]]:
    """For each fault, the longest outage of the other stations: together, or those of one node.

    Both ends of a cut link are still sound nodes, so their stations count too.
    """
    record = trace.record
    writes = [r for r in record.requests if r.kind == "write" and r.sent]
    writes = [write for write in writes if write.controller != SLUGGISH]
    times = [request.time for request in writes]
    for fault in single_faults(trace):
        at = record.start + fault.at
        until = record.start + min((f.at for f in record.schedule if f.at > fault.at), default=inf)
        during = writes[bisect_left(times, at - EARLY) : bisect_left(times, until)]
        others = [write for write in during if write.node not in fault.nodes]
        groups: dict[tuple[str, str], list[Request]] = defaultdict(list)
        for write in during if fault.kind == "cut-link" else others:
            groups[write.node, write.controller].append(write)
            groups[write.node, "any"].append(write)
        over = at + fault.seconds + 1
        together = outage(trace, others, over, lambda write: write.controller)
        apart = [outage(trace, group, over, lambda write: write.node) for group in groups.values()]
        yield fault, max([together, *apart])


def outage(
    trace: Trace, writes: list[Request], over: float, party: Callable[[Request], str]
) -> float:
    """The longest time from a first unserved write, sent before `over`, to a last.

    An outage lasts until each party that missed a write has had one arrive in time. The wait for
    that write isn't counted, since its stations may have had nothing to send.
    """
    began = longest = 0.0
    missed: set[str] = set()
    for write in writes:
        if write.time >= over and not missed:
            break
        if arrived_in_time(trace, write):
            missed.discard(party(write))
        elif not answered_from_the_log(trace, write):
            began = began if missed else write.time
            missed.add(party(write))
            delay = score.delay(trace, write) if write.style == "pipeline" else inf
            overdue = delay - trace.record.deadline if delay < inf else 0
            longest = max(longest, write.time + overdue - began)
    return longest


def arrived_in_time(trace: Trace, write: Request) -> bool:
    receipts = trace.received.get((write.station, write.pdu), [])
    return any(0 <= receipt.time - write.time <= trace.record.deadline for receipt in receipts)


def answered_from_the_log(trace: Trace, write: Request) -> bool:
    """Such a resend is no miss, but doesn't show that its controller gets anything either."""
    is_prompt = write.answer is not None and write.answered - write.time <= trace.record.deadline
    return is_prompt and not write.refused and (write.station, write.pdu) in trace.received


@check
def harmless_faults_cost_nothing(trace: Trace) -> Findings:
    """A follower's fault, one stalled disk and a planned restart cost other stations no write."""
    terms, writes = list(score.terms(trace)), pipelined_writes(trace)
    times = [write.time for write in writes]
    for fault in single_faults(trace):
        at = trace.record.start + fault.at
        begin, end = at - EARLY, at + fault.seconds
        leaders = {score.leader_at(terms, begin)}
        leaders |= {node for when, node in terms if begin <= when < end}
        follows = fault.kind != "cut-link" and fault.nodes[0] not in leaders
        if follows or fault.kind in ("restart", "slow-disk"):
            # The backlog of a node's stations may crowd others out once their cut has healed.
            end += -MARGIN if fault.kind in ("cut-all", "cut-floor") else 1
            during = writes[bisect_left(times, begin) : bisect_left(times, end)]
            others = [write for write in during if write.node not in fault.nodes]
            if lost := [write for write in others if score.delay(trace, write) == inf]:
                first = lost[0].time - trace.record.start
                yield f"{len(lost)} of {len(others)} writes lost, from {first:.3f} s, in {fault}"


@check
def doubts_come_from_faults(trace: Trace) -> Findings:
    for journey in trace.journeys:
        if journey.logged.outcome == "in_doubt" and trace.calm(journey.logged.time):
            yield str(journey)


@check
def refusals_are_true(trace: Trace) -> Findings:
    """Exception 10 says that this attempt never arrived, and only some controllers give it."""
    for key, requests in trace.sent.items():
        refusals = sum(request.refused for request in requests)
        doubts = sum(j.logged.outcome == "in_doubt" for j in trace.logged.get(key, []))
        if refusals and refusals + max(len(trace.received.get(key, [])), doubts) > len(requests):
            yield f"refused, but arrived or in doubt: {requests}"


@check
def drops_are_told_where_asked(trace: Trace) -> Findings:
    """A write that its own running node is left alone with certainly gets nowhere."""
    telling = trace.record.telling
    for request in trace.record.requests:
        told = request.kind == "malformed" and request.controller in telling
        if told and request.sent and not request.answer and trace.calm(request.time):
            yield f"no exception for {request}"
    writes = [request for request in pipelined_writes(trace) if request.controller in telling]
    for node, begin, end in trace.left_alone():
        during = [r for r in writes if r.node == node and begin < r.time < end]
        untold = [r for r in during if not r.refused or r.answered > r.time + 2 * MARGIN]
        if untold:
            first = untold[0].time - trace.record.start
            yield f"{node} was silent on {len(untold)} of {len(during)} drops, from {first:.3f} s"


@check
def refused_writes_are_on_record(trace: Trace) -> Findings:
    """A node that lived to serve a connection again has logged or counted all that came before."""
    bodies = (json.loads(line) for line in next(iter(trace.record.raw.values())))
    counted = sum(int(line["body"][-16:], 16) for line in bodies if line["kind"] == "refused")
    unlogged: Counter[int] = Counter()
    owed = 0
    for request in pipelined_writes(trace):
        if (request.station, request.pdu) not in trace.logged:
            unlogged[request.connection] += 1
        elif request.answer and not request.refused and trace.calm(request.time):
            owed += unlogged.pop(request.connection, 0)
    possible = sum(map(len, trace.sent.values())) - len(trace.journeys)
    if not owed <= counted <= possible:
        yield f"the chain counts {counted} refusals, and should count {owed} to {possible}"


@check
def the_lead_comes_back(trace: Trace) -> Findings:
    for fault, seconds in lead_returns(trace):
        if seconds > LEAD_RETURNS:
            yield f"{seconds:.2f} s after {fault}"


def lead_returns(trace: Trace) -> Iterator[tuple[Fault, float]]:
    """How long the usual leader took to lead again after each pause, kill or restart of its own."""
    terms = list(score.terms(trace))
    leaders = Counter(
        score.leader_at(terms, r.time) for r in pipelined_writes(trace)[::50] if trace.calm(r.time)
    )
    for usual, _ in leaders.most_common(1):
        for fault in single_faults(trace):
            up = trace.record.start + fault.at + fault.seconds
            own = fault.nodes == (usual,) and fault.kind in ("pause", "kill", "restart", "save")
            if own and score.leader_at(terms, up + MARGIN) != usual:
                later = (when for when, node in terms if node == usual and when > up)
                yield fault, min(later, default=float("inf")) - up


@check
def logs_are_current(trace: Trace) -> Findings:
    """Between faults, `log` works, and shows every write that was received a second before."""
    arrivals = sorted((j.receipt.time, j.logged.index) for j in trace.journeys if j.receipt)
    for event in events(trace, "log"):
        place = bisect_left(arrivals, (event["began"] - 1, 0))
        if event["cell"] == trace.record.cell and trace.calm(event["began"], event["time"]):
            shown = json.loads(event["out"])["index"] if event["out"] else -1
            if event["code"] != 0 or (place and shown < arrivals[place - 1][1]):
                yield str(event)


@check
def status_tells_the_truth(trace: Trace) -> Findings:
    stops = {node: trace.stops(node) for node in trace.record.raw}
    without_quorum = list(trace.without_quorum())
    for event in events(trace, "status"):
        began, ended = event["began"], event["time"]
        where = f"asked on {event['node']} at {began - trace.record.start:.2f} s"
        if event["code"] not in (0, 1):
            yield f"{where}: {event['error']}"
            continue
        status = json.loads(event["out"])
        writable = {cell["name"]: cell["writable"] for cell in status["cells"]}
        if (event["code"] == 0) != all(writable.values()):
            yield f"{where}: exit code {event['code']} with {writable}"
        stuck = any(a + MARGIN < began and ended < b for _, a, b in without_quorum)
        said = writable[trace.record.cell]
        if (said and stuck) or (not said and trace.calm(began, ended)):
            yield f"{where}: writable is {said}"
        for node in status["nodes"]:
            down = any(a < began and ended < b for a, b in stops[node["name"]])
            if (down and node["state"] != "unreachable") or (
                node["state"] != "up" and trace.calm(began, ended)
            ):
                yield f"{where}: {node['name']} is {node['state']}"


@check
def the_witness_stays_quiet(trace: Trace) -> Findings:
    for event in events(trace, "witness"):
        if event["code"] == 1 or (event["code"] and trace.calm(event["began"], event["time"])):
            yield str(event)
