//! What a search yields. Nodes send these to commands as lines of JSON.

use std::sync::Arc;

use qgate_chain::{Answer, Observed, Outcome, Record, WallTime, Write};
use qgate_history::Linked;
use qgate_modbus::{Exception, is_usual_answer};
use serde::{Deserialize, Deserializer, Serialize, de};

use super::tally::Tallies;
use super::timeline::{InForce, Timeline};
use crate::signers::Hex;
use crate::state::Overlap;

/// One step of a search.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every item is an entry")]
pub enum Item {
    /// A match.
    Entry(Entry),
    /// A reason why the entries of this cell may not be the whole answer.
    Gap(Arc<str>, Gap),
    /// All that a node says of a cell which it may decline, if its copy has this gap.
    Declined(Arc<str>, Gap),
    /// How far the search of a cell has come.
    Position(Position),
    /// Counts of a cell's writes since its last position, in place of their entries.
    Tallies(Position, Tallies),
    /// The revisions that a cell's records come under, in place of their entries.
    Timeline(Arc<str>, Timeline),
    /// The search is still at work.
    Progress,
}

/// A record, with what the rest of the chain says about it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The cell's name.
    pub cell: Arc<str>,
    /// The record's place in the chain.
    pub index: u64,
    /// The hash of the record before.
    pub prev: Hex<32>,
    /// Its own hash.
    pub hash: Hex<32>,
    #[serde(serialize_with = "hex::serde::no_prefix::serialize", deserialize_with = "valid_body")]
    body: Vec<u8>,
    /// Whether two nodes' signatures cover it, if that was checked.
    pub signed: Option<bool>,
    /// Whose tags a write is read with.
    pub in_force: InForce,
    /// In a search for samples, how many writes like it have come since the last such count.
    pub stands_for: u32,
    /// What became of a write.
    pub resolution: Resolution,
    /// The first attempt, if this write is a retry.
    pub retry_of: Option<u64>,
    /// In a search for changes, the last forwarded value of each address that a write sets.
    pub old_values: Option<Vec<Option<u32>>>,
    /// In such a search or a feed, its device could be reached in a way that old values don't follow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_exposed: bool,
    /// In a record of outcomes, the writes that had been in doubt.
    pub amended: Vec<u64>,
    /// In a poll's record, what earlier records say that it should have shown, if it doesn't say so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) expected: Option<Arc<Vec<[u8; 2]>>>,
}

/// What later records say about a write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Resolution {
    /// Its latest outcome.
    pub outcome: Option<Outcome>,
    /// Set if its controller acknowledged it after the deadline.
    pub late: Option<Late>,
    /// Set if nothing shows that it arrived in time: how many microseconds late it may have been.
    pub maybe_late_us: Option<u32>,
    #[serde(default)]
    pub(crate) overlap: Overlap,
}

/// How late a write was acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Late {
    /// Microseconds after its deadline.
    pub late_us: u32,
    /// Whether a later write may have reached the controller first.
    pub overtaken: bool,
}

