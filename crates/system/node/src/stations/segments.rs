//! Sends each reply in a TCP segment of its own, as a controller does. Some PLCs take only one
//! reply from a segment, which the Modbus implementation guide allows.
//!
//! A packet costs far more than a reply. So in a flood, only a small TCP stack's replies stay apart.
//! Parting some of the others would help no station, since it would still get the rest together.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_modbus::Frame;
use socket2::SockRef;

use crate::clock;

/// What one further segment uses up, and how much an event loop can save or owe. A flood is thus one
/// that needs over 2,000 a second.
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
    let (mut sent, is_split) = (0, is_small_stack || can_spare(clock::instant(), count(bytes) - 1));
    while sent < bytes.len() {
        let rest = &bytes[sent..];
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

fn count(mut bytes: &[u8]) -> u32 {
    let mut frames = 0;
    while !bytes.is_empty() {
        (bytes, frames) = (&bytes[first_len(bytes)..], frames + 1);
    }
    frames
}

/// Segments that are refused count too, so a lasting flood gets none.
fn can_spare(now: Instant, segments: u32) -> bool {
    let spent_until = SPENT_UNTIL.get().max(now - SAVINGS_MAX) + SEGMENT_COST * segments;
    SPENT_UNTIL.set(spent_until.min(now + SAVINGS_MAX));
    spent_until <= now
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

    #[test]
    fn a_lasting_flood_gets_no_further_segments_until_it_is_over() {
        let mut now = Instant(0) + Duration::from_secs(10);
        // For one second, each 10 ms bring so many pairs of replies.
        let mut parted = |pairs| {
            let tick = |_| {
                now = now + Duration::from_millis(10);
                (0..pairs).filter(|_| can_spare(now, 1)).count()
            };
            (0..100).map(tick).sum::<usize>()
        };
        assert_eq!(parted(19), 1900);
        parted(40);
        assert_eq!(parted(40), 0);
        parted(1);
        assert_eq!(parted(19), 1900);
    }
}
