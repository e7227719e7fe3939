//! One peer's side of a catch-up: asks for segments, and finds a second node to vouch for them.

use std::collections::{HashMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use qgate_cell::CellId;
use qgate_chain::Summary;
use qgate_history::{BLOCK_RECORDS, Block, SEGMENT_RECORDS, SignedHead};

use super::staging::Staging;
use super::wire::{HistoryConnection, PeerError, SignRequest};
use super::{ServiceState, Stream};
use crate::stored_cell::StoredCell;

pub(super) struct Fetcher<'a> {
    context: &'a ServiceState,
    peer: &'a str,
    /// The connection between two answers. One that fails isn't put back.
    idle: Option<HistoryConnection<Box<dyn Stream>>>,
    /// A segment's last records wait here for the first head of the next.
    staged: HashMap<CellId, Staging>,
    /// When each third node last failed to answer.
    silent_at: HashMap<String, Instant>,
}

/// Blocks that are checked at once, on no more than half the cores.
const CHECKERS_MAX: usize = 4;
/// If more records than this would wait for their cell's next turn, the third node is asked.
const WAITING_RECORDS_MAX: u64 = 4 * BLOCK_RECORDS;
/// A node that is paused takes a second to give up on, which must not be paid for every cell.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(5);

impl<'a> Fetcher<'a> {
    pub(super) fn new(context: &'a ServiceState, peer: &'a str) -> Self {
        Self { context, peer, idle: None, staged: HashMap::new(), silent_at: HashMap::new() }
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

    /// Says whether the segment was the last.
    fn fetch_segment(
        &mut self,
        stored: &StoredCell,
        staging: &mut Staging,
    ) -> Result<bool, PeerError> {
        let from = staging.len();
        let mut connection =
            self.idle.take().map_or_else(|| self.context.connect(self.peer), Ok)?;
        let segment = connection.segment(stored.cell, from)?;
        let first = segment.start.len();
        if first > from {
            staging.skip_to(segment.start);
        }
        self.take_blocks(stored, &mut connection, segment.heads, staging)?;
        self.idle = Some(connection);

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
        staging.install(stored)?;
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

        let checkers = thread::available_parallelism().map_or(1, |cores| cores.get() / 2);
        let mut blocks = std::iter::from_fn(|| connection.next_block().transpose()).fuse();
        let mut checking = VecDeque::new();
        loop {
            for block in blocks.by_ref().take(checkers.clamp(1, CHECKERS_MAX) - checking.len()) {
                let block: Block = block?;
                checking.push_back(thread::spawn(|| block.check()));
            }
            let Some(oldest) = checking.pop_front() else { return Ok(()) };
            let checked = oldest
                .join()
                .expect("a check doesn't panic")
                .map_err(qgate_history::Error::from)?;
            let records = checked.records().range();
            let inside =
                heads.extract_if(.., |head| records.start < head.len && head.len <= records.end);
            let genuine = inside.filter(|head| self.context.network.is_genuine(&stored.name, head));
            staging.push(checked, genuine.collect())?;
            staging.install(stored)?;
        }
    }

    /// Has the cell's third node sign its own copy as far as the intake reaches, if it answers.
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
        let requests = lens.map(|len| SignRequest { cell: stored.cell, len, known: 0 }).into();
        let connection = self.context.connect(&third).map_err(PeerError::from);
        let Ok(heads) = connection.and_then(|mut connection| connection.sign(requests)) else {
            self.silent_at.insert(third, Instant::now());
            return Ok(());
        };
        let mut heads = Vec::from_iter(heads.into_iter().map(|(_, head)| head));
        heads.retain(|head| head.node == third && network.is_genuine(&stored.name, head));
        if heads.iter().any(|head| staging.is_on_other_chain(head)) {
            return Ok(());
        }
        heads.retain(|head| head.len > staging.vouched_len());
        heads.into_iter().try_for_each(|head| staging.check_head(head))
    }
}
