use std::time::Duration;

use qgate_chain::IdStyle;
use qgate_consensus::{Identity, NoDisk, Now};
use qgate_types::DELAY_MAX;

use super::*;
use crate::config::ControllerId;
use crate::host::Host;

const MS: Duration = Duration::from_millis(1);
const BLOCK: [u8; 5] = [3, 0, 0, 0, 10];
const OTHER_BLOCK: [u8; 5] = [3, 0, 50, 0, 10];
/// Sets a register in [`BLOCK`].
const WRITE: [u8; 5] = [6, 0, 3, 0, 1];

/// One connection, whose requests are numbered from 1. A write's sequence is 100 and up.
struct Rig {
    order: ConnectionOrder,
    host: Host<NoDisk>,
    now: Instant,
    poll_gap: Duration,
    /// That of the last write to be released.
    not_before: Instant,
    has_leader: bool,
    reuses_ids: bool,
    connection: u64,
    controller: ControllerConfig,
    turn: u16,
    sequence: u64,
}

impl Rig {
    fn with(pdus: &[[u8; 5]]) -> Self {
        let identity = Identity { name: "a".into(), incarnation: 1, boot: 1, secret: [0; 32] };
        let mut rig = Self {
            order: ConnectionOrder::new(),
            host: Host::new(qgate_consensus::Host::new(
                Now::default(),
                identity,
                Timing::new(DELAY_MAX),
                NoDisk,
            )),
            now: Instant(0),
            poll_gap: Duration::ZERO,
            not_before: Instant::NEVER,
            has_leader: true,
            reuses_ids: false,
            connection: 7,
            controller: ControllerConfig {
                name: "oven".into(),
                id: crate::DeviceId::new("192.0.2.1:502", 6001),
                device: "192.0.2.1:502".into(),
                deadline: Duration::from_millis(50),
                transit_max: Duration::from_secs(1),
                timeout: Duration::from_secs(1),
                max_in_flight: 1,
                meanings: Default::default(),
                polls_without_leader: true,
                is_serial: false,
                broadcast_unit_0: false,
                repeats: Default::default(),
                watch: Vec::new(),
                commanders: None,
            },
            turn: 0,
            sequence: 100,
        };
        pdus.iter().for_each(|pdu| rig.push(pdu));
        rig
    }

    fn push(&mut self, pdu: &[u8]) {
        assert!(self.offer(pdu));
    }

    fn offer(&mut self, pdu: &[u8]) -> bool {
        self.turn += 1;
        let request = Request {
            ticket: Ticket {
                connection: self.connection,
                number: 1,
                transaction: self.turn,
                unit: 1,
                function: pdu[0],
            },
            controller: ControllerId::default(),
            station_name: "",
            carrier: &qgate_types::Carrier::Tcp,
            denied: false,
            station: ([10, 0, 0, 1], 1).into(),
            arrival: Now { instant: self.now, ..Now::default() },
            came_at: Instant(0),
            open_for: Default::default(),
            is_undated: false,
            station_timeout: None,
            early_ms: 0,
            style: if self.reuses_ids { IdStyle::Reused } else { IdStyle::Changing },
            epoch: None,
            pdu,
        };
        let controller = self.controller.clone();
        let turn = self.turn.into();
        if pdu[0] == 3 {
            return self.order.push_poll(turn, &request, &controller);
        }
        let write = (turn, StationWrite::new(&mut self.host, &request, &controller));
        self.order.push_write(
            write,
            Access::Write,
            &request,
            (self.now, self.poll_gap),
            &controller,
        );
        true
    }

    fn end_write(&mut self, sequence: u64, has_run: bool) {
        self.order.end_write((7, sequence), has_run);
    }

    fn end_poll(&mut self, turn: Turn, answered_at: Option<Instant>) -> bool {
        self.order.end_poll((7, turn), answered_at).is_some()
    }

    /// The numbers of the requests that are released, with those given up negated.
    fn released(&mut self) -> Vec<i32> {
        let next = || {
            Some(match self.order.next(self.now, self.has_leader, self.sequence)? {
                Release::Poll => self.order.released_poll().1.ticket.transaction.into(),
                Release::GivenUp(ticket) => -i32::from(ticket.transaction),
                Release::Write { write, not_before, .. } => {
                    self.not_before = not_before;
                    self.sequence += 1;
                    write.ticket.transaction.into()
                }
            })
        };
        std::iter::from_fn(next).collect()
    }

