"""Shows that each check passes a sound record, and fails one that is spoiled in its own way."""

import unittest
from dataclasses import replace

from . import checks, service, wire
from .record import Request, attribute
from .spoilers import (
    SPOILERS,
    far_away,
    marked_repeat_in_a_cut,
    sound_record,
    stall_in_a_followers_pause,
    tell_of_drops,
)
from .trace import Trace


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

    def test_a_distant_write_may_use_its_whole_time(self) -> None:
        record = sound_record()
        far_away(record, way=0.02)
        timing = checks.on_time_or_never, checks.time_is_left_for_the_way
        for check in (*timing, checks.the_round_trip_is_real):
            self.assertEqual(list(check(Trace(record))), [])

    def test_a_repeat_may_be_linked_where_the_promises_allow(self) -> None:
        refusal = wire.exception(wire.tagged_write(1, 1), wire.NO_PATH)
        changes = ("connection", 7), ("answer", None), ("answer", refusal), ("answered", 0.655)
        for name, value in changes:
            with self.subTest(name, value=value):
                record = sound_record()
                marked_repeat_in_a_cut(record)
                setattr(record.requests[0], name, value)
                self.assertEqual(list(checks.a_repeat_on_its_connection_is_new(Trace(record))), [])

    def test_idle_stations_are_no_outage(self) -> None:
        record = sound_record()
        stall_in_a_followers_pause(record)
        del record.requests[1]
        self.assertEqual(list(service.the_others_write_on(Trace(record))), [])
