//! Keeps a dead unit behind a gateway, or a poll that is always ignored or ends the connection, from
//! using up the time of the other requests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qgate_types::Instant;
use smallvec::SmallVec;

use crate::ReadPdu;
use crate::line::flight::Job;
use crate::line::timing::TURNAROUND;

/// For how long after a station's request the line's own reads may follow it to its unit.
const ESCORT: Duration = Duration::from_secs(1);
const IGNORED_MAX: usize = 32;
const ANSWERED_MAX: usize = 4096;
const TRIED_MAX: usize = 256;
/// So many polls that begin to fail, with no answer of their unit between, speak against more to come.
const NEW_FAILURES_MAX: usize = 3;
/// A poll that has failed is forgotten once no station has asked it for so long.
const IGNORED_FOR: Duration = Duration::from_secs(900);
/// The end of the connection can cost a write, or stop a drive. That counts like a wait of this length.
const ENDING_COST: Duration = Duration::from_secs(8);

/// The units that have failed to answer.
///
/// A failure counts against a unit only if another has answered since its last, which shows that
/// the gateway itself is well. So a controller with a single unit is never backed off from.
///
/// A live unit may say nothing to a read of registers that it lacks. So once it has answered a poll, only
/// a poll that it has answered can count against it. Any other failure is that poll's own, and a series of
/// new ones shuts out only the polls that it has never answered.
#[derive(Default)]
pub(crate) struct Units {
    failing: BTreeMap<u8, Failing>,
    /// The polls that have not been answered since they timed out or ended a connection, oldest first.
    ignored: Vec<Ignored>,
    /// The polls that each unit of a gateway is known to answer.
    answered: BTreeMap<u8, BTreeSet<ReadPdu>>,
    /// By bit, the units that have answered anything.
    heard: [u128; 2],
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
    /// The end of the present back-off, and of the last that applied to polls.
    next_at: Instant,
    next_poll_at: Instant,
    /// Only a write that fails puts off other writes.
    next_write_at: Instant,
    /// What the last failure cost the line, and whether a write has been answered since.
    cost: Duration,
    has_writers: bool,
    retry: Option<Retry>,
    /// The one poll that has failed, if nothing else speaks against the unit. Others still pass.
    only: Option<ReadPdu>,
    /// The back-off applies to the polls that it has answered, too.
    skips_answered: bool,
    /// The polls that have had their try in this round.
    tried: BTreeSet<ReadPdu>,
    /// The last try went to a poll that it has never answered, so the next is for one that it has.
    favours_answered: bool,
    /// A poll whose turn it is has been skipped, and has until then to make the next try.
    reserved_until: Instant,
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
    /// Its first failure came after its unit's last answer.
    is_new: bool,
    answers_at_failure: u64,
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

    /// Whether `job` should be given back unsent, since its unit is dead.
    pub(crate) fn backs_off(&mut self, job: &Job, now: Instant) -> bool {
        let (unit, pdu) = (job.unit(), job.pdu());
        let is_answered = self.is_answered(unit, pdu) == Some(true);
        let Some(failing) = self.failing.get_mut(&unit) else { return false };
        if job.is_write() {
            return now < failing.next_write_at;
        } else if failing.spares(pdu, is_answered) {
            return false;
        }
        let has_turn =
            if failing.favours_answered { is_answered } else { !failing.tried.contains(pdu) };
        if has_turn && now < failing.next_poll_at {
            failing.reserved_until = failing.next_poll_at + pause(failing.cost, failing.back_offs);
        }
        now < failing.next_poll_at || !has_turn && now < failing.reserved_until
    }

    /// Whether `unit` has answered this poll, if it is known to have answered any.
    fn is_answered(&self, unit: u8, pdu: &[u8]) -> Option<bool> {
        self.answered.get(&unit).map(|it| it.contains(pdu))
    }

    /// Whether the failure of this request would say nothing of its unit's polls.
    fn is_own_failure(&self, unit: u8, pdu: &[u8]) -> bool {
        let is_dead = |it: &Failing| it.skips_answered && it.next_poll_at > Instant::default();
        self.is_answered(unit, pdu) == Some(false) && !self.failing.get(&unit).is_some_and(is_dead)
    }

