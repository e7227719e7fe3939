//! How long a device takes to answer, and what follows from that.

use std::time::Duration;

use qgate_config::Controller;
use qgate_types::Instant;

use crate::line::timing::{ACK_DELAY_MAX, ACK_DELAY_USUAL, ACK_POLL, faded};

/// A device that takes less is served as well by one connection as by several.
const SLOW_ANSWER: Duration = ACK_POLL;
/// Each answer adds how many times it took [`SLOW_ANSWER`], up to this, or takes one away. A
/// device is slow from when the sum passes this until it is back at zero.
const SLOWNESS_STEP_MAX: u32 = 4;
/// Each answer within this time adds one to a device's quickness, and each other takes two away.
const QUICK_ANSWER: Duration = ACK_POLL.saturating_mul(2);
const QUICK_FROM: u8 = 2;
const QUICKNESS_MAX: u8 = 16;

#[derive(Default)]
pub(crate) struct Speed {
    /// The longest that it has lately kept back its acknowledgement of a read, and of a write.
    ack_delays: [Option<Duration>; 2],
    /// The longest that it has lately taken to answer a read, and a write.
    answer_times: [Option<Duration>; 2],
    /// The times of the last two answers that didn't overlap, and when the second came. One stall
    /// of the device or of this node can't have slowed both.
    latest: [Duration; 2],
    latest_at: Instant,
    /// When the very last answer came, and for how long the device had had that request to itself.
    last_turn: (Instant, Duration),
    /// What a request takes, once one has timed out for no cause but those before it.
    turn_time: Option<Duration>,
    answers: u64,
    /// Set while one write may go beyond the window.
    pub(crate) takes_one_more: bool,
    slowness: Slowness,
    /// That of its reads, and of its writes once it has answered one.
    quickness: (u8, Option<u8>),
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
    pub(crate) fn note_answer(&mut self, now: Instant, took: Duration, was_write: bool) {
        self.answers += 1;
        self.last_turn = (now, took.min(now.since(self.last_turn.0)));
        if now - took >= self.latest_at {
            let (reads, writes) = &mut self.quickness;
            let quickness =
                if was_write { writes.get_or_insert(QUICK_FROM.min(*reads)) } else { reads };
            *quickness = match took < QUICK_ANSWER {
                true => (*quickness + 1).min(QUICKNESS_MAX),
                false => quickness.saturating_sub(2),
            };
            (self.latest, self.latest_at) = ([took, self.latest[0]], now);
        }

        let steps = (1..=SLOWNESS_STEP_MAX).take_while(|&steps| took >= SLOW_ANSWER * steps).last();
        let Slowness { sum, is_slow } = &mut self.slowness;
        *sum = match steps {
            Some(steps) => (*sum + steps).min(4 * SLOWNESS_STEP_MAX),
            None => sum.saturating_sub(1),
        };
        *is_slow = *sum > if *is_slow { 0 } else { SLOWNESS_STEP_MAX };
    }

    /// Notes an answer's time, and whether its request went unacknowledged for unusually long.
    pub(crate) fn note_acknowledgement(&mut self, took: Duration, was_late: bool, was_write: bool) {
        let delay = if was_late { took } else { Duration::ZERO };
        for (times, time) in [(&mut self.ack_delays, delay), (&mut self.answer_times, took)] {
            let longest = times[usize::from(was_write)].get_or_insert_default();
            // The record fades with each answer.
            *longest = faded(*longest, 16).max(time);
        }
        self.turn_time = self.turn_time.min(self.answer_times[0].max(self.answer_times[1]));
    }

    /// Notes that a request has timed out. It may only have waited its turn inside the device.
    pub(crate) fn note_timeout(&mut self, sent_at: Instant, timeout_at: Instant) {
        let (answered_at, turn) = self.last_turn;
        if sent_at < answered_at && timeout_at < answered_at + turn {
            self.turn_time = Some(turn);
        }
    }

    /// How many requests it may have in flight, so that the last is answered with a turn to spare.
    pub(crate) fn window(&self, settings: &Controller) -> usize {
        let Some(turn) = self.turn_time else {
            return settings.max_in_flight + usize::from(self.takes_one_more);
        };
        let turns = settings.timeout.div_duration_f64(turn) as usize;
        turns.saturating_sub(1).clamp(1, settings.max_in_flight)
    }

    pub(crate) fn answers(&self) -> u64 {
        self.answers
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.slowness.is_slow
    }

    /// Whether its latest answers took `time` or more, and it has given few quick ones of late.
    pub(crate) fn keeps_taking(&self, time: Duration) -> bool {
        self.quickness.0 == 0 && self.answer_time() >= time
    }

    /// What an answer takes at present, leaving out a single hiccup.
    pub(crate) fn answer_time(&self) -> Duration {
        self.latest[0].min(self.latest[1])
    }

    /// The longest of late, hiccups and all.
    pub(crate) fn longest_answer_time(&self) -> Duration {
        self.answer_times[0].max(self.answer_times[1]).unwrap_or_default()
    }

    pub(crate) fn longer_answer_time(&self) -> Duration {
        self.latest[0].max(self.latest[1])
    }

    /// How long a request may go unacknowledged before that is a sign of trouble. A device may
    /// save its acknowledgement for its answer.
    pub(crate) fn ack_patience(&self) -> Duration {
        let slowest = self.ack_delays[0].max(self.ack_delays[1]);
        slowest.map_or(ACK_DELAY_MAX, |it| (2 * it).clamp(ACK_DELAY_USUAL, ACK_DELAY_MAX))
    }

    /// The time in which a sound device would answer or acknowledge a request of this kind. Quick
    /// reads say nothing of its writes, which it may have to store.
    pub(crate) fn answered_within(&self, is_write: bool) -> Duration {
        let [reads, writes] = self.answer_times;
        let longest = if is_write { writes } else { reads.or(writes) };
        longest.map_or(ACK_DELAY_MAX, |it| (2 * it).min(ACK_DELAY_MAX))
    }

    /// Whether it answers requests of this kind so soon that half the usual wait is a sign of trouble.
    pub(crate) fn is_prompt(&self, is_write: bool) -> bool {
        self.answer_times[usize::from(is_write)].is_some_and(|it| it < ACK_DELAY_USUAL / 4)
    }

    /// Whether it mostly answers writes at once, so that a missing acknowledgement isn't its habit.
    pub(crate) fn acknowledges_writes_at_once(&self) -> bool {
        self.quickness.1.unwrap_or(self.quickness.0) >= QUICK_FROM
    }

    /// How long to wait for an answer that is unlikely to come.
    pub(crate) fn answer_patience(&self) -> Duration {
        (2 * self.longer_answer_time()).max(ACK_DELAY_USUAL)
    }
}
