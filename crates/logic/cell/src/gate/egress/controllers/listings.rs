//! Which devices and addresses the peers' plant files give the cell.
//!
//! A node that was set up from an old bundle may list a device that has since gone to another
//! cell. Its peers would flush its writes all the same, and two chains would reach one device.
//! Two cells would likewise contend for an address that has gone to another.

use std::net::IpAddr;

use qgate_consensus::PeerIndex;
use qgate_types::AddressConfig;

use super::Controllers;
use crate::RevisionRef;
use crate::config::{ControllerConfig, DeviceId};
use crate::wire::Listing;

#[derive(Default)]
pub(super) struct Listings {
    /// How new this node's files are. It's 0 if nothing says so.
    revision: u64,
    /// The floating and source addresses that those files give the cell.
    addresses: Vec<DeviceId>,
    /// What each peer said last. That stays true while it's out of reach.
    peers: [Option<Listing>; 2],
}

impl Listings {
    /// Whether a peer with newer files lacks the device, and no peer is known to have it.
    pub(super) fn is_outvoted(&self, device: DeviceId) -> bool {
        self.has_newer_peer()
            && self.peers.iter().flatten().all(|it| !it.addresses.contains(&device.address))
    }

    fn has_newer_peer(&self) -> bool {
        self.peers.iter().flatten().any(|it| it.revision > self.revision)
    }
}

impl Controllers {
    pub(crate) fn set_revision(&mut self, revision: u64) {
        self.listings.revision = revision;
    }

    /// Adds the cell's addresses to the listing. If that changes it, this gives the revision under
    /// which to tell the peers again.
    pub(crate) fn list_addresses(&mut self, config: &AddressConfig) -> Option<u64> {
        let floating = config.floating.iter().map(|&(address, _)| address);
        let addresses = floating.chain(config.source).map(id_of).collect();
        let former = std::mem::replace(&mut self.listings.addresses, addresses);
        (former != self.listings.addresses).then_some(self.listings.revision)
    }

    /// Whether the peers have given up this floating or source address.
    pub(in crate::gate) fn is_address_outvoted(&self, address: IpAddr) -> bool {
        // The hash is seldom needed.
        self.listings.has_newer_peer() && self.listings.is_outvoted(id_of(address))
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

    /// Those that this node's files give the cell.
    pub(crate) fn listed(&self) -> impl Iterator<Item = &ControllerConfig> {
        self.slots.iter().filter(|it| it.place.is_some()).map(|it| &it.config)
    }

    pub(crate) fn has_listed(&self) -> bool {
        self.slots.iter().any(|it| it.place.is_some())
    }

    /// What the peers must know before they help this node to commit.
    pub(crate) fn listing(&self, runs: Option<RevisionRef>) -> Option<Listing> {
        let revision = Some(self.listings.revision).filter(|&revision| revision > 0)?;
        let ids = self.listed().map(|it| &it.id).chain(&self.listings.addresses);
        Some(Listing { revision, addresses: ids.map(|it| it.address).collect(), runs })
    }

    pub(crate) fn handle_listing(&mut self, peer: PeerIndex, listing: Listing) {
        self.listings.peers[peer] = Some(listing);
    }
}

/// Such an address is listed among the devices, under a name that none of them can have.
fn id_of(address: IpAddr) -> DeviceId {
    DeviceId::new(&format!("(address) {address}"), 0)
}
