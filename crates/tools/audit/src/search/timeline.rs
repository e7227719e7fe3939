//! Which revision of the plant each record of a chain comes under.
//!
//! A summary names the last revision and the index of its record, so the summaries at the segments'
//! starts lead from one revision to the one before. Records are read only where they skip a number.

use std::collections::BTreeMap;
use std::ops::Range;

use qgate_chain::{Category, Hash, Record, Summary};
use qgate_config::revision::RevisionId;
use qgate_history::{SEGMENT_RECORDS, segment_of};
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::error::Error;

/// Whose tags a record is read with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InForce {
    /// The reader's own, since the chain has no revision.
    #[default]
    Files,
    /// The last revision before the record.
    Revision(RevisionId),
    /// The chain's first revision, which came after the record.
    Before(RevisionId),
    /// Damage hides that.
    Unknown,
}

/// What is in force from each index on, in some range of a chain.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(BTreeMap<u64, InForce>);

impl Timeline {
    pub(crate) fn of(chain: &Chain, records: Range<u64>) -> Self {
        let held = chain.range();
        let (start, end) = (records.start.max(held.start), records.end.min(held.end));
        if start >= end {
            return Self::default();
        }
        let mut found = Self::by_summaries(chain, start..end)
            .unwrap_or_else(|_| Self::by_records(chain, start..end));
        let earlier = found.0.range(..=start).next_back().map(|(_, &it)| it);
        let first = earlier
            .or(chain.stated_revision)
            .or_else(|| found.first_revision())
            .or_else(|| Self::by_summaries(chain, end..held.end).ok()?.first_revision());
        found.0.insert(start, first.unwrap_or_default());
        Self(found.0.split_off(&start))
    }

    pub(crate) fn at(&self, index: u64) -> InForce {
        self.0.range(..=index).next_back().map_or(InForce::Unknown, |(_, &it)| it)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u64, InForce)> {
        self.0.iter().map(|(&from, &it)| (from, it))
    }

    fn by_summaries(chain: &Chain, records: Range<u64>) -> Result<Self, Error> {
        let (mut found, mut summary) = (Self::default(), chain.last_summary()?);
        let next = records.end.next_multiple_of(SEGMENT_RECORDS);
        if next < summary.len() {
            summary = chain.snapshot().summary_at(next)?;
        }
        found.read(chain, summary.len()..records.end);
        let mut before = u64::MAX;
        while let Some(mark) = summary.revision().filter(|mark| mark.since < before) {
            found.insert(mark.since, mark.number, mark.hash);
            if mark.since <= records.start {
                break;
            }
            before = segment_of(mark.since);
            summary = chain.snapshot().summary_at(before)?;
            if summary.revision().map_or(0, |it| it.number) < mark.number.saturating_sub(1) {
                found.read(chain, before..mark.since.min(records.end));
            }
        }
        found.0.split_off(&records.end);
        Ok(found)
    }

    /// Needs no later segment, which may be damaged or in cold storage.
    fn by_records(chain: &Chain, records: Range<u64>) -> Self {
        let (mut found, first) = (Self::default(), segment_of(records.start));
        match chain
            .snapshot()
            .summary_at(first)
            .map_err(|it| chain.locate(it))
            .as_ref()
            .map(Summary::revision)
        {
            Ok(mark) => mark.into_iter().for_each(|it| found.insert(first, it.number, it.hash)),
            Err(_) => _ = found.0.insert(first, InForce::Unknown),
        }
        found.read(chain, first..records.end);
        found
    }

    fn read(&mut self, chain: &Chain, records: Range<u64>) {
        for first in chain.runs(records) {
            let may_have = chain.may_have(first, |record| matches!(record, Record::Revision(_)));
            let Ok(run) = may_have.and_then(|has| has.then(|| chain.run(first)).transpose()) else {
                self.0.insert(first, InForce::Unknown);
                continue;
            };
            let all = run.iter().flat_map(|run| run.iter());
            for linked in all.filter(|it| Category::of(it.body) == Category::Event) {
                if let Record::Revision(it) = linked.record() {
                    self.insert(linked.index, it.number, it.hash);
                }
            }
        }
    }

    fn insert(&mut self, from: u64, number: u64, Hash(hash): Hash) {
        self.0.insert(from, InForce::Revision(RevisionId { number, hash }));
    }

    fn first_revision(&self) -> Option<InForce> {
        self.0.values().find_map(|it| it.revision()).map(InForce::Before)
    }
}

impl InForce {
    pub(crate) fn revision(self) -> Option<RevisionId> {
        if let Self::Revision(id) | Self::Before(id) = self { Some(id) } else { None }
    }
}
