//! Which poll goes next, and which others share its request.
//!
//! Identical polls that wait together share one request. A poll never joins one that has been sent,
//! so no answer is older than its question.
//!
//! Screens poll in a closed loop, and one that is a moment ahead of the others would stay ahead for
//! good. So at a slow controller a poll waits for its twin in flight, and after a shared answer the
//! next polls wait briefly until its stations have all asked again. A controller that answers once
//! a scan loses nothing by that.

use std::time::Duration;

use super::in_flight::{RequestId, Sent};
use super::{PollBarrier, Queue, Readiness, Turn, WaitingPoll};
use crate::dispatch::{Poll, Requester};
use crate::time::Instant;

/// How many other polls are passed over in the search for twins.
const SEARCH_MAX: usize = 64;

/// The stations that have just had a shared answer, and have yet to ask again.
#[derive(Default)]
pub(super) struct Returning {
    stations: Vec<Requester>,
    awaited_until: Instant,
}

impl Returning {
    pub(super) fn handle_poll(&mut self, requester: Requester) {
        self.stations.retain(|station| !station.shares_connection(requester));
    }
}

impl Queue {
    /// Removes one of the polls that shared the request which `poll` stands for.
    pub(in crate::gate) fn pop_served(&mut self, poll: &Poll) -> Option<Poll> {
        self.in_flight.pop(RequestId::Poll(poll.turn, poll.requester.origin))?.poll
    }

    /// Notes that a poll has ended, before [`Self::pop_served`].
    pub(in crate::gate) fn handle_poll_ended(
        &mut self,
        now: Instant,
        poll: &Poll,
        is_answered: bool,
    ) {
        let request = RequestId::Poll(poll.turn, poll.requester.origin);
        self.handle_ended(now, request, is_answered);
        let Some(answer_time) = self.service_time.if_slow() else { return };
        let mut waiting = self.polls.iter().take(SEARCH_MAX).map(|it| &it.queued.poll);
        let stations = self.in_flight.parts(request).map(|it| it.requester);
        let is_other = |station: Requester| !station.shares_connection(poll.requester);
        if stations.clone().any(is_other)
            || waiting.any(|it| it.is_twin_of(poll) && is_other(it.requester))
        {
            if now >= self.returning.awaited_until {
                self.returning.stations.clear();
            }
            self.returning.stations.extend(stations);
            self.returning.awaited_until = now + answer_time / 3;
            // A station that has asked already isn't waiting for this answer.
            for waiting in self.polls.iter().take(SEARCH_MAX) {
                self.returning.handle_poll(waiting.queued.poll.requester);
            }
        }
    }

    /// The first poll that may go on `connection` now.
    pub(super) fn first_ready_poll(&mut self, at: Readiness, connection: usize) -> Option<usize> {
        if self.polls.is_empty()
            || !self.returning.stations.is_empty()
                && !self.has_come(at.now, self.returning.awaited_until)
        {
            return None;
        }
        (0..self.polls.len()).find(|&place| {
            self.is_poll_ready(place, at, connection) && {
                let patience = self.service_time.if_slow().map(|answer_time| 2 * answer_time);
                self.has_waited_for_twin(place, at.now, patience)
            }
        })
    }

    /// Takes the poll at `place` for `connection`, along with its twins that may go there too.
    pub(super) fn take_poll(&mut self, mut place: usize, at: Readiness, connection: usize) -> Poll {
        let first = self.polls[place].queued.poll.duplicate();
        let request = RequestId::Poll(first.turn, first.requester.origin);
        let last_place = place + SEARCH_MAX;
        while let Some(WaitingPoll { queued, .. }) = self.polls.remove(place) {
            let (requester, poll) = (queued.poll.requester, Some(queued.poll));
            self.in_flight.push(Sent { request, connection, at: at.now, requester, poll });
            let may_join = |&place: &usize| {
                self.polls[place].queued.poll.is_twin_of(&first)
                    && self.is_poll_ready(place, at, connection)
            };
            let Some(twin) = (place..self.polls.len().min(last_place)).find(may_join) else {
                break;
            };
            place = twin;
        }
        first
    }

    /// Whether all that its station sent before the poll at `place` is over, or ahead of it on
    /// `connection`.
    fn is_poll_ready(&self, place: usize, at: Readiness, connection: usize) -> bool {
        let WaitingPoll { queued, after } = &self.polls[place];
        let first_write = self.writes.front().map_or(Turn::MAX, |&(turn, _)| turn);
        let requester = queued.poll.requester;
        let is_own = |it: &WaitingPoll| it.queued.poll.requester.shares_connection(requester);
        *after < first_write
            && (queued.earlier.committed <= at.committed || queued.earlier.over_at <= at.now)
            && match queued.barrier {
                PollBarrier::None => true,
                PollBarrier::InheritedWrites => !at.is_contested,
                PollBarrier::Holds => !at.has_holds,
                PollBarrier::Until(time) => time <= at.now,
            }
            && self.in_flight.admits(requester, connection)
            && !self.polls.range(..place).rev().any(is_own)
    }

    fn has_waited_for_twin(
        &mut self,
        place: usize,
        now: Instant,
        patience: Option<Duration>,
    ) -> bool {
        let Some(patience) = patience else { return true };
        let sent_at = self.in_flight.twin_sent_at(&self.polls[place].queued.poll);
        sent_at.is_none_or(|sent_at| self.has_come(now, sent_at + patience))
    }
}
