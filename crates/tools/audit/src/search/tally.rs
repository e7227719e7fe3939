//! Counts a chain's writes by time, for the console's totals and plots.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};

use qgate_chain::{Category, Outcome, Record, WallTime};
use qgate_history::Linked;
use serde::{Deserialize, Serialize};

use super::outcomes::Resolved;
use super::request::Request;

/// A [`Tally`] for each sample that had writes. Sample `n` begins `n` sample lengths after 1970.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tallies(pub BTreeMap<i64, Tally>);

/// What became of the writes that arrived in some time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Those that reached their controller.
    pub forwarded: u64,
    /// Those that never left, whether they were logged or only counted.
    pub dropped: u64,
    /// Those of which nothing can tell.
    pub in_doubt: u64,
    /// Those that have no outcome yet.
    pending: u64,
    /// The longest wait, in microseconds.
    wait_max_us: u32,
    /// How many waited for each time, which is rounded up to [`WAIT_BITS`] significant bits.
    waits: BTreeMap<u64, u64>,
    /// The same for each controller, if the waits were asked for. Writes that were only counted have none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub controllers: BTreeMap<String, Tally>,
}

const WAIT_BITS: u32 = 4;

impl Tallies {
    /// How long a sample is, in microseconds.
    pub const SAMPLE_US: i64 = 2_000_000;

    /// The sample that `time` falls in.
    pub fn sample_of(time: WallTime) -> i64 {
        time.0.div_euclid(Self::SAMPLE_US)
    }

    /// The sum of some samples.
    pub fn total(&self, samples: Range<i64>) -> Tally {
        let mut total = Tally::default();
        self.0.range(samples).for_each(|(_, tally)| total += tally);
        total
    }

    /// A copy of some samples.
    pub(super) fn within(&self, samples: Range<i64>) -> Self {
        Self(self.0.range(samples).map(|(&sample, tally)| (sample, tally.clone())).collect())
    }

    /// Whether the outcome of any of the writes may still change.
    pub(super) fn has_open_writes(&self) -> bool {
        self.0.values().any(|tally| tally.pending + tally.in_doubt > 0)
    }

    /// Whether the `query` of a node's `search` route asks for tallies, and so for no record.
    pub fn are_asked_by(query: &str) -> bool {
        Request::from_url_query(query)
            .is_ok_and(|it| matches!(it.kinds, super::Kinds::Tallies { .. }))
    }

    /// Counts those of `records` that lie in `run`. The first open write begins a second part.
    /// Each part comes with the index at which it ends.
    pub(super) fn of(
        run: &Resolved,
        records: &Range<u64>,
        request: &Request,
        waits: bool,
    ) -> Vec<(u64, Self)> {
        let (mut parts, mut tallies) = (Vec::new(), Self::default());
        let Some(times) = &request.times else { return parts };
        let is_wanted = |linked: &Linked<'_>| {
            records.contains(&linked.index) && Category::of(linked.body) != Category::Outcomes
        };
        for linked in run.run.iter().filter(is_wanted) {
            match linked.record() {
                Record::Write(write) if times.contains(&write.time) => {
                    let outcome = run.of(linked.index).outcome.as_ref();
                    if parts.is_empty() && !outcome.is_some_and(Outcome::is_final) {
                        parts.push((linked.index, std::mem::take(&mut tallies)));
                    }
                    let tally = tallies.0.entry(Self::sample_of(write.time)).or_default();
                    tally.add(outcome, waits);
                    if waits {
                        let name = write.controller.to_owned();
                        tally.controllers.entry(name).or_default().add(outcome, true);
                    }
                }
                Record::Refused { time, until, count, .. } => {
                    tallies.spread(count, time, until, times)
                }
                _ => {}
            }
        }
        parts.push((run.run.range().end.min(records.end), tallies));
        parts
    }

    /// Shares a count out evenly among its samples, and keeps the shares of those in `times`.
    fn spread(&mut self, count: u64, from: WallTime, until: WallTime, times: &Range<WallTime>) {
        let (first, last) = (Self::sample_of(from.min(until)), Self::sample_of(from.max(until)));
        let before = |sample: i64| {
            (i128::from(count) * i128::from(sample - first) / i128::from(last + 1 - first)) as u64
        };
        let wanted = Self::sample_of(times.start)..Self::sample_of(times.end);
        for sample in first.max(wanted.start)..wanted.end.min(last + 1) {
            self.0.entry(sample).or_default().dropped += before(sample + 1) - before(sample);
        }
    }
}

impl Tally {
    /// A quantile of the waits in microseconds, which is up to an eighth too high.
    pub fn wait_us(&self, quantile: f64) -> Option<u64> {
        let rank = (quantile * self.waits.values().sum::<u64>() as f64).ceil() as u64;
        let mut seen = 0;
        let (wait, _) = self.waits.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        })?;
        Some((*wait).min(self.wait_max_us.into()))
    }

    fn add(&mut self, outcome: Option<&Outcome>, with_wait: bool) {
        match outcome {
            Some(Outcome::Forwarded { waited_us, .. }) => {
                self.forwarded += 1;
                if with_wait {
                    let step =
                        1 << (u32::BITS - waited_us.leading_zeros()).saturating_sub(WAIT_BITS);
                    *self.waits.entry(u64::from(*waited_us).next_multiple_of(step)).or_default() +=
                        1;
                    self.wait_max_us = self.wait_max_us.max(*waited_us);
                }
            }
            Some(Outcome::Dropped(_)) => self.dropped += 1,
            Some(Outcome::InDoubt) => self.in_doubt += 1,
            None => self.pending += 1,
        }
    }
}

impl AddAssign<&Self> for Tally {
    fn add_assign(&mut self, other: &Self) {
        self.forwarded += other.forwarded;
        self.dropped += other.dropped;
        self.in_doubt += other.in_doubt;
        self.pending += other.pending;
        self.wait_max_us = self.wait_max_us.max(other.wait_max_us);
        for (&wait, count) in &other.waits {
            *self.waits.entry(wait).or_default() += count;
        }
        for (name, tally) in &other.controllers {
            *self.controllers.entry(name.clone()).or_default() += tally;
        }
    }
}

impl AddAssign<&Self> for Tallies {
    fn add_assign(&mut self, other: &Self) {
        for (&sample, tally) in &other.0 {
            *self.0.entry(sample).or_default() += tally;
        }
    }
}
