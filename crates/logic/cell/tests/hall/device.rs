//! The sockets to a controller that answers at once.

use std::io;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::Controller;
use qgate_device::{Dial, DialError, Guard, SocketId, SocketPath, Sockets};
use qgate_modbus::Frame;

#[derive(Default)]
pub(super) struct InstantDevice {
    pub(super) now: Instant,
    /// It takes a write, and then closes the connection instead of answering.
    pub(super) is_mute: bool,
    replies: Vec<u8>,
    has_closed: bool,
    has_news: bool,
}

impl InstantDevice {
    pub(super) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }
}

impl Sockets for InstantDevice {
    fn now(&self) -> Instant {
        self.now
    }

    fn configure(&mut self, _: &Controller) {}

    fn dial(&mut self, _: SocketId, _: Dial) -> Result<SocketPath, DialError> {
        let source = ([127, 0, 0, 1], 1).into();
        Ok(SocketPath { source, guard: Guard::Loopback, retransmit_after: None })
    }

    fn is_established(&mut self, _: SocketId) -> io::Result<bool> {
        Ok(true)
    }

    fn is_current(&self, _: SocketId) -> bool {
        true
    }

    fn least_round_trip(&self, _: SocketId) -> Duration {
        Duration::ZERO
    }

    fn fence(&mut self, _: SocketId, limit: Instant) -> io::Result<Instant> {
        Ok(limit)
    }

    fn send(&mut self, _: Instant, _: SocketId, bytes: &[u8]) -> io::Result<usize> {
        let mut rest = bytes;
        while let Ok(Some(request)) = Frame::parse(rest) {
            rest = &rest[request.wire_len()..];
            let data = [3, 2 * request.pdu[4], 0, 0, 0, 0, 0, 0, 0, 0];
            match request.pdu[0] {
                3 => Frame { pdu: &data[..2 + usize::from(data[1])], ..request }
                    .encode(&mut self.replies),
                _ if self.is_mute => self.has_closed = true,
                _ => Frame { pdu: &request.pdu[..5], ..request }.encode(&mut self.replies),
            }
        }
        self.has_news = true;
        Ok(bytes.len())
    }

    fn sent_at(&self, _: SocketId) -> Option<Instant> {
        Some(self.now)
    }

    fn receive(&mut self, _: Instant, _: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let len = self.replies.len();
        input.append(&mut self.replies);
        if len > 0 || self.has_closed { Ok(len) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn acknowledge(&mut self, _: SocketId) -> io::Result<()> {
        Ok(())
    }

    fn unacknowledged_bytes(&self, _: SocketId) -> u64 {
        0
    }

    fn unsent_bytes(&self, _: SocketId) -> u64 {
        0
    }

    fn half_close(&mut self, _: SocketId) -> io::Result<()> {
        Ok(())
    }

    fn close(&mut self, _: SocketId) {
        self.has_closed = false;
    }

    fn silence(&mut self, _: SocketId) {}
}
