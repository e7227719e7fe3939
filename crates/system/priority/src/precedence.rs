//! Real-time priority for an event loop, one turn at a time.
//!
//! A library may spin while it waits for another thread, as the allocator does in rare cases. In real
//! time, that would keep the other thread off the core for good. So a watchdog takes the priority
//! away from a turn that goes on running.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use nix::time::ClockId;
use rustix::thread::{Pid, gettid};

use crate::Class;

/// A turn that spans two looks, and has run for over half of the time between them, has overrun.
const LOOK_GAP: Duration = Duration::from_millis(5);

/// A loop's claim to run ahead of other work. Only the loop's own thread may use it.
#[derive(Default)]
pub struct Precedence {
    watched: Arc<Watched>,
    watchdog: Option<Thread>,
}

#[derive(Default)]
struct Watched {
    turns: AtomicU64,
    /// The watchdog outranks a real-time loop. Until then, the loop stays ordinary.
    is_armed: AtomicBool,
    is_real_time: AtomicBool,
    has_overrun: AtomicBool,
}

impl Precedence {
    /// Call it once in each turn. It makes a system call only when the class changes.
    pub fn set(&mut self, wants_real_time: bool) {
        if wants_real_time && self.watchdog.is_none() {
            let (watched, id) = (Arc::downgrade(&self.watched), gettid());
            let thread = thread::Builder::new().name("qgate-watchdog".into());
            self.watchdog =
                thread.spawn(move || watch(&watched, id)).ok().map(|it| it.thread().clone());
        }
        let (Some(watchdog), watched) = (&self.watchdog, &self.watched) else { return };
        watched.turns.fetch_add(1, SeqCst);
        let is_real_time = wants_real_time && watched.is_armed.load(SeqCst);
        let has_changed = watched.is_real_time.swap(is_real_time, SeqCst) != is_real_time;
        if watched.has_overrun.swap(false, SeqCst) || has_changed {
            watchdog.unpark();
            if is_real_time { Class::RealTime } else { Class::Ordinary }.give(None);
        }
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        self.set(false);
        self.watched = Arc::default();
        self.watchdog.iter().for_each(Thread::unpark);
    }
}

fn watch(watched: &Weak<Watched>, id: Pid) {
    if !Class::Brief.give(None) {
        return;
    }
    // This is how the kernel numbers a thread's CPU clock: see `MAKE_THREAD_CPUCLOCK`.
    let clock = ClockId::from_raw(!id.as_raw_pid() << 3 | 6);
    let has_run = || clock.now().map(Duration::from).unwrap_or_default();
    while let Some(watched) = watched.upgrade() {
        watched.is_armed.store(true, SeqCst);
        if !watched.is_real_time.load(SeqCst) {
            thread::park();
            continue;
        }
        let (turns, had_run) = (watched.turns.load(SeqCst), has_run());
        thread::sleep(LOOK_GAP);
        if watched.turns.load(SeqCst) == turns && has_run() > had_run + LOOK_GAP / 2 {
            Class::Ordinary.give(Some(id));
            watched.has_overrun.store(true, SeqCst);
        }
    }
}
