//! The starts that await their judgement or were refused, and what has been shown for them.

use qgate_modbus::Span;
use serde::{Deserialize, Serialize};

use super::marks::Place;
use super::writers::{Connection, Writer};

/// More than a cell has under way. One that is forgotten gets no word of any connection.
const STARTS_MAX: usize = 256;

/// The setpoints that a start needs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recipe {
    /// Their addresses.
    pub spans: Vec<Span>,
    /// Their unit id, if other units have setpoints of their own.
    pub unit: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Start {
    pub(super) index: u64,
    pub(super) controller: u64,
    pub(super) recipe: Recipe,
    /// Its unit id and its writer, from its own record on.
    pub(super) sender: Option<(u8, Writer)>,
    /// The other connections that were open.
    pub(super) asks: Vec<(Connection, Word)>,
    pub(super) is_refused: bool,
}

/// What has come of asking whether a connection has lost anything ahead of a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Word {
    Awaited,
    Shown,
    /// A setpoint of its own is logged behind the start, and may have been sent ahead of it.
    Overtaken,
}

/// In chain order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Starts(Vec<Start>);

impl Recipe {
    pub(super) fn needs(&self, place: &Place) -> bool {
        self.unit.is_none_or(|it| it == place.unit || place.unit == 0)
            && self.spans.iter().any(|it| it.overlaps(&place.span))
    }
}

impl Start {
    pub(super) fn word_of(&self, writer: &Writer) -> Option<Word> {
        self.asks.iter().find(|it| Some(it.0) == writer.connection()).map(|it| it.1)
    }

    /// Takes the first word of a connection.
    pub(super) fn hear(&mut self, connection: Option<Connection>, word: Word) {
        let its = self.asks.iter_mut().filter(|it| Some(it.0) == connection);
        its.filter(|it| it.1 == Word::Awaited).for_each(|it| it.1 = word);
    }
}

impl Starts {
    pub(super) fn push(&mut self, start: Start) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(STARTS_MAX));
        self.0.push(start);
    }

    pub(super) fn of(&self, controller: u64) -> impl Iterator<Item = &Start> {
        self.0.iter().filter(move |it| it.controller == controller)
    }

    pub(super) fn open(&mut self, controller: u64) -> impl Iterator<Item = &mut Start> {
        self.0.iter_mut().filter(move |it| it.controller == controller && !it.is_refused)
    }

    #[inline]
    pub(super) fn has(&self, index: u64) -> bool {
        self.0.iter().any(|it| it.index == index)
    }

    /// Removes the start at `index`. If it `is_judged`, earlier refusals of its recipe are over.
    pub(super) fn take(&mut self, index: u64, is_judged: bool) -> Option<Start> {
        let start = self.0.extract_if(.., |it| it.index == index).next()?;
        let is_like = |it: &Start| (it.controller, &it.recipe) == (start.controller, &start.recipe);
        self.0.retain(|it| !(is_judged && it.is_refused && is_like(it)));
        Some(start)
    }
}
