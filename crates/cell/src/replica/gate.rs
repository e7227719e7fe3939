//! The path of a write through the node that logs it: appended, queued, sent, settled.
//!
//! Only the process that appended a write ever sends it, and only once that very record is
//! committed, whoever leads by then. An inherited write is never sent. It holds its controller
//! back instead, until it's known to be over: the deadline is the old leader's lease.

use qgate_chain::{
    Answer, BODY_BYTES_MAX, DropReason, Outcome, Outcomes, PDU_BYTES_MAX, Record, Summary, Write,
    WriteRef, WriteVersion,
};

use super::replication::ends_hold;
use super::{Replica, Role, Seat};
use crate::config::ControllerId;
use crate::dispatch::{Accepts, Dispatch, Permit, Sender, WriteResult};
use crate::host::Host;
use crate::journal::Progress;
use crate::queue::{Hold, QueuedWrite};
use crate::resends::Kinship;
use crate::time::{Instant, micros};
use crate::wire::{self, Message, Offer, PacketError};

/// An inherited write is called in doubt this many deadlines after it expires. By then an old
/// leader that only paused or restarted has told the truth.
const DOUBT_AFTER_DEADLINES: u32 = 8;
/// An outcome takes at most this many bytes of a record.
const OUTCOME_BYTES_MAX: usize = 14 + PDU_BYTES_MAX;
/// Claims handled in one go.
const CLAIMS_AT_ONCE: usize = 48;

/// What the station of a resend is told, when the chain shows that its write was confirmed.
pub(super) const REPEATED: Outcome<&[u8]> =
    Outcome::Forwarded { waited_us: 0, answer: Answer::Echo };

/// The end of a write, for the node where it arrived.
pub(super) struct Deferred {
    /// The record that must commit first.
    index: u64,
    sender: Sender,
    write: Option<WriteRef>,
    outcome: Outcome,
}

impl Replica {
    /// Logs an offered record, unless it's in the log already.
    pub(super) fn handle_offer(
        &mut self,
        host: &mut Host,
        seat: Option<usize>,
        offer: Offer<'_>,
    ) -> Result<(), PacketError> {
        let record = Record::decode(offer.body)?;
        let origin = match record {
            Record::Write(Write { origin, .. })
            | Record::Refused { origin, .. }
            | Record::Note { origin, .. }
            | Record::Late { origin, .. }
            | Record::Address { origin, .. }
            | Record::Members { origin, .. } => origin,
            _ => return Err(PacketError::Misbehaved("only a leader makes that kind of record")),
        };
        if !self.is_open_in(offer.term) || self.has_logged(origin) {
            return Ok(());
        }
        if let Record::Write(write) = record {
            let deadline =
                offer.deadline.map(|deadline| deadline.min(host.instant() + host.timing.cutoff()));
            self.admit(
                host,
                write,
                Sender { seat, origin, connection: offer.connection },
                deadline,
            );
        } else {
            self.lead_with(host, &record, Instant::default());
        }
        Ok(())
    }

    pub(crate) fn next_request(
        &mut self,
        host: &mut Host,
        slot: usize,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        self.expire(host, slot);
        let (id, committed) = (ControllerId { cell: self.id, slot }, self.log.committed().len());
        let (now, cutoff) = (host.instant(), host.timing.cutoff());
        while let Some(poll) =
            self.controllers[slot].queue.pop_obstructing_poll(now, committed, cutoff)
        {
            self.give_up_poll(host, poll);
        }
        let dispatch = self.controllers[slot].queue.next(now, id, committed, accepts)?;
        if !matches!(dispatch, Dispatch::Probe { .. }) {
            self.controllers[slot].queue.tempo.sent(now);
        }
        if let Dispatch::Write(permit) = &dispatch {
            host.journal.note(self.id, permit.write, Progress::Sending);
            self.controllers[slot].permits_out += 1;
        }
        Some(dispatch)
    }

    pub(crate) fn handle_write_result(
        &mut self,
        host: &mut Host,
        permit: Permit,
        result: WriteResult<'_>,
    ) {
        if let Some(controller) = self.controllers.get_mut(permit.controller.slot) {
            controller.permits_out = controller.permits_out.saturating_sub(1);
            controller.queue.tempo.finished(host.instant());
        }
        let arrival = permit.deadline - host.timing.cutoff();
        let forwarded = |sent_at: Instant, answer| Outcome::Forwarded {
            waited_us: micros(sent_at.since(arrival)),
            answer,
        };
        let outcome = match result {
            WriteResult::Answered { sent_at, pdu } => {
                forwarded(sent_at, Answer::of(&permit.pdu, pdu))
            }
            WriteResult::Delivered { sent_at } => forwarded(sent_at, Answer::Unknown),
            WriteResult::NotSent(reason) => Outcome::Dropped(reason),
            WriteResult::Unknown => {
                // Its bytes may be on the wire until then, and an outcome must not end a hold early.
                self.claims.doubt_from(permit.deadline + host.timing.wire_margin(), permit.write);
                return self.reply_to_write(host, permit.sender, None, Outcome::InDoubt);
            }
        };
        self.settle(host, permit.write, permit.sender, outcome);
    }

