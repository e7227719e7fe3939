//! Which of its nodes leads a cell when all is well, and which of a node's loops runs it.
//!
//! Both follow from the cell's name alone, so all nodes agree on them even while they disagree
//! about the rest of the plant file, and no cell moves when another is added. A hash would do that
//! too, but spreads a few dozen cells unevenly. Plants number their cells, so the number is used.

use qgate_cell::CellId;

/// The cells that one of a node's `count` event loops runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lane {
    pub(crate) index: u8,
    pub(crate) count: u8,
}

impl Lane {
    /// The lane of `cell`, on a node that has `count` loops.
    pub(crate) fn of(cell: &str, count: u8) -> Self {
        let (stem, number) = split(cell);
        // Each three cells in a row have three different leaders, and share a loop.
        Self { index: spread(stem, number / 3, count.into()) as u8, count }
    }
}

/// The cell's nodes in order of succession.
pub(crate) fn succession(cell: &str, mut nodes: [String; 3]) -> [String; 3] {
    let (stem, number) = split(cell);
    nodes.sort();
    nodes.rotate_left(spread(stem.rotate_left(32), number, 3));
    // A lost node's cells go to both of the others.
    if number / 3 % 2 == 1 {
        nodes.swap(1, 2);
    }
    nodes
}

/// A hash of the name without its last number, and that number.
fn split(cell: &str) -> (u64, u64) {
    let is_digit = |c: char| c.is_ascii_digit();
    let through_number = cell.trim_end_matches(|c| !is_digit(c));
    let before = through_number.trim_end_matches(is_digit);
    match through_number[before.len()..].parse() {
        Ok(number) => (CellId::of(&[before, &cell[through_number.len()..]].concat()).0, number),
        Err(_) => (CellId::of(cell).0, 0),
    }
}

/// Picks one of `ways` by the sum of the number's digits in that base. Unlike a remainder, that
/// also spreads every third cell over three ways, as when cells are dealt out to trios in turn.
fn spread(stem: u64, number: u64, ways: usize) -> usize {
    let base = ways as u64;
    if base == 1 {
        return 0;
    }
    let shifted = std::iter::successors(Some(number), |rest| (*rest >= base).then(|| rest / base));
    let digit_sum: u64 = shifted.map(|rest| rest % base).sum();
    ((stem % base + digit_sum) % base) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn unevenness<T: Ord>(choices: impl Iterator<Item = T>, ways: usize) -> usize {
        let mut counts = BTreeMap::new();
        choices.for_each(|choice| *counts.entry(choice).or_insert(0) += 1);
        assert_eq!(counts.len(), ways);
        counts.values().max().unwrap() - counts.values().min().unwrap()
    }

    fn order(cell: &str) -> [String; 3] {
        succession(cell, ["a", "b", "c"].map(String::from))
    }

    fn hall(step: usize) -> impl Iterator<Item = String> {
        (1..).step_by(step).take(42).map(|number| format!("h1-c{number:02}"))
    }

    #[test]
    fn numbered_cells_spread_evenly_over_the_leaders() {
        assert!(unevenness(hall(1).map(|cell| order(&cell)[0].clone()), 3) <= 2);
    }

    #[test]
    fn each_loop_of_each_node_leads_its_share() {
        for loops in 2..=4 {
            let leaders =
                hall(1).map(|cell| (Lane::of(&cell, loops).index, order(&cell)[0].clone()));
            assert!(unevenness(leaders, 3 * usize::from(loops)) <= 2);
        }
    }

    #[test]
    fn every_third_cell_still_spreads_over_the_leaders() {
        assert!(unevenness(hall(3).map(|cell| order(&cell)[0].clone()), 3) <= 2);
    }

    #[test]
    fn a_lost_leaders_cells_go_to_both_other_nodes() {
        assert!(unevenness(hall(1).map(|cell| order(&cell)), 6) <= 4);
    }

    #[test]
    fn the_order_in_the_plant_file_does_not_matter() {
        for cell in ["oven", "7", "line 3 east", "c99999999999999999999999"] {
            assert_eq!(succession(cell, ["c", "a", "b"].map(String::from)), order(cell));
        }
    }
}
