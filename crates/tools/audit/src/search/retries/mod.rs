//! Works out `retry_of`. Each write keeps the meaning that its record format gave that.

mod by_outcomes;
mod by_receipts;

use std::sync::Arc;

use qgate_chain::{Write, WriteVersion};
use qgate_history::Records;

pub(super) use self::by_receipts::{Attempts, RUNS_BEFORE_MAX};
use super::item::Entry;
use super::outcomes::Resolver;
use crate::error::Error;

/// Labels `entries`, which lie in `run`. It reads the same runs whatever the search was for.
pub(super) fn label(
    resolver: &Resolver,
    run: &Arc<Records>,
    entries: &mut [Entry],
) -> Result<(), Error> {
    let (mut older, mut newer) = (Vec::new(), Vec::new());
    for entry in entries {
        match entry.write() {
            Some(Write { version: WriteVersion::V1 { retry_of, .. }, .. }) => {
                entry.retry_of = retry_of.map(u64::from);
            }
            Some(Write { session: None, .. }) => older.push(entry),
            Some(_) => newer.push(entry),
            None => {}
        }
    }
    by_outcomes::label(resolver, run, older)?;
    by_receipts::label(resolver, run.range().start, newer)
}
