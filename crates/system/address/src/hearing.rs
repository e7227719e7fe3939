//! The evidence that a node hears one network. Any ARP packet will do, and where there is none,
//! the node asks a few hosts that it knows: its *witnesses*. Only an answer shows that it is heard too.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Instant;

use crate::arp::{Arp, Frame, Link, Mac, Operation, Packet};
use crate::speaker::PROBE_GAP;

/// The witnesses that are asked at a time.
const WITNESSES_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct Hearing {
    /// When another host was last heard.
    pub(crate) heard_at: Option<Instant>,
    /// When one last answered this node.
    pub(crate) answered_at: Option<Instant>,
    /// The last host that was overheard, which can be a witness too.
    pub(crate) overheard: Option<Ipv4Addr>,
    /// The last two nodes whose probes were answered, and when.
    greeted: [Option<(Mac, Instant)>; 2],
    /// When witnesses were last asked.
    asked_at: Option<Instant>,
    /// The witnesses that were last asked. Those that answered are asked again.
    asked: Vec<(Ipv4Addr, bool)>,
    /// Where the search for witnesses that answer has got to.
    tried: Option<Ipv4Addr>,
}

impl Hearing {
    pub(crate) fn handle_heard(&mut self, now: Instant, sender: Ipv4Addr) {
        self.heard_at = Some(now);
        self.overheard = Some(sender).filter(|it| !it.is_unspecified()).or(self.overheard);
        self.asked.iter_mut().for_each(|(witness, answered)| *answered |= *witness == sender);
    }

    /// Answers another node's probe as nobody in particular, so that it needs no other witness.
    pub(crate) fn greet(&mut self, now: Instant, link: Link, node: Mac) -> Option<Frame> {
        let is_recent = |&(mac, at): &(Mac, Instant)| mac == node && now < at + PROBE_GAP / 2;
        if self.greeted.iter().flatten().any(is_recent) {
            return None;
        }
        self.greeted = [Some((node, now)), self.greeted[0]];
        let (nobody, operation) = (Ipv4Addr::UNSPECIFIED, Operation::Reply { target_mac: node });
        let arp =
            Arp { sender_mac: link.mac, sender: nobody, target: nobody, operation, mark: None };
        Some(Frame { interface: link.interface, to: node, packet: Packet::Arp(arp) })
    }

    /// Probes for a few of `witnesses`, unless some have just been asked.
    pub(crate) fn ask(
        &mut self,
        now: Instant,
        link: Link,
        witnesses: impl Iterator<Item = Ipv4Addr>,
    ) -> Vec<Frame> {
        if self.asked_at.is_some_and(|at| now < at + PROBE_GAP / 2) {
            return Vec::new();
        }
        let witnesses = BTreeSet::from_iter(witnesses);
        if witnesses.is_empty() {
            return Vec::new();
        }
        self.asked.retain_mut(|(_, answered)| std::mem::take(answered));
        if self.asked.is_empty() {
            let untried = witnesses.iter().filter(|&&it| Some(it) > self.tried);
            let next = untried.chain(&witnesses).take(WITNESSES_MAX.min(witnesses.len()));
            self.asked.extend(next.map(|&witness| (witness, false)));
            self.tried = self.asked.last().map(|&(witness, _)| witness);
        }
        self.asked_at = Some(now);
        let probe = |&(witness, _): &_| Frame {
            interface: link.interface,
            to: Mac::BROADCAST,
            packet: Packet::Arp(Arp::probe(link.mac, witness, None)),
        };
        self.asked.iter().map(probe).collect()
    }
}
