//! Looks at an address that a change would give a running cell, without touching the kernel.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;
use std::{iter, thread};

use qgate_config::Plant;

use crate::arp::{Arp, Frame, Link, Mac, Packet};
use crate::packet_socket::PacketSocket;
use crate::plan::{Plan, Purpose, addresses_of, listed_addresses};
use crate::survey::Surveyor;
use crate::{Addresses, Trouble};

const PROBES: usize = 3;
const PROBE_GAP: Duration = Duration::from_millis(50);

impl Addresses {
    /// An address that `new` adds to one of `node`'s cells in `old`, and that the node couldn't hold or use.
    pub fn vet(old: &Plant, new: &Plant, node: &str) -> Option<(Ipv4Addr, Trouble)> {
        // A new cell stops nothing, and its network may be cabled only when it is commissioned.
        let running =
            new.cells_of(node).filter(|it| old.cell(&it.name).is_some_and(|it| it.has_node(node)));
        let listed = listed_addresses(old);
        let added =
            Vec::from_iter(running.flat_map(addresses_of).filter(|it| !listed.contains(it)));
        added.first()?;
        let (mut surveyor, mut probed) = (Surveyor::new().ok()?, Vec::new());
        for (address, purpose) in Plan::of(new, node, &[].into()).addresses {
            let controllers = match purpose {
                Purpose::Source { controllers } => controllers,
                Purpose::Floating => Vec::new(),
                Purpose::Retrofit | Purpose::Unresolved => continue,
            };
            if let IpAddr::V4(v4) = address
                && added.contains(&address)
            {
                match surveyor.link_for(v4) {
                    Err(Trouble::NotOnLink) => return Some((v4, Trouble::NotOnLink)),
                    Err(_) => {}
                    Ok(_) if surveyor.is_no_host(v4) => return Some((v4, Trouble::NoHost)),
                    Ok(link) if !surveyor.serves_any(v4, link, &controllers) => {
                        return Some((v4, Trouble::WrongNetwork));
                    }
                    Ok(link) => probed.push((v4, link)),
                }
            }
        }
        probed.first()?;
        first_taken(&probed)
    }
}

impl Surveyor {
    /// Whether `address` is the first or the last of a subnet. One of 31 bits uses both (RFC 3021).
    fn is_no_host(&self, address: Ipv4Addr) -> bool {
        let mut subnets = self.interfaces.iter().flat_map(|it| &it.addresses);
        subnets.any(|&(own, prefix)| match own {
            IpAddr::V4(own) if prefix < 31 => {
                let (own, hosts) = (own.to_bits(), u32::MAX >> prefix);
                [own & !hosts, own | hosts].contains(&address.to_bits())
            }
            _ => false,
        })
    }

    /// Whether `source` is on the `link` that leads to one of `controllers`, or as in a retrofit in
    /// a subnet with one. Without any, nothing speaks against it.
    fn serves_any(&self, source: Ipv4Addr, link: Link, controllers: &[IpAddr]) -> bool {
        let is_beside = |controller| {
            self.interfaces.iter().any(|it| it.has_on_link(source) && it.has_on_link(controller))
        };
        let is_served = |&controller: &IpAddr| {
            self.next_hop(controller).is_none_or(|hop| hop.interface == link.interface)
                || matches!(controller, IpAddr::V4(it) if is_beside(it))
        };
        controllers.is_empty() || controllers.iter().any(is_served)
    }
}

fn first_taken(addresses: &[(Ipv4Addr, Link)]) -> Option<(Ipv4Addr, Trouble)> {
    let socket = PacketSocket::open().ok()?;
    (0..PROBES).find_map(|_| {
        for &(address, Link { interface, mac }) in addresses {
            let packet = Packet::Arp(Arp::probe(mac, address, None));
            _ = socket.send(Frame { interface, to: Mac::BROADCAST, packet });
        }
        thread::sleep(PROBE_GAP);
        let mut of_hosts =
            iter::from_fn(|| socket.receive()).map(|it| it.1).filter(|it| it.mark.is_none());
        let owner = of_hosts.find(|arp| addresses.iter().any(|it| it.0 == arp.sender))?;
        Some((owner.sender, Trouble::Taken(owner.sender_mac)))
    })
}
