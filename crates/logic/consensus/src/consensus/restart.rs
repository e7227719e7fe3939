//! Two nodes that go on by themselves after a power cut, in a plant that has asked for it.
//!
//! Any two disks hold all that is committed, unless one has been set back, which only the third
//! node could prove. So each full member leaves a *trail*: it counts a *pulse* on its disk every
//! second, and notes there the last that each peer has flushed. Two nodes that have waited long
//! enough declare the third lost, as an operator would, if
//!
//! 1. each disk has the pulse that the other remembers of it,
//! 2. neither ran on for long after that pulse, and
//! 3. both are whole, and nobody has touched their files.
//!
//! A snapshot of a whole disk passes if it shows that disk as it was when the two lost touch. The
//! chain therefore notes [a possible loss](super::loss).

use std::time::Duration;

use qgate_types::{Instant, PEERS, PeerIndex, third};
use serde::{Deserialize, Serialize};

use super::Consensus;
use crate::host::Host;
use crate::journal::{KeptKey, PeerRecoveryId};
use crate::report::{Doubt, Phase, RestartWait};
use crate::status::{DiskState, Evidence, Fitness, Pulse, Role, Status};

/// The key under which a cell keeps its trail.
pub const TRAIL_KEY: KeptKey = (u8::MAX - 1, 0, 0);

const PULSE_GAP: Duration = Duration::from_secs(1);
/// How many pulses a node may outlast its peer's memory of it. A pulse takes up to two to reach
/// that peer's disk, and machines that lose power together don't stop at the same moment.
const PULSES_APART_MAX: u32 = 10;

#[derive(Default)]
pub(super) struct Restart {
    trail: Option<Trail>,
    next_pulse_at: Instant,
    /// The oldest pulse that awaits its flush, with the number of its batch.
    flushing: Option<(u64, Pulse)>,
    /// The newest that is known to be on disk, and so the one that peers may remember.
    flushed: Option<Pulse>,
    /// The peer with which this node has been waiting for the third, and since when.
    waiting: Option<(PeerIndex, Instant)>,
    /// That peer, once the time is up and neither disk is in doubt.
    ready_with: Option<PeerIndex>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Trail {
    own: Pulse,
    /// The count of the last pulse at which this node had a quorum.
    in_quorum: u32,
    heard: [Option<Pulse>; 2],
}

impl Restart {
    pub(super) fn recall(kept: &[(KeptKey, Box<[u8]>)]) -> Self {
        let kept = kept.iter().find(|(key, _)| *key == TRAIL_KEY);
        let trail: Option<Trail> = kept.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok());
        Self { trail, flushed: trail.map(|trail| trail.own), ..Self::default() }
    }
}

impl Consensus {
    /// What keeps this node and one peer from going on by themselves, if they wait for the third.
    pub fn restart_wait(&self, host: &Host) -> Option<RestartWait> {
        let ((peer, since), after) = self.restart.waiting.zip(host.restart_with_two_after)?;
        let left = (since + after).since(host.instant());
        let seconds_left = left.as_millis().div_ceil(1_000) as u64;
        Some(self.doubt(host, peer).unwrap_or(RestartWait::Time { seconds_left }))
    }

    pub(super) fn advance_restart(&mut self, host: &mut Host) {
        let Some(after) = host.restart_with_two_after else {
            // A trail that had stopped would later pass for one that a power cut had ended.
            if std::mem::take(&mut self.restart).trail.is_some() {
                host.keep(self.cell.id, TRAIL_KEY, None);
            }
            return;
        };
        let flushed = self.restart.flushing.take_if(|(batch, _)| *batch <= host.disk.flushed());
        self.restart.flushed = flushed.map(|(_, pulse)| pulse).or(self.restart.flushed);
        if self.phase() == Phase::Active {
            self.extend_trail(host);
        }
        self.wait_for_third(host, after);
    }

    /// What this node's disk shows to `peer`, if it has a trail.
    pub(super) fn evidence_for(&self, peer: PeerIndex) -> Option<Evidence> {
        let (trail, pulse) = self.restart.trail.zip(self.restart.flushed)?;
        // The disk of a full member is known to be current, so the time that it spent alone is harmless.
        let end = if self.phase() == Phase::Active { trail.in_quorum } else { trail.own.count };
        Some(Evidence {
            pulse,
            end,
            yours: trail.heard[peer],
            is_touched: self.storage.ballot().flags.is_touched,
            has_waited: self.restart.ready_with == Some(peer),
        })
    }

