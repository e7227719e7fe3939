//! All that a cell keeps of one controller.
//!
//! This file follows a healthy request from the queue to its end. `drops` ends those that can't be
//! sent, `demands` tells the line what it must do first, and `sequels` keeps the way back for the
//! answer that follows exception 5.

mod demands;
mod drops;
mod sequels;

use std::time::Duration;

use qgate_chain::{Hash, WriteRef};
use qgate_consensus::Host;
use qgate_types::{Instant, SOURCE_PORTS, Timing};

pub use self::drops::Dropped;
use self::sequels::WayBack;
use crate::acknowledged::Acknowledged;
use crate::barriers::Barrier;
use crate::config::ControllerConfig;
use crate::dispatch::{Accepts, Asker, Dispatch, Permit, Poll, RequestId, WriteResult};
use crate::holds::Holds;
use crate::lag::Lag;
use crate::queue::{Queue, QueuedWrite, Readiness, SentWrite};
use crate::reach::Reach;
use crate::traffic::Traffic;
use crate::work::{Clock, WorkClock};

/// One controller's queue, and what keeps the requests in it waiting.
pub struct Controller {
    /// Its settings. Change them with [`Self::configure`].
    pub config: ControllerConfig,
    /// Its requests.
    pub queue: Queue,
    /// The earlier writes that those may have to wait for.
    pub holds: Holds,
    /// This node's path to it.
    pub reach: Reach,
    /// How long its writes have been taking.
    pub lag: Lag,
    /// What became of its requests.
    pub traffic: Traffic,
    /// The writes before this index may have come from another source port than the present one.
    pub same_port_from: u64,
    /// Its place in the plant file, or none once it has been removed.
    pub place: Option<usize>,
    /// Whether this node should hold a connection to it.
    pub is_wanted: bool,
    source_port: u16,
    work: WorkClock,
    /// What kept the first write waiting when the line last asked.
    last_barrier: Option<Barrier>,
    /// What the work clock read when the cell began to keep the first write from the controller.
    withheld_since: Option<Duration>,
    /// When it was last seen to have a hold that is to blame for drops.
    held_at: Instant,

    /// Its line has yet to hear whether its past is known.
    has_new_line: bool,
    acknowledged: Acknowledged<WayBack>,
    /// The last term in which this node has led.
    led_in: u64,
}

impl Controller {
    /// A controller without requests or a place.
    pub fn new(config: ControllerConfig) -> Self {
        Self {
            source_port: source_port_of(&config),
            config,
            queue: Queue::default(),
            holds: Holds::default(),
            reach: Reach::default(),
            lag: Lag::default(),
            traffic: Traffic::default(),
            same_port_from: 0,
            place: None,
            is_wanted: false,
            work: WorkClock::default(),
            last_barrier: None,
            withheld_since: None,
            held_at: Instant::default(),

            has_new_line: false,
            acknowledged: Acknowledged::default(),
            led_in: 0,
        }
    }

    /// Takes new settings and a new place, at a time when the log has `log_len` records.
    pub fn configure(&mut self, config: ControllerConfig, place: usize, log_len: u64) {
        if self.config.device != config.device {
            (self.same_port_from, self.source_port) = (log_len, source_port_of(&config));
        }
        (self.config, self.place) = (config, Some(place));
    }

    /// Notes that this node leads in `term`.
    pub fn note_lead(&mut self, term: u64) {
        if std::mem::replace(&mut self.led_in, term) != term && term > 1 {
            self.queue.handle_takeover();
        }
    }

    /// The port that its connection comes from at the cell's source address.
    pub fn source_port(&self) -> u16 {
        self.source_port
    }

    /// Whether it has holds or waiting requests.
    pub fn is_occupied(&self) -> bool {
        self.queue.has_writes() || self.queue.has_polls() || self.is_held()
    }

