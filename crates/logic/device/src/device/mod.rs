//! All that a cell keeps of one device.
//!
//! This file follows a request from the queue to its end, and `line` has the ways to drive it.
//! `drops` ends those that can't be sent, `interlock` judges a start by its setpoints,
//! `follow_ups` keeps the way back for the answer that follows exception 5, and `watchdog` keeps the
//! device quiet once its commander is.

mod drops;
mod follow_ups;
pub(crate) mod interlock;
mod watchdog;

use std::time::Duration;

use qgate_chain::{Answer, DropReason, Hash, Outcome, WriteRef};
use qgate_consensus::micros;
use qgate_types::{Instant, SOURCE_PORTS, Timing, WriteSource};

use self::follow_ups::WayBack;
use self::watchdog::Watchdog;
use crate::Sockets;
use crate::acknowledged::Acknowledged;
use crate::border::{CellState, DeviceOutput, EndedWrite, PollEnd, Reading, RequestEvent};
use crate::carrying::{Giving, Taking};
use crate::config::ControllerConfig;
use crate::holds::{Cause, Hold, Holds};
use crate::lag::Lag;
use crate::line::Line;
use crate::queue::{Queue, QueuedWrite, Readiness};
use crate::reach::Reach;
use crate::request::{Accepts, Asker, Dispatch, Permit, Poll, RequestId, WriteResult};
use crate::traffic::Traffic;
use crate::work::{Clock, WorkClock};

/// One device's queue, its holds and its connections.
///
/// [Drive](Self::drive) it whenever its queue [has news](Queue::has_news), after a change of its
/// settings or of its cell's state, after news of a socket, and at [`Self::wake_at`].
#[derive(Default)]
pub struct Device {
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
    /// There is one while it has sockets. A drive takes it out, so that the line can borrow the rest.
    pub(crate) line: Option<Box<Line>>,
    pub(crate) giving: Giving,
    pub(crate) taking: Taking,
    pub(crate) work: WorkClock,
    /// There is one under `watchdog_ms`, once this leader has had a request.
    pub(crate) watchdog: Option<Watchdog>,
    source_port: u16,
    /// Its line has yet to hear whether its past is known.
    pub(crate) has_new_line: bool,
    acknowledged: Acknowledged<WayBack>,
    /// The last term in which this node has led.
    led_in: u64,
    /// No write from this index on is the start of an interlock.
    starts_until: u64,
}

/// What a cell lends its device for one drive.
pub struct Drive<'a> {
    /// The cell.
    pub cell: &'a CellState<'a>,
    /// The device's sockets.
    pub sockets: &'a mut dyn Sockets,
    /// Gets each write before any byte of it leaves, so that a crash can't lose the fact.
    pub before_sending: &'a mut dyn FnMut(WriteRef),
    /// Gets all that ends.
    pub output: &'a mut DeviceOutput,
}

impl Device {
    /// A device without requests, sockets or a place.
    pub fn new(config: ControllerConfig) -> Self {
        let mut device = Self { source_port: source_port_of(&config), config, ..Self::default() };
        device.follow_commanders();
        device
    }

    /// Takes new settings and a new place, at a time when the log has `log_len` records.
    pub fn configure(&mut self, config: ControllerConfig, place: usize, log_len: u64) {
        if self.config.device != config.device {
            (self.same_port_from, self.source_port) = (log_len, source_port_of(&config));
        }
        if commanders_of(&self.config) != commanders_of(&config) {
            self.queue.writers.note_new_commanders();
        }
        (self.config, self.place) = (config, Some(place));
        self.follow_commanders();
    }

    fn follow_commanders(&mut self) {
        let named = self.config.commanders.as_ref().filter(|it| !it.stations.is_empty());
        self.queue.ways.has_commanders = named.is_some();
        self.watchdog = self.watchdog.take().and_then(|it| it.with_limit(named?.watchdog));
    }

    /// Notes that this node leads in `term`.
    pub fn note_lead(&mut self, term: u64) {
        if std::mem::replace(&mut self.led_in, term) != term && term > 1 {
            match self.has_written_connection() {
                true => self.queue.enrol_writers(),
                false => self.queue.handle_takeover(),
            }
        }
    }

    /// The port that its connection comes from at the cell's source address.
    pub fn source_port(&self) -> u16 {
        self.source_port
    }

    /// Whether it has holds or waiting requests.
    pub fn is_occupied(&self) -> bool {
        self.queue.has_requests() || self.is_held()
    }

