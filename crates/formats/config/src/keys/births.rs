//! Which cells may begin a chain, and whose account of a cell counts when two rosters differ.
//!
//! A cell is new only if a roster says so, and stays new until any of its nodes has seen it run.
//! Where `qgate init` can't rule out an earlier chain, it leaves a *doubt*: the nodes that would
//! know of one. The cell begins once one of them has answered.

use std::collections::BTreeSet;

use super::Roster;
use crate::Plant;

/// For each doubt that is left, the nodes that can settle it.
pub(super) type Doubts = BTreeSet<BTreeSet<String>>;

impl Roster {
    /// Whether a cell is known to have a chain.
    pub fn has_run(&self, cell: &str) -> bool {
        self.started.contains(cell) || self.placement(cell).is_some_and(|it| it.since > 0)
    }

    /// Notes that a cell has a chain.
    pub fn note_run(&mut self, cell: &str) {
        self.started.insert(cell.to_owned());
        self.new.remove(cell);
    }

    /// Notes that a cell has begun on an operator's word that all before is lost. If it was in
    /// doubt, that counts as a forgetting, so that the nodes it awaited give up any chain of theirs.
    pub fn note_run_after_loss(&mut self, cell: &str) {
        if !self.awaited(cell).is_empty() {
            // The cell's three nodes must each arrive at the same time, so no clock is read.
            *self.forgotten.entry(cell.to_owned()).or_default() += 1;
        }
        self.note_run(cell);
    }

    /// Whether a cell is known to have had no chain, as far as this roster goes.
    pub fn is_new(&self, cell: &str) -> bool {
        self.doubts(cell).is_some_and(Doubts::is_empty)
    }

    /// The nodes that could show whether a cell is new.
    pub fn awaited(&self, cell: &str) -> BTreeSet<&str> {
        self.doubts(cell).into_iter().flatten().flatten().map(String::as_str).collect()
    }

    /// Has a cell that is about to be admitted wait until one of `nodes` has been [heard](Self::hear).
    pub fn doubt(&mut self, cell: &str, nodes: BTreeSet<String>) {
        if !nodes.is_empty() && !self.has_run(cell) {
            self.new.entry(cell.to_owned()).or_default().insert(nodes);
        }
    }

    /// Takes in what `node`'s roster says of the cells that await it, and of those that it has begun
    /// again since they were forgotten.
    pub fn hear(&mut self, node: &str, theirs: &Self) {
        let is_reborn = |cell: &&String| {
            theirs.has_run(cell) && theirs.forgotten_at(cell) > self.forgotten_at(cell)
        };
        for cell in Vec::from_iter(self.cells.keys().filter(is_reborn).cloned()) {
            self.merge_cell(theirs, &cell);
        }
        let cells = self.new.keys().filter(|cell| self.awaited(cell).contains(node));
        for cell in Vec::from_iter(cells.cloned()) {
            self.merge_cell(theirs, &cell);
            // A node that hasn't heard that the cell was forgotten may yet begin it.
            let agrees = theirs.placement(&cell).is_none()
                || theirs.forgotten_at(&cell) == self.forgotten_at(&cell);
            if let Some(doubts) = self.new.get_mut(&cell).filter(|_| agrees) {
                doubts.retain(|nodes| !nodes.contains(node));
            }
        }
    }

    /// Taking nodes out of the file is the operator's word that they hold nothing to wait for.
    pub(super) fn drop_doubts_of_unlisted_nodes(&mut self, plant: &Plant) {
        for doubts in self.new.values_mut() {
            doubts.retain(|nodes| nodes.iter().any(|node| plant.node(node).is_some()));
        }
    }

    fn doubts(&self, cell: &str) -> Option<&Doubts> {
        self.new.get(cell).filter(|_| !self.has_run(cell))
    }

    /// Adds what `other` knows better of one cell. This roster wins where they tie.
    pub(super) fn merge_cell(&mut self, other: &Self, cell: &str) {
        let is_outranked = if self.forgotten_at(cell) == other.forgotten_at(cell) {
            other.placement(cell).is_some() && self.is_less_sure_than(other, cell)
        } else {
            // A cell is forgotten on the word that it has never run, which its nodes know better.
            let rank = |it: &Self| (it.has_run(cell), it.forgotten_at(cell));
            rank(self) < rank(other)
        };
        let moved = [&*self, other].map(|it| it.placement(cell).filter(|it| it.since > 0).cloned());
        if is_outranked {
            self.copy_cell(other, cell);
        }
        if let Some(placement) = other.placement(cell)
            && self.forgotten_at(cell) == other.forgotten_at(cell)
        {
            self.note_placement(cell, placement.clone());
            self.started.extend(other.started.get(cell).cloned());
        }
        // Only a chain's own records move it, whatever has been forgotten.
        moved.into_iter().flatten().for_each(|placement| self.note_placement(cell, placement));
    }

