//! The examples of public types. A private type has its test beside it, and records have theirs in `chain`.

use qgate_chain::{FORMAT_VERSION, Summary};
use qgate_consensus::wire::{Header, LinkMessage, LogMessage};
use qgate_examples::{Example, freeze, freeze_postcard};
use qgate_store::format::{CellLog, LogEntry, LogPosition, Owner};

#[test]
fn summaries_keep_their_bytes() {
    freeze("summary", |mut bytes| {
        let (summary, mut bytes) = (Summary::decode(FORMAT_VERSION, &mut bytes)?, Vec::new());
        summary.encode(&mut bytes);
        Some(Example { bytes, text: format!("{summary:?}") })
    });
}

#[test]
fn the_log_keeps_its_bytes() {
    freeze_postcard!("log-entry", LogEntry<'_>);
    freeze_postcard!("checkpoint", (Owner, LogPosition, CellLog));
}

#[test]
fn the_messages_of_consensus_keep_their_bytes() {
    freeze_postcard!("header", Header);
    freeze_postcard!("link-message", LinkMessage);
    freeze_postcard!("log-message", LogMessage<'_>);
}
