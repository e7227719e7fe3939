//! The examples of public types. A private type has its test beside it.

use qgate_chain::{FORMAT_VERSION, Record, Summary};
use qgate_consensus::wire::{Header, LinkMessage, LogMessage};
use qgate_examples::{Example, freeze, freeze_postcard};
use qgate_store::format::{CellLog, LogEntry, LogPosition, Owner};

/// The search finds no write, whose fields depend on each other, so add such a line by hand.
#[test]
fn records_keep_their_bytes() {
    const BODY_MAX: usize = 300;
    freeze("record", |bytes| {
        // A body doesn't tell its own length, so the search's filler is cut to the least that serves.
        let mut lens =
            if bytes.len() > BODY_MAX { 0..=BODY_MAX } else { bytes.len()..=bytes.len() };
        let record = lens.find_map(|len| Record::decode(&bytes[..len]).ok())?;
        let text = match record {
            Record::Outcomes(list) => format!("{:?}", Vec::from_iter(list.statements())),
            _ => format!("{record:?}"),
        };
        Some(Example { bytes: record.to_body(), text })
    });
}

#[test]
fn summaries_keep_their_bytes() {
    for (name, version) in [("summary", 7), ("summary-8", FORMAT_VERSION)] {
        freeze(name, |mut bytes| {
            let (summary, mut bytes) = (Summary::decode(version, &mut bytes)?, Vec::new());
            summary.encode(&mut bytes);
            Some(Example { bytes, text: format!("{summary:?}") })
        });
    }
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
