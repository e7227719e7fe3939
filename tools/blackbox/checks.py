"""One function for each promise. Each yields the evidence against it."""

import hashlib
import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import combinations, pairwise, zip_longest
from math import inf

from . import wire
from .keeper import DECLARE_WITHIN, STOPS
from .layout import ALLOWED
from .outages import outages
from .record import Json, Receipt, Request
from .stations import PATIENCE, PIPELINES, RULED
from .trace import MARGIN, Journey, Trace, stretch

# The shortest cuts after which a node must refuse what the stations' TCP then delivers.
NOTICED_CUT = {"cut-all": 0.3, "cut-floor": 3.0}
# Linux may hold an acknowledgement back for this long.
ACK_DELAY = 0.05
# The controllers' `timeout_ms`, in seconds.
TIMEOUT = 1.0
LAPSED = 20
RECEIPTS = set(range(16, LAPSED + 1))
# A gate that dropped every write would keep all the other promises.
CALM_LOSS = 0.01

Findings = Iterator[str]
Check = Callable[[Trace], Findings]
CHECKS: list[Check] = []
TIMED: list[Check] = []


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def timed(function: Check) -> Check:
    """Adds a check that holds only if no machine stalls for as long as the deadline."""
    TIMED.append(function)
    return check(function)


@check
def logged_first_and_forwarded_once(trace: Trace) -> Findings:
    for key, receipts in trace.received.items():
        if len(receipts) > len(trace.logged.get(key, [])):
            yield f"{len(trace.logged.get(key, []))} records for {receipts}"


@check
def only_what_stations_wrote(trace: Trace) -> Findings:
    for journey in trace.journeys:
        if not journey.request:
            yield f"no station sent {journey.logged}"
        if journey.receipt and journey.receipt.controller != journey.logged.controller:
            yield f"reached the wrong controller: {journey}"
    for key, journeys in trace.logged.items():
        if len(journeys) > len(trace.sent.get(key, [])):
            yield f"logged more often than sent: {journeys}"


@check
def the_station_rules_hold(trace: Trace) -> Findings:
    """What they forbid gets nowhere, and what they allow gets through at least once."""
    ruled = [request for request in trace.record.requests if request.style in RULED]
    served = 0
    for request in ruled:
        is_through = request.answer or (request.station, request.pdu) in trace.received
        if is_through and not is_allowed(request):
            yield str(request)
        served += bool(is_through) and request.kind == "write"
    if ruled and not served:
        yield "the limited station never wrote"


def is_allowed(request: Request) -> bool:
    if request.style == "unlisted" or request.pdu[0] == wire.VENDOR:
        return False
    first, count = int.from_bytes(request.pdu[1:3]), int.from_bytes(request.pdu[3:5])
    return request.kind == "poll" or (first in ALLOWED and first + count - 1 in ALLOWED)


@check
def on_time_or_never(trace: Trace) -> Findings:
    deadline = trace.record.deadline
    for journey in trace.journeys:
        logged, request, receipt = journey.logged, journey.request, journey.receipt
        if not (request and receipt):
            continue
        arrival = trace.arrival(logged, request)
        # Nothing can recall a write that lies in a stalled cable.
        is_late = receipt.earliest - arrival > deadline and not trace.stalled(receipt)
        says_late = (logged.waited or 0) > deadline
        if is_late or says_late:
            left = "unknown" if logged.waited is None else f"{logged.waited * 1e3:.1f} ms"
            yield (
                f"record {logged.index} for {logged.controller}, sent at "
                f"{request.time - trace.record.start:.3f} s through "
                f"{request.node}: arrived there after {(arrival - request.time) * 1e3:.1f} ms; "
                f"from then, left: {left}, received: {(receipt.time - arrival) * 1e3:.1f} ms"
            )


@check
def no_backlog_runs_after_a_long_cut(trace: Trace) -> Findings:
    for journey in trace.journeys:
        request, receipt = journey.request, journey.receipt
        if request and receipt and (cut := trace.cut_from_stations(request, or_floating=True)):
            if trace.stalled(receipt) and journey.logged.time < request.left_by + MARGIN:
                continue
            age = receipt.earliest - request.left_by
            if cut.seconds >= NOTICED_CUT[cut.kind] and age > trace.record.deadline + MARGIN:
                yield f"record {journey.logged.index} ran {age:.3f} s after it was sent, in {cut}"


