//! One connection's open requests, and which of them may go on.
//!
//! - A poll waits until its connection's earlier writes have ended. Once such a write is past its
//!   deadline with no answer, only polls of its registers go on waiting, until it has timed out and
//!   is out of transit.
//! - A write waits briefly for its connection's earlier polls, and longer for those of its registers.
//!   If it passes one of those, the poll's answer might show its effect. So that poll waits, and is
//!   given up unless the write is dropped. It then goes first, if no earlier write keeps it back.
//!   No write passes a poll that came while the node had no quorum, or that slow commits may have
//!   kept back. Nor does one pass a lone poll if it would by then be too late for its own answer.
//! - While polls gather, they seldom end within the brief wait. A write spends the last of it, up to
//!   one gap, at the leader, where it's committed meanwhile.
//! - Writes never pass each other, and neither do polls.

use std::time::Duration;

use qgate_chain::IdStyle;
use qgate_consensus::{Fifo, Instant};
use qgate_device::{Meaning, StationKey};
use qgate_modbus::Span;
use qgate_types::{DELAY_MAX, Ticket};
use smallvec::SmallVec;

use super::{Release, Turn};
use crate::config::ControllerConfig;
use crate::gate::ingress::relay::StationWrite;
use crate::request::{Access, LateAt, Request};

/// What a write that passes a poll needs for its commit and its answer's way back.
const PASSING_MARGIN: Duration = Duration::from_millis(15);
/// What a write that has just committed, and the poll behind it, need at a prompt controller.
const LOOK_AHEAD: Duration = Duration::from_millis(2);
/// Bounds the work for each answer. Only a station with ids has a deeper pipeline, and it needs no excuse.
const EXCUSED_MAX: usize = 32;
/// Room for so many polls and writes is kept after a flood.
const ROOM_KEPT: usize = 16;

pub(in crate::gate) struct Pipeline {
    /// All requests of a connection are for the controller in this slot.
    pub(in crate::gate) slot: usize,
    pub(in crate::gate) station: StationKey,
    pub(super) is_listed: bool,
    polls: Fifo<OpenPoll>,
    /// How many of those have gone down the current route.
    polls_released: usize,
    writes: Fifo<OpenWrite>,
    writes_released: usize,
    /// One of its polls may be spoilt.
    has_spoilt: bool,
    /// The polls before this turn have waited for a later write in vain.
    spared: Turn,
    /// For how long a poll may wait and be under way.
    patience: Duration,
    /// No poll times out before this. One that waits in a pipeline which moves isn't abandoned.
    patient_until: Option<Instant>,
}

pub(in crate::gate) struct OpenPoll {
    pub(in crate::gate) turn: Turn,
    pub(in crate::gate) ticket: Ticket,
    /// That of its controller when it came.
    pub(in crate::gate) meaning: Meaning,
    pub(in crate::gate) pdu: SmallVec<[u8; 16]>,
    pub(in crate::gate) late_at: LateAt,
    reply_by: Instant,
    /// No other poll of its connection was open when it came.
    came_alone: bool,
    /// A later poll has gone down a route while it was the oldest.
    is_followed: bool,
    /// Its answer might show a later write's effect.
    is_spoilt: bool,
}

struct OpenWrite {
    turn: Turn,
    unit: u8,
    /// What it may change, unless its function's effect is unknown.
    span: Option<Span>,
    /// After this it can't leave any node, but it may still lie in a stalled link.
    deadline: Instant,
    times_out_at: Instant,
    /// Its record, which belongs to the relay once it's released.
    record: Option<Box<StationWrite>>,
    access: Access,
    taken_at: Instant,
    /// Until when it waits for earlier polls of other registers, and of its own.
    polite_until: Instant,
    patient_until: Instant,
    /// From when it may spend the first of those waits at the leader.
    committed_from: Instant,
    cutoff: Instant,
    /// What the relay calls it, once it's released.
    sequence: u64,
    /// Whether it may be forwarded ahead of an earlier poll of its registers.
    has_passed: bool,
}

/// No write passes a poll of its registers with this `turn` or an earlier one, nor any before `until`.
#[derive(Clone, Copy, Default)]
pub(super) struct Spared {
    pub(super) turn: Turn,
    pub(super) until: Instant,
}

