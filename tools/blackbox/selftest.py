"""Shows that each check passes a sound record, and fails one that is spoiled in its own way."""

import hashlib
import json
import signal
import struct
import subprocess
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

from . import checks, keeper, passages, service, wire
from .layout import LIMITED, NODE_NAMES, Controller, Fault
from .packets import Packets, Sighting, align_clocks, writes_in
from .record import Logged, Receipt, Record, Request
from .trace import Trace

START = 1000.0
Spoiler = Callable[[Record], object]


def sound_record() -> Record:
    """Each node's station writes to the oven every 60 ms for 3 s, and `a` leads."""
    record = Record("c", [Controller("oven", ("plc", 502), 6001)], 0.05, 1.0, [], START)
    record.raw = {node: [] for node in NODE_NAMES}
    append(record, "term", b"a")
    for n in range(150):
        station, when, pdu = n % 3, START + 0.01 + n / 50, wire.tagged_write(n % 3, 1 + n * 37 * 11)
        names = ("write", station, "pipeline", "oven", NODE_NAMES[station])
        send(record, Request(when, *names, station, station, n, pdu, True))
    return record


def append(record: Record, kind: str, body: bytes) -> tuple[int, str]:
    lines = record.raw["a"]
    index, prev = len(lines), json.loads(lines[-1])["hash"] if lines else bytes(32).hex()
    link = hashlib.sha256(bytes.fromhex(prev) + body).hexdigest()
    line = json.dumps(
        {"index": index, "kind": kind, "prev": prev, "body": body.hex(), "hash": link}
    )
    for copy in record.raw.values():
        copy.append(line)
    return index, link


def send(record: Record, request: Request) -> None:
    """Adds a write that is logged, carried out and answered."""
    when, pdu, answer = request.time, request.pdu, wire.write_answer(request.pdu)
    index, link = append(record, "write", pdu)
    sender = (request.port, "oven", request.station, request.transaction)
    record.requests.append(replace(request, answer=answer, answered=when + 0.003))
    record.receipts.append(Receipt(when + 0.002, "oven", request.station, pdu))
    record.log.append(Logged(index, when, *sender, pdu, "forwarded", link, 0.001, answer))


def drop(record: Record, first: int, count: int) -> None:
    for n in range(first, first + count):
        record.requests[n].answer = record.log[n].answer = None
        record.log[n].outcome = "dropped"
    del record.receipts[first : first + count]


def fail(record: Record, kind: str, nodes: str, at: float, seconds: float, lag: float = 0) -> None:
    record.schedule.append(Fault(at, kind, tuple(nodes), seconds))
    for node in nodes if kind in ("pause", "kill") else "":
        times = {"began": START + at, "time": START + at + lag}
        record.events.append({**times, "node": node, "event": "down", "kind": kind})
        record.events.append({"time": START + at + seconds, "node": node, "event": "up"})


def delay_last(record: Record, seconds: float) -> None:
    """Holds the last write up on the way to its node, `c`."""
    record.receipts[-1].time += seconds
    record.log[-1].time += seconds


def resend_after_a_kill(record: Record, node: str, killed_at: float = 3) -> None:
    first = record.requests[-3 + NODE_NAMES.index(node)]
    first.style, first.answer = "other-node", None
    fail(record, "kill", node, killed_at, 0.5)
    send(record, replace(first, time=START + 3.1, node="c", port=9, connection=9))


def resend_after_a_pause(record: Record, seconds: float) -> None:
    resend_after_a_kill(record, "b")
    del record.schedule[:], record.events[:]
    fail(record, "pause", "b", 3, seconds)


def floating_backlog(record: Record) -> None:
    record.requests[-1].node = "any"
    fail(record, "cut-all", "c", 2.9, 0.3)
    delay_last(record, 0.4)


def with_source_address(record: Record) -> None:
    record.has_source_address = True


def refuse_a_resend(record: Record) -> None:
    resend_after_a_kill(record, "b")
    record.requests[-1].answer = bytes([0x90, wire.NO_PATH])
    record.log[-1].outcome = "dropped"
    record.receipts.pop()