    fn extend_trail(&mut self, host: &mut Host) {
        let old = self.restart.trail.unwrap_or_default();
        let mut trail = old;
        for peer in PEERS {
            let pulse = self.member(peer).and_then(|status| {
                status.evidence.map(|it| it.pulse).filter(|it| it.life == status.recovery_id as u32)
            });
            trail.heard[peer] = pulse.or(trail.heard[peer]);
        }
        trail.own.life = self.storage.ballot().recovery_id as u32;
        let lives = |it: Trail| (it.own.life, it.heard.map(|pulse| Some(pulse?.life)));
        // The power often fails again just after it has come back.
        if host.has_come(self.restart.next_pulse_at) || lives(trail) != lives(old) {
            trail.own.count += 1;
            if self.present(host).next().is_some() {
                trail.in_quorum = trail.own.count;
            }
            let bytes = postcard::to_extend(&trail, Vec::new()).expect("a vector takes anything");
            host.keep(self.cell.id, TRAIL_KEY, Some(&bytes));
            self.restart.flushing.get_or_insert((host.disk.next_flush(), trail.own));
            // All of a node's cells share one flush.
            let at = (host.instant().0 + 1).next_multiple_of(PULSE_GAP.as_nanos() as u64);
            self.restart.next_pulse_at = Instant(at);
            host.advance_at(Instant(at));
        }
        self.restart.trail = Some(trail);
    }

    fn wait_for_third(&mut self, host: &mut Host, after: Duration) {
        let peer = PEERS.into_iter().find(|&peer| self.is_stranded_with(host, peer));
        let earlier = self.restart.waiting.filter(|(with, _)| Some(*with) == peer);
        self.restart.waiting = earlier.or(peer.map(|peer| (peer, host.instant())));
        let ready = self.restart.waiting.filter(|&(peer, since)| {
            host.has_come(since + after) && self.doubt(host, peer).is_none()
        });
        self.restart.ready_with = ready.map(|(peer, _)| peer);
        // One word alone would have the chain note a loss, and not let the cell go on.
        let agrees = |status: &Status| status.evidence.is_some_and(|it| it.has_waited);
        if let Some(peer) = self.restart.ready_with
            && self.known(peer).is_some_and(agrees)
            && self.storage.ballot().peer_recovery_ids[third(peer)] != PeerRecoveryId::Revoked
        {
            let (lost, seconds) = (self.peer_name(host, third(peer)), after.as_secs());
            let text = format!(
                "declared {lost} lost after restart_with_two_after_s = {seconds}, accepting the \
                 loss of records"
            );
            self.consent_to_loss(host, text);
            self.revoke(host, third(peer));
        }
    }

    /// Whether this node or `peer` can't recover, because the third is silent or can't flush.
    fn is_stranded_with(&self, host: &Host, peer: PeerIndex) -> bool {
        let needs_both = |role| matches!(role, Role::Joining | Role::Asking { .. });
        self.is_alive(host, peer)
            && (!host.link(self.peer_id(third(peer))).liveness.hears()
                || self.has_stalled(third(peer)))
            && self.witnesses().any(|witness| witness != peer)
            && self.known(peer).is_some_and(|status| {
                [status.role, self.role_for(peer)].into_iter().any(needs_both)
            })
    }

    /// Whether the disk of `lost` has stalled while one of the other two is still recovering.
    pub(super) fn would_hold_up(&self, host: &Host, lost: PeerIndex) -> bool {
        let (peer, recovers) = (third(lost), |it: Role| !it.is_active() && it != Role::Halted);
        self.has_stalled(lost)
            && self.is_alive(host, peer)
            && self.known(peer).is_some_and(|it| recovers(it.role) || recovers(self.role_for(peer)))
    }

    /// Whether `peer` says that its disk has stalled.
    fn has_stalled(&self, peer: PeerIndex) -> bool {
        self.peers[peer].status.is_some_and(|it| it.health.fitness == Fitness::SlowDisk)
    }

    /// The plainest reason to doubt this node's disk or that of `peer`.
    fn doubt(&self, host: &Host, peer: PeerIndex) -> Option<RestartWait> {
        let status = self.known(peer);
        let ours = (self.disk_state(), self.evidence_for(peer));
        let theirs = status.map_or((DiskState::Whole, None), |it| (it.disk, it.evidence));
        let doubts = [
            (doubt_of(ours, theirs.1), &*host.identity.name),
            (doubt_of(theirs, ours.1), self.peer_name(host, peer)),
        ];
        let (doubt, node) = doubts.into_iter().filter_map(|(it, node)| Some((it?, node))).min()?;
        Some(RestartWait::Evidence { node: node.to_owned(), doubt })
    }
}

fn doubt_of((disk, own): (DiskState, Option<Evidence>), other: Option<Evidence>) -> Option<Doubt> {
    match (disk, own) {
        (DiskState::Partial, _) => Some(Doubt::Incomplete),
        (DiskState::Copy, _) | (_, Some(Evidence { is_touched: true, .. })) => Some(Doubt::Touched),
        (_, None) => Some(Doubt::NoTrail),
        (_, Some(Evidence { pulse, end, .. })) => {
            match other?.yours.filter(|heard| heard.life == pulse.life) {
                None => Some(Doubt::Unmet),
                Some(heard) if pulse.count < heard.count => Some(Doubt::SetBack),
                Some(heard) => {
                    (end.saturating_sub(heard.count) > PULSES_APART_MAX).then_some(Doubt::RanOn)
                }
            }
        }
    }
}

#[test]
fn trails_keep_their_bytes() {
    qgate_examples::freeze_postcard!("trail", Trail);
}
