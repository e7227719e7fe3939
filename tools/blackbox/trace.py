"""Follows each write from its station, through the log, to its controller."""

import json
import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from itertools import accumulate, combinations, pairwise, product
from math import ceil, floor, inf

from .layout import NODE_NAMES, Fault
from .packets import STEADY_CLOCKS
from .record import Json, Logged, Receipt, Record, Request

# Faults that others cause are known only by their place in the schedule, to within this time.
SCHEDULE_SLACK = 1.0
# Allows for the clocks of different machines, and for a write that was already on its way.
MARGIN = 0.1
# After a fault and this time, the plant should be as good as new.
RECOVERY = 2.0

# A write's unit and PDU. The unit is its station's number.
Key = tuple[int, bytes]


@dataclass(slots=True)
class Journey:
    logged: Logged
    request: Request | None
    receipt: Receipt | None = None


@dataclass(slots=True)
class Refusal:
    """Writes that a node only counted, and when it came to the first and the last of them."""

    first: float
    last: float
    count: int

    def take(self, request: Request, read_by: float) -> bool:
        """Uses up one of the count for a request, if it can have been among them."""
        in_time = self.first < read_by + MARGIN and request.time < self.last + MARGIN
        fits = self.count > 0 and in_time
        self.count -= fits
        return fits


