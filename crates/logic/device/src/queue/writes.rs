//! A write's entry, and its way from the append to its permit.

use std::time::Duration;

use qgate_chain::{DropReason, WriteRef};
use qgate_consensus::{PeerId, RETRY_GAP};
use qgate_types::{Instant, Pdu, Timing};

use super::{Queue, Readiness};
use crate::barriers::Barrier;
use crate::border::Quorum;
use crate::device::interlock::Start;
use crate::holds::Holds;
use crate::request::{Permit, Requester};
use crate::station_key::StationKey;

/// Writes waiting for one controller: a whole deadline's worth at 180,000 a second.
const WRITES_MAX: usize = 8192;
/// How many of the first writes are looked at for the earliest deadline.
const LOOKAHEAD: usize = 16;
/// How many of the last writes are looked at for a host that takes more than its share.
const LOOKBACK: usize = 64;
/// A write with this many ahead of it may need its last moments.
const LEASED_MAX: usize = 8;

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
    /// Its answer is kept back if so much of its age is not its controller's work.
    pub delay_max: Option<Duration>,
    /// Most of its time was gone before it was appended, so the controller is not to blame.
    pub came_late: bool,
    /// It may repeat a write that has run, and waits for [`Queue::clear_suspect`].
    pub is_suspect: bool,
    /// The unit id.
    pub unit: u8,
    /// The function code and its data. They move into its permit.
    pub pdu: Pdu,
    /// Where its answer goes.
    pub requester: Requester,
    /// The station's end of its connection.
    pub station: StationKey,
    /// Whether its station gave it an id of its own.
    pub has_own_id: bool,
    /// Whether the plant file lets its station be in command.
    pub may_command: bool,
    /// The links whose leases it needs.
    pub leases: Option<[PeerId; 2]>,
}

pub(crate) struct WriteEntry {
    pub(crate) write: QueuedWrite,
    state: WriteState,
    /// What the work clock read once only the device kept it waiting.
    pub(crate) worked: Duration,
    /// When it was committed, on the clock that stands still while this process is paused.
    pub(crate) awake_at_commit: Instant,
    pub(super) has_station_left: bool,
    pub(crate) start: Option<Box<Start>>,
}

/// A write only ever moves down this list.
#[derive(Clone, Copy, Debug, PartialEq)]
enum WriteState {
    /// It may repeat a write that has run, and its device may have stood idle for it since some time.
    Suspect { blocks_since: Option<Instant> },
    /// It waits for its turn, and for its [barriers](Barrier) to fall.
    Waiting,
    /// A connection has its permit.
    InFlight,
}

impl QueuedWrite {
    /// Until when its leases let it leave.
    pub(crate) fn leased_until(&self, quorum: Quorum<'_>) -> Instant {
        let ends = self.leases.iter().flatten().map(|link| quorum.links[link.0].lease.held_until());
        ends.fold(Instant::NEVER, Instant::min)
    }
}

impl WriteEntry {
    pub(crate) fn is_suspect(&self) -> bool {
        matches!(self.state, WriteState::Suspect { .. })
    }
}

impl Queue {
    /// The write that leaves next.
    pub fn first_write(&self) -> Option<&QueuedWrite> {
        self.writes.first().map(|it| &it.write)
    }

    /// Whether a connection has this write.
    pub fn is_in_flight(&self, write: WriteRef) -> bool {
        self.writes.in_flight().any(|it| it.write.write == write)
    }

