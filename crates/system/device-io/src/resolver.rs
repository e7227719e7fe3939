//! Finds a controller's address, and the way there, without blocking.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use qgate_config::Address;
use qgate_device::DialError;
use qgate_fence::{Cover, Fence, Route};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Resolver {
    fence: Fence,
    address: Address,
    target: Option<(SocketAddr, Cover)>,
    lookup: Option<Receiver<io::Result<SocketAddr>>>,
    looked_up_at: Instant,
}

impl Resolver {
    pub(crate) fn new(fence: Fence) -> Self {
        let (address, looked_up_at) = (Address::default(), Instant::now());
        Self { fence, address, target: None, lookup: None, looked_up_at }
    }

    /// Looks `address` up ahead of need, since a failover has no time for that.
    pub(crate) fn set_address(&mut self, address: &Address) {
        (self.address, self.target) = (address.clone(), None);
        self.look_up();
    }

    /// Where to connect, and by which way.
    pub(crate) fn target(&mut self) -> Result<(SocketAddr, Route), DialError> {
        if let Some(found) = self.lookup.as_ref().and_then(|lookup| lookup.try_recv().ok()) {
            self.lookup = None;
            match found {
                Ok(address) => self.aim_at(address),
                Err(error) if self.target.is_none() => return Err(DialError::Unresolved(error)),
                Err(_) => {} // The last known address is a better bet than none.
            }
        }
        let unresolved = || DialError::Unresolved(io::Error::other("no answer yet"));
        let (address, cover) = self.target.as_ref().ok_or_else(unresolved)?;
        Ok((*address, cover.route()))
    }

    pub(crate) fn leads_by(&self, route: &Route) -> bool {
        self.target.as_ref().is_some_and(|(_, cover)| cover.is(route))
    }

    /// Notes a failure to connect. The name may stand for another address by now.
    pub(crate) fn note_failure(&mut self) {
        if self.lookup.is_none() && self.looked_up_at.elapsed() >= LOOKUP_INTERVAL {
            self.look_up();
        }
    }

    /// A name is resolved on a thread of its own, because the resolver blocks.
    fn look_up(&mut self) {
        (self.lookup, self.looked_up_at) = (None, Instant::now());
        if let Ok(ip) = self.address.host.parse() {
            return self.aim_at(SocketAddr::new(ip, self.address.port));
        }
        let (sender, receiver) = mpsc::channel();
        let (address, fence) = (self.address.clone(), self.fence.clone());
        let resolve = move || {
            let found = address.resolve();
            _ = sender.send(found.inspect(|address| drop(fence.cover(address.ip()))));
        };
        let thread = thread::Builder::new().name("resolver".to_owned()).spawn(resolve);
        self.lookup = thread.is_ok().then_some(receiver);
    }

    fn aim_at(&mut self, address: SocketAddr) {
        self.target = Some((address, self.fence.cover(address.ip())));
    }
}
