"""The promises that are judged from packets, and not from what the log says of itself."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import combinations, product

from .checks import Findings, check, timed
from .packets import Sighting
from .record import Logged
from .trace import MARGIN, Key, Trace

# The error of two nodes' clocks, once they have been aligned.
CLOCK_ERROR = 0.002
# A prompt device's acknowledgement may take this long without its write being marked as late.
UNSEEN_STALL = 0.06
# The sender needs this long after a stall to hear of its end and to put the mark in the chain.
TIME_TO_MARK = 0.5


@dataclass(slots=True)
class Passage:
    """A write that left a node."""

    left: Sighting
    arrived: Sighting | None
    received: Sighting | None
    logged: Logged | None

    @property
    def wait(self) -> float:
        """Until its last copy left, since the kernel may send it again."""
        return self.left.last - self.arrived.first if self.arrived else 0

    @property
    def age(self) -> float:
        return self.received.first - self.arrived.first if self.arrived and self.received else 0


@lru_cache(maxsize=1)
def passages(trace: Trace) -> list[Passage]:
    """Pairs identical writes in order, each with the first arrival that is in time for it."""
    packets, deadline = trace.record.packets, trace.record.deadline
    seen = {each.identity for each in packets.arrived}
    # A capture loses its last packets in a power cut. Their sending is the stricter time.
    unseen = [each for each in packets.sent if each.identity not in seen]
    arrivals: dict[Key, list[Sighting]] = defaultdict(list)
    for each in sorted(packets.arrived + unseen, key=lambda it: it.first):
        arrivals[each.unit, each.pdu].append(each)
    received = {each.identity: each for each in packets.received}
    found = []
    for left in sorted(packets.left, key=lambda it: it.first):
        same = arrivals[left.unit, left.pdu]
        before = [each for each in same if each.first <= left.first + CLOCK_ERROR]
        in_time = [each for each in before if left.last - each.first <= deadline]
        arrived = in_time[0] if in_time else before[-1] if before else None
        if arrived:
            same.remove(arrived)
        records = (each.logged for each in trace.logged.get((left.unit, left.pdu), []))
        sent = (each for each in records if each.outcome != "dropped")
        logged = min(sent, key=lambda it: abs(it.time - left.first), default=None)
        found.append(Passage(left, arrived, received.get(left.identity), logged))
    return found


def late(trace: Trace) -> list[Passage]:
    """Those that the controller took after the deadline. Its TCP refuses an old connection's."""
    suspects = (each for each in passages(trace) if each.age > trace.record.deadline)
    return [each for each in suspects if each.logged and was_taken(trace, each.logged)]


def was_taken(trace: Trace, logged: Logged) -> bool:
    return any(it.receipt for it in trace.logged[logged.unit, logged.pdu] if it.logged is logged)


def verdict(logged: Logged | None) -> str:
    if logged and logged.outcome == "in_doubt":
        return "in doubt"
    return "marked" if logged and logged.is_marked_late else "unmarked"


def describe(trace: Trace, passage: Passage) -> str:
    left, arrived = passage.left, passage.arrived
    return (
        f"{left.machine} sent it at {left.first - trace.record.start:.3f} s; from its arrival at "
        f"{arrived and arrived.machine}, left: {passage.wait * 1e3:.1f} ms, "
        f"received: {passage.age * 1e3:.1f} ms; {passage.logged or (left.unit, left.pdu.hex())}"
    )


@check
def packets_leave_in_time(trace: Trace) -> Findings:
    for passage in passages(trace):
        if not passage.arrived or passage.wait > trace.record.deadline:
            yield describe(trace, passage)


@check
def a_record_leaves_once_and_a_dropped_one_never(trace: Trace) -> Findings:
    for key, count in Counter((it.unit, it.pdu) for it in trace.record.packets.left).items():
        records = [each.logged for each in trace.logged.get(key, [])]
        if count > sum(each.outcome != "dropped" for each in records):
            yield f"{key} left {count} times, with the records {records}"


@check
def only_its_appender_sends_a_write(trace: Trace) -> Findings:
    for passage in passages(trace):
        records = trace.logged.get((passage.left.unit, passage.left.pdu), [])
        if passage.left.machine not in (trace.leader_of(each.logged) for each in records):
            yield describe(trace, passage)


@timed
def late_writes_are_marked(trace: Trace) -> Findings:
    """One that is in doubt needs no mark, since its sender never heard that it had arrived."""
    for passage in late(trace):
        logged = passage.logged
        if logged and passage.received and verdict(logged) == "unmarked":
            begin, end = passage.left.first, passage.received.first
            outages = trace.outages(passage.left.machine) + trace.exact(passage.left.machine)
            # A pause hides only a stall that it overlaps, and a planned stop hides nothing.
            stopped = any(
                a - MARGIN < end + (0 if kind in ("pause", "starve") else TIME_TO_MARK)
                and begin < b
                for a, b, kind in outages
                if not kind.startswith(("cut", "slow", "stall", "restart"))
            )
            if end - begin > UNSEEN_STALL + CLOCK_ERROR and not stopped:
                yield describe(trace, passage)


@check
def nothing_passes_two_failed_nodes(trace: Trace) -> Findings:
    """A write that comes and goes while two nodes can't flush it wasn't on two disks."""
    for begin, end in exactly_without_quorum(trace):
        for passage in passages(trace):
            if passage.arrived and begin < passage.arrived.first and passage.left.first < end:
                yield describe(trace, passage)


def exactly_without_quorum(trace: Trace) -> Iterator[tuple[float, float]]:
    kinds = ("pause", "kill", "power", "cut-peers", "cut-all", "slow-disk")
    failed = [[it for it in trace.exact(node) if it[2] in kinds] for node in trace.record.raw]
    for one, other in combinations(failed, 2):
        for first, second in product(one, other):
            if (begin := max(first[0], second[0]) + CLOCK_ERROR) < (
                end := min(first[1], second[1])
            ):
                yield begin, end


def summary(trace: Trace) -> str:
    every, overdue = passages(trace), late(trace)
    if not every:
        return "no packets were captured"
    verdicts = Counter(verdict(each.logged) for each in overdue)
    marks = sum(logged.is_marked_late for logged in trace.record.log)
    return (
        f"{len(every)} writes were seen to leave, the slowest "
        f"{max((each.wait for each in every), default=0) * 1e3:.1f} ms after its arrival; "
        f"{len(overdue)} were received late, of which the log marks {verdicts['marked']} and "
        f"doubts {verdicts['in doubt']}; it marks {marks - verdicts['marked']} others"
    )
