//! The last run in which the node took part in each cell. A run that never gets that far, such as
//! one on the wrong folder, promises nothing and is no measure of others.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use qgate_cell::CellId;

use super::mapping::Mapping;
use crate::error::Error;
use crate::format::{LogPosition, Owner};
use crate::lineage::Lineage;

/// Two cells that share a slot make a folder seem behind in both, which is safe.
const SLOTS: usize = 1 << 13;

/// A slot has the run, or zero, and how many of that run's batches were reported as flushed.
type Slot = [AtomicU64; 2];

pub(super) struct Promises(Mapping);

impl Promises {
    pub(super) fn open(dir: &Path, owner: &Owner) -> Result<Self, Error> {
        Mapping::open(dir, owner, "promises.memo", 2 * SLOTS).map(Self)
    }

    pub(super) fn clear(&self) {
        self.slots().iter().for_each(|[run, _]| run.store(0, Release));
    }

    pub(super) fn note(&self, cell: CellId, run: u64) {
        self.slot(cell)[0].store(run, Release);
    }

    /// Notes how far a run came, once it has ended.
    pub(super) fn settle(&self, ended: u64, flushed: u64) {
        let of_run = self.slots().iter().filter(|[run, _]| run.load(Acquire) == ended);
        of_run.for_each(|[_, batches]| batches.store(flushed, Release));
    }

    /// Whether a log that ends at `end` may lack something that the node promised in `cell`.
    pub(super) fn is_broken(&self, cell: CellId, end: LogPosition, lineage: &Lineage) -> bool {
        match self.slot(cell).each_ref().map(|word| word.load(Acquire)) {
            [0, _] => false,
            [run, batches] if run == end.run => end.batches < batches,
            [run, _] => !lineage.contains(run),
        }
    }

    /// Makes the file anew if it has been deleted.
    pub(super) fn renew(&mut self, dir: &Path, owner: &Owner) -> Result<(), Error> {
        if self.0.is_deleted() {
            let new = Self::open(dir, owner)?;
            for (to, from) in new.0.words().iter().zip(self.0.words()) {
                to.store(from.load(Acquire), Release);
            }
            *self = new;
        }
        Ok(())
    }

    fn slot(&self, cell: CellId) -> &Slot {
        &self.slots()[cell.0 as usize % SLOTS]
    }

    fn slots(&self) -> &[Slot] {
        self.0.words().as_chunks().0
    }
}
