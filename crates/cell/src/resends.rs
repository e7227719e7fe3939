//! Recognises a station's resend of a write whose answer it didn't get.
//!
//! Plants repeat identical writes all day, and some clients use one transaction id for everything,
//! so a repeat of an answered write is always a new command. Every node feeds this from its log,
//! since the resend often reaches a later leader.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::num::NonZeroU64;
use std::time::Duration;

use qgate_chain::{Answer, Origin, Outcome, Record, WallTime, Write};
use qgate_modbus::Span;
use qgate_modbus::function::{WRITE_COIL, WRITE_COILS, WRITE_REGISTER, WRITE_REGISTERS};

use crate::request::Delivery;
use crate::time::Instant;

/// How long after a write its repeat can be a resend.
pub(crate) const WINDOW: Duration = Duration::from_secs(10);
/// How many of a cell's newest writes are remembered in full. A resend of an older one is still
/// linked to it, but is carried out again, since a write in between may have overlapped it.
const RECENT_MAX: usize = 2048;
/// Resends that TCP held back arrive within this of each other.
const BURST: Duration = Duration::from_millis(20);
/// How many unanswered writes are remembered.
const UNANSWERED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Resends {
    recent: VecDeque<Attempt>,
    /// By [`Attempt::key`].
    unanswered: BTreeMap<u64, Unanswered>,
    /// Those that have since been resent, with the arrival of the latest resend. By the same key.
    resent: BTreeMap<u64, (Unanswered, WallTime)>,
    /// How many of the newest attempts haven't been checked for an overdue outcome.
    unchecked: usize,
}

/// What a new write is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    Fresh,
    /// A new attempt at the command first logged at this index.
    Retry(NonZeroU64),
    /// A resend of the confirmed write at `of`, whose effect still stands.
    Repeat {
        of: u64,
        first: NonZeroU64,
    },
}

struct Attempt {
    /// A digest of the station's host, the controller, the transaction id and the bytes.
    key: u64,
    index: u64,
    first: NonZeroU64,
    origin: Origin,
    at: Instant,
    time: WallTime,
    /// A digest of the controller's name.
    controller: u32,
    /// The station's port.
    port: u16,
    /// What it sets, if that is known and setting it twice changes nothing.
    sets: Option<Span>,
    ids_advance: bool,
    /// From its arrival until it was sent, once that is known.
    waited_us: u32,
    result: Fate,
    missed: Missed,
    /// It went without an outcome for long enough that its station may have given up.
    was_overdue: bool,
    /// Its station's machine was slow to acknowledge the answer, and may never have got it.
    was_unacknowledged: bool,
    /// A later attempt has taken its place.
    superseded: bool,
}

/// Whether a write's station went without the answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Missed {
    No,
    /// Its node was lost around that moment.
    Feared,
    /// Its node has said so.
    Known,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Open,
    Confirmed,
    /// Answered with an exception, or with more than an echo.
    Answered,
    Dropped,
    Unknown,
}

#[derive(Clone, Copy)]
struct Unanswered {
    index: u64,
    first: NonZeroU64,
    at: Instant,
    time: WallTime,
}

impl Resends {
    pub(crate) fn kinship(&self, now: Instant, write: &Write<'_>) -> Kinship {
        if self.unanswered.is_empty() && write.ids_advance {
            return Kinship::Fresh;
        }
        let key = key(write);
        let listed = self.unanswered.get(&key).filter(|earlier| now.since(earlier.at) <= WINDOW);
        let earlier = listed.map(|earlier| (earlier.index, earlier.first));
        match earlier {
            Some((of, _)) if self.was_false_alarm(of, write) => Kinship::Fresh,
            Some((of, first)) => self.kinship_to_unanswered(of, first),
            None if write.ids_advance => Kinship::Fresh,
            None => self.kinship_to_unlisted(key, write),
        }
    }

    /// The first attempt at a write that came too late to be forwarded, perhaps long after the
    /// station sent it. This is only a label, so it rests on less than [`Self::kinship`] does.
    pub(crate) fn first_of_expired(&self, write: &Write<'_>) -> Option<NonZeroU64> {
        let key = key(write);
        // The station has meanwhile got a later attempt through.
        let overtaken = self.resent.get(&key).and_then(|(earlier, resent_at)| {
            (earlier.time..=*resent_at).contains(&write.time).then_some(earlier.first)
        });
        if overtaken.is_some() || write.ids_advance {
            return overtaken;
        }
        let earlier = self.recent.iter().rfind(|attempt| attempt.key == key)?;
        let gave_up = earlier.was_overdue || earlier.port != write.station.port();
        (gave_up && earlier.has_own_id()).then_some(earlier.first)
    }

