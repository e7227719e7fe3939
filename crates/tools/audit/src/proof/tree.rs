//! The Merkle tree of RFC 6962, section 2.1, over the hashes of one or more leaves.

use qgate_chain::Hash;
use sha2::{Digest, Sha256};

/// The siblings on the way from the leaf at `place` to the root, nearest first.
pub(super) fn path(leaves: &[Hash], place: usize) -> Vec<Hash> {
    if leaves.len() == 1 {
        return Vec::new();
    }
    let (left, right) = halves(leaves);
    match place.checked_sub(left.len()) {
        None => [path(left, place), vec![root(right)]].concat(),
        Some(place) => [path(right, place), vec![root(left)]].concat(),
    }
}

/// The root that `path` leads to, if it fits that place in a tree of `size` leaves.
pub(super) fn climb(leaf: Hash, place: u64, size: u64, path: &[Hash]) -> Option<Hash> {
    let Some((&sibling, below)) = path.split_last() else {
        return (size == 1 && place == 0).then_some(leaf);
    };
    let left = (size > 1).then(|| left_size(size))?;
    Some(match place.checked_sub(left) {
        None => parent(climb(leaf, place, left, below)?, sibling),
        Some(place) => parent(sibling, climb(leaf, place, size - left, below)?),
    })
}

pub(super) fn root(leaves: &[Hash]) -> Hash {
    if let [leaf] = leaves {
        return *leaf;
    }
    let (left, right) = halves(leaves);
    parent(root(left), root(right))
}

fn halves(leaves: &[Hash]) -> (&[Hash], &[Hash]) {
    leaves.split_at(left_size(leaves.len() as u64) as usize)
}

/// The largest power of two below `size`.
fn left_size(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}

fn parent(left: Hash, right: Hash) -> Hash {
    let prefixed = Sha256::new().chain_update([1]);
    Hash(prefixed.chain_update(left.0).chain_update(right.0).finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_root_is_that_of_certificate_transparencys_test_vector() {
        let inputs = ",00,10,2021,3031,40414243,5051525354555657,606162636465666768696a6b6c6d6e6f";
        let leaf = |input| Hash(Sha256::digest(hex::decode(format!("00{input}")).unwrap()).into());
        assert_eq!(
            root(&Vec::from_iter(inputs.split(',').map(leaf))).to_string(),
            "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"
        );
    }

    #[test]
    fn a_path_leads_to_the_root_only_from_its_own_place() {
        for size in 1..20 {
            let leaves = Vec::from_iter((0..size).map(|n| Hash([n as u8; 32])));
            for (place, &leaf) in leaves.iter().enumerate() {
                let (path, root) = (path(&leaves, place), Some(root(&leaves)));
                let fitting = (0..size + 2).filter(|&at| climb(leaf, at, size, &path) == root);
                assert_eq!(Vec::from_iter(fitting), [place as u64]);
            }
        }
    }
}
