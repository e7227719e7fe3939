//! A lock whose holder inherits the real-time priority of a thread that waits for it.

#![expect(unsafe_code, reason = "a lock's interface is unsafe to implement")]

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use rustix::io::Errno;
use rustix::thread::futex::{self, Flags};

/// The lock for whatever an event loop or the flush thread shares. Hold it only for moments.
pub type Mutex<T> = lock_api::Mutex<Inheriting, T>;
/// Holds a [`Mutex`].
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, Inheriting, T>;

/// A holder on another core is usually done sooner than the kernel could be asked.
const TRIES_BEFORE_SLEEP: u32 = 100;

/// The holder's thread id or zero, as futex(2) lays down for priority inheritance.
pub struct Inheriting(AtomicU32);

thread_local! {
    static THREAD_ID: u32 = rustix::thread::gettid().as_raw_pid() as u32;
}

// SAFETY: the word goes from zero to one thread's id, and only that thread, or the kernel at its
// request, passes it on.
unsafe impl lock_api::RawMutex for Inheriting {
    const INIT: Self = Self(AtomicU32::new(0));
    type GuardMarker = lock_api::GuardNoSend;

    fn lock(&self) {
        qgate_tally::Step::Lock.count();
        for _ in 0..TRIES_BEFORE_SLEEP {
            if self.0.load(Relaxed) == 0 && self.try_lock() {
                return;
            }
            std::hint::spin_loop();
        }
        while let Err(error) = futex::lock_pi(&self.0, Flags::PRIVATE, None) {
            assert!(matches!(error, Errno::INTR | Errno::AGAIN), "can't take a lock: {error}");
        }
    }

    fn try_lock(&self) -> bool {
        THREAD_ID.with(|&id| self.0.compare_exchange(0, id, Acquire, Relaxed).is_ok())
    }

    unsafe fn unlock(&self) {
        if THREAD_ID.with(|&id| self.0.compare_exchange(id, 0, Release, Relaxed).is_err()) {
            futex::unlock_pi(&self.0, Flags::PRIVATE).expect("this thread holds the lock");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_one_thread_holds_it_at_a_time() {
        let total = Mutex::new(0);
        let add = || {
            let mut total = total.lock();
            let before = std::hint::black_box(*total);
            thread::sleep(Duration::from_micros(20));
            *total = before + 1;
        };
        thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(|| (0..50).for_each(|_| add()))));
        assert_eq!(total.into_inner(), 200);
    }
}
