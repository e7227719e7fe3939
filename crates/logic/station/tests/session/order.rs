//! Which of a connection's requests may go on.

use std::time::Duration;

use qgate_station::{Outlook, Release, Settings, Taken};
use qgate_types::{Instant, Reply, Timing};

use crate::rig::{self, MS, SETTINGS, mbap};

const BLOCK: [u8; 5] = [3, 0, 0, 0, 10];
const OTHER_BLOCK: [u8; 5] = [3, 0, 50, 0, 10];
/// Sets a register in [`BLOCK`].
const WRITE: [u8; 5] = [6, 0, 3, 0, 1];

/// One connection and its cell. Its requests are numbered from 1.
struct Rig {
    station: rig::Rig,
    outlook: Outlook,
    start: Instant,
    due_at: Instant,
    /// That of the last write to be released.
    not_before: Instant,
    count: u16,
}

impl Rig {
    fn with(pdus: &[[u8; 5]]) -> Self {
        let mut rig = Self::under(50 * MS);
        pdus.iter().for_each(|pdu| rig.push(pdu));
        rig
    }

    fn under(deadline: Duration) -> Self {
        let station = rig::Rig::new(Settings { deadline, ..SETTINGS });
        let outlook = Outlook {
            now: station.wire.now,
            timing: Timing::new(deadline),
            timeout: 1000 * MS,
            transit_max: 1000 * MS,
            is_stranded: false,
            spares_polls_until: Instant(0),
        };
        let (start, never) = (outlook.now, Instant::NEVER);
        Self { station, outlook, start, due_at: never, not_before: never, count: 0 }
    }

    fn push(&mut self, pdu: &[u8]) {
        self.push_under(self.count + 1, pdu);
    }

    fn push_under(&mut self, id: u16, pdu: &[u8]) {
        self.count += 1;
        self.station.send(&mbap(id, 1, pdu));
        self.station.read_only(|it| if it.pdu[0] == 3 { Taken::Poll } else { rig::WRITE });
    }

    /// Lets the time pass up to so many milliseconds after the start.
    fn reach(&mut self, ms: u32) {
        self.station.wire.now = self.start + ms * MS;
    }

    fn end_write(&mut self, number: u32, has_run: bool) {
        let end = (Reply::Silence, Instant::NEVER);
        self.station.session.end_write(number - 1, end, Some(has_run));
    }

    fn end_poll(&mut self, number: u32, is_answered: bool) -> bool {
        let answer = if is_answered { Ok(&[3][..]) } else { Err(&Reply::Silence) };
        self.station.session.end_poll(self.station.wire.now, number - 1, answer, 0).is_some()
    }

    /// The numbers of the requests that are released, with those given up negated.
    fn released(&mut self) -> Vec<i32> {
        self.outlook.now = self.station.wire.now;
        let next = || {
            Some(match self.station.session.release(&self.outlook, &mut self.due_at)? {
                Release::Poll(poll) => poll.header.number as i32 + 1,
                Release::GivenUp(number) => -(number as i32 + 1),
                Release::Write(write) => {
                    self.not_before = write.not_before;
                    write.header.number as i32 + 1
                }
            })
        };
        std::iter::from_fn(next).collect()
    }

    fn wait(&mut self) -> Duration {
        self.station.wire.now = std::mem::replace(&mut self.due_at, Instant::NEVER);
        self.station.wire.now.since(self.start)
    }
}

#[test]
fn a_poll_waits_for_every_earlier_write_whatever_it_reads() {
    let mut rig = Rig::with(&[WRITE, WRITE, OTHER_BLOCK]);
    assert_eq!(rig.released(), [1, 2]);
    rig.end_write(2, true);
    assert_eq!(rig.released(), [0; 0]);
    rig.end_write(1, true);
    assert_eq!(rig.released(), [3]);
}

#[test]
fn behind_a_held_write_only_polls_of_its_registers_wait_until_it_has_timed_out() {
    let mut rig = Rig::with(&[WRITE]);
    rig.reach(1);
    [OTHER_BLOCK, BLOCK].iter().for_each(|pdu| rig.push(pdu));
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (50 * MS, vec![2]));
    assert_eq!((rig.wait(), rig.released()), (1050 * MS, vec![3]));
}

