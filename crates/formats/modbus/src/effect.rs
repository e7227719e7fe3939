//! Which addresses a request touches, and what it writes there.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::function::*;
use crate::reading::bit;
use crate::{Dialect, word};

/// One of a device's four address spaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Table {
    /// Bits that can be read and written.
    Coils,
    /// Bits that can only be read.
    DiscreteInputs,
    /// Words that can be read and written.
    HoldingRegisters,
    /// Words that can only be read.
    InputRegisters,
}

impl Table {
    /// Every table, in the order of the functions 1 to 4 that read them.
    pub const ALL: [Self; 4] =
        [Self::Coils, Self::DiscreteInputs, Self::HoldingRegisters, Self::InputRegisters];

    /// The table's name in files and reports.
    pub fn name(self) -> &'static str {
        match self {
            Self::Coils => "coil",
            Self::DiscreteInputs => "discrete",
            Self::HoldingRegisters => "holding",
            Self::InputRegisters => "input",
        }
    }

    /// The function that reads this table.
    pub fn read_function(self) -> u8 {
        match self {
            Self::Coils => READ_COILS,
            Self::DiscreteInputs => READ_DISCRETE_INPUTS,
            Self::HoldingRegisters => READ_HOLDING_REGISTERS,
            Self::InputRegisters => READ_INPUT_REGISTERS,
        }
    }
}

/// Consecutive addresses in one table, counted from 0 as on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The address space.
    pub table: Table,
    /// The first address.
    pub start: u16,
    /// The last address, which is included.
    pub last: u16,
}

impl Span {
    /// `count` addresses from `start`: at least one, and no further than the table's end.
    pub fn new(table: Table, start: u16, count: u16) -> Self {
        Self { table, start, last: start.saturating_add(count.saturating_sub(1)) }
    }

    /// Reads `holding 40` or `holding 40-43`.
    pub fn parse(text: &str) -> Option<Self> {
        let (table, range) = text.trim().split_once(' ')?;
        let table = Table::ALL.into_iter().find(|known| known.name() == table)?;
        let (start, last) = range.split_once('-').unwrap_or((range, range));
        let (start, last) = (start.trim().parse().ok()?, last.trim().parse().ok()?);
        (start <= last).then_some(Self { table, start, last })
    }

    /// What a request with function 1 to 4 reads, if it is well-formed in some dialect.
    pub fn read_by(pdu: &[u8]) -> Option<Self> {
        Dialect::Enron.classify(pdu).ok()?;
        let function = *pdu.first()?;
        Self::stated_at(Table::ALL.into_iter().find(|it| it.read_function() == function)?, pdu, 1)
    }

    /// The start and the quantity that a request has at `offset`.
    fn stated_at(table: Table, pdu: &[u8], offset: usize) -> Option<Self> {
        Some(Self::new(table, word(pdu, offset)?, word(pdu, offset + 2)?))
    }

    /// What a gated request may change, or `None` if its effect is unknown. A read is gated if it
    /// has side effects, such as clearing the registers that it reads.
    pub fn changed_by(pdu: &[u8]) -> Option<Self> {
        Write::decode(pdu).map(|write| write.span).or_else(|| Self::read_by(pdu))
    }

    /// What function 23 reads after it has written, which may have such side effects too.
    pub fn read_after_write(pdu: &[u8]) -> Option<Self> {
        let is_exchange =
            pdu.first() == Some(&WRITE_READ_REGISTERS) && Write::decode(pdu).is_some();
        Self::stated_at(Table::HoldingRegisters, pdu, 1).filter(|_| is_exchange)
    }

    /// How many addresses there are.
    pub fn count(&self) -> u32 {
        u32::from(self.last - self.start) + 1
    }

    /// Whether `address` of this span's table is among them.
    pub fn contains(&self, address: u16) -> bool {
        (self.start..=self.last).contains(&address)
    }

    /// How many of them come before `address`, if that is among them.
    #[inline]
    pub(crate) fn index_of(&self, address: u16) -> Option<usize> {
        self.contains(address).then(|| usize::from(address - self.start))
    }

    /// Whether all of `inner` is among them.
    pub fn includes(&self, inner: &Self) -> bool {
        self.table == inner.table && self.start <= inner.start && inner.last <= self.last
    }

