//! Coming back with a disk that may be old.
//!
//! An old disk looks valid from inside. So unless the boot memo vouches for it, a node neither
//! votes nor acknowledges until it has:
//!
//! 1. drawn a new *epoch*, which both peers have flushed, voiding all that it promised before;
//! 2. only then asked both for their terms and logs;
//! 3. copied the best of the three logs, and adopted the highest term as already voted in.
//!
//! Joining the first two rounds loses records: between the answer of one peer and that of the
//! other, the first could still commit with an acknowledgement from the earlier epoch.
//!
//! If two of the three disks have lost something, the best log may lack committed records. The
//! node then waits until an operator accepts that, and the chain says so.

use qgate_chain::Topic;

use super::{Change, Consensus, State};
use crate::host::Host;
use crate::journal::{PeerEpoch, Vote};
use crate::names::{PEERS, PeerIndex, third};
use crate::report::{DeclareError, Phase};
use crate::status::{LogEnd, RecoveryReport, Role, Status};

#[derive(Clone, Copy)]
pub(super) enum Recovery {
    Joining,
    Asking {
        round: u64,
    },
    Copying {
        source: PeerIndex,
        source_term: u64,
        /// The highest term that a peer reported.
        term: u64,
        target: LogEnd,
    },
    Flushing,
}

impl Recovery {
    /// The peer to copy from, and its term.
    pub(super) fn source(self) -> Option<(PeerIndex, u64)> {
        match self {
            Self::Copying { source, source_term, .. } => Some((source, source_term)),
            _ => None,
        }
    }

    pub(super) fn role(self) -> Role {
        match self {
            Self::Joining => Role::Joining,
            Self::Asking { round } => Role::Asking { round },
            Self::Copying { .. } | Self::Flushing => Role::Copying,
        }
    }
}

impl Consensus {
    /// The peer that an operator declared lost, until it comes back.
    pub fn lost_peer(&self) -> Option<PeerIndex> {
        let epochs = self.storage.ballot().peer_epochs;
        PEERS.into_iter().find(|&peer| epochs[peer] == PeerEpoch::Revoked)
    }

