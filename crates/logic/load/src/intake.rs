//! The rule for overload: a turn takes on the writes that it reads, but only so many polls as keep
//! it short. The other polls are *deferred*.
//!
//! A write waits for about six turns on its way, so short turns let it pass any number of other
//! stations' polls. Only a read shows which connections have writes, so a turn that has had enough polls
//! still reads on if connections are waiting long. Otherwise it leaves them, since the requests that
//! gather in one socket share their system calls.
//!
//! A connection's polls go on together, which may be more than a turn can afford. The next turns then
//! take on so many fewer.
//!
//! A station waits for a deferred poll, and so slows down until the loop keeps up. One that doesn't wait
//! loses such polls instead, since they would grow stale and hold up its writes. Hosts take turns, and so
//! do each host's ports, so a flood delays others by one connection at a time.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use foldhash::HashSet;
use qgate_types::Instant;

use crate::fair_queue::{Queue, RoundRobin};

/// The most writes that a turn takes on, and the most polls.
const WRITES_MAX: usize = 48;
const POLLS_MAX: f32 = 96.0;
/// One connection counts as no more than this, since its requests share their system calls.
const COUNTED_PER_CONNECTION: usize = 8;
/// How long a turn may read. It bounds what heartbeats and commits wait for.
const READING_TIME_MAX: Duration = Duration::from_micros(750);
/// The percent of the deadline that a turn should take.
const TURN_PERCENT: u32 = 3;
/// A request that is read this many after it came is read late.
const LATE_PERCENT: u32 = 12;
/// A turn that has had its polls lets requests gather in their sockets for this many.
const GATHERING_PERCENT: u32 = 18;
/// No station that waits for its answers has so many polls open. The Modbus messaging guide allows 16.
const OPEN_POLLS_MAX: usize = 64;
/// Of this many connections whose polls go on, all but one may be such as have a write behind those.
const RESUMED_PER_ROUND: u32 = 4;
/// The loop has been behind for this many percent of the deadline when it's pressed.
const PRESSED_PERCENT: u32 = 50;
/// It's overloaded once reads have waited twice as long as a late one for this many. A burst or a
/// failover is over sooner.
const OVERLOADED_PERCENT: u32 = 275;
/// No longer time is remembered of either.
const REMEMBERED_PERCENT: u32 = 375;

/// A connection's host and port.
pub type Source = (IpAddr, usize);

type FairQueue<T> = RoundRobin<IpAddr, RoundRobin<usize, VecDeque<T>>>;

/// The connections of one loop that wait for its time.
pub struct Intake {
    /// A hundredth of the deadline.
    percent: Duration,
    /// Those with input, and when each joined.
    unread: FairQueue<(u64, Instant)>,
    /// Those with deferred polls, and those among them that have a write waiting for such.
    deferred: Deferred,
    ahead_of_writes: Deferred,
    resumed: u32,
    /// How many polls a turn takes on.
    quota: f32,
    /// How many the last turns have taken on beyond that.
    excess: f32,
    turn: Turn,
    /// Rises while the loop is behind, and falls while it isn't.
    pressure: Duration,
    /// The same, for reads that are late although polls give way.
    lateness: Duration,
}

/// A queue that holds each connection once.
#[derive(Default)]
struct Deferred {
    order: FairQueue<u64>,
    members: HashSet<u64>,
}

#[derive(Default, Clone, Copy)]
struct Turn {
    began: Instant,
    writes: usize,
    polls: usize,
    /// The longest that a connection has waited for it, once it has read one.
    longest_wait: Option<Duration>,
    has_just_resumed: bool,
    has_left_work: bool,
}

/// What to do next, and for which connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Read it once, and report that with [`Intake::handle_read`].
    Read(u64),
    /// Let its deferred polls go on, and report that with [`Intake::handle_resumed`].
    Resume(u64),
}

impl Intake {
    /// Empty queues, for a plant with this deadline.
    pub fn new(now: Instant, deadline: Duration) -> Self {
        Self {
            percent: deadline / 100,
            unread: RoundRobin::default(),
            deferred: Deferred::default(),
            ahead_of_writes: Deferred::default(),
            resumed: 0,
            quota: POLLS_MAX / 2.0,
            excess: 0.0,
            turn: Turn { began: now, ..Turn::default() },
            pressure: Duration::ZERO,
            lateness: Duration::ZERO,
        }
    }

    /// Has a connection with input wait for its turn. It must not be waiting already.
    pub fn push(&mut self, now: Instant, (host, port): Source, connection: u64) {
        self.unread.push((host, (port, (connection, now))));
    }

    /// Has a connection's polls wait for a later turn. They go sooner if it `has_write` behind them.
    pub fn defer(&mut self, source: Source, connection: u64, has_write: bool) {
        let queue = if has_write { &mut self.ahead_of_writes } else { &mut self.deferred };
        queue.push(source, connection);
    }

    /// Starts a turn's reading.
    pub fn begin_turn(&mut self, now: Instant) {
        let last = std::mem::replace(&mut self.turn, Turn { began: now, ..Turn::default() });
        let (passed, wait) = (now.since(last.began), last.longest_wait.unwrap_or_default());
        let follow = |time: Duration, goes_on| match goes_on {
            // A stall of the machine counts for no more than a slow turn.
            true => (time + passed.min(self.percent * 20)).min(self.percent * REMEMBERED_PERCENT),
            false => time.saturating_sub(passed),
        };
        self.pressure = follow(self.pressure, last.has_left_work || self.is_late(wait));
        self.lateness = follow(self.lateness, self.is_late(wait / 2));
        self.excess = (self.excess + last.polls as f32 - self.quota).max(0.0);
        // Only a turn that the next has followed at once shows how long its work took.
        if last.has_left_work {
            let fit = (self.percent * TURN_PERCENT).div_duration_f32(passed).clamp(0.5, 1.1);
            self.quota = (self.quota * fit).clamp(1.0, POLLS_MAX);
        }
    }

