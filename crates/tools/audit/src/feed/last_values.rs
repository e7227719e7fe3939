//! Tells the writes that only repeat a value.
//!
//! A search for changes reads back through the chain for old values, and a feed would have it do so
//! every second. This remembers what has passed instead, and passes on whatever it isn't sure of.

use std::sync::Arc;

use foldhash::HashMap;
use qgate_config::Plant;
use qgate_modbus::Span;

use crate::search::{
    Budget, Entry, Filter, Unanswered, Values, is_repeat, outdates_writes, span_of,
};
use crate::state::Wiring;

/// The addresses remembered for one cell. A station that sweeps through more starts it afresh.
const ADDRESSES_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct LastValues {
    /// The values that each cell's writes have left, and how many addresses have one.
    values: HashMap<Arc<str>, (Values, usize)>,
    /// These outlast a gap, since they may still run after it.
    unanswered: HashMap<Arc<str>, Unanswered>,
}

impl LastValues {
    /// Takes in a cell's next entry, and gives a write its old values. Says whether it is a mere
    /// repeat, which the rules allow and its controller confirmed in time.
    pub(super) fn is_unchanged(&mut self, entry: &mut Entry, plant: Option<&Plant>) -> bool {
        if outdates_writes(&entry.record())
            || self.values.get(&entry.cell).is_some_and(|it| it.1 > ADDRESSES_MAX)
        {
            self.forget(&entry.cell);
        }
        let (values, addresses) = self.values.entry(entry.cell.clone()).or_insert_with(|| {
            (Values::within(Budget::default(), &Wiring::of(plant, &entry.cell)), 0)
        });
        let Some(write) = entry.write() else { return false };
        let Some(span) = span_of(&write) else {
            *addresses += Span::read_by(write.pdu).map_or(0, |span| span.count() as usize);
            values.add_later(&write, &entry.resolution);
            return false;
        };
        let old = (span.start..=span.last).map(|address| values.get(&write, span.table, address));
        let old = Vec::from_iter(old);
        let read = Span::read_after_write(write.pdu).filter(|&read| !values.covers(&write, read));
        *addresses += read.map_or(0, |read| read.count() as usize);
        values.add_later(&write, &entry.resolution);
        let unanswered = self.unanswered.entry(entry.cell.clone()).or_default();
        let is_unsure = entry.is_exposed || unanswered.may_overtake(entry.index, &write);
        values.blur(
            &write,
            &unanswered.follow((entry.index, &write, &entry.resolution), values.wiring()),
        );
        values.blur(&write, entry.is_exposed.then_some(span).as_slice());
        if values.covers(&write, span) {
            *addresses += old.iter().filter(|value| value.is_none()).count();
        }
        let is_ordinary = entry.resolution.is_confirmed(write.pdu) && !write.version.is_denied();
        entry.old_values =
            Some(old.into_iter().map(|it| it.flatten().filter(|_| !is_unsure)).collect());
        is_ordinary && is_repeat(&Filter::default(), entry)
    }

    /// Forgets a cell's values, after a gap in what has been seen of it.
    pub(super) fn forget(&mut self, cell: &str) {
        self.values.remove(cell);
    }
}
