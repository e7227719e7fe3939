//! The hosts that ask the whole network for one address. Every node hears them, unless it's cut off.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use qgate_types::Demand;

use crate::arp::Frame;

/// A host that gets no answer asks about once a second (RFC 1122, section 2.3.2.1). Anything much
/// sooner is a copy.
pub(crate) const QUESTION_GAP_MIN: Duration = Duration::from_millis(400);
const QUESTIONS_IN_VAIN: u32 = 3;
/// The last of these may be on its way.
const PROBES_IN_VAIN: u32 = 3;
const ASKERS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Askers(BTreeMap<Ipv4Addr, Asker>);

struct Asker {
    asked_at: Instant,
    questions: u32,
    has_answered: bool,
    /// This node's probes since it last did. Its first question counts as one.
    unanswered: u32,
}

impl Askers {
    /// Says whether the host asks again, and so should show that it still hears this node.
    pub(crate) fn note(&mut self, now: Instant, host: Ipv4Addr) -> bool {
        let has_room = self.0.len() < ASKERS_MAX;
        match self.0.get_mut(&host) {
            Some(it) if now >= it.asked_at + QUESTION_GAP_MIN => {
                (it.asked_at, it.questions) = (now, it.questions.saturating_add(1));
                return true;
            }
            None if has_room => {
                let asker =
                    Asker { asked_at: now, questions: 1, has_answered: false, unanswered: 1 };
                self.0.insert(host, asker);
            }
            _ => {}
        }
        false
    }

    /// Notes that this node probes a host, and says whether it is one of these.
    pub(crate) fn handle_probe(&mut self, host: Ipv4Addr) -> bool {
        self.0.get_mut(&host).map(|it| it.unanswered = it.unanswered.saturating_add(1)).is_some()
    }

    /// Notes that a host has answered this node, and says whether it is one of these.
    pub(crate) fn handle_answer(&mut self, host: Ipv4Addr) -> bool {
        self.0.get_mut(&host).map(|it| (it.has_answered, it.unanswered) = (true, 0)).is_some()
    }

    pub(crate) fn advance(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.asked_at + Demand::MEMORY);
    }

    pub(crate) fn wake_at(&self) -> Option<Instant> {
        self.0.values().map(|it| it.asked_at + Demand::MEMORY).min()
    }

    pub(crate) fn demand(&self) -> Demand {
        let demand = |it: &Asker| match (it.questions, it.unanswered) {
            (..QUESTIONS_IN_VAIN, _) => Demand::Asked,
            (_, PROBES_IN_VAIN..) => Demand::None,
            _ if it.has_answered => Demand::Insistent,
            _ => Demand::Asked,
        };
        self.0.values().map(demand).max().unwrap_or_default()
    }
}

/// Has the hosts that keep asking take turns to be probed, whichever addresses they ask for.
#[derive(Default)]
pub(crate) struct Turns {
    hosts: BTreeMap<Ipv4Addr, Turn>,
    probed_at: Option<Instant>,
}

struct Turn {
    asked_at: Instant,
    probed_at: Option<Instant>,
    probe: Option<Frame>,
}

impl Turns {
    pub(crate) fn enlist(&mut self, now: Instant, host: Ipv4Addr, probe: Frame) {
        let probed_at = self.hosts.get(&host).and_then(|it| it.probed_at);
        let probe = probed_at.is_none_or(|at| now >= at + QUESTION_GAP_MIN).then_some(probe);
        self.hosts.insert(host, Turn { asked_at: now, probed_at, probe });
    }

    pub(crate) fn has(&self, host: Ipv4Addr) -> bool {
        self.hosts.contains_key(&host)
    }

    /// The probe for the host that has gone longest without one, if it is time for another.
    pub(crate) fn next(&mut self, now: Instant) -> Option<(Ipv4Addr, Frame)> {
        if self.probed_at.is_some_and(|at| now < at + QUESTION_GAP_MIN) {
            return None;
        }
        self.hosts.retain(|_, it| now < it.asked_at + Demand::MEMORY);
        let waiting = self.hosts.iter_mut().filter(|(_, it)| it.probe.is_some());
        let (&host, turn) = waiting.min_by_key(|(_, it)| it.probed_at)?;
        (turn.probed_at, self.probed_at) = (Some(now), Some(now));
        Some((host, turn.probe.take()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_repeated_questions_of_a_host_that_answers_are_insistent() {
        let demand = |questions: &[(u64, u8)], at_ms| {
            let (start, mut askers) = (Instant::now(), Askers::default());
            let at = |ms| start + Duration::from_millis(ms);
            for &(ms, host) in questions {
                askers.advance(at(ms));
                let host = Ipv4Addr::new(10, 0, 0, host);
                if askers.note(at(ms), host) {
                    askers.handle_probe(host);
                }
                askers.handle_answer(Ipv4Addr::new(10, 0, 0, 1));
            }
            askers.advance(at(at_ms));
            askers.demand()
        };
        let in_vain = |host| [(0, host), (1_000, host), (2_000, host)];
        assert_eq!(demand(&in_vain(1), 2_000), Demand::Insistent);
        assert_eq!(demand(&in_vain(1), 9_000), Demand::None);
        assert_eq!(demand(&in_vain(2), 2_000), Demand::None);
        assert_eq!(demand(&[(0, 1), (1_000, 2), (2_000, 3)], 2_000), Demand::Asked);
        assert_eq!(demand(&[(0, 1), (1, 1), (2, 1)], 2), Demand::Asked);
        assert_eq!(demand(&[(0, 1), (9_000, 1), (18_000, 1)], 18_000), Demand::Asked);
    }
}
