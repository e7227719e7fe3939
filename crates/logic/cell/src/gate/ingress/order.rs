//! Keeps each station connection's requests in order, on the node where they arrive.
//!
//! [`pipeline`] has the rules. A request that is *released* can go to any leader, which needs to know
//! nothing of them.

mod pipeline;
#[cfg(test)]
mod tests;

use std::time::Duration;

use qgate_consensus::{Instant, Timing};
use qgate_types::Ticket;
use smallvec::SmallVec;

pub(super) use self::pipeline::{OpenPoll, Pipeline};
use self::pipeline::{Spared, Watch};
use super::relay::StationWrite;
use crate::config::ControllerConfig;
use crate::request::{Access, Request};

/// Past this many requests of one cell, a connection gets only its share of room for polls.
const REQUESTS_MAX: usize = 1 << 13;
/// So many idle pipelines keep their room, and ordinary traffic therefore allocates nothing.
const PIPELINES_KEPT: usize = 4;
/// Stands for the connection of an idle pipeline. The next connection takes the first of those, which
/// is the likeliest to be in the cache.
const NOBODY: u64 = u64::MAX;

pub(super) struct ConnectionOrder {
    /// Each pipeline's connection. Seldom do more than a few have something under way.
    connections: SmallVec<[u64; PIPELINES_KEPT]>,
    pipelines: Vec<Pipeline>,
    /// The places of those that may have a request to release, of which the first `served` have none.
    ready: SmallVec<[u32; PIPELINES_KEPT]>,
    served: usize,
    /// How many polls and waiting writes there are.
    len: usize,
    /// Time alone releases or ends nothing before this.
    due_at: Instant,
    spared: Spared,
    /// By how much commits were last seen to be late.
    commit_delay: Duration,
    swept_at: Instant,
}

/// What may now happen to a request.
pub(super) enum Release {
    /// It goes to the relay, and its end must be reported under the sequence that was offered.
    /// It may be committed at once, but must not leave for its controller until `not_before`.
    Write { write: Box<StationWrite>, access: Access, taken_at: Instant, not_before: Instant },
    /// See [`ConnectionOrder::released_poll`].
    Poll,
    /// A poll gets no answer.
    GivenUp(Ticket),
}

/// Numbers a process's requests in the order of their coming.
pub(super) type Turn = u64;

