//! Keeps one dead unit behind a gateway from using up the time of the healthy ones.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_cell::Instant;

/// The units that have failed to answer.
///
/// A failure counts against a unit only if another has answered since its last, which shows that
/// the gateway itself is well. So a controller with a single unit is never backed off from.
#[derive(Default)]
pub(crate) struct Units {
    failing: BTreeMap<u8, Failing>,
    answers: u64,
    /// The unit that answered most recently.
    pub(crate) last_heard: Option<u8>,
}

#[derive(Default)]
struct Failing {
    answers_at_failure: u64,
    back_offs: u32,
    next_poll_at: Instant,
    /// Only a write that fails puts off other writes.
    next_write_at: Instant,
}

impl Units {
    /// Whether a request for `unit` should be given back unsent.
    pub(crate) fn backs_off(&self, unit: u8, is_write: bool, now: Instant) -> bool {
        let next_at = |it: &Failing| if is_write { it.next_write_at } else { it.next_poll_at };
        self.failing.get(&unit).is_some_and(|failing| now < next_at(failing))
    }

    pub(crate) fn note_answer(&mut self, unit: u8) {
        self.answers += 1;
        self.last_heard = Some(unit);
        self.failing.remove(&unit);
    }

    /// Notes that a request held the line for `waited` in vain, and says whether that starts or
    /// prolongs a back-off.
    pub(crate) fn note_failure(
        &mut self,
        unit: u8,
        was_write: bool,
        now: Instant,
        waited: Duration,
    ) -> bool {
        let first = Failing { answers_at_failure: self.answers, ..Failing::default() };
        let failing = self.failing.entry(unit).or_insert(first);
        if failing.answers_at_failure < self.answers {
            failing.answers_at_failure = self.answers;
            failing.back_offs += 1;
            // Four times what the attempt cost, doubling up to 32 times.
            failing.next_poll_at = now + waited * (2 << failing.back_offs.min(4));
        }
        if was_write {
            failing.next_write_at = failing.next_poll_at;
        }
        now < failing.next_poll_at
    }
}
