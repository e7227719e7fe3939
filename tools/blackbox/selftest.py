"""Shows that each check passes a sound record, and fails one that is spoiled in its own way."""

import hashlib
import json
import unittest
from collections.abc import Callable
from dataclasses import replace

from . import checks, service, wire
from .layout import NODE_NAMES, Controller, Fault
from .record import Logged, Receipt, Record, Request, attribute
from .trace import Trace

PORT = 6001


def sound_record() -> Record:
    """Through each node in turn, a station writes twice and then polls."""
    record = Record("c0", [Controller("oven", ("oven", 502), PORT)], 0.05, [])
    raw: list[str] = []
    link = bytes(32)
    for station, node in enumerate(NODE_NAMES, 1):
        base = Request(0, "write", station, "pipeline", "oven", node, 9, station, 0, b"", True)
        for serial in (1, 2):
            when, pdu = station / 2 + serial / 10, wire.tagged_write(station, serial)
            request = replace(base, time=when, transaction=serial, pdu=pdu)
            request.answer, request.answered = wire.write_answer(pdu), when + 0.004
            record.requests.append(request)
            record.receipts.append(Receipt(when + 0.003, "oven", station, pdu))
            previous, link = link, hashlib.sha256(link + pdu).digest()
            outcome = "forwarded", None, link.hex(), 0.002, request.answer
            record.log.append(Logged(len(raw), when, 9, "oven", station, serial, pdu, *outcome))
            line = {"prev": previous.hex(), "body": pdu.hex(), "hash": link.hex()}
            raw.append(json.dumps({"index": len(raw), "kind": "write", **line}))
        poll = replace(base, time=station / 2 + 0.3, kind="poll", pdu=wire.poll(station, 0))
        poll.answer = wire.poll_answer(poll.pdu, PORT, 2)
        record.requests.append(poll)
    record.raw = {node: list(raw) for node in NODE_NAMES}
    note(record, "log", 2.2, out=raw[3] + "\n")
    note(record, "witness", 2.2)
    note_status(record, 2.2)
    return record


def note(record: Record, event: str, when: float, code: int = 0, out: str = "") -> None:
    times = {"began": when, "time": when + 0.01}
    result = {"code": code, "out": out, "error": ""}
    record.events.append({"event": event, "node": "a", "cell": "c0", **times, **result})


def note_status(
    record: Record, when: float, code: int = 0, writable: bool = True, state: str = "up"
) -> None:
    cells, nodes = [{"name": "c0", "writable": writable}], [{"name": "b", "state": state}]
    note(record, "status", when, code, json.dumps({"cells": cells, "nodes": nodes}))


def append(record: Record, kind: str, body: bytes) -> None:
    record.raw["a"].append(json.dumps({"kind": kind, "body": body.hex()}))


def tell_of_drops(record: Record) -> None:
    record.controllers[0] = replace(record.controllers[0], on_drop="exception")


def refuse(record: Record) -> None:
    record.requests[0].answer = wire.exception(record.requests[0].pdu, wire.NO_PATH)


def without_b_and_c(record: Record) -> None:
    for node in "bc":
        record.events.append({"event": "down", "node": node, "time": 0, "kind": "kill"})
        record.events.append({"event": "up", "node": node, "time": 1})


def unanswered_poll_without_quorum(record: Record) -> None:
    without_b_and_c(record)
    record.requests[2].answer = None


def unmarked_resend(record: Record) -> None:
    record.requests[0].style = "same-id"
    record.log.append(replace(record.log[0], index=6))


def hidden_wait_in_a_pause(record: Record) -> None:
    record.events.append({"event": "down", "node": "a", "time": 0.5, "kind": "pause"})
    record.events.append({"event": "up", "node": "a", "time": 0.66})
    record.log[0].time, record.receipts[0].time = 0.66, 0.662
    record.log.append(record.log[1])


def dated_late(record: Record) -> None:
    record.log[0].time, record.receipts[0].time = 0.9, 0.902
    record.log.append(record.log[1])


