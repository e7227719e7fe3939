//! Whose signatures count for a cell, and how far they reach.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use std::{fmt, iter};

use ed25519_dalek::VerifyingKey;
use qgate_chain::Hash;
use qgate_config::{Plant, PublicKeys};
use qgate_history::{BusySeconds, Flaw, Outline, SignedHead, UNSIGNED_SECONDS_MAX};
use qgate_store::format::{LOG_NAME, Signatures};
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::error::Error;

/// Whoever owns one node has its key, so it takes this many nodes to vouch for a record.
pub(crate) const SIGNERS_MIN: usize = 2;
/// Nodes sign once a second, and ask each other as often.
pub(crate) const SIGNATURES_WAIT: Duration = Duration::from_secs(4);

/// The public keys of a cell's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signers {
    /// The plant's id.
    #[serde(with = "hex::serde::no_prefix")]
    pub plant: [u8; 16],
    /// The cell's name.
    pub cell: String,
    /// Every key that each node has had.
    pub keys: BTreeMap<String, Vec<Hex<32>>>,
    /// The nodes that the cell has moved away from, each with how many records it may sign.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former: BTreeMap<String, u64>,
    /// Nothing says which nodes held the cell, so these are all the plant's.
    #[serde(skip)]
    pub is_open: bool,
    /// Those of the keys that the key folder calls retired.
    #[serde(skip)]
    pub retired: Vec<Hex<32>>,
}

/// Bytes that JSON shows in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hex<const N: usize>(#[serde(with = "hex::serde::no_prefix")] pub [u8; N]);

/// A [`SignedHead`] as a line of JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HeadLine {
    pub(crate) node: String,
    len: u64,
    hash: Hex<32>,
    signature: Hex<64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    path: Vec<Hex<32>>,
}

impl Signers {
    /// The nodes of `cell`, in whichever case its name is spelled. If neither the plant file nor the
    /// roster knows it, any of the plant's nodes may have been.
    pub fn of(plant: &Plant, keys: &PublicKeys, cell: &str) -> Self {
        // The chain names its nodes too, but whoever forges a chain can write any names into it.
        let listed = plant.cells.iter().find(|it| it.name.eq_ignore_ascii_case(cell));
        let placement = keys.placement_in_any_case(cell);
        let is_open = listed.is_none() && placement.is_none();
        let former = placement.map(|placement| placement.former.clone()).unwrap_or_default();
        let (mut by_node, mut retired) = (BTreeMap::<String, Vec<_>>::new(), Vec::new());
        for (node, public) in keys.iter() {
            let has_held = placement.is_some_and(|it| it.has(node)) || former.contains_key(node);
            if has_held || is_open || listed.is_some_and(|cell| cell.has_node(node)) {
                let key = Hex(public.key.to_bytes());
                by_node.entry(node.to_owned()).or_default().push(key);
                retired.extend(public.retired.then_some(key));
            }
        }
        let (plant, cell) = (keys.plant_id().0, cell.to_owned());
        Self { plant, cell, keys: by_node, former, is_open, retired }
    }

    /// Whether a key that is still in use has signed the chain's first `len` records.
    pub(crate) fn currently_sign(&self, chain: &Chain, len: u64) -> Result<bool, Error> {
        let is_current = |head: &SignedHead| {
            let key = self.key_of(&self.cell, head).filter(|_| self.may_sign(head));
            key.is_some_and(|it| !self.retired.contains(&it))
        };
        let held = len..=chain.range().end;
        for first in chain.segments(len - 1..*held.end()) {
            let heads = chain.heads(first)?.into_iter().filter(|it| held.contains(&it.len));
            let last = BTreeMap::from_iter(heads.map(|it| (it.node.clone(), it)));
            if let Some(head) = last.into_values().find(is_current) {
                chain.walk(len - 1..head.len).try_for_each(|run| run.map(drop))?;
                return Ok(chain.hash_at(head.len)? == Some(head.hash));
            }
        }
        Ok(false)
    }

