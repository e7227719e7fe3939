//! A station's socket that loses nothing and takes no time.

use std::io;

use qgate_cell::{Instant, Now};
use qgate_modbus::Frame;
use qgate_station::{Position, Received, Socket, TcpState};

#[derive(Default)]
pub(super) struct Wire {
    pub(super) now: Instant,
    /// That of the last request.
    pub(super) transaction: u16,
    pub(super) unread: Vec<u8>,
    /// How many frames the station has been sent.
    pub(super) answers: u64,
    sent: u64,
}

impl Socket for Wire {
    type Probe = ();

    fn instant(&mut self) -> Instant {
        self.now
    }

    fn receive(&mut self, buffer: &mut [u8], _: Now, time: Now) -> io::Result<Received> {
        let len = self.peek(buffer);
        self.unread.drain(..len);
        Ok(Received { len, last_byte: time.instant, time })
    }

    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        io::Read::read(&mut &self.unread[..], buffer).unwrap()
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut rest = bytes;
        while let Some(frame) = Frame::parse(rest).unwrap() {
            (rest, self.answers) = (&rest[frame.wire_len()..], self.answers + 1);
        }
        self.sent += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn acknowledge(&mut self) {}

    fn state(&mut self) -> TcpState {
        TcpState { is_established: true, bytes_acknowledged: self.sent, ..TcpState::default() }
    }

    fn unacknowledged(&mut self) -> u64 {
        0
    }

    fn locate(&mut self) -> io::Result<(Position, ())> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn probe(&mut self, (): (), _: bool) -> io::Result<()> {
        unreachable!("nothing can be located")
    }
}
