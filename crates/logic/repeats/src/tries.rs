//! What exception 10 needs in order to be true: no try of its command has run, and none is still to.
//!
//! Receipts can't show that, since a program may give up on an answer that its TCP takes. So every
//! node remembers each command that has lately run or been refused, in case it comes to lead.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_chain::{DropReason, Outcome, Write};
use qgate_types::Instant;

use crate::series::{Command, RETRY_WINDOW, connection_of};

/// TCP has delivered or lost a try by then, since a longer silence ends its connection.
const KEPT_MAX: Duration = Duration::from_secs(10);
/// A try precedes its retry by far more, and relayed times are wrong by less.
const LEAD_MIN: Duration = Duration::from_millis(10);
/// So many take a megabyte. A cell that runs more in a minute refuses in silence.
const COMMANDS_MAX: usize = 50_000;
/// Room for this many is kept after a flood.
const ROOM_KEPT: usize = 64;

/// One write, with a time no earlier than its station sent it.
#[derive(Clone, Copy, Debug)]
pub struct Try {
    command: Command,
    connection: u64,
    at: Instant,
}

/// The recent tries at the controllers that give exception 10.
#[derive(Debug, Default)]
pub struct Tries {
    /// Those without an outcome, by their indexes.
    open: BTreeMap<u64, Try>,
    /// The same by their commands, and by whether it's for this node to refuse them.
    open_commands: BTreeSet<(Command, bool, u64)>,
    /// When each command was last found to have run, or to be in doubt.
    runs: HashMap<Command, Instant, FixedState>,
    /// Each command's last try that may have got the exception.
    refusals: HashMap<Command, Refusal, FixedState>,
    /// Commands that it knows nothing of may have run until then.
    gap_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Refusal {
    connection: u64,
    at: Instant,
    /// The time of the last such try on any other connection.
    elsewhere_at: Instant,
}

impl Try {
    /// A `write` for the device with this number.
    pub fn new(write: &Write<'_>, device: usize, at: Instant) -> Self {
        Self { command: Command::at(device, write), connection: connection_of(write), at }
    }
}

impl Tries {
    /// Takes the write at `index`. Unless it `is_own`, another leader may refuse it unannounced.
    pub fn push(&mut self, index: u64, write: Try, is_own: bool) {
        self.open.insert(index, write);
        self.open_commands.insert((write.command, is_own, index));
    }

    /// Takes the outcome of the write at `index`. Twice does no harm.
    pub fn end(&mut self, now: Instant, index: u64, outcome: &Outcome<&[u8]>) {
        let Some((write, is_own)) = self.take(index) else { return };
        match outcome {
            Outcome::Forwarded { .. } => {}
            Outcome::Dropped(reason) if !can_be_told(*reason) => {}
            _ if is_own || !self.may_be_refused(write) => {}
            _ => self.note_refusal(write),
        }
        if !matches!(outcome, Outcome::Dropped(_)) {
            if self.runs.len() == COMMANDS_MAX {
                (self.runs, self.gap_at) = (HashMap::default(), Some(now));
            }
            self.runs.insert(write.command, now);
        }
    }

    /// Says whether the write at `index`, which this node is dropping, gets the exception.
    pub fn refuse(&mut self, index: u64, reason: DropReason) -> bool {
        let Some((write @ Try { command, .. }, _)) = self.take(index) else { return false };
        let ran_at = self.runs.get(&command).copied().max(self.gap_at);
        let others = (command, false, 0)..=(command, true, u64::MAX);
        let is_true = can_be_told(reason)
            && ran_at.is_none_or(|at| at + RETRY_WINDOW <= write.at)
            && self.open_commands.range(others).next().is_none();
        if is_true {
            self.note_refusal(write);
        }
        is_true
    }

    /// Whether `write` may be an earlier try of a command that has been refused, and so must not run.
    /// It isn't if it followed that refused try on one connection, or its own `opened_at` a later time.
    pub fn may_be_withdrawn(&self, write: Try, opened_at: Instant) -> bool {
        let others = (write.command, false, 0)..(write.command, true, 0);
        let open = self.open_commands.range(others).map(|it| self.open[&it.2]);
        let open = open.take_while(|&it| self.may_be_refused(it));
        let open = open.filter(|it| it.connection != write.connection).map(|it| it.at);
        let refused = self.refusals.get(&write.command);
        let refused = refused
            .map(|it| if it.connection == write.connection { it.elsewhere_at } else { it.at });
        open.chain(refused).any(|at| opened_at + LEAD_MIN < at && write.at < at + KEPT_MAX)
    }

    /// Notes that any command may have run until that time.
    pub fn handle_gap(&mut self, until: Instant) {
        self.gap_at = self.gap_at.max(Some(until));
    }

    /// Forgets the writes from index `len` on.
    pub fn handle_truncated(&mut self, len: u64) {
        while let Some((&index, _)) = self.open.range(len..).next() {
            self.take(index);
        }
    }

    /// Forgets what is too old to matter to a write that is `deadline_max` old.
    pub fn tidy(&mut self, now: Instant, deadline_max: Duration) {
        // Their outcomes lie in history that this node has copied unread.
        while let Some((&index, _)) =
            self.open.first_key_value().filter(|it| it.1.at + RETRY_WINDOW + deadline_max <= now)
        {
            self.end(now, index, &Outcome::InDoubt);
        }
        self.runs.retain(|_, at| now < *at + RETRY_WINDOW + deadline_max);
        self.refusals.retain(|_, last| now < last.at + KEPT_MAX + deadline_max);
        self.runs.shrink_to(ROOM_KEPT.max(2 * self.runs.len()));
        self.refusals.shrink_to(ROOM_KEPT.max(2 * self.refusals.len()));
    }

    /// Whether another leader may have found no run of its command. Half the window is for what that
    /// node has learnt sooner than this one.
    fn may_be_refused(&self, write: Try) -> bool {
        self.runs
            .get(&write.command)
            .is_none_or(|&at| !(at..at + RETRY_WINDOW / 2).contains(&write.at))
    }

    fn note_refusal(&mut self, Try { command, connection, at }: Try) {
        let last = self.refusals.entry(command).or_default();
        if last.connection != connection {
            last.elsewhere_at = last.elsewhere_at.max(last.at.min(at));
        }
        if last.at < at {
            (last.connection, last.at) = (connection, at);
        }
    }

    fn take(&mut self, index: u64) -> Option<(Try, bool)> {
        let write = self.open.remove(&index)?;
        self.open_commands.remove(&(write.command, false, index));
        Some((write, self.open_commands.remove(&(write.command, true, index))))
    }
}

fn can_be_told(reason: DropReason) -> bool {
    use DropReason::{Denied, Duplicate, IdInUse, OutOfRange, Replayed};
    !matches!(reason, Denied | Duplicate | IdInUse | OutOfRange | Replayed)
}
