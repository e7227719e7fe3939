//! An operator's word that a node or some records are gone for good.
//!
//! The chain must show an accepted loss, even if the node that was told of it dies. So each node
//! that hears of one *owes a note*, in its ballot and in its status, until its leader has committed
//! one in its own term. An older note could be about an earlier loss.
//!
//! The lost disks may come back, with terms that no survivor has seen. So a node that owes a note
//! stands in a new *era*: the upper bits of a term, which it takes from its clock. The abandoned
//! chain then loses every election, and a node that was away can tell that it has missed a loss.

use qgate_chain::Topic;
use qgate_types::{PEERS, PeerIndex, third};

use super::recovery::Recovery;
use super::{Change, Consensus, State};
use crate::host::Host;
use crate::journal::PeerRecoveryId;
use crate::report::{DeclareError, Phase};
use crate::status::{DiskState, LossNote, Status};

/// The bits of a term below its era. Terms stay under 2^53, which JSON readers hold exactly.
const ERA_SHIFT: u32 = 20;
/// The first format whose releases have eras.
const ERA_FORMAT: u16 = 4;
/// An older chain enters this era at its next election, which tells of no loss. It then outranks
/// any chain that was abandoned before there were eras.
const UPGRADE_ERA: u64 = 1;

pub(crate) fn era_of(term: u64) -> u64 {
    term >> ERA_SHIFT
}

/// The era that the latest accepted loss before `term` began, if there was one.
pub fn last_loss(term: u64) -> Option<u64> {
    Some(era_of(term)).filter(|&era| era > UPGRADE_ERA)
}

impl Consensus {
    /// Whether an operator has ever accepted a loss in this chain, noted yet or not.
    pub fn follows_loss(&self) -> bool {
        self.storage.ballot().flags.owes_loss_note || last_loss(self.term()).is_some()
    }

    /// The peer that an operator declared lost, until it comes back.
    pub fn lost_peer(&self) -> Option<PeerIndex> {
        let recovery_ids = self.storage.ballot().peer_recovery_ids;
        PEERS.into_iter().find(|&peer| recovery_ids[peer] == PeerRecoveryId::Revoked)
    }

