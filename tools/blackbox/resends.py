"""The promises about resends that come a second or so after their first attempt."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator

from . import score, wire
from .checks import Findings, check
from .record import Logged, Request
from .trace import Trace

# A node remembers this many of a cell's writes.
REMEMBERED = 2048


@check
def a_restarted_leader_links_resends(trace: Trace) -> Findings:
    """The part of `resends_are_marked` that only the disk or a peer can have told the leader."""
    for first, resend in to_a_restarted_leader(trace):
        for journey in trace.logged[first.unit, first.pdu]:
            if journey.request is resend and journey.logged.retry_of is None:
                yield f"record {journey.logged.index} doesn't name record {first.index}: {resend}"


def to_a_restarted_leader(trace: Trace) -> Iterator[tuple[Logged, Request]]:
    """Each resend that was logged or answered under a leader that started after the first."""
    terms = list(score.terms(trace))
    stops = {node: trace.stops(node) for node in trace.record.raw}
    for first, sent, resend in resends(trace):
        logged = any(j.request is resend for j in trace.logged[first.unit, first.pdu])
        starts = (up for _, up in stops.get(score.leader_at(terms, resend.time), []))
        if (logged or resend.answer) and any(sent.time < up < resend.time for up in starts):
            yield first, resend


def resends(trace: Trace) -> Iterator[tuple[Logged, Request, Request]]:
    """A write's first record, that record's request, and each later one with the same id."""
    for key, journeys in trace.logged.items():
        sent = journeys[0].request
        if sent and sent.style in ("same-id", "other-node", "patient"):
            later = (request for request in trace.sent[key] if request.time > sent.time)
            yield from ((journeys[0].logged, sent, resend) for resend in later)


@check
def a_confirmed_write_is_not_repeated(trace: Trace) -> Findings:
    """Between faults, its resend gets the first answer, unless a later write may overlap it."""
    for first, resend in owed_the_first_answer(trace):
        if len(trace.received[first.unit, first.pdu]) > 1:
            yield f"record {first.index} was carried out again for {resend}"


def owed_the_first_answer(trace: Trace) -> Iterator[tuple[Logged, Request]]:
    log = trace.record.log
    indexes = [logged.index for logged in log]
    times = sorted(logged.time for logged in log)
    by_first: dict[int, list[tuple[Logged, Request, Request]]] = defaultdict(list)
    for each in resends(trace):
        by_first[each[0].index].append(each)
    for (first, sent, resend), *_ in by_first.values():
        confirmed = first.answer is not None and first.answer[0] == wire.WRITE_MANY
        if not (sent.style == "patient" and confirmed and trace.calm(sent.time, resend.time)):
            continue
        # A write that arrives up to a deadline after the resend can still be logged before it.
        count = bisect_right(times, resend.time + trace.record.deadline)
        place = bisect_left(indexes, first.index)
        later = [each for each in log[place + 1 : count] if each.pdu != first.pdu]
        if count - place < REMEMBERED and not any(may_overlap(first, each) for each in later):
            yield first, resend


def may_overlap(first: Logged, later: Logged) -> bool:
    if later.controller != first.controller:
        return False
    one, other = wire.registers(first.pdu), wire.registers(later.pdu)
    return one.start < other.stop and other.start < one.stop
