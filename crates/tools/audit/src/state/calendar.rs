//! Where a time lies in a chain.
//!
//! Controllers receive writes in chain order, but the records' times come from three clocks, which
//! may differ or step. So a time lies in a stretch of the chain, which is usually empty.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use qgate_chain::{
    Outcome, Record, SKEW_US, Topic, WallTime, dispute_in, dispute_notes_on, step_in,
};
use qgate_history::{BLOCK_RECORDS, Records, Scope};

use super::ledger::Ledger;
use crate::chain::Chain;
use crate::error::Error;
use crate::search::{Resolved, Resolver, ends_old_values};

/// A clock that once showed 1970 or 2099 must not put every other time in doubt. So only the records
/// within the first of these spans that has any say where a time lies.
const NEAR: [Duration; 3] =
    [Duration::from_hours(24), Duration::from_hours(24 * 32), Duration::MAX];

/// A chain, with the scopes of all its runs.
pub(crate) struct Calendar {
    resolver: Resolver,
    pub(crate) scopes: Vec<(u64, Scope)>,
}

impl Calendar {
    pub(crate) fn of(chain: &Chain) -> Result<Self, Error> {
        Self::from_index(chain, 0)
    }

    /// One that can speak only of the chain's end.
    pub(crate) fn of_last_segments(chain: &Chain) -> Result<Self, Error> {
        Self::from_index(chain, chain.range().end.saturating_sub(BLOCK_RECORDS))
    }

    fn from_index(chain: &Chain, start: u64) -> Result<Self, Error> {
        const RUNS_KEPT: usize = 8;
        let (mut resolver, mut scopes) = (Resolver::new(chain.clone(), RUNS_KEPT), Vec::new());
        for first in chain.segments(start..u64::MAX) {
            scopes.extend(chain.scopes(first)?);
        }
        scopes.iter().for_each(|(run, scope)| resolver.note(*run, scope));
        Ok(Self { resolver, scopes })
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.resolver.chain
    }

    /// All that changes a value came by `time` if it lies before this range, and later if after it.
    pub(crate) fn place_of(&self, time: WallTime) -> Result<Range<u64>, Error> {
        let end = self.chain().range().end;
        let shifted = |micros: i64| WallTime(time.0.saturating_add(micros));
        for span in NEAR.map(|span| i64::try_from(span.as_micros()).unwrap_or(i64::MAX)) {
            let after = self.first_in(0, shifted(1)..=shifted(span), is_change)?;
            match (self.last_mark_in(shifted(-span)..=time)?, after) {
                (None, None) => {}
                (None, Some(after)) => return Ok(after..after),
                (Some(last), _) => {
                    let next = self.first_in(last, shifted(1)..=WallTime(i64::MAX), is_change)?;
                    let until = after.or(next).unwrap_or(end);
                    let misdated =
                        self.first_in(last + 1, WallTime(i64::MIN)..=shifted(-span), is_write)?;
                    let slow = self.first_slow_write(shifted(-span)..=time)?;
                    let start = [next, misdated, slow].into_iter().flatten().fold(until, u64::min);
                    return Ok(start..if until > last { until } else { next.unwrap_or(end) });
                }
            }
        }
        Ok(end..end)
    }

    /// The same for a true time, which a clock may have shown earlier or later if it was set right
    /// within a day, or if no third clock decided between two.
    pub(crate) fn widest_place_of(&self, time: WallTime) -> Result<Range<u64>, Error> {
        let shifted = |micros: i64| WallTime(time.0.saturating_add(micros));
        let (day, mut steps) = (NEAR[0].as_micros() as i64, Vec::new());
        let near = shifted(-day)..=shifted(day);
        let (disputed, mut apart) = (dispute_notes_on(time, time), None);
        let [first, last] =
            [self.runs_in(&near).next(), self.runs_in(&near).next_back()].map(|it| it.unwrap_or(0));
        self.chain().skim_events(first..last + BLOCK_RECORDS, |index, record| {
            if let Record::Note { topic: Topic::ClockStep, text, time, .. } = *record {
                apart =
                    apart.max(dispute_in(text).filter(|&it| it < day && disputed.contains(&time)));
                steps.extend(
                    step_in(text)
                        .filter(|it| (SKEW_US..day).contains(&it.abs()))
                        .map(|it| (index, it, time)),
                );
            }
        })?;
        let mut widest = self.place_of(time)?;
        for other in apart.into_iter().flat_map(|it| [-it, it]) {
            let other = self.place_of(shifted(other))?;
            widest = widest.start.min(other.start)..widest.end.max(other.end);
        }
        for (number, &(index, step, until)) in steps.iter().enumerate() {
            let undoes = |it: &&(u64, i64, WallTime)| it.1.signum() != step.signum();
            // The first of two opposite steps is the one that made the clock wrong.
            let (wrong_from, since) = match steps[..number].iter().rfind(undoes) {
                None if steps[number..].iter().any(|it| undoes(&it)) => continue,
                earlier => earlier.map_or((0, until.0.saturating_sub(step.abs())), |it| {
                    (it.0, it.2.0.saturating_sub(it.1))
                }),
            };
            let other = self.place_of(shifted(-step))?;
            if wrong_from < other.end && other.start <= index || (since..=until.0).contains(&time.0)
            {
                widest = widest.start.min(other.start.max(wrong_from))
                    ..widest.end.max(other.end.min(index));
            }
        }
        Ok(widest)
    }