/// Tells the time, and brings `due_at` forward to when time alone would change an answer.
pub(super) struct Watch<'a> {
    pub(super) now: Instant,
    pub(super) due_at: &'a mut Instant,
}

impl Pipeline {
    pub(super) fn new(first: &Request<'_>) -> Self {
        Self {
            slot: first.controller.slot,
            station: first.station.into(),
            is_listed: false,
            polls: Fifo::default(),
            polls_released: 0,
            writes: Fifo::default(),
            writes_released: 0,
            has_spoilt: false,
            spared: 0,
            patience: Duration::ZERO,
            patient_until: None,
        }
    }

    /// Gives an idle one to the connection of this request.
    pub(super) fn begin(&mut self, first: &Request<'_>) {
        (self.slot, self.station) = (first.controller.slot, first.station.into());
    }

    /// Takes a poll, and says when that times out.
    pub(super) fn push_poll(
        &mut self,
        turn: Turn,
        request: &Request<'_>,
        controller: &ControllerConfig,
    ) -> Instant {
        // It has one timeout for its turn, and another for the answer.
        let reply_by = request.reply_by(controller) + controller.timeout;
        self.patience = controller.timeout + controller.timeout;
        self.polls.push_back(OpenPoll {
            turn,
            ticket: request.ticket,
            meaning: request.meaning(controller),
            pdu: SmallVec::from_slice(request.pdu),
            late_at: LateAt::of(request, &controller.timing()),
            reply_by,
            came_alone: self.polls.is_empty(),
            is_followed: false,
            is_spoilt: false,
        });
        reply_by
    }

    pub(super) fn push_write(
        &mut self,
        (turn, record): (Turn, Box<StationWrite>),
        access: Access,
        request: &Request<'_>,
        (now, poll_gap): (Instant, Duration),
        controller: &ControllerConfig,
    ) {
        let (arrival, timing) = (request.arrival.instant, controller.timing());
        let (cutoff, deadline) = (arrival + timing.cutoff(), arrival + controller.deadline);
        let late_at = LateAt::of(request, &timing);
        // Only a poll's reply shows that the wait was the device's, so passing a lone one may be futile.
        let is_futile = |at| self.polls.len() == 1 && late_at.has_come(at + PASSING_MARGIN);
        let until = |wait| if is_futile(arrival + wait) { cutoff } else { arrival + wait };
        let polite_until = until(timing.wait_for_other_polls());
        // Passing a poll under its own id costs both their answers, however long its station waits.
        let has_id = |it: &OpenPoll| it.ticket.transaction == request.ticket.transaction;
        let stays_behind = self.polls.len() == 1
            && request.style != IdStyle::Rtu
            && self.polls.front().is_some_and(has_id)
            && timing.wait_for_polls() + PASSING_MARGIN >= DELAY_MAX;
        // Polls gather only for a controller that takes several, and only its poll's end can save a
        // write that waits until its cutoff.
        let goes_ahead = controller.max_in_flight > 1 && polite_until < cutoff;
        let write = OpenWrite {
            turn,
            unit: request.ticket.unit,
            span: Span::changed_by(request.pdu),
            deadline,
            times_out_at: deadline + controller.timeout.max(controller.transit_max),
            record: Some(record),
            access,
            taken_at: now,
            polite_until,
            patient_until: if stays_behind { cutoff } else { until(timing.wait_for_polls()) },
            committed_from: if goes_ahead { polite_until - poll_gap } else { polite_until },
            cutoff,
            sequence: 0,
            has_passed: false,
        };
        self.writes.push_back(write);
    }

    pub(super) fn end_write(&mut self, sequence: u64, has_run: bool) {
        let Some(place) = self.released_writes().position(|it| it.sequence == sequence) else {
            return;
        };
        let write = self.writes.take(place);
        self.writes_released -= 1;
        if write.has_passed && has_run {
            self.polls.iter_mut().for_each(|it| it.is_spoilt |= write.has_passed(it));
            self.has_spoilt = true;
        } else if write.has_passed {
            self.spared = self.spared.max(write.turn);
        }
    }

