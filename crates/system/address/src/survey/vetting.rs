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
    /// An address that `new` adds to one of `node`'s cells in `old`, and that the node couldn't hold.
    pub fn vet(old: &Plant, new: &Plant, node: &str) -> Option<(Ipv4Addr, Trouble)> {
        // A new cell stops nothing, and its network may be cabled only when it is commissioned.
        let running =
            new.cells_of(node).filter(|it| old.cell(&it.name).is_some_and(|it| it.has_node(node)));
        let listed = listed_addresses(old);
        let added =
            Vec::from_iter(running.flat_map(addresses_of).filter(|it| !listed.contains(it)));
        added.first()?;
        let (mut surveyor, mut sources) = (Surveyor::new().ok()?, Vec::new());
        for (address, purpose) in Plan::of(new, node, &[].into()).addresses {
            let is_source = matches!(purpose, Purpose::Source { .. });
            if let IpAddr::V4(v4) = address
                && added.contains(&address)
                && (is_source || purpose == Purpose::Floating)
            {
                match surveyor.link_for(v4) {
                    Err(Trouble::NotOnLink) => return Some((v4, Trouble::NotOnLink)),
                    Ok(link) if is_source => sources.push((v4, link)),
                    // Other software may assign a floating address, and then answers for it.
                    _ => {}
                }
            }
        }
        sources.first()?;
        first_taken(&sources)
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