    /// The fold of the first `len` records, each of whose links since the last outline is checked.
    pub(crate) fn ledger_before(&self, len: u64) -> Result<Ledger, Error> {
        Ledger::before(self.chain(), len, None)
    }

    /// Gives a ledger all that the later records say of its writes.
    pub(crate) fn concluded(&self, mut ledger: Ledger) -> Result<Ledger, Error> {
        let len = ledger.len;
        let last = self.scopes.iter().rfind(|it| it.1.settles_from < len).map(|it| it.0);
        for (run, scope) in self.scopes.iter().filter(|it| Some(it.0) <= last) {
            // A term may begin in any run before a write's first outcome.
            if run + BLOCK_RECORDS > len && (scope.settles_from < len || ledger.has_pending()) {
                let run = self.chain().run(*run)?;
                let later = run.iter().filter(|it| it.index >= len);
                later.for_each(|it| ledger.learn(it.index, &it.record()));
            }
        }
        ledger.finish();
        ledger.charge(self.chain().budget)?;
        Ok(ledger)
    }

    /// The run that holds record `index`, and what became of its writes.
    pub(crate) fn resolved(&self, index: u64) -> Result<(Arc<Records>, Resolved), Error> {
        let run = self.chain().run(index)?;
        Ok((Arc::clone(&run), self.resolver.resolve(run)?))
    }

    /// Makes room for a reader that has gone back to earlier runs.
    pub(crate) fn forget_runs(&self) {
        self.resolver.forget_runs();
    }

    /// The last time that a record before index `len` has.
    pub(crate) fn time_before(&self, len: u64) -> Result<WallTime, Error> {
        for &(run, _) in self.scopes.iter().rev().filter(|(run, _)| *run < len) {
            let run = self.chain().run(run)?;
            let earlier = run.iter().take_while(|linked| linked.index < len);
            if let Some(time) = earlier.filter_map(|linked| linked.record().time()).last() {
                return Ok(time);
            }
        }
        Ok(self.scopes.first().map_or(WallTime::default(), |(_, scope)| scope.earliest))
    }

    /// A time by which the copy had all that was logged. Its last record may have been logged late.
    pub(crate) fn last_time(&self) -> Result<WallTime, Error> {
        self.time_reached(self.chain().range().end)
    }

    /// The same for its first `len` records.
    pub(crate) fn time_reached(&self, len: u64) -> Result<WallTime, Error> {
        let (mut mark, mut latest) = (None, None);
        let mut runs = self.scopes.iter().rev().filter(|it| it.0 < len);
        while let (None, Some(&(run, _))) = (mark, runs.next()) {
            mark =
                self.undropped(run, |it| mark_of(it).is_some())?.into_iter().rfind(|&it| it < len);
        }
        self.chain()
            .skim(mark.unwrap_or(0)..len, |_, record| latest = latest.max(record.time()))?;
        Ok(latest.unwrap_or_default())
    }

    /// How many records had surely been logged by `time`.
    pub(super) fn len_by(&self, time: WallTime) -> Result<u64, Error> {
        let mark = self.last_mark_in(WallTime(i64::MIN)..=time)?;
        Ok(mark.map_or(self.chain().range().start, |it| it + 1))
    }

    /// The time of the first write of these `times` to a controller that wasn't dropped.
    pub(crate) fn first_sent_to(
        &self,
        controller: &str,
        times: RangeInclusive<WallTime>,
    ) -> Result<Option<WallTime>, Error> {
        let is_to =
            |it: &Record<'_>| matches!(it, Record::Write(it) if it.controller == controller);
        self.first_in(0, times, is_to)?.map(|index| self.time_before(index + 1)).transpose()
    }

    /// The time of the first record from `index` on that is dated after `time`.
    pub(crate) fn first_time_after(
        &self,
        index: u64,
        time: WallTime,
    ) -> Result<Option<WallTime>, Error> {
        let later = WallTime(time.0.saturating_add(1))..=WallTime(i64::MAX);
        self.first_in(index, later, |_| true)?.map(|index| self.time_before(index + 1)).transpose()
    }

    /// Whether a node noted a step of its clock among `records`.
    pub(crate) fn has_step_in(&self, records: Range<u64>) -> Result<bool, Error> {
        let mut has_one = false;
        self.chain().skim_events(records, |_, record| has_one |= is_step(record))?;
        Ok(has_one)
    }

    /// The time of the first record that has one.
    pub(crate) fn first_time(&self) -> Result<Option<WallTime>, Error> {
        let Some(&(first, _)) = self.scopes.first() else { return Ok(None) };
        Ok(self.chain().run(first)?.iter().find_map(|linked| linked.record().time()))
    }

