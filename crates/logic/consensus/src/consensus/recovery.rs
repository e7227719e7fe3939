//! Coming back with a disk that may be old.
//!
//! An old disk looks valid from inside. So unless the boot memo vouches for it, a node neither
//! votes nor acknowledges until it has:
//!
//! 1. drawn a new *recovery id*, which both peers have flushed, voiding all that it promised before;
//! 2. only then asked both for their terms and logs;
//! 3. copied the best of the three logs, and adopted the highest term as already voted in.
//!
//! Joining the first two rounds loses records: between the answer of one peer and that of the
//! other, the first could still commit with an acknowledgement from the earlier recovery id.
//!
//! If two of the three disks are empty, damaged or copied, in any mix, the best log may lack
//! committed records. The node then waits until an operator [accepts that](super::loss).
//!
//! If both peers are full members, one of them has every committed record. The node's own log then
//! counts for nothing until its hashes have been compared with theirs, since it may be a chain that
//! the cell has abandoned.
//!
//! A copy can take long, and a new round needs both peers. So while the peer with the best log is
//! away, the node copies up to the same end from the other, if that one's log was a part of it.

use qgate_chain::Topic;
use qgate_types::{PEERS, PeerIndex, third};

use super::{Change, Consensus, State};
use crate::host::Host;
use crate::journal::{PeerRecoveryId, Vote};
use crate::report::Phase;
use crate::status::{LogEnd, RecoveryReport, Role, Status};

#[derive(Clone, Copy)]
pub(super) enum Recovery {
    Joining,
    Asking {
        round: u64,
        /// How many records this node knew to be committed before it asked.
        committed: u64,
    },
    Copying {
        source: PeerIndex,
        source_term: u64,
        /// The highest term that a peer reported.
        term: u64,
        target: LogEnd,
        /// Both peers answered as full members.
        is_authority: bool,
        spare: Spare,
    },
    Flushing,
}

/// Whether the peer with the lesser log can stand in for the source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spare {
    None,
    /// It can, for as long as it stays in this term and session.
    Ready(u64),
    /// It has become the source.
    InUse,
}

impl Recovery {
    /// The peer to copy from, and its term.
    pub(super) fn source(self) -> Option<(PeerIndex, u64)> {
        match self {
            Self::Copying { source, source_term, .. } => Some((source, source_term)),
            _ => None,
        }
    }

    /// The same copy from the other peer, if that is allowed.
    fn with_spare(mut self) -> Option<Self> {
        let Self::Copying { source, source_term, spare, .. } = &mut self else { return None };
        let Spare::Ready(term) = *spare else { return None };
        (*source, *source_term, *spare) = (third(*source), term, Spare::InUse);
        Some(self)
    }

    pub(super) fn role(self) -> Role {
        match self {
            Self::Joining => Role::Joining,
            Self::Asking { round, .. } => Role::Asking { round },
            Self::Copying { .. } | Self::Flushing => Role::Copying,
        }
    }
}

impl Consensus {
    pub(super) fn begin_recovery(&mut self, host: &mut Host, is_intact: bool) {
        self.state = State::Recovering(Recovery::Joining);
        (self.upstream, self.inheritance, self.emptied) = (None, None, None);
        // It may never have been the full member that it has answered as.
        let reports = self.peers.iter_mut().filter_map(|peer| peer.report.as_mut());
        reports.for_each(|report| report.is_active = false);
        let recovery_id = host.draw();
        // Peers tell a new cell by its term, and a disk may have lost its ballot or all its records.
        let term = self.log().end().term.max((!is_intact).into());
        self.storage.change_ballot(host, |ballot| {
            ballot.term = ballot.term.max(term);
            ballot.recovery_id = recovery_id;
            ballot.recovered_in = None;
            ballot.flags.is_whole &= is_intact;
            // What this disk says of the peers' recovery ids may be old too.
            for held in ballot.peer_recovery_ids.iter_mut().filter(|held| !held.is_void()) {
                *held = PeerRecoveryId::Unknown;
            }
        });
    }

    pub(super) fn advance_recovery(&mut self, host: &mut Host) {
        while let State::Recovering(step) = self.state
            && let Some(next) = self.next_step(host, step)
        {
            self.state = State::Recovering(next);
        }
    }

