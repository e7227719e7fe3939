//! Which poll goes next, and which others share its request.
//!
//! Hosts take turns: polls go in *rounds*, and a host has one poll in each. A station's polls stay in
//! order, where a *station* is one connection to a node.
//!
//! Identical polls that wait together share one request. A poll never joins one that has been sent,
//! so no answer is older than its question.
//!
//! Screens poll in a closed loop, and one that is a moment ahead of the others would stay ahead for
//! good. So at a slow controller a poll waits for its twin in flight, and after a shared answer the
//! next polls wait briefly until its stations have all asked again. A controller that answers once
//! a scan loses nothing by that.

use std::time::Duration;

use qgate_consensus::Instant;
use qgate_types::DELAY_MAX;

use super::Queue;
use super::in_flight::SentPoll;
use crate::dispatch::{Accepts, Asker, Poll, ReadPdu};
use crate::station_key::StationKey;

/// Polls waiting for one controller.
const POLLS_MAX: usize = 1024;
/// How many other polls are passed over in the search for twins.
const SEARCH_MAX: usize = 64;

pub(super) struct WaitingPoll {
    poll: Poll,
    asker: Asker,
    expires: Instant,
    round: u64,
}

impl WaitingPoll {
    pub(super) fn unit(&self) -> u8 {
        self.poll.unit
    }

    pub(super) fn station(&self) -> StationKey {
        self.asker.station
    }

    pub(super) fn worked_mut(&mut self) -> &mut Duration {
        &mut self.asker.worked
    }
}

/// The stations that have just had a shared answer, and have yet to ask again.
#[derive(Default)]
pub(super) struct Returning {
    stations: Vec<Asker>,
    awaited_until: Instant,
}

impl Returning {
    fn handle_poll(&mut self, asker: &Asker) {
        self.stations.retain(|station| !station.shares_connection(asker));
    }
}

impl Queue {
    /// Queues a poll. Without room, the one that would go last is refused.
    pub(crate) fn push_poll(
        &mut self,
        poll: Poll,
        asker: Asker,
        expires: Instant,
    ) -> Option<Asker> {
        let own = self.polls.iter().rfind(|it| it.station().host() == asker.station.host());
        let round = own.map_or(0, |it| it.round).max(self.round) + 1;
        self.last_unit = Some(poll.unit);
        self.returning.handle_poll(&asker);
        self.writers.note_request(asker.station);
        let place = self.polls.partition_point(|it| it.round <= round);
        self.polls.insert(place, WaitingPoll { poll, asker, expires, round });
        let is_full = self.polls.len() > POLLS_MAX;
        self.polls.pop_back_if(|_| is_full).map(|it| it.asker)
    }

    /// Tells the line of the newest poll. They all wait `until` then, unless a write leaves first or they
    /// fill a packet.
    pub(crate) fn gather_polls(&mut self, now: Instant, until: Instant, per_packet: usize) {
        match self.polls.len() {
            len if len >= per_packet => self.polls_gather_until = Instant::default(),
            1 => self.polls_gather_until = until,
            // The line knows when those before it are due.
            _ if now < self.polls_gather_until => return,
            _ => {}
        }
        self.has_news = true;
    }

    pub(crate) fn has_expired_poll(&self, now: Instant) -> bool {
        self.polls.front().is_some_and(|it| it.expires <= now)
    }

    /// Removes the first poll if it has waited too long by `now`.
    pub fn pop_expired_poll(&mut self, now: Instant) -> Option<Asker> {
        self.polls.pop_front_if(|it| it.expires <= now).map(|it| it.asker)
    }

    /// Whether a poll that was `sent_by` then has been in flight for so long that the answer to a
    /// second try could be kept back.
    pub fn has_slow_poll(&self, now: Instant, sent_by: Instant) -> bool {
        self.in_flight.lasting_since().is_some_and(|at| at <= sent_by && at + DELAY_MAX / 2 <= now)
    }

    pub(crate) fn sent_at(&self, poll: &Poll) -> Option<Instant> {
        self.in_flight.parts(poll).next().map(|it| it.at)
    }

    /// Removes one of the stations that shared the request which `poll` stands for.
    pub(crate) fn pop_served(&mut self, poll: &Poll) -> Option<Asker> {
        self.in_flight.pop_part(poll)
    }

