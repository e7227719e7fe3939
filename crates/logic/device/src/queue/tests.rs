use qgate_chain::{Origin, WriteRef};
use qgate_types::Pdu;

use super::writers::{CALLS_MAX, GRACE};
use super::*;
use crate::acknowledged::FOLLOW_UP_WAIT;
use crate::request::{Asker, RequestId, Requester};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const BLOCK: [u8; 5] = [3, 0, 0, 0, 10];
const OTHER_BLOCK: [u8; 5] = [3, 0, 50, 0, 10];

/// Stations 0 to 9 are on one host, 10 to 19 on the next, and so on.
fn address_of(station: u8) -> StationKey {
    std::net::SocketAddr::from(([10, 0, 0, station / 10], station.into())).into()
}

fn write_of(station: u8, index: u64) -> QueuedWrite {
    QueuedWrite {
        write: WriteRef { index, tag: 0 },
        deadline: Instant::NEVER,
        not_before: Instant(0),
        arrival: Instant(0),
        delay_max: None,
        came_late: false,
        unit: 1,
        pdu: Pdu::new(),
        requester: Requester { peer: None, origin: Origin { incarnation: 1, sequence: index } },
        station: address_of(station),
        has_own_id: true,
        may_command: true,
        is_suspect: false,
        leases: None,
    }
}

/// A queue whose requests are numbered from 1 as they come.
#[derive(Default)]
struct Rig {
    queue: Queue,
    now: Instant,
    requests: u64,
    poll_timeout: Option<Duration>,
    /// The stations that `commanded_by` leaves out.
    screens: Vec<u8>,
}

impl Rig {
    /// One whose controller has been answering in `answer_time`.
    fn new(answer_time: Duration) -> Self {
        let mut rig = Self::default();
        rig.queue.set_answer_time(answer_time);
        rig
    }

    fn poll(&mut self, station: u8, pdu: &[u8]) -> Option<Asker> {
        self.requests += 1;
        let origin = Origin { incarnation: 1, sequence: self.requests };
        let requester = Requester { peer: None, origin };
        let asker = Asker {
            requester,
            station: address_of(station),
            connection: station.into(),
            route: 1,
            outlasts_route: false,
            is_awaited: false,
        };
        let expires = self.poll_timeout.map_or(Instant::NEVER, |it| self.now + it);
        self.queue.poll_count = self.requests - 1;
        self.queue.push_poll((1, pdu), asker, expires, Duration::ZERO)
    }

    fn write(&mut self, station: u8) {
        self.requests += 1;
        let (arrival, may_command) = (self.now, !self.screens.contains(&station));
        let write = QueuedWrite { arrival, may_command, ..write_of(station, self.requests) };
        self.queue.push_write(write, Duration::ZERO).unwrap();
    }

    fn next(&mut self, accepts: Accepts) -> Option<Dispatch> {
        let (now, timing) = (self.now, Timing::new(50 * MS));
        let at = Readiness {
            now,
            timing,
            quorum: Quorum { committed: u64::MAX, links: &[], timing },
            barrier: None,
            read_when_held: Duration::ZERO,
        };
        self.queue.next(&at, accepts)
    }

    fn send_write(&mut self, station: u8) -> RequestId {
        self.write(station);
        let Some(Dispatch::Write(permit)) = self.next(Accepts::Commands) else {
            panic!("it waits")
        };
        RequestId::Write(permit.write)
    }

    /// Has these stations write in turn for six seconds.
    fn keep_writing(&mut self, stations: &[u8], pause: Duration) {
        let end = self.now + 6 * SECOND;
        while self.now < end {
            for &station in stations {
                self.now = self.now + pause;
                self.send_write(station);
            }
        }
    }

    /// Has a station write once, and then poll for a while.
    fn write_and_stay(&mut self, station: u8) {
        self.send_write(station);
        self.now = self.now + GRACE;
        self.poll(station, &BLOCK);
        self.serve(Accepts::Anything, MS);
    }

    fn leave(&mut self, station: u8) {
        self.name(station, true);
    }

    fn name(&mut self, station: u8, has_left: bool) {
        let (may_command, station) = (!self.screens.contains(&station), address_of(station));
        self.queue.handle_presence(self.now, Presence { station, may_command, has_left });
    }

