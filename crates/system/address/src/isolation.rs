//! The evidence that a retrofitted controller is on the isolated network, and that this network
//! is not the stations'.

use std::net::Ipv4Addr;
use std::time::Instant;

use crate::Trouble;
use crate::arp::{Frame, Mac, Outbox};
use crate::speaker::MISSED_PROBES;
use crate::survey::IsolatedPort;

pub(crate) struct Isolation {
    pub(crate) port: IsolatedPort,
    /// The hardware address from which the controller answered there.
    pub(crate) controller: Option<Mac>,
    /// While the two networks count as joined, the probes since a packet last crossed.
    joined: Option<u32>,
    /// A peer has seen a bypass, so that answer may be out of date.
    pub(crate) is_doubted: bool,
    /// When the controller last answered such a doubt.
    pub(crate) confirmed_at: Option<Instant>,
}

impl Isolation {
    pub(crate) fn new(port: IsolatedPort) -> Self {
        Self { port, controller: None, joined: None, is_doubted: false, confirmed_at: None }
    }

    /// Notes that a packet from one of the two networks was heard on the other.
    pub(crate) fn handle_crossing(&mut self) {
        (self.controller, self.joined) = (None, Some(0));
    }

    /// Notes an answer from a host that isn't a node, and says whether it's the first.
    pub(crate) fn handle_answer(&mut self, now: Instant, mac: Mac) -> bool {
        if !self.is_joined() && std::mem::take(&mut self.is_doubted) {
            self.confirmed_at = Some(now);
        }
        !self.is_joined() && self.controller.replace(mac).is_none()
    }

    pub(crate) fn is_joined(&self) -> bool {
        self.joined.is_some()
    }

    pub(crate) fn probe(&mut self, address: Ipv4Addr, frames: &mut Vec<Frame>) {
        if self.port.has_carrier {
            self.joined = self.joined.filter(|&probes| probes < MISSED_PROBES).map(|it| it + 1);
            Outbox { address, link: self.port.link, frames }.probe(0);
        }
    }

    pub(crate) fn trouble(&self) -> Option<Trouble> {
        let kind = if self.is_joined() { Trouble::Joined } else { Trouble::NotIsolated };
        self.controller.is_none().then(|| kind(self.port.name.clone()))
    }
}
