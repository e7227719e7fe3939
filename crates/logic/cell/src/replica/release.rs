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
    /// It is about to be, and takes no more requests.
    Closing,
    /// It has none left, and starts none for a peer, whose answer it would not wait for.
    Closed,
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
            Self::None | Self::Closing | Self::Closed => None,
            Self::Heard(since) | Self::Adopted(since, _) | Self::Applied(since) => Some(since),
        }
    }
}

impl Replica {
    /// The cell's id and when its release began, if it has only heard of that.
    pub(crate) fn release_heard(&self) -> Option<(CellId, WallTime)> {
        if let Release::Heard(since) = self.release { Some((self.key.id, since)) } else { None }
    }

    /// Forwards no more requests until [`Self::set_released`], and says whether it has none in hand.
    /// The cell goes on replicating, so what is only to be logged needs no wait.
    pub(crate) fn close(&mut self, host: &Host) -> bool {
        if matches!(self.release, Release::None | Release::Closing) {
            let is_busy = self.gate.can_still_answer(self.status(host).writable);
            self.release = if is_busy { Release::Closing } else { Release::Closed };
        }
        self.release != Release::Closing
    }

    /// Whether any of the three nodes is released, if both peers are there to say.
    pub(crate) fn is_released_anywhere(&self, host: &Host) -> Option<bool> {
        let mut peers = self.consensus.present(host).map(|(_, it)| it.health.released_since);
        (peers.clone().count() == PEERS.len())
            .then(|| self.release != Release::None || peers.any(|since| since.is_some()))
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.release == Release::Closed
    }

    /// Whether it starts no more requests that come in this floating `epoch`, or at the node's own
    /// address. A node that is leaving or closing the cell must get rid of those that it has.
    pub(crate) fn is_ending(&self, epoch: Option<u64>) -> bool {
        // A floating address is served until its connections have been handed over.
        self.consensus.is_leaving() && epoch.is_none()
            || matches!(self.release, Release::Closing | Release::Closed)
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

    /// Forgets a release that it has heard of and that has ended, unless it knew of that end
    /// when it heard. Says whether it did.
    pub(crate) fn dismiss_release(&mut self, host: &mut Host) -> bool {
        let Release::Heard(since) = self.release else { return false };
        let is_over = self.summed_up_end() < Some(since);
        if is_over {
            host.keep(self.key.id, key(since), None);
            (self.release, self.dismissed_release) = (Release::None, Some(since));
        }
        is_over
    }

    /// When this node's chain last says that a release ended.
    pub(super) fn release_ended_at(&self) -> Option<WallTime> {
        self.summed_up_end().max(self.dismissed_release)
    }

    fn summed_up_end(&self) -> Option<WallTime> {
        self.consensus.log().applied().releases().and_then(Releases::ended_at)
    }

    /// When a release began that this node's chain shows no end of.
    pub(super) fn release_noted_since(&self) -> Option<WallTime> {
        self.consensus.log().applied().releases().and_then(Releases::open_since)
    }

    /// One peer's word is enough, unless a chain shows that it has only missed the release's end.
    pub(super) fn hear_of_release(&mut self, host: &mut Host) {
        if let Release::Adopted(since, until) = self.release
            && host.instant() > until
        {
            self.release = Release::Applied(since);
        }
        // A peer that has yet to be heard may know that the release has ended. But a node that joins
        // without that peer has no later chance.
        let is_informed = || self.has_heard_peers() || self.consensus.sole_witness().is_some();
        if let Some(since) = self.reported_release(host).filter(|_| is_informed()) {
            self.release = Release::Heard(since);
            host.keep(self.key.id, key(since), Some(&[]));
        }
    }

    /// Whether this node must keep away from the controllers on its peers' word.
    pub(super) fn may_be_released(&self, host: &Host) -> bool {
        matches!(self.release, Release::Heard(_)) || self.reported_release(host).is_some()
    }

    /// A release that this node lacks as it recovers, by the peers that it has heard so far.
    fn reported_release(&self, host: &Host) -> Option<WallTime> {
        if self.release != Release::None || self.consensus.phase() != Phase::Recovering {
            return None;
        }
        let healths = || self.peers_healths().flatten();
        let ends = healths().map(|health| health.release_ended_at);
        let ended_at = ends.fold(self.release_ended_at(), Option::max);
        // Once two disks are lost, the chain may be all that is left of the order.
        let is_loss =
            self.consensus.accepts_loss() || !self.consensus.incomplete_disks(host).is_empty();
        let noted = healths().filter_map(|health| health.release_noted_since);
        let noted = noted.chain(self.release_noted_since()).filter(|_| is_loss);
        let since = healths().filter_map(|health| health.released_since).chain(noted).max();
        // An end that both peers have missed has not taken effect.
        let is_everywhere = healths().all(|health| health.released_since.is_some());
        since.filter(|_| since > ended_at || is_everywhere && self.has_heard_peers())
    }

    /// The leader may have missed a release that this node has lost with its disk, or just heard of.
    pub(super) fn may_relay(&self) -> bool {
        let has_forgotten =
            self.consensus.phase() == Phase::Recovering && !self.consensus.is_whole();
        match self.release {
            Release::None | Release::Closing | Release::Closed => {
                !has_forgotten || self.has_heard_peers()
            }
            Release::Heard(_) | Release::Adopted(..) => false,
            // It still relays the notes on its release.
            Release::Applied(_) => true,
        }
    }

    fn has_heard_peers(&self) -> bool {
        self.peers_healths().all(|health| health.is_some())
    }

    /// What each peer that isn't lost says of itself, if it has been heard.
    fn peers_healths(&self) -> impl Iterator<Item = Option<Health>> {
        let peers = PEERS.into_iter().filter(|&peer| self.consensus.lost_peer() != Some(peer));
        peers.map(|peer| self.consensus.known(peer).map(|status| status.health))
    }
}

fn key(since: WallTime) -> KeptKey {
    (HEARD_RELEASE, since.0.cast_unsigned(), 0)
}
