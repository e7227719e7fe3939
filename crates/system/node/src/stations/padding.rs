//! The byte or two that some adapters add behind each RTU request.
//!
//! A serial line ends a frame by silence, which TCP doesn't carry. So they may also be the start of
//! the next request, and only its checksum tells.

use qgate_cell::Instant;
use qgate_modbus::{Dialect, rtu};

use super::connection::PARTIAL_FRAME_TIME_MAX;

pub(super) const PADDING_MAX: usize = 2;

/// The bytes that came with the last request, until they are known to be one or the other.
#[derive(Default)]
pub(super) struct Padding {
    bytes: Vec<u8>,
    /// After this they can be the start of nothing.
    until: Instant,
}

impl Padding {
    pub(super) fn keep(&mut self, now: Instant, bytes: &[u8]) {
        bytes.clone_into(&mut self.bytes);
        self.until = now + PARTIAL_FRAME_TIME_MAX;
    }

    pub(super) fn clear(&mut self) {
        self.bytes.clear();
    }

    /// What to put before the bytes that are read now.
    pub(super) fn bytes(&mut self, now: Instant) -> &[u8] {
        if self.until < now {
            self.clear();
        }
        &self.bytes
    }

    /// Takes a `stream` that begins with them, and leaves them off unless they belong to its request.
    pub(super) fn strip<'a>(&mut self, dialect: Dialect, stream: &'a [u8]) -> &'a [u8] {
        if self.bytes.is_empty() {
            return stream;
        }
        let rest = &stream[self.bytes.len()..];
        let request = match [rest, stream].map(|it| rtu::Frame::parse_first_request(dialect, it)) {
            [Ok(Some(_)), _] => rest,
            [Err(_), _] | [_, Ok(Some(_))] => stream,
            [Ok(None), _] => return rest,
        };
        self.clear();
        request
    }
}