    /// Whether a write to it may still be in transit.
    pub fn is_held(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Whether a write of this process is in flight.
    pub fn is_sending(&self) -> bool {
        self.queue.writes_in_flight() > 0
    }

    /// Whether it has been at one write since `time`.
    pub fn is_busy_since(&self, time: Instant) -> bool {
        self.is_sending() && self.lag.busy_since <= time
    }

    /// Whether its line is in working order. While it is, a request waits only for what it would
    /// wait for without a gate.
    pub fn is_working(&self) -> bool {
        self.work.is_running()
    }

    /// Queues a write that has just been appended, if there is room.
    pub fn push_write(&mut self, clock: Clock, write: QueuedWrite) -> Result<(), DropReason> {
        self.queue.push_write(write, self.work.read(clock))
    }

    /// Queues a poll, which may gather company at the `node`'s pace. Without room, this returns the
    /// one that would go last.
    pub fn push_poll(
        &mut self,
        clock: Clock,
        node: &Timing,
        read: (u8, &[u8]),
        asker: Asker,
    ) -> Option<Asker> {
        let expires = clock.now + self.config.timeout;
        let refused = self.queue.push_poll(read, asker, expires, self.work.read(clock));
        let until = node.polls_leave_at(clock.now);
        self.queue.gather_polls(clock.now, until, self.config.max_in_flight);
        refused
    }

    /// Notes that its write at `index` is committed.
    pub fn handle_committed(&mut self, clock: Clock, index: u64) {
        // The write that was withheld may have been dropped, and the line not have asked since.
        let is_first =
            |_: &mut _| self.queue.first_write().is_some_and(|it| it.write.index == index);
        self.work.withheld_since.take_if(is_first);
        self.queue.handle_committed(index, clock.awake, self.work.read(clock));
    }

    /// Gives back the room that a flood took.
    pub fn shrink(&mut self) {
        self.queue.shrink();
        self.holds.shrink();
    }

    /// Whether a connection could find nothing here, neither a request nor a demand.
    pub(crate) fn is_idle(&self) -> bool {
        self.queue.is_empty() && !self.has_new_line && !self.holds.need_review()
    }

    /// Takes the next thing for a connection to do, which must be able to send at once.
    ///
    /// Whatever may forbid a write at its last moment belongs in `review`, which sees the first
    /// write in the queue, with the chain, before that gets its [`Permit`].
    pub(crate) fn next(
        &mut self,
        cell: &CellState<'_>,
        output: &mut DeviceOutput,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        let CellState { clock, quorum, is_closed, source, .. } = *cell;
        if self.is_idle() || is_closed || output.has_handshake() {
            return None;
        }
        self.discount_withholding(clock);
        if self.needs_review(clock.now)
            && let Some(demand) = self.review(cell, output, accepts)
        {
            return Some(Dispatch::Demand(demand));
        }
        let (now, timing, read_when_held) =
            (clock.now, self.config.timing(), self.work.read_when_held);
        let barrier = self.queue.barrier(now, &timing, quorum, &self.holds);
        let dispatch =
            self.queue.next(&Readiness { now, timing, quorum, barrier, read_when_held }, accepts);
        if matches!(dispatch, Some(Dispatch::Write(_))) && self.queue.writes_in_flight() == 1 {
            self.lag.busy_since = now;
        }
        // That time is the gate's, even if the device answers polls meanwhile.
        let is_withheld = (barrier.is_some() || source == WriteSource::Pending)
            && self.queue.first_write().is_some_and(|it| it.write.index < quorum.committed)
            && !self.is_sending();
        self.work.withheld_since = is_withheld.then(|| self.work.read(clock));
        dispatch
    }

    /// Takes back a permit, and ends its write.
    pub(crate) fn end_write(
        &mut self,
        cell: &CellState<'_>,
        output: &mut DeviceOutput,
        permit: Permit,
        result: WriteResult<'_>,
    ) {
        let (clock, timing, write) = (cell.clock, self.config.timing(), permit.write);
        let entry = self.queue.end_write(write);
        let QueuedWrite { arrival, requester, station, .. } = entry.write;
        self.lag.note_end(clock.now, &timing, arrival, result);
        let forwarded = |sent_at: Instant, answer| Outcome::Forwarded {
            waited_us: micros(sent_at.since(arrival)),
            answer,
        };
        let (outcome, in_vain) = match result {
            WriteResult::Answered { sent_at, pdu } => {
                self.expect_follow_up(clock, (RequestId::Write(write), requester, station), pdu);
                self.reach.note_served();
                if self.config.max_in_flight == 1 {
                    self.queue.expect_next_write(clock.now, station, &timing);
                }
                (forwarded(sent_at, Answer::of(&permit.pdu, pdu)), clock.held_up_by_cut(sent_at))
            }
            WriteResult::NotSent(reason) => (Outcome::Dropped(reason), None),
            WriteResult::Delivered { sent_at } => {
                self.holds.note_unanswered(write, permit.unit);
                (forwarded(sent_at, Answer::Unknown), Some(clock.now.since(sent_at)))
            }
            WriteResult::Unknown => {
                self.hold_for(output, &permit);
                (Outcome::InDoubt, Some(clock.now.since(arrival)))
            }
        };
        // The next write may leave in this very drive, before the cell has heard of this one.
        if self.holds.has_trouble() && outcome.is_final() {
            self.holds.resolve(write.index, &outcome);
            if matches!(result, WriteResult::Answered { .. }) {
                self.holds.handle_answered(write.index);
            }
        }
        let worked = self.discount(clock, in_vain).saturating_sub(entry.worked);
        let ended = EndedWrite { write, requester, outcome: outcome.owned(), worked };
        output.requests.push(RequestEvent::WriteEnded(ended));
    }

    /// Ends a poll, for each station that has shared it.
    pub(crate) fn end_poll(
        &mut self,
        cell: &CellState<'_>,
        output: &mut DeviceOutput,
        poll: Poll,
        answer: Option<&[u8]>,
    ) {
        let (clock, id) = (cell.clock, RequestId::Poll(poll.number));
        let sent_at = self.queue.handle_poll_ended(clock.now, &poll);
        self.traffic.polls += 1;
        let Some(pdu) = answer else {
            self.discount(clock, Some(clock.now.since(sent_at)));
            while let Some(part) = self.queue.pop_served(&poll) {
                output.requests.push(RequestEvent::PollEnded(part.asker, PollEnd::Ignored));
            }
            return;
        };
        let (worked, answer) =
            (self.discount(clock, clock.held_up_by_cut(sent_at)), output.keep(pdu));
        self.reach.note_served();
        if !self.config.watch.is_empty() && !self.is_held() {
            let (poll, answer) = (poll.clone(), answer.clone());
            let follows_unanswered_write = self.holds.has_trouble();
            let reading = Reading { poll, sent_at, answer, follows_unanswered_write };
            output.requests.push(RequestEvent::Read(reading));
        }
        while let Some(part) = self.queue.pop_served(&poll) {
            self.expect_follow_up(clock, (id, part.asker.requester, part.asker.station), pdu);
            let end = PollEnd::Answered(answer.clone(), worked.saturating_sub(part.worked));
            output.requests.push(RequestEvent::PollEnded(part.asker, end));
        }
    }

    /// Holds later writes for one that is unacknowledged, and so may lie in a stalled path.
    pub(crate) fn hold_for(&mut self, output: &mut DeviceOutput, permit: &Permit) {
        let Permit { write, unit, deadline, .. } = *permit;
        self.holds.add(Hold::new(write, Some(unit), deadline, Cause::StalledHere, &self.config));
        output.requests.push(RequestEvent::Stalled(write));
    }

    /// Takes a wait that was `in_vain` out of the device's share of the waiting requests' time.
    /// Returns what the work clock reads without it.
    pub(crate) fn discount(&mut self, clock: Clock, in_vain: Option<Duration>) -> Duration {
        let worked = self.work.read(clock);
        let Some(wait) = in_vain else { return worked };
        self.queue.discount(wait, worked);
        worked.saturating_sub(wait)
    }

    /// The same for the time, up to now, for which the cell has kept the writes from the device.
    fn discount_withholding(&mut self, clock: Clock) {
        if let Some(since) = self.work.withheld_since {
            let worked = *self.work.withheld_since.insert(self.work.read(clock));
            self.queue.discount_writes(worked - since, worked);
        }
    }
}

fn commanders_of(config: &ControllerConfig) -> Option<Vec<&str>> {
    Some(config.commanders.as_ref()?.stations.iter().map(|it| it.name.as_str()).collect())
}

/// Every leader must choose the same port, whatever its plant file lists beside this controller.
fn source_port_of(config: &ControllerConfig) -> u16 {
    let hash = Hash::ZERO.link(config.device.as_bytes()).tag();
    SOURCE_PORTS.start + (hash % SOURCE_PORTS.len() as u64) as u16
}