    /// Whether the write at `of` was listed only because its node fell silent, though that node and
    /// its connection are still there. A station that uses one id is then just repeating itself.
    fn was_false_alarm(&self, of: u64, write: &Write<'_>) -> bool {
        self.place(of).map(|place| &self.recent[place]).is_some_and(|earlier| {
            earlier.missed == Missed::Feared
                && matches!(earlier.result, Fate::Confirmed | Fate::Answered)
                && !earlier.ids_advance
                && earlier.shares_connection(write)
        })
    }

    fn kinship_to_unanswered(&self, of: u64, first: NonZeroU64) -> Kinship {
        if self.still_stands(of) { Kinship::Repeat { of, first } } else { Kinship::Retry(first) }
    }

    /// Looks for an attempt that `write` repeats, though nobody has said that its station missed
    /// the answer. A station that uses one id for everything is never taken to have one.
    fn kinship_to_unlisted(&self, key: u64, write: &Write<'_>) -> Kinship {
        let Some(earlier) = self.recent.iter().rfind(|attempt| attempt.key == key) else {
            return Kinship::Fresh;
        };
        let has_moved = earlier.port != write.station.port();
        if earlier.was_unacknowledged && (has_moved || earlier.has_own_id()) {
            return Kinship::Retry(earlier.first);
        }
        if !earlier.has_own_id() {
            return Kinship::Fresh;
        }
        // When a cut heals, TCP delivers a write and its resends together.
        let came_before_answer = earlier.result == Fate::Open
            || earlier.origin.incarnation == write.origin.incarnation
                && write.time.since(earlier.time) < Duration::from_micros(earlier.waited_us.into());
        // The last of those may follow a round trip later, just after the answer has left.
        let first = self.place(earlier.first.get()).map(|place| &self.recent[place]);
        let ends_burst = first
            .is_some_and(|first| first.index < earlier.index && first.ids_advance)
            && earlier.shares_connection(write)
            && write.time.since(earlier.time) < BURST;
        if came_before_answer {
            self.kinship_to_unanswered(earlier.index, earlier.first)
        } else if ends_burst {
            Kinship::Retry(earlier.first)
        } else if earlier.was_overdue && has_moved {
            // The station has given up on a slow answer, and word of that may be on its way. It
            // may also have got the answer, so the write is linked but carried out.
            Kinship::Retry(earlier.first)
        } else {
            Kinship::Fresh
        }
    }

    /// Takes in the log's next record.
    pub(crate) fn appended(&mut self, now: Instant, index: u64, record: &Record<'_>) {
        match *record {
            Record::Write(write) => self.logged(now, index, &write),
            Record::Resend { of, time, .. } => self.repeated(of, time),
            Record::Outcomes(list) => {
                list.for_each(|(index, outcome)| self.settled(index, outcome))
            }
            _ => {}
        }
    }

    fn logged(&mut self, now: Instant, index: u64, write: &Write<'_>) {
        let Some(first) = write.retry_of.or(NonZeroU64::new(index)) else { return };
        let key = key(write);
        if write.retry_of.is_some() {
            self.supersede(key, write.time);
        }
        if self.recent.len() == RECENT_MAX {
            self.recent.pop_front();
        }
        self.unchecked += 1;
        let idempotent =
            matches!(write.pdu[0], WRITE_COIL | WRITE_REGISTER | WRITE_COILS | WRITE_REGISTERS);
        let effect = qgate_modbus::Write::decode(write.pdu).filter(|_| idempotent);
        self.recent.push_back(Attempt {
            key,
            index,
            first,
            origin: write.origin,
            at: now,
            time: write.time,
            controller: digest(write.controller) as u32,
            port: write.station.port(),
            sets: effect.map(|effect| effect.span),
            ids_advance: write.ids_advance,
            waited_us: 0,
            result: Fate::Open,
            missed: Missed::No,
            was_overdue: false,
            was_unacknowledged: false,
            superseded: false,
        });
    }

    /// The write at `of` was resent, and answered from the log.
    fn repeated(&mut self, of: u64, time: WallTime) {
        if let Some(place) = self.place(of) {
            self.supersede(self.recent[place].key, time);
        }
    }

