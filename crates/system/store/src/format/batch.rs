//! The frame around the entries of one flush.
//!
//! ```text
//! checksum u32 | payload length u32 | batch number u64 | payload | zeros to the sector's end
//! ```

use qgate_durable::SECTOR_BYTES;
use serde::{Deserialize, Serialize};

const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 16;

/// Where a log's batches start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Alignment {
    /// Each in a sector of its own, so that a torn write can't spoil the batch before it.
    #[default]
    Sector,
    /// On multiples of 512, as in formats 1 and 2. Such a log is only ever read.
    Packed,
}

impl Alignment {
    fn bytes(self) -> usize {
        match self {
            Self::Sector => SECTOR_BYTES,
            Self::Packed => 512,
        }
    }

    /// How much room the batch with this payload takes.
    pub fn framed_len(self, payload: &[u8]) -> usize {
        (HEADER_BYTES + payload.len()).next_multiple_of(self.bytes())
    }
}

/// Where the next batch goes.
///
/// All of it is mixed into that batch's checksum. So what a reused file held before is never
/// taken for a batch, and neither is a station's PDU that was made to look like one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// Drawn at random each time the log is opened for writing.
    pub run: u64,
    /// The file's number. A reused file gets a new one.
    pub file: u64,
    /// The offset in that file.
    pub offset: u64,
    /// How many batches came before, in this run.
    pub batches: u64,
}

impl LogPosition {
    /// Appends the batch with this payload to `out`, to be written here, and moves past it.
    pub fn frame(&mut self, payload: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        let len = u32::try_from(payload.len()).expect("the engine bounds what it leaves unflushed");
        out.extend([0; CHECKSUM_BYTES]);
        out.extend(len.to_le_bytes());
        out.extend(self.batches.to_le_bytes());
        out.extend_from_slice(payload);
        let (checksum, covered) = out[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&self.checksum(covered));
        out.resize(start + Alignment::Sector.framed_len(payload), 0);
        self.pass(payload, Alignment::Sector);
    }

    /// The start of the next file.
    #[must_use]
    pub fn next_file(self) -> Self {
        Self { file: self.file.wrapping_add(1), offset: 0, ..self }
    }

    /// The payload of the batch that belongs here, if `bytes` start with it.
    pub(super) fn unframe<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (checksum, len, _) = header(bytes).filter(|header| header.2 == self.batches)?;
        let covered = bytes.get(CHECKSUM_BYTES..HEADER_BYTES.checked_add(len)?)?;
        (self.checksum(covered) == checksum).then(|| &covered[HEADER_BYTES - CHECKSUM_BYTES..])
    }

    /// Whether this position's `file` shows no trace of a batch from here on.
    pub(crate) fn is_end_of(&self, file: &[u8], alignment: Alignment) -> bool {
        let rest = file.get(self.offset as usize..).unwrap_or_default();
        header(rest).is_none_or(|it| it.2 != self.batches) && !self.has_survivor(rest, alignment)
    }

    /// Whether a whole batch with this number or a later one lies anywhere in `bytes`, which
    /// start here.
    pub(super) fn has_survivor(&self, bytes: &[u8], alignment: Alignment) -> bool {
        (0..bytes.len()).step_by(alignment.bytes()).any(|skipped| {
            let rest = &bytes[skipped..];
            header(rest).is_some_and(|(_, _, batches)| {
                let there = Self { offset: self.offset + skipped as u64, batches, ..*self };
                let plausible = batches.wrapping_sub(self.batches) <= u64::from(u32::MAX);
                plausible && there.unframe(rest).is_some()
            })
        })
    }

    pub(super) fn pass(&mut self, payload: &[u8], alignment: Alignment) {
        self.offset += alignment.framed_len(payload) as u64;
        self.batches += 1;
    }

    fn checksum(&self, covered: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update([self.run, self.file, self.offset].map(u64::to_le_bytes).as_flattened());
        hasher.update(covered);
        hasher.finalize().to_le_bytes()
    }
}

/// The checksum, payload length and batch number. No batch is empty, so zeros are no header.
fn header(bytes: &[u8]) -> Option<([u8; CHECKSUM_BYTES], usize, u64)> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let len = u32::from_le_bytes(*len) as usize;
    (len > 0).then_some((*checksum, len, u64::from_le_bytes(*rest.first_chunk()?)))
}
