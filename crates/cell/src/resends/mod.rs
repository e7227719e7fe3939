//! Recognises a station's resend of a write whose answer it didn't get.
//!
//! Plants repeat identical writes all day, and some clients use one transaction id for everything,
//! so a repeat of an answered write is always a new command. Every node keeps track of which
//! answers arrived, since the resend often reaches a later leader.

mod attempt;
mod attempts;
mod kinship;
mod loose_ends;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use qgate_chain::{Origin, Outcome, Record};

pub(crate) use self::attempt::Key;
use self::attempt::{Attempt, Fate, Missed};
use self::attempts::Attempts;
pub(crate) use self::kinship::Kinship;
pub(crate) use self::loose_ends::LooseEnd;
use self::loose_ends::Unanswered;
use crate::config::Timing;
use crate::request::Delivery;
use crate::time::Instant;

/// How long after a write its repeat can be a resend.
pub const RESEND_WINDOW: Duration = Duration::from_secs(10);
/// The `retry_of` with which a node offers a write that it read before it had replied to an equal
/// one. Only that node can know this, and only the leader the index, so the leader replaces it.
pub(crate) const FOLLOWS_UNANSWERED: NonZeroU64 = NonZeroU64::MAX;
/// Each doubt costs its receiver a search, while it's taking over.
const DOUBTS_MAX: usize = 128;
/// A lost node's last writes reach a follower within this.
const STRAGGLE: Duration = Duration::from_millis(20);

pub(crate) struct Resends {
    attempts: Attempts,
    /// The loose ends of earlier leaders.
    handed_over: BTreeMap<Key, Unanswered>,
    /// A station may give up on an answer that takes longer than this.
    patience: Duration,
    /// The incarnations that were lost just now, each with when. A follower may get their last
    /// writes only afterwards.
    losses: Vec<(u64, Instant)>,
}

impl Resends {
    pub(crate) fn new(timing: &Timing) -> Self {
        Self {
            attempts: Attempts::default(),
            handed_over: BTreeMap::new(),
            patience: 2 * timing.deadline,
            losses: Vec::new(),
        }
    }

    /// Takes in the log's next record.
    pub(crate) fn appended(&mut self, at: Instant, index: u64, record: &Record<'_>) {
        match *record {
            Record::Write(write) => {
                if let Some(index) = NonZeroU64::new(index) {
                    let missed = self.fear_for(write.origin, at);
                    self.remember(Attempt { missed, ..Attempt::new(at, index, &write) });
                }
            }
            Record::Resend { origin, time, station, of } => {
                if let Some(&write) = self.attempts.get(of) {
                    self.remember(Attempt {
                        index,
                        origin,
                        at,
                        time,
                        port: station.port(),
                        fate: Fate::Confirmed,
                        was_slow: false,
                        was_unacknowledged: false,
                        missed: self.fear_for(origin, at),
                        ..write
                    });
                }
            }
            Record::Outcomes(list) => {
                list.for_each(|(index, outcome)| self.settled(at, index, outcome));
            }
            _ => {}
        }
    }

    /// Takes in the outcome of the write that the log has at `index`.
    pub(crate) fn settled(&mut self, now: Instant, index: u64, outcome: Outcome<&[u8]>) {
        if let Some(attempt) = self.attempts.get_mut(index) {
            attempt.was_slow |= !attempt.is_answered() && now.since(attempt.at) > self.patience;
            attempt.fate = outcome.into();
        }
    }

    /// The id of the write at `index`, if it's recent.
    pub(crate) fn origin_of(&self, index: u64) -> Option<Origin> {
        Some(self.attempts.get(index)?.origin)
    }

    /// The node where this write arrived doubts that its station got the answer.
    pub(crate) fn undelivered(&mut self, origin: Origin, delivery: Delivery) {
        if let Some(attempt) = self.attempts.newest_first_mut().find(|it| it.origin == origin) {
            match delivery {
                Delivery::Unacknowledged => attempt.was_unacknowledged = true,
                Delivery::Missed => attempt.missed = Missed::Known,
            }
        }
    }

    /// The newest doubts about answers, in the form that [`Self::undelivered`] takes.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = (Origin, Delivery)> {
        let sent = self.attempts.newest_first().filter(|it| it.fate != Fate::Dropped);
        let doubts = sent.filter_map(|attempt| match attempt.missed {
            Missed::Known => Some((attempt.origin, Delivery::Missed)),
            Missed::No if !attempt.was_unacknowledged => None,
            Missed::No | Missed::Feared => Some((attempt.origin, Delivery::Unacknowledged)),
        });
        doubts.take(DOUBTS_MAX)
    }

    /// A node was lost, perhaps with answers to the writes logged from `since` on in hand.
    pub(crate) fn lost(&mut self, now: Instant, incarnation: u64, since: Instant) {
        self.losses.push((incarnation, now));
        for attempt in self.attempts.newest_first_mut() {
            let at_risk = attempt.at >= since || attempt.fate == Fate::Open;
            if at_risk && attempt.origin.incarnation == incarnation {
                attempt.missed = attempt.missed.max(Missed::Feared);
            }
        }
    }

    /// Does the same for each incarnation that isn't `live`: a node that has just started wasn't
    /// there to see them go. Their writes of the `last` moments are the ones at risk.
    pub(crate) fn lost_unseen(&mut self, live: &[u64], last: Duration) {
        let mut ends = BTreeMap::new();
        for attempt in self.attempts.newest_first_mut() {
            if !live.contains(&attempt.origin.incarnation) {
                let end = *ends.entry(attempt.origin.incarnation).or_insert(attempt.time);
                if end.since(attempt.time) <= last {
                    attempt.missed = attempt.missed.max(Missed::Feared);
                }
            }
        }
    }

    pub(crate) fn truncate(&mut self, len: u64) {
        self.attempts.truncate(len);
    }

    /// Forgets the writes that can no longer be resent.
    pub(crate) fn prune(&mut self, now: Instant) {
        self.attempts.forget(|attempt| now.since(attempt.at) > RESEND_WINDOW);
        self.handed_over.retain(|_, command| command.may_be_resent(now));
        self.losses.retain(|&(_, lost_at)| now.since(lost_at) <= STRAGGLE);
    }

    fn remember(&mut self, attempt: Attempt) {
        self.handed_over.remove(&attempt.key);
        self.attempts.push(attempt);
    }

    fn fear_for(&self, origin: Origin, at: Instant) -> Missed {
        let is_fresh_loss = |&(incarnation, lost_at): &(u64, Instant)| {
            incarnation == origin.incarnation && at.since(lost_at) <= STRAGGLE
        };
        if self.losses.iter().any(is_fresh_loss) { Missed::Feared } else { Missed::No }
    }
}
