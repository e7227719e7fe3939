//! Bounds the memory that searches take from a node, however many run and whatever they find.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::error::Error;

/// What all the searches on a node may hold, and likewise all the feeds. That is a slice of
/// ordinary writes for each of 400 busy cells, or old values for some 35 million addresses.
pub(super) const HELD_BYTES_MAX: usize = 256 << 20;

static HELD_BY_SEARCHES: AtomicUsize = AtomicUsize::new(0);
static HELD_BY_FEEDS: AtomicUsize = AtomicUsize::new(0);

/// The count of bytes that some searches share. The default has no bound, and is for commands.
#[derive(Clone, Copy, Default)]
pub(crate) struct Budget(pub(super) Option<&'static AtomicUsize>);

/// Bytes of a [`Budget`], which go back when this is dropped.
#[derive(Default)]
pub(crate) struct Room {
    budget: Budget,
    held: usize,
}

impl Budget {
    /// That of a node's searches, states, reports and exports.
    pub(crate) fn of_searches() -> Self {
        Self(Some(&HELD_BY_SEARCHES))
    }

    /// That of a node's feeds, which no search can use up.
    pub(super) fn of_feeds() -> Self {
        Self(Some(&HELD_BY_FEEDS))
    }
}

impl Room {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { budget, held: 0 }
    }

    /// Holds `bytes` more, if there is room for them.
    pub(crate) fn grow(&mut self, bytes: usize) -> bool {
        let Budget(Some(total)) = self.budget else { return true };
        let add = |total: usize| Some(total + bytes).filter(|&sum| sum <= HELD_BYTES_MAX);
        let fits = total.fetch_update(Relaxed, Relaxed, add).is_ok();
        self.held += if fits { bytes } else { 0 };
        fits
    }

    /// The same, with a refusal if there is none.
    pub(crate) fn take(&mut self, bytes: usize) -> Result<(), Error> {
        self.grow(bytes).then_some(()).ok_or_else(no_room)
    }

    /// Holds `bytes` in all, unless it holds more.
    pub(crate) fn reach(&mut self, bytes: usize) -> Result<(), Error> {
        if bytes > self.held { self.take(bytes - self.held) } else { Ok(()) }
    }

    /// Gives back some of what it holds.
    pub(crate) fn shrink(&mut self, bytes: usize) {
        let held = bytes.min(self.held);
        self.held -= held;
        drop(Self { budget: self.budget, held });
    }

    /// Holds `bytes` in place of what it held, if there is room for them.
    pub(super) fn hold(&mut self, bytes: usize) -> bool {
        *self = Self::new(self.budget);
        self.grow(bytes)
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.budget.0.inspect(|total| _ = total.fetch_sub(self.held, Relaxed));
    }
}

const NO_ROOM: &str = "this node has no room for so wide a search now";

pub(crate) fn no_room() -> Error {
    let cure = "ask about less time or fewer cells, controllers or addresses, or name its folder";
    Error::Refused(format!("{NO_ROOM}; {cure}"))
}

/// Whether a node's refusal says that the question is too large, as it would be for the next node.
pub(crate) fn is_no_room(refusal: &str) -> bool {
    refusal.contains(NO_ROOM)
}