    /// The next task, unless the turn has had enough. Reading and resuming alternate.
    pub fn next(&mut self, now: Instant) -> Option<Task> {
        let Turn { began, writes, longest_wait, has_just_resumed, .. } = self.turn;
        // Reads that defer their polls leave the rest of the turn less to do, so they may take longer.
        let reading_time = READING_TIME_MAX * if self.takes_polls() { 1 } else { 2 };
        let has_room = writes < WRITES_MAX && now < began + reading_time;
        if has_room
            && self.takes_polls()
            && (self.unread.is_empty() || !has_just_resumed)
            && let Some(connection) = self.pop_deferred()
        {
            return Some(Task::Resume(connection));
        }
        if has_room
            && (self.takes_polls()
                || longest_wait.is_none_or(|it| it > self.percent * GATHERING_PERCENT))
            && let Some((_, (_, (connection, joined_at)))) = self.unread.pop()
        {
            self.turn.has_just_resumed = false;
            self.turn.longest_wait = longest_wait.max(Some(now.since(joined_at)));
            return Some(Task::Read(connection));
        }
        self.turn.has_left_work = self.has_work();
        None
    }

    fn pop_deferred(&mut self) -> Option<u64> {
        match self.resumed % RESUMED_PER_ROUND {
            0 => self.deferred.pop().or_else(|| self.ahead_of_writes.pop()),
            _ => self.ahead_of_writes.pop().or_else(|| self.deferred.pop()),
        }
    }

    /// Whether the polls of the next read may go on. Otherwise [defer](Self::defer) them.
    pub fn takes_polls(&self) -> bool {
        self.turn.polls as f32 + self.excess < self.quota
    }

    /// Whether a connection with so many polls `open` shows that deferring doesn't slow its station down.
    pub fn has_too_many_polls(&self, open: usize) -> bool {
        open >= OPEN_POLLS_MAX && self.is_pressed()
    }

    /// Notes how many requests a read has let go on, and the age of its newest, if any.
    pub fn handle_read(&mut self, writes: usize, polls: usize, age: Duration) {
        self.count(writes, polls);
        self.turn.longest_wait = self.turn.longest_wait.max(Some(age));
    }

    /// Notes how many deferred polls have gone on. They may have gone already by the other queue.
    pub fn handle_resumed(&mut self, polls: usize) {
        if polls > 0 {
            self.count(0, polls);
            (self.turn.has_just_resumed, self.resumed) = (true, self.resumed.wrapping_add(1));
        }
    }

    fn count(&mut self, writes: usize, polls: usize) {
        self.turn.writes += writes.min(COUNTED_PER_CONNECTION);
        // So small a quota shows that polls are dear, whatever they share.
        let is_short = self.quota < COUNTED_PER_CONNECTION as f32;
        self.turn.polls += if is_short { polls } else { polls.min(COUNTED_PER_CONNECTION) };
    }

    fn is_late(&self, wait: Duration) -> bool {
        wait > self.percent * LATE_PERCENT
    }

    /// Whether the loop has long been behind, so that it has no time to spare.
    pub fn is_pressed(&self) -> bool {
        self.pressure >= self.percent * PRESSED_PERCENT
    }

    /// Whether a write of this age has waited for a loop that has long had too many.
    pub(crate) fn is_overloaded_for(&self, age: Duration) -> bool {
        self.lateness >= self.percent * OVERLOADED_PERCENT && self.is_late(age)
    }

    /// The time, to within a turn.
    pub(crate) fn now(&self) -> Instant {
        self.turn.began
    }

    /// Whether any connection waits for a turn.
    pub fn has_work(&self) -> bool {
        !(self.unread.is_empty()
            && self.deferred.order.is_empty()
            && self.ahead_of_writes.order.is_empty())
    }

    /// Whether the last turn left some waiting, so that the next should follow at once.
    pub fn is_behind(&self) -> bool {
        self.turn.has_left_work
    }

    /// Frees the room of hosts that have nothing waiting.
    pub fn shrink(&mut self) {
        self.unread.shrink();
        for queue in [&mut self.deferred, &mut self.ahead_of_writes] {
            queue.order.shrink();
            queue.members.shrink_to_fit();
        }
    }
}

impl Deferred {
    fn push(&mut self, (host, port): Source, connection: u64) {
        if self.members.insert(connection) {
            self.order.push((host, (port, connection)));
        }
    }

    fn pop(&mut self) -> Option<u64> {
        let (_, (_, connection)) = self.order.pop()?;
        self.members.remove(&connection);
        Some(connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_that_are_too_long_take_a_poll_each_however_many_a_connection_has() {
        let (mut now, source) = (Instant(0), (IpAddr::from([10, 0, 0, 1]), 0));
        let (mut intake, mut polls) = (Intake::new(now, Duration::from_millis(50)), 0);
        for turn in 0..1_100 {
            now = now + Duration::from_millis(5);
            intake.begin_turn(now);
            (0..100).for_each(|connection| intake.defer(source, connection, false));
            while intake.next(now).is_some() {
                intake.handle_resumed(20);
                polls += if turn < 100 { 0 } else { 20 };
            }
        }
        assert_eq!(polls, 1_000);
    }
}
