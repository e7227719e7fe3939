//! Where a cell's requests arrive.

use qgate_consensus::{PEERS, PeerIndex, third};

use super::{NodeIndex, OWN};

/// Fewer requests a second than this aren't worth moving the lead for.
pub(super) const LOAD_MIN: u32 = 20;
/// A move can cost a write, so chance in one measurement must not cause it.
pub(super) const STREAK_MIN: u8 = 3;

/// The requests a second that each node's own stations make.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub(crate) own: u32,
    pub(crate) peers: [u32; 2],
    /// The peers' latest. They count from this node's next measurement, or the first node to
    /// measure new traffic would seem to have all of it.
    pub(crate) reported: [u32; 2],
    /// A peer has reported a request, at any time.
    pub(crate) was_reported: bool,
    /// In how many measurements in a row each peer has had most of the requests.
    pub(super) streaks: [u8; 2],
    /// What they had reported by the last one.
    pub(super) earlier: [u32; 2],
}

impl Load {
    pub(crate) fn handle_report(&mut self, peer: PeerIndex, load: u32) {
        self.reported[peer] = load;
        // A peer that knows its load to have fallen would only give the lead back.
        self.peers[peer] = self.peers[peer].min(load);
        self.was_reported |= load > 0;
    }

    pub(crate) fn forget(&mut self) {
        *self = Self { was_reported: self.was_reported, ..Self::default() };
    }

    /// Takes this node's own load, and returns the last.
    pub(crate) fn handle_measured(&mut self, own: u32) -> u32 {
        let last = std::mem::replace(&mut self.own, own);
        self.peers = self.reported;
        // A load that has ended halves with each measurement.
        let earlier = std::mem::replace(&mut self.earlier, self.reported);
        let lasts = |it: PeerIndex| self.peers[it] / 2 >= earlier[it] / 3;
        self.streaks = PEERS.map(|it| {
            if self.has_most(it) && lasts(it) { self.streaks[it].saturating_add(1) } else { 0 }
        });
        last
    }

    /// The lead follows three quarters of the requests and stays for three fifths, so it doesn't swing.
    /// Half would keep it away from a node that has just come back, and has measured no load yet.
    pub(super) fn has_the_stations(&self, node: NodeIndex) -> bool {
        if node == OWN {
            return self.own >= LOAD_MIN / 4 && 5 * u64::from(self.own) >= 3 * self.total();
        }
        self.streaks[node] >= STREAK_MIN && self.has_most(node)
    }

    fn has_most(&self, node: PeerIndex) -> bool {
        // The last leader may have handed over because of a rise that doesn't count here yet.
        let rise = self.reported[third(node)].saturating_sub(self.peers[third(node)]);
        self.peers[node] >= LOAD_MIN
            && 4 * u64::from(self.peers[node]) >= 3 * (self.total() + u64::from(rise))
    }

    fn total(&self) -> u64 {
        self.peers.into_iter().chain([self.own]).map(u64::from).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1392.
    #[test]
    fn only_a_load_that_lasts_draws_the_lead() {
        for (reports, draws) in
            [([90, 0, 90, 0], false), ([400, 600, 300, 150], false), ([50, 75, 88, 80], true)]
        {
            let mut load = Load::default();
            let has_drawn = reports.into_iter().any(|report| {
                load.handle_report(0, report);
                load.handle_measured(1);
                load.has_the_stations(0)
            });
            assert_eq!(has_drawn, draws, "{reports:?}");
        }
    }
}
