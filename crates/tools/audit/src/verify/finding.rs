//! What `verify` reports.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use qgate_chain::WallTime;
use qgate_config::revision::RevisionId;
use qgate_history::{Damage, FileName, Flaw};

use crate::error::abridged;
use crate::log::{Utc, printable};
use crate::prune::Start;

/// The verdict on every copy of every chain.
#[derive(Debug, Default)]
pub struct Report {
    /// By cell, and then in the order in which the places were given.
    pub copies: Vec<Verdict>,
    /// Write-ahead logs that are damaged, with their folder.
    pub damaged_logs: Vec<(String, qgate_store::LogDamage)>,
    /// The files of revisions that are damaged.
    pub damaged_revisions: Vec<String>,
    /// The folders whose write-ahead logs only lack a file, or the end of one.
    pub partial_logs: Vec<String>,
    /// The cells of which a witness has seen more than any of the copies holds.
    pub shortfalls: Vec<Shortfall>,
    /// The cells that a witness has seen, and that none of the places holds or should hold.
    pub unchecked: Vec<String>,
    /// The cells that were checked, and of which the witness has no head.
    pub unwitnessed: Vec<String>,
    /// The plant's cells of which an archive among the places has nothing, if no other place has them.
    pub unarchived: Vec<String>,
    /// The last revision in those places that told of a key or a move which the key folder lacks.
    pub keys_of: Option<qgate_config::revision::Heading>,
    /// That revision's hash, unless the user has accepted it. Its signer may have been revoked since.
    pub unaccepted_revision: Option<[u8; 32]>,
    /// Whether the user asks no more of an export than its records, so that it needs no seal.
    pub records_only: bool,
}

/// Records that a witness has seen signed, and that no copy has. The copies may only lag.
#[derive(Debug)]
pub struct Shortfall {
    /// The cell's name.
    pub cell: String,
    /// Their indexes.
    pub records: Range<u64>,
    /// Whether a node's folder is among the copies. An archive or an export always lags.
    pub is_of_folders: bool,
}

/// The verdict on one copy of one chain.
#[derive(Debug)]
pub struct Verdict {
    /// The cell's name.
    pub cell: String,
    /// The folder, archive or export.
    pub place: String,
    /// The records that it holds.
    pub records: Range<u64>,
    /// How many of those that were checked are writes.
    pub writes: u64,
    /// Two nodes' signatures cover the records below this index.
    pub signed_len: u64,
    /// The time whose forwarded writes are all among the signed records.
    pub signed_period: Option<(WallTime, WallTime)>,
    /// What explains that it lacks the chain's first records, if its archive was pruned.
    pub start: Option<Start>,
    /// Where an operator accepted that committed records may have been lost.
    pub losses: Vec<AcceptedLoss>,
    /// The index and time of each record that ends a time through which no two nodes ran.
    pub breaks: Vec<(u64, WallTime)>,
    /// The revisions that its records name, each with the index of its record.
    pub revisions: Vec<(u64, RevisionId)>,
    /// The longest run of records whose own heads are missing, though later heads cover them.
    pub heads_gap: Option<Range<u64>>,
    /// Nothing says which nodes held the cell, so the signatures of any two have counted.
    pub has_any_signers: bool,
    /// It is an export whose first line nobody has signed.
    pub is_unsealed: bool,
    /// It is a node's folder, whose readers are also shown the records that two nodes haven't signed.
    pub is_folder: bool,
    /// Two nodes' folders have those records, each under its own signature.
    pub is_seconded: bool,
    /// It is an older export with tags or old values, which no signature covers.
    pub has_extras: bool,
    /// The first contradiction in it, or else the first thing that it lacks.
    pub finding: Option<Finding>,
}

/// A record which says that the chain went on from a copy that may have lacked committed records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedLoss {
    /// The record's index.
    pub index: u64,
    /// When the loss was accepted.
    pub time: WallTime,
    /// What the record says about it.
    pub text: String,
}

/// Something wrong, and where it begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// The first bad record is one of these.
    pub records: Range<u64>,
    /// What is wrong.
    pub problem: Problem,
}