def hangup_in_a_pause(record: Record) -> None:
    record.schedule.append(Fault(1, "pause", ("a",), 1))
    record.hangups.append((1.5, "a"))


def hangup_in_a_one_way_cut(record: Record) -> None:
    record.schedule.append(Fault(1, "cut-inbound", ("a",), 1))
    record.hangups.append((1.5, "a"))


def altered_body(record: Record) -> None:
    record.raw["a"][2] = record.raw["a"][2].replace('"body": "', '"body": "00')


def swapped_in_one_segment(record: Record) -> None:
    record.receipts[0].time = record.receipts[1].time
    record.receipts[:2] = record.receipts[1::-1]


def names_a_second_attempt(record: Record) -> None:
    record.log.append(replace(record.log[0], index=6, retry_of=0))
    record.log.append(replace(record.log[0], index=7, retry_of=6))


def marked_repeat(record: Record) -> None:
    record.requests[0].style = "repeat-id"
    record.log.append(replace(record.log[0], index=6, retry_of=0))


def stall_in_a_followers_pause(record: Record) -> None:
    record.schedule.append(Fault(0.5, "pause", ("c",), 0.3))
    del record.receipts[:2]
    record.requests[1].time += 0.005


def stall_across_controllers(record: Record) -> None:
    stall_in_a_followers_pause(record)
    record.requests[1].controller = "pump"


def one_write_held_back(record: Record) -> None:
    record.schedule.append(Fault(0.5, "pause", ("c",), 0.3))
    record.requests[0].answered = record.receipts[0].time = 0.751
    del record.requests[1], record.receipts[1]


def stall_behind_an_answer_from_the_log(record: Record) -> None:
    """The controller gets nothing for 160 ms, but halfway through a resend is answered."""
    stall_in_a_followers_pause(record)
    first, resend = record.requests[0], record.requests[3]
    lost = [replace(first, time=when, answer=None) for when in (0.6, 0.67, 0.69, 0.76)]
    resend.style, resend.time, resend.answered = "same-id", 0.68, 0.681
    record.receipts[0].time = 0.45
    record.requests[:5] = [*lost[:2], resend, *lost[2:]]


def stall_from_the_last_moment(record: Record) -> None:
    """It begins within a second of the fault's end, and lasts beyond that."""
    stall_in_a_followers_pause(record)
    record.schedule[0] = Fault(-0.65, "pause", ("c",), 0.3)


def refused_in_doubt(record: Record) -> None:
    refuse(record)
    record.receipts.pop(0)
    record.log[0].outcome = "in_doubt"


def silent_without_quorum(record: Record) -> None:
    tell_of_drops(record)
    without_b_and_c(record)
    refuse(record)
    record.requests[1].answer = None


def silent_when_cut_off(record: Record) -> None:
    tell_of_drops(record)
    record.schedule.append(Fault(-1, "cut-peers", ("a",), 2))
    record.requests[0].answer = record.requests[1].answer = None


def silent_on_a_malformed_frame(record: Record) -> None:
    tell_of_drops(record)
    record.requests[0].kind, record.requests[0].answer = "malformed", None


def lead_stays_away(record: Record) -> None:
    record.schedule.append(Fault(5, "pause", ("a",), 1))
    for when, node in ((0, b"a"), (5.02, b"b"), (7.1, b"a")):
        append(record, "term", bytes(9) + int(when * 1e6).to_bytes(8) + b"\1" + node)


def writable_without_quorum(record: Record) -> None:
    without_b_and_c(record)
    record.schedule.append(Fault(0, "kill", ("b", "c"), 3))
    note_status(record, 0.5, state="unreachable")


def up_while_dead(record: Record) -> None:
    without_b_and_c(record)
    record.schedule.append(Fault(0, "kill", ("b", "c"), 3))
    note_status(record, 0.5, 1, writable=False)


