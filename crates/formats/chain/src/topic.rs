//! The subjects of notes.

use crate::bytes::DecodeError;

/// What a [`Record::Note`](crate::Record::Note) is about. The numbers are part of the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    /// A node's process started.
    Started = 0,
    /// A node finished recovering.
    Recovered = 1,
    /// A node took up a changed plant file or key.
    PlantChanged = 2,
    /// An operator gave a command.
    Operator = 3,
    /// A node found damage in its history, or repaired it.
    Damage = 4,
    /// A node's wall clock jumped.
    ClockStep = 5,
    /// A node moved history to an archive.
    Archived = 6,
    /// A node took up changed rules about which station may write what.
    RulesChanged = 7,
    /// An operator accepted that records were lost with two nodes' disks.
    LossAccepted = 8,
    /// A host of no station read, in a cell that only reports. The text begins with its address.
    Reader = 9,
    /// A node is out of the stations' way on an operator's order, so writes may bypass the gate.
    Released = 10,
    /// An operator ended that.
    Resumed = 11,
    /// A node refused tokens. The text counts them.
    SignInRefused = 12,
    /// The archive was pruned. The text begins with the index of the first record that it keeps.
    Pruned = 13,
    /// The rules denied a poll. The text begins with its host's address.
    PollDenied = 14,
    /// Writes could reach some controllers past the gate, from the note's time on. The text has
    /// their names, each after a space but the first, and then a colon and the cause.
    Unguarded = 15,
    /// That had ended by the note's time. The text has the same form.
    Guarded = 16,
    /// The chain goes on at a higher [level](crate::level), which the text names.
    Upgraded = 17,
    /// The cell was running, and had logged nothing for a while.
    Idle = 18,
    /// A unit without ids gave exception 5, or that is over. [`PutOffNews`](crate::PutOffNews) has the text.
    Exception5 = 19,
    /// News that bears on a controller's interlocks. [`SetpointNews`](crate::SetpointNews) has the text.
    Setpoints = 20,
    /// A node read a write, and lost its connection to another, which had not logged it. The note
    /// has the write's time, and the text quotes it.
    TakenOver = 21,
}

impl Topic {
    /// Every topic, in the order of its number.
    pub const ALL: [Self; 22] = [
        Self::Started,
        Self::Recovered,
        Self::PlantChanged,
        Self::Operator,
        Self::Damage,
        Self::ClockStep,
        Self::Archived,
        Self::RulesChanged,
        Self::LossAccepted,
        Self::Reader,
        Self::Released,
        Self::Resumed,
        Self::SignInRefused,
        Self::Pruned,
        Self::PollDenied,
        Self::Unguarded,
        Self::Guarded,
        Self::Upgraded,
        Self::Idle,
        Self::Exception5,
        Self::Setpoints,
        Self::TakenOver,
    ];

    pub(crate) fn decode(number: u8) -> Result<Self, DecodeError> {
        Self::ALL.get(usize::from(number)).copied().ok_or(DecodeError::Invalid("topic"))
    }

    /// The word in logs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Started => "started",
            Self::Recovered => "recovered",
            Self::PlantChanged => "plant_changed",
            Self::Operator => "operator",
            Self::Damage => "damage",
            Self::ClockStep => "clock_step",
            Self::Archived => "archived",
            Self::RulesChanged => "rules_changed",
            Self::LossAccepted => "loss_accepted",
            Self::Reader => "reader",
            Self::Released => "released",
            Self::Resumed => "resumed",
            Self::SignInRefused => "sign_in_refused",
            Self::Pruned => "pruned",
            Self::PollDenied => "poll_denied",
            Self::Unguarded => "unguarded",
            Self::Guarded => "guarded",
            Self::Upgraded => "upgraded",
            Self::Idle => "idle",
            Self::Exception5 => "exception_5",
            Self::Setpoints => "setpoints",
            Self::TakenOver => "taken_over",
        }
    }

    /// The lowest record format that has this topic.
    pub fn version(self) -> u16 {
        match self {
            Self::TakenOver => 8,
            Self::Idle | Self::Exception5 | Self::Setpoints => 7,
            Self::Unguarded | Self::Guarded | Self::Upgraded => 6,
            Self::SignInRefused | Self::Pruned | Self::PollDenied => 5,
            Self::Reader | Self::Released | Self::Resumed => 3,
            Self::RulesChanged | Self::LossAccepted => 2,
            _ => 1,
        }
    }
}