def refuse_one_of_two_runs(record: Record) -> None:
    send(record, record.requests[-1])
    record.requests[-1].answer = bytes([0x90, wire.NO_PATH])


def try_a_third_time(record: Record) -> None:
    resend_after_a_kill(record, "b")
    send(record, replace(record.requests[-1], time=START + 3.3, port=10, connection=10))


def doubt_an_answered_write(record: Record) -> None:
    """The station of `a` gets its first answer, and the run lasts long enough to amend it."""
    record.log[0].outcome = "in_doubt"
    record.requests.append(replace(record.requests[-1], kind="poll", time=START + 9))


def outage(record: Record, kind: str, node: str, seconds: float) -> None:
    fail(record, kind, node, 0.5, 0.3)
    drop(record, 25, round(seconds * 50))


def outage_with_nothing_in_flight(record: Record) -> None:
    """The leader is cut off once all its writes are answered, and its successor drops the next."""
    outage(record, "cut-all", "a", 0.2)
    term = {"index": record.log[24].index, "kind": "term", "body": b"b".hex()}
    record.raw["a"].append(json.dumps(term))


def poll(record: Record, answer: bytes | None) -> None:
    pdu, when = wire.poll(2, 0), START + 3.5
    record.requests.append(
        replace(record.requests[-1], kind="poll", time=when, pdu=pdu, answer=answer)
    )


def passed_poll(record: Record, nonce: int) -> None:
    """Adds a poll and then a write, whose effect the poll sees."""
    last = record.requests[-1]
    serial = (wire.serial_of(last.pdu) or 0) + 1
    pdu = wire.poll(2, serial + nonce)
    poll(record, wire.poll_answer(pdu, 6001, serial))
    record.requests[-1].pdu = pdu
    send(record, replace(last, time=START + 3.6, pdu=wire.tagged_write(2, serial)))


def count_unlogged(record: Record, writes: int, count: int, later_by: float) -> None:
    """Adds writes that get no record, and a record of `count` refusals."""
    last = record.requests[-1]
    record.requests += [replace(last, answer=None)] * writes
    time_us = round((last.time + later_by) * 1e6)
    append(record, "refused", bytes(17) + struct.pack(">qqQ", time_us, time_us, count))


def absorb_a_resend(record: Record) -> None:
    """On a healthy cell, a station turns to another node and gets its first frame's answer."""
    first = record.requests[-1]
    first.style = "other-node"
    record.requests.append(replace(first, time=first.time + 0.15, node="a", port=9, connection=9))
    first.answer = None


def retry_on_one_connection(record: Record, is_answered: bool = False) -> None:
    first = record.requests[-1]
    first.style, first.answer = "same-id", first.answer if is_answered else None
    send(record, replace(first, time=first.time + 0.12))


def swap_receipts(record: Record) -> None:
    record.receipts[0], record.receipts[1] = record.receipts[1], record.receipts[0]


def change(part: str, place: int, **values: object) -> Spoiler:
    def spoil(record: Record) -> None:
        items = getattr(record, part)
        items[place] = replace(items[place], **values)

    return spoil


def unjudged_refusal(record: Record) -> None:
    record.controllers[0] = replace(record.controllers[0], on_drop="exception")
    fail(record, "kill", "ab", 2.5, 1)
    drop(record, 125, 25)
    for request in record.requests[125:150]:
        request.answer = bytes([0x90, wire.NO_PATH])


def doubted_refusal(record: Record, place: int, note: bytes, stalled: int = 0) -> None:
    """Two nodes are lost at 2.5 s, and a write that was refused is in doubt after `declare-lost`.

    From that write on, `stalled` writes were dropped before the loss.
    """
    fail(record, "kill", "ab", 2.5, 1)
    drop(record, 125, 25)
    drop(record, place, stalled)
    record.events.append({"time": START + 3.4, "node": "c", "event": "declare-lost"})
    append(record, "note", note)
    record.requests[place].answer = bytes([0x90, wire.NO_PATH])
    record.log[place].outcome = "in_doubt"


