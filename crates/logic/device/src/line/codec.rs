//! A device's framing: how a request is sent, and where a reply ends.

use qgate_config::{Controller, Protocol};
use qgate_modbus::function::*;
use qgate_modbus::{
    Frame, FramingError, HEADER_LEN, LONG_PDU_LEN_MAX, Length, PDU_LEN_MAX, may_confirm_itself,
    reply_length_fits, rtu,
};
use qgate_types::Instant;

/// How requests and replies look on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Codec {
    /// Modbus TCP. A device whose ids mean nothing may insist on one.
    Tcp {
        fixed_transaction: Option<u16>,
    },
    Rtu,
}

/// What is at the start of a connection's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Parsed<'a> {
    /// A frame of `length` bytes. If its header promised more, that much `padding` may follow.
    Reply {
        frame: Frame<'a>,
        length: usize,
        padding: usize,
    },
    /// A frame of `length` bytes that is whole by its header or its CRC, though more of it may yet come.
    Short {
        frame: Frame<'a>,
        length: usize,
    },
    /// This many bytes that a serial adapter has sent back.
    Echo(usize),
    /// This many bytes of noise.
    Noise(usize),
    Incomplete,
}

/// Why the input can't be split into frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Garbled {
    #[error("{0}; if it is a serial gateway, set protocol = \"rtu-over-tcp\"")]
    Tcp(#[from] FramingError),
    #[error("{0}; check the serial line, or set protocol = \"tcp\" if it has none")]
    Rtu(#[from] rtu::Error),
    #[error("it broke a reply off, and began the next; set max_in_flight = 1")]
    CutShort,
}

impl Codec {
    pub(crate) fn of(controller: &Controller) -> Self {
        match controller.protocol {
            Protocol::Tcp | Protocol::Udp => {
                Self::Tcp { fixed_transaction: controller.fixed_transaction }
            }
            Protocol::RtuOverTcp => Self::Rtu,
        }
    }

    /// The transaction id that follows `previous`.
    ///
    /// The step is odd, so all ids get their turn, and large, so that a device which is off by a
    /// few, or echoes only one byte, doesn't hit on the id of another request.
    pub(crate) fn next_transaction(self, previous: u16) -> u16 {
        match self {
            Self::Tcp { fixed_transaction: Some(fixed) } => fixed,
            _ => previous.wrapping_add(0x9e37),
        }
    }

    /// An id to count on from. A late reply may come on another node's connection, so no two nodes
    /// should count alike, and no two read the very same time.
    pub(crate) fn first_transaction(now: Instant) -> u16 {
        (now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
    }

    /// How many bytes a frame has besides its PDU.
    pub(crate) fn overhead(self) -> usize {
        if self == Self::Rtu { rtu::OVERHEAD } else { HEADER_LEN }
    }

    pub(crate) fn encode(self, request: Frame<'_>, out: &mut Vec<u8>) {
        match self {
            Self::Rtu => rtu::Frame { unit: request.unit, pdu: request.pdu }.encode(out),
            Self::Tcp { .. } => request.encode(out),
        }
    }
}

/// Reads a Modbus TCP reply, which seems to be for `request`.
///
/// Devices misstate the length in the header, and many clients never read it. So where it differs
/// from the length that the reply's own layout gives, the one that fits the request counts.
pub(crate) fn parse_tcp<'a>(
    input: &'a [u8],
    request: Option<&[u8]>,
) -> Result<Parsed<'a>, Garbled> {
    let by_header = if request.is_some() { Frame::parse_long(input) } else { Frame::parse(input) };
    let whole = |frame: Frame<'a>| Parsed::Reply { frame, length: frame.wire_len(), padding: 0 };
    let as_stated = || Ok(by_header?.map_or(Parsed::Incomplete, whole));
    let (Some(request), false) = (request, matches!(by_header, Err(FramingError::Protocol(_))))
    else {
        return as_stated();
    };
    let Some((&[high, low, _, _, stated_high, stated_low, unit], pdu @ &[function, ..])) =
        input.split_first_chunk::<HEADER_LEN>()
    else {
        return Ok(Parsed::Incomplete);
    };
    let stated = usize::from(u16::from_be_bytes([stated_high, stated_low])).saturating_sub(1);
    let is_exception = function & EXCEPTION_BIT != 0;
    let laid_out = match Length::of_reply(pdu) {
        _ if function != request[0] && !is_exception => return as_stated(),
        _ if pdu.get(..stated) == Some(request) => return as_stated(),
        Length::Known(length) if length != stated && length <= LONG_PDU_LEN_MAX => length,
        Length::Incomplete => pdu.len() + 1,
        Length::Known(_) | Length::Open => return as_stated(),
    };
    let fits = |length| !is_exception && reply_length_fits(request, length) == Some(true);
    let is_data = |length| fits(length) && !(WRITE_COIL..=WRITE_REGISTERS).contains(&function);
    let surplus = pdu.get(laid_out..).filter(|_| (laid_out..=pdu.len()).contains(&stated));
    let is_next_frame = |surplus: &[u8]| surplus.len() >= HEADER_LEN && starts_frame(surplus);
    if fits(stated) && !fits(laid_out) || surplus.is_some_and(|it| !is_next_frame(it)) {
        return as_stated();
    }
    Ok(match (pdu.get(..laid_out), by_header) {
        (Some(pdu), _) => {
            let frame = Frame { transaction: u16::from_be_bytes([high, low]), unit, pdu };
            let padding = stated.saturating_sub(laid_out).min(PDU_LEN_MAX);
            Parsed::Reply { frame, length: frame.wire_len(), padding }
        }
        // Half of the data that was asked for is never passed on as an answer.
        (None, Ok(Some(frame))) if !is_data(laid_out) => {
            Parsed::Short { frame, length: frame.wire_len() }
        }
        (None, _) => Parsed::Incomplete,
    })
}

