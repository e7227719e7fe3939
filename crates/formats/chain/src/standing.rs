//! The part of a [`Summary`](crate::Summary) that came with record format 5.

use serde::{Deserialize, Serialize};

use crate::leaf::SaltPool;
use crate::passage::{Closed, Passage};
use crate::people::{Revision, RevisionMark};
use crate::record::Record;
use crate::unsettled::Unsettled;

/// More connections than a cell's nodes pass at a time. Beyond this, the oldest is forgotten.
const PASSAGES_MAX: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) salts: SaltPool,
    pub(crate) revision: Option<RevisionMark>,
    /// In chain order.
    pub(crate) passages: Vec<Passage>,
    pub(crate) unsettled: Unsettled,
}

impl Standing {
    /// Folds in the record at `index`.
    pub(crate) fn apply(&mut self, record: &Record<'_>, index: u64) {
        match *record {
            Record::Term { seed: Some(seed), .. } => self.salts.add_seed(&seed),
            Record::Revision(Revision { number, hash, .. }) => {
                self.revision = Some(RevisionMark { number, hash, since: index });
            }
            Record::Opened(ref opened) => {
                self.passages.push(Passage::new(opened, index));
                self.passages.drain(..self.passages.len().saturating_sub(PASSAGES_MAX));
            }
            Record::Renewed(ref it) => {
                self.passages.iter_mut().for_each(|open| open.renew(it, index))
            }
            Record::Closed(Closed { of, .. }) => self.passages.retain(|open| open.index != of),
            _ => {}
        }
    }
}
