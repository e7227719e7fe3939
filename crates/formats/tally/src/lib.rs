//! Counts the steps that a request has a budget for. Unlike times, the counts hardly depend on the
//! machine, so tests can bound them. A release build counts nothing.

use std::cell::Cell;

/// Something that a request may cause only so often.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// A message about one cell reaches a peer, other than a streamed record or an outcome.
    Message,
    /// A cell looks at all its state.
    Advance,
    /// A cell is found by its id.
    LookUp,
    /// A record is decoded.
    Decode,
    /// A record is hashed.
    Hash,
    /// A clock is read.
    ClockRead,
    /// A station's request has lain for so long that the clocks must be compared to date it.
    LateRead,
    /// A mutex is locked.
    Lock,
    /// An event loop takes a turn.
    Turn,
}

thread_local! {
    static COUNTS: [Cell<u64>; Step::Turn as usize + 1] = const { [const { Cell::new(0) }; _] };
}

impl Step {
    /// Counts one on this thread.
    #[inline]
    pub fn count(self) {
        if cfg!(debug_assertions) {
            COUNTS.with(|counts| counts[self as usize].update(|count| count + 1));
        }
    }

    /// How many this thread has counted since it was last asked.
    pub fn take(self) -> u64 {
        COUNTS.with(|counts| counts[self as usize].take())
    }
}
