//! The one rule for overload: admit a request only if its age, plus the time that writes now take,
//! fits the deadline.
//!
//! A write that is logged and then dropped costs nearly as much as one that is forwarded. Without
//! this rule every write would wait out its deadline in some queue, and none would get through.
//!
//! - Polls must fit a part of the deadline that shrinks while writes are late, and are judged sooner,
//!   so they give way first.
//! - The rule is in force only under a lasting overload, of the [loop](crate::Intake) or of the
//!   connection's controller. At other times a late write is logged in full.
//! - A fresh write with none ahead of it always fits, so the estimate can recover.

use std::time::Duration;

use qgate_types::{Instant, Timing};

use crate::intake::{Intake, Reading};

/// The percent of the deadline that a write must fit. The rest allows for the estimate's error.
const WRITE_PERCENT: u32 = 80;
/// The same for a connection that overloads its controller. The rest is for other stations' writes.
const GREEDY_PERCENT: u32 = 50;
/// The most that a write with none ahead of it is expected to take.
const LONE_WRITE_PERCENT: u32 = 25;
/// Fewer lost writes than this cost too little to be worth refusing.
const LOSSES_MIN: u32 = 256;
/// Losses are over after this many deadlines without one.
const LOSS_GAP_DEADLINES: u32 = 3;
/// A connection keeps this many of the polls that it sent while the node was paused. A station
/// that has sent more hasn't waited for their answers.
const STALE_POLLS_KEPT: u32 = 4;

/// How the writes of one station's connection have fared.
#[derive(Default)]
pub struct Admission {
    /// A moving average of a write's time, divided by its place among those under way.
    time_per_write: Duration,
    losses: Losses,
    stale_polls: u32,
    /// Its last read had a fresh write that the loop had no time for.
    has_lost_to_overload: bool,
    /// Until then, its next input may have been waiting in the station.
    held_back_until: Instant,
}

/// A run of writes that ran out of time in a queue, or that were refused for that.
#[derive(Default)]
struct Losses {
    first: Instant,
    last: Instant,
    count: u32,
}

impl Admission {
    /// Starts a read of the connection, and returns the terms on which its requests are judged.
    pub fn begin_read(&mut self, now: Instant, timing: &Timing, reading: Reading) -> Reading {
        // Its station may have held requests back for want of an acknowledgement. Emptying the
        // connection sets those free, and they look fresh.
        let may_be_held_back = now < std::mem::take(&mut self.held_back_until);
        self.has_lost_to_overload = false;
        if reading.is_hopeless {
            self.held_back_until = now + timing.deadline;
        }
        Reading { is_hopeless: reading.is_hopeless || may_be_held_back, ..reading }
    }

    /// Says whether to take on a poll that reached the machine at `arrival` or later.
    pub fn admit_poll(&mut self, reading: Reading, timing: &Timing, arrival: Instant) -> bool {
        let is_stale = arrival + timing.stall() < reading.woke_at;
        self.stale_polls = if is_stale { self.stale_polls.saturating_add(1) } else { 0 };
        self.stale_polls <= STALE_POLLS_KEPT && !reading.is_slowed && !reading.is_hopeless
    }

    /// The same for a write, with so many of its connection's `ahead` of it.
    pub fn admit_write(
        &mut self,
        now: Instant,
        reading: Reading,
        timing: &Timing,
        ahead: u32,
        arrival: Instant,
    ) -> bool {
        if reading.is_hopeless {
            return false;
        }
        let (age, place) = (now.since(arrival), ahead + 1);
        let takes = match place {
            1 => self.time_per_write.min(timing.deadline * LONE_WRITE_PERCENT / 100),
            _ => self.time_per_write * place,
        };
        let fits = |percent| age + takes <= timing.deadline * percent / 100;
        if self.losses.are_lasting(now, timing) && !fits(GREEDY_PERCENT) {
            // Refusals keep the rule in force only if one comes in every deadline.
            self.losses.last =
                self.losses.last.max(now - timing.deadline * (LOSS_GAP_DEADLINES - 1));
            return false;
        }
        if reading.may_refuse_writes && reading.is_slowed && !fits(WRITE_PERCENT) {
            self.has_lost_to_overload = true;
            return false;
        }
        true
    }

    pub(crate) fn has_lost_to_overload(&self) -> bool {
        self.has_lost_to_overload
    }

    /// Takes the end of a write with this arrival, which was admitted `at` that time with so many `ahead`
    /// of it. It `waited` so long to be forwarded, or has [`qgate_types::wait_of_drop`].
    pub fn handle_write(
        &mut self,
        intake: &mut Intake,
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
        if ahead == 0 {
            intake.handle_write_time(took);
        }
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
