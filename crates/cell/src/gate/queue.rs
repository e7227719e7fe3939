//! The one queue in front of a controller.
//!
//! Writes leave in chain order, once committed, and never after their deadline. They go ahead of
//! other connections' polls. The requests of one connection leave in the order in which they came,
//! so a write waits for its connection's earlier polls, but not at the cost of a deadline.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_chain::{DropReason, WriteRef};

use super::holds::Holds;
use super::service_time::ServiceTime;
use crate::config::ControllerId;
use crate::dispatch::{Accepts, Backlog, Dispatch, Permit, Poll, Requester};
use crate::time::Instant;

/// Writes waiting for one controller: a whole deadline's worth at 180,000 a second.
const WRITES_MAX: usize = 8192;
/// Polls waiting for one controller.
const POLLS_MAX: usize = 1024;
/// After this many writes in a row, a waiting poll gets a turn.
const WRITE_STREAK_MAX: u32 = 8;
/// How many of the first writes are looked at to see whether there is time for a poll.
const LOOKAHEAD: usize = 16;

#[derive(Default)]
pub(super) struct Queue {
    writes: VecDeque<(Turn, QueuedWrite)>,
    polls: VecDeque<(Turn, WaitingPoll)>,
    last_turn: Turn,
    write_streak: u32,
    expired_writes: u64,
    last_unit: Option<u8>,
    service_time: ServiceTime,
    /// Something may have become ready since the node was last told.
    has_news: bool,
}

/// Counts a queue's requests in the order of their coming, from 1.
type Turn = u64;

/// A write that this process appended. No other will ever send it.
pub(super) struct QueuedWrite {
    pub(super) write: WriteRef,
    pub(super) deadline: Instant,
    pub(super) unit: u8,
    pub(super) pdu: Box<[u8]>,
    pub(super) requester: Requester,
}

pub(super) struct QueuedPoll {
    pub(super) poll: Poll,
    pub(super) expires: Instant,
    pub(super) barrier: PollBarrier,
    pub(super) earlier: Earlier,
}

/// The earlier writes of a poll's connection. Until one is committed or over, another leader may
/// forward it, whatever this one has made of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Earlier {
    /// How much of the chain holds them all.
    pub(super) committed: u64,
    /// By then each has reached its controller, or never will.
    pub(super) over_at: Instant,
}

/// What a poll waits for, if an earlier write of its connection may be in another node's hands.
#[derive(Clone, Copy)]
pub(super) enum PollBarrier {
    None,
    /// The expiry of the writes that hold this controller.
    InheritedWrites,
    Until(Instant),
}

struct WaitingPoll {
    queued: QueuedPoll,
    /// The turn of the last write queued before it by its connection, or 0.
    after: Turn,
}

impl Queue {
    pub(super) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(super) fn has_polls(&self) -> bool {
        !self.polls.is_empty()
    }

    pub(super) fn backlog(&self) -> Backlog {
        let Self { expired_writes, last_unit, .. } = *self;
        let (writes, polls) = (self.writes.len(), self.polls.len());
        Backlog { writes, polls, expired_writes, last_unit, leads: false }
    }

    /// Counts a write that ran out of time for no reason but the requests before it.
    pub(super) fn count_expired_write(&mut self) {
        self.expired_writes += 1;
    }

    /// The earliest deadline among the first writes. Those that came by a slower way are older.
    pub(super) fn next_deadline(&self) -> Option<Instant> {
        self.writes.iter().take(LOOKAHEAD).map(|(_, queued)| queued.deadline).min()
    }

    pub(super) fn wake(&mut self) {
        self.has_news |= self.has_writes() || self.has_polls();
    }

