"""What each fault cost one cell. Only the stations that never resend are counted."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from .record import Request
from .trace import Trace

HEADING = (
    "cell  at s  fault            nodes  leader  others: sent  lost  doubt  polls lost"
    "   own: sent  lost  doubt   gap ms"
)
# A fault is charged with all that happens from this long before its time until the next one.
LEAD_IN = 0.3


def delay(trace: Trace, request: Request) -> float:
    receipts = trace.received.get((request.station, request.pdu))
    return receipts[0].time - request.time if receipts else inf


def totals(trace: Trace) -> str:
    record = trace.record
    writes = [r for r in record.requests if r.kind == "write" and r.style == "pipeline"]
    delays = sorted(d for r in writes if (d := delay(trace, r)) < inf)
    kinds = Counter(json.loads(line)["kind"] for line in next(iter(record.raw.values())))
    calm = sorted(delay(trace, r) for r in writes if trace.calm(r.time)) or [inf]
    retries = [j for j in trace.journeys if j.logged.retry_of is not None]
    return (
        f"{record.cell}: sent {dict(Counter(r.kind for r in record.requests if r.sent))}, "
        f"outcomes {dict(Counter(logged.outcome for logged in record.log))}, "
        f"retries {len(retries)}, resends answered from the log {kinds['resend']}; "
        f"send to receipt: median {delays[len(delays) // 2] * 1e3:.1f} ms, "
        f"longest {delays[-1] * 1e3:.1f} ms; between faults, lost {calm.count(inf)} of "
        f"{len(calm)}, 99.9th percentile {calm[len(calm) * 999 // 1000] * 1e3:.1f} ms"
    )


def terms(trace: Trace) -> Iterator[tuple[float, str]]:
    for line in next(iter(trace.record.raw.values())):
        if '"term"' in line:
            body = bytes.fromhex(json.loads(line)["body"])
            yield int.from_bytes(body[9:17]) / 1e6, body[18:].decode()


def leader_at(leaders: list[tuple[float, str]], when: float) -> str:
    return max((term for term in leaders if term[0] < when), default=(0, "-"))[1]


def losses(trace: Trace, requests: list[Request]) -> str:
    writes = [request for request in requests if request.kind == "write"]
    lost = sum((r.station, r.pdu) not in trace.received for r in writes)
    logged = (j.logged for r in writes for j in trace.logged.get((r.station, r.pdu), []))
    return f"{len(writes):12} {lost:5} {sum(each.outcome == 'in_doubt' for each in logged):6}"


def rows(trace: Trace) -> Iterator[str]:
    record = trace.record
    requests = [request for request in record.requests if request.style == "pipeline"]
    times, leaders = [request.time for request in requests], list(terms(trace))
    begins = [record.start + fault.at - LEAD_IN for fault in record.schedule]
    for fault, begin in zip(record.schedule, begins, strict=True):
        end = min((later for later in begins if later > begin), default=times[-1])
        during = requests[bisect_left(times, begin) : bisect_left(times, end)]
        overlapping = (f for f in record.schedule if f.at <= fault.at <= f.at + f.seconds)
        failed = {node for each in overlapping for node in each.nodes}
        others = [request for request in during if request.node not in failed]
        own = [request for request in during if request.node in failed]
        polls = sum(request.kind == "poll" and not request.answer for request in others)
        leader = leader_at(leaders, begin)
        yield (
            f"{record.cell:4} {fault.at:5.0f}  {fault.kind:16} {','.join(fault.nodes):6} "
            f"{leader:7} {losses(trace, others)} {polls:11}{losses(trace, own)} "
            f"{longest_gap(trace, others or own) * 1e3:8.0f}"
        )


def longest_gap(trace: Trace, requests: list[Request]) -> float:
    """The longest time from sending one of these writes until its controller next got any."""
    times = defaultdict(list)
    for receipt in trace.record.receipts:
        times[receipt.controller].append(receipt.time)
    longest = 0.0
    for request in requests:
        each = times[request.controller]
        if request.kind == "write":
            place = bisect_left(each, request.time)
            longest = max(longest, each[place] - request.time if place < len(each) else inf)
    return longest
