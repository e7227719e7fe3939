//! Keeps a dead unit behind a gateway, or a poll that is always ignored or ends the connection, from
//! using up the time of the other requests.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_types::Instant;
use smallvec::SmallVec;

use crate::line::timing::TURNAROUND;

/// For how long after a station's request the line's own reads may follow it to its unit.
const ESCORT: Duration = Duration::from_secs(1);
const IGNORED_MAX: usize = 32;
/// A poll that has failed is forgotten once no station has asked it for so long.
const IGNORED_FOR: Duration = Duration::from_secs(900);
/// The end of the connection can cost a write, or stop a drive. That counts like a wait of this length.
const ENDING_COST: Duration = Duration::from_secs(8);

/// The units that have failed to answer.
///
/// A failure counts against a unit only if another has answered since its last, which shows that
/// the gateway itself is well. So a controller with a single unit is never backed off from.
#[derive(Default)]
pub(crate) struct Units {
    failing: BTreeMap<u8, Failing>,
    /// The polls that have not been answered since they timed out or ended a connection, oldest first.
    ignored: Vec<Ignored>,
    answers: u64,
    /// When each unit was last sent a station's request, and whether any was a write.
    asked: SmallVec<[(u8, Instant, bool); 1]>,
    /// The last unit that has answered a probe.
    pub(crate) last_probed: Option<u8>,
    /// The unit whose answer to a probe is to show that the gateway is well.
    pub(crate) witness: Option<u8>,
    /// How many writes had expired by the last failure.
    pub(crate) expired_writes: u64,
    /// A poll has had neither an answer nor a gateway's exception.
    pub(crate) has_timed_out: bool,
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
    /// What the last failure cost the line, and whether a write has been answered since.
    cost: Duration,
    has_writers: bool,
    retry: Option<Retry>,
}

/// A poll that the line asks in its station's place. Just after a write, the next is furthest away.
struct Retry {
    pdu: [u8; 5],
    at: Instant,
    /// It waits no longer than this for a write.
    latest: Instant,
}

/// A failure counts against a poll only if its unit has answered something else since its last.
struct Ignored {
    unit: u8,
    pdu: Vec<u8>,
    has_unit_answered: bool,
    has_ended_connection: bool,
    back_offs: u32,
    next_at: Instant,
}

impl Units {
    /// Notes that a station's request is sent.
    pub(crate) fn note_request(&mut self, unit: u8, is_write: bool, now: Instant) {
        match self.asked.iter_mut().find(|it| it.0 == unit) {
            Some(known) => *known = (unit, now, known.2 || is_write),
            None => self.asked.push((unit, now, is_write)),
        }
    }

    /// Whether no unit and no poll is under suspicion.
    pub(super) fn are_well(&self) -> bool {
        self.failing.is_empty() && self.ignored.is_empty() && self.witness.is_none()
    }

    pub(crate) fn is_failing(&self, unit: u8) -> bool {
        self.failing.contains_key(&unit)
    }

    pub(crate) fn was_written(&self, unit: u8) -> bool {
        self.asked.iter().any(|it| it.0 == unit && it.2)
    }

    /// Whether `unit` may have a watchdog that is waiting for silence.
    pub(crate) fn is_left_alone(&self, unit: u8, now: Instant) -> bool {
        self.asked.iter().any(|&(its, asked_at, _)| its == unit && now >= asked_at + ESCORT)
    }

    /// Whether a request for `unit` should be given back unsent.
    pub(crate) fn backs_off(&self, unit: u8, is_write: bool, now: Instant) -> bool {
        let next_at = |it: &Failing| if is_write { it.next_write_at } else { it.next_poll_at };
        self.failing.get(&unit).is_some_and(|failing| now < next_at(failing))
    }

    /// Says whether a poll of a unit that is due for another try should leave that to the line.
    pub(crate) fn defer_try(&mut self, unit: u8, pdu: &[u8], now: Instant) -> bool {
        let failing = self.failing.get_mut(&unit).filter(|it| it.back_offs > 0 && it.has_writers);
        let (Some(failing), Ok(pdu)) = (failing, pdu.try_into()) else { return false };
        let latest = now + 2 * failing.cost;
        failing.retry.get_or_insert(Retry { pdu, at: latest, latest });
        true
    }

    /// Notes that a write has been answered. The rest of a download would follow within the lull.
    pub(crate) fn note_write(&mut self, now: Instant) {
        for failing in self.failing.values_mut() {
            failing.has_writers = true;
            failing.retry.iter_mut().for_each(|it| it.at = it.latest.min(now + TURNAROUND));
        }
    }