    fn is_less_sure_than(&self, other: &Self, cell: &str) -> bool {
        match (self.doubts(cell), other.doubts(cell)) {
            (Some(own), Some(theirs)) => theirs.len() < own.len() && theirs.is_subset(own),
            (Some(_), None) => true,
            (None, _) => self.placement(cell).is_none(),
        }
    }

    fn copy_cell(&mut self, other: &Self, cell: &str) {
        let name = || cell.to_owned();
        let had_run = self.started.contains(cell);
        if self.forgotten_at(cell) < other.forgotten_at(cell) {
            self.release_devices(cell);
        }
        self.forgotten.remove(cell);
        self.cells.remove(cell);
        self.new.remove(cell);
        self.forgotten.extend(other.forgotten_at(cell).map(|time| (name(), time)));
        self.cells.extend(other.placement(cell).map(|it| (name(), it.clone())));
        self.new.extend(other.doubts(cell).map(|it| (name(), it.clone())));
        if had_run || other.started.contains(cell) {
            self.note_run(cell);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Placement;

    const CELL: &str = "paint";

    fn names(nodes: &str) -> impl Iterator<Item = String> {
        nodes.chars().map(String::from)
    }

    /// A roster of 0.3.0, which says nothing of a cell's past.
    fn released(nodes: &str) -> Roster {
        let nodes = Vec::from_iter(names(nodes)).try_into().unwrap();
        let mut roster = Roster::default();
        roster.note_placement(CELL, Placement::new(nodes, 0));
        roster
    }

    fn new(nodes: &str, doubters: &str) -> Roster {
        let mut roster = released(nodes);
        roster.new.insert(CELL.into(), Doubts::new());
        roster.doubt(CELL, names(doubters).collect());
        roster
    }

    fn run(nodes: &str) -> Roster {
        let mut roster = released(nodes);
        roster.note_run(CELL);
        roster
    }

    fn after_forgetting(mut roster: Roster) -> Roster {
        roster.forgotten.insert(CELL.into(), 1);
        roster
    }

    #[test]
    fn the_better_evidence_wins_whichever_roster_has_it() {
        let rising = [
            new("def", "xyz"),
            new("ghi", ""),
            released("abc"),
            after_forgetting(new("jkl", "abc")),
            after_forgetting(new("jkl", "")),
            run("abc"),
            after_forgetting(run("jkl")),
        ];
        for (place, better) in rising.iter().enumerate() {
            for worse in &rising[..place] {
                for (mut own, other) in [(worse.clone(), better), (better.clone(), worse)] {
                    own.merge_cell(other, CELL);
                    assert_eq!(own, *better, "against {worse:?}");
                }
            }
        }
    }

    #[test]
    fn only_a_chain_that_an_accepted_loss_began_in_doubt_displaces_another() {
        let after_loss = |mut roster: Roster| {
            roster.note_run_after_loss(CELL);
            roster
        };
        assert_eq!(after_loss(new("def", "")), run("def"));
        assert_eq!(after_loss(run("def")), run("def"));
        let (mut own, theirs) = (run("abc"), after_loss(new("def", "abc")));
        own.hear("d", &theirs);
        assert_eq!(own, theirs);
    }

    #[test]
    fn a_node_keeps_a_cell_that_may_have_run_on_it() {
        for mut own in [released("abc"), run("abc")] {
            own.merge_cell(&run("def"), CELL);
            assert_eq!(own, run("abc"));
        }
    }

    #[test]
    fn only_an_awaited_node_that_will_not_begin_the_cell_settles_a_doubt() {
        let doubted = after_forgetting(new("def", "abc"));
        let is_new_after = |node, theirs: &Roster| {
            let mut own = doubted.clone();
            own.hear(node, theirs);
            own.is_new(CELL)
        };
        assert!(is_new_after("a", &Roster::default()) && is_new_after("a", &doubted));
        assert!(!is_new_after("x", &Roster::default()));
        assert!(!is_new_after("a", &new("abc", "")) && !is_new_after("a", &run("abc")));
    }
}
