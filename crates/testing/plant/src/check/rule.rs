//! The ways in which a gate can break its promises.

use std::fmt;

use serde::{Deserialize, Serialize};

const EXAMPLES_MAX: usize = 5;

/// Something that must never happen. `Display` says what, and which promise it breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the text below describes each one")]
pub enum Rule {
    Unlogged,
    OneCopy,
    Late,
    Backlog,
    Unreadable,
    BrokenChain,
    Fork,
    Mislogged,
    LoggedTwice,
    OutOfChainOrder,
    OutOfStationOrder,
    ForwardedTwice,
    ResendCarriedOut,
    WrongSource,
    NoQuorum,
    FalseForwarded,
    FalseDropped,
    NoOutcome,
    NeedlessDoubt,
    LateUnmarked,
    Swallowed,
    FakeAnswer,
    WrongAnswer,
    StaleAnswer,
    Outage,
    Stray,
    NodeFailed,
}

/// How often a rule was broken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    /// How often.
    pub count: u64,
    /// The first few times, each with its cell and write.
    pub examples: Vec<String>,
}

impl Finding {
    pub(crate) fn add(&mut self, example: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(example());
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unlogged => "P1: a controller received a write that is not in the log",
            Self::OneCopy => "P1: a controller received a write that only one node holds",
            Self::Late => "P2: a controller received a write after its deadline",
            Self::Backlog => "P2: a write that a long cut had held up was carried out",
            Self::Unreadable => "P3: a node's log could not be read, or did not verify",
            Self::BrokenChain => "P3: a chain has a gap or a bad link",
            Self::Fork => "P3: two nodes hold different chains",
            Self::Mislogged => "P3: the log has a write other than as it was sent and answered",
            Self::LoggedTwice => "P3: a write was logged twice",
            Self::OutOfChainOrder => "P4: a controller received writes out of chain order",
            Self::OutOfStationOrder => "P4: a station's writes arrived out of the order sent",
            Self::ForwardedTwice => "P4: a controller received a write twice",
            Self::ResendCarriedOut => "P4: a command was carried out again after its node was lost",
            Self::WrongSource => "P4: writes did not come from their cell's source address",
            Self::NoQuorum => "P5: a write was forwarded without a quorum",
            Self::FalseForwarded => "outcomes: a write marked forwarded never arrived",
            Self::FalseDropped => "outcomes: a write marked dropped arrived",
            Self::NoOutcome => "outcomes: a write is still pending",
            Self::NeedlessDoubt => {
                "outcomes: a write is in doubt, though its station got the answer"
            }
            Self::LateUnmarked => "outcomes: a write that a stall made late is logged as on time",
            Self::Swallowed => "outcomes: a healthy cell did not log a command",
            Self::FakeAnswer => "answers: a write that never arrived was confirmed",
            Self::WrongAnswer => "answers: a station got a wrong or repeated answer",
            Self::StaleAnswer => "answers: a screen got values that were read before it asked",
            Self::Outage => "service: one failed node kept the other nodes' stations out",
            Self::Stray => "a controller received a malformed frame, or a write not sent to it",
            Self::NodeFailed => "a node ended, or a cell stayed down, when nothing was wrong",
        })
    }
}
