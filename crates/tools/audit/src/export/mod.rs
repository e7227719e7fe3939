//! A part of a chain in one text file, with all that a third party needs to check it offline.

mod read;

use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::Path;

use qgate_chain::Record;
use qgate_config::{Plant, PublicKeys};
use qgate_history::BLOCK_RECORDS;
use serde::{Deserialize, Serialize};

pub(crate) use self::read::Export;
use crate::chain::Chain;
use crate::error::Error;
use crate::jsonl;
use crate::log::{RawLine, Window};
use crate::search::{self, Budget, Remote, ValuesBefore};
use crate::signers::{HeadLine, Signers};
use crate::source::Source;
use crate::tags::{ListedTag, Tags};
use crate::verify::{self, Report};

/// Every format that can be read. The last is written.
const FORMATS: [&str; 3] = ["qgate export 1", "qgate export 2", "qgate export 3"];
/// The first line has all of a cell's tags.
const LINE_BYTES_MAX: u64 = 256 << 20;

/// What [`write()`] wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    /// The signed records, which go on past the window to its outcomes and the next heads.
    pub records: Range<u64>,
    /// How many of the window's records were left out because two nodes haven't signed them yet.
    pub unsigned: u64,
}

/// Exports the records from the first in `window` to the last.
pub fn write(
    chain: &Chain,
    window: &Window,
    signers: &Signers,
    tags: &Tags,
    out: &mut dyn Write,
) -> Result<Written, Error> {
    write_within(Budget::default(), chain, window, signers, tags, out)
}

/// The same, with only so much memory for earlier values.
pub(crate) fn write_within(
    budget: Budget,
    chain: &Chain,
    window: &Window,
    signers: &Signers,
    tags: &Tags,
    out: &mut dyn Write,
) -> Result<Written, Error> {
    let wanted = extent(chain, window)?;
    let heads = signers.prove(chain, with_outcomes(chain, wanted.clone())?)?;
    let (signed_len, end) = match &heads[..] {
        [shorter, longer] if shorter.len > wanted.start => (shorter.len, longer.len),
        _ => {
            return Err(Error::Refused("two nodes haven't signed any of those records yet".into()));
        }
    };
    let heads = heads.iter().map(HeadLine::from).collect();
    let (first, signers, tags) = (wanted.start, signers.clone(), tags.listed_for(chain.cell()));
    let format = FORMATS[FORMATS.len() - 1].into();
    let mut before = ValuesBefore::new(chain, first, budget)?;
    jsonl::write(out, &Manifest { format, signers, first, heads, tags })?;
    for run in chain.walk(first..end) {
        for linked in run?.iter().filter(|linked| (first..end).contains(&linked.index)) {
            let mut line = RawLine::new(linked.index, linked.prev, linked.body, linked.hash);
            if let Record::Write(write) = linked.record() {
                line.earlier_values = before.of(&write, || Ok(out.flush()?))?;
            }
            jsonl::write(out, &line)?;
        }
    }
    out.flush()?;
    Ok(Written { records: first..signed_len, unsigned: wanted.end.saturating_sub(signed_len) })
}

/// Has one of the cell's nodes make the export, adds `tags`, and checks it against the plant's keys
/// as it goes to `out`. Once some of it has, no other node is asked.
pub fn fetch(
    remote: &Remote,
    plant: &Plant,
    cell: &str,
    window: &Window,
    tags: &Tags,
    out: &mut dyn Write,
) -> Result<Report, Error> {
    window.check()?;
    let keys = PublicKeys::load(plant)?;
    let fields =
        [serde_urlencoded::to_string([("cell", cell)]), serde_urlencoded::to_string(window)];
    let query = fields.map(|fields| fields.expect("every field is text or a number")).join("&");
    let mut failures = Vec::new();
    for replica in remote.replicas(&[cell]).into_values().flatten() {
        match remote.nodes().ask(&replica.node, "export", &query) {
            Ok(answer) => {
                let place = format!("the export from {}", replica.node);
                let copied = lines(answer).enumerate().map(|(number, line)| {
                    let line = if number == 0 { with_tags(&line?, tags)? } else { line? };
                    out.write_all(&line).map(|()| line)
                });
                let source = Source::of_export(&Path::new(&place).into(), copied)?;
                out.flush()?;
                source.check_plant(&keys)?;
                source.named_cell(cell)?;
                return verify::check_export(&source, Signers::of(plant, &keys, cell));
            }
            Err(why) => failures.push(format!("{}: {why}", replica.node)),
        }
    }
    Err(Error::Unanswered { cells: vec![cell.to_owned()], failures })
}

/// The lines of an export.
pub(crate) fn lines(text: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    jsonl::read_long(text, LINE_BYTES_MAX)
}

fn with_tags(first_line: &[u8], tags: &Tags) -> io::Result<Vec<u8>> {
    let (mut manifest, mut line) = (serde_json::from_slice::<Manifest>(first_line)?, Vec::new());
    manifest.tags = tags.listed_for(&manifest.signers.cell);
    jsonl::write(&mut line, &manifest).map(|()| line)
}

/// The first line.
#[derive(Serialize, Deserialize)]
struct Manifest {
    format: String,
    #[serde(flatten)]
    signers: Signers,
    first: u64,
    heads: Vec<HeadLine>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    tags: Vec<ListedTag>,
}

/// From the first record in `window` to the last.
fn extent(chain: &Chain, window: &Window) -> Result<Range<u64>, Error> {
    window.check()?;
    let extent = search::extent(chain, window.indexes(), window.times())?;
    extent.ok_or_else(|| Error::Refused("the range holds no records".into()))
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
                Record::Late { of, .. } => records.contains(&of),
                _ => false,
            };
            end = end.max(if is_about_them { linked.index + 1 } else { 0 });
        }
    }
    Ok(end)
}