/// What can be wrong with a copy.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say what each variant is")]
pub enum Problem {
    #[error(transparent)]
    Stored(Flaw),
    #[error("the chain doesn't begin as this cell's does")]
    OtherCell,
    #[error("the archive's starting point is false: {0}")]
    FalseStart(String),
    #[error("the export's first line has been changed")]
    OddManifest,
    #[error("the segment's summary misstates the records before it")]
    FalseSummary,
    #[error("it differs from the copy in {0}")]
    Differs(String),
    #[error(
        "the chain was rewritten: {} signed another hash for its first {len} records",
        printable(node)
    )]
    Rewritten { node: String, len: u64 },
    #[error("the signature of {} is false", printable(.0))]
    Forged(String),
    #[error(
        "the signature of {} fits no key in the key folder; get the plant's current public keys, and if it still fits none, it is false",
        printable(.0)
    )]
    UnknownKey(String),
    #[error("the tail was cut off: {} signed {len} records", printable(node))]
    Cut { node: String, len: u64 },
    #[error("the records are missing, though {} signed {len} in all", printable(node))]
    Short { node: String, len: u64 },
    #[error("the records lack the signatures of two nodes")]
    Unsigned,
    #[error("no node has signed the records, so anyone may have added them")]
    Unvouched,
    #[error(
        "only one of the cell's nodes has the records, so whoever has its key may have added them, unless the other folders were copied earlier, or a disk was replaced or set back"
    )]
    Unseconded,
    #[error(
        "only retired keys vouch for the prune of the earlier records, and no current key has signed its note here; run `qgate archive`"
    )]
    RetiredStart,
    #[error(
        "no signature in the archive reaches its end, so anyone may have added those records; `qgate archive` adds the signatures that follow a true end"
    )]
    OpenEnd,
    #[error("{0} has left the cell, and only its head makes the records look signed")]
    Departed(String),
    #[error("one of its two signatures is that of a node that had left the cell")]
    SignedAfterLeaving,
    #[error(
        "the outline {0} misstates the records; delete the cell's files that end in .contents and .values, apart from a pruned archive's oldest .values, and its node makes them again"
    )]
    FalseOutline(FileName),
    #[error("the outline {0} can't be checked, since the values at the first record are missing")]
    UnfoundedOutline(FileName),
    #[error(
        "the archive's {0} is missing or damaged, and only that has the values that the pruned records left; restore it, or move it away and run `qgate archive`"
    )]
    NoFirstValues(FileName),
    #[error(
        "the archive lacks revision {0}, with whose tags those records are read; restore its folder .revisions, or run `qgate archive` on a node that has it"
    )]
    NoRevision(u64),
}

impl Report {
    /// Whether nothing contradicts a hash, a signature or another copy.
    pub fn is_intact(&self) -> bool {
        self.contradictions() == 0
    }

    /// Whether no evidence is missing.
    pub fn is_proved(&self) -> bool {
        !self.has_lacking_copy()
            && self.reaches_witness()
            && self.unaccepted_revision.is_none()
            && (self.records_only || !self.lacks_a_seal())
    }

    fn lacks_a_seal(&self) -> bool {
        self.copies.iter().any(|copy| copy.is_unsealed && copy.finding.is_none())
    }

    fn contradictions(&self) -> usize {
        let findings = self.copies.iter().filter_map(|copy| copy.finding.as_ref());
        findings.filter(|it| !it.is_lack()).count()
            + self.damaged_logs.len()
            + self.damaged_revisions.len()
    }

    fn has_lacking_copy(&self) -> bool {
        !self.partial_logs.is_empty()
            || self.copies.iter().any(|copy| copy.finding.as_ref().is_some_and(Finding::is_lack))
    }

    fn reaches_witness(&self) -> bool {
        !self.shortfalls.iter().any(|shortfall| shortfall.is_of_folders)
    }
}

