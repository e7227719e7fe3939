//! Where a time lies in a chain.
//!
//! Controllers receive writes in chain order, but the records' times come from three clocks, which
//! may differ or step. So a time lies in a stretch of the chain, which is usually empty.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use qgate_chain::{Outcome, Record, WallTime};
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
        const RUNS_KEPT: usize = 8;
        let (mut resolver, mut scopes) = (Resolver::new(chain.clone(), RUNS_KEPT), Vec::new());
        for first in chain.segments(0..u64::MAX) {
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
            match (self.last_write_in(shifted(-span)..=time)?, after) {
                (None, None) => {}
                (None, Some(after)) => return Ok(after..after),
                (Some(last), _) => {
                    let next = self.first_in(last, shifted(1)..=WallTime(i64::MAX), is_change)?;
                    let until = after.or(next).unwrap_or(end);
                    let misdated =
                        self.first_in(last + 1, WallTime(i64::MIN)..=shifted(-span), is_write)?;
                    let start = [next, misdated].into_iter().flatten().fold(until, u64::min);
                    return Ok(start..until.max(last + 1));
                }
            }
        }
        Ok(end..end)
    }

    /// The fold of the first `len` records, each of whose links since the last outline is checked.
    pub(crate) fn ledger_before(&self, len: u64) -> Result<Ledger, Error> {
        Ledger::before(self.chain(), len, None)
    }

    /// Gives a ledger all that the later records say of its writes.
    pub(crate) fn concluded(&self, mut ledger: Ledger) -> Result<Ledger, Error> {
        let len = ledger.len;
        for (run, scope) in &self.scopes {
            if run + BLOCK_RECORDS > len && scope.settles_from < len {
                let run = self.chain().run(*run)?;
                let later = run.iter().filter(|it| it.index >= len);
                later.for_each(|it| ledger.learn(it.index, &it.record()));
            }
        }
        ledger.finish();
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

    fn last_write_in(&self, times: RangeInclusive<WallTime>) -> Result<Option<u64>, Error> {
        let is_wanted = |it: &Record<'_>| matches!(it, Record::Write(write) if times.contains(&write.earliest()));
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
        counts: fn(&Record<'_>) -> bool,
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

/// Whether a state may differ before and after a record.
fn is_change(record: &Record<'_>) -> bool {
    use Record::{Closed, Observed, Opened, Revision, Write};
    matches!(record, Write(_) | Observed(_) | Opened(_) | Closed(_) | Revision(_))
        || ends_old_values(record)
}
