//! Works a copy's outlines out again, for `verify`.

use std::collections::HashSet;

use qgate_chain::Hash;
use qgate_history::{FileName, Outline, OutlineEntry};
use rayon::prelude::*;

use super::{Contents, chapters};
use crate::chain::Chain;
use crate::state::Ledger;
use crate::verify::{Finding, Problem};

/// Checks the copies of one chain in turn. An outline that no reader would use is no fault.
#[derive(Default)]
pub(crate) struct OutlineCheck {
    /// The entries of the copies that have passed. The others mostly have the same.
    true_entries: HashSet<Hash>,
}

impl OutlineCheck {
    /// The first outline that says something else than the records, or else that can't be checked.
    pub(crate) fn finding(&mut self, chain: &Chain) -> Option<Finding> {
        // The values at a segment's start are stored before it has a record.
        let mut segments = Vec::from_iter(chain.segments(0..u64::MAX));
        segments.push(qgate_history::segment_of(chain.range().end));
        segments.dedup();
        let checked = segments.into_par_iter().map(|first| self.check(chain, first));
        let checked: Vec<_> = checked.collect();
        let found = checked.iter().filter_map(|it| it.as_ref().err()).min_by_key(|it| it.is_lack());
        if found.is_none() {
            self.true_entries.extend(checked.iter().flatten().flatten());
        }
        found.cloned()
    }

    fn check(&self, chain: &Chain, first: u64) -> Result<Vec<Hash>, Finding> {
        let names = [FileName::Contents(first), FileName::Values(first)];
        let [contents, values] = &names.map(|name| chain.outline(name));
        let is_new = |entry: &OutlineEntry| !self.true_entries.contains(&digest(entry));
        let is_false = |&(start, entry): &(u64, &OutlineEntry)| {
            let stored = is_new(entry).then(|| entry.value::<Contents>()).flatten();
            stored
                .is_some_and(|it| Contents::of(chain, start..entry.len).is_ok_and(|own| own != it))
        };
        if Vec::from_iter(chapters(first, contents)).par_iter().any(is_false) {
            return Err(Problem::FalseOutline(names[0]).at(first));
        }
        let ledgers = values.entries().par_iter().filter(|it| is_new(it));
        let verdicts: Vec<_> = ledgers.map(|it| is_false_ledger(chain, it)).collect();
        if verdicts.contains(&Some(true)) {
            return Err(Problem::FalseOutline(names[1]).at(first));
        } else if verdicts.contains(&None) {
            return Err(Problem::UnfoundedOutline(names[1]).at(first));
        }
        Ok([contents, values].into_iter().flat_map(Outline::entries).map(digest).collect())
    }
}

fn digest(entry: &OutlineEntry) -> Hash {
    entry.link_to(Hash::ZERO)
}

/// Whether a ledger fails to follow from the one before it, unless that is missing. Only its node's
/// signature vouches for the first one of a copy that lacks the chain's beginning.
fn is_false_ledger(chain: &Chain, entry: &OutlineEntry) -> Option<bool> {
    let start = chain.range().start;
    let Some(stored) = Ledger::from_entry(entry) else { return Some(false) };
    let earlier = (stored.len.checked_sub(1))
        .and_then(|len| chain.stored_ledger(len, |it| it.known_from == stored.known_from));
    let mut own = match earlier {
        Some(earlier) => earlier,
        None if stored.known_from >= start => Ledger::starting_at(stored.known_from),
        None => return (stored.len <= start).then_some(false),
    };
    Some(chain.skim(own.len..stored.len, |_, record| own.apply(record)).is_ok() && own != stored)
}