impl fmt::Display for Report {
    /// A line for each copy, with the bad ones last, where they are seen, and then a summary.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(heading) = &self.keys_of {
            writeln!(f, "The key folder is old, so this also goes by the keys of {heading}")?;
        }
        let (good, bad): (Vec<_>, Vec<_>) = self.copies.iter().partition(|c| c.finding.is_none());
        good.iter().chain(&bad).try_for_each(|copy| writeln!(f, "{copy}"))?;
        for (place, damage) in &self.damaged_logs {
            writeln!(f, "{place}: NOT INTACT after the records above: {damage}")?;
        }
        for file in &self.damaged_revisions {
            writeln!(f, "{file}: NOT INTACT: it isn't the revision that its name says")?;
        }
        for place in &self.partial_logs {
            writeln!(
                f,
                "{place}: NOT PROVED after the records above: a part of its log is missing"
            )?;
        }
        for Shortfall { cell, records: Range { start, end }, .. } in &self.shortfalls {
            let cell = printable(cell);
            writeln!(
                f,
                "{cell}: the witness saw {end} records, and no copy has more than {start}"
            )?;
        }
        if !self.unchecked.is_empty() {
            writeln!(f, "{}: witnessed, but in none of these places", abridged(&self.unchecked))?;
        }
        if !self.unwitnessed.is_empty() {
            let cells = abridged(&self.unwitnessed);
            writeln!(f, "{cells}: NOT WITNESSED, so a cut of every copy would not show")?;
        }
        match self.contradictions() {
            0 if self.has_lacking_copy() => write!(
                f,
                "NOT PROVED. What is missing may have been removed, or never copied. Check another \
                 copy, or a running node's folder in place."
            ),
            0 if let Some(hash) = self.unaccepted_revision => write!(
                f,
                "NOT PROVED. Those keys come from the places that are being checked. Get the plant's \
                 current key files, or if the plant confirms that revision, add --accept-revision {}.",
                hex::encode(hash)
            ),
            0 if !self.reaches_witness() => write!(f, "NOT PROVED. Add the other nodes' folders."),
            0 if !self.is_proved() => write!(
                f,
                "NOT PROVED. Ask for an export from the running nodes, or if its records are all \
                 that you need, add --records-only."
            ),
            0 => write!(f, "Intact."),
            findings => write!(f, "NOT INTACT. Findings: {findings}."),
        }?;
        write!(f, " Copies checked: {}.", self.copies.len())?;
        if !self.unarchived.is_empty() {
            write!(f, " The archive has NO RECORDS of {}.", abridged(&self.unarchived))?;
        }
        let lossy = self.copies.iter().filter(|copy| !copy.losses.is_empty());
        let lossy = BTreeSet::from_iter(lossy.map(|copy| &copy.cell));
        if !lossy.is_empty() {
            write!(f, " A loss of records was accepted in {}.", abridged(lossy))?;
        }
        let pruned = self.copies.iter().filter(|copy| copy.start.is_some());
        let pruned = BTreeSet::from_iter(pruned.map(|copy| &copy.cell));
        if !pruned.is_empty() {
            write!(f, " Older records of {} were pruned.", abridged(pruned))?;
        }
        let is_cut =
            |it: &&Verdict| it.is_folder && it.finding.is_none() && it.signed_len < it.records.end;
        let unsigned = self.copies.iter().filter(is_cut).filter(|it| !it.is_seconded);
        let unsigned = BTreeSet::from_iter(unsigned.map(|it| &it.cell));
        if !unsigned.is_empty() {
            let cells = abridged(unsigned);
            write!(f, " The newest records of {cells} rest on the word of one node.")?;
            write!(f, " To prove them, give the folders of all three.")?;
        }
        if self.lacks_a_seal() {
            write!(
                f,
                " An export with NO SEAL proves only its records: it can't show that no release, \
                 loss or passed connection reached into its time, or which tags were in force."
            )?;
        }
        writeln!(f)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cell, place, records, writes, signed_len, heads_gap, finding, .. } = self;
        let cell = printable(cell);
        match finding {
            Some(lack @ Finding { records, problem }) if lack.is_lack() => {
                let first = records.start;
                return write!(
                    f,
                    "{cell} in {place}: NOT PROVED from record {first} on: {problem}"
                );
            }
            Some(finding) => return write!(f, "{cell} in {place}: NOT INTACT at {finding}"),
            None => {}
        }
        if records.is_empty() {
            return write!(f, "{cell} in {place}: intact, with no records");
        }
        let (first, last) = (records.start, records.end - 1);
        write!(f, "{cell} in {place}: intact, records {first} to {last} ({writes} writes), ")?;
        match signed_len.checked_sub(1).filter(|signed| records.contains(signed)) {
            Some(signed) if signed == last => write!(f, "all signed by two nodes"),
            Some(signed) if self.is_folder => {
                write!(f, "signed by two nodes up to record {signed}")
            }
            Some(signed) => write!(
                f,
                "signed by two nodes up to record {signed}; the later ones rest on the word of one \
                 node, and no reader is shown them"
            ),
            None => write!(f, "none signed by two nodes yet"),
        }?;
        if self.is_seconded {
            write!(f, ", and two nodes' folders have the rest")?;
        }
        if let Some((from, until)) = self.signed_period {
            write!(f, "; this proves the time from {} to {}", Utc(from), Utc(until))?;
        }
        if self.has_extras {
            write!(f, "; nobody has signed its tags and old values, so qgate ignores them")?;
        }
        if self.has_any_signers {
            write!(f, "; the roster lacks this cell, so any two of the plant's nodes count")?;
        }
        if let Some(Range { start, end }) = heads_gap {
            write!(f, "; the heads for records {start} to {} are missing", end - 1)?;
            write!(f, ", but later ones cover them")?;
        }
        if let Some(Start { first, index, time, words, .. }) = &self.start {
            write!(f, "\n{cell} in {place}: PRUNED before record {first}, as record {index} ")?;
            write!(f, "noted at {}: {}", Utc(*time), printable(words))?;
        }
        for &(index, time) in &self.breaks {
            write!(f, "\n{cell} in {place}: BREAK before record {index}, {}: ", Utc(time))?;
            write!(f, "no two nodes ran through the time since the record before")?;
        }
        self.losses.iter().try_for_each(|AcceptedLoss { index, time, text }| {
            write!(f, "\n{cell} in {place}: LOSS ACCEPTED at record {index}, {}: ", Utc(*time))?;
            write!(f, "committed records may be missing before it ({})", printable(text))
        })
    }
}

