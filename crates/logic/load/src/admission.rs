//! Which writes are refused, when deferring polls isn't enough.
//!
//! A write that is logged and then dropped costs nearly as much as one that is forwarded. If writes
//! alone are too many, each would wait out its deadline in some queue, and none would get through. So a
//! write is then admitted only if its age, plus the time that writes now take, fits half of the deadline.
//!
//! - That holds only under a lasting overload, of the [loop](crate::Intake) or of the connection's
//!   controller. At other times a late write is logged in full.
//! - A fresh write with none ahead of it always fits, so the estimate can recover.

use std::time::Duration;

use qgate_types::{Instant, Timing};

use crate::intake::Intake;

/// The percent of the deadline that a write must fit. The rest allows for the estimate's error, and
/// for other stations' writes.
const WRITE_PERCENT: u32 = 50;
/// The most that a write with none ahead of it is expected to take.
const LONE_WRITE_PERCENT: u32 = 25;
/// Fewer lost writes than this cost too little to be worth refusing.
const LOSSES_MIN: u32 = 256;
/// Losses are over after this many deadlines without one.
const LOSS_GAP_DEADLINES: u32 = 3;

/// How the writes of one station's connection have fared.
#[derive(Default)]
pub struct Admission {
    /// A moving average of a write's time, divided by its place among those under way.
    time_per_write: Duration,
    losses: Losses,
}

/// A run of writes that ran out of time in a queue, or that were refused for that.
#[derive(Default)]
struct Losses {
    first: Instant,
    last: Instant,
    count: u32,
}

impl Admission {
    /// Says whether to take on a write that reached the machine at `arrival` or later, with so many of
    /// its connection's `ahead` of it.
    pub fn admit_write(
        &mut self,
        now: Instant,
        intake: &Intake,
        timing: &Timing,
        ahead: u32,
        arrival: Instant,
    ) -> bool {
        let (age, place) = (now.since(arrival), ahead + 1);
        let takes = match place {
            1 => self.time_per_write.min(timing.deadline * LONE_WRITE_PERCENT / 100),
            _ => self.time_per_write * place,
        };
        if age + takes <= timing.deadline * WRITE_PERCENT / 100 {
            true
        } else if self.losses.are_lasting(now, timing) {
            // Refusals keep the rule in force only if one comes in every deadline.
            self.losses.last =
                self.losses.last.max(now - timing.deadline * (LOSS_GAP_DEADLINES - 1));
            false
        } else {
            !intake.is_overloaded_for(age)
        }
    }

    /// Takes the end of a write with this arrival, which was admitted `at` that time with so many `ahead`
    /// of it. It `waited` so long to be forwarded, or has [`qgate_types::wait_of_drop`].
    pub fn handle_write(
        &mut self,
        intake: &Intake,
        timing: &Timing,
        (arrival, at): (Instant, Instant),
        ahead: u32,
        mut waited: Duration,
    ) {
        let age = at.since(arrival);
        if waited == Duration::MAX {
            self.losses.add(at, timing);
            // Those behind it went sooner for its loss, so the queue is longer than they make it seem.
            waited = (timing.deadline * 2).max(age + intake.now().since(at));
        }
        let took = waited.saturating_sub(age) / (ahead + 1);
        self.time_per_write = (self.time_per_write * 3 + took) / 4;
    }
}

impl Losses {
    fn add(&mut self, at: Instant, timing: &Timing) {
        if at.since(self.last) > timing.deadline * LOSS_GAP_DEADLINES {
            *self = Self { first: at, last: at, count: 0 };
        }
        (self.last, self.count) = (self.last.max(at), self.count.saturating_add(1));
    }

    fn are_lasting(&self, now: Instant, timing: &Timing) -> bool {
        self.count >= LOSSES_MIN
            && self.last.since(self.first) >= timing.deadline
            && now.since(self.last) <= timing.deadline * LOSS_GAP_DEADLINES
    }
}