    pub(crate) fn settled(&mut self, index: u64, outcome: Outcome<&[u8]>) {
        let Some(place) = self.place(index) else { return };
        let attempt = &mut self.recent[place];
        if let Outcome::Forwarded { waited_us, .. } = outcome {
            attempt.waited_us = waited_us;
        }
        attempt.result = match outcome {
            Outcome::Forwarded { answer: Answer::Echo, .. } => Fate::Confirmed,
            Outcome::Forwarded { answer: Answer::Pdu(_), .. } => Fate::Answered,
            Outcome::Dropped(_) => Fate::Dropped,
            Outcome::Forwarded { .. } | Outcome::InDoubt => Fate::Unknown,
        };
        if attempt.missed != Missed::No || matches!(attempt.result, Fate::Dropped | Fate::Unknown) {
            attempt.list_in(&mut self.unanswered);
        } else if self.unanswered.get(&attempt.key).is_some_and(|listed| listed.index == index) {
            self.unanswered.remove(&attempt.key);
        }
    }

    /// The id of the write at `index`, if it's recent.
    pub(crate) fn origin_of(&self, index: u64) -> Option<Origin> {
        Some(self.recent[self.place(index)?].origin)
    }

    /// The node where this write arrived doubts that its station got the answer.
    pub(crate) fn undelivered(&mut self, origin: Origin, delivery: Delivery) {
        let Some(attempt) = self.recent.iter_mut().rfind(|it| it.origin == origin) else { return };
        match delivery {
            Delivery::Unacknowledged => attempt.was_unacknowledged = true,
            Delivery::Missed => attempt.miss(Missed::Known, &mut self.unanswered),
        }
    }

    /// A node was lost, perhaps with answers to the writes logged from `since` on in hand.
    pub(crate) fn lost(&mut self, incarnation: u64, since: Instant) {
        for attempt in &mut self.recent {
            let at_risk = attempt.at >= since || attempt.result == Fate::Open;
            if at_risk && attempt.origin.incarnation == incarnation {
                attempt.miss(Missed::Feared, &mut self.unanswered);
            }
        }
    }

    /// Does the same for each incarnation that isn't `live`: a node that has just started wasn't
    /// there to see them go. Their writes of the `last` moments are the ones at risk.
    pub(crate) fn lost_unseen(&mut self, live: &[u64], last: Duration) {
        let mut ends = BTreeMap::new();
        for attempt in self.recent.iter_mut().rev() {
            if !live.contains(&attempt.origin.incarnation) {
                let end = *ends.entry(attempt.origin.incarnation).or_insert(attempt.time);
                if end.since(attempt.time) <= last && attempt.missed == Missed::No {
                    attempt.miss(Missed::Feared, &mut self.unanswered);
                }
            }
        }
    }

    pub(crate) fn truncate(&mut self, len: u64) {
        self.recent.truncate(self.recent.partition_point(|attempt| attempt.index < len));
        self.unanswered.retain(|_, listed| listed.index < len);
        self.resent.retain(|_, (listed, _)| listed.index < len);
        self.unchecked = self.recent.len();
    }

    /// Lists the writes logged before `overdue` that still have no outcome:
    /// their stations may give up before the controller answers.
    pub(crate) fn sweep(&mut self, overdue: Instant) {
        self.unchecked = self.unchecked.min(self.recent.len());
        let first = self.recent.len() - self.unchecked;
        let unchecked = self.recent.range_mut(first..);
        for attempt in unchecked.take_while(|attempt| attempt.at < overdue) {
            self.unchecked -= 1;
            if attempt.result == Fate::Open {
                attempt.was_overdue = true;
                attempt.list_in(&mut self.unanswered);
            }
        }
    }

    /// Forgets the writes that can no longer be resent.
    pub(crate) fn prune(&mut self, now: Instant) {
        while self.recent.pop_front_if(|attempt| now.since(attempt.at) > WINDOW).is_some() {}
        self.unanswered.retain(|_, listed| now.since(listed.at) <= WINDOW);
        self.resent.retain(|_, (listed, _)| now.since(listed.at) <= WINDOW);
    }

    /// Whether answering a resend of this write from the log is as true as carrying it out again.
    fn still_stands(&self, index: u64) -> bool {
        let Some(place) = self.place(index) else { return false };
        let attempt = &self.recent[place];
        let Some(sets) = attempt.sets else { return false };
        // Unit ids are ignored, since many devices answer to several.
        let undoes = |later: &Attempt| {
            later.controller == attempt.controller
                && later.result != Fate::Dropped
                && later.sets.is_none_or(|later| later.overlaps(&sets))
        };
        attempt.result == Fate::Confirmed
            && attempt.ids_advance
            && !self.recent.range(place + 1..).any(undoes)
    }

