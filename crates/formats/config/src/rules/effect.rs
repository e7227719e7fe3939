//! What a request can do to a device's addresses, at worst.

#![deny(clippy::indexing_slicing)]

use qgate_modbus::{Span, Table, Write, function, word};

use super::rule::Function;
use crate::Controller;

/// A frame that sets one register. Some servers take the body of a function that they don't know
/// for the next request, so a body of this length could hide a write.
const HIDDEN_WRITE_LEN: usize = 12;
/// Where a device that speaks Enron Modbus has registers of 32 bits.
const ENRON_WIDE: [Span; 2] = [
    Span { table: Table::HoldingRegisters, start: 5001, last: 5999 },
    Span { table: Table::HoldingRegisters, start: 7001, last: 7999 },
];

/// The values that a gated request may change.
#[derive(Clone, Copy)]
pub(super) enum Effect<'a> {
    None,
    Sets(Write<'a>),
    /// It may store anything here, since its registers or the device's have 32 bits.
    Garbles(Span),
    /// It has this function code.
    Unknown(u8),
}

impl<'a> Effect<'a> {
    pub(super) fn of(controller: &Controller, pdu: &'a [u8]) -> Self {
        let Some((&code, body)) = pdu.split_first() else { return Self::Unknown(0) };
        let Some(write) = Write::decode(pdu) else {
            let sets_nothing = !function::sets_addresses(code) && !Function::of(pdu).is_opaque();
            let is_harmless = sets_nothing && body.len() < HIDDEN_WRITE_LEN;
            return if is_harmless { Self::None } else { Self::Unknown(code) };
        };
        // With four bytes to a register, a device that goes by the bytes writes twice as many.
        let words = |byte_count_at| pdu.get(byte_count_at).map(|&it: &u8| u16::from(it) / 2);
        let count = match code {
            function::WRITE_COILS => word(pdu, 3),
            function::WRITE_REGISTER => Some((pdu.len() as u16 - 3) / 2),
            function::WRITE_REGISTERS => words(5),
            function::WRITE_READ_REGISTERS => words(9),
            _ => Some(1),
        };
        let has_wide =
            |span: &Span| controller.enron && ENRON_WIDE.iter().any(|it| it.overlaps(span));
        match count.and_then(|count| unwrapped(write.span, count)) {
            None => Self::Unknown(code),
            Some(span) if write.is_wide() || has_wide(&span) => Self::Garbles(span),
            Some(_) => Self::Sets(write),
        }
    }

    /// All the addresses for which its request needs a rule, or `None` if they can't be known.
    pub(super) fn reach(self, controller: &Controller, pdu: &[u8]) -> Option<Span> {
        let is_exchange = pdu.first() == Some(&function::WRITE_READ_REGISTERS);
        match self {
            Self::None => read_span(pdu),
            Self::Sets(Write { span, .. }) | Self::Garbles(span) => {
                Some(span).filter(|_| !(is_exchange && controller.logs_read(span.table, pdu)))
            }
            Self::Unknown(_) => None,
        }
    }
}

/// The addresses whose values a request returns, if it has function 1 to 4 or 23 and they are known.
pub(super) fn read_span(pdu: &[u8]) -> Option<Span> {
    unwrapped(Span::read_by(pdu).or_else(|| Span::read_after_write(pdu))?, word(pdu, 3)?)
}

/// Whether the specification has this function return values.
pub(super) fn returns_values(code: u8) -> bool {
    use function::*;
    matches!(
        code,
        READ_COILS..=READ_INPUT_REGISTERS | READ_FILE_RECORD | WRITE_READ_REGISTERS | READ_FIFO
    )
}

/// `count` addresses from the start of `span`, unless a device might wrap around at the table's end.
fn unwrapped(span: Span, count: u16) -> Option<Span> {
    Some(Span { last: span.start.checked_add(count.checked_sub(1)?)?, ..span })
}
