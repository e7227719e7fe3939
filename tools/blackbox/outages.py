"""How long one node's fault keeps the other nodes' stations from writing."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from math import inf

from .layout import Fault
from .record import Record, Request
from .stations import RULED
from .trace import MARGIN, Trace

OUTAGE_DEADLINES = 2
# Machines start a schedule at slightly different times, so a fault can come this early.
EARLY = 0.5
ONE_WAY = ("cut-outbound", "cut-inbound", "stall")
# After these, nobody can tell at once whether a write of the failed node still lies in the network.
SILENCING = ("cut-all", "cut-peers", "cut-floor", "cut-controllers", *ONE_WAY, "power")
# A leader tells its peers of an answer within two of its beats.
TOLD_WITHIN = 0.01


@dataclass(frozen=True)
class Outage:
    fault: Fault
    stations: str
    seconds: float
    limit: float


def outages(trace: Trace) -> Iterator[Outage]:
    """Times each fault for the other stations together, by node, and by node and controller.

    Both ends of a cut link are still sound nodes, so their stations count too. A controller that
    has an unresolved write of the failed node may wait `transit_max_ms` longer, and is then timed alone.
    """
    record = trace.record
    writes = [r for r in record.requests if r.kind == "write" and r.sent]
    writes = [write for write in writes if write.style not in ("flood", *RULED)]
    allowed = OUTAGE_DEADLINES * record.deadline
    # With a source address, a hold ends once the old write has expired.
    hold_max = record.deadline if record.has_source_address else record.transit_max
    times = [request.time for request in writes]
    for fault in single_faults(record):
        at = record.start + fault.at
        until = record.start + min((f.at for f in record.schedule if f.at > fault.at), default=inf)
        during = writes[bisect_left(times, at - EARLY) : bisect_left(times, until)]
        held = held_controllers(trace, fault, during)
        # A floating address may be on the failed node. service.py has a check for such stations,
        # and one for the faults that may cost nothing at all.
        during = [write for write in during if write.node != "any"]
        others = [write for write in during if write.node not in fault.nodes]
        groups: dict[tuple[str, str], list[Request]] = defaultdict(list)
        for write in during if fault.kind == "cut-link" else others:
            groups[write.node, write.controller].append(write)
            if write.controller not in held:
                groups[write.node, "any"].append(write)
        over = at + fault.seconds + 1
        free = [write for write in others if write.controller not in held]
        together = longest(trace, free, over, lambda write: write.controller)
        yield Outage(fault, "all", together, allowed)
        for (node, controller), group in groups.items():
            limit = allowed + (hold_max if controller in held else 0)
            seconds = longest(trace, group, over, lambda write: write.node)
            yield Outage(fault, f"from {node} to {controller}", seconds, limit)


def single_faults(record: Record) -> Iterator[Fault]:
    """The faults of one node, one link or another cell that have no other fault within a second."""
    schedule = record.schedule
    for fault in (each for each in schedule if each.nodes not in ((record.cell,), ("all",))):
        end = fault.at + fault.seconds
        near = sum(f.at - 1 < end and fault.at - 1 < f.at + f.seconds for f in schedule)
        if near == 1 and (len(fault.nodes) == 1 or fault.kind == "cut-link"):
            yield fault


def held_controllers(trace: Trace, fault: Fault, writes: list[Request]) -> set[str]:
    """Those with a write that the failed node appended, and whose answer its peers can't know."""
    if not fault.kind.startswith(SILENCING):
        return set()
    sent = {id(write) for write in writes}
    failed_at = min((w.time for w in writes if not arrived_in_time(trace, w)), default=inf)

    def is_resolved(write: Request) -> bool:
        is_known = (
            write.node not in (*fault.nodes, "any") or write.answered < failed_at - TOLD_WITHIN
        )
        return answered_in_time(trace, write) and is_known

    return {
        request.controller
        for journey in trace.journeys
        if (request := journey.request) and id(request) in sent and not is_resolved(request)
        if abs(request.time - failed_at) < MARGIN and trace.leader_of(journey.logged) in fault.nodes
    }


def longest(
    trace: Trace, writes: list[Request], over: float, party: Callable[[Request], str]
) -> float:
    """The longest time from a first unserved write, sent before `over`, to a last.

    An outage lasts until each party that missed a write has had one arrive in time. The wait for
    that write isn't counted, since its stations may have had nothing to send.
    """
    began = most = 0.0
    missed: set[str] = set()
    for write in writes:
        if write.time >= over and not missed:
            break
        receipts = trace.received.get((write.station, write.pdu), [])
        if arrived_in_time(trace, write):
            missed.discard(party(write))
        elif not (receipts and answered_in_time(trace, write)):
            began = began if missed else write.time
            missed.add(party(write))
            is_late = receipts and write.style == "pipeline"
            until = receipts[0].time - trace.record.deadline if is_late else write.time
            most = max(most, until - began)
    return most


def arrived_in_time(trace: Trace, write: Request) -> bool:
    receipts = trace.received.get((write.station, write.pdu), [])
    return any(0 <= receipt.time - write.time <= trace.record.deadline for receipt in receipts)


def answered_in_time(trace: Trace, write: Request) -> bool:
    """A resend that gets the first answer is no miss, but doesn't reach its controller either."""
    is_prompt = write.answer is not None and write.answered - write.time <= trace.record.deadline
    return is_prompt and not write.refused
