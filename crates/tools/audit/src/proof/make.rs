//! A node's side: it builds the tree from its own copy of the chain, and signs it.

use std::io::Write;
use std::time::Instant;

use qgate_chain::{Category, Hash, Leaf, Record, SaltPool, Summary};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{BLOCK_RECORDS, SignedHead, block_of, segment_of};
use serde::{Deserialize, Serialize};

use super::{Claim, FORMAT, Proof, Shown, Signature, subject, tree};
use crate::chain::Chain;
use crate::error::Error;
use crate::inquiry::{Inquiry, Owed};
use crate::log::fields;
use crate::signers::{Hex, SIGNATURES_WAIT, Signers};
use crate::source::Source;

#[derive(Serialize, Deserialize)]
pub(super) struct Question {
    pub(super) cell: String,
    pub(super) index: u64,
}

/// Answers `GET /audit/proof?cell=NAME&index=N` with a proof that has this node's signature alone.
pub fn answer(
    source: &Source,
    plant: &Plant,
    query: &str,
    sign: &dyn Fn(&str, u64, Hash) -> SignedHead,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let (owed, rest) = Owed::split(query)?;
    let Question { cell, index } = fields(&rest, |_| true)?;
    let signers = Signers::of(plant, &PublicKeys::load(plant)?, &cell);
    // A new record gets a moment for its outcome and its heads.
    let is_ready = |chain: &Chain| Ok(!matches!(story(chain, &signers, index), Ok(None)));
    source.await_chain(&cell, Instant::now() + SIGNATURES_WAIT, is_ready)?;
    let leaves = Inquiry::on_node(source, plant, (&cell, owed), |Inquiry { chain, .. }| {
        let records = story(chain, &signers, index)?.ok_or_else(|| {
            Error::Refused(format!(
                "record {index} of {cell} still lacks its outcome or two nodes' signatures; \
                 try again once the cell has a quorum"
            ))
        })?;
        leaves_of(chain, &records)
    })?;
    let claim = claim(&signers, index, leaves);
    let (len, hash) = claim.head().expect("the record itself is shown");
    let head = sign(&subject(&cell), len, hash);
    let key = signers.key_of(&subject(&cell), &head);
    let key = key.ok_or_else(|| Error::Refused(format!("its key doesn't count for {cell}")))?;
    let SignedHead { node, signature, .. } = head;
    let signature = Hex(signature.as_flattened().try_into().expect("two halves make 64 bytes"));
    let proof = Proof { claim, signatures: vec![Signature { node, key, signature }] };
    Ok(writeln!(out, "{}", proof.to_json())?)
}

/// The index and hash of a record, and of each that tells what became of it. There are none until
/// a write has an outcome and two nodes' heads cover them all, since an archive may have been changed.
fn story(chain: &Chain, signers: &Signers, index: u64) -> Result<Option<Vec<(u64, Hash)>>, Error> {
    let (cell, held) = (chain.cell(), chain.range());
    if let Some(damage) = chain.damage() {
        return Err(chain.damaged(damage.clone()));
    } else if index < held.start {
        return Err(chain.archived());
    } else if index >= held.end {
        return Err(Error::Refused(format!("{cell} has no record {index} yet")));
    }
    let run = chain.run(index)?;
    let own = run.get(index).expect("the run was chosen for it");
    let mut records = vec![(index, own.hash)];
    match Category::of(own.body) {
        Category::Outcomes => {
            return Err(Error::Refused(format!(
                "record {index} of {cell} lists the outcomes of writes; give a write's own index"
            )));
        }
        Category::Write => match outcomes_of(chain, signers, index)? {
            later if later.is_empty() => return Ok(None),
            later => records.extend(later),
        },
        Category::Renewal | Category::Event => {}
    }
    for &(at, _) in &records {
        if signers.prove(chain, at + 1)?.first().is_none_or(|head| head.len <= at) {
            return Ok(None);
        }
    }
    Ok(Some(records))
}