    /// Lets a second pass, in which the `present` stations are named, and one of them polls.
    fn call_roll(&mut self, present: &[u8], polling: Option<(u8, Accepts)>) {
        self.now = self.now + SECOND;
        if let Some((station, accepts)) = polling {
            self.poll(station, &BLOCK);
            self.serve(accepts, MS);
        }
        present.iter().for_each(|&station| self.name(station, false));
        self.queue.call_roll(self.now);
    }

    fn hangs_up_after(&mut self, wait: Duration) -> bool {
        self.now = self.now + wait;
        matches!(self.next(Accepts::Commands), Some(Dispatch::Demand(Demand::HangUp { .. })))
    }

    /// Answers a request, and gives the numbers of those that get the answer.
    fn answer(&mut self, request: Dispatch) -> Vec<u64> {
        let Dispatch::Poll(poll) = request else { panic!("{request:?} is no poll") };
        self.queue.handle_poll_ended(self.now, &poll);
        let served = std::iter::from_fn(|| self.queue.pop_served(&poll));
        served.map(|it| it.asker.requester.origin.sequence).collect()
    }

    fn serve(&mut self, accepts: Accepts, answer_time: Duration) -> Vec<u64> {
        let request = self.next(accepts).expect("a request is ready");
        self.now = self.now + answer_time;
        self.answer(request)
    }
}

#[test]
fn twins_that_wait_together_share_a_request_and_none_joins_one_that_was_sent() {
    let mut rig = Rig::new(Duration::ZERO);
    [(1, BLOCK), (2, OTHER_BLOCK), (3, BLOCK)].iter().for_each(|(it, pdu)| _ = rig.poll(*it, pdu));
    let shared = rig.next(Accepts::Anything).unwrap();
    rig.poll(4, &BLOCK);
    assert_eq!(rig.answer(shared), [1, 3]);
    assert_eq!([(); 2].map(|()| rig.serve(Accepts::Anything, MS)), [[2], [4]]);
}

#[test]
fn a_poll_shares_nothing_before_its_station_s_earlier_polls_have_ended() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.poll(2, &BLOCK);
    rig.poll(3, &OTHER_BLOCK);
    rig.poll(3, &BLOCK);
    assert_eq!(rig.serve(Accepts::Readers(2), MS), [1]);
    let other = rig.next(Accepts::Readers(2)).unwrap();
    assert!(rig.next(Accepts::Readers(3)).is_none());
    assert_eq!(rig.answer(other), [2]);
    assert_eq!(rig.serve(Accepts::Readers(3), MS), [3]);
}

#[test]
fn a_greedy_host_delays_another_by_one_poll_and_crowds_out_only_itself() {
    let mut rig = Rig::new(Duration::ZERO);
    while rig.poll(1, &[3, 1, rig.requests as u8, 0, 1]).is_none() {}
    assert_eq!(rig.poll(10, &BLOCK).map(|refused| refused.connection), Some(1));
    let modest = rig.requests;
    assert_eq!([(); 3].map(|()| rig.serve(Accepts::Anything, MS)), [[1], [modest], [2]]);
}

#[test]
fn screens_of_a_slow_controller_fall_into_step_and_one_that_stays_away_is_not_waited_for() {
    let mut rig = Rig::new(30 * MS);
    rig.poll(1, &BLOCK);
    let first = rig.next(Accepts::Readers(2)).unwrap();
    rig.poll(2, &BLOCK);
    assert!(rig.next(Accepts::Readers(3)).is_none());
    rig.now = rig.now + 30 * MS;
    assert_eq!(rig.answer(first), [1]);
    assert!(rig.next(Accepts::Readers(2)).is_none());
    rig.poll(1, &BLOCK);
    assert_eq!(rig.serve(Accepts::Readers(2), 30 * MS), [2, 3]);

    rig.poll(2, &BLOCK);
    assert!(rig.next(Accepts::Readers(2)).is_none());
    assert_eq!(rig.queue.due_at, rig.now + 10 * MS);
    rig.now = rig.now + 10 * MS;
    assert_eq!(rig.serve(Accepts::Readers(2), 30 * MS), [4]);
}

