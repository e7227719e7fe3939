//! Sends each reply in a TCP segment of its own, as a controller does. Some PLCs take only one
//! reply from a segment, which the Modbus implementation guide allows.
//!
//! A packet costs far more than a reply. So in a flood, only a small TCP stack's replies stay apart.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_modbus::Frame;
use socket2::SockRef;

use crate::clock;

/// What one further segment uses up, and how much an event loop can save. That makes 2,000 a second,
/// or about 1% of a core.
const SEGMENT_COST: Duration = Duration::from_micros(500);
const SAVINGS_MAX: Duration = Duration::from_millis(250);

thread_local! {
    static SPENT_UNTIL: Cell<Instant> = const { Cell::new(Instant(0)) };
}

/// Whether `bytes` go on behind their first Modbus TCP frame.
pub(super) fn hold_several(bytes: &[u8]) -> bool {
    first_len(bytes) < bytes.len()
}

/// Sends as many of `bytes` as the socket takes, and says how many.
pub(super) fn send(socket: SockRef<'_>, bytes: &[u8], is_small_stack: bool) -> io::Result<usize> {
    let mut sent = 0;
    while sent < bytes.len() {
        let rest = &bytes[sent..];
        let is_split = hold_several(rest) && (is_small_stack || can_spare_one());
        let part = if is_split { &rest[..first_len(rest)] } else { rest };
        // The kernel joins nothing to the end of a record, not even to repeat it.
        match socket.send_with_flags(part, libc::MSG_EOR | libc::MSG_NOSIGNAL) {
            Ok(len) if len == part.len() => sent += len,
            Ok(len) => return Ok(sent + len),
            Err(error) if sent == 0 => return Err(error),
            Err(_) => break,
        }
    }
    Ok(sent)
}

fn first_len(bytes: &[u8]) -> usize {
    Frame::parse(bytes).ok().flatten().map_or(bytes.len(), |it| it.wire_len())
}

fn can_spare_one() -> bool {
    let now = clock::instant();
    let spent_until = SPENT_UNTIL.get().max(now - SAVINGS_MAX) + SEGMENT_COST;
    (spent_until <= now).then(|| SPENT_UNTIL.set(spent_until)).is_some()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use qgate_device_io::{tcp_info, unacknowledged_bytes};

    use super::*;

    #[test]
    fn replies_share_a_segment_only_in_a_flood_and_never_for_a_small_stack() {
        const REPLY: [u8; 11] = [0, 1, 0, 0, 0, 5, 1, 3, 2, 0, 7];
        let segments = |is_small_stack| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket.set_nodelay(true).unwrap();
            assert_eq!(send((&socket).into(), &REPLY.repeat(3), is_small_stack).unwrap(), 33);
            while unacknowledged_bytes(&socket) > 0 {
                std::thread::yield_now();
            }
            let info = tcp_info(&socket);
            info.tcpi_data_segs_out - info.tcpi_total_retrans
        };
        assert_eq!(segments(false), 3);
        SPENT_UNTIL.set(clock::instant() + Duration::from_secs(3600));
        assert_eq!([segments(false), segments(true)], [1, 3]);
    }
}
