//! The threads of the event loops. Each loop has its own, but while [the load is light](qgate_load::OwnThread)
//! the first loop's thread runs them all. So a loop must keep nothing in its thread.

#[cfg(test)]
mod tests;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, iter};

use mio::Registry;
use qgate_cell::Instant;
use qgate_load::{OwnThread, SharedThread};
use qgate_priority::Precedence;
use qgate_priority::channel::{Receiver, Sender, channel};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::command::LoopHandle;
use crate::thread_times::ThreadAccount;
use crate::{Error, clock};

/// An event loop, as a thread sees it.
pub(crate) trait Loop: Send + 'static {
    /// Waits for something to do, and does it.
    fn turn(&mut self, account: &ThreadAccount) -> Result<Turned, Error>;
    /// Readable while any of its sockets has news.
    fn epoll(&self) -> Arc<Registry>;
    /// When its next turn is due without any.
    fn plan_sleep(&mut self, now: Instant) -> Instant;
    /// Has the next turn wait for nothing.
    fn skip_sleep(&mut self);
    /// Goes by the kernel's account of this thread from now on.
    fn enter_thread(&mut self, account: &ThreadAccount, is_own: bool);
    fn leave_own_thread(&mut self);
    /// Whether it has been told to stop, and has left its cells or run out of time for that.
    fn has_left(&self) -> bool;
    fn finish(self);
}

/// What a turn tells its thread.
pub(crate) struct Turned {
    pub(crate) now: Instant,
    /// Without its wait.
    pub(crate) took: Duration,
    pub(crate) can_share: bool,
    pub(crate) is_real_time: bool,
}

/// A loop on the first loop's thread, and the way back to its own.
struct Guest<L> {
    event_loop: L,
    home: Sender<L>,
}

/// The first loop's thread, as the others see it.
struct Host<L> {
    guests: Sender<Guest<L>>,
    has_room: Arc<AtomicBool>,
    handle: LoopHandle,
}

/// What belongs to a thread, whichever loops it runs.
struct LoopThread {
    loops: u8,
    account: ThreadAccount,
    precedence: Precedence,
}

/// Starts a thread for each loop. One that can't go on calls `fail`.
pub(crate) fn spawn<L: Loop>(
    (first, handle): (L, LoopHandle),
    others: Vec<L>,
    fail: impl FnOnce(Error) + Clone + Send + 'static,
) -> io::Result<Vec<JoinHandle<()>>> {
    type Work = Box<dyn FnOnce(LoopThread) -> Result<(), Error> + Send>;
    let ((guests, arrivals), loops) = (channel(), others.len() as u8 + 1);
    let host = Arc::new(Host { guests, has_room: Arc::default(), handle });
    let has_room = host.has_room.clone();
    let first: Work = Box::new(move |thread| thread.run_first(first, &arrivals, &has_room));
    let others = others.into_iter().map(|own| -> Work {
        let host = host.clone();
        Box::new(move |thread| thread.run_other(own, &host))
    });
    let spawn = |work: Work| {
        let (thread, fail) = (thread::Builder::new().name("qgate-loop".into()), fail.clone());
        thread.spawn(move || LoopThread::new(loops).and_then(work).unwrap_or_else(fail))
    };
    iter::once(first).chain(others).map(spawn).collect()
}

impl LoopThread {
    fn new(loops: u8) -> Result<Self, Error> {
        // A rest should end on time.
        rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN)).map_err(io::Error::from)?;
        Ok(Self {
            loops,
            account: ThreadAccount::of_this_thread(),
            precedence: Precedence::default(),
        })
    }

    fn run_first<L: Loop>(
        mut self,
        mut own: L,
        arrivals: &Receiver<Guest<L>>,
        has_room: &AtomicBool,
    ) -> Result<(), Error> {
        let admit = |is_light| {
            has_room.store(is_light, Relaxed);
            arrivals.try_recv().ok()
        };
        while let Some(guest) = self.run_alone(&mut own, admit)? {
            let mut guests = vec![guest];
            while let Some(guest) = self.run_together(&mut own, &mut guests, arrivals)? {
                guests.push(guest);
            }
            has_room.store(false, Relaxed);
            guests.into_iter().for_each(Guest::go_home);
        }
        has_room.store(false, Relaxed);
        own.finish();
        // A guest may be on its way.
        arrivals.iter().for_each(Guest::go_home);
        Ok(())
    }

    fn run_other<L: Loop>(mut self, mut own: L, host: &Host<L>) -> Result<(), Error> {
        let may_go = |is_light: bool| (is_light && host.has_room.load(Relaxed)).then_some(());
        while self.run_alone(&mut own, may_go)?.is_some() {
            let (home, way_back) = channel();
            _ = host.guests.send(Guest { event_loop: own, home });
            host.handle.wake();
            // Only a host that has failed keeps its guests, and it says so itself.
            let Ok(back) = way_back.recv() else { return Ok(()) };
            own = back;
        }
        own.finish();
        Ok(())
    }

    /// Runs one loop until it has left its cells, or `is_over` gives something. That is told after
    /// each turn whether the loop could share a thread.
    fn run_alone<T>(
        &mut self,
        own: &mut impl Loop,
        is_over: impl Fn(bool) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let mut thread = OwnThread::new(clock::instant(), self.loops);
        own.enter_thread(&self.account, true);
        while !own.has_left() {
            let Turned { now, took, can_share, is_real_time } = own.turn(&self.account)?;
            self.precedence.set(is_real_time);
            if let Some(end) = is_over(thread.handle_turn(now, took) && can_share) {
                self.precedence.set(false);
                own.leave_own_thread();
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    /// Runs the loops in turn until they must part, or a further guest has come.
    fn run_together<L: Loop>(
        &self,
        own: &mut L,
        guests: &mut [Guest<L>],
        arrivals: &Receiver<Guest<L>>,
    ) -> Result<Option<Guest<L>>, Error> {
        let mut loops =
            Vec::from_iter(iter::once(own).chain(guests.iter_mut().map(|it| &mut it.event_loop)));
        loops.iter_mut().for_each(|it| it.enter_thread(&self.account, false));
        let epolls = Vec::from_iter(loops.iter().map(|it| it.epoll()));
        let mut epolls = Vec::from_iter(epolls.iter().map(|it| PollFd::new(it, PollFlags::IN)));
        let mut timers = vec![Instant::default(); loops.len()];
        let mut thread = SharedThread::new(clock::instant());
        loop {
            let sleep =
                timers.iter().fold(Instant::NEVER, |a, &b| a.min(b)).since(clock::instant());
            match poll(&mut epolls, sleep.try_into().ok().as_ref()) {
                Err(Errno::INTR) => continue,
                result => result.map_err(io::Error::from)?,
            };
            let woke_at = clock::instant();
            for ((it, epoll), timer) in loops.iter_mut().zip(&epolls).zip(&mut timers) {
                if epoll.revents().is_empty() && woke_at < *timer {
                    continue;
                }
                it.skip_sleep();
                let Turned { now, took, can_share, .. } = it.turn(&self.account)?;
                if !(thread.handle_turn(now, took) && can_share) {
                    return Ok(None);
                }
                *timer = it.plan_sleep(now);
            }
            if let Ok(guest) = arrivals.try_recv() {
                return Ok(Some(guest));
            }
        }
    }
}

impl<L> Guest<L> {
    fn go_home(self) {
        _ = self.home.send(self.event_loop);
    }
}
