//! The one rule by which a node batches its work.
//!
//! Three things cost about the same however much work they carry: waking up, a packet to a peer,
//! and a flush. The node times each of them, and leaves a gap of a fixed multiple of that time
//! before the next. Batches therefore grow just where the machine is short of CPU, packets or
//! flushes. No gap is longer than a twenty-fifth of the deadline.
//!
//! A gap pays only if something else may join the batch, so there are none until requests overlap.

use std::time::Duration;

use qgate_cell::Instant;

pub(crate) fn knob(name: &str, otherwise: u32) -> u32 {
    std::env::var(name).map_or(otherwise, |it| it.parse().unwrap())
}

pub(crate) static K: std::sync::LazyLock<[u32; 7]> = std::sync::LazyLock::new(|| {
    [
        knob("B", 1000),
        knob("D", 1),
        knob("W", 2),
        knob("L", 0),
        knob("TF", 3),
        knob("G", 1),
        knob("M", 200),
    ]
});
pub(crate) static ST: [std::sync::atomic::AtomicU64; 16] =
    [const { std::sync::atomic::AtomicU64::new(0) }; 16];
pub(crate) fn st(i: usize, n: u64) {
    ST[i].fetch_add(n, std::sync::atomic::Ordering::Relaxed);
}
/// Something whose cost a batch shares.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Overhead {
    WakeUp,
    Packet,
    Flush,
}

#[derive(Debug)]
pub(crate) struct Pace {
    deadline: Duration,
    /// A moving average for each [`Overhead`].
    costs: [Duration; 3],
    batches_until: Instant,
    knobs: [(u32, u32, u32); 3],
}

impl Pace {
    pub(crate) fn new(deadline: Duration) -> Self {
        let knobs = [("T", 8, 1000), ("P", 16, 2000), ("F", 4, 3000)].map(|(n, k, max)| {
            (knob(&format!("{n}K"), k), knob(&format!("{n}MIN"), 0), knob(&format!("{n}MAX"), max))
        });
        Self {
            deadline,
            costs: [Duration::from_micros(50); 3],
            batches_until: Instant::default(),
            knobs,
        }
    }

    /// Notes that a request came while another was under way.
    pub(crate) fn handle_overlap(&mut self, now: Instant) {
        self.batches_until = now + self.deadline;
    }

    /// Notes how long one wake-up, packet or flush took.
    pub(crate) fn handle_cost(&mut self, overhead: Overhead, took: Duration) {
        let max = Duration::from_micros(self.knobs[overhead as usize].2.into());
        let cost = &mut self.costs[overhead as usize];
        // One stall says little about the next call.
        *cost = (*cost * 15 + took.min(max)) / 16;
    }

    /// The least time from one wake-up, packet or flush to the next.
    pub(crate) fn gap(&self, now: Instant, overhead: Overhead) -> Duration {
        if now >= self.batches_until {
            return Duration::ZERO;
        }
        let (k, min, max) = self.knobs[overhead as usize];
        let us = |us: u32| Duration::from_micros(us.into());
        let floor = if matches!(overhead, Overhead::Flush) {
            Duration::ZERO
        } else {
            self.gap(now, Overhead::Flush) / K[4]
        };
        (self.costs[overhead as usize] * k).max(floor).min(us(max)).max(us(min))
    }
}
