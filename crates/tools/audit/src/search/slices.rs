//! Reads each cell of a search a slice at a time.
//!
//! Merging cells by time needs the next entry of every one, so all their scans are open at once.
//! A scan that waited with its runs decoded would hold about 3 MB. Between slices it holds only what
//! it has found, and the slices of different cells can be read on different cores.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;

use super::item::Item;
use super::scan::Scan;
use crate::error::Error;

/// A slice ends once it has this many items,
const ITEMS_MAX: usize = 1024;
/// or once it has this many pages, which repay decoding the runs around them again.
const PAGES_MAX: usize = 32;

/// What all the searches on a node may hold between slices, and likewise all the feeds. That is a
/// slice of ordinary writes for each of 400 busy cells.
const HELD_BYTES_MAX: usize = 256 << 20;

pub(super) static HELD_BY_SEARCHES: AtomicUsize = AtomicUsize::new(0);
pub(super) static HELD_BY_FEEDS: AtomicUsize = AtomicUsize::new(0);

/// Some items of one cell, and the scan that yields the rest.
type Slice = (VecDeque<Result<Item, Error>>, Option<Scan>);
/// Reads a slice, or waits for the thread that does.
type Coming = Box<dyn FnOnce() -> Slice + Send>;

/// Where slices are read.
#[derive(Clone, Copy)]
pub(super) enum Reading {
    /// On the caller's thread, when it needs one. The bytes that slices hold are counted here.
    OnDemand(&'static AtomicUsize),
    /// On any core, one slice ahead of the caller.
    Ahead,
}

/// Yields one cell's items.
pub(super) struct Slices {
    reading: Reading,
    ready: VecDeque<Result<Item, Error>>,
    coming: Option<Coming>,
    /// The bytes of its present slice.
    held: usize,
}

impl Slices {
    pub(super) fn new(
        reading: Reading,
        open: impl FnOnce() -> Result<Scan, Error> + Send + 'static,
    ) -> Self {
        let first = move || match open() {
            Ok(scan) => reading.slice(scan),
            Err(error) => ([Err(error)].into(), None),
        };
        Self { reading, ready: VecDeque::new(), coming: Some(reading.begin(first)), held: 0 }
    }

    /// Changes how many bytes it holds, and says whether there is room for them.
    fn hold(&mut self, bytes: usize) -> bool {
        let Reading::OnDemand(total) = self.reading else { return true };
        total.fetch_sub(std::mem::replace(&mut self.held, bytes), Relaxed);
        total.fetch_add(bytes, Relaxed) + bytes <= HELD_BYTES_MAX
    }
}

impl Drop for Slices {
    fn drop(&mut self) {
        self.hold(0);
    }
}

impl Iterator for Slices {
    type Item = Result<Item, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() {
            let (reading, (mut items, rest)) = (self.reading, self.coming.take()?());
            items.shrink_to_fit();
            if !self.hold(items.iter().map(bytes_of).sum()) {
                self.hold(0);
                let problem = "this node has no room for so wide a search now; search fewer cells";
                return Some(Err(Error::Refused(problem.into())));
            }
            self.ready = items;
            self.coming = rest.map(|scan| reading.begin(move || reading.slice(scan)));
        }
        self.ready.pop_front()
    }
}

impl Reading {
    fn begin(self, read: impl FnOnce() -> Slice + Send + 'static) -> Coming {
        if let Self::OnDemand(_) = self {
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
        let mut may_end = matches!(self, Self::OnDemand(_));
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
    size_of_val(item) + entry.body().len() + entry.old_values.as_deref().map_or(0, size_of_val)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_beyond_the_bound_is_refused_until_another_search_ends() {
        static HELD: AtomicUsize = AtomicUsize::new(0);
        let slices = || {
            let coming = Box::new(|| ([Ok(Item::Progress)].into(), None));
            let (reading, ready) = (Reading::OnDemand(&HELD), VecDeque::new());
            Slices { reading, ready, coming: Some(coming), held: 0 }
        };
        let mut wide = slices();
        assert!(wide.hold(HELD_BYTES_MAX));
        assert!(slices().next().unwrap().unwrap_err().to_string().contains("no room"));
        drop(wide);
        assert!(slices().next().unwrap().is_ok());
        assert_eq!(HELD.load(Relaxed), 0);
    }
}
