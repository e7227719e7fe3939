//! Whether a reply looks like a request's own, which is all that there is to go by without ids.

use std::collections::{BTreeMap, BTreeSet};

use qgate_modbus::function::*;
use qgate_modbus::{Dialect, Frame, reply_length_fits};

const HABITS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    None,
    /// It has the right function, and the wrong size or address.
    Odd,
    /// It confirms another value or quantity, as a device that clamps them does. Or it is odd in a
    /// way that this unit has shown before.
    Loose,
    Exact,
}

#[derive(Default)]
pub(crate) struct Shapes {
    habits: BTreeSet<Habit>,
    /// By the id that it bore, each unit's last reply, if that was exact.
    last: BTreeMap<u8, Vec<u8>>,
}

/// A unit, and the bytes of a request and of its odd reply that are the same each time.
type Habit = (u8, Vec<u8>, Vec<u8>);

impl Shapes {
    pub(crate) fn fit(&self, dialect: Dialect, unit: u8, request: &[u8], reply: &[u8]) -> Fit {
        let fit = match reply[0] {
            function if function & !EXCEPTION_BIT != request[0] => Fit::None,
            EXCEPTION_BIT.. => Fit::Exact,
            function if is_confirmed_by_address(function) => {
                if reply.get(1..3) != request.get(1..3) {
                    Fit::Odd
                } else if reply.iter().zip(request).take(confirmed(function)).all(|(a, b)| a == b) {
                    Fit::Exact
                } else {
                    Fit::Loose
                }
            }
            _ if dialect.may_read_records(request) => Fit::Exact,
            _ if reply_length_fits(request, reply.len()) == Some(false) => Fit::Odd,
            _ => Fit::Exact,
        };
        let is_habit = fit == Fit::Odd && self.habits.contains(&habit(unit, request, reply));
        if is_habit { Fit::Loose } else { fit }
    }

    /// Notes that an odd reply was all that a request got.
    pub(crate) fn note_habit(&mut self, unit: u8, request: &[u8], reply: &[u8]) {
        if self.habits.len() == HABITS_MAX {
            self.habits.pop_first();
        }
        self.habits.insert(habit(unit, request, reply));
    }

    pub(crate) fn note_reply(&mut self, reply: Frame<'_>, fit: Fit) {
        let last = self.last.entry(reply.unit).or_default();
        last.clear();
        if fit == Fit::Exact {
            last.extend_from_slice(reply.pdu);
        }
    }

    /// Whether this is a second copy of a reply that fitted its own request exactly.
    pub(crate) fn is_repeat(&self, reply: Frame<'_>) -> bool {
        self.last.get(&reply.unit).is_some_and(|last| last == reply.pdu)
    }

    /// Notes that the last replies are too old to be repeated.
    pub(crate) fn forget_replies(&mut self) {
        self.last.clear();
    }
}

fn is_confirmed_by_address(function: u8) -> bool {
    matches!(
        function,
        WRITE_COIL | WRITE_REGISTER | WRITE_COILS | WRITE_REGISTERS | MASK_WRITE_REGISTER
    )
}

/// How many bytes of the request its confirmation repeats.
fn confirmed(function: u8) -> usize {
    if matches!(function, WRITE_COILS | WRITE_REGISTERS) { 5 } else { usize::MAX }
}

fn habit(unit: u8, request: &[u8], reply: &[u8]) -> Habit {
    let start = |pdu: &[u8], len| pdu[..pdu.len().min(len)].to_vec();
    match is_confirmed_by_address(request[0]) {
        true => (unit, start(request, 1), start(reply, 3)),
        false => (unit, start(request, 5), start(reply, 2)),
    }
}