@check
def outcomes_are_true(trace: Trace) -> Findings:
    for journey in trace.journeys:
        logged = journey.logged
        if logged.outcome not in ("in_doubt", "forwarded" if journey.receipt else "dropped"):
            yield str(journey)
        if logged.answer not in (None, wire.write_answer(logged.pdu)):
            yield f"not the controller's answer: {logged}"
        if logged.outcome == "forwarded" and logged.answer is None and trace.was_answered(journey):
            yield f"lacks the answer that its station got: {journey}"
        # A node that passed the answer on knows the truth, and amends the outcome.
        if logged.outcome == "in_doubt" and trace.must_know_answer(journey):
            yield f"in doubt, though its station got the answer: {journey}"


@check
def in_chain_order(trace: Trace) -> Findings:
    """Frames that arrive together have one time, so this goes by their places."""
    places = {id(receipt): place for place, receipt in enumerate(trace.record.receipts)}
    latest: dict[str, int] = {}
    for journey in trace.journeys:
        if receipt := journey.receipt:
            if places[id(receipt)] < latest.get(receipt.controller, 0):
                yield f"overtook an earlier record: {journey}"
            latest[receipt.controller] = places[id(receipt)]


@check
def links_hold(trace: Trace) -> Findings:
    writes = {logged.index: logged for logged in trace.record.log}
    previous = bytes(32)
    for index, line in enumerate(map(json.loads, next(iter(trace.record.raw.values())))):
        body = bytes.fromhex(line["body"])
        link = hashlib.sha256(previous + body).digest()
        if (line["index"], line["prev"], line["hash"]) != (index, previous.hex(), link.hex()):
            yield f"record {index} doesn't follow from the one before"
        write = writes.pop(index, None)
        if (line["kind"] == "write") != bool(write and write.pdu in body) or (
            write and write.hash != line["hash"]
        ):
            yield f"raw and jsonl differ at record {index}"
        previous = bytes.fromhex(line["hash"])
    yield from (f"record {index} is in jsonl alone" for index in writes)


@check
def one_chain(trace: Trace) -> Findings:
    """The nodes are killed one after the other at the end, so the last two may take over.

    The new leader then logs again any receipt that a node copied without reading it. A leader also
    logs a lapse a minute after its write.
    """
    last_write = max((logged.index for logged in trace.record.log), default=0)
    for copies in (trace.record.raw, trace.record.jsonl):
        for one, other in combinations(copies, 2):
            short, long = sorted((copies[one], copies[other]), key=len)
            kinds = (json.loads(line) for line in long[last_write:] if '"term"' in line)
            takeover = min((it["index"] for it in kinds if it.get("kind") == "term"), default=inf)
            extra = [it for it in long[len(short) :] if not may_end_a_run(json.loads(it), takeover)]
            if extra or long[: len(short)] != short:
                yield f"{one} and {other} differ; the longer has {len(extra)} lines more: {extra[:1]}"


def may_end_a_run(line: Json, takeover: float) -> bool:
    if line.get("kind") == "outcomes":
        # Each statement of receipts has an index, its code and four more bytes.
        codes = set(bytes.fromhex(line["body"])[9::13])
        return codes == {LAPSED} or (line["index"] > takeover and codes <= RECEIPTS)
    return line.get("kind") in ("term", "address")


@check
def committed_records_stay(trace: Trace) -> Findings:
    """A node's newest record, as noted during the run, must be in the final chain."""
    raw = next(iter(trace.record.raw.values()))
    for event in trace.record.events:
        if event["event"] == "log" and event["cell"] == trace.record.cell and event["out"]:
            index = json.loads(event["out"])["index"]
            if raw[index : index + 1] != event["out"].splitlines():
                yield f"no longer there: {event}"


@check
def no_quorum_no_writes(trace: Trace) -> Findings:
    for absent, begin, end in trace.without_quorum():
        if count := sum(begin <= it.earliest and it.time < end for it in trace.record.receipts):
            yield f"{count} writes without {absent}, from {begin}"


