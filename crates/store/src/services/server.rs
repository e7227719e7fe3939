//! Answers a peer's requests.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::CellId;
use qgate_chain::Summary;
use qgate_history::{SignedHead, Snapshot, segment_of};

use super::wire::{Connection, Fault, Request, Segment, Wish};
use super::{Context, Stream};
use crate::ledger::Ledger;

pub(super) fn serve(
    context: &Arc<Context>,
    peer: &str,
    mut connection: Connection<impl Stream>,
) -> Result<Infallible, Fault> {
    loop {
        match connection.receive()? {
            Request::Sign(wishes) => connection.send(&sign(context, peer, &wishes)?)?,
            Request::Segment { cell, from } => {
                send_segment(context, peer, cell, from, &mut connection)?
            }
        }
    }
}

/// Signs only what this node's own disk holds as committed. The asker names no hash.
fn sign(
    context: &Context,
    peer: &str,
    wishes: &[Wish],
) -> Result<Vec<(CellId, SignedHead)>, Fault> {
    let mut heads = Vec::new();
    for wish in wishes {
        let Some(ledger) = context.ledger_with(peer, wish.cell) else { continue };
        let len = ledger.committed(&context.shared)?.min(wish.len);
        if len > wish.known
            && let Some(hash) = ledger.hash_at(&context.shared, len)?
        {
            heads.push((wish.cell, context.network.sign(&ledger.name, len, hash)));
        }
    }
    Ok(heads)
}

fn send_segment(
    context: &Arc<Context>,
    peer: &str,
    cell: CellId,
    from: u64,
    connection: &mut Connection<impl Stream>,
) -> Result<(), Fault> {
    let ledger = context.ledger_with(peer, cell);
    ledger.iter().for_each(|ledger| seal_last_segment(context, ledger, from));
    let opened = match ledger {
        Some(ledger) => Snapshot::open(&ledger.path)
            .and_then(|snapshot| Ok((describe(&snapshot, from)?, snapshot)))
            .map_err(|error| error.to_string()),
        None => Err("it doesn't share the cell with this node".to_owned()),
    };
    let (segment, snapshot) = match opened {
        Ok(opened) => opened,
        Err(reason) => return connection.refuse_segment(reason),
    };
    let first = segment.start.len();
    connection.send_segment(&segment)?;
    // A block that can't be read ends the answer early, and the asker sees that it's short.
    let blocks = snapshot.blocks(from.max(first)).map_while(Result::ok);
    for block in blocks.take_while(|block| segment_of(block.range().start) == first) {
        connection.send_block(Some(&block))?;
    }
    connection.send_block(None)
}

/// A node's newest head replaces its earlier ones in the same block, and is ahead of the history.
/// The asker needs the records up to it, or it would find that whole block unsigned.
fn seal_last_segment(context: &Arc<Context>, ledger: &Arc<Ledger>, from: u64) {
    let len = ledger.history.lock().summary().len();
    if segment_of(len) <= segment_of(from) && context.rest(Duration::ZERO) {
        let ledger = Arc::clone(ledger);
        // A failure here must stop the node, and not just this connection.
        let sealing = context.spawn("seal", move |context| context.seal(&ledger));
        sealing.join().expect("sealing doesn't panic");
    }
}

fn describe(snapshot: &Snapshot, from: u64) -> Result<Segment, qgate_history::Error> {
    let range = snapshot.range();
    let first = segment_of(from.clamp(range.start, range.end));
    let start = if first == 0 { Summary::default() } else { snapshot.summary_at(first)? };
    Ok(Segment { start, heads: snapshot.heads(first)?, history_len: range.end })
}