    /// Starts the second round again if what a peer said in it may no longer hold.
    pub(super) fn recheck_recovery(&mut self, peer: PeerIndex) {
        let State::Recovering(step) = &mut self.state else { return };
        match step {
            Recovery::Copying { source, spare, .. } if *source != peer => {
                *spare = if *spare == Spare::InUse { Spare::InUse } else { Spare::None };
            }
            Recovery::Asking { .. } | Recovery::Copying { .. } => {
                *step = step.with_spare().unwrap_or(Recovery::Joining);
            }
            Recovery::Joining | Recovery::Flushing => {}
        }
    }

    /// Accepts a peer's new recovery id, answers its second round, and heeds what it says of ours.
    pub(super) fn heed_recovery_ids(&mut self, host: &mut Host, peer: PeerIndex, status: &Status) {
        let ballot = self.storage.ballot();
        let (held, claimed) =
            (ballot.peer_recovery_ids[peer], PeerRecoveryId::Is(status.recovery_id));
        let is_credible = held == claimed || status.role.is_active();
        let is_superseded = match status.your_recovery_id {
            PeerRecoveryId::Unknown => false,
            // A node that was declared lost has missed its peers' new ids, and isn't believed.
            PeerRecoveryId::Is(ours) => {
                ours != ballot.recovery_id && !held.is_void() && is_credible
            }
            PeerRecoveryId::Revoked => true,
            PeerRecoveryId::Vacant => !self.has_joined(),
        };
        if is_superseded && self.phase() == Phase::Active {
            self.begin_recovery(host, true);
        }
        let held = self.storage.ballot().peer_recovery_ids[peer];
        // Until it has chosen a source, a recovering node has built nothing on what it holds.
        let is_open =
            matches!(self.state, State::Recovering(Recovery::Joining | Recovery::Asking { .. }));
        let is_unsettled = held == PeerRecoveryId::Unknown || is_open && !held.is_void();
        let has_filled = held == PeerRecoveryId::Vacant
            && status.for_recovery.is_some_and(|it| it.joined_in == Some(self.members.since));
        // A lost node that can't flush would hold up the very recovery that it was given up for.
        let is_joining = status.role == Role::Joining
            && !(held == PeerRecoveryId::Revoked && self.would_hold_up(host, peer));
        if held != claimed && (is_unsettled || has_filled || is_joining) {
            self.set_peer_recovery_id(host, peer, claimed);
            self.note_arrival(peer, status.recovery_id);
        }
        // A halted node answers as one with an empty disk, so that its peers can recover.
        let end = if self.phase() == Phase::Halted { LogEnd::default() } else { self.log().end() };
        let is_active = self.phase() == Phase::Active;
        let report = &mut self.peers[peer].report;
        *report = match status.role {
            Role::Asking { round } => report
                .filter(|report| report.round == round)
                .or(Some(RecoveryReport { round, end, is_active })),
            _ => None,
        };
    }

    /// The recovery id that this node holds for a peer, once it's flushed.
    pub(super) fn flushed_recovery_id(&self, peer: PeerIndex) -> PeerRecoveryId {
        let held = self.storage.ballot().peer_recovery_ids[peer];
        let is_flushed = self.storage.flushed_ballot().peer_recovery_ids[peer] == held;
        if is_flushed { held } else { PeerRecoveryId::Unknown }
    }

    pub(super) fn set_peer_recovery_id(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        recovery_id: PeerRecoveryId,
    ) {
        self.storage.change_ballot(host, |ballot| ballot.peer_recovery_ids[peer] = recovery_id);
        self.peers[peer].acked = 0;
        self.peers[peer].downstream = None;
        self.forget_upstream(peer);
    }

