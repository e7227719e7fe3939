//! Finds the nodes that would poll the wrong device, because a revision can't reach them.

use std::collections::{BTreeSet, HashMap};
use std::io::ErrorKind;
use std::net::IpAddr;

use qgate_admin::ClientError;
use qgate_config::revision::Shelf;
use qgate_config::{Address, Controller, Plant, Port};

use super::lineage::Outlook;

/// A port, at a floating address or else at the node's own.
type Door = (Option<IpAddr>, Port);

impl Outlook {
    /// Each node that can't be asked, with a controller whose port the draft gives to another device
    /// there. Such a node is taken to run what the others of that cell do.
    pub(super) fn misled_nodes(&self, shelf: &Shelf) -> Vec<(String, String)> {
        let mut misled = Vec::new();
        if self.standings.values().all(Result::is_ok) {
            return misled;
        }
        for runs in BTreeSet::from_iter(self.standings.values().flatten().map(|it| it.revision)) {
            let signed = |id| shelf.get(id).ok()??.plant().ok();
            let Some(old) = runs.map_or_else(|| self.unsigned_plant(), signed) else { continue };
            let runs_it = |node: &String| matches!(self.standings.get(node), Some(Ok(it)) if it.revision == runs);
            // A stopped node that has a revision polls nothing until it hears a peer.
            let may_poll = |node: &&String| match self.standings.get(*node) {
                Some(Err(ClientError::Unreachable(cause))) if runs.is_some() => {
                    cause.kind() != ErrorKind::ConnectionRefused
                }
                standing => standing.is_some_and(Result::is_err),
            };
            for cell in old.cells.iter().filter(|it| it.nodes.iter().any(runs_it)) {
                for node in cell.nodes.iter().filter(may_poll) {
                    let new = devices(&self.draft.plant, node);
                    let loses_a_door = |it: &&Controller| {
                        let device = it.address.canonical();
                        doors(&old, node, it).any(|it| new.get(&it).is_some_and(|it| *it != device))
                    };
                    let name = |it: &Controller| format!("{}/{}", cell.name, it.name);
                    let controller = cell.controllers.iter().find(loses_a_door).map(name);
                    misled.extend(controller.map(|it| (node.clone(), it)));
                }
            }
        }
        misled
    }
}

fn devices(plant: &Plant, node: &str) -> HashMap<Door, Address> {
    let controllers = plant.cells_of(node).flat_map(|cell| &cell.controllers);
    controllers
        .flat_map(|it| doors(plant, node, it).map(|door| (door, it.address.canonical())))
        .collect()
}

fn doors(plant: &Plant, node: &str, controller: &Controller) -> impl Iterator<Item = Door> {
    plant.node(node).into_iter().flat_map(|node| controller.entrances(node)).flat_map(|entrance| {
        let floating = entrance.is_floating.then_some(entrance.address.ip());
        entrance.ports().map(move |port| (floating, port))
    })
}
