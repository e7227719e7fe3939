//! The things in a controller that have values: its tags, and the addresses that have none.

use qgate_modbus::{Span, Table};
use qgate_tags::{Reading, Tag, Tags};

use super::device::{Address, Device};
use super::slot::Bits;

/// A point's unit, table, first address, bits and name, by which it is known in any list.
pub(crate) type PointId<'a> = ((u8, Table, u16, u32), Option<&'a str>);

/// Something in a controller that has a value of its own.
#[derive(Clone, Copy)]
pub(crate) struct Point<'a> {
    pub(crate) unit: u8,
    pub(crate) span: Span,
    pub(crate) tag: Option<&'a Tag>,
}

impl<'a> Point<'a> {
    /// Those that have some of `span`, with each address that no tag has. Only plain numbers can be
    /// read from registers that `are_wide`.
    pub(crate) fn within(
        tags: &'a Tags,
        (cell, controller, unit): (&str, &str, u8),
        span: Span,
        are_wide: bool,
    ) -> Vec<Self> {
        let mut tags = tags.within(cell, controller, unit, span);
        tags.retain(|tag| !are_wide || tag.fits_any_width());
        let is_named =
            |address| tags.iter().any(|it| it.span.contains(address) && it.mask() == u32::MAX);
        let plain = (span.start..=span.last).filter(|&address| !is_named(address));
        let plain =
            plain.map(|address| Self { unit, span: Span::new(span.table, address, 1), tag: None });
        let named = tags.iter().map(|&tag| Self { unit, span: tag.span, tag: Some(tag) });
        let mut points = Vec::from_iter(plain.chain(named));
        points.sort_by_key(Self::key);
        points
    }

    /// Those that a command may have set, and the tags that one was meant to set, in order.
    pub(crate) fn all(tags: &'a Tags, cell: &str, device: &Device) -> Vec<Self> {
        let points = device.slots().flat_map(|(Address { unit, table, number }, slot)| {
            let are_wide = slot.held.as_ref().is_some_and(|it| it.last.is_wide);
            let span = Span::new(table, number, 1);
            match slot.held.as_ref().is_none_or(|it| it.bits.value <= u16::MAX.into()) {
                true => Self::within(tags, (cell, &device.name, unit), span, are_wide),
                false => vec![Self { unit, span, tag: None }],
            }
        });
        // A scanner's refused writes must not fill a state, so only tags show without a value.
        let unwritten = device.misses.iter().filter(|it| device.slot(it.0).is_none());
        let missed = unwritten.flat_map(|(Address { unit, table, number }, miss)| {
            let span = Span::new(table, number, 1);
            Self::within(tags, (cell, &device.name, unit), span, miss.cause.is_wide)
        });
        let mut points = Vec::from_iter(points.chain(missed.filter(|it| it.tag.is_some())));
        points.sort_by_key(Self::key);
        points.dedup_by_key(|point| point.key());
        points
    }

    pub(crate) fn id(&self) -> PointId<'a> {
        (self.key(), self.tag.map(|it| &*it.name))
    }

    pub(crate) fn name(&self) -> String {
        self.tag.map_or_else(|| self.span.to_string(), |tag| tag.name.clone())
    }

    /// Tells it from the other points of its controller, and orders them.
    fn key(&self) -> (u8, Table, u16, u32) {
        (self.unit, self.span.table, self.span.start, self.mask().wrapping_add(1))
    }

    pub(crate) fn mask(&self) -> u32 {
        self.tag.map_or(u32::MAX, Tag::mask)
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = Address> + use<> {
        let (unit, Span { table, start, last }) = (self.unit, self.span);
        (start..=last).map(move |number| Address { unit, table, number })
    }

    /// Whether a poll found some of its registers changed, and nothing has shown the others since.
    /// Those may have changed too, so the registers make no value together.
    pub(crate) fn is_torn(&self, device: &Device) -> bool {
        let held = || self.addresses().filter_map(|at| device.slot(at)?.held.as_ref());
        let polls = held().filter(|it| it.since.station().is_none()).map(|it| it.since.index);
        self.span.count() > 1
            && polls.max().is_some_and(|poll| held().any(|it| it.basis().index < poll))
    }

    /// Its value, if `bits_at` has all that it takes.
    pub(crate) fn read(&self, bits_at: impl Fn(u16) -> Option<Bits>) -> Option<Reading> {
        let word_at = |address| bits_at(address)?.word(self.mask());
        match self.tag {
            Some(tag) => tag.read(word_at),
            None => word_at(self.span.start).map(Reading::from),
        }
    }

    /// The same as a number, which takes far less time.
    pub(crate) fn number(&self, bits_at: impl Fn(u16) -> Option<Bits>) -> Option<f64> {
        let word_at = |address| bits_at(address)?.word(self.mask());
        match self.tag {
            Some(tag) => tag.number(word_at),
            None => word_at(self.span.start).map(f64::from),
        }
    }

    /// A value with its units.
    pub(crate) fn words(&self, reading: &Reading) -> String {
        match self.tag.map_or("", |tag| &tag.units) {
            "" => reading.to_string(),
            units => format!("{reading} {units}"),
        }
    }
}
