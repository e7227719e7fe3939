//! The hosts that ask the whole network for one address. Every node hears them, unless it's cut off.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use qgate_types::Demand;

/// A host that gets no answer asks about once a second (RFC 1122, section 2.3.2.1). Anything much
/// sooner is a copy.
pub(crate) const QUESTION_GAP_MIN: Duration = Duration::from_millis(400);
const QUESTIONS_IN_VAIN: u32 = 3;
const ASKERS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Askers(BTreeMap<Ipv4Addr, Asker>);

struct Asker {
    asked_at: Instant,
    questions: u32,
    /// Its questions since it last answered this node.
    unanswered: u32,
}

impl Askers {
    /// Says whether the host asks again, and so should show that it still hears this node.
    pub(crate) fn note(&mut self, now: Instant, host: Ipv4Addr) -> bool {
        let has_room = self.0.len() < ASKERS_MAX;
        match self.0.get_mut(&host) {
            Some(it) if now >= it.asked_at + QUESTION_GAP_MIN => {
                (it.asked_at, it.questions) = (now, it.questions.saturating_add(1));
                it.unanswered = it.unanswered.saturating_add(1);
                return true;
            }
            None if has_room => {
                self.0.insert(host, Asker { asked_at: now, questions: 1, unanswered: 1 });
            }
            _ => {}
        }
        false
    }

    /// Notes that a host has answered this node, and says whether it is one of these.
    pub(crate) fn handle_answer(&mut self, host: Ipv4Addr) -> bool {
        self.0.get_mut(&host).map(|it| it.unanswered = 0).is_some()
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
            (_, ..QUESTIONS_IN_VAIN) => Demand::Insistent,
            _ => Demand::None,
        };
        self.0.values().map(demand).max().unwrap_or_default()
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
                askers.note(at(ms), Ipv4Addr::new(10, 0, 0, host));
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