def forgotten_refusal(record: Record, kind: str, node: str, at: float = 2.6) -> None:
    fail(record, "slow-disk", "c", 2.4, 1)
    fail(record, kind, node, at, 1)
    drop(record, 125, 25)
    record.requests[125].answer = bytes([0x90, wire.NO_PATH])
    record.log[125].outcome = "in_doubt"


def uncounted_write(record: Record) -> None:
    del record.log[0], record.receipts[0]
    record.requests[0].answer = None


def end_with(record: Record, code: int, takeover: bool) -> None:
    """Only `b` has the last statement, which may follow a takeover."""
    if takeover:
        append(record, "term", b"b")
    append(record, "outcomes", struct.pack(">BQBI", 3, 1, code, 0))
    del record.raw["a"][-1], record.raw["c"][-1]


def declare(*codes: int) -> Spoiler:
    times = {"began": START, "time": START}
    tries = [{**times, "node": "a", "event": "declare-lost", "code": code} for code in codes]
    return lambda record: record.events.extend(tries)


def capture(record: Record) -> None:
    """Adds the packets of each write that has been received, with `a` as their sender."""
    packets, requests = record.packets, {request.pdu: request for request in record.requests}
    for number, receipt in enumerate(record.receipts):
        request = requests[receipt.pdu]
        flow = bytes(8) + struct.pack(">HH", request.port, 6001)
        write = Sighting("a", flow, number, request.transaction, receipt.unit, receipt.pdu)
        for place, machine, when in (
            (packets.arrived, request.node, request.time),
            (packets.left, "a", request.time + 0.001),
            (packets.received, "floor", receipt.time),
        ):
            place.append(replace(write, machine=machine, first=when, last=when))


def change_packet(place: str, **values: Any) -> Spoiler:
    def spoil(record: Record) -> None:
        sightings = getattr(record.packets, place)
        sightings[0] = replace(sightings[0], **values)

    return spoil


def span(kind: str, nodes: str, begin: float, end: float) -> Spoiler:
    event = {"event": "span", "began": START + begin, "time": START + end}
    return lambda record: record.events.append({**event, "kind": kind, "nodes": list(nodes)})


def release(begin: float, end: float, *topics: int) -> Spoiler:
    """Releases the cell on `a`, which logs notes with these topics."""

    def spoil(record: Record) -> None:
        for event, when in (("release", START + begin), ("undo", START + end)):
            result = {"cell": "c", "code": 0, "out": "a has released c"}
            record.events.append({"event": event, "began": when, "time": when, **result})
        for topic in topics:
            append(record, "note", bytes(25) + bytes([topic, 1]) + b"a")

    return spoil


def stalled_write(record: Record, nonce: int) -> None:
    """The last write lies in a cable for 0.6 s, and a poll is answered without it."""
    serial = wire.serial_of(record.requests[-1].pdu) or 0
    pdu = wire.poll(2, serial + nonce)
    record.receipts[-1].time += 0.6
    span("stall", "a", 2.9, 3.6)(record)
    poll(record, wire.poll_answer(pdu, 6001, serial - 1))
    record.requests[-1].pdu, record.requests[-1].answered = pdu, START + 3.51


def refuse_after_a_flood(record: Record, at: float) -> None:
    fail(record, "flood", "a", 0.5, 0.5)
    write = replace(record.requests[0], style="flood", time=START + at, answer=None)
    record.requests.insert(round(at * 50), replace(write, pdu=wire.tagged_write(0, 2)))


def limited_write(record: Record, register: int) -> None:
    pdu = wire.tagged_write(LIMITED, register)
    send(record, replace(record.requests[-1], style="limited", station=LIMITED, pdu=pdu))


def floating_station_stops(record: Record) -> None:
    fail(record, "kill", "a", 0.5, 2)
    record.requests[0].style = "floating"


