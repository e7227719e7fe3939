//! The one queue in front of a controller.
//!
//! Writes leave in chain order, once committed, and never after their deadline. They go ahead of
//! other connections' polls. The requests of one connection leave in the order in which they came,
//! so a write waits for its connection's earlier polls, but not at the cost of a deadline.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_chain::{DropReason, WriteRef};

use crate::config::ControllerId;
use crate::dispatch::{Accepts, Dispatch, Permit, Poll, Sender};
use crate::tempo::Tempo;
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
pub(crate) struct Queue {
    writes: VecDeque<(Turn, QueuedWrite)>,
    polls: VecDeque<(Turn, WaitingPoll)>,
    holds: Vec<Hold>,
    /// A hold ran out, so the device must show that it has read what the old leader sent.
    probe: Option<u8>,
    last_turn: Turn,
    write_streak: u32,
    pub(crate) tempo: Tempo,
    /// Something may have become ready since the node was last told.
    stirred: bool,
}

/// Counts a queue's requests in the order of their coming, from 1.
type Turn = u64;

/// A write that this process appended. No other will ever send it.
pub(crate) struct QueuedWrite {
    pub(crate) write: WriteRef,
    pub(crate) deadline: Instant,
    pub(crate) unit: u8,
    pub(crate) pdu: Box<[u8]>,
    pub(crate) sender: Sender,
}

pub(crate) struct QueuedPoll {
    pub(crate) poll: Poll,
    pub(crate) expires: Instant,
    pub(crate) gate: PollGate,
    /// How much of the chain must be committed first. Until an earlier write of its connection is,
    /// another leader may forward that write, whatever this one has made of it.
    pub(crate) committed: u64,
}

/// What a poll waits for, if an earlier write of its connection may be in another node's hands.
#[derive(Clone, Copy)]
pub(crate) enum PollGate {
    Open,
    /// The end of this controller's holds.
    Holds,
    Until(Instant),
}

struct WaitingPoll {
    queued: QueuedPoll,
    /// The turn of the last write queued before it by its connection, or 0.
    after: Turn,
}

/// An inherited write that an earlier leader may still send.
pub(crate) struct Hold {
    pub(crate) inherited: WriteRef,
    /// By then it has arrived, or never will.
    pub(crate) until: Instant,
    /// Its unit id, if its record is in memory.
    pub(crate) unit: Option<u8>,
}

impl Queue {
    pub(crate) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(crate) fn has_polls(&self) -> bool {
        !self.polls.is_empty()
    }

    pub(crate) fn is_held(&self) -> bool {
        !self.holds.is_empty()
    }

