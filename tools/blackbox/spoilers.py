"""A sound record, and for each check the ways to spoil it."""

import hashlib
import json
from collections.abc import Callable
from dataclasses import replace

from . import checks, resends, service, wire
from .layout import NODE_NAMES, Controller, Fault
from .record import Logged, Receipt, Record, Request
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


def begin_term(record: Record, when: float, leader: bytes) -> None:
    append(record, "term", bytes(9) + int(when * 1e6).to_bytes(8) + b"\1" + leader)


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


def marked_repeat_in_a_cut(record: Record) -> None:
    """A station gets its answer, and 50 ms later repeats the write on the same connection."""
    record.schedule.append(Fault(0.6, "cut-link", ("a", "b"), 1))
    first = record.requests[0]
    first.style = "repeat-id"
    record.requests.insert(1, replace(first, time=0.654, answered=0.658))
    record.log.append(replace(record.log[0], index=6, time=0.654, retry_of=0))
    record.receipts.insert(1, replace(record.receipts[0], time=0.657))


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


def one_survivor_unserved(record: Record) -> None:
    """Between any two of the writes that a's stations lose, one of b's arrives."""
    record.schedule.append(Fault(0.5, "pause", ("c",), 0.3))
    lost, served = record.requests[0], record.requests[3]
    record.requests, record.receipts = [], []
    for serial in range(1, 9):
        when, pdu = 0.6 + serial / 50, wire.tagged_write(2, serial)
        record.requests.append(replace(lost, time=when, answer=None))
        record.requests.append(replace(served, time=when + 0.01, pdu=pdu))
        record.receipts.append(Receipt(when + 0.013, "oven", 2, pdu))


def one_survivor_unserved_by_one_controller(record: Record) -> None:
    one_survivor_unserved(record)
    served = record.requests[1::2]
    record.requests += [replace(write, node="a", controller="pump") for write in served]
    record.requests.sort(key=lambda request: request.time)


def one_survivor_unserved_by_each_controller_once(record: Record) -> None:
    one_survivor_unserved(record)
    for place, request in enumerate(record.requests):
        request.controller = f"number {place // 2}"


def one_end_of_a_cut_link_unserved(record: Record) -> None:
    one_survivor_unserved(record)
    record.schedule[0] = Fault(0.5, "cut-link", ("a", "c"), 0.3)


def stall_before_its_time(record: Record) -> None:
    stall_in_a_followers_pause(record)
    record.schedule[0] = Fault(0.9, "pause", ("c",), 0.3)


def late_behind_a_drifting_clock(record: Record) -> None:
    """By the time of the last write, which takes 52 ms, its node's clock has gained 5."""
    request, logged, receipt = record.requests[0], record.log[0], record.receipts[0]
    pdu = wire.tagged_write(1, 3)
    record.requests.append(replace(request, time=200, pdu=pdu))
    record.log.append(replace(logged, index=6, time=200.005, pdu=pdu))
    record.receipts.append(replace(receipt, time=200.052, pdu=pdu))


def one_loss_in(kind: str, leader: bytes) -> Callable[[Record], None]:
    def spoil(record: Record) -> None:
        begin_term(record, 0, leader)
        record.schedule.append(Fault(0.5, kind, ("c",), 0.3))
        del record.receipts[0]

    return spoil


def far_away(record: Record, waited: float = 0.029, way: float = 0.01) -> None:
    """The first write takes 10 ms to its node, waits there, and then takes `way`."""
    record.round_trip = 0.02
    for logged, receipt in zip(record.log, record.receipts, strict=True):
        logged.time += 0.01
        receipt.time += 0.02
    record.log[0].waited, record.receipts[0].time = waited, 0.61 + waited + way


def carried_out_again(record: Record, retry_of: int | None = 0) -> None:
    """A station misses an answer, and its resend arrives a second later."""
    first = record.requests[0]
    first.style = "patient"
    record.requests[0] = replace(first, answer=None)
    del record.requests[1], record.log[1], record.receipts[1]
    record.requests.append(replace(first, time=1.9, port=10, answered=1.904))
    record.log.append(replace(record.log[0], index=6, time=1.9, port=10, retry_of=retry_of))
    record.receipts.append(replace(record.receipts[0], time=1.903))


def unlinked_after_a_restart(record: Record) -> None:
    carried_out_again(record, retry_of=None)
    record.events.append({"event": "down", "node": "b", "time": 1.0, "kind": "restart"})
    record.events.append({"event": "up", "node": "b", "time": 1.1})
    begin_term(record, 1.4, b"b")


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
        begin_term(record, when, node)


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
    (checks.a_repeat_on_its_connection_is_new, marked_repeat_in_a_cut),
    (service.a_healthy_cell_serves, lambda r: setattr(r.requests[0], "answer", None)),
    (service.a_healthy_cell_serves, lambda r: setattr(r.requests[2], "answer", None)),
    (service.a_healthy_cell_serves, refuse),
    (service.the_others_write_on, stall_in_a_followers_pause),
    (service.the_others_write_on, stall_across_controllers),
    (service.the_others_write_on, one_write_held_back),
    (service.the_others_write_on, stall_behind_an_answer_from_the_log),
    (service.the_others_write_on, stall_from_the_last_moment),
    (service.the_others_write_on, one_survivor_unserved),
    (service.the_others_write_on, one_survivor_unserved_by_one_controller),
    (service.the_others_write_on, one_survivor_unserved_by_each_controller_once),
    (service.the_others_write_on, one_end_of_a_cut_link_unserved),
    (service.harmless_faults_cost_nothing, one_loss_in("kill", leader=b"a")),
    (service.harmless_faults_cost_nothing, one_loss_in("restart", leader=b"c")),
    (service.harmless_faults_cost_nothing, one_loss_in("slow-disk", leader=b"c")),
    (checks.on_time_or_never, lambda r: far_away(r, way=0.022)),
    (checks.time_is_left_for_the_way, lambda r: far_away(r, waited=0.031)),
    (checks.time_is_left_for_the_way, lambda r: setattr(r.log[0], "waited", 0.046)),
    (checks.the_round_trip_is_real, lambda r: setattr(r, "round_trip", 0.02)),
    (checks.resends_are_marked, unlinked_after_a_restart),
    (resends.a_restarted_leader_links_resends, unlinked_after_a_restart),
    (resends.a_confirmed_write_is_not_repeated, carried_out_again),
    (service.the_others_write_on, stall_before_its_time),
    (checks.on_time_or_never, late_behind_a_drifting_clock),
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
