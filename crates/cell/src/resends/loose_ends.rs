//! What a leader tells its successor of the commands that may yet be resent, in a form that needs no
//! memory of them: a node that was away may never have seen them, or have forgotten them since.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use super::attempt::{Attempt, Fate, Key, Missed};
use super::{DOUBTS_MAX, RESEND_WINDOW, Resends};
use crate::time::Instant;

/// A command whose station went without an answer. It's enough to link a resend, but never to
/// answer one from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LooseEnd {
    pub(crate) key: Key,
    /// The index of its first attempt.
    pub(crate) first: NonZeroU64,
    /// The time since its last attempt.
    pub(crate) age: Duration,
}

/// A loose end as it's kept.
#[derive(Clone, Copy)]
pub(super) struct Unanswered {
    first: NonZeroU64,
    at: Instant,
    was_dropped: bool,
}

impl Unanswered {
    pub(super) fn may_be_resent(&self, now: Instant) -> bool {
        now.since(self.at) <= RESEND_WINDOW
    }
}

impl Resends {
    /// The loose ends among the first `committed` records, which every later leader shares. If there
    /// are too many, it's those that a resend would carry out twice, and then the newest.
    /// `latest` has each node's newest incarnation.
    pub(crate) fn loose_ends(&self, now: Instant, committed: u64, latest: &[u64]) -> Vec<LooseEnd> {
        let mut commands = BTreeMap::new();
        for attempt in self.attempts.all() {
            let Attempt { key, first, at, fate, .. } = *attempt;
            if awaits_resend(attempt, latest) {
                commands.insert(key, Unanswered { first, at, was_dropped: fate == Fate::Dropped });
            } else {
                commands.remove(&key);
            }
        }
        commands.extend(&self.handed_over);
        commands.retain(|_, it| it.may_be_resent(now) && it.first.get() < committed);

        let mut commands = Vec::from_iter(commands);
        commands.sort_unstable_by_key(|(_, it)| (it.was_dropped, now.since(it.at)));
        let chosen = commands.into_iter().take(DOUBTS_MAX);
        chosen.map(|(key, it)| LooseEnd { key, first: it.first, age: now.since(it.at) }).collect()
    }

    /// Keeps an earlier leader's loose end, until the command's next attempt is logged.
    pub(crate) fn take_on(&mut self, now: Instant, LooseEnd { key, first, age }: LooseEnd) {
        self.handed_over.insert(key, Unanswered { first, at: now - age, was_dropped: false });
    }

    /// The first attempt of a command that was handed over as a loose end.
    pub(super) fn first_handed_over(&self, now: Instant, key: Key) -> Option<NonZeroU64> {
        self.handed_over.get(&key).filter(|it| it.may_be_resent(now)).map(|it| it.first)
    }
}

/// Whether any repeat of it is a resend, on whichever connection it comes.
fn awaits_resend(attempt: &Attempt, latest: &[u64]) -> bool {
    // A node that is merely out of earshot may still have its stations' connections.
    let lost_its_connection = || !latest.contains(&attempt.origin.incarnation);
    match attempt.missed {
        Missed::Known => true,
        Missed::Feared if attempt.ids_advance || lost_its_connection() => true,
        Missed::Feared | Missed::No => matches!(attempt.fate, Fate::Dropped | Fate::Unknown),
    }
}