#[test]
fn at_a_busy_controller_the_greediest_host_loses_its_newest_writes_to_another_host() {
    let (mut queue, mut index) = (Queue::default(), 0);
    let mut push = |queue: &mut Queue, host: u8| {
        index += 1;
        queue.push_write(write_of(10 * host, index), Duration::ZERO).unwrap();
        Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_excess_write(Instant(1))?.write.index)))
    };
    assert!([1, 1, 1, 1, 1, 1, 2].iter().all(|&host| push(&mut queue, host).is_empty()));
    queue.count_expired_write(Instant(0), 1);
    assert_eq!(push(&mut queue, 1), [0; 0]);
    assert_eq!(push(&mut queue, 3), [8, 6, 5]);
}

#[test]
fn polls_gather_until_their_time_has_come_or_they_fill_a_packet() {
    for (polls, waited, leave) in [(2, 7 * MS, false), (2, 8 * MS, true), (3, Duration::ZERO, true)]
    {
        let mut rig = Rig::default();
        for station in 0..polls {
            rig.poll(station, &BLOCK);
            // A later poll doesn't prolong the wait of the first.
            rig.queue.gather_polls(rig.now, rig.now + (8 + u32::from(station)) * MS, 3);
        }
        rig.now = rig.now + waited;
        assert_eq!(rig.next(Accepts::Anything).is_some(), leave, "{polls} after {waited:?}");
        assert!(leave || rig.queue.due_at == rig.now + MS);
    }
}

#[test]
fn a_write_takes_the_polls_that_gather_along_and_those_of_its_own_station_go_first() {
    let mut rig = Rig::default();
    for station in [1, 2] {
        rig.poll(station, &[3, 0, station, 0, 1]);
        rig.queue.gather_polls(rig.now, rig.now + 8 * MS, 4);
    }
    rig.write(2);
    let sent = std::iter::from_fn(|| match rig.next(Accepts::Anything)? {
        Dispatch::Poll(poll) => Some(poll.number),
        Dispatch::Write(permit) => Some(permit.write.index),
        Dispatch::Demand(_) => None,
    });
    assert_eq!(Vec::from_iter(sent), [2, 3, 1]);
}

#[test]
fn of_the_polls_that_gather_only_the_first_and_the_one_that_fills_the_packet_call_the_line() {
    let mut rig = Rig::default();
    let calls = [1, 2, 3, 4].map(|station| {
        rig.poll(station, &BLOCK);
        rig.queue.gather_polls(rig.now, rig.now + 8 * MS, 4);
        rig.queue.take_wakeup()
    });
    assert_eq!(calls, [true, false, false, true]);
}

#[test]
fn a_write_that_will_wait_out_a_device_s_pauses_takes_no_lease() {
    let push = |rig: &mut Rig| {
        rig.requests += 1;
        let write = QueuedWrite {
            deadline: rig.now + 45 * MS,
            arrival: rig.now,
            ..write_of(10, rig.requests)
        };
        rig.queue.push_write(write, Duration::ZERO).unwrap();
    };
    for (gap, is_leased) in [(MS / 2, true), (10 * MS, false)] {
        let mut rig = Rig::new(Duration::ZERO);
        (0..4).for_each(|_| push(&mut rig));
        for _ in 0..4 {
            rig.next(Accepts::Writes).unwrap();
            rig.now = rig.now + gap;
        }
        assert!(rig.queue.is_worth_a_lease(rig.now, &Timing::new(50 * MS)));
        (0..3).for_each(|_| push(&mut rig));
        assert_eq!(rig.queue.is_worth_a_lease(rig.now, &Timing::new(50 * MS)), is_leased);
    }
}

#[test]
fn other_stations_polls_leave_the_connection_for_writes_while_the_last_writer_is_silent() {
    let (mut rig, aside) = (Rig::new(Duration::ZERO), Accepts::Onlookers(1));
    rig.write(1);
    assert!(matches!(rig.next(Accepts::Commands), Some(Dispatch::Write(_))));
    rig.poll(2, &BLOCK);
    assert!(rig.next(aside).is_none());
    assert_eq!(rig.serve(Accepts::Commands, GRACE), [2]);

    // The writer's own poll must feed the watchdog, and so shares no onlooker's request.
    [2, 1, 3].into_iter().for_each(|station| _ = rig.poll(station, &BLOCK));
    assert!(rig.next(Accepts::Commands).is_none() && rig.queue.has_onlooker());
    assert_eq!(rig.serve(aside, MS), [3, 5]);
    assert!(rig.next(aside).is_none());
    assert_eq!(rig.serve(Accepts::Commands, MS), [4]);
    rig.poll(2, &BLOCK);
    assert_eq!(rig.serve(Accepts::Commands, MS), [6]);
}

