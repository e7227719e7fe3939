//! The one queue in front of a controller.
//!
//! Writes leave in chain order, once committed, and never after their deadline. They go ahead of
//! other stations' polls. One station's requests take effect in the order in which they came, so a
//! write waits for its own station's earlier polls, but not for long. After a tenth of its time it
//! passes those that read other registers. The rest are given up if its deadline is at stake.
//!
//! A *station* here is one station's connection to a node.

mod in_flight;
mod polls;
mod service_time;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use qgate_chain::{DropReason, WriteRef};

use self::in_flight::{InFlight, RequestId, Sent};
use self::polls::Returning;
use self::service_time::ServiceTime;
use crate::config::ControllerId;
use crate::dispatch::{Accepts, Backlog, Dispatch, Permit, Poll, Requester, may_show};
use crate::time::Instant;
use crate::timing::Timing;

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
    polls: VecDeque<WaitingPoll>,
    in_flight: InFlight,
    returning: Returning,
    /// When something that waits for no event will be ready, if that is still to come.
    due_at: Instant,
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
    /// Most of its time was gone before it was appended, so the controller is not to blame.
    pub(super) came_late: bool,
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
    /// The end of those holds, since the poll must show what such a write has changed.
    Holds,
    Until(Instant),
}

/// How far the cell has got, which decides what may leave.
#[derive(Clone, Copy)]
pub(super) struct Readiness {
    pub(super) now: Instant,
    pub(super) timing: Timing,
    /// The length of the committed chain.
    pub(super) committed: u64,
    /// Whether an unresolved write on another connection holds back the first in the queue.
    pub(super) is_held: bool,
    /// Whether any write to this controller is unresolved.
    pub(super) has_holds: bool,
    /// Whether another node may still send a write to this controller.
    pub(super) is_contested: bool,
}

struct WaitingPoll {
    queued: QueuedPoll,
    /// The turn of the last write queued before it by its connection, or 0.
    after: Turn,
}

impl QueuedWrite {
    fn shows_in(&self, poll: &Poll) -> bool {
        may_show((poll.unit, poll.span), (self.unit, &self.pdu))
    }
}

impl Queue {
    pub(super) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(super) fn has_polls(&self) -> bool {
        !self.polls.is_empty()
    }

    pub(super) fn backlog(&self) -> Backlog {
        let Self { expired_writes, last_unit, due_at, .. } = *self;
        let (writes, polls) = (self.writes.len(), self.polls.len());
        Backlog { writes, polls, expired_writes, last_unit, due_at, leads: false }
    }

    /// Counts a write that ran out of time for no reason but the requests before it.
    pub(super) fn count_expired_write(&mut self) {
        self.expired_writes += 1;
    }

    pub(super) fn first_write(&self) -> Option<WriteRef> {
        self.writes.front().map(|(_, queued)| queued.write)
    }

    pub(super) fn is_in_flight(&self, write: WriteRef) -> bool {
        self.in_flight.parts(RequestId::Write(write)).next().is_some()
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
        queued.poll.turn = self.last_turn;
        self.returning.handle_poll(requester);
        self.polls.push_back(WaitingPoll { queued, after });
        self.has_news = true;
        None
    }

    /// Gives back the room that a flood took.
    pub(super) fn shrink(&mut self) {
        shrink(&mut self.writes);
        shrink(&mut self.polls);
        self.in_flight.shrink();
    }

    /// Notes that a write which [`Self::next`] gave out has ended.
    pub(super) fn handle_write_ended(&mut self, now: Instant, write: WriteRef, is_answered: bool) {
        self.handle_ended(now, RequestId::Write(write), is_answered);
        self.in_flight.pop(RequestId::Write(write));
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
        let waiting = self.polls.pop_front_if(|poll| poll.queued.expires <= now)?;
        Some(waiting.queued.poll)
    }

    /// Removes a poll that reads what the first write changes, if that write has no time to wait for
    /// it. The poll came first, so it must not show the write's effect.
    pub(super) fn pop_obstructing_poll(&mut self, at: Readiness, accepts: Accepts) -> Option<Poll> {
        if !self.is_write_ready(at, accepts)
            || !self.has_own_polls()
            || at.now < self.pressed_at(at, accepts)
        {
            return None;
        }
        let (turn, write) = self.writes.front()?;
        match first_conflict(&self.polls, *turn, write) {
            Some(place) => self.polls.remove(place).map(|waiting| waiting.queued.poll),
            None => self.in_flight.pop_poll_elsewhere(write.requester, |it| write.shows_in(it)),
        }
    }

    /// Takes the next request. The caller has removed expired writes and obstructing polls.
    pub(super) fn next(
        &mut self,
        controller: ControllerId,
        at: Readiness,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        let is_write_next = self.is_write_ready(at, accepts)
            && (!self.has_own_polls()
                || self.may_pass_own_polls(at)
                || self.has_come(at.now, self.pressed_at(at, accepts)));
        let dispatch = match self.choose_poll(at, accepts, is_write_next) {
            Some(place) => Dispatch::Poll(self.take_poll(place, at, accepts.connection())),
            None if is_write_next => Dispatch::Write(self.take_write(controller, at.now)?),
            None => return None,
        };
        self.service_time.sent(at.now);
        Some(dispatch)
    }

