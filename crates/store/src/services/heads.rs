//! Signs each cell's committed head while it moves, and has the peers sign it too.
//!
//! A node asks for what its own folder lacks, so no one has to remember what was delivered, and a
//! signature always comes back for records that the asker can check it against.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use super::wire::{Connection, Fault, Wish};
use super::{Context, Stream};
use crate::error::Error;
use crate::ledger::{Concern, Ledger};

const INTERVAL: Duration = Duration::from_secs(1);
/// A peer may close a connection that has been quiet for much longer than this.
const IDLE_MAX: Duration = Duration::from_secs(10);

pub(super) fn run(context: &Arc<Context>) -> Result<(), Error> {
    let node = context.node()?;
    // A thread for each peer, so that a silent one delays nobody else's signatures.
    let mut askers: HashMap<String, SyncSender<Vec<Wish>>> = HashMap::new();
    while context.rest(INTERVAL) {
        let mut wishes: HashMap<String, Vec<Wish>> = HashMap::new();
        for ledger in context.ledgers() {
            let len = ledger.committed(&context.shared)?;
            if signed_by(&ledger, &node) < len
                && let Some(hash) = ledger.hash_at(&context.shared, len)?
            {
                let head = context.network.sign(&ledger.name, len, hash);
                ledger.history.lock().add_heads(&[head])?;
            }
            let mut reaches = vec![signed_by(&ledger, &node)];
            for peer in context.network.peers(&ledger.name) {
                let known = signed_by(&ledger, &peer);
                reaches.push(known);
                if known < len {
                    wishes.entry(peer).or_default().push(Wish { cell: ledger.cell, len, known });
                }
            }
            reaches.sort_unstable();
            ledger.signed.store(reaches.into_iter().nth_back(1).unwrap_or(0), Ordering::Relaxed);
        }
        for (peer, wishes) in wishes {
            let asker = askers.entry(peer).or_insert_with_key(|peer| {
                let (asker, errands) = sync_channel(1);
                let peer = peer.clone();
                context.spawn("ask", move |context| keep_asking(context, &peer, &errands));
                asker
            });
            // If it's still busy, the next round asks for newer heads.
            let _ = asker.try_send(wishes);
        }
    }
    Ok(())
}

/// How many records the newest stored head of `node` covers.
fn signed_by(ledger: &Ledger, node: &str) -> u64 {
    let history = ledger.history.lock();
    history.newest_heads().iter().find(|head| head.node == node).map_or(0, |head| head.len)
}

fn keep_asking(context: &Context, peer: &str, errands: &Receiver<Vec<Wish>>) -> Result<(), Error> {
    while let Ok(first) = errands.recv() {
        let more = std::iter::from_fn(|| errands.recv_timeout(IDLE_MAX).ok());
        let result = context.connect(peer).map_err(Fault::from).and_then(|mut connection| {
            let mut all = std::iter::once(first).chain(more);
            all.try_for_each(|wishes| ask(context, peer, wishes, &mut connection))
        });
        match result {
            Ok(()) => {}
            Err(Fault::Local(error)) => return Err(error),
            Err(fault) => tracing::debug!(peer, "can't get the peer's signatures: {fault}"),
        }
    }
    Ok(())
}

fn ask(
    context: &Context,
    peer: &str,
    wishes: Vec<Wish>,
    connection: &mut Connection<impl Stream>,
) -> Result<(), Fault> {
    for (cell, head) in connection.sign(wishes)? {
        let Some(ledger) = context.ledger_with(peer, cell) else { continue };
        let Some(ours) = ledger.hash_at(&context.shared, head.len)? else { continue };
        if head.node != peer || !context.network.is_genuine(&ledger.name, &head) {
            tracing::debug!(peer, "a head isn't signed with a key in this node's key folder");
            continue;
        }
        let trouble = if head.hash == ours {
            ledger.history.lock().add_heads(&[head])?;
            None
        } else {
            let (len, theirs) = (head.len, head.hash);
            Some(format!(
                "{peer} signed {theirs} as the head of {len} records, where this node has {ours}; \
                 run `qgate verify` on all three folders"
            ))
        };
        ledger.set_trouble(Concern::Fork(peer.to_owned()), trouble);
    }
    Ok(())
}
