//! One peer's side of a catch-up: asks for segments, and finds a second node to vouch for them.

use std::collections::{HashMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use qgate_cell::CellId;
use qgate_chain::Summary;
use qgate_history::{BLOCK_RECORDS, Block, SEGMENT_RECORDS, SignedHead};

use super::intake::Intake;
use super::wire::{Connection, Fault, Wish};
use super::{Context, Stream};
use crate::ledger::Ledger;

pub(super) struct Fetcher<'a> {
    context: &'a Context,
    peer: &'a str,
    /// The connection between two answers. One that fails isn't put back.
    idle: Option<Connection<Box<dyn Stream>>>,
    /// A segment's last records wait here for the first head of the next.
    intakes: HashMap<CellId, Intake>,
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
    pub(super) fn new(context: &'a Context, peer: &'a str) -> Self {
        Self { context, peer, idle: None, intakes: HashMap::new(), silent_at: HashMap::new() }
    }

    /// Fetches up to one segment, and sums up the history if that was the peer's last.
    pub(super) fn fetch(&mut self, ledger: &Ledger) -> Result<Option<Summary>, Fault> {
        // The peer's records must follow from all that this node knows to be committed.
        self.context.seal(ledger)?;
        let fresh = || Intake::new(self.peer, ledger.history.lock().summary());
        let mut intake = self.intakes.remove(&ledger.cell).unwrap_or_else(fresh);
        let fetched = self.fetch_segment(ledger, &mut intake);
        // Whatever was installed before a failure is not fetched again, so it needs its heads now.
        let summary = match fetched {
            Err(fault @ Fault::Local(_)) => return Err(fault),
            _ => intake.save(ledger)?,
        };
        if fetched? {
            return Ok(Some(summary));
        }
        self.intakes.insert(ledger.cell, intake);
        Ok(None)
    }

    /// Says whether the segment was the last.
    fn fetch_segment(&mut self, ledger: &Ledger, intake: &mut Intake) -> Result<bool, Fault> {
        let from = intake.len();
        let mut connection =
            self.idle.take().map_or_else(|| self.context.connect(self.peer), Ok)?;
        let segment = connection.segment(ledger.cell, from)?;
        let first = segment.start.len();
        if first > from {
            intake.skip_to(segment.start);
        }
        self.take_blocks(ledger, &mut connection, segment.heads, intake)?;
        self.idle = Some(connection);

        let is_last = intake.len() >= segment.history_len;
        if !is_last
            && (intake.len() < first.saturating_add(SEGMENT_RECORDS) || intake.len() == from)
        {
            return Err(Fault::BadCopy(format!("it can't read record {}", intake.len())));
        }
        if intake.len() - intake.vouched_len() > if is_last { 0 } else { WAITING_RECORDS_MAX } {
            self.consult_third_node(ledger, intake)?;
        }
        if is_last {
            intake.accept_newest()?;
        }
        intake.install(ledger)?;
        Ok(is_last)
    }

    fn take_blocks(
        &self,
        ledger: &Ledger,
        connection: &mut Connection<impl Stream>,
        mut heads: Vec<SignedHead>,
        intake: &mut Intake,
    ) -> Result<(), Fault> {
        let mut members = self.context.network.peers(&ledger.name);
        members.push(self.context.node()?);
        heads.retain(|head| {
            let replaced_at = self.context.network.replaced_at(&ledger.name, &head.node);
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
            let genuine = inside.filter(|head| self.context.network.is_genuine(&ledger.name, head));
            intake.push(checked, genuine.collect())?;
            intake.install(ledger)?;
        }
    }

    /// Has the cell's third node sign its own copy as far as the intake reaches, if it answers.
    fn consult_third_node(&mut self, ledger: &Ledger, intake: &mut Intake) -> Result<(), Fault> {
        let network = &self.context.network;
        let third = network.peers(&ledger.name).into_iter().find(|other| other != self.peer);
        self.silent_at.retain(|_, at| at.elapsed() < SILENCE_REMEMBERED);
        let Some(third) = third.filter(|third| !self.silent_at.contains_key(third)) else {
            return Ok(());
        };
        // The first shows whether it's the third node's copy that has been rewritten.
        let lens = [intake.vouched_len(), intake.len()];
        let wishes = lens.map(|len| Wish { cell: ledger.cell, len, known: 0 }).into();
        let connection = self.context.connect(&third).map_err(Fault::from);
        let Ok(heads) = connection.and_then(|mut connection| connection.sign(wishes)) else {
            self.silent_at.insert(third, Instant::now());
            return Ok(());
        };
        let mut heads = Vec::from_iter(heads.into_iter().map(|(_, head)| head));
        heads.retain(|head| head.node == third && network.is_genuine(&ledger.name, head));
        if heads.iter().any(|head| intake.is_astray(head)) {
            return Ok(());
        }
        heads.retain(|head| head.len > intake.vouched_len());
        heads.into_iter().try_for_each(|head| intake.weigh(head))
    }
}
