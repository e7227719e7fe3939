//! What a node says on the network about one address. This has no I/O and reads no clock.
//!
//! A node holds an address while it claims it and hears no node with a higher epoch. While it
//! claims it and doesn't hold it, it probes, and the holder answers. So silence is evidence.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use qgate_cell::{Claim, Readiness, Standing, Tenure};

use crate::Trouble;
use crate::arp::{Arp, Mac, Operation, Outbox, Packet};
use crate::holding::{Holding, NODE_ANSWER_TIME};
use crate::survey::{Port, Site};

const PROBE_GAP: Duration = Duration::from_secs(1);
/// A host that has missed two probes has gone.
const GONE_AFTER: Duration = Duration::from_millis(2500);
/// On a new network a node sends this many probes, this far apart, before it uses an address.
const FIRST_PROBES: u32 = 3;
const FIRST_PROBE_GAP: Duration = Duration::from_millis(60);
/// Epochs below this are those of stand-ins, and zero marks a probe that asks for no broadcast.
const HOLDER_EPOCH_MIN: u64 = 4;

/// How one address stands on this node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// What the engine needs to know.
    pub standing: Standing,
    /// What the operator should know, even if the node holds the address all the same.
    pub trouble: Option<Trouble>,
}

pub(crate) struct Speaker {
    address: Ipv4Addr,
    site: Site,
    claim: Claim,
    /// The former holder's connections, each with its next hop.
    stations: Vec<(Ipv4Addr, SocketAddrV4)>,
    holding: Option<Holding>,
    /// The epoch of the last other node to claim the address, and when it did.
    rival: Option<(u64, Instant)>,
    /// A host that uses the address and isn't a node, and when it last did.
    stranger: Option<(Mac, Instant)>,
    /// The last nodes that were heard to claim it.
    nodes: [Option<Mac>; 2],
    /// Some node has held it. A stranger that comes later doesn't get to keep it from the cell.
    is_the_cells: bool,
    first_probes_left: u32,
    is_probed: bool,
    probe_at: Instant,
    packets: Vec<(Mac, Packet)>,
}

impl Speaker {
    pub(crate) fn new(now: Instant, address: Ipv4Addr, site: Site) -> Self {
        Self {
            address,
            site,
            claim: Claim::None,
            stations: Vec::new(),
            holding: None,
            rival: None,
            stranger: None,
            nodes: [None; 2],
            is_the_cells: false,
            first_probes_left: FIRST_PROBES,
            is_probed: false,
            probe_at: now,
            packets: Vec::new(),
        }
    }

    pub(crate) fn port(&self) -> Option<&Port> {
        self.site.port.as_ref().ok()
    }

    pub(crate) fn set_site(&mut self, now: Instant, site: Site) {
        if self.port().is_none() && site.port.is_ok() {
            // It may have missed announcements. One probe finds a node, but other hosts can be slow.
            self.first_probes_left = if self.is_the_cells { 1 } else { FIRST_PROBES };
            (self.is_probed, self.probe_at) = (false, now);
        }
        if site != self.site {
            (self.site, self.holding) = (site, None);
        }
    }

    pub(crate) fn set_claim(
        &mut self,
        now: Instant,
        claim: Claim,
        stations: Vec<(Ipv4Addr, SocketAddrV4)>,
    ) {
        if matches!(claim, Claim::StandIn { .. }) && claim != self.claim && self.holding.is_none() {
            // A holder is taken for granted until probes have gone unanswered.
            self.rival = Some((u64::MAX, now));
        } else if self.rival.is_some_and(|(epoch, _)| epoch == u64::MAX) {
            self.rival = None;
        }
        (self.claim, self.stations) = (claim, stations);
    }

    /// Notes that this process has not run for a while, and so may have missed packets.
    pub(crate) fn handle_pause(&mut self, now: Instant) {
        if let Some(holding) = &mut self.holding {
            holding.doubt(now);
            self.probe(0);
        }
        // Silence meanwhile was no evidence.
        self.rival.iter_mut().for_each(|(_, heard_at)| *heard_at = now);
    }

    /// Takes a packet that came by this address's interface, and is from it or for it.
    pub(crate) fn handle_arp(&mut self, now: Instant, arp: Arp) {
        let Some(mac) = self.port().map(|port| port.mac).filter(|&mac| mac != arp.sender_mac)
        else {
            return;
        };
        if arp.sender == self.address {
            return self.handle_use(now, arp);
        }
        let Some(holding) = &mut self.holding else { return };
        let mut outbox = Outbox { address: self.address, mac, packets: &mut self.packets };
        holding.handle_arp(now, arp, &mut outbox);
    }

