//! A proof of one record and its outcome, which shows no other record.
//!
//! Nothing is stored for it. Each node that is asked builds a tree and signs it, and [`fetch`] joins
//! two answers that agree. `journal/proof-of-one-record.md` has the reasons.

mod fetch;
mod make;
mod tree;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use qgate_chain::{Hash, Leaf, Outcome, Record};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{Linked, SignedHead};
use serde::{Deserialize, Serialize};

pub use self::fetch::fetch;
pub use self::make::answer;
use crate::error::{Error, at};
use crate::log::{Day, Line, printable};
use crate::search::{Entry, Late};
use crate::signers::{Hex, Signers};

const FORMAT: &str = "qgate proof 1";
/// How a proof of any format begins, but for punctuation and spaces.
const OPENING: &[u8] = b"formatqgateproof";
/// Far more than the longest bodies and paths take.
const BYTES_MAX: u64 = 1 << 20;

/// Some leaves of a tree, and nodes' signatures over the tree and over the choice of leaves.
#[derive(Debug, Serialize, Deserialize)]
pub struct Proof {
    #[serde(flatten)]
    claim: Claim,
    signatures: Vec<Signature>,
}

/// All that two nodes must agree on.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    format: String,
    plant: Hex<16>,
    cell: String,
    size: u64,
    root: Hex<32>,
    /// The record, and then what became of it, in chain order.
    leaves: Vec<Shown>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Shown {
    index: u64,
    #[serde(with = "hex::serde::no_prefix")]
    body: Vec<u8>,
    salt: Hex<32>,
    place: u64,
    path: Vec<Hex<32>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Signature {
    node: String,
    /// Without it, a key that the verifier lacks couldn't be told from a false signature.
    key: Hex<32>,
    signature: Hex<64>,
}

/// Why a file proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// It contradicts itself.
    #[error("NOT INTACT: {0}")]
    Changed(String),
    /// A signature is sound, but the key folder doesn't let it count.
    #[error(
        "NOT PROVED: the key folder lacks the key with which {0:?} signed it, or that node didn't \
         hold the cell; get the plant's current public keys"
    )]
    UnknownKey(String),
    /// Nothing in a proof shows when it was made.
    #[error(
        "NOT PROVED: both of its keys have been retired, so anyone may have them by now; ask for a \
         new proof, or check it with key files from when you got it"
    )]
    Retired,
}

impl From<&str> for Failure {
    fn from(change: &str) -> Self {
        Self::Changed(change.into())
    }
}

/// Whether a file sets out to be a proof, even one that an editor has rewritten.
pub fn is_proof(path: &Path) -> bool {
    let mut start = Vec::new();
    // What is read from a pipe would be lost to the reader of an export.
    let is_read = path.is_file()
        && File::open(path).and_then(|file| file.take(128).read_to_end(&mut start)).is_ok();
    start.retain(u8::is_ascii_alphabetic);
    is_read && start.starts_with(OPENING)
}

/// Checks a file against the plant's public keys, and says what it proves.
pub fn verify(plant: &Plant, path: &Path) -> Result<Result<String, Failure>, Error> {
    let mut text = Vec::new();
    let read = File::open(path).and_then(|file| file.take(BYTES_MAX).read_to_end(&mut text));
    read.map_err(at(path.display()))?;
    let Some(proof) = Proof::parse(&text) else { return Ok(Err(misspelt())) };
    let keys = PublicKeys::load(plant)?;
    let signers = Signers::of(plant, &keys, &proof.claim.cell);
    if signers.plant != proof.claim.plant.0 {
        let [found, wanted] = [proof.claim.plant.0, signers.plant].map(hex::encode);
        return Err(Error::ForeignPlant { place: path.display().to_string(), found, wanted });
    }
    let has_active = proof.has_current_key(&signers);
    Ok(proof.check(&signers).and_then(|shown| has_active.then_some(shown).ok_or(Failure::Retired)))
}

/// The index and body of the record that `file` proves for the cell of `signers`, and whether one
/// of its keys is still in use.
pub(crate) fn record_in(file: &[u8], signers: &Signers) -> Result<(u64, Vec<u8>, bool), Failure> {
    let mut proof = Proof::parse(file).ok_or_else(misspelt)?;
    if (&proof.claim.cell, proof.claim.plant.0) != (&signers.cell, signers.plant) {
        return Err("it is of another cell".into());
    }
    proof.check(signers)?;
    let Shown { index, body, .. } = proof.claim.leaves.swap_remove(0);
    Ok((index, body, proof.has_current_key(signers)))
}

