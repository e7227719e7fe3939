//! What the engine asks of a disk, and what it needs back after a restart.

use qgate_chain::{Hash, Outcome, Summary, WriteRef};
use qgate_types::{CellId, CellKey, PeerIndex};
use serde::{Deserialize, Serialize};

use crate::disk::Urgency;
use crate::host::Host;

/// The write-ahead log and the boot memo, as the engine sees them. No method may wait.
///
/// All but [`note`](Self::note) add to the batch that the next flush makes durable: see
/// the engine's `poll_flush`. After a crash, a cell's state must be what
/// some prefix of its calls produced, and that prefix includes every batch reported as flushed.
pub trait Journal: 'static {
    /// Adds the record at `index`, which is the length of the cell's log.
    fn append(&mut self, cell: CellId, index: u64, hash: Hash, body: &[u8]);

    /// Removes the records from index `len` on. None of them is committed.
    fn truncate(&mut self, cell: CellId, len: u64);

    /// Marks the first `len` records as committed: they may be shown, signed and sealed.
    fn commit(&mut self, cell: CellId, len: u64);

    /// Removes all records, since installed history has overtaken them. The next has index `len`.
    fn restart_at(&mut self, cell: CellId, len: u64);

    /// Replaces the cell's ballot.
    fn ballot(&mut self, cell: CellId, ballot: &Ballot);

    /// Keeps `value` under `key` for this node's next process, or forgets the key.
    fn keep(&mut self, cell: CellId, key: KeptKey, value: Option<&[u8]>);

    /// Writes to the boot memo, at once, how far this process has got with a write. The memo
    /// must survive the process from the moment that this returns. It may forget a write's notes
    /// altogether, but must never give back an older note when a newer one was made.
    fn note(&mut self, cell: CellKey, write: WriteRef, progress: Progress<&[u8]>);
}

/// Names something that a cell [keeps](Journal::keep) outside its chain. A store need not look inside.
pub type KeptKey = (u8, u64, u64);

impl Host {
    /// Has the journal [keep](Journal::keep) or forget something, with its next flush.
    pub fn keep(&mut self, cell: CellId, key: KeptKey, value: Option<&[u8]>) {
        self.journal.keep(cell, key, value);
        let urgency = if self.is_leaving { Urgency::Cell } else { Urgency::LAZY };
        self.disk.wrote(self.now.instant, value.map_or(0, <[u8]>::len), urgency);
    }
}

/// A journal that keeps nothing, for tests and benchmarks.
pub struct NoDisk;

impl Journal for NoDisk {
    fn append(&mut self, _: CellId, _: u64, _: Hash, _: &[u8]) {}
    fn truncate(&mut self, _: CellId, _: u64) {}
    fn commit(&mut self, _: CellId, _: u64) {}
    fn restart_at(&mut self, _: CellId, _: u64) {}
    fn ballot(&mut self, _: CellId, _: &Ballot) {}
    fn keep(&mut self, _: CellId, _: KeptKey, _: Option<&[u8]>) {}
    fn note(&mut self, _: CellKey, _: WriteRef, _: Progress<&[u8]>) {}
}

/// How far a node got with a write that it appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Progress<B = Box<[u8]>> {
    /// Not sent yet.
    Queued,
    /// About to be sent, or sent with no result yet.
    Sending,
    /// Over, or in doubt for want of an acknowledgement. A memo short of room may replace a
    /// long answer by `Answer::Unknown`.
    Settled(Outcome<B>),
    /// Forwarded, with a mark.
    Marked(Outcome<B>, Lateness),
}

impl<B> Progress<B> {
    /// That of a write which is over.
    pub fn ended(outcome: Outcome<B>, lateness: Option<Lateness>) -> Self {
        match lateness {
            Some(lateness) => Self::Marked(outcome, lateness),
            None => Self::Settled(outcome),
        }
    }
}

/// Why a forwarded write must not look prompt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lateness {
    /// It was seen to be missing after its deadline.
    Late {
        /// For how long.
        late_us: u32,
    },
    /// The first sign of its arrival came after its deadline.
    MaybeLate {
        /// How much later.
        within_us: u32,
    },
}

/// What a node has promised in one cell. A store keeps it whole, and need not look inside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The highest term seen.
    pub(crate) term: u64,
    /// The [`Identity::boot`](crate::Identity::boot) under which recovery last finished.
    pub(crate) recovered_in: Option<u64>,
    pub(crate) flags: BallotFlags,
    /// Drawn anew for each recovery, so that peers can void what was promised before it.
    pub(crate) recovery_id: u64,
    /// Who has this node's vote in `term`.
    pub(crate) vote: Vote,
    /// The recovery id accepted for each peer, in the order of their names.
    pub(crate) peer_recovery_ids: [PeerRecoveryId; 2],
}

