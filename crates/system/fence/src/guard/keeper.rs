//! Keeps the filter on each interface that leads to a guarded connection's station.

use std::collections::{BTreeMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::Ipv4Addr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use qgate_netlink::Netlink;
use qgate_priority::channel::{Receiver, RecvTimeoutError};

use super::table::Table;
use super::{AFTERLIFE, program};
use crate::filter::{self, Filter};
use crate::{Error, sys};

pub(super) struct Keeper {
    netlink: Netlink,
    table: Arc<Table>,
    filter: Filter,
    program: OwnedFd,
    /// The interfaces that need the filter, and whether each has it.
    interfaces: BTreeMap<u32, bool>,
    /// The stations whose routes have been looked up since the last round.
    recent: HashSet<Ipv4Addr>,
}

impl Keeper {
    pub(super) fn new(owner: &[u8], table: Arc<Table>) -> Result<Self, Error> {
        let program = sys::load_classifier(&program::egress(&table));
        let mut hasher = DefaultHasher::new();
        owner.hash(&mut hasher);
        Ok(Self {
            netlink: Netlink::open().map_err(Error::of("open a netlink socket"))?,
            table,
            filter: Filter::guard(hasher.finish() as u32),
            program: program.map_err(Error::of("load the filter of kept connections"))?,
            interfaces: BTreeMap::new(),
            recent: HashSet::new(),
        })
    }

    pub(super) fn spawn(self, stations: Receiver<Ipv4Addr>) -> Result<(), Error> {
        let thread = thread::Builder::new().name("guards".to_owned());
        thread.spawn(move || self.run(&stations)).map(drop).map_err(Error::of("start a thread"))
    }

    fn run(mut self, stations: &Receiver<Ipv4Addr>) {
        // An earlier process's filters have then served their time.
        let (mut round_at, mut has_leftovers) = (Instant::now() + AFTERLIFE, true);
        loop {
            match stations.recv_timeout(round_at.saturating_duration_since(Instant::now())) {
                Ok(station) => self.cover(station),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() < round_at {
                continue;
            }
            round_at = Instant::now() + AFTERLIFE;
            if std::mem::take(&mut has_leftovers) {
                _ = self.remove_leftovers();
            }
            self.recent.clear();
            self.table.sweep();
            for (interface, was_on) in self.interfaces.clone() {
                if !(was_on && self.filter.is_on(&self.netlink, interface).unwrap_or(false)) {
                    self.attach(interface);
                }
            }
        }
    }

    fn cover(&mut self, station: Ipv4Addr) {
        if self.recent.insert(station)
            && let Some(hop) = self.netlink.next_hop(station.into(), 0)
            && !self.interfaces.contains_key(&hop.interface)
        {
            self.attach(hop.interface);
        }
    }

    fn attach(&mut self, interface: u32) {
        let attached = self.filter.attach(&self.netlink, interface, &self.program);
        let was_on = self.interfaces.insert(interface, attached.is_ok());
        if let (Err(error), None | Some(true)) = (attached, was_on) {
            let interface = self.netlink.name_of(interface);
            tracing::warn!(interface, %error, "connections by this interface can't outlive the node");
        }
    }

    fn remove_leftovers(&self) -> Result<(), Error> {
        for interface in filter::hooked_interfaces(&self.netlink)? {
            if !self.interfaces.contains_key(&interface)
                && self.filter.is_on(&self.netlink, interface)?
            {
                self.filter.take_off(&self.netlink, interface)?;
            }
        }
        Ok(())
    }
}
