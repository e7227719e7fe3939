//! What a leader tells its successor of the commands that may yet be resent, in a form that needs no
//! memory of them: a node that was away may never have seen them, or have forgotten them since.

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

#[derive(Clone, Copy)]
pub(super) struct Hearsay {
    pub(super) first: NonZeroU64,
    pub(super) at: Instant,
}

impl Resends {
    /// The loose ends that matter most: those that a resend would carry out twice, and then the
    /// newest. A recent drop isn't one, since the log shows it.
    pub(crate) fn loose_ends(&self, now: Instant) -> impl Iterator<Item = LooseEnd> {
        let recent = self.attempts.newest_first().filter(|it| it.fate != Fate::Dropped);
        let seen = recent.chain(self.attempts.older()).filter(|it| awaits_resend(it));
        let seen = seen.map(|it| (it.fate == Fate::Dropped, now.since(it.at), it.key, it.first));
        let heard = self.hearsay.iter().map(|(&key, it)| (false, now.since(it.at), key, it.first));
        let mut ends: Vec<_> = seen.chain(heard).collect();
        ends.sort_unstable();
        ends.into_iter()
            .map(|(_, age, key, first)| LooseEnd { key, first, age })
            .filter(|end| end.age <= RESEND_WINDOW && !self.is_tied(end))
            .take(DOUBTS_MAX)
    }

    /// Whether a later attempt has had its answer.
    fn is_tied(&self, end: &LooseEnd) -> bool {
        let newest = self.attempts.newest_with(end.key);
        newest.is_some_and(|it| it.index != end.first.get() && !awaits_resend(it))
    }

    pub(crate) fn hear_of(&mut self, now: Instant, end: LooseEnd) {
        let heard = Hearsay { first: end.first, at: now - end.age };
        let kept = self.hearsay.entry(end.key).or_insert(heard);
        if heard.at > kept.at {
            *kept = heard;
        }
    }

    /// The first attempt of a command that this node knows only from an earlier leader.
    pub(super) fn first_by_hearsay(&self, now: Instant, key: Key) -> Option<NonZeroU64> {
        let heard = self.hearsay.get(&key)?;
        (now.since(heard.at) <= RESEND_WINDOW).then_some(heard.first)
    }
}

/// Whether any repeat of it is a resend, on whichever connection it comes.
fn awaits_resend(attempt: &Attempt) -> bool {
    match attempt.missed {
        Missed::Known => true,
        Missed::Feared if attempt.ids_advance => true,
        Missed::Feared | Missed::No => matches!(attempt.fate, Fate::Dropped | Fate::Unknown),
    }
}
