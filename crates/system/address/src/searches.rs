//! Whether a station's host answers this node, when the holder of its address has lost touch with it.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use qgate_types::Demand;

use crate::askers::QUESTION_GAP_MIN;
use crate::speaker::PROBE_GAP;

/// How long a search counts.
const MEMORY: Duration = PROBE_GAP;
/// One for each of a holder's event loops. A switch may shut a port that sends much ARP.
const PROBES_MAX: usize = 4;

/// The probes of the last second. One serves all the addresses that want it.
#[derive(Default)]
pub(crate) struct Searches(Vec<Probe>);

struct Probe {
    host: Ipv4Addr,
    sent_at: Instant,
    is_answered: bool,
    addresses: BTreeSet<IpAddr>,
}

/// What the latest search for one address has shown.
#[derive(Clone, Copy)]
pub(crate) struct Finding {
    /// It is `Asked` if no probe could be spared.
    pub(crate) demand: Demand,
    pub(crate) until: Instant,
}

impl Searches {
    /// Begins a search, and says whether that takes a new probe.
    pub(crate) fn begin(
        &mut self,
        now: Instant,
        address: IpAddr,
        host: Ipv4Addr,
    ) -> (Finding, bool) {
        self.0.retain_mut(|it| {
            it.addresses.remove(&address);
            now < it.sent_at + MEMORY
        });
        let serves = |it: &Probe| it.host == host && now < it.sent_at + QUESTION_GAP_MIN;
        let is_new = self.0.len() < PROBES_MAX && !self.0.iter().any(serves);
        if is_new {
            self.0.push(Probe { host, sent_at: now, is_answered: false, addresses: [].into() });
        }
        let demand = self.0.iter_mut().find(|it| serves(it)).map_or(Demand::Asked, |probe| {
            probe.addresses.insert(address);
            if probe.is_answered { Demand::Insistent } else { Demand::None }
        });
        (Finding { demand, until: now + MEMORY }, is_new)
    }

    /// Notes that a host has answered this node, and gives the addresses that waited for it.
    pub(crate) fn handle_answer(&mut self, host: Ipv4Addr) -> BTreeSet<IpAddr> {
        let mut waiting = BTreeSet::new();
        for probe in self.0.iter_mut().filter(|it| it.host == host) {
            probe.is_answered = true;
            waiting.append(&mut probe.addresses);
        }
        waiting
    }
}