/// A reason why a search's entries may not be the whole answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "gap", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Gap {
    /// The records before this index have left the copy that was searched.
    Archived { archived_before: u64 },
    /// The records before this index were deleted from the archive on purpose.
    Pruned { pruned_before: u64 },
    /// These records are damaged or missing in the archive.
    Unreadable { from: u64, before: u64 },
    /// The copy is damaged from this index on, where a lapse of this time may have been noted.
    Damaged { from: u64 },
    /// Writes were refused in this time, and the chain has only their count.
    Counted { count: u64, from: WallTime, until: WallTime },
    /// A lost node had read writes of this time, and only notes may tell of them.
    TakenOver,
    /// Writes passed the other filters, and their functions don't say which addresses they touch.
    UnknownEffect { count: u64 },
    /// Writes passed the other filters, and went to controllers that the cell has no longer.
    FormerController { count: u64 },
    /// A controller's name may mean one device in part of the search, and another in the rest.
    Renamed,
    /// A controller was out of the plant file, or stations reached it past the gate.
    Unguarded,
    /// Writes passed the other filters, and went to another unit id or name that may be this device.
    Broadcast { count: u64 },
    /// Writes passed the other filters, and their records name no station, not all, or perhaps
    /// the one asked about by a former name.
    Unnamed { count: u64 },
    /// Writes passed the other filters, and their day's list isn't known to have the tag.
    Untagged { count: u64 },
    /// Some records came under a revision whose tags can't be had.
    TagsMissing,
    /// An export says that its first records came under this revision, which nobody has signed.
    StatedRevision { revision: u64 },
    /// The copy is an export or an archive, whose records cover only this time.
    Excerpt { from: WallTime, until: WallTime },
    /// The same, where no record shows a time that the copy covers.
    Untimed,
    /// The copy is a node's folder, for which no quorum has spoken. It knows of no later time.
    Ends { until: WallTime },
    /// The copy is an export, and the note of a release or a loss in its time may lie outside it.
    Exported,
    /// Some matches lie at or after this index, from which the records, or what became of their
    /// writes, lack two nodes' heads in the copy.
    Unsigned { from: u64 },
    /// An export has so many more writes or events outside the range that it was made for.
    Outside { count: u64 },
    /// An export has tags or old values, which nobody has signed and which weren't used.
    Extras,
    /// Nothing matched, and the search begins at a time that is still to come.
    Future { from: WallTime },
    /// Nothing matched a register whose number looks as if it were counted from 40001.
    Numbering { register: u16, on_wire: u16 },
    /// Old values are missing that may lie before this index, which the copy lacks or can't read.
    OldValues { unread_before: u64 },
    /// A state lacks the addresses that were last written before this index.
    Forgotten { unread_before: u64 },
    /// A state lacks some addresses, since a controller had too many.
    Crowded,
    /// The nodes' clocks put a state's time both at the first of these indexes and at the second.
    Clocks { from: u64, until: u64 },
    /// Two nodes' clocks differed, so records of a search's times may be dated outside them.
    Misdated,
    /// Connections in other protocols were passed to the cell's controllers.
    Passed,
    /// An operator had released the cell, so stations may have written past the gate.
    Released,
    /// An operator accepted that committed records were lost, and some may have been of this time.
    Lost,
    /// No two nodes ran through some of this time, so the chain can't show that it lacks nothing.
    Break,
    /// No quorum could say how long the chain is, so the copy may lack the newest records.
    NoQuorum,
    /// The same, and a node has halted since the cell has two chains. The copy may be of either.
    Contested,
    /// The copy has fewer records than are known to be committed.
    Behind { held: u64, owed: u64 },
    /// The cell has left the plant, and so have its nodes.
    Removed,
    /// A revision that the reader lacks has added the cell, so it wasn't searched.
    Added,
    /// None of the cell's nodes could search it to the end.
    Unanswered,
    /// The chain is no longer the one that an earlier search read.
    Diverged,
}

/// How far the search of a cell has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    /// The cell's name.
    pub cell: Arc<str>,
    /// No further entry has a lower index.
    pub len: u64,
    /// The chain's hash at that length, if the copy has it.
    pub head: Option<Hex<32>>,
    /// Whether this is the cell's last item.
    pub is_last: bool,
}

impl Item {
    /// The cell that it is about.
    pub(super) fn cell(&self) -> Option<&Arc<str>> {
        match self {
            Self::Entry(Entry { cell, .. })
            | Self::Gap(cell, _)
            | Self::Declined(cell, _)
            | Self::Timeline(cell, _) => Some(cell),
            Self::Position(position) | Self::Tallies(position, _) => Some(&position.cell),
            Self::Progress => None,
        }
    }
}

impl Gap {
    /// Whether an answer with this gap is not whole. A hint or a mark leaves it so.
    pub(crate) fn is_omission(self) -> bool {
        use Gap::{Exported, Extras, Numbering, StatedRevision, TagsMissing, Unsigned};
        !matches!(
            self,
            Numbering { .. }
                | Unsigned { .. }
                | Extras
                | Exported
                | TagsMissing
                | StatedRevision { .. }
        )
    }

    /// Whether all the writes that it speaks of were dropped.
    pub fn is_of_drops(self) -> bool {
        matches!(self, Self::Counted { .. } | Self::TakenOver)
    }

    /// Whether it counts the writes of one block, so that a note adds it to others.
    pub(super) fn is_count(self) -> bool {
        use Gap::{Broadcast, Counted, FormerController, UnknownEffect, Unnamed, Untagged};
        matches!(
            self,
            Counted { .. }
                | UnknownEffect { .. }
                | FormerController { .. }
                | Broadcast { .. }
                | Unnamed { .. }
                | Untagged { .. }
        )
    }

    /// Whether it is about the newest records, which a later search may yet find.
    pub fn is_passing(self) -> bool {
        matches!(self, Self::NoQuorum | Self::Contested | Self::Behind { .. } | Self::Unanswered)
    }
}

