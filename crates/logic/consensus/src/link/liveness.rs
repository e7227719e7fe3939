//! Decides whether a peer is there. A wrong guess costs an election, and never a promise.

use std::time::Duration;

use qgate_types::{FLAPPING_PROBATION, Instant, MEMORY, PATIENCE, RETRY_GAP, Timing};

/// A peer that has been silent for this long is taken to be switched off.
const ASTRAY_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Liveness {
    heard_at: Instant,
    /// The longest gap between its latest packets, up to a beat.
    spacing: Duration,
    /// When it was heard again after its last long silence.
    resumed_at: Option<Instant>,
    hears: bool,
    hears_us: bool,
    alive_since: Option<Instant>,
    /// Its connection broke, and it hasn't been heard since.
    was_reset: bool,
    /// It was being heard until then.
    has_ended: bool,
    lost_at: Instant,
    /// Until then it's catching up on a long absence, even if its stale packets make the link flap.
    astray_until: Instant,
    /// The link last broke soon after coming up.
    is_flapping: bool,
    /// What false alarms have added to the silence that it's allowed, and until when.
    allowance: Duration,
    allowed_until: Instant,
    /// No silence makes it suspect before this.
    trusted_until: Instant,
}

impl Liveness {
    /// Whether packets from the peer arrive.
    pub fn hears(&self) -> bool {
        self.hears
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// Whether packets get through in both directions.
    pub fn is_alive(&self) -> bool {
        self.alive_since.is_some()
    }

    pub fn alive_for(&self, now: Instant) -> Duration {
        self.alive_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// The latest that the peer's absence began, if it's absent. A broken connection is no stall that might
    /// end, so that absence has always lasted.
    pub fn absent_since(&self) -> Option<Instant> {
        (!self.is_alive()).then(|| if self.was_reset { Instant::default() } else { self.lost_at })
    }

    /// Whether the peer may be running unaware that its addresses have moved: it has been out of
    /// touch for long enough to lose them, or has only just come back from that.
    pub fn may_be_astray(&self, now: Instant, timing: &Timing) -> bool {
        let is_silent = !self.is_alive() && !self.has_ended;
        now < self.astray_until
            || is_silent && (timing.cutoff()..ASTRAY_MAX).contains(&now.since(self.lost_at))
    }

    /// Whether the link is likely to stay up, so that the lead may be trusted to it.
    pub fn is_steady(&self, now: Instant) -> bool {
        self.alive_for(now) >= if self.is_flapping { FLAPPING_PROBATION } else { PATIENCE }
    }

    /// Whether the peer has been heard for a while without a long silence, even one that was allowed.
    pub fn is_unbroken(&self, now: Instant, timing: &Timing) -> bool {
        now < self.heard_at + timing.suspicion()
            && self.resumed_at.is_none_or(|at| now >= at + PATIENCE)
    }

    pub fn heard(&mut self, now: Instant, timing: &Timing, hears_us: bool) {
        let silence = now.since(self.heard_at);
        if (timing.suspicion()..timing.deadline).contains(&silence) {
            self.allowed_until = now + MEMORY;
            if !self.hears {
                self.allowance = (2 * self.allowance).clamp(timing.beat(), timing.allowance_max());
            }
        } else if now >= self.allowed_until {
            self.allowance = Duration::ZERO;
        }
        if silence >= timing.suspicion() && self.heard_at != Instant::default() {
            self.resumed_at = Some(now);
        }
        self.spacing = (self.spacing * 15 / 16).max(silence).min(timing.beat());
        self.heard_at = now;
        (self.hears, self.was_reset, self.has_ended) = (true, false, false);
        self.hears_us = hears_us;
    }

    pub fn lose(&mut self) {
        self.has_ended |= self.hears;
        (self.hears, self.was_reset) = (false, true);
    }

    /// Whether the peer's process was seen to end, rather than to fall silent, and none has followed.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Leaves out of the peer's silence a time during which this node itself didn't run. Whatever
    /// stopped it may have stopped the peer too.
    pub fn excuse(&mut self, now: Instant, pause: Duration) {
        if self.hears {
            self.heard_at = now.min(self.heard_at + pause);
        }
    }

    /// Lets a peer that is being heard fall silent until `end`, since it may have long work to do.
    pub fn trust_until(&mut self, end: Instant) {
        self.trusted_until = self.trusted_until.max(end);
    }

    pub fn suspect_at(&self, timing: &Timing) -> Instant {
        match self.hears {
            true => self.trusted_until.max(self.heard_at + self.patience(timing)),
            false => Instant::NEVER,
        }
    }

    /// The silence after which the peer is taken for lost. It grows while a machine keeps stalling,
    /// since a needless election then costs more writes than a late one.
    pub fn patience(&self, timing: &Timing) -> Duration {
        timing.suspicion() + self.allowance
    }

    /// Weighs what has been heard, and says whether [`Self::is_alive`] changed.
    pub fn judge(&mut self, now: Instant, timing: &Timing) -> bool {
        self.hears &= now < self.suspect_at(timing);
        let alive = self.hears && self.hears_us;
        let changed = alive != self.is_alive();
        if changed {
            if !alive {
                self.lost_at = self.heard_at + self.spacing;
                self.is_flapping = self.alive_for(now) < RETRY_GAP;
            } else if now.since(self.lost_at) >= timing.cutoff() {
                self.astray_until = now + RETRY_GAP;
            }
            self.alive_since = alive.then_some(now);
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absence_begins_when_the_next_packet_was_due() {
        let (ms, timing) = (Duration::from_millis, Timing::new(Duration::from_millis(50)));
        for gap in [ms(1), ms(5)] {
            let (mut liveness, mut now) = (Liveness::default(), Instant(0) + MEMORY);
            for _ in 0..100 {
                now = now + gap;
                liveness.heard(now, &timing, true);
                liveness.judge(now, &timing);
            }
            liveness.judge(now + timing.deadline, &timing);
            assert_eq!(liveness.absent_since(), Some(now + gap));
        }
    }

    #[test]
    fn a_peer_is_astray_around_a_cut_but_not_after_a_short_stall_or_its_end() {
        let (ms, mut liveness) = (Duration::from_millis, Liveness::default());
        let (timing, start) = (Timing::new(ms(50)), Instant(0) + MEMORY);
        let is_astray = |liveness: &mut Liveness, at: u64, is_heard: bool| {
            if is_heard {
                liveness.heard(start + ms(at), &timing, true);
            }
            liveness.judge(start + ms(at), &timing);
            liveness.may_be_astray(start + ms(at), &timing)
        };
        let stall =
            [(0, true, true), (2_000, true, false), (2_025, false, false), (2_030, true, false)];
        let cut = [(2_200, false, true), (11_000, false, true), (13_000, false, false)];
        let flap = [(20_000, true, true), (20_042, false, true), (20_043, true, true)];
        let back = [(20_900, true, true), (21_000, true, false)];
        for (at, is_heard, expected) in stall.into_iter().chain(cut).chain(flap).chain(back) {
            assert_eq!(is_astray(&mut liveness, at, is_heard), expected, "at {at} ms");
        }
        liveness.lose();
        assert!(!is_astray(&mut liveness, 22_000, false));
    }

    #[test]
    fn false_alarms_raise_the_patience_until_the_stalls_have_ended() {
        let (ms, mut liveness) = (Duration::from_millis, Liveness::default());
        let (timing, mut now) = (Timing::new(ms(50)), Instant(0) + MEMORY);
        let stalls = [20, 25, 30, 40].map(|patience| (ms(45), patience));
        let calm =
            [(MEMORY * 2 / 3, 40), (ms(30), 40), (MEMORY * 2 / 3, 40), (MEMORY, 40), (ms(1), 20)];
        for (silence, patience) in stalls.into_iter().chain(calm) {
            liveness.heard(now, &timing, true);
            assert_eq!(liveness.suspect_at(&timing), now + ms(patience));
            now = now + silence;
            liveness.judge(now, &timing);
        }
    }
}
