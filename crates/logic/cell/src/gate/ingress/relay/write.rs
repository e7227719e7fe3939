//! What the relay keeps of a station's write, and of any record that it is to propose.

use std::sync::Arc;
use std::time::Duration;

use qgate_chain::{DropReason, IdStyle, Origin, Record, Session, WallTime, Write, WriteVersion};
use qgate_consensus::{Instant, micros};
use qgate_station::{LateAt, ReleasedWrite};
use qgate_types::{Credentials, EntryId};
use smallvec::SmallVec;

use crate::config::{ControllerConfig, DeviceId, Meaning};
use crate::wire::{Condition, Proposal};

/// An encoded record, which needs no allocation unless it has more than about twenty registers.
pub(in crate::gate) type Body = SmallVec<[u8; 112]>;

/// A station's write, from its release until it can no longer be forwarded.
pub(crate) struct StationWrite {
    pub(super) record: Outgoing,
    pub(in crate::gate) entry: EntryId,
    /// When its station is given silence, if nothing else has come.
    pub(super) reply_by: Instant,
    pub(super) late_at: LateAt,
    /// The gate has held it up for less than any timeout if its answer comes before this.
    pub(super) prompt_until: Instant,
    /// When it arrived.
    pub(super) time: WallTime,
    /// Where it is in the chain, once this node has seen its commit.
    pub(super) index: Option<u64>,
    /// How many leaders have been given it, and may yet forward it.
    pub(super) leaders: u16,
    /// The length of its PDU, with which its body ends.
    pdu_len: u16,
    pub(super) runs_once: bool,
    pub(super) is_broadcast: bool,
    pub(super) is_datagram: bool,
    /// A retry shows that nobody waits for its answer, which therefore earns no receipt.
    pub(super) is_given_up: bool,
    /// A leader has found that an earlier try of its command may have run.
    pub(super) may_have_run: bool,
}

/// A record to propose. Most fields are those of its [`Proposal`], on this node's clock.
#[derive(Clone, Default)]
pub(in crate::gate) struct Outgoing {
    pub(in crate::gate) body: Body,
    pub(in crate::gate) deadline: Deadline,
    pub(super) condition: Condition,
    pub(in crate::gate) noted_in: Option<u64>,
    /// Until then a write waits for its connection's earlier polls, though it may be committed.
    pub(super) not_before: Instant,
    /// When the relay took it, if it's a write that could then still be forwarded.
    pub(super) taken_in_time_at: Option<Instant>,
    pub(super) slot: usize,
    open_us: u32,
    device: DeviceId,
    meaning: Meaning,
    credentials: Option<Arc<Credentials>>,
}

/// When a write may last be sent, and why it's dropped if that passes on this node.
#[derive(Clone, Copy)]
pub(in crate::gate) struct Deadline {
    pub(super) cutoff: Instant,
    /// When it most likely arrived. The cutoff counts from the earliest that it can have.
    pub(super) arrival: Instant,
    pub(in crate::gate) reason: DropReason,
}

/// The boxes of writes that have ended. All cells share them, and the last one freed is the next one
/// used, so a write costs no allocation and its memory is mostly in the cache.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "the boxes are what it saves")]
pub(crate) struct SpareWrites(Vec<Box<StationWrite>>);

