//! How long a PDU is, going by its own function code and counts.

use crate::function::*;
use crate::{Dialect, word};

/// The last sub-function of [`DIAGNOSTICS`] that the specification defines.
const PUBLIC_DIAGNOSTICS_MAX: u16 = 20;
/// How the echo test begins. Its data may have any length, and usually has two bytes.
pub(crate) const ECHO_TEST: [u8; 3] = [DIAGNOSTICS, 0, 0];

/// The length of some requests that the specification leaves open.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize, serde::Serialize)]
#[serde(deny_unknown_fields)]
pub struct RequestLength {
    /// Their function code, and as many further bytes as tell them from others.
    pub begins: Vec<u8>,
    /// The length of their PDU, with its function code.
    pub bytes: u8,
    /// Whether the last of those bytes counts further ones.
    #[serde(default)]
    pub counted: bool,
}

/// All that is known of how long one device's requests are.
#[derive(Clone, Copy, Debug)]
pub struct Layouts<'a> {
    /// The device's dialect.
    pub dialect: Dialect,
    /// No two of these fit one request.
    pub declared: &'a [RequestLength],
}

impl Layouts<'_> {
    /// Those of the specification alone.
    pub const STANDARD: Self = Self { dialect: Dialect::Standard, declared: &[] };

    /// The length of the request whose PDU begins with `start`.
    pub fn length(&self, start: &[u8]) -> Length {
        match self.declared.iter().find(|it| it.may_fit(start)) {
            Some(it) if start.len() < it.begins.len() => Length::Incomplete,
            Some(it) if it.counted => Length::counted_at(start, usize::from(it.bytes) - 1),
            Some(it) => Length::Known(it.bytes.into()),
            None if self.dialect.is_wide_write(start) => Length::Known(7),
            None => Length::of_request(start),
        }
    }

    /// The `begins` of the entry that may be missing, if the request at `start` can't be read.
    pub fn missing_entry<'s>(&self, start: &'s [u8]) -> Option<&'s [u8]> {
        start.first().filter(|it| (1..EXCEPTION_BIT).contains(it))?;
        let is_missing = |begins: &&[u8]| {
            self.declared.iter().all(|it| !it.may_fit(begins))
                && (*begins == ECHO_TEST || Length::of_request(begins) == Length::Open)
        };
        (1..=start.len()).filter_map(|len| start.get(..len)).find(is_missing)
    }
}

impl RequestLength {
    /// Whether it may be the length of a request that begins with `start`.
    pub fn may_fit(&self, start: &[u8]) -> bool {
        self.begins.iter().zip(start).all(|(a, b)| a == b)
    }
}

/// What the first bytes of a PDU say about its length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    /// It has this many bytes.
    Known(usize),
    /// More bytes are needed to tell.
    Incomplete,
    /// Its function has no fixed layout.
    Open,
}

impl Length {
    /// The length of the reply whose PDU begins with `start`.
    pub fn of_reply(start: &[u8]) -> Self {
        let Some(&function) = start.first() else { return Self::Incomplete };
        match function {
            EXCEPTION_BIT.. | READ_EXCEPTION_STATUS => Self::Known(2),
            READ_COILS..=READ_INPUT_REGISTERS
            | READ_EVENT_LOG
            | REPORT_SERVER_ID
            | READ_FILE_RECORD
            | WRITE_FILE_RECORD
            | WRITE_READ_REGISTERS => Self::counted_at(start, 1),
            WRITE_COIL | WRITE_REGISTER | READ_EVENT_COUNTER | WRITE_COILS | WRITE_REGISTERS => {
                Self::Known(5)
            }
            MASK_WRITE_REGISTER => Self::Known(7),
            READ_FIFO => {
                word(start, 1).map_or(Self::Incomplete, |count| Self::Known(3 + usize::from(count)))
            }
            _ => Self::Open,
        }
    }

