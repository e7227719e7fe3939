//! What some records hold, in a form that may claim too much but never too little.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::{BitOrAssign, Range};

use foldhash::HashMap;
use qgate_chain::{DropReason, Origin, Outcome, Record, Topic, WallTime, Write, WriteVersion};
use qgate_history::{BLOCK_RECORDS, block_of};
use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};

use super::{CHAPTER_RECORDS, is_same};
use crate::chain::Chain;
use crate::error::Error;
use crate::search::ends_old_values;

/// Beyond this many ranges of one writer's addresses in one table, the closest are joined.
const RANGES_MAX: usize = 64;

/// Who wrote where in some records, and what else those say.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    writers: Vec<Writer>,
    /// The outcomes that they give to the writes of each block, which may lie before them.
    pub(crate) fates: BTreeMap<u64, Fates>,
    /// The writes that they put in doubt.
    pub(crate) doubts: BTreeSet<u64>,
    /// The block that settles each of those, and each other write that has waited for two or more.
    pub(crate) amended: BTreeMap<u64, u64>,
    /// The blocks with a record that is neither a write nor a list of outcomes.
    pub(crate) events: Blocks,
    /// Those with one that ends all old values, or tells of writes that the chain lacks.
    pub(crate) breaks: Blocks,
    /// Those with one about a passed connection.
    pub(crate) passages: Blocks,
    /// The lots that remarks name.
    pub(crate) lots: BTreeSet<String>,
    /// The earliest time at which a value that a poll showed may have changed.
    pub(crate) observed_since: Option<WallTime>,
}

/// The writes of one host to one unit.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Writer {
    controller: String,
    unit: u8,
    host: IpAddr,
    station_name: String,
    is_denied: bool,
    blocks: Blocks,
    /// Some write's function doesn't say which addresses it touches.
    pub(crate) has_unknown_effect: bool,
    /// For each table, what the others touch, in order and apart.
    ranges: [Vec<Touched>; 4],
}

/// A first and a last address, and the blocks in which any from one to the other is touched.
type Touched = (u16, u16, Blocks);

/// A set of outcomes, in which each reason for a drop counts as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fates(u64);

/// Some of a chapter's blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Blocks(u8);

const _: () = assert!(CHAPTER_RECORDS == u8::BITS as u64 * BLOCK_RECORDS);

/// Gathers the contents of records that lie in one chapter.
#[derive(Default)]
pub(super) struct ContentsBuilder {
    contents: Contents,
    /// The numbers of the writers that have each host and unit.
    places: HashMap<(IpAddr, u8), Vec<usize>>,
}

impl Contents {
    /// `records` lie in one chapter.
    pub(crate) fn of(chain: &Chain, records: Range<u64>) -> Result<Self, Error> {
        let mut builder = ContentsBuilder::default();
        chain.skim(records, |index, record| builder.add(index, record))?;
        Ok(builder.finish())
    }

    /// The writers of the block that holds record `index`, with all that they wrote in the chapter.
    pub(crate) fn writers_in(&self, index: u64) -> impl Iterator<Item = &Writer> {
        self.writers.iter().filter(move |writer| writer.blocks.has(index))
    }
}

impl ContentsBuilder {
    pub(super) fn add(&mut self, index: u64, record: &Record<'_>) {
        let contents = &mut self.contents;
        match *record {
            Record::Write(ref write) => return self.writer_of(write).add(index, write.pdu),
            Record::Outcomes(outcomes) => {
                for (write, outcome) in outcomes {
                    let fates = match contents.fates.last_entry() {
                        Some(last) if *last.key() == block_of(write) => last.into_mut(),
                        _ => contents.fates.entry(block_of(write)).or_default(),
                    };
                    *fates |= Fates::of(&outcome);
                    if !outcome.is_final() {
                        contents.doubts.insert(write);
                    } else if contents.doubts.contains(&write)
                        || block_of(write) + BLOCK_RECORDS < block_of(index)
                    {
                        contents.amended.entry(write).or_insert(block_of(index));
                    }
                }
                return;
            }
            Record::Renewed(_) => return contents.passages.add(index),
            Record::Opened(_) | Record::Closed(_) => contents.passages.add(index),
            Record::Remark(remark) if !remark.lot.is_empty() => {
                contents.lots.insert(remark.lot.to_owned());
            }
            Record::Observed(seen) => {
                let since = contents.observed_since.get_or_insert(seen.since);
                *since = seen.since.min(*since);
            }
            _ => {}
        }
        contents.events.add(index);
        let stands_for_writes =
            matches!(record, Record::Refused { .. } | Record::Note { topic: Topic::TakenOver, .. });
        if ends_old_values(record) || stands_for_writes {
            contents.breaks.add(index);
        }
    }