#[test]
fn readers_pass_a_writer_s_polls_which_stay_with_its_writes() {
    let (mut rig, aside) = (Rig::new(50 * MS), Accepts::Readers(3));
    rig.send_write(1);
    [(1, BLOCK), (12, OTHER_BLOCK)].iter().for_each(|(station, pdu)| _ = rig.poll(*station, pdu));
    assert_eq!(rig.serve(aside, MS), [3]);
    // The writer's poll shares no reader's request, and waits for none.
    rig.poll(12, &BLOCK);
    let readers = rig.next(aside).unwrap();
    assert_eq!(rig.serve(Accepts::Writers, MS), [2]);
    assert_eq!(rig.answer(readers), [4]);
    rig.now = rig.now + SECOND;
    rig.poll(12, &BLOCK);
    assert!(rig.next(Accepts::Writers).is_none());
}

#[test]
fn a_new_leader_takes_nobody_for_a_reader_until_every_node_has_named_its_writers() {
    let mut rig = Rig::new(50 * MS);
    rig.queue.handle_takeover();
    rig.poll(12, &BLOCK);
    for _ in 0..2 {
        assert!(rig.next(Accepts::Readers(3)).is_none());
        rig.call_roll(&[], None);
    }
    assert_eq!(rig.serve(Accepts::Readers(3), MS), [1]);
}

/// How many writes a station gets through, each after the last one's answer, before a waiting poll goes.
fn writes_before_a_poll(answer_time: Duration, recipe: u32) -> u32 {
    let mut rig = Rig { poll_timeout: Some(SECOND), ..Rig::new(answer_time) };
    rig.send_write(1);
    rig.poll(12, &BLOCK);
    for sent in 1.. {
        rig.now = rig.now + answer_time;
        rig.queue.expect_next_write(rig.now, address_of(1), &Timing::new(50 * MS));
        if rig.next(Accepts::Anything).is_some() {
            return sent;
        }
        match sent < recipe {
            true => rig.write(1),
            false => rig.now = rig.queue.due_at,
        }
        if matches!(rig.next(Accepts::Anything).unwrap(), Dispatch::Poll(_)) {
            return sent;
        }
    }
    unreachable!()
}

#[test]
fn polls_keep_out_of_a_download_that_they_would_spoil_for_as_long_as_they_may_wait() {
    assert_eq!(writes_before_a_poll(50 * MS, 11), 11);
    assert_eq!(writes_before_a_poll(50 * MS, 100), 18);
    assert_eq!(writes_before_a_poll(30 * MS, 11), 1);
}

#[test]
fn the_line_hangs_up_once_for_the_last_visitor_unless_another_station_has_written() {
    let hang_ups = |steps: &[(&str, u8)]| {
        let mut rig = Rig::new(Duration::ZERO);
        for &(step, station) in steps {
            match step {
                "leaves" => rig.leave(station),
                _ => rig.write(station),
            }
            while step != "queues"
                && let Some(next) = rig.next(Accepts::Anything)
            {
                assert!(matches!(next, Dispatch::Write(_)));
            }
        }
        rig.now = rig.now + GRACE;
        std::iter::from_fn(|| rig.next(Accepts::Anything)).count()
    };
    assert_eq!(hang_ups(&[("writes", 1), ("leaves", 1)]), 1);
    assert_eq!(hang_ups(&[("queues", 1), ("leaves", 1)]), 1);
    assert_eq!(hang_ups(&[("writes", 2), ("queues", 1), ("leaves", 1)]), 0);
    assert_eq!(hang_ups(&[("writes", 1), ("writes", 2), ("leaves", 1), ("leaves", 2)]), 1);
    assert_eq!(hang_ups(&[("writes", 1), ("writes", 2), ("leaves", 1)]), 0);
    assert_eq!(hang_ups(&[("writes", 1), ("leaves", 1), ("writes", 2)]), 0);
}