@check
def answers_are_the_controllers_own(trace: Trace) -> Findings:
    yield from (f"an answer to no request: {stray}" for stray in trace.record.strays)
    telling = trace.record.telling
    ports = {controller.name: controller.port for controller in trace.record.controllers}
    for request in trace.record.requests:
        if request.answer is None:
            continue
        if request.kind == "poll":
            serial = int.from_bytes(request.answer[-4:])
            right = request.answer == wire.poll_answer(
                request.pdu, ports[request.controller], serial
            )
        elif request.kind == "malformed":
            illegal = [wire.exception(request.pdu, code) for code in (1, 3)]
            right = request.controller in telling and request.answer in illegal
        elif request.refused:
            right = request.controller in telling
        else:
            right = request.answer == wire.write_answer(request.pdu)
        if not right:
            yield str(request)


@check
def an_answer_means_that_it_arrived(trace: Trace) -> Findings:
    """Only a resend may share a receipt, with an earlier frame that had no answer yet."""
    for key, requests in trace.sent.items():
        answered = [r for r in requests if r.answer and not r.refused]
        answered.sort(key=lambda request: request.answered)
        if requests[0].style == "same-id":
            replays = sum(it.logged.reason == "replayed" for it in trace.logged.get(key, []))
            del answered[1 : 1 + replays]
        receipts = trace.received.get(key, [])
        for place, request in enumerate(answered):
            if sum(receipt.time <= request.answered for receipt in receipts) <= place:
                yield f"{request} has only {receipts}"


@check
def a_connection_takes_effect_in_order(trace: Trace) -> Findings:
    """A poll sees the last earlier write of its connection that arrived.

    A later write may pass it, but only one to other registers. It may itself pass a write to other
    registers that lies in the network beyond its deadline.
    """
    connections: dict[int, list[Request]] = defaultdict(list)
    for request in trace.record.requests:
        if request.sent and request.style in PIPELINES:
            connections[request.connection].append(request)
    for requests in connections.values():
        arrived, arrived_at, newest_sent = 0, 0.0, None
        carried_out: list[tuple[int, Request, Receipt]] = []
        for request in requests:
            if request.kind == "write":
                newest_sent = wire.serial_of(request.pdu)
                for receipt in trace.received.get((request.station, request.pdu), []):
                    if receipt.time < arrived_at:
                        yield f"overtook an earlier write: {request}"
                    arrived, arrived_at = newest_sent or 0, receipt.time
                    carried_out.append((arrived, request, receipt))
            elif request.answer and newest_sent:
                seen = int.from_bytes(request.answer[-4:])
                passed = (
                    wire.tagged_write(request.station, n + 1) for n in range(newest_sent, seen)
                )
                missed = carried_out[bisect_right(carried_out, seen, key=lambda it: it[0]) :]
                if not all(may_pass(trace, request, *each[1:]) for each in missed) or any(
                    (request.station, pdu) in trace.received
                    and wire.touch_the_same_registers(pdu, request.pdu)
                    for pdu in passed
                ):
                    yield f"saw write {seen}, not {arrived}: {request}"


def may_pass(trace: Trace, poll: Request, write: Request, receipt: Receipt) -> bool:
    is_overdue = poll.answered > write.time + trace.record.deadline and trace.stalled(receipt)
    return is_overdue and not wire.touch_the_same_registers(write.pdu, poll.pdu)


@check
def no_answer_is_older_than_its_question(trace: Trace) -> Findings:
    """A poll sees what its controller held at some moment between its sending and its answer."""
    held: dict[tuple[str, int], list[tuple[float, int]]] = defaultdict(lambda: [(0, 0)])
    for receipt in trace.record.receipts:
        if serial := wire.serial_of(receipt.pdu):
            held[receipt.controller, receipt.unit].append((receipt.time, serial))
    for request in trace.record.requests:
        if request.kind == "poll" and request.answer and not request.refused:
            states, seen = (
                held[request.controller, request.pdu[1]],
                int.from_bytes(request.answer[-4:]),
            )
            first, last = (bisect_left(states, (at, 0)) for at in (request.time, request.answered))
            if seen not in (serial for _, serial in states[first - 1 : last]):
                yield f"saw write {seen}, not {states[first - 1][1]}: {request}"


