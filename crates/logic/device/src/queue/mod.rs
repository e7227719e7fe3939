//! The one queue in front of a controller.
//!
//! Writes leave in chain order, once committed, and never after their deadline. They go ahead of
//! polls, but never starve them. The node where a request arrives keeps its connection's order.

mod in_flight;
mod polls;
#[cfg(test)]
mod tests;
mod writers;

use std::time::Duration;

use qgate_chain::{DropReason, WriteRef};
use qgate_consensus::{Fifo, Host, Instant, PeerId, RETRY_GAP, Timing};
use qgate_types::Pdu;

use self::in_flight::InFlight;
pub use self::in_flight::SentWrite;
use self::polls::{Returning, WaitingPoll};
pub use self::writers::Presence;
use self::writers::Writers;
use crate::barriers::Barrier;
use crate::dispatch::{Accepts, Backlog, Dispatch, Permit, Requester};
use crate::station_key::StationKey;

/// Writes waiting for one controller: a whole deadline's worth at 180,000 a second.
const WRITES_MAX: usize = 8192;
/// After this many writes in a row, a waiting poll gets a turn.
const WRITE_STREAK_MAX: u32 = 8;
/// How many of the first writes are looked at for the earliest deadline.
const LOOKAHEAD: usize = 16;
/// How many of the last writes are looked at for a host that takes more than its share.
const LOOKBACK: usize = 64;
/// A write with this many ahead of it may need its last moments.
const LEASED_MAX: usize = 8;
/// A controller that answers sooner isn't worth making a poll wait for company.
const SLOW: Duration = Duration::from_millis(4);

/// The writes and polls that wait for one controller, and those that its line has.
#[derive(Default)]
pub struct Queue {
    writes: Fifo<QueuedWrite>,
    polls: Fifo<WaitingPoll>,
    in_flight: InFlight,
    returning: Returning,
    writers: Writers,
    /// The next poll was last found to need another connection than the one for writes.
    has_onlooker: bool,
    /// Until then the polls wait for others to share their packet.
    polls_gather_until: Instant,
    /// When something that waits for no event will be ready, if that is still to come.
    due_at: Instant,
    /// The round of the latest poll that was sent.
    round: u64,
    write_streak: u32,
    /// The station whose write has just been answered, and until when polls wait for its next.
    download: Option<(StationKey, Instant)>,
    expired_writes: u64,
    expired_unit: Option<u8>,
    /// Until then the controller counts as too busy for all its writes.
    busy_until: Instant,
    /// From then on, nothing shows that the request in flight is with the controller.
    pub(crate) silent_from: Option<Instant>,
    /// What the work clock read when a hold was last to blame for the wait.
    pub(crate) worked_until_held: Duration,
    last_unit: Option<u8>,
    /// That of the newest write.
    last_deadline: Instant,
    /// How long an answer takes, if the controller is [`SLOW`].
    answer_time: Option<Duration>,
    /// When the last write left, if the next was then ready to follow it.
    backlog_since: Option<Instant>,
    /// How long a write last had to wait for the one before it.
    write_gap: Duration,
    /// Something may have become ready since the node was last told.
    has_news: bool,
}

/// A write that this process appended. No other will ever send it.
pub struct QueuedWrite {
    /// Its record.
    pub write: WriteRef,
    /// No byte of it may leave after this.
    pub deadline: Instant,
    /// Until then it waits for its connection's earlier polls.
    pub not_before: Instant,
    /// When it most likely reached the gate.
    pub arrival: Instant,
    /// What its controller's work clock read when it was committed.
    pub worked: Duration,
    /// Its answer is kept back if so much of its age is not its controller's work.
    pub delay_max: Option<Duration>,
    /// Most of its time was gone before it was appended, so the controller is not to blame.
    pub came_late: bool,
    /// The unit id.
    pub unit: u8,
    /// The function code and its data.
    pub pdu: Pdu,
    /// Where its answer goes.
    pub requester: Requester,
    /// The station's end of its connection.
    pub station: StationKey,
    /// Whether its station gave it an id of its own.
    pub has_own_id: bool,
    /// Whether the plant file lets its station be in command.
    pub may_command: bool,
    /// Its station has left since.
    pub is_farewell: bool,
    /// The links whose leases it needs.
    pub leases: Option<[PeerId; 2]>,
}