class Trace:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.sent: dict[Key, list[Request]] = defaultdict(list)
        self.received: dict[Key, list[Receipt]] = defaultdict(list)
        self.logged: dict[Key, list[Journey]] = defaultdict(list)
        self.streams: dict[int, list[Request]] = defaultdict(list)
        for request in record.requests:
            self.streams[request.connection].append(request)
            if request.kind == "write" and request.sent:
                self.sent[request.station, request.pdu].append(request)
        for receipt in record.receipts:
            self.received[receipt.unit, receipt.pdu].append(receipt)
        self.journeys = [Journey(logged, self.request_of(logged)) for logged in record.log]
        for journey in self.journeys:
            self.logged[journey.logged.unit, journey.logged.pdu].append(journey)
        for key, journeys in self.logged.items():
            pair(journeys, self.received.get(key, []))
        self.changes = [event for event in record.events if event["event"] in ("up", "down")]
        self.arrivals: dict[tuple[int, int, bytes], list[float]] = defaultdict(list)
        for each in record.packets.arrived:
            self.arrivals[each.port, each.transaction, each.pdu].append(each.first)
        self.outages = cache(self.find_outages)
        self.first_answers = {link: first_answers(each) for link, each in self.streams.items()}
        self.lead = self.clock_leads()
        lines = (line for line in next(iter(record.raw.values())) if '"term"' in line)
        terms = (line for line in map(json.loads, lines) if line["kind"] == "term")
        # A term's record ends with its leader's name, which is one letter.
        self.terms = [(term["index"], chr(bytes.fromhex(term["body"])[-1])) for term in terms]

    def leader_of(self, logged: Logged) -> str:
        """The node that appended a record."""
        place = bisect_left(self.terms, (logged.index, ""))
        return self.terms[place - 1][1] if place else ""

    def refusals(self) -> list[Refusal]:
        fields = (struct.unpack(">qqQ", body[-24:]) for body in self.bodies("refused"))
        return [Refusal(first / 1e6, last / 1e6, count) for first, last, count in fields]

    def bodies(self, kind: str) -> Iterator[bytes]:
        lines = (line for line in next(iter(self.record.raw.values())) if f'"{kind}"' in line)
        return (bytes.fromhex(json.loads(line)["body"]) for line in lines)

    def request_of(self, logged: Logged) -> Request | None:
        wanted = (logged.port, logged.transaction, logged.controller)
        same = self.sent.get((logged.unit, logged.pdu), [])
        fitting = [r for r in same if (r.port, r.transaction, r.controller) == wanted]
        return min(
            fitting, key=lambda r: max(r.time - logged.time, logged.time - r.left_by), default=None
        )

    def clock_leads(self) -> dict[tuple[str, float], float]:
        """The usual time from a send on our clock to its arrival on the node's, for each stretch."""
        differences = defaultdict(list)
        for journey in self.journeys:
            if (request := journey.request) and not self.cut_from_stations(request):
                differences[stretch(request)].append(journey.logged.time - request.time)
        return {key: sorted(each)[len(each) // 2] for key, each in differences.items()}

    def arrival(self, logged: Logged, request: Request) -> float:
        """When a request reached its node, on our clock, less the usual way in.

        Without a capture only the log knows, and the machines' clocks agree only within `MARGIN`.
        `times_are_those_of_arrival` bounds the log's error, and passages.py needs no log.
        """
        pauses = (outage for outage in self.outages(request.node) if outage[2] == "pause")
        # A paused node's kernel still receives, whatever its log says later.
        if any(down < request.time and request.left_by < up for down, up, _ in pauses):
            return request.left_by
        return max(logged.time - self.lead.get(stretch(request), 0), request.time)

    def seen_arriving(self, request: Request) -> float:
        """When a capture saw it reach its node, or 0."""
        times = self.arrivals.get((request.port, request.transaction, request.pdu), [])
        return min((each for each in times if each > request.time - MARGIN), default=0)

    def calm(self, when: float, node: str = "any") -> bool:
        """Whether this time is clear of the start, of faults, and of TCP's back-off.

        With a node, the faults that befall only other nodes don't count.
        """
        when -= self.record.start
        others = set(NODE_NAMES) - {node} if node in NODE_NAMES else set()
        for fault in (each for each in self.record.schedule if not set(each.nodes) <= others):
            is_silent = fault.kind.startswith(("cut-all", "cut-floor", "power"))
            backoff = fault.seconds if is_silent else 0
            slack = SCHEDULE_SLACK if fault.kind.startswith(("cut", "power", "slow")) else 0
            over = fault.at + fault.seconds + backoff + slack + RECOVERY
            if fault.at - 3 * MARGIN < when < over:
                return False
        return when > 0

    def read_by(self, request: Request) -> float:
        """When its node must have read a request. An overloaded one sets connections aside."""
        stream = self.streams[request.connection]
        place = bisect_left(stream, request.time, key=lambda each: each.time)
        answered = self.first_answers[request.connection][place]
        return answered if answered < inf else stream[-1].left_by + SCHEDULE_SLACK

    def may_lose_count(self, request: Request) -> bool:
        """Whether its node stopped so soon that a busy one may not have logged or counted it."""
        stops = (it for it in self.outages(request.node) if it[2] != "pause")
        return any(
            request.time < down and self.signalled(down) < self.read_by(request) + RECOVERY
            for down, _, _ in stops
        )

    def signalled(self, down: float) -> float:
        """When the outage that was certain at `down` may have begun. A stalled disk delays an exit."""
        return min(
            (e["began"] for e in self.changes if "kind" in e and e["time"] == down), default=down
        )

    def was_answered(self, journey: Journey) -> bool:
        """Whether a write's only frame got the controller's answer."""
        request = journey.request
        is_answered = request is not None and bool(request.answer) and not request.refused
        return is_answered and len(self.sent[journey.logged.unit, journey.logged.pdu]) == 1

    def must_know_answer(self, journey: Journey) -> bool:
        """Whether a write's only frame was answered, by a node that then had time to say so.

        It keeps the answer in memory alone, so it must run on until the cell is calm.
        """
        request = journey.request
        if not request or not self.was_answered(journey) or request.node not in NODE_NAMES:
            return False
        stops = (down for down, _, kind in self.outages(request.node) if kind != "pause")
        later = (self.signalled(down) - SCHEDULE_SLACK for down in stops if down > request.time)
        until = min(later, default=self.record.requests[-1].time)
        moments = range(ceil(request.answered + RECOVERY), floor(until))
        return any(map(self.calm, moments))

    def precedes_accepted_loss(self, logged: Logged) -> bool:
        """Whether a write is among the last before the outage that `declare-lost` ended.

        A stall can stop the commits shortly before the second node fails. Nothing is then forwarded either.
        """
        declared = [e["time"] for e in self.record.events if e["event"] == "declare-lost"]
        is_on_record = any(b"accepting the loss" in body for body in self.bodies("note"))
        span, receipts = 2 * MARGIN + self.record.deadline, self.record.receipts
        return is_on_record and any(
            begin - span - SCHEDULE_SLACK < logged.time < begin + span and begin < at
            for _, begin, _ in self.without_quorum()
            for at in declared
            if not any(min(begin, logged.time + span) < r.time < at - MARGIN for r in receipts)
        )

    def is_forgotten(self, logged: Logged) -> bool:
        """Whether its leader lost its boot memo while another fault kept the outcome from the chain.

        The leader must have failed after the write had come.
        """
        start, leader = self.record.start, self.leader_of(logged)
        near = [
            f for f in self.record.schedule if f.at - 1 < logged.time - start < f.at + f.seconds
        ]
        forgets = (f for f in near if f.kind.startswith(("reboot", "power", "wipe")))
        return len(near) > 1 and any(
            leader in f.nodes
            and logged.time - start < f.at + (SCHEDULE_SLACK if "power" in f.kind else MARGIN)
            for f in forgets
        )

    def find_outages(self, node: str) -> list[tuple[float, float, str]]:
        """When the node certainly counted for nothing in a quorum, and why."""
        changes = [e for e in self.changes if e["node"] == node]
        spans = [(a["time"], b["time"], a["kind"]) for a, b in pairwise(changes) if "kind" in a]
        kinds = ("power", "cut-peers", "cut-all", "slow-disk")
        for fault in self.record.schedule:
            if node in fault.nodes and fault.kind.startswith(kinds):
                at = self.record.start + fault.at
                spans.append((at + SCHEDULE_SLACK, at + fault.seconds, fault.kind))
        return spans

    def exact(self, node: str) -> list[tuple[float, float, str]]:
        """The faults of a node in namespaces, where every time is known and on one clock."""
        spans = [e for e in self.record.events if e["event"] == "span"]
        noted = [(e["began"], e["time"], e["kind"]) for e in spans if node in e["nodes"]]
        return noted + [it for it in self.outages(node) if spans and it[2] in ("pause", "kill")]

    def releases(self) -> Iterator[tuple[Json, Json]]:
        """Each command that released this cell, with the one that undid it."""
        cell, events = self.record.cell, self.record.events
        orders = [e for e in events if e["event"] in ("release", "undo") and e["cell"] == cell]
        return zip(orders[::2], orders[1::2], strict=True)

    def stalled(self, receipt: Receipt) -> bool:
        """Whether its sender's cable or the controllers' was made to stall as it was on its way.

        New packets queue behind the held ones, so a stall goes on for a moment after its end.
        """
        same = self.logged.get((receipt.unit, receipt.pdu), [])
        own = (journey for journey in same if journey.receipt is receipt)
        senders = {self.leader_of(journey.logged) for journey in own}
        return any(
            e["began"] < receipt.time < e["time"] + 3 * MARGIN
            for e in self.record.events
            if e.get("kind") == "stall-floor"
            or (e.get("kind") == "stall" and senders & set(e["nodes"]))
        )

    def cut_from_stations(self, request: Request, or_floating: bool = False) -> Fault | None:
        """The cut that, with TCP's back-off after it, may have kept the request from its node."""
        for fault in self.record.schedule:
            since = request.time - self.record.start - fault.at
            is_hit = request.node in fault.nodes or (or_floating and request.node == "any")
            is_cut = fault.kind in ("cut-all", "cut-floor") and is_hit
            if is_cut and 0 < since < 2 * fault.seconds + SCHEDULE_SLACK:
                return fault
        return None

    def without_quorum(self) -> Iterator[tuple[set[str], float, float]]:
        for one, other in combinations(self.record.raw, 2):
            for first, second in product(self.outages(one), self.outages(other)):
                begin, end = max(first[0], second[0]) + MARGIN, min(first[1], second[1]) - MARGIN
                if begin < end:
                    yield {one, other}, begin, end

    def left_alone(self) -> Iterator[tuple[str, float, float]]:
        """Each running node that its stations can reach, while it has no quorum."""
        for node, begin, end in self.without_peers():
            if not any(a["began"] < end and begin < b["time"] for a, b in self.releases()):
                yield node, begin, end

    def without_peers(self) -> Iterator[tuple[str, float, float]]:
        spans = list(self.without_quorum())
        for absent, begin, end in spans:
            for node in set(self.record.raw) - absent:
                stopped = [o for o in self.outages(node) if o[2] != "cut-peers"]
                if not any(down - SCHEDULE_SLACK < end and begin < up for down, up, _ in stopped):
                    yield node, begin, end
        for node in self.record.raw:
            for begin, end, kind in self.outages(node):
                told = any(a < end and begin < b for _, a, b in spans)
                if kind == "cut-peers" and not told:
                    yield node, begin + MARGIN, end - MARGIN


def first_answers(stream: list[Request]) -> list[float]:
    """For each of a connection's requests, when it or any later one was first answered."""
    times = (each.answered if each.answer else inf for each in reversed(stream))
    return list(accumulate(times, min))[::-1]


def stretch(request: Request) -> tuple[str, float]:
    return request.node, request.time // STEADY_CLOCKS


def pair(journeys: list[Journey], receipts: list[Receipt]) -> None:
    """Gives the receipts of identical writes to the records that best explain them.

    They get them in chain order. A controller can't tell such writes apart, so no order among them
    could show, and each is still checked against the writes between them.
    """
    rank = {"forwarded": 0, "in_doubt": 1, "pending": 2, "dropped": 3}

    def plausibility(journey: Journey) -> tuple[int, float]:
        distance = min(abs(receipt.time - journey.logged.time) for receipt in receipts)
        return rank[journey.logged.outcome], distance

    if receipts:
        chosen = sorted(journeys, key=plausibility)[: len(receipts)]
        chosen.sort(key=lambda journey: journey.logged.index)
        for journey, receipt in zip(chosen, receipts, strict=False):
            journey.receipt = receipt