@check
def a_healthy_cell_logs_every_frame(trace: Trace) -> Findings:
    """However much a frame looks like an earlier one, it gets a record of its own.

    A node that is overloaded only counts some, and the chain then says how many and when.
    """
    counted = sorted(trace.refusals(), key=lambda it: it.last)
    # Those with the least choice of counts choose first.
    for journeys, requests in sorted(
        short_of_records(trace, is_logged_whatever_befalls_others),
        key=lambda it: trace.read_by(it[1][0]),
    ):
        unanswered = [r for r in requests if r.answer is None or r.refused]
        excused = 0
        for request in unanswered:
            if len(journeys) + excused >= len(requests):
                break
            read_by = trace.read_by(request)
            excused += trace.may_lose_count(request) or any(
                refusal.take(request, read_by) for refusal in counted
            )
        if len(journeys) + excused < len(requests):
            yield f"{len(journeys)} records for {requests}"


@timed
def a_cell_with_time_to_spare_logs_every_frame(trace: Trace) -> Findings:
    """Denied writes have a budget of bytes, past which they are only counted."""
    for journeys, requests in short_of_records(trace):
        if requests[0].style not in RULED or is_allowed(requests[0]):
            yield f"{len(journeys)} records for {requests}"


def is_logged_whatever_befalls_others(request: Request) -> bool:
    """One that is never sent again has a record or a count once the quorum is back."""
    return request.style == "pipeline"


def short_of_records(
    trace: Trace, needs_only_its_node: Callable[[Request], bool] = lambda _: False
) -> Iterator[tuple[list[Journey], list[Request]]]:
    """The identical writes, all sent between faults, that have fewer records than frames."""
    for key, requests in trace.sent.items():
        journeys = trace.logged.get(key, [])
        if len(journeys) < len(requests) and all(
            trace.calm(each.time, each.node if needs_only_its_node(each) else "any")
            for each in requests
        ):
            yield journeys, requests


@check
def a_resend_after_a_crash_is_not_carried_out(trace: Trace) -> Findings:
    for first, resend in resends_after_a_crash(trace):
        key = first.station, first.pdu
        # Once a resend has had the answer, even unheard, each further repeat is a new command.
        new = len(trace.sent[key]) - 2
        if sum(it.earliest > resend.time for it in trace.received[key]) > new:
            yield f"{resend} was carried out after {first}"


@check
def a_retry_on_its_own_connection_is_not_carried_out(trace: Trace) -> Findings:
    """Whatever the faults, until the station has had an answer or the controller has timed out.

    A station that keeps its connection reads every answer that its TCP has taken.
    """
    for key, requests in trace.sent.items():
        if requests[0].style != "same-id" or requests[0].connection != requests[-1].connection:
            continue
        answers = [it.answered for it in requests if it.answer and not it.refused]
        for first, again in pairwise(trace.received.get(key, [])):
            may_have_timed_out = again.time > requests[0].time + TIMEOUT
            if not may_have_timed_out and not any(at <= again.time for at in answers):
                yield f"{requests} ran at {first.time} and at {again.time}"


def resends_after_a_crash(trace: Trace) -> Iterator[tuple[Request, Request]]:
    """A write was carried out, and the node that should pass on its answer was killed or paused.

    The station was still waiting then. One that has given up may have missed its answer. A cut is
    timed only to a second, which can't show whether the node had made and reported its reply.
    """
    kills = [e for e in trace.changes if e.get("kind") in {*STOPS, "pause"} - {"restart"}]
    opening = {request.connection: request for request in reversed(trace.record.requests)}
    for key, requests in trace.sent.items():
        if len(requests) < 2 or requests[0].style != "other-node" or key not in trace.logged:
            continue
        (first, resend), journey = requests[:2], trace.logged[key][0]
        logged, pauses = journey.logged, trace.outages(first.node)
        near = [it for it in kills if abs(it["time"] - first.time) < 1]
        stopped = {it["node"]: it["time"] for it in near if it["kind"] != "pause"}
        # After a kill, no pause is an excuse.
        killed = stopped if first.node in stopped else {it["node"]: it["time"] for it in near}
        if (
            set(killed) == {first.node}
            and first.time < killed[first.node] < first.time + PATIENCE * trace.record.deadline
            and first.answer is None
            and logged.port == first.port
            and journey.receipt is not None
            and journey.receipt.time < resend.time
            # A node that wakes before the resend has been judged may reply after all.
            and not any(
                kind == "pause" and first.time < up < resend.left_by + trace.record.deadline
                for _, up, kind in pauses
            )
            and first.transaction != opening[first.connection].transaction
        ):
            yield first, resend