impl QueuedWrite {
    /// Until when its leases let it leave.
    pub(crate) fn leased_until(&self, host: &Host) -> Instant {
        let ends = self.leases.iter().flatten().map(|&link| host.link(link).lease.held_until());
        ends.fold(Instant::NEVER, Instant::min)
    }
}

/// How far the cell has got, which decides what may leave.
#[derive(Clone, Copy)]
pub struct Readiness {
    /// The time.
    pub now: Instant,
    /// The times that follow from the controller's deadline.
    pub timing: Timing,
    /// The length of the committed chain.
    pub committed: u64,
    /// What keeps the first write in the queue waiting.
    pub barrier: Option<Barrier>,
    /// Until when its leases let that one leave.
    pub leased_until: Instant,
}

impl Queue {
    /// Whether a write waits.
    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Whether a poll waits.
    pub fn has_polls(&self) -> bool {
        !self.polls.is_empty()
    }

    /// Whether it has no request, and no hang-up to ask for.
    pub fn is_empty(&self) -> bool {
        !self.has_writes() && !self.has_polls() && !self.writers.have_left()
    }

    /// What waits.
    pub fn backlog(&self) -> Backlog {
        let Self { expired_writes, expired_unit, last_unit, due_at, .. } = *self;
        let (writes, polls) = (self.writes.len(), self.polls.len());
        let polled_unit = self.polls.front().map(WaitingPoll::unit);
        Backlog {
            writes,
            polls,
            has_onlooker: self.has_onlooker && polls > 0,
            has_writers: self.writers.are_present(),
            is_commanded: self.writers.are_in_command(),
            expired_writes,
            expired_unit,
            last_unit,
            polled_unit,
            written_unit: self.first_write().map(|it| it.unit),
            due_at,
        }
    }

    /// How many polls wait, and writes among the first `committed` records.
    pub fn ready_requests(&self, committed: u64) -> usize {
        self.writes.partition_point(|it| it.write.index < committed) + self.polls.len()
    }

    /// Counts a write that ran out of time for no reason but the requests before it.
    pub(crate) fn count_expired_write(&mut self, now: Instant, unit: u8) {
        self.expired_writes += 1;
        (self.busy_until, self.expired_unit) = (now + RETRY_GAP, Some(unit));
    }

    /// Whether a write has just been lost to a busy controller.
    pub fn is_losing_writes(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    /// While writes are being lost to a busy controller, removes the newest of a host that has
    /// clearly more waiting than the last write's host. Chain order allows no other way to take turns.
    pub fn pop_excess_write(&mut self, now: Instant) -> Option<QueuedWrite> {
        let newcomer = self.writes.back().filter(|_| self.is_losing_writes(now))?.station.host();
        let recent = || self.writes.iter().enumerate().rev().take(LOOKBACK);
        let count = |host| recent().filter(|(_, it)| it.station.host() == host).count();
        let share = 2 * count(newcomer) + 2;
        let is_greedy = |host| host != newcomer && count(host) > share;
        let (place, _) = recent().find(|(_, it)| is_greedy(it.station.host()))?;
        self.expired_writes += 1;
        self.writes.remove(place)
    }

    /// The write that leaves next.
    pub fn first_write(&self) -> Option<&QueuedWrite> {
        self.writes.front()
    }

    /// Whether a hold would probably cost further writes, and a write seldom needs its last moments.
    pub fn is_worth_a_lease(&self, now: Instant, timing: &Timing) -> bool {
        now < self.last_deadline + timing.deadline
            && self.answer_time.is_none()
            && self.writes.len() < LEASED_MAX
            && self.write_gap * self.writes.len() as u32 <= timing.deadline / 8
    }

    /// Whether the line has this write.
    pub fn is_in_flight(&self, write: WriteRef) -> bool {
        self.in_flight.write(write).is_some()
    }

    /// The earliest deadline among the first writes. Those that came by a slower way are older.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.writes.iter().take(LOOKAHEAD).map(|queued| queued.deadline).min()
    }

    /// Has the line look at what waits again.
    pub fn wake(&mut self) {
        self.has_news |= self.has_writes() || self.has_polls();
    }

