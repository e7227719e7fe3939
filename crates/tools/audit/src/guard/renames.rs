//! Tells a rename from a removal where no revision names the controllers.
//!
//! A layout has only a digest of its list. That list is found again by trying today's addresses
//! with the names that writes have borne.

use std::collections::BTreeSet;

use qgate_chain::Record;
use qgate_config::Address;
use qgate_history::segment_of;

use super::skips::{list_of, tag_of};
use crate::chain::Chain;
use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::state::{Ledger, Wiring};

/// A wrong match has a chance of one in a quarter of a million.
const TRIES_MAX: usize = 1 << 14;

/// Leaves out the `spans` whose first layout is known to keep every device. The `ledger` is that
/// before the record at `start`.
pub(super) fn without_renames(
    inquiry: &Inquiry<'_>,
    (ledger, start): (&Ledger, u64),
    spans: Vec<(u64, u64)>,
) -> Result<Vec<(u64, u64)>, Error> {
    let Some(&(_, end)) = spans.last() else { return Ok(spans) };
    let chain = &inquiry.chain;
    let today = inquiry.wiring_before(chain.range().end)?;
    let mut former = BTreeSet::from_iter(ledger.devices.iter().map(|it| it.name.clone()));
    chain.skim(start..end, |_, record| {
        if let Record::Write(write) = record
            && !former.contains(write.controller)
        {
            former.insert(write.controller.to_owned());
        }
    })?;
    former.retain(|it| today.lacks(it));
    let mut losses = Vec::new();
    for span in spans {
        let lists = [list_before(chain, span.0)?, list_before(chain, span.0 + 1)?];
        let [old, new] = lists.map(|it| addresses_in(it?, &today, &former));
        if old.zip(new).is_none_or(|(old, new)| old.iter().any(|it| !new.contains(it))) {
            losses.push(span);
        }
    }
    Ok(losses)
}

/// The high half of the last digest before the record at `len`, if the copy has it.
fn list_before(chain: &Chain, len: u64) -> Result<Option<u64>, Error> {
    let start = segment_of(len.saturating_sub(1));
    let summary = chain.snapshot().summary_at(start).ok();
    let mut last = summary.and_then(|it| it.layout_at(start)).map(|it| it.digest);
    chain.skim_events(start.max(chain.range().start)..len, |_, record| {
        if let Record::Layout { digest, .. } = *record {
            last = Some(digest);
        }
    })?;
    Ok(last.map(|it| it >> 32))
}

/// The devices of a `list` that is `today`'s with some left out or under `former` names.
/// The fewest differences are tried first.
fn addresses_in<'a>(
    list: u64,
    today: &'a Wiring,
    former: &BTreeSet<String>,
) -> Option<Vec<&'a Address>> {
    // Each list, the place from which more may differ, and the places that it leaves out.
    let mut guesses = vec![(list_of(today), 0, Vec::new())];
    for tried in 0..TRIES_MAX {
        let (guess, from, absent) = guesses.get(tried)?.clone();
        let devices = today.devices().enumerate();
        if guess == list {
            return Some(devices.filter(|it| !absent.contains(&it.0)).map(|it| it.1.1).collect());
        }
        for (place, (name, address)) in devices.skip(from) {
            if guesses.len() >= TRIES_MAX {
                break;
            }
            // Absence comes first, since two twins under one name would cancel out as well.
            let without = guess ^ tag_of(name, address);
            guesses.push((without, place + 1, [&absent[..], &[place]].concat()));
            let renamed = former.iter().map(|it| without ^ tag_of(it, address));
            guesses.extend(renamed.map(|it| (it, place + 1, absent.clone())));
        }
    }
    None
}