#[test]
fn stations_that_write_once_take_nothing_from_one_that_feeds_the_watchdog_by_polls() {
    let mut rig = Rig::new(Duration::ZERO);
    let is_fed = |rig: &mut Rig, pause| {
        assert!(!rig.hangs_up_after(pause));
        rig.poll(1, &BLOCK);
        rig.serve(Accepts::Commands, MS) == [rig.requests]
    };
    (1..20).for_each(|station| _ = rig.send_write(station));
    assert!(is_fed(&mut rig, GRACE / 2));
    (2..20).for_each(|station| rig.leave(station));
    assert!(is_fed(&mut rig, 4 * GRACE));
    rig.leave(1);
    assert!(rig.hangs_up_after(GRACE));
}

#[test]
fn a_screen_that_once_wrote_does_not_hide_the_loss_of_a_station_that_has_taken_over() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.send_write(2);
    rig.send_write(1);
    for station in [2, 1, 2] {
        rig.poll(station, &BLOCK);
        rig.serve(Accepts::Anything, GRACE);
    }
    rig.leave(1);
    assert!(rig.hangs_up_after(GRACE));
}

#[test]
fn a_station_s_loss_is_shown_even_if_its_last_write_is_dropped() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.send_write(1);
    rig.write(1);
    rig.leave(1);
    assert!(rig.queue.pop_write_if(|_| true).is_some() && rig.hangs_up_after(GRACE));
}

#[test]
fn a_hang_up_waits_while_a_station_may_get_the_answer_that_follows_exception_5() {
    for end in ["it comes", "its station leaves", "it never comes"] {
        let mut rig = Rig::new(Duration::ZERO);
        let slow = rig.send_write(1);
        rig.queue.expect_follow_up(rig.now, (slow, address_of(1)), &[0x86, 5]);
        for _ in 0..2 {
            rig.send_write(2);
            rig.now = rig.now + GRACE;
        }
        rig.leave(2);
        assert!(!rig.hangs_up_after(FOLLOW_UP_WAIT / 2));
        match end {
            "it comes" => rig.queue.handle_follow_up(slow, &[6, 0, 0, 0, 0]),
            "its station leaves" => rig.leave(1),
            _ => rig.now = rig.now + FOLLOW_UP_WAIT / 2,
        }
        assert!(rig.hangs_up_after(MS), "{end}");
    }
}

#[test]
fn a_screen_s_polls_that_get_exception_5_do_not_put_a_hang_up_off_for_ever() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.send_write(1);
    rig.leave(1);
    assert!((0..2).any(|turn| {
        rig.queue.expect_follow_up(rig.now, (RequestId::Poll(turn), address_of(2)), &[0x83, 5]);
        rig.hangs_up_after(FOLLOW_UP_WAIT / 2)
    }));
}

#[test]
fn a_writer_is_there_only_while_its_node_says_so() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.send_write(1);
    for _ in 0..3 * CALLS_MAX {
        (1..CALLS_MAX).for_each(|_| rig.queue.call_roll(rig.now));
        rig.name(1, false);
        assert!(!rig.hangs_up_after(100 * GRACE));
    }
    (0..CALLS_MAX).for_each(|_| rig.queue.call_roll(rig.now));
    assert!(rig.hangs_up_after(GRACE));
}

#[test]
fn a_station_s_loss_is_shown_while_screens_that_wrote_before_and_after_it_stay() {
    for order in [&[1, 2][..], &[2, 1], &[2, 1, 3], &[2, 1, 2, 2]] {
        let mut rig = Rig::new(Duration::ZERO);
        order.iter().for_each(|&station| rig.write_and_stay(station));
        rig.leave(1);
        assert!(rig.hangs_up_after(GRACE), "the drive runs on: {order:?}");
    }
}

#[test]
// Open bug 1780.
#[should_panic(expected = "the drive stops")]
fn closing_a_screen_that_wrote_first_stops_no_drive_whose_station_only_polls() {
    let (mut rig, screen, station) = (Rig::new(Duration::ZERO), 2, 1);
    [screen, station].into_iter().for_each(|it| rig.write_and_stay(it));
    rig.leave(screen);
    assert!(!rig.hangs_up_after(GRACE), "the drive stops");
}

