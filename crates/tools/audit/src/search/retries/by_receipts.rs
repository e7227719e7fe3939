//! Works out `retry_of` for writes in record format 5, by the rule of a [`Series`].
//!
//! A receipt counts wherever it lies in the chain, since it is often logged after the next write.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use qgate_chain::{DropReason, Outcome, Record, Statement, WallTime};
use qgate_history::{BLOCK_RECORDS, Records, block_of};
use qgate_repeats::{Command, RETRY_WINDOW, Series};

use crate::error::Error;
use crate::search::item::Entry;
use crate::search::outcomes::{Resolver, is_answered};

/// This bounds what one line costs to read. It's a minute of 2,000 writes a second.
pub(in crate::search) const RUNS_BEFORE_MAX: usize = 32;

/// The little that must be kept of a run for a minute of the chain.
pub(in crate::search) struct Attempts {
    writes: Vec<Attempt>,
    /// The places of those that the run itself doesn't show as answered.
    unanswered: Vec<usize>,
    /// The writes of earlier runs that it does, in order.
    answered_earlier: Vec<u64>,
    /// The writes of any run that it shows as dropped.
    dropped: HashMap<u64, DropReason>,
    /// Those that a leader held back, each with the write that it did so for.
    repeats: Vec<(u64, u64)>,
}

struct Attempt {
    index: u64,
    time: WallTime,
    command: Command,
}

/// Labels `entries`, which lie in the run that begins at `first`.
pub(super) fn label(
    resolver: &Resolver,
    first: u64,
    entries: Vec<&mut Entry>,
) -> Result<(), Error> {
    if entries.is_empty() {
        return Ok(());
    }
    let next = block_of(first) + BLOCK_RECORDS;
    let next = resolver.chain.runs(next..next + 1).next().map(|it| resolver.attempts(it));
    let (runs, next) = (with_earlier(resolver, first)?, next.transpose()?);
    // After an overload, a minute has far more unanswered commands than a page has lines.
    let wanted = entries.iter().filter_map(|entry| entry.write());
    let wanted = HashSet::from_iter(wanted.map(|write| Command::of(&write)));
    let (mut unanswered, mut series) = (HashSet::default(), HashMap::<Command, Series>::default());
    for (place, run) in runs.iter().enumerate() {
        for &Attempt { index, command, .. } in run.unanswered.iter().map(|&it| &run.writes[it]) {
            let mut later = runs[place + 1..].iter().chain(&next);
            if wanted.contains(&command)
                && !later.any(|it| it.answered_earlier.binary_search(&index).is_ok())
            {
                unanswered.insert(index);
                series.entry(command).or_default();
            }
        }
    }
    let mut labels = HashMap::default();
    // A healthy minute has no series.
    for (place, run) in runs.iter().enumerate().filter(|_| !unanswered.is_empty()) {
        for &Attempt { index, time, command } in &run.writes {
            let Some(series) = series.get_mut(&command) else { continue };
            labels.extend(series.retry_of(time).filter(|_| index >= first).map(|of| (index, of)));
            let dropped = runs[place..].iter().chain(&next).find_map(|it| it.dropped.get(&index));
            let was_answered = !unanswered.contains(&index);
            if was_answered || dropped != Some(&DropReason::Replayed) {
                series.push(index, time, was_answered, dropped.is_some());
            }
        }
    }
    labels.extend(runs.last().into_iter().chain(&next).flat_map(|it| it.repeats.iter().copied()));
    entries.into_iter().for_each(|entry| entry.retry_of = labels.get(&entry.index).copied());
    Ok(())
}

/// The run at `first`, after those that may hold first attempts of its writes and can be read.
fn with_earlier(resolver: &Resolver, first: u64) -> Result<Vec<Arc<Attempts>>, Error> {
    let mut runs = vec![resolver.attempts(first)?];
    let begins = runs[0].writes.iter().map(|it| it.time).min().unwrap_or_default();
    for earlier in resolver.chain.runs_before(first, RUNS_BEFORE_MAX as u64 * BLOCK_RECORDS) {
        let Ok(earlier) = resolver.attempts(earlier) else { break };
        // Its first write may be one that was refused, and logged long after its time.
        let age = earlier.writes.iter().map(|it| begins.since(it.time)).min();
        if age > Some(RETRY_WINDOW) {
            break;
        }
        runs.push(earlier);
    }
    runs.reverse();
    Ok(runs)
}

impl Attempts {
    pub(in crate::search) fn of(run: &Records) -> Self {
        let (mut writes, mut answered) = (Vec::with_capacity(run.writes() as usize), Vec::new());
        // A write of an older format gets no receipt, so its controller's answer must do.
        let mut receipts_from = u64::MAX;
        let (mut dropped, mut repeats) = (HashMap::default(), Vec::new());
        for linked in run.iter() {
            match linked.record() {
                Record::Write(write) => {
                    if write.session.is_some() && receipts_from == u64::MAX {
                        receipts_from = if writes.is_empty() { 0 } else { linked.index };
                    }
                    let (index, time, command) = (linked.index, write.time, Command::of(&write));
                    writes.push(Attempt { index, time, command });
                }
                Record::Outcomes(list) => {
                    answered.extend(list.receipts().filter(|it| it.1.satisfies()).map(|it| it.0));
                    for statement in list.statements() {
                        match statement {
                            Statement::Outcome(write, Outcome::Dropped(why)) => {
                                _ = dropped.insert(write, why)
                            }
                            Statement::Repeat { write, of } => repeats.push((write, of)),
                            _ => {}
                        }
                    }
                    if receipts_from > 0 {
                        let older = list.filter(|it| it.0 < receipts_from && is_answered(&it.1));
                        answered.extend(older.map(|it| it.0));
                    }
                }
                _ => {}
            }
        }
        answered.sort_unstable();
        let is_unanswered = |&place: &usize| answered.binary_search(&writes[place].index).is_err();
        let unanswered = (0..writes.len()).filter(is_unanswered).collect();
        let earlier = answered.partition_point(|&index| index < run.range().start);
        Self {
            writes,
            unanswered,
            answered_earlier: answered[..earlier].to_vec(),
            dropped,
            repeats,
        }
    }
}