    /// Says whether a poll of a unit that is due for another try should leave that to the line.
    pub(crate) fn defer_try(&mut self, unit: u8, pdu: &[u8], now: Instant) -> bool {
        let is_answered = self.is_answered(unit, pdu) == Some(true);
        let is_due = |it: &&mut Failing| {
            it.next_poll_at > Instant::default() && it.has_writers && !it.spares(pdu, is_answered)
        };
        let failing = self.failing.get_mut(&unit).filter(is_due);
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

    /// Notes that a poll has had no answer of its unit, and says whether that starts or prolongs a back-off.
    pub(crate) fn note_ignored(
        &mut self,
        unit: u8,
        pdu: &[u8],
        now: Instant,
        waited: Duration,
    ) -> bool {
        let is_own = self.is_own_failure(unit, pdu);
        let Some(known) = self.ignored.iter_mut().find(|it| it.unit == unit && it.pdu == pdu)
        else {
            self.ignored.drain(..(self.ignored.len() + 1).saturating_sub(IGNORED_MAX));
            let (pdu, next_at) = (pdu.to_vec(), now);
            self.ignored.push(Ignored {
                unit,
                pdu,
                has_unit_answered: false,
                is_new: true,
                answers_at_failure: self.answers,
                has_ended_connection: false,
                back_offs: 0,
                next_at,
            });
            return false;
        };
        let is_line_well =
            std::mem::replace(&mut known.answers_at_failure, self.answers) < self.answers;
        if std::mem::take(&mut known.has_unit_answered) || is_own && is_line_well {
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

    pub(crate) fn note_answer(&mut self, job: &Job) {
        (self.answers, self.last_heard) = (self.answers + 1, Some(job.unit()));
        self.heard[usize::from(job.unit() / 128)] |= 1 << (job.unit() % 128);
        if self.asked.len() > 1 && matches!(job, Job::Poll(_)) {
            let answered = self.answered.entry(job.unit()).or_default();
            if !answered.contains(job.pdu()) && answered.len() < ANSWERED_MAX / self.asked.len() {
                answered.insert(job.pdu().into());
            }
        }
    }

    /// Ends the suspicion of a unit that has answered `request`, and of that request.
    pub(crate) fn clear(&mut self, unit: u8, request: &[u8]) {
        self.ignored.retain(|it| it.unit != unit || it.pdu != request);
        for it in self.ignored.iter_mut().filter(|it| it.unit == unit) {
            (it.has_unit_answered, it.is_new) = (true, false);
            self.answered.entry(unit).and_modify(|answered| _ = answered.remove(&it.pdu[..]));
        }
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
        self.count_failure(unit, None, now, waited).put_polls_off(now, true);
    }

    /// Has the next failure of `unit` count, although no other unit has answered since its last. One
    /// that has ever answered may only have lost a frame.
    pub(crate) fn blame(&mut self, unit: u8) {
        if self.heard[usize::from(unit / 128)] & 1 << (unit % 128) == 0 {
            let first = Failing { answers_at_failure: self.answers, ..Failing::default() };
            self.failing.entry(unit).or_insert(first);
            self.answers += 1;
        }
    }

    /// Notes that a request held the line for `waited` in vain, and says whether that starts or
    /// prolongs a back-off.
    pub(crate) fn note_failure(&mut self, job: &Job, now: Instant, waited: Duration) -> bool {
        let (unit, pdu) = (job.unit(), job.pdu());
        let is_own = self.is_own_failure(unit, pdu);
        let new_failures = self.ignored.iter().filter(|it| it.unit == unit && it.is_new).count();
        if is_own && !job.is_write() && new_failures < NEW_FAILURES_MAX {
            return false;
        }
        let is_answered = self.is_answered(unit, pdu);
        let only = (!job.is_write() && is_answered.is_none()).then_some(pdu);
        let failing = self.count_failure(unit, only, now, waited);
        if job.is_write() {
            failing.next_write_at = failing.next_at;
        } else if now >= failing.next_poll_at {
            failing.note_try(pdu, is_answered);
        }
        if !(is_own && job.is_write()) {
            failing.put_polls_off(now, !is_own);
        }
        now < failing.next_at
    }

    fn count_failure(
        &mut self,
        unit: u8,
        only: Option<&[u8]>,
        now: Instant,
        waited: Duration,
    ) -> &mut Failing {
        let (answers_at_failure, first) = (self.answers, only.map(ReadPdu::from));
        let first = Failing { answers_at_failure, only: first, ..Failing::default() };
        let failing = self.failing.entry(unit).or_insert(first);
        (failing.cost, failing.has_writers, failing.retry) = (waited, false, None);
        failing.only.take_if(|it| only != Some(it));
        if std::mem::replace(&mut failing.answers_at_failure, self.answers) < self.answers {
            failing.back_offs += 1;
            failing.next_at = now + pause(waited, failing.back_offs);
        }
        failing
    }
}

impl Failing {
    fn spares(&self, poll: &[u8], is_answered: bool) -> bool {
        is_answered && !self.skips_answered || self.only.as_ref().is_some_and(|it| it[..] != *poll)
    }

    /// The tries go round the polls, since the unit may be back with other registers. A poll gets a second
    /// only if no other wanted a first, and that begins the next round.
    fn note_try(&mut self, poll: &[u8], is_answered: Option<bool>) {
        if !self.favours_answered && self.tried.contains(poll) || self.tried.len() == TRIED_MAX {
            self.tried.clear();
        }
        self.tried.insert(poll.into());
        self.favours_answered = !self.favours_answered && is_answered == Some(false);
    }

    fn put_polls_off(&mut self, now: Instant, answered_too: bool) {
        self.skips_answered |= answered_too;
        (self.next_poll_at, self.reserved_until) = (self.next_at, now);
    }
}

/// Four times what the attempt cost, doubling up to 32 times.
fn pause(cost: Duration, back_offs: u32) -> Duration {
    cost * (2 << back_offs.min(4))
}
