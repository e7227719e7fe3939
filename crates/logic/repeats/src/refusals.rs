//! What exception 10 needs in order to be true: no try of its command has run, and none is still to.
//!
//! Receipts can't show that, since a program may give up on an answer that its TCP takes. So as each
//! try ends, every node notes that its command has run or been refused, in case it comes to lead.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_chain::{Attempt, DropReason, Outcome, RecentDrops, WallTime};
use qgate_types::{Instant, Now};

use crate::index::{Commands, ROOM_KEPT, Seen};
use crate::judge::Candidate;
use crate::series::RETRY_WINDOW;

/// TCP has delivered or lost a try by then, since a longer silence ends its connection.
const KEPT_MAX: Duration = Duration::from_secs(10);
/// A try precedes its retry by far more, and relayed times are wrong by less.
const LEAD_MIN: Duration = Duration::from_millis(10);
/// It allows for wall clocks that differ by this much.
const CLOCK_ERROR: Duration = Duration::from_secs(5);
/// So many take a megabyte. A cell that runs more in a minute refuses in silence.
const COMMANDS_MAX: usize = 50_000;
/// Tidying looks at every command of the last minute.
const TIDY_GAP: Duration = Duration::from_secs(2);

/// An attempt without an outcome, at a controller that gives the exception.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenTry {
    /// A digest of its command and its controller's slot.
    command: u64,
    connection: (u64, u32, u16),
    /// No earlier than its station sent it.
    at: Instant,
    /// Whether it's for this node to refuse it. Another leader does so unannounced.
    is_own: bool,
}

/// What is left of the last minute's tries, which are far too many to keep.
#[derive(Debug, Default)]
pub(crate) struct Refusals {
    /// When each command was last found to have run, or to be in doubt.
    runs: HashMap<u64, Instant, FixedState>,
    /// Each command's last try that may have got the exception.
    refused: HashMap<u64, Refusal, FixedState>,
    /// Commands that it knows nothing of may have run until then.
    gap_at: Option<Instant>,
    /// The tries in the history that it has never read, and when it learnt of them.
    unread: Option<(RecentDrops, Now)>,
    tidy_at: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
struct Refusal {
    connection: (u64, u32, u16),
    at: Instant,
    /// The time of the last such try on any other connection.
    elsewhere_at: Instant,
}

impl Commands {
    /// Takes other leaders' writes for controllers that give the exception, each with its
    /// controller's slot, a time no earlier than its station sent it, and its time of expiry.
    pub fn push_foreign_tries(&mut self, tries: Vec<(Attempt, usize, Instant, Instant)>) {
        self.refusals.get_or_insert_default();
        self.add_settled(tries.into_iter().map(|(attempt, slot, at, expires)| {
            let open_try = Some(Box::new(OpenTry::new(&attempt, slot, at, false)));
            (attempt, Seen { open_try, ..Seen::inherited(at, expires) })
        }));
    }

    /// Takes the outcome of a write that this node doesn't [refuse](Self::refuse). Twice does no harm.
    pub fn end_try(&mut self, now: Instant, index: u64, outcome: &Outcome<&[u8]>) {
        if let Some((_, write)) = self.take_try(index) {
            self.refusals.get_or_insert_default().end(now, write, outcome);
        }
    }

    /// Says whether the write at `index`, which this node is dropping, gets the exception.
    pub fn refuse(&mut self, index: u64, reason: DropReason) -> bool {
        let Some((command, write)) = self.take_try(index) else { return false };
        let is_last = self.open_tries(&command, write).next_back().is_none();
        let refusals = self.refusals.get_or_insert_default();
        let ran_at = refusals.runs.get(&write.command).copied().max(refusals.gap_at);
        let is_true = reason.can_be_told()
            && is_last
            && ran_at.is_none_or(|at| at + RETRY_WINDOW <= write.at);
        if is_true {
            refusals.note(write);
        }
        is_true
    }

    /// Notes that any command may have run until that time.
    pub fn handle_gap(&mut self, until: Instant) {
        let refusals = self.refusals.get_or_insert_default();
        refusals.gap_at = refusals.gap_at.max(Some(until));
    }

    /// Takes what is known of history that this process will never read. That may have ended any try
    /// which it has seen, so it forgets those.
    pub fn handle_unread(&mut self, now: Now, drops: &RecentDrops) {
        (0..self.remembered()).for_each(|place| self.attempts.at_mut(place).1.open_try = None);
        self.handle_gap(now.instant);
        self.refusals.get_or_insert_default().unread = Some((drops.clone(), now));
    }

    /// Makes the newest attempt, which is `write`, this node's to refuse.
    pub(crate) fn open_own_try(&mut self, write: &Candidate) {
        self.refusals.get_or_insert_default();
        self.attempts.at_mut(self.remembered() - 1).1.open_try = OpenTry::of(write).map(Box::new);
    }