SPOILERS: list[tuple[Callable[[Trace], checks.Findings], Callable[[Record], object]]] = [
    (checks.logged_first_and_forwarded_once, lambda r: r.log.pop()),
    (checks.logged_first_and_forwarded_once, lambda r: r.receipts.append(r.receipts[0])),
    (checks.only_what_stations_wrote, lambda r: setattr(r.requests[0], "kind", "malformed")),
    (checks.only_what_stations_wrote, lambda r: setattr(r.receipts[0], "controller", "pump")),
    (checks.only_what_stations_wrote, lambda r: r.log.append(r.log[0])),
    (checks.on_time_or_never, lambda r: setattr(r.receipts[0], "time", 0.651)),
    (checks.on_time_or_never, hidden_wait_in_a_pause),
    (checks.outcomes_are_true, lambda r: setattr(r.log[0], "outcome", "dropped")),
    (checks.outcomes_are_true, lambda r: setattr(r.log[0], "outcome", "pending")),
    (checks.outcomes_are_true, lambda r: r.receipts.pop()),
    (checks.in_chain_order, lambda r: r.log.reverse()),
    (checks.links_hold, altered_body),
    (checks.links_hold, lambda r: r.raw["a"].pop(2)),
    (checks.links_hold, lambda r: setattr(r.log[0], "hash", "00")),
    (checks.one_chain, lambda r: r.raw["c"].pop()),
    (checks.committed_records_stay, lambda r: r.raw["a"].pop(3)),
    (checks.no_quorum_no_writes, without_b_and_c),
    (checks.polls_go_on_without_a_quorum, unanswered_poll_without_quorum),
    (checks.answers_are_the_controllers_own, lambda r: setattr(r.requests[0], "answer", b"\x90\n")),
    (checks.answers_are_the_controllers_own, lambda r: setattr(r.requests[2], "answer", b"\3\0")),
    (checks.answers_are_the_controllers_own, lambda r: r.strays.append("an unknown id")),
    (checks.an_answer_means_that_it_arrived, lambda r: r.receipts.pop()),
    (checks.a_connection_takes_effect_in_order, lambda r: setattr(r.receipts[0], "time", 0.71)),
    (checks.a_connection_takes_effect_in_order, lambda r: setattr(r.requests[2], "answer", b"\1")),
    (checks.resends_are_marked, unmarked_resend),
    (checks.resends_are_marked, lambda r: setattr(r.log[1], "retry_of", 0)),
    (checks.times_are_those_of_arrival, lambda r: setattr(r.log[0], "time", 0.1)),
    (checks.times_are_those_of_arrival, dated_late),
    (checks.connections_stay_open, hangup_in_a_pause),
    (checks.connections_stay_open, hangup_in_a_one_way_cut),
    (checks.the_plant_ends_healthy, lambda r: setattr(r, "verify", (1, "NOT INTACT"))),
    (checks.the_plant_ends_healthy, lambda r: r.events.append({"event": "died", "node": "a"})),
    (checks.the_plant_ends_healthy, lambda r: note_status(r, 3, 1)),
    (checks.in_chain_order, swapped_in_one_segment),
    (checks.no_quorum_no_writes, lambda r: r.schedule.append(Fault(0, "slow-disk", ("a", "b"), 2))),
    (checks.answers_are_the_controllers_own, refuse),
    (checks.only_resends_are_marked, lambda r: setattr(r.log[1], "retry_of", 0)),
    (checks.only_resends_are_marked, names_a_second_attempt),
    (checks.only_resends_are_marked, marked_repeat),
    (service.a_healthy_cell_serves, lambda r: setattr(r.requests[0], "answer", None)),
    (service.a_healthy_cell_serves, lambda r: setattr(r.requests[2], "answer", None)),
    (service.a_healthy_cell_serves, refuse),
    (service.the_others_write_on, stall_in_a_followers_pause),
    (service.the_others_write_on, stall_across_controllers),
    (service.the_others_write_on, one_write_held_back),
    (service.the_others_write_on, stall_behind_an_answer_from_the_log),
    (service.the_others_write_on, stall_from_the_last_moment),
    (service.doubts_come_from_faults, lambda r: setattr(r.log[0], "outcome", "in_doubt")),
    (service.refusals_are_true, refuse),
    (service.refusals_are_true, refused_in_doubt),
    (service.drops_are_told_where_asked, silent_without_quorum),
    (service.drops_are_told_where_asked, silent_when_cut_off),
    (service.drops_are_told_where_asked, silent_on_a_malformed_frame),
    (service.refused_writes_are_on_record, lambda r: r.log.pop(0)),
    (service.refused_writes_are_on_record, lambda r: append(r, "refused", (1).to_bytes(8))),
    (service.the_lead_comes_back, lead_stays_away),
    (service.logs_are_current, lambda r: note(r, "log", 3, out=r.raw["a"][4])),
    (service.logs_are_current, lambda r: note(r, "log", 0.5, code=2)),
    (service.status_tells_the_truth, lambda r: note_status(r, 3, 1)),
    (service.status_tells_the_truth, lambda r: note_status(r, 3, 1, writable=False)),
    (service.status_tells_the_truth, lambda r: note_status(r, 3, state="recovering")),
    (service.status_tells_the_truth, writable_without_quorum),
    (service.status_tells_the_truth, up_while_dead),
    (service.the_witness_stays_quiet, lambda r: note(r, "witness", 3, code=1)),
]


