//! The part of the plant file that concerns one node's addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use qgate_config::{Address, Cell, Plant};
use qgate_types::CellId;

use crate::openings::Openings;

/// What an address is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Stations reach a controller at it.
    Floating,
    /// The same, and the controller has it too, on a network of its own.
    Retrofit,
    /// One of those two, but the controller's name has yet to resolve.
    Unresolved,
    /// A cell's leader reaches these controllers from it.
    Source { controllers: Vec<IpAddr> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Plan {
    pub(crate) addresses: Vec<(IpAddr, Purpose)>,
    pub(crate) openings: Openings,
    /// Other nodes' hosts. Stations reach those too, so the way there is the stations' interface.
    pub(crate) peers: Vec<IpAddr>,
    /// The controllers on other machines, to which this one must forward nothing.
    pub(crate) controllers: Vec<IpAddr>,
    /// Some controller's name has yet to resolve, so that list may lack its address.
    pub(crate) lacks_a_controller: bool,
}

impl Plan {
    /// The plan as far as its names are known now. The cells' chains have the source addresses `in_use`.
    pub(crate) fn of(plant: &Plant, node: &str, in_use: &BTreeMap<CellId, IpAddr>) -> Self {
        let ip = |address: &Address| Some(qgate_names::known(address).ok()?.ip().to_canonical());
        let (mut plan, listed) = (Self::default(), listed_addresses(plant));
        for cell in plant.cells_of(node) {
            for controller in &cell.controllers {
                let device = ip(&controller.address);
                plan.lacks_a_controller |= device.is_none();
                plan.controllers.extend(device.filter(|&it| !qgate_netlink::stays_on_loopback(it)));
                let Some(floating) = controller.floating_address else { continue };
                let floating = floating.to_canonical();
                let purpose = match device {
                    Some(device) if device == floating => Purpose::Retrofit,
                    Some(_) => Purpose::Floating,
                    None => Purpose::Unresolved,
                };
                plan.addresses.push((floating, purpose));
            }
            // This comes after the routes that a retrofit adds.
            if let Some(source) = cell.source_address {
                let controllers =
                    cell.controllers.iter().filter_map(|it| ip(&it.address)).collect();
                let purpose = Purpose::Source { controllers };
                let former = in_use.get(&CellId::of(&cell.name)).filter(|it| !listed.contains(it));
                plan.addresses.extend(former.map(|&address| (address, purpose.clone())));
                plan.addresses.push((source.to_canonical(), purpose));
            }
        }
        if !plan.addresses.is_empty() {
            plan.openings = Openings::of(plant, node);
            let peers = plant.peers_of(node);
            plan.peers.extend(peers.filter_map(|peer| ip(&peer.address(peer.peer_port))));
        }
        plan
    }
}

/// Every source and floating address in `plant`.
pub(crate) fn listed_addresses(plant: &Plant) -> BTreeSet<IpAddr> {
    plant.cells.iter().flat_map(addresses_of).collect()
}

pub(crate) fn addresses_of(cell: &Cell) -> impl Iterator<Item = IpAddr> {
    let floating = cell.controllers.iter().filter_map(|it| it.floating_address);
    floating.chain(cell.source_address).map(|address| address.to_canonical())
}
