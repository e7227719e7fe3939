//! Works out `retry_of` for writes in record formats 2 to 4, which have no receipts.
//!
//! Two writes are *alike* if they have the same host, controller, unit, transaction id and PDU. A
//! write is a retry if the last one like it went unanswered: it was dropped, was ever in doubt, or
//! was forwarded without an answer. `retry_of` is the first of that unbroken series of unanswered
//! writes, looking back no more than [`TIME_MAX`] and [`RECORDS_MAX`] records.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use qgate_chain::{Record, WallTime};
use qgate_history::{BLOCK_RECORDS, Records, block_of};

use crate::chain::Chain;
use crate::error::Error;
use crate::search::item::Entry;
use crate::search::outcomes::Resolver;

const TIME_MAX: Duration = Duration::from_secs(10);
const RECORDS_MAX: u64 = 4 * BLOCK_RECORDS;

type Likeness<'a> = (IpAddr, &'a str, u8, u16, &'a [u8]);

/// Labels entries that lie in `run`.
pub(super) fn label(
    resolver: &Resolver,
    run: &Arc<Records>,
    mut unlabelled: Vec<&mut Entry>,
) -> Result<(), Error> {
    if unlabelled.is_empty() {
        return Ok(());
    }
    let runs = with_earlier(&resolver.chain, run);
    let mut unanswered = HashSet::default();
    let speakers = runs[0].range().start..block_of(run.range().start) + BLOCK_RECORDS + 1;
    for index in resolver.chain.runs(speakers) {
        unanswered.extend(resolver.statements(index)?.unanswered.iter().copied());
    }
    let record = |&index: &u64| runs.iter().find_map(|run| run.get(index)).map(|at| at.record());
    let mut earliest = HashMap::default();
    for &index in &unanswered {
        let Some(likeness) = record(&index).and_then(likeness) else { continue };
        earliest
            .entry(likeness)
            .and_modify(|first: &mut u64| *first = index.min(*first))
            .or_insert(index);
    }
    // This nearly always leaves none, and so spares a reading of every write.
    unlabelled.retain(|entry| {
        likeness(entry.record())
            .and_then(|it| earliest.get(&it).copied())
            .is_some_and(|first| first < entry.index)
    });
    if !unlabelled.is_empty() {
        let retries = first_attempts(&runs, &unanswered);
        unlabelled
            .into_iter()
            .for_each(|entry| entry.retry_of = retries.get(&entry.index).copied());
    }
    Ok(())
}

/// `run` after the runs that may hold first attempts of its writes, as far as those can be read.
fn with_earlier(chain: &Chain, run: &Arc<Records>) -> Vec<Arc<Records>> {
    let first_time = |run: &Records| run.iter().find_map(|linked| linked.record().time());
    let (mut runs, begins) = (vec![Arc::clone(run)], first_time(run));
    for earlier in chain.runs_before(run.range().start, RECORDS_MAX) {
        let Ok(earlier) = chain.run(earlier) else { break };
        let age = begins.zip(first_time(&earlier)).map(|(begins, time)| begins.since(time));
        runs.push(earlier);
        if age > Some(TIME_MAX) {
            break;
        }
    }
    runs.reverse();
    runs
}

/// For each retry in `runs`, by its index, that of the first attempt.
fn first_attempts(runs: &[Arc<Records>], unanswered: &HashSet<u64>) -> HashMap<u64, u64> {
    let mut retries = HashMap::default();
    let Some(&first) = unanswered.iter().min() else { return retries };
    let mut open = HashMap::<Likeness<'_>, VecDeque<(u64, WallTime)>>::default();
    for linked in runs.iter().flat_map(|run| run.iter()).filter(|linked| linked.index >= first) {
        let record = linked.record();
        let (Some(likeness), Some(time)) = (likeness(record), record.time()) else { continue };
        let mut series = open.remove(&likeness).unwrap_or_default();
        while series.front().is_some_and(|&(index, then)| {
            linked.index - index > RECORDS_MAX || time.since(then) > TIME_MAX
        }) {
            series.pop_front();
        }
        retries.extend(series.front().map(|&(first, _)| (linked.index, first)));
        if unanswered.contains(&linked.index) {
            series.push_back((linked.index, time));
            open.insert(likeness, series);
        }
    }
    retries
}

fn likeness(record: Record<'_>) -> Option<Likeness<'_>> {
    let Record::Write(write) = record else { return None };
    Some((
        write.station.ip().to_canonical(),
        write.controller,
        write.unit,
        write.transaction,
        write.pdu,
    ))
}
