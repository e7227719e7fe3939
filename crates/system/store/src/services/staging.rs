//! Holds a peer's blocks back until a second node vouches for them.
//!
//! Sound links prove nothing, since anyone with a disk can recompute them. And what enters the
//! history can't be taken out, and is soon signed by this node. So without this check, whoever had
//! rewritten one copy would get a second signature on it from the next node that lost its disk.

use std::collections::VecDeque;
use std::sync::Arc;

use qgate_chain::{Hash, Summary};
use qgate_history::{
    Block, BusySeconds, Checked, SEGMENT_RECORDS, SignedHead, UNSIGNED_SECONDS_MAX,
};

use super::wire::PeerError;
use crate::shared::Shared;
use crate::stored_cell::StoredCell;

/// What has come from one peer for one cell, and isn't in the history yet.
pub(super) struct Staging {
    source: String,
    /// Where the history must jump to first, because the peer has archived what comes before.
    skip: Option<Summary>,
    /// The end of what this node had, or of what a node other than the source has signed.
    vouched: ChainEnd,
    /// How far any node of the cell has signed what has come.
    signed_len: u64,
    /// The end of all that has come.
    end: ChainEnd,
    held: VecDeque<Held>,
    /// Heads whose records are in the history, but may not be durable.
    heads: Vec<SignedHead>,
    unsynced_bytes: usize,
}

#[derive(Clone, Copy)]
struct ChainEnd {
    len: u64,
    hash: Hash,
}

struct Held {
    block: Block,
    /// Kept only for the newest few, since records take six times the room of their block.
    checked: Option<Arc<Checked>>,
    /// The genuine heads that end in it.
    heads: Vec<SignedHead>,
}

/// A folder may have lost the heads of a whole segment. So many records take about 35 MB.
const HELD_RECORDS_MAX: u64 = 2 * SEGMENT_RECORDS;
/// Nearly every block has a head, which frees the one before.
const DECODED_MAX: usize = 2;
/// Fetched bytes are flushed in pieces this small, so that no flush of the log queues behind many.
const UNSYNCED_BYTES_MAX: usize = 1 << 20;

impl Staging {
    /// Expects from `source` the records that follow this node's `own`.
    pub(super) fn new(source: &str, own: &Summary) -> Self {
        let (skip, held, heads, unsynced_bytes) = Default::default();
        let (source, end) = (source.to_owned(), ChainEnd::of(own));
        Self { source, skip, vouched: end, signed_len: end.len, end, held, heads, unsynced_bytes }
    }

    /// The index of the next record to ask for.
    pub(super) fn len(&self) -> u64 {
        self.end.len
    }

    /// How many of the chain's records need no more proof.
    pub(super) fn vouched_len(&self) -> u64 {
        self.vouched.len
    }

    /// Expects the records that follow `start` instead.
    pub(super) fn skip_to(&mut self, start: Summary) {
        self.held.clear();
        self.end = ChainEnd::of(&start);
        self.skip = Some(start);
    }

    /// Takes the next block, and the genuine heads that end in it.
    pub(super) fn push(
        &mut self,
        checked: Checked,
        heads: Vec<SignedHead>,
    ) -> Result<(), PeerError> {
        let records = checked.records();
        if records.range().start > self.end.len {
            return Err(PeerError::BadCopy(format!("it can't read record {}", self.end.len)));
        }
        if records.head_at(self.end.len) != Some(self.end.hash) {
            let (error, is_own) =
                (PeerError::OtherChain(self.end.len), self.held.is_empty() && self.skip.is_none());
            return Err(if is_own { error } else { PeerError::Unproven(error.to_string()) });
        }
        if self.held.front().is_some_and(|h| h.block.range().start + HELD_RECORDS_MAX <= self.len())
        {
            return Err(self.unvouched());
        }
        self.end = ChainEnd { len: records.range().end, hash: records.head() };
        if let Some(older) = self.held.iter_mut().nth_back(DECODED_MAX - 1) {
            older.checked = None;
        }
        let (block, checked) = (checked.block().clone(), Some(Arc::new(checked)));
        self.held.push_back(Held { block, checked, heads: Vec::new() });
        heads.into_iter().try_for_each(|head| self.check_head(head))
    }

