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

use crate::time::Instant;

/// How long after a write its repeat can be a resend.
pub(crate) const WINDOW: Duration = Duration::from_secs(10);
/// How many of a cell's newest writes are remembered in full. A resend of an older one is still
/// linked to it, but is carried out again, since a write in between may have overlapped it.
const RECENT_MAX: usize = 2048;
/// How far back to look for a write that isn't known to be unanswered.
const SEARCH_MAX: usize = 512;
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
    /// Its station is known or feared to have missed the answer.
    missed: bool,
    /// It went without an outcome for long enough that its station may have given up.
    was_overdue: bool,
    /// A later attempt has taken its place.
    superseded: bool,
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
            Some((of, first)) => self.kinship_to_unanswered(of, first),
            None if write.ids_advance => Kinship::Fresh,
            None => self.kinship_to_unlisted(key, write),
        }
    }

    /// The first attempt at a write that has lain in a paused or cut-off node, if the station has
    /// meanwhile got a later attempt through. The write is dropped in any case, so this is only a
    /// label, and may rest on the nodes' wall clocks.
    pub(crate) fn first_of_overtaken(&self, write: &Write<'_>) -> Option<NonZeroU64> {
        let (earlier, resent_at) = self.resent.get(&key(write))?;
        (earlier.time..=*resent_at).contains(&write.time).then_some(earlier.first)
    }

    fn kinship_to_unanswered(&self, of: u64, first: NonZeroU64) -> Kinship {
        if self.still_stands(of) { Kinship::Repeat { of, first } } else { Kinship::Retry(first) }
    }

    /// Looks for an attempt that `write` repeats, though nobody has said that its station missed
    /// the answer. A station that uses one id for everything is never taken to have one.
    fn kinship_to_unlisted(&self, key: u64, write: &Write<'_>) -> Kinship {
        let mut newest = self.recent.iter().rev().take(SEARCH_MAX);
        let earlier = newest.find(|attempt| attempt.key == key);
        let Some(earlier) = earlier.filter(|it| it.ids_advance || it.first.get() != it.index)
        else {
            return Kinship::Fresh;
        };
        // When a cut heals, TCP delivers a write and its resends together.
        let came_before_answer = earlier.result == Fate::Open
            || earlier.origin.incarnation == write.origin.incarnation
                && write.time.since(earlier.time) < Duration::from_micros(earlier.waited_us.into());
        if came_before_answer {
            self.kinship_to_unanswered(earlier.index, earlier.first)
        } else if earlier.was_overdue && earlier.port != write.station.port() {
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
            missed: false,
            was_overdue: false,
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
        if attempt.missed || matches!(attempt.result, Fate::Dropped | Fate::Unknown) {
            attempt.list_in(&mut self.unanswered);
        } else if self.unanswered.get(&attempt.key).is_some_and(|listed| listed.index == index) {
            self.unanswered.remove(&attempt.key);
        }
    }

    /// The id of the write at `index`, if it's recent.
    pub(crate) fn origin_of(&self, index: u64) -> Option<Origin> {
        Some(self.recent[self.place(index)?].origin)
    }

    /// The node where this write arrived couldn't give its station the answer.
    pub(crate) fn missed(&mut self, origin: Origin) {
        if let Some(attempt) = self.recent.iter_mut().rfind(|attempt| attempt.origin == origin) {
            attempt.missed = true;
            attempt.list_in(&mut self.unanswered);
        }
    }

    /// A node was lost, perhaps with answers to the writes logged from `since` on in hand.
    pub(crate) fn lost(&mut self, incarnation: u64, since: Instant) {
        for attempt in &mut self.recent {
            let at_risk = attempt.at >= since || attempt.result == Fate::Open;
            if at_risk && attempt.origin.incarnation == incarnation {
                attempt.missed = true;
                attempt.list_in(&mut self.unanswered);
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
                if end.since(attempt.time) <= last && !attempt.missed {
                    attempt.missed = true;
                    attempt.list_in(&mut self.unanswered);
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