impl Ballot {
    /// Whether the node had finished its recovery, so that it could vote and acknowledge.
    pub fn has_recovered(&self) -> bool {
        self.recovered_in.is_some()
    }

    /// Rises with each accepted loss, and is 0 before the first.
    pub fn era(&self) -> u64 {
        crate::consensus::era_of(self.term)
    }

    /// That of a new node which has just recovered under `boot`, for tests of a store.
    pub fn recovered(boot: u64) -> Self {
        Self { recovered_in: Some(boot), ..Self::default() }
    }

    /// Whether an operator has accepted a loss that the chain may not show yet.
    pub fn owes_loss_note(&self) -> bool {
        self.flags.owes_loss_note
    }

    /// That of a node which has just heard of an accepted loss, for tests of a store.
    pub fn after_loss() -> Self {
        let flags = BallotFlags { owes_loss_note: true, ..BallotFlags::default() };
        Self { flags, ..Self::default() }
    }

    /// Notes that the ballot was found in a copy of the node's files.
    pub fn mark_copy(&mut self) {
        self.flags.is_copy = true;
    }

    /// Whether it was, and the node hasn't recovered since.
    pub fn is_copy(&self) -> bool {
        self.flags.is_copy
    }

    /// Notes that something other than the node has changed the files that held the ballot.
    pub fn mark_touched(&mut self) {
        self.flags.is_touched = true;
    }

    /// Whether something has, and the node hasn't recovered since.
    pub fn is_touched(&self) -> bool {
        self.flags.is_touched
    }

    /// Whether the node takes part at once if it starts under `boot`.
    pub fn has_recovered_in(&self, boot: u64) -> bool {
        self.recovered_in == Some(boot)
    }
}

/// Stored as one byte, of which formats 1 and 2 used only the lowest bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub(crate) struct BallotFlags {
    /// This disk has finished a recovery, and has lost nothing since as far as anyone can tell.
    pub(crate) is_whole: bool,
    /// An operator has accepted a loss, and the chain may not say so yet.
    pub(crate) owes_loss_note: bool,
    /// The files have been copied since the last recovery, perhaps from a backup.
    pub(crate) is_copy: bool,
    /// Their change times show another hand, which may only have changed their owner.
    pub(crate) is_touched: bool,
    /// It has stayed a full member through a move whose record it has yet to apply.
    pub(crate) has_missed_move: bool,
}

impl From<u8> for BallotFlags {
    fn from(bits: u8) -> Self {
        Self {
            is_whole: bits & 1 != 0,
            owes_loss_note: bits & 2 != 0,
            is_copy: bits & 4 != 0,
            is_touched: bits & 8 != 0,
            has_missed_move: bits & 16 != 0,
        }
    }
}

impl From<BallotFlags> for u8 {
    fn from(flags: BallotFlags) -> Self {
        Self::from(flags.is_whole)
            | Self::from(flags.owes_loss_note) << 1
            | Self::from(flags.is_copy) << 2
            | Self::from(flags.is_touched) << 3
            | Self::from(flags.has_missed_move) << 4
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Vote {
    #[default]
    Free,
    /// Cast for this node itself, or perhaps cast in an earlier recovery id.
    Spent,
    /// Cast for this peer.
    For(PeerIndex),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum PeerRecoveryId {
    #[default]
    Unknown,
    Is(u64),
    /// An operator declared the node lost. It counts again only with a new recovery id.
    Revoked,
    /// A move has emptied the position. Its new node may already have joined the third, so no
    /// recovery may do without it.
    Vacant,
}

impl PeerRecoveryId {
    /// Whether the peer counts again only with a new recovery id.
    pub(crate) fn is_void(self) -> bool {
        matches!(self, Self::Revoked | Self::Vacant)
    }
}

/// What start-up found of one cell. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Restored {
    /// The fold of the cell's sealed history.
    pub base: Summary,
    /// The bodies of the records that follow it, flushed.
    pub records: Vec<Box<[u8]>>,
    /// How many records of the chain, sealed ones included, were marked as committed.
    pub committed: u64,
    /// The last ballot.
    pub ballot: Ballot,
    /// The disk is known to have lost something that it had flushed. A torn last batch isn't that.
    pub damaged: bool,
    /// What earlier processes kept, in the order of the keys.
    pub kept: Vec<(KeptKey, Box<[u8]>)>,
    /// The newest note on each write that the boot memo still holds.
    pub notes: Vec<(WriteRef, Progress)>,
    /// The latest [era](Ballot::era) in which one of those writes was noted as not sent.
    pub noted_era: u64,
}