@check
def refusals_are_true(trace: Trace) -> Findings:
    """Exception 10 says that the write never arrived.

    The log rightly doubts the writes that it ended with once an operator accepts a loss, and
    those whose leader lost its memory just afterwards.
    """
    for key, requests in trace.sent.items():
        doubts = (j.logged for j in trace.logged.get(key, []) if j.logged.outcome == "in_doubt")
        doubted = not all(
            trace.precedes_accepted_loss(it) or trace.is_forgotten(it) for it in doubts
        )
        unrefused = sum(not request.refused for request in requests)
        arrived = len(trace.received.get(key, []))
        if arrived > unrefused or (doubted and not unrefused):
            yield f"refused, but arrived or in doubt: {requests}"
    for first, resend in resends_after_a_crash(trace):
        if resend.refused:
            yield f"{resend} was refused, though {first} was carried out"


@check
def times_are_those_of_arrival(trace: Trace) -> Findings:
    """`on_time_or_never` counts from these times, so one that is too late could hide a delay.

    A node that was held up says how much sooner the write may have come. The write must then be on
    time by its true arrival.
    """
    for journey in trace.journeys:
        if (request := journey.request) and stretch(request) in trace.lead:
            early = request.time + trace.lead[stretch(request)] - journey.logged.time
            if early > MARGIN:
                yield f"record {journey.logged.index} is dated {early:.3f} s before it was sent"
            on_its_way = max(request.left_by, request.held_at - ACK_DELAY) - request.time
            late = -early - max(on_its_way, trace.seen_arriving(request) - request.time)
            if not journey.receipt or trace.cut_from_stations(request):
                continue
            took = journey.receipt.earliest - request.time - on_its_way
            admitted = journey.logged.early if took <= trace.record.deadline else 0
            if late - admitted > MARGIN:
                yield f"record {journey.logged.index} is dated {late:.3f} s after it was sent"


@timed
def polls_go_on_without_a_quorum(trace: Trace) -> Findings:
    polls = [r for r in trace.record.requests if r.kind == "poll" and r.style == "pipeline"]
    for node, begin, end in trace.left_alone():
        during = [r for r in polls if r.node == node and begin < r.time < end]
        if lost := sum(not request.answer for request in during):
            since = begin - trace.record.start
            yield f"{node} left {lost} of {len(during)} polls unanswered, from {since:.3f} s"


@timed
def a_healthy_cell_serves(trace: Trace) -> Findings:
    calm = [r for r in trace.record.requests if r.style == "pipeline" and trace.calm(r.time)]
    for kind in ("write", "poll"):
        served = [bool(r.answer) and not r.refused for r in calm if r.kind == kind]
        if served.count(False) > CALM_LOSS * len(served):
            yield f"between faults, {served.count(False)} of {len(served)} {kind}s weren't served"


@timed
def the_others_write_on(trace: Trace) -> Findings:
    for outage in outages(trace):
        if outage.seconds > outage.limit:
            yield str(outage)


@timed
def one_try_declares_a_node_lost(trace: Trace) -> Findings:
    yield from (str(e) for e in trace.record.events if e["event"] == "declare-lost" and e["code"])


@check
def the_plant_ends_healthy(trace: Trace) -> Findings:
    record = trace.record
    if record.verify[0] != 0:
        yield f"verify: {record.verify}"
    statuses = {event["node"]: event for event in record.events if event["event"] == "status"}
    yield from (str(last) for last in statuses.values() if last["code"] != 0)
    yield from (str(event) for event in record.events if event["event"] in ("died", "woken"))
    tries = [event for event in record.events if event["event"] == "declare-lost"]
    for event, following in zip_longest(tries, tries[1:]):
        is_last = not following or following["began"] > event["time"] + DECLARE_WITHIN
        if event["code"] != 0 and is_last:
            yield str(event)
    end = record.requests[-1].time
    last = [r for r in record.requests if r.time > end - 2]
    served = Counter(r.node for r in last if r.kind == "write" and r.answer and not r.refused)
    yield from (f"{node} serves no write at the end" for node in record.raw if not served[node])
