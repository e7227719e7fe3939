//! Migrates a history in which an earlier release accepted a loss.
//!
//! Those releases kept the heads of the records that were given up, which would now pass for proof
//! of a new loss.

use qgate_chain::{Record, Topic};
use qgate_history::{SEGMENT_RECORDS, Snapshot};

use crate::error::Error;
use crate::shared::Shared;
use crate::stored_cell::StoredCell;

/// The first format whose writers set such heads aside themselves.
const RETIRING_VERSION: u16 = 4;

/// Sets aside the heads beyond the cell's records, if those are all of earlier formats and the
/// newest note an accepted loss.
pub(crate) fn retire_heads(shared: &Shared, stored: &StoredCell) -> Result<(), Error> {
    let mut history = stored.history.lock();
    if history.summary().version() >= RETIRING_VERSION {
        return Ok(());
    }
    let log = shared.flushed().state.cells.get(&stored.cell).cloned().unwrap_or_default();
    let heads = history.heads_beyond(log.records.end().max(history.summary().len()))?;
    let logged = || log.records.iter().filter_map(|(_, body)| Record::decode(body).ok());
    if heads.is_empty() || logged().any(|record| record.version() >= RETIRING_VERSION) {
        return Ok(());
    }
    if logged().any(|it| notes_loss(&it)) || has_sealed_loss(&Snapshot::open(&stored.path)?) {
        history.retire_heads(&heads)?;
    }
    Ok(())
}

/// Heads are never further ahead than a log can hold, which is less than a segment.
fn has_sealed_loss(snapshot: &Snapshot) -> bool {
    let held = snapshot.range();
    let blocks = snapshot.blocks(held.end.saturating_sub(SEGMENT_RECORDS).max(held.start));
    let mut runs = blocks.filter_map(|block| block.ok()?.decode().ok());
    runs.any(|run| run.iter().any(|linked| notes_loss(&linked.record())))
}

fn notes_loss(record: &Record<'_>) -> bool {
    matches!(record, Record::Note { topic: Topic::LossAccepted, .. })
}
