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

/// What all the searches on a node may hold at once, which is about 300 MB.
const HELD_ON_A_NODE_MAX: usize = 1 << 20;

static HELD_ON_THIS_NODE: AtomicUsize = AtomicUsize::new(0);

/// Some items of one cell, and the scan that yields the rest.
type Slice = (VecDeque<Result<Item, Error>>, Option<Scan>);
/// Reads a slice, or waits for the thread that does.
type Coming = Box<dyn FnOnce() -> Slice + Send>;

/// Where slices are read.
#[derive(Clone, Copy, PartialEq, Eq)]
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
    /// Its share of [`HELD_ON_THIS_NODE`].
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

    /// Changes how many items it holds, and says whether the node has room for them.
    fn hold(&mut self, items: usize) -> bool {
        HELD_ON_THIS_NODE.fetch_sub(std::mem::replace(&mut self.held, items), Relaxed);
        HELD_ON_THIS_NODE.fetch_add(items, Relaxed) + items <= HELD_ON_A_NODE_MAX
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
            let (reading, (items, rest)) = (self.reading, self.coming.take()?());
            if reading == Reading::OnDemand && !self.hold(items.capacity()) {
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
        if self == Self::OnDemand {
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
        let mut may_end = self == Self::OnDemand;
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