#[test]
fn a_write_waits_a_tenth_of_its_deadline_for_polls_of_other_registers() {
    let mut rig = Rig::with(&[OTHER_BLOCK, BLOCK, WRITE, [6, 0, 99, 0, 1]]);
    assert_eq!(rig.released(), [1, 2]);
    assert!(rig.end_poll(2, false));
    assert_eq!(rig.released(), [0; 0]);
    assert_eq!((rig.wait(), rig.released()), (5 * MS, vec![3, 4]));
}

#[test]
fn no_write_passes_a_poll_of_its_own_registers_when_that_tenth_is_over() {
    let mut rig = Rig::with(&[OTHER_BLOCK, BLOCK, WRITE, [6, 0, 99, 0, 1]]);
    assert_eq!(rig.released(), [1, 2]);
    for at in [5, 6, 26] {
        rig.reach(at);
        assert_eq!(rig.released(), [0; 0], "at {at} ms");
    }
    assert!(rig.end_poll(2, false));
    assert_eq!(rig.released(), [3, 4]);
}

#[test]
fn a_write_short_of_time_gives_up_the_polls_of_its_registers_and_their_answers() {
    let mut rig = Rig::with(&[BLOCK, OTHER_BLOCK, WRITE]);
    assert_eq!(rig.released(), [1, 2]);
    assert_eq!((rig.wait(), rig.released()), (27 * MS, vec![3]));
    assert!(!rig.end_poll(1, true) && rig.end_poll(2, false));
    assert_eq!(rig.released(), [-1]);
    assert_eq!(rig.station.session.open_polls(), 0);
}

#[test]
fn a_poll_that_a_write_has_passed_is_given_up_only_if_that_write_has_run() {
    for (has_run, expected) in [(true, vec![-2, 4]), (false, vec![2])] {
        let mut rig = Rig::with(&[WRITE, BLOCK, WRITE]);
        assert_eq!(rig.released(), [1]);
        assert_eq!((rig.wait(), rig.released()), (25 * MS, vec![]));
        assert_eq!((rig.wait(), rig.released()), (27 * MS, vec![3]));
        rig.end_write(1, false);
        assert_eq!(rig.released(), [0; 0]);
        rig.push(&WRITE);
        rig.reach(57);
        rig.end_write(3, has_run);
        assert_eq!(rig.released(), expected);
    }
}

#[test]
fn a_poll_that_a_write_of_unknown_fate_has_passed_is_never_sent() {
    let mut rig = Rig::with(&[WRITE, BLOCK, WRITE]);
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (25 * MS, vec![]));
    assert_eq!((rig.wait(), rig.released()), (27 * MS, vec![3]));
    assert_eq!((rig.wait(), rig.released()), (45 * MS, vec![]));
    assert_eq!((rig.wait(), rig.released()), (1050 * MS, vec![-2]));
}

#[test]
fn a_read_back_waits_for_as_long_as_its_write_may_be_in_transit() {
    let mut rig = Rig::with(&[]);
    rig.outlook.timeout = 600 * MS;
    [WRITE, BLOCK].iter().for_each(|pdu| rig.push(pdu));
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (1050 * MS, vec![2]));
}

#[test]
fn a_poll_has_one_timeout_for_its_turn_and_another_for_its_answer() {
    let mut rig = Rig::with(&[BLOCK]);
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (2050 * MS, vec![-1]));
}

#[test]
fn a_poll_that_a_write_has_passed_goes_again_on_a_new_route() {
    let mut rig = Rig::with(&[OTHER_BLOCK, WRITE]);
    rig.reach(5);
    assert_eq!(rig.released(), [1, 2]);
    rig.station.session.reroute();
    assert_eq!(rig.released(), [1]);
}

