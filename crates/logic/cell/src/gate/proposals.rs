//! What the leader makes of a record that a node proposes.

use qgate_chain::{DropReason, Origin, Outcome, PDU_BYTES_MAX, Record, Summary, Topic, Write};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Consensus, Instant, PeerId};
use qgate_device::Requester;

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
            term, condition, mut deadline, slot, device, meaning, pedigree, body, ..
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
        if matches!(record, Record::Write(_))
            && consensus.must_note_loss()
            && consensus.is_open_in(term)
        {
            note_loss(host, consensus);
        }
        if matches!(condition, Condition::Refused | Condition::Unreported)
            && is_inherited(host, peer, origin)
            && let Some(tip) = consensus.tip().filter(|_| consensus.is_open_in(term))
        {
            if tip.accounts_for(origin) {
                return Ok(());
            } else if record.time().is_some_and(|time| tip.may_have_forgotten(origin, time)) {
                note_in_its_place(host, consensus, origin.stand_in(), &record);
                return Ok(());
            }
        }
        let may_be_lost =
            || consensus.must_note_loss() || !consensus.tip().is_some_and(Summary::is_whole);
        let condition = match condition {
            Condition::Unreported if may_be_lost() => Condition::InDoubt,
            Condition::Unreported => Condition::Refused,
            other => other,
        };
        match record {
            _ if !consensus.is_open_in(term) || consensus.has_logged(origin) => {}
            Record::Write(Write { station, .. }) if let Condition::InDoubt = condition => {
                let write = consensus.propose(host, &record, body, Instant::default());
                // Nothing but a wall clock could show that it's older.
                let now = host.instant();
                self.egress.repeats.push(now, consensus, (write.index, station.ip()), now);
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

/// Readers take the writes before a loss's note for those before the loss. So it can't wait in
/// this process's sequence.
fn note_loss(host: &mut Host, consensus: &mut Consensus) {
    let (origin, time) = (Origin::named(consensus.log().head().tag()), host.now.wall);
    let (node, text) = (&host.identity.name.clone(), "the cell goes on after an accepted loss");
    let topic = Topic::LossAccepted;
    consensus.propose_record(host, &Record::Note { origin, time, topic, node, text });
}

/// Whether the record of this id is from another process than its proposer.
fn is_inherited(host: &Host, proposer: Option<PeerId>, origin: Origin) -> bool {
    let own = proposer.map_or(Some(host.identity.incarnation), |it| host.link(it).incarnation());
    own.is_some_and(|own| ![own, Origin::twin_of(own)].contains(&origin.incarnation))
}

/// A second record could call a forwarded write dropped, and none could lose a refusal.
fn note_in_its_place(
    host: &mut Host,
    consensus: &mut Consensus,
    origin: Origin,
    kept: &Record<'_>,
) {
    let what = match *kept {
        Record::Write(Write { station, controller, unit, pdu, time, .. }) => {
            let pdu =
                String::from_iter(pdu.iter().take(PDU_BYTES_MAX).map(|it| format!("{it:02x}")));
            format!("a write of {time} from {station} to unit {unit} of {controller} ({pdu})")
        }
        Record::Refused { count, time, .. } => format!("a count of {count} refusals since {time}"),
        _ => kept.kind().to_owned(),
    };
    let text = &format!("an old disk had {what}, which may be logged already");
    let (node, time, topic) = (&host.identity.name.clone(), host.now.wall, Topic::Recovered);
    consensus.propose_record(host, &Record::Note { origin, time, topic, node, text });
}
