//! Where the controllers are. A host name stands for the address in its cell's chain, as for a write.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use qgate_config::{Address, Cell, Controller, Plant};

/// What the chains last said, by [`Cell::device_of`].
#[derive(Default)]
pub(crate) struct Places(HashMap<String, IpAddr>);

impl Places {
    /// Takes a chain's word, and says whether it is news.
    pub(crate) fn learn(&mut self, device: &str, address: Option<IpAddr>) -> bool {
        let before = match address {
            Some(address) => self.0.insert(device.into(), address),
            None => self.0.remove(device),
        };
        before != address
    }

    /// The chain's address may be of any age while this node has had no answer of its own.
    pub(crate) fn of(&self, address: &Address, device: &str) -> Option<IpAddr> {
        let own = looked_up(address)?;
        if is_named(address) { Some(self.0.get(device)?.to_canonical()) } else { Some(own) }
    }

    /// Whether `end` may be a guarded Modbus port. The plant file's own checks can't tell which
    /// host names stand for one device, nor from which port a device will call.
    pub(crate) fn may_take_modbus(&self, plant: &Plant, end: SocketAddr) -> bool {
        let host = end.ip().to_canonical();
        let is_suspect = |&(cell, it): &(&Cell, &Controller)| {
            let is_logged_there =
                || is_named(&it.address) && self.of(&it.address, &cell.device_of(it)) == Some(host);
            it.is_modbus_port(end.port())
                && (looked_up(&it.address).is_none_or(|it| it == host) || is_logged_there())
        };
        let all =
            plant.cells.iter().flat_map(|cell| cell.controllers.iter().map(move |it| (cell, it)));
        // Counting them has all their names looked up at once.
        all.filter(is_suspect).count() > 0
    }
}

pub(crate) fn is_named(address: &Address) -> bool {
    address.host.parse::<IpAddr>().is_err()
}

fn looked_up(address: &Address) -> Option<IpAddr> {
    Some(qgate_names::known(address).ok()?.ip().to_canonical())
}
