//! The packets that move an address: ARP, and the TCP segment that wakes a station.
//!
//! An ARP request has no use for its target hardware address (RFC 5227, section 2.1.1). In
//! announcements and probes a node puts a tag and its epoch there. That tells nodes from other
//! hosts, and tells a former holder that it has a successor even if it is cut off from its peers.
//!
//! Every host ignores the padding of the frame, so a node's packets carry a [`Mark`] there.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{ArpEthIpv4Packet, ArpOperation, ArpPacket, EtherType};
use qgate_config::FLOATING_PORT;

use crate::tickle;

const TAG: u64 = 0xb6 << EPOCH_BITS;
const EPOCH_BITS: u32 = 40;
const EPOCH_MAX: u64 = (1 << EPOCH_BITS) - 1;
const ARP_BYTES: usize = 28;
const MARK: &[u8] = b"qgate";

/// An Ethernet hardware address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mac(pub(crate) [u8; 6]);

/// An ARP packet for IPv4 over Ethernet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Arp {
    pub(crate) sender_mac: Mac,
    /// Unspecified in a probe.
    pub(crate) sender: Ipv4Addr,
    pub(crate) target: Ipv4Addr,
    pub(crate) operation: Operation,
    pub(crate) mark: Option<Mark>,
}

/// Says that a node has sent a packet for itself. A switch that inspects ARP may strip it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    /// The whole seconds for which the address that the packet is about stays on probation.
    pub(crate) probation_left: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Request { epoch: Option<u64> },
    Reply { target_mac: Mac },
}

/// What a frame carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Packet {
    Arp(Arp),
    /// Has a station reset its connection to the former holder.
    Tickle {
        from: SocketAddrV4,
        to: SocketAddrV4,
        sequence: u32,
    },
    /// Ends a controller's connection to a station that it can no longer reach.
    Reset {
        from: SocketAddrV4,
        to: SocketAddrV4,
        sequence: u32,
    },
}

/// A packet on its way out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub(crate) interface: u32,
    pub(crate) to: Mac,
    pub(crate) packet: Packet,
}

/// One of this machine's Ethernet interfaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    pub(crate) interface: u32,
    pub(crate) mac: Mac,
}

/// Makes packets on behalf of one address.
pub(crate) struct Outbox<'a> {
    pub(crate) address: Ipv4Addr,
    pub(crate) link: Link,
    pub(crate) frames: &'a mut Vec<Frame>,
}

impl Mac {
    pub(crate) const BROADCAST: Self = Self([0xff; 6]);
}

impl fmt::Display for Mac {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.map(|byte| format!("{byte:02x}")).join(":"))
    }
}

impl Arp {
    /// Asks who has `target`, and changes no host's cache. Nodes give their probes an `epoch`.
    pub(crate) fn probe(sender_mac: Mac, target: Ipv4Addr, epoch: Option<u64>) -> Self {
        let operation = Operation::Request { epoch };
        Self { sender_mac, sender: Ipv4Addr::UNSPECIFIED, target, operation, mark: None }
    }

    /// The epoch that a node has put in it.
    pub(crate) fn epoch(&self) -> Option<u64> {
        match self.operation {
            Operation::Request { epoch } => epoch,
            Operation::Reply { .. } => None,
        }
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let packet = ArpPacket::from_slice(bytes).ok()?.try_eth_ipv4().ok()?;
        let operation = match packet.operation {
            ArpOperation::REQUEST => {
                let field = packet.target_mac.iter().fold(0, |sum, &b| sum << 8 | u64::from(b));
                Operation::Request {
                    epoch: (field & !EPOCH_MAX == TAG).then_some(field & EPOCH_MAX),
                }
            }
            ArpOperation::REPLY => Operation::Reply { target_mac: Mac(packet.target_mac) },
            _ => return None,
        };
        let (sender, target) = (packet.sender_ipv4_addr(), packet.target_ipv4_addr());
        let seconds = bytes.get(ARP_BYTES..).and_then(|it| it.strip_prefix(MARK)?.first_chunk());
        let mark = seconds.map(|&it| Mark { probation_left: u16::from_be_bytes(it) });
        Some(Self { sender_mac: Mac(packet.sender_mac), sender, target, operation, mark })
    }

