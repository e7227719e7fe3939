//! Controllers whose address the gate is to take over, and which their stations may still reach.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;

use qgate_admin::Overview;
use qgate_config::{Cell, Controller, Plant};
use qgate_netlink::{LOOPBACK_INDEX, Netlink};

/// The addresses that nodes are known to hold, each with its holder.
#[derive(Default)]
pub(crate) struct Held(BTreeMap<IpAddr, String>);

impl Held {
    pub(crate) fn of(overview: &Overview) -> Self {
        let addresses = overview.cells.iter().flat_map(|cell| &cell.addresses);
        Self(addresses.filter_map(|it| Some((it.address, it.holder.clone()?))).collect())
    }

    pub(crate) fn holder(&self, address: IpAddr) -> Option<&str> {
        self.0.get(&address.to_canonical()).map(String::as_str)
    }

    /// Whether the controller may still be on the stations' network.
    pub(crate) fn awaits(&self, controller: &Controller) -> bool {
        let is_held = |address: IpAddr| self.holder(address).is_some();
        controller.is_retrofit() && !controller.floating_address.is_some_and(is_held)
    }
}

/// The interface that leads to the cell's nodes, and so to the stations' network. On a node, the
/// route to a retrofitted controller leads to the isolated one instead.
pub(crate) fn towards_stations(plant: &Plant, cell: &Cell) -> Option<NonZeroU32> {
    let netlink = Netlink::open().ok()?;
    let nodes = plant.nodes.iter().filter(|node| cell.has_node(&node.name));
    let hosts = nodes.filter_map(|node| node.address(node.peer_port).resolve().ok());
    let mut hops = hosts.filter_map(|host| netlink.next_hop(host.ip(), 0));
    NonZeroU32::new(hops.find(|hop| hop.interface != LOOPBACK_INDEX)?.interface)
}