/// Whether `input` begins with, or is the beginning of, the header of a short Modbus TCP frame.
pub(crate) fn starts_frame(input: &[u8]) -> bool {
    input.iter().skip(2).take(3).all(|&byte| byte == 0) && input.get(5) != Some(&0)
}

/// Whether `input` begins with this transaction id, or with its first byte and no more.
pub(crate) fn may_bear_id(input: &[u8], transaction: u16) -> bool {
    transaction.to_be_bytes().iter().zip(input).all(|(own, other)| own == other)
}

/// Whether `input` begins like a reply to `request`, whatever length it states.
pub(crate) fn starts_reply_to(request: &[u8], input: &[u8]) -> bool {
    input.iter().skip(2).take(2).all(|&byte| byte == 0)
        && input.get(4..6) != Some(&[0, 0])
        && input.get(HEADER_LEN).is_none_or(|code| code & !EXCEPTION_BIT == request[0])
}

/// Reads the RTU reply to `request`, which went out as the bytes `sent`.
///
/// A serial line picks up stray bytes, so a reply is taken to begin with the request's unit and
/// function. A two-wire adapter may first send the request back. Where that looks just like a
/// confirmation, only `expects_echo` can tell. The adapter adds `padding` zeros to each reply.
pub(crate) fn parse_rtu<'a>(
    input: &'a [u8],
    request: Frame<'_>,
    sent: &[u8],
    expects_echo: bool,
    padding: usize,
) -> Result<Parsed<'a>, Garbled> {
    // Some devices also answer to a reserved id, and sign the answer with their own.
    let is_universal = request.unit > *rtu::UNITS.end();
    let may_begin = |bytes: &[u8]| {
        (bytes[0] == request.unit || is_universal && rtu::UNITS.contains(&bytes[0]))
            && bytes.get(1).is_none_or(|code| code & !EXCEPTION_BIT == request.pdu[0])
            || may_confirm_new_id(request.pdu, bytes)
    };
    let noise = (0..input.len()).take_while(|&at| !may_begin(&input[at..])).count();
    if noise > 0 {
        return Ok(Parsed::Noise(noise));
    }
    let frame = |pdu: &'a [u8]| Frame { transaction: 0, unit: input[0], pdu };
    let reply =
        |pdu| Parsed::Reply { frame: frame(pdu), length: rtu::OVERHEAD + pdu.len(), padding: 0 };
    let is_open = Length::of_reply(&input[1..]) == Length::Open;
    if input.starts_with(sent) {
        // A frame with a zero behind it passes its CRC, so a longer reply can begin like this.
        let is_longer = matches!(Length::of_reply(&input[1..]), Length::Known(length)
            if length > request.pdu.len() && reply_length_fits(request.pdu, length) != Some(false));
        let may_be_reply = is_longer && rtu::Frame::parse_reply(input).is_ok();
        if expects_echo || !may_confirm_itself(request.pdu) && !may_be_reply {
            return Ok(Parsed::Echo(sent.len()));
        } else if !is_open && !may_be_reply {
            return Ok(reply(&input[1..=request.pdu.len()]));
        }
    }
    let parsed = match is_open {
        true => rtu::Frame::parse_padded_reply(input, padding),
        false => rtu::Frame::parse_reply(input),
    };
    Ok(match parsed {
        _ if sent.starts_with(input) && (expects_echo || parsed.is_err()) => Parsed::Incomplete,
        Ok(Some(it)) if is_open => Parsed::Short { frame: frame(it.pdu), length: it.wire_len() },
        parsed => parsed?.map_or(Parsed::Incomplete, |it| reply(it.pdu)),
    })
}

/// Whether `bytes` begin a confirmation of `request` from the unit whose id is the value written.
/// A device whose id is in a register may answer under its new one.
fn may_confirm_new_id(request: &[u8], bytes: &[u8]) -> bool {
    matches!(
        *request,
        [WRITE_REGISTER, _, _, 0, id] | [WRITE_REGISTERS, _, _, 0, 1, 2, 0, id]
        if id == bytes[0] && rtu::UNITS.contains(&id)
    ) && bytes[1..].iter().zip(&request[..5]).all(|(got, sent)| got == sent)
}
