//! Converts a time on this node's clock to a peer's, without synchronising the two.

use std::time::Duration;

use qgate_types::{Instant, drift};

/// The peer's clock read `theirs` no later than ours read `ours`.
#[derive(Clone, Copy)]
pub struct ClockBound {
    pub(super) theirs: Instant,
    pub(super) ours: Instant,
}

impl ClockBound {
    /// By this, every moment has long passed.
    pub(super) const UNKNOWN: Self = Self { theirs: Instant(0), ours: Instant(u64::MAX / 2) };

    /// The earliest that the peer's clock can read when ours reads `ours`.
    pub fn convert(self, ours: Instant) -> Instant {
        let (ahead, behind) = (ours.since(self.ours), self.ours.since(ours));
        self.theirs + ahead - behind - drift(ahead + behind)
    }

    /// The better of this bound and a newer one.
    ///
    /// A packet that sat in a queue gives a true but loose bound, so a tighter one is kept. It's
    /// never kept past `age_max`, or a clock that once ran wrong would be believed long afterwards.
    pub(super) fn update(self, newer: Self, age_max: Duration) -> Self {
        let is_tighter = self.convert(newer.ours) > newer.theirs;
        if is_tighter && newer.ours.since(self.ours) <= age_max { self } else { newer }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bound(theirs_ms: u64, ours_ms: u64) -> ClockBound {
        ClockBound { theirs: Instant(theirs_ms * 1_000_000), ours: Instant(ours_ms * 1_000_000) }
    }

    #[test]
    fn a_tight_bound_outlasts_a_delayed_packet_but_not_a_clock_that_fell_behind() {
        let age_max = Duration::from_millis(20);
        let kept = bound(1000, 0).update(bound(1001, 10), age_max);
        assert_eq!(kept.ours, Instant(0));
        let replaced = kept.update(bound(1002, 30), age_max);
        assert_eq!(replaced.convert(bound(0, 30).ours), bound(1002, 0).theirs);
    }
}
