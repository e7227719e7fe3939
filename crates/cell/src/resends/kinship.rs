//! Decides whether a write is a new command or a resend.
//!
//! Linking a new command to an earlier one costs a label, but answering it from the log costs the
//! command. So the less sure it is that the station went without an answer, the less is concluded.

use std::num::NonZeroU64;
use std::time::Duration;

use qgate_chain::Write;

use super::attempt::{Attempt, Fate, Key, Missed};
use super::{FOLLOWS_UNANSWERED, RESEND_WINDOW, Resends};
use crate::time::Instant;

/// Resends that TCP held back arrive within this of each other.
const BURST: Duration = Duration::from_millis(20);

/// What a new write is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    Fresh,
    /// A new attempt at the command first logged at this index.
    Retry(NonZeroU64),
    /// A resend of the confirmed write at `of`, whose effect still stands.
    Repeat {
        of: u64,
    },
}

impl Resends {
    /// Judges an offered write. One that isn't `in_time` will be dropped, whatever it is.
    pub(crate) fn kinship(&self, now: Instant, write: &Write<'_>, in_time: bool) -> Kinship {
        let key = Key::of(write);
        let fresh_unless_handed_over =
            || self.first_handed_over(now, key).map_or(Kinship::Fresh, Kinship::Retry);
        let earlier = self.attempts.newest_with(key);
        let Some(earlier) = earlier.filter(|earlier| now.since(earlier.at) <= RESEND_WINDOW) else {
            return fresh_unless_handed_over();
        };
        let went_unanswered = self.went_unanswered(now, earlier, write);
        if went_unanswered && in_time && self.still_stands(earlier.answered_from) {
            Kinship::Repeat { of: earlier.answered_from }
        } else if went_unanswered
            || self.may_have_gone_unanswered(earlier, write)
            || !in_time && self.may_be_stranded_resend(earlier, write)
        {
            Kinship::Retry(earlier.first)
        } else {
            fresh_unless_handed_over()
        }
    }

    /// Whether the station sent `write` for want of an answer to `earlier`.
    fn went_unanswered(&self, now: Instant, earlier: &Attempt, write: &Write<'_>) -> bool {
        // Two programs that use one id for everything may send the same write at the same time.
        let means_resend =
            |waited| earlier.has_own_id() || write.version.ids_advance() || waited > self.patience;
        if write.version.retry_of() == Some(FOLLOWS_UNANSWERED)
            && means_resend(write.time.since(earlier.time))
        {
            return true;
        }
        match (earlier.fate, earlier.missed) {
            (Fate::Dropped | Fate::Unknown, _) | (_, Missed::Known) => true,
            (Fate::Open, Missed::Feared) => true,
            (Fate::Open, Missed::No) => means_resend(earlier.wait_until(now, write)),
            // If the node and the connection are still there, it was a false alarm.
            (_, Missed::Feared) => earlier.ids_advance || !earlier.shares_connection(write),
            (_, Missed::No) => false,
        }
    }

    /// Whether `write` looks like a resend, though the station may have got its answer.
    fn may_have_gone_unanswered(&self, earlier: &Attempt, write: &Write<'_>) -> bool {
        // Some clients start their ids afresh on each connection, and so repeat them all day.
        if write.version.ids_advance() {
            return false;
        }
        let has_moved = earlier.port != write.station.port();
        let lost_on_the_cable = earlier.was_unacknowledged && (has_moved || earlier.has_own_id());
        let gave_up_waiting = earlier.was_slow && has_moved && earlier.has_own_id();
        // When a cut heals, TCP delivers the resends that it held. The last of them may follow a
        // round trip later, just after the answer has left.
        let ends_burst = earlier.is_resend()
            && earlier.shares_connection(write)
            && write.time.since(earlier.time) < BURST
            && self.began_with_new_id(earlier);
        lost_on_the_cable || gave_up_waiting || ends_burst
    }

    /// Whether a write that is too late to forward may be a resend that lay in a node for a while.
    fn may_be_stranded_resend(&self, earlier: &Attempt, write: &Write<'_>) -> bool {
        let was_overtaken = earlier.is_resend() && write.time <= earlier.time;
        let has_moved = earlier.port != write.station.port();
        let reuses_id = self.began_with_new_id(earlier) || has_moved && earlier.has_own_id();
        was_overtaken || earlier.fate == Fate::Open || reuses_id && !write.version.ids_advance()
    }

    fn began_with_new_id(&self, attempt: &Attempt) -> bool {
        self.attempts.get(attempt.first.get()).is_some_and(|first| first.ids_advance)
    }

    /// Whether answering a resend of this write from the log is as true as carrying it out again.
    fn still_stands(&self, index: u64) -> bool {
        let mut attempts = self.attempts.since(index);
        let Some(write @ Attempt { sets: Some(sets), .. }) = attempts.next() else { return false };
        write.fate == Fate::Confirmed
            && write.ids_advance
            && !attempts.any(|later| later.may_have_changed(write.controller, sets))
    }
}

