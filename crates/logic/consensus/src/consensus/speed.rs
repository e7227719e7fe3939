//! The one rule for a node at which a commit takes too long, for its disk, its cores or its links.

use qgate_types::{Instant, PEERS, PeerIndex};

use super::Consensus;
use crate::host::Host;
use crate::link::{Link, Speed};
use crate::report::Slowness;
use crate::status::Cable;

impl Consensus {
    /// Why a commit would take too long if this node led, and needn't if another did. What all three
    /// nodes suffer alike counts against none.
    pub fn slowness(&self, host: &Host) -> Option<Slowness> {
        let has_better_peer = || self.present(host).any(|(_, it)| it.health.cable != Cable::Bad);
        if host.stalls.stand_out(host.instant(), self.both_links(host).map(|it| &it.stalls)) {
            Some(Slowness::Stalls)
        } else if self.speed(host) == Speed::LongSlow && has_better_peer() {
            Some(Slowness::Links)
        } else {
            host.disk.is_slow(host.instant()).then_some(Slowness::Disk)
        }
    }

    /// Whether its links may be slow, and it's too soon to say.
    pub fn doubts_links(&self, host: &Host) -> bool {
        self.speed(host) == Speed::Doubtful
    }

    /// The peers with which alone a commit would take too long.
    pub fn slow_links(&self, host: &Host) -> impl Iterator<Item = PeerIndex> {
        PEERS.into_iter().filter(move |&peer| host.link(self.peer_id(peer)).speed() >= Speed::Slow)
    }

    /// What its links say of its own cable.
    pub fn cable(&self, host: &Host) -> Cable {
        match self.speed(host) >= Speed::Slow {
            true => Cable::Bad,
            false => Cable::behind(self.both_links(host)),
        }
    }

    /// When this node sent the newest packet that a peer is known to have heard.
    pub fn last_heard_by_a_peer(&self, host: &Host) -> Option<Instant> {
        self.present(host).filter_map(|(peer, _)| host.link(self.peer_id(peer)).echo()).max()
    }

    /// That of the quicker link, since a commit needs only one peer.
    fn speed(&self, host: &Host) -> Speed {
        let [first, second] = self.both_links(host);
        first.speed().min(second.speed())
    }

    fn both_links<'a>(&self, host: &'a Host) -> [&'a Link; 2] {
        PEERS.map(|peer| host.link(self.peer_id(peer)))
    }
}
