//! Gives a node the values that were written before its own first record, from the archive.
//!
//! A new disk gets only the records that its peers still hold, and an earlier version offloaded its
//! segments without outlines.

use std::fs;
use std::time::{Duration, Instant};

use qgate_chain::Hash;
use qgate_history::{FileName, Flaw, Folder, Outline, SEGMENT_RECORDS, Snapshot, segment_of};

use super::outliner::Sign;
use crate::chain::Chain;
use crate::error::Error;
use crate::location::Location;
use crate::state::Ledger;

/// Looking for the archive's last outline may take a request for each of its segments.
const RETRY_INTERVAL: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct Recall {
    /// With the hash of its last record.
    ledger: Option<(Hash, Ledger)>,
    failed_at: Option<Instant>,
}

/// What a step came to.
#[derive(PartialEq, Eq)]
pub(super) enum Recalled {
    Nothing,
    Some,
    /// The copy's first outline is whole now, and its later values must be outlined again.
    All,
}

impl Recall {
    pub(super) fn step(
        &mut self,
        (own, folder): (&Chain, &Folder),
        archive: &str,
        sign: Sign<'_>,
    ) -> Result<Recalled, Error> {
        let (start, so_far) = (own.range().start, self.ledger.take());
        let is_waiting = self.failed_at.is_some_and(|it| it.elapsed() < RETRY_INTERVAL);
        if start == 0 || is_waiting || own.ledger_within(start).known_from == 0 {
            return Ok(Recalled::Nothing);
        }
        let read = read_on((own, folder), archive, so_far, start);
        let (head, ledger) = read.inspect_err(|_| self.failed_at = Some(Instant::now()))?;
        let (len, subject) = (ledger.len, Outline::subject(own.cell()));
        if len == start {
            // These rest on the outline that is replaced.
            for first in (start..=own.range().end).step_by(SEGMENT_RECORDS as usize) {
                _ = fs::remove_file(folder.path(FileName::Values(first)));
            }
        }
        let entry = ledger.to_entry(head);
        Outline::new(FileName::Values(len))
            .append(folder, entry, |len, hash| sign(&subject, len, hash))?;
        self.ledger = (len < start).then_some((head, ledger));
        Ok(if len < start { Recalled::Some } else { Recalled::All })
    }
}

/// Outlines the values at an offloaded segment's start, which an earlier version didn't archive. If
/// that takes long, it gets part of the way, and the next call goes on from there.
pub(crate) fn recall_at(
    (own, folder): (&Chain, &Folder),
    archive: &str,
    first: u64,
    sign: Sign<'_>,
) -> Result<(), Error> {
    const TIME_MAX: Duration = Duration::from_secs(30);
    let began = Instant::now();
    let (mut head, mut ledger) = read_on((own, folder), archive, None, first)?;
    while ledger.len < first && began.elapsed() < TIME_MAX {
        (head, ledger) = read_on((own, folder), archive, Some((head, ledger)), first)?;
    }
    let sign = |len, hash| sign(&Outline::subject(own.cell()), len, hash);
    Ok(Outline::new(FileName::Values(ledger.len)).append(folder, ledger.to_entry(head), sign)?)
}

/// Takes a ledger, or else the last that is stored before `end`, to the end of its segment. Every link
/// is checked.
fn read_on(
    (own, folder): (&Chain, &Folder),
    archive: &str,
    so_far: Option<(Hash, Ledger)>,
    end: u64,
) -> Result<(Hash, Ledger), Error> {
    let (start, storage) = (own.range().start, archive.parse::<Location>()?.storage(own.cell()));
    let whole =
        Chain::new(own.cell(), archive.into(), Snapshot::open(&folder.0)?.with_archive(storage)?);
    let whole = whole.trusting(own.outliners.as_deref().cloned());
    let (mut head, mut ledger) = match so_far.filter(|(_, it)| it.len < end) {
        Some(so_far) => so_far,
        None => {
            let stored = whole.stored_ledger(end, |it| it.known_from == 0);
            let ledger = stored.or_else(|| (whole.range().start == 0).then(Ledger::default));
            let ledger = ledger.ok_or_else(|| whole.archived())?;
            (whole.claimed_hash(ledger.len)?, ledger)
        }
    };
    for run in whole.walk(ledger.len..end.min(segment_of(ledger.len) + SEGMENT_RECORDS)) {
        let run = run?;
        if std::mem::replace(&mut head, run.head()) != run.prev() {
            return Err(whole.damaged(Flaw::Unlinked.at(ledger.len)));
        }
        run.iter().for_each(|linked| ledger.apply(&linked.record()));
    }
    if ledger.len == start && head != own.claimed_hash(start)? {
        return Err(whole.damaged(Flaw::Unlinked.at(start)));
    }
    Ok((head, ledger))
}