#[cfg(test)]
mod tests {
    use qgate_chain::{Answer, DropReason, Origin, Outcome, Record, WallTime, WriteVersion};

    use super::*;
    use crate::config::Timing;
    use crate::request::Delivery;

    const NOW: Instant = Instant(0);
    const FIRST: NonZeroU64 = NonZeroU64::MIN;
    const CONFIRMED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 1000, answer: Answer::Echo };

    fn write(ms: i64, port: u16) -> Write<'static> {
        Write {
            origin: Origin { incarnation: 7, sequence: ms as u64 },
            time: WallTime(ms * 1000),
            version: WriteVersion::V1 { retry_of: None, ids_advance: false },
            station: ([10, 0, 0, 1], port).into(),
            controller: "oven",
            unit: 1,
            transaction: 9,
            pdu: &[6, 0, 0, 0, 1],
        }
    }

    fn advancing(ms: i64) -> Write<'static> {
        Write { version: WriteVersion::V1 { retry_of: None, ids_advance: true }, ..write(ms, 1) }
    }

    fn confirmed(writes: &[Write<'_>]) -> Resends {
        let mut resends = Resends::new(&Timing::new(Duration::from_millis(50)));
        for (index, &write) in (1..).zip(writes) {
            resends.appended(NOW, index, &Record::Write(write));
            resends.settled(NOW, index, CONFIRMED);
        }
        resends
    }

    #[test]
    fn a_fixed_id_on_a_connection_that_outlived_a_false_alarm_is_a_new_command() {
        let mut resends = confirmed(&[write(0, 1)]);
        resends.lost(NOW, 7, NOW);
        assert_eq!(resends.kinship(NOW, &write(50, 1), true), Kinship::Fresh);
        assert_eq!(resends.kinship(NOW, &write(50, 2), true), Kinship::Retry(FIRST));
        resends.undelivered(write(0, 1).origin, Delivery::Missed);
        assert_eq!(resends.kinship(NOW, &write(50, 1), true), Kinship::Retry(FIRST));
    }

    #[test]
    fn a_write_that_is_copied_just_after_its_node_was_lost_may_be_resent() {
        for (copied_after, expected) in [(5, Kinship::Repeat { of: 1 }), (500, Kinship::Fresh)] {
            let (mut resends, now) = (confirmed(&[]), NOW + Duration::from_millis(copied_after));
            resends.lost(NOW, 7, NOW);
            resends.appended(now, 1, &Record::Write(advancing(0)));
            resends.settled(now, 1, CONFIRMED);
            assert_eq!(resends.kinship(now, &write(600, 2), true), expected);
        }
    }

    #[test]
    fn the_last_of_a_burst_of_resends_is_linked_though_the_answer_has_left() {
        let resends = confirmed(&[
            advancing(0),
            Write {
                version: WriteVersion::V1 { retry_of: Some(FIRST), ids_advance: false },
                ..write(0, 1)
            },
        ]);
        assert_eq!(resends.kinship(NOW, &write(3, 1), true), Kinship::Retry(FIRST));
        assert_eq!(resends.kinship(NOW, &write(50, 1), true), Kinship::Fresh);
        assert_eq!(confirmed(&[advancing(0)]).kinship(NOW, &write(3, 1), true), Kinship::Fresh);
    }

    #[test]
    fn a_fixed_id_that_crosses_with_its_answer_is_a_resend_only_after_a_long_wait() {
        let resends = confirmed(&[write(0, 1)]);
        let crossing = |ms| Write {
            version: WriteVersion::V1 { retry_of: Some(FOLLOWS_UNANSWERED), ids_advance: false },
            ..write(ms, 1)
        };
        assert_eq!(resends.kinship(NOW, &crossing(5), true), Kinship::Fresh);
        assert_eq!(resends.kinship(NOW, &crossing(130), true), Kinship::Retry(FIRST));
    }

    #[test]
    fn a_late_repeat_on_one_connection_is_linked_unless_the_id_is_fixed() {
        let judge = |first| confirmed(&[first]).kinship(NOW, &write(130, 1), false);
        assert_eq!(judge(advancing(0)), Kinship::Retry(FIRST));
        assert_eq!(judge(write(0, 1)), Kinship::Fresh);
    }

    #[test]
    fn an_answer_from_the_log_ends_a_command_unless_it_is_missed_or_its_record_replaced() {
        let mut resends = confirmed(&[advancing(0)]);
        resends.undelivered(advancing(0).origin, Delivery::Missed);
        let Write { origin, time, station, .. } = write(700, 2);
        let judge = |resends: &Resends| resends.kinship(NOW, &write(900, 2), true);

        resends.appended(NOW, 2, &Record::Resend { origin, time, station, of: 1 });
        assert_eq!(judge(&resends), Kinship::Fresh);
        resends.undelivered(origin, Delivery::Missed);
        assert_eq!(judge(&resends), Kinship::Repeat { of: 1 });
        resends.truncate(2);
        assert_eq!(judge(&resends), Kinship::Repeat { of: 1 });
    }

    #[test]
    fn a_resend_is_linked_but_carried_out_amid_a_flood_of_drops() {
        let mut resends = confirmed(&[]);
        let missed = NonZeroU64::new(10_000).unwrap();
        for index in 1..15_600 {
            let other = Write { transaction: 10 + index, ..advancing(1) };
            let (write, outcome) = match u64::from(index) == missed.get() {
                true => (advancing(0), CONFIRMED),
                false => (other, Outcome::Dropped(DropReason::Late)),
            };
            resends.appended(NOW, index.into(), &Record::Write(write));
            resends.settled(NOW, index.into(), outcome);
            resends.undelivered(write.origin, Delivery::Missed);
        }
        assert_eq!(resends.kinship(NOW, &write(900, 2), true), Kinship::Retry(missed));
        assert_eq!(resends.kinship(NOW + 2 * RESEND_WINDOW, &write(900, 2), true), Kinship::Fresh);
    }

    /// A leader that confirmed `missed`, then enough of another node's writes to make it old.
    fn long_after(missed: Write<'static>, doubt: impl Fn(&mut Resends)) -> Resends {
        let mut resends = confirmed(&[missed]);
        doubt(&mut resends);
        for index in 2..3_000 {
            let origin = Origin { incarnation: 8, sequence: index.into() };
            let other = Write { origin, transaction: 10 + index, ..advancing(1) };
            resends.appended(NOW, index.into(), &Record::Write(other));
            resends.settled(NOW, index.into(), CONFIRMED);
        }
        resends
    }

    fn successor_of(leader: &Resends, now: Instant) -> Resends {
        let mut successor = confirmed(&[]);
        for end in leader.loose_ends(now, u64::MAX, &[]) {
            successor.take_on(now, end);
        }
        successor
    }

    #[test]
    fn a_loose_end_outlasts_handovers_but_not_its_window() {
        let leader = long_after(advancing(0), |leader| leader.lost(NOW, 7, NOW));
        let later = NOW + RESEND_WINDOW / 2;
        let third = successor_of(&successor_of(&leader, later), later);
        assert_eq!(third.kinship(later, &write(900, 2), true), Kinship::Retry(FIRST));
        assert_eq!(third.kinship(later + RESEND_WINDOW, &write(900, 2), true), Kinship::Fresh);
    }

    #[test]
    fn a_command_is_no_loose_end_if_it_is_uncommitted_or_may_have_been_answered() {
        assert_eq!(long_after(advancing(0), |_| ()).loose_ends(NOW, 2, &[]), []);

        let mut leader = long_after(write(0, 1), |leader| leader.lost(NOW, 7, NOW));
        assert_eq!(leader.loose_ends(NOW, 2, &[]).len(), 1);
        assert_eq!(leader.loose_ends(NOW, 1, &[]), []);
        assert_eq!(leader.loose_ends(NOW, 2, &[7]), [], "a fixed id, and a false alarm");

        let later = NOW + Duration::from_secs(1);
        let resend = Write {
            version: WriteVersion::V1 { retry_of: Some(FIRST), ids_advance: false },
            ..write(1_000, 2)
        };
        leader.appended(later, 3_000, &Record::Write(resend));
        leader.settled(later, 3_000, CONFIRMED);
        assert_eq!(leader.loose_ends(later, 3_001, &[]), []);
    }

    #[test]
    fn an_answer_that_was_slow_or_unacknowledged_is_remembered_for_longer() {
        let doubts: [fn(&mut Attempt); 2] =
            [|it| it.was_slow = true, |it| it.was_unacknowledged = true];
        for doubt in doubts {
            let leader = long_after(advancing(0), |it| doubt(it.attempts.get_mut(1).unwrap()));
            assert_eq!(leader.kinship(NOW, &write(900, 2), true), Kinship::Retry(FIRST));
        }
    }

    #[test]
    fn a_fixed_id_in_a_backlog_is_judged_by_its_time_of_arrival() {
        let mut resends = confirmed(&[]);
        resends.appended(NOW, 1, &Record::Write(write(0, 1)));
        assert_eq!(resends.kinship(NOW, &write(5, 1), true), Kinship::Fresh);
        for incarnation in [7, 8] {
            let resend = Write { origin: Origin { incarnation, sequence: 1 }, ..write(206, 2) };
            assert_eq!(resends.kinship(NOW, &resend, true), Kinship::Retry(FIRST));
        }
    }
}