impl ConnectionOrder {
    pub(super) fn new() -> Self {
        Self {
            connections: SmallVec::new(),
            pipelines: Vec::new(),
            ready: SmallVec::new(),
            served: 0,
            len: 0,
            due_at: Instant::NEVER,
            spared: Spared::default(),
            commit_delay: Duration::ZERO,
            swept_at: Instant::default(),
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.len == 0
    }

    pub(super) fn has_write_for(&self, slot: usize) -> bool {
        self.pipelines.iter().any(|it| it.slot == slot && it.has_waiting_write())
    }

    /// When [`Self::sweep`] next has work.
    pub(super) fn due_at(&self) -> Instant {
        self.due_at
    }

    /// Notes whether the node is without a quorum, now that requests have come up to this `turn`.
    pub(super) fn set_stranded(&mut self, is_stranded: bool, turn: Turn) {
        self.spared.turn = if is_stranded { Turn::MAX } else { self.spared.turn.min(turn) };
    }

    /// Notes for how long a write has waited for its commit. The polls behind it get back the time
    /// by which that is late, from when it is seen to be over.
    pub(super) fn set_commit_wait(&mut self, now: Instant, wait: Duration, timing: &Timing) {
        let delay = wait.saturating_sub(timing.fair_chance()).min(timing.cutoff());
        let delay = delay.max(std::mem::replace(&mut self.commit_delay, delay));
        self.spare_polls_until(now + delay);
    }

    /// Has no write pass a poll of its registers before this time.
    pub(super) fn spare_polls_until(&mut self, until: Instant) {
        self.spared.until = self.spared.until.max(until);
    }

    /// Takes a poll, and says whether there was room.
    pub(super) fn push_poll(
        &mut self,
        turn: Turn,
        request: &Request<'_>,
        controller: &ControllerConfig,
    ) -> bool {
        if self.len >= REQUESTS_MAX && self.has_its_share(request.ticket.connection) {
            return false;
        }
        let reply_by = self.add_to(request).push_poll(turn, request, controller);
        self.due_at = self.due_at.min(reply_by);
        true
    }

    /// Takes a write. It stays for so short a time that it needs no limit.
    pub(super) fn push_write(
        &mut self,
        write: (Turn, Box<StationWrite>),
        access: Access,
        request: &Request<'_>,
        (now, poll_gap): (Instant, Duration),
        controller: &ControllerConfig,
    ) {
        self.add_to(request).push_write(write, access, request, (now, poll_gap), controller);
    }

    /// Notes that a released write has been carried out, or will never reach its controller.
    pub(super) fn end_write(&mut self, (connection, sequence): (u64, u64), has_run: bool) {
        if let Some(at) = self.place_of(connection) {
            self.pipelines[at].end_write(sequence, has_run);
            self.follow_ending(at);
        }
    }

    /// Ends a released poll, unless it has been given up.
    pub(super) fn end_poll(
        &mut self,
        (connection, turn): (u64, Turn),
        answered_at: Option<Instant>,
    ) -> Option<OpenPoll> {
        let at = self.place_of(connection)?;
        let poll = self.pipelines[at].end_poll(turn, answered_at);
        self.len -= usize::from(poll.is_some());
        self.follow_ending(at);
        poll
    }

    /// What a connection has under way, if anything.
    pub(super) fn pipeline(&mut self, connection: u64) -> Option<&mut Pipeline> {
        self.place_of(connection).map(|at| &mut self.pipelines[at])
    }

    /// Has every open poll released again, since it must go another way.
    pub(super) fn reroute(&mut self) {
        self.pipelines.iter_mut().for_each(Pipeline::reroute);
        self.list_all();
    }

    /// Whether [`Self::next`] may have a request.
    pub(super) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The next request that waits no longer. A write will have this `sequence`.
    pub(super) fn next(
        &mut self,
        now: Instant,
        has_leader: bool,
        sequence: u64,
    ) -> Option<Release> {
        // A write passes a poll only in a sweep, which has just looked at the commits.
        let sweep_at = Instant(now.0 + u64::from(self.swept_at < now));
        let spared = Spared {
            turn: if has_leader { self.spared.turn } else { Turn::MAX },
            until: self.spared.until.max(sweep_at),
        };
        while let Some(at) = self.ready.get(self.served).map(|&it| it as usize) {
            let (pipeline, watch) =
                (&mut self.pipelines[at], Watch { now, due_at: &mut self.due_at });
            if let Some(release) = pipeline.next(watch, spared, sequence) {
                self.len -= usize::from(!matches!(release, Release::Poll));
                return Some(release);
            }
            pipeline.is_listed = false;
            self.served += 1;
            self.free_if_idle(at);
        }
        self.ready.clear();
        self.served = 0;
        None
    }

    /// The poll that [`Self::next`] has just released.
    pub(super) fn released_poll(&self) -> (&Pipeline, &OpenPoll) {
        let pipeline = &self.pipelines[self.ready[self.served] as usize];
        (pipeline, pipeline.last_released_poll())
    }

    /// Has [`Self::next`] look at all that may have run out of time.
    pub(super) fn sweep(&mut self, now: Instant) {
        self.swept_at = now;
        if self.due_at <= now {
            self.due_at = Instant::NEVER;
            self.pipelines.iter_mut().for_each(|it| it.forget_timed_out(now));
            self.list_all();
        }
    }

    /// Forgets the writes that have timed out, and gives back the room that a flood took.
    pub(super) fn tidy(&mut self, now: Instant) {
        for at in 0..self.pipelines.len() {
            self.pipelines[at].forget_timed_out(now);
            self.pipelines[at].shrink();
            self.free_if_idle(at);
        }
        let last = self.connections.iter().rposition(|&it| it != NOBODY);
        let kept = last.map_or(0, |it| it + 1).max(PIPELINES_KEPT);
        self.connections.truncate(kept);
        self.connections.shrink_to_fit();
        self.pipelines.truncate(kept);
        self.pipelines.shrink_to_fit();
        self.ready.shrink_to_fit();
    }

    fn place_of(&self, connection: u64) -> Option<usize> {
        self.connections.iter().position(|&it| it == connection)
    }

    fn has_its_share(&self, connection: u64) -> bool {
        let busy = self.connections.iter().filter(|&&it| it != NOBODY).count();
        self.place_of(connection)
            .is_some_and(|at| self.pipelines[at].polls() >= REQUESTS_MAX / busy)
    }

    fn add_to(&mut self, request: &Request<'_>) -> &mut Pipeline {
        let connection = request.ticket.connection;
        let at = self.place_of(connection).unwrap_or_else(|| {
            let at = self.place_of(NOBODY).unwrap_or_else(|| {
                self.connections.push(NOBODY);
                self.pipelines.push(Pipeline::new(request));
                self.pipelines.len() - 1
            });
            self.connections[at] = connection;
            self.pipelines[at].begin(request);
            at
        });
        self.len += 1;
        self.list(at);
        &mut self.pipelines[at]
    }

    /// Has [`Self::next`] look at the pipeline at this place.
    fn list(&mut self, at: usize) {
        if !std::mem::replace(&mut self.pipelines[at].is_listed, true) {
            self.ready.push(at as u32);
        }
    }

    fn list_all(&mut self) {
        for at in 0..self.pipelines.len() {
            if self.connections[at] != NOBODY {
                self.list(at);
            }
        }
    }

    fn follow_ending(&mut self, at: usize) {
        if self.pipelines[at].holds_back() { self.list(at) } else { self.free_if_idle(at) }
    }

    fn free_if_idle(&mut self, at: usize) {
        if self.pipelines[at].is_idle() {
            self.connections[at] = NOBODY;
        }
    }
}
