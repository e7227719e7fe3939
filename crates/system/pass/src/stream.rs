//! Joins two TCP connections, and passes on how each of them ends.

use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::time::Duration;

use qgate_device_io::unacknowledged_bytes;
use socket2::{Socket, TcpKeepalive};

use crate::flow::{Moved, Progress, SIDES, Side};

/// Bounds what one connection has in the queues of a controller's cable, where writes would wait
/// behind it. `journal/other-protocols.md` has the measurements.
const CONTROLLER_WINDOW_BYTES: usize = 4 << 10;
/// The other end may be far away.
const REMOTE_WINDOW_BYTES: usize = 64 << 10;
const READ_BYTES_MAX: usize = 4 << 10;
/// An end that acknowledges nothing for this long has gone.
const SILENCE_MAX: Duration = Duration::from_secs(60);

pub(crate) fn set_options(socket: &Socket, faces_controller: bool) -> io::Result<()> {
    // A connection that is cut must not look complete, nor go on sending after its end is logged.
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_nodelay(true)?;
    let window = if faces_controller { CONTROLLER_WINDOW_BYTES } else { REMOTE_WINDOW_BYTES };
    socket.set_send_buffer_size(window)?;
    socket.set_recv_buffer_size(window)?;
    let gap = SILENCE_MAX / 4;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(gap).with_interval(gap))?;
    socket.set_tcp_user_timeout(Some(SILENCE_MAX))
}

#[derive(Default)]
pub(crate) struct Stream {
    ends: [End; 2],
    /// Who ended it first, and whether by falling silent.
    first_end: Option<(Side, bool)>,
}

#[derive(Default)]
struct End {
    /// Its bytes that the other side has yet to take.
    waiting: Vec<u8>,
    /// It will send no more, and the other side has taken all.
    is_drained: bool,
    /// It will take no more.
    is_broken: bool,
}

impl Stream {
    pub(crate) fn advance(
        &mut self,
        sockets: [&Socket; 2],
        buffer: &mut [u8],
        moved: &mut Moved,
    ) -> Progress {
        let mut has_more = false;
        for side in SIDES {
            has_more |= self.copy(side, sockets, &mut buffer[..READ_BYTES_MAX], moved);
        }
        // An end that is neither read nor written would never show its error.
        for side in SIDES {
            let End { waiting, is_drained, .. } = &self.ends[side];
            if (*is_drained || !waiting.is_empty())
                && let Ok(Some(error)) = sockets[side].take_error()
            {
                self.fail(side, &error);
                has_more = true;
            }
        }
        let is_delivered = |side: Side| {
            self.ends[1 - side].is_broken
                || self.ends[side].is_drained && unacknowledged_bytes(sockets[1 - side]) == 0
        };
        match self.first_end.filter(|_| SIDES.into_iter().all(is_delivered)) {
            Some((_, true)) => Progress::Silent,
            Some((side, false)) => Progress::EndedBy(side),
            None if has_more => Progress::Busy,
            None => Progress::Waiting,
        }
    }

    /// Takes one step with the bytes that come `from` one side, and says if another may follow.
    fn copy(
        &mut self,
        from: Side,
        mut sockets: [&Socket; 2],
        buffer: &mut [u8],
        moved: &mut Moved,
    ) -> bool {
        let to = 1 - from;
        if self.ends[from].is_drained || self.ends[to].is_broken {
            return false;
        }
        if self.ends[from].waiting.is_empty() {
            match sockets[from].read(buffer) {
                // A shutdown would abort a handshake, and an empty send waits for its end.
                Ok(0) if let Err(error) = sockets[to].send(&[]) => return self.fail(to, &error),
                Ok(0) => {
                    self.ends[from].is_drained = true;
                    self.first_end.get_or_insert((from, false));
                    if !self.ends[from].is_broken
                        && let Err(error) = sockets[to].shutdown(Shutdown::Write)
                    {
                        self.fail(to, &error);
                    }
                    return false;
                }
                Ok(len) => self.ends[from].waiting.extend(&buffer[..len]),
                Err(error) => return self.fail(from, &error),
            }
        }
        match sockets[to].send(&self.ends[from].waiting) {
            Ok(len) => {
                self.ends[from].waiting.drain(..len);
                moved[from] += len as u64;
                true
            }
            Err(error) => self.fail(to, &error),
        }
    }

    /// Says whether the error is one. What the side sent before it can still be read.
    fn fail(&mut self, side: Side, error: &io::Error) -> bool {
        if error.kind() != ErrorKind::WouldBlock {
            self.ends[side].is_broken = true;
            self.first_end.get_or_insert((side, error.kind() == ErrorKind::TimedOut));
        }
        error.kind() != ErrorKind::WouldBlock
    }
}
