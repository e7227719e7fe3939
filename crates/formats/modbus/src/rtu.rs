//! RTU framing as serial gateways carry it over TCP: unit id, PDU and CRC, with no length field.

use std::ops::RangeInclusive;
use std::time::Duration;

use crc::{CRC_16_MODBUS, Crc};

use crate::function::*;
use crate::layout::{ECHO_TEST, is_public_diagnostic};
use crate::{Layouts, Length, PDU_LEN_MAX};

/// The bytes around the PDU: the unit id and the CRC.
pub const OVERHEAD: usize = 3;
/// The ids that a unit on a serial line can have. Higher ones are reserved.
pub const UNITS: RangeInclusive<u8> = 1..=247;

const CRC_LEN: usize = 2;
/// How many bytes a line without bias may pick up as a unit lets go of it.
const NOISE_MAX: usize = 2;

static CRC: Crc<u16> = Crc::<u16>::new(&CRC_16_MODBUS);

/// One request or reply, borrowed from the stream that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// The device on the serial line.
    pub unit: u8,
    /// The function code and its data.
    pub pdu: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Reads the reply at the start of `stream`, or `None` if more bytes are needed.
    ///
    /// A reply's size follows from its function code. Where it doesn't, as for vendor codes, the
    /// reply is complete when all of `stream` ends in its own CRC. That needs one request at a
    /// time, and a time limit on partial replies. One CRC in 256 ends in a zero, and such a frame
    /// passes the check a byte early, so public functions must also end where their layout allows.
    pub fn parse_reply(stream: &'a [u8]) -> Result<Option<Self>, Error> {
        Self::parse(stream, |pdu| match pdu {
            [DIAGNOSTICS, ..] if is_public_diagnostic(pdu) => in_words(pdu),
            [ENCAPSULATED, DEVICE_IDENTIFICATION, ..] => in_objects(pdu),
            _ => Length::of_reply(pdu),
        })
    }

    /// Like [`Self::parse_reply`], for a reply without a fixed layout that is all of `stream` but
    /// for some zeros, and then a little noise.
    ///
    /// A frame passes its CRC again with each zero behind it, so its own bytes can't say where it
    /// ends. Of the ends that pass, this takes the last that leaves room for the usual `padding`.
    pub fn parse_padded_reply(stream: &'a [u8], padding: usize) -> Result<Option<Self>, Error> {
        let without = |noise| Self::before_zeros(stream.get(..stream.len() - noise)?, padding);
        let frame = (0..=NOISE_MAX.min(stream.len())).find_map(without);
        frame.map_or_else(|| Self::parse_reply(stream), |frame| Ok(Some(frame)))
    }

    fn before_zeros(stream: &'a [u8], padding: usize) -> Option<Self> {
        let zeros = stream.iter().rev().take_while(|&&byte| byte == 0).count();
        let ends = stream.len() - zeros..=stream.len();
        let frames = ends.filter_map(|end| Self::parse_reply(stream.get(..end)?).ok()?);
        frames.reduce(
            |best, longer| {
                if longer.wire_len() + padding <= stream.len() { longer } else { best }
            },
        )
    }

    /// Like [`Self::parse_reply`], for the server's side of the stream. Where `layouts` lack its
    /// length, the request may be a byte short, so it serves only to recognise RTU.
    pub fn recognise_request(
        layouts: Layouts<'_>,
        stream: &'a [u8],
    ) -> Result<Option<Self>, Error> {
        match Self::parse(stream, |pdu| layouts.length(pdu)) {
            Err(Error::Crc) if stream.get(1..=ECHO_TEST.len()) == Some(&ECHO_TEST) => {
                Self::parse(stream, |_| Length::Open)
            }
            parsed => parsed,
        }
    }

    /// Reads the request at the start of `stream`, whose length `layouts` must give.
    pub fn parse_request(layouts: Layouts<'_>, stream: &'a [u8]) -> Result<Option<Self>, Error> {
        match stream {
            [_, pdu @ ..]
                if let [function, ..] = *pdu
                    && stream.len() > OVERHEAD
                    && layouts.length(pdu) == Length::Open =>
            {
                Err(Error::UnknownLength(function))
            }
            _ => Self::parse(stream, |pdu| layouts.length(pdu)),
        }
    }

    /// The frame's size on the wire.
    pub fn wire_len(&self) -> usize {
        OVERHEAD + self.pdu.len()
    }

    /// Appends the frame to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut crc = CRC.digest();
        for part in [&[self.unit], self.pdu] {
            crc.update(part);
            out.extend_from_slice(part);
        }
        out.extend_from_slice(&crc.finalize().to_le_bytes());
    }

    fn parse(stream: &'a [u8], length: impl Fn(&[u8]) -> Length) -> Result<Option<Self>, Error> {
        let Some(pdu) = stream.get(1..).filter(|_| stream.len() > OVERHEAD) else {
            return Ok(None);
        };
        match length(pdu) {
            Length::Known(length) if length > PDU_LEN_MAX => Err(Error::TooLong),
            Length::Known(length) => match stream.get(..OVERHEAD + length) {
                Some(bytes) => Self::checked(bytes).ok_or(Error::Crc).map(Some),
                None => Ok(None),
            },
            _ if stream.len() > OVERHEAD + PDU_LEN_MAX => Err(Error::TooLong),
            Length::Incomplete => Ok(None),
            Length::Open => Ok(Self::checked(stream)),
        }
    }

    fn checked(bytes: &'a [u8]) -> Option<Self> {
        let (covered, &crc) = bytes.split_last_chunk()?;
        let (&unit, pdu) = covered.split_first()?;
        (CRC.checksum(covered) == u16::from_le_bytes(crc)).then_some(Self { unit, pdu })
    }
}

/// How long `bytes` take on a serial line. Each has a start bit, a parity bit and a stop bit.
pub fn line_time(bytes: u32, baud: u32) -> Duration {
    Duration::from_secs(11) * bytes / baud
}

/// Why a stream is not RTU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The frame was damaged, or is of another protocol.
    #[error("the RTU frame's CRC is wrong")]
    Crc,
    /// No frame can be this long.
    #[error("the RTU frame is longer than 256 bytes")]
    TooLong,
    /// Any frame passes its CRC again with a zero behind it, so only its length can end it.
    #[error("the length of an RTU request with function {0} is unknown")]
    UnknownLength(u8),
}

/// A function code, then any number of words.
fn in_words(pdu: &[u8]) -> Length {
    if pdu.len() % 2 == 1 { Length::Open } else { Length::Incomplete }
}

/// Seven bytes, then each object's id, length and value. The count of objects is no guide: where
/// they span several replies, a device may give the total in each.
fn in_objects(pdu: &[u8]) -> Length {
    let mut end = 7;
    while let Some(&[_, len, _, ..]) = pdu.get(end..) {
        end += 2 + usize::from(len);
    }
    if end + CRC_LEN == pdu.len() { Length::Open } else { Length::Incomplete }
}
