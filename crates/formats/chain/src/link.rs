//! The SHA-256 links of a chain.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The hash of a record, which stands for that record and all before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// What record 0 links to.
    pub const ZERO: Self = Self([0; 32]);

    /// The hash of the record with this `body` that follows `self`.
    #[must_use]
    #[inline]
    pub fn link(&self, body: &[u8]) -> Self {
        qgate_tally::Step::Hash.count();
        Self(Sha256::new().chain_update(self.0).chain_update(body).finalize().into())
    }

    /// The first eight bytes: enough to tell apart the records that honest leaders have put at
    /// one index, and no defence against forgery.
    pub fn tag(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash is longer than its tag"))
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.tag())
    }
}

/// Names a write record, even one that a later leader replaces before it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteRef {
    /// The record's place in the chain.
    pub index: u64,
    /// The [`Hash::tag`] of its hash.
    pub tag: u64,
}
