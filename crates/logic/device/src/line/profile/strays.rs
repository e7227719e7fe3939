//! Finds whole replies among the bytes that went to no request.

use qgate_modbus::{FRAME_LEN_MAX, Frame, rtu};

/// The latest stray bytes, in which a reply may have begun.
#[derive(Default)]
pub(crate) struct Strays {
    bytes: Vec<u8>,
    /// How many of them came last. A reply that ended earlier was of no interest then.
    fresh: usize,
}

impl Strays {
    pub(crate) fn push(&mut self, bytes: &[u8]) {
        self.bytes.drain(..self.bytes.len().saturating_sub(FRAME_LEN_MAX));
        self.bytes.extend_from_slice(bytes);
        self.fresh = bytes.len();
    }

    /// Takes the next reply's unit id and PDU. An RTU frame counts only if its id `is_expected`.
    pub(crate) fn pop(
        &mut self,
        is_rtu: bool,
        is_expected: impl Fn(u8) -> bool,
    ) -> Option<(u8, Vec<u8>)> {
        let reply_at = |at: usize| match &self.bytes[at..] {
            bytes if !is_rtu => {
                let frame = Frame::parse(bytes).ok()??;
                Some((at + frame.wire_len(), frame.unit, frame.pdu.to_vec()))
            }
            bytes if is_expected(bytes[0]) => {
                let frame = rtu::Frame::parse_padded_reply(bytes, 0).ok()??;
                Some((at + frame.wire_len(), frame.unit, frame.pdu.to_vec()))
            }
            _ => None,
        };
        let len = self.bytes.len();
        let (end, unit, pdu) = (0..len).filter_map(reply_at).find(|it| it.0 + self.fresh > len)?;
        self.bytes.drain(..end);
        Some((unit, pdu))
    }
}