    /// Takes an outcome that is true. `tell` says whether the leader may not know it.
    pub(super) fn learn(&mut self, write: WriteRef, outcome: Outcome<&[u8]>, tell: bool) {
        if ends_hold(&outcome) {
            self.controllers.iter_mut().for_each(|c| c.queue.release(|held| held == write));
        }
        if self.log.awaits_outcome(write) && self.claims.learn(write, outcome.owned()) && tell {
            self.claims.tell(write);
        }
    }

    /// Lets a resend be judged by an outcome that another leader knew, before the log has it.
    pub(super) fn anticipate_outcome(&mut self, now: Instant, write: WriteRef) {
        let is_in_log = self.log.get(write.index).is_some_and(|it| it.hash.tag() == write.tag);
        if let Some(outcome) = self.claims.get(write).filter(|it| is_in_log && it.is_final()) {
            self.resends.settled(now, write.index, outcome.borrowed());
        }
    }

    /// Learns what an earlier process of this node knew when it died.
    pub(super) fn recall(&mut self, notes: Vec<(WriteRef, Progress)>) {
        for (write, progress) in notes {
            match progress {
                Progress::Queued => {
                    self.learn(write, Outcome::Dropped(DropReason::LeaderLost), true)
                }
                Progress::Sending => {}
                Progress::Settled(outcome) => self.learn(write, outcome.borrowed(), true),
            }
        }
    }

    /// Holds back each controller that an earlier leader may still send to.
    pub(super) fn hold_inherited(&mut self, host: &Host, tip: &Summary) {
        // What a stalled machine had already sent arrives when the stall ends, past the fence. It
        // can't be kept from coming late, but it can from undoing a later write.
        let may_stall = |seat: &Seat| host.link(seat.peer).liveness.may_stall(host.instant());
        let stall = self.seats.iter().any(may_stall).then(|| host.timing.stall_max());
        let margin = host.timing.wire_margin() + stall.unwrap_or_default();
        for inherited in tip.open() {
            self.anticipate_outcome(host.instant(), inherited);
            if self.claims.get(inherited).is_some_and(ends_hold) {
                continue;
            }
            let entry = self.log.get(inherited.index);
            let until = entry.map_or(self.log.base_expires(), |entry| entry.expires) + margin;
            let write = entry.and_then(|entry| match entry.record() {
                Record::Write(write) => Some(write),
                _ => None,
            });
            for controller in &mut self.controllers {
                if write.is_none_or(|write| write.controller == controller.config.name) {
                    let unit = write.map(|write| write.unit);
                    controller.queue.hold(Hold { inherited, until, unit });
                }
            }
            self.claims.doubt_from(until + host.timing.deadline * DOUBT_AFTER_DEADLINES, inherited);
        }
    }

    /// Drops the queued writes whose records are being truncated. Their stations hear nothing,
    /// since the writes are offered to the new leader. The outcome is kept in case a still later
    /// leader brings the records back.
    pub(super) fn abandon_writes_from(&mut self, host: &mut Host, len: u64) {
        let outcome = Outcome::Dropped(DropReason::LeaderLost);
        for slot in 0..self.controllers.len() {
            while let Some(queued) = self.controllers[slot].queue.pop_truncated(len) {
                host.journal.note(self.id, queued.write, Progress::Settled(outcome));
                self.learn(queued.write, outcome, true);
            }
        }
        self.deferred.retain(|deferred| deferred.index < len);
    }

    pub(super) fn release_deferred(&mut self, host: &mut Host) {
        let committed = self.log.committed().len();
        while let Some(end) = self.deferred.pop_front_if(|end| end.index < committed) {
            self.reply_to_write(host, end.sender, end.write, end.outcome.borrowed());
        }
    }

    /// How much of the chain must commit before the deferred replies on this connection go out.
    pub(super) fn awaited_by(&self, sender: Sender) -> u64 {
        let last = self.deferred.iter().rfind(|end| end.sender.shares_connection(sender));
        last.map_or(0, |end| end.index + 1)
    }

    pub(super) fn sweep_queues(&mut self, host: &mut Host) {
        for slot in 0..self.controllers.len() {
            self.expire(host, slot);
            self.controllers[slot].queue.stir();
        }
    }

    pub(super) fn sweep_claims(&mut self, now: Instant) {
        let log = &self.log;
        self.claims.sweep(now, |write, outcome| {
            log.awaits_outcome(write) && (outcome.is_final() || !log.committed().is_in_doubt(write))
        });
    }

