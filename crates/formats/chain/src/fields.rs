//! The fields that several kinds of record share.

use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::bytes::{DecodeError, Reader};
use crate::link::Hash;

/// No PDU of standard Modbus is longer.
pub const PDU_BYTES_MAX: usize = 253;
/// No PDU in record format 2 is longer. Some makers' own functions exceed the standard.
pub const LONG_PDU_BYTES_MAX: usize = 2000;

/// Microseconds since 1970 (UTC) on some node's wall clock. It labels records and orders nothing.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WallTime(pub i64);

impl fmt::Display for WallTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nearest = if self.0 < 0 { Timestamp::MIN } else { Timestamp::MAX };
        write!(f, "{:.6}", Timestamp::from_microsecond(self.0).unwrap_or(nearest))
    }
}

/// Identifies something that a node asked to have logged, so that it's logged only once however
/// often it's offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// Drawn anew each time the node's process starts. See [`Origin::incarnation_of`].
    pub incarnation: u64,
    /// Rises, with gaps, within one incarnation and cell.
    pub sequence: u64,
}

/// How many of an incarnation's low bits are random.
const RANDOM_BITS: u32 = 48;

impl Origin {
    /// An incarnation for the node with this name. From record format 4 on, all of one node's begin
    /// alike, so that a chain can tell whose restarts it may forget.
    pub fn incarnation_of(node: &str, random: u64) -> u64 {
        let mask = (1 << RANDOM_BITS) - 1;
        Hash::ZERO.link(node.as_bytes()).tag() & !mask | random & mask
    }

    /// The id of a record that any node may be given. It belongs to no process and no sequence.
    pub fn named(name: u64) -> Self {
        Self { incarnation: u64::MAX, sequence: name }
    }

    /// Whether it is such an id.
    pub fn is_named(self) -> bool {
        self == Self::named(self.sequence)
    }

    /// A second incarnation of the same process, for records that can't keep to its sequence. A
    /// chain takes it for another node's.
    pub fn twin_of(incarnation: u64) -> u64 {
        incarnation ^ 1 << RANDOM_BITS
    }

    /// The id of a note in this record's place, which a chain takes for yet another node's.
    pub fn stand_in(self) -> Self {
        Self { incarnation: self.incarnation ^ 2 << RANDOM_BITS, ..self }
    }

    /// The id of a note that a leader's `process` appends at `index`, out of its sequence. A chain takes
    /// it for a further node's.
    pub fn of_leader(process: u64, index: u64) -> Self {
        Self { incarnation: process ^ 4 << RANDOM_BITS, sequence: index }
    }

    /// The part that its node's incarnations share.
    pub(crate) fn node(self) -> u64 {
        self.incarnation >> RANDOM_BITS
    }
}

pub(crate) fn origin(reader: &mut Reader<'_>) -> Result<Origin, DecodeError> {
    Ok(Origin { incarnation: reader.u64()?, sequence: reader.u64()? })
}

pub(crate) fn time(reader: &mut Reader<'_>) -> Result<WallTime, DecodeError> {
    reader.array().map(|bytes| WallTime(i64::from_be_bytes(bytes)))
}

pub(crate) fn put_head(out: &mut Vec<u8>, kind: u8, origin: Origin, time: WallTime) {
    out.push(kind);
    out.extend(origin.incarnation.to_be_bytes());
    out.extend(origin.sequence.to_be_bytes());
    out.extend(time.0.to_be_bytes());
}
