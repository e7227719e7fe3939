//! When a node seals which cell.
//!
//! A cell's three nodes fill their logs alike, so left alone they would all seal at once and slow the
//! same writes. Each takes every third second of the wall clock instead, which leaves a quorum that
//! isn't sealing. Clocks that disagree only bring back that overlap.

use std::time::Duration;

const NODES: u64 = 3;
/// In this time every node has had its turn.
pub(crate) const CYCLE: Duration = Duration::from_secs(NODES);
/// The steps are spread over this much of a turn, so that the last one ends inside it.
const USED: Duration = Duration::from_millis(800);

/// A node's place among a cell's three.
pub(crate) type Place = u8;

/// What to do next about the cells that a round has yet to seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SealStep {
    /// The position of the cell to seal now, if it's the turn of any.
    pub(crate) cell: Option<usize>,
    /// From now until the next step.
    pub(crate) pause: Duration,
}

/// Picks a step at the Unix time `now`, given this node's place in each cell. A cell whose peers
/// aren't known has no turn to wait for.
pub(crate) fn next_step(now: Duration, places: &[Option<Place>]) -> SealStep {
    if let Some(cell) = places.iter().position(Option::is_none) {
        return SealStep { cell: Some(cell), pause: Duration::ZERO };
    }
    let turn = Some((now.as_secs() % NODES) as Place);
    let elapsed = Duration::from_nanos(now.subsec_nanos().into());
    match places.iter().position(|&place| place == turn).filter(|_| elapsed < USED) {
        Some(cell) => {
            let count = places.iter().filter(|&&place| place == turn).count();
            SealStep { cell: Some(cell), pause: (USED - elapsed) / count as u32 }
        }
        None => SealStep { cell: None, pause: Duration::from_secs(1) - elapsed },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each cell is sealed in a round that begins at `now`.
    fn times(mut now: Duration, places: impl Iterator<Item = Place>) -> Vec<Duration> {
        let (mut cells, mut places): (Vec<usize>, Vec<_>) = places.map(Some).enumerate().unzip();
        let mut times = vec![Duration::ZERO; cells.len()];
        while !cells.is_empty() {
            let SealStep { cell, pause } = next_step(now, &places);
            if let Some(position) = cell {
                places.remove(position);
                times[cells.remove(position)] = now;
            }
            now += pause;
        }
        times
    }

    #[test]
    fn a_cells_three_nodes_never_seal_it_in_the_same_second() {
        for start in (0..3000).step_by(70).map(Duration::from_millis) {
            let [a, b, c] =
                [0, 1, 2].map(|node| times(start, (0..42).map(|cell| (node + cell / 10) % 3)));
            for ((a, b), c) in a.iter().zip(&b).zip(&c) {
                let [x, y, z] = [a, b, c].map(Duration::as_secs);
                assert!(x != y && y != z && x != z);
                assert!(*a.max(b).max(c) < start + CYCLE);
            }
        }
    }

    #[test]
    fn a_halls_cells_are_spread_evenly_over_the_turn() {
        let times = times(Duration::ZERO, std::iter::repeat_n(1, 40));
        assert!(times.is_sorted_by(|a, b| *b - *a == Duration::from_millis(20)));
    }
}