    /// The addresses that the two have in common.
    pub fn within(&self, other: &Self) -> Option<Self> {
        let (start, last) = (self.start.max(other.start), self.last.min(other.last));
        self.overlaps(other).then_some(Self { table: self.table, start, last })
    }

    /// Whether the two have an address in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.table == other.table && self.start <= other.last && other.start <= self.last
    }
}

impl fmt::Display for Span {
    /// Writes `holding 40` or `holding 40-43`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.table.name(), self.start)?;
        if self.last != self.start {
            write!(f, "-{}", self.last)?;
        }
        Ok(())
    }
}

/// A write whose effect the specification defines: function 5, 6, 15, 16, 22 or 23.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    /// The addresses written.
    pub span: Span,
    data: Data<'a>,
}

impl<'a> Write<'a> {
    /// Decodes a request. `None` means a read, a malformed request, or a write of unknown effect.
    pub fn decode(pdu: &'a [u8]) -> Option<Self> {
        use Table::{Coils, HoldingRegisters};

        Dialect::Enron.classify(pdu).ok()?;
        let single = |table, data| Some(Self { span: Span::new(table, word(pdu, 1)?, 1), data });
        let registers = |offset| {
            let bytes = pdu.get(offset + 5..)?;
            let width = bytes.len().checked_div(word(pdu, offset + 2)?.into())?;
            let span = Span::stated_at(HoldingRegisters, pdu, offset)?;
            Some(Self { span, data: Data::Words { bytes, width } })
        };
        match pdu {
            [WRITE_COIL, ..] => single(Coils, Data::Coil(word(pdu, 3)?)),
            [WRITE_REGISTER, _, _, bytes @ ..] => {
                single(HoldingRegisters, Data::Words { bytes, width: bytes.len() })
            }
            [MASK_WRITE_REGISTER, ..] => {
                single(HoldingRegisters, Data::Mask(word(pdu, 3)?, word(pdu, 5)?))
            }
            [WRITE_COILS, _, _, _, _, _, bits @ ..] => {
                Some(Self { span: Span::stated_at(Coils, pdu, 1)?, data: Data::Bits(bits) })
            }
            [WRITE_REGISTERS, ..] => registers(1),
            [WRITE_READ_REGISTERS, ..] => registers(5),
            _ => None,
        }
    }

    /// The value written to `address`, or `None` outside the span and for a mask write.
    ///
    /// A coil is 0 or 1, unless function 5 carried a vendor's own value, which is kept as it came.
    #[inline]
    pub fn value_at(&self, address: u16) -> Option<u32> {
        let index = self.span.index_of(address)?;
        match self.data {
            Data::Coil(0xFF00) => Some(1),
            Data::Coil(other) => Some(other.into()),
            Data::Bits(bytes) => bit(bytes, index).map(u32::from),
            Data::Words { bytes, width: 2 } => word(bytes, 2 * index).map(u32::from),
            Data::Words { bytes, width } => {
                let bytes = bytes.get(index * width..(index + 1) * width)?;
                Some(bytes.iter().fold(0, |value, &byte| value << 8 | u32::from(byte)))
            }
            Data::Mask(..) => None,
        }
    }

    /// The value that `address` holds afterwards, if the specification says. A vendor's own value
    /// for a coil may mean anything, such as a toggle.
    #[inline]
    pub fn left_at(&self, address: u16) -> Option<u32> {
        let is_vendor_s = matches!(self.data, Data::Coil(value) if value != 0 && value != 0xFF00);
        self.value_at(address).filter(|_| !is_vendor_s)
    }

    /// The values written, in address order. A mask write has none: see [`Self::masks`].
    pub fn values(&self) -> impl Iterator<Item = u32> + use<'a> {
        let write = *self;
        (write.span.start..=write.span.last).filter_map(move |address| write.value_at(address))
    }

    /// Whether each of its registers has 32 bits, as in Enron's dialect.
    pub fn is_wide(&self) -> bool {
        matches!(self.data, Data::Words { width: 3.., .. })
    }

    /// A mask write's AND and OR masks.
    pub fn masks(&self) -> Option<(u16, u16)> {
        match self.data {
            Data::Mask(and, or) => Some((and, or)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Data<'a> {
    Coil(u16),
    Bits(&'a [u8]),
    Words { bytes: &'a [u8], width: usize },
    Mask(u16, u16),
}
