//! The changes to a cell that a batch can hold.

use qgate_cell::{Ballot, CellId, KeptKey};
use qgate_chain::Hash;
use serde::{Deserialize, Serialize};

/// One call of a [`Journal`](qgate_cell::Journal), which describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants mirror the trait's methods")]
pub enum LogEntry<'a> {
    Append {
        index: u64,
        #[serde(with = "whole_hash")]
        hash: Hash,
        #[serde(serialize_with = "whole_bytes")]
        body: &'a [u8],
    },
    Truncate {
        len: u64,
    },
    Commit {
        len: u64,
    },
    RestartAt {
        len: u64,
    },
    Ballot(Ballot),
    Keep {
        key: KeptKey,
        #[serde(borrow)]
        value: Option<&'a [u8]>,
    },
    /// Opens a batch, and is no cell's. See [`Signatures`](super::Signatures).
    Signature {
        #[serde(with = "whole_hash")]
        prev: Hash,
        signature: [[u8; 32]; 2],
    },
}

/// Takes apart the bytes that [`LogEntry::encode`] made.
#[derive(Clone, Debug)]
pub struct LogEntries<'a>(pub &'a [u8]);

impl LogEntry<'_> {
    /// Appends this change of `cell` to a batch's payload.
    pub fn encode(&self, cell: CellId, payload: &mut Vec<u8>) {
        postcard::to_io(&(cell, self), payload).expect("a vector takes any entry");
    }
}

impl<'a> Iterator for LogEntries<'a> {
    type Item = Result<(CellId, LogEntry<'a>), postcard::Error>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = Some(std::mem::take(&mut self.0)).filter(|bytes| !bytes.is_empty())?;
        Some(postcard::take_from_bytes(bytes).map(|(entry, rest)| {
            self.0 = rest;
            entry
        }))
    }
}

/// Copies bytes in one piece. Left to itself, serde visits them one by one.
fn whole_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

mod whole_hash {
    use qgate_chain::Hash;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(hash: &Hash, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&hash.0)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Hash, D::Error> {
        <&[u8]>::deserialize(from)?.try_into().map(Hash).map_err(D::Error::custom)
    }
}
