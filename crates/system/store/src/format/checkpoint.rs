//! The state of all cells at one position of the log, and the replay of what follows it.
//!
//! ```text
//! "qgatelog" | format version u16 | postcard fields | signature | CRC-32 of all that
//! ```

use std::collections::BTreeMap;
use std::fmt;

use qgate_cell::CellId;
use qgate_chain::Hash;
use qgate_history::SignedHead;
use serde::{Deserialize, Serialize};

use super::batch::{Alignment, LogPosition};
use super::entry::{LogEntries, LogEntry};
use super::signatures::{Signatures, checkpoint_digest};
use super::state::CellLog;

/// The version of the data folder's layout, its checkpoint and its batches.
///
/// Version 2 may hold records of format 2, which a reader of version 1 would take for damage.
/// Version 3 gives each batch sectors of its own. Version 4 has what the engine keeps outside the chain.
/// Versions 5 to 7 may hold records of those formats.
pub const FORMAT_VERSION: u16 = 7;

const MAGIC: &[u8; 8] = b"qgatelog";

/// All that the log said up to `position`, less what is sealed. Once it's durable, the files
/// before that position can be reused, however long a cell has been quiet or out of the plant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Whose log this is.
    pub owner: Owner,
    /// Where the next batch is.
    pub position: LogPosition,
    /// Every cell that ever had an entry.
    pub cells: BTreeMap<CellId, CellLog>,
    /// That of the batches that follow. The file's format version stands for it.
    #[serde(skip)]
    pub alignment: Alignment,
    /// The file of `position` and the next were made before this was written, and from then on each
    /// file has its successor before its first batch. Unset until then, and once the log is closed.
    #[serde(skip)]
    pub has_files: bool,
    /// Those of the file that it was read from, and of the batches that were replayed onto it.
    #[serde(skip)]
    pub signatures: Signatures,
}

/// The node that a data folder belongs to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Tells the plant from all others, and outlasts changes to its file.
    pub plant: String,
    /// The node's name.
    pub node: String,
}

/// Why some bytes are not a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    /// They have changed since they were written.
    #[error("the checkpoint is damaged")]
    Damaged,
    /// They are whole, but in another format.
    #[error("the log has format {0}, and this qgate reads formats up to {FORMAT_VERSION}")]
    Version(u16),
}

/// Proof that a log has lost something that was flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogDamage {
    /// The checkpoint is missing or has changed.
    #[error("the log's checkpoint is missing or damaged")]
    Checkpoint,
    /// A batch is missing or has changed. It was flushed, since a later one was begun.
    #[error("log file {file:016x} is damaged at byte {offset}, before its last batch")]
    Batch {
        /// The file's number.
        file: u64,
        /// Where the batch should be.
        offset: u64,
    },
    /// The file with this number is gone or too short, which no torn write explains.
    #[error("log file {0:016x} is missing or cut short")]
    File(u64),
    /// The log is whole, but isn't the one that the boot memo last saw flushed.
    #[error("the folder is older than what this node has flushed since the machine started")]
    Behind,
}

