//! Decides whether a node keeps stalling, though no one stall may be long enough to cost it its work.
//!
//! Each node counts its own stalls and tells its peers of them. It goes by a comparison with both
//! peers together, so only one of a cell's nodes can be the one, and none is if all fare alike.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_types::{Instant, RETRY_GAP};

/// How long a stall counts.
const COUNTED_FOR: Duration = RETRY_GAP.saturating_mul(10);
/// With these two, one of three like nodes stands out by chance for under a hundredth of the time.
const STALLS_MIN: usize = 5;
const STALLS_PER_PEERS_STALL: usize = 2;

/// The times at which one node has lately stood still for long enough to be suspected.
#[derive(Default)]
pub struct Stalls(VecDeque<Instant>);

impl Stalls {
    /// Notes that another has just ended.
    pub fn add(&mut self, now: Instant) {
        self.0.drain(..self.0.len() - self.count(now));
        self.0.push_back(now);
    }

    /// Whether they are many, and far more than those of both `peers`.
    pub fn stand_out(&self, now: Instant, peers: [&Self; 2]) -> bool {
        let theirs = peers[0].count(now) + peers[1].count(now);
        self.count(now) >= STALLS_MIN + STALLS_PER_PEERS_STALL * theirs
    }

    fn count(&self, now: Instant) -> usize {
        self.0.len() - self.0.partition_point(|&at| at + COUNTED_FOR <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_recent_stalls_that_the_peers_do_not_share_stand_out() {
        let stand_out = |counts: [u32; 3], seconds_later| {
            let [own, first, second] = counts.map(|count| {
                let mut stalls = Stalls::default();
                (0..count).for_each(|_| stalls.add(Instant(0)));
                stalls
            });
            own.stand_out(Instant(0) + RETRY_GAP * seconds_later, [&first, &second])
        };
        assert!(stand_out([5, 0, 0], 9) && stand_out([45, 10, 10], 0));
        assert!(!stand_out([4, 0, 0], 0) && !stand_out([5, 0, 0], 10));
        assert!(!stand_out([50, 50, 0], 0) && !stand_out([50, 20, 20], 0));
    }
}