    /// Refuses a write that may be an earlier try of a command which has got the exception. It isn't
    /// one if it followed that refused try on one connection, or its own was opened later.
    pub(crate) fn check_not_withdrawn(&self, candidate: &Candidate) -> Result<(), DropReason> {
        let (Some(write), Some(refusals)) = (OpenTry::of(candidate), &self.refusals) else {
            return Ok(());
        };
        let may_precede = |at| candidate.opened_at + LEAD_MIN < at && write.at < at + KEPT_MAX;
        let foreign = self.open_tries(&candidate.attempt.command, write).filter(|it| !it.is_own);
        let open = foreign.take_while(|&it| refusals.may_be_refused(it));
        let open = open.filter(|it| it.connection != write.connection).map(|it| it.at);
        let refused = refusals.refused.get(&write.command);
        let refused = refused
            .map(|it| if it.connection == write.connection { it.elsewhere_at } else { it.at });
        if open.chain(refused).any(may_precede) {
            return Err(DropReason::Duplicate);
        }
        // Those are dated so loosely that they would stop the new commands of a station which is
        // proved to hold nothing back.
        let Some((drops, now)) = refusals.unread.as_ref().filter(|_| candidate.is_undated) else {
            return Ok(());
        };
        let mut times = drops.last_of(&candidate.attempt).into_iter().chain(drops.unlisted_at());
        match times.any(|it| may_precede(latest_instant(it, *now))) {
            true => Err(DropReason::Held),
            false => Ok(()),
        }
    }

    /// Forgets what is too old to matter to a write that is `age_max` old.
    pub(crate) fn tidy_refusals(&mut self, now: Instant, age_max: Duration) {
        let Some(refusals) = self.refusals.as_mut().filter(|it| it.tidy_at <= now) else { return };
        let is_old = |at: Instant| at + RETRY_WINDOW + age_max <= now;
        let Refusals { runs, refused, unread, tidy_at, .. } = &mut **refusals;
        unread.take_if(|it| it.1.instant + KEPT_MAX + age_max <= now);
        runs.retain(|_, at| !is_old(*at));
        refused.retain(|_, last| now < last.at + KEPT_MAX + age_max);
        runs.shrink_to(ROOM_KEPT.max(2 * runs.len()));
        refused.shrink_to(ROOM_KEPT.max(2 * refused.len()));
        *tidy_at = now + TIDY_GAP;
    }

    /// The open tries of `command` at the controller of `write`.
    fn open_tries(
        &self,
        command: &[u8; 16],
        write: OpenTry,
    ) -> impl DoubleEndedIterator<Item = OpenTry> {
        let open = self.attempts_at(command).filter_map(|it| it.1.open_try.as_deref().copied());
        open.filter(move |it| it.command == write.command)
    }

    fn take_try(&mut self, index: u64) -> Option<([u8; 16], OpenTry)> {
        self.refusals.as_ref()?;
        let (attempt, seen) = self.attempts.at_mut(self.attempts.place_of(index)?);
        Some((attempt.command, *seen.open_try.take()?))
    }
}

/// The latest that it can have been when another node's wall clock showed `time`.
pub fn latest_instant(time: WallTime, now: Now) -> Instant {
    now.instant - now.wall.since(time).saturating_sub(CLOCK_ERROR)
}

impl OpenTry {
    fn new(attempt: &Attempt, slot: usize, at: Instant, is_own: bool) -> Self {
        let command = FixedState::default().hash_one((attempt.command, slot));
        Self { command, connection: attempt.connection, at, is_own }
    }

    fn of(write: &Candidate) -> Option<Self> {
        Some(Self::new(&write.attempt, write.slot?, write.came, true))
    }
}

impl Refusals {
    fn end(&mut self, now: Instant, write: OpenTry, outcome: &Outcome<&[u8]>) {
        match outcome {
            Outcome::Forwarded { .. } => {}
            Outcome::Dropped(reason) if !reason.can_be_told() => {}
            _ if write.is_own || !self.may_be_refused(write) => {}
            _ => self.note(write),
        }
        if !matches!(outcome, Outcome::Dropped(_)) {
            if self.runs.len() == COMMANDS_MAX {
                (self.runs, self.gap_at) = (HashMap::default(), Some(now));
            }
            self.runs.insert(write.command, now);
        }
    }

    /// Whether another leader may have found no run of its command. Half the window is for what that
    /// node has learnt sooner than this one.
    fn may_be_refused(&self, write: OpenTry) -> bool {
        let ran_at = self.runs.get(&write.command);
        ran_at.is_none_or(|&at| !(at..at + RETRY_WINDOW / 2).contains(&write.at))
    }

    fn note(&mut self, OpenTry { command, connection, at, .. }: OpenTry) {
        let last = self.refused.entry(command).or_default();
        if last.connection != connection {
            last.elsewhere_at = last.elsewhere_at.max(last.at.min(at));
        }
        if last.at < at {
            (last.connection, last.at) = (connection, at);
        }
    }
}
