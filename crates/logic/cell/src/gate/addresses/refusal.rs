//! Finds out whether a controller refuses the source address, as a firewall or a list of allowed
//! hosts may.
//!
//! Failure alone shows nothing: the path may have stalled, and that is when the address is needed
//! most. The evidence is that the node's own address connects and the source address then doesn't,
//! several times over. A follower connects from its own address whenever its leader can't reach a
//! controller, and a leader that keeps failing does so now and then, for polls only.

use crate::time::Instant;
use crate::timing::{PATIENCE, RETRY_GAP};

/// How often the source address must fail straight after the node's own has worked.
const STRIKES_MAX: u8 = 3;

#[derive(Clone, Copy, Default)]
pub(super) struct Refusal {
    /// When the node's own address last connected, unless that has been counted.
    own_reached_at: Option<Instant>,
    /// Since when the source address has failed to connect.
    failing_since: Option<Instant>,
    strikes: u8,
    struck_at: Instant,
    tries_own_until: Option<Instant>,
}

impl Refusal {
    /// Notes what a connection from the source address, or else from the node's own, has reported.
    pub(super) fn handle_reach(&mut self, now: Instant, is_shared: bool, is_reached: bool) {
        if !is_shared {
            self.own_reached_at = is_reached.then_some(now);
            self.tries_own_until.take_if(|_| is_reached);
            return;
        }
        self.failing_since = (!is_reached).then_some(now);
        if is_reached {
            self.strikes = 0;
        } else if self.own_reached_at.take().is_some_and(|at| now.since(at) < 2 * RETRY_GAP) {
            let earlier = if now.since(self.struck_at) < 10 * RETRY_GAP { self.strikes } else { 0 };
            (self.strikes, self.struck_at) = (earlier + 1, now);
        }
    }

    /// Lets time pass on a node that `holds` the source address, or doesn't.
    pub(super) fn advance(&mut self, now: Instant, holds: bool) {
        self.failing_since.take_if(|_| !holds);
        match (self.failing_since, self.tries_own_until) {
            (_, Some(until)) if now >= until || !holds => {
                (self.failing_since, self.tries_own_until) = (holds.then_some(now), None);
            }
            (Some(since), None) if now.since(since) >= RETRY_GAP => {
                (self.failing_since, self.tries_own_until) = (None, Some(now + 2 * PATIENCE));
            }
            _ => {}
        }
    }

    pub(super) fn tries_own(&self) -> bool {
        self.tries_own_until.is_some()
    }

    pub(super) fn is_proved(&self) -> bool {
        self.strikes >= STRIKES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a leader concludes within a minute that a device refuses the source address.
    fn is_given_up(own_works: bool, shared_works_from: u32) -> bool {
        let (mut refusal, mut reported) = (Refusal::default(), None);
        (0..600).any(|tenths| {
            let now = Instant::default() + RETRY_GAP * tenths / 10;
            refusal.advance(now, true);
            let is_shared = !refusal.tries_own();
            let is_reached = if is_shared { tenths >= shared_works_from } else { own_works };
            if reported.replace((is_shared, is_reached)) != Some((is_shared, is_reached)) {
                refusal.handle_reach(now, is_shared, is_reached);
            }
            refusal.is_proved()
        })
    }

    #[test]
    fn only_a_lasting_difference_between_the_two_addresses_is_proof() {
        assert!(is_given_up(true, u32::MAX));
        assert!(!is_given_up(false, u32::MAX));
        assert!(!is_given_up(true, 25));
    }
}