    /// Whether the line should be driven.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// The same, which this says only once.
    pub fn take_wakeup(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Queues a write that has just been appended, if there is room.
    pub fn push_write(&mut self, write: QueuedWrite) -> Result<(), DropReason> {
        if self.writes.len() == WRITES_MAX {
            return Err(DropReason::Overload);
        }
        (self.last_unit, self.last_deadline) = (Some(write.unit), write.deadline);
        self.writers.note_request(write.station);
        self.writes.push_back(write);
        Ok(())
    }

    /// Notes that the write at `index` is committed, now that the work clock reads `worked`.
    pub(crate) fn handle_committed(&mut self, index: u64, worked: Duration) {
        if let Ok(place) = self.writes.binary_search_by_key(&index, |it| it.write.index) {
            self.writes[place].worked = worked;
        }
        self.wake();
    }

    /// Takes a request's wait for an answer that never came out of the controller's share of the
    /// time of those behind it. The work clock now reads `worked`.
    pub(crate) fn discount(&mut self, wait: Duration, worked: Duration) {
        self.discount_writes(wait, worked);
        let polls = self.polls.iter_mut().map(WaitingPoll::worked_mut);
        polls.for_each(|from| *from = worked.min(*from + wait));
    }

    /// The same for a wait that only the writes had.
    pub(crate) fn discount_writes(&mut self, wait: Duration, worked: Duration) {
        self.writes.iter_mut().for_each(|it| it.worked = worked.min(it.worked + wait));
    }

    /// Whether a poll is in flight whose answer counts even under another leader.
    pub fn owes_lasting_answer(&self) -> bool {
        self.in_flight.askers().any(|it| it.outlasts_route)
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.writes.shrink();
        self.polls.shrink();
        self.in_flight.shrink();
    }

    /// Notes that a write which [`Self::next`] gave out has ended.
    pub(crate) fn handle_write_ended(&mut self, write: WriteRef) -> SentWrite {
        self.in_flight.remove_write(write).expect("this queue gave it out")
    }

    /// Notes the answer to a write of `station`, which may be one of a recipe's. A poll that slipped
    /// in now would cost the next write, if the controller takes one request at a time and is slow.
    pub(crate) fn expect_next_write(&mut self, now: Instant, station: StationKey, timing: &Timing) {
        self.download = (self.answer_time)
            .filter(|&it| it > timing.cutoff() - timing.wire_margin() && !self.has_writes())
            .map(|it| (station, now + it / 3));
    }

    pub(crate) fn set_answer_time(&mut self, time: Duration) {
        self.answer_time = (time >= SLOW).then_some(time);
    }

    /// Forgets the polls, and who has written, since another leader takes over from here.
    pub fn clear_polls(&mut self) {
        (self.writers, self.has_onlooker) = Default::default();
        self.polls.clear();
        self.wake();
    }

    /// Removes the last write if it has index `len` or more.
    pub fn pop_truncated(&mut self, len: u64) -> Option<QueuedWrite> {
        self.wake();
        self.writes.pop_back_if(|queued| queued.write.index >= len)
    }

    /// Removes the write with this index.
    pub fn remove_write(&mut self, index: u64) -> Option<QueuedWrite> {
        self.wake();
        let place = self.writes.binary_search_by_key(&index, |it| it.write.index).ok()?;
        self.writes.remove(place)
    }

    /// Removes the first write if its deadline has come by `now`.
    pub fn pop_expired_write(&mut self, now: Instant) -> Option<QueuedWrite> {
        self.pop_write_if(|queued| queued.deadline <= now)
    }

    pub(crate) fn pop_write_if(
        &mut self,
        is_due: impl Fn(&QueuedWrite) -> bool,
    ) -> Option<QueuedWrite> {
        let queued = self.writes.pop_front_if(|queued| is_due(queued))?;
        self.backlog_since.take_if(|_| self.writes.is_empty());
        self.wake();
        Some(queued)
    }

    /// Takes the next request. The caller has removed expired writes.
    pub fn next(&mut self, at: &Readiness, accepts: Accepts) -> Option<Dispatch> {
        if accepts.connection() == 0
            && let Some(hang_up) = self.take_hang_up(at.now)
        {
            return Some(Dispatch::Demand(hang_up));
        }
        match at.barrier {
            // No event tells of a lease's renewal.
            Some(Barrier::Lease) => _ = self.has_come(at.now, at.now + at.timing.send_time() / 4),
            Some(Barrier::Polls) => _ = self.has_come(at.now, self.writes[0].not_before),
            _ => {}
        }
        let is_write_free = self.has_writes() && at.barrier.is_none();
        let request = match self.choose_poll(at, accepts, is_write_free) {
            Some(place) => Dispatch::Poll(self.take_poll(place, at.now, accepts)),
            None if is_write_free && accepts.writes() => Dispatch::Write(self.take_write(at)?),
            None => return None,
        };
        if accepts.connection() == 0 {
            self.writers.note_use();
            self.download = None;
        }
        Some(request)
    }

    /// The place of the poll to send, if one should go now.
    fn choose_poll(
        &mut self,
        at: &Readiness,
        accepts: Accepts,
        is_write_free: bool,
    ) -> Option<usize> {
        let writes_have_the_turn = match accepts {
            Accepts::Writes => return None,
            Accepts::Polls(_) | Accepts::Readers(_) => false,
            _ if self.is_amid_download(at.now, is_write_free) => true,
            _ if is_write_free => self.write_streak < WRITE_STREAK_MAX,
            _ => self.saves_turn_for_write(at),
        };
        let place = match writes_have_the_turn {
            true if is_write_free && accepts.writes() => self.gathered_before_write(at.now)?,
            true => return None,
            false => self.first_ready_poll(at.now, accepts)?,
        };
        if matches!(accepts, Accepts::Readers(_)) {
            return Some(place);
        }
        self.has_onlooker = self.writers.is_onlooker(at.now, self.polls[place].station());
        let is_its_own = match accepts {
            Accepts::Commands => !self.has_onlooker,
            Accepts::Onlookers(_) => self.has_onlooker,
            _ => true,
        };
        is_its_own.then_some(place).inspect(|_| (self.write_streak, self.has_onlooker) = (0, false))
    }

    fn take_write(&mut self, at: &Readiness) -> Option<Permit> {
        let QueuedWrite {
            has_own_id,
            write,
            deadline,
            arrival,
            worked,
            unit,
            pdu,
            requester,
            station,
            may_command,
            is_farewell,
            ..
        } = self.writes.pop_front()?;
        if may_command {
            self.writers.note_write(at.now, station);
        }
        if is_farewell {
            self.handle_station_left(at.now, station);
        }
        let has_backlog = self.first_write().is_some_and(|it| it.write.index < at.committed);
        if let Some(since) =
            std::mem::replace(&mut self.backlog_since, has_backlog.then_some(at.now))
        {
            self.write_gap = at.now.since(since);
        }
        self.write_streak += 1;
        self.polls_gather_until = Instant::default();
        let worked = worked.max(self.worked_until_held);
        self.in_flight.push_write(SentWrite { write, requester, arrival, station, worked });
        let send_by = deadline.min(at.leased_until);
        Some(Permit { write, deadline, send_by, unit, pdu, has_own_id })
    }

    /// Whether polls wait for a station's next write. None waits for its own, or past its last turn.
    fn is_amid_download(&mut self, now: Instant, is_write_free: bool) -> bool {
        let (Some((station, until)), Some(poll)) = (self.download, self.polls.front()) else {
            return false;
        };
        let has_come = is_write_free && self.writes[0].station == station;
        poll.station() != station
            && !self.has_expired_poll(now + 2 * self.answer_time.unwrap_or_default())
            && (has_come || !self.has_come(now, until))
    }

    /// Whether a write is about to commit that couldn't wait out a poll on its connection. One that
    /// is slow to commit isn't waited for, since polls must go on without a quorum.
    fn saves_turn_for_write(&mut self, at: &Readiness) -> bool {
        let (Some(write), Some(answer_time)) = (self.writes.front(), self.answer_time) else {
            return false;
        };
        let committed_by = write.deadline - at.timing.cutoff() + at.timing.wait_for_commit();
        at.now + answer_time >= write.deadline
            && !matches!(at.barrier, Some(Barrier::Hold | Barrier::Verdict | Barrier::Polls))
            && !self.has_come(at.now, committed_by)
    }

    /// Says whether `time` has come. If not, the line is told to ask again then.
    pub fn has_come(&mut self, now: Instant, time: Instant) -> bool {
        if now < time && !(now < self.due_at && self.due_at < time) {
            self.due_at = time;
        }
        now >= time
    }
}
