//! Lets a thread sleep until something has changed, with no lock for the one that wakes it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::thread::futex::{self, Flags};

/// Takes the place of a condition variable: [listen](Self::listen), check the condition, and then wait.
#[derive(Default)]
pub struct Bell {
    rings: AtomicU32,
    listeners: AtomicU32,
}

/// Hears every ring since it was made.
pub struct Listener<'a> {
    bell: &'a Bell,
    rings: u32,
}

impl Bell {
    /// A bell that has never rung.
    pub const fn new() -> Self {
        Self { rings: AtomicU32::new(0), listeners: AtomicU32::new(0) }
    }

    /// Starts to listen.
    pub fn listen(&self) -> Listener<'_> {
        self.listeners.fetch_add(1, SeqCst);
        Listener { bell: self, rings: self.rings.load(SeqCst) }
    }

    /// Wakes all listeners. Without any, it makes no system call.
    pub fn ring(&self) {
        self.rings.fetch_add(1, SeqCst);
        if self.listeners.load(SeqCst) > 0 {
            futex::wake(&self.rings, Flags::PRIVATE, i32::MAX as u32).expect("the word is mapped");
        }
    }
}

impl Listener<'_> {
    /// Sleeps until the bell has rung, for at most `limit`. A signal ends the sleep early.
    pub fn wait(self, limit: Duration) {
        _ = futex::wait(
            &self.bell.rings,
            Flags::PRIVATE,
            self.rings,
            limit.try_into().ok().as_ref(),
        );
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        self.bell.listeners.fetch_sub(1, SeqCst);
    }
}
