//! The links between the nodes, and those from the stations.

use std::time::Duration;

use fastrand::Rng;

use crate::NodeIndex;
use crate::clock::{Time, between, ms};
use crate::env::{Action, Env};
use crate::field::Caller;
use crate::name::Name;

/// How late a packet can be that arrives out of order.
pub(crate) const REORDERED_BY_MAX: Duration = ms(300);

/// How the links treat packets.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQuality {
    /// A packet takes from half of this to all of it.
    pub latency: Duration,
    /// The share of packets that are lost.
    pub loss: f64,
    /// The share that arrive twice.
    pub repeats: f64,
    /// The share that arrive out of order.
    pub reordered: f64,
    /// The share that are altered, which only a faulty peer can do.
    pub garbled: f64,
}

/// The state of the six one-way links.
#[derive(Default)]
pub(crate) struct Network {
    links: [[Link; 3]; 3],
    /// Until then, no packet passes a node's own cable.
    pub(crate) unplugged_until: [Time; 3],
    /// Until then, packets wait in a node's own cable.
    pub(crate) cable_stalled_until: [Time; 3],
    /// Until then, no packet passes between a node and the stations.
    pub(crate) stations_cut_until: [Time; 3],
    /// Until then, a node gets no history from a peer.
    pub(crate) history_stalled_until: [Time; 3],
    /// The share of the stations' packets that is lost, until some time.
    pub(crate) station_loss: (f64, Time),
    /// A quality that replaces the usual until some time.
    pub(crate) degraded: Option<(LinkQuality, Time)>,
}

/// One direction between two nodes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Link {
    /// Until then, packets vanish.
    pub(crate) cut_until: Time,
    /// Until then, packets wait in the link, as they do in TCP during a short cut.
    pub(crate) held_until: Time,
    /// Until then, the sender's socket has no room.
    pub(crate) full_until: Time,
    /// Packets take so much longer, until some time.
    pub(crate) delay: (Duration, Time),
    last_arrival: Time,
}

impl LinkQuality {
    /// Every packet arrives once, in order.
    pub fn clear(latency: Duration) -> Self {
        Self { latency, ..Self::default() }
    }
}

impl Network {
    /// Ends all its faults. A packet that arrives by `due_at` is not overtaken, which would be a new one.
    pub(crate) fn heal(&mut self, due_at: Time) {
        let old = std::mem::take(self);
        for (link, old) in self.links.iter_mut().flatten().zip(old.links.iter().flatten()) {
            link.last_arrival = old.last_arrival.min(due_at);
        }
    }

    pub(crate) fn link(&mut self, from: NodeIndex, to: NodeIndex) -> &mut Link {
        &mut self.links[from][to]
    }

    pub(crate) fn is_cut(&self, from: NodeIndex, to: NodeIndex, now: Time) -> bool {
        now < self.links[from][to]
            .cut_until
            .max(self.unplugged_until[from])
            .max(self.unplugged_until[to])
    }

    /// From when on the sender's socket has room.
    pub(crate) fn full_until(&self, from: NodeIndex, to: NodeIndex) -> Time {
        self.links[from][to].full_until
    }

    /// The earliest that a packet on this link can arrive.
    pub(crate) fn held_until(&self, from: NodeIndex, to: NodeIndex) -> Time {
        let cables = self.cable_stalled_until[from].max(self.cable_stalled_until[to]);
        self.links[from][to].held_until.max(cables)
    }

    pub(crate) fn are_stations_cut(&self, node: NodeIndex, now: Time) -> bool {
        now < self.stations_cut_until[node].max(self.unplugged_until[node])
    }

    /// Whether packets pass between a node and the stations, neither cut nor stalled.
    pub(crate) fn stations_reach(&self, node: NodeIndex, now: Time) -> bool {
        !self.are_stations_cut(node, now) && self.cable_stalled_until[node] <= now
    }
}

impl Env {
    /// Decides whether the next packet between a node and a station is lost.
    pub(crate) fn loses_station_packet(&mut self, node: NodeIndex) -> bool {
        let (share, until) = self.network.station_loss;
        self.network.are_stations_cut(node, self.now) || self.now < until && self.chance(share)
    }

    /// Puts a packet on a link, whose quality decides its fate.
    pub(crate) fn send_packet(&mut self, from: Caller, to: Name, mut bytes: Vec<u8>) {
        let links = match self.network.degraded {
            Some((degraded, until)) if self.now < until => degraded,
            _ => self.settings.links,
        };
        if self.network.is_cut(from.node, to.node, self.now) || self.chance(links.loss) {
            return;
        }
        if self.chance(links.garbled) {
            garble(&mut bytes, &mut self.rng);
        }
        let held_until = self.network.held_until(from.node, to.node);
        let late_at =
            held_until.max(self.now + between(&mut self.rng, links.latency, REORDERED_BY_MAX));
        if self.chance(links.reordered) {
            return self.at(late_at, Action::Packet { from, to, bytes });
        }
        if self.chance(links.repeats) {
            self.at(late_at, Action::Packet { from, to, bytes: bytes.clone() });
        }
        let arrival = self.now + self.about(links.latency);
        let link = self.network.link(from.node, to.node);
        let arrival = if self.now < link.delay.1 { arrival + link.delay.0 } else { arrival };
        link.last_arrival = arrival.max(link.last_arrival).max(held_until);
        let in_order = link.last_arrival;
        self.at(in_order, Action::Packet { from, to, bytes });
    }
}

/// Makes one small change, since a packet that still parses reaches the most code.
fn garble(bytes: &mut Vec<u8>, rng: &mut Rng) {
    const LARGEST_VARINT: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
    let at = rng.usize(..bytes.len());
    match rng.u8(..8) {
        0 => bytes[at] ^= 1 << rng.u8(..8),
        1 => bytes[at] = rng.u8(..),
        2 => bytes[at] = rng.u8(..4),
        3 => bytes[at] = bytes[at].wrapping_add_signed(rng.i8(-3..=3)),
        4 => drop(bytes.splice(at..=at, LARGEST_VARINT)),
        5 => bytes.truncate(at),
        6 => drop(bytes.drain(at..rng.usize(at..=bytes.len()))),
        _ => bytes.extend_from_within(at..),
    }
}