    /// Appends the outcomes that the leader knows and its log lacks.
    pub(super) fn log_outcomes(&mut self, host: &mut Host) {
        while self.is_open_in(self.ballot.term) && self.claims.has_untold() {
            let Role::Leader(lead) = &self.role else { return };
            let mut list = Vec::with_capacity(64);
            for write in self.claims.take_untold(CLAIMS_AT_ONCE) {
                let Some(outcome) = self.claims.get(write) else { continue };
                if list.len() + OUTCOME_BYTES_MAX >= BODY_BYTES_MAX {
                    self.claims.tell(write);
                } else if lead.tip.is_open(write)
                    || outcome.is_final() && lead.tip.is_in_doubt(write)
                {
                    outcome.encode(write.index, &mut list);
                    self.counters.in_doubt += u64::from(!outcome.is_final());
                }
            }
            if !list.is_empty() {
                let outcomes = Outcomes::parse(&list).expect("just encoded");
                self.lead_with(host, &Record::Outcomes(outcomes), Instant::default());
            }
        }
    }

    /// Tells the leader some of the outcomes that it may lack.
    pub(super) fn write_claims(&mut self, out: &mut Vec<u8>) {
        for write in self.claims.take_untold(CLAIMS_AT_ONCE) {
            if let Some(outcome) = self.claims.get(write).map(Outcome::borrowed) {
                wire::put_message(out, self.id, &Message::Claim { write, outcome });
            }
        }
    }

    pub(super) fn has_logged(&self, origin: qgate_chain::Origin) -> bool {
        matches!(&self.role, Role::Leader(lead) if lead.tip.has_reached(origin))
    }

    fn admit(
        &mut self,
        host: &mut Host,
        mut write: Write<'_>,
        sender: Sender,
        deadline: Result<Instant, DropReason>,
    ) {
        let (deadline, lapse) = (deadline.unwrap_or_default(), deadline.err());
        let in_time = deadline > host.instant();
        let retry_of = match self.resends.kinship(host.instant(), &write, in_time) {
            Kinship::Fresh => None,
            Kinship::Retry(first) => Some(first),
            Kinship::Repeat { of } => return self.answer_resend(host, write, sender, of),
        };
        write.version = WriteVersion::V1 { retry_of, ids_advance: write.version.ids_advance() };
        let logged = self.lead_with(host, &Record::Write(write), deadline);
        host.journal.note(self.id, logged, Progress::Queued);

        let reason = match self.slot_of(write.controller) {
            None => DropReason::ControllerDown,
            Some(_) if !in_time => lapse.unwrap_or(DropReason::Late),
            Some(slot) => {
                let (unit, pdu) = (write.unit, write.pdu.into());
                let queued = QueuedWrite { write: logged, deadline, unit, pdu, sender };
                match self.controllers[slot].queue.push_write(queued) {
                    None => return,
                    Some(_) => DropReason::Overload,
                }
            }
        };
        self.settle(host, logged, sender, Outcome::Dropped(reason));
    }

    fn answer_resend(&mut self, host: &mut Host, write: Write<'_>, sender: Sender, of: u64) {
        let Write { origin, time, station, .. } = write;
        let record = Record::Resend { origin, time, station, of };
        let index = self.lead_with(host, &record, Instant::default()).index;
        let outcome = REPEATED.owned();
        self.deferred.push_back(Deferred { index, sender, write: None, outcome });
        self.counters.resends += 1;
    }

    fn expire(&mut self, host: &mut Host, slot: usize) {
        let (now, committed) = (host.instant(), self.log.committed().len());
        while let Some((queued, why)) =
            self.controllers[slot].queue.pop_expired_write(now, committed)
        {
            let is_down = why == DropReason::ControllerBusy && self.controllers[slot].is_down();
            let reason = if is_down { DropReason::ControllerDown } else { why };
            self.settle(host, queued.write, queued.sender, Outcome::Dropped(reason));
        }
        while let Some(poll) = self.controllers[slot].queue.pop_expired_poll(now) {
            self.give_up_poll(host, poll);
        }
        self.controllers[slot].queue.end_expired_holds(now);
    }

    /// Gives a write that this process appended its final outcome.
    fn settle(
        &mut self,
        host: &mut Host,
        write: WriteRef,
        sender: Sender,
        outcome: Outcome<&[u8]>,
    ) {
        host.journal.note(self.id, write, Progress::Settled(outcome));
        match outcome {
            Outcome::Dropped(reason) => self.counters.dropped[reason as usize] += 1,
            _ => self.counters.forwarded += 1,
        }
        self.learn(write, outcome, true);
        self.resends.settled(host.instant(), write.index, outcome);
        if write.index < self.log.committed().len() {
            self.reply_to_write(host, sender, Some(write), outcome);
        } else {
            // If the record is replaced, another leader may yet forward the write.
            let (index, outcome) = (write.index, outcome.owned());
            let place = self.deferred.partition_point(|deferred| deferred.index < index);
            self.deferred.insert(place, Deferred { index, sender, write: Some(write), outcome });
            if sender.seat.is_none() {
                self.relay.withdraw(sender.origin.sequence);
            }
        }
    }
}
