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
use smallvec::SmallVec;

use super::Queue;
use crate::request::{Accepts, Asker, Poll, ReadPdu};

/// Polls waiting for one controller.
const POLLS_MAX: usize = 1024;
/// How many other polls are passed over in the search for twins.
const SEARCH_MAX: usize = 64;
/// Screens that poll now and then meet by chance, but not most of the time.
const CROWD_STREAK_MIN: u32 = 16;

/// One station's poll. Twins that share a request each keep their own.
pub(crate) struct PollEntry {
    poll: Poll,
    pub(crate) asker: Asker,
    /// What the work clock read when it came.
    pub(crate) worked: Duration,
    expires: Instant,
    round: u64,
    state: PollState,
}

#[derive(Clone, Copy)]
enum PollState {
    Waiting,
    InFlight(SentAs),
}

#[derive(Clone, Copy)]
struct SentAs {
    /// The number of the first of the polls that share the request.
    request: u64,
    /// The connection that carries it. The one for writes has number 0.
    connection: usize,
    at: Instant,
}

impl PollEntry {
    fn sent_as(&self) -> SentAs {
        match self.state {
            PollState::InFlight(sent_as) => sent_as,
            PollState::Waiting => unreachable!("it has been sent"),
        }
    }
}

/// The readers that keep meeting at a slow controller.
#[derive(Default)]
pub(super) struct Crowd {
    /// The most that have had polls open at once, and by how many the polls that met another
    /// reader's have lately outnumbered the rest.
    size: usize,
    streak: u32,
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
    /// Removes the first poll if it has waited too long by `now`.
    pub fn pop_expired_poll(&mut self, now: Instant) -> Option<Asker> {
        self.has_expired_poll(now).then(|| self.polls.remove(0).asker)
    }

    /// Whether a poll is in flight whose answer counts even under another leader.
    pub fn owes_lasting_answer(&self) -> bool {
        self.polls.in_flight().any(|it| it.asker.outlasts_route)
    }

    /// Whether such a poll that was `sent_by` then has been in flight for so long that the answer to
    /// a second try could be kept back.
    pub fn has_slow_poll(&self, now: Instant, sent_by: Instant) -> bool {
        let oldest = self.polls.in_flight().find(|it| it.asker.outlasts_route);
        oldest
            .map(|it| it.sent_as().at)
            .is_some_and(|at| at <= sent_by && at + DELAY_MAX / 2 <= now)
    }

    /// How many readers keep having polls open at once, or 0.
    pub(crate) fn crowd(&self) -> usize {
        if self.crowd.streak >= CROWD_STREAK_MIN { self.crowd.size } else { 0 }
    }

    /// Whether the station of the first write has sent it behind a poll that is in flight on the
    /// connection for writes.
    pub(crate) fn follows_own_poll(&self) -> bool {
        let mut ahead = self.polls.in_flight().filter(|it| it.sent_as().connection == 0);
        self.first_write().is_some_and(|write| ahead.any(|it| it.asker.station == write.station))
    }

    /// Counts the readers with open polls that no one request could serve.
    #[cold]
    fn count_crowd(&mut self) {
        let mut apart = SmallVec::<[&PollEntry; 8]>::new();
        for it in self.polls.in_flight().chain(self.polls.waiting()).take(SEARCH_MAX) {
            let shares = |other: &&PollEntry| {
                other.asker.station == it.asker.station || other.poll.is_twin_of(&it.poll)
            };
            if self.is_reader(it.asker.station) && !apart.iter().any(shares) {
                apart.push(it);
            }
        }
        let (count, Crowd { size, streak }) = (apart.len(), &mut self.crowd);
        // Readers that share a scan come back together, and the first of them finds nobody.
        *streak = match count {
            2.. => (*streak + 1).min(2 * CROWD_STREAK_MIN),
            _ => streak.saturating_sub(1),
        };
        *size = if *streak == 0 { 0 } else { count.max(*size) };
    }

    /// Whether a poll waits that a further connection could take.
    pub(crate) fn has_reader_s_poll(&self) -> bool {
        self.polls.waiting().any(|it| self.is_reader(it.asker.station))
    }

    /// The unit of the first poll.
    pub(crate) fn polled_unit(&self) -> Option<u8> {
        self.polls.first().map(|it| it.poll.unit)
    }

    /// Queues a poll, now that the work clock reads `worked`. Without room, the one that would go
    /// last is refused.
    pub(crate) fn push_poll(
        &mut self,
        (unit, pdu): (u8, &[u8]),
        asker: Asker,
        expires: Instant,
        worked: Duration,
    ) -> Option<Asker> {
        let own = self.polls.waiting().rfind(|it| it.asker.station.host() == asker.station.host());
        let round = own.map_or(0, |it| it.round).max(self.round) + 1;
        (self.last_unit, self.poll_count) = (Some(unit), self.poll_count + 1);
        self.returning.handle_poll(&asker);
        self.writers.note_request(asker.station);
        let poll = Poll { number: self.poll_count, unit, pdu: ReadPdu::from_slice(pdu) };
        let entry = PollEntry { poll, asker, worked, expires, round, state: PollState::Waiting };
        self.polls.insert(self.polls.partition_point(|it| it.round <= round), entry);
        if self.answer_time.is_some() && self.is_reader(asker.station) {
            self.count_crowd();
        }
        (self.polls.len() > POLLS_MAX).then(|| self.polls.remove(POLLS_MAX).asker)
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
        self.polls.first().is_some_and(|it| it.expires <= now)
    }

