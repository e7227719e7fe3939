//! The times in which a cell, or one of its controllers, was not in the plant file, or a device
//! was there for two cells.

use std::collections::BTreeSet;

use qgate_chain::Record;

use super::absences::Absence;
use super::{FOR_EVER, Guard, Lapse, REMOVED};
use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::state::{Calendar, Doubt, Ledger};

const EDITED: &str = "the plant file's controllers changed, and without a revision nothing shows if one was left out";

impl Guard {
    pub(super) fn add_removals(
        &mut self,
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let records = self.period.records.clone();
        // Every value from before a change of names is in doubt already.
        let renamed = ledger.breaks.iter().find(|it| it.doubt == Doubt::Renamed).map(|it| it.index);
        let oldest = ledger.oldest_basis().unwrap_or(records.start.saturating_sub(1));

        // Only a layout shows a removal where the nodes run their own files, and before format 6
        // only a revision does.
        let mut layouts = vec![(renamed.unwrap_or(0), ledger.is_removed())];
        inquiry.chain.skim_events(records.clone(), |index, record| {
            if let Record::Layout { deadline_us, .. } = *record {
                layouts.push((index, deadline_us == 0));
            }
        })?;
        let removals = inquiry.removals_in(oldest.max(renamed.unwrap_or(0))..records.end)?;
        let mut all = Vec::from_iter(spans(&layouts).into_iter().chain(spans(&removals)));
        all.sort_by_key(|it| it.0);
        all.dedup_by(|next, it| (next.0 <= it.1).then(|| it.1 = it.1.max(next.1)).is_some());
        for span in all {
            self.add_absence(calendar, span, (Doubt::Removed, None), REMOVED.into())?;
        }
        if self.period.times.is_empty() && records.is_empty() {
            return Ok(());
        }

        let fetch = |id| inquiry.labels.past.map_or(Ok(None), |it| it.0(inquiry.chain.cell(), id));
        let known = Vec::from_iter(ledger.devices.iter().map(|it| &*it.name));
        for Absence { controller, first, last } in
            inquiry.chain.absences(&records, &fetch, &known)?
        {
            let last = last.unwrap_or(u64::MAX);
            if let Some(name) = controller {
                let cause = format!("{name} was not among the cell's controllers");
                self.add_absence(calendar, (first, last), (Doubt::Removed, Some(name)), cause)?;
            } else {
                let times = calendar.time_before(first + 1)?..calendar.time_before(last + 1)?;
                // It doubts no later value, since a controller that takes a write is listed.
                self.add_placed(Doubt::Unvouched, times, first..first + 1, EDITED);
            }
        }
        Ok(())
    }

    /// Adds the times in which another cell listed one of its devices, back to the oldest value.
    pub(super) fn add_shared(
        &mut self,
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let records = self.period.records.clone();
        let oldest = ledger.oldest_basis().unwrap_or(records.start.saturating_sub(1));
        let wirings = inquiry.wirings_in(oldest..records.end)?;
        for name in BTreeSet::from_iter(wirings.iter().flat_map(|it| it.1.shared())) {
            let steps = wirings.iter().map(|(from, it)| (*from, it.is_shared(name)));
            for span in spans(&Vec::from_iter(steps)) {
                let cause =
                    format!("another cell listed the device of {name} too, and has its own log");
                self.add_absence(calendar, span, (Doubt::OtherCell, Some(name.into())), cause)?;
            }
        }
        Ok(())
    }

    fn add_absence(
        &mut self,
        calendar: &Calendar,
        (first, last): (u64, u64),
        (doubt, controller): (Doubt, Option<String>),
        cause: String,
    ) -> Result<(), Error> {
        let until = last.checked_add(1).map_or(Ok(FOR_EVER), |len| calendar.time_before(len))?;
        let (times, records) =
            (calendar.time_before(first + 1)?..until, Some(first..last.saturating_add(1)));
        self.lapses.push(Lapse { doubt, times, records, controller, cause });
        Ok(())
    }
}

/// From each index at which something begins to hold, to the next at which it doesn't.
fn spans(steps: &[(u64, bool)]) -> Vec<(u64, u64)> {
    let mut turns = steps.to_vec();
    turns.dedup_by_key(|it| it.1);
    let ends = turns.iter().skip(1).map(|it| it.0).chain([u64::MAX]);
    turns.iter().zip(ends).filter(|(it, _)| it.1).map(|(it, end)| (it.0, end)).collect()
}
