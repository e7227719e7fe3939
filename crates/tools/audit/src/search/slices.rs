//! Reads each cell of a search a slice at a time.
//!
//! Merging cells by time needs the next entry of every one, so all their scans are open at once.
//! A scan that waited with its runs decoded would hold about 3 MB. Between slices it holds only what
//! it has found, and the slices of different cells can be read on different cores.

use std::collections::VecDeque;
use std::sync::mpsc::channel;

use super::item::Item;
use super::room::{Budget, Room, no_room};
use super::scan::Scan;
use crate::error::Error;

/// A slice ends once it has this many items,
const ITEMS_MAX: usize = 1024;
/// or once it has this many pages, which repay decoding the runs around them again.
const PAGES_MAX: usize = 32;

/// Some items of one cell, and the scan that yields the rest.
type Slice = (VecDeque<Result<Item, Error>>, Option<Scan>);
/// Reads a slice, or waits for the thread that does.
type Coming = Box<dyn FnOnce() -> Slice + Send>;

/// Where slices are read.
#[derive(Clone, Copy)]
pub(super) enum Reading {
    /// On the caller's thread, when it needs one.
    OnDemand,
    /// On any core, one slice ahead of the caller.
    Ahead,
}

/// Yields one cell's items.
pub(super) struct Slices {
    reading: Reading,
    ready: VecDeque<Result<Item, Error>>,
    coming: Option<Coming>,
    /// The bytes of its present slice.
    room: Room,
}

impl Slices {
    pub(super) fn new(
        reading: Reading,
        budget: Budget,
        open: impl FnOnce() -> Result<Scan, Error> + Send + 'static,
    ) -> Self {
        let first = move || match open() {
            Ok(scan) => reading.slice(scan),
            Err(error) => ([Err(error)].into(), None),
        };
        let (coming, room) = (Some(reading.begin(first)), Room::new(budget));
        Self { reading, ready: VecDeque::new(), coming, room }
    }
}

impl Iterator for Slices {
    type Item = Result<Item, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() {
            let (reading, (mut items, rest)) = (self.reading, self.coming.take()?());
            items.shrink_to_fit();
            if !self.room.hold(items.iter().map(bytes_of).sum()) {
                return Some(Err(no_room()));
            }
            self.ready = items;
            self.coming = rest.map(|scan| reading.begin(move || reading.slice(scan)));
        }
        self.ready.pop_front()
    }
}

impl Reading {
    fn begin(self, read: impl FnOnce() -> Slice + Send + 'static) -> Coming {
        if let Self::OnDemand = self {
            return Box::new(read);
        }
        let (sender, slice) = channel();
        // This fails only if nobody wants the rest.
        rayon::spawn(move || drop(sender.send(read())));
        Box::new(move || slice.recv().expect("a search doesn't panic"))
    }

    fn slice(self, mut scan: Scan) -> Slice {
        let (mut items, pages_max) = (VecDeque::new(), scan.pages_read() + PAGES_MAX);
        // A node must show its caller that it's at work. Elsewhere a slice goes on to an entry, or
        // the merge would wait for this cell's slices one after another.
        let mut may_end = matches!(self, Self::OnDemand);
        while let Some(item) = scan.next() {
            may_end |= matches!(item, Ok(Item::Entry(_)));
            if let Ok(Item::Position(_)) = item {
                items.pop_back_if(|last| matches!(last, Ok(Item::Position(_))));
            }
            items.push_back(item);
            let is_full = items.len() >= ITEMS_MAX || may_end && scan.pages_read() >= pages_max;
            if is_full && scan.pause() {
                return (items, Some(scan));
            }
        }
        (items, None)
    }
}

fn bytes_of(item: &Result<Item, Error>) -> usize {
    let Ok(Item::Entry(entry)) = item else { return size_of_val(item) };
    entry.bytes()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::search::room::HELD_BYTES_MAX;

    #[test]
    fn a_slice_beyond_the_bound_is_refused_until_another_search_ends() {
        static HELD: AtomicUsize = AtomicUsize::new(0);
        let slices = || {
            let coming = Box::new(|| ([Ok(Item::Progress)].into(), None));
            let (reading, ready) = (Reading::OnDemand, VecDeque::new());
            Slices { reading, ready, coming: Some(coming), room: Room::new(Budget(Some(&HELD))) }
        };
        let mut wide = slices();
        assert!(wide.room.hold(HELD_BYTES_MAX));
        assert!(slices().next().unwrap().unwrap_err().to_string().contains("no room"));
        drop(wide);
        assert!(slices().next().unwrap().is_ok());
        assert_eq!(HELD.load(Relaxed), 0);
    }
}
