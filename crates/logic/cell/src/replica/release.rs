//! A release lives in each node's folder, so a node whose disk may be old or empty asks its peers.

use qgate_chain::{Releases, WallTime};
use qgate_consensus::{CellId, Health, Instant, KeptKey, PEERS, Phase};

use super::Replica;
use crate::host::Host;

/// Keeps a release that has only been heard of, since the next process may not recover. The key
/// holds when it began.
const HEARD_RELEASE: u8 = u8::MAX;

/// Whether an operator has taken the cell out of its stations' way, and since when.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Release {
    None,
    /// The peers say so, and this node has yet to act on it.
    Heard(WallTime),
    /// It has, and the writes that it took meanwhile have all run out by the given moment.
    Adopted(WallTime, Instant),
    Applied(WallTime),
}

impl Release {
    /// Takes a release that an earlier process had heard of out of what it `kept`.
    pub(super) fn recall(kept: &mut Vec<(KeptKey, Box<[u8]>)>) -> Self {
        let heard = kept.extract_if(.., |((kind, ..), _)| *kind == HEARD_RELEASE).last();
        heard.map_or(Self::None, |((_, since, _), _)| Self::Heard(WallTime(since.cast_signed())))
    }

    pub(super) fn since(self) -> Option<WallTime> {
        match self {
            Self::None => None,
            Self::Heard(since) | Self::Adopted(since, _) | Self::Applied(since) => Some(since),
        }
    }
}

impl Replica {
    /// The cell's id and when its release began, if it has only heard of that.
    pub(crate) fn release_heard(&self) -> Option<(CellId, WallTime)> {
        if let Release::Heard(since) = self.release { Some((self.key.id, since)) } else { None }
    }

    /// Takes this node's own word on when it released the cell, if it has.
    pub(crate) fn set_released(&mut self, host: &mut Host, since: Option<WallTime>) {
        self.release = match (since, self.release) {
            (Some(since), Release::Heard(heard)) => {
                host.keep(self.key.id, key(heard), None);
                Release::Adopted(since, host.instant() + self.gate.controllers().deadline_max(host))
            }
            (Some(_), adopted @ Release::Adopted(..)) => adopted,
            (Some(since), _) => Release::Applied(since),
            (None, heard @ Release::Heard(_)) => heard,
            (None, _) => Release::None,
        };
    }

    /// When this node's chain last says that a release ended.
    pub(super) fn release_ended_at(&self) -> Option<WallTime> {
        self.consensus.log().applied().releases().and_then(Releases::ended_at)
    }

    /// One peer's word is enough, unless a chain shows that it has only missed the release's end.
    pub(super) fn hear_of_release(&mut self, host: &mut Host) {
        if let Release::Adopted(since, until) = self.release
            && host.instant() > until
        {
            self.release = Release::Applied(since);
        }
        if self.release != Release::None || self.consensus.phase() != Phase::Recovering {
            return;
        }
        let Some(healths) = self.peers_healths() else { return };
        let ends = healths.iter().map(|health| health.release_ended_at);
        let ended_at = ends.fold(self.release_ended_at(), Option::max);
        let starts = || healths.iter().map(|health| health.released_since);
        // An end that both peers have missed has not taken effect.
        let stands = |&since: &WallTime| Some(since) > ended_at || starts().all(|it| it.is_some());
        if let Some(since) = starts().flatten().max().filter(stands) {
            self.release = Release::Heard(since);
            host.keep(self.key.id, key(since), Some(&[]));
        }
    }

    /// The leader may have missed a release that this node has lost with its disk, or just heard of.
    pub(super) fn may_relay(&self) -> bool {
        let has_forgotten =
            self.consensus.phase() == Phase::Recovering && !self.consensus.is_whole();
        match self.release {
            Release::None => !has_forgotten || self.peers_healths().is_some(),
            Release::Heard(_) | Release::Adopted(..) => false,
            // It still relays the notes on its release.
            Release::Applied(_) => true,
        }
    }

    /// What each peer that isn't lost says of itself, once all have.
    fn peers_healths(&self) -> Option<Vec<Health>> {
        let peers = PEERS.into_iter().filter(|&peer| self.consensus.lost_peer() != Some(peer));
        peers.map(|peer| self.consensus.known(peer).map(|status| status.health)).collect()
    }
}

fn key(since: WallTime) -> KeptKey {
    (HEARD_RELEASE, since.0.cast_unsigned(), 0)
}
