//! What a shard does between two turns: it rests, sleeps, and asks which sockets have news.

use std::time::Duration;

use qgate_cell::{Instant, Journal, Now};
use qgate_load::Lap;

use crate::{Io, Network, Progress, Ready, Shard};

/// A rest is broken this often for a controller with a long queue. Most take one request at a time.
const REST_STEP: Duration = Duration::from_micros(200);
/// A shorter queue is gone after the next two turns.
const LONG_QUEUE: usize = 4;

pub(crate) struct Waiting {
    /// Requests may be dated from before a sleep, so each is short beside every controller's deadline.
    pub(crate) sleep_max: Duration,
    /// The longest that the last sleep was meant to take.
    timeout: Duration,
    /// The thread has slept for several shards, so this one only asks for its news.
    has_slept: bool,
    rest: Rest,
    /// The thread has given up its core since the last turn.
    has_yielded: bool,
    /// News has been taken that only the next turn will act on.
    has_news: bool,
    /// When the kernel was last asked for news.
    asked_at: Now,
    /// It has reported everything that happened before this.
    quiet_at: Now,
    ready: Vec<Ready>,
}

/// The next step of a rest.
#[derive(Clone, Copy)]
enum Rest {
    Nap,
    Poll,
    Serve,
}

impl Waiting {
    pub(crate) fn new(now: Now) -> Self {
        Self {
            sleep_max: Duration::MAX,
            timeout: Duration::ZERO,
            has_slept: false,
            rest: Rest::Nap,
            has_yielded: false,
            has_news: false,
            asked_at: now,
            quiet_at: now,
            ready: Vec::new(),
        }
    }
}

impl<J: Journal, N: Network> Shard<J, N> {
    /// Ignores the sockets until the next turn is due. Whoever sends to a resting shard doesn't pay
    /// for waking it.
    pub(crate) fn rest<I: Io<J, Network = N>>(&mut self, io: &mut I) -> Result<Progress, I::Error> {
        self.waiting.rest = match self.waiting.rest {
            Rest::Nap if !self.waiting.has_yielded && self.is_behind() => {
                return Ok(Progress::Done);
            }
            Rest::Nap => {
                let left = self.turn.rests_until().since(io.instant());
                self.waiting.has_yielded |= !left.is_zero();
                if self.lines.longest_queue < LONG_QUEUE || left <= REST_STEP * 3 / 2 {
                    io.rest(left);
                    return Ok(Progress::Done);
                }
                io.rest(REST_STEP);
                Rest::Poll
            }
            Rest::Poll => {
                self.poll_sockets(io)?;
                Rest::Serve
            }
            Rest::Serve => match self.lines.drive(io, &mut self.engine, self.turn.rests_until()) {
                Progress::More => Rest::Serve,
                Progress::Done => Rest::Nap,
            },
        };
        Ok(Progress::More)
    }

    /// Waits until there is something to do.
    pub(crate) fn sleep<I: Io<J, Network = N>>(&mut self, io: &mut I) -> Result<(), I::Error> {
        let now = io.now();
        self.waiting.asked_at = now;
        if std::mem::take(&mut self.waiting.has_slept) {
            return io.wait(Duration::ZERO);
        }
        self.plan_sleep(io, now.instant);
        io.wait(self.waiting.timeout)
    }

    /// When the next turn is due, unless a socket has news before.
    pub fn plan_sleep(&mut self, io: &impl Io<J, Network = N>, now: Instant) -> Instant {
        let has_work = self.waiting.has_news || self.stations.has_input() || self.is_behind();
        let due_at = if has_work { now } else { self.next_timer(io).0 };
        self.waiting.timeout = due_at.since(now).min(self.waiting.sleep_max);
        self.waiting.has_yielded |= !self.waiting.timeout.is_zero();
        now + self.waiting.timeout
    }

    /// Has the next turn begin at once, since the caller has done the [planned](Self::plan_sleep) sleep.
    pub fn skip_sleep(&mut self) {
        self.waiting.has_slept = true;
    }

    /// Whether other shards may have their turns on its thread. They may not while it rests or is behind.
    pub fn can_share_thread(&self, io: &impl Io<J, Network = N>) -> bool {
        self.turn.rests_until() <= self.woke_at() && !self.is_behind() && !io.cores().is_shared()
    }

    /// When the last turn's sleep ended.
    pub fn woke_at(&self) -> Instant {
        self.turn.began
    }

    pub(crate) fn end_sleep(&mut self, io: &mut impl Io<J, Network = N>) {
        self.take_news(io);
        self.pace.begin_turn(std::mem::take(&mut self.waiting.has_yielded));
        self.waiting.has_news = false;
    }

    /// What there is to say of the turn that has just ended.
    pub fn lap(&self, io: &impl Io<J, Network = N>) -> Lap {
        Lap {
            at: self.turn.rests_until(),
            wait_max: self.waiting.timeout,
            is_pressed: self.stations.is_pressed(),
            cores: io.cores(),
        }
    }

    /// Hands out all the news that the kernel has.
    pub(crate) fn poll_sockets<I: Io<J, Network = N>>(
        &mut self,
        io: &mut I,
    ) -> Result<(), I::Error> {
        self.waiting.asked_at = io.now();
        io.wait(Duration::ZERO)?;
        self.take_news(io);
        Ok(())
    }

    /// Whether the last turn's budgets left work undone.
    pub(crate) fn is_behind(&self) -> bool {
        self.lines.is_behind() || self.stations.is_behind()
    }

    fn take_news(&mut self, io: &mut impl Io<J, Network = N>) {
        let Waiting { ready, has_news, asked_at, quiet_at, .. } = &mut self.waiting;
        *has_news |= io.take_news(ready);
        let mut known = None;
        let mut now = || *known.get_or_insert_with(|| io.instant());
        for news in ready.drain(..) {
            match news {
                Ready::Line { line, socket, is_ending } => {
                    self.lines.handle_ready(line, socket, is_ending);
                }
                Ready::Port(slot) => self.stations.handle_port_event(slot, *quiet_at),
                Ready::Station(slot, news) => self.stations.handle_news(
                    self.engine.sessions(),
                    (now(), *quiet_at),
                    slot,
                    news,
                ),
                Ready::PingAnswered => self.stations.handle_ping_answered(now()),
            }
        }
        *quiet_at = *asked_at;
    }
}
