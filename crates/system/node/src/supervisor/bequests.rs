//! What a node still owes the chain of a cell that has moved away from it.
//!
//! It can log nothing there any more. So it offers each *bequest* to the cell's present nodes, and
//! keeps it until one of them says that it is committed.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use qgate_cell::{CellId, KeptKey};
use qgate_chain::WallTime;
use qgate_store::Store;
use serde::{Deserialize, Serialize};

use super::owed_notes::{self, Orders};
use super::{Supervisor, releases};
use crate::loops::Loops;
use crate::setup::Setup;
use crate::transport::handshake::{self, Inbound, Purpose};

const RETRY_GAP: Duration = Duration::from_secs(2);
const COMMIT_TIME_MAX: Duration = Duration::from_secs(10);
const COMMIT_CHECK_GAP: Duration = Duration::from_millis(50);
/// More than all that one process can keep of a cell.
const BYTES_MAX: u64 = 128 << 20;
/// The answer once a bequest is committed. Any other end of the connection says that it may not be.
const LOGGED: [u8; 1] = [1];

/// The node's tries to hand its bequests over.
#[derive(Default)]
pub(super) struct Bequests {
    /// It returns those that have been logged.
    under_way: Option<JoinHandle<Vec<Bequest>>>,
    ended_at: Option<Instant>,
    has_warned: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Bequest {
    cell: String,
    matter: Matter,
}

#[derive(Debug, Serialize, Deserialize)]
enum Matter {
    /// What the engine of one process kept.
    Kept(Vec<(KeptKey, Box<[u8]>)>),
    Orders(Orders),
    /// With the time by which the nodes know it, and its start on this node.
    Release {
        since: WallTime,
        start: WallTime,
    },
}

/// Forgets what has been logged, and offers the rest again. This doesn't wait for the network.
pub(super) fn hand_over(node: &mut Supervisor) {
    if let Some(ended) = node.bequests.under_way.take_if(|it| it.is_finished()) {
        ended
            .join()
            .expect("a panic stops the process")
            .into_iter()
            .for_each(|it| forget(node, it));
        node.bequests.ended_at = Some(Instant::now());
    }
    let Bequests { under_way, ended_at, .. } = &node.bequests;
    if under_way.is_some() || ended_at.is_some_and(|at| at.elapsed() < RETRY_GAP) {
        return;
    }
    let (setup, mut owed) = (node.setup(), gather(node));
    node.bequests.ended_at = Some(Instant::now());
    let had_warned = std::mem::replace(&mut node.bequests.has_warned, !owed.is_empty());
    let Some(Bequest { cell, .. }) = owed.first() else { return };
    if !had_warned {
        tracing::warn!(%cell, "handing its unlogged records to the nodes that now have the cell");
    }
    let offer_all = move || {
        owed.retain(|bequest| {
            let mut heirs =
                setup.roster.placement(&bequest.cell).into_iter().flat_map(|it| &it.nodes);
            heirs.any(|heir| offer(&setup, heir, bequest).is_ok())
        });
        owed
    };
    node.bequests.under_way =
        thread::Builder::new().name("qgate-bequests".into()).spawn(offer_all).ok();
}

/// Whether `cell` has moved away from `node`.
pub(super) fn has_left(setup: &Setup, cell: &str, node: &str) -> bool {
    setup.roster.placement(cell).is_some_and(|it| it.former.contains_key(node) && !it.has(node))
}

fn gather(node: &Supervisor) -> Vec<Bequest> {
    let (setup, mut owed) = (node.setup(), Vec::new());
    for (cell, _) in setup.roster.cells().filter(|(cell, _)| has_left(&setup, cell, &setup.name)) {
        let mut kept = node.store().kept(CellId::of(cell));
        // A count follows the other records of its process.
        kept.sort_by_key(|&((kind, process, sequence), _)| (process, kind, sequence));
        let processes = kept.chunk_by(|one, next| one.0.1 == next.0.1);
        let release =
            node.releases.times(cell).map(|[since, start]| Matter::Release { since, start });
        let matters = (processes.map(|it| Matter::Kept(it.to_vec())))
            .chain(node.owed_notes.orders(cell).map(Matter::Orders))
            .chain(release);
        owed.extend(matters.map(|matter| Bequest { cell: cell.to_owned(), matter }));
    }
    owed
}

fn forget(node: &mut Supervisor, Bequest { cell, matter }: Bequest) {
    tracing::info!(%cell, "the cell's present nodes have logged what this one handed them");
    match matter {
        Matter::Kept(kept) => {
            let (id, keys) = (CellId::of(&cell), kept.into_iter().map(|(key, _)| key));
            node.loops()
                .of(&cell)
                .with_engine(move |engine, now| engine.forget_kept(now, id, keys));
        }
        // A cell that has come back meanwhile has taken these up again.
        _ if node.cells.contains(&CellId::of(&cell)) => {}
        Matter::Orders(orders) => {
            node.owed_notes.forget(node.surroundings.store.dir(), &cell, &orders)
        }
        Matter::Release { .. } => node.releases.forget(|it| it == cell),
    }
}

fn offer(setup: &Setup, heir: &str, bequest: &Bequest) -> io::Result<()> {
    let mut stream = handshake::connect(setup, heir, Purpose::Bequest).map_err(io::Error::other)?;
    stream.write_all(&postcard::to_extend(bequest, Vec::new()).map_err(io::Error::other)?)?;
    stream.conn.send_close_notify();
    stream.flush()?;
    stream.read_exact(&mut [0; LOGGED.len()])
}

/// Has the bequest of `peer` logged, and says so to it. This waits for the commit.
pub(crate) fn receive(
    setup: &Setup,
    loops: &Loops,
    store: &Store,
    peer: &str,
    mut stream: Inbound,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    (&mut stream).take(BYTES_MAX).read_to_end(&mut bytes)?;
    let Bequest { cell, matter } = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    let (id, event_loop) = (CellId::of(&cell), loops.of(&cell));
    if !has_left(setup, &cell, peer) || !releases::is_writable(loops, &cell) {
        return Ok(());
    }
    let orders = match &matter {
        Matter::Orders(orders) => orders.unlogged(store, peer, &cell).map_err(io::Error::other)?,
        _ => Vec::new(),
    };
    let matter = Arc::new(matter);
    let (offered, peer) = (matter.clone(), peer.to_owned());
    let ids = event_loop.with_engine(move |engine, now| match *offered {
        Matter::Kept(ref kept) => {
            engine.take_over_kept(now, id, kept);
            Some(Vec::new())
        }
        Matter::Orders(_) => {
            orders.iter().map(|it| owed_notes::offer(engine, now, id, &peer, it)).collect()
        }
        Matter::Release { since, start } => {
            releases::take_over(engine, now, id, &peer, [since, start])
        }
    });
    let Ok(Some(ids)) = ids.recv() else { return Ok(()) };
    let started = Instant::now();
    while started.elapsed() < COMMIT_TIME_MAX {
        thread::sleep(COMMIT_CHECK_GAP);
        let (matter, last) = (matter.clone(), ids.last().copied());
        let is_logged = event_loop.with_engine(move |engine, _| match &*matter {
            Matter::Kept(kept) => engine.has_logged_kept(id, kept),
            _ => last.is_none_or(|last| engine.applied(id).is_some_and(|it| it.has_reached(last))),
        });
        if is_logged.recv() == Ok(true) {
            return stream.write_all(&LOGGED).and_then(|()| stream.flush());
        }
    }
    Ok(())
}

#[test]
fn bequests_keep_their_bytes() {
    qgate_examples::freeze_postcard!("bequest", Bequest);
}
