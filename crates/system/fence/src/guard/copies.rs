//! Receives the copies that the peers' filters make of their stations' segments.
//!
//! A copy is the IP packet as it came, under a type that no IP stack takes. The fields that TCP's
//! checksum leaves out hold its date: the first two bytes and the second word have the time, and the
//! third word has the sender's tag.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use qgate_priority::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, Protocol, Socket, Type};

use super::table::Key;

/// The first of the two that IEEE 802 leaves to local use.
pub(super) const ETHER_TYPE: u16 = 0x88b5;
/// A date counts in units of so many bits of nanoseconds, and is zero if there is none.
pub(super) const DATE_SHIFT: u32 = 10;
/// The longest frame that is copied.
pub(super) const FRAME_BYTES_MAX: usize = 1514;
/// A copy is kept for at least this long, which covers a takeover.
const LIFE: Duration = Duration::from_millis(300);
/// Each call then takes many, since an idle peer sends one for nearly every request.
const READ_GAP: Duration = Duration::from_millis(20);
/// What the socket holds, and what is kept of one `LIFE`.
const BYTES_MAX: usize = 8 << 20;
/// About what a copy takes beside its bytes.
const OVERHEAD_BYTES: usize = 128;
/// So many are read in one go, so that a flood of them can't hold an event loop.
const BATCH: usize = 4096;

/// Some of a station's bytes, as another node has copied them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copied {
    /// That node's tag, and a time on its clock that is no later than their first arrival there.
    /// A repeat has none.
    pub date: Option<(u32, u64)>,
    /// The bytes.
    pub bytes: Vec<u8>,
}

pub(super) struct Copies {
    socket: Socket,
    shelves: Mutex<Shelves>,
}

struct Shelves {
    /// The older copies and the newer, each with the number of its first byte.
    copies: [HashMap<Key, Vec<(u32, Copied)>>; 2],
    newer_since: Instant,
    newer_bytes: usize,
}

impl Copies {
    /// Listens on all interfaces. This needs `CAP_NET_RAW`.
    pub(super) fn start() -> io::Result<Arc<Self>> {
        let protocol = Protocol::from(i32::from(ETHER_TYPE.to_be()));
        let socket = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(protocol))?;
        rustix::net::sockopt::set_socket_recv_buffer_size_force(&socket, BYTES_MAX)?;
        let shelves =
            Shelves { copies: Default::default(), newer_since: Instant::now(), newer_bytes: 0 };
        let copies = Arc::new(Self { socket, shelves: shelves.into() });
        let weak = Arc::downgrade(&copies);
        thread::Builder::new().name("copies".to_owned()).spawn(move || Self::run(&weak))?;
        Ok(copies)
    }

    /// A connection's bytes from the number `next` on, as far as they have no gap.
    pub(super) fn from(&self, key: Key, mut next: u32) -> Vec<Copied> {
        self.read();
        let shelves = self.shelves.lock();
        let news = |(start, Copied { date, bytes }): &(u32, Copied)| {
            let bytes =
                bytes.get(next.wrapping_sub(*start) as usize..).filter(|it| !it.is_empty())?;
            next = next.wrapping_add(bytes.len() as u32);
            Some(Copied { date: *date, bytes: bytes.to_vec() })
        };
        shelves.copies.iter().filter_map(|it| it.get(&key)).flatten().filter_map(news).collect()
    }

    fn run(weak: &Weak<Self>) {
        while let Some(copies) = weak.upgrade() {
            let limit = Timespec { tv_sec: 1, tv_nsec: 0 };
            _ = poll(&mut [PollFd::new(&copies.socket, PollFlags::IN)], Some(&limit));
            if copies.read() < BATCH {
                thread::sleep(READ_GAP);
            }
        }
    }

    /// Says how many it has read. The lock keeps them in order, and is taken anew for each.
    fn read(&self) -> usize {
        let mut packet = [0; FRAME_BYTES_MAX];
        let read_one = |_: &usize| {
            let mut shelves = self.shelves.lock();
            let Ok(len) = io::Read::read(&mut &self.socket, &mut packet) else { return false };
            parse(&packet[..len]).into_iter().for_each(|it| shelves.add(it));
            true
        };
        (0..BATCH).take_while(read_one).count()
    }
}

