//! How much of a node's capacity is free, now and if a peer were lost.
//!
//! A request costs less the more there are, since they share turns and packets. So a loop that is busy
//! for half of its time can take at least twice its load, and usually more. Headroom is that lower
//! bound. `journal/headroom.md` compares it with real overloads.

use std::collections::BTreeMap;

use qgate_config::Plant;
use serde::{Deserialize, Serialize};

use crate::Snapshot;

/// How an event loop, or a whole node, has spent its time since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoopTime {
    /// Running, or waiting for the node's other threads to leave a core.
    pub busy_us: u64,
    /// All the time in which it was neither paused nor starved.
    pub available_us: u64,
}

impl LoopTime {
    fn share_since(self, earlier: Self) -> f64 {
        let busy = self.busy_us.saturating_sub(earlier.busy_us);
        busy as f64 / self.available_us.saturating_sub(earlier.available_us).max(1) as f64
    }
}

/// How busy a node has lately been.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Load {
    /// The share of its time for which each loop was busy. Older versions send none.
    pub loops: Vec<f64>,
    /// How many cores its threads kept busy. In a flood of writes, the flushes take a good part.
    pub threads: f64,
    /// How many cores the node may use.
    pub cores: usize,
}

impl Load {
    /// Since the `earlier` times of its loops and of all its threads.
    pub(crate) fn since((loops, threads): (&[LoopTime], LoopTime), now: &Snapshot) -> Self {
        let earlier = loops.iter().copied().chain(std::iter::repeat(LoopTime::default()));
        let loops = now.loops.iter().zip(earlier).map(|(now, then)| now.share_since(then).min(1.0));
        Self { loops: loops.collect(), threads: now.threads.share_since(threads), cores: now.cores }
    }

    /// The share of the node's capacity that is free. Cells never change loops, so the busiest counts.
    pub fn headroom(&self) -> Option<f64> {
        self.headroom_with(0.0).map(|free| free.max(0.0))
    }

    /// The headroom that `node` would have without each of its peers, and below zero if it may not
    /// carry the load. It takes over half of a peer's work in the cells that they share.
    pub(crate) fn headroom_without_peers<'a>(
        &self,
        plant: &Plant,
        node: &str,
        load_of: impl Fn(&str) -> Option<&'a Self>,
    ) -> BTreeMap<String, f64> {
        let mut shared_cells = BTreeMap::<&str, f64>::new();
        for cell in plant.cells_of(node) {
            let peers = Vec::from_iter(cell.nodes.iter().filter(|it| *it != node));
            // Without its third node, the cell would have no load to carry.
            for (peer, third) in peers.iter().zip(peers.iter().rev()) {
                if load_of(third).is_some() {
                    *shared_cells.entry(peer).or_default() += 1.0;
                }
            }
        }
        let without = |(peer, shared): (&str, f64)| {
            // The work of a peer that doesn't answer is taken to have moved already.
            let work = load_of(peer).map_or(0.0, Self::work);
            let inherited = work * shared / plant.cells_of(peer).count() as f64 / 2.0;
            Some((peer.to_owned(), self.headroom_with(inherited)?))
        };
        shared_cells.into_iter().filter_map(without).collect()
    }

    /// The headroom with so many busy cores' work more, spread evenly over the loops.
    fn headroom_with(&self, work: f64) -> Option<f64> {
        let busiest = self.loops.iter().copied().reduce(f64::max)? + work / self.loops.len() as f64;
        let all = (self.work() + work) / self.cores.max(1) as f64;
        Some(1.0 - busiest.max(all))
    }

    /// In busy cores.
    fn work(&self) -> f64 {
        self.threads.max(self.loops.iter().sum())
    }
}

/// The worst of a node's headrooms without each peer, unless it has lost one of its two already.
pub(crate) fn least(without: &BTreeMap<String, f64>) -> Option<f64> {
    without.values().copied().reduce(f64::min).filter(|_| without.len() > 1)
}
