//! The one account of when a cell's devices were guarded.
//!
//! Time is guarded only where the copy shows it: from the chain's first record to its last, or to the
//! present if a quorum vouches, and outside every break, release, loss, removal, bypass and passed
//! connection.

mod absences;
mod breaks;
mod exposure;
mod notes;
mod passages;
mod removals;

use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) use breaks::{ends_older_break, is_break};
pub(crate) use exposure::Exposure;
pub use notes::ABSENT;
pub(crate) use notes::{GuardNote, is_removed_at, is_unguarded_at, visit_events};
pub(crate) use passages::Passages;
use qgate_chain::{Names, Record, Releases, Topic, WallTime, may_set_values};

use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::log::event_in_words;
use crate::search::{Gap, holes_noted, is_still_released, releases_from};
use crate::state::{Calendar, Cause, Doubt, Ledger};

/// The end of a lapse that has none yet.
const FOR_EVER: WallTime = WallTime(i64::MAX);

const UNBORN: &str = "the cell's log had not begun";
const UNVOUCHED: &str = "no quorum confirms that this copy has the records of this time";
const RELEASED: &str = "the cell was released, so stations could write past the gate";
const LOST: &str = "the cell went on although records of this time may be lost";
const REMOVED: &str = "the cell was not in the plant file";
const STRAY: &str = "a connection was passed earlier, to a device that this copy can't name";

/// Some records, and the time that they stand for.
#[derive(Clone, Debug)]
pub(crate) struct Period {
    pub(crate) records: Range<u64>,
    pub(crate) times: Range<WallTime>,
}

/// A time in which a controller could be changed without a record, or of which that can't be ruled out.
#[derive(Clone, Debug)]
pub(crate) struct Lapse {
    pub(crate) doubt: Doubt,
    pub(crate) times: Range<WallTime>,
    /// From the record that begins it to the one that ends it, unless only times tell of it.
    pub(crate) records: Option<Range<u64>>,
    /// It concerns only the devices on this controller's host.
    pub(crate) controller: Option<String>,
    pub(crate) cause: String,
}

/// What a copy shows of the guard in one period, and of earlier lapses that no ledger holds.
pub(crate) struct Guard {
    period: Period,
    lapses: Vec<Lapse>,
    releases: Releases,
    /// When each noted lapse of a controller ended. Its notes may lie any distance later.
    ended: Vec<(String, WallTime)>,
    /// Some of the period is from before breaks had records.
    pub(crate) is_older: bool,
}

impl Lapse {
    /// Whether the log shows it, and doesn't merely fail to rule it out.
    pub(crate) fn is_known(&self) -> bool {
        !matches!(self.doubt, Doubt::Unvouched | Doubt::OtherCell)
    }

    /// `next` begins no earlier.
    fn is_told_again_by(&self, next: &Self) -> bool {
        let controllers = self.controller.as_ref().zip(next.controller.as_ref());
        [self, next].iter().all(|it| matches!(it.doubt, Doubt::Removed | Doubt::Unguarded))
            && next.times.start <= self.times.end
            && controllers.is_none_or(|(one, other)| one == other)
    }
}

impl Guard {
    /// `ledger` is the fold of the records before `period`.
    pub(crate) fn of(
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        ledger: &Ledger,
        period: Period,
    ) -> Result<Self, Error> {
        let releases = releases_from(&inquiry.chain, 0);
        let is_older = inquiry.chain.predates_breaks(period.records.start)?;
        let mut guard = Self { period, lapses: Vec::new(), releases, ended: Vec::new(), is_older };
        guard.add_breaks(calendar.chain(), ledger)?;
        guard.add_ends(inquiry, calendar, ledger)?;
        guard.add_logged(calendar, ledger)?;
        guard.add_noted(inquiry, calendar, ledger)?;
        guard.add_removals(inquiry, calendar, ledger)?;
        guard.add_shared(inquiry, calendar, ledger)?;
        guard.lapses.sort_by_key(|it| it.times.start);
        Ok(guard)
    }

