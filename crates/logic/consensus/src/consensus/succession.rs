//! Lets the new node of a move join while one of the two nodes that stay is away.
//!
//! A recovery needs both peers because either may have committed records with the node's earlier
//! life. In a move that life is the old node, which can speak for itself. It gives its
//! [`Parting`] once, and only after it has put on record that it has left for good.
//!
//! A full member whose log has the move's record, and ends in the old node's last term or a later
//! one, then holds all that is committed. Nothing can displace that record either, so it needn't
//! be committed yet. That lasts until anyone joins in the old node's position, so the member
//! vouches only to the first who asks.

use qgate_chain::Members;
use qgate_types::{Instant, PEERS, PeerIndex, RETRY_GAP, third};

use super::recovery::{Recovery, Spare};
use super::{Consensus, State};
use crate::host::Host;
use crate::journal::PeerRecoveryId;
use crate::report::{Parting, Phase};
use crate::status::Vacancy;

/// What a new node has from the one that it replaces.
#[derive(Clone, Copy)]
pub(super) struct Inheritance {
    parting: Parting,
    /// Until then it waits for both peers.
    patient_until: Instant,
    /// The peer that it recovers from alone.
    sole_witness: Option<PeerIndex>,
}

/// A position that this node saw a move empty.
#[derive(Clone, Copy)]
pub(super) struct Emptied {
    peer: PeerIndex,
    vacancy: Vacancy,
    /// The first recovery id that this node has accepted there since.
    first: Option<u64>,
}

impl Consensus {
    /// The members that this full member's log names last, committed or not, and its last term.
    pub fn logged_members(&self) -> Option<(Members, u64)> {
        let tip = (self.phase() == Phase::Active).then(|| self.log().tip())?;
        Some((tip.members()?.clone(), self.log().end().term))
    }

    /// What this node can say of all its promises, if it makes no more.
    pub fn parting(&self) -> Option<Parting> {
        let (term, recovery_id) = (self.term(), self.storage.ballot().recovery_id);
        (self.phase() == Phase::Active).then_some(Parting { term, recovery_id })
    }

    /// Takes the last word of the node that this one replaces. It serves for one recovery.
    pub fn inherit(&mut self, host: &mut Host, parting: Parting) {
        // A node that had the cell before takes itself for a full member until a peer says otherwise.
        if self.phase() == Phase::Active && !self.has_joined() {
            self.begin_recovery(host, true);
        }
        if self.phase() == Phase::Recovering && self.inheritance.is_none() {
            let patient_until = host.instant() + RETRY_GAP;
            self.inheritance = Some(Inheritance { parting, patient_until, sole_witness: None });
        }
    }

    /// Whether this is a full member with the record of the present members. A new node gets that
    /// only by joining.
    pub(super) fn has_joined(&self) -> bool {
        self.logged_members().is_some_and(|(logged, _)| logged == self.members)
    }

    /// The move by which this node has joined, if `peer` missed that and keeps its position empty.
    pub(super) fn joined_without(&self, peer: PeerIndex) -> Option<u64> {
        let is_empty = self.peers[peer].status?.your_recovery_id == PeerRecoveryId::Vacant;
        (is_empty && self.has_joined()).then_some(self.members.since)
    }

    /// What this node can vouch for, if the move to the present members is about to replace `peer`.
    pub(super) fn emptied(&self, peer: PeerIndex) -> Option<Emptied> {
        let (_, term) = self.logged_members().filter(|(logged, _)| *logged == self.members)?;
        let PeerRecoveryId::Is(former_id) = self.storage.ballot().peer_recovery_ids[peer] else {
            return None;
        };
        Some(Emptied { peer, vacancy: Vacancy { former_id, term }, first: None })
    }

    pub(super) fn note_arrival(&mut self, peer: PeerIndex, recovery_id: u64) {
        if let Some(emptied) = self.emptied.as_mut().filter(|it| it.peer == peer) {
            emptied.first.get_or_insert(recovery_id);
        }
    }

    /// The vacancy that `peer` is the first to fill, for as long as it needs to know.
    pub(super) fn vacancy_for(&self, peer: PeerIndex) -> Option<Vacancy> {
        let Emptied { vacancy, first, .. } = self.emptied.filter(|it| it.peer == peer)?;
        let is_first = self.flushed_recovery_id(peer) == PeerRecoveryId::Is(first?);
        let is_joining = self.known(peer)?.role.is_recovering();
        (is_first && is_joining && self.phase() == Phase::Active).then_some(vacancy)
    }

    /// The peer that this node recovers from without the other, if it does.
    pub fn sole_witness(&self) -> Option<PeerIndex> {
        self.inheritance?.sole_witness
    }

    /// Takes the absent peer's id from the sole witness, so that no replaced machine passes for it.
    /// That is its latest, since any that the witness accepts after the move needs this node too.
    pub(super) fn identify_absent_peer(&mut self, host: &mut Host) {
        let Some(witness) = self.sole_witness() else { return };
        let held = self.storage.ballot().peer_recovery_ids[third(witness)];
        if held.is_void() {
            return;
        }
        let told = self.known(witness).and_then(|status| status.thirds_recovery_id);
        let agreed =
            told.filter(|&it| [PeerRecoveryId::Unknown, PeerRecoveryId::Is(it)].contains(&held));
        // An id that nobody has makes that peer recover.
        let id = agreed.unwrap_or_else(|| host.draw());
        self.set_peer_recovery_id(host, third(witness), PeerRecoveryId::Is(id));
    }

    /// Does without one peer if the two rounds take too long, for as long as the other vouches.
    pub(super) fn choose_sole_witness(&mut self, host: &mut Host) {
        let (Some(own), &State::Recovering(step)) = (self.inheritance, &self.state) else { return };
        let is_due = host.has_come(own.patient_until);
        let is_ours = |vacancy: Vacancy| {
            vacancy.former_id == own.parting.recovery_id && vacancy.term >= own.parting.term
        };
        let vouches = |&peer: &PeerIndex| {
            let vacancy = self.member(peer).and_then(|status| status.for_recovery?.vacancy);
            self.is_alive(host, peer) && vacancy.is_some_and(is_ours)
        };
        let sole_witness = match (step, own.sole_witness) {
            (Recovery::Flushing, _) => return,
            (_, Some(chosen)) if vouches(&chosen) => return,
            // Only the first source is sure to reach the end that it named.
            (Recovery::Copying { source, spare, .. }, None)
                if spare != Spare::InUse && self.is_alive(host, source) =>
            {
                return;
            }
            _ => PEERS.into_iter().find(vouches).filter(|_| is_due),
        };
        if sole_witness != own.sole_witness {
            self.inheritance = Some(Inheritance { sole_witness, ..own });
            self.state = State::Recovering(Recovery::Joining);
        }
    }
}