class EachCheck(unittest.TestCase):
    def test_passes_a_sound_record(self) -> None:
        for check in checks.CHECKS:
            with self.subTest(check.__name__):
                self.assertEqual(list(check(Trace(sound_record()))), [])

    def test_fails_a_spoiled_record(self) -> None:
        self.assertEqual({check for check, _ in SPOILERS}, set(checks.CHECKS))
        for number, (check, spoil) in enumerate(SPOILERS):
            with self.subTest(check.__name__, number=number):
                record = sound_record()
                spoil(record)
                self.assertTrue(list(check(Trace(record))))

    def test_an_exception_moves_only_to_an_older_open_write(self) -> None:
        base = Request(0, "write", 1, "repeat-id", "oven", "a", 9, 1, 0, b"", True)
        old, new = (replace(base, time=n, pdu=wire.plain_write(1, n)) for n in (1, 2))
        refusal = wire.exception(new.pdu, wire.NO_PATH)
        self.assertTrue(attribute(refusal, 3, [old, new]))
        self.assertFalse(attribute(new.pdu, 4, [new]))
        self.assertTrue(attribute(new.pdu, 4, [old, new]))
        self.assertEqual((old.answer, new.answer), (refusal, new.pdu))

    def test_an_exception_cannot_hide_behind_a_write_that_was_passed_over(self) -> None:
        base = Request(0, "write", 1, "repeat-id", "oven", "a", 9, 1, 0, b"", True)
        same_id = [replace(base, time=n, pdu=wire.plain_write(1, n)) for n in (1, 2, 3)]
        stale, answered, new = same_id
        attribute(answered.pdu, 2.5, same_id)
        attribute(wire.exception(new.pdu, wire.NO_PATH), 3.5, same_id)
        attribute(new.pdu, 4, same_id)
        self.assertTrue(new.refused)
        record = sound_record()
        record.requests.append(stale)
        tell_of_drops(record)
        self.assertTrue(list(checks.answers_are_the_controllers_own(Trace(record))))

    def test_a_moved_exception_must_be_true_of_the_older_write(self) -> None:
        for has_arrived in (False, True):
            record = sound_record()
            old, new = record.requests[:2]
            old.answer = new.answer = None
            attribute(wire.exception(new.pdu, wire.NO_PATH), 0.701, [old, new])
            attribute(wire.write_answer(new.pdu), 0.704, [old, new])
            if not has_arrived:
                del record.receipts[0]
            self.assertEqual(any(service.refusals_are_true(Trace(record))), has_arrived)

    def test_idle_stations_are_no_outage(self) -> None:
        record = sound_record()
        stall_in_a_followers_pause(record)
        del record.requests[1]
        self.assertEqual(list(service.the_others_write_on(Trace(record))), [])
