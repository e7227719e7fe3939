//! When the node flushes. All its loops share this one schedule.
//!
//! A flush wears a whole sector and costs the same CPU however few writes it carries. So once
//! writes come quickly, it waits until a few have gathered. Counting writes costs them a fifth less
//! time than a fixed gap with as many flushes, and the wait shrinks as the load grows.

use std::time::{Duration, Instant};

/// Enough writes gather to keep the flushes this far apart,
const WEAR_GAP: Duration = Duration::from_millis(2);
/// but no flush waits for more than this many. A flood is rare, and its writes have no time to spare.
const WRITES_MAX: u32 = 6;
/// One stall says little about the next flush.
const FLUSH_TIME_MAX: Duration = Duration::from_millis(1);
/// Flushers that queue on their disk's core each wait so many times as long as a flush takes.
/// That keeps the core from filling, where a write would wait for its turn twice.
const QUEUED_GAP_FLUSHES: u32 = 4;
/// The rate of writes is an average over about this long, so that a short burst waits for nothing.
const RATE_SPAN: Duration = Duration::from_millis(100);

pub(crate) struct Schedule {
    /// When the last flush began.
    began: Instant,
    /// A moving average of what a flush takes.
    flush_time: Duration,
    /// The same with the wait for the disk's core, or zero while the flusher isn't kept there.
    queued_time: Duration,
    /// The writes of about the last [`RATE_SPAN`].
    recent_writes: f32,
    /// How many writes the next flush waits for.
    wanted: u32,
}

/// What waits for the next flush.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// How many writes.
    pub writes: u32,
    /// The flush is due this long after the last one began, however few they are.
    pub wait_max: Duration,
    /// Where many nodes share the disk, it may be put off for up to this long instead.
    pub wait_queued: Duration,
}

impl Demand {
    /// A flush that is to wait for nothing.
    pub const AT_ONCE: Self =
        Self { writes: 0, wait_max: Duration::ZERO, wait_queued: Duration::ZERO };

    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            writes: self.writes + other.writes,
            wait_max: self.wait_max.min(other.wait_max),
            wait_queued: self.wait_queued.min(other.wait_queued),
        }
    }
}

impl Schedule {
    pub(crate) fn new(now: Instant) -> Self {
        let (flush_time, queued_time) = Default::default();
        Self { began: now, flush_time, queued_time, recent_writes: 0.0, wanted: 1 }
    }

    pub(crate) fn due_at(&self, demand: Demand) -> Instant {
        let Demand { writes, wait_max, wait_queued } = demand;
        let gap = if writes < self.wanted { wait_max } else { self.gap_min().min(wait_max) };
        self.began + gap.max(wait_queued.min(QUEUED_GAP_FLUSHES * self.queued_time))
    }

    /// When a flush like the `last` will probably be due, unless enough writes come sooner.
    pub(crate) fn likely_due_at(&self, last: Demand) -> Instant {
        let writes = self.recent_writes * self.gap_min().div_duration_f32(RATE_SPAN);
        self.due_at(Demand { writes: (writes as u32).max(1), ..last })
    }

    /// Notes a flush of `writes`.
    pub(crate) fn handle_flush(&mut self, began: Instant, took: Duration, writes: u32) {
        let age = (began - self.began).div_duration_f32(RATE_SPAN);
        self.recent_writes = self.recent_writes * (-age).exp() + writes as f32;
        self.began = began;
        self.flush_time = (self.flush_time * 15 + took.min(FLUSH_TIME_MAX)) / 16;
        let for_wear = (self.recent_writes * WEAR_GAP.div_duration_f32(RATE_SPAN)).ceil() as u32;
        self.wanted = for_wear.clamp(1, WRITES_MAX);
    }

    /// Notes how long a flush took on its disk's core, or that it ran elsewhere.
    pub(crate) fn handle_queue(&mut self, took: Option<Duration>) {
        self.queued_time = took.map_or(Duration::ZERO, |took| (self.queued_time * 15 + took) / 16);
    }