    /// Whether a write to it may still be in transit.
    pub fn is_held(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Whether one is held, or has ended without an answer.
    pub fn has_unanswered_write(&self) -> bool {
        self.holds.has_trouble()
    }

    /// Whether its line has a write of this process.
    pub fn is_sending(&self) -> bool {
        self.lag.is_busy()
    }

    /// Whether its line is in working order.
    pub fn is_working(&self) -> bool {
        self.work.is_running()
    }

    /// For how long its line has been in working order, while this process was awake.
    pub fn worked(&self, clock: Clock) -> Duration {
        self.work.read(clock)
    }

    /// Queues a poll. Without room, this returns the one that would go last.
    pub fn push_poll(
        &mut self,
        clock: Clock,
        node: &Timing,
        poll: Poll,
        asker: Asker,
    ) -> Option<Asker> {
        let asker = Asker { worked: self.worked(clock), ..asker };
        let refused = self.queue.push_poll(poll, asker, clock.now + self.config.timeout);
        let until = node.polls_leave_at(clock.now);
        self.queue.gather_polls(clock.now, until, self.config.max_in_flight);
        refused
    }

    /// Notes that its write at `index` is committed.
    pub fn handle_committed(&mut self, clock: Clock, index: u64) {
        // The write that was withheld may have been dropped, and the line not have asked since.
        self.withheld_since
            .take_if(|_| self.queue.first_write().is_some_and(|it| it.write.index == index));
        self.queue.handle_committed(index, self.worked(clock));
    }

    /// Whether its line could find nothing here, neither a request nor a demand.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && !self.has_new_line && !self.holds.need_review()
    }

    /// Whether there may be a request to drop, a hold to end or a demand to make.
    pub fn needs_review(&self, now: Instant) -> bool {
        let may_drop =
            |it: &QueuedWrite| it.delay_max.is_some() || it.deadline <= self.leaves_at(now);
        self.has_new_line
            || self.holds.need_review()
            || self.queue.has_expired_poll(now)
            || self.queue.first_write().is_some_and(may_drop)
    }

    /// Takes the next thing to send, after any review. This is where a [`Permit`] is made.
    pub fn next(
        &mut self,
        host: &Host,
        committed: u64,
        is_suspect: impl FnOnce(WriteRef) -> bool,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        let (now, first) = (host.instant(), self.queue.first_write());
        let leased_until = first.map_or(Instant::NEVER, |it| it.leased_until(host));
        let barrier =
            first.and_then(|it| self.barrier(now, (it, leased_until), committed, is_suspect));
        let at = Readiness { now, timing: self.config.timing(), committed, barrier, leased_until };
        let dispatch = self.queue.next(&at, accepts);
        self.last_barrier = barrier;
        if let Some(Dispatch::Write(_)) = &dispatch {
            self.lag.note_start(now);
        }
        dispatch
    }

    /// When a poll that is in flight was given to its line.
    pub fn sent_at(&self, poll: &Poll) -> Option<Instant> {
        self.queue.sent_at(poll)
    }

    /// Takes back a permit, and says for how long the controller has worked on its write.
    pub fn end_write(
        &mut self,
        clock: Clock,
        permit: &Permit,
        result: WriteResult<'_>,
    ) -> (SentWrite, Duration) {
        let sent = self.queue.handle_write_ended(permit.write);
        self.lag.note_end(clock.now, &self.config.timing(), sent.arrival, result);
        let in_vain = match result {
            WriteResult::Answered { sent_at, pdu } => {
                let way = (RequestId::Write(permit.write), sent.requester, sent.station);
                self.expect_sequel(clock, way, pdu);
                self.reach.note_served();
                if self.config.max_in_flight == 1 {
                    self.queue.expect_next_write(clock.now, sent.station, &self.config.timing());
                }
                clock.held_up_by_cut(sent_at)
            }
            WriteResult::NotSent(_) => None,
            WriteResult::Delivered { sent_at } => {
                self.holds.note_unanswered(permit.write, permit.unit);
                Some(clock.now.since(sent_at))
            }
            WriteResult::Unknown => Some(clock.now.since(sent.arrival)),
        };
        let worked = self.discount(clock, in_vain).saturating_sub(sent.worked);
        (sent, worked)
    }

