//! The datagrams between one port of a host and one door, which count as a connection.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read};
use std::net::SocketAddr;
use std::time::Duration;

use qgate_cell::Instant;
use socket2::Socket;

use crate::flow::{CALLED, CALLER, Moved, Progress};

/// It ends when neither side has sent for this long.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// What is kept while it waits for its record. More is lost, as on any network.
const WAITING_MAX: usize = 64;
const WAITING_BYTES_MAX: usize = 64 << 10;
/// What one fragment holds on Ethernet, under the headers of IPv6 and UDP.
const FRAGMENT_BYTES: usize = 1440;

pub(crate) struct Datagrams {
    /// How many it has sent on, in both directions. The count wraps.
    pub(crate) packets: u32,
    caller: SocketAddr,
    waiting: VecDeque<Vec<u8>>,
    used_at: Instant,
}

impl Datagrams {
    pub(crate) fn new(now: Instant, caller: SocketAddr) -> Self {
        Self { packets: 0, caller, waiting: VecDeque::new(), used_at: now }
    }

    /// Takes one of the caller's, which all come by the door's socket.
    pub(crate) fn push(&mut self, now: Instant, datagram: &[u8]) {
        let bytes = self.waiting.iter().map(Vec::len).sum::<usize>() + datagram.len();
        if self.waiting.len() < WAITING_MAX && bytes <= WAITING_BYTES_MAX {
            self.waiting.push_back(datagram.to_vec());
        }
        self.used_at = now;
    }

    pub(crate) fn advance(
        &mut self,
        now: Instant,
        [door, mut called]: [&Socket; 2],
        buffer: &mut [u8],
        moved: &mut Moved,
    ) -> Progress {
        if let Some(datagram) = self.waiting.pop_front() {
            self.count(datagram.len());
            moved[CALLER] += called.send(&datagram).unwrap_or(0) as u64;
        }
        match called.read(buffer).map_err(|error| error.kind()) {
            Ok(len) => {
                self.count(len);
                moved[CALLED] +=
                    door.send_to(&buffer[..len], &self.caller.into()).unwrap_or(0) as u64;
                self.used_at = now;
                Progress::Busy
            }
            Err(ErrorKind::WouldBlock) if !self.waiting.is_empty() => Progress::Busy,
            Err(ErrorKind::WouldBlock) if now < self.used_at + IDLE_MAX => Progress::Waiting,
            Err(ErrorKind::WouldBlock) => Progress::Silent,
            Err(_) => Progress::EndedBy(CALLED),
        }
    }

    fn count(&mut self, len: usize) {
        self.packets = self.packets.wrapping_add(1 + (len / FRAGMENT_BYTES) as u32);
    }
}
