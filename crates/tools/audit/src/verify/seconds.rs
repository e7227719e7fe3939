//! Looks for a second node's word for the records at a folder's end that two heads don't cover.
//!
//! A committed record is in the signed logs of two nodes, even if neither has made a head yet. So
//! the folders of all of a cell's nodes tell a true end from one that was invented with one key.

use std::collections::BTreeSet;

use qgate_cell::CellId;
use qgate_chain::Hash;
use qgate_history::VOUCHED_FORMAT;

use super::Cell;
use super::finding::{Problem, Verdict};
use crate::error::Error;
use crate::signers::{SIGNERS_MIN, Signers};
use crate::source::Source;

/// Marks each sound folder whose end two nodes have, or finds that no second one has. Only the
/// folders that are `read_later` must have it, since a running node commits while it is read.
pub(super) fn weigh<'a>(
    cell: &Cell<'a>,
    verdicts: &mut [Verdict],
    read_later: impl Fn(&'a Source) -> Result<&'a Source, Error>,
) -> Result<(), Error> {
    let folders = cell.copies.iter().map(|it| it.source).filter(|it| it.log().is_some());
    let Signers { keys, former, .. } = &cell.signers;
    let owners = BTreeSet::from_iter(folders.clone().filter_map(|it| Some(&it.owner()?.node)));
    if owners.len() < SIGNERS_MIN || verdicts.iter().any(|it| it.finding.is_some()) {
        return Ok(());
    }
    let has_all = keys.keys().all(|node| owners.contains(node) || former.contains_key(node));
    for (copy, verdict) in cell.copies.iter().zip(verdicts) {
        let len = verdict.records.end;
        let is_open = verdict.is_folder && verdict.signed_len < len;
        if !is_open || copy.chain.version() < VOUCHED_FORMAT {
            continue;
        }
        let Some(hash) = copy.chain.hash_at(len)? else { continue };
        let mut nodes = BTreeSet::new();
        for source in folders.clone().map(Ok).chain(folders.clone().map(&read_later)) {
            nodes.extend(signers_in(source?, &cell.signers, len, hash)?);
            verdict.is_seconded = nodes.len() >= SIGNERS_MIN;
            if verdict.is_seconded {
                break;
            }
        }
        if has_all && !verdict.is_seconded {
            let first = verdict.signed_len.max(verdict.records.start);
            verdict.finding = Some(Problem::Unseconded.at(first));
        }
    }
    Ok(())
}

/// The nodes whose signatures in a folder cover the chain that has `hash` after `len` records.
fn signers_in(
    folder: &Source,
    signers: &Signers,
    len: u64,
    hash: Hash,
) -> Result<Vec<String>, Error> {
    let Some(log) = folder.log() else { return Ok(Vec::new()) };
    let (chain, mut nodes) = (folder.chain_or_empty(&signers.cell)?, Vec::new());
    let (history, agrees) = (chain.snapshot(), chain.hash_at(len)? == Some(hash));
    for head in history.newest_heads().iter().chain(history.voucher()).filter(|_| agrees) {
        if head.len >= len && chain.hash_at(head.len)? == Some(head.hash) && signers.signed(head) {
            nodes.push(head.node.clone());
        }
    }
    let uncommitted = log.uncommitted.get(&CellId::of(&signers.cell));
    let is_logged = agrees && chain.range().end > history.range().end
        || uncommitted.is_some_and(|hashes| hashes.contains(&hash));
    let owner = &log.owner.node;
    let belonged = signers.former.get(owner).is_none_or(|&until| len <= until);
    if is_logged && belonged && signers.signed_log(owner, &log.signatures) {
        nodes.push(owner.clone());
    }
    Ok(nodes)
}