    /// The same for a poll, which gives each station that has shared it. Take them all.
    pub fn end_poll<'a>(
        &'a mut self,
        clock: Clock,
        poll: &'a Poll,
        answer: Option<&'a [u8]>,
    ) -> impl Iterator<Item = (Asker, Duration)> {
        let in_vain = self.queue.sent_at(poll).and_then(|sent_at| match answer {
            Some(_) => clock.held_up_by_cut(sent_at),
            None => Some(clock.now.since(sent_at)),
        });
        let worked = self.discount(clock, in_vain);
        self.queue.handle_poll_ended(clock.now, poll);
        self.traffic.polls += 1;
        answer.inspect(|_| self.reach.note_served());
        std::iter::from_fn(move || {
            let asker = self.queue.pop_served(poll)?;
            let way = (RequestId::Poll(poll.turn), asker.requester, asker.station);
            answer.inspect(|pdu| self.expect_sequel(clock, way, pdu));
            Some((asker, worked.saturating_sub(asker.worked)))
        })
    }

    /// Takes a wait that was `in_vain` out of the controller's share of the waiting requests' time.
    /// Returns what the work clock reads without it.
    pub fn discount(&mut self, clock: Clock, in_vain: Option<Duration>) -> Duration {
        let worked = self.worked(clock);
        let Some(wait) = in_vain else { return worked };
        self.queue.discount(wait, worked);
        worked.saturating_sub(wait)
    }

    /// Notes, after [`Self::next`], whether the cell itself keeps the waiting writes from the
    /// controller. That time is the gate's, even if the controller answers polls meanwhile.
    pub fn note_withholding(&mut self, clock: Clock, committed: u64, lacks_source: bool) {
        let is_withheld = (lacks_source || self.last_barrier.is_some())
            && self.queue.first_write().is_some_and(|it| it.write.index < committed)
            && !self.is_sending();
        self.withheld_since = is_withheld.then(|| self.worked(clock));
    }

    /// Takes that time, up to now, out of the controller's share of the waiting writes' time.
    pub fn discount_withholding(&mut self, clock: Clock) {
        if let Some(since) = &mut self.withheld_since {
            let worked = self.work.read(clock);
            self.queue.discount_writes(worked - std::mem::replace(since, worked), worked);
        }
    }

    /// Takes the line's word on whether it is in working order.
    pub fn handle_working(&mut self, clock: Clock, is_working: bool) {
        self.work.set_running(clock, is_working);
    }

    /// Takes its word on how long an answer takes.
    pub fn handle_answer_time(&mut self, time: Duration) {
        self.queue.set_answer_time(time);
    }

    /// Takes its word on when the controller will count as silent.
    pub fn handle_silence(&mut self, from: Instant) {
        self.queue.silent_from = Some(from);
    }

    /// Gives back the room that a flood took.
    pub fn shrink(&mut self) {
        self.queue.shrink();
        self.holds.shrink();
    }

    fn barrier(
        &self,
        now: Instant,
        (&QueuedWrite { write, not_before, .. }, leased_until): (&QueuedWrite, Instant),
        committed: u64,
        is_suspect: impl FnOnce(WriteRef) -> bool,
    ) -> Option<Barrier> {
        if self.is_held() && self.holds.holds_back(write) {
            Some(Barrier::Hold)
        } else if is_suspect(write) {
            Some(Barrier::Verdict)
        } else if now < not_before {
            Some(Barrier::Polls)
        } else if write.index >= committed {
            Some(Barrier::Commit)
        } else {
            (self.leaves_at(now) >= leased_until).then_some(Barrier::Lease)
        }
    }

    /// By when a write that is given out now will have left.
    fn leaves_at(&self, now: Instant) -> Instant {
        now + self.config.timing().send_time()
    }
}

/// Every leader must choose the same port, whatever its plant file lists beside this controller.
fn source_port_of(config: &ControllerConfig) -> u16 {
    let hash = Hash::ZERO.link(config.device.as_bytes()).tag();
    SOURCE_PORTS.start + (hash % SOURCE_PORTS.len() as u64) as u16
}
