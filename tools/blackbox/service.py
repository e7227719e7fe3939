"""The promises of service: what gets through, and what stations and operators are told.

A gate that dropped every write would pass nearly all of checks.py.
"""

import json
from bisect import bisect_left
from collections import Counter
from itertools import groupby

from .checks import Findings, check, timed
from .outages import EARLY, single_faults
from .record import Request
from .trace import MARGIN, Trace

# The topics of two kinds of note.
RELEASED, RESUMED = 10, 11


def pipelined_writes(trace: Trace, styles: tuple[str, ...] = ("pipeline",)) -> list[Request]:
    requests = trace.record.requests
    return [r for r in requests if r.kind == "write" and r.style in styles and r.sent]


@timed
def harmless_faults_cost_nothing(trace: Trace) -> Findings:
    """A follower's fault, one stalled disk and a planned restart cost other stations no write."""
    record, writes = trace.record, pipelined_writes(trace)
    for fault in single_faults(record):
        at = record.start + fault.at
        begin, end = at - EARLY, at + fault.seconds
        leaders = {trace.leader_of(it) for it in record.log if begin <= it.time < end}
        follows = fault.kind != "cut-link" and fault.nodes[0] not in leaders
        if follows or fault.kind in ("restart", "slow-disk"):
            # The backlog of a node's stations may crowd others out once their cut has healed.
            end += -MARGIN if fault.kind in ("cut-all", "cut-floor") else 1
            others = [w for w in writes if begin <= w.time < end and w.node not in fault.nodes]
            if lost := [w for w in others if not trace.received.get((w.station, w.pdu))]:
                first = lost[0].time - record.start
                yield f"{len(lost)} of {len(others)} writes lost, from {first:.3f} s, in {fault}"


@timed
def doubts_come_from_faults(trace: Trace) -> Findings:
    for journey in trace.journeys:
        if journey.logged.outcome == "in_doubt" and trace.calm(journey.logged.time):
            yield str(journey)


@timed
def drops_are_told_where_asked(trace: Trace) -> Findings:
    """A malformed request gets its exception, and a write that no leader can judge gets none."""
    record, telling = trace.record, trace.record.telling
    for request in record.requests:
        is_told = request.kind == "malformed" and request.controller in telling
        if is_told and request.sent and not request.answer and trace.calm(request.time):
            yield f"no exception for {request}"
    writes = pipelined_writes(trace)
    for node, begin, end in trace.left_alone():
        # At first it may pass writes to a leader that is gone, and at last it may be in time.
        begin, end = begin + record.deadline, end - record.deadline
        during = [r for r in writes if r.node == node and begin < r.time < end]
        if told := [r for r in during if r.refused and r.answered < end]:
            yield f"{node} gave {len(told)} writes exception 10 with no leader's verdict"


@timed
def judged_drops_get_exception_10(trace: Trace) -> Findings:
    """A command that runs out of time behind a slow one gets it, since no try of it has run."""
    pair = [r for r in trace.record.requests if r.style == "pair" and r.sent]
    dropped = [r for r in pair if not trace.received.get((r.station, r.pdu))]
    if pair and not dropped:
        yield "no write was dropped behind a slow one"
    yield from (f"no exception for {request}" for request in dropped if not request.refused)


@check
def refused_writes_are_on_record(trace: Trace) -> Findings:
    """A node that lived to serve a connection again has logged or counted all that came before."""
    counted = sum(refusal.count for refusal in trace.refusals())
    unlogged: Counter[int] = Counter()
    owed = 0
    for request in pipelined_writes(trace, ("pipeline", "flood")):
        if (request.station, request.pdu) not in trace.logged:
            unlogged[request.connection] += not trace.may_lose_count(request)
        elif request.answer and not request.refused and trace.calm(request.time):
            owed += unlogged.pop(request.connection, 0)
    possible = sum(map(len, trace.sent.values())) - len(trace.journeys)
    if not owed <= counted <= possible:
        yield f"the chain counts {counted} refusals, and should count {owed} to {possible}"