    fn wait(&mut self) -> Duration {
        self.now = self.order.due_at;
        self.order.sweep(self.now);
        self.now.since(Instant(0))
    }
}

#[test]
fn a_poll_waits_for_every_earlier_write_whatever_it_reads() {
    let mut rig = Rig::with(&[WRITE, WRITE, OTHER_BLOCK]);
    assert_eq!(rig.released(), [1, 2]);
    rig.end_write(101, true);
    assert_eq!(rig.released(), [0; 0]);
    rig.end_write(100, true);
    assert_eq!(rig.released(), [3]);
}

#[test]
fn behind_a_held_write_only_polls_of_its_registers_wait_until_it_has_timed_out() {
    let mut rig = Rig::with(&[WRITE]);
    rig.now = rig.now + MS;
    [OTHER_BLOCK, BLOCK].iter().for_each(|pdu| rig.push(pdu));
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (50 * MS, vec![2]));
    assert_eq!((rig.wait(), rig.released()), (1050 * MS, vec![3]));
}

#[test]
fn a_write_waits_a_tenth_of_its_deadline_for_polls_of_other_registers() {
    let mut rig = Rig::with(&[OTHER_BLOCK, BLOCK, WRITE, [6, 0, 99, 0, 1]]);
    assert_eq!(rig.released(), [1, 2]);
    assert!(rig.end_poll(2, None));
    assert_eq!(rig.released(), [0; 0]);
    assert_eq!((rig.wait(), rig.released()), (5 * MS, vec![3, 4]));
}

#[test]
fn no_write_passes_a_poll_of_its_own_registers_when_that_tenth_is_over() {
    let mut rig = Rig::with(&[OTHER_BLOCK, BLOCK, WRITE, [6, 0, 99, 0, 1]]);
    assert_eq!(rig.released(), [1, 2]);
    for at in [5, 6, 26] {
        rig.now = Instant(0) + at * MS;
        rig.order.sweep(rig.now);
        assert_eq!(rig.released(), [0; 0], "at {at} ms");
    }
    assert!(rig.end_poll(2, None));
    assert_eq!(rig.released(), [3, 4]);
}

#[test]
fn a_write_short_of_time_gives_up_the_polls_of_its_registers_and_their_answers() {
    let mut rig = Rig::with(&[BLOCK, OTHER_BLOCK, WRITE]);
    assert_eq!(rig.released(), [1, 2]);
    assert_eq!((rig.wait(), rig.released()), (27 * MS, vec![3]));
    assert!(!rig.end_poll(1, Some(rig.now)) && rig.end_poll(2, None));
    assert_eq!(rig.released(), [-1]);
    assert!(rig.order.is_idle());
}

