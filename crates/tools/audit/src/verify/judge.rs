//! Decides, from what each copy showed, which of them are intact.

use std::collections::BTreeMap;

use qgate_history::SignedHead;

use super::finding::{Finding, Problem, Verdict};
use super::stretch::Stretch;
use super::{Cell, Copy, kept_heads};
use crate::error::Error;
use crate::signers::{SIGNERS_MIN, are_recent, claimed_heads, reach};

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
        let mut finding = None;
        let candidates =
            [self.fork(number), whole.finding.clone(), rewritten, stored, self.cut(copy)];
        candidates.into_iter().flatten().for_each(|candidate| candidate.keep_in(&mut finding));
        if finding.is_none() {
            finding = self.unsigned(copy, signed_len.max(records.start))?;
        }
        let mut heads_gap = None;
        if finding.is_none() && copy.source.export().is_none() {
            finding = kept_heads::damage(&copy.chain)?.map(Finding::from);
            heads_gap = kept_heads::gap(&copy.chain, signed_len)?;
        }
        let signed = if finding.is_none() { records.start..signed_len } else { 0..0 };
        Ok(Verdict {
            cell: copy.chain.cell().to_owned(),
            place: copy.chain.place().to_owned(),
            records,
            writes: whole.writes,
            signed_len,
            signed_period: copy.chain.period(signed)?,
            losses: whole.losses.clone(),
            heads_gap,
            has_any_signers: self.cell.signers.is_open,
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

    /// A copy may lag, but not behind the heads in its own folder. And if no copy reaches what a
    /// witness saw one of their owners sign, those records are gone. No signature covers an owner's
    /// name, so a folder that claims to be no node of the cell answers for every node.
    fn cut(&self, copy: &Copy<'_>) -> Option<Finding> {
        let owners = self.cell.copies.iter().filter_map(|copy| copy.source.owner());
        let is_stranger = |node| !self.cell.signers.keys.contains_key(node);
        let lost = |head: &&SignedHead| {
            owners.clone().any(|owner| owner.node == head.node || is_stranger(&owner.node))
        };
        let witnessed = self.cell.unreached().filter(lost);
        let heads = copy.reached.iter().chain(witnessed.filter(|_| copy.source.owner().is_some()));
        let len = copy.chain.range().end;
        let head =
            heads.filter(|head| head.len > len).find(|head| self.cell.signers.signed(head))?;
        Some(Problem::Cut { node: head.node.clone(), len: head.len }.at(len))
    }

    /// A finding if false heads would make a reader take records from `first` on for signed.
    fn false_claim(&self, copy: &Copy<'_>, first: u64) -> Result<Option<Finding>, Error> {
        let mut heads = claimed_heads(&copy.chain)?;
        heads.retain(|head| head.len > first);
        let false_one = heads.iter().find(|head| !self.cell.signers.is_genuine(head));
        let deciding = false_one.filter(|_| heads.len() >= SIGNERS_MIN);
        Ok(deciding.map(|head| Problem::Forged(head.node.clone()).at(first)))
    }

    /// A finding, unless the records from `first` on are few enough to be just the newest.
    fn unsigned(&self, copy: &Copy<'_>, first: u64) -> Result<Option<Finding>, Error> {
        Ok(match copy.source.export() {
            // Its last records only lead from one head to the other, and are never shown.
            Some(export) if export.is_signed_by(&self.cell.signers) => None,
            None if are_recent(&copy.chain, first..u64::MAX)? => self.false_claim(copy, first)?,
            _ => Some(Problem::Unsigned.at(first)),
        })
    }
}
