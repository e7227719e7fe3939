//! What the leader makes of a record that a node proposes.

use qgate_chain::{DropReason, Outcome, Record, Summary};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Consensus, Instant, PeerId};
use qgate_controller::Requester;

use super::Gate;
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
            slot,
            device,
            meaning,
            pedigree,
            body,
            ..
        } = proposal;
        let record = Record::decode(body)?;
        let corrected = match &record {
            Record::Write(write) => {
                self.revisions.judge(consensus, write, (meaning, pedigree), &mut deadline)
            }
            _ => None,
        };
        let (record, body) = match &corrected {
            Some(body) => (Record::decode(body)?, &body[..]),
            None => (record, body),
        };
        let origin = record.origin();
        let origin = origin.ok_or(PacketError::Misbehaved("only a leader makes that record"))?;
        let came = if let Condition::Unreported = condition {
            arrival.min(host.instant())
        } else {
            host.instant()
        };
        let may_be_lost =
            || consensus.must_note_loss() || !consensus.tip().is_some_and(Summary::is_whole);
        let condition = match condition {
            Condition::Unreported if may_be_lost() => Condition::InDoubt,
            Condition::Unreported => Condition::Refused,
            other => other,
        };
        match record {
            _ if !consensus.is_open_in(term) || consensus.has_logged(origin) => {}
            Record::Write(_) if let Condition::InDoubt = condition => {
                let write = consensus.propose(host, &record, body, Instant::default());
                self.egress.repeats.push(host.instant(), consensus, write.index, came);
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
                let proposal = Proposal { condition, deadline, body, ..proposal };
                self.egress.log_write(host, consensus, (write, slot), requester, &proposal);
            }
            _ => consensus.propose_record(host, &record),
        }
        Ok(())
    }
}