LATE = [change("receipts", 0, time=START + 0.2), capture]
GONE = {"event": "log", "cell": "c", "node": "a", "out": '{"index": 1}'}
STALE = {**GONE, "began": START + 2, "time": START + 2, "code": 0}
SPOILERS: list[tuple[Callable[[Trace], checks.Findings], list[Spoiler]]] = [
    (checks.logged_first_and_forwarded_once, [lambda r: r.receipts.append(r.receipts[0])]),
    (checks.only_what_stations_wrote, [lambda r: r.requests.pop()]),
    (checks.on_time_or_never, [change("receipts", 0, time=START + 0.061)]),
    (checks.on_time_or_never, [change("receipts", 0, time=START + 0.2, doubt=0.139)]),
    (
        checks.on_time_or_never,
        [lambda r: fail(r, "pause", "c", 2.9, 1), lambda r: delay_last(r, 0.06)],
    ),
    (
        checks.no_backlog_runs_after_a_long_cut,
        [lambda r: fail(r, "cut-all", "c", 2.9, 0.3), lambda r: delay_last(r, 0.4)],
    ),
    (checks.outcomes_are_true, [change("log", 0, outcome="dropped")]),
    (checks.outcomes_are_true, [lambda r: r.receipts.pop()]),
    (checks.outcomes_are_true, [doubt_an_answered_write]),
    (checks.on_time_or_never, [capture, change("log", 0, waited=0.051)]),
    (checks.refusals_are_true, [refuse_a_resend]),
    (checks.refusals_are_true, [refuse_one_of_two_runs]),
    (checks.a_resend_after_a_crash_is_not_carried_out, [try_a_third_time]),
    (checks.in_chain_order, [swap_receipts]),
    (checks.links_hold, [lambda r: r.raw["a"].pop(5)]),
    (checks.one_chain, [lambda r: r.raw["b"].pop(5)]),
    (checks.committed_records_stay, [lambda r: r.events.append(GONE)]),
    (checks.no_quorum_no_writes, [lambda r: fail(r, "pause", "bc", 1, 1)]),
    (checks.answers_are_the_controllers_own, [change("requests", 0, answer=b"\x10")]),
    (checks.an_answer_means_that_it_arrived, [lambda r: r.requests.append(r.requests[0])]),
    (
        checks.a_connection_takes_effect_in_order,
        [lambda r: poll(r, wire.poll_answer(wire.poll(2, 0), 6001, 1))],
    ),
    (checks.a_connection_takes_effect_in_order, [lambda r: passed_poll(r, 0)]),
    (checks.a_healthy_cell_logs_every_frame, [lambda r: r.requests.append(r.requests[0])]),
    (checks.a_healthy_cell_logs_every_frame, [lambda r: count_unlogged(r, 3, 2, 0)]),
    (checks.a_healthy_cell_logs_every_frame, [lambda r: count_unlogged(r, 2, 2, 0.2)]),
    (checks.a_healthy_cell_logs_every_frame, [absorb_a_resend]),
    (checks.a_cell_with_time_to_spare_logs_every_frame, [absorb_a_resend]),
    (checks.a_retry_on_its_own_connection_is_not_carried_out, [retry_on_one_connection]),
    (checks.a_cell_with_time_to_spare_logs_every_frame, [lambda r: count_unlogged(r, 2, 2, 0)]),
    (checks.a_resend_after_a_crash_is_not_carried_out, [lambda r: resend_after_a_kill(r, "b")]),
    (checks.refusals_are_true, [change("requests", 0, answer=bytes([0x90, wire.NO_PATH]))]),
    (checks.refusals_are_true, [lambda r: doubted_refusal(r, 149, b"accepting the loss")]),
    (checks.refusals_are_true, [lambda r: doubted_refusal(r, 100, b"accepting the loss", 1)]),
    (checks.refusals_are_true, [lambda r: doubted_refusal(r, 25, b"accepting the loss", 100)]),
    (checks.refusals_are_true, [lambda r: doubted_refusal(r, 125, b"declared a lost")]),
    (checks.refusals_are_true, [lambda r: forgotten_refusal(r, "reboot", "b")]),
    (checks.refusals_are_true, [lambda r: forgotten_refusal(r, "kill", "a")]),
    (checks.times_are_those_of_arrival, [lambda r: delay_last(r, 0.2)]),
    (
        checks.times_are_those_of_arrival,
        [lambda r: delay_last(r, 0.2), change("requests", -1, held_at=START + 3.1)],
    ),
    (
        checks.polls_go_on_without_a_quorum,
        [lambda r: fail(r, "kill", "ab", 3, 1), lambda r: poll(r, None)],
    ),
    (checks.a_healthy_cell_serves, [lambda r: drop(r, 0, 2)]),
    (checks.the_others_write_on, [lambda r: outage(r, "pause", "a", 0.2)]),
    (checks.the_others_write_on, [lambda r: outage(r, "kill", "a", 0.2)]),
    (checks.the_others_write_on, [lambda r: outage(r, "cut-all", "b", 0.2)]),
    (checks.the_others_write_on, [lambda r: outage(r, "cut-all", "a", 1.2)]),
    (checks.the_others_write_on, [outage_with_nothing_in_flight]),
    (service.harmless_faults_cost_nothing, [lambda r: outage(r, "pause", "b", 0.06)]),
    (service.harmless_faults_cost_nothing, [lambda r: outage(r, "restart", "a", 0.06)]),
    (service.doubts_come_from_faults, [change("log", 0, outcome="in_doubt")]),
    (service.drops_are_told_where_asked, [unjudged_refusal]),
    (service.judged_drops_get_exception_10, [change("requests", 0, style="pair")]),
    (
        service.judged_drops_get_exception_10,
        [change("requests", 0, style="pair"), lambda r: drop(r, 0, 1)],
    ),
    (service.refused_writes_are_on_record, [uncounted_write]),
    (service.refused_writes_are_on_record, [lambda r: count_unlogged(r, 2, 3, 0)]),
    (service.logs_are_current, [lambda r: r.events.append(STALE)]),
    (checks.the_station_rules_hold, [change("requests", 0, style="unlisted")]),
    (checks.the_station_rules_hold, [lambda r: limited_write(r, 127)]),
    (checks.on_time_or_never, [change("log", 0, waited=0.051)]),
    (checks.on_time_or_never, [*LATE, span("stall", "a", 1, 2)]),
    (checks.times_are_those_of_arrival, [capture, lambda r: delay_last(r, 0.2)]),
    (checks.a_connection_takes_effect_in_order, [lambda r: stalled_write(r, 0)]),
    (checks.no_answer_is_older_than_its_question, [lambda r: poll(r, bytes(10))]),
    (passages.packets_leave_in_time, [capture, change_packet("left", last=START + 0.061)]),
    (passages.packets_leave_in_time, [capture, change_packet("arrived", first=START - 0.04)]),
    (passages.packets_leave_in_time, [capture, lambda r: r.packets.arrived.pop()]),
    (passages.a_record_leaves_once_and_a_dropped_one_never, [capture, lambda r: drop(r, 0, 1)]),
    (
        passages.a_record_leaves_once_and_a_dropped_one_never,
        [capture, lambda r: r.packets.left.append(r.packets.left[0])],
    ),
    (passages.only_its_appender_sends_a_write, [capture, change_packet("left", machine="b")]),
    (passages.late_writes_are_marked, LATE),
    (passages.late_writes_are_marked, [*LATE, span("cut-peers", "a", 0, 1)]),
    (passages.nothing_passes_two_failed_nodes, [capture, span("slow-disk", "bc", 1, 1.02)]),
    (service.refusals_end_with_their_cause, [lambda r: refuse_after_a_flood(r, 1.2)]),
    (service.a_floating_address_follows_the_living, [floating_station_stops]),
    (service.a_released_cell_is_left_alone, [release(1, 2)]),
    (service.a_released_cell_is_left_alone, [capture, release(0.025, 0.04)]),
    (service.a_release_is_on_record, [release(4, 5, service.RELEASED)]),
    (service.a_release_is_on_record, [release(4, 5, service.RESUMED)]),
    (checks.outcomes_are_true, [change("log", 0, answer=None)]),
    (checks.on_time_or_never, [*LATE, span("stall", "b", 0, 1)]),
    (checks.no_backlog_runs_after_a_long_cut, [floating_backlog]),
    (
        checks.a_healthy_cell_logs_every_frame,
        [uncounted_write, lambda r: fail(r, "kill", "b", 0, 1)],
    ),
    (checks.a_resend_after_a_crash_is_not_carried_out, [lambda r: resend_after_a_kill(r, "a")]),
    (checks.a_resend_after_a_crash_is_not_carried_out, [lambda r: resend_after_a_pause(r, 0.5)]),
    (
        checks.a_resend_after_a_crash_is_not_carried_out,
        [lambda r: resend_after_a_kill(r, "b"), lambda r: fail(r, "pause", "a", 3.6, 0.1)],
    ),
    (checks.refusals_are_true, [lambda r: forgotten_refusal(r, "reboot", "a", 2)]),
    (checks.the_others_write_on, [lambda r: outage(r, "cut-all", "a", 1.06), with_source_address]),
    (passages.late_writes_are_marked, [*LATE, lambda r: fail(r, "pause", "a", 0.4, 1)]),
    (checks.the_plant_ends_healthy, [lambda r: drop(r, 40, 110)]),
    (checks.the_plant_ends_healthy, [declare(1, 1)]),
    (checks.the_plant_ends_healthy, [lambda r: r.events.append({"event": "woken"})]),
    (checks.one_try_declares_a_node_lost, [declare(1, 0)]),
    (checks.one_chain, [lambda r: end_with(r, 18, takeover=False)]),
    (checks.one_chain, [lambda r: end_with(r, 2, takeover=True)]),
    (checks.no_quorum_no_writes, [lambda r: fail(r, "pause", "bc", 1, 1, lag=0.5)]),
    (
        checks.a_healthy_cell_logs_every_frame,
        [uncounted_write, lambda r: fail(r, "kill", "a", 5, 4, lag=3)],
    ),
]