impl Problem {
    pub(crate) fn at(self, index: u64) -> Finding {
        self.within(index..index + 1)
    }

    pub(super) fn within(self, records: Range<u64>) -> Finding {
        Finding { records, problem: self }
    }
}

impl Finding {
    /// Whether records or signatures are only missing, and nothing that is there is false.
    pub fn is_lack(&self) -> bool {
        use Problem::{
            Departed, NoFirstValues, NoRevision, OpenEnd, RetiredStart, Short, SignedAfterLeaving,
            Stored, UnfoundedOutline, UnknownKey, Unseconded, Unsigned, Unvouched,
        };
        matches!(
            self.problem,
            Stored(Flaw::Missing)
                | Short { .. }
                | Unsigned
                | Unvouched
                | Unseconded
                | RetiredStart
                | OpenEnd
                | NoRevision(_)
                | NoFirstValues(_)
                | UnfoundedOutline(_)
                | UnknownKey(_)
                | Departed(_)
                | SignedAfterLeaving
        )
    }

    /// Keeps whichever of the two puts the first bad record earlier, or else more exactly.
    pub(super) fn keep_in(self, first: &mut Option<Self>) {
        let rank = |finding: &Self| (finding.records.end, u64::MAX - finding.records.start);
        if first.as_ref().is_none_or(|first| rank(&self) < rank(first)) {
            *first = Some(self);
        }
    }
}

impl From<Damage> for Finding {
    fn from(Damage { records, flaw }: Damage) -> Self {
        Problem::Stored(flaw).within(records)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "record {}", self.records.start)?;
        if self.records.end > self.records.start + 1 {
            write!(f, " (or one up to {})", self.records.end - 1)?;
        }
        write!(f, ": {}", self.problem)
    }
}