    /// Another host has used the address as its own.
    fn handle_use(&mut self, now: Instant, arp: Arp) {
        let is_known = self.nodes.contains(&Some(arp.sender_mac));
        if let Operation::Request { epoch: Some(epoch) } = arp.operation {
            if !is_known {
                self.nodes = [Some(arp.sender_mac), self.nodes[0]];
            }
            self.stranger.take_if(|(mac, _)| *mac == arp.sender_mac);
            self.is_the_cells = true;
            match &mut self.holding {
                Some(holding) if epoch < holding.epoch => return holding.repeat(now),
                Some(holding) if epoch == holding.epoch => {}
                _ => return self.rival = Some((epoch, now)),
            }
        } else if is_known {
            return;
        }
        self.stranger = Some((arp.sender_mac, now));
        self.holding.iter_mut().for_each(|holding| holding.defend(now));
    }

    /// Acts on what has been heard, and gives the packets to send.
    pub(crate) fn advance(&mut self, now: Instant) -> Vec<(Mac, Packet)> {
        self.rival.take_if(|(_, heard_at)| now >= *heard_at + GONE_AFTER);
        self.stranger.take_if(|(_, heard_at)| now >= *heard_at + GONE_AFTER);
        if self.is_asking() && now >= self.probe_at {
            self.is_probed = self.first_probes_left == 0;
            self.first_probes_left = self.first_probes_left.saturating_sub(1);
            self.probe_at = match (self.is_probed, self.is_the_cells) {
                (true, _) => now + PROBE_GAP,
                (false, true) => now + NODE_ANSWER_TIME,
                (false, false) => now + FIRST_PROBE_GAP,
            };
            self.probe(0);
        }
        let epoch = self.epoch_to_hold();
        if self.holding.as_ref().map(|holding| holding.epoch) != epoch {
            match (self.holding.take(), epoch) {
                (_, Some(epoch)) => {
                    let controllers = self.port().map_or(&[][..], |port| &port.neighbours);
                    self.holding = Some(Holding::new(now, epoch, controllers, &self.stations));
                    self.is_the_cells = true;
                }
                // Its last words may have misled a neighbour, so it has the holder repeat its own.
                (former, None) => former.into_iter().for_each(|former| self.probe(former.epoch)),
            }
        }
        if let (Some(holding), Ok(port)) = (&mut self.holding, &self.site.port) {
            let (address, packets) = (self.address, &mut self.packets);
            holding.speak(now, &mut Outbox { address, mac: port.mac, packets });
        }
        std::mem::take(&mut self.packets)
    }

    /// When [`Self::advance`] is next due. Slower timers are met by calling it a few times a second.
    pub(crate) fn wake_at(&self) -> Option<Instant> {
        let speech = self.holding.iter().map(Holding::wake_at);
        speech.chain(self.is_asking().then_some(self.probe_at)).min()
    }

    pub(crate) fn state(&self) -> State {
        let tenure = match &self.holding {
            Some(holding) if !holding.is_introduced => Tenure::Announced,
            Some(_) => Tenure::Held,
            None if self.is_outranked() => Tenure::Outranked,
            None if self.site.is_assigned => Tenure::Held,
            None => Tenure::None,
        };
        let taken = self.stranger.map(|(mac, _)| Trouble::Taken(mac));
        let trouble = self.site.port.clone().err().filter(|_| !self.site.is_assigned).or(taken);
        State { standing: Standing { readiness: self.readiness(), tenure }, trouble }
    }

    fn readiness(&self) -> Readiness {
        match &self.site.port {
            _ if self.site.is_assigned => Readiness::Assigned,
            Err(Trouble::NoCarrier(_) | Trouble::NoRoute) => Readiness::Waiting,
            Err(_) => Readiness::Unable,
            Ok(_) if self.stranger.is_some() && !self.is_the_cells => Readiness::Unable,
            Ok(_) if self.is_probed => Readiness::Ready,
            Ok(_) => Readiness::Waiting,
        }
    }

    fn is_asking(&self) -> bool {
        let is_waiting = self.claim != Claim::None && self.holding.is_none();
        self.port().is_some() && (!self.is_probed || self.stranger.is_some() || is_waiting)
    }

    fn claimed_epoch(&self) -> Option<u64> {
        match self.claim {
            Claim::None => None,
            Claim::StandIn { rank } => Some(HOLDER_EPOCH_MIN - 1 - u64::from(rank.min(2))),
            Claim::Holder { epoch } => Some(HOLDER_EPOCH_MIN + epoch),
        }
    }

    fn is_outranked(&self) -> bool {
        self.claimed_epoch().zip(self.rival).is_some_and(|(ours, (theirs, _))| theirs > ours)
    }

    fn epoch_to_hold(&self) -> Option<u64> {
        let is_ready = self.port().is_some() && self.readiness() >= Readiness::Ready;
        self.claimed_epoch().filter(|_| is_ready && !self.is_outranked())
    }

    /// Asks who has the address. A probe with an epoch also has the holder announce it again.
    fn probe(&mut self, epoch: u64) {
        let Ok(port) = &self.site.port else { return };
        let mut outbox =
            Outbox { address: self.address, mac: port.mac, packets: &mut self.packets };
        let request = Operation::Request { epoch: Some(epoch) };
        outbox.push(Mac::BROADCAST, request, Ipv4Addr::UNSPECIFIED, self.address);
    }
}

#[cfg(test)]
mod tests;
