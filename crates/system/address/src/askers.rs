//! The hosts that ask the whole network for one address. Every node hears them, unless it's cut off.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use qgate_types::Demand;

/// A host that gets no answer asks about once a second (RFC 1122, section 2.3.2.1). Anything much
/// sooner is a copy.
const GAP_MIN: Duration = Duration::from_millis(400);
const QUESTIONS_IN_VAIN: u32 = 3;
const HOSTS_MAX: usize = 16;

/// When each last asked, and how often it has in a row.
#[derive(Default)]
pub(crate) struct Askers(BTreeMap<Ipv4Addr, (Instant, u32)>);

impl Askers {
    /// Says whether the host has asked before.
    pub(crate) fn note(&mut self, now: Instant, host: Ipv4Addr) -> bool {
        let has_room = self.0.len() < HOSTS_MAX;
        match self.0.get_mut(&host) {
            Some((at, count)) if now >= *at + GAP_MIN => {
                (*at, *count) = (now, count.saturating_add(1));
                return true;
            }
            None if has_room => drop(self.0.insert(host, (now, 1))),
            _ => {}
        }
        false
    }

    /// Notes that a host has answered this node, and so can hear it.
    pub(crate) fn handle_answer(&mut self, host: Ipv4Addr) {
        self.0.entry(host).and_modify(|(_, count)| *count = 0);
    }

    pub(crate) fn hosts(&self) -> Vec<Ipv4Addr> {
        self.0.keys().copied().collect()
    }

    pub(crate) fn advance(&mut self, now: Instant) {
        self.0.retain(|_, &mut (at, _)| now < at + Demand::MEMORY);
    }

    pub(crate) fn wake_at(&self) -> Option<Instant> {
        self.0.values().map(|&(at, _)| at + Demand::MEMORY).min()
    }

    pub(crate) fn demand(&self) -> Demand {
        match self.0.values().map(|&(_, count)| count).max() {
            None => Demand::None,
            Some(..QUESTIONS_IN_VAIN) => Demand::Asked,
            Some(_) => Demand::Insistent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_hosts_repeated_questions_are_insistent() {
        let demand = |questions: &[(u64, u8)], at_ms| {
            let (start, mut askers) = (Instant::now(), Askers::default());
            let at = |ms| start + Duration::from_millis(ms);
            for &(ms, host) in questions {
                askers.advance(at(ms));
                askers.note(at(ms), Ipv4Addr::new(10, 0, 0, host));
            }
            askers.advance(at(at_ms));
            askers.demand()
        };
        let in_vain = [(0, 1), (1_000, 1), (2_000, 1)];
        assert_eq!(demand(&in_vain, 2_000), Demand::Insistent);
        assert_eq!(demand(&in_vain, 9_000), Demand::None);
        assert_eq!(demand(&[(0, 1), (1_000, 2), (2_000, 3)], 2_000), Demand::Asked);
        assert_eq!(demand(&[(0, 1), (1, 1), (2, 1)], 2), Demand::Asked);
        assert_eq!(demand(&[(0, 1), (9_000, 1), (18_000, 1)], 18_000), Demand::Asked);
    }
}
