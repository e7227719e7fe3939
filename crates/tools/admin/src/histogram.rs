//! Durations in fixed buckets, which can be added across nodes and subtracted across time.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Counts = [u64; Histogram::BOUNDS_US.len() + 1];

/// Counts of durations. Recording one allocates nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// How many fell in each of [`Self::BOUNDS_US`] and not the one before; the last is the rest.
    #[serde(serialize_with = "as_list", deserialize_with = "any_counts")]
    pub counts: Counts,
    /// The total of each bucket's. Older versions send none.
    #[serde(default, serialize_with = "as_list", deserialize_with = "any_counts")]
    sums_us: Counts,
}

impl Histogram {
    /// The buckets' inclusive upper bounds. They are close together up to the longest deadline,
    /// since an alert compares a quantile with half of that.
    pub const BOUNDS_US: [u64; 27] = [
        125, 250, 500, 750, 1_000, 1_500, 2_000, 3_000, 5_000, 10_000, 20_000, 35_000, 50_000,
        75_000, 100_000, 150_000, 200_000, 300_000, 500_000, 750_000, 1_000_000, 1_500_000,
        2_000_000, 3_000_000, 5_000_000, 7_500_000, 10_000_000,
    ];

    /// Counts one duration.
    pub fn record(&mut self, duration: Duration) {
        let us = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        let bucket = Self::BOUNDS_US.partition_point(|&bound| bound < us);
        self.counts[bucket] += 1;
        self.sums_us[bucket] = self.sums_us[bucket].saturating_add(us);
    }

    /// The total of all its durations.
    pub fn sum_us(&self) -> u64 {
        self.sums_us.into_iter().fold(0, u64::saturating_add)
    }

    /// How many durations it holds.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// How many of them were certainly longer than `limit`.
    pub(crate) fn count_over(&self, limit: Duration) -> u64 {
        let reaches = Self::BOUNDS_US.partition_point(|&it| u128::from(it) < limit.as_micros());
        self.counts.iter().skip(reaches + 1).sum()
    }

    /// What was recorded after `earlier`, a past state of this histogram.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }

    /// An estimate of a quantile, such as 0.99. It is the mean of that one's bucket, and so never
    /// longer than all the durations.
    pub fn quantile_us(&self, quantile: f64) -> Option<u64> {
        let (rank, mut seen) = (quantile * self.count() as f64, 0);
        let bucket = self.counts.iter().position(|&count| {
            seen += count;
            count > 0 && rank <= seen as f64
        })?;
        let lower = bucket.checked_sub(1).map_or(0, |it| Self::BOUNDS_US[it]);
        Some(lower.max(self.sums_us[bucket] / self.counts[bucket]))
    }

    pub(crate) fn combine(&self, other: &Self, op: fn(u64, u64) -> u64) -> Self {
        Self {
            counts: std::array::from_fn(|i| op(self.counts[i], other.counts[i])),
            sums_us: std::array::from_fn(|i| op(self.sums_us[i], other.sums_us[i])),
        }
    }
}

/// In postcard, an array would lack the length that [`any_counts`] reads.
fn as_list<S: Serializer>(counts: &Counts, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(counts)
}

/// During an upgrade, `status` also reads nodes that have fewer buckets above 50 ms.
fn any_counts<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Counts, D::Error> {
    let counts = Vec::<u64>::deserialize(deserializer)?;
    Ok(std::array::from_fn(|bucket| counts.get(bucket).copied().unwrap_or(0)))
}

impl AddAssign<&Self> for Histogram {
    fn add_assign(&mut self, other: &Self) {
        *self = self.combine(other, u64::saturating_add);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(micros: &[u64]) -> Histogram {
        let mut histogram = Histogram::default();
        micros.iter().for_each(|&us| histogram.record(Duration::from_micros(us)));
        histogram
    }

    #[test]
    fn it_is_unpacked_as_it_was_packed() {
        for histogram in [of(&[100; 50]), of(&[2_000; 50])] {
            let packed = postcard::to_stdvec(&histogram).unwrap();
            assert_eq!(postcard::from_bytes(&packed), Ok(histogram));
        }
    }

    #[test]
    fn a_bound_belongs_to_its_own_bucket() {
        let histogram = of(&[0, 125, 126, 20_000_000]);
        assert_eq!((histogram.counts[0], histogram.counts[1], histogram.counts[27]), (2, 1, 1));
    }

    #[test]
    fn quantiles_lie_in_the_right_bucket() {
        let histogram = of(&[[600; 99].as_slice(), &[30_000]].concat());
        assert!((500..=750).contains(&histogram.quantile_us(0.5).unwrap()));
        assert!((20_000..=35_000).contains(&histogram.quantile_us(0.999).unwrap()));
        assert_eq!(of(&[]).quantile_us(0.5), None);
        assert_eq!(of(&[50_000_000]).quantile_us(0.5), Some(50_000_000));
    }

    #[test]
    fn no_quantile_lies_beyond_the_durations_that_there_were() {
        let histogram = of(&[[810_000; 60].as_slice(), &[830_000; 40]].concat());
        assert!((810_000..=830_000).contains(&histogram.quantile_us(0.99).unwrap()));
    }

    #[test]
    fn a_quantile_tells_a_quarter_of_any_deadline_from_two_thirds() {
        for deadline_us in (5..=10_000).map(|millis| millis * 1_000) {
            let is_slow = |wait| of(&[wait; 100]).quantile_us(0.99) > Some(deadline_us / 2);
            assert!(!is_slow(deadline_us / 4) && is_slow(deadline_us * 2 / 3), "{deadline_us}");
        }
    }

    #[test]
    fn since_undoes_adding() {
        let mut both = of(&[100, 900]);
        both += &of(&[40_000]);
        assert_eq!(both.since(&of(&[100, 900])), of(&[40_000]));
    }
}
