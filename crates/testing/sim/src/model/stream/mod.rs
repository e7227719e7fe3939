//! An exhaustive check of the stream that a leader's cells share, at a small bound.
//!
//! The model follows one cell through real queues of messages. Of the other cells it keeps what
//! this one can notice: their entries take up positions in the stream, and are acknowledged.
//! An election is one step here, since [`Protocol`](super::Protocol) checks its parts.

mod follower;
mod leader;
mod state;
mod step;

use stateright::{Model, Property};

use self::state::State;
pub use self::step::Step;
use super::{ONE_CHAIN, Verdict};

/// P1.
pub const TWO_COPIES: &str = "every committed record is on two disks";
const FAILOVER: &str = "a later leader commits through its stream";

/// The stream's rules, as far as some bound, and perhaps with a flaw put in.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Stream {
    /// How many elections there are. Node 0 starts as the leader, with both followers attached.
    #[arg(long, default_value_t = 1)]
    pub elections: u8,
    /// How many records the cell appends.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=super::node::RECORDS_MAX as i64))]
    pub records: u8,
    /// How many entries other cells put in the streams.
    #[arg(long, default_value_t = 0)]
    pub neighbours: u8,
    /// How many crashes, new sessions and full disks there are in all.
    #[arg(long, default_value_t = 0)]
    pub faults: u8,
    /// A rule to get wrong.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

/// A way to get the stream wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A follower stays attached to its old leader when it votes.
    AttachedAcrossVote,
    /// A follower takes the next entry, whoever sent it and in whatever term.
    TakesOldTerm,
    /// A follower takes an entry at the end of its log, although that log may not be the leader's.
    NextByLength,
    /// A range covers an entry that was refused.
    AcknowledgesRefused,
    /// A range covers an entry before it is flushed.
    AcknowledgesUnflushed,
    /// A follower applies the commit of an entry that it refused.
    CommitsRefused,
    /// A commit in another cell's entry covers all that came before it in the stream.
    SharedCommit,
    /// The leader takes a range to cover all earlier entries too.
    CountsGaps,
    /// The leader counts its own unflushed copy in place of a detached follower's.
    CountsUnflushed,
    /// The leader still awaits an old session's entries, although positions start again.
    QueueOutlivesSession,
}

impl Stream {
    /// Visits every state, or stops at the first breach.
    pub fn search(self, threads: usize) -> Verdict<Step> {
        Verdict::of(self, threads)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Stream {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::initial()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(Step::all().filter(|&step| state.allows(step, self)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.take(step, self);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CHAIN, |_, state: &State| {
                !state.forked && !state.has_forgetful_leader()
            }),
            Property::always(TWO_COPIES, |_, state: &State| state.copies() >= 2),
            Property::sometimes(FAILOVER, |_, state: &State| state.failed_over),
        ]
    }
}
