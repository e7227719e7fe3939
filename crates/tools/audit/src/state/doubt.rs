//! Why the log can't say what an address held.

use serde::{Deserialize, Serialize};

/// Why a value is uncertain. Outlines store these by their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "`words` says what each variant is")]
pub enum Doubt {
    InDoubt,
    Pending,
    UnderWay,
    NoAnswer,
    Exception,
    OddAnswer,
    Masked,
    Read,
    UnknownEffect,
    OtherUnit,
    Overtaken,
    Released,
    Lost,
    Renamed,
    Passed,
    Changing,
    Partial,
    Removed,
    Unvouched,
    Unguarded,
    Returned,
    Straggler,
    Unwritten,
    OtherCell,
}

impl Doubt {
    /// The reason, for people.
    pub fn words(self) -> &'static str {
        match self {
            Self::InDoubt => "a write is in doubt",
            Self::Pending => "a write has no outcome yet",
            Self::UnderWay => "a write was under way",
            Self::NoAnswer => "a write got no answer",
            Self::Exception => "a write got an exception, and may have run",
            Self::OddAnswer => "the controller confirmed something else",
            Self::Masked => "only some of its bits were written",
            Self::Read => "a logged read may have cleared it",
            Self::UnknownEffect => "a command had an unknown effect",
            Self::OtherUnit => {
                "it may have been written under another unit id or controller name, which \
                 `gateway = true` or `separate_device = true` declares to be another device"
            }
            Self::Overtaken => "a late write may have run out of order",
            Self::Released => "the cell was released",
            Self::Lost => "records were lost",
            Self::Renamed => "the controller's name may have meant another device",
            Self::Passed => "a passed connection reached the controller",
            Self::Changing => "a later poll showed another value",
            Self::Partial => "only some of its registers were written or polled",
            Self::Removed => "the cell was not in the plant file",
            Self::Unguarded => "the controller could be written to past the gate",
            Self::Returned => "the controller was not guarded for a time",
            Self::Straggler => {
                "an earlier write had not been answered, and may have run after this one"
            }
            Self::OtherCell => {
                "another cell may reach its device too, and logs that in its own chain"
            }
            Self::Unwritten => "no write to it has run",
            Self::Unvouched => "no two nodes vouch for all the time since its last write",
        }
    }
}