def findings(check: Callable[[Trace], checks.Findings], *changes: Spoiler) -> list[str]:
    record = sound_record()
    for each in changes:
        each(record)
    return list(check(Trace(record)))


class EachCheck(unittest.TestCase):
    def test_passes_a_sound_record(self) -> None:
        for check in checks.CHECKS:
            with self.subTest(check.__name__):
                self.assertEqual(findings(check), [])
                self.assertEqual(findings(check, capture, release(4, 5, 10, 11)), [])

    def test_fails_a_spoiled_record(self) -> None:
        self.assertEqual({check for check, _ in SPOILERS}, set(checks.CHECKS))
        for number, (check, changes) in enumerate(SPOILERS):
            with self.subTest(check.__name__, number=number):
                self.assertTrue(findings(check, *changes))

    def test_a_controller_that_a_cut_off_leader_was_writing_to_may_wait(self) -> None:
        check = checks.the_others_write_on
        self.assertEqual(findings(check, lambda r: outage(r, "cut-all", "a", 1.06)), [])

    def test_a_last_leader_may_log_a_receipt_again(self) -> None:
        self.assertEqual(findings(checks.one_chain, lambda r: end_with(r, 18, takeover=True)), [])

    def test_a_declaration_may_take_a_second_try(self) -> None:
        self.assertEqual(findings(checks.the_plant_ends_healthy, declare(1, 0)), [])

    def test_a_node_that_is_slow_to_exit_logs_nothing_after_its_kill(self) -> None:
        changes = uncounted_write, lambda r: fail(r, "kill", "a", 1, 4, lag=3)
        self.assertEqual(findings(checks.a_healthy_cell_logs_every_frame, *changes), [])

    def test_a_repeat_after_a_short_pause_may_be_carried_out(self) -> None:
        check = checks.a_resend_after_a_crash_is_not_carried_out
        self.assertEqual(findings(check, lambda r: resend_after_a_pause(r, 0.05)), [])

    def test_only_its_own_nodes_fault_excuses_a_missing_record(self) -> None:
        check = checks.a_healthy_cell_logs_every_frame
        self.assertEqual(findings(check, uncounted_write, lambda r: fail(r, "kill", "a", 0, 1)), [])

    def test_a_repeat_of_a_write_that_came_after_the_restart_may_be_carried_out(self) -> None:
        check = checks.a_resend_after_a_crash_is_not_carried_out
        self.assertEqual(findings(check, lambda r: resend_after_a_kill(r, "b", 2.2)), [])

    def test_a_write_that_was_read_with_a_later_one_may_have_come_sooner(self) -> None:
        merged = change("receipts", 0, time=START + 0.2, doubt=0.19)
        self.assertEqual(findings(checks.on_time_or_never, merged), [])

    def test_a_write_that_the_chain_counts_needs_no_record(self) -> None:
        check = checks.a_healthy_cell_logs_every_frame
        self.assertEqual(findings(check, lambda r: count_unlogged(r, 2, 2, 0)), [])

    def test_a_repeat_that_follows_its_answer_may_be_carried_out(self) -> None:
        check = checks.a_retry_on_its_own_connection_is_not_carried_out
        self.assertEqual(findings(check, lambda r: retry_on_one_connection(r, True)), [])

    def test_a_write_that_its_station_still_held_arrives_later(self) -> None:
        held = change("requests", -1, held_at=START + 3.19)
        check = checks.times_are_those_of_arrival
        self.assertEqual(findings(check, lambda r: delay_last(r, 0.2), held), [])

    def test_an_accepted_loss_may_put_a_refused_write_in_doubt(self) -> None:
        check, note = checks.refusals_are_true, b"accepting the loss"
        self.assertEqual(findings(check, lambda r: doubted_refusal(r, 125, note)), [])
        self.assertEqual(findings(check, lambda r: doubted_refusal(r, 100, note, 25)), [])

    def test_a_leader_that_reboots_without_a_quorum_may_forget_a_refusal(self) -> None:
        check = checks.refusals_are_true
        self.assertEqual(findings(check, lambda r: forgotten_refusal(r, "reboot", "a")), [])

    def test_a_node_that_is_killed_may_forget_an_answer(self) -> None:
        check, doubt = checks.outcomes_are_true, doubt_an_answered_write
        self.assertEqual(findings(check, doubt, lambda r: fail(r, "kill", "a", 0.1, 1)), [])

    def test_a_record_may_be_dated_as_late_as_it_admits_if_the_write_was_on_time(self) -> None:
        def is_found(early: float, deadline: float) -> bool:
            changes = change("log", -1, early=early), lambda r: setattr(r, "deadline", deadline)
            check = checks.times_are_those_of_arrival
            return bool(findings(check, lambda r: delay_last(r, 0.3), *changes))

        self.assertFalse(is_found(0.3, 0.5))
        self.assertTrue(is_found(0.1, 0.5))
        self.assertTrue(is_found(0.3, 0.05))

    def test_a_leaders_pause_may_cost_writes(self) -> None:
        check = service.harmless_faults_cost_nothing
        self.assertEqual(findings(check, lambda r: outage(r, "pause", "a", 0.06)), [])

    def test_a_write_may_pass_a_poll_of_other_registers(self) -> None:
        check = checks.a_connection_takes_effect_in_order
        self.assertEqual(findings(check, lambda r: passed_poll(r, 128)), [])

    def test_a_poll_may_pass_a_stalled_write_of_other_registers(self) -> None:
        check = checks.a_connection_takes_effect_in_order
        self.assertEqual(findings(check, lambda r: stalled_write(r, 128)), [])

    def test_a_late_write_needs_no_mark_if_its_sender_was_paused(self) -> None:
        check = passages.late_writes_are_marked
        self.assertEqual(findings(check, *LATE, change("log", 0, is_marked_late=True)), [])
        self.assertEqual(findings(check, *LATE, lambda r: fail(r, "pause", "a", 0.02, 1)), [])

    def test_a_write_may_end_at_its_rules_last_register(self) -> None:
        check = checks.the_station_rules_hold
        self.assertEqual(findings(check, lambda r: limited_write(r, 126)), [])

    def test_a_refusal_may_outlast_a_flood_by_three_deadlines(self) -> None:
        check = service.refusals_end_with_their_cause
        self.assertEqual(findings(check, lambda r: refuse_after_a_flood(r, 1.1)), [])