    /// Whether the node that a head names belonged to the cell for those records.
    pub(crate) fn may_sign(&self, head: &SignedHead) -> bool {
        self.keys.contains_key(&head.node)
            && self.former.get(&head.node).is_none_or(|until| head.len <= *until)
    }

    /// Whether a node of the cell signed this.
    pub(crate) fn signed(&self, head: &SignedHead) -> bool {
        self.may_sign(head) && self.is_genuine(head)
    }

    /// Whether these are the true heads of exactly two of its nodes, which share no key.
    pub(crate) fn are_two(&self, heads: &[SignedHead]) -> bool {
        let [one, other] = heads else { return false };
        heads.iter().all(|head| self.signed(head))
            && !self.keys[&one.node].iter().any(|key| self.keys[&other.node].contains(key))
    }

    /// Whether such a node signed this, even if it had left the cell by then.
    pub(crate) fn is_genuine(&self, head: &SignedHead) -> bool {
        self.is_genuine_for(&self.cell, head)
    }

    /// Whether `node` has signed all of a write-ahead log.
    pub(crate) fn signed_log(&self, node: &str, signatures: &Signatures) -> bool {
        signatures.are_by(node, |head| self.is_genuine_for(LOG_NAME, head))
    }

    /// Whether a node that has held the cell signed this for one of its outlines.
    pub(crate) fn signed_outline(&self, head: &SignedHead) -> bool {
        self.may_sign(head) && self.is_genuine_for(&Outline::subject(&self.cell), head)
    }

    fn is_genuine_for(&self, subject: &str, head: &SignedHead) -> bool {
        self.key_of(subject, head).is_some()
    }

    /// The key with which a head's node has signed it for `subject`.
    pub(crate) fn key_of(&self, subject: &str, head: &SignedHead) -> Option<Hex<32>> {
        self.keys.get(&head.node)?.iter().rfind(|key| self.fits(key, subject, head)).copied()
    }

    /// Whether a head was signed with `key`, whoever has that.
    pub(crate) fn fits(&self, key: &Hex<32>, subject: &str, head: &SignedHead) -> bool {
        VerifyingKey::from_bytes(&key.0)
            .is_ok_and(|it| head.is_signed_by(&it, &self.plant, subject))
    }

    /// Proves as many of the first `len` records as it can: returns the nearest heads of two nodes,
    /// shortest first, or none. Every link from record `len - 1` to them has been recomputed.
    pub(crate) fn prove(&self, chain: &Chain, len: u64) -> Result<Vec<SignedHead>, Error> {
        let chain = chain.uncut();
        // Of each node, the first head that reaches `len`, or else its last.
        let mut nearest = BTreeMap::<String, SignedHead>::new();
        let held = chain.range();
        let reaching = |nearest: &BTreeMap<_, SignedHead>| {
            nearest.values().filter(|head| head.len >= len).count()
        };
        // If the newest segment has no heads yet, the last ones are in the segment before.
        let from = len.saturating_sub(qgate_history::SEGMENT_RECORDS);
        for first in chain.segments(from..held.end) {
            for head in chain.heads(first)? {
                let usable = self.may_sign(&head) && head.len <= held.end;
                if usable && nearest.get(&head.node).is_none_or(|nearest| nearest.len < len) {
                    nearest.insert(head.node.clone(), head);
                }
            }
            if reaching(&nearest) >= SIGNERS_MIN {
                break;
            }
        }
        let mut heads: Vec<_> = nearest.into_values().filter(|head| self.signed(head)).collect();
        heads.retain(|head| head.len > held.start);
        heads.sort_by_key(|head| (head.len < len, head.len.abs_diff(len)));
        heads.truncate(SIGNERS_MIN);
        heads.sort_by_key(|head| head.len);
        let [shorter, longer] = &heads[..] else { return Ok(Vec::new()) };
        let records = len.min(shorter.len).saturating_sub(1)..longer.len;
        for run in chain.walk(records.clone()) {
            let run = run?;
            if heads.iter().any(|head| run.head_at(head.len).is_some_and(|at| at != head.hash)) {
                return Err(chain.damaged(Flaw::Changed.within(held.start..records.end)));
            }
        }
        Ok(heads)
    }
}