    /// Notes that a poll has ended, before [`Self::pop_served`].
    pub(crate) fn handle_poll_ended(&mut self, now: Instant, poll: &Poll) {
        let Some(&SentPoll { connection, asker, .. }) = self.in_flight.parts(poll).next() else {
            return;
        };
        // The connection that is now free asks by itself, but others may have waited for this.
        if connection != 0 {
            self.wake();
        }
        let Some(answer_time) = self.answer_time else { return };
        let waiting = self.polls.iter().take(SEARCH_MAX);
        let stations = self.in_flight.parts(poll).map(|it| it.asker);
        let twins = waiting.clone().filter(|it| it.poll.is_twin_of(poll)).map(|it| it.asker);
        if stations.clone().chain(twins).any(|it| !it.shares_connection(&asker)) {
            if now >= self.returning.awaited_until {
                self.returning.stations.clear();
            }
            self.returning.stations.extend(stations);
            self.returning.awaited_until = now + answer_time / 3;
            // A station that has asked already isn't waiting for this answer.
            waiting.for_each(|it| self.returning.handle_poll(&it.asker));
        }
    }

    /// A poll of the first write's station that waits only for company. Gathering must not reorder the two.
    pub(super) fn gathered_before_write(&self, now: Instant) -> Option<usize> {
        let station = self.writes.front().filter(|_| now < self.polls_gather_until)?.station;
        let place = self.polls.iter().position(|it| it.station() == station)?;
        self.is_in_order(place, 0).then_some(place)
    }

    /// The first poll that may go on a connection now.
    pub(super) fn first_ready_poll(&mut self, now: Instant, accepts: Accepts) -> Option<usize> {
        if self.polls.is_empty()
            || !self.has_come(now, self.polls_gather_until)
            || !self.returning.stations.is_empty()
                && !self.has_come(now, self.returning.awaited_until)
        {
            return None;
        }
        (0..self.polls.len()).find(|&place| {
            self.belongs_to(accepts, place)
                && self.is_in_order(place, accepts.connection())
                // The readers may always have its twin in flight.
                && (accepts == Accepts::Writers || self.has_waited_for_twin(place, now))
        })
    }

    /// Takes the poll at `place` for a connection, along with its twins that may go there too.
    pub(super) fn take_poll(&mut self, place: usize, at: Instant, accepts: Accepts) -> Poll {
        let (connection, is_aside) =
            (accepts.connection(), matches!(accepts, Accepts::Onlookers(_)));
        let first = self.polls.take(place);
        self.round = first.round;
        let request = first.poll.turn;
        let part = |it: &WaitingPoll| SentPoll {
            request,
            connection,
            at,
            asker: it.asker,
            unit: it.poll.unit,
            pdu: ReadPdu::from_slice(&it.poll.pdu),
        };
        self.writers.note_poll(at, first.asker.station);
        self.in_flight.push_poll(part(&first));
        let mut next = place;
        while let Some(twin) = (next..self.polls.len().min(place + SEARCH_MAX)).find(|&other| {
            self.polls[other].poll.is_twin_of(&first.poll)
                && self.is_in_order(other, connection)
                && (accepts == Accepts::Writers || self.belongs_to(accepts, other))
                && (!is_aside || self.writers.is_onlooker(at, self.polls[other].station()))
        }) {
            self.writers.note_poll(at, self.polls[twin].station());
            self.in_flight.push_poll(part(&self.polls.take(twin)));
            next = twin;
        }
        first.poll
    }

    /// Whether the poll at `place` is for this connection, where readers have one of their own.
    fn belongs_to(&self, accepts: Accepts, place: usize) -> bool {
        match accepts {
            Accepts::Writers => !self.writers.is_reader(self.polls[place].station()),
            Accepts::Readers(_) => self.writers.is_reader(self.polls[place].station()),
            _ => true,
        }
    }

    /// Whether all the polls that its station sent before the one at `place` are over, or ahead of
    /// it on `connection`.
    fn is_in_order(&self, place: usize, connection: usize) -> bool {
        let asker = &self.polls[place].asker;
        self.in_flight.admits(asker, connection)
            && !self.polls.range(..place).rev().any(|it| it.asker.shares_connection(asker))
    }

    fn has_waited_for_twin(&mut self, place: usize, now: Instant) -> bool {
        let Some(answer_time) = self.answer_time else { return true };
        let sent_at = self.in_flight.twin_sent_at(&self.polls[place].poll);
        sent_at.is_none_or(|sent_at| self.has_come(now, sent_at + 2 * answer_time))
    }
}