    /// The earliest deadline among the first writes. Those that came by a slower way are older.
    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.writes.iter().take(LOOKAHEAD).map(|(_, queued)| queued.deadline).min()
    }

    /// When the next hold runs out.
    pub(crate) fn hold_ends(&self) -> Option<Instant> {
        self.holds.iter().map(|hold| hold.until).min()
    }

    pub(crate) fn stir(&mut self) {
        self.stirred |= self.has_writes() || self.has_polls();
    }

    pub(crate) fn take_stirred(&mut self) -> bool {
        std::mem::take(&mut self.stirred)
    }

    /// Queues a write that has just been appended, or gives it back if there is no room.
    pub(crate) fn push_write(&mut self, write: QueuedWrite) -> Option<QueuedWrite> {
        if self.writes.len() == WRITES_MAX {
            return Some(write);
        }
        self.last_turn += 1;
        self.writes.push_back((self.last_turn, write));
        None
    }

    /// Queues a poll, or gives it back if there is no room.
    pub(crate) fn push_poll(&mut self, mut queued: QueuedPoll) -> Option<Poll> {
        if self.polls.len() == POLLS_MAX {
            return Some(queued.poll);
        }
        let sender = queued.poll.sender;
        let earlier = self.writes.iter().rfind(|(_, write)| write.sender.shares_connection(sender));
        let after = earlier.map_or(0, |&(turn, _)| turn);
        if let Some((_, earlier)) = earlier.filter(|_| queued.poll.term != 0) {
            queued.committed = queued.committed.max(earlier.write.index + 1);
        }
        self.last_turn += 1;
        self.polls.push_back((self.last_turn, WaitingPoll { queued, after }));
        self.stirred = true;
        None
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        shrink(&mut self.writes);
        shrink(&mut self.polls);
        self.holds.shrink_to_fit();
    }

    pub(crate) fn hold(&mut self, hold: Hold) {
        self.holds.push(hold);
    }

    /// Ends the holds on writes that are known to have been answered or dropped.
    pub(crate) fn release(&mut self, is_over: impl Fn(WriteRef) -> bool) {
        if self.is_held() {
            self.holds.retain(|hold| !is_over(hold.inherited));
            self.stir();
        }
    }

    pub(crate) fn clear_polls(&mut self) {
        self.polls.clear();
        self.stir();
    }

    /// Removes the last write if it has index `len` or more.
    pub(crate) fn pop_truncated(&mut self, len: u64) -> Option<QueuedWrite> {
        self.stir();
        self.writes.pop_back_if(|(_, queued)| queued.write.index >= len).map(|(_, write)| write)
    }

    /// Removes the first write if its time has run out, and says what it was waiting for.
    pub(crate) fn pop_expired_write(
        &mut self,
        now: Instant,
        committed: u64,
    ) -> Option<(QueuedWrite, DropReason)> {
        let (_, queued) = self.writes.pop_front_if(|(_, queued)| queued.deadline <= now)?;
        self.stir();
        let reason = if queued.write.index >= committed {
            DropReason::NoQuorum
        } else if self.holds_back(queued.write) {
            DropReason::Held
        } else {
            DropReason::ControllerBusy
        };
        Some((queued, reason))
    }

    pub(crate) fn pop_expired_poll(&mut self, now: Instant) -> Option<Poll> {
        let (_, waiting) = self.polls.pop_front_if(|(_, poll)| poll.queued.expires <= now)?;
        Some(waiting.queued.poll)
    }

    /// Removes a poll that stands before the first write, if serving it would endanger some
    /// write. It can't be served after the write, whose effect it might then show.
    pub(crate) fn pop_obstructing_poll(
        &mut self,
        now: Instant,
        committed: u64,
        cutoff: Duration,
    ) -> Option<Poll> {
        let place = self.poll_before_write().filter(|_| self.is_write_ready(committed))?;
        // Under a lasting backlog, writes leave with just this much time to spare, so it must cover
        // a stall. A slow device can't afford so much: two polls would use up the rest.
        let reserve = (cutoff * 3 / 5).saturating_sub(self.tempo.time_for(2));
        let mut writes = self.writes.iter().take(LOOKAHEAD).zip(1..);
        let is_pressed = writes.any(|((_, queued), requests_ahead)| {
            now + self.tempo.time_for(requests_ahead).max(reserve) >= queued.deadline
        });
        is_pressed.then(|| self.polls.remove(place))?.map(|(_, waiting)| waiting.queued.poll)
    }

    pub(crate) fn end_expired_holds(&mut self, now: Instant) {
        for hold in self.holds.extract_if(.., |hold| hold.until <= now) {
            self.probe = hold.unit.or(self.probe);
            self.stirred = true;
        }
    }

    /// Takes the next request. The caller has removed expired writes.
    pub(crate) fn next(
        &mut self,
        now: Instant,
        controller: ControllerId,
        committed: u64,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        if let Some(unit) = self.probe.take() {
            return Some(Dispatch::Probe { unit });
        }
        if accepts == Accepts::Polls || !self.is_write_ready(committed) {
            return self.take_poll(self.first_ready_poll(now, committed)?);
        }
        let starved = || {
            (self.write_streak >= WRITE_STREAK_MAX).then(|| self.first_ready_poll(now, committed))
        };
        if let Some(place) = starved().flatten() {
            return self.take_poll(place);
        }
        self.write_streak += 1;
        if let Some(place) = self.poll_before_write() {
            return self.polls.remove(place).map(|(_, own)| Dispatch::Poll(own.queued.poll));
        }
        let (_, QueuedWrite { write, deadline, unit, pdu, sender }) = self.writes.pop_front()?;
        Some(Dispatch::Write(Permit { controller, write, deadline, unit, pdu, sender }))
    }

    fn is_write_ready(&self, committed: u64) -> bool {
        let first = self.writes.front().map(|(_, queued)| queued.write);
        first.is_some_and(|write| write.index < committed && !self.holds_back(write))
    }

    /// The first poll that the first write's connection sent before that write.
    fn poll_before_write(&self) -> Option<usize> {
        let (turn, queued) = self.writes.front()?;
        let earlier = self.polls.iter().take_while(|(poll_turn, _)| poll_turn < turn);
        let mut senders = earlier.map(|(_, waiting)| waiting.queued.poll.sender);
        senders.position(|sender| sender.shares_connection(queued.sender))
    }

    fn holds_back(&self, write: WriteRef) -> bool {
        self.holds.iter().any(|hold| hold.inherited.index < write.index)
    }

    fn first_ready_poll(&self, now: Instant, committed: u64) -> Option<usize> {
        let first_write = self.writes.front().map_or(Turn::MAX, |&(turn, _)| turn);
        self.polls.iter().position(|(_, waiting)| {
            waiting.after < first_write
                && waiting.queued.committed <= committed
                && match waiting.queued.gate {
                    PollGate::Open => true,
                    PollGate::Holds => !self.is_held(),
                    PollGate::Until(time) => time <= now,
                }
        })
    }

    fn take_poll(&mut self, place: usize) -> Option<Dispatch> {
        self.write_streak = 0;
        self.polls.remove(place).map(|(_, waiting)| Dispatch::Poll(waiting.queued.poll))
    }
}

/// Frees most of a queue's spare room, but leaves enough that ordinary traffic allocates nothing.
pub(crate) fn shrink<T>(queue: &mut VecDeque<T>) {
    queue.shrink_to(256.max(2 * queue.len()));
}