    pub(super) fn end_poll(
        &mut self,
        turn: Turn,
        answered_at: Option<Instant>,
    ) -> Option<OpenPoll> {
        let place = self.place_of(turn).filter(|&it| it < self.polls_released)?;
        if self.polls[place].is_spoilt || self.is_passed(&self.polls[place]) {
            (self.polls[place].is_spoilt, self.has_spoilt) = (true, true);
            return None;
        }
        let poll = self.remove_poll(place);
        if let Some(now) = answered_at {
            // The polls behind one that was prompt have that long anyway.
            self.patient_until = Some(now + self.patience).filter(|&it| it > poll.reply_by);
        }
        Some(poll)
    }

    /// Whether a poll may take its answer from a route that it has left. The answer of the `same_server`
    /// to an earlier copy must not pass the polls ahead of it. Another's may be newer than what the new
    /// route has read for a later poll.
    pub(in crate::gate) fn takes_old_answer(&self, turn: Turn, same_server: bool) -> bool {
        self.place_of(turn).is_some_and(|it| {
            same_server && it == 0 || self.polls[it].came_alone && !self.polls[it].is_followed
        })
    }

    /// Notes that the requests which it holds back have waited so long for their controller.
    pub(in crate::gate) fn excuse_waiting(&mut self, now: Instant, worked_us: u32) {
        if self.holds_back() {
            let polls = self.polls.range_mut(self.polls_released..).take(EXCUSED_MAX);
            polls.for_each(|it| it.late_at.excuse(now, worked_us));
            let writes = self.writes.range_mut(self.writes_released..).take(EXCUSED_MAX);
            writes.flat_map(|it| &mut it.record).for_each(|it| it.excuse(now, worked_us));
        }
    }

    pub(super) fn reroute(&mut self) {
        self.polls_released = 0;
    }

    /// The next request that waits no longer. A write will have this `sequence`.
    pub(super) fn next(
        &mut self,
        mut watch: Watch<'_>,
        spared: Spared,
        sequence: u64,
    ) -> Option<Release> {
        if self.has_spoilt {
            match self.polls.iter().position(|it| it.is_spoilt) {
                Some(place) => return self.give_up(place),
                None => self.has_spoilt = false,
            }
        }
        if let Some(first) = self.polls.front()
            && watch.has_come(first.reply_by.max(self.patient_until.unwrap_or_default()))
        {
            return self.give_up(0);
        }
        if let Some(poll) = self.polls.get(self.polls_released)
            && self.writes.get(self.writes_released).is_none_or(|write| poll.turn < write.turn)
            && self.released_writes().all(|write| watch.has_come(write.keeps_back_until(poll)))
        {
            if self.is_passed(poll) {
                return self.give_up(self.polls_released);
            }
            self.polls[0].is_followed |= self.polls_released > 0;
            self.polls_released += 1;
            return Some(Release::Poll);
        }
        let has_passed = self.passes(self.writes.get(self.writes_released)?, watch, spared)?;
        let write = &mut self.writes[self.writes_released];
        (write.sequence, write.has_passed) = (sequence, has_passed);
        self.writes_released += 1;
        let follows_poll = self.polls.front().is_some_and(|it| it.turn < write.turn);
        Some(Release::Write {
            write: write.record.take().expect("it's released once"),
            access: write.access,
            taken_at: write.taken_at,
            not_before: if follows_poll { write.polite_until } else { Instant(0) },
        })
    }

    pub(super) fn last_released_poll(&self) -> &OpenPoll {
        &self.polls[self.polls_released - 1]
    }

    pub(super) fn forget_timed_out(&mut self, now: Instant) {
        let first_poll = self.polls.front().map_or(Turn::MAX, |it| it.turn);
        let first_waiting = self.writes.get(self.writes_released).map_or(Turn::MAX, |it| it.turn);
        let waiting = self.writes.len() - self.writes_released;
        self.writes.retain(|it| {
            first_waiting <= it.turn
                || now < it.times_out_at
                || it.has_passed && first_poll < it.turn
        });
        self.writes_released = self.writes.len() - waiting;
        self.patient_until.take_if(|until| *until <= now);
    }

