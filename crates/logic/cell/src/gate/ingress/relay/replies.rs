//! What a station is told of its write, and which receipt that can earn the write.

use std::time::Duration;

use qgate_chain::{DropReason, Receipt};
use qgate_consensus::Instant;
use qgate_modbus::Exception;
use qgate_types::{EntryId, Pdu, Reply, wait_of_drop};

use super::receipts::Answered;
use super::write::StationWrite;

/// The one reply to a write, and what follows from it.
pub(in crate::gate::ingress) struct WriteEnd {
    pub(in crate::gate::ingress) entry: EntryId,
    pub(in crate::gate::ingress) reply: Reply,
    /// As in a [`TimedWrite`](crate::TimedWrite), if it says anything of the load.
    pub(in crate::gate::ingress) waited: Option<Duration>,
    pub(in crate::gate::ingress) late_at: Instant,
    /// Whether it has run, once it can have no further effect. Later requests may wait for that.
    pub(in crate::gate::ingress) has_run: Option<bool>,
    /// Its answer came too late for a station without ids.
    pub(super) is_withheld: bool,
    pub(super) earns: Earns,
}

/// The receipt that a write's end earns it.
#[derive(Clone, Copy)]
pub(super) enum Earns {
    Nothing,
    /// The write at this index has it at once.
    Now(u64, Receipt),
    /// It has one if its answer reaches its station.
    OnDelivery(Answered),
}

impl StationWrite {
    /// The end of a write that may have run, or may yet.
    pub(super) fn unanswered(&self) -> WriteEnd {
        WriteEnd {
            entry: self.entry,
            reply: Reply::Silence,
            waited: None,
            late_at: self.late_at.at,
            has_run: None,
            is_withheld: false,
            earns: Earns::Nothing,
        }
    }

    /// The end of a dropped write. A station that hears of a drop gives its command again, so it
    /// hears only if a leader `has_judged` that no earlier try can have run.
    pub(super) fn dropped(&self, now: Instant, reason: DropReason, has_judged: bool) -> WriteEnd {
        let may_have_run = match reason {
            DropReason::Duplicate | DropReason::Replayed => true,
            DropReason::Denied | DropReason::OutOfRange => false,
            _ => self.may_have_run || !has_judged,
        };
        let is_silent = may_have_run || self.late_at.has_come(now);
        let reply = if is_silent { Reply::Silence } else { Reply::Dropped(reason) };
        WriteEnd { reply, waited: wait_of_drop(reason), has_run: Some(false), ..self.unanswered() }
    }

    /// The end of the write at `index`, which left for its controller when it had `waited` so long.
    pub(super) fn forwarded(
        &self,
        now: Instant,
        index: u64,
        waited: Duration,
        answer: Option<&[u8]>,
    ) -> WriteEnd {
        let mut end = WriteEnd { waited: Some(waited), ..self.unanswered() };
        if let Some(answer) = answer {
            (end.has_run, end.is_withheld) = (Some(true), self.late_at.has_come(now));
            end.earns = self.earned_by(now, index, answer);
            if !end.is_withheld {
                end.reply = Reply::Answer(Pdu::from_slice(answer));
            }
        } else if self.is_broadcast {
            // It never gets an answer, so it is over. Its station may wait for one all the same.
            end.has_run = Some(true);
            if !self.runs_once {
                end.earns = Earns::Now(index, Receipt::Broadcast);
            }
        }
        end
    }

    fn earned_by(&self, now: Instant, index: u64, answer: &[u8]) -> Earns {
        // Such an exception leaves the station to guess whether its command has run.
        let doubt = Exception::of_reply(answer).filter(|it| !it.is_rejection());
        let is_open = doubt.is_some_and(|it| self.runs_once || it == Exception::ACKNOWLEDGE);
        if doubt == Some(Exception::GATEWAY_NO_ANSWER) && !self.runs_once {
            // The gateway's word is the same proof of a lost frame that the line looks for.
            Earns::Now(index, Receipt::TimedOut)
        } else if is_open || self.is_given_up || self.late_at.has_come(now) {
            Earns::Nothing
        } else {
            let arrival = (now < self.prompt_until).then_some(self.record.deadline.arrival);
            Earns::OnDelivery(Answered { index, arrival, is_datagram: self.is_datagram })
        }
    }
}