    /// When the line next makes such a try.
    pub(crate) fn retry_at(&self) -> Instant {
        let times = self.failing.values().filter_map(|it| Some(it.retry.as_ref()?.at));
        times.min().unwrap_or(Instant::NEVER)
    }

    /// Takes the unit and the PDU of one that is due.
    pub(crate) fn take_retry(&mut self, now: Instant) -> Option<(u8, [u8; 5])> {
        let mut all = self.failing.iter_mut();
        all.find_map(|(&unit, it)| Some((unit, it.retry.take_if(|it| now >= it.at)?.pdu)))
    }

    /// Whether this very poll should be given back unsent.
    pub(crate) fn ignores(&self, unit: u8, pdu: &[u8], now: Instant) -> bool {
        self.ignored.iter().any(|it| now < it.next_at && it.unit == unit && it.pdu == pdu)
    }

    /// Notes that a poll has timed out, and says whether that starts or prolongs a back-off.
    pub(crate) fn note_ignored(
        &mut self,
        unit: u8,
        pdu: &[u8],
        now: Instant,
        waited: Duration,
    ) -> bool {
        let Some(known) = self.ignored.iter_mut().find(|it| it.unit == unit && it.pdu == pdu)
        else {
            self.ignored.drain(..(self.ignored.len() + 1).saturating_sub(IGNORED_MAX));
            let (pdu, next_at) = (pdu.to_vec(), now);
            self.ignored.push(Ignored {
                unit,
                pdu,
                has_unit_answered: false,
                has_ended_connection: false,
                back_offs: 0,
                next_at,
            });
            return false;
        };
        if std::mem::take(&mut known.has_unit_answered) {
            known.back_offs += 1;
            known.next_at = now + pause(waited, known.back_offs);
        }
        now < known.next_at
    }

    /// Notes that a connection has ended under a poll, which cost the line `waited`. Says whether that
    /// starts or prolongs a back-off.
    pub(crate) fn note_ending(
        &mut self,
        unit: u8,
        pdu: &[u8],
        now: Instant,
        waited: Duration,
    ) -> bool {
        let has_writers = self.asked.iter().any(|it| it.2);
        let cost = if has_writers { waited.max(ENDING_COST) } else { waited };
        let backs_off = self.note_ignored(unit, pdu, now, cost);
        let known = self.ignored.iter_mut().find(|it| it.unit == unit && it.pdu == pdu);
        known.expect("it has just been noted").has_ended_connection = true;
        backs_off
    }

    /// Whether this very poll has ended a connection, and has not been answered since.
    pub(crate) fn may_end_connection(&self, unit: u8, pdu: &[u8]) -> bool {
        self.ignored.iter().any(|it| it.has_ended_connection && it.unit == unit && it.pdu == pdu)
    }

    pub(crate) fn forget_old_polls(&mut self, now: Instant) {
        self.ignored.retain(|it| now < it.next_at + IGNORED_FOR);
    }

    pub(crate) fn note_answer(&mut self, unit: u8) {
        (self.answers, self.last_heard) = (self.answers + 1, Some(unit));
    }

    /// Ends the suspicion of a unit that has answered `request`, and of that request.
    pub(crate) fn clear(&mut self, unit: u8, request: &[u8]) {
        self.ignored.retain_mut(|it| {
            it.has_unit_answered |= it.unit == unit;
            it.unit != unit || it.pdu != request
        });
        self.witness = None;
        self.failing.remove(&unit);
    }

    /// Notes a poll whose reply has gone to nobody and cost the line `waited`, as the next will too.
    /// A write that has expired since the last is as good a reason to back off as another unit's answer.
    pub(crate) fn note_vain_poll(
        &mut self,
        unit: u8,
        now: Instant,
        waited: Duration,
        expired_writes: u64,
    ) {
        self.answers +=
            u64::from(std::mem::replace(&mut self.expired_writes, expired_writes) < expired_writes);
        self.note_failure(unit, false, now, waited);
    }

    /// Has the next failure of `unit` count, although no other unit has answered since its last.
    pub(crate) fn blame(&mut self, unit: u8) {
        let first = Failing { answers_at_failure: self.answers, ..Failing::default() };
        self.failing.entry(unit).or_insert(first);
        self.answers += 1;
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
        (failing.cost, failing.has_writers, failing.retry) = (waited, false, None);
        if failing.answers_at_failure < self.answers {
            failing.answers_at_failure = self.answers;
            failing.back_offs += 1;
            failing.next_poll_at = now + pause(waited, failing.back_offs);
        }
        if was_write {
            failing.next_write_at = failing.next_poll_at;
        }
        now < failing.next_poll_at
    }
}

/// Four times what the attempt cost, doubling up to 32 times.
fn pause(cost: Duration, back_offs: u32) -> Duration {
    cost * (2 << back_offs.min(4))
}
