//! What a controller's answer says of the addresses that a request read.

use crate::{Span, Table, reply_length, word};

/// A read with function 1 to 4, and an answer that has just the values that it asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading<'a> {
    /// The addresses read.
    pub span: Span,
    data: &'a [u8],
}

impl<'a> Reading<'a> {
    /// Pairs the two PDUs. An exception or an answer of another size gives `None`, and so does a
    /// request that [`Dialect::Enron`](crate::Dialect::Enron) alone allows, whose quantity is no count.
    pub fn decode(request: &[u8], answer: &'a [u8]) -> Option<Self> {
        crate::classify(request).ok()?;
        let ([function, _, data @ ..], span) = (answer, Span::read_by(request)?) else {
            return None;
        };
        let fits = request.first() == Some(function) && reply_length(request) == Some(answer.len());
        fits.then_some(Self { span, data })
    }

    /// The value at `address`, or `None` outside the span. A bit is 0 or 1.
    pub fn value_at(&self, address: u16) -> Option<u16> {
        let index = self.span.index_of(address)?;
        match self.span.table {
            Table::Coils | Table::DiscreteInputs => bit(self.data, index).map(u16::from),
            Table::HoldingRegisters | Table::InputRegisters => word(self.data, 2 * index),
        }
    }
}

/// Bits are packed from the low end of each byte.
pub(crate) fn bit(bytes: &[u8], index: usize) -> Option<u8> {
    Some(bytes.get(index / 8)? >> (index % 8) & 1)
}
