//! Where a pruned archive begins, and what shows that nobody has just deleted its oldest files.
//!
//! The chain notes the first record that is kept, with the hash before it. The archive holds a
//! [proof](crate::proof) of that note, since the note itself reaches it only hours later.

use qgate_chain::{Hash, Origin, Record, Topic, WallTime};
use qgate_config::revision::check_reason;
use qgate_history::{FileName, Storage, segment_of};
use serde::{Deserialize, Serialize};

use super::age::is_older;
use crate::chain::Chain;
use crate::error::Error;
use crate::log::Utc;
use crate::proof::{self, Failure};
use crate::signers::{Hex, Signers};

/// An order to note that a cell's archive will begin later.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewStart {
    /// The cell.
    pub cell: String,
    /// The index of the first record that is kept.
    pub first: u64,
    /// The hash of the records before it.
    pub prev: Hex<32>,
    /// None of those has a later time.
    pub until: WallTime,
    /// They are all older than this.
    pub keep_days: u16,
    /// One line.
    pub reason: String,
}

/// A note of that kind which two nodes have signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Start {
    /// The index of the first record that was kept.
    pub first: u64,
    pub(crate) prev: Hash,
    /// The note's own index.
    pub index: u64,
    /// When it was made.
    pub time: WallTime,
    /// Who ordered it, and why.
    pub words: String,
    /// Both keys of its proof have been retired, so it counts only beside the note itself.
    pub(crate) needs_note: bool,
}

impl NewStart {
    /// A node holds the order against its own clock, so that one wrong clock deletes nothing.
    pub fn check(&self, now: WallTime) -> Result<(), Error> {
        let Self { first, until, keep_days, .. } = *self;
        check_reason(&self.reason).map_err(|error| Error::Refused(error.to_string()))?;
        if first == 0 || first != segment_of(first) {
            return Err(Error::Refused(format!("an archive can't be pruned to record {first}")));
        }
        is_older(until, keep_days, now).then_some(()).ok_or_else(|| {
            Error::Refused(format!(
                "by this node's clock, {} is less than {keep_days} days ago; check the clocks",
                Utc(until)
            ))
        })
    }

    /// The text of its note. `person` is the name of its token.
    pub fn text(&self, person: &str) -> String {
        let Self { first, prev, until, keep_days, reason, .. } = self;
        let (prev, until) = (Hash(prev.0), Utc(*until));
        format!(
            "{first} {prev} {person} pruned the archive up to {until}, to keep {keep_days} days: {reason}"
        )
    }

    /// Its record, with that `text`.
    pub fn record<'a>(origin: Origin, time: WallTime, node: &'a str, text: &'a str) -> Record<'a> {
        Record::Note { origin, time, topic: Topic::Pruned, node, text }
    }
}

impl Start {
    /// Reads an archive's starting point at `first`.
    pub(crate) fn read(
        archive: &dyn Storage,
        first: u64,
        signers: &Signers,
    ) -> Result<Result<Self, Failure>, Error> {
        let file = archive.read(FileName::Start(first))?.unwrap_or_default();
        // A restore may have lost the note, and the cell may have moved before it got as far again.
        let mut signers = signers.clone();
        signers.former.retain(|_, until| *until < first);
        Ok(proof::record_in(&file, &signers).and_then(|(index, body, is_current)| {
            let start = Record::decode(&body).ok().and_then(|it| Self::noted_in(index, &it));
            let start = start.map(|it| Self { needs_note: !is_current, ..it });
            start.filter(|it| it.first == first).ok_or("it proves another record".into())
        }))
    }

    pub(super) fn noted_in(index: u64, record: &Record<'_>) -> Option<Self> {
        let Record::Note { topic: Topic::Pruned, time, text, .. } = *record else { return None };
        let mut fields = text.splitn(3, ' ');
        let first = fields.next()?.parse().ok()?;
        let prev = Hash(hex::decode_to_array(fields.next()?).ok()?);
        Some(Self { first, prev, index, time, words: fields.next()?.to_owned(), needs_note: false })
    }

    /// Whether `chain` has this very note.
    pub(crate) fn is_noted_in(&self, chain: &Chain) -> Result<bool, Error> {
        if !chain.range().contains(&self.index) {
            return Ok(false);
        }
        let run = chain.run(self.index)?;
        let noted = run.get(self.index).and_then(|it| Self::noted_in(it.index, &it.record()));
        Ok(noted.is_some_and(|it| Self { needs_note: self.needs_note, ..it } == *self))
    }
}