    /// Those in its period, cut to that.
    pub(crate) fn lapses(&self) -> impl Iterator<Item = Lapse> {
        let Period { records, times } = &self.period;
        let meets = |it: &&Lapse| {
            it.records
                .as_ref()
                .is_some_and(|own| own.start < records.end && records.start < own.end)
                || it.times.start < times.end && times.start < it.times.end
                || it.records.is_none()
        };
        let cut = |time: WallTime| time.clamp(times.start, times.end);
        // A revision and a note may tell of one absence.
        let mut all = Vec::<Lapse>::new();
        for next in self.lapses.iter().filter(meets) {
            match all.iter_mut().rfind(|it| it.is_told_again_by(next)) {
                Some(it) if next.controller.is_none() => {
                    *it = Lapse {
                        times: it.times.start..it.times.end.max(next.times.end),
                        ..next.clone()
                    };
                }
                Some(it) => it.times.end = it.times.end.max(next.times.end),
                None => all.push(next.clone()),
            }
        }
        all.into_iter().map(move |it| {
            // A clock that stepped back may date its end before its beginning.
            let start =
                if it.times.start <= it.times.end { cut(it.times.start) } else { times.start };
            Lapse { times: start..cut(it.times.end), ..it }
        })
    }

    /// Why any value that rests on `basis` may have been another at `time`, before the record at
    /// `len`, in the device that `has_name`.
    pub(crate) fn doubt(
        &self,
        basis: &Cause,
        (len, time): (u64, WallTime),
        has_name: impl Fn(&str) -> bool,
    ) -> Option<Doubt> {
        let lies_between = |it: &&Lapse| match &it.records {
            // A ledger holds these.
            Some(_) if it.controller.is_some() && it.doubt != Doubt::OtherCell => false,
            _ if !it.controller.as_deref().is_none_or(&has_name) => false,
            Some(records) => records.start < len && basis.index < records.end,
            None => it.times.start <= time && time <= it.times.end,
        };
        // A release needs no quorum, so its note may come any time later.
        let was_released =
            || self.releases.overlap(basis.time, time, len).then_some(Doubt::Released);
        let has_returned = || {
            let mut ends = self.ended.iter().filter(|it| (basis.time..=time).contains(&it.1));
            ends.any(|it| has_name(&it.0)).then_some(Doubt::Returned)
        };
        let doubts = || self.lapses.iter().filter(lies_between).map(|it| it.doubt);
        // A lapse that is known says more than one that can't be ruled out.
        let known = doubts().find(|&it| it != Doubt::Unvouched);
        known.or_else(was_released).or_else(has_returned).or_else(|| doubts().next())
    }

    /// Adds the time before the chain's first record, and that after its last unless a quorum vouches.
    fn add_ends(
        &mut self,
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let (Period { records, times }, held) = (self.period.clone(), inquiry.chain.range());
        if held.start == 0 && ledger.devices.is_empty() {
            let began = calendar.first_time()?.unwrap_or(FOR_EVER);
            if times.start < began {
                self.add_timed(Doubt::Removed, times.start..WallTime(began.0 - 1), UNBORN);
            }
        }
        if inquiry.doubt.is_some() && records.end >= held.end {
            let last = calendar.last_time()?;
            if last < times.end {
                self.add_timed(Doubt::Unvouched, WallTime(last.0 + 1)..FOR_EVER, UNVOUCHED);
            }
        }
        Ok(())
    }

