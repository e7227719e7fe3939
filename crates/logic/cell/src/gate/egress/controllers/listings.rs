//! Which devices the peers' plant files give the cell.
//!
//! A node that was set up from an old bundle may list a device that has since gone to another
//! cell. Its peers would flush its writes all the same, and two chains would reach one device.

use qgate_consensus::PeerIndex;

use super::Controllers;
use crate::config::DeviceId;
use crate::wire::Listing;

#[derive(Default)]
pub(super) struct Listings {
    /// How new this node's files are. It's 0 if nothing says so.
    revision: u64,
    /// What each peer said last. That stays true while it's out of reach.
    peers: [Option<Listing>; 2],
}

impl Listings {
    /// Whether a peer with newer files lacks the device, and no peer is known to have it.
    pub(super) fn is_outvoted(&self, device: DeviceId) -> bool {
        let mut peers = self.peers.iter().flatten();
        peers.clone().any(|it| it.revision > self.revision)
            && peers.all(|it| !it.addresses.contains(&device.address))
    }
}

impl Controllers {
    pub(crate) fn set_revision(&mut self, revision: u64) {
        self.listings.revision = revision;
    }

    /// Whether the peers have given up this controller's device, and so its addresses too.
    pub(in crate::gate) fn is_outvoted(&self, slot: usize) -> bool {
        self.listings.is_outvoted(self.slots[slot].config.id)
    }

    /// Whether that is so of the whole cell.
    pub(in crate::gate) fn are_outvoted(&self) -> bool {
        let mut listed = self.slots().filter(|&slot| self.slots[slot].place.is_some());
        self.has_listed() && listed.all(|slot| self.is_outvoted(slot))
    }

    pub(crate) fn has_listed(&self) -> bool {
        self.slots.iter().any(|it| it.place.is_some())
    }

    /// What the peers must know before they help this node to commit.
    pub(crate) fn listing(&self) -> Option<Listing> {
        let revision = Some(self.listings.revision).filter(|&revision| revision > 0)?;
        let listed = self.slots.iter().filter(|it| it.place.is_some());
        Some(Listing { revision, addresses: listed.map(|it| it.config.id.address).collect() })
    }

    pub(crate) fn handle_listing(&mut self, peer: PeerIndex, listing: Listing) {
        self.listings.peers[peer] = Some(listing);
    }
}