#[test]
fn without_a_leader_a_write_runs_out_of_time_and_costs_no_poll() {
    let mut rig = Rig::with(&[BLOCK, WRITE]);
    rig.outlook.is_stranded = true;
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (45 * MS, vec![2]));
}

#[test]
fn a_poll_that_came_without_a_quorum_is_not_given_up_even_once_that_is_back() {
    let mut rig = Rig::with(&[]);
    rig.outlook.is_stranded = true;
    [BLOCK, WRITE].iter().for_each(|pdu| rig.push(pdu));
    assert_eq!(rig.released(), [1]);
    rig.outlook.is_stranded = false;
    rig.station.session.spare_open_polls();
    rig.station.session.reroute();
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (45 * MS, vec![2]));
}

#[test]
fn deferred_polls_wait_and_then_keep_their_order() {
    let mut rig = Rig::with(&[BLOCK, OTHER_BLOCK]);
    rig.station.session.defers_polls = true;
    assert_eq!(rig.released(), [0; 0]);
    rig.station.session.defers_polls = false;
    assert_eq!(rig.released(), [1, 2]);
}

#[test]
fn a_write_cannot_end_twice() {
    let mut rig = Rig::with(&[WRITE]);
    assert_eq!(rig.released(), [1]);
    rig.end_write(1, true);
    let again = std::panic::AssertUnwindSafe(|| rig.end_write(1, true));
    assert!(std::panic::catch_unwind(again).is_err());
}

#[test]
fn a_poll_that_lay_unread_behind_a_moving_pipeline_is_not_given_up() {
    let mut rig = Rig::with(&[BLOCK]);
    assert_eq!(rig.released(), [1]);
    rig.station.send(&mbap(2, 1, &BLOCK));
    rig.reach(2000);
    assert!(rig.end_poll(1, true));
    rig.station.read_only(|_| Taken::Poll);
    rig.reach(2100);
    assert_eq!(rig.released(), [2]);
}

#[test]
fn a_write_without_an_id_waits_out_a_lone_poll_but_passes_a_scan() {
    for (polls, wait) in [(1, 900), (2, 540)] {
        let mut rig = Rig::under(1_000 * MS);
        rig.station.session.station.timeout = None;
        // The write has the id that opened the connection, and no open poll has.
        rig.station.exchange(&mbap(0, 1, &BLOCK));
        (0..polls).for_each(|_| rig.push(&BLOCK));
        rig.push_under(0, &WRITE);
        assert_eq!(rig.released().len(), polls);
        assert_eq!((rig.wait(), rig.released().len()), (wait * MS, 1));
    }
}

#[test]
fn while_polls_gather_a_write_spends_up_to_one_gap_of_that_tenth_at_the_leader() {
    for (poll_gap, released_at) in
        [(10 * MS, Duration::ZERO), (2 * MS, 3 * MS), (Duration::ZERO, 5 * MS)]
    {
        let mut rig = Rig::with(&[OTHER_BLOCK]);
        rig.outlook.timing.poll_gap = poll_gap;
        assert_eq!(rig.released(), [1]);
        rig.push(&WRITE);
        if !released_at.is_zero() {
            assert_eq!((rig.released(), rig.wait()), (vec![], released_at));
        }
        assert_eq!((rig.released(), rig.not_before), (vec![2], rig.start + 5 * MS));
    }
    let mut rig = Rig::with(&[WRITE]);
    rig.outlook.timing.poll_gap = 10 * MS;
    assert_eq!((rig.released(), rig.not_before), (vec![1], Instant(0)));
}

/// Bug 1317.
#[test]
fn a_former_route_s_answer_is_taken_only_until_a_later_poll_has_gone() {
    let mut rig = Rig::with(&[OTHER_BLOCK]);
    assert_eq!(rig.released(), [1]);
    rig.station.session.reroute();
    assert_eq!(rig.released(), [1]);
    assert!(rig.station.session.takes_old_answer(0, false));
    rig.push(&OTHER_BLOCK);
    assert_eq!(rig.released(), [2]);
    assert!(rig.end_poll(2, true));
    assert!(!rig.station.session.takes_old_answer(0, false));
}
