//! Reads all history again and again, and repairs from a peer what has gone bad.

use std::sync::Arc;
use std::time::{Duration, Instant};

use qgate_history::{BLOCK_RECORDS, Block, SEGMENT_RECORDS, Snapshot};

use super::ServiceState;
use super::wire::PeerError;
use crate::error::Error;
use crate::stored_cell::{FindingKind, StoredCell};

const FIRST_PASS_AFTER: Duration = Duration::from_secs(2);
const REST_MIN: Duration = Duration::from_secs(10);
/// Each step is followed by a pause this many times as long, which keeps to 2% of a core.
const PAUSE_FACTOR: u32 = 50;
/// A step that took longer than this was kept waiting, and wasn't working.
const STEP_MAX: Duration = Duration::from_millis(10);

struct Scrubber<'a> {
    context: &'a ServiceState,
    resumed: Instant,
    is_stopping: bool,
}

pub(super) fn run(context: &Arc<ServiceState>) -> Result<(), Error> {
    let mut rest = FIRST_PASS_AFTER;
    while context.rest(rest) {
        let began = Instant::now();
        let mut scrubber = Scrubber { context, resumed: began, is_stopping: false };
        context.cells().try_for_each(|stored| scrubber.scrub(&stored))?;
        context.shared.scrubs.lock().passes += 1;
        rest = began.elapsed().max(REST_MIN);
    }
    Ok(())
}

impl Scrubber<'_> {
    fn scrub(&mut self, stored: &StoredCell) -> Result<(), Error> {
        if self.is_stopping {
            return Ok(());
        }
        let damage = stored.history.lock().mend_tail()?;
        if let Some(damage) = damage {
            self.count(1, 1);
            stored.report(format!("history was damaged at {damage}; it's rewritten from memory"));
        }
        let damage = stored.history.lock().mend_released()?;
        if let Some(damage) = damage {
            self.count(1, 1);
            stored.report(format!("history was damaged at {damage}; it's worked out again"));
        }
        self.pause();
        let snapshot = Snapshot::open(&stored.path)?;
        stored.note_archived(snapshot.range().start);
        // Only the newest hash is known to agree with the peers, and each repair leads up to it.
        for first in snapshot.segments().rev() {
            if self.is_stopping {
                break;
            }
            self.mend_heads(stored, first);
            let checked = snapshot.check(first, || self.pause());
            self.context.shared.scrubs.lock().checked += 1;
            match checked {
                Ok(()) | Err(qgate_history::Error::Archived(_)) => {
                    stored.set_finding(FindingKind::Segment(first), None);
                }
                Err(damage) => self.mend(stored, first, &damage)?,
            }
        }
        Ok(())
    }

    fn mend_heads(&self, stored: &StoredCell, first: u64) {
        let mended = stored.history.lock().mend_heads(first);
        match mended {
            Ok(None) => {}
            Ok(Some(damage)) => {
                self.count(1, 1);
                stored.report(format!("history was damaged at {damage}; its sound heads are kept"));
            }
            Err(error) => tracing::warn!(cell = stored.name, "can't check old heads: {error}"),
        }
    }

    fn mend(
        &self,
        stored: &StoredCell,
        first: u64,
        damage: &qgate_history::Error,
    ) -> Result<(), Error> {
        let trouble = format!("history is damaged at {damage}; it needs a peer with a good copy");
        let is_news = stored.set_finding(FindingKind::Segment(first), Some(trouble));
        self.count(is_news.into(), 0);
        let mut blocks = Vec::new();
        for peer in self.context.network.peers(&stored.name) {
            match self.repair(stored, first, &peer, &mut blocks) {
                Ok(()) => {
                    self.count(0, 1);
                    stored.set_finding(FindingKind::Segment(first), None);
                    let text =
                        format!("repaired the segment from record {first} with {peer}'s copy");
                    tracing::info!(cell = stored.name, "{text}");
                    stored.note(text);
                    break;
                }
                Err(PeerError::Local(error)) => return Err(error),
                Err(error) => tracing::warn!(cell = stored.name, peer, "can't repair: {error}"),
            }
        }
        Ok(())
    }

    /// Puts the peer's blocks before the other peer's `blocks`, which may make up for its damage.
    fn repair(
        &self,
        stored: &StoredCell,
        first: u64,
        peer: &str,
        blocks: &mut Vec<Block>,
    ) -> Result<(), PeerError> {
        let mut connection = self.context.connect(peer)?;
        let segment = connection.segment(stored.cell, first)?;
        if segment.start.len() != first {
            return Err(PeerError::BadCopy("it doesn't hold the segment".to_owned()));
        }
        let sent = std::iter::from_fn(|| connection.next_block().transpose());
        let sent: Vec<_> =
            sent.take((SEGMENT_RECORDS / BLOCK_RECORDS) as usize).collect::<Result<_, _>>()?;
        blocks.splice(..0, sent);
        let mut history = stored.history.lock();
        history.sync()?;
        // An old file that can't be read or replaced is no reason to stop guarding the plant.
        history
            .repair(&segment.start, blocks)
            .map_err(|error| PeerError::BadCopy(error.to_string()))
    }

    fn pause(&mut self) {
        self.is_stopping = !self.context.rest(self.resumed.elapsed().min(STEP_MAX) * PAUSE_FACTOR);
        self.resumed = Instant::now();
    }

    fn count(&self, damaged: u64, repaired: u64) {
        let mut scrubs = self.context.shared.scrubs.lock();
        scrubs.damaged += damaged;
        scrubs.repaired += repaired;
    }
}