    /// The nodes whose disks keep the cell waiting for an operator, in order of name.
    pub fn incomplete_disks<'a>(&self, host: &'a Host) -> Vec<&'a str> {
        let disks = self.flawed_disks(host);
        // A consent covers the disks that the operator was shown, and no other.
        let is_given_up = |&(name, state): &(&str, DiskState)| {
            self.given_up.iter().flatten().any(|shown| shown.0 == name && shown.1 >= state)
        };
        // A record needs only two disks, so any two that may have lost it leave no proof of it.
        if disks.len() < 2 || self.is_new() || disks.iter().all(is_given_up) {
            return Vec::new();
        }
        disks.into_iter().map(|(name, _)| name).collect()
    }

    /// Whether some of those disks are only copies, which may have lost nothing.
    pub fn waits_on_copies(&self, host: &Host) -> bool {
        !self.incomplete_disks(host).is_empty()
            && self.flawed_disks(host).iter().any(|it| it.1 == DiskState::Copy)
    }

    /// The disks that are known not to be whole originals, in order of name.
    fn flawed_disks<'a>(&self, host: &'a Host) -> Vec<(&'a str, DiskState)> {
        let answers = self.witnesses().filter_map(|peer| Some((peer, self.known(peer)?)));
        let peers = answers.map(|(peer, it)| (self.peer_name(host, peer), it.disk));
        let nodes = peers.chain([(&*host.identity.name, self.disk_state())]);
        let mut disks = Vec::from_iter(nodes.filter(|it| it.1 != DiskState::Whole));
        disks.sort_unstable();
        disks
    }

    pub(super) fn disk_state(&self) -> DiskState {
        match (self.is_whole(), self.storage.ballot().is_copy()) {
            (true, false) => DiskState::Whole,
            (true, true) => DiskState::Copy,
            (false, _) => DiskState::Partial,
        }
    }

    /// Whether this node's disk, or that of a `peer` which it has heard, is whole and no copy.
    pub fn has_original_disk(&self, peer: Option<PeerIndex>) -> bool {
        let theirs = |peer| self.known(peer).map(|it| it.disk);
        peer.map_or(Some(self.disk_state()), theirs) == Some(DiskState::Whole)
    }

    /// Whether this disk has lost nothing, and holds the cell's chain, as far as anyone can tell.
    pub fn is_whole(&self) -> bool {
        self.storage.ballot().flags.is_whole && self.phase() != Phase::Halted
    }

    /// Whether this node is going on after a loss that an operator accepted.
    pub fn accepts_loss(&self) -> bool {
        self.given_up.is_some()
    }

    /// Whether a status that has yet to be handled says that committed records may be lost.
    pub fn tells_of_loss(&self, status: &Status) -> bool {
        let known = self.era_heard.max(era_of(self.term())).max(UPGRADE_ERA);
        status.accepts_loss || era_of(status.term) > known
    }

    /// The term in which this node would stand for election.
    pub(super) fn next_term(&self, host: &Host) -> u64 {
        if !self.storage.ballot().flags.owes_loss_note {
            let chain = self.log().applied();
            let is_older = !chain.is_empty() && chain.version() < ERA_FORMAT;
            let least = if is_older { UPGRADE_ERA << ERA_SHIFT } else { 0 };
            return self.term().saturating_add(1).max(least);
        }
        let seconds = u64::try_from(host.now.wall.0 / 1_000_000).unwrap_or(0);
        seconds.max(era_of(self.term()).max(UPGRADE_ERA) + 1).saturating_mul(1 << ERA_SHIFT)
    }

    /// Takes an operator's word that the cell is to go on without what its disks may lack.
    pub fn accept_loss(&mut self, host: &mut Host) -> Result<(), DeclareError> {
        let names = self.incomplete_disks(host).join(" and ");
        if names.is_empty() {
            return Err(DeclareError::NothingLost);
        }
        let text = match self.waits_on_copies(host) {
            true => format!(
                "accepted the loss of whatever the lost or copied data folders of {names} lack"
            ),
            false => format!("accepted the loss of what the disks of {names} held"),
        };
        self.consent_to_loss(host, text);
        Ok(())
    }

    /// Checks an operator's word that `node` is gone for good.
    pub fn check_lost(
        &self,
        host: &Host,
        node: &str,
        accept_loss: bool,
    ) -> Result<PeerIndex, DeclareError> {
        let lost = PEERS.into_iter().find(|&peer| self.peer_name(host, peer) == node);
        let lost = lost.ok_or_else(|| DeclareError::NotAPeer(node.to_owned()))?;
        if self.is_alive(host, lost) {
            return Err(DeclareError::Alive(node.to_owned()));
        }
        let survivor_name = || self.peer_name(host, third(lost)).to_owned();
        let survivor = self.known(third(lost)).filter(|_| self.is_alive(host, third(lost)));
        let survivor = survivor.ok_or_else(|| DeclareError::NoSurvivor(survivor_name()))?;
        match (self.is_whole(), survivor.disk != DiskState::Partial) {
            _ if accept_loss => Ok(lost),
            (false, _) => Err(DeclareError::SurvivorBehind(host.identity.name.clone())),
            (_, false) => Err(DeclareError::SurvivorBehind(survivor_name())),
            // An old copy of a data folder looks whole, and only the lost node could expose it.
            _ if self.phase() != Phase::Active => {
                Err(DeclareError::Unvouched(host.identity.name.clone()))
            }
            _ if !survivor.role.is_active() => Err(DeclareError::Unvouched(survivor_name())),
            (true, true) => Ok(lost),
        }
    }

    /// Stops counting on a peer that an operator says is gone.
    pub fn declare_lost(
        &mut self,
        host: &mut Host,
        node: &str,
        accept_loss: bool,
    ) -> Result<(), DeclareError> {
        let lost = self.check_lost(host, node, accept_loss)?;
        if self.check_lost(host, node, false).is_ok() {
            self.changes.push_back(Change::Note(Topic::Operator, format!("declared {node} lost")));
        } else {
            self.consent_to_loss(
                host,
                format!("declared {node} lost, accepting the loss of records"),
            );
        }
        self.revoke(host, lost);
        Ok(())
    }

    pub(super) fn revoke(&mut self, host: &mut Host, lost: PeerIndex) {
        self.set_peer_recovery_id(host, lost, PeerRecoveryId::Revoked);
        self.recheck_recovery(lost);
    }

    /// Whether this node leads, and must log the note of a loss before any outcome.
    pub fn must_note_loss(&self) -> bool {
        self.storage.ballot().flags.owes_loss_note
            && self.lead().is_some_and(|lead| lead.loss_note.is_none())
    }

    pub(super) fn loss_note(&self) -> Option<LossNote> {
        match self.lead().and_then(|lead| lead.loss_note) {
            Some(index) if index < self.log().commit_len() => Some(LossNote::Committed),
            _ => self.storage.ballot().flags.owes_loss_note.then_some(LossNote::Owed),
        }
    }

    pub(super) fn owe_loss_note(&mut self, host: &mut Host) {
        if !self.storage.ballot().flags.owes_loss_note && !self.is_loss_noted(host) {
            self.storage.change_ballot(host, |ballot| ballot.flags.owes_loss_note = true);
        }
    }

    pub(super) fn advance_loss(&mut self, host: &mut Host) {
        // A consent covers the loss that the operator was shown, and no later one.
        let is_whole = |peer| self.known(peer).is_some_and(|it| it.disk == DiskState::Whole);
        if self.phase() == Phase::Active && PEERS.into_iter().any(is_whole) {
            self.given_up = None;
        }
        if self.storage.ballot().flags.owes_loss_note && self.is_loss_noted(host) {
            self.storage.change_ballot(host, |ballot| ballot.flags.owes_loss_note = false);
        }
    }

    fn is_loss_noted(&self, host: &Host) -> bool {
        let leader = self.leading_peer(host).filter(|_| self.phase() != Phase::Recovering);
        let note = leader
            .map_or(self.loss_note(), |(peer, _)| self.member(peer).and_then(|it| it.loss_note));
        note == Some(LossNote::Committed)
    }

    pub(super) fn consent_to_loss(&mut self, host: &mut Host, text: String) {
        let shown = self.flawed_disks(host).into_iter().map(|(name, disk)| (name.into(), disk));
        self.given_up = Some(shown.collect());
        self.owe_loss_note(host);
        // Whoever answers the next round has heard of the loss before the cell goes on.
        if let State::Recovering(step @ Recovery::Asking { .. }) = &mut self.state {
            *step = Recovery::Joining;
        }
        self.changes.push_back(Change::Note(Topic::LossAccepted, text));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qgate_chain::{FORMAT_VERSION, Record};

    use super::*;
    use crate::host::Identity;
    use crate::journal::{Ballot, NoDisk, Restored};
    use qgate_types::Now;
    use qgate_types::Timing;
    use qgate_types::{CellId, CellKey, CellNumber};

    /// The term after 7, in a chain of this format.
    fn next_term_in(version: u16) -> u64 {
        let records = vec![Record::Genesis { version, cell: "oven" }.to_body().into()];
        let ballot = Ballot { term: 7, ..Ballot::default() };
        let restored = Restored { records, committed: 1, ballot, ..Restored::default() };
        let identity = Identity { name: "b".into(), incarnation: 1, boot: 1, secret: [0; 32] };
        let deadline = Duration::from_millis(50);
        let host = &mut Host::new(Now::default(), identity, Timing::new(deadline), NoDisk);
        let cell = CellKey { id: CellId::of("oven"), number: CellNumber(0) };
        let nodes = ["a", "b", "c"].map(String::from);
        Consensus::new(host, cell, "oven".into(), nodes, &restored, deadline).next_term(host)
    }

    #[test]
    fn an_upgraded_chain_outranks_every_term_from_before_eras() {
        assert_eq!([1, 2, 3].map(next_term_in).map(era_of), [UPGRADE_ERA; 3]);
        assert_eq!(next_term_in(FORMAT_VERSION), 8);
    }
}