impl Shelves {
    fn add(&mut self, (key, start, copy): (Key, u32, Copied)) {
        if self.newer_since.elapsed() > LIFE {
            self.copies.swap(0, 1);
            self.copies[1].clear();
            (self.newer_since, self.newer_bytes) = (Instant::now(), 0);
        }
        if self.newer_bytes < BYTES_MAX {
            self.newer_bytes += copy.bytes.len() + OVERHEAD_BYTES;
            self.copies[1].entry(key).or_default().push((start, copy));
        }
    }
}

/// A copy's connection, and the number of its first byte.
fn parse(packet: &[u8]) -> Option<(Key, u32, Copied)> {
    let (ip, _) = packet.split_first_chunk::<20>()?;
    let segment = packet.get(ip.len()..u16::from_be_bytes([ip[2], ip[3]]).into())?;
    let (tcp, _) = segment.split_first_chunk::<20>()?;
    let bytes = segment.get(usize::from(tcp[12] >> 4).max(5) * 4..)?;
    // The holder's kernel had yet to check the sum. Between machines on one host, it's only begun.
    let begun = sum(libc::IPPROTO_TCP as u32 + segment.len() as u32, &ip[12..]);
    if sum(begun, segment) != 0xffff && sum(0, &tcp[16..18]) != begun {
        return None;
    }
    let word = |bytes: &[u8]| Some(u32::from_be_bytes(*bytes.first_chunk()?));
    let time = u64::from_be_bytes([0, 0, ip[0], ip[1], ip[4], ip[5], ip[6], ip[7]]) << DATE_SHIFT;
    let date = Some((word(&ip[8..])?, time)).filter(|_| time > 0);
    let key = [&ip[16..], &ip[12..16], &tcp[2..4], &tcp[..2]].concat().try_into().ok()?;
    Some((key, word(&tcp[4..])?, Copied { date, bytes: bytes.to_vec() }))
}

/// Adds to the sum of RFC 1071.
fn sum(so_far: u32, bytes: &[u8]) -> u32 {
    let words =
        bytes.chunks(2).map(|it| u32::from(it[0]) << 8 | u32::from(*it.get(1).unwrap_or(&0)));
    let fold = |sum: u32| (sum & 0xffff) + (sum >> 16);
    fold(fold(so_far + words.sum::<u32>()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From 10.0.0.2:40000 to 10.0.0.1:502, with the bytes 7, 8 and 9 from the number 256 on.
    const COPY: [u8; 43] = [
        0, 1, 0, 43, 0, 0, 0, 2, 0, 0, 0, 9, 10, 0, 0, 2, 10, 0, 0, 1, 0x9c, 0x40, 1, 0xf6, 0, 0,
        1, 0, 0, 0, 0, 1, 0x50, 0x18, 1, 0, 0xeb, 0x87, 0, 0, 7, 8, 9,
    ];

    #[test]
    fn a_copy_that_is_cut_short_or_damaged_is_discarded() {
        let copy = Copied { date: Some((9, (1 << 32 | 2) << DATE_SHIFT)), bytes: vec![7, 8, 9] };
        let key = [10, 0, 0, 1, 10, 0, 0, 2, 1, 0xf6, 0x9c, 0x40];
        assert_eq!(parse(&COPY), Some((key, 256, copy.clone())));
        assert_eq!(parse(&[&COPY[..], &[1; 3]].concat()), Some((key, 256, copy)), "it's padded");
        assert!((0..COPY.len()).all(|len| parse(&COPY[..len]).is_none()));
        for place in (2..4).chain(12..COPY.len()) {
            let mut damaged = COPY;
            damaged[place] ^= 0x10;
            assert_eq!(parse(&damaged), None, "byte {place}");
        }
    }
}
