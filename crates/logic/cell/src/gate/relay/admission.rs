//! Decides which writes a node takes on, and counts the rest.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_chain::{Origin, Record, WallTime};
use qgate_consensus::{Instant, RETRY_GAP, Timing};

/// Overload is this many slow writes in a row, over at least this many deadlines.
const OVERLOAD_WRITES: u32 = 256;
const OVERLOAD_DEADLINES: u32 = 2;
/// The limit is kept in eighths of a write. A prompt write adds one, and a slow one takes four.
const EIGHTHS: usize = 8;
const LIMIT_MIN: usize = 3 * EIGHTHS;
const LIMIT_AT_FIRST: usize = 8 * EIGHTHS;

/// Sheds one controller's excess writes where they arrive, while that is still cheap.
///
/// A write that is logged and then dropped costs nearly as much as one that is forwarded. Under
/// lasting overload every write would wait out its deadline in some queue, and none would get
/// through. So a node then limits how many of its writes to the controller are under way, and moves
/// the limit until most of them wait for less than half their time.
///
/// Bursts, pauses and failovers are too short to bring on a limit.
#[derive(Default)]
pub(super) struct LoadShedder {
    /// The sequence and deadline of each write that is under way.
    under_way: VecDeque<(u64, Instant)>,
    /// Since when all writes have been slow, and how many they were.
    slow: Option<(Instant, u32)>,
    limit: Option<Limit>,
    /// The controller's deadline.
    deadline: Duration,
}

struct Limit {
    eighths: usize,
    needed_at: Instant,
}

/// Writes that there was no room for, until they become a `Refused` record.
#[derive(Clone, Copy)]
pub(super) struct Refusals {
    first: WallTime,
    last: WallTime,
    count: u64,
}

impl LoadShedder {
    /// Says whether to take on a write. If so, it's under way from now on.
    pub(super) fn admit(
        &mut self,
        now: Instant,
        timing: &Timing,
        sequence: u64,
        deadline: Instant,
    ) -> bool {
        self.deadline = timing.deadline;
        while self.under_way.pop_front_if(|(_, deadline)| *deadline <= now).is_some() {
            self.judge(now, false);
        }
        self.limit.take_if(|limit| now.since(limit.needed_at) > RETRY_GAP);
        if let Some(limit) = &mut self.limit
            && (self.under_way.len() >= limit.eighths / EIGHTHS
                || deadline.since(now) < timing.cutoff() / 2)
        {
            limit.needed_at = now;
            return false;
        }
        self.under_way.push_back((sequence, deadline));
        true
    }

    /// Notes the end of a write, with how long it waited if it was forwarded.
    pub(super) fn ended(&mut self, now: Instant, sequence: u64, waited: Option<Duration>) {
        let is_prompt = waited.is_some_and(|it| it < Timing::new(self.deadline).cutoff() / 2);
        // One that outlasted its deadline has been judged already, but may have a slow device to blame.
        if self.under_way.front().is_none_or(|&(first, _)| first > sequence) && !is_prompt {
            return;
        }
        while self.under_way.pop_front_if(|(first, _)| *first <= sequence).is_some() {}
        self.judge(now, is_prompt);
    }

    fn judge(&mut self, now: Instant, is_prompt: bool) {
        if let Some(Limit { eighths, .. }) = &mut self.limit {
            *eighths =
                if is_prompt { *eighths + 1 } else { (*eighths - EIGHTHS / 2).max(LIMIT_MIN) };
        } else if is_prompt {
            self.slow = None;
        } else {
            let (since, count) = self.slow.get_or_insert((now, 0));
            *count += 1;
            if *count >= OVERLOAD_WRITES && now.since(*since) >= self.deadline * OVERLOAD_DEADLINES
            {
                self.slow = None;
                self.limit = Some(Limit { eighths: LIMIT_AT_FIRST, needed_at: now });
            }
        }
    }
}

impl Refusals {
    pub(super) fn and(earlier: Option<Self>, time: WallTime, more: u64) -> Self {
        let Self { first, last, count } =
            earlier.unwrap_or(Self { first: time, last: time, count: 0 });
        Self { first: first.min(time), last: last.max(time), count: count + more }
    }

    pub(super) fn record(self, origin: Origin) -> Record<'static> {
        Record::Refused { origin, time: self.first, until: self.last, count: self.count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a write at each of these microseconds to a queue that spends 100 µs on each that it
    /// takes, in time or not. Returns how many were forwarded, and how many refused.
    fn offer(times_us: impl Iterator<Item = u64>) -> (u32, u32) {
        let timing = Timing::new(Duration::from_millis(50));
        let (mut shedder, mut queue) =
            (LoadShedder::default(), VecDeque::<(u64, Instant, Instant)>::new());
        let (mut free_at, mut forwarded, mut refused) = (Instant(0), 0, 0);
        for (sequence, now) in (0..).zip(times_us.map(|us| Instant(us * 1000))) {
            while let Some((ended, arrival, at)) = queue.pop_front_if(|(.., at)| *at <= now) {
                let waited = Some(at.since(arrival)).filter(|&waited| waited < timing.cutoff());
                forwarded += u32::from(waited.is_some());
                shedder.ended(at, ended, waited);
            }
            if shedder.admit(now, &timing, sequence, now + timing.cutoff()) {
                free_at = free_at.max(now) + Duration::from_micros(100);
                queue.push_back((sequence, now, free_at));
            } else {
                refused += 1;
            }
        }
        (forwarded, refused)
    }

    #[test]
    fn twice_the_capacity_still_gets_nearly_the_capacity_through() {
        let (forwarded, _) = offer((0..10_000_000).step_by(50));
        assert!(forwarded > 95_000, "{forwarded} of 100,000");
    }

    #[test]
    fn bursts_that_overrun_the_deadline_bring_on_no_limit() {
        let bursts = (0..20).flat_map(|burst| (0..800).map(move |write| burst * 200_000 + write));
        assert_eq!(offer(bursts).1, 0);
    }
}
