//! A part of a chain in one text file, with all that a third party needs to check it offline.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::Path;

use qgate_chain::{Hash, Record};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{BLOCK_RECORDS, Flaw, SignedHead};
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::error::{Error, at};
use crate::jsonl;
use crate::log::{RawLine, Window};
use crate::search::{self, Remote};
use crate::signers::{HeadLine, Signers, reach};
use crate::source::Source;
use crate::verify::{self, Report};

/// An export is checked in memory. A larger range is better handed over as an archive.
pub const RECORDS_MAX: u64 = 10_000_000;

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
    if end - wanted.start > RECORDS_MAX {
        let problem = format!("an export holds at most {RECORDS_MAX} records; narrow the range");
        return Err(Error::Refused(problem));
    }
    let heads = heads.iter().map(HeadLine::from).collect();
    let (first, signers) = (wanted.start, signers.clone());
    let mut version = if signers.former.is_empty() { 1 } else { 2 };
    for run in chain.walk(first..end) {
        version = version.max(run?.version());
    }
    let format = FORMATS[usize::from(version) - 1].into();
    jsonl::write(out, &Manifest { format, signers, first, heads })?;
    for run in chain.walk(first..end) {
        for linked in run?.iter().filter(|linked| (first..end).contains(&linked.index)) {
            jsonl::write(out, &RawLine::new(linked.index, linked.prev, linked.body, linked.hash))?;
        }
    }
    out.flush()?;
    Ok(Written { records: first..signed_len, unsigned: wanted.end.saturating_sub(signed_len) })
}

/// Has one of the cell's nodes make the export, and checks it against the plant's keys as it goes
/// to `out`. Once some of it has, no other node is asked.
pub fn fetch(
    remote: &Remote,
    plant: &Plant,
    cell: &str,
    window: &Window,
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
                let source = Source::of_export(&Path::new(&place).into(), Tee(answer, &mut *out))?;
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

/// Writes out whatever is read through it.
struct Tee<R, W>(R, W);

impl<R: Read, W: Write> Read for Tee<R, W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.0.read(buffer)?;
        self.1.write_all(&buffer[..len]).map(|()| len)
    }
}

/// An export that has been read. Its links are checked, but not its signatures.
pub(crate) struct Export {
    pub(crate) signers: Signers,
    pub(crate) heads: Vec<SignedHead>,
    /// All its records.
    pub(crate) chain: Chain,
    /// Without the last ones, which only one node vouches for and which only lead to its head.
    pub(crate) shown: Chain,
}

/// Format 2 may have records of format 2, and signatures of former nodes.
const FORMATS: [&str; 3] = ["qgate export 1", "qgate export 2", "qgate export 3"];

/// The first line.
#[derive(Serialize, Deserialize)]
struct Manifest {
    format: String,
    #[serde(flatten)]
    signers: Signers,
    first: u64,
    heads: Vec<HeadLine>,
}

impl Export {
    pub(crate) fn read(place: &str, text: impl Read) -> Result<Self, Error> {
        let (place, mut lines) = (place.to_owned(), jsonl::read(text));
        let first_line = lines.next().transpose().map_err(at(&place))?.unwrap_or_default();
        let manifest = serde_json::from_slice::<Manifest>(&first_line).ok();
        let manifest = manifest.filter(|m| FORMATS.contains(&&*m.format) && m.first < 1 << 62);
        let Manifest { signers, first, heads, .. } =
            manifest.ok_or(Error::NoChains(place.clone()))?;

        let start = |prev| Chain::starting_at(&signers.cell, place.clone(), first, prev);
        let heads: Vec<SignedHead> = heads.into_iter().map(Into::into).collect();
        let signed_len = reach(heads.iter().map(|head| head.len));
        let (mut chain, mut head, mut shown) = (start(Hash::ZERO), None, None);
        for (count, line) in (1..).zip(lines) {
            if count > RECORDS_MAX {
                return Err(Error::Refused(format!("{place} has over {RECORDS_MAX} records")));
            }
            let Ok(raw) = serde_json::from_slice::<RawLine>(&line.map_err(at(&place))?) else {
                chain.spoil(Flaw::Corrupt("line"));
                break;
            };
            match head.replace(raw.hash) {
                None => chain = start(Hash(raw.prev.0)),
                Some(head) if head != raw.prev => chain.spoil(Flaw::Unlinked),
                Some(_) => {}
            }
            if Record::decode(&raw.body).is_ok_and(|record| record.kind() != raw.kind) {
                chain.spoil(Flaw::Changed);
            }
            chain.push(raw.index, &raw.body, Hash(raw.hash.0));
            if chain.range().end == signed_len {
                shown.get_or_insert_with(|| chain.clone());
            }
        }
        heads.iter().for_each(|head| chain.add_head(head.clone()));
        let shown = shown.unwrap_or_else(|| {
            let mut cut = chain.clone();
            cut.spoil(Flaw::Missing);
            cut
        });
        Ok(Self { signers, heads, chain, shown })
    }
}

/// From the first record in `window` to the last.
fn extent(chain: &Chain, window: &Window) -> Result<Range<u64>, Error> {
    window.check()?;
    let extent = search::extent(chain, window.indexes(), window.times())?;
    extent.ok_or_else(|| Error::Refused("the range holds no records".into()))
}

/// Where `records` end, if they go on until their last writes have an outcome.
fn with_outcomes(chain: &Chain, records: Range<u64>) -> Result<u64, Error> {
    /// No write waits for its first outcome while so many other records are logged.
    const HORIZON: u64 = 16 * BLOCK_RECORDS;
    let (mut open, mut end) = (BTreeSet::new(), records.end);
    let from = records.start.max(records.end.saturating_sub(HORIZON));
    for run in chain.walk(from..records.end + HORIZON) {
        for linked in run?.iter() {
            match linked.record() {
                Record::Write(_) if records.contains(&linked.index) => {
                    _ = open.insert(linked.index)
                }
                Record::Outcomes(outcomes) => {
                    for _ in outcomes.filter(|(index, _)| open.remove(index)) {
                        end = end.max(linked.index + 1);
                    }
                }
                _ => {}
            }
            if linked.index >= records.end && open.is_empty() {
                return Ok(end);
            }
        }
    }
    Ok(end)
}
