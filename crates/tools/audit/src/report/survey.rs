//! Reads a period's records once, checks their links, and gathers all that a report says.

use std::sync::LazyLock;

use qgate_chain::{Observed, Outcome, Record, Write};
use qgate_history::{BLOCK_RECORDS, Flaw, SignedHead};
use qgate_modbus::Span;
use qgate_tags::Tags;

use super::Period;
use super::changes::Changes;
use super::line::{EventRow, Rows, WriteRow};
use super::signatures::signatures;
use super::values::ValueRow;
use crate::error::Error;
use crate::guard::{self, Guard, Lapse};
use crate::inquiry::{Inquiry, List};
use crate::search::{Gap, Resolution, ends_old_values};
use crate::state::{Calendar, Deed, Ledger, Moment, Verdict};

const ROWS_LISTED: usize = 300;

/// What a period's records show.
pub(super) struct Survey<'a> {
    pub(super) values: Rows<ValueRow>,
    pub(super) changes: Changes<'a>,
    pub(super) writes: u64,
    pub(super) undone: Rows<WriteRow>,
    /// Refused writes of which the chain has only the number.
    pub(super) counted: u64,
    /// The drops among its records that belong to other periods.
    pub(super) of_other_times: u64,
    pub(super) doubtful: Rows<WriteRow>,
    pub(super) events: Rows<EventRow>,
    pub(super) openings: Rows<Lapse>,
    /// Those among them that are known, and not merely possible.
    pub(super) known_openings: u64,
    /// Some of the period is from before breaks had records.
    pub(super) is_older: bool,
    /// How many changes polls showed that no write had made.
    pub(super) observed: u64,
    /// How often one showed another value than was written, which may be nobody's doing.
    pub(super) unclear: u64,
    /// Something in the period may have changed any value.
    pub(super) has_break: bool,
    /// The two nodes' heads that cover most of the records, shortest first, or none.
    pub(super) heads: Vec<SignedHead>,
    pub(super) gaps: Vec<Gap>,
}

struct Reader<'a> {
    survey: Survey<'a>,
    period: &'a Period,
    ledger: Ledger,
}

impl<'a> Survey<'a> {
    /// `lists` has the tags from the record before the period on.
    pub(super) fn of(
        inquiry: &'a Inquiry<'_>,
        calendar: &Calendar,
        period: &'a Period,
        lists: &'a [List],
    ) -> Result<Self, Error> {
        static NO_TAGS: LazyLock<Tags> = LazyLock::new(Tags::default);
        let (chain, Period { records, times, .. }) = (&inquiry.chain, period);
        let tags_at = |index| {
            let list = lists.iter().rfind(|(from, _)| *from <= index).or(lists.first());
            list.and_then(|(_, tags)| tags.as_deref()).unwrap_or(&NO_TAGS)
        };
        let ledger = calendar.concluded(calendar.ledger_before(records.start)?)?;
        let opening = match period.starts_at_time {
            true => Moment::at(inquiry, calendar, times.start)?,
            false => Moment::of_ledger(inquiry, calendar, ledger.clone(), times.start)?,
        };
        let guarded = guard::Period { records: records.clone(), times: times.clone() };
        let guard = Guard::of(inquiry, calendar, &ledger, guarded)?;
        let (lapses, is_older) = (Vec::from_iter(guard.lapses()), guard.is_older);
        let first_tags = tags_at(records.start.saturating_sub(1));
        let day = (first_tags, inquiry.wiring_before(records.start)?);
        let survey = Self::new(Changes::new(chain, times, guard, day, &ledger)?, lapses, is_older);
        let mut reader = Reader { survey, period, ledger };

        calendar.forget_runs();
        let mut head = None;
        for run in chain.runs(records.start.saturating_sub(1)..records.end) {
            let (run, resolved) = calendar.resolved(run)?;
            if head.replace(run.head()).is_some_and(|head| head != run.prev()) {
                return Err(chain.damaged(Flaw::Unlinked.at(run.range().start)));
            }
            for linked in run.iter().filter(|linked| records.contains(&linked.index)) {
                let (index, record) = (linked.index, linked.record());
                if let Record::Revision(_) = record {
                    let day = (tags_at(index), inquiry.wiring_before(index + 1)?);
                    reader.survey.changes.revise(day);
                }
                reader.read(index, &record, resolved.of(index))?;
                reader.ledger.charge_if_due(chain.budget)?;
            }
        }

        reader.read_strays(calendar)?;
        let Reader { mut survey, ledger, .. } = reader;
        let closing = Moment::of_ledger(inquiry, calendar, ledger, times.end)?;
        let closing = closing.unsure_from(period.unsure_from);
        survey.values = ValueRow::all(&mut survey.changes, (&opening, first_tags), &closing)?;
        survey.gaps = closing.gaps();
        let is_on_clocks = |it: &Gap| matches!(it, Gap::Clocks { .. });
        if !survey.gaps.iter().any(is_on_clocks) {
            survey.gaps.extend(opening.gaps().into_iter().filter(is_on_clocks));
        }
        survey.gaps.extend(survey.changes.is_crowded().then_some(Gap::Crowded));
        survey.gaps.extend(lists.iter().any(|(_, it)| it.is_none()).then_some(Gap::TagsMissing));
        if records.end == chain.range().end {
            survey.gaps.extend(inquiry.gaps_at_end(calendar, None)?);
        }
        survey
            .gaps
            .extend(inquiry.doubt.into_iter().chain(chain.is_export().then_some(Gap::Exported)));
        survey.heads = signatures(inquiry, records.end, period.is_open)?;
        Ok(survey)
    }

