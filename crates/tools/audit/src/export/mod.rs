//! A part of a chain in one text file, with all that a third party needs to check it offline.

mod read;
mod remote;
mod seal;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;

use qgate_chain::Record;
use qgate_history::BLOCK_RECORDS;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

pub(crate) use self::read::Export;
pub(crate) use self::remote::answer;
pub use self::remote::{Fetched, fetch};
pub use self::seal::answer_seal;
use self::seal::{Context, HOLES};
use crate::chain::Chain;
use crate::error::Error;
use crate::jsonl;
use crate::log::{Note, RawLine, Window};
use crate::search::{self, Gap};
use crate::signers::{HeadLine, Signers};

/// Every format that can be read. That of the chain's level is written, so that the earlier program
/// can check an export until the upgrade is confirmed.
const FORMATS: [&str; 8] = [
    "qgate export 1",
    "qgate export 2",
    "qgate export 3",
    "qgate export 4",
    "qgate export 5",
    "qgate export 6",
    "qgate export 7",
    "qgate export 8",
];
/// Those that can have a seal.
const SEALED_FORMATS: &[&str] = FORMATS.split_at(6).1;
/// The first line of formats 3 and 4 has all of a cell's tags.
const LINE_BYTES_MAX: u64 = 256 << 20;

/// What [`write()`] wrote.
#[derive(Debug)]
pub struct Written {
    /// The signed records, which go on past the window to its outcomes and the next heads.
    pub records: Range<u64>,
    /// How many of the window's records were left out because two nodes haven't signed them yet.
    pub unsigned: u64,
    /// The window may have begun among records that this copy no longer has.
    pub lacks_start: bool,
    /// Why the controllers may have had further writes in the window.
    pub notes: Vec<Note>,
}

/// Exports the records from the first in `window` to the last.
pub fn write(
    chain: &Chain,
    window: &Window,
    signers: &Signers,
    out: &mut dyn Write,
) -> Result<Written, Error> {
    write_records(chain.uncut(), window, extent(chain, window)?, signers, out)
}

/// Exports the `wanted` records of a window.
fn write_records(
    chain: &Chain,
    window: &Window,
    wanted: Range<u64>,
    signers: &Signers,
    out: &mut dyn Write,
) -> Result<Written, Error> {
    let heads = signers.prove(chain, with_outcomes(chain, wanted.clone())?)?;
    let (signed_len, end) = match &heads[..] {
        [shorter, longer] if shorter.len > wanted.start => (shorter.len, longer.len),
        _ => {
            return Err(Error::Refused("two nodes haven't signed any of those records yet".into()));
        }
    };
    let heads = heads.iter().map(HeadLine::from).collect();
    let level = chain.version().max(qgate_chain::level::OLDEST);
    let (format, extras) = (FORMATS[usize::from(level) - 1].into(), BTreeMap::new());
    let (first, left_out) = (wanted.start, wanted.end.saturating_sub(signed_len));
    let context = Context::of(chain, window, first..wanted.end.min(signed_len), left_out)?;
    let manifest =
        Manifest { format, signers: signers.clone(), heads, context, seal: None, extras };
    jsonl::write(out, &manifest)?;
    for run in chain.walk(first..end) {
        for linked in run?.iter().filter(|linked| (first..end).contains(&linked.index)) {
            jsonl::write(out, &RawLine::new(linked.index, linked.prev, linked.body, linked.hash))?;
        }
    }
    out.flush()?;
    let lacks_start =
        search::reaches_archive(chain, window.indexes().start, window.times().as_ref())?;
    Ok(Written {
        records: first..signed_len,
        unsigned: left_out,
        lacks_start,
        notes: manifest.notes(),
    })
}

/// The lines of an export.
pub(crate) fn lines(text: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    jsonl::read_long(text, LINE_BYTES_MAX)
}

/// The first line.
#[derive(Serialize, Deserialize)]
struct Manifest {
    format: String,
    #[serde(flatten)]
    signers: Signers,
    heads: Vec<HeadLine>,
    #[serde(flatten)]
    context: Context,
    /// Two nodes' signatures over that. Only running nodes can give them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seal: Option<[HeadLine; 2]>,
    /// Any other fields, which no reader may believe.
    #[serde(flatten, skip_serializing)]
    extras: BTreeMap<String, IgnoredAny>,
}

impl Manifest {
    fn notes(&self) -> Vec<Note> {
        self.context.holes().into_iter().map(|hole| Note::new(&self.signers.cell, hole)).collect()
    }
}

/// From the first record in `window`, or an earlier write that it retries, to the last.
fn extent(chain: &Chain, window: &Window) -> Result<Range<u64>, Error> {
    window.check()?;
    let extent = search::extent(chain, window.indexes(), window.times())?;
    let is_archived = extent.is_none()
        && search::reaches_archive(chain, window.indexes().start, window.times().as_ref())?;
    let archived = is_archived.then(|| chain.gap_at_start());
    let records = extent.ok_or_else(|| {
        // A time in a release or a loss is mostly empty, though writes were made in it.
        let holes = window.times().map_or_else(Vec::new, |times| {
            let is_absent = chain.has_absence(&chain.range(), &times).unwrap_or(false);
            let absent = Vec::from_iter(is_absent.then_some(Gap::Unguarded));
            let open = search::open_at(chain, times.start, &(0..0));
            [absent, open, search::holes_noted(chain, times, &chain.range())].concat()
        });
        let found = HOLES.into_iter().filter(|hole| holes.contains(hole));
        let notes = found.chain(archived).map(|hole| Note::new(chain.cell(), hole));
        let empty = String::from("the range holds no records");
        Error::Refused(notes.fold(empty, |text, note| format!("{text}; note: {note}")))
    })?;
    let held = chain.range().start;
    if records.start == held {
        return Ok(records);
    }
    Ok(search::first_try(chain, records.clone())?.max(held)..records.end)
}

/// Where `records` end, if they go on to the last that tells what became of their writes.
fn with_outcomes(chain: &Chain, records: Range<u64>) -> Result<u64, Error> {
    /// No write waits for its first outcome while so many other records are logged.
    const HORIZON: u64 = 16 * BLOCK_RECORDS;
    let mut end = records.end;
    for run in chain.walk(records.end..records.end + HORIZON) {
        for linked in run?.iter() {
            let is_about_them = match linked.record() {
                Record::Outcomes(mut outcomes) => outcomes.any(|(of, _)| records.contains(&of)),
                Record::Late { of, .. } | Record::MaybeLate { of, .. } => records.contains(&of),
                _ => false,
            };
            end = end.max(if is_about_them { linked.index + 1 } else { 0 });
        }
    }
    Ok(end)
}