/// A doubt may be settled days later, so this goes through the scopes of all later runs.
fn outcomes_of(chain: &Chain, signers: &Signers, write: u64) -> Result<Vec<(u64, Hash)>, Error> {
    let (mut records, read_len) = archived_outcomes_of(chain, signers, write)?;
    for first in chain.segments(read_len..u64::MAX) {
        for (run, scope) in chain.scopes(first)? {
            if run >= block_of(read_len) && scope.settles_from <= write {
                let run = chain.run(run)?;
                let about =
                    run.iter().filter(|it| it.index >= read_len && tells_of(it.body, write));
                records.extend(about.map(|it| (it.index, it.hash)));
            }
        }
    }
    Ok(records)
}

/// Nobody has signed an archive's scopes, and a false one would hide an outcome. So this follows
/// every link there until well after the write is settled, and says how far it has read.
fn archived_outcomes_of(
    chain: &Chain,
    signers: &Signers,
    write: u64,
) -> Result<(Vec<(u64, Hash)>, u64), Error> {
    /// A late mark follows its write's outcome within so many records.
    const HORIZON: u64 = 16 * BLOCK_RECORDS;
    let (mut records, mut read_len, mut enough) = (Vec::new(), write + 1, u64::MAX);
    for run in chain.walk(write..chain.snapshot().archived_len()) {
        let run = run?;
        for linked in run.iter().filter(|it| it.index > write && tells_of(it.body, write)) {
            records.push((linked.index, linked.hash));
            if let Record::Outcomes(mut outcomes) = linked.record()
                && outcomes.any(|(of, outcome)| of == write && outcome.is_final())
            {
                enough = enough.min(linked.index + HORIZON);
            }
        }
        read_len = run.range().end;
        if read_len >= enough {
            break;
        }
    }
    let is_signed = || {
        Ok::<_, Error>(signers.prove(chain, read_len)?.first().map(|it| it.len) >= Some(read_len))
    };
    if read_len > write + 1 && !is_signed()? {
        return Err(Error::Unsigned { cell: chain.cell().into(), place: chain.place().into() });
    }
    Ok((records, read_len))
}

fn tells_of(body: &[u8], write: u64) -> bool {
    match Record::decode(body) {
        Ok(Record::Outcomes(mut outcomes)) => outcomes.any(|(of, _)| of == write),
        Ok(Record::Late { of, .. } | Record::MaybeLate { of, .. }) => of == write,
        _ => false,
    }
}

/// All the leaves of `records`. Their salts take every link from the start of their segment.
fn leaves_of(chain: &Chain, records: &[(u64, Hash)]) -> Result<Vec<Leaf>, Error> {
    let (mut leaves, mut found) = (Vec::new(), 0);
    for group in records.chunk_by(|a, b| segment_of(a.0) == segment_of(b.0)) {
        let (first, last) = (segment_of(group[0].0), group[group.len() - 1].0);
        let mut summary = match first {
            0 => Summary::default(),
            _ => chain.snapshot().summary_at(first).map_err(|error| chain.locate(error))?,
        };
        // Before format 5 a chain has no pool, so the links of the segment stand in for one.
        let mut links = SaltPool::default();
        for run in chain.walk(first..last + 1) {
            for linked in run?.iter() {
                summary.apply_valid(linked.body, linked.hash);
                links.add_link(linked.hash);
                if group.contains(&(linked.index, linked.hash)) {
                    let pool = summary.salts().unwrap_or(links);
                    leaves.extend(pool.leaves(linked.index, linked.body));
                    found += 1;
                }
            }
        }
    }
    let changed =
        || Error::Refused(format!("the chain of {} changed as it was read", chain.cell()));
    (found == records.len()).then_some(leaves).ok_or_else(changed)
}

fn claim(signers: &Signers, index: u64, leaves: Vec<Leaf>) -> Claim {
    let hashes = Vec::from_iter(leaves.iter().map(Leaf::hash));
    let is_shown = |(_, leaf): &(usize, Leaf)| leaf.index == index || tells_of(&leaf.body, index);
    let show = |(place, Leaf { index, salt, body })| {
        let path = tree::path(&hashes, place).into_iter().map(|sibling| Hex(sibling.0)).collect();
        Shown { index, body, salt: Hex(salt), place: place as u64, path }
    };
    Claim {
        format: FORMAT.into(),
        plant: Hex(signers.plant),
        cell: signers.cell.clone(),
        size: hashes.len() as u64,
        root: Hex(tree::root(&hashes).0),
        leaves: leaves.into_iter().enumerate().filter(is_shown).map(show).collect(),
    }
}
