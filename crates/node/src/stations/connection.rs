//! One station's connection: requests in, replies out.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_cell::{Delivery, Instant, Now, RequestId};
use qgate_modbus::{Frame, FramingError};

use super::acknowledgements::{Acknowledgements, KERNEL_DELAY_MAX};
use super::arrival::{self, Receipt};
use super::delivery::Answers;
use crate::clock;

/// A connection isn't read while this many of its requests are open.
const OUTSTANDING_MAX: usize = 256;
/// How long the rest of a frame may take to follow its start.
pub(super) const PARTIAL_FRAME_TIME_MAX: Duration = Duration::from_secs(2);

pub(super) struct Connection {
    /// Never used for another connection.
    pub(super) id: u64,
    /// The slot of the port that it came in on.
    pub(super) port: usize,
    pub(super) station: SocketAddr,
    pub(super) active_at: Instant,
    /// Requests that await their end.
    pub(super) outstanding: usize,
    /// It has a place in the queue of sockets to read.
    pub(super) queued_to_read: bool,
    /// It has a place in the queue of sockets to write.
    pub(super) queued_to_write: bool,
    socket: TcpStream,
    input: Input,
    /// The station has sent a FIN or a reset, perhaps behind bytes that are still to be read.
    hung_up: bool,
    /// Every byte that is still to be read arrived after this.
    empty_at: Now,
    /// The start of a frame, and when it was read.
    partial: Vec<u8>,
    partial_since: Instant,
    last_transaction: Option<u16>,
    /// Kept once the station has sent a request without waiting for the one before.
    acknowledgements: Option<Acknowledgements>,
    unsent: Vec<u8>,
    answers: Answers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Input {
    Empty,
    Readable,
    /// Nothing more will be read. The connection closes when its last reply is out.
    Ended,
}

/// A whole frame, not yet checked.
pub(super) struct Arrived<'a> {
    pub(super) frame: Frame<'a>,
    /// A time no later than its arrival for the deadline, and the likeliest for the record.
    pub(super) at: Now,
    pub(super) ids_advance: bool,
}

/// Why a connection's input ended early.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Framing(#[from] FramingError),
    #[error("the rest of a frame never came")]
    Unfinished,
}

impl Connection {
    /// Wraps a socket that can have received nothing before `empty_at`.
    pub(super) fn new(
        id: u64,
        port: usize,
        (socket, station): (TcpStream, SocketAddr),
        empty_at: Now,
    ) -> Self {
        Self {
            id,
            port,
            // A listener on `::` sees IPv4 stations under mapped addresses.
            station: SocketAddr::new(station.ip().to_canonical(), station.port()),
            active_at: empty_at.instant,
            outstanding: 0,
            queued_to_read: false,
            queued_to_write: false,
            socket,
            input: Input::Readable,
            hung_up: false,
            empty_at,
            partial: Vec::new(),
            partial_since: Instant::NEVER,
            last_transaction: None,
            acknowledgements: None,
            unsent: Vec::new(),
            answers: Answers::new(),
        }
    }

    /// Notes that something has come since `quiet_at`, when `epoll` had nothing to report.
    pub(super) fn handle_readable(&mut self, quiet_at: Now, hung_up: bool) {
        self.hung_up |= hung_up;
        if self.input == Input::Empty {
            self.input = Input::Readable;
            self.empty_at = clock::later(self.empty_at, quiet_at);
        }
    }

    /// Whether it has input, and has kept up with its replies well enough to be given more.
    pub(super) fn wants_read(&self) -> bool {
        self.input == Input::Readable
            && self.outstanding < OUTSTANDING_MAX
            && self.unsent.is_empty()
    }

    /// Reads once, and hands each whole frame to `take`, which says whether a reply will follow.
    pub(super) fn read(
        &mut self,
        now: Now,
        scratch: &mut [u8],
        take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<(), ReadError> {
        let result = self.read_frames(now, scratch, take);
        if result.is_err() {
            self.end_input();
        }
        result
    }

    /// Ends the input if a frame has stayed unfinished for too long.
    pub(super) fn check_partial_frame(&mut self, now: Instant) -> Result<(), ReadError> {
        if self.input == Input::Empty && now.since(self.partial_since) > PARTIAL_FRAME_TIME_MAX {
            self.end_input();
            return Err(ReadError::Unfinished);
        }
        Ok(())
    }

    /// Whether the station has closed its side, and so has probably stopped listening.
    pub(super) fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    /// Adds a reply to what the next [`Self::write`] sends.
    pub(super) fn push_reply(&mut self, frame: Frame<'_>, answers: Option<RequestId>) {
        frame.encode(&mut self.unsent);
        answers.into_iter().for_each(|write| self.answers.push(write, self.unsent.len()));
    }

    /// Sends as much as the socket takes, in one call.
    pub(super) fn write(&mut self, now: Instant) -> io::Result<()> {
        if self.unsent.is_empty() {
            return Ok(());
        }
        let sent = match self.socket.write(&self.unsent) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            result => result?,
        };
        self.acknowledgements.iter_mut().for_each(|owed| owed.handle_sent(clock::instant));
        self.unsent.drain(..sent);
        self.unsent.shrink_to(4096);
        self.answers.handle_sent(now, sent);
        Ok(())
    }

    /// When to call [`Self::acknowledge`], unless a reply leaves first.
    pub(super) fn acknowledge_at(&self) -> Option<Instant> {
        self.acknowledgements.as_ref()?.due_at()
    }

