//! One loop's intake and admission, in front of a model of what comes after.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use qgate_chain::DropReason;
use qgate_load::{Admission, Intake, Task};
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
    fn read(&mut self, now: Instant, age: Duration) {
        self.intake.push(now, (host(1), 0), 0);
        self.intake.begin_turn(now);
        assert_eq!(self.intake.next(now), Some(Task::Read(0)));
        self.intake.handle_read(1, 0, age);
    }

    fn end(&mut self, write: (Instant, Instant), ahead: u32, end: Result<Duration, DropReason>) {
        if let Some(waited) = end.map_or_else(wait_of_drop, Some) {
            self.admission.handle_write(&self.intake, &self.timing, write, ahead, waited);
        }
    }

    /// Each millisecond brings a write, which is read `age_ms` late. Returns how many were refused.
    fn run(
        &mut self,
        during_ms: std::ops::Range<u64>,
        age_ms: u64,
        end: Result<Duration, DropReason>,
    ) -> u32 {
        let (mut refused, age) = (0, Duration::from_millis(age_ms));
        for now in during_ms.map(|ms| at_us(ms * 1000)) {
            self.read(now, age);
            match self.admission.admit_write(now, &self.intake, &self.timing, 0, now - age) {
                true => self.end((now - age, now), 0, end),
                false => refused += 1,
            }
        }
        refused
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
        node.read(now, Duration::ZERO);
        let ahead = queue.len() as u32;
        if node.admission.admit_write(now, &node.intake, &node.timing, ahead, now) {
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
        assert_eq!(Loop::new().run(0..2000, 7, Err(reason)), 0);
    }
}

/// On a slow network or disk every write takes long, and refusing some there saves none.
#[test]
fn slow_writes_are_not_refused_while_the_loop_reads_soon_enough() {
    for age_ms in [1, 5, 11] {
        assert_eq!(Loop::new().run(0..2000, age_ms, Ok(Duration::from_millis(40))), 0);
    }
}

#[test]
fn writes_are_refused_only_in_a_lasting_overload_and_no_refusal_outlasts_its_cause() {
    let (mut node, ms) = (Loop::new(), Duration::from_millis);
    assert_eq!(node.run(0..130, 30, Ok(ms(44))), 0);
    node.run(130..150, 30, Ok(ms(44)));
    assert_eq!(node.run(150..250, 30, Ok(ms(44))), 100);
    assert_eq!(node.run(250..400, 0, Ok(ms(1))), 0);
}

#[test]
fn a_node_that_wakes_keeps_its_stale_writes() {
    let mut node = Loop::new();
    node.read(at_us(0), Duration::ZERO);
    assert_eq!(node.run(300..340, 300, Err(DropReason::Late)), 0);
}

/// A loop whose stations poll again as soon as they have an answer.
struct Polled {
    intake: Intake,
    now: Instant,
    /// Each connection's host, and how many answers it has had.
    connections: Vec<(IpAddr, u32)>,
    /// The connections whose polls have a write behind them.
    writers: std::ops::Range<u64>,
}

impl Polled {
    const READ: Duration = Duration::from_micros(4);

    fn new(connections_by_host: &[usize]) -> Self {
        let hosts = connections_by_host.iter().zip(0..);
        let connections = Vec::from_iter(hosts.flat_map(|(&n, it)| vec![(host(it), 0); n]));
        let (mut intake, now) = (Intake::new(at_us(0), DEADLINE), at_us(0));
        connections.iter().zip(0..).for_each(|(it, id)| intake.push(now, (it.0, 0), id));
        Self { intake, now, connections, writers: 0..0 }
    }

    /// Runs for a second, where a poll takes this long after its read. Returns the last turn's length.
    fn run(&mut self, poll_us: u64) -> Duration {
        let (until, mut length) = (self.now + Duration::from_secs(1), Duration::ZERO);
        while self.now < until {
            let (began, mut served) = (self.now, Vec::new());
            self.intake.begin_turn(began);
            while let Some(task) = self.intake.next(self.now) {
                served.extend(self.carry_out(task));
            }
            self.now = self.now + Duration::from_micros(poll_us * served.len() as u64);
            for id in served {
                let (host, answers) = &mut self.connections[id as usize];
                *answers += 1;
                self.intake.push(self.now, (*host, 0), id);
            }
            length = self.now.since(began);
        }
        length
    }

    /// Returns the connection if its poll goes on.
    fn carry_out(&mut self, task: Task) -> Option<u64> {
        let id = match task {
            Task::Read(id) => id,
            Task::Resume(id) => {
                self.intake.handle_resumed(1);
                return Some(id);
            }
        };
        self.now = self.now + Self::READ;
        let (is_taken, source) = (self.intake.takes_polls(), (self.connections[id as usize].0, 0));
        if !is_taken {
            self.intake.defer(source, id, self.writers.contains(&id));
        }
        self.intake.handle_read(0, usize::from(is_taken), Duration::ZERO);
        is_taken.then_some(id)
    }

    fn fewest_answers(&self, connections: std::ops::Range<usize>) -> u32 {
        self.connections[connections].iter().map(|it| it.1).min().expect("there are some")
    }
}

#[test]
fn turns_stay_short_however_much_a_poll_costs() {
    for poll_us in [20, 100, 400] {
        let length = Polled::new(&[1_000]).run(poll_us);
        assert!((1..=2).contains(&length.as_millis()), "{length:?} at {poll_us} µs");
    }
}

#[test]
fn a_flooding_host_is_slowed_down_and_another_hardly_waits() {
    let mut node = Polled::new(&[1, 8_000]);
    node.run(20);
    assert!(node.fewest_answers(0..1) > 300, "{}", node.fewest_answers(0..1));
    assert!(node.fewest_answers(1..8_001) >= 2);
}

#[test]
fn polls_that_hold_up_a_write_go_first_but_leave_the_others_a_share() {
    let mut node = Polled { writers: 0..2_000, ..Polled::new(&[4_000]) };
    node.run(20);
    let [writers, others] = [0..2_000, 2_000..4_000].map(|it| node.fewest_answers(it));
    assert!(others >= 1 && writers > 2 * others, "{writers} and {others}");
}