#[test]
fn a_poll_that_a_write_has_passed_is_given_up_only_if_that_write_has_run() {
    for (has_run, expected) in [(true, vec![-2, 4]), (false, vec![2])] {
        let mut rig = Rig::with(&[WRITE, BLOCK, WRITE]);
        assert_eq!(rig.released(), [1]);
        assert_eq!((rig.wait(), rig.released()), (25 * MS, vec![]));
        assert_eq!((rig.wait(), rig.released()), (27 * MS, vec![3]));
        rig.end_write(100, false);
        assert_eq!(rig.released(), [0; 0]);
        rig.push(&WRITE);
        rig.now = rig.now + 30 * MS;
        rig.end_write(101, has_run);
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
    rig.controller.timeout = 600 * MS;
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
fn a_connection_that_floods_leaves_room_for_another() {
    let mut rig = Rig::with(&vec![BLOCK; REQUESTS_MAX]);
    rig.connection = 8;
    (0..100).for_each(|_| rig.push(&BLOCK));
    rig.connection = 7;
    assert!(!rig.offer(&BLOCK));
}

#[test]
fn a_poll_that_a_write_has_passed_goes_again_on_a_new_route() {
    let mut rig = Rig { now: Instant(0) + 5 * MS, ..Rig::with(&[OTHER_BLOCK, WRITE]) };
    assert_eq!(rig.released(), [1, 2]);
    rig.order.reroute();
    assert_eq!(rig.released(), [1]);
}

#[test]
fn without_a_leader_a_write_runs_out_of_time_and_costs_no_poll() {
    let mut rig = Rig { has_leader: false, ..Rig::with(&[BLOCK, WRITE]) };
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (45 * MS, vec![2]));
}

#[test]
fn a_poll_that_came_without_a_quorum_is_not_given_up_even_once_that_is_back() {
    let mut rig = Rig::with(&[]);
    rig.order.set_stranded(true, 0);
    [BLOCK, WRITE].iter().for_each(|pdu| rig.push(pdu));
    assert_eq!(rig.released(), [1]);
    rig.order.set_stranded(false, 2);
    rig.order.reroute();
    assert_eq!(rig.released(), [1]);
    assert_eq!((rig.wait(), rig.released()), (45 * MS, vec![2]));
}

#[test]
fn a_connection_is_forgotten_once_it_has_nothing_under_way() {
    let mut rig = Rig::with(&[OTHER_BLOCK, WRITE]);
    assert_eq!(rig.released(), [1]);
    assert!(rig.end_poll(1, Some(rig.now + MS)) && rig.order.pipeline(7).is_some());
    assert_eq!(rig.released(), [2]);
    rig.end_write(100, true);
    assert_eq!(*rig.order.connections, [NOBODY]);
}

#[test]
fn a_poll_that_lay_unread_behind_a_moving_pipeline_is_not_given_up() {
    let mut rig = Rig::with(&[BLOCK]);
    assert_eq!(rig.released(), [1]);
    assert!(rig.end_poll(1, Some(Instant(0) + 2000 * MS)));
    rig.push(&BLOCK);
    rig.now = Instant(0) + 2100 * MS;
    assert_eq!(rig.released(), [2]);
}

#[test]
fn a_write_without_an_id_waits_out_a_lone_poll_but_passes_a_scan() {
    for (polls, wait) in [(1, 900), (2, 540)] {
        let mut rig = Rig::with(&[]);
        (rig.reuses_ids, rig.controller.deadline) = (true, 1_000 * MS);
        (0..polls).for_each(|_| rig.push(&BLOCK));
        rig.push(&WRITE);
        assert_eq!(rig.released().len(), polls);
        assert_eq!((rig.wait(), rig.released().len()), (wait * MS, 1));
    }
}

#[test]
fn while_polls_gather_a_write_spends_up_to_one_gap_of_that_tenth_at_the_leader() {
    let cases = [(10 * MS, 2, Duration::ZERO), (2 * MS, 2, 3 * MS), (10 * MS, 1, 5 * MS)];
    for (poll_gap, max_in_flight, released_at) in cases {
        let mut rig = Rig { poll_gap, ..Rig::with(&[OTHER_BLOCK]) };
        rig.controller.max_in_flight = max_in_flight;
        assert_eq!(rig.released(), [1]);
        rig.push(&WRITE);
        if !released_at.is_zero() {
            assert_eq!((rig.released(), rig.wait()), (vec![], released_at));
        }
        assert_eq!((rig.released(), rig.not_before), (vec![2], Instant(0) + 5 * MS));
    }
    let mut rig = Rig { poll_gap: 10 * MS, ..Rig::with(&[]) };
    rig.push(&WRITE);
    assert_eq!((rig.released(), rig.not_before), (vec![1], Instant(0)));
}

/// Bug 1317.
#[test]
fn a_former_route_s_answer_is_taken_only_until_a_later_poll_has_gone() {
    let mut rig = Rig::with(&[OTHER_BLOCK]);
    assert_eq!(rig.released(), [1]);
    rig.order.reroute();
    assert_eq!(rig.released(), [1]);
    assert!(rig.order.pipeline(7).unwrap().takes_old_answer(1, false));
    rig.push(&OTHER_BLOCK);
    assert_eq!(rig.released(), [2]);
    assert!(rig.end_poll(2, Some(Instant(0))));
    assert!(!rig.order.pipeline(7).unwrap().takes_old_answer(1, false));
}
