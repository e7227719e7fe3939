//! One loop's intake and admission, in front of a model of what comes after.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use qgate_chain::DropReason;
use qgate_load::{Admission, Intake, Reading};
use qgate_types::{Instant, Timing, wait_of_drop};

const DEADLINE: Duration = Duration::from_millis(50);

fn at_us(us: u64) -> Instant {
    Instant(1_000_000_000 + us * 1000)
}

fn host(number: u32) -> IpAddr {
    Ipv4Addr::from_bits(number).into()
}

struct Loop {
    intake: Intake,
    admission: Admission,
    timing: Timing,
}

impl Loop {
    fn new() -> Self {
        let intake = Intake::new(at_us(0), DEADLINE);
        Self { intake, admission: Admission::default(), timing: Timing::new(DEADLINE) }
    }

    /// A turn that reads the one connection, whose input has this age.
    fn read(&mut self, now: Instant, age: Duration) -> Reading {
        self.intake.push(now, (host(1), 0), 0, &self.admission);
        self.intake.begin_turn(now);
        let reading = self.intake.next(now).or_else(|| self.intake.next_set_aside(now));
        let reading = reading.expect("it has just joined");
        self.intake.handle_read(1, age);
        self.admission.begin_read(now, &self.timing, reading)
    }

    fn end(&mut self, write: (Instant, Instant), ahead: u32, end: Result<Duration, DropReason>) {
        if let Some(waited) = end.map_or_else(wait_of_drop, Some) {
            self.admission.handle_write(&mut self.intake, &self.timing, write, ahead, waited);
        }
    }

    /// Each millisecond brings a write and a poll, which are read `age_ms` late. Returns how many of
    /// each were refused.
    fn run(
        &mut self,
        during_ms: std::ops::Range<u64>,
        age_ms: u64,
        end: Result<Duration, DropReason>,
    ) -> (u32, u32) {
        let (mut writes, mut polls, age) = (0, 0, Duration::from_millis(age_ms));
        for now in during_ms.map(|ms| at_us(ms * 1000)) {
            let reading = self.read(now, age);
            polls += u32::from(!self.admission.admit_poll(reading, &self.timing, now - age));
            match self.admission.admit_write(now, reading, &self.timing, 0, now - age) {
                true => self.end((now - age, now), 0, end),
                false => writes += 1,
            }
        }
        (writes, polls)
    }
}

/// Offers a write at each of these microseconds to a queue that spends 100 µs on each that it
/// takes, in time or not. Returns how many were forwarded, and how many refused.
fn offer(times_us: impl Iterator<Item = u64>) -> (u32, u32) {
    let (mut node, mut queue) = (Loop::new(), VecDeque::<(u32, Instant, Instant)>::new());
    let (mut free_at, mut forwarded, mut refused) = (Instant(0), 0, 0);
    for now in times_us.map(at_us) {
        while let Some((ahead, arrival, at)) = queue.pop_front_if(|(.., at)| *at <= now) {
            let waited = Some(at.since(arrival)).filter(|&waited| waited < node.timing.cutoff());
            forwarded += u32::from(waited.is_some());
            node.end((arrival, arrival), ahead, waited.ok_or(DropReason::ControllerBusy));
        }
        let (reading, ahead) = (node.read(now, Duration::ZERO), queue.len() as u32);
        if node.admission.admit_write(now, reading, &node.timing, ahead, now) {
            free_at = free_at.max(now) + Duration::from_micros(100);
            queue.push_back((ahead, now, free_at));
        } else {
            refused += 1;
        }
    }
    (forwarded, refused)
}

#[test]
fn twice_a_controllers_capacity_still_gets_nearly_the_capacity_through() {
    let (forwarded, _) = offer((0..10_000_000).step_by(50));
    assert!(forwarded > 95_000, "{forwarded} of 100,000");
}

#[test]
fn bursts_that_overrun_the_deadline_are_not_refused() {
    let bursts = (0..20).flat_map(|burst| (0..800).map(move |write| burst * 200_000 + write));
    assert_eq!(offer(bursts).1, 0);
}

#[test]
fn an_outage_is_no_overload() {
    for reason in [DropReason::NoQuorum, DropReason::Held, DropReason::ControllerDown] {
        assert_eq!(Loop::new().run(0..2000, 7, Err(reason)), (0, 0));
    }
}

#[test]
fn slow_writes_cost_no_poll_while_the_loop_has_time() {
    assert_eq!(Loop::new().run(0..2000, 1, Ok(Duration::from_millis(30))), (0, 0));
}