class Pauses(unittest.TestCase):
    def events(self, meanwhile: Callable[[subprocess.Popen[bytes]], None]) -> list[str]:
        with tempfile.TemporaryDirectory() as name, subprocess.Popen(["sleep", "60"]) as process:
            out = Path(name)
            node = keeper.Keeper(out, out, "a", out, out, out, [])
            node.process = process
            try:
                with mock.patch.object(keeper, "sleep_until", lambda _: meanwhile(process)):
                    node.pause(0)
            finally:
                process.kill()
            return [json.loads(it)["event"] for it in (out / "a.events").read_text().splitlines()]

    def test_a_pause_is_noted_once_the_node_has_stopped(self) -> None:
        def is_stopped(process: subprocess.Popen[bytes]) -> None:
            self.assertIn("(sleep) T ", Path(f"/proc/{process.pid}/stat").read_text())

        self.assertEqual(self.events(is_stopped), ["down", "up"])

    def test_a_pause_that_something_else_ends_is_reported(self) -> None:
        self.assertIn("woken", self.events(lambda process: process.send_signal(signal.SIGCONT)))


def segment(sequence: int, payload: bytes, flags: int = 0) -> bytes:
    tcp = struct.pack(">HHIIBB6x", 1, 2, sequence % 2**32, 0, 5 << 4, flags)
    return bytes(20) + tcp + payload


