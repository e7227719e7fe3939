//! Who holds each of a cell's addresses.

use std::net::IpAddr;

use serde::Serialize;

use super::views::Views;

/// A cell's source address, or one of its floating addresses.
#[derive(Clone, Debug, Serialize)]
pub struct AddressOverview {
    /// The address.
    pub address: IpAddr,
    /// Its controller, or none for the source address.
    pub controller: Option<String>,
    /// The node that holds it.
    pub holder: Option<String>,
}

impl Views<'_> {
    pub(super) fn addresses(&self) -> impl Iterator<Item = AddressOverview> {
        let controllers = self.cell.controllers.iter();
        let floating =
            controllers.filter_map(|it| Some((it.floating_address?, Some(it.name.clone()))));
        let source = self.cell.source_address.map(|address| (address, None));
        source.into_iter().chain(floating).map(|(address, controller)| {
            let address = address.to_canonical();
            let holders = self.by_node.iter().filter(|(_, view)| {
                // One that has lost the cell's quorum can do nothing with the stations' writes.
                (view.status.writable || !self.has_quorum())
                    && view.addresses.iter().any(|it| it.address == address && it.is_held)
            });
            // A node that is cut off from everything doesn't know that it has a successor.
            let holder = holders.max_by_key(|(_, view)| view.status.committed);
            AddressOverview {
                address,
                controller,
                holder: holder.map(|&(node, _)| node.to_owned()),
            }
        })
    }
}
