//! The byte or two that some adapters add behind each RTU request.
//!
//! A serial line ends a frame by silence, which TCP doesn't carry. So they may also be the start of
//! the next request, and only its checksum tells.

use qgate_cell::{Instant, TIMEOUT_MIN};
use qgate_modbus::{Dialect, rtu};

use super::connection::PARTIAL_FRAME_TIME_MAX;

pub(super) const PADDING_MAX: usize = 2;

/// The bytes that came right behind the last request, until they are known to be one or the other.
#[derive(Default)]
pub(super) struct Padding {
    bytes: Vec<u8>,
    /// After this they can be the start of nothing.
    until: Instant,
    /// Until this the station awaits its reply, and so has no reason to begin another request.
    awaited_until: Instant,
}

impl Padding {
    pub(super) fn handle_request(&mut self, came_at: Instant) {
        self.clear();
        self.awaited_until = came_at + TIMEOUT_MIN;
    }

    pub(super) fn handle_reply(&mut self, now: Instant) {
        self.awaited_until = self.awaited_until.min(now);
    }

    /// Whether `len` further bytes may be padding, if the last of them came `at` that time.
    pub(super) fn admits(&self, len: usize, at: Instant) -> bool {
        self.bytes.len() + len <= PADDING_MAX && at <= self.awaited_until
    }

    pub(super) fn keep(&mut self, now: Instant, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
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

    /// Takes a `stream` that begins with them, and leaves off those that aren't part of its request.
    pub(super) fn strip<'a>(&mut self, dialect: Dialect, stream: &'a [u8]) -> &'a [u8] {
        if self.bytes.is_empty() {
            return stream;
        }
        let parse = |start| rtu::Frame::parse_first_request(dialect, &stream[start..]);
        let starts = (0..=self.bytes.len()).rev();
        let whole = starts.clone().find(|&it| matches!(parse(it), Ok(Some(_))));
        let start = whole.or_else(|| starts.clone().find(|&it| parse(it).is_ok())).unwrap_or(0);
        self.bytes.truncate(if whole.is_some() { 0 } else { start });
        &stream[start..]
    }
}
