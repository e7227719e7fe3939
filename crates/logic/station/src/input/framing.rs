//! Tells from a connection's first bytes how its requests are framed.
//!
//! An RTU request for address 0 also reads as a Modbus TCP frame, and then as a command that nobody
//! sent. Only the first frame is examined, because on a long-lived connection some transaction id
//! would sooner or later give a true Modbus TCP frame a valid RTU checksum. For the same
//! reason, a controller that doesn't take RTU gets every whole request of the standard.

use std::io;

use qgate_modbus::function::{
    MASK_WRITE_REGISTER, WRITE_COILS, WRITE_READ_REGISTERS, WRITE_REGISTERS,
};
use qgate_modbus::{
    Access, Frame, FramingError, HEADER_LEN, Layouts, Length, classify, function, rtu,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Framing {
    /// Modbus TCP, or something that its parser will refuse.
    Mbap,
    Rtu,
}

/// Why a station's bytes can't be split into requests.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFraming {
    /// They are no Modbus TCP.
    #[error(transparent)]
    Mbap(#[from] FramingError),
    /// They are no RTU.
    #[error(transparent)]
    Rtu(#[from] rtu::Error),
    /// They may be an RTU request that begins so, and that `request_lengths` lacks.
    #[error("the length of an RTU request that begins with {0:?} is unknown")]
    Unlisted(Vec<u8>),
    /// They are RTU, for a controller that takes only Modbus TCP.
    #[error("the station sends RTU frames, which this controller doesn't take")]
    UnexpectedRtu,
    /// They are a request in either framing.
    #[error("the first request is a write in RTU, and another request in Modbus TCP; read first")]
    Ambiguous,
}

/// Why a connection's input ended early.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The connection has broken.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Its bytes make no request.
    #[error(transparent)]
    Framing(#[from] BadFraming),
    /// It stopped in the middle of a request.
    #[error("the rest of a frame never came")]
    Unfinished,
}

impl Framing {
    /// The framing in which to serve a stream that starts with these bytes, or `None` if more are
    /// needed. RTU is served where a direct connection would have taken it.
    pub(super) fn choose(
        layouts: Layouts<'_>,
        start: &[u8],
        takes_rtu: bool,
    ) -> Result<Option<Self>, BadFraming> {
        // Its address stands where Modbus TCP has zeros, so it can be nothing else.
        if takes_rtu && start.get(1..).is_some_and(|pdu| layouts.dialect.is_wide_write(pdu)) {
            return Ok(Some(Self::Rtu));
        }
        let is_write = |it: rtu::Frame<'_>| classify(it.pdu) != Ok(Access::Read);
        if !takes_rtu {
            return Self::choose_without_rtu(layouts, start);
        }
        match detect(layouts, start) {
            Some(Self::Rtu)
                if rtu::Frame::recognise_request(layouts, start)?.is_some_and(is_write)
                    && Frame::parse(start).is_ok_and(|frame| frame.is_some_and(is_plausible)) =>
            {
                Err(BadFraming::Ambiguous)
            }
            // It can't be Modbus TCP, so the rest of an RTU request may yet come.
            Some(Self::Mbap)
                if Frame::parse(start).is_err()
                    && matches!(rtu::Frame::recognise_request(layouts, start), Ok(None)) =>
            {
                Ok(None)
            }
            framing => Ok(framing),
        }
    }

    fn choose_without_rtu(layouts: Layouts<'_>, start: &[u8]) -> Result<Option<Self>, BadFraming> {
        let well_formed = |stream: &[u8]| {
            let frame = Frame::parse(stream).ok()??;
            is_plausible(frame).then(|| frame.wire_len())
        };
        match (Frame::parse(start), count_rtu_frames(layouts, start)) {
            _ if count_frames(start, well_formed) > 0 => Ok(Some(Self::Mbap)),
            // One checksum can match by chance, so the rest of a Modbus TCP frame may yet come.
            (Ok(None), 0 | 1) => Ok(None),
            (_, 1..) => Err(BadFraming::UnexpectedRtu),
            (Ok(_), 0) => Ok(Some(Self::Mbap)),
            (Err(_), 0) => Ok(detect(layouts, start).map(|_| Self::Mbap)),
        }
    }

    /// The request at the start of `stream`, and its size there. RTU has no ids, so each gets 0.
    pub(super) fn parse<'a>(
        self,
        layouts: Layouts<'_>,
        stream: &'a [u8],
    ) -> Result<Option<(Frame<'a>, usize)>, BadFraming> {
        let explain = |error: rtu::Error| match layouts.missing_entry(&stream[1..]) {
            Some(begins) => BadFraming::Unlisted(begins.into()),
            None => error.into(),
        };
        Ok(match self {
            Self::Mbap => Frame::parse(stream)?.map(|frame| (frame, frame.wire_len())),
            Self::Rtu => rtu::Frame::parse_request(layouts, stream)
                .map_err(explain)?
                .map(|it| (Frame { transaction: 0, unit: it.unit, pdu: it.pdu }, it.wire_len())),
        })
    }

    pub(crate) fn encode(self, reply: Frame<'_>, out: &mut Vec<u8>) {
        match self {
            Self::Mbap => reply.encode(out),
            Self::Rtu => rtu::Frame { unit: reply.unit, pdu: reply.pdu }.encode(out),
        }
    }
}

/// Whether a frame is a request of the standard. Any bytes would pass for a vendor's.
fn is_plausible(frame: Frame<'_>) -> bool {
    !function::is_vendor(frame.pdu[0]) && classify(frame.pdu).is_ok()
}

/// How many RTU requests `stream` consists of, or 0 if it has anything else.
pub(super) fn count_rtu_frames(layouts: Layouts<'_>, stream: &[u8]) -> usize {
    count_frames(stream, |stream| {
        Some(rtu::Frame::recognise_request(layouts, stream).ok()??.wire_len())
    })
}

fn count_frames(mut stream: &[u8], length: impl Fn(&[u8]) -> Option<usize>) -> usize {
    let mut count = 0;
    while let Some(length) = length(stream) {
        (stream, count) = (&stream[length..], count + 1);
    }
    if stream.is_empty() { count } else { 0 }
}

fn detect(layouts: Layouts<'_>, start: &[u8]) -> Option<Framing> {
    match rtu::Frame::recognise_request(layouts, start) {
        // A first transaction id under 5 looks like a read of unit 0.
        Ok(Some(rtu::Frame { unit: 0, pdu: [0, ..] })) => Some(Framing::Mbap),
        Ok(Some(rtu::Frame { unit: 0, pdu: [1..=4, ..] })) => match Frame::parse(start) {
            _ if count_rtu_frames(layouts, start) > 1 => Some(Framing::Rtu),
            Ok(Some(frame)) if is_plausible(frame) => Some(Framing::Mbap),
            Ok(None) if may_begin_a_standard_request(start) => None,
            _ => Some(Framing::Rtu),
        },
        Ok(Some(_)) => Some(Framing::Rtu),
        Ok(None) if may_begin_an_rtu_write(start) => None,
        Ok(None) | Err(_) => Some(Framing::Mbap),
    }
}

/// Whether a Modbus TCP header is followed by a function of the standard that can have its length.
fn may_begin_a_standard_request(start: &[u8]) -> bool {
    let (stated, pdu) = (usize::from(start[5]), &start[HEADER_LEN..]);
    function::name(pdu[0]).is_some()
        && !matches!(Length::of_request(pdu), Length::Known(length) if length + 1 != stated)
}

/// Whether these bytes are the start of a request, as far as any layout can show.
pub(super) fn is_unfinished_request(layouts: Layouts<'_>, start: &[u8]) -> bool {
    let with = |byte: u8| [start, &[byte]].concat();
    let ends_with = |byte| matches!(rtu::Frame::parse_request(layouts, &with(byte)), Ok(Some(it)) if classify(it.pdu).is_ok());
    let is_declared = || layouts.declared.iter().any(|it| it.may_fit(&start[1..]));
    matches!(rtu::Frame::parse_request(layouts, start), Ok(None))
        && (start.len() >= 7 && (may_begin_an_rtu_write(&with(0)) || is_declared())
            || (0..=255).any(ends_with))
}

fn may_begin_an_rtu_write(start: &[u8]) -> bool {
    let [_unit, function, _, _, high, low, byte_count, _, ..] = *start else { return true };
    let (quantity, bytes) = (u32::from(u16::from_be_bytes([high, low])), u32::from(byte_count));
    match function {
        WRITE_COILS => bytes == quantity.div_ceil(8),
        WRITE_REGISTERS => bytes == 2 * quantity || bytes == 4 * quantity,
        MASK_WRITE_REGISTER => true,
        WRITE_READ_REGISTERS => match *start {
            [_, _, _, _, _, _, _, _, high, low, bytes, ..] => {
                high == 0 && low > 0 && bytes / 2 == low
            }
            _ => true,
        },
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose(start: &[u8], takes_rtu: bool) -> Result<Option<Framing>, BadFraming> {
        Framing::choose(Layouts::STANDARD, start, takes_rtu)
    }

    fn detect(start: &[u8]) -> Option<Framing> {
        super::detect(Layouts::STANDARD, start)
    }

    fn rtu_requests() -> impl Iterator<Item = Vec<u8>> {
        (1..=100u8).flat_map(|n| {
            let data = |bytes: u8| [vec![bytes], vec![7; bytes.into()]].concat();
            [
                vec![3, 0, 0, 0, n],
                vec![6, 0, 0, 0, n],
                [vec![15, 0, 0, 0, n], data(n.div_ceil(8))].concat(),
                [vec![16, 0, 0, 0, n], data(2 * n)].concat(),
                vec![22, 0, 0, 0, n, 0, 1],
                [vec![23, 0, 0, 0, n, 0, 9, 0, 2], data(4)].concat(),
            ]
        })
    }

    #[test]
    fn no_part_of_an_rtu_request_is_taken_for_a_modbus_tcp_frame() {
        for pdu in rtu_requests() {
            let mut bytes = Vec::new();
            rtu::Frame { unit: 2, pdu: &pdu }.encode(&mut bytes);
            assert_eq!(detect(&bytes), Some(Framing::Rtu));
            for part in (0..bytes.len()).map(|len| &bytes[..len]) {
                assert_eq!(detect(part), None, "{part:02x?}");
            }
        }
    }

    #[test]
    fn a_first_rtu_request_without_a_known_layout_may_come_in_pieces() {
        for pdu in [&b"\x41user=op;pin=1234"[..], &[21, 9, 6, 0, 4, 0, 7, 0, 1, 6, 0xaf]] {
            let mut bytes = Vec::new();
            rtu::Frame { unit: 1, pdu }.encode(&mut bytes);
            assert!((0..bytes.len()).all(|len| choose(&bytes[..len], true) == Ok(None)));
            assert_eq!(choose(&bytes, true), Ok(Some(Framing::Rtu)));
        }
    }

    #[test]
    fn a_write_that_is_also_a_modbus_tcp_request_is_served_in_neither_framing() {
        // As Modbus TCP, this asks unit 8 for its event counter.
        let write = [1, 6, 0, 0, 0, 2, 8, 11];
        assert_eq!(choose(&write, true), Err(BadFraming::Ambiguous));
        let read = [1, 3, 0, 0, 0, 2, 0xc4, 11];
        assert_eq!(choose(&read, true), Ok(Some(Framing::Rtu)));
        assert_eq!(choose(&write, false), Ok(Some(Framing::Mbap)));
    }

    #[test]
    fn a_controller_without_rtu_gets_every_first_frame_however_it_is_cut_up() {
        let pdus = [&[3, 0, 100, 0, 10][..], &[6, 0, 0, 0, 1], &[16, 0, 40, 0, 1, 2, 0, 5]];
        for (transaction, unit) in
            (0..0x1800).flat_map(|id| [12, 18, 24, id as u8].map(|it| (id, it)))
        {
            pdus.iter().for_each(|pdu| assert_is_served(Frame { transaction, unit, pdu }));
        }
        // In these, the unit and the function are the RTU checksum of the six bytes before them.
        for [high, low] in (0..=u16::MAX).map(u16::to_be_bytes) {
            let mut rtu = Vec::new();
            rtu::Frame { unit: high, pdu: &[low, 0, 0, 0, 6] }.encode(&mut rtu);
            if let (unit, function @ (3 | 4 | 6)) = (rtu[6], rtu[7]) {
                let transaction = u16::from_be_bytes([high, low]);
                assert_is_served(Frame { transaction, unit, pdu: &[function, 0, 100, 0, 10] });
            }
        }
    }

    fn assert_is_served(frame: Frame<'_>) {
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        assert!((0..bytes.len()).all(|len| choose(&bytes[..len], false) == Ok(None)));
        assert_eq!(choose(&bytes, false), Ok(Some(Framing::Mbap)), "{bytes:02x?}");
    }

    #[test]
    fn an_rtu_station_s_retry_does_not_complete_a_modbus_tcp_frame() {
        let mut write = Vec::new();
        rtu::Frame { unit: 1, pdu: &[6, 0, 0, 0, 6] }.encode(&mut write);
        assert_eq!(choose(&write, false), Ok(None));
        assert_eq!(choose(&write.repeat(2), false), Err(BadFraming::UnexpectedRtu));
    }

    #[test]
    fn an_rtu_read_of_unit_0_is_served_as_rtu_by_its_second_try() {
        let mut waits = 0;
        for (function, count) in (1..=4).flat_map(|it| (1..=255).map(move |count| (it, count))) {
            for address in [0, 1] {
                let mut read = Vec::new();
                rtu::Frame { unit: 0, pdu: &[function, 0, address, 0, count] }.encode(&mut read);
                assert_ne!(choose(&read, true), Ok(Some(Framing::Mbap)), "{read:02x?}");
                assert_eq!(choose(&read.repeat(2), true), Ok(Some(Framing::Rtu)));
                waits += usize::from(choose(&read, true) == Ok(None));
            }
        }
        assert!(waits < 50, "{waits} first tries get no answer");
    }

    #[test]
    fn no_transaction_id_makes_a_first_read_of_address_0_wait_for_more() {
        for transaction in 0..=u16::MAX {
            let mut bytes = Vec::new();
            Frame { transaction, unit: 1, pdu: &[3, 0, 0, 0, 1] }.encode(&mut bytes);
            assert_ne!(detect(&bytes), None, "{bytes:02x?}");
        }
    }

    #[test]
    fn the_usual_first_frames_of_modbus_tcp_pass_at_once() {
        for (transaction, unit) in (0..=4).flat_map(|id| (0..=255).map(move |unit| (id, unit))) {
            for pdu in rtu_requests().chain([vec![7], vec![17], vec![43, 14, 1, 0]]) {
                let mut bytes = Vec::new();
                Frame { transaction, unit, pdu: &pdu }.encode(&mut bytes);
                assert_eq!(detect(&bytes), Some(Framing::Mbap), "{bytes:02x?}");
            }
        }
    }
}
