//! Copies sealed history from a peer, for a node that is further behind than peers keep in memory.
//!
//! Each peer has a few threads, for as long as there is work. They take its cells in turn, a segment
//! at a time, so that a long history doesn't hold up a short one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::CellId;
use qgate_chain::Summary;
use qgate_priority::background::{Mutex, MutexGuard};

use super::ServiceState;
use super::fetcher::Fetcher;
use super::wire::PeerError;
use crate::error::Error;
use crate::notice::Notice;
use crate::stored_cell::{FindingKind, StoredCell};

/// A short history is mostly waiting, for flushes and for the third node. So many wait at once.
const WORKERS_PER_PEER: usize = 4;

#[derive(Default)]
pub(super) struct Fetches {
    /// The work for each peer.
    queues: HashMap<String, FetchQueue>,
    /// The peer that the engine last named for each cell.
    wanted: HashMap<CellId, String>,
}

#[derive(Default)]
struct FetchQueue {
    /// Each worker's cells. The first is being worked on.
    workers: [VecDeque<FetchJob>; WORKERS_PER_PEER],
    /// Held by the one worker that is receiving blocks, so that workers add to neither the bytes
    /// that a live packet can queue behind nor the cores that check blocks.
    receiving: Arc<Mutex<()>>,
}

#[derive(Clone, Copy)]
pub(super) struct FetchJob {
    pub(super) cell: CellId,
    /// The other peer's copy was of no use.
    pub(super) is_second_try: bool,
    /// That copy contradicted this node's.
    pub(super) is_contradicted: bool,
}

/// What came of one turn.
enum TurnResult {
    More,
    Done(Arc<StoredCell>, Box<Summary>),
    /// The peer can't help, but these might.
    Useless(Vec<String>),
    /// The same, since its copy contradicts the first so many records of this node's.
    OtherChain(Vec<String>, u64),
}

pub(super) fn request(context: &Arc<ServiceState>, peer: &str, job: FetchJob) {
    let Fetches { queues, wanted } = &mut *context.fetches.lock();
    // The engine turns to another peer when the first falls silent, and must not wait for that one.
    let is_repeat = !job.is_second_try
        && wanted.insert(job.cell, peer.to_owned()).is_some_and(|earlier| earlier == peer);
    let rivals = queues.iter().filter(|(other, _)| is_repeat || *other == peer);
    let mut queued = rivals.flat_map(|(other, queue)| {
        queue.workers.iter().flatten().filter(move |it| it.is_second_try || other == peer)
    });
    if queued.any(|queued| queued.cell == job.cell) {
        return;
    }
    let queue = queues.entry(peer.to_owned()).or_default();
    let worker = (0..WORKERS_PER_PEER).min_by_key(|&it| queue.workers[it].len()).unwrap_or(0);
    queue.workers[worker].push_back(job);
    if queue.workers[worker].len() == 1 {
        let (peer, receiving) = (peer.to_owned(), Arc::clone(&queue.receiving));
        context.spawn("fetch", move |context| work(context, &peer, worker, &receiving, job));
    }
}

fn work(
    context: &Arc<ServiceState>,
    peer: &str,
    worker: usize,
    receiving: &Mutex<()>,
    mut job: FetchJob,
) -> Result<(), Error> {
    let mut fetcher = Fetcher::new(context, peer, receiving);
    let jobs = || {
        MutexGuard::map(context.fetches.lock(), |all| {
            &mut all.queues.entry(peer.to_owned()).or_default().workers[worker]
        })
    };
    while context.rest(Duration::ZERO) {
        let is_wanted = job.is_second_try
            || context.fetches.lock().wanted.get(&job.cell).is_some_and(|wanted| wanted == peer);
        let turn = is_wanted.then(|| take_turn(context, &mut fetcher, peer, job.cell));
        let step = match turn.unwrap_or(Ok(TurnResult::Useless(vec![]))) {
            Ok(step) => step,
            Err(PeerError::Local(error)) => return Err(error),
            Err(error) => {
                tracing::warn!(peer, "can't catch up from the peer: {error}");
                // The engine asks again for each cell, perhaps naming another peer.
                jobs().clear();
                break;
            }
        };
        if !is_wanted {
            fetcher.forget(job.cell);
        }
        let next = {
            let mut queue = jobs();
            queue.pop_front();
            queue.extend(matches!(step, TurnResult::More).then_some(job));
            queue.front().copied()
        };
        // Only now, or a request made in answer to this would pass for a repeat.
        let is_contradicted = matches!(step, TurnResult::OtherChain(..));
        if let TurnResult::OtherChain(_, len) = step
            && (job.is_contradicted || !job.is_second_try)
        {
            let by_both = job.is_contradicted;
            context.shared.notifier.post(Notice::Contradicted { cell: job.cell, len, by_both });
        }
        match step {
            TurnResult::Done(stored, summary) => {
                stored.post(Notice::Installed { cell: job.cell, summary: *summary })
            }
            TurnResult::Useless(others) | TurnResult::OtherChain(others, _)
                if !job.is_second_try =>
            {
                let again = FetchJob { is_second_try: true, is_contradicted, ..job };
                others.iter().for_each(|other| request(context, other, again));
            }
            TurnResult::More | TurnResult::Useless(_) | TurnResult::OtherChain(..) => {}
        }
        let Some(next) = next else { break };
        job = next;
    }
    Ok(())
}

fn take_turn(
    context: &ServiceState,
    fetcher: &mut Fetcher<'_>,
    peer: &str,
    cell: CellId,
) -> Result<TurnResult, PeerError> {
    let Some(stored) = context.cell_shared_with(peer, cell) else {
        return Ok(TurnResult::Useless(vec![]));
    };
    let mut peers = context.network.peers(&stored.name);
    let kind = |peer: &str| FindingKind::Unvouched(peer.to_owned());
    let error = match fetcher.fetch(&stored) {
        Ok(Some(summary)) => {
            peers.iter().for_each(|peer| _ = stored.set_finding(kind(peer), None));
            return Ok(TurnResult::Done(stored, summary.into()));
        }
        Ok(None) => return Ok(TurnResult::More),
        Err(error) => error,
    };
    match error {
        PeerError::BadCopy(_) => {
            tracing::warn!(cell = stored.name, peer, "can't catch up from the peer: {error}");
        }
        PeerError::Unproven(_) | PeerError::OtherChain(_) => {
            let trouble = format!("won't copy {peer}'s history: {error}; run `qgate verify` on it");
            stored.set_finding(kind(peer), Some(trouble));
        }
        _ => return Err(error),
    }
    peers.retain(|other| other != peer);
    Ok(match error {
        PeerError::OtherChain(len) => TurnResult::OtherChain(peers, len),
        _ => TurnResult::Useless(peers),
    })
}