    fn supersede(&mut self, key: u64, resent_at: WallTime) {
        if let Some(earlier) = self.unanswered.remove(&key)
            && self.resent.len() < UNANSWERED_MAX
        {
            let (known, latest) = self.resent.entry(key).or_insert((earlier, resent_at));
            if known.first != earlier.first {
                *known = earlier;
            }
            *latest = resent_at.max(*latest);
        }
        if let Some(earlier) = self.recent.iter_mut().rfind(|attempt| attempt.key == key) {
            earlier.superseded = true;
        }
    }

    fn place(&self, index: u64) -> Option<usize> {
        // Outcomes are nearly always for the last few writes, which are still in the cache. Each
        // write has an index of its own, which bounds how far back this one can be.
        let behind = usize::try_from(self.recent.back()?.index.checked_sub(index)?).ok()?;
        let (mut low, mut high) = (self.recent.len().saturating_sub(behind + 1), self.recent.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.recent[middle].index.cmp(&index) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Some(middle),
                Ordering::Greater => high = middle,
            }
        }
        None
    }
}

impl Attempt {
    fn shares_connection(&self, write: &Write<'_>) -> bool {
        (self.origin.incarnation, self.port) == (write.origin.incarnation, write.station.port())
    }

    fn miss(&mut self, how: Missed, unanswered: &mut BTreeMap<u64, Unanswered>) {
        self.missed = self.missed.max(how);
        self.list_in(unanswered);
    }

    /// Whether its transaction id sets it apart from the station's other commands.
    fn has_own_id(&self) -> bool {
        self.ids_advance || self.first.get() != self.index
    }

    fn list_in(&self, unanswered: &mut BTreeMap<u64, Unanswered>) {
        if !self.superseded && unanswered.len() < UNANSWERED_MAX {
            let Self { index, first, at, time, .. } = *self;
            unanswered.insert(self.key, Unanswered { index, first, at, time });
        }
    }
}

fn key(write: &Write<'_>) -> u64 {
    digest((write.station.ip(), write.controller, write.unit, write.transaction, write.pdu))
}

fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(0);
    const FIRST: NonZeroU64 = NonZeroU64::MIN;

    fn write(ms: i64, port: u16) -> Write<'static> {
        Write {
            origin: Origin { incarnation: 7, sequence: ms as u64 },
            time: WallTime(ms * 1000),
            retry_of: None,
            ids_advance: false,
            station: ([10, 0, 0, 1], port).into(),
            controller: "oven",
            unit: 1,
            transaction: 9,
            pdu: &[6, 0, 0, 0, 1],
        }
    }

    fn confirmed(writes: &[Write<'_>]) -> Resends {
        let mut resends = Resends::default();
        for (index, &write) in (1..).zip(writes) {
            resends.appended(NOW, index, &Record::Write(write));
            resends.settled(index, Outcome::Forwarded { waited_us: 1000, answer: Answer::Echo });
        }
        resends
    }

    #[test]
    fn a_fixed_id_on_a_connection_that_outlived_a_false_alarm_is_a_new_command() {
        let mut resends = confirmed(&[write(0, 1)]);
        resends.lost(7, NOW);
        assert_eq!(resends.kinship(NOW, &write(50, 1)), Kinship::Fresh);
        assert_eq!(resends.kinship(NOW, &write(50, 2)), Kinship::Retry(FIRST));
        resends.undelivered(write(0, 1).origin, Delivery::Missed);
        assert_eq!(resends.kinship(NOW, &write(50, 1)), Kinship::Retry(FIRST));
    }

    #[test]
    fn the_last_of_a_burst_of_resends_is_linked_though_the_answer_has_left() {
        let first = Write { ids_advance: true, ..write(0, 1) };
        let resends = confirmed(&[first, Write { retry_of: Some(FIRST), ..write(0, 1) }]);
        assert_eq!(resends.kinship(NOW, &write(3, 1)), Kinship::Retry(FIRST));
        assert_eq!(resends.kinship(NOW, &write(50, 1)), Kinship::Fresh);
        assert_eq!(confirmed(&[first]).kinship(NOW, &write(3, 1)), Kinship::Fresh);
    }
}
