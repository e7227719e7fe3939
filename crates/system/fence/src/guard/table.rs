//! The guarded connections, in the maps that the process shares with its filters.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64, Ordering};

use qgate_priority::Mutex;

use super::AFTERLIFE;
use crate::clock::filter_now_ns;
use crate::sys::{self, Shared, SharedArray};

const ENTRIES: u32 = 1 << 15;
/// More than the window with which a TCP begins, and a power of two.
pub(super) const ENDS: usize = 16;
const ADDRESSES_MAX: u32 = 1 << 13;
/// Far more than a node has event loops.
pub(super) const BEATS: u32 = 128;

/// A connection's addresses and ports, as they lie in a segment that leaves the node.
pub(super) type Key = [u8; 12];

/// What the filters know of one connection. Times are on their clock, and zero is none.
#[repr(C)]
pub(super) struct Entry {
    /// The station gets no acknowledgement beyond this number.
    pub(super) allowed: AtomicU32,
    /// The number after the last byte that has come from the station.
    pub(super) seen: AtomicU32,
    /// The place of its event loop's [`Beat`].
    pub(super) beat: AtomicU32,
    /// Whether the filter has seen the last bytes that were read, and so can tell a repeat.
    pub(super) tells_repeats: AtomicU32,
    /// How many segments have come in order, since the station last seemed to lose one.
    pub(super) arrivals: AtomicU32,
    /// The low bits of the numbers after the last of those.
    pub(super) ends: [AtomicU16; ENDS],
    /// The most of them that were seen to be unacknowledged at once.
    pub(super) flight_max: AtomicU32,
    /// The last acknowledgement that has left, and what that was when one was first withheld.
    pub(super) acknowledged: AtomicU32,
    pub(super) acknowledged_then: AtomicU32,
    /// Whether a bare acknowledgement has been dropped.
    pub(super) is_owed: AtomicU32,
    /// The last acknowledgement that was dropped or lowered.
    pub(super) withheld: AtomicU32,
    /// When an acknowledgement was first dropped or lowered.
    pub(super) withheld_at: AtomicU64,
    /// When its socket ended.
    pub(super) ended_at: AtomicU64,
}

#[expect(unsafe_code, reason = "the kernel writes to this memory")]
// SAFETY: it has only atomic integers.
unsafe impl Shared for Entry {}

impl Entry {
    /// Whether the station has had as many segments under way as ever, while the filter was withholding.
    pub(super) fn has_filled_its_window(&self) -> bool {
        let known = &self.ends[..ENDS.min(self.arrivals.load(Ordering::SeqCst) as usize)];
        let beyond = |number: &AtomicU32| {
            let number = number.load(Ordering::SeqCst) as u16;
            let ends = known.iter().map(|it| it.load(Ordering::Relaxed));
            ends.filter(|it| it.wrapping_sub(number).cast_signed() > 0).count()
        };
        let (at_most, at_least) = (beyond(&self.acknowledged_then), beyond(&self.acknowledged));
        let flight_max = self.flight_max.fetch_max(at_least as u32, Ordering::SeqCst);
        at_most == known.len() || at_most >= flight_max as usize
    }
}

/// When an event loop last began a turn.
#[repr(C)]
pub(super) struct Beat {
    pub(super) at: AtomicU64,
    /// What had to be added to that, to get the time on the node's clock.
    pub(super) offset: AtomicU64,
    pub(super) tag: AtomicU32,
}

#[expect(unsafe_code, reason = "the kernel reads this memory")]
// SAFETY: it has only atomic integers.
unsafe impl Shared for Beat {}

/// How a copy gets to one peer. Without an interface, it doesn't.
#[derive(Clone, Copy, Default, PartialEq)]
#[repr(C)]
pub(super) struct Way {
    pub(super) interface: u32,
    /// The frame's header, and two bytes of padding.
    pub(super) header: [u8; 16],
}