    /// Whether a head is on another chain than the one that is already vouched for.
    pub(super) fn is_on_other_chain(&self, head: &SignedHead) -> bool {
        head.len == self.vouched.len && head.hash != self.vouched.hash
    }

    /// Counts a genuine head for or against the held records. Any other says nothing about them.
    pub(super) fn check_head(&mut self, head: SignedHead) -> Result<(), PeerError> {
        let SignedHead { ref node, len, hash, .. } = head;
        let held = self.held.iter_mut().rfind(|held| held.block.range().start < len);
        let copied = match &held {
            Some(held) => held.open()?.records().head_at(len),
            None => self.skip.as_ref().filter(|start| start.len() == len).map(Summary::head),
        };
        let Some(copied) = copied else { return Ok(()) };
        if copied != hash {
            return Err(PeerError::Unproven(format!(
                "{node} signed other records up to record {}",
                len - 1
            )));
        }
        self.signed_len = self.signed_len.max(len);
        if *node != self.source && len > self.vouched.len {
            self.vouched = ChainEnd { len, hash };
        }
        held.into_iter().for_each(|held| held.heads.push(head.clone()));
        Ok(())
    }

    /// Takes the source's signature for the rest, if `verify` would too: the newest records of a
    /// chain have only that one if the third node failed just after committing them.
    pub(super) fn accept_newest(&mut self) -> Result<(), PeerError> {
        if self.skip.as_ref().is_some_and(|start| start.len() > self.vouched.len) {
            return Err(self.unvouched());
        }
        let mut busy = BusySeconds::default();
        for held in self.held.iter().filter(|held| held.block.range().end > self.vouched.len) {
            let checked = held.open()?;
            let records = checked.records().iter();
            records.filter(|linked| linked.index >= self.vouched.len).for_each(|l| busy.add(l));
            if busy.count() > UNSIGNED_SECONDS_MAX {
                return Err(self.unvouched());
            }
        }
        if self.signed_len < self.end.len {
            let why = format!("no node has signed it from record {} on", self.signed_len);
            return Err(PeerError::Unproven(why));
        }
        self.vouched = self.end;
        Ok(())
    }

    /// Moves the blocks that are wholly vouched for into the history.
    pub(super) fn install(
        &mut self,
        shared: &Shared,
        stored: &StoredCell,
    ) -> Result<(), PeerError> {
        let vouched_len = self.vouched.len;
        if let Some(start) = self.skip.take_if(|start| start.len() <= vouched_len) {
            stored.skip_to(shared, start)?;
        }
        while let Some(held) = self.held.pop_front_if(|h| h.block.range().end <= vouched_len) {
            let checked = held.open()?;
            let mut history = stored.history.lock();
            if history.install_checked(&checked)? {
                self.heads.extend(held.heads);
            }
            self.unsynced_bytes += held.block.as_bytes().len();
            if self.unsynced_bytes >= UNSYNCED_BYTES_MAX {
                self.unsynced_bytes = 0;
                history.sync()?;
            }
        }
        Ok(())
    }

    /// Makes what is installed durable, stores its heads, and sums up the history.
    pub(super) fn save(&mut self, stored: &StoredCell) -> Result<Summary, PeerError> {
        let mut history = stored.history.lock();
        // A head that reached the disk before its records would look like a cut tail.
        history.sync()?;
        history.add_heads(&std::mem::take(&mut self.heads))?;
        Ok(history.summary().clone())
    }

    fn unvouched(&self) -> PeerError {
        PeerError::Unproven(format!(
            "no other node vouches for it from record {} on",
            self.vouched.len
        ))
    }
}

impl ChainEnd {
    fn of(summary: &Summary) -> Self {
        Self { len: summary.len(), hash: summary.head() }
    }
}

impl Held {
    fn open(&self) -> Result<Arc<Checked>, qgate_history::Error> {
        self.checked.clone().map_or_else(|| Ok(Arc::new(self.block.clone().check()?)), Ok)
    }
}
