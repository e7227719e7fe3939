//! The two [outlines](Outline) of each segment, by which no question needs to read a whole history.
//!
//! One has the [`Contents`] of each *chapter* of the segment, so that a search can pass over most.
//! The other has the [`Ledger`] at the segment's start and at some chapters' ends. A reader that
//! finds neither reads the records, and gets the same answer later.

mod check;
mod contents;
mod outliner;
mod recall;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

pub(crate) use check::OutlineCheck;
pub(crate) use contents::{Contents, Fates, Writer};
pub use outliner::Outliner;
use qgate_chain::{Hash, Record};
use qgate_history::{BLOCK_RECORDS, FileName, Outline, OutlineEntry, SEGMENT_RECORDS, segment_of};
pub(crate) use recall::recall_at;

use crate::chain::Chain;
use crate::error::Error;
use crate::signers::Signers;
use crate::state::Ledger;

/// The records in each chapter.
pub(crate) const CHAPTER_RECORDS: u64 = 8 * BLOCK_RECORDS;

/// The first index of the chapter that holds record `index`.
pub(crate) const fn chapter_of(index: u64) -> u64 {
    index - index % CHAPTER_RECORDS
}

/// Compares names that are often empty. An empty `String` points at no page, which makes the masked
/// loads of glibc's `memcmp` take about 200 ns.
pub(crate) fn is_same(one: &str, other: &str) -> bool {
    one.len() == other.len() && (one.is_empty() || one == other)
}

impl Chain {
    /// The first index and the contents of each outlined chapter of the segment at `first`.
    pub(crate) fn contents(&self, first: u64) -> Vec<(u64, Contents)> {
        let outline = self.outline(FileName::Contents(first));
        chapters(first, &outline).filter_map(|(start, it)| Some((start, it.value()?))).collect()
    }

    /// The runs that have some of `records`, each with its chapter's contents if those are outlined.
    pub(crate) fn runs_with_contents(
        &self,
        records: Range<u64>,
    ) -> impl Iterator<Item = (u64, Option<Rc<Contents>>)> {
        self.segments(records.clone()).flat_map(move |first| {
            let chapters = self.contents(first).into_iter().map(|(start, it)| (start, Rc::new(it)));
            let chapters = BTreeMap::from_iter(chapters);
            let runs =
                self.runs(records.start.max(first)..records.end.min(first + SEGMENT_RECORDS));
            runs.map(move |run| (run, chapters.get(&chapter_of(run)).cloned()))
        })
    }

    /// Shows `visit` at least those of `records` that are events.
    pub(crate) fn skim_events(
        &self,
        records: Range<u64>,
        mut visit: impl FnMut(u64, &Record<'_>),
    ) -> Result<(), Error> {
        for (run, contents) in self.runs_with_contents(records.clone()) {
            if contents.is_none_or(|it| it.events.has(run)) {
                self.skim(
                    run.max(records.start)..records.end.min(run + BLOCK_RECORDS),
                    &mut visit,
                )?;
            }
        }
        Ok(())
    }

    /// The longest stored ledger of at most `len` records that knows all that this copy holds.
    pub(crate) fn ledger_within(&self, len: u64) -> Ledger {
        let start = self.range().start;
        self.stored_ledger(len, |it| it.known_from <= start).unwrap_or(Ledger::starting_at(start))
    }

    /// The outlines of a sealed segment that are finished and lack nothing, for an archive to keep.
    pub(crate) fn whole_outlines(&self, first: u64) -> Vec<FileName> {
        let names @ [contents, values] = [FileName::Contents(first), FileName::Values(first)];
        let outlined = chapters(first, &self.outline(contents)).count() as u64 * CHAPTER_RECORDS;
        match (outlined == SEGMENT_RECORDS, self.begins_whole(first, &self.outline(values))) {
            (true, true) => names.into(),
            (true, false) => vec![contents],
            (false, _) => Vec::new(),
        }
    }

    /// Whether an outline counts, and has all the values that the records before `first` left.
    pub(crate) fn begins_whole(&self, first: u64, values: &Outline) -> bool {
        let ledger = values.entries().first().and_then(Ledger::from_entry);
        self.accepts(values) && ledger.is_some_and(|it| (it.known_from, it.len) == (0, first))
    }

    /// The longest stored ledger of at most `len` records that `fits`. An archive may have one that
    /// knows more than the node's own.
    fn stored_ledger(&self, len: u64, fits: impl Fn(&Ledger) -> bool) -> Option<Ledger> {
        let numbers = self.range().start / SEGMENT_RECORDS..=len / SEGMENT_RECORDS;
        numbers.rev().map(|number| number * SEGMENT_RECORDS).find_map(|first| {
            self.outlines(FileName::Values(first)).find_map(|outline| {
                let entries = outline.entries().iter().filter(|it| (first..=len).contains(&it.len));
                entries.rev().filter_map(Ledger::from_entry).find(&fits)
            })
        })
    }

    /// The outline of this name, which is empty unless a copy counts.
    fn outline(&self, name: FileName) -> Outline {
        self.outlines(name).next().unwrap_or(Outline::new(name))
    }

    fn outlines(&self, name: FileName) -> impl Iterator<Item = Outline> {
        self.snapshot().outlines(name).filter(|it| self.accepts(it))
    }

    /// Whether an outline is signed, and of this very chain.
    fn accepts(&self, outline: &Outline) -> bool {
        let is_signed = |signers: &Arc<Signers>| {
            outline.signature().is_some_and(|it| signers.signed_outline(it))
        };
        let last = outline.entries().last().filter(|it| it.len <= self.blocks_end());
        last.is_some_and(|last| self.claimed_hash(last.len).is_ok_and(|it| it == last.head))
            && self.outliners.as_ref().is_none_or(is_signed)
    }

    /// What the files give as the hash of the first `len` records, where a whole block ends.
    fn claimed_hash(&self, len: u64) -> Result<Hash, Error> {
        match len {
            0 => Ok(Hash::ZERO),
            _ if len == segment_of(len) && len == self.range().start => {
                Ok(self.snapshot().summary_at(len)?.head())
            }
            _ => Ok(self.block(len - 1)?.head()),
        }
    }
}

/// The entries of a segment's contents, each with the first index of its chapter.
fn chapters(first: u64, outline: &Outline) -> impl Iterator<Item = (u64, &OutlineEntry)> {
    let starts = (first..first + SEGMENT_RECORDS).step_by(CHAPTER_RECORDS as usize);
    starts.zip(outline.entries()).take_while(|(start, it)| it.len == start + CHAPTER_RECORDS)
}
