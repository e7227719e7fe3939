//! Tells from packets which connections nothing on this node will take. This has no I/O and reads no clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use qgate_config::Port;
use qgate_paths::PING_PORT;

use crate::arp::{Arp, Operation};
use crate::openings::Openings;
use crate::packet_socket::Opener;
use crate::stand_ins::Wanted;
use crate::{Attempt, Obstacle};

/// A host that asks for an address twice in this time got no answer.
const ASKING_TIME: Duration = Duration::from_millis(2500);
const QUESTIONS_MAX: usize = 1024;
/// The SYNs that are remembered, so that their repeats don't count.
const SYNS_KEPT: usize = 64;

/// What a survey says of the traffic at a node's addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Outlook {
    pub(crate) openings: Openings,
    pub(crate) stand_ins: Wanted,
    /// Each retrofitted controller's isolated interface.
    pub(crate) isolated: BTreeMap<Ipv4Addr, u32>,
    /// The machine's addresses and its cells' source addresses, whose traffic is no station's attempt.
    pub(crate) own: BTreeSet<Ipv4Addr>,
    /// The other nodes. One that has no route to a controller sends its checks of that path here.
    pub(crate) peers: BTreeSet<Ipv4Addr>,
}

impl Outlook {
    /// Whether a node answers the controller at `from` for the address `to`, or must never do so.
    pub(crate) fn has_own_use_for(&self, from: Ipv4Addr, to: Ipv4Addr) -> bool {
        self.is_listed([from, to]) || self.openings.is_floating(to)
    }

    fn is_listed(&self, ends @ [from, to]: [Ipv4Addr; 2]) -> bool {
        from == to
            || self.own.contains(&to)
            || self.stand_ins.contains_key(&ends)
            || self.openings.neighbours.iter().any(|it| [it.0, it.1] == ends)
    }
}

#[derive(Default)]
pub(crate) struct Lookout {
    pub(crate) outlook: Outlook,
    /// When a controller first asked for an address, and how often it has since.
    questions: BTreeMap<[Ipv4Addr; 2], (Instant, u32)>,
    syns: VecDeque<Opener>,
}

impl Lookout {
    /// The attempt that a SYN or a datagram is, unless the plant file has an opening for it.
    pub(crate) fn handle_opener(&mut self, opener: Opener) -> Option<Attempt> {
        let (Opener { interface, from, to, port, sequence }, all) =
            (opener, &self.outlook.openings);
        let is_blocked = if self.outlook.isolated.values().any(|&it| it == interface) {
            (all.is_floating(from) || all.is_floating(to))
                && ![&all.servers, &all.neighbours].iter().any(|it| it.contains(&(from, to, port)))
        } else {
            all.is_floating(to) && !all.ports(to).any(|it| it == port)
        };
        let is_check = port == Port::tcp(PING_PORT) && self.outlook.peers.contains(&from);
        if !is_blocked || is_check || self.syns.contains(&opener) {
            return None;
        } else if sequence.is_some() {
            self.syns.truncate(SYNS_KEPT);
            self.syns.push_front(opener);
        }
        Some(Attempt { port: Some(port), ..not_listed(from, to) })
    }

    /// The attempt that a controller's question shows, once it has gone unanswered.
    pub(crate) fn handle_arp(&mut self, now: Instant, interface: u32, arp: Arp) -> Option<Attempt> {
        let ends @ [from, to] = [arp.sender, arp.target];
        if self.outlook.isolated.get(&from) != Some(&interface)
            || arp.operation != (Operation::Request { epoch: None })
            || self.outlook.is_listed(ends)
        {
            return None;
        }
        if self.questions.len() >= QUESTIONS_MAX {
            self.questions.clear();
        }
        let asked = self.questions.entry(ends).or_insert((now, 0));
        *asked = if now < asked.0 + ASKING_TIME { (asked.0, asked.1 + 1) } else { (now, 1) };
        (asked.1 == 2).then(|| not_listed(from, to))
    }
}

fn not_listed(from: Ipv4Addr, to: Ipv4Addr) -> Attempt {
    Attempt {
        from: Some(from.into()),
        to: Some(to.into()),
        port: None,
        obstacle: Obstacle::NotListed,
    }
}
