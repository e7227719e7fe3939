//! What time it is, by the median of each cell's three clocks.

/// A node whose time is further than this from the median changes to that.
pub(super) const TOLERANCE_US: i64 = 250_000;

/// One node's clock. Its times are in microseconds ahead of this machine's time since boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Clock {
    /// What its machine says.
    pub(super) raw: i64,
    /// What the node goes by.
    pub(super) told: i64,
    /// Another clock has borne that out since the process started.
    pub(super) is_settled: bool,
}

impl Clock {
    /// This clock after it has been compared with the two peers of each cell, where they are heard.
    pub(super) fn among(self, cells: impl Iterator<Item = [Option<Self>; 2]>) -> Self {
        let mut medians = Vec::from_iter(cells.filter_map(|peers| self.median_with(peers)));
        medians.sort_unstable();
        let Some(last) = medians.len().checked_sub(1) else { return self };
        let median = self.told.clamp(medians[last / 2], medians[last.div_ceil(2)]);
        // The gap between these two keeps a clock near the limit from stepping to and fro.
        let told = if (self.raw - median).abs() <= TOLERANCE_US / 2 {
            self.raw
        } else if (self.told - median).abs() > TOLERANCE_US {
            median
        } else {
            self.told
        };
        Self { told, is_settled: true, ..self }
    }

    /// This clock once its machine says `raw`. It takes a second clock to move a settled one far.
    pub(super) fn stepped_to(self, raw: i64) -> Self {
        let step = raw - self.raw;
        let is_held = self.is_settled && step.abs() > TOLERANCE_US;
        Self { raw, told: if is_held { self.told } else { self.told + step }, ..self }
    }

    /// By how much the two nodes date their records apart, unless one is about to follow the other.
    pub(super) fn dispute_with(self, peer: Self) -> i64 {
        let apart = (self.raw - peer.raw).abs().min((self.told - peer.told).abs());
        if self.is_settled == peer.is_settled { apart } else { 0 }
    }

    fn median_with(self, peers: [Option<Self>; 2]) -> Option<i64> {
        let (peer, third) = match peers {
            [None, None] => return None,
            [Some(one), Some(other)] => (one, other.raw),
            // A settled time stands in for the missing vote.
            [Some(peer), None] | [None, Some(peer)] => {
                let agreed = ((self.raw - peer.raw).abs() <= TOLERANCE_US).then_some(self.raw);
                (peer, [self, peer].iter().find(|it| it.is_settled).map(|it| it.told).or(agreed)?)
            }
        };
        Some(third.clamp(self.raw.min(peer.raw), self.raw.max(peer.raw)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;

    fn new(seconds: i64) -> Clock {
        Clock { raw: seconds * SECOND, told: seconds * SECOND, is_settled: false }
    }

    fn settled(raw: i64, told: i64) -> Clock {
        Clock { raw: raw * SECOND, told: told * SECOND, is_settled: true }
    }

    fn with(own: Clock, peers: [Option<Clock>; 2]) -> Clock {
        own.among([peers].into_iter())
    }

    #[test]
    fn one_wrong_clock_moves_no_node_whoever_is_missing() {
        for wrong in [-600, 7] {
            assert_eq!(with(new(wrong), [Some(new(0)), Some(new(0))]), settled(wrong, 0));
            assert_eq!(with(new(0), [Some(new(wrong)), Some(new(0))]), settled(0, 0));
            assert_eq!(with(settled(0, 0), [None, Some(new(wrong))]), settled(0, 0));
            assert_eq!(with(settled(wrong, 0), [Some(new(0)), None]), settled(wrong, 0));
            assert_eq!(with(new(wrong), [None, Some(settled(0, 0))]), settled(wrong, 0));
            assert_eq!(with(new(0), [None, Some(settled(wrong, 0))]), settled(0, 0));
            let alone = settled(0, 0).stepped_to(wrong * SECOND);
            assert_eq!(with(alone, [None, None]), settled(wrong, 0));
        }
    }

    #[test]
    fn two_clocks_that_are_set_anew_move_all() {
        assert_eq!(with(settled(9, 0), [Some(settled(9, 0)), None]), settled(9, 9));
        assert_eq!(with(settled(0, 0), [Some(settled(9, 0)); 2]), settled(0, 9));
    }

    #[test]
    fn two_new_nodes_settle_only_if_they_agree() {
        assert_eq!(with(new(0), [Some(new(0)), None]), settled(0, 0));
        assert_eq!(with(new(0), [Some(new(7)), None]), new(0));
        assert_eq!(new(0).dispute_with(new(7)), 7 * SECOND);
        assert_eq!(new(0).stepped_to(7 * SECOND), new(7));
        assert_eq!(settled(0, 0).dispute_with(new(7)), 0);
        assert_eq!(settled(0, 0).dispute_with(settled(7, 0)), 0);
    }

    #[test]
    fn each_cell_votes_by_itself() {
        let (right, wrong) = (Some(settled(0, 0)), Some(settled(7, 7)));
        // Most of these clocks are wrong alike, but no cell has two of them.
        assert_eq!(new(0).among([[right, wrong]; 3].into_iter()), settled(0, 0));
        assert_eq!(new(7).among([[None; 2], [None; 2], [right; 2]].into_iter()), settled(7, 0));
        assert_eq!(settled(0, 0).among([[right; 2], [wrong; 2]].into_iter()), settled(0, 0));
    }

    #[test]
    fn a_clock_near_the_limit_is_corrected_once() {
        let mut own = settled(0, 0);
        let told = [240_000, 260_000, 240_000, 260_000, 100_000].map(|raw| {
            own = with(own.stepped_to(raw), [Some(settled(0, 0)); 2]);
            own.told
        });
        assert_eq!(told, [240_000, 0, -20_000, 0, 100_000]);
    }
}
