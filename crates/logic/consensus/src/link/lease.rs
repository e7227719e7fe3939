//! Lets a successor end its hold before a silent leader's last writes have expired.
//!
//! Each packet renews its receiver's *lease*. A leader may mark a write as *leased*, and then sends
//! it only while it holds the lease of both peers. So a peer that has let its lease lapse knows that
//! the write can't leave any more, provided that it gives no new one until the write has expired.

use std::ops::Range;

use qgate_types::{Instant, Timing, drift};

/// The leases that two nodes give each other over one link.
#[derive(Clone, Copy, Default)]
pub struct Lease {
    /// The end of the one that the peer has given.
    held_until: Instant,
    /// The end of the one that this node has given, on the peer's clock.
    given_until: Instant,
    /// The latest that this can be on this node's clock. None until the peer has been heard.
    ends_at: Option<Instant>,
}

impl Lease {
    /// Until when this node may send its leased writes, as far as this peer is concerned.
    pub fn held_until(&self) -> Instant {
        self.held_until
    }

    /// Whether enough is left that a write would hardly miss the rest of its time.
    pub fn is_fresh(&self, now: Instant, timing: &Timing) -> bool {
        self.held_until.since(now) >= timing.deadline / 2
    }

    /// When the peer's lease ends, unless it's heard again.
    pub fn ends_at(&self) -> Instant {
        self.ends_at.unwrap_or(Instant::NEVER)
    }

    /// The span in which it isn't renewed, once it has lapsed. Until the peer's last write is off
    /// the wire no hold could end anyway, so a peer that wakes by then loses nothing.
    pub fn withheld(&self, timing: &Timing) -> Range<Instant> {
        let from = self.ends_at() + timing.wire_margin();
        from..from + timing.deadline / 2
    }

    pub(super) fn given_until(&self) -> Instant {
        self.given_until
    }

    /// Notes that the peer is another process, whose clock may be another too.
    pub(super) fn handle_new_peer(&mut self) {
        self.given_until = Instant::default();
    }

    /// Takes a packet that left at `sent_at` on the peer's clock, and gives this node a lease until
    /// `held_until`. Says whether the peer may be waiting for the renewal of its own.
    pub(super) fn handle_packet(
        &mut self,
        now: Instant,
        timing: &Timing,
        sent_at: Instant,
        held_until: Instant,
    ) -> bool {
        self.held_until = held_until;
        // An earlier process of this node may have let a lease lapse just before it ended.
        let ended_at = *self.ends_at.get_or_insert(now - timing.wire_margin());
        let withheld = self.withheld(timing);
        if withheld.contains(&now) {
            return false;
        }
        self.given_until = sent_at + timing.lease();
        self.ends_at = Some(now + timing.lease() + drift(timing.lease()));
        now < withheld.start && ended_at.since(now) < timing.beat() * 2
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Whether each packet renews the lease, if they come at these times in ms.
    fn renewals<const N: usize>(times: [u64; N]) -> [bool; N] {
        let (timing, mut lease) = (Timing::new(Duration::from_millis(50)), Lease::default());
        times.map(|ms| {
            let now = Instant(0) + Duration::from_millis(1000 + ms);
            lease.handle_packet(now, &timing, now, Instant::default());
            lease.given_until() == now + timing.lease()
        })
    }

    #[test]
    fn a_new_process_gives_no_lease_at_first() {
        assert_eq!(renewals([0, 24, 25]), [false, false, true]);
    }

    #[test]
    fn a_lease_that_has_lapsed_is_not_renewed_until_its_writes_have_expired() {
        assert_eq!(renewals([0, 100, 140, 181, 205, 206]), [false, true, true, false, false, true]);
    }
}
