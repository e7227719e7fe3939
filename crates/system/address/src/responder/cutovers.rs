//! Ends the connections that a controller had with its stations before its cable was moved. This has
//! no I/O and reads no clock.
//!
//! They may take all its slots. By cable, the first segment from either end would free one. So the
//! holder of the address resets each connection that it hears of, and answers the controller's ARP
//! for stations in order to hear its keepalives.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use qgate_config::Port;

use crate::arp::{Arp, Frame, Link, Mac, Operation, Outbox, Packet};
use crate::lookout::Outlook;
use crate::packet_socket::Segment;

/// For how long after a move. The kernel copies each packet of the controller's stations meanwhile.
const WATCH_TIME: Duration = Duration::from_secs(600);
/// Most connections that it hears of are the gate's own, so each gets only so many tries.
const TRIES_MAX: u8 = 2;
const HOSTS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Cutovers {
    /// The hardware address with which each was last heard on the stations' network.
    outside: BTreeMap<Ipv4Addr, Mac>,
    moved: BTreeMap<Ipv4Addr, Move>,
    /// The hosts of the isolated networks, which speak for themselves.
    inside: BTreeSet<Ipv4Addr>,
    pub(crate) frames: Vec<Frame>,
}

struct Move {
    at: Instant,
    interface: u32,
    mac: Mac,
    tries: BTreeMap<SocketAddrV4, u8>,
}

impl Cutovers {
    /// Follows the controllers' cables. A node that holds one's address answers it by this `link`,
    /// and then says so.
    pub(crate) fn handle_arp(
        &mut self,
        now: Instant,
        outlook: &Outlook,
        (interface, arp): (u32, Arp),
        link: Option<Link>,
    ) -> bool {
        let Arp { sender, sender_mac: mac, target, operation, .. } = arp;
        let Some(&isolated) = outlook.isolated.get(&sender) else {
            if self.inside.len() < HOSTS_MAX && outlook.isolated.values().any(|&it| it == interface)
            {
                self.inside.insert(sender);
            }
            return false;
        };
        if arp.mark.is_some() || arp.epoch().is_some() {
            return false;
        } else if interface != isolated {
            self.outside.insert(sender, mac);
            self.moved.remove(&sender);
            return false;
        } else if self.outside.remove(&sender) == Some(mac) {
            self.moved.insert(sender, Move { at: now, interface, mac, tries: BTreeMap::new() });
        }
        let is_for_a_station = matches!(operation, Operation::Request { .. })
            && self.moved.contains_key(&sender)
            && !(self.inside.contains(&target) || outlook.has_own_use_for(sender, target));
        let Some(link) = link.filter(|_| is_for_a_station) else { return false };
        Outbox { address: target, link, frames: &mut self.frames }.reply(mac, sender);
        true
    }

    /// Takes a segment that has been sent to this machine.
    pub(crate) fn handle_segment(&mut self, outlook: &Outlook, segment: Segment) {
        let Segment { interface, from, to, sequence, acknowledgement, len, is_reset } = segment;
        let is_gate = |end: SocketAddrV4| {
            outlook.openings.gates.contains(&(*end.ip(), Port::tcp(end.port())))
        };
        let is_inside = outlook.isolated.get(from.ip()) == Some(&interface);
        let (station, controller, sequences) = match is_inside {
            true if is_reset || self.inside.contains(to.ip()) => return,
            true => (to, from, vec![acknowledgement]),
            // The controller may have had these bytes already. A keepalive is one short.
            false => (from, to, vec![sequence, sequence.wrapping_add(len.max(1))]),
        };
        let Some(it) = self.moved.get_mut(controller.ip()).filter(|_| is_gate(controller)) else {
            return;
        };
        if !is_inside {
            let tries = it.tries.get(&station).copied().unwrap_or(0);
            if tries == TRIES_MAX || it.tries.len() == HOSTS_MAX {
                return;
            }
            it.tries.insert(station, tries + 1);
        }
        self.frames.extend(sequences.into_iter().map(|sequence| Frame {
            interface: it.interface,
            to: it.mac,
            packet: Packet::Reset { from: station, to: controller, sequence },
        }));
    }

    /// The controllers whose segments it needs to hear.
    pub(crate) fn watched(&mut self, now: Instant) -> BTreeSet<Ipv4Addr> {
        self.moved.retain(|_, it| now < it.at + WATCH_TIME);
        self.moved.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATIONS: u32 = 1;
    const LINK: Link = Link { interface: 2, mac: Mac([1; 6]) };
    const OVEN: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 1, 11), 502);
    const SCREEN: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 1, 53), 40_000);
    const PEER: Ipv4Addr = Ipv4Addr::new(10, 0, 1, 102);

    struct Rig(Cutovers, Outlook, Instant);

    impl Rig {
        fn new() -> Self {
            let mut outlook = Outlook::default();
            outlook.isolated.insert(*OVEN.ip(), LINK.interface);
            outlook.openings.gates.insert((*OVEN.ip(), Port::tcp(OVEN.port())));
            Self(Cutovers::default(), outlook, Instant::now())
        }

        fn answers(&mut self, interface: u32, sender: Ipv4Addr, target: Ipv4Addr) -> bool {
            let (sender_mac, operation) = (Mac([11; 6]), Operation::Request { epoch: None });
            let arp = Arp { sender_mac, sender, target, operation, mark: None };
            self.0.handle_arp(self.2, &self.1, (interface, arp), Some(LINK))
        }

        fn resets(&mut self, interface: u32, from: SocketAddrV4, to: SocketAddrV4) -> Vec<u32> {
            let (sequence, acknowledgement, len, is_reset) = (100, 700, 12, false);
            let segment = Segment { interface, from, to, sequence, acknowledgement, len, is_reset };
            self.0.frames.clear();
            self.0.handle_segment(&self.1, segment);
            Vec::from_iter(self.0.frames.iter().map(|frame| match frame.packet {
                Packet::Reset { from: SCREEN, to: OVEN, sequence } => sequence,
                other => panic!("{other:?}"),
            }))
        }
    }

    #[test]
    fn only_a_controller_that_has_just_moved_is_answered_and_only_for_stations() {
        let (mut rig, oven, screen) = (Rig::new(), *OVEN.ip(), *SCREEN.ip());
        assert!(!rig.answers(LINK.interface, oven, screen));
        assert!(!rig.answers(STATIONS, oven, screen));
        assert!(rig.answers(LINK.interface, oven, screen));
        assert!(!rig.answers(LINK.interface, PEER, oven));
        assert!(!rig.answers(LINK.interface, oven, PEER));
        assert!(!rig.answers(LINK.interface, oven, oven));
        assert_eq!(rig.0.watched(rig.2 + WATCH_TIME), BTreeSet::new());
        assert!(!rig.answers(LINK.interface, oven, screen));
    }

    #[test]
    fn a_segment_from_either_end_of_an_old_connection_resets_the_controller_s() {
        let mut rig = Rig::new();
        assert_eq!(rig.resets(STATIONS, SCREEN, OVEN), []);
        rig.answers(STATIONS, *OVEN.ip(), PEER);
        rig.answers(LINK.interface, *OVEN.ip(), PEER);
        assert_eq!(rig.resets(LINK.interface, OVEN, SCREEN), [700]);
        assert_eq!(rig.resets(LINK.interface, SocketAddrV4::new(*OVEN.ip(), 9999), SCREEN), []);
        let tries = [(); 3].map(|()| rig.resets(STATIONS, SCREEN, OVEN));
        assert_eq!(tries, [vec![100, 112], vec![100, 112], vec![]]);
    }
}
