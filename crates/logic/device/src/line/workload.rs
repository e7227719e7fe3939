//! Whether a device is too slow for the writes that it is sent, and whether a deadline can cure that.
//!
//! The measure is how long a write would wait if none ever expired. An expired write adds the work
//! that it would have been, and time in which the device worked on no write takes that away again.
//! So the writes that expire in a stall of the device, the link or the node add up to nothing.

use std::fmt;
use std::time::Duration;

use qgate_config::Controller;
use qgate_types::Instant;

use crate::line::timing::{ACK_DELAY_USUAL, part};

/// A shorter answer time may be mostly that of a busy node, which reads answers once in each turn.
pub(crate) const OWN_TIME_MIN: Duration = part(ACK_DELAY_USUAL, 10);
/// A longer queue than this is no burst that a station would wait out.
const CURABLE_WAIT_MAX: Duration = Duration::from_secs(2);

/// A device and its queue.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub(crate) at: Instant,
    /// All its answers so far.
    pub(crate) answers: u64,
    /// All the writes that have expired behind other requests.
    pub(crate) expired: u64,
    /// The writes that wait now.
    pub(crate) queued: u64,
}

/// How a device serves its queue.
#[derive(Clone, Copy)]
pub(crate) struct Service {
    /// From one request to the next in its place.
    pub(crate) each: Duration,
    /// How many it has in hand at once.
    pub(crate) at_once: u32,
    /// Whether a write may find it busy with a poll.
    pub(crate) waits_out_polls: bool,
    /// Whether further connections might help.
    pub(crate) may_connect: bool,
}

#[derive(Default)]
pub(crate) struct Workload {
    last: Sample,
    /// The work of expired writes that the device would still have before it.
    owed: Duration,
}

/// A write may have to wait for longer than its deadline.
#[derive(Clone, Copy)]
pub(crate) struct TooSlow {
    service: Service,
    pub(crate) wait: Duration,
}

impl Workload {
    /// Says whether the device's own work makes writes wait for over `wait_max`.
    pub(crate) fn judge(
        &mut self,
        sample: Sample,
        service: Service,
        wait_max: Duration,
    ) -> Option<TooSlow> {
        let has_answered = sample.answers != self.last.answers;
        // Only the next answer shows how much of their wait was the device's usual work.
        if !has_answered && self.last.queued > 0 {
            return None;
        }
        let last = std::mem::replace(&mut self.last, sample);
        let work = |writes: u64| {
            service.each.saturating_mul(writes.try_into().unwrap_or(u32::MAX)) / service.at_once
        };
        let served = sample.answers.saturating_sub(last.answers).min(last.queued);
        let spare = sample.at.since(last.at).saturating_sub(work(served));
        self.owed =
            (self.owed + work(sample.expired.saturating_sub(last.expired))).saturating_sub(spare);
        // A long queue shows nothing until it has cost a write.
        let is_behind = !self.owed.is_zero() && work(1) >= OWN_TIME_MIN;
        let behind_writes = is_behind.then(|| wait_max + self.owed + work(sample.queued));
        let wait = behind_writes.max(service.waits_out_polls.then_some(service.each))?;
        (has_answered && wait > wait_max).then_some(TooSlow { service, wait })
    }
}

impl fmt::Display for TooSlow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Service { each, at_once, may_connect, .. } = self.service;
        write!(f, "it takes {} ms for a request, ", each.as_millis())?;
        if self.wait > CURABLE_WAIT_MAX.max(2 * each) {
            let rate = f64::from(at_once) / each.as_secs_f64();
            return write!(
                f,
                "and is sent more writes than it can serve, which no deadline cures; have its \
                 stations send it under {:.1} a second",
                rate / 2.0
            );
        }
        let turns = self.wait.div_duration_f64(each).ceil() as u32;
        let cure = Controller::cure_for_slowness(each, turns, may_connect);
        write!(f, "so writes may expire while they wait; {cure}")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;

    /// Runs 20 s of a device that takes `each` ms for so many writes `at_once`, and does nothing
    /// during a `stall`. Returns how many writes expired, and the advice.
    fn run(
        (each, at_once): (u64, u32),
        (burst, period): (usize, u64),
        stall: Range<u64>,
        deadline: u64,
    ) -> (u64, String) {
        let (mut workload, mut sample) = (Workload::default(), Sample::default());
        let (mut queue, mut in_hand, mut found) = (VecDeque::new(), VecDeque::new(), Vec::new());
        let (wait_max, ms) = (deadline * 4 / 5, Duration::from_millis);
        let service =
            Service { each: ms(each), at_once, waits_out_polls: false, may_connect: false };
        for now in 1..20_000 {
            let before = (sample.answers, queue.len());
            while in_hand.pop_front_if(|due| *due <= now && !stall.contains(&now)).is_some() {
                sample.answers += 1;
            }
            queue.extend(std::iter::repeat_n(now, if now % period == 0 { burst } else { 0 }));
            let has_news = before != (sample.answers, queue.len());
            while queue.pop_front_if(|came| *came + wait_max < now).is_some() {
                sample.expired += 1;
            }
            while in_hand.len() < at_once as usize && queue.pop_front().is_some() {
                in_hand.push_back(now + each);
            }
            if has_news {
                (sample.at, sample.queued) = (Instant::default() + ms(now), queue.len() as u64);
                found.extend(workload.judge(sample, service, ms(wait_max)));
            }
        }
        let worst = found.into_iter().max_by_key(|it| it.wait);
        (sample.expired, worst.map(|it| it.to_string()).unwrap_or_default())
    }

    #[test]
    fn the_advised_deadline_saves_every_write_of_a_burst_and_is_not_far_too_long() {
        for (profile, burst) in [((10, 1), 8), ((30, 1), 10), ((120, 1), 2), ((60, 4), 30)] {
            let (expired, advice) = run(profile, (burst, 5000), 0..0, 50);
            let deadline = advice.split("deadline_ms = ").nth(1).expect(&advice).parse().unwrap();
            assert!(expired > 0 && deadline <= 5 * profile.0 * burst as u64, "{advice}");
            assert_eq!(run(profile, (burst, 5000), 0..0, deadline), (0, String::new()));
        }
    }

    #[test]
    fn a_lasting_overload_is_cured_by_fewer_writes_and_by_no_deadline() {
        let (_, advice) = run((20, 1), (1, 10), 0..0, 50);
        assert!(advice.ends_with("under 25.0 a second") && !advice.contains("_ms"), "{advice}");
        assert!(run((20, 1), (1, 10), 0..0, 10_000).0 > 0);
        assert_eq!(run((20, 1), (1, 40), 0..0, 50), (0, String::new()));
    }

    #[test]
    fn writes_that_expire_in_a_stall_say_nothing_of_the_devices_speed() {
        let (expired, advice) = run((8, 1), (1, 20), 3000..5000, 50);
        assert!(expired > 90 && advice.is_empty(), "{advice}");
    }

    #[test]
    fn a_prompt_device_with_a_long_pipeline_needs_no_other_deadline() {
        assert_eq!(run((3, 16), (200, 50), 0..0, 50), (0, String::new()));
    }
}