    /// The nodes whose disks are empty or damaged, if that keeps the cell waiting for an operator.
    pub fn incomplete_disks<'a>(&self, host: &'a Host) -> Vec<&'a str> {
        let answers = self.witnesses().filter_map(|peer| Some((peer, self.known(peer)?)));
        let peers = answers.map(|(peer, it)| (self.peer_name(host, peer), it.is_whole, it.term));
        let ballot = self.storage.ballot();
        let own_term = ballot.term.max(self.log().end().term);
        let nodes: Vec<_> =
            peers.chain([(&*host.identity.name, ballot.is_whole, own_term)]).collect();
        let mut names = Vec::from_iter(nodes.iter().filter(|it| !it.1).map(|it| it.0));
        // Nothing commits before the first election, so a new cell has nothing to lose.
        let has_history = self.members.since > 0 || nodes.iter().any(|&(.., term)| term > 0);
        if names.len() < 2 || !has_history || self.accepts_loss {
            names.clear();
        }
        names.sort_unstable();
        names
    }

    /// Whether this node is going on after a loss that an operator accepted.
    pub fn accepts_loss(&self) -> bool {
        self.accepts_loss
    }

    /// Takes an operator's word that the cell is to go on without what two disks held.
    pub fn accept_loss(&mut self, host: &Host) -> Result<(), DeclareError> {
        let names = self.incomplete_disks(host).join(" and ");
        if names.is_empty() {
            return Err(DeclareError::NothingLost);
        }
        self.consent_to_loss(format!("accepted the loss of what the disks of {names} held"));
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
        match (self.storage.ballot().is_whole, survivor.is_whole) {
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
            self.consent_to_loss(format!("declared {node} lost, accepting the loss of records"));
        }
        self.set_peer_epoch(host, lost, PeerEpoch::Revoked);
        self.recheck_recovery(lost);
        Ok(())
    }

    pub(super) fn begin_recovery(&mut self, host: &mut Host, is_intact: bool) {
        self.state = State::Recovering(Recovery::Joining);
        self.upstream = None;
        let epoch = host.draw();
        self.storage.change_ballot(host, |ballot| {
            ballot.epoch = epoch;
            ballot.recovered_in = None;
            ballot.is_whole &= is_intact;
            // What this disk says of the peers' epochs may be old too.
            for held in ballot.peer_epochs.iter_mut().filter(|held| **held != PeerEpoch::Revoked) {
                *held = PeerEpoch::Unknown;
            }
        });
    }

    pub(super) fn advance_recovery(&mut self, host: &mut Host) {
        while let State::Recovering(step) = self.state
            && let Some(next) = self.next_step(host, step)
        {
            self.state = State::Recovering(next);
        }
        // A consent covers the loss that the operator was shown, and no later one.
        let is_whole = |peer| self.known(peer).is_some_and(|status| status.is_whole);
        self.accepts_loss &= !(self.phase() == Phase::Active && PEERS.into_iter().any(is_whole));
    }

    /// Starts the second round again if what a peer said in it may no longer hold.
    pub(super) fn recheck_recovery(&mut self, peer: PeerIndex) {
        if let State::Recovering(step) = &mut self.state
            && step.source().map_or(matches!(step, Recovery::Asking { .. }), |(of, _)| of == peer)
        {
            *step = Recovery::Joining;
        }
    }

    /// Accepts a peer's new epoch, answers its second round, and heeds what it says of ours.
    pub(super) fn heed_epochs(&mut self, host: &mut Host, peer: PeerIndex, status: &Status) {
        let ballot = self.storage.ballot();
        let (held, claimed) = (ballot.peer_epochs[peer], PeerEpoch::Is(status.epoch));
        let is_credible = held == claimed || status.role.is_active();
        let is_superseded = match status.your_epoch {
            PeerEpoch::Unknown => false,
            // A node that was declared lost has missed its peers' new epochs, and isn't believed.
            PeerEpoch::Is(ours) => {
                ours != ballot.epoch && held != PeerEpoch::Revoked && is_credible
            }
            PeerEpoch::Revoked => true,
        };
        if is_superseded && self.phase() == Phase::Active {
            self.begin_recovery(host, true);
        }
        let held = self.storage.ballot().peer_epochs[peer];
        // Until it has chosen a source, a recovering node has built nothing on what it holds.
        let is_open =
            matches!(self.state, State::Recovering(Recovery::Joining | Recovery::Asking { .. }));
        let is_unsettled = held == PeerEpoch::Unknown || is_open && held != PeerEpoch::Revoked;
        if held != claimed && (is_unsettled || status.role == Role::Joining) {
            self.set_peer_epoch(host, peer, claimed);
        }
        let (end, answers) = (self.log().end(), self.phase() != Phase::Halted);
        let report = &mut self.peers[peer].report;
        *report = match status.role {
            Role::Asking { round } if answers => report
                .filter(|report| report.round == round)
                .or(Some(RecoveryReport { round, end })),
            _ => None,
        };
    }

    /// The epoch that this node holds for a peer, once it's flushed.
    pub(super) fn flushed_epoch(&self, peer: PeerIndex) -> PeerEpoch {
        let held = self.storage.ballot().peer_epochs[peer];
        let is_flushed = self.storage.flushed_ballot().peer_epochs[peer] == held;
        if is_flushed { held } else { PeerEpoch::Unknown }
    }

    fn consent_to_loss(&mut self, text: String) {
        self.accepts_loss = true;
        // Whoever answers the next round has heard of the loss before the cell goes on.
        if let State::Recovering(step @ Recovery::Asking { .. }) = &mut self.state {
            *step = Recovery::Joining;
        }
        self.changes.push_back(Change::Note(Topic::LossAccepted, text));
    }

    pub(super) fn set_peer_epoch(&mut self, host: &mut Host, peer: PeerIndex, epoch: PeerEpoch) {
        self.storage.change_ballot(host, |ballot| ballot.peer_epochs[peer] = epoch);
        self.peers[peer].acked = 0;
        self.peers[peer].downstream = None;
        self.forget_upstream(peer);
    }

    fn next_step(&mut self, host: &mut Host, step: Recovery) -> Option<Recovery> {
        let ours = PeerEpoch::Is(self.storage.ballot().epoch);
        let has_joined = |peer| self.known(peer).is_some_and(|status| status.your_epoch == ours);
        match step {
            // Drawn at random, so that no answer to an earlier round can pass for this one's.
            Recovery::Joining if self.witnesses().all(has_joined) => {
                Some(Recovery::Asking { round: host.draw() })
            }
            Recovery::Joining => None,
            Recovery::Asking { .. } if !self.witnesses().all(has_joined) => Some(Recovery::Joining),
            Recovery::Asking { .. } if !self.incomplete_disks(host).is_empty() => None,
            Recovery::Asking { round } => self.choose_source(round),
            Recovery::Copying { term, target, .. } if self.log().end() >= target => {
                self.enter_term(
                    host,
                    term.max(self.term()).max(self.log().end().term),
                    Vote::Spent,
                );
                let boot = host.identity.boot;
                self.storage.change_ballot(host, |ballot| {
                    (ballot.recovered_in, ballot.is_whole) = (Some(boot), true);
                });
                Some(Recovery::Flushing)
            }
            Recovery::Copying { source, source_term, .. } => {
                let is_same = |status: &Status| status.term == source_term;
                let goes_on = has_joined(source) && self.known(source).is_some_and(is_same);
                (!goes_on).then_some(Recovery::Joining)
            }
            Recovery::Flushing => {
                self.finish_recovery(host);
                None
            }
        }
    }

    /// The peers that must answer: both, unless both survivors hold that the third is lost.
    fn witnesses(&self) -> impl Iterator<Item = PeerIndex> {
        PEERS.into_iter().filter(|&peer| {
            let agreed = self.known(third(peer)).is_some_and(|status| status.third_is_lost);
            !(agreed && self.flushed_epoch(peer) == PeerEpoch::Revoked)
        })
    }

    fn choose_source(&self, round: u64) -> Option<Recovery> {
        let mut answers = Vec::new();
        for peer in self.witnesses() {
            let status = self.known(peer)?;
            let report = status.report.filter(|report| report.round == round)?;
            // One that is still joining has yet to be accepted, which will settle who it is.
            if status.role != Role::Joining && self.is_disputed(peer, status) {
                return None;
            }
            answers.push((report.end, status.term, peer));
        }
        let term = answers.iter().map(|&(_, term, _)| term).max()?;
        let (target, source_term, source) = answers.into_iter().max()?;
        Some(Recovery::Copying { source, source_term, term, target })
    }

    /// Whether the third node knows this peer by another epoch. Then this may be a replaced machine
    /// that has woken, and a quorum with it would be a second one beside that of the other two.
    fn is_disputed(&self, peer: PeerIndex, status: &Status) -> bool {
        let theirs = self.known(third(peer)).and_then(|third| third.thirds_epoch);
        theirs.is_some_and(|epoch| epoch != status.epoch)
    }

    fn finish_recovery(&mut self, host: &mut Host) {
        let (flushed, epoch) = (self.storage.flushed_ballot(), self.storage.ballot().epoch);
        if (flushed.epoch, flushed.recovered_in) != (epoch, Some(host.identity.boot)) {
            return;
        }
        self.state = State::Follower;
        self.recovered_at = host.instant();
        let text = format!("recovered with {} records", self.log().len());
        self.changes.push_back(Change::Note(Topic::Recovered, text));
        // Statuses that came meanwhile weren't heeded as a member heeds them.
        for peer in PEERS {
            if let Some(status) = self.peers[peer].status {
                self.handle_status(host, peer, status);
            }
        }
    }
}
