//! Finds a lot by the notes on it.

use qgate_chain::{Purpose, Record, Remark, WallTime};
use qgate_history::BLOCK_RECORDS;

use super::{EventRow, Mark, Period, Search};
use crate::error::Error;
use crate::outline::Contents;

/// What notes say of a lot.
#[derive(Clone, Copy)]
pub(super) struct Noted {
    /// The note that begins it, or else the first that names it.
    pub(super) start: Mark,
    pub(super) is_begun: bool,
    /// The record after the last note that ends it.
    pub(super) end: Option<Mark>,
    /// The note that begins the next lot.
    pub(super) successor: Option<Mark>,
    /// When it last began or ended.
    since: WallTime,
    /// A note that would have moved its end was passed over, since it is dated before that.
    pub(super) has_late_note: bool,
}

impl Noted {
    fn first(start: Mark) -> Self {
        Self {
            start,
            is_begun: false,
            end: None,
            successor: None,
            since: start.1,
            has_late_note: false,
        }
    }

    fn has_ended(&self) -> bool {
        self.end.or(self.successor).is_some()
    }

    /// Takes in a note on this lot, or on another.
    fn add(&mut self, mark @ (index, time): Mark, purpose: Purpose, is_own: bool) {
        match (purpose, is_own) {
            (Purpose::Begin, true) if !self.is_begun && self.end.is_none() => {
                *self = Self { is_begun: true, ..Self::first(mark) };
            }
            // A node that was cut off may log a note long after its retry.
            (Purpose::Begin, true) if time < self.since => {
                (self.start.1, self.is_begun) = (self.start.1.min(time), true);
                self.has_late_note |= self.has_ended();
            }
            (Purpose::Begin, false) | (Purpose::End, true) if time < self.since => {
                self.has_late_note |= !self.has_ended();
            }
            (Purpose::Begin, true) => (self.end, self.successor, self.since) = (None, None, time),
            (Purpose::Begin, false) => _ = self.successor.get_or_insert(mark),
            (Purpose::End, true) => (self.end, self.since) = (Some((index + 1, time)), time),
            _ => {}
        }
    }
}

impl Search<'_> {
    /// A lot runs from the note that begins it to the last that ends it, or else until another begins.
    pub(super) fn by_notes(&mut self, window: &Period) -> Result<Option<Noted>, Error> {
        let (chain, records) = (self.calendar.chain(), &window.records);
        let (first, mut noted) = (chain.range().start, None::<Noted>);
        // It ended before the window, unless a later note says otherwise.
        let (mut is_past, mut last_own) = (false, first);
        for (run, contents) in chain.runs_with_contents(first..records.end) {
            if let Some(Contents { lots, events, .. }) = contents.as_deref() {
                let is_running = noted.is_some_and(|it| !it.has_ended());
                let matters = |id: &String| is_running || self.is_lot(id);
                if !events.has(run) || !lots.iter().any(matters) {
                    if run + BLOCK_RECORDS > records.start {
                        lots.iter().for_each(|it| self.meet(it));
                    }
                    continue;
                }
            }
            let mut remarks = Vec::new();
            chain.skim(run.max(first)..records.end.min(run + BLOCK_RECORDS), |index, record| {
                remarks
                    .extend(matches!(record, Record::Remark(_)).then(|| (index, record.to_body())));
            })?;
            for (index, body) in remarks {
                let Ok(ref record @ Record::Remark(Remark { lot, time, purpose, .. })) =
                    Record::decode(&body)
                else {
                    continue;
                };
                // Times say nothing of the order across a step of the clocks.
                if let Some(it) =
                    noted.as_mut().filter(|it| time < it.since && purpose != Purpose::Comment)
                    && self.calendar.has_step_in(last_own..index)?
                {
                    it.since = time;
                }
                let is_own = self.is_lot(lot);
                if is_own {
                    last_own = if purpose == Purpose::Comment && noted.is_some() {
                        last_own
                    } else {
                        index
                    };
                    noted.take_if(|it| is_past && purpose == Purpose::Begin && time >= it.since);
                    noted.get_or_insert(Noted::first((index, time)));
                }
                noted.iter_mut().for_each(|it| it.add((index, time), purpose, is_own));
                // A window's records begin at its first write, which a note may precede.
                if index < records.start && !window.times.contains(&time) {
                    is_past = noted.is_some_and(|it| it.has_ended());
                    noted.iter_mut().for_each(|it| it.start.0 = records.start);
                } else if !lot.is_empty() {
                    is_past &= !(is_own && purpose == Purpose::End);
                    noted.iter_mut().for_each(|it| it.start.0 = it.start.0.min(index));
                    self.meet(lot);
                    self.notes.extend(is_own.then(|| EventRow::of(index, record)));
                }
            }
        }
        Ok(noted.filter(|_| !is_past))
    }
}
