//! Checks one segment's worth of all copies of a chain, on as many cores as are free.

use std::collections::BTreeMap;
use std::sync::Arc;

use qgate_chain::{Category, Hash, Record, Topic, WallTime};
use qgate_config::revision::RevisionId;
use qgate_history::{BLOCK_RECORDS, Block, Flaw, Linked, Records, SEGMENT_RECORDS, SignedHead};
use rayon::prelude::*;

use super::finding::{AcceptedLoss, Finding, Problem};
use super::{Cell, Copy, Progress};
use crate::chain::Chain;
use crate::error::Error;

/// What consecutive records of one copy showed. Stretches are joined into a whole chain.
#[derive(Default)]
pub(super) struct Stretch {
    /// The index of the first record, what it links to, and the hash of the last.
    ends: Option<(u64, Hash, Hash)>,
    pub(super) writes: u64,
    pub(super) losses: Vec<AcceptedLoss>,
    pub(super) breaks: Vec<(u64, WallTime)>,
    pub(super) revisions: Vec<(u64, RevisionId)>,
    /// The first record that is wrong in itself or in its link.
    pub(super) finding: Option<Finding>,
    /// A head whose key is unknown says nothing against the records, so the check goes on.
    pub(super) unknown_key: Option<Problem>,
    /// For other copies, by number: the first record at which this one differs.
    pub(super) forks: BTreeMap<usize, u64>,
    /// Each node's longest head that these records agree with, up to any `contradiction`.
    pub(super) signed: BTreeMap<String, u64>,
    /// The shortest true head that they disagree with.
    pub(super) contradiction: Option<SignedHead>,
}

impl Stretch {
    /// Adds the stretch that follows.
    pub(super) fn join(&mut self, next: Self) {
        for (other, index) in next.forks {
            self.forks.entry(other).or_insert(index);
        }
        if self.finding.is_some() {
            return;
        }
        match (&mut self.ends, next.ends) {
            (Some((.., head)), Some((first, prev, _))) if *head != prev => {
                self.finding = Some(Flaw::Unlinked.at(first).into());
                return;
            }
            (Some((.., head)), Some((.., last))) => *head = last,
            (ends, next) => *ends = ends.or(next),
        }
        self.writes += next.writes;
        self.losses.extend(next.losses);
        self.breaks.extend(next.breaks);
        self.revisions.extend(next.revisions);
        self.finding = next.finding;
        self.unknown_key = self.unknown_key.take().or(next.unknown_key);
        if self.contradiction.is_none() {
            self.signed.extend(next.signed);
            self.contradiction = next.contradiction;
        }
    }
}

/// Checks the records from `first` to the next segment, and returns a stretch for each copy.
pub(super) fn check(
    cell: &Cell<'_>,
    first: u64,
    progress: &Progress,
) -> Result<Vec<Stretch>, Error> {
    let end = first + SEGMENT_RECORDS;
    let witnessed = cell.witnessed.iter().filter(|head| head.segment() == first);
    let (mut claims, mut unreadable) = (Vec::new(), Vec::new());
    for (number, copy) in cell.copies.iter().enumerate() {
        let mut heads = match copy.chain.heads(first) {
            Err(Error::Damaged { damage, .. }) => {
                unreadable.push((number, Finding::from(damage)));
                Vec::new()
            }
            other => other?,
        };
        heads.extend(witnessed.clone().cloned());
        heads.retain(|head| cell.signers.may_sign(head));
        heads.sort_by_key(|head| head.len);
        claims.push(heads);
    }
    let blocks = (first..end.min(cell.len())).step_by(BLOCK_RECORDS as usize).collect::<Vec<_>>();
    let checked = blocks.par_iter().map(|&block| check_block(cell, block, &claims, progress));
    let checked = checked.collect::<Result<Vec<_>, _>>()?;

    let mut whole: Vec<Checked<'_>> = cell.copies.iter().map(|_| Checked::default()).collect();
    for (copy, part) in checked.into_iter().flat_map(|parts| parts.into_iter().enumerate()) {
        whole[copy].stretch.join(part.stretch);
        if whole[copy].stretch.finding.is_none() {
            whole[copy].heads.extend(part.heads);
        }
    }
    for (copy, finding) in unreadable {
        finding.keep_in(&mut whole[copy].stretch.finding);
    }
    Ok(whole.into_iter().zip(&cell.copies).map(|(it, copy)| it.weigh_heads(cell, copy)).collect())
}

/// A stretch whose heads have been compared with its records, but whose signatures are unchecked.
#[derive(Default)]
struct Checked<'a> {
    stretch: Stretch,
    /// The heads that end here, shortest first, and whether the records agree with each.
    heads: Vec<(&'a SignedHead, bool)>,
}

