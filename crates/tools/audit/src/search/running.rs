//! Keeps tallies of a moving stretch of time, and reads each record about once.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use qgate_chain::WallTime;

use super::Searcher;
use super::item::{Gap, Item};
use super::request::{Bounds, Kinds, Request};
use super::tally::Tallies;

/// Some cells' tallies, which each count continues from the one before.
///
/// A count keeps all that precedes a cell's first open write, whose outcome may still change. The
/// next count reads on from that write.
#[derive(Default)]
pub struct RunningTallies {
    with_waits: bool,
    /// The samples that the kept tallies cover.
    samples: Range<i64>,
    cells: HashMap<String, Kept>,
}

/// The tallies of the records before `unread`.
#[derive(Default)]
struct Kept {
    tallies: Tallies,
    unread: Bounds,
}

impl RunningTallies {
    /// Tallies that have counted nothing yet.
    pub fn new(with_waits: bool) -> Self {
        Self { with_waits, ..Self::default() }
    }

    /// The tallies in `samples` of those of `cells` that can be read.
    pub fn count(
        &mut self,
        searcher: &mut dyn Searcher,
        cells: Vec<String>,
        samples: Range<i64>,
    ) -> BTreeMap<String, Tallies> {
        if samples.start < self.samples.start || samples.end > self.samples.end {
            self.cells.clear();
        }
        // The newest records aren't shown yet, and a node's clock may be ahead.
        self.samples = samples.start..samples.end + (samples.end - samples.start);
        let mut before = std::mem::take(&mut self.cells);
        self.cells.extend(cells.into_iter().map(|cell| {
            let mut kept = before.remove(&cell).unwrap_or_default();
            kept.tallies = kept.tallies.within(self.samples.clone());
            (cell, kept)
        }));

        // Each cell's tallies from its first open write on.
        let (mut open, mut whole) = (HashMap::<_, Tallies>::new(), BTreeMap::new());
        for item in searcher.search(&self.request()).into_iter().flatten().flatten() {
            match item {
                Item::Tallies(end, new)
                    if new.has_open_writes() || open.contains_key(&end.cell) =>
                {
                    *open.entry(end.cell).or_default() += &new;
                }
                Item::Tallies(end, new) => {
                    let Some(kept) = self.cells.get_mut(&*end.cell) else { continue };
                    kept.tallies += &new;
                    kept.unread.resume_at(&end);
                }
                Item::Gap(cell, Gap::Diverged | Gap::Behind { .. } | Gap::Removed) => {
                    _ = self.cells.remove(&*cell)
                }
                Item::Position(end) if end.is_last => {
                    let Some(kept) = self.cells.get_mut(&*end.cell) else { continue };
                    if !open.contains_key(&end.cell) {
                        kept.unread.resume_at(&end);
                    }
                    let mut all = open.remove(&end.cell).unwrap_or_default();
                    all += &kept.tallies;
                    whole.insert(end.cell.to_string(), all.within(samples.clone()));
                }
                _ => {}
            }
        }
        whole
    }

    fn request(&self) -> Request {
        let start_of = |sample| WallTime(sample * Tallies::SAMPLE_US);
        let cells = self.cells.iter().map(|(cell, kept)| (cell.clone(), kept.unread.clone()));
        Request {
            cells: cells.collect(),
            times: Some(start_of(self.samples.start)..start_of(self.samples.end)),
            kinds: Kinds::Tallies { with_waits: self.with_waits },
            ..Request::default()
        }
    }
}
