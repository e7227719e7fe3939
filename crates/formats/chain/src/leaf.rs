//! What a proof can show of a chain without showing the rest. `journal/record-format-5.md` has the reasons.
//!
//! A body is easy to guess, so a leaf's hash hides it only with a salt that its holder lacks. No
//! salt is stored. Each follows from a pool that takes the whole chain before it to work out.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::kind::OUTCOMES;
use crate::link::Hash;
use crate::receipt::Receipts;
use crate::statement::{Outcomes, Statement};

/// The secret from which the salts of a record's leaves follow: a mix of every term's seed and
/// every link up to that record's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SaltPool(Hash);

/// A record, or what an outcomes record says of one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leaf {
    /// The record's index.
    pub index: u64,
    /// Tells nothing of the pool, or of any other salt.
    pub salt: [u8; 32],
    /// The record's body, or that of an outcomes record which says only this.
    pub body: Vec<u8>,
}

impl SaltPool {
    /// The leaves of the valid `body` at `index`, which is the last record in this pool.
    pub fn leaves(self, index: u64, body: &[u8]) -> impl Iterator<Item = Leaf> {
        let mut bodies = Vec::new();
        let mut push = |statement: Statement<'_>| {
            let mut body = vec![OUTCOMES];
            statement.encode(&mut body);
            bodies.push(body);
        };
        match Outcomes::of_valid(body) {
            Some(list) => list.statements().for_each(|statement| match statement {
                Statement::Receipts(all) => all
                    .indexes()
                    .for_each(|write| push(Statement::Receipts(Receipts::of(write, all.receipt)))),
                _ => push(statement),
            }),
            None => bodies.push(body.to_vec()),
        }
        (0..).zip(bodies).map(move |(place, body)| Leaf { index, salt: self.salt(place), body })
    }

    pub(crate) fn add_seed(&mut self, seed: &[u8; 32]) {
        self.0 = self.0.link(seed);
    }

    /// Whoever lacks one link lacks the pool, and this costs a write no further hash.
    #[inline]
    pub fn add_link(&mut self, link: Hash) {
        self.0.0.iter_mut().zip(link.0).for_each(|(byte, other)| *byte ^= other);
    }

    fn salt(self, place: u32) -> [u8; 32] {
        let keyed = Sha256::new().chain_update("qgate salt 1").chain_update(self.0.0);
        keyed.chain_update(place.to_be_bytes()).finalize().into()
    }
}

impl Leaf {
    /// Its hash in a tree, with the prefix that RFC 6962 gives to leaves.
    pub fn hash(&self) -> Hash {
        let salted = Sha256::new().chain_update([0]).chain_update(self.salt);
        let placed = salted.chain_update(self.index.to_be_bytes());
        Hash(placed.chain_update(&self.body).finalize().into())
    }
}