    fn encode(&self) -> Vec<u8> {
        let (operation, target_mac) = match self.operation {
            Operation::Request { epoch } => {
                let [_, _, field @ ..] = epoch.map_or(0, |e| TAG | e.min(EPOCH_MAX)).to_be_bytes();
                (ArpOperation::REQUEST, field)
            }
            Operation::Reply { target_mac } => (ArpOperation::REPLY, target_mac.0),
        };
        let (sender_ipv4, target_ipv4) = (self.sender.octets(), self.target.octets());
        let sender_mac = self.sender_mac.0;
        let packet =
            ArpEthIpv4Packet { operation, sender_mac, sender_ipv4, target_mac, target_ipv4 };
        let mut bytes = Vec::from(packet.to_bytes());
        if let Some(Mark { probation_left }) = self.mark {
            bytes.extend(MARK.iter().chain(&probation_left.to_be_bytes()));
        }
        bytes
    }
}

impl Frame {
    /// The neighbour that it asks [again](Outbox::request_again), if it does.
    pub(crate) fn asks_again(&self) -> Option<Ipv4Addr> {
        let Packet::Arp(Arp { operation, target, .. }) = self.packet else { return None };
        (self.to != Mac::BROADCAST && operation == Operation::Request { epoch: None })
            .then_some(target)
    }
}

impl Packet {
    pub(crate) fn encode(&self) -> (EtherType, Vec<u8>) {
        match self {
            Self::Arp(arp) => (EtherType::ARP, arp.encode()),
            &Self::Tickle { from, to, sequence } => {
                (EtherType::IPV4, tickle::packet(from, to, sequence))
            }
            &Self::Reset { from, to, sequence } => {
                (EtherType::IPV4, tickle::reset_packet(from, to, sequence))
            }
        }
    }
}

impl Outbox<'_> {
    /// Asks who has the address. An epoch above zero also has the holder announce it again.
    pub(crate) fn probe(&mut self, epoch: u64) {
        self.send(
            Mac::BROADCAST,
            Packet::Arp(Arp::probe(self.link.mac, self.address, Some(epoch))),
        );
    }

    /// Asks a neighbour for its hardware address, which teaches it ours.
    pub(crate) fn request(&mut self, neighbour: Ipv4Addr) {
        self.push(Mac::BROADCAST, Operation::Request { epoch: None }, neighbour);
    }

    /// The same for a neighbour that has answered, and to it alone.
    pub(crate) fn request_again(&mut self, mac: Mac, neighbour: Ipv4Addr) {
        self.push(mac, Operation::Request { epoch: None }, neighbour);
    }

    pub(crate) fn tickle(&mut self, hop: Mac, station: SocketAddrV4) {
        let from = SocketAddrV4::new(self.address, FLOATING_PORT);
        for sequence in tickle::SEQUENCES {
            self.send(hop, Packet::Tickle { from, to: station, sequence });
        }
    }

    pub(crate) fn reply(&mut self, to: Mac, target: Ipv4Addr) {
        self.push(to, Operation::Reply { target_mac: to }, target);
    }

    pub(crate) fn announce(&mut self, to: Mac, epoch: u64) {
        self.push(to, Operation::Request { epoch: Some(epoch) }, self.address);
    }

    /// Announces that another host has the address.
    pub(crate) fn announce_for(&mut self, sender_mac: Mac, epoch: Option<u64>) {
        let (address, operation) = (self.address, Operation::Request { epoch });
        let arp = Arp { sender_mac, sender: address, target: address, operation, mark: None };
        self.send(Mac::BROADCAST, Packet::Arp(arp));
    }

    fn push(&mut self, to: Mac, operation: Operation, target: Ipv4Addr) {
        let (sender_mac, sender) = (self.link.mac, self.address);
        self.send(to, Packet::Arp(Arp { sender_mac, sender, target, operation, mark: None }));
    }

    fn send(&mut self, to: Mac, packet: Packet) {
        self.frames.push(Frame { interface: self.link.interface, to, packet });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_survives_the_wire_and_other_hosts_have_none() {
        let address = Ipv4Addr::new(10, 0, 0, 9);
        for epoch in [None, Some(0), Some(EPOCH_MAX)] {
            let (sender_mac, operation) = (Mac([2; 6]), Operation::Request { epoch });
            let mark = epoch.map(|_| Mark { probation_left: 599 });
            let arp = Arp { sender_mac, sender: address, target: address, operation, mark };
            let mut bytes = arp.encode();
            bytes.resize(46, 0);
            assert_eq!(Arp::parse(&bytes), Some(arp));
            // Some hosts fill the unused field with ones.
            bytes[18..24].fill(0xff);
            assert_eq!(Arp::parse(&bytes).unwrap().operation, Operation::Request { epoch: None });
            assert_eq!(Arp::parse(&bytes[..27]), None);
        }
    }
}