    /// Adds the passed connections, losses and releases.
    fn add_logged(&mut self, calendar: &Calendar, ledger: &Ledger) -> Result<(), Error> {
        let (chain, Period { records, times }) = (calendar.chain(), self.period.clone());
        let passage = |index, time, name: &str, cause| {
            let (records, controller) = (Some(index..u64::MAX), Some(name.to_owned()));
            (
                index,
                Lapse { doubt: Doubt::Passed, times: time..FOR_EVER, records, controller, cause },
            )
        };
        let mut open = BTreeMap::from_iter(ledger.devices.iter().flat_map(|device| {
            device.passages.iter().map(|(&index, &time)| {
                let cause = format!("a connection to {} was passed (record {index})", device.name);
                passage(index, time, &device.name, cause)
            })
        }));
        let renamed = ledger.breaks.iter().filter(|it| it.doubt == Doubt::Renamed);
        let renamed = renamed.filter(|it| ledger.has_passage_after(it.index)).map(|it| it.index);
        // Where the names in the records of earlier connections cease to say which devices those reach.
        let mut blind_from =
            Vec::from_iter(renamed.chain(Some(ledger.known_from).filter(|&it| it > 0)));
        let (mut losses, mut has_release) = (Vec::new(), false);
        chain.skim_events(records.clone(), |index, record| match *record {
            Record::Opened(it) if may_set_values(&it) => {
                let cause = format!("a connection was passed: {}", event_in_words(record));
                open.extend([passage(index, it.time, it.controller, cause)]);
            }
            Record::Closed(closed) if let Some(lapse) = open.remove(&closed.of) => {
                let (times, records) = (lapse.times.start..closed.time, Some(closed.of..index + 1));
                self.add_passage(Lapse { times, records, ..lapse });
            }
            Record::Layout { names: Names::Changed | Names::Unknown, .. } if !open.is_empty() => {
                blind_from.push(index);
            }
            Record::Note { topic: Topic::LossAccepted, time, .. } => losses.push((index, time)),
            _ => has_release |= Releases::heeds(record),
        })?;
        self.lapses.extend(open.into_values());
        for index in blind_from {
            if let Some((end, until)) = Passages::end_of_those_before(chain, index)? {
                // A lease may outlast the connection's last record.
                let end =
                    if until == FOR_EVER { end } else { end.max(calendar.place_of(until)?.start) };
                self.add_placed(
                    Doubt::Passed,
                    calendar.time_before(index)?..until,
                    index..end,
                    STRAY,
                );
            }
        }

        let span = times.start..WallTime(times.end.0.saturating_add(1));
        for (index, time) in losses {
            let (last, sent_at) =
                calendar.last_sent_before(chain.loss_at(index)?)?.unwrap_or((index, times.start));
            let first = index.min(last + 1);
            // Several nodes may note one loss.
            self.lapses.pop_if(|it| {
                it.doubt == Doubt::Lost && it.records.as_ref().is_some_and(|it| it.start == first)
            });
            self.add_placed(Doubt::Lost, sent_at..time, first..index + 1, LOST);
        }
        if holes_noted(chain, span.clone(), &(records.end..chain.range().end)).contains(&Gap::Lost)
        {
            let sent_at = calendar.last_sent_before(records.end)?.map_or(times.start, |it| it.1);
            self.add_timed(Doubt::Lost, sent_at.min(times.end)..FOR_EVER, LOST);
        }
        let is_in_period =
            |&(from, until): &(WallTime, WallTime)| from <= times.end && times.start <= until;
        let mut released = Vec::from_iter(self.releases.periods().filter(is_in_period));
        if let Some(since) =
            chain.released_since.filter(|_| is_still_released(chain, Some(span.end)))
        {
            released.retain(|it| it.0 < since);
            released.push((since, FOR_EVER));
        }
        if released.is_empty()
            && (has_release || holes_noted(chain, span, &chain.range()).contains(&Gap::Released))
        {
            released.push((times.start, FOR_EVER));
        }
        for (from, until) in released {
            self.add_timed(Doubt::Released, from..until, RELEASED);
        }
        Ok(())
    }

    /// A screen may open a connection each second, so a controller's latest are joined once there are many.
    fn add_passage(&mut self, new: Lapse) {
        const APART_MAX: usize = 1000;
        let is_crowded = self.lapses.len() >= APART_MAX;
        let is_alike = |it: &&mut Lapse| is_crowded && it.controller == new.controller;
        match (self.lapses.iter_mut().rfind(is_alike), &new.records) {
            (Some(Lapse { times, records: Some(records), .. }), Some(more)) => {
                *times = times.start.min(new.times.start)..times.end.max(new.times.end);
                *records = records.start.min(more.start)..more.end;
            }
            _ => self.lapses.push(new),
        }
    }

    /// Adds one that is known to meet the period.
    fn add_timed(&mut self, doubt: Doubt, times: Range<WallTime>, cause: &str) {
        self.lapses.push(Lapse {
            doubt,
            times,
            records: None,
            controller: None,
            cause: cause.into(),
        });
    }

    fn add_placed(
        &mut self,
        doubt: Doubt,
        times: Range<WallTime>,
        records: Range<u64>,
        cause: &str,
    ) {
        let (records, cause) = (Some(records), cause.into());
        self.lapses.push(Lapse { doubt, times, records, controller: None, cause });
    }
}