    /// Gives back the room that a flood took.
    pub(super) fn shrink(&mut self) {
        self.polls.shrink_to(ROOM_KEPT);
        self.writes.shrink_to(ROOM_KEPT);
    }

    pub(super) fn polls(&self) -> usize {
        self.polls.len()
    }

    pub(super) fn has_waiting_write(&self) -> bool {
        self.writes_released < self.writes.len()
    }

    /// Whether it has a request that is yet to be released or given up.
    pub(super) fn holds_back(&self) -> bool {
        self.polls_released < self.polls.len() || self.has_waiting_write() || self.has_spoilt
    }

    pub(super) fn is_idle(&self) -> bool {
        let is_empty = self.polls.is_empty() && self.writes.is_empty();
        is_empty && !self.is_listed && self.patient_until.is_none()
    }

    /// Whether the next write passes a poll of its registers, unless it must wait.
    fn passes(&self, write: &OpenWrite, mut watch: Watch<'_>, spared: Spared) -> Option<bool> {
        let mut earlier = self.polls.iter().take_while(|it| it.turn < write.turn).peekable();
        if write.access != Access::Write || earlier.peek().is_none() {
            return Some(false);
        }
        let Some(&OpenPoll { turn, .. }) = earlier.find(|it| write.shows_in(it)) else {
            return watch.has_come(write.committed_from).then_some(false);
        };
        // After its cutoff it can only be dropped.
        if watch.has_come(write.cutoff) {
            return Some(false);
        }
        let is_free = self.released_writes().next().is_none_or(|it| it.turn > turn);
        let is_spared = turn <= spared.turn || turn < self.spared && is_free;
        if !is_free {
            // Only a sweep sees that the write ahead of the poll is slow to commit.
            watch.has_come(write.patient_until - LOOK_AHEAD);
        }
        (!is_spared && watch.has_come(write.patient_until.max(spared.until))).then_some(true)
    }

    fn released_writes(&self) -> impl Iterator<Item = &OpenWrite> {
        (0..self.writes_released).map(|it| &self.writes[it])
    }

    fn is_passed(&self, poll: &OpenPoll) -> bool {
        self.released_writes().any(|write| write.has_passed(poll))
    }

    fn place_of(&self, turn: Turn) -> Option<usize> {
        match self.polls.front()?.turn == turn {
            true => Some(0),
            false => self.polls.binary_search_by_key(&turn, |it| it.turn).ok(),
        }
    }

    #[cold]
    fn give_up(&mut self, place: usize) -> Option<Release> {
        Some(Release::GivenUp(self.remove_poll(place).ticket))
    }

    fn remove_poll(&mut self, place: usize) -> OpenPoll {
        self.polls_released -= usize::from(place < self.polls_released);
        self.polls.take(place)
    }
}

impl OpenPoll {
    /// Whether a route that it has left should still answer it. The new route's answer could come
    /// too late, and that one can't be older than an earlier poll's.
    pub(in crate::gate) fn is_lasting(&self) -> bool {
        self.late_at.is_set() && self.came_alone
    }
}

impl OpenWrite {
    fn has_passed(&self, poll: &OpenPoll) -> bool {
        self.has_passed && poll.turn < self.turn && self.shows_in(poll)
    }

    fn shows_in(&self, poll: &OpenPoll) -> bool {
        let overlaps =
            |changed| Span::read_by(&poll.pdu).is_some_and(|read| read.overlaps(&changed));
        // Unit 0 may be a broadcast.
        (self.unit == poll.ticket.unit || self.unit == 0) && self.span.is_none_or(overlaps)
    }

    /// Until when it keeps back a poll, once it's released.
    fn keeps_back_until(&self, poll: &OpenPoll) -> Instant {
        match self.turn < poll.turn {
            true if self.shows_in(poll) => self.times_out_at,
            true => self.deadline,
            false if self.has_passed(poll) => self.times_out_at,
            false => Instant::default(),
        }
    }
}

impl Watch<'_> {
    fn has_come(&mut self, time: Instant) -> bool {
        if self.now < time {
            *self.due_at = time.min(*self.due_at);
        }
        time <= self.now
    }
}
