//! Decides which requests may pass unlogged, which are gated, and which never pass.

use std::ops::RangeInclusive;

use crate::function::*;
use crate::{LONG_PDU_LEN_MAX, PDU_LEN_MAX, word};

/// What a well-formed request may do to a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// An exactly well-formed read on the allow-list. It passes unlogged.
    Read,
    /// Anything else, vendor codes included. It is logged before it is forwarded.
    Write,
}

/// The forms of request that a device understands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// Those of the specification.
    Standard,
    /// Also those of Enron Modbus, which flow computers speak. Function 6 may carry 32 bits, and
    /// the quantity of a read may be a record's number.
    Enron,
}

impl Dialect {
    /// Like [`classify`], which is for [`Self::Standard`].
    pub fn classify(self, pdu: &[u8]) -> Result<Access, Malformed> {
        match (self, pdu) {
            (Self::Enron, [READ_HOLDING_REGISTERS | READ_INPUT_REGISTERS, _, _, _, _]) => {
                Ok(Access::Read)
            }
            (Self::Enron, [WRITE_REGISTER, _, _, _, _, _, _]) => Ok(Access::Write),
            _ => classify(pdu),
        }
    }

    /// Whether `request` may read an event log or an archive, whose answer can have any length.
    /// Makers put those anywhere outside the numbered variables.
    pub fn may_read_records(self, request: &[u8]) -> bool {
        self == Self::Enron
            && matches!(request, [READ_HOLDING_REGISTERS | READ_INPUT_REGISTERS, _, _, _, _])
            && !matches!(word(request, 1), Some(0 | 1001..=7999))
    }

    /// Whether the PDU that begins with `start` sets one register of 32 bits.
    pub fn is_wide_write(self, start: &[u8]) -> bool {
        self == Self::Enron
            && matches!(start, [WRITE_REGISTER, _, _, ..])
            && matches!(word(start, 1), Some(5001..=5999 | 7001..=7999))
    }
}

/// Why a request must not reach a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Malformed {
    #[error("the request has no function code")]
    Empty,
    #[error("function code {0} is never a request")]
    NotARequest(u8),
    #[error("a request with function {function} can't be {length} bytes long")]
    Length { function: u8, length: usize },
    #[error("function {function} can't take a quantity of {quantity}")]
    Quantity { function: u8, quantity: u16 },
    #[error("the byte count {byte_count} doesn't fit this request with function {function}")]
    ByteCount { function: u8, byte_count: u8 },
}

impl Malformed {
    /// A fixed label for counting refusals by kind.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Empty | Self::Length { .. } => "length",
            Self::NotARequest(_) => "function",
            Self::Quantity { .. } => "quantity",
            Self::ByteCount { .. } => "byte_count",
        }
    }

    /// Whether [`Dialect::Enron`] allows the request.
    pub fn is_enron(&self) -> bool {
        matches!(
            self,
            Self::Length { function: WRITE_REGISTER, length: 7 }
                | Self::Quantity { function: READ_HOLDING_REGISTERS | READ_INPUT_REGISTERS, .. }
        )
    }
}

/// Classifies a request's PDU.
///
/// Lengths must be exact, because some servers size a request by its function code and run the
/// surplus as the next request. For the same reason functions 8, 20 and 24 are gated although they
/// mostly read: such a server doesn't know their bodies, and can take what is left for a write.
pub fn classify(pdu: &[u8]) -> Result<Access, Malformed> {
    let &function = pdu.first().ok_or(Malformed::Empty)?;
    let request = RequestFields { function, pdu };
    request.length(1..=if is_vendor(function) { LONG_PDU_LEN_MAX } else { PDU_LEN_MAX })?;
    let write = |()| Access::Write;
    let read = |()| Access::Read;
    match function {
        0 | EXCEPTION_BIT.. => Err(Malformed::NotARequest(function)),
        READ_COILS | READ_DISCRETE_INPUTS => request.range_read(2000).map(read),
        READ_HOLDING_REGISTERS | READ_INPUT_REGISTERS => request.range_read(125).map(read),
        READ_EXCEPTION_STATUS | READ_EVENT_COUNTER | READ_EVENT_LOG | REPORT_SERVER_ID => {
            request.length(1..=1).map(read)
        }
        ENCAPSULATED if pdu.get(1) == Some(&DEVICE_IDENTIFICATION) => {
            request.length(4..=4).map(read)
        }
        ENCAPSULATED => request.length(2..=PDU_LEN_MAX).map(write),
        WRITE_COIL | WRITE_REGISTER => request.length(5..=5).map(write),
        WRITE_COILS => request.counted(3, 1968, |bits, bytes| bytes == bits.div_ceil(8)).map(write),
        WRITE_REGISTERS => request.counted(3, 123, fits_registers).map(write),
        WRITE_READ_REGISTERS => {
            request.counted(7, 121, fits_registers)?;
            request.quantity(3, 125).map(|_| Access::Write)
        }
        MASK_WRITE_REGISTER => request.length(7..=7).map(write),
        DIAGNOSTICS => request.length(3..=PDU_LEN_MAX).map(write),
        READ_FIFO => request.length(3..=3).map(write),
        READ_FILE_RECORD => request.data(1, |bytes| bytes >= 7 && bytes % 7 == 0).map(write),
        WRITE_FILE_RECORD => request.data(1, |bytes| bytes >= 9).map(write),
        _ => Ok(Access::Write),
    }
}

/// Some devices have 32-bit registers, and take four bytes for each one counted.
fn fits_registers(registers: u16, bytes: u16) -> bool {
    bytes == 2 * registers || bytes == 4 * registers
}

struct RequestFields<'a> {
    function: u8,
    pdu: &'a [u8],
}

impl RequestFields<'_> {
    fn range_read(&self, quantity_max: u16) -> Result<(), Malformed> {
        self.length(5..=5)?;
        self.quantity(3, quantity_max).map(drop)
    }

    /// Checks a tail of quantity, byte count and data.
    fn counted(
        &self,
        offset: usize,
        max: u16,
        fits: fn(u16, u16) -> bool,
    ) -> Result<(), Malformed> {
        self.length(offset + 3..=PDU_LEN_MAX)?;
        let quantity = self.quantity(offset, max)?;
        self.data(offset + 2, |bytes| fits(quantity, bytes))
    }

    /// Checks a tail of byte count and data.
    fn data(&self, offset: usize, fits: impl Fn(u16) -> bool) -> Result<(), Malformed> {
        let &byte_count = self.pdu.get(offset).ok_or_else(|| self.wrong_length())?;
        if !fits(byte_count.into()) {
            return Err(Malformed::ByteCount { function: self.function, byte_count });
        }
        let length = offset + 1 + usize::from(byte_count);
        self.length(length..=length)
    }

    fn quantity(&self, offset: usize, max: u16) -> Result<u16, Malformed> {
        match word(self.pdu, offset).ok_or_else(|| self.wrong_length())? {
            quantity if (1..=max).contains(&quantity) => Ok(quantity),
            quantity => Err(Malformed::Quantity { function: self.function, quantity }),
        }
    }

    fn length(&self, allowed: RangeInclusive<usize>) -> Result<(), Malformed> {
        if allowed.contains(&self.pdu.len()) { Ok(()) } else { Err(self.wrong_length()) }
    }

    fn wrong_length(&self) -> Malformed {
        Malformed::Length { function: self.function, length: self.pdu.len() }
    }
}