class Captures(unittest.TestCase):
    FRAMES = b"".join(wire.Frame(n, 1, wire.plain_write(1, n)).encode() for n in range(3))

    def times(self, *packets: tuple[float, bytes]) -> list[tuple[float, float]]:
        return [(each.first, each.last) for each in writes_in("a", packets)]

    def test_a_write_is_whole_once_all_before_it_is_and_its_last_copy_counts(self) -> None:
        start, data = 2**32 - 10, self.FRAMES
        times = self.times(
            (0, segment(start - 1, b"", flags=2)),
            (1, segment(start, data[:18])),
            (2, segment(start + 24, data[24:])),
            (3, segment(start + 6, data[6:24])),
        )
        self.assertEqual(times, [(1, 3), (3, 3), (3, 2)])

    def test_a_keepalive_is_no_copy(self) -> None:
        times = self.times((1, segment(0, self.FRAMES[:12])), (2, segment(11, b"\0")))
        self.assertEqual(times, [(1, 1)])

    def test_a_new_connection_from_the_same_port_is_another_stream(self) -> None:
        syn, write = segment(99, b"", flags=2), segment(100, self.FRAMES[:12])
        again = segment(87, b"", flags=2), segment(88, self.FRAMES[:24])
        times = self.times((0, syn), (1, write), (2, again[0]), (3, again[1]))
        self.assertEqual(times, [(1, 1), (3, 3), (3, 3)])

    def test_a_nodes_times_move_to_the_floors_clock(self) -> None:
        def seen(machine: str, when: float) -> list[Sighting]:
            return [Sighting(machine, b"", 0, 0, 0, b"", when, when)]

        packets = Packets(seen("f", 1), seen("a", 1.031), seen("a", 1.04), seen("f", 1.011))
        align_clocks(packets)
        self.assertAlmostEqual(packets.arrived[0].first, 1.001)
        self.assertAlmostEqual(packets.left[0].last, 1.01)