    fn next_step(&mut self, host: &mut Host, step: Recovery) -> Option<Recovery> {
        let ours = PeerRecoveryId::Is(self.storage.ballot().recovery_id);
        let has_joined =
            |peer| self.known(peer).is_some_and(|status| status.your_recovery_id == ours);
        match step {
            // Drawn at random, so that no answer to an earlier round can pass for this one's.
            Recovery::Joining if self.witnesses().all(has_joined) => {
                let round = host.draw();
                Some(Recovery::Asking { round, committed: self.log().commit_len() })
            }
            Recovery::Joining => None,
            Recovery::Asking { .. } if !self.witnesses().all(has_joined) => Some(Recovery::Joining),
            Recovery::Asking { .. } if !self.incomplete_disks(host).is_empty() => None,
            Recovery::Asking { round, committed } => match self.choose_source(round)? {
                // No hash can be compared beyond the end of a log, but the cell's chain is shorter.
                Recovery::Copying { source, target, is_authority, .. }
                    if target.len < committed && (is_authority || target > self.log().end()) =>
                {
                    self.halt(host, source, target.len);
                    None
                }
                copying => Some(copying),
            },
            Recovery::Copying { term, target, is_authority, .. }
                if self.log().end() >= target && (!is_authority || self.has_compared(target)) =>
            {
                self.enter_term(
                    host,
                    term.max(self.term()).max(self.log().end().term),
                    Vote::Spent,
                );
                self.identify_absent_peer(host);
                let boot = host.identity.boot;
                self.storage.change_ballot(host, |ballot| {
                    (ballot.recovered_in, ballot.flags.is_whole) = (Some(boot), true);
                    (ballot.flags.is_copy, ballot.flags.is_touched) = (false, false);
                });
                Some(Recovery::Flushing)
            }
            Recovery::Copying { source, source_term, spare, .. } => {
                let is_present = |peer| has_joined(peer) && self.is_alive(host, peer);
                let other = third(source);
                // The spare may never reach the target, so ask again as soon as that can succeed.
                // A peer that has forgotten this node's id takes it again only in a first round.
                let is_back = self.is_alive(host, other) && self.peers[other].status.is_some();
                let can_ask = is_back || self.witnesses().all(|peer| peer != other);
                if spare == Spare::InUse && can_ask {
                    return Some(Recovery::Joining);
                } else if is_present(other) && !is_present(source) && step.with_spare().is_some() {
                    return step.with_spare();
                }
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

    /// The peers that must answer: both, unless both survivors hold that the third is lost, or
    /// [the node that this one replaces](super::succession) has answered in its place.
    pub(super) fn witnesses(&self) -> impl Iterator<Item = PeerIndex> {
        let sole = self.sole_witness();
        PEERS.into_iter().filter(move |&peer| sole.is_none_or(|it| it == peer)).filter(|&peer| {
            let agreed = self.known(third(peer)).is_some_and(|status| status.third_is_lost);
            !(agreed && self.flushed_recovery_id(peer) == PeerRecoveryId::Revoked)
        })
    }

    fn choose_source(&self, round: u64) -> Option<Recovery> {
        let (mut answers, mut full_members) = (Vec::new(), 0);
        for peer in self.witnesses() {
            let status = self.known(peer)?;
            let report = status.for_recovery?.report.filter(|report| report.round == round)?;
            // One that is still joining has yet to be accepted, which will settle who it is.
            if status.role != Role::Joining && self.is_disputed(peer, status) {
                return None;
            }
            answers.push((report.end, status.term, peer));
            full_members += usize::from(report.is_active);
        }
        let term = answers.iter().map(|&(_, term, _)| term).max()?;
        let (target, source_term, source) = *answers.iter().max()?;
        let is_authority = full_members == PEERS.len() || self.sole_witness().is_some();
        // A log that ends in an earlier term could displace records that this node has promised.
        let spare = answers.iter().find(|it| it.2 != source && it.0.term == target.term);
        let spare = spare.filter(|_| is_authority).map_or(Spare::None, |it| Spare::Ready(it.1));
        Some(Recovery::Copying { source, source_term, term, target, is_authority, spare })
    }

    /// Whether a peer's hashes have shown that this log is the cell's, as far as `target`.
    fn has_compared(&self, target: LogEnd) -> bool {
        let matched = self.upstream.as_ref().and_then(|upstream| upstream.matched);
        matched.is_some_and(|matched| matched >= target.len.min(self.log().len()))
            || self.log().commit_len() > target.len
    }

    /// Whether the third node knows this peer by another id. Then this may be a replaced machine
    /// that has woken, and a quorum with it would be a second one beside that of the other two.
    fn is_disputed(&self, peer: PeerIndex, status: &Status) -> bool {
        let theirs = self.known(third(peer)).and_then(|third| third.thirds_recovery_id);
        theirs.is_some_and(|recovery_id| recovery_id != status.recovery_id)
    }

    fn finish_recovery(&mut self, host: &mut Host) {
        let (flushed, recovery_id) =
            (self.storage.flushed_ballot(), self.storage.ballot().recovery_id);
        if (flushed.recovery_id, flushed.recovered_in) != (recovery_id, Some(host.identity.boot)) {
            return;
        }
        (self.state, self.inheritance) = (State::Follower, None);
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
