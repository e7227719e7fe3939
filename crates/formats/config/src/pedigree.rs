//! How a leader tells, without checking a signature, whether a revision admits a station's certificate.
//!
//! The node that made the handshake passes on a *pedigree*: the mark of the authority that vouched for
//! the station, and then those of its certificates.

use std::collections::{BTreeSet, HashSet};

use sha2::{Digest, Sha256};

/// Stands for an authority's name and key, or for a certificate's serial number and its issuer's key.
pub(crate) type Mark = [u8; 8];

/// The marks in one `station_ca`. The default admits nobody.
#[derive(Debug, Default)]
pub struct Pedigrees {
    pub(crate) authorities: Vec<Mark>,
    pub(crate) revoked: HashSet<Mark>,
}

impl Pedigrees {
    /// Whether the authority of a `pedigree` is listed, and nothing in it is revoked.
    pub fn admit(&self, pedigree: &[u8]) -> bool {
        pedigree.as_chunks().0.split_first().is_some_and(|(authority, certificates)| {
            self.authorities.contains(authority)
                && !certificates.iter().any(|it| self.revoked.contains(it))
        })
    }
}

pub(crate) fn pedigree(authority: Mark, certificates: BTreeSet<Mark>) -> Box<[u8]> {
    [authority].into_iter().chain(certificates).flatten().collect()
}

/// A name or a key in DER shows its own end.
pub(crate) fn mark([name, rest]: &[impl AsRef<[u8]>; 2]) -> Mark {
    let hash = Sha256::new_with_prefix(name).chain_update(rest).finalize();
    *hash.first_chunk().expect("a hash is longer")
}