impl Checked<'_> {
    /// A signature takes as long to check as hundreds of records, so only those that decide
    /// something are: the first that disagrees, and each node's last before it.
    fn weigh_heads(self, cell: &Cell<'_>, copy: &Copy<'_>) -> Stretch {
        let Self { mut stretch, heads } = self;
        let disagreeing = heads.iter().find(|(_, agrees)| !agrees).map(|&(head, _)| head);
        let mut deciding = BTreeMap::new();
        for &(head, _) in heads.iter().take_while(|(_, agrees)| *agrees) {
            deciding.insert(&head.node, head);
        }
        for head in deciding.into_values().chain(disagreeing) {
            if !cell.signers.signed(head) {
                let problem = match Some(head) == disagreeing {
                    true => Problem::Forged(head.node.clone()),
                    false => cell.misfit(copy, head),
                };
                match problem {
                    Problem::UnknownKey(_) => stretch.unknown_key = Some(problem),
                    _ => problem.at(head.len.saturating_sub(1)).keep_in(&mut stretch.finding),
                }
            } else if Some(head) == disagreeing {
                stretch.contradiction = Some(head.clone());
            } else {
                stretch.signed.insert(head.node.clone(), head.len);
            }
        }
        stretch
    }
}

fn check_block<'a>(
    cell: &Cell<'_>,
    block: u64,
    claims: &'a [Vec<SignedHead>],
    progress: &Progress,
) -> Result<Vec<Checked<'a>>, Error> {
    let (mut decoded, mut runs, mut checked) = (Vec::new(), Vec::new(), Vec::new());
    for (copy, claims) in cell.copies.iter().zip(claims) {
        let mut part = Checked::default();
        let run = match read(&copy.chain, block, &mut decoded) {
            Err(Error::Damaged { damage, .. }) => {
                part.stretch.finding = Some(damage.into());
                None
            }
            other => other?,
        };
        if let Some(run) = &run {
            let range = run.range();
            let from = claims.partition_point(|head| head.len <= range.start);
            let inside = claims[from..].iter().take_while(|head| head.len <= range.end);
            part.heads.extend(inside.map(|head| (head, run.head_at(head.len) == Some(head.hash))));
            part.stretch.ends = Some((range.start, run.prev(), run.head()));
            part.stretch.writes = run.writes();
            part.stretch.losses = losses(run);
            part.stretch.breaks = breaks(run);
            part.stretch.revisions = revisions(run);
            part.stretch.finding = check_beginning(&cell.signers.cell, run);
            progress.advance(range.end - range.start);
        }
        runs.push(run);
        checked.push(part);
    }
    for (part, run) in checked.iter_mut().zip(&runs) {
        let forks = runs.iter().map(|other| fork(run.as_ref()?, other.as_ref()?));
        part.stretch.forks = forks.enumerate().filter_map(|(n, at)| Some((n, at?))).collect();
    }
    Ok(checked)
}

/// The run in `block`, if the copy has one. A segment's first run is checked against its header.
fn read(
    chain: &Chain,
    block: u64,
    decoded: &mut Vec<(Block, Arc<Records>)>,
) -> Result<Option<Arc<Records>>, Error> {
    let Some(index) = chain.runs(block..block + BLOCK_RECORDS).next() else { return Ok(None) };
    let run = chain.shared_run(index, decoded)?;
    if block.is_multiple_of(SEGMENT_RECORDS) && block < chain.snapshot().blocks_end() {
        let start = chain.snapshot().summary_at(block).map_err(|error| chain.locate(error))?;
        if start.head() != run.prev() {
            return Err(chain.damaged(Flaw::Unlinked.at(block)));
        }
    }
    Ok(Some(run))
}

fn losses(run: &Records) -> Vec<AcceptedLoss> {
    let loss = |linked: Linked<'_>| match linked.record() {
        Record::Note { topic: Topic::LossAccepted, time, text, .. } => {
            Some(AcceptedLoss { index: linked.index, time, text: text.to_owned() })
        }
        _ => None,
    };
    events(run).filter_map(loss).collect()
}

fn breaks(run: &Records) -> Vec<(u64, WallTime)> {
    let end = |linked: Linked<'_>| match linked.record() {
        Record::Term { after_break: true, time, .. } => Some((linked.index, time)),
        _ => None,
    };
    events(run).filter_map(end).collect()
}

fn revisions(run: &Records) -> Vec<(u64, RevisionId)> {
    let named = |linked: Linked<'_>| match linked.record() {
        Record::Revision(it) => {
            Some((linked.index, RevisionId { number: it.number, hash: it.hash.0 }))
        }
        _ => None,
    };
    events(run).filter_map(named).collect()
}

fn events(run: &Records) -> impl Iterator<Item = Linked<'_>> {
    run.iter().filter(|linked| Category::of(linked.body) == Category::Event)
}

fn check_beginning(name: &str, run: &Records) -> Option<Finding> {
    let first = run.get(0)?;
    let named = matches!(first.record(), Record::Genesis { cell, .. } if cell == name);
    (!named || first.prev != Hash::ZERO).then(|| Problem::OtherCell.at(0))
}

/// The first record that two runs both hold and that has different hashes.
fn fork(a: &Records, b: &Records) -> Option<u64> {
    let (start, end) = (a.range().start.max(b.range().start), a.range().end.min(b.range().end));
    let differs = |index: &u64| a.head_at(index + 1) != b.head_at(index + 1);
    // Equal hashes mean equal pasts, so the last shared record settles the usual case.
    (start..end).next_back().filter(differs).and_then(|_| (start..end).find(differs))
}
