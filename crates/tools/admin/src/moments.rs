//! When in the last minute something happened, so that a loss can be matched with its cause.

use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};

/// A bit for each of a node's samples. The lowest is for the one under way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moments(pub u32);

impl Moments {
    pub(crate) const ALL: Self = Self(u32::MAX);

    /// From whether it happened in each sample, newest first.
    pub(crate) fn of(samples: impl IntoIterator<Item = bool>) -> Self {
        Self((0..u32::BITS).zip(samples).map(|(age, is_set)| u32::from(is_set) << age).sum())
    }

    /// Those that are not close to one of `cause`. The samples of two nodes don't begin together.
    pub(crate) fn apart_from(self, Self(cause): Self) -> Self {
        Self(self.0 & !(cause | cause << 1 | cause >> 1))
    }

    /// Whether it has recurred, and has yet to stay away for three times its longest gap.
    pub(crate) fn may_recur(self) -> bool {
        let ages = Vec::from_iter((0..u32::BITS).filter(|age| self.0 >> age & 1 == 1));
        ages.windows(2).any(|pair| ages[0] < 3 * (pair[1] - pair[0]))
    }

    /// Whether it is in one of so many newest samples.
    pub(crate) fn are_within(self, samples: u32) -> bool {
        self.0.trailing_zeros() < samples
    }

    /// Whether over half of them are close to one of `cause`.
    pub(crate) fn are_mostly_near(self, cause: Self) -> bool {
        2 * self.apart_from(cause).0.count_ones() < self.0.count_ones()
    }
}

impl BitAnd for Moments {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl FromIterator<Self> for Moments {
    fn from_iter<I: IntoIterator<Item = Self>>(all: I) -> Self {
        all.into_iter().fold(Self::default(), BitOr::bitor)
    }
}

impl BitOr for Moments {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_keeps_coming_is_never_taken_to_be_over() {
        for period in 1..=15 {
            for phase in 0..period {
                let moments = Moments::of((0..31).map(|age| age % period == phase));
                assert!(moments.may_recur(), "every {period} samples, last {phase} ago");
            }
        }
        let over = [0, 1, 0b11 << 3, 0b10101 << 6];
        assert_eq!(over.map(|bits| Moments(bits).may_recur()), [false; 4]);
    }
}