    /// The length of the request whose PDU begins with `start`.
    pub fn of_request(start: &[u8]) -> Self {
        let Some(&function) = start.first() else { return Self::Incomplete };
        match function {
            READ_COILS..=WRITE_REGISTER => Self::Known(5),
            READ_EXCEPTION_STATUS | READ_EVENT_COUNTER | READ_EVENT_LOG | REPORT_SERVER_ID => {
                Self::Known(1)
            }
            WRITE_COILS | WRITE_REGISTERS => Self::counted_at(start, 5),
            READ_FILE_RECORD | WRITE_FILE_RECORD => Self::counted_at(start, 1),
            MASK_WRITE_REGISTER => Self::Known(7),
            WRITE_READ_REGISTERS => Self::counted_at(start, 9),
            READ_FIFO => Self::Known(3),
            DIAGNOSTICS if start.len() < 3 => Self::Incomplete,
            DIAGNOSTICS if is_public_diagnostic(start) => Self::Known(5),
            ENCAPSULATED if start.len() < 2 => Self::Incomplete,
            ENCAPSULATED if start.get(1) == Some(&DEVICE_IDENTIFICATION) => Self::Known(4),
            _ => Self::Open,
        }
    }

    fn counted_at(pdu: &[u8], offset: usize) -> Self {
        let length = |&count| Self::Known(offset + 1 + usize::from(count));
        pdu.get(offset).map_or(Self::Incomplete, length)
    }
}

pub(crate) fn is_public_diagnostic(pdu: &[u8]) -> bool {
    word(pdu, 1).is_some_and(|it| it <= PUBLIC_DIAGNOSTICS_MAX)
}

/// Whether a reply of `length` bytes is what the well-formed `request` asks for, or `None` if the
/// request doesn't settle that. Registers may have 16 or 32 bits.
pub fn reply_length_fits(request: &[u8], length: usize) -> Option<bool> {
    let usual = reply_length(request)?;
    let has_registers = matches!(
        request,
        [READ_HOLDING_REGISTERS | READ_INPUT_REGISTERS | WRITE_READ_REGISTERS, ..]
    );
    Some(length == usual || has_registers && length == 2 * usual - 2)
}

/// The length of the reply that the well-formed `request` asks for, with registers of 16 bits.
pub fn reply_length(request: &[u8]) -> Option<usize> {
    let &[function, _, _, high, low, ..] = request else { return None };
    let quantity = usize::from(u16::from_be_bytes([high, low]));
    Some(match function {
        READ_COILS | READ_DISCRETE_INPUTS => 2 + quantity.div_ceil(8),
        READ_HOLDING_REGISTERS | READ_INPUT_REGISTERS | WRITE_READ_REGISTERS => 2 + 2 * quantity,
        WRITE_COIL | WRITE_REGISTER | MASK_WRITE_REGISTER => request.len(),
        WRITE_COILS | WRITE_REGISTERS => 5,
        _ => return None,
    })
}

/// Whether an answer is the one that the specification gives to a write that was carried out.
/// A device that clamps a value, or takes fewer than it was sent, may say so in its answer.
pub fn is_usual_answer(request: &[u8], answer: &[u8]) -> bool {
    match request {
        [WRITE_COIL | WRITE_REGISTER, ..] => answer == request,
        [WRITE_COILS | WRITE_REGISTERS, ..] => Some(answer) == request.get(..5),
        _ => answer.first() == request.first(),
    }
}

/// Whether a device that carries out `request` may reply with the very same bytes.
pub fn may_confirm_itself(request: &[u8]) -> bool {
    let fits_its_layout = match Length::of_reply(request) {
        Length::Known(length) => length == request.len() || request.starts_with(&[WRITE_REGISTER]),
        Length::Incomplete => false,
        Length::Open => !request.starts_with(&[ENCAPSULATED, DEVICE_IDENTIFICATION]),
    };
    fits_its_layout && reply_length_fits(request, request.len()) != Some(false)
}