    fn new(changes: Changes<'a>, lapses: Vec<Lapse>, is_older: bool) -> Self {
        let known_openings = lapses.iter().filter(|it| it.is_known()).count() as u64;
        let mut openings = Rows::with_room(ROWS_LISTED);
        openings.extend(lapses);
        Self {
            values: Rows::with_room(0),
            changes,
            writes: 0,
            undone: Rows::with_room(ROWS_LISTED),
            counted: 0,
            of_other_times: 0,
            doubtful: Rows::with_room(ROWS_LISTED),
            events: Rows::with_room(ROWS_LISTED),
            has_break: openings.count > 0,
            openings,
            known_openings,
            is_older,
            observed: 0,
            unclear: 0,
            heads: Vec::new(),
            gaps: Vec::new(),
        }
    }
}

impl Reader<'_> {
    fn read(
        &mut self,
        index: u64,
        record: &Record<'_>,
        resolution: &Resolution,
    ) -> Result<(), Error> {
        match *record {
            Record::Write(ref write) => return self.read_write(index, write, resolution),
            Record::Observed(ref seen) => return self.read_poll(seen),
            Record::Refused { count, .. } if !self.is_of_its_time(record) => {
                self.survey.of_other_times += count;
            }
            _ => self.list_event(index, record),
        }
        self.survey.has_break |= ends_old_values(record);
        self.ledger.apply(record);
        Ok(())
    }

    /// Reads what is of the period's time but lies outside its records, which only say where its
    /// forwarded writes are. A node without a quorum, for one, logs its refusals when it returns.
    fn read_strays(&mut self, calendar: &Calendar) -> Result<(), Error> {
        let Period { records, times, .. } = self.period;
        let is_outside = |run: &u64| *run < records.start || run + BLOCK_RECORDS > records.end;
        for run in calendar.runs_in(&(times.start..=times.end)).filter(is_outside) {
            let (run, resolved) = calendar.resolved(run)?;
            for linked in run.iter().filter(|linked| !records.contains(&linked.index)) {
                let (record, resolution) = (linked.record(), resolved.of(linked.index));
                match record {
                    _ if !self.is_of_its_time(&record) => {}
                    Record::Write(write) if is_dropped(resolution) => {
                        self.list_write(linked.index, &write, resolution);
                    }
                    _ => self.list_event(linked.index, &record),
                }
            }
        }
        Ok(())
    }

    fn is_of_its_time(&self, record: &Record<'_>) -> bool {
        let times = &self.period.times;
        match *record {
            Record::Refused { time, until, .. } => time < times.end && times.start <= until,
            Record::Write(write) => (times.start..=times.end).contains(&write.time),
            _ => record.time().is_some_and(|time| times.contains(&time)),
        }
    }

    fn list_event(&mut self, index: u64, record: &Record<'_>) {
        if let Record::Refused { count, .. } = record {
            self.survey.counted += count;
        }
        if EventRow::is_for(record) {
            self.survey.events.push(|| EventRow::of(index, record));
        }
    }

    fn list_write(&mut self, index: u64, write: &Write<'_>, resolution: &Resolution) -> Verdict {
        let (survey, verdict) = (&mut self.survey, Verdict::of(write.pdu, resolution));
        let Changes { cell, tags, .. } = survey.changes;
        let row = || WriteRow::of(index, write, resolution, (cell, tags));
        let is_unknown = verdict != Verdict::Nothing && Span::changed_by(write.pdu).is_none();
        survey.writes += 1;
        survey.has_break |= is_unknown;
        // A vendor's own value for a coil may toggle it, or do anything else.
        let is_toggle = qgate_modbus::Write::decode(write.pdu)
            .is_some_and(|it| it.masks().is_none() && it.left_at(it.span.start).is_none());
        let is_unknown = is_unknown || is_toggle;
        match verdict {
            Verdict::Nothing => survey.undone.push(row),
            Verdict::Done
                if !is_unknown && resolution.late.is_none() && !write.version.is_denied() => {}
            _ => survey.doubtful.push(row),
        }
        verdict
    }

    fn read_write(
        &mut self,
        index: u64,
        write: &Write<'_>,
        resolution: &Resolution,
    ) -> Result<(), Error> {
        let apply = |ledger: &mut Ledger| ledger.apply_settled(write, resolution);
        if is_dropped(resolution) && !self.is_of_its_time(&Record::Write(*write)) {
            self.survey.of_other_times += 1;
        } else if self.list_write(index, write, resolution) == Verdict::Done {
            let (deed, to) = (Deed::Write(write.pdu.into(), None), (write.controller, write.unit));
            return self.survey.changes.follow(&mut self.ledger, (&deed, write.time), to, apply);
        }
        apply(&mut self.ledger);
        Ok(())
    }

    fn read_poll(&mut self, seen: &Observed<'_>) -> Result<(), Error> {
        let [unclear, observed] = self.ledger.changes_in(seen);
        self.survey.unclear += unclear;
        self.survey.observed += observed;
        let (deed, to) = (Deed::seen(seen), (seen.controller, seen.unit));
        let apply = |ledger: &mut Ledger| ledger.apply(&Record::Observed(*seen));
        self.survey.changes.follow(&mut self.ledger, (&deed, seen.time), to, apply)
    }
}

fn is_dropped(resolution: &Resolution) -> bool {
    matches!(resolution.outcome, Some(Outcome::Dropped(_)))
}