    /// The place of the poll to send, if one should go now.
    fn choose_poll(
        &mut self,
        at: Readiness,
        accepts: Accepts,
        is_write_next: bool,
    ) -> Option<usize> {
        let connection = accepts.connection();
        let writes_have_the_turn = match accepts {
            Accepts::Writes => return None,
            Accepts::Polls(_) => false,
            Accepts::Anything if self.is_write_free(at) => self.write_streak < WRITE_STREAK_MAX,
            Accepts::Anything => self.saves_turn_for_write(at),
        };
        if !writes_have_the_turn && let Some(place) = self.first_ready_poll(at, connection) {
            self.write_streak = 0;
            return Some(place);
        }
        // A poll that keeps the first write waiting goes on that write's turn.
        let place = self.poll_before_write(at, connection).filter(|_| !is_write_next)?;
        self.write_streak += 1;
        Some(place)
    }

    fn take_write(&mut self, controller: ControllerId, now: Instant) -> Option<Permit> {
        let (_, QueuedWrite { write, deadline, unit, pdu, requester, .. }) =
            self.writes.pop_front()?;
        self.write_streak += 1;
        let request = RequestId::Write(write);
        self.in_flight.push(Sent { request, connection: 0, at: now, requester, poll: None });
        Some(Permit { controller, write, deadline, unit, pdu, requester })
    }

    fn handle_ended(&mut self, now: Instant, request: RequestId, is_answered: bool) {
        let sent = self.in_flight.parts(request).next().map(|sent| (sent.connection, sent.at));
        self.service_time.finished(now, sent.filter(|_| is_answered).map(|(_, at)| at));
        // The connection that is now free asks by itself, but others may have waited for this.
        if sent.is_some_and(|(connection, _)| connection != 0) {
            self.wake();
        }
    }

    fn is_write_free(&self, at: Readiness) -> bool {
        self.first_write().is_some_and(|write| write.index < at.committed && !at.is_held)
    }

    fn is_write_ready(&self, at: Readiness, accepts: Accepts) -> bool {
        !matches!(accepts, Accepts::Polls(_)) && self.is_write_free(at)
    }

    /// Whether the first write's station has earlier polls that wait, or are on other connections.
    fn has_own_polls(&self) -> bool {
        self.writes.front().is_some_and(|(turn, write)| {
            own_polls(&self.polls, *turn, write).next().is_some()
                || !self.in_flight.admits(write.requester, 0)
        })
    }

    /// Whether the first write has waited long enough for earlier polls that can't show its effect.
    fn may_pass_own_polls(&self, at: Readiness) -> bool {
        let Some((turn, write)) = self.writes.front() else { return false };
        at.now >= write.deadline - at.timing.cutoff() * 9 / 10
            && self.in_flight.admits(write.requester, 0)
            && first_conflict(&self.polls, *turn, write).is_none()
    }

    /// The first poll that keeps the first write waiting, if it may go on `connection`.
    fn poll_before_write(&self, at: Readiness, connection: usize) -> Option<usize> {
        let (turn, write) = self.writes.front().filter(|_| self.is_write_free(at))?;
        let place = own_polls(&self.polls, *turn, write).next()?;
        self.in_flight.admits(write.requester, connection).then_some(place)
    }

    /// From when waiting for one more poll would endanger some write.
    fn pressed_at(&self, at: Readiness, accepts: Accepts) -> Instant {
        let (cutoff, speed) = (at.timing.cutoff(), &self.service_time);
        // Under a lasting backlog, writes leave with just this much time to spare, so it must cover
        // a stall. A slow device can't afford so much: two polls would use up the rest.
        let reserve = (cutoff * 3 / 5).saturating_sub(speed.time_for(2));
        let needed = |place: u32| match accepts {
            Accepts::Writes => speed.time_in_turn(place).max(cutoff / 5),
            _ => speed.time_for(place + 1).max(reserve),
        };
        let writes = self.writes.iter().take(LOOKAHEAD).zip(0..);
        writes
            .map(|((_, queued), place)| queued.deadline - needed(place))
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Whether a write is about to commit that couldn't wait out a poll on its connection. One that
    /// is slow to commit isn't waited for, since polls must go on without a quorum.
    fn saves_turn_for_write(&mut self, at: Readiness) -> bool {
        let (Some((_, write)), Some(answer_time)) =
            (self.writes.front(), self.service_time.if_slow())
        else {
            return false;
        };
        let committed_by = write.deadline - at.timing.cutoff() * 4 / 5;
        at.now + answer_time >= write.deadline
            && !at.is_held
            && !self.has_come(at.now, committed_by)
    }

    /// Says whether `time` has come. If not, the line is told to ask again then.
    fn has_come(&mut self, now: Instant, time: Instant) -> bool {
        if now < time && !(now < self.due_at && self.due_at < time) {
            self.due_at = time;
        }
        now >= time
    }
}

/// The places of the polls that a write's station sent before it.
fn own_polls(
    polls: &VecDeque<WaitingPoll>,
    turn: Turn,
    write: &QueuedWrite,
) -> impl Iterator<Item = usize> {
    let earlier = polls.iter().map(|it| &it.queued.poll).take_while(move |poll| poll.turn < turn);
    let is_own = |poll: &Poll| poll.requester.shares_connection(write.requester);
    earlier.enumerate().filter(move |(_, poll)| is_own(poll)).map(|(place, _)| place)
}

/// The place of the first of those that may show the write's effect.
fn first_conflict(polls: &VecDeque<WaitingPoll>, turn: Turn, write: &QueuedWrite) -> Option<usize> {
    own_polls(polls, turn, write).find(|&place| write.shows_in(&polls[place].queued.poll))
}

/// Frees most of a queue's spare room, but leaves enough that ordinary traffic allocates nothing.
pub(super) fn shrink<T>(queue: &mut VecDeque<T>) {
    queue.shrink_to(256.max(2 * queue.len()));
}
