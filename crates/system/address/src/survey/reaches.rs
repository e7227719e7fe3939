//! The part of a survey that lets other traffic through, to and from the controllers.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use qgate_config::Transport;

use super::{IsolatedPort, Sites, Surveyor};
use crate::kernel::{Setting, Traffic};
use crate::lookout::Outlook;
use crate::openings::Openings;
use crate::stand_ins::StandIn;

impl Surveyor {
    pub(super) fn let_controllers_out(&self, sites: &Sites, done: &mut BTreeSet<Setting>) {
        let Openings { servers, neighbours, .. } = &self.plan.openings;
        let mut wanted = Vec::new();
        for &(from, server, port) in servers {
            let Some(side) = self.side_of(sites, from) else { continue };
            wanted.push(Setting::Deliver(server, Traffic::Outbound));
            let (interface, port) = (side.name.clone(), Some(port));
            wanted.push(Setting::Rule { interface, traffic: Traffic::Outbound, port });
        }
        for &(from, gate, port) in neighbours {
            let Some(side) = self.side_of(sites, gate) else { continue };
            wanted.push(Setting::Neighbour {
                interface: side.name.clone(),
                path: (from, gate, port),
            });
            let interface = side.name.clone();
            wanted.push(Setting::Rule { interface, traffic: Traffic::Icmp, port: None });
            // The answers to another node's controller would go to that node's gate.
            if !sites.contains_key(&from.into()) {
                wanted.push(Setting::Device { address: from, interface: side.link.interface });
            }
        }
        for setting in wanted.into_iter().filter(|it| done.insert(it.clone())) {
            // This fails only where the addresses do, and those report it.
            _ = self.kernel.ensure(&setting);
        }
    }

    pub(super) fn let_fragments_in(&self, sites: &Sites, done: &mut BTreeSet<Setting>) {
        for (controller, traffic, address) in self.plan.openings.datagrams() {
            let link = match traffic {
                Traffic::Outbound => self.side_of(sites, controller).map(|it| it.link),
                _ => sites.get(&address.into()).and_then(|it| Some(it.port.as_ref().ok()?.link)),
            };
            let Some(inlet) = link.and_then(|it| self.interface(it.interface)) else { continue };
            let setting = Setting::Fragments { interface: inlet.name.clone(), traffic, address };
            // This fails only where the addresses do, and those report it.
            _ = self.kernel.ensure(&setting);
            done.insert(setting);
        }
    }

    pub(crate) fn outlook(&self, sites: &Sites) -> Outlook {
        let openings = &self.plan.openings;
        let mut outlook = Outlook { openings: openings.clone(), ..Outlook::default() };
        // A controller still has the subnet and the router that it had on the stations' network.
        let hop = |server: Ipv4Addr| self.neighbour(server.into()).map_or(server, |(_, hop)| hop);
        let servers = openings.servers.iter().map(|&(from, to, _)| ([from, hop(to)], from));
        let neighbours = openings.neighbours.iter().map(|&(from, to, _)| ([from, to], to));
        for (question, goes_with) in servers.chain(neighbours) {
            if let Some(&IsolatedPort { link, own, .. }) = self.side_of(sites, goes_with) {
                outlook.stand_ins.insert(question, StandIn { goes_with, link, own });
            }
        }
        let v4 = |address| if let IpAddr::V4(it) = address { Some(it) } else { None };
        let with_side = |it| Some((it, self.side_of(sites, it)?.link.interface));
        outlook.isolated.extend(sites.keys().filter_map(|&it| with_side(v4(it)?)));
        let assigned = self.interfaces.iter().flat_map(|it| &it.addresses).map(|it| it.0);
        let sources = sites.iter().filter(|(_, site)| site.is_source).map(|(&it, _)| it);
        let own = assigned.chain(sources).filter_map(v4);
        outlook.own.extend(own.filter(|&it| !openings.is_floating(it)));
        outlook.peers.extend(self.plan.peers.iter().copied().filter_map(v4));
        outlook
    }

    /// The isolated interface of one of this node's controllers.
    fn side_of<'a>(&self, sites: &'a Sites, controller: Ipv4Addr) -> Option<&'a IsolatedPort> {
        let address = &controller.into();
        sites.get(address)?.isolated.as_ref().filter(|_| !self.joined.contains_key(address))
    }
}

impl Openings {
    /// Each controller that has a UDP port passed, and where those datagrams go.
    fn datagrams(&self) -> impl Iterator<Item = (Ipv4Addr, Traffic, Ipv4Addr)> {
        let inbound = self.passed.iter().map(|&(to, port)| ((to, Traffic::Requests, to), port));
        let outbound =
            self.servers.iter().map(|&(from, to, port)| ((from, Traffic::Outbound, to), port));
        inbound.chain(outbound).filter(|it| it.1.transport == Transport::Udp).map(|it| it.0)
    }

    /// Whether a rule for a port, or a server's route, serves any of them.
    pub(super) fn needs(&self, setting: &Setting) -> bool {
        match *setting {
            Setting::Deliver(server, _) => self.servers.iter().any(|it| it.1 == server),
            Setting::Rule { traffic: Traffic::Outbound, port, .. } => {
                self.servers.iter().any(|it| Some(it.2) == port)
            }
            Setting::Fragments { traffic, address, .. } => {
                self.datagrams().any(|it| (it.1, it.2) == (traffic, address))
            }
            Setting::Rule { port, .. } => {
                self.gates.iter().chain(&self.passed).any(|it| Some(it.1) == port)
            }
            _ => false,
        }
    }
}