#[test]
fn a_late_loop_costs_no_poll_while_writes_are_quick() {
    assert_eq!(Loop::new().run(0..2000, 7, Ok(Duration::from_millis(9))), (0, 0));
}

#[test]
fn polls_give_way_before_writes_and_no_refusal_outlasts_its_cause() {
    let (mut node, ms) = (Loop::new(), Duration::from_millis);
    assert_eq!(node.run(0..25, 7, Ok(ms(25))), (0, 0));
    assert_eq!(node.run(25..100, 30, Ok(ms(44))), (0, 75));
    assert_eq!(node.run(100..150, 7, Ok(ms(25))), (0, 50));
    assert_eq!(node.run(150..250, 30, Ok(ms(44))), (100, 100));
    node.run(250..300, 0, Ok(ms(1)));
    assert_eq!(node.run(300..400, 0, Ok(ms(1))), (0, 0));
}

#[test]
fn a_flood_is_set_aside_while_another_host_is_served_through_stalls() {
    let (Loop { mut intake, timing, admission }, mut set_aside) = (Loop::new(), 0);
    let mut to_queue = Vec::from_iter(1..=8000);
    for now in (0..550).map(|turn| at_us(turn * 1000 + turn / 50 * 30_000)) {
        intake.push(now, (host(0), 0), 0, &admission);
        to_queue
            .drain(..)
            .for_each(|connection| intake.push(now, (host(1), 0), connection, &admission));
        intake.begin_turn(now);
        let mut is_served = false;
        while let Some(reading) = intake.next(now) {
            intake.handle_read(1, Duration::ZERO);
            match reading.connection {
                0 => is_served = Admission::default().admit_poll(reading, &timing, now),
                flooding => to_queue.push(flooding),
            }
        }
        assert!(is_served);
        if let Some(reading) = intake.next_set_aside(now) {
            assert!(!Admission::default().admit_write(now, reading, &timing, 0, now));
            to_queue.push(reading.connection);
            set_aside += 1;
        }
    }
    assert!(set_aside > 400, "{set_aside}");
}

#[test]
fn a_node_that_wakes_keeps_its_stale_writes_and_only_a_few_stale_polls() {
    for (pause_ms, kept) in [(100, 40), (300, 4)] {
        let (mut node, now) = (Loop::new(), at_us(pause_ms * 1000));
        let reading = node.read(now, Duration::ZERO);
        let Loop { admission, timing, .. } = &mut node;
        let polls = (0..40).filter(|_| admission.admit_poll(reading, timing, at_us(0)));
        assert_eq!(polls.count(), kept);
        assert!((0..40).all(|n| admission.admit_write(now, reading, timing, n, at_us(0))));
        assert!(admission.admit_poll(reading, timing, now));
    }
}

/// On a slow network every write takes long, and refusing polls there saves none.
#[test]
fn stalls_of_a_few_milliseconds_are_no_overload() {
    assert_eq!(Loop::new().run(0..2000, 5, Ok(Duration::from_millis(25))), (0, 0));
}

/// Runs turns of 1 ms for so many connections that always have a poll, beside writes that take
/// `write_ms`. Returns how many polls the last 100 turns served and refused.
fn poll_without_end(connections: u64, write_ms: u64) -> (u32, u32) {
    let (mut node, mut counts) = (Loop::new(), (0, 0));
    let mut to_queue = Vec::from_iter(0..connections);
    for (turn, now) in (0..500).map(|turn| (turn, at_us(turn * 1000))) {
        let Loop { intake, admission, timing } = &mut node;
        to_queue.drain(..).for_each(|it| intake.push(now, (host(1), 0), it, admission));
        intake.begin_turn(now);
        while let Some(reading) = intake.next(now) {
            intake.handle_read(1, Duration::ZERO);
            if to_queue.is_empty() {
                assert!(admission.admit_write(now, reading, timing, 0, now));
            }
            to_queue.push(reading.connection);
            let is_served = admission.admit_poll(reading, timing, now);
            *if is_served { &mut counts.0 } else { &mut counts.1 } += u32::from(turn >= 400);
        }
        node.end((now, now), 0, Ok(Duration::from_millis(write_ms)));
    }
    counts
}

#[test]
fn a_lasting_queue_costs_polls_only_if_it_makes_writes_late() {
    assert_eq!(poll_without_end(480, 5).1, 0);
    assert_eq!(poll_without_end(480, 9).0, 0);
}

#[test]
fn a_turn_reads_more_only_while_the_queue_is_most_of_a_writes_time() {
    assert_eq!(poll_without_end(240, 5), (4_800, 0));
    assert!(poll_without_end(1_500, 2).0 > 3 * 4_800);
}
