//! The record of values that a poll showed, and that the chain didn't give.

use std::ops::Range;

use crate::bytes::{DecodeError, Reader, put_counted};
use crate::fields::{Origin, WallTime, origin, put_head, time};
use crate::kind::OBSERVED;

/// What one poll showed at some neighbouring addresses, not all of which the leader had expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observed<'a> {
    /// The node's id for this record.
    pub origin: Origin,
    /// When the poll was answered.
    pub time: WallTime,
    /// When the addresses were last known to hold what the chain gives, or [`Self::NEVER`].
    pub since: WallTime,
    /// The controller's name.
    pub controller: &'a str,
    /// The Modbus unit id.
    pub unit: u8,
    /// Whether the addresses are those of coils, and not of holding registers.
    pub are_coils: bool,
    /// The first address.
    pub address: u16,
    /// What each address from there on should have held, as a big-endian number. A coil's is 0 or 1.
    /// It equals the seen value unless the leader knew of a change that no logged write explains.
    pub expected: &'a [[u8; 2]],
    /// What each of them held. It's as long as `expected`, and not empty.
    pub seen: &'a [[u8; 2]],
}

impl<'a> Observed<'a> {
    /// The `since` of a leader that didn't know what the chain gives, as after a restart. Then only
    /// a reader of the earlier records can tell what has changed.
    pub const NEVER: WallTime = WallTime(0);

    /// Whether it shows a change that no logged write explains, or a reader may find one in it.
    pub fn may_have_changes(&self) -> bool {
        self.expected != self.seen || self.since == Self::NEVER
    }

    /// The places of each row of values that aren't the expected ones.
    pub fn changes(&self) -> impl Iterator<Item = Range<usize>> + use<'a> {
        let (&Self { expected, seen, .. }, mut end) = (self, 0);
        std::iter::from_fn(move || {
            let start = (end..seen.len()).find(|&at| seen[at] != expected[at])?;
            end = (start..seen.len()).find(|&at| seen[at] == expected[at]).unwrap_or(seen.len());
            Some(start..end)
        })
    }

    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (origin, time, since) = (origin(reader)?, time(reader)?, time(reader)?);
        let (controller, unit) = (reader.name()?, reader.u8()?);
        let (are_coils, address) = (reader.bool()?, reader.u16()?);
        let (expected, seen) = match reader.rest().as_chunks() {
            (values @ [_, ..], []) if values.len().is_multiple_of(2) => {
                values.split_at(values.len() / 2)
            }
            _ => return Err(DecodeError::Invalid("list of values")),
        };
        Ok(Self { origin, time, since, controller, unit, are_coils, address, expected, seen })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        assert!(self.expected.len() == self.seen.len() && !self.seen.is_empty());
        put_head(out, OBSERVED, self.origin, self.time);
        out.extend(self.since.0.to_be_bytes());
        put_counted(out, self.controller.as_bytes());
        out.extend([self.unit, self.are_coils.into()]);
        out.extend(self.address.to_be_bytes());
        out.extend_from_slice(self.expected.as_flattened());
        out.extend_from_slice(self.seen.as_flattened());
    }
}