    /// The index and time of the last write before index `len` that wasn't dropped.
    pub(crate) fn last_sent_before(&self, len: u64) -> Result<Option<(u64, WallTime)>, Error> {
        for &(run, _) in self.scopes.iter().rev().filter(|(run, _)| *run < len) {
            self.forget_runs();
            if let Some(&index) = self.undropped(run, is_write)?.iter().rfind(|&&it| it < len) {
                return Ok(Some((index, self.time_before(index + 1)?)));
            }
        }
        Ok(None)
    }

    /// A write that is dated long before an earlier record came through a slow clock, or after a
    /// fast one. This is the first such after the latest record of `times`, so it may be of any later time.
    fn first_slow_write(&self, times: RangeInclusive<WallTime>) -> Result<Option<u64>, Error> {
        let mut runs =
            Vec::from_iter(self.scopes.iter().filter(|it| it.1.earliest <= *times.end()));
        runs.sort_by_key(|it| Reverse((it.1.latest.min(*times.end()), it.0)));
        let mut peak = None;
        for (run, scope) in runs {
            if scope.latest < *times.start() || peak.is_some_and(|(time, _)| scope.latest <= time) {
                break;
            }
            let (run, resolved) = self.resolved(*run)?;
            let kept = run
                .iter()
                .filter(|it| !matches!(resolved.of(it.index).outcome, Some(Outcome::Dropped(_))));
            let marks = kept.filter_map(|it| Some((mark_of(&it.record())?, it.index)));
            peak = peak.max(marks.filter(|it| times.contains(&it.0)).max());
        }
        let Some((latest, at)) = peak else { return Ok(None) };
        let earlier = *times.start()..=WallTime(latest.0.saturating_sub(SKEW_US));
        for run in self.runs_in(&earlier).filter(|run| run + BLOCK_RECORDS > at) {
            let (run, resolved) = self.resolved(run)?;
            for linked in run.iter().filter(|it| it.index > at) {
                if let (Record::Write(write), Some(Outcome::Forwarded { waited_us, .. })) =
                    (linked.record(), &resolved.of(linked.index).outcome)
                    && earlier.contains(&WallTime(write.time.0.saturating_add((*waited_us).into())))
                {
                    return Ok(Some(linked.index));
                }
            }
        }
        Ok(None)
    }

    fn last_mark_in(&self, times: RangeInclusive<WallTime>) -> Result<Option<u64>, Error> {
        let is_wanted = |it: &Record<'_>| mark_of(it).is_some_and(|time| times.contains(&time));
        for run in self.runs_in(&times).rev() {
            if let Some(&last) = self.undropped(run, is_wanted)?.last() {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    fn first_in(
        &self,
        from: u64,
        times: RangeInclusive<WallTime>,
        counts: impl Fn(&Record<'_>) -> bool,
    ) -> Result<Option<u64>, Error> {
        let is_wanted =
            |it: &Record<'_>| it.time().is_some_and(|at| times.contains(&at)) && counts(it);
        for run in self.runs_in(&times).filter(|run| run + BLOCK_RECORDS > from) {
            if let Some(&first) = self.undropped(run, is_wanted)?.iter().find(|&&it| it >= from) {
                return Ok(Some(first));
            }
        }
        Ok(None)
    }

    /// The runs that may have records of these times.
    pub(crate) fn runs_in(
        &self,
        times: &RangeInclusive<WallTime>,
    ) -> impl DoubleEndedIterator<Item = u64> {
        let meets = |it: &Scope| it.earliest <= *times.end() && *times.start() <= it.latest;
        self.scopes.iter().filter(move |(_, scope)| meets(scope)).map(|&(run, _)| run)
    }

    /// The wanted records of a run, but for dropped writes, which may be logged long after their time.
    fn undropped(
        &self,
        run: u64,
        is_wanted: impl Fn(&Record<'_>) -> bool,
    ) -> Result<Vec<u64>, Error> {
        let (run, resolved) = self.resolved(run)?;
        let is_dropped = |index| matches!(resolved.of(index).outcome, Some(Outcome::Dropped(_)));
        let wanted = run.iter().filter(|it| is_wanted(&it.record()) && !is_dropped(it.index));
        Ok(wanted.map(|linked| linked.index).collect())
    }
}

fn is_write(record: &Record<'_>) -> bool {
    matches!(record, Record::Write(_))
}

/// The time of a record that is logged as it happens, and so shows what a clock said at its place.
fn mark_of(record: &Record<'_>) -> Option<WallTime> {
    use Record::{Layout, Observed, Opened, Renewed, Revision, Term, Write};
    match record {
        Write(write) => Some(write.earliest()),
        Term { .. } | Layout { .. } | Revision(_) | Opened(_) | Renewed(_) | Observed(_) => {
            record.time()
        }
        _ => record.time().filter(|_| is_step(record)),
    }
}

fn is_step(record: &Record<'_>) -> bool {
    matches!(record, Record::Note { topic: Topic::ClockStep, .. })
}

/// Whether a state may differ before and after a record.
fn is_change(record: &Record<'_>) -> bool {
    use Record::{Closed, Layout, Observed, Opened, Revision, Write};
    matches!(record, Write(_) | Observed(_) | Opened(_) | Closed(_) | Revision(_) | Layout { .. })
        || ends_old_values(record)
}
