//! Which nodes make up the cell, which of them holds each address, which devices are exempt from
//! the source address, and which list of controllers its writes came under.

use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::record::Record;

/// Floating addresses whose holder is remembered. This is far more than a cell may have, so only
/// addresses that have left the plant file are ever forgotten.
pub(crate) const ADDRESSES_MAX: usize = 4096;

/// The cell's nodes, as the newest [`Record::Members`] names them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members {
    /// Their names.
    pub nodes: [String; 3],
    /// The index of that record, or its origin's sequence if that is greater. So it rises with each
    /// move, even after a restore has set the chain back behind an earlier one.
    pub since: u64,
}

/// The holder of a floating address, as the newest [`Record::Address`] names it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// The address.
    pub address: IpAddr,
    /// The node's name.
    pub node: String,
    /// The index of that record.
    pub since: u64,
}

/// What the newest [`Record::Exemption`] says of a device.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exemption {
    /// The device.
    pub device: String,
    /// Whether its writes come from the leader's own address.
    pub is_exempt: bool,
    /// The index of that record.
    pub since: u64,
}

/// What the newest [`Record::Destination`] says of a device.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Destination {
    /// The device.
    pub device: String,
    /// Where its writes go.
    pub address: IpAddr,
    /// The index of that record.
    pub since: u64,
}

/// What a [`Record::Layout`] says of the controllers' names before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Names {
    /// Each still means the same device.
    Kept = 0,
    /// One may be gone, or mean another device.
    Changed = 1,
    /// No change was seen, but no earlier record says which device each one meant.
    Unknown = 2,
}

/// What a [`Record::Layout`] says of the writes after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    /// Names the list of controllers that their leader had.
    pub digest: u64,
    /// None of them is sent later than this after it was appended, in microseconds.
    pub deadline_us: u32,
    /// The index of that record.
    pub since: u64,
}

impl Layout {
    /// The longest deadline of its writes.
    pub fn deadline(self) -> Duration {
        Duration::from_micros(self.deadline_us.into())
    }
}

/// The part of a [`Summary`](crate::Summary) that came with record format 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Assignments {
    pub(crate) members: Option<Box<Members>>,
    /// In chain order.
    pub(crate) holders: Vec<Holder>,
}

impl Assignments {
    /// Folds in the record at `index`.
    pub(crate) fn apply(&mut self, record: &Record<'_>, index: u64) {
        match *record {
            Record::Members { origin, nodes, .. } => {
                let (nodes, since) = (nodes.map(str::to_owned), index.max(origin.sequence));
                self.members = Some(Box::new(Members { nodes, since }));
            }
            Record::Address { address, holder, .. } => {
                self.holders.retain(|earlier| earlier.address != address);
                self.holders.push(Holder { address, node: holder.to_owned(), since: index });
                self.holders.drain(..self.holders.len().saturating_sub(ADDRESSES_MAX));
            }
            _ => {}
        }
    }
}
