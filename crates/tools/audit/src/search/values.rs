//! The values that writes have left at a cell's addresses.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use qgate_chain::{Outcome, Record, Write};
use qgate_modbus::{Span, Table};

use super::holes::hole_in;
use super::item::Resolution;
use super::room::{Budget, Room};

/// What the last write left at an address. It is `None` if that write was in doubt or used masks.
pub(crate) type Value = Option<u32>;

/// Stations write neighbouring addresses together, so one look-up serves this many.
const GROUP_LEN: u16 = 64;

/// The value of each address that some writes have set. A [`Write`] names the device.
#[derive(Default)]
pub(crate) struct Values {
    controllers: HashMap<String, Groups>,
    room: Room,
    /// Set once it has had no room for some address, after which nothing that it says can be used.
    has_overflowed: bool,
}

/// One controller's groups, by unit, table and number.
type Groups = HashMap<(u8, Table, u16), Box<Group>>;

/// What a group takes, with its share of a table that may be half empty.
const GROUP_BYTES: usize = size_of::<Group>() + 64;

/// Each mask has a bit for each address.
struct Group {
    is_set: u64,
    is_certain: u64,
    values: [u32; GROUP_LEN as usize],
}

impl Values {
    pub(crate) fn within(budget: Budget) -> Self {
        Self { room: Room::new(budget), ..Self::default() }
    }

    pub(crate) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// The value of an address, unless none was set.
    pub(crate) fn get(&self, write: &Write<'_>, table: Table, address: u16) -> Option<Value> {
        let groups = self.controllers.get(write.controller)?;
        let group = groups.get(&(write.unit, table, address / GROUP_LEN))?;
        let place = usize::from(address % GROUP_LEN);
        let value = (group.is_certain >> place & 1 == 1).then_some(group.values[place]);
        (group.is_set >> place & 1 == 1).then_some(value)
    }

    /// Whether every address in `span` was set.
    pub(crate) fn covers(&self, write: &Write<'_>, span: Span) -> bool {
        let Some(groups) = self.controllers.get(write.controller) else { return false };
        parts(span).all(|(number, part)| {
            let mask =
                u64::MAX >> (u32::from(GROUP_LEN) - part.count()) << (part.start % GROUP_LEN);
            let group = groups.get(&(write.unit, span.table, number));
            group.is_some_and(|group| group.is_set & mask == mask)
        })
    }

    /// Takes in a write that came after all so far.
    pub(crate) fn add_later(&mut self, write: &Write<'_>, resolution: &Resolution) {
        if let Some((span, value_at)) = effect(write, resolution) {
            self.update(write, span, true, value_at);
        }
    }

    /// Takes in a write that came before all so far.
    pub(super) fn add_earlier(&mut self, write: &Write<'_>, resolution: &Resolution) {
        if let Some((span, value_at)) = effect(write, resolution) {
            self.fill(write, span, value_at);
        }
    }

    /// Sets those addresses in `span` that aren't set yet.
    pub(crate) fn fill(&mut self, write: &Write<'_>, span: Span, value_at: impl Fn(u16) -> Value) {
        self.update(write, span, false, value_at);
    }

    fn update(
        &mut self,
        write: &Write<'_>,
        span: Span,
        replaces: bool,
        value_at: impl Fn(u16) -> Value,
    ) {
        if !self.controllers.contains_key(write.controller) {
            self.controllers.insert(write.controller.to_owned(), HashMap::default());
        }
        let groups = self.controllers.get_mut(write.controller).expect("it is there by now");
        for (number, part) in parts(span) {
            let group = match groups.entry((write.unit, span.table, number)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) if self.room.grow(GROUP_BYTES) => {
                    place.insert(Box::new(Group { is_set: 0, is_certain: 0, values: [0; _] }))
                }
                Entry::Vacant(_) => return self.has_overflowed = true,
            };
            for address in part.start..=part.last {
                let place = usize::from(address % GROUP_LEN);
                if replaces || group.is_set >> place & 1 == 0 {
                    let value = value_at(address);
                    group.is_set |= 1 << place;
                    group.is_certain &= !(1 << place);
                    group.is_certain |= u64::from(value.is_some()) << place;
                    group.values[place] = value.unwrap_or(0);
                }
            }
        }
    }
}

/// Whether the writes before a record say nothing of what any address holds after it.
pub(crate) fn ends_old_values(record: &Record<'_>) -> bool {
    hole_in(record).is_some()
}

/// The addresses that a write names, if its function says.
pub(crate) fn span_of(write: &Write<'_>) -> Option<Span> {
    qgate_modbus::Write::decode(write.pdu).map(|effect| effect.span)
}

/// Each group that `span` touches, and the part that lies in it.
fn parts(span: Span) -> impl Iterator<Item = (u16, Span)> {
    (span.start / GROUP_LEN..=span.last / GROUP_LEN).map(move |number| {
        let group = Span::new(span.table, number * GROUP_LEN, GROUP_LEN);
        let (start, last) = (span.start.max(group.start), span.last.min(group.last));
        (number, Span { start, last, ..span })
    })
}

/// The addresses that a write may have changed, and what it left there.
fn effect<'a>(
    write: &Write<'a>,
    resolution: &Resolution,
) -> Option<(Span, impl Fn(u16) -> Value + use<'a>)> {
    let had_no_effect = matches!(resolution.outcome, Some(Outcome::Dropped(_)))
        || resolution.exception(write.pdu).is_some();
    let is_certain = matches!(resolution.outcome, Some(Outcome::Forwarded { .. }));
    let effect = qgate_modbus::Write::decode(write.pdu).filter(|_| !had_no_effect)?;
    Some((effect.span, move |address| effect.value_at(address).filter(|_| is_certain)))
}
