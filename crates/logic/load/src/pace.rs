//! The one rule by which a loop batches its work: a gap is worth its wait only where cores are short.
//!
//! Waking up and sending a packet cost about the same however much work they carry. A node that has
//! its machine to itself never rests, since each of a write's hops would pay for that, and its turns
//! lengthen by themselves as a loop fills. The more of the machine other work takes, the longer the gaps. That work may be
//! other nodes, a tunnel that carries this node's packets, or a hypervisor's other guests.
//!
//! A gap pays only if something may join the batch, so there are none until requests overlap, and no
//! long ones until many do.
//!
//! A full loop is as short of cores as can be. Writes can't afford longer turns there, but polls get
//! their longest gap. That ends with the first turn that leaves no work, so it never keeps a loop idle.
//!
//! Where no whole core is free for it, a crowded loop also takes its turns ahead of the other work.

use std::ops::Range;
use std::time::Duration;

use qgate_types::{Instant, Timing};

/// The gaps grow while other work takes from the first to the last of these shares of the cores.
/// `journal/crowded-machines.md` has the loads on either side.
const CROWDING: Range<f32> = 0.33..0.4;
/// With fewer connections busy at once, a long turn would gather too little to save anything.
const MANY_CONNECTIONS: usize = 8;
/// Where other work shares the cores, shorter turns would save the writes little time for their CPU.
const TURN_GAP_MIN: Duration = Duration::from_micros(200);
/// Longer ones would save little more. A write waits for about three of them.
const TURN_GAP_MAX: Duration = Duration::from_millis(2);
/// No gap between turns is longer than this fraction of the deadline.
const TURN_GAPS_PER_DEADLINE: u32 = 25;
/// Polls are most of the packets, and can wait for this many turns.
const TURNS_PER_POLL_GAP: u32 = 5;
/// A loop runs in real time with this many cores idle. With more, it would find a core anyway. With
/// fewer, it would starve the kernel's own workers, which a flush needs.
const REAL_TIME_IDLE_CORES: Range<f32> = 0.1..1.5;
/// For their sake it must also rest after this many turns. A limit in time would count a stall too.
const TURNS_WITHOUT_REST_MAX: u32 = 16;

/// The gaps that suit this machine and its load.
#[derive(Debug)]
pub struct Pace {
    deadline: Duration,
    /// How many busy connections are many.
    many: usize,
    cores: CoreUse,
    /// Until when several connections count as busy at once, and until when many do.
    several_until: Instant,
    many_until: Instant,
    is_full: bool,
    turns_without_rest: u32,
}

/// What has lately become of the cores that the node didn't use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CoreUse {
    /// The share of all its cores that other work took.
    pub others: f32,
    /// How many were idle, on average.
    pub idle: f32,
}

impl CoreUse {
    /// Whether other work takes much of the cores.
    pub fn is_shared(self) -> bool {
        self.others >= CROWDING.start
    }

    /// Whether it also leaves no whole one free.
    pub(crate) fn is_crowded(self) -> bool {
        self.is_shared() && self.idle < REAL_TIME_IDLE_CORES.end
    }

    /// Whether the node fills its cores by itself.
    pub(crate) fn is_all_own(self) -> bool {
        self.others + self.idle < CROWDING.start
    }
}

/// How long a loop lets work gather.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// The least time from one turn to the next.
    pub turn: Duration,
    /// The [longest](qgate_types::Timing::poll_gap) that a poll or its answer waits to share a packet.
    pub poll: Duration,
    /// The [longest](qgate_types::Timing::relay_gap) that they wait for a packet to a peer. A rest gathers them too.
    pub relay: Duration,
    /// The least time between two postings of the kept connections' notes, for which their replies wait.
    pub notes: Duration,
    /// The longest that a flush waits for more writes. A long turn has gathered them already.
    pub flush: Duration,
}

impl Pace {
    /// The pace for a plant with this deadline, on an idle machine.
    pub fn new(deadline: Duration) -> Self {
        let (cores, several_until, many_until, turns_without_rest) = Default::default();
        Self {
            deadline,
            many: MANY_CONNECTIONS,
            cores,
            several_until,
            many_until,
            is_full: false,
            turns_without_rest,
        }
    }

    /// Lets the turns grow long from so many busy connections on.
    pub fn with_many(self, many: usize) -> Self {
        Self { many, ..self }
    }

    /// Notes how many connections have requests under way. Those of one may be waiting for each other.
    pub fn handle_busy(&mut self, now: Instant, connections: usize) {
        if connections > 1 {
            self.several_until = now + self.deadline;
        }
        if connections >= self.many {
            self.many_until = now + self.deadline;
        }
    }

    /// Notes whether requests have long been waiting for the loop, and still are.
    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    /// Notes how the cores are being used.
    pub fn handle_cores(&mut self, cores: CoreUse) {
        self.cores = cores;
    }

    /// Notes that a turn begins, and whether the loop has slept since the last.
    pub fn begin_turn(&mut self, has_slept: bool) {
        self.turns_without_rest =
            if has_slept { 0 } else { self.turns_without_rest.saturating_add(1) };
    }