    /// Has the kernel send the acknowledgement that it's delaying.
    pub(super) fn acknowledge(&mut self) {
        // If the connection has broken, the next read says so.
        let _ = socket2::SockRef::from(&self.socket).set_tcp_quickack(true);
        self.acknowledgements.iter_mut().for_each(|owed| owed.handle_sent(clock::instant));
    }

    /// When to call [`Self::check_delivery`].
    pub(super) fn check_delivery_at(&self) -> Option<Instant> {
        self.answers.due_at()
    }

    /// Reports the answers to writes that the station's machine is slow to acknowledge.
    pub(super) fn check_delivery(&mut self, now: Instant, report: impl FnMut(RequestId, Delivery)) {
        self.answers.check(now, qgate_device::unacknowledged_bytes(&self.socket), report);
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Whether nothing is left to read, to wait for or to send.
    pub(super) fn is_finished(&self) -> bool {
        self.input == Input::Ended && self.outstanding == 0 && self.unsent.is_empty()
    }

    /// Closes the connection, and names the writes whose answers never left.
    pub(super) fn close(self) -> impl Iterator<Item = RequestId> {
        self.answers.into_unsent()
    }

    fn read_frames(
        &mut self,
        now: Now,
        scratch: &mut [u8],
        take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<(), ReadError> {
        if self.acknowledge_at().is_some_and(|due_at| due_at <= now.instant) {
            self.acknowledge();
        }
        let (kept, room) = scratch.split_at_mut(self.partial.len());
        kept.copy_from_slice(&self.partial);
        let empty_at = self.empty_at;
        let receipt = match arrival::receive(&self.socket, room, empty_at, now) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                (self.input, self.empty_at) = (Input::Empty, now);
                return Ok(());
            }
            result => result?,
        };
        if receipt.len == 0 {
            self.hung_up = true;
            self.input = Input::Ended;
            return if self.partial.is_empty() { Ok(()) } else { Err(ReadError::Unfinished) };
        }

        // A short read empties a stream socket, which saves the call that would say so.
        let is_drained = receipt.len < room.len();
        if is_drained && !self.hung_up {
            (self.input, self.empty_at) = (Input::Empty, now);
        }
        self.active_at = now.instant;

        let stream = &scratch[..self.partial.len() + receipt.len];
        let last_sent = self.take_frames(stream, empty_at.instant, receipt, take)?;
        self.acknowledgements.iter_mut().for_each(|owed| owed.handle_read(last_sent, is_drained));
        if !self.partial.is_empty() {
            self.partial_since = self.partial_since.min(now.instant);
            // Nagle's algorithm may be holding the rest back until this part is acknowledged.
            self.acknowledge();
        }
        Ok(())
    }

    /// Hands on the whole frames in `stream`, which came after `empty_at`.
    /// Returns the earliest that the station can have sent the last of them.
    fn take_frames(
        &mut self,
        mut stream: &[u8],
        empty_at: Instant,
        Receipt { last_byte, time, .. }: Receipt,
        mut take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<Instant, FramingError> {
        let (mut is_first, mut sent) = (true, empty_at);
        while let Some(frame) = Frame::parse(stream)? {
            stream = &stream[frame.wire_len()..];
            sent = match (stream.is_empty(), std::mem::take(&mut is_first)) {
                (true, true) => last_byte,
                // The frames before it lay unacknowledged, which may have held it up in the station.
                (true, false) => empty_at.max(last_byte - KERNEL_DELAY_MAX),
                (false, _) => empty_at,
            };
            if self.outstanding > 0 {
                self.acknowledgements.get_or_insert_default();
            }
            let instant = self.acknowledgements.as_ref().map_or(sent, |owed| owed.date(sent));
            let at = Now { instant, wall: time };
            let previous = self.last_transaction.replace(frame.transaction);
            let ids_advance = previous.is_some_and(|id| id != frame.transaction);
            self.outstanding += usize::from(take(Arrived { frame, at, ids_advance }));
            self.partial_since = Instant::NEVER;
        }
        stream.clone_into(&mut self.partial);
        Ok(sent)
    }

    fn end_input(&mut self) {
        self.input = Input::Ended;
        self.partial = Vec::new();
    }
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;

    const REQUEST: [u8; 12] = [0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1];

    fn arrivals(connection: &mut Connection) -> Vec<Instant> {
        let mut arrivals = Vec::new();
        let note = |arrived: Arrived<'_>| {
            arrivals.push(arrived.at.instant);
            true
        };
        connection.read(clock::now(), &mut [0; 1024], note).unwrap();
        arrivals
    }

    /// The station uses Nagle's algorithm, so each request waits until the last is acknowledged.
    #[test]
    fn a_request_held_up_by_a_stalled_node_counts_from_before_it_was_sent() {
        for (stall, reads_first) in [(20, true), (20, false), (70, true), (70, false)] {
            let listener = crate::stations::listen("127.0.0.1:0".parse().unwrap(), false).unwrap();
            let mut station = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            sleep(Duration::from_millis(20));
            let (socket, address) = listener.accept().unwrap();
            socket.set_nonblocking(true).unwrap();
            socket2::SockRef::from(&socket).set_tcp_quickack(false).unwrap();
            let mut node =
                Connection::new(0, 0, (TcpStream::from_std(socket), address), clock::now());
            node.outstanding = 1;

            station.write_all(&REQUEST).unwrap();
            let mut dates = if reads_first { arrivals(&mut node) } else { Vec::new() };
            station.write_all(&REQUEST).unwrap();
            let sent_by = clock::instant();
            sleep(Duration::from_millis(stall));
            while dates.len() < 2 {
                dates.extend(arrivals(&mut node));
            }
            assert!(dates[1] <= sent_by, "{stall} {reads_first}");
        }
    }
}