    /// The least time from the start of one flush to the start of the next.
    fn gap_min(&self) -> Duration {
        2 * self.flush_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLUSH_TIME: Duration = Duration::from_micros(100);
    const WAIT_MAX: Duration = Duration::from_millis(3);
    const SECONDS: u32 = 10;

    /// The flushes a second, and the median and longest wait in microseconds, of writes at random times.
    fn serve(rate: u32) -> (u32, u128, u128) {
        let (mut now, mut seed) = (Instant::now(), 1_u64);
        let mut schedule = Schedule::new(now);
        let mut at = now;
        let arrivals = Vec::from_iter((0..rate * SECONDS).map(|_| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let uniform = ((seed >> 32) + 1) as f64 / 2_f64.powi(32);
            at += Duration::from_secs_f64(-uniform.ln() / f64::from(rate));
            at
        }));
        let (mut rest, mut flushes, mut waits) = (&arrivals[..], 0, Vec::new());
        while !rest.is_empty() {
            let due =
                |writes| schedule.due_at(Demand { writes, wait_max: WAIT_MAX, ..Demand::AT_ONCE });
            let starts = (1..=WRITES_MAX).zip(rest).map(|(writes, &at)| due(writes).max(at));
            let began = starts.min().unwrap().max(now);
            now = began + FLUSH_TIME;
            let taken = rest.split_off(..rest.partition_point(|&at| at <= began)).unwrap();
            schedule.handle_flush(began, FLUSH_TIME, taken.len() as u32);
            waits.extend(taken.iter().map(|&at| (began - at).as_micros()));
            flushes += 1;
        }
        waits.sort_unstable();
        (flushes / SECONDS, waits[waits.len() / 2], waits[waits.len() - 1])
    }

    #[test]
    fn no_load_up_to_a_normal_days_flushes_more_than_550_times_a_second() {
        for rate in [300, 600, 1000, 2000, 2800] {
            let (flushes, _, longest) = serve(rate);
            assert!(flushes <= 550 && longest <= WAIT_MAX.as_micros(), "{rate}: {:?}", serve(rate));
        }
    }

    #[test]
    fn a_light_load_waits_for_nothing_and_a_flood_for_little() {
        assert_eq!(serve(300).1, 0);
        assert!(serve(16_600).1 < 150, "{:?}", serve(16_600));
    }

    #[test]
    fn flushes_that_queue_on_the_disks_core_keep_apart_unless_something_cannot_wait() {
        let (now, ms) = (Instant::now(), Duration::from_millis(1));
        let crowded = Demand { writes: 100, wait_queued: 5 * ms, ..Demand::AT_ONCE };
        let gaps = [Some(ms / 4), Some(3 * ms), None].map(|took| {
            let mut schedule = Schedule::new(now);
            schedule.handle_queue(Some(ms));
            (0..500).for_each(|_| schedule.handle_queue(took));
            assert_eq!(schedule.due_at(crowded.and(Demand::AT_ONCE)), now);
            ((schedule.due_at(crowded) - now).as_micros() + 50) / 100
        });
        assert_eq!(gaps, [10, 50, 0]);
    }

    #[test]
    fn flushes_take_at_most_half_of_the_disks_time_unless_it_is_slow() {
        let now = Instant::now();
        let gaps = [100, 300, 450, 5000].map(|us| {
            let mut schedule = Schedule::new(now);
            (0..500).for_each(|_| schedule.handle_flush(now, Duration::from_micros(us), 100));
            assert_eq!(schedule.due_at(Demand::AT_ONCE), now);
            ((schedule.due_at(Demand { writes: 100, wait_max: WAIT_MAX, ..Demand::AT_ONCE }) - now)
                .as_micros()
                + 5)
                / 10
        });
        assert_eq!(gaps, [20, 60, 90, 200]);
    }
}
