//! The replies that devices may still send, which a later leader must not take for its own.

use serde::{Deserialize, Serialize};

use crate::outcome::{Answer, Outcome};
use crate::record::Record;
use crate::topic::Topic;
use crate::unread::Unread;

/// More units than a cell's lines can serve. Beyond this, the oldest is forgotten.
const OWED_MAX: usize = 4096;

/// A function for which a unit without ids has given exception 5, and may yet send an answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PutOff {
    /// What the chain calls the connection to its controller.
    pub device: String,
    /// The unit id.
    pub unit: u8,
    /// The function code.
    pub function: u8,
    /// Nobody knows how many answers are to come, so none ends it.
    pub is_lasting: bool,
    /// A deposed leader's notes can come after its successor's, so they are counted.
    answers: u32,
}

/// What a note on [`Topic::Exception5`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutOffNews {
    /// A request has had that exception.
    Began,
    /// One of several requests has.
    Lasts,
    /// Its answer has come.
    Answered,
    /// The plant file now says what follows the exception.
    Declared,
}

/// The part of a [`Summary`](crate::Summary) that lists them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Owed {
    pub(crate) put_off: Vec<PutOff>,
    /// Each unit's newest write that has ended with no answer or with exception 5, unless a later one
    /// has had another answer.
    pub(crate) writes: Vec<Unread>,
}

impl PutOffNews {
    const ALL: [Self; 4] = [Self::Began, Self::Lasts, Self::Answered, Self::Declared];

    /// The note's text.
    pub fn text(self, device: &str, unit: u8, function: u8) -> String {
        format!("{device}, unit {unit}, function {function}: {}", self.words())
    }

    /// These are part of the record format.
    fn words(self) -> &'static str {
        match self {
            Self::Began => "refused until answered",
            Self::Lasts => "refused until declared",
            Self::Answered => "answered",
            Self::Declared => "declared",
        }
    }

    fn parse(text: &str) -> Option<(Self, &str, u8, u8)> {
        let (subject, words) = text.rsplit_once(": ")?;
        let (rest, function) = subject.rsplit_once(", function ")?;
        let (device, unit) = rest.rsplit_once(", unit ")?;
        let news = Self::ALL.into_iter().find(|it| it.words() == words)?;
        Some((news, device, unit.parse().ok()?, function.parse().ok()?))
    }
}

impl Owed {
    pub(crate) fn apply(&mut self, record: &Record<'_>) {
        let Record::Note { topic: Topic::Exception5, text, .. } = *record else { return };
        let Some((news, device, unit, function)) = PutOffNews::parse(text) else { return };
        let is_it = |it: &PutOff| (&*it.device, it.unit, it.function) == (device, unit, function);
        let known = self.put_off.extract_if(.., |it| is_it(it)).next();
        let new =
            || PutOff { device: device.into(), unit, function, is_lasting: false, answers: 0 };
        let mut it = known.unwrap_or_else(new);
        match news {
            PutOffNews::Began => it.answers = it.answers.saturating_add(1),
            PutOffNews::Lasts => it.is_lasting = true,
            PutOffNews::Answered => it.answers = it.answers.saturating_sub(1),
            PutOffNews::Declared => return,
        }
        if it.is_lasting || it.answers > 0 {
            push(&mut self.put_off, it);
        }
    }

    /// Takes the first outcome of a write. A unit answers in order.
    pub(crate) fn settle(&mut self, ended: Unread, outcome: &Outcome<&[u8]>) {
        let is_rival = |it: &Unread| it.shares_unit(&ended);
        if !matches!(outcome, Outcome::Dropped(_)) {
            self.writes.retain(|it| !is_rival(it) || it.write.index > ended.write.index);
        }
        let is_owed = match outcome {
            Outcome::Forwarded { answer: Answer::Pdu(pdu), .. } => {
                matches!(pdu, [0x80..=0xff, 5, ..])
            }
            Outcome::Forwarded { answer: Answer::Unknown, .. } | Outcome::InDoubt => true,
            _ => false,
        };
        if is_owed && !self.writes.iter().any(is_rival) {
            push(&mut self.writes, ended);
        }
    }
}

fn push<T>(list: &mut Vec<T>, item: T) {
    list.drain(..(list.len() + 1).saturating_sub(OWED_MAX));
    list.push(item);
}
