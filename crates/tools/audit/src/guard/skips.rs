//! Whether a revision that the chain passes over may have been in force.

use std::ops::Range;

use qgate_cell::DeviceId;
use qgate_chain::Record;
use qgate_config::Address;

use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::state::Wiring;

/// Whether the cell had no list of controllers during `records` but those of the logged revisions.
/// A leader logs each list that it gets, even without a quorum, so only a new term can hide one.
pub(super) fn hides_no_list(inquiry: &Inquiry<'_>, records: Range<u64>) -> Result<bool, Error> {
    let wirings = inquiry.wirings_in(records.clone())?;
    let mut is_whole = true;
    inquiry.chain.skim_events(records, |_, record| match *record {
        Record::Term { .. } => is_whole = false,
        Record::Layout { digest, .. } => {
            is_whole &= wirings.iter().any(|it| list_of(&it.1) == digest >> 32);
        }
        _ => {}
    })?;
    Ok(is_whole)
}

/// The high half of a layout's digest for these controllers.
pub(super) fn list_of(wiring: &Wiring) -> u64 {
    wiring.devices().fold(0, |list, (name, address)| list ^ tag_of(name, address))
}

pub(super) fn tag_of(name: &str, address: &Address) -> u64 {
    DeviceId::new(&address.to_string(), 0).tag_with(name).into()
}