impl Checkpoint {
    /// The bytes of the checkpoint's file, without a signature.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_signed(|_| None)
    }

    /// The same, with the signature that `sign` gives their digest.
    pub fn encode_signed(&self, sign: impl FnOnce(Hash) -> Option<SignedHead>) -> Vec<u8> {
        assert_eq!(
            self.alignment,
            Alignment::Sector,
            "a new run starts before anything is written"
        );
        let head = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
        let kept = Vec::from_iter(self.cells.values().map(|log| &log.kept));
        let mut bytes = postcard::to_extend(&(self, kept), head).expect("a vector takes anything");
        bytes.push(self.has_files.into());
        let head = sign(checkpoint_digest(&bytes));
        bytes.extend(head.iter().flat_map(|head| head.signature.as_flattened()));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// The format that a checkpoint's file claims.
    pub(crate) fn version_of(bytes: &[u8]) -> Option<u16> {
        Some(u16::from_le_bytes(*bytes.strip_prefix(MAGIC)?.first_chunk()?))
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, CheckpointError> {
        let (version, fields) = bytes
            .split_last_chunk()
            .filter(|(covered, sum)| crc32fast::hash(covered).to_le_bytes() == **sum)
            .and_then(|(covered, _)| covered.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or(CheckpointError::Damaged)?;
        let version = u16::from_le_bytes(*version);
        let alignment = match version {
            1 | 2 => Alignment::Packed,
            3..=FORMAT_VERSION => Alignment::Sector,
            other => return Err(CheckpointError::Version(other)),
        };
        let (mut state, rest): (Self, _) =
            postcard::take_from_bytes(fields).map_err(|_| CheckpointError::Damaged)?;
        if version > 3 {
            let (kept, rest): (Vec<_>, _) =
                postcard::take_from_bytes(rest).map_err(|_| CheckpointError::Damaged)?;
            let (&has_files, signature) = rest.split_first().ok_or(CheckpointError::Damaged)?;
            state.has_files = has_files == 1;
            if let (&[r, s], []) = signature.as_chunks() {
                let signed = &bytes[..bytes.len() - signature.len() - size_of::<u32>()];
                state.signatures = Signatures::of_checkpoint(signed, [r, s]);
            }
            state.cells.values_mut().zip(kept).for_each(|(log, kept)| log.kept = kept);
        }
        Ok(Self { alignment, ..state })
    }

    /// Applies all the batches that follow the checkpoint in `files`, which are keyed by number.
    ///
    /// A batch is begun only once the one before it is flushed. So a bad batch with nothing after
    /// it is a torn tail, whatever holes it has, and one with a whole batch after it is damage.
    /// Either way the state is that before the bad batch. Write the next batch under a new
    /// [`LogPosition::run`], with a new checkpoint.
    pub fn replay(&mut self, files: &BTreeMap<u64, impl AsRef<[u8]>>) -> Result<(), LogDamage> {
        let rest = |from: LogPosition| {
            let file = files.get(&from.file).map_or(&[][..], AsRef::as_ref);
            file.get(usize::try_from(from.offset).unwrap_or(usize::MAX)..).unwrap_or_default()
        };
        loop {
            self.advance(rest(self.position))?;
            let next = self.position.next_file();
            if next.unframe(rest(next)).is_none() {
                break;
            }
            self.position = next;
        }
        let end = self.position;
        let later = files.range(end.file..).map(|(&file, _)| {
            if file == end.file { end } else { LogPosition { file, offset: 0, ..end } }
        });
        if later.into_iter().any(|from| from.has_survivor(rest(from), self.alignment)) {
            return Err(self.damage());
        }
        Ok(())
    }

    /// Applies the whole batches at the front of `bytes`, which start at [`Self::position`].
    pub fn advance(&mut self, mut bytes: &[u8]) -> Result<(), LogDamage> {
        while let Some(payload) = self.position.unframe(bytes) {
            self.signatures.add_batch(self.position, payload);
            self.apply(payload)?;
            self.position.pass(payload, self.alignment);
            bytes = bytes.get(self.alignment.framed_len(payload)..).unwrap_or_default();
        }
        Ok(())
    }

    /// Applies the entries of one batch, without moving the position.
    pub fn apply(&mut self, payload: &[u8]) -> Result<(), LogDamage> {
        for entry in LogEntries(payload) {
            let (cell, entry) = entry.map_err(|_| self.damage())?;
            if !matches!(entry, LogEntry::Signature { .. }) {
                self.cells.entry(cell).or_default().apply(entry);
            }
        }
        Ok(())
    }

    /// The size of all the records' hashes and bodies.
    pub fn size(&self) -> usize {
        self.cells.values().map(|log| log.records.size()).sum()
    }

    /// The damage of a batch that should be at [`Self::position`] and isn't.
    pub fn damage(&self) -> LogDamage {
        LogDamage::Batch { file: self.position.file, offset: self.position.offset }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of plant {}", self.node, self.plant)
    }
}
