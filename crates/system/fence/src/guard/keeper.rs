//! Keeps the filters on each interface that leads to a guarded connection's station, and the ways
//! to the peers in their map.

use std::collections::{BTreeMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use qgate_netlink::Netlink;
use qgate_priority::channel::{Receiver, RecvTimeoutError};

use super::copies::ETHER_TYPE;
use super::table::{Table, Way};
use super::{AFTERLIFE, Peers, program};
use crate::filter::{self, Filter};
use crate::{Error, sys};

pub(super) enum Order {
    /// This station has a guarded connection.
    Cover(Ipv4Addr),
    Peers(Peers),
}

pub(super) struct Keeper {
    netlink: Netlink,
    table: Arc<Table>,
    filters: [(Filter, OwnedFd); 2],
    peers: Peers,
    /// What the kernel's map has.
    ways: BTreeMap<Ipv4Addr, [Way; 2]>,
    /// The interfaces that need the filter, and whether each has it.
    interfaces: BTreeMap<u32, bool>,
    /// The stations whose routes have been looked up since the last round.
    recent: HashSet<Ipv4Addr>,
}

impl Keeper {
    pub(super) fn new(owner: &[u8], table: Arc<Table>) -> Result<Self, Error> {
        let load = |it: Vec<_>| {
            sys::load_classifier(&it).map_err(Error::of("load the filters of kept connections"))
        };
        let programs = [load(program::ingress(&table))?, load(program::egress(&table))?];
        let mut hasher = DefaultHasher::new();
        owner.hash(&mut hasher);
        let ([ingress, egress], [copier, guard]) =
            (Filter::guards(hasher.finish() as u32), programs);
        Ok(Self {
            netlink: Netlink::open().map_err(Error::of("open a netlink socket"))?,
            table,
            filters: [(ingress, copier), (egress, guard)],
            peers: Peers::new(),
            ways: BTreeMap::new(),
            interfaces: BTreeMap::new(),
            recent: HashSet::new(),
        })
    }

    pub(super) fn spawn(self, orders: Receiver<Order>) -> Result<(), Error> {
        let thread = thread::Builder::new().name("guards".to_owned());
        thread.spawn(move || self.run(&orders)).map(drop).map_err(Error::of("start a thread"))
    }

    fn run(mut self, orders: &Receiver<Order>) {
        // An earlier process's filters have then served their time.
        let (mut round_at, mut has_leftovers) = (Instant::now() + AFTERLIFE, true);
        loop {
            match orders.recv_timeout(round_at.saturating_duration_since(Instant::now())) {
                Ok(Order::Cover(station)) => self.cover(station),
                Ok(Order::Peers(peers)) => {
                    self.peers = peers;
                    self.find_ways();
                }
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
            self.find_ways();
            for (interface, was_on) in self.interfaces.clone() {
                let is_on =
                    |(it, _): &(Filter, _)| it.is_on(&self.netlink, interface).unwrap_or(false);
                if !(was_on && self.filters.iter().all(is_on)) {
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
            self.find_ways();
            self.attach(hop.interface);
        }
    }

    fn attach(&mut self, interface: u32) {
        let attached = self
            .filters
            .iter()
            .try_for_each(|(it, program)| it.attach(&self.netlink, interface, program));
        let was_on = self.interfaces.insert(interface, attached.is_ok());
        if let (Err(error), None | Some(true)) = (attached, was_on) {
            let interface = self.netlink.name_of(interface);
            tracing::warn!(interface, %error, "connections by this interface can't outlive the node");
        }
    }

    fn find_ways(&mut self) {
        let mut found = BTreeMap::new();
        let mut way_to = |peer: Option<&IpAddr>| {
            let find = |&peer| *found.entry(peer).or_insert_with(|| self.way_to(peer));
            peer.and_then(find).unwrap_or_default()
        };
        let ways =
            self.peers.iter().map(|(&own, peers)| (own, [0, 1].map(|it| way_to(peers.get(it)))));
        let ways = BTreeMap::from_iter(ways);
        for own in Vec::from_iter(self.ways.keys().chain(ways.keys()).copied()) {
            let way = ways.get(&own);
            // One that fails is tried again at the next look.
            if self.ways.get(&own) != way
                && sys::set_in_map(&self.table.ways, &own.octets(), way).is_ok()
            {
                self.ways.remove(&own);
                self.ways.extend(way.map(|it| (own, *it)));
            }
        }
    }

    fn way_to(&self, peer: IpAddr) -> Option<Way> {
        let interface = self.netlink.next_hop(peer, 0).filter(|it| it.gateway.is_none())?.interface;
        let [to, from] = self.netlink.hardware_addresses(interface, peer)?;
        let header = [&to[..], &from, &ETHER_TYPE.to_be_bytes(), &[0; 2]].concat();
        Some(Way { interface, header: header.try_into().ok()? })
    }

    fn remove_leftovers(&self) -> Result<(), Error> {
        let hooked = filter::hooked_interfaces(&self.netlink)?;
        for &interface in hooked.iter().filter(|it| !self.interfaces.contains_key(it)) {
            for (filter, _) in &self.filters {
                if filter.is_on(&self.netlink, interface)? {
                    filter.take_off(&self.netlink, interface)?;
                }
            }
        }
        Ok(())
    }
}