@timed
def refusals_end_with_their_cause(trace: Trace) -> Findings:
    """Three deadlines after a flood's last request has been read, the node refuses no more."""
    record = trace.record
    for fault in (each for each in record.schedule if each.kind == "flood"):
        end = record.start + fault.at + fault.seconds
        others = (
            record.start + f.at
            for f in record.schedule
            if f.at + f.seconds > end - record.start + 1e-3
        )
        until = min(others, default=record.requests[-1].time) - MARGIN
        for node in fault.nodes:
            writes = [w for w in pipelined_writes(trace, ("flood",)) if w.node == node]
            read = max((w.held_at for w in writes if w.time < end), default=0)
            after = [w for w in writes if max(end, read) + 3 * record.deadline < w.time < until]
            if unlogged := [w for w in after if (w.station, w.pdu) not in trace.logged]:
                yield f"{len(unlogged)} writes have no record, the last {unlogged[-1]}"


@timed
def a_floating_address_follows_the_living(trace: Trace) -> Findings:
    """Within a second of one node's fault, a station that knows only that address writes again."""
    record, writes = trace.record, pipelined_writes(trace, ("floating",))
    served = sorted(w.time for w in writes if w.answer and not w.refused)
    for fault in single_faults(record) if writes else ():
        at = record.start + fault.at
        # A holder keeps its address while it's cut off from the stations or its peers alone.
        moves = fault.kind in ("pause", "kill", "restart", "power", "cut-all")
        begin, end = at + 1, at + max(fault.seconds, 1.5)
        if moves and bisect_left(served, begin) == bisect_left(served, end):
            yield f"no write through the floating address in {fault}"


@check
def a_released_cell_is_left_alone(trace: Trace) -> Findings:
    """A node that has said so answers no station and sends no write, even after a restart."""
    record = trace.record
    for release, undo in trace.releases():
        begin, end = release["time"], undo["began"]
        nodes = {node for node in record.raw if f"{node} has released" in release["out"]}
        for sighting in record.packets.left:
            if sighting.machine in nodes and begin < sighting.last < end:
                yield f"left {sighting.last - begin:.3f} s into a release: {sighting}"
        stations = nodes | {"any"} if nodes == set(record.raw) else nodes
        for request in record.requests:
            if request.node in stations and begin < request.time < request.answered < end:
                yield f"answered {request.time - begin:.3f} s into a release: {request}"


@check
def a_release_is_on_record(trace: Trace) -> Findings:
    """Each node that released the cell logs that, and logs its end."""
    notes = [(note[25], chr(note[27])) for note in trace.bodies("note")]
    for node in trace.record.raw:
        due = sum(f"{node} has released" in release["out"] for release, _ in trace.releases())
        topics = [topic for topic, name in notes if name == node and topic in (RELEASED, RESUMED)]
        changes = [topic for topic, _ in groupby(topics)]
        if changes != [RELEASED, RESUMED] * due:
            yield f"{node} released the cell {due} times, and logged the topics {topics}"
    yield from (str(undo) for _, undo in trace.releases() if undo["code"] != 0)


@timed
def logs_are_current(trace: Trace) -> Findings:
    """Between faults, `log` works, and shows every write that was received a second before."""
    arrivals = sorted((j.receipt.time, j.logged.index) for j in trace.journeys if j.receipt)
    for event in trace.record.events:
        if event["event"] != "log" or event["cell"] != trace.record.cell:
            continue
        if trace.calm(event["began"]) and trace.calm(event["time"]):
            place = bisect_left(arrivals, (event["began"] - 1, 0))
            shown = json.loads(event["out"])["index"] if event["out"] else -1
            if event["code"] != 0 or (place and shown < arrivals[place - 1][1]):
                yield str(event)