    pub(super) fn take_wakeup(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Queues a write that has just been appended, if there is room.
    pub(super) fn push_write(&mut self, write: QueuedWrite) -> Result<(), DropReason> {
        if self.writes.len() == WRITES_MAX {
            return Err(DropReason::Overload);
        }
        self.last_turn += 1;
        self.last_unit = Some(write.unit);
        self.writes.push_back((self.last_turn, write));
        Ok(())
    }

    /// Queues a poll, or gives it back if there is no room.
    pub(super) fn push_poll(&mut self, mut queued: QueuedPoll) -> Option<Poll> {
        if self.polls.len() == POLLS_MAX {
            return Some(queued.poll);
        }
        let requester = queued.poll.requester;
        let earlier =
            self.writes.iter().rfind(|(_, write)| write.requester.shares_connection(requester));
        let after = earlier.map_or(0, |&(turn, _)| turn);
        if let Some((_, earlier)) = earlier.filter(|_| queued.poll.term != 0) {
            queued.earlier.committed = queued.earlier.committed.max(earlier.write.index + 1);
        }
        self.last_turn += 1;
        self.last_unit = Some(queued.poll.unit);
        self.polls.push_back((self.last_turn, WaitingPoll { queued, after }));
        self.has_news = true;
        None
    }

    /// Gives back the room that a flood took.
    pub(super) fn shrink(&mut self) {
        shrink(&mut self.writes);
        shrink(&mut self.polls);
    }

    /// Notes that a request which [`Self::next`] gave out has ended.
    pub(super) fn handle_finished(&mut self, now: Instant) {
        self.service_time.finished(now);
    }

    pub(super) fn clear_polls(&mut self) {
        self.polls.clear();
        self.wake();
    }

    /// Removes the last write if it has index `len` or more.
    pub(super) fn pop_truncated(&mut self, len: u64) -> Option<QueuedWrite> {
        self.wake();
        self.writes.pop_back_if(|(_, queued)| queued.write.index >= len).map(|(_, write)| write)
    }

    pub(super) fn pop_expired_write(&mut self, now: Instant) -> Option<QueuedWrite> {
        let (_, queued) = self.writes.pop_front_if(|(_, queued)| queued.deadline <= now)?;
        self.wake();
        Some(queued)
    }

    pub(super) fn pop_expired_poll(&mut self, now: Instant) -> Option<Poll> {
        let (_, waiting) = self.polls.pop_front_if(|(_, poll)| poll.queued.expires <= now)?;
        Some(waiting.queued.poll)
    }

    /// Removes a poll that stands before the first write, if serving it would endanger some
    /// write. It can't be served after the write, whose effect it might then show.
    pub(super) fn pop_obstructing_poll(
        &mut self,
        now: Instant,
        committed: u64,
        holds: &Holds,
        cutoff: Duration,
    ) -> Option<Poll> {
        let place = self.poll_before_write().filter(|_| self.is_write_ready(committed, holds))?;
        // Under a lasting backlog, writes leave with just this much time to spare, so it must cover
        // a stall. A slow device can't afford so much: two polls would use up the rest.
        let reserve = (cutoff * 3 / 5).saturating_sub(self.service_time.time_for(2));
        let mut writes = self.writes.iter().take(LOOKAHEAD).zip(1..);
        let is_pressed = writes.any(|((_, queued), requests_ahead)| {
            now + self.service_time.time_for(requests_ahead).max(reserve) >= queued.deadline
        });
        is_pressed.then(|| self.polls.remove(place))?.map(|(_, waiting)| waiting.queued.poll)
    }

    /// Takes the next request. The caller has removed expired writes, and says whether one that
    /// holds the controller `is_contested`.
    pub(super) fn next(
        &mut self,
        now: Instant,
        controller: ControllerId,
        committed: u64,
        holds: &Holds,
        is_contested: bool,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        let ready_poll = |queue: &Self| queue.first_ready_poll(now, committed, is_contested);
        let dispatch = if accepts == Accepts::Polls || !self.is_write_ready(committed, holds) {
            self.take_poll(ready_poll(self)?)
        } else if self.write_streak >= WRITE_STREAK_MAX
            && let Some(place) = ready_poll(self)
        {
            self.take_poll(place)
        } else {
            self.write_streak += 1;
            self.take_first_write(controller)
        };
        self.service_time.sent(now);
        dispatch
    }

    /// Takes the first write, or a poll that its connection sent before it.
    fn take_first_write(&mut self, controller: ControllerId) -> Option<Dispatch> {
        if let Some(place) = self.poll_before_write() {
            return self.polls.remove(place).map(|(_, own)| Dispatch::Poll(own.queued.poll));
        }
        let (_, QueuedWrite { write, deadline, unit, pdu, requester }) = self.writes.pop_front()?;
        Some(Dispatch::Write(Permit { controller, write, deadline, unit, pdu, requester }))
    }

    fn is_write_ready(&self, committed: u64, holds: &Holds) -> bool {
        let first = self.writes.front().map(|(_, queued)| queued.write);
        first.is_some_and(|write| write.index < committed && !holds.holds_back(write))
    }

    /// The first poll that the first write's connection sent before that write.
    fn poll_before_write(&self) -> Option<usize> {
        let (turn, queued) = self.writes.front()?;
        let earlier = self.polls.iter().take_while(|(poll_turn, _)| poll_turn < turn);
        let mut requesters = earlier.map(|(_, waiting)| waiting.queued.poll.requester);
        requesters.position(|requester| requester.shares_connection(queued.requester))
    }

    fn first_ready_poll(&self, now: Instant, committed: u64, is_contested: bool) -> Option<usize> {
        let first_write = self.writes.front().map_or(Turn::MAX, |&(turn, _)| turn);
        self.polls.iter().position(|(_, waiting)| {
            let earlier = waiting.queued.earlier;
            waiting.after < first_write
                && (earlier.committed <= committed || earlier.over_at <= now)
                && match waiting.queued.barrier {
                    PollBarrier::None => true,
                    PollBarrier::InheritedWrites => !is_contested,
                    PollBarrier::Until(time) => time <= now,
                }
        })
    }

    fn take_poll(&mut self, place: usize) -> Option<Dispatch> {
        self.write_streak = 0;
        self.polls.remove(place).map(|(_, waiting)| Dispatch::Poll(waiting.queued.poll))
    }
}

/// Frees most of a queue's spare room, but leaves enough that ordinary traffic allocates nothing.
pub(super) fn shrink<T>(queue: &mut VecDeque<T>) {
    queue.shrink_to(256.max(2 * queue.len()));
}
