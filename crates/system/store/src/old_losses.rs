//! Migrates a history in which an earlier release accepted a loss.
//!
//! Those releases kept the heads of the records that were given up, which would now pass for proof
//! of a new loss.

use qgate_chain::{Record, Topic};
use qgate_history::{SEGMENT_RECORDS, Snapshot};

use crate::error::Error;
use crate::shared::Shared;
use crate::stored_cell::StoredCell;

/// Sets aside the heads beyond the cell's records, if the newest of those note an accepted loss.
pub(crate) fn retire_heads(shared: &Shared, stored: &StoredCell) -> Result<(), Error> {
    let mut history = stored.history.lock();
    let log = shared.flushed().state.cells.get(&stored.cell).cloned().unwrap_or_default();
    let heads = history.heads_beyond(log.records.end().max(history.summary().len()))?;
    if heads.is_empty() {
        return Ok(());
    }
    let is_logged = |(_, body)| Record::decode(body).is_ok_and(|record| notes_loss(&record));
    if log.records.iter().any(is_logged) || has_sealed_loss(&Snapshot::open(&stored.path)?) {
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
