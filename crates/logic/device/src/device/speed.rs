//! How long a device takes to answer, and what follows from that.

use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::Controller;
use qgate_modbus::rtu;

use crate::timing::{ACK_DELAY_MAX, ACK_DELAY_USUAL, ACK_POLL, RETEST_AFTER};

/// A device that takes less is served as well by one connection as by several.
const SLOW_ANSWER: Duration = ACK_POLL;
/// Each answer adds how many times it took [`SLOW_ANSWER`], up to this, or takes one away. A
/// device is slow from when the sum passes this until it is back at zero.
const SLOWNESS_STEP_MAX: u32 = 4;
/// The usual speed of a serial line, and the slowest that is taken on evidence alone.
const BAUD_USUAL: u32 = 9_600;
const BAUD_MIN: u32 = 1_200;

#[derive(Default)]
pub(crate) struct Speed {
    /// The longest that it has lately kept back its acknowledgement of a read, and of a write.
    ack_delays: [Option<Duration>; 2],
    /// The times of the last two answers that didn't overlap, and when the second came. One stall
    /// of the device or of this node can't have slowed both.
    latest: [Duration; 2],
    latest_at: Instant,
    answers: u64,
    slowness: Slowness,
    /// The slowest of the recent answers while no other connection was busy. Each counts for no
    /// more than the one before it, since a baseline that is too high would never be measured again.
    slowest_alone: Duration,
    last_alone: Duration,
    answers_alone: u64,
    /// The last answers' times while others were, and when the latest came.
    crowded: [Duration; 8],
    crowded_at: Instant,
    /// No byte takes longer on the serial line, or some exchange could not have been so quick.
    byte_time_max: Option<Duration>,
}

struct Slowness {
    sum: u32,
    is_slow: bool,
}

/// Until two quick answers show otherwise, a device is taken for slow. The opposite mistake would
/// cost writes.
impl Default for Slowness {
    fn default() -> Self {
        Self { sum: 2, is_slow: true }
    }
}

impl Speed {
    /// Notes an exchange of `bytes` in both directions together.
    pub(crate) fn note_answer(&mut self, now: Instant, took: Duration, bytes: u32) {
        self.answers += 1;
        if now - took >= self.latest_at {
            (self.latest, self.latest_at) = ([took, self.latest[0]], now);
        }
        self.byte_time_max = Some(self.byte_time_max.unwrap_or(took).min(took / bytes));

        let steps = (1..=SLOWNESS_STEP_MAX).take_while(|&steps| took >= SLOW_ANSWER * steps).last();
        let Slowness { sum, is_slow } = &mut self.slowness;
        *sum = match steps {
            Some(steps) => (*sum + steps).min(4 * SLOWNESS_STEP_MAX),
            None => sum.saturating_sub(1),
        };
        *is_slow = *sum > if *is_slow { 0 } else { SLOWNESS_STEP_MAX };
    }

    /// Notes how long an answered request may have gone unacknowledged, if that was unusually long.
    pub(crate) fn note_acknowledgement(&mut self, delay: Option<Duration>, was_write: bool) {
        let longest = self.ack_delays[usize::from(was_write)].get_or_insert_default();
        *longest = fade(*longest).max(delay.unwrap_or_default());
    }

    /// Notes whether other connections were busy beside a request that `took` this long.
    pub(crate) fn note_company(&mut self, now: Instant, took: Duration, was_crowded: bool) {
        if was_crowded {
            self.crowded.rotate_right(1);
            (self.crowded[0], self.crowded_at) = (took, now);
        } else {
            let twice = took.min(std::mem::replace(&mut self.last_alone, took));
            self.slowest_alone = twice.max(fade(self.slowest_alone));
            self.answers_alone += 1;
        }
    }

    /// Whether it's known how long a lone request takes. The first may have come just before a
    /// scan, and any one may have met a stall.
    pub(crate) fn has_baseline(&self) -> bool {
        self.answers_alone >= 3
    }

    /// Whether its connections take turns, as those of a gateway to one serial line do. A request
    /// then takes about twice as long when another is under way.
    pub(crate) fn serves_in_turn(&self, now: Instant) -> bool {
        self.has_baseline()
            && now < self.crowded_at + 60 * RETEST_AFTER
            && self.crowded.iter().all(|&took| took > self.slowest_alone * 8 / 5)
    }

    pub(crate) fn answers(&self) -> u64 {
        self.answers
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.slowness.is_slow
    }

    /// What an answer takes at present, leaving out a single hiccup.
    pub(crate) fn answer_time(&self) -> Duration {
        self.latest[0].min(self.latest[1])
    }

    /// How long a request may go unacknowledged before that is a sign of trouble. A device may
    /// save its acknowledgement for its answer.
    pub(crate) fn ack_patience(&self) -> Duration {
        let slowest = self.ack_delays.into_iter().flatten().max();
        slowest.map_or(ACK_DELAY_MAX, |it| (2 * it).clamp(ACK_DELAY_USUAL, ACK_DELAY_MAX))
    }

    /// How long to wait for an answer that is unlikely to come.
    pub(crate) fn answer_patience(&self) -> Duration {
        (2 * self.latest[0].max(self.latest[1])).max(ACK_DELAY_USUAL)
    }

    /// How long `bytes` may take on the serial line.
    pub(crate) fn serial_time(&self, bytes: u32, settings: &Controller) -> Duration {
        let at = |baud| rtu::line_time(1, baud);
        let inferred = self.byte_time_max.unwrap_or_default().clamp(at(BAUD_USUAL), at(BAUD_MIN));
        settings.baud.map_or(inferred, at) * bytes
    }
}

/// What is left of a record time after one more answer.
fn fade(slowest: Duration) -> Duration {
    slowest - slowest / 16
}
