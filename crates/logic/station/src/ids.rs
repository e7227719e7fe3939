//! The one rule for whether a station can tell its replies apart by their transaction ids.

use qgate_chain::IdStyle;

/// An id that comes again within this many requests is reused. That is enough for a station that
/// has an id for each message in its table.
pub(crate) const RECENT: u32 = 16;
/// A client that has counted its ids on this far has neither fixed ids nor a counter of one byte.
const COUNTED_MIN: u32 = 256;

/// What a connection's ids have shown. Retries show nothing, and never come here.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Ids {
    pub(crate) opening: Option<u16>,
    pub(crate) last: u16,
    /// How many steps of one have led to `last`.
    pub(crate) run: u32,
    /// The newest request's id was a recent one.
    pub(crate) has_reused: bool,
    /// The newest request had an id of its own.
    pub(crate) are_usable: bool,
}

/// How far a station has counted its ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdCount {
    opening: Option<u16>,
    last: u16,
    run: u32,
}

impl From<IdCount> for Ids {
    fn from(IdCount { opening, last, run }: IdCount) -> Self {
        Self { opening, last, run, ..Self::default() }
    }
}

/// What a request has in common with a recent one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shares {
    Nothing,
    Id,
    /// It may be a retry that has crossed its answer, so it doesn't break a run.
    IdAndBytes,
}

impl Ids {
    /// Whether this id would be the next of a count.
    pub(crate) fn is_next(&self, id: u16) -> bool {
        self.is_step(id) || self.last == u8::MAX.into() && id == 0 && self.has_count()
    }

    /// The same, unless a counter of one byte has come round.
    pub(crate) fn is_step(&self, id: u16) -> bool {
        self.opening.is_some() && id == self.last.wrapping_add(1)
    }

    pub(crate) fn count(&self) -> Option<IdCount> {
        let Self { opening, last, run, .. } = *self;
        self.has_count().then_some(IdCount { opening, last, run })
    }

    /// Whether its newest ids have counted on for longer than a short table of messages would.
    pub(crate) fn has_count(&self) -> bool {
        self.run >= RECENT
    }

    pub(crate) fn is_new(&self) -> bool {
        self.opening.is_none()
    }

    /// Takes the id of a Modbus TCP request.
    pub(crate) fn handle_request(&mut self, id: u16, shares: Shares) -> IdStyle {
        if self.is_step(id) {
            (self.last, self.run) = (id, self.run.saturating_add(1));
        } else if self.is_next(id) {
            (self.last, self.run) = (id, RECENT);
        } else if shares != Shares::IdAndBytes {
            (self.last, self.run) = (id, 0);
        }
        let had_reused = std::mem::replace(&mut self.has_reused, shares != Shares::Nothing);
        let style = match self.run {
            _ if *self.opening.get_or_insert(id) == id && !self.has_count() => IdStyle::Opening,
            _ if self.has_reused => IdStyle::Reused,
            // The first write among a table's polls has an id that is yet to come again.
            ..RECENT if had_reused => IdStyle::Reused,
            ..COUNTED_MIN => IdStyle::Changing,
            // A counter of one byte has a longer run once it has come round.
            _ if id <= u8::MAX.into() && self.run <= RECENT + u32::from(id) => IdStyle::Changing,
            _ => IdStyle::Counting,
        };
        self.are_usable = style.has_ids();
        style
    }
}
