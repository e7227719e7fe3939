//! What the threads of stations and controllers share: a precise wait, and a way to run them.

use std::num::NonZero;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;
use std::{io, thread};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::Errno;

use crate::clock::now_ns;
use crate::error::{Context, Result};

/// A thread that is in epoll makes whoever sends to it pay for waking it, as another machine
/// wouldn't. So while it's busy, it naps for this long instead.
const NAP: Duration = Duration::from_micros(100);

/// Level-triggered epoll, so that one `read` serves each event. Its timeout is in nanoseconds.
pub(crate) struct Poller(OwnedFd);

impl Poller {
    pub(crate) fn new() -> Result<Self> {
        epoll::create(CreateFlags::CLOEXEC).map(Self).or_cannot("create an epoll instance")
    }

    pub(crate) fn add(&self, socket: impl AsFd, token: u64, flags: EventFlags) -> io::Result<()> {
        Ok(epoll::add(&self.0, socket, EventData::new_u64(token), flags)?)
    }

    pub(crate) fn watch_reads(&self, socket: impl AsFd, token: u64) -> io::Result<()> {
        Ok(epoll::modify(&self.0, socket, EventData::new_u64(token), EventFlags::IN)?)
    }

    /// Waits until a socket is ready or `until_ns` has come, and yields the ready tokens.
    pub(crate) fn wait<'a>(
        &self,
        events: &'a mut Vec<Event>,
        until_ns: u64,
    ) -> Result<impl Iterator<Item = u64> + use<'a>> {
        let left = || Duration::from_nanos(until_ns.saturating_sub(now_ns()));
        let was_busy = !events.is_empty();
        if was_busy {
            self.fetch(events, Duration::ZERO)?;
        }
        if was_busy && events.is_empty() {
            thread::sleep(NAP.min(left()));
        }
        if events.is_empty() {
            self.fetch(events, left())?;
        }
        Ok(events.iter().map(|event| event.data.u64()))
    }

    fn fetch(&self, events: &mut Vec<Event>, timeout: Duration) -> Result<()> {
        let timeout = timeout.try_into().expect("a u64 of nanoseconds fits a timespec");
        events.clear();
        events.reserve(256);
        match epoll::wait(&self.0, spare_capacity(events), Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error).or_cannot("wait for sockets"),
        }
    }
}

/// Runs each worker on its own thread. Meanwhile this thread calls `tick` every 20 ms.
pub(crate) fn run_threads<W: Send>(
    workers: Vec<W>,
    run: fn(W) -> Result<()>,
    mut tick: impl FnMut(),
) -> Result<()> {
    // By default a timer may fire 50 µs late, which is as long as a controller's service time.
    rustix::thread::set_current_timer_slack(NonZero::new(5_000)).or_cannot("set timer slack")?;
    thread::scope(|scope| {
        let threads: Vec<_> = workers.into_iter().map(|w| scope.spawn(move || run(w))).collect();
        while !threads.iter().all(thread::ScopedJoinHandle::is_finished) {
            tick();
            thread::sleep(Duration::from_millis(20));
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("workers do not panic"))
    })
}
