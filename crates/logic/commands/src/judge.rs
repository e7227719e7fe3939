//! Whether a write may run, given the unsettled writes before it in the log.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_chain::{
    Answer, DropReason, IdStyle, Outcome, Receipt, Record, Session, Statement, Write,
};
use qgate_types::TIMEOUT_MIN;

use crate::series::{Attempt, Command, RETRY_WINDOW, Series};

/// More unsettled writes than a cell's three nodes can have under way. The oldest is forgotten.
const ATTEMPTS_MAX: usize = 1 << 16;
/// The window of a station whose new command may be the very bytes of a retry.
const SHORT_WINDOW: Duration = Duration::from_secs(10);

/// The fold of a log's writes that no receipt has settled.
#[derive(Debug, Default)]
pub struct Commands {
    series: HashMap<Command, Series<Try>, FixedState>,
    /// By the index of each attempt.
    commands: BTreeMap<u64, Command>,
}

/// What the plant file says about a write's repeats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    /// Its controller's `repeat_window_ms`, which can only shorten the window.
    pub window_max: Option<Duration>,
    /// Whether it touches an address in `run_once`.
    pub runs_once: bool,
}

/// What to do with a write. Each index is that of the unsettled write which it repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Let it run.
    New,
    /// Give it that write's answer, which no other command can have had.
    Replay(u64),
    /// Drop it in silence, since that write may have run.
    Ambiguous(u64),
    /// Ask again once that write has an outcome. It's ambiguous if its own time runs out first.
    WaitFor(u64),
}

#[derive(Debug)]
struct Try {
    /// The incarnation and the session.
    connection: (u64, u32),
    transaction: u16,
    ids: IdStyle,
    fate: Fate,
    has_timed_out: bool,
    /// The write that a leader judged it to repeat.
    repeats: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Pending,
    InDoubt,
    Unanswered,
    Answered,
    Dropped(DropReason),
}

impl Commands {
    /// Folds in the record at `index`. Writes before format 5 get no receipts, and are left out.
    pub fn apply(&mut self, index: u64, record: &Record<'_>) {
        match record {
            Record::Write(write @ Write { session: Some(session), .. }) => {
                self.push(index, write, session)
            }
            Record::Outcomes(list) => list.statements().for_each(|it| self.learn(it)),
            _ => {}
        }
    }

    /// Takes a statement, which a leader knows some time before it logs it. Twice does no harm.
    pub fn learn(&mut self, statement: Statement<'_>) {
        match statement {
            Statement::Receipts(all) => all.indexes().for_each(|it| self.settle(it, all.receipt)),
            Statement::Repeat { write, of } => {
                if let Some(it) = self.try_at(write) {
                    it.repeats = Some(of);
                }
            }
            Statement::Outcome(write, outcome) => {
                if let Some(it @ Try { fate: Fate::Pending | Fate::InDoubt, .. }) =
                    self.try_at(write)
                {
                    it.fate = Fate::of(outcome);
                }
            }
        }
    }

    /// The first attempt of which `write` would be a retry, if it came next.
    pub fn retry_of(&self, write: &Write<'_>) -> Option<u64> {
        self.series.get(&Command::of(write))?.retry_of(write.time)
    }

    /// Judges the `write` at `index` by those before it, whether or not it has been applied.
    pub fn judge(&self, index: u64, write: &Write<'_>, policy: Policy) -> Verdict {
        let Some((series, session)) = self.series.get(&Command::of(write)).zip(write.session)
        else {
            return Verdict::New;
        };
        let holds_back =
            |it: &&Attempt<Try>| it.index < index && it.holds_back(write, &session, policy);
        let Some(Attempt { index: of, detail: original, .. }) =
            series.attempts.iter().find(holds_back)
        else {
            return Verdict::New;
        };
        // Only a retry opens a connection with an id from the middle of a long count.
        let is_sure = original.ids == IdStyle::Counting
            && original.transaction == write.transaction
            && session.ordinal == 0;
        match original.fate {
            Fate::Pending => Verdict::WaitFor(*of),
            Fate::Answered if is_sure => Verdict::Replay(*of),
            _ => Verdict::Ambiguous(*of),
        }
    }

    /// How many writes it remembers.
    pub fn remembered(&self) -> usize {
        assert!(self.series.len() <= self.commands.len(), "no series is empty");
        self.commands.len()
    }

    fn push(&mut self, index: u64, write: &Write<'_>, session: &Session<'_>) {
        let (command, connection) =
            (Command::of(write), (write.origin.incarnation, session.number));
        let (transaction, ids, fate) = (write.transaction, session.ids, Fate::Pending);
        let detail =
            Try { connection, transaction, ids, fate, has_timed_out: false, repeats: None };
        self.series.entry(command).or_default().push(index, write.time, detail);
        self.commands.insert(index, command);
        if self.commands.len() > ATTEMPTS_MAX
            && let Some((&oldest, _)) = self.commands.first_key_value()
        {
            self.take(oldest, Series::remove);
        }
    }

    fn settle(&mut self, index: u64, receipt: Receipt) {
        if !receipt.satisfies() {
            return self.try_at(index).into_iter().for_each(|it| it.has_timed_out = true);
        }
        if let Some(Try { fate: Fate::Dropped(DropReason::Replayed), repeats: Some(of), .. }) =
            self.take(index, Series::handle_answered)
        {
            self.take(of, Series::handle_answered);
        }
    }

    fn take(
        &mut self,
        index: u64,
        remove: fn(&mut Series<Try>, u64) -> Option<Try>,
    ) -> Option<Try> {
        let command = self.commands.remove(&index)?;
        let series = self.series.get_mut(&command).expect("each attempt is in its series");
        let taken = remove(series, index);
        if series.attempts.is_empty() {
            self.series.remove(&command);
        }
        taken
    }

    fn try_at(&mut self, index: u64) -> Option<&mut Try> {
        self.series.get_mut(self.commands.get(&index)?)?.get_mut(index)
    }
}

impl Attempt<Try> {
    /// Whether `write`, a later attempt at the same command, must not run beside this one.
    fn holds_back(&self, write: &Write<'_>, session: &Session<'_>, policy: Policy) -> bool {
        let Try { connection, transaction, ids, fate, has_timed_out, .. } = self.detail;
        let window = if ids.has_ids() || policy.runs_once { RETRY_WINDOW } else { SHORT_WINDOW };
        let age = write.time.since(self.time);
        // No timeout is that short. But a station with ids of its own sends one again only in a
        // retry, which a healing cut can deliver along with its original.
        let is_pipelined = connection == (write.origin.incarnation, session.number)
            && age < TIMEOUT_MIN
            && !(ids.has_ids() && transaction == write.transaction);
        !matches!(fate, Fate::Dropped(_))
            && (policy.runs_once || transaction == write.transaction && !has_timed_out)
            && age < window.min(policy.window_max.unwrap_or(window))
            && !is_pipelined
    }
}

impl Fate {
    fn of(outcome: Outcome<&[u8]>) -> Self {
        match outcome {
            Outcome::InDoubt => Self::InDoubt,
            Outcome::Dropped(reason) => Self::Dropped(reason),
            Outcome::Forwarded { answer: Answer::Unknown, .. } => Self::Unanswered,
            Outcome::Forwarded { .. } => Self::Answered,
        }
    }
}
