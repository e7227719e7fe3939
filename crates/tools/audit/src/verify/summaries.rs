//! Holds the summaries in an archive against its records. No signature covers them, and readers take
//! earlier releases, passed connections and revisions from there.

use qgate_chain::{Hash, Summary, WallTime};
use qgate_history::SEGMENT_RECORDS;
use rayon::prelude::*;

use crate::chain::Chain;
use crate::error::Error;

/// The first segment whose summary doesn't follow from the one before.
pub(super) fn first_false(chain: &Chain) -> Result<Option<u64>, Error> {
    let is_false = |first: u64| {
        let stored = |len| chain.snapshot().summary_at(len).map_err(|error| chain.locate(error));
        let Some(before) = first.checked_sub(SEGMENT_RECORDS) else {
            return Ok(stored(0)? != Summary::default());
        };
        if before < chain.range().start {
            return Ok(false);
        }
        let mut folded = stored(before)?;
        // Nothing that is compared rests on a hash.
        chain.skim(before..first, |_, record| folded.apply(record, Hash::ZERO))?;
        Ok(for_readers(&folded) != for_readers(&stored(first)?))
    };
    let found = |&first: &u64| is_false(first).map(|it| it.then_some(first)).transpose();
    Vec::from_iter(chain.segments(0..u64::MAX)).par_iter().find_map_first(found).transpose()
}

fn for_readers(it: &Summary) -> impl PartialEq + use<> {
    let has_stepped = it.has_stepped_back_over(WallTime(i64::MIN), WallTime(i64::MAX));
    let releases = it.releases().cloned().unwrap_or_default();
    let (passages, layout) = (it.passages().to_vec(), it.layout_at(it.len()));
    (releases, passages, it.revision(), layout, has_stepped, it.records_breaks_from())
}
