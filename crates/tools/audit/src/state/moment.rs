//! A cell's values at one moment, with all that later records say of that moment.

use std::collections::BTreeMap;
use std::ops::Range;

use qgate_chain::WallTime;
use qgate_history::SEGMENT_RECORDS;

use super::calendar::Calendar;
use super::ledger::Ledger;
use super::polls::{Place, changing};
use super::sight::{Reason, View};
use super::wiring::Wiring;
use crate::error::Error;
use crate::guard::{Guard, Period};
use crate::inquiry::Inquiry;
use crate::log::Utc;
use crate::search::reaches_archive;

/// A stretch of doubt that is longer than this would take long to read, and show little.
const STRETCH_MAX: u64 = 4 * SEGMENT_RECORDS;

/// What the chain says of one moment.
pub(crate) struct Moment {
    pub(crate) ledger: Ledger,
    wiring: Wiring,
    guard: Guard,
    time: WallTime,
    /// If it is given by its time, and not by its place, the first record that may have come after it.
    sure_len: Option<u64>,
    changing: BTreeMap<Place, Reason>,
}

impl Moment {
    pub(crate) fn at(
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        time: WallTime,
    ) -> Result<Self, Error> {
        let Range { start, end } = Self::place(calendar, time)?;
        Ok(Self::before(inquiry, calendar, end, time)?.unsure_from(Some(start)))
    }

    /// Where `time` lies, if the copy can say.
    pub(crate) fn place(calendar: &Calendar, time: WallTime) -> Result<Range<u64>, Error> {
        let chain = calendar.chain();
        if reaches_archive(chain, 0, Some(&(time..WallTime(time.0.saturating_add(1)))))? {
            return Err(chain.archived());
        }
        let place = calendar.widest_place_of(time)?;
        if place.end - place.start > STRETCH_MAX {
            return Err(Error::Refused(format!(
                "by the nodes' clocks, {} lies both at record {} and at record {} of {}. See which \
                 is right with `qgate log`, and give it as --before",
                Utc(time),
                place.start,
                place.end,
                chain.cell()
            )));
        }
        Ok(place)
    }

    /// The moment just before the record at `len`, which is at about `time`.
    pub(crate) fn before(
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        len: u64,
        time: WallTime,
    ) -> Result<Self, Error> {
        Self::of_ledger(inquiry, calendar, calendar.ledger_before(len)?, time)
    }

    /// The moment at the end of a ledger, which is at about `time`.
    pub(crate) fn of_ledger(
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        ledger: Ledger,
        time: WallTime,
    ) -> Result<Self, Error> {
        let mut ledger = calendar.concluded(ledger)?;
        calendar.date_misses(&mut ledger, time)?;
        let period = Period { records: ledger.len..ledger.len, times: time..time };
        let guard = Guard::of(inquiry, calendar, &ledger, period)?;
        let (wiring, changing) =
            (inquiry.wiring_before(ledger.len)?, changing(calendar.chain(), &ledger, time)?);
        Ok(Self { ledger, wiring, guard, time, sure_len: None, changing })
    }

    /// Makes it the moment of its time, whose [place](Self::place) begins at `sure_len`.
    pub(crate) fn unsure_from(self, sure_len: Option<u64>) -> Self {
        Self { sure_len, ..self }
    }

    /// Those of the ledger's records that may have come after the moment.
    pub(crate) fn stretch(&self) -> Range<u64> {
        self.sure_len.unwrap_or(u64::MAX).min(self.ledger.len)..self.ledger.len
    }

    pub(crate) fn view(&self) -> View<'_> {
        let view = View::of(&self.ledger, &self.wiring, &self.guard, self.time);
        let (is_timed, sure_len) = (self.sure_len.is_some(), self.stretch().start);
        View { is_timed, sure_len, changing: Some(&self.changing), ..view }
    }
}
