//! The part of a survey that lets retrofitted controllers connect to what they may reach.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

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
        outlook
    }

    /// The isolated interface of one of this node's controllers.
    fn side_of<'a>(&self, sites: &'a Sites, controller: Ipv4Addr) -> Option<&'a IsolatedPort> {
        let address = &controller.into();
        sites.get(address)?.isolated.as_ref().filter(|_| !self.joined.contains_key(address))
    }
}

impl Openings {
    /// Whether a rule for a port, or a server's route, serves any of them.
    pub(super) fn needs(&self, setting: &Setting) -> bool {
        match *setting {
            Setting::Deliver(server, _) => self.servers.iter().any(|it| it.1 == server),
            Setting::Rule { traffic: Traffic::Outbound, port, .. } => {
                self.servers.iter().any(|it| Some(it.2) == port)
            }
            Setting::Rule { port, .. } => {
                self.gates.iter().chain(&self.passed).any(|it| Some(it.1) == port)
            }
            _ => false,
        }
    }
}
