//! One peer's side of a catch-up: asks for segments, and finds a second node to vouch for them.

use std::collections::HashMap;
use std::thread;
use std::time::{Duration, Instant};

use qgate_cell::CellId;
use qgate_chain::Summary;
use qgate_history::{BLOCK_RECORDS, Block, SEGMENT_RECORDS, SignedHead, segment_of};
use qgate_priority::background::{Mutex, MutexGuard};
use qgate_priority::channel::channel;

use super::staging::Staging;
use super::wire::{HistoryConnection, PeerError, SignRequest};
use super::{ServiceState, Stream};
use crate::parallel;
use crate::stored_cell::StoredCell;

pub(super) struct Fetcher<'a> {
    context: &'a ServiceState,
    peer: &'a str,
    /// Held while the peer sends blocks.
    receiving: &'a Mutex<()>,
    /// The connection to each node, between two answers. One that fails isn't put back.
    idle: HashMap<String, HistoryConnection<Box<dyn Stream>>>,
    /// A segment's last records wait here for the first head of the next.
    staged: HashMap<CellId, Staging>,
    /// When each third node last failed to answer.
    silent_at: HashMap<String, Instant>,
}

/// Blocks that are checked at once, on no more than half the cores.
const CHECKERS_MAX: usize = 6;
/// If more records than this would wait for their cell's next turn, the third node is asked.
const WAITING_RECORDS_MAX: u64 = 4 * BLOCK_RECORDS;
/// The cell may have no quorum until the catch-up ends.
const CONSULT_TIME_MAX: Duration = Duration::from_secs(2);
/// A node that is paused takes a second to give up on, which must not be paid for every cell.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(5);

impl<'a> Fetcher<'a> {
    pub(super) fn new(context: &'a ServiceState, peer: &'a str, receiving: &'a Mutex<()>) -> Self {
        Self {
            context,
            peer,
            receiving,
            idle: HashMap::new(),
            staged: HashMap::new(),
            silent_at: HashMap::new(),
        }
    }

    /// Fetches up to one segment, and sums up the history if that was the peer's last.
    pub(super) fn fetch(&mut self, stored: &StoredCell) -> Result<Option<Summary>, PeerError> {
        // The peer's records must follow from all that this node knows to be committed.
        stored.seal(&self.context.shared)?;
        let fresh = || Staging::new(self.peer, stored.history.lock().summary());
        let mut staging = self.staged.remove(&stored.cell).unwrap_or_else(fresh);
        let fetched = self.fetch_segment(stored, &mut staging);
        // Whatever was installed before a failure is not fetched again, so it needs its heads now.
        let summary = match fetched {
            Err(error @ PeerError::Local(_)) => return Err(error),
            _ => staging.save(stored)?,
        };
        if fetched? {
            return Ok(Some(summary));
        }
        self.staged.insert(stored.cell, staging);
        Ok(None)
    }

    /// Drops what has come for a cell that is now fetched from another peer.
    pub(super) fn forget(&mut self, cell: CellId) {
        self.staged.remove(&cell);
    }

    /// Says whether the segment was the last.
    fn fetch_segment(
        &mut self,
        stored: &StoredCell,
        staging: &mut Staging,
    ) -> Result<bool, PeerError> {
        let from = staging.len();
        let mut connection =
            self.idle.remove(self.peer).map_or_else(|| self.context.connect(self.peer), Ok)?;
        let receiving = self.receiving.lock();
        let segment = connection.segment(stored.cell, from)?;
        let first = segment.start.len();
        if first != segment_of(first) {
            return Err(PeerError::Malformed);
        } else if first > from {
            staging.skip_to(segment.start);
        }
        self.take_blocks(stored, &mut connection, segment.heads, staging)?;
        MutexGuard::unlock_fair(receiving);
        self.idle.insert(self.peer.to_owned(), connection);

        let is_last = staging.len() >= segment.history_len;
        if !is_last
            && (staging.len() < first.saturating_add(SEGMENT_RECORDS) || staging.len() == from)
        {
            return Err(PeerError::BadCopy(format!("it can't read record {}", staging.len())));
        }
        if staging.len() - staging.vouched_len() > if is_last { 0 } else { WAITING_RECORDS_MAX } {
            self.consult_third_node(stored, staging)?;
        }
        if is_last {
            staging.accept_newest()?;
        }
        staging.install(&self.context.shared, stored)?;
        Ok(is_last)
    }

    fn take_blocks(
        &self,
        stored: &StoredCell,
        connection: &mut HistoryConnection<impl Stream>,
        mut heads: Vec<SignedHead>,
        staging: &mut Staging,
    ) -> Result<(), PeerError> {
        let mut members = self.context.network.peers(&stored.name);
        members.push(self.context.node());
        heads.retain(|head| {
            let replaced_at = self.context.network.replaced_at(&stored.name, &head.node);
            members.contains(&head.node) || replaced_at.is_some_and(|index| head.len <= index)
        });

        let cores = thread::available_parallelism().map_or(1, usize::from);
        let blocks = std::iter::from_fn(|| connection.next_block().transpose());
        let check = |block: Block| {
            let records = block.range();
            let inside = heads.iter().filter(|it| records.start < it.len && it.len <= records.end);
            let genuine = inside.filter(|head| self.context.network.is_genuine(&stored.name, head));
            (block.check(), genuine.cloned().collect())
        };
        parallel::map_in_order(
            blocks,
            (cores / 2).clamp(1, CHECKERS_MAX),
            check,
            |(checked, heads)| {
                staging.push(checked.map_err(qgate_history::Error::from)?, heads)?;
                staging.install(&self.context.shared, stored)
            },
        )
    }

    /// Has the cell's third node sign its own copy as far as the staged records reach, if it answers.
    fn consult_third_node(
        &mut self,
        stored: &StoredCell,
        staging: &mut Staging,
    ) -> Result<(), PeerError> {
        let network = &self.context.network;
        let third = network.peers(&stored.name).into_iter().find(|other| other != self.peer);
        self.silent_at.retain(|_, at| at.elapsed() < SILENCE_REMEMBERED);
        let Some(third) = third.filter(|third| !self.silent_at.contains_key(third)) else {
            return Ok(());
        };
        // The first shows whether it's the third node's copy that has been rewritten.
        let lens = [staging.vouched_len(), staging.len()];
        let requests = lens.map(|len| SignRequest { cell: stored.cell, len, known: 0 });
        let ask = |mut connection: HistoryConnection<_>| {
            // On a thread of its own, since a read from a silent node takes long to fail.
            let (answer, answered) = channel();
            self.context.shared.spawn("consult", move || {
                let heads = connection.sign(requests.into());
                let _ = answer.send(heads.ok().map(|heads| (connection, heads)));
                Ok(())
            });
            answered.recv_timeout(CONSULT_TIME_MAX).ok().flatten()
        };
        // The third node may have closed a connection that was idle for long.
        let answer = self.idle.remove(&third).and_then(ask);
        let Some((connection, heads)) =
            answer.or_else(|| ask(self.context.connect(&third).ok()?))
        else {
            self.silent_at.insert(third, Instant::now());
            return Ok(());
        };
        self.idle.insert(third.clone(), connection);
        let mut heads = Vec::from_iter(heads.into_iter().map(|(_, head)| head));
        heads.retain(|head| head.node == third && network.is_genuine(&stored.name, head));
        if heads.iter().any(|head| staging.is_on_other_chain(head)) {
            return Ok(());
        }
        heads.retain(|head| head.len > staging.vouched_len());
        heads.into_iter().try_for_each(|head| staging.check_head(head))
    }
}