    pub(super) fn finish(mut self) -> Contents {
        self.contents.writers.iter_mut().flat_map(|it| &mut it.ranges).for_each(coarsen);
        self.contents
    }

    fn writer_of(&mut self, write: &Write<'_>) -> &mut Writer {
        let writers = &mut self.contents.writers;
        let alike = self.places.entry((write.station.ip(), write.unit)).or_default();
        let place =
            alike.iter().copied().find(|&it| writers[it].is_like(write)).unwrap_or_else(|| {
                alike.push(writers.len());
                writers.push(Writer::of(write));
                writers.len() - 1
            });
        &mut writers[place]
    }
}

impl Blocks {
    /// Whether the one that holds record `index` is among them.
    pub(crate) fn has(self, index: u64) -> bool {
        self.0 & Self::bit(index) != 0
    }

    fn add(&mut self, index: u64) {
        self.0 |= Self::bit(index);
    }

    fn bit(index: u64) -> u8 {
        1 << (index % CHAPTER_RECORDS / BLOCK_RECORDS)
    }
}

impl Writer {
    /// A write that is like its own in all that a filter asks about, but for its PDU.
    pub(crate) fn sample(&self, port: u16) -> Write<'_> {
        Write {
            origin: Origin { incarnation: 0, sequence: 0 },
            time: WallTime(0),
            version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: self.is_denied },
            session: None,
            station: (self.host, port).into(),
            station_name: &self.station_name,
            controller: &self.controller,
            unit: self.unit,
            transaction: 0,
            pdu: &[0],
        }
    }

    /// The addresses that its writes may set or read in the block that holds record `index`.
    pub(crate) fn spans_in(&self, index: u64) -> impl Iterator<Item = Span> {
        let tables = Table::ALL.into_iter().zip(&self.ranges);
        tables.flat_map(move |(table, all)| {
            let here = all.iter().filter(move |it| it.2.has(index));
            here.map(move |&(start, last, _)| Span { table, start, last })
        })
    }

    fn of(write: &Write<'_>) -> Self {
        let (unit, host, is_denied) = (write.unit, write.station.ip(), write.version.is_denied());
        let [controller, station_name] = [write.controller, write.station_name].map(String::from);
        let (blocks, has_unknown_effect, ranges) = Default::default();
        Self { controller, unit, host, station_name, is_denied, blocks, has_unknown_effect, ranges }
    }

    /// Whether a write of its host to its unit is one of its own.
    fn is_like(&self, write: &Write<'_>) -> bool {
        self.controller == write.controller
            && is_same(&self.station_name, write.station_name)
            && self.is_denied == write.version.is_denied()
    }

    fn add(&mut self, index: u64, pdu: &[u8]) {
        self.blocks.add(index);
        let changed = Span::changed_by(pdu);
        self.has_unknown_effect |= changed.is_none();
        for Span { table, start, last } in changed.into_iter().chain(Span::read_after_write(pdu)) {
            let ranges = &mut self.ranges[table as usize];
            // Neighbours stay apart, since one may be written far less often than the other.
            let from = ranges.partition_point(|it| it.1 < start);
            if ranges.get(from).is_none_or(|it| start < it.0 || it.1 < last) {
                let overlapping = from..ranges.partition_point(|it| it.0 <= last);
                let all = ranges.drain(overlapping).fold((start, last, Blocks::default()), joined);
                ranges.insert(from, all);
            }
            ranges[from].2.add(index);
        }
    }
}

fn joined(one: Touched, other: Touched) -> Touched {
    (one.0.min(other.0), one.1.max(other.1), Blocks(one.2.0 | other.2.0))
}

/// Closes the narrowest gaps between `ranges`, until few enough are left.
fn coarsen(ranges: &mut Vec<Touched>) {
    let mut gaps = Vec::from_iter(ranges.windows(2).map(|pair| pair[1].0 - pair[0].1));
    gaps.sort_unstable();
    let Some(&closed) = gaps.iter().nth_back(RANGES_MAX - 1) else { return };
    ranges.dedup_by(|next, range| {
        let is_close = next.0 - range.1 <= closed;
        *range = if is_close { joined(*range, *next) } else { *range };
        is_close
    });
}

impl Fates {
    pub(crate) const FORWARDED: Self = Self(1);
    pub(crate) const IN_DOUBT: Self = Self(2);
    pub(crate) const DROPPED: Self = Self(!3);

    pub(crate) fn dropped_as(reason: DropReason) -> Self {
        Self(4 << reason as u8)
    }

    pub(crate) fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    fn of(outcome: &Outcome<&[u8]>) -> Self {
        match *outcome {
            Outcome::Forwarded { .. } => Self::FORWARDED,
            Outcome::InDoubt => Self::IN_DOUBT,
            Outcome::Dropped(reason) => Self::dropped_as(reason),
        }
    }
}

impl BitOrAssign for Fates {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}