fn misspelt() -> Failure {
    Failure::Changed(format!(
        "it is not a {FORMAT:?} just as `qgate prove` printed it, on one line and in UTF-8"
    ))
}

/// What nodes sign in place of a cell's name, so that no such signature can pass for a head.
fn subject(cell: &str) -> String {
    format!("/proof/{cell}")
}

impl Proof {
    /// Its one spelling, without the line's end.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every key is text")
    }

    fn has_current_key(&self, signers: &Signers) -> bool {
        self.signatures.iter().any(|it| !signers.retired.contains(&it.key))
    }

    /// Takes no other spelling, so that the file can carry nothing that isn't signed.
    fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok()?;
        let mut lines = text.strip_prefix('\u{feff}').unwrap_or(text).lines();
        let line = lines.next().filter(|_| lines.all(str::is_empty))?;
        let proof: Self = serde_json::from_str(line).ok()?;
        (proof.claim.format == FORMAT && proof.to_json() == line).then_some(proof)
    }

    fn check(&self, signers: &Signers) -> Result<String, Failure> {
        self.check_each_signature(signers)?;
        let [Signature { node: first, .. }, Signature { node: second, .. }] = &self.signatures[..]
        else {
            return Err("it doesn't have two signatures".into());
        };
        if signers.keys[first].iter().any(|key| signers.keys[second].contains(key)) {
            return Err("both signatures are one node's".into());
        }
        let line = self.claim.line().ok_or("it has a record that this version can't read")?;
        let (cell, index) = (printable(&self.claim.cell), self.claim.leaves[0].index);
        let whose =
            if signers.is_open { ", which aren't known to have held that cell" } else { "" };
        Ok(format!("record {index} of {cell} is signed by {first} and {second}{whose}\n{line}"))
    }

    fn check_each_signature(&self, signers: &Signers) -> Result<(), Failure> {
        let Claim { size, root, leaves, .. } = &self.claim;
        for Shown { index, body, salt, place, path } in leaves {
            let leaf = Leaf { index: *index, salt: salt.0, body: body.clone() };
            let path = Vec::from_iter(path.iter().map(|sibling| Hash(sibling.0)));
            if tree::climb(leaf.hash(), *place, *size, &path) != Some(Hash(root.0)) {
                return Err(Failure::Changed(format!("record {index} is not in its tree")));
            }
        }
        let (len, hash) = self.claim.head().ok_or("it shows no record")?;
        let mut unknown = None;
        for Signature { node, key, signature } in &self.signatures {
            let halves = signature.0.as_chunks().0;
            let signature = [halves[0], halves[1]];
            let head = SignedHead { node: node.clone(), len, hash, signature, path: Vec::new() };
            if !signers.fits(key, &subject(&signers.cell), &head) {
                return Err(Failure::Changed(format!("the signature of {node:?} is false")));
            } else if !signers.may_sign(&head) || !signers.keys[node].contains(key) {
                unknown = Some(Failure::UnknownKey(node.clone()));
            }
        }
        unknown.map_or(Ok(()), Err)
    }
}

impl Claim {
    /// What is signed. It covers the places of the leaves, so that nobody can leave out an outcome.
    fn head(&self) -> Option<(u64, Hash)> {
        let numbers = [self.size].into_iter().chain(self.leaves.iter().map(|leaf| leaf.place));
        let hash = Hash(self.root.0).link(&Vec::from_iter(numbers.flat_map(u64::to_be_bytes)));
        Some((self.leaves.last()?.index.checked_add(1)?, hash))
    }

    /// The record as `qgate log --format jsonl` has it, less the fields that rest on other records.
    fn line(&self) -> Option<String> {
        let (Shown { index, body, .. }, later) = self.leaves.split_first()?;
        Record::decode(body).ok()?;
        let linked = Linked { index: *index, prev: Hash::ZERO, body, hash: Hash::ZERO };
        let mut entry = Entry::new(&self.cell.as_str().into(), linked);
        let known = &mut entry.resolution;
        for leaf in later {
            match Record::decode(&leaf.body).ok()? {
                Record::Outcomes(_) if known.outcome.as_ref().is_some_and(Outcome::is_final) => {}
                Record::Outcomes(mut list) => known.outcome = Some(list.next()?.1.owned()),
                Record::Late { late_us, overtaken, .. } => {
                    known.late = Some(Late { late_us, overtaken });
                }
                Record::MaybeLate { within_us, .. } => known.maybe_late_us = Some(within_us),
                _ => return None,
            }
        }
        let mut line = serde_json::to_value(Line::new(&entry, &Day::default())).ok()?;
        line.as_object_mut()?.retain(|field, _| field != "hash" && field != "retry_of");
        Some(line.to_string())
    }
}