    /// Notes that a request has ended, and says when it was sent. Then take all who were [served](Self::pop_served).
    pub(crate) fn handle_poll_ended(&mut self, now: Instant, poll: &Poll) -> Instant {
        let first = self.parts(poll).next().expect("a poll ends once");
        let (SentAs { connection, at, .. }, asker) = (first.sent_as(), first.asker);
        // The connection that is now free asks by itself, but others may have waited for this.
        if connection != 0 {
            self.wake();
        }
        if let Some(answer_time) = self.answer_time {
            self.await_return(now, answer_time, poll, asker);
        }
        at
    }

    /// Removes one of the polls that shared the request which `poll` stands for.
    pub(crate) fn pop_served(&mut self, poll: &Poll) -> Option<PollEntry> {
        self.polls.end(|it| it.sent_as().request == poll.number)
    }

    /// Those polls.
    fn parts(&self, poll: &Poll) -> impl Iterator<Item = &PollEntry> {
        self.polls.in_flight().filter(|it| it.sent_as().request == poll.number)
    }

    /// Has the next polls wait for the stations that `poll` has served, if another than `first` wants it too.
    fn await_return(&mut self, now: Instant, answer_time: Duration, poll: &Poll, first: Asker) {
        let waiting = self.polls.waiting().take(SEARCH_MAX);
        let twins = waiting.clone().filter(|it| it.poll.is_twin_of(poll));
        if self.parts(poll).chain(twins).all(|it| it.asker.shares_connection(&first)) {
            return;
        }
        let served = Vec::from_iter(self.parts(poll).map(|it| it.asker));
        if now >= self.returning.awaited_until {
            self.returning.stations.clear();
        }
        self.returning.stations.extend(served);
        self.returning.awaited_until = now + answer_time / 3;
        // A station that has asked already isn't waiting for this answer.
        waiting.for_each(|it| self.returning.handle_poll(&it.asker));
    }

    /// A poll of the first write's station that waits only for company. Gathering must not reorder the two.
    pub(super) fn gathered_before_write(&self, now: Instant) -> Option<usize> {
        let station = self.first_write().filter(|_| now < self.polls_gather_until)?.station;
        let place = self.polls.waiting().position(|it| it.asker.station == station)?;
        self.is_in_order(place, 0).then_some(place)
    }

    /// The first poll that may go on a connection now.
    pub(super) fn first_ready_poll(&mut self, now: Instant, accepts: Accepts) -> Option<usize> {
        if !self.has_come(now, self.polls_gather_until)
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

    /// Gives the poll at `place` to a connection, along with its twins that may go there too.
    pub(super) fn send_poll(&mut self, place: usize, at: Instant, accepts: Accepts) -> Poll {
        let PollEntry { ref poll, round, .. } = self.polls[place];
        let (poll, connection) = (poll.clone(), accepts.connection());
        self.round = round;
        let mut next = Some(place);
        while let Some(twin) = next {
            let entry = self.polls.send(twin);
            assert!(matches!(entry.state, PollState::Waiting), "a poll is sent once");
            entry.state = PollState::InFlight(SentAs { request: poll.number, connection, at });
            self.writers.note_poll(at, entry.asker.station);
            next = (twin..self.polls.len().min(place + SEARCH_MAX)).find(|&other| {
                self.polls[other].poll.is_twin_of(&poll)
                    && self.is_in_order(other, connection)
                    && (accepts == Accepts::Writers || self.belongs_to(accepts, other))
                    && (!matches!(accepts, Accepts::Onlookers(_))
                        || self.is_onlooker(at, self.polls[other].asker.station))
            });
        }
        poll
    }

    /// Whether the poll at `place` is for this connection, where readers have one of their own.
    fn belongs_to(&self, accepts: Accepts, place: usize) -> bool {
        match accepts {
            Accepts::Writers => !self.is_reader(self.polls[place].asker.station),
            Accepts::Readers(_) => self.is_reader(self.polls[place].asker.station),
            _ => true,
        }
    }

    /// Whether all the polls that its station sent before the one at `place` are over, or ahead of
    /// it on `connection`. A controller keeps order only within one connection.
    fn is_in_order(&self, place: usize, connection: usize) -> bool {
        let asker = &self.polls[place].asker;
        let is_elsewhere = |it: &&PollEntry| it.sent_as().connection != connection;
        let elsewhere = self.polls.in_flight().filter(is_elsewhere);
        !elsewhere
            .chain(self.polls.waiting().take(place).rev())
            .any(|it| it.asker.shares_connection(asker))
    }

    fn has_waited_for_twin(&mut self, place: usize, now: Instant) -> bool {
        let Some(answer_time) = self.answer_time else { return true };
        let twin = self.polls.in_flight().rfind(|it| it.poll.is_twin_of(&self.polls[place].poll));
        let sent_at = twin.map(|it| it.sent_as().at);
        sent_at.is_none_or(|sent_at| self.has_come(now, sent_at + 2 * answer_time))
    }
}