pub(super) struct Table {
    /// Gives each key its place in `entries`.
    pub(super) places: OwnedFd,
    pub(super) entries: SharedArray<Entry>,
    pub(super) beats: SharedArray<Beat>,
    /// Gives each of the node's floating addresses the ways to its two peers.
    pub(super) ways: OwnedFd,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    /// The same as the kernel's map.
    places: HashMap<Key, u32>,
    /// How many places have ever been in use.
    used: u32,
    /// The oldest is taken first, since a filter may still be reading the newest.
    free: VecDeque<u32>,
    /// Those that are in their afterlife, oldest first.
    abandoned: VecDeque<(Key, u32)>,
}

pub(super) fn key(own: SocketAddrV4, station: SocketAddrV4) -> Key {
    let mut key = [0; 12];
    key[..4].copy_from_slice(&own.ip().octets());
    key[4..8].copy_from_slice(&station.ip().octets());
    key[8..10].copy_from_slice(&own.port().to_be_bytes());
    key[10..].copy_from_slice(&station.port().to_be_bytes());
    key
}

impl Table {
    pub(super) fn new() -> io::Result<Self> {
        let places = sys::create_hash_map::<Key, u32>(ENTRIES)?;
        let ways = sys::create_hash_map::<[u8; 4], [Way; 2]>(ADDRESSES_MAX)?;
        let (entries, beats) = (SharedArray::new(ENTRIES)?, SharedArray::new(BEATS)?);
        Ok(Self { places, entries, beats, ways, book: Mutex::default() })
    }

    /// Makes an entry, which replaces any that an earlier connection with these ends has left.
    pub(super) fn add(&self, key: Key, allowed: u32, beat: u32) -> io::Result<u32> {
        let mut book = self.book.lock();
        let place = match book.free.pop_front() {
            Some(place) => place,
            None if book.used == ENTRIES => return Err(io::ErrorKind::QuotaExceeded.into()),
            None => (book.used, book.used += 1).0,
        };
        let entry = self.entries.get(place);
        entry.allowed.store(allowed, Ordering::SeqCst);
        entry.seen.store(allowed.wrapping_sub(1), Ordering::SeqCst);
        entry.beat.store(beat, Ordering::SeqCst);
        entry.acknowledged.store(allowed, Ordering::SeqCst);
        for count in [&entry.tells_repeats, &entry.arrivals, &entry.flight_max, &entry.is_owed] {
            count.store(0, Ordering::SeqCst);
        }
        entry.withheld_at.store(0, Ordering::SeqCst);
        entry.ended_at.store(0, Ordering::SeqCst);
        sys::set_in_map(&self.places, &key, Some(&place))
            .inspect_err(|_| book.free.push_back(place))?;
        book.places.insert(key, place);
        Ok(place)
    }

    /// Gives a place back. If its socket has ended, its entry first serves out its afterlife.
    pub(super) fn release(&self, key: Key, place: u32, is_abandoned: bool) {
        let mut book = self.book.lock();
        match is_abandoned {
            true => book.abandoned.push_back((key, place)),
            false => self.free(&mut book, key, place),
        }
    }

    /// Has the filters forget these ends.
    pub(super) fn forget(&self, key: Key) {
        self.unlist(&mut self.book.lock(), key);
    }

    /// Frees the entries whose afterlife is over.
    pub(super) fn sweep(&self) {
        let is_over = |&mut (_, place): &mut (Key, u32)| {
            let ended_at = self.entries.get(place).ended_at.load(Ordering::Relaxed);
            filter_now_ns().saturating_sub(ended_at) > AFTERLIFE.as_nanos() as u64
        };
        // An event loop may wait for the lock, so it's taken anew for each.
        while let mut book = self.book.lock()
            && let Some((key, place)) = book.abandoned.pop_front_if(is_over)
        {
            self.free(&mut book, key, place);
        }
    }

    fn free(&self, book: &mut Book, key: Key, place: u32) {
        if book.places.get(&key) == Some(&place) {
            self.unlist(book, key);
        }
        book.free.push_back(place);
    }

    fn unlist(&self, book: &mut Book, key: Key) {
        if book.places.remove(&key).is_some() {
            _ = sys::set_in_map::<_, u32>(&self.places, &key, None);
        }
    }
}
