//! A histogram of times in which something that never happened counts as infinitely late.

use std::fmt;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Times, kept to within 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Stored", from = "Stored")]
pub struct Distribution {
    times_us: Histogram<u64>,
    never: u64,
}

/// The quantiles are for readers, and are null where infinite. The buckets are the data.
#[derive(Serialize, Deserialize)]
struct Stored {
    count: u64,
    never: u64,
    p50_ms: Option<f64>,
    p90_ms: Option<f64>,
    p99_ms: Option<f64>,
    p999_ms: Option<f64>,
    p9999_ms: Option<f64>,
    slowest_ms: f64,
    /// Pairs of a time in microseconds and a count, in order: the whole curve.
    buckets: Vec<(u64, u64)>,
}

impl Distribution {
    /// How many times were recorded, the infinite ones included.
    pub fn count(&self) -> u64 {
        self.times_us.len() + self.never
    }

    /// How many were infinite.
    pub fn never(&self) -> u64 {
        self.never
    }

    /// The quantile in milliseconds, or `None` if it is infinite.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (rank, finite) = ((quantile * self.count() as f64).ceil(), self.times_us.len() as f64);
        let within = ((rank - 0.5) / finite.max(1.0)).max(0.0);
        (rank <= finite).then(|| self.times_us.value_at_quantile(within) as f64 / 1000.0)
    }

    /// The longest finite time in milliseconds.
    pub fn slowest_ms(&self) -> f64 {
        self.times_us.max() as f64 / 1000.0
    }

    pub(crate) fn record(&mut self, time_us: Option<u32>) {
        match time_us {
            Some(time_us) => self.times_us += u64::from(time_us),
            None => self.never += 1,
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.times_us += &other.times_us;
        self.never += other.never;
    }
}

impl Default for Distribution {
    fn default() -> Self {
        Self { times_us: Histogram::new(2).expect("two digits are allowed"), never: 0 }
    }
}

/// One row of a table: p50, p90, p99, p99.9, p99.99 and the slowest.
impl fmt::Display for Distribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for quantile in [0.5, 0.9, 0.99, 0.999, 0.9999] {
            write!(f, "{:9.2}", self.quantile_ms(quantile).unwrap_or(f64::INFINITY))?;
        }
        write!(f, "{:9.2}", self.slowest_ms())
    }
}

impl From<Distribution> for Stored {
    fn from(all: Distribution) -> Self {
        let buckets = all.times_us.iter_recorded();
        Self {
            count: all.count(),
            never: all.never,
            p50_ms: all.quantile_ms(0.5),
            p90_ms: all.quantile_ms(0.9),
            p99_ms: all.quantile_ms(0.99),
            p999_ms: all.quantile_ms(0.999),
            p9999_ms: all.quantile_ms(0.9999),
            slowest_ms: all.slowest_ms(),
            buckets: buckets.map(|b| (b.value_iterated_to(), b.count_at_value())).collect(),
        }
    }
}

impl From<Stored> for Distribution {
    fn from(stored: Stored) -> Self {
        let mut all = Self { never: stored.never, ..Self::default() };
        for (time_us, count) in stored.buckets {
            all.times_us.record_n(time_us.min(u32::MAX.into()), count).expect("it grows as needed");
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_never_happened_is_infinitely_late_even_after_storing_and_merging() {
        let (mut all, mut other) = (Distribution::default(), Distribution::default());
        (0..998).for_each(|_| all.record(Some(100)));
        other.record(Some(200));
        other.record(None);
        all.merge(&serde_json::from_value(serde_json::to_value(other).unwrap()).unwrap());
        assert_eq!(all.quantile_ms(0.998), Some(0.1));
        assert_eq!(all.quantile_ms(0.999), Some(0.2));
        assert_eq!(all.quantile_ms(0.9991), None);
    }
}
