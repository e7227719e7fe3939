//! Which lines a feed sends.

use std::collections::BTreeSet;

use qgate_chain::{Answer, DropReason, Outcome, Record, Topic};
use qgate_config::{Cell, Plant};

use crate::error::{Error, unknown_name};
use crate::search::Entry;

/// A kind of line that a feed can keep to. A line may be of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Kind {
    /// Every write
    Writes,
    /// Everything else
    Events,
    /// Writes and polls that the rules forbid, and refused sign-ins
    Denied,
    /// Writes that never reached their controller, for any reason
    Dropped,
    /// Writes that may have run and have no answer, and later word of them
    InDoubt,
    /// Writes that reached their controller after the deadline, or may have
    Late,
    /// Writes that their controller answered with an exception
    Exceptions,
    /// Changes at watched addresses that no write explains
    Observed,
}

impl Kind {
    pub(super) fn includes(self, entry: &Entry) -> bool {
        let (record, end) = (entry.record(), &entry.resolution);
        let Record::Write(write) = record else {
            return self.includes_event(&entry.observed().map_or(record, Record::Observed));
        };
        match self {
            Self::Writes => true,
            Self::Events | Self::Observed => false,
            Self::Denied => {
                use DropReason::{Denied, OutOfRange, Revised};
                write.version.is_denied()
                    || matches!(end.outcome, Some(Outcome::Dropped(Denied | OutOfRange | Revised)))
            }
            Self::Dropped => matches!(end.outcome, Some(Outcome::Dropped(_))),
            Self::InDoubt => matches!(
                end.outcome,
                Some(Outcome::InDoubt | Outcome::Forwarded { answer: Answer::Unknown, .. })
            ),
            Self::Late => end.late.is_some() || end.maybe_late_us.is_some(),
            Self::Exceptions => end.exception(write.pdu).is_some(),
        }
    }

    /// An event that stands for writes, or corrects their lines, goes wherever those might.
    fn includes_event(self, record: &Record<'_>) -> bool {
        self == Self::Events
            || match record {
                Record::Refused { .. } => {
                    matches!(self, Self::Writes | Self::Denied | Self::Dropped)
                }
                Record::Note { topic: Topic::TakenOver, .. } => {
                    matches!(self, Self::Writes | Self::Dropped)
                }
                Record::Outcomes(_) => !matches!(self, Self::Denied | Self::Late | Self::Observed),
                Record::Observed(it) => self == Self::Observed && it.expected != it.seen,
                Record::Late { .. } | Record::MaybeLate { .. } => {
                    matches!(self, Self::Writes | Self::Late)
                }
                Record::Note { topic, .. } => {
                    let denials = [Topic::Reader, Topic::PollDenied, Topic::SignInRefused];
                    self == Self::Denied && denials.contains(topic)
                }
                _ => false,
            }
    }
}

/// The cells of some halls.
pub(super) struct Halls {
    inside: BTreeSet<String>,
    outside: BTreeSet<String>,
}

impl Halls {
    pub(super) fn of(all: &[Cell], halls: &[String]) -> Self {
        let cells = |wanted| {
            let cells = all
                .iter()
                .filter(|it| it.hall.as_ref().is_some_and(|it| halls.contains(it)) == wanted);
            cells.map(|it| it.name.clone()).collect()
        };
        Self { inside: cells(true), outside: cells(false) }
    }

    /// A removed cell may be unknown, and then goes by whether the feed `has_followed` it.
    pub(super) fn include(&self, cell: &str, has_followed: bool) -> bool {
        self.inside.contains(cell) || has_followed && !self.outside.contains(cell)
    }
}

/// Refuses a hall that the plant doesn't have.
pub fn check_halls(plant: &Plant, halls: &[String]) -> Result<(), Error> {
    let known = BTreeSet::from_iter(plant.cells.iter().filter_map(|it| it.hall.as_ref()));
    let unknown = halls.iter().find(|it| !known.contains(it));
    unknown.map_or(Ok(()), |it| Err(Error::Refused(unknown_name("the plant", "hall", it, known))))
}
