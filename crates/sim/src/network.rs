//! The links between the nodes.

use std::time::Duration;

use fastrand::Rng;

use crate::NodeIndex;
use crate::clock::{Time, between, ms};
use crate::env::{Action, Env};
use crate::field::Caller;

/// How the links treat packets.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQuality {
    /// A packet takes from half of this to all of it.
    pub latency: Duration,
    /// The share of packets that are lost.
    pub loss: f64,
    /// The share that arrive twice.
    pub repeats: f64,
    /// The share that arrive out of order, up to 300 ms late.
    pub reordered: f64,
    /// The share that are altered, which only a faulty peer can do.
    pub garbled: f64,
}

/// The state of the six one-way links.
#[derive(Default)]
pub(crate) struct Network {
    links: [[Link; 3]; 3],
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
    last_arrival: Time,
}

impl LinkQuality {
    /// Every packet arrives once, in order.
    pub fn clear(latency: Duration) -> Self {
        Self { latency, ..Self::default() }
    }
}

impl Network {
    pub(crate) fn link(&mut self, from: NodeIndex, to: NodeIndex) -> &mut Link {
        &mut self.links[from][to]
    }

    pub(crate) fn is_cut(&self, from: NodeIndex, to: NodeIndex, now: Time) -> bool {
        now < self.links[from][to].cut_until
    }
}

impl Env {
    /// Puts a packet on a link, whose quality decides its fate.
    pub(crate) fn send_packet(&mut self, from: Caller, to: NodeIndex, mut bytes: Vec<u8>) {
        let links = match self.network.degraded {
            Some((degraded, until)) if self.now < until => degraded,
            _ => self.settings.links,
        };
        if self.network.is_cut(from.node, to, self.now) || self.chance(links.loss) {
            return;
        }
        if self.chance(links.garbled) {
            garble(&mut bytes, &mut self.rng);
        }
        let late_at = self.now + between(&mut self.rng, links.latency, ms(300));
        if self.chance(links.reordered) {
            return self.at(late_at, Action::Packet { from, to, bytes });
        }
        if self.chance(links.repeats) {
            self.at(late_at, Action::Packet { from, to, bytes: bytes.clone() });
        }
        let arrival = self.now + self.about(links.latency);
        let link = self.network.link(from.node, to);
        link.last_arrival = arrival.max(link.last_arrival).max(link.held_until);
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