impl StationWrite {
    /// Encodes a station's write. It gets its id only when the relay takes it.
    pub(in crate::gate) fn new(
        (spare_writes, buffer): (&mut SpareWrites, &mut Vec<u8>),
        origin: Origin,
        connection: u64,
        write: &ReleasedWrite<'_>,
        (slot, controller): (usize, &ControllerConfig),
    ) -> Box<Self> {
        let ReleasedWrite { header, pdu, station, style, terms, way, arrival, early_ms, .. } =
            *write;
        let entry = EntryId { connection, number: header.number };
        let resendable = !matches!(style, IdStyle::Rtu | IdStyle::Opening);
        let record = Record::Write(Write {
            origin,
            time: arrival.wall,
            version: WriteVersion::V2 { resendable, early_ms, denied: terms.is_reported },
            session: Some(Session {
                undated: write.is_undated,
                ..station.carrier.session(entry, style)
            }),
            station: station.address,
            station_name: &station.name,
            controller: &controller.name,
            unit: header.unit,
            transaction: header.transaction,
            pdu,
        });
        let cutoff = arrival.instant + controller.timing().cutoff();
        let record = Outgoing {
            body: encode(buffer, &record),
            deadline: Deadline { cutoff, arrival: write.came_at, reason: DropReason::NoQuorum },
            condition: way.epoch.map_or(Condition::None, |epoch| Condition::Floating { epoch }),
            noted_in: way.epoch.filter(|_| write.is_noted),
            not_before: Instant(0),
            taken_in_time_at: None,
            slot,
            open_us: micros(write.came_at.since(station.connecting_from)),
            device: way.device,
            meaning: way.meaning,
            credentials: station.carrier.credentials().cloned(),
        };
        spare_writes.fill(Self {
            record,
            entry,
            reply_by: arrival.instant + controller.deadline + controller.timeout,
            late_at: write.late_at,
            prompt_until: write.prompt_until,
            time: arrival.wall,
            index: None,
            leaders: 0,
            pdu_len: pdu.len() as u16,
            runs_once: terms.runs_once,
            is_broadcast: header.unit == 0 && controller.broadcast_unit_0,
            is_datagram: station.carrier.is_udp(),
            is_given_up: false,
            may_have_run: false,
        })
    }

    /// Notes that it has waited so long for its controller.
    pub(in crate::gate) fn excuse(&mut self, now: Instant, worked_us: u32) {
        self.late_at.excuse(now, worked_us);
        self.prompt_until = self.prompt_until + Duration::from_micros(worked_us.into());
    }

    pub(super) fn pdu(&self) -> &[u8] {
        &self.record.body[self.record.body.len() - usize::from(self.pdu_len)..]
    }

    /// How long the gate may hold it up, and still give its answer.
    pub(super) fn delay_max(&self) -> Option<Duration> {
        self.late_at.delay_max(self.record.deadline.arrival)
    }
}

impl Outgoing {
    /// A record that is only to be logged. If it's a write, it was dropped for `reason`.
    pub(super) fn to_log(body: Body, condition: Condition, reason: DropReason) -> Self {
        Self { body, deadline: Deadline::passed(reason), condition, ..Self::default() }
    }

    /// What a leader is asked at `now`, with times that `convert` puts on its clock.
    pub(super) fn proposal(
        &self,
        now: Instant,
        convert: impl Fn(Instant) -> Instant,
        delay_max: Option<Duration>,
    ) -> Proposal<'_> {
        Proposal {
            condition: self.condition,
            noted_in: self.noted_in,
            deadline: self.deadline.at(now).map(&convert),
            arrival: convert(self.deadline.arrival),
            open_us: self.open_us,
            wait_us: micros(self.not_before.since(now)),
            delay_max,
            slot: self.slot,
            device: self.device,
            meaning: self.meaning,
            pedigree: self.credentials.as_ref().map_or(&[], |it| &it.pedigree),
            body: &self.body,
        }
    }
}

impl Deadline {
    /// For a record that is never sent to a controller.
    pub(super) fn passed(reason: DropReason) -> Self {
        Self { cutoff: Instant(0), arrival: Instant(0), reason }
    }

    pub(super) fn at(self, now: Instant) -> Result<Instant, DropReason> {
        if self.cutoff > now { Ok(self.cutoff) } else { Err(self.reason) }
    }
}

impl Default for Deadline {
    fn default() -> Self {
        Self::passed(DropReason::Late)
    }
}

impl SpareWrites {
    /// Enough for a hall's flood. A backlog's boxes go back to the allocator.
    const KEPT: usize = 256;

    fn fill(&mut self, write: StationWrite) -> Box<StationWrite> {
        let Some(mut spare) = self.0.pop() else { return Box::new(write) };
        *spare = write;
        spare
    }

    pub(super) fn keep(&mut self, write: Box<StationWrite>) {
        if self.0.len() < Self::KEPT {
            self.0.push(write);
        }
    }
}

pub(super) fn encode(buffer: &mut Vec<u8>, record: &Record<'_>) -> Body {
    buffer.clear();
    record.encode(buffer);
    Body::from_slice(buffer)
}
