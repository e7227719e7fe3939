//! Which of a node's threads gets a contended core, and how threads of different priorities share data.
//!
//! No thread may wait for one of lower priority, which it could be keeping off its core. So the
//! node's crates use the [`channel`] and the [`Mutex`] of this one, as their `clippy.toml` demands.
//! See `journal/priority-inversion.md`.
//!
//! No promise depends on a priority, so a thread that may not change its own keeps what it has.

mod bell;
pub mod channel;
mod mutex;
mod precedence;

use rustix::thread::Pid;

pub use self::bell::{Bell, Listener};
pub use self::mutex::{Inheriting, Mutex, MutexGuard};
pub use self::precedence::Precedence;

/// Locks that may be held for long, which neither an event loop nor the flush thread ever takes.
#[expect(clippy::disallowed_types, reason = "this is the one way to them")]
pub mod background {
    /// A lock between background threads.
    pub type Mutex<T> = parking_lot::Mutex<T>;
    /// Holds a [`Mutex`].
    pub type MutexGuard<'a, T> = parking_lot::MutexGuard<'a, T>;
    pub use parking_lot::Condvar;
}

/// Puts the calling thread, and those that it starts, behind the event loops.
pub fn lower(niceness: i32) {
    _ = rustix::process::setpriority_process(None, niceness);
}

/// Puts the calling thread ahead of even a real-time loop. It must run only for moments, and neither
/// allocate nor log, since no watchdog would end a spin.
pub fn raise_for_moments() {
    Class::Brief.give(None);
}

/// A scheduling class, in rising order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    /// Shares the cores with other programs.
    Ordinary,
    /// Runs ahead of all ordinary threads, the kernel's own workers among them.
    RealTime,
    /// Ahead of that too.
    Brief,
}

impl Class {
    /// Puts a thread, or else the calling one, in this class, and says whether that was allowed.
    /// The threads that it starts are ordinary.
    #[allow(unsafe_code, reason = "rustix doesn't wrap this call")]
    fn give(self, thread: Option<Pid>) -> bool {
        let policy = if self == Self::Ordinary { libc::SCHED_OTHER } else { libc::SCHED_FIFO };
        let policy = policy | libc::SCHED_RESET_ON_FORK;
        let parameters = libc::sched_param { sched_priority: self as i32 };
        // SAFETY: the kernel only reads `parameters`, which outlives the call.
        unsafe { libc::sched_setscheduler(Pid::as_raw(thread), policy, &parameters) == 0 }
    }
}
