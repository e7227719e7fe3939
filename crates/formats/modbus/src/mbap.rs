//! Modbus TCP framing: a seven-byte MBAP header, then the PDU.

use crate::{function, word};

/// Transaction id, protocol id, length and unit id.
pub const HEADER_LEN: usize = 7;
/// The longest PDU that the specification allows, function code included.
pub const PDU_LEN_MAX: usize = 253;
/// The longest PDU of a vendor's own function, such as Schneider's 90, and of any reply.
pub const LONG_PDU_LEN_MAX: usize = 2000;
/// The longest Modbus TCP frame.
pub const FRAME_LEN_MAX: usize = HEADER_LEN + LONG_PDU_LEN_MAX;

/// One request or reply, borrowed from the stream that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// Chosen by the client and echoed by the server.
    pub transaction: u16,
    /// The device behind the address.
    pub unit: u8,
    /// The function code and its data: 1 to [`LONG_PDU_LEN_MAX`] bytes.
    pub pdu: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Reads the frame at the start of `stream`, or `None` if more bytes are needed.
    ///
    /// The caller then consumes [`Self::wire_len`] bytes. Modbus TCP has no marker to
    /// resynchronise on, so after an error the rest of the stream means nothing.
    pub fn parse(stream: &'a [u8]) -> Result<Option<Self>, FramingError> {
        let is_public = stream.get(HEADER_LEN).is_some_and(|&code| !function::is_vendor(code));
        Self::parse_up_to(stream, if is_public { PDU_LEN_MAX } else { LONG_PDU_LEN_MAX })
    }

    /// Like [`Self::parse`], for a reply that is known to be owed. Some devices let a client read
    /// more than the specification allows.
    pub fn parse_long(stream: &'a [u8]) -> Result<Option<Self>, FramingError> {
        Self::parse_up_to(stream, LONG_PDU_LEN_MAX)
    }

    fn parse_up_to(stream: &'a [u8], pdu_len_max: usize) -> Result<Option<Self>, FramingError> {
        if let Some(protocol @ 1..) = word(stream, 2) {
            return Err(FramingError::Protocol(protocol));
        }
        let Some(length) = word(stream, 4) else { return Ok(None) };
        if !(2..=1 + pdu_len_max).contains(&usize::from(length)) {
            return Err(FramingError::Length(length));
        }
        let Some(&[high, low, _, _, _, _, unit, ref pdu @ ..]) =
            stream.get(..6 + usize::from(length))
        else {
            return Ok(None);
        };
        Ok(Some(Self { transaction: u16::from_be_bytes([high, low]), unit, pdu }))
    }

    /// The frame's size on the wire.
    pub fn wire_len(&self) -> usize {
        HEADER_LEN + self.pdu.len()
    }

    /// The bytes that precede the PDU on the wire.
    pub fn header(&self) -> [u8; HEADER_LEN] {
        assert!((1..=LONG_PDU_LEN_MAX).contains(&self.pdu.len()), "a PDU has 1 to 2,000 bytes");
        let [high, low] = self.transaction.to_be_bytes();
        let [length_high, length_low] = (self.pdu.len() as u16 + 1).to_be_bytes();
        [high, low, 0, 0, length_high, length_low, self.unit]
    }

    /// Appends the frame to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.header());
        out.extend_from_slice(self.pdu);
    }
}

/// Why a stream is not Modbus TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FramingError {
    /// The protocol id was not 0.
    #[error("the protocol id is {0}, but Modbus TCP uses 0")]
    Protocol(u16),
    /// The length field was impossible.
    #[error(
        "the length field is {0}, but Modbus TCP allows 2 to 254, or to 2,001 for a vendor's function"
    )]
    Length(u16),
}
