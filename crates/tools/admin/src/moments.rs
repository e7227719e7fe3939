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

    /// Whether it goes on: it is in two of the sample under way and the two before.
    pub(crate) fn go_on(self) -> bool {
        (self.0 & 0b111).count_ones() >= 2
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
