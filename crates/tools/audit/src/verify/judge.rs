//! Decides, from what each copy showed, which of them are intact.

use std::collections::BTreeMap;

use qgate_history::{FileName, Flaw, SignedHead, VOUCHED_FORMAT};

use super::finding::{Finding, Problem, Verdict};
use super::stretch::Stretch;
use super::{Cell, Copy, kept_heads, summaries};
use crate::error::Error;
use crate::proof::Failure;
use crate::signers::{SIGNERS_MIN, Signers, are_recent, claimed_heads, reach};

pub(super) fn verdicts(cell: &Cell<'_>, wholes: &[Stretch]) -> Result<Vec<Verdict>, Error> {
    let judge = Judge { cell, wholes };
    (0..wholes.len()).map(|number| judge.verdict(number)).collect()
}

/// Copies go by their number in both lists.
struct Judge<'a> {
    cell: &'a Cell<'a>,
    wholes: &'a [Stretch],
}

impl Judge<'_> {
    fn verdict(&self, number: usize) -> Result<Verdict, Error> {
        let (copy, whole) = (&self.cell.copies[number], &self.wholes[number]);
        let (records, signed_len) = (copy.chain.range(), self.signed_len(number));
        let rewritten = whole.contradiction.as_ref().map(|SignedHead { node, len, .. }| {
            let sound = reach(whole.signed.values().copied()).max(records.start).min(len - 1);
            Problem::Rewritten { node: node.clone(), len: *len }.within(sound..*len)
        });
        let stored = copy.chain.damage().cloned().map(Finding::from);
        let cuts =
            [self.cut(copy, copy.reached, states_its_end(copy)), self.cut_behind_witness(copy)];
        let (start, false_start) = match copy.chain.start(&self.cell.signers) {
            Ok(Some(Ok(start))) => (Some(start), None),
            Ok(Some(Err(Failure::Changed(why)))) => (None, Some(Problem::FalseStart(why))),
            Ok(Some(Err(Failure::UnknownKey(node)))) => (None, Some(Problem::UnknownKey(node))),
            Ok(Some(Err(Failure::Retired))) => (None, Some(Problem::RetiredStart)),
            // The check of the records has found that damage.
            Ok(None) | Err(Error::Damaged { .. }) => (None, None),
            Err(error) => return Err(error),
        };
        let false_start = false_start.map(|it| it.at(records.start));
        let found = [self.fork(number), whole.finding.clone(), rewritten, stored, false_start];
        let (mut contradiction, mut lack) = (None, None);
        for found in found.into_iter().chain(cuts).flatten() {
            let first = if found.is_lack() { &mut lack } else { &mut contradiction };
            found.keep_in(first);
        }
        let mut finding = contradiction.or(lack);
        // Otherwise the heads may lie beyond what could be read.
        if finding.is_none() {
            finding = self.unsigned(copy, signed_len.max(records.start))?;
        }
        if let Some(problem) = &whole.unknown_key
            && finding.as_ref().is_none_or(|it| it.problem == Problem::Unsigned)
        {
            let first = signed_len.min(records.end.saturating_sub(1)).max(records.start);
            finding = Some(problem.clone().at(first));
        }
        if finding.is_none() {
            finding =
                self.unvouched(copy, whole.signed.values().copied().fold(signed_len, u64::max));
        }
        if finding.is_none() {
            let trusted = copy.chain.clone().trusting(Some(self.cell.signers.clone()));
            let lacking = trusted.lacking_first_values()?;
            finding =
                lacking.map(|first| Problem::NoFirstValues(FileName::Values(first)).at(first));
        }
        if finding.is_none()
            && (copy.source.is_archive() || copy.chain.snapshot().archived_len() > 0)
        {
            finding = summaries::first_false(&copy.chain)?.map(|it| Problem::FalseSummary.at(it));
        }
        let mut heads_gap = None;
        if finding.as_ref().is_none_or(Finding::is_lack) && copy.source.export().is_none() {
            finding = kept_heads::damage(&copy.chain)?.map(Finding::from).or(finding);
            if finding.is_none() {
                heads_gap = kept_heads::gap(&copy.chain, signed_len)?;
            }
        }
        let signed = if finding.is_none() { records.start..signed_len } else { 0..0 };
        Ok(Verdict {
            cell: copy.chain.cell().to_owned(),
            place: copy.chain.place().to_owned(),
            records,
            writes: whole.writes,
            signed_len,
            signed_period: copy.chain.period(signed)?,
            start,
            losses: whole.losses.clone(),
            breaks: whole.breaks.clone(),
            revisions: whole.revisions.clone(),
            heads_gap,
            has_any_signers: self.cell.signers.is_open,
            is_unsealed: copy.source.export().is_some_and(|export| export.seal.is_none()),
            is_folder: copy.source.is_node_folder(),
            is_seconded: false,
            has_extras: copy.source.export().is_some_and(|export| export.has_extras),
            finding,
        })
    }

    /// How far two nodes vouch for a copy, counting what they signed in copies that agree with it.
    fn signed_len(&self, number: usize) -> u64 {
        let mut longest = BTreeMap::<&str, u64>::new();
        for (other, whole) in self.wholes.iter().enumerate() {
            let shared = self.shared_len(number, other);
            for (node, &len) in &whole.signed {
                let longest = longest.entry(node).or_default();
                *longest = len.min(shared).max(*longest);
            }
        }
        reach(longest.into_values())
    }

    /// How many records two copies are known to have in common.
    fn shared_len(&self, a: usize, b: usize) -> u64 {
        let sound = |number: usize| {
            let (range, whole) = (self.cell.copies[number].chain.range(), &self.wholes[number]);
            range.start..whole.finding.as_ref().map_or(range.end, |finding| finding.records.start)
        };
        let fork = self.wholes[a].forks.get(&b).copied().unwrap_or(u64::MAX);
        let (a, b) = (sound(a), sound(b));
        let end = a.end.min(b.end).min(fork);
        if a.start.max(b.start) < end { end } else { 0 }
    }

    /// Where two copies differ, signatures clear one of them, or else a majority does.
    fn fork(&self, number: usize) -> Option<Finding> {
        let support = |number: usize, index: u64| {
            let agreeing = (0..self.wholes.len()).filter(|&c| self.shared_len(number, c) > index);
            (self.signed_len(number) > index, agreeing.count())
        };
        let forks = self.wholes[number].forks.iter();
        let lost =
            forks.filter(|&(&other, &index)| support(number, index) <= support(other, index));
        let (&other, &index) = lost.min_by_key(|&(_, index)| index)?;
        Some(Problem::Differs(self.cell.copies[other].chain.place().to_owned()).at(index))
    }

    /// If no copy reaches what a witness saw one of their owners sign, those records are gone. No
    /// signature covers an owner's name, so a folder that claims to be no node of the cell answers
    /// for every node.
    fn cut_behind_witness(&self, copy: &Copy<'_>) -> Option<Finding> {
        copy.source.owner()?;
        let owners = self.cell.copies.iter().filter_map(|copy| copy.source.owner());
        let is_stranger = |node| !self.cell.signers.keys.contains_key(node);
        let lost = |head: &&SignedHead| {
            owners.clone().any(|owner| owner.node == head.node || is_stranger(&owner.node))
        };
        self.cut(copy, self.cell.unreached().filter(lost), !lacks_its_end(copy))
    }

    /// A copy may lag, but not behind `heads`. It contradicts them if it `states_its_end`.
    fn cut<'a>(
        &self,
        copy: &Copy<'_>,
        heads: impl IntoIterator<Item = &'a SignedHead>,
        states_its_end: bool,
    ) -> Option<Finding> {
        let len = copy.chain.range().end;
        let head = heads
            .into_iter()
            .filter(|head| head.len > len)
            .find(|head| self.cell.signers.signed(head))?;
        let problem = match (head.node.clone(), head.len) {
            (node, len) if states_its_end => Problem::Cut { node, len },
            (node, len) => Problem::Short { node, len },
        };
        Some(problem.at(len))
    }

    /// A finding if false heads would make a reader take records from `first` on for signed.
    fn false_claim(&self, copy: &Copy<'_>, first: u64) -> Result<Option<Finding>, Error> {
        let mut heads = claimed_heads(&copy.chain)?;
        heads.retain(|head| head.len > first);
        let false_one = heads.iter().find(|head| !self.cell.signers.signed(head));
        let problem = |head: &SignedHead| match self.cell.signers.is_genuine(head) {
            true => Problem::Departed(head.node.clone()),
            false => self.cell.misfit(copy, head),
        };
        Ok(false_one.filter(|_| heads.len() >= SIGNERS_MIN).map(|head| problem(head).at(first)))
    }

    /// A node signs all that it stores, long before its peers do. `signed_len` is what any head covers.
    fn unvouched(&self, copy: &Copy<'_>, signed_len: u64) -> Option<Finding> {
        let Copy { chain, source, .. } = copy;
        // An archive ends at a head, and no voucher speaks for anything beyond that.
        if source.is_archive() && signed_len < chain.range().end {
            return Some(Problem::OpenEnd.at(signed_len.max(chain.range().start)));
        }
        let (log, signers) = (source.log()?, &self.cell.signers);
        let claimed = chain.snapshot().voucher().filter(|it| signers.keys.contains_key(&it.node));
        let voucher = claimed.filter(|voucher| signers.is_genuine(voucher));
        let (first, len) = (voucher.map_or(0, |it| it.len).max(signed_len), chain.range().end);
        let ends_in_log = len > chain.snapshot().range().end;
        let is_vouched = first >= len
            || chain.version() < VOUCHED_FORMAT
            || ends_in_log && signers.signed_log(&log.owner.node, &log.signatures);
        let problem = match (claimed, voucher) {
            (Some(head), None) => self.cell.misfit(copy, head),
            _ => Problem::Unvouched,
        };
        (!is_vouched).then(|| problem.at(first.max(chain.range().start)))
    }

    /// A finding, unless the records from `first` on are few enough to be just the newest.
    fn unsigned(&self, copy: &Copy<'_>, first: u64) -> Result<Option<Finding>, Error> {
        let with_former = || Signers { former: BTreeMap::new(), ..self.cell.signers.clone() };
        Ok(match copy.source.export() {
            Some(export) if !export.is_well_formed => {
                Some(Problem::OddManifest.at(copy.chain.range().start))
            }
            // Its last records only lead from one head to the other, and are never shown.
            Some(export) if export.is_signed_by(&self.cell.signers) => None,
            Some(export) if export.is_signed_by(&with_former()) => {
                Some(Problem::SignedAfterLeaving.at(first))
            }
            // No archiver copies records before two nodes have signed some.
            None if copy.source.is_archive() && first == copy.chain.range().start => {
                Some(Problem::Unsigned.at(first))
            }
            None if are_recent(&copy.chain, first..u64::MAX)? => self.false_claim(copy, first)?,
            _ => Some(Problem::Unsigned.at(first)),
        })
    }
}

/// Only a stopped node's folder says where its chain ends. A copy of a running one takes each file
/// at a moment of its own, and an export may not have been copied to its end.
fn states_its_end(copy: &Copy<'_>) -> bool {
    copy.source.log().is_some_and(|log| !log.is_open) && !lacks_its_end(copy)
}

fn lacks_its_end(Copy { chain, source, .. }: &Copy<'_>) -> bool {
    chain.damage().is_some_and(|damage| damage.flaw == Flaw::Missing)
        || source.log().is_some_and(|log| log.is_partial)
}
