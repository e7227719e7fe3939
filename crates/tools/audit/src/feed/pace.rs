//! How large a feed's batches are. A receiver must take each within a fixed time, and may limit its
//! size, and nothing says beforehand what it can manage.

use std::time::Duration;

/// A few lines.
const BYTES_MIN: usize = 1 << 10;
/// A receiver of ten lines a second takes this in time.
const BYTES_AT_FIRST: usize = 64 << 10;
/// A batch of twice the size would still be far from the time limit.
const QUICK: Duration = Duration::from_secs(3);
/// After a failure, this many batches must pass before a larger one is tried.
const PROBATION: u32 = 100;

/// Doubles the size while full batches go quickly, and quarters it when one fails.
pub(super) struct Pace {
    bytes: usize,
    bytes_max: usize,
    probation: u32,
}

impl Pace {
    pub(super) fn up_to(bytes_max: usize) -> Self {
        Self { bytes: BYTES_AT_FIRST, bytes_max, probation: 0 }
    }

    /// A batch is sent once it is this large.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn note_success(&mut self, bytes: usize, took: Duration) {
        self.probation = self.probation.saturating_sub(1);
        if bytes >= self.bytes && took < QUICK && self.probation == 0 {
            self.bytes = self.bytes_max.min(2 * self.bytes);
        }
    }

    pub(super) fn note_failure(&mut self) {
        (self.bytes, self.probation) = (BYTES_MIN.max(self.bytes / 4), PROBATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_only_as_far_as_the_receiver_takes_them_in_time() {
        let settled = |bytes_per_second: f64| {
            let mut pace = Pace::up_to(4 << 20);
            pace.note_failure();
            for _ in 0..200 {
                let took = Duration::from_secs_f64(pace.bytes() as f64 / bytes_per_second);
                assert!(took < 2 * QUICK);
                pace.note_success(pace.bytes(), took);
            }
            pace.bytes()
        };
        assert_eq!([80e3, 100e6].map(settled), [256 << 10, 4 << 20]);
    }
}
