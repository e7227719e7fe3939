//! What the leader makes of a record that a node proposes.

use qgate_chain::{DropReason, Outcome, Record, Write};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Consensus, Instant, PeerId};

use super::Gate;
use crate::dispatch::Requester;
use crate::host::Host;
use crate::wire::{Condition, Proposal};

impl Gate {
    /// Logs a record that `peer` or this node proposed, unless it's in the log already.
    pub(super) fn log_proposal(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        peer: Option<PeerId>,
        proposal: Proposal<'_>,
    ) -> Result<(), PacketError> {
        let Proposal {
            term,
            condition,
            mut deadline,
            arrival,
            delay_max,
            unseen_from,
            came_after,
            slot,
            device,
            body,
        } = proposal;
        let record = Record::decode(body)?;
        let corrected = match &record {
            Record::Write(write) => self.revisions.judge(consensus, write, &mut deadline),
            _ => None,
        };
        let (record, body) = match &corrected {
            Some(body) => (Record::decode(body)?, &body[..]),
            None => (record, body),
        };
        let origin = record.origin();
        let origin = origin.ok_or(PacketError::Misbehaved("only a leader makes that record"))?;
        match record {
            _ if !consensus.is_open_in(term) || consensus.has_logged(origin) => {}
            Record::Write(Write { time, station, .. })
                if let Condition::Resend { of } = condition
                    // One that has timed out would only make the answer look heard.
                    && !self.ingress.resends.has_replied(origin)
                    && self.has_answer_to_give(host, consensus, of) =>
            {
                consensus.propose_record(host, &Record::Resend { origin, time, station, of });
            }
            Record::Write(_) if let Condition::InDoubt = condition => {
                let write = consensus.propose(host, &record, body, Instant::default());
                self.egress.learn(consensus.log(), write, Outcome::InDoubt, true);
            }
            Record::Write(write) => {
                let requester = Requester { peer, origin };
                let node = peer.map_or(&host.identity.name, |peer| &host.link(peer).name);
                let deadline = match condition {
                    Condition::Floating { epoch }
                        if self.addresses.has_moved(
                            consensus,
                            &self.egress.controllers,
                            write.controller,
                            node,
                            epoch,
                        ) =>
                    {
                        deadline.and(Err(DropReason::AddressMoved))
                    }
                    _ => deadline,
                };
                // The chain gives a write's device only by its name, so that must agree too.
                let controllers = &self.egress.controllers;
                let slot = controllers.find(device, slot);
                let slot = slot.filter(|&slot| controllers[slot].config.name == write.controller);
                let timing = slot.map_or(host.timing, |slot| controllers[slot].config.timing());
                let (now, log) = (host.instant(), consensus.log());
                let was_held_up = deadline
                    .is_ok_and(|cutoff| cutoff + host.timing.deadline < now + timing.cutoff());
                // An older one may have come before the write that it repeats, and is dropped anyway.
                let is_awaited = deadline.is_ok() || now < arrival + 2 * timing.deadline;
                // Only the leader that logs a resend notes it.
                let inherited = came_after.filter(|&it| Some(it) < consensus.term_start());
                let is_outrun = inherited.zip(deadline.ok()).is_some_and(|(from, cutoff)| {
                    now < cutoff && self.ingress.resends.may_be_outrun(log, &write, from, cutoff)
                });
                let has_twin = is_outrun
                    || (deadline.is_ok() || unseen_from.is_some())
                        && self.ingress.resends.has_twin(
                            (now, timing.deadline),
                            log,
                            &write,
                            (arrival, unseen_from, was_held_up),
                        )
                    || self.ingress.may_be_retry(
                        host,
                        log,
                        controllers,
                        &write,
                        (arrival, is_awaited),
                    );
                let deadline = if has_twin { Err(DropReason::Duplicate) } else { deadline };
                self.egress.log_write(
                    host,
                    consensus,
                    (write, body, slot),
                    requester,
                    deadline,
                    (arrival, delay_max),
                );
                // A layout may have gone into the log ahead of it.
                if unseen_from.is_some() && !has_twin {
                    let place = (&write, consensus.log().len() - 1);
                    self.ingress.resends.note_opener(place, arrival, now + timing.deadline);
                }
            }
            _ => consensus.propose_record(host, &record),
        }
        Ok(())
    }

    /// Whether a resend may have the answer of the write at index `of`.
    fn has_answer_to_give(&mut self, host: &Host, consensus: &Consensus, of: u64) -> bool {
        let is_resent = consensus.tip().is_none_or(|tip| tip.is_resent(of));
        let is_own_term = consensus.term_start().is_some_and(|first| first <= of);
        self.ingress.resends.is_owed(host.instant(), consensus.log(), of, (is_resent, is_own_term))
    }
}