/// How many records at least two nodes vouch for, given each node's longest head.
pub(crate) fn reach(lens: impl IntoIterator<Item = u64>) -> u64 {
    let mut lens: Vec<u64> = lens.into_iter().collect();
    lens.sort_unstable();
    lens.into_iter().nth_back(SIGNERS_MIN - 1).unwrap_or(0)
}

/// The longest stored head under each node's name that lies within the chain, with its signature
/// unchecked. A reader without keys goes by these, and `verify` makes sure that it may.
pub(crate) fn claimed_heads(chain: &Chain) -> Result<Vec<SignedHead>, Error> {
    let (mut longest, len) = (BTreeMap::new(), chain.uncut().range().end);
    for first in chain.segments(len.saturating_sub(qgate_history::SEGMENT_RECORDS)..len) {
        let heads = chain.heads(first)?.into_iter().filter(|head| head.len <= len);
        longest.extend(heads.map(|head| (head.node.clone(), head)));
    }
    Ok(longest.into_values().collect())
}

/// An archive without its last records, if those only lead from one node's head to another's. One
/// key is enough to invent them. Any other unsigned end is a finding of `verify`, and stays.
pub(crate) fn signed_part(archive: Chain) -> Chain {
    let cut = || {
        let (held, heads) = (archive.range(), claimed_heads(&archive).ok()?);
        let len = reach(heads.iter().map(|head| head.len));
        let is_link = (held.start + 1..held.end).contains(&len)
            && archive.damage().is_none()
            && heads.iter().any(|head| head.len == held.end)
            && are_recent(&archive, len..held.end).ok()?;
        is_link.then(|| archive.cut_at(len).ok())?
    };
    // Damage is an error only for a reader that gets to it.
    cut().unwrap_or(archive)
}

/// Whether `records` are few enough that their signatures may just not have come yet.
pub(crate) fn are_recent(chain: &Chain, records: Range<u64>) -> Result<bool, Error> {
    span_at_most(chain, records, UNSIGNED_SECONDS_MAX)
}

/// Whether the writes that `records` show as forwarded fall in at most so many different seconds.
pub(crate) fn span_at_most(
    chain: &Chain,
    records: Range<u64>,
    seconds_max: usize,
) -> Result<bool, Error> {
    let mut busy = BusySeconds::default();
    for run in chain.walk(records.clone()) {
        run?.iter().filter(|linked| records.contains(&linked.index)).for_each(|l| busy.add(l));
        if busy.count() > seconds_max {
            return Ok(false);
        }
    }
    Ok(true)
}

impl fmt::Display for Signers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "plant {}", hex::encode(self.plant))?;
        for (node, key) in self.keys.iter().flat_map(|(node, keys)| iter::repeat(node).zip(keys)) {
            write!(f, "\nnode {} {}", node.escape_debug(), hex::encode(key.0))?;
        }
        self.former.iter().try_for_each(|(node, len)| {
            write!(f, "\nformer node {} may sign {len} records", node.escape_debug())
        })
    }
}

impl From<&SignedHead> for HeadLine {
    fn from(head: &SignedHead) -> Self {
        let signature = head.signature.as_flattened().try_into().expect("two halves make 64 bytes");
        Self {
            node: head.node.clone(),
            len: head.len,
            hash: Hex(head.hash.0),
            signature: Hex(signature),
            path: head.path.iter().map(|hash| Hex(hash.0)).collect(),
        }
    }
}

impl From<HeadLine> for SignedHead {
    fn from(HeadLine { node, len, hash, signature, path }: HeadLine) -> Self {
        let halves = signature.0.as_chunks().0;
        let path = path.into_iter().map(|hash| Hash(hash.0)).collect();
        Self { node, len, hash: Hash(hash.0), signature: [halves[0], halves[1]], path }
    }
}
