//! Finds a controller's address, and the way there, without blocking.

use std::net::{IpAddr, SocketAddr};

use qgate_config::Address;
use qgate_device::{DialError, Lookup, Resolution};
use qgate_fence::{Cover, Fence, Route};

pub(crate) struct Resolver {
    fence: Fence,
    address: Address,
    /// What its line has chosen for a name to stand for.
    destination: Option<IpAddr>,
    target: Option<(SocketAddr, Cover)>,
}

impl Resolver {
    pub(crate) fn new(fence: Fence) -> Self {
        Self { fence, address: Address::default(), destination: None, target: None }
    }

    /// Looks `address` up ahead of need, since a failover has no time for that.
    pub(crate) fn set_address(&mut self, address: &Address) {
        (self.address, self.destination, self.target) = (address.clone(), None, None);
        _ = self.target();
    }

    pub(crate) fn look_up(&self) -> Lookup {
        if self.address.host.parse::<IpAddr>().is_ok() {
            return Lookup::Needless;
        }
        match (qgate_names::known(&self.address), qgate_names::listed(&self.address)) {
            (Ok(chosen), Some((listed, age))) => {
                Lookup::Done(Resolution { chosen: chosen.ip(), listed, age })
            }
            _ => Lookup::Pending,
        }
    }

    pub(crate) fn set_destination(&mut self, ip: IpAddr) {
        self.destination = Some(ip);
        _ = self.target();
        self.note_success();
    }

    /// Where to connect, and by which way.
    pub(crate) fn target(&mut self) -> Result<(SocketAddr, Route), DialError> {
        let address = match self.destination {
            Some(ip) => SocketAddr::new(ip, self.address.port),
            None => qgate_names::known(&self.address).map_err(DialError::Unresolved)?,
        };
        self.target.take_if(|(former, _)| *former != address);
        let aim = || (address, self.fence.cover(address.ip()));
        Ok((address, self.target.get_or_insert_with(aim).1.route()))
    }

    pub(crate) fn leads_by(&self, route: &Route) -> bool {
        self.target.as_ref().is_some_and(|(_, cover)| cover.is(route))
    }

    pub(crate) fn note_success(&self) {
        self.target.iter().for_each(|(at, _)| qgate_names::trust(&self.address, at.ip()));
    }

    /// Notes a failure to connect.
    pub(crate) fn note_failure(&self) {
        qgate_names::doubt(&self.address);
    }
}