impl Entry {
    pub(crate) fn new(cell: &Arc<str>, linked: Linked<'_>) -> Self {
        Self {
            cell: Arc::clone(cell),
            index: linked.index,
            prev: Hex(linked.prev.0),
            hash: Hex(linked.hash.0),
            body: linked.body.to_vec(),
            signed: None,
            in_force: InForce::Files,
            stands_for: 0,
            resolution: Resolution::default(),
            retry_of: None,
            old_values: None,
            is_exposed: false,
            amended: Vec::new(),
            expected: None,
        }
    }

    /// The record, taken apart.
    pub fn record(&self) -> Record<'_> {
        Record::decode(&self.body).expect("an entry's body is valid")
    }

    /// The station's command, if the record is one.
    pub fn write(&self) -> Option<Write<'_>> {
        if let Record::Write(write) = self.record() { Some(write) } else { None }
    }

    /// What a poll showed and should have shown, if the record is of one.
    pub(crate) fn observed(&self) -> Option<Observed<'_>> {
        let Record::Observed(seen) = self.record() else { return None };
        let judged = self.expected.as_deref().filter(|it| it.len() == seen.seen.len());
        Some(Observed { expected: judged.map_or(seen.expected, Vec::as_slice), ..seen })
    }

    /// The hashed bytes.
    pub fn body(&self) -> &[u8] {
        &self.body
    }

    /// How much memory it takes.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + self.body.len() + self.old_values.as_deref().map_or(0, size_of_val)
    }

    /// Where a search stands once it has yielded this.
    pub fn position(&self) -> Position {
        let cell = Arc::clone(&self.cell);
        Position { cell, len: self.index + 1, head: Some(self.hash), is_last: false }
    }
}

impl Resolution {
    /// What the controller said to `request`, if that is known.
    pub fn answer<'a>(&'a self, request: &'a [u8]) -> Option<&'a [u8]> {
        match self.outcome.as_ref()?.borrowed() {
            Outcome::Forwarded { answer, .. } => answer.pdu(request),
            Outcome::Dropped(_) | Outcome::InDoubt => None,
        }
    }

    /// Whether the controller accepted `request` in time.
    pub fn is_confirmed(&self, request: &[u8]) -> bool {
        self.answer(request).is_some() && self.exception(request).is_none() && self.late.is_none()
    }

    /// Whether the controller may have run a later write first.
    ///
    /// Only an answer shows by when a write had run. Until then it may have waited in a stalled thread
    /// of the device while later ones came by another connection, however promptly it arrived.
    pub fn may_be_overtaken(&self) -> bool {
        self.late.is_some_and(|late| late.overtaken)
            || self.overlap.overtaken_from.is_some()
            || matches!(
                self.outcome,
                Some(Outcome::InDoubt | Outcome::Forwarded { answer: Answer::Unknown, .. })
            )
    }

    /// Whether no record shows that `request` has ended.
    pub(crate) fn may_be_running(&self, request: &[u8]) -> bool {
        let is_put_off = |it| matches!(it, Exception::ACKNOWLEDGE | Exception::GATEWAY_NO_ANSWER);
        !self.had_no_effect(request)
            && (self.answer(request).is_none() || self.exception(request).is_some_and(is_put_off))
    }

    /// Whether the controller said that it didn't carry out `request`.
    pub fn is_rejected(&self, request: &[u8]) -> bool {
        self.exception(request).is_some_and(Exception::is_rejection)
    }

    /// Whether `request` is known to have changed nothing.
    pub(crate) fn had_no_effect(&self, request: &[u8]) -> bool {
        matches!(self.outcome, Some(Outcome::Dropped(_))) || self.is_rejected(request)
    }

    /// The answer, if it is neither an exception nor the one that Modbus prescribes.
    pub fn odd_answer<'a>(&'a self, request: &'a [u8]) -> Option<&'a [u8]> {
        let answer = self.answer(request).filter(|it| Exception::of_reply(it).is_none());
        answer.filter(|answer| !is_usual_answer(request, answer))
    }

    /// The exception with which the controller answered `request`.
    pub fn exception(&self, request: &[u8]) -> Option<Exception> {
        self.answer(request).and_then(Exception::of_reply)
    }
}

/// The earliest and the latest time that a record speaks of.
pub(super) fn period(record: &Record<'_>) -> Option<(WallTime, WallTime)> {
    match *record {
        Record::Refused { time, until, .. } => Some((time.min(until), time.max(until))),
        Record::Write(write) => Some((write.earliest(), write.time)),
        _ => record.time().map(|time| (time, time)),
    }
}

fn valid_body<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let body: Vec<u8> = hex::serde::no_prefix::deserialize(deserializer)?;
    Record::decode(&body).map_err(de::Error::custom)?;
    Ok(body)
}
