//! Shows in one look that a write meets no mark, as nearly all do in a plant without interlocks.

use serde::{Deserialize, Serialize};

use super::marks::Place;

const WORDS: usize = 32;
/// So many addresses share a bit, so that a write seldom needs two.
const BLOCK: u16 = 64;

/// A bit for each block of addresses that may have a mark. Several blocks share each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Filter([u64; WORDS]);

impl Filter {
    pub(super) fn of<'a>(places: impl Iterator<Item = &'a Place>) -> Self {
        let mut filter = Self::default();
        places.for_each(|it| filter.add(it));
        filter
    }

    pub(super) fn add(&mut self, place: &Place) {
        bits(place).for_each(|(word, bit)| self.0[word] |= bit);
    }

    #[inline]
    pub(super) fn may_have(&self, place: &Place) -> bool {
        bits(place).any(|(word, bit)| self.0[word] & bit != 0)
    }
}

#[inline]
fn bits(place: &Place) -> impl Iterator<Item = (usize, u64)> {
    // The names of a cell's controllers often differ only in their ends.
    let first = place.controller.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    let blocks = place.span.start / BLOCK..place.span.last / BLOCK + 1;
    blocks.map(move |it| first + u64::from(it)).map(|it| (it as usize / 64 % WORDS, 1 << (it % 64)))
}