#[test]
fn commanded_by_spares_that_drive_and_still_shows_its_station_s_loss() {
    let (screen, station) = (2, 1);
    // The screen may have written before the plant file named the station.
    for is_named_first in [true, false] {
        let mut rig = Rig::new(Duration::ZERO);
        rig.screens.extend(is_named_first.then_some(screen));
        [screen, station].into_iter().for_each(|it| rig.write_and_stay(it));
        rig.screens.push(screen);
        rig.queue.writers.note_new_commanders();
        for _ in 0..2 * CALLS_MAX {
            rig.call_roll(&[screen, station], Some((station, Accepts::Commands)));
        }
        rig.keep_writing(&[screen], SECOND);
        // Its node is lost, and can say nothing.
        for _ in 0..2 * CALLS_MAX {
            rig.call_roll(&[station], Some((station, Accepts::Commands)));
        }
        assert!(!rig.hangs_up_after(GRACE));
        rig.leave(station);
        assert!(rig.hangs_up_after(GRACE));
    }
}

/// Bug 4042.
#[test]
fn a_station_that_may_no_longer_write_is_followed_until_it_leaves() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.write_and_stay(1);
    rig.screens.push(1);
    (0..2 * CALLS_MAX).for_each(|_| rig.call_roll(&[1], Some((1, Accepts::Commands))));
    assert!(!rig.hangs_up_after(GRACE), "the drive stops");
    rig.leave(1);
    assert!(rig.hangs_up_after(GRACE), "the drive runs on");
}

/// Bug 4045.
#[test]
fn a_named_station_is_silent_only_once_all_its_connections_are() {
    for (is_named, other, stops) in [(true, 2, false), (true, 12, true), (false, 2, true)] {
        let mut rig = Rig::new(Duration::ZERO);
        rig.queue.ways.has_commanders = is_named;
        [1, other].into_iter().for_each(|it| rig.write_and_stay(it));
        (0..CALLS_MAX).for_each(|_| rig.call_roll(&[1, other], Some((other, Accepts::Commands))));
        assert_eq!(rig.hangs_up_after(GRACE), stops, "{is_named}, {other}");
    }
}

/// Bug 4041.
#[test]
fn reads_follow_the_write_of_their_connection_or_of_their_host_where_addresses_differ() {
    for (differ_by_address, has_commanders, at_first, later) in [
        (false, false, [false, true, true], [false, true, true]),
        (true, false, [false, false, true], [false, false, true]),
        (true, true, [false, false, true], [true; 3]),
    ] {
        let mut rig = Rig { screens: vec![1], ..Rig::default() };
        rig.queue.ways.differ_by_address = differ_by_address;
        rig.queue.ways.has_commanders = has_commanders;
        let are_readers = |rig: &Rig| [1, 2, 12].map(|it| rig.queue.is_reader(address_of(it)));
        rig.send_write(1);
        rig.call_roll(&[1], None);
        assert_eq!(are_readers(&rig), at_first);
        (0..2 * CALLS_MAX).for_each(|_| rig.call_roll(&[1], None));
        assert_eq!(are_readers(&rig), later);
    }
}

#[test]
fn the_loss_of_any_of_twelve_steady_writers_is_shown_while_the_others_write_on() {
    for lost in 1..=12 {
        let mut rig = Rig::new(Duration::ZERO);
        rig.keep_writing(&Vec::from_iter(1..=12), 20 * MS);
        rig.leave(lost);
        // One more connects just then, from the same host.
        [lost % 12 + 1, lost / 10 * 19].into_iter().for_each(|it| _ = rig.send_write(it));
        assert!(rig.hangs_up_after(GRACE), "the drive runs on");
    }
}

#[test]
fn the_loss_of_a_station_that_wrote_once_is_shown_while_a_screen_writes_steadily() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.write_and_stay(1);
    rig.keep_writing(&[12], SECOND);
    rig.leave(1);
    assert!(rig.hangs_up_after(GRACE), "the drive runs on");
}

#[test]
fn a_station_that_connects_again_does_not_hide_the_loss_of_one_that_left_with_it() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.keep_writing(&[1, 12], 100 * MS);
    [1, 12].into_iter().for_each(|station| rig.leave(station));
    rig.send_write(2);
    assert!(rig.hangs_up_after(GRACE), "the drive runs on");
}

#[test]
fn no_stream_of_visitors_or_of_waiting_writes_puts_a_hang_up_off() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.write_and_stay(1);
    rig.leave(1);
    for visitor in 2..6 {
        rig.now = rig.now + GRACE / 5;
        rig.send_write(visitor);
        rig.leave(visitor);
    }
    rig.write(12);
    assert!(rig.hangs_up_after(GRACE / 5), "the drive runs on");
}

