//! Decides whether a peer is there. A wrong guess costs an election, and never a promise.

use std::time::Duration;

use crate::config::Timing;
use crate::time::Instant;

/// After this long without a false alarm, suspicion is as quick as at first.
const FORGIVE_AFTER: Duration = Duration::from_secs(60);
/// Each false alarm adds a beat of patience, up to this many. More would leave too little of the
/// deadline for the failover itself.
const EXTRA_BEATS_MAX: u32 = 2;
/// A link is steady once it has been up for this long,
const STEADY_AFTER: Duration = Duration::from_millis(250);
/// unless it last broke this soon after coming up.
const RELAPSE_WITHIN: Duration = Duration::from_secs(1);
/// It must then last this long.
const STEADY_AFTER_RELAPSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Liveness {
    heard_at: Instant,
    hears: bool,
    hears_us: bool,
    alive_since: Option<Instant>,
    has_relapsed: bool,
    extra_beats: u32,
    false_alarm_at: Instant,
    /// When the peer was last heard again after a stall.
    stalled_at: Option<Instant>,
    /// Its connection broke, and it hasn't been heard since.
    was_reset: bool,
}

impl Liveness {
    /// Whether packets from the peer arrive.
    pub(crate) fn hears(&self) -> bool {
        self.hears
    }

    /// Whether packets get through in both directions.
    pub(crate) fn is_alive(&self) -> bool {
        self.alive_since.is_some()
    }

    pub(crate) fn alive_for(&self, now: Instant) -> Duration {
        self.alive_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// Whether the link is likely to stay up, so that the lead may be trusted to it.
    pub(crate) fn is_steady(&self, now: Instant) -> bool {
        self.alive_for(now) >= if self.has_relapsed { STEADY_AFTER_RELAPSE } else { STEADY_AFTER }
    }

    /// Whether the way from the peer has stalled of late, so that its silence may be another stall.
    pub(crate) fn may_stall(&self, now: Instant) -> bool {
        !self.was_reset && self.stalled_at.is_some_and(|at| now.since(at) <= FORGIVE_AFTER)
    }

    pub(crate) fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub(crate) fn heard(&mut self, now: Instant, timing: &Timing, hears_us: bool) {
        let silence = now.since(self.heard_at);
        if !self.hears && (timing.suspicion()..timing.deadline).contains(&silence) {
            self.extra_beats = (self.extra_beats + 1).min(EXTRA_BEATS_MAX);
            self.false_alarm_at = now;
        } else if now.since(self.false_alarm_at) > FORGIVE_AFTER {
            self.extra_beats = 0;
        }
        if !self.was_reset && (timing.suspicion()..timing.stall_max()).contains(&silence) {
            self.stalled_at = Some(now);
        }
        self.heard_at = now;
        self.was_reset = false;
        self.hears = true;
        self.hears_us = hears_us;
    }

    pub(crate) fn lose(&mut self) {
        self.hears = false;
        self.was_reset = true;
    }

    /// Leaves out of the peer's silence a time during which this node itself didn't run. Whatever
    /// stopped it may have stopped the peer too.
    pub(crate) fn excuse(&mut self, now: Instant, pause: Duration) {
        if self.hears {
            self.heard_at = now.min(self.heard_at + pause);
        }
    }

    pub(crate) fn suspect_at(&self, timing: &Timing) -> Instant {
        if self.hears {
            self.heard_at + timing.suspicion() + timing.beat() * self.extra_beats
        } else {
            Instant::NEVER
        }
    }

    /// Weighs what has been heard, and says whether [`Self::is_alive`] changed.
    pub(crate) fn judge(&mut self, now: Instant, timing: &Timing) -> bool {
        self.hears &= now < self.suspect_at(timing);
        let alive = self.hears && self.hears_us;
        let changed = alive != self.is_alive();
        if changed {
            if !alive {
                self.has_relapsed = self.alive_for(now) < RELAPSE_WITHIN;
            }
            self.alive_since = alive.then_some(now);
        }
        changed
    }
}