    /// The gaps for a turn at this time.
    pub fn gaps(&self, now: Instant) -> Gaps {
        if now >= self.several_until {
            return Gaps::default();
        }
        let longest = TURN_GAP_MAX.min(self.deadline / TURN_GAPS_PER_DEADLINE);
        let shortage = if now < self.many_until { self.shortage() } else { 0.0 };
        let gap = longest.mul_f32(shortage);
        let turn = if self.cores.is_shared() { gap.max(TURN_GAP_MIN.min(longest)) } else { gap };
        let is_full = self.is_full && now < self.many_until;
        Gaps {
            turn,
            relay: if turn.is_zero() { longest } else { Duration::ZERO },
            poll: if is_full { longest } else { gap } * TURNS_PER_POLL_GAP,
            notes: if now < self.many_until { longest } else { Duration::ZERO },
            flush: Timing::new(self.deadline).flush_wait().mul_f32(1.0 - shortage),
        }
    }

    /// Whether the loop should run ahead of the machine's other work.
    pub fn is_real_time(&self) -> bool {
        self.shortage() > 0.0
            && REAL_TIME_IDLE_CORES.contains(&self.cores.idle)
            && self.turns_without_rest < TURNS_WITHOUT_REST_MAX
    }

    /// From 0 with cores to spare, to 1.
    fn shortage(&self) -> f32 {
        ((self.cores.others - CROWDING.start) / (CROWDING.end - CROWDING.start)).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(1_000_000_000);

    /// The gaps for turns, polls and flushes, in tenths of a millisecond.
    fn gaps(deadline_ms: u64, others: f32, (busy, ms_ago): (usize, u64)) -> [u128; 3] {
        let mut pace = Pace::new(Duration::from_millis(deadline_ms));
        pace.handle_busy(NOW - Duration::from_millis(ms_ago), busy);
        pace.handle_cores(CoreUse { others, idle: 0.0 });
        let Gaps { turn, poll, flush, .. } = pace.gaps(NOW);
        [turn, poll, flush].map(|gap| (gap.as_micros() + 50) / 100)
    }

    #[test]
    fn a_lone_request_waits_for_nothing() {
        assert_eq!([(1, 0), (100, 60)].map(|busy| gaps(50, 1.0, busy)), [[0; 3]; 2]);
    }

    #[test]
    fn a_light_load_has_short_turns_even_on_a_crowded_machine() {
        assert_eq!(gaps(50, 1.0, (7, 0)), [2, 0, 30]);
    }

    #[test]
    fn turns_lengthen_only_as_other_work_takes_the_cores() {
        let all = [0.0, 0.3, 0.365, 0.5].map(|others| gaps(50, others, (8, 0)));
        assert_eq!(all, [[0, 0, 30], [0, 0, 30], [10, 50, 15], [20, 100, 0]]);
    }

    #[test]
    fn a_full_loop_gathers_only_polls_and_only_those_of_many_connections() {
        let ms = Duration::from_millis;
        for (busy, poll) in [(8, ms(10)), (7, ms(0))] {
            let mut pace = Pace::new(ms(50));
            pace.handle_busy(NOW, busy);
            let usual = pace.gaps(NOW);
            pace.set_full(true);
            assert_eq!(pace.gaps(NOW), Gaps { poll, ..usual });
            pace.set_full(false);
            assert_eq!(pace.gaps(NOW), usual);
        }
    }

    #[test]
    fn relayed_polls_wait_only_if_requests_overlap_and_the_loop_takes_no_rest() {
        let relay_gaps = [(2, 0.0), (1, 0.0), (2, 0.5)].map(|(busy, others)| {
            let mut pace = Pace::new(Duration::from_millis(50));
            pace.handle_busy(NOW, busy);
            pace.handle_cores(CoreUse { others, idle: 0.0 });
            pace.gaps(NOW).relay.as_millis()
        });
        assert_eq!(relay_gaps, [2, 0, 0]);
    }

    #[test]
    fn a_short_deadline_shortens_the_gaps_and_a_long_one_leaves_them() {
        assert_eq!(
            [10, 5000].map(|deadline| gaps(deadline, 1.0, (8, 0))),
            [[4, 20, 0], [20, 100, 0]]
        );
    }

    #[test]
    fn a_loop_runs_in_real_time_only_if_it_lacks_a_core_and_leaves_time_for_the_kernel() {
        let cases = [
            (0.5, 0.3, 15, true),
            (0.2, 0.3, 0, false),
            (0.5, 0.05, 0, false),
            (0.5, 3.0, 0, false),
            (0.5, 0.3, 16, false),
        ];
        for (others, idle, turns, is_real_time) in cases {
            let mut pace = Pace::new(Duration::from_millis(50));
            pace.handle_cores(CoreUse { others, idle });
            [false; 20].into_iter().chain([true]).for_each(|it| pace.begin_turn(it));
            (0..turns).for_each(|_| pace.begin_turn(false));
            assert_eq!(pace.is_real_time(), is_real_time, "{others}, {idle}, {turns}");
        }
    }
}
