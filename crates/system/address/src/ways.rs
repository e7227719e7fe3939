//! Keeps a node's own sockets from reaching the gate in a controller's place.
//!
//! In a retrofit both have one address, and routes come and go. So a socket may use only the
//! interface on which the controller itself has answered.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use qgate_priority::Mutex;

/// How a socket may leave for an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// As the routes say, since the address isn't one of the gate's.
    Any,
    /// By this interface alone.
    Only(NonZeroU32),
    /// Not at all.
    None,
}

/// A shared view of the way to each of the node's addresses. The default knows of none.
#[derive(Clone, Default)]
pub struct Ways(Arc<Mutex<BTreeMap<IpAddr, Way>>>);

impl Ways {
    /// The way to `address` at this moment.
    pub fn to(&self, address: IpAddr) -> Way {
        self.0.lock().get(&address.to_canonical()).copied().unwrap_or(Way::Any)
    }

    pub(crate) fn set_planned(&self, addresses: impl Iterator<Item = IpAddr>) {
        let mut ways = self.0.lock();
        let with_way = |address| (address, ways.get(&address).copied().unwrap_or(Way::None));
        *ways = addresses.map(with_way).collect();
    }

    pub(crate) fn set_isolated(&self, address: IpAddr, interface: Option<u32>) {
        if let Some(way) = self.0.lock().get_mut(&address) {
            *way = interface.and_then(NonZeroU32::new).map_or(Way::None, Way::Only);
        }
    }
}
