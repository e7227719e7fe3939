//! What a node believes of its own disk: only what its key, or a peer's, shows that a node put there.
//!
//! A node signs whatever it holds as committed, and with the third node down its peer must take its
//! word. So records that were slipped into one folder would otherwise end up with two signatures.

use std::path::Path;
use std::sync::Arc;

use qgate_chain::{Hash, Record};
use qgate_history::{History, SignedHead, Snapshot, VOUCHED_FORMAT};

use crate::error::Error;
use crate::folder::{self, DataFolder};
use crate::format::{CellLog, Checkpoint, LOG_NAME};
use crate::services::Network;

/// Refuses a log that this node didn't sign, unless an earlier release may have written it. Those
/// signed nothing but heads, so their histories are then vouched for as they are.
///
/// `was_signed` says that the boot memo has seen this very run of the log signed.
pub(crate) fn check_log(
    network: &Arc<dyn Network>,
    folder: &DataFolder,
    state: &Checkpoint,
    was_signed: bool,
) -> Result<(), Error> {
    let is_genuine = |head: &SignedHead| network.is_genuine(LOG_NAME, head);
    if state.signatures.are_by(&state.owner.node, is_genuine) {
        return Ok(());
    }
    let mut inherited = Vec::new();
    let mut is_ours = was_signed
        || state.signatures.are_claimed()
        || state.cells.values().any(has_vouched_format);
    for name in folder::names_in(&folder.histories())? {
        // Damage is found, and reported, when the cell is opened.
        let Ok(snapshot) = Snapshot::open(&folder.histories().join(&name)) else { continue };
        is_ours |= snapshot.version() >= VOUCHED_FORMAT;
        inherited.extend((snapshot.has_tail() && snapshot.damage().is_none()).then_some(name));
    }
    if is_ours {
        return Err(Error::UnsignedLog(folder.log()));
    }
    inherited.iter().try_for_each(|name| {
        let (mut history, _) = History::open(&folder.histories().join(name))?;
        hand_keys(network, name, &state.owner.node, &mut history);
        history.vouch()?;
        Ok(history.sync()?)
    })
}

/// Has `node` vouch for whatever enters the history of `cell` from now on.
pub(crate) fn hand_keys(network: &Arc<dyn Network>, cell: &str, node: &str, history: &mut History) {
    let (keys, name) = (Arc::clone(network), cell.to_owned());
    let sign = move |len, hash| keys.sign(&name, len, hash);
    history.vouch_with(sign, |voucher| is_members(&**network, cell, node, voucher));
}

/// Whether a history without a voucher ends where a head or the log's committed records show it to.
pub(crate) fn has_other_evidence(
    network: &dyn Network,
    (cell, node): (&str, &str),
    path: &Path,
    history: &History,
    log: &CellLog,
) -> bool {
    let (len, hash) = (history.summary().len(), history.summary().head());
    let logged = |index| log.records.get(index).filter(|_| index < log.committed);
    let last = len.saturating_sub(1);
    let is_signed = || {
        let heads = Snapshot::open(path).and_then(|it| it.heads(qgate_history::segment_of(last)));
        let mut heads = heads.into_iter().flatten();
        heads.any(|it| (it.len, it.hash) == (len, hash) && is_members(network, cell, node, &it))
    };
    logged(last).is_some_and(|(logged, _)| logged == hash)
        || logged(len).is_some_and(|(next, body)| hash.link(body) == next)
        || is_signed()
}

/// Signs the digest of a checkpoint or a batch.
pub(crate) fn sign_digest(network: &dyn Network, digest: Hash) -> SignedHead {
    network.sign(LOG_NAME, 0, digest)
}

fn is_members(network: &dyn Network, cell: &str, node: &str, head: &SignedHead) -> bool {
    (head.node == node || network.peers(cell).contains(&head.node))
        && network.is_genuine(cell, head)
}

fn has_vouched_format(log: &CellLog) -> bool {
    let mut records = log.records.iter().filter_map(|(_, body)| Record::decode(body).ok());
    records.any(|record| record.version() >= VOUCHED_FORMAT)
}