#[test]
fn a_last_write_that_comes_after_the_hang_up_gets_another() {
    let mut rig = Rig::new(Duration::ZERO);
    [1, 12].into_iter().for_each(|station| rig.write_and_stay(station));
    rig.leave(1);
    assert!(rig.hangs_up_after(GRACE));
    rig.send_write(1);
    rig.leave(1);
    assert!(rig.hangs_up_after(GRACE), "the drive runs on");
}

#[test]
fn a_new_leader_shows_the_loss_of_a_station_that_wrote_under_the_last() {
    for is_lost_with_the_leader in [false, true] {
        let mut rig = Rig::new(Duration::ZERO);
        rig.queue.handle_takeover();
        for _ in 0..CALLS_MAX {
            match is_lost_with_the_leader {
                true => rig.call_roll(&[], None),
                false => rig.call_roll(&[1], Some((1, Accepts::Commands))),
            }
        }
        rig.leave(1);
        assert_eq!(rig.hangs_up_after(GRACE), !is_lost_with_the_leader);
        rig.poll(2, &BLOCK);
        assert!(rig.next(Accepts::Commands).is_none(), "a screen feeds the watchdog");
    }
}

#[test]
fn so_it_does_in_its_first_moment_and_beside_another_writer() {
    for writers in [&[12][..], &[12, 1], &[1, 12]] {
        let mut rig = Rig { now: Instant::default() + SECOND, ..Rig::default() };
        rig.queue.handle_takeover();
        writers.iter().for_each(|&station| _ = rig.send_write(station));
        rig.leave(1);
        rig.send_write(12);
        assert!(rig.hangs_up_after(GRACE), "the drive runs on: {writers:?}");
    }
}

#[test]
fn a_station_that_hangs_is_not_covered_for_by_a_screen_that_wrote_later() {
    let mut rig = Rig::new(Duration::ZERO);
    [1, 2].into_iter().for_each(|station| rig.write_and_stay(station));
    (0..CALLS_MAX).for_each(|_| rig.call_roll(&[1, 2], Some((2, Accepts::Commands))));
    assert!(rig.hangs_up_after(GRACE), "the drive runs on");
    // The screen's polls then keep off the address that wrote, and one hang-up is enough.
    rig.poll(2, &BLOCK);
    assert!(rig.next(Accepts::Commands).is_none(), "the screen feeds the watchdog");
    rig.serve(Accepts::Onlookers(1), MS);
    for _ in 0..2 * CALLS_MAX {
        rig.call_roll(&[1, 2], Some((2, Accepts::Anything)));
        assert!(!rig.hangs_up_after(GRACE));
    }
}

#[test]
fn a_drive_counts_as_commanded_until_its_connection_is_sure_to_end() {
    let mut rig = Rig::new(Duration::ZERO);
    assert!(!rig.queue.writers.are_in_command());
    [1, 2].into_iter().for_each(|station| rig.write_and_stay(station));
    rig.send_write(3);
    rig.leave(3);
    assert!(rig.queue.writers.are_in_command(), "a visitor ends no connection");
    rig.leave(2);
    assert!(!rig.queue.writers.are_in_command() && rig.hangs_up_after(GRACE));
    assert!(rig.queue.writers.are_in_command());
}

#[test]
fn a_silence_that_the_device_can_see_for_itself_ends_no_connection() {
    for screen in [None, Some((2, Accepts::Onlookers(1)))] {
        let mut rig = Rig::new(Duration::ZERO);
        rig.send_write(1);
        for _ in 0..2 * CALLS_MAX {
            rig.call_roll(&[1], screen);
            assert!(!rig.hangs_up_after(GRACE));
        }
    }
}

#[test]
fn nor_does_that_of_a_station_that_awaits_the_answer_after_exception_5() {
    let mut rig = Rig::new(Duration::ZERO);
    let slow = rig.send_write(1);
    rig.queue.expect_follow_up(rig.now, (slow, address_of(1)), &[0x86, 5]);
    (0..2 * CALLS_MAX).for_each(|_| rig.call_roll(&[1], Some((2, Accepts::Anything))));
    rig.queue.handle_follow_up(slow, &[6, 0, 0, 0, 0]);
    assert!(!rig.hangs_up_after(GRACE));
}