    /// The earliest deadline among the first writes. Those that came by a slower way are older.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.writes.waiting().take(LOOKAHEAD).map(|it| it.write.deadline).min()
    }

    /// Whether a hold would probably cost further writes, and a write seldom needs its last moments.
    pub fn is_worth_a_lease(&self, now: Instant, timing: &Timing) -> bool {
        now < self.last_deadline + timing.deadline
            && self.answer_time.is_none()
            && self.writes.len() < LEASED_MAX
            && self.write_gap * self.writes.len() as u32 <= timing.deadline / 8
    }

    /// Whether a write has just been lost to a busy controller.
    pub fn is_losing_writes(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    /// Lets the suspect at `index` go, since it has turned out to be no repeat.
    pub fn clear_suspect(&mut self, index: u64) {
        let entry = self.waiting_write(index).expect("a suspect waits");
        assert!(entry.is_suspect(), "a suspect is cleared once");
        entry.state = WriteState::Waiting;
        self.wake();
    }

    /// While writes are being lost to a busy controller, removes the newest of a host that has
    /// clearly more waiting than the last write's host. Chain order allows no other way to take turns.
    pub fn pop_excess_write(&mut self, now: Instant) -> Option<QueuedWrite> {
        if !self.is_losing_writes(now) {
            return None;
        }
        let hosts = self.writes.waiting().map(|it| it.write.station.host());
        let recent = hosts.enumerate().rev().take(LOOKBACK);
        let count = |host| recent.clone().filter(|it| it.1 == host).count();
        let (_, newcomer) = recent.clone().next()?;
        let share = 2 * count(newcomer) + 2;
        let (place, _) =
            recent.clone().find(|&(_, host)| host != newcomer && count(host) > share)?;
        self.expired_writes += 1;
        Some(self.writes.remove(place).write)
    }

    /// Removes the last waiting write if it has index `len` or more.
    pub fn pop_truncated(&mut self, len: u64) -> Option<QueuedWrite> {
        self.wake();
        let index = self.writes.waiting().next_back()?.write.write.index;
        (index >= len).then(|| self.writes.remove(self.writes.len() - 1).write)
    }

    /// Removes the waiting write with this index.
    pub fn remove_write(&mut self, index: u64) -> Option<QueuedWrite> {
        self.wake();
        self.waiting_write(index)?;
        Some(self.writes.remove(self.place_of(index)).write)
    }

    /// Removes the write that would leave next.
    pub fn pop_write(&mut self) -> Option<QueuedWrite> {
        self.pop_write_if(|_| true).map(|it| it.write)
    }

    pub(crate) fn pop_write_if(
        &mut self,
        is_due: impl Fn(&WriteEntry) -> bool,
    ) -> Option<WriteEntry> {
        self.writes.first().filter(|it| is_due(it))?;
        let entry = self.writes.remove(0);
        self.backlog_since.take_if(|_| self.writes.len() == 0);
        self.wake();
        Some(entry)
    }

    pub(crate) fn first_entry(&self) -> Option<&WriteEntry> {
        self.writes.first()
    }

    pub(crate) fn writes_in_flight(&self) -> usize {
        self.writes.in_flight().len()
    }

    pub(crate) fn waiting_writes(&self) -> usize {
        self.writes.len()
    }

    /// The unit of the write that leaves next.
    pub(crate) fn written_unit(&self) -> Option<u8> {
        self.first_write().map(|it| it.unit)
    }

    /// Queues a write, now that the work clock reads `worked`.
    pub(crate) fn push_write(
        &mut self,
        write: QueuedWrite,
        worked: Duration,
    ) -> Result<(), DropReason> {
        if self.writes.len() == WRITES_MAX {
            return Err(DropReason::Overload);
        }
        (self.last_unit, self.last_deadline) = (Some(write.unit), write.deadline);
        self.writers.note_request(write.station);
        let state = match write.is_suspect {
            true => WriteState::Suspect { blocks_since: None },
            false => WriteState::Waiting,
        };
        self.writes.insert(
            self.writes.len(),
            WriteEntry {
                write,
                state,
                worked,
                awake_at_commit: Instant(0),
                has_station_left: false,
                start: None,
            },
        );
        Ok(())
    }

    /// Notes that the write at `index` is committed, now that the work clock reads `worked`.
    pub(crate) fn handle_committed(&mut self, index: u64, awake: Instant, worked: Duration) {
        if let Some(entry) = self.waiting_write(index) {
            (entry.awake_at_commit, entry.worked) = (awake, worked);
        }
        self.wake();
    }

    /// Notes that the device stands idle for the first write, if that is a suspect. Says since when.
    pub(crate) fn note_blocking(&mut self, now: Instant) -> Option<Instant> {
        match &mut self.writes.get_mut(0)?.state {
            WriteState::Suspect { blocks_since } => Some(*blocks_since.get_or_insert(now)),
            WriteState::Waiting | WriteState::InFlight => None,
        }
    }

    /// Counts a write that ran out of time for no reason but the requests before it.
    pub(crate) fn count_expired_write(&mut self, now: Instant, unit: u8) {
        self.expired_writes += 1;
        (self.busy_until, self.last_expired) = (now + RETRY_GAP, Some((unit, now)));
    }

    /// What keeps the first write waiting.
    pub(crate) fn barrier(
        &self,
        now: Instant,
        timing: &Timing,
        quorum: Quorum<'_>,
        holds: &Holds,
    ) -> Option<Barrier> {
        let entry @ WriteEntry { write: queued, .. } = self.writes.first()?;
        if holds.holds_back(queued.write) {
            Some(Barrier::Hold)
        } else if entry.is_suspect() {
            Some(Barrier::Verdict)
        } else if now < queued.not_before {
            Some(Barrier::Polls)
        } else if queued.write.index >= quorum.committed {
            Some(Barrier::Commit)
        } else if entry.start.as_ref().is_some_and(|it| !it.is_cleared) {
            Some(Barrier::Setpoints)
        } else {
            (now + timing.send_time() >= queued.leased_until(quorum)).then_some(Barrier::Lease)
        }
    }

    /// Gives out the first write, which has no barrier. This is the only place that makes a permit.
    pub(super) fn send_write(&mut self, at: &Readiness<'_>) -> Permit {
        let entry = self.writes.send(0);
        let was = std::mem::replace(&mut entry.state, WriteState::InFlight);
        assert_eq!(was, WriteState::Waiting, "a write leaves once, and only with its verdict");
        entry.worked = entry.worked.max(at.read_when_held);
        let QueuedWrite { write, deadline, unit, has_own_id, station, may_command, .. } =
            entry.write;
        let send_by = deadline.min(entry.write.leased_until(at.quorum));
        let pdu = std::mem::take(&mut entry.write.pdu);
        self.ways.note_write(station);
        if may_command {
            self.writers.note_write(at.now, station);
        }
        if entry.has_station_left {
            self.handle_station_left(at.now, station);
        }
        let has_backlog = self.first_write().is_some_and(|it| it.write.index < at.quorum.committed);
        if let Some(since) =
            std::mem::replace(&mut self.backlog_since, has_backlog.then_some(at.now))
        {
            self.write_gap = at.now.since(since);
        }
        self.write_streak += 1;
        self.polls_gather_until = Instant::default();
        Permit { write, deadline, send_by, unit, pdu, has_own_id }
    }

    /// Removes a write whose permit has come back.
    pub(crate) fn end_write(&mut self, write: WriteRef) -> WriteEntry {
        let entry = self.writes.end(|it| it.write.write == write).expect("a write ends once");
        assert_eq!(entry.state, WriteState::InFlight);
        entry
    }

    pub(crate) fn waiting_write(&mut self, index: u64) -> Option<&mut WriteEntry> {
        self.writes.get_mut(self.place_of(index)).filter(|it| it.write.write.index == index)
    }

    fn place_of(&self, index: u64) -> usize {
        self.writes.partition_point(|it| it.write.write.index < index)
    }
}
