//! Copies sealed history from a peer, for a node that is further behind than peers keep in memory.
//!
//! Each peer has one thread, for as long as there is work. It takes its cells in turn, a segment
//! at a time, so that a long history doesn't hold up a short one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qgate_cell::CellId;
use qgate_chain::Summary;

use super::Context;
use super::fetcher::Fetcher;
use super::wire::Fault;
use crate::error::Error;
use crate::ledger::{Concern, Ledger};
use crate::log::Notice;

/// The cells to fetch from each peer. The first is being worked on.
pub(super) type Queues = Mutex<HashMap<String, VecDeque<Job>>>;

#[derive(Clone, Copy)]
pub(super) struct Job {
    pub(super) cell: CellId,
    /// The other peer's copy was of no use.
    pub(super) is_second_try: bool,
}

/// What came of one turn.
enum Step {
    More,
    Done(Arc<Ledger>, Summary),
    /// The peer can't help, but these might.
    Useless(Vec<String>),
}

pub(super) fn request(context: &Arc<Context>, peer: &str, job: Job) {
    let mut queues = context.fetches.lock();
    let rivals = queues.iter().filter(|(other, _)| !job.is_second_try || *other == peer);
    if rivals.flat_map(|(_, queue)| queue).any(|queued| queued.cell == job.cell) {
        return;
    }
    let queue = queues.entry(peer.to_owned()).or_default();
    queue.push_back(job);
    if queue.len() == 1 {
        let peer = peer.to_owned();
        context.spawn("fetch", move |context| work(context, &peer, job));
    }
}

fn work(context: &Arc<Context>, peer: &str, mut job: Job) -> Result<(), Error> {
    let mut fetcher = Fetcher::new(context, peer);
    while context.rest(Duration::ZERO) {
        let step = match take_turn(context, &mut fetcher, peer, job.cell) {
            Ok(step) => step,
            Err(Fault::Local(error)) => return Err(error),
            Err(fault) => {
                tracing::warn!(peer, "can't catch up from the peer: {fault}");
                // The engine asks again for each cell, perhaps naming another peer.
                context.fetches.lock().remove(peer);
                break;
            }
        };
        let next = {
            let mut queues = context.fetches.lock();
            let queue = queues.entry(peer.to_owned()).or_default();
            queue.pop_front();
            queue.extend(matches!(step, Step::More).then_some(job));
            queue.front().copied()
        };
        // Only now, or a request made in answer to this would pass for a repeat.
        match step {
            Step::Done(ledger, summary) => {
                let last_sealed = ledger.last_sealed(summary.len());
                ledger.post(Notice::Installed { cell: job.cell, summary, last_sealed })
            }
            Step::Useless(others) if !job.is_second_try => {
                let again = Job { is_second_try: true, ..job };
                others.iter().for_each(|other| request(context, other, again));
            }
            Step::More | Step::Useless(_) => {}
        }
        let Some(next) = next else { break };
        job = next;
    }
    Ok(())
}

fn take_turn(
    context: &Context,
    fetcher: &mut Fetcher<'_>,
    peer: &str,
    cell: CellId,
) -> Result<Step, Fault> {
    let Some(ledger) = context.ledger_with(peer, cell) else { return Ok(Step::Useless(vec![])) };
    let mut peers = context.network.peers(&ledger.name);
    let concern = |peer: &str| Concern::Unvouched(peer.to_owned());
    match fetcher.fetch(&ledger) {
        Ok(Some(summary)) => {
            peers.iter().for_each(|peer| _ = ledger.set_trouble(concern(peer), None));
            return Ok(Step::Done(ledger, summary));
        }
        Ok(None) => return Ok(Step::More),
        Err(fault @ Fault::BadCopy(_)) => {
            tracing::warn!(cell = ledger.name, peer, "can't catch up from the peer: {fault}");
        }
        Err(Fault::Unproven(why)) => {
            let trouble = format!("won't copy {peer}'s history: {why}; run `qgate verify` on it");
            ledger.set_trouble(concern(peer), Some(trouble));
        }
        Err(fault) => return Err(fault),
    }
    peers.retain(|other| other != peer);
    Ok(Step::Useless(peers))
}
