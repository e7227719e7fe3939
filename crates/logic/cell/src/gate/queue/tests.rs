use std::time::Duration;

use qgate_chain::Origin;

use super::*;
use crate::config::CellId;

const MS: Duration = Duration::from_millis(1);
const CONTROLLER: ControllerId = ControllerId { cell: CellId(0), slot: 0 };
const BLOCK: [u8; 5] = [3, 0, 0, 0, 10];
const OTHER_BLOCK: [u8; 5] = [3, 0, 50, 0, 10];
/// Sets a register in [`BLOCK`].
const WRITE: [u8; 5] = [6, 0, 3, 0, 1];

/// A queue whose writes commit at once. Requests are numbered from 1 as they come.
#[derive(Default)]
struct Rig {
    queue: Queue,
    now: Instant,
    requests: u64,
    given_up: Vec<u64>,
}

impl Rig {
    /// One whose controller has been answering in `answer_time`.
    fn new(answer_time: Duration) -> Self {
        let mut rig = Self::default();
        for _ in 0..40 {
            rig.poll(0, &OTHER_BLOCK);
            rig.serve(Accepts::Anything, answer_time);
        }
        Self { requests: 0, ..rig }
    }

    fn requester(&mut self, connection: u64) -> Requester {
        self.requests += 1;
        Requester {
            peer: None,
            origin: Origin { incarnation: 1, sequence: self.requests },
            connection,
        }
    }

    fn poll(&mut self, station: u64, pdu: &[u8]) {
        let requester = self.requester(station);
        let poll = Poll::new(CONTROLLER, 1, pdu.into(), requester, 1);
        let (expires, barrier) = (Instant::NEVER, PollBarrier::None);
        let refused = self.queue.push_poll(QueuedPoll {
            poll,
            expires,
            barrier,
            earlier: Earlier::default(),
        });
        assert!(refused.is_none());
    }

    fn write(&mut self, station: u64) {
        let requester = self.requester(station);
        let (write, deadline) = (WriteRef { index: self.requests, tag: 0 }, self.now + 45 * MS);
        let queued = QueuedWrite {
            write,
            deadline,
            came_late: false,
            unit: 1,
            pdu: WRITE.into(),
            requester,
        };
        self.queue.push_write(queued).unwrap();
    }

    fn next(&mut self, accepts: Accepts) -> Option<Dispatch> {
        let (now, timing) = (self.now, Timing::new(50 * MS));
        let at = Readiness {
            now,
            timing,
            committed: u64::MAX,
            is_held: false,
            has_holds: false,
            is_contested: false,
        };
        assert!(self.queue.pop_expired_write(now).is_none(), "a write has expired");
        while let Some(poll) = self.queue.pop_obstructing_poll(at, accepts) {
            self.given_up.push(poll.requester.origin.sequence);
        }
        self.queue.next(CONTROLLER, at, accepts)
    }

    /// Answers a request, and gives the numbers of those that get the answer.
    fn answer(&mut self, request: Dispatch) -> Vec<u64> {
        match request {
            Dispatch::Write(permit) => {
                self.queue.handle_write_ended(self.now, permit.write, true);
                vec![permit.write.index]
            }
            Dispatch::Poll(poll) => {
                self.queue.handle_poll_ended(self.now, &poll, true);
                let served = std::iter::from_fn(|| self.queue.pop_served(&poll));
                served.map(|poll| poll.requester.origin.sequence).collect()
            }
            other => panic!("a queue never gives {other:?}"),
        }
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
    [(1, BLOCK), (2, OTHER_BLOCK), (3, BLOCK)].iter().for_each(|(it, pdu)| rig.poll(*it, pdu));
    let shared = rig.next(Accepts::Anything).unwrap();
    rig.poll(4, &BLOCK);
    assert_eq!(rig.answer(shared), [1, 3]);
    assert_eq!([(); 2].map(|()| rig.serve(Accepts::Anything, MS)), [[2], [4]]);
}

#[test]
fn a_poll_shares_nothing_before_its_station_s_earlier_requests_have_ended() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.write(1);
    rig.poll(1, &BLOCK);
    rig.poll(2, &BLOCK);
    rig.poll(3, &OTHER_BLOCK);
    rig.poll(3, &BLOCK);
    let write = rig.next(Accepts::Writes).unwrap();
    assert_eq!(rig.serve(Accepts::Polls(2), MS), [3]);
    let other = rig.next(Accepts::Polls(2)).unwrap();
    assert!(rig.next(Accepts::Polls(3)).is_none());
    assert_eq!([rig.answer(write), rig.answer(other)], [[1], [4]]);
    assert_eq!(rig.serve(Accepts::Polls(3), MS), [2, 5]);
}

#[test]
fn a_write_short_of_time_passes_its_station_s_polls_and_costs_only_those_of_its_registers() {
    let mut rig = Rig::new(5 * MS);
    for address in 0..18 {
        rig.poll(1, &if address == 12 { BLOCK } else { [3, 1, address, 0, 1] });
    }
    rig.write(1);
    let order: Vec<_> = (0..18).flat_map(|_| rig.serve(Accepts::Anything, 5 * MS)).collect();
    assert_eq!(order, [1, 2, 3, 4, 5, 6, 7, 19, 8, 9, 10, 11, 12, 14, 15, 16, 17, 18]);
    assert_eq!(rig.given_up, [13]);
}

#[test]
fn a_write_waits_for_its_station_s_poll_on_another_connection_as_long_as_it_can() {
    for (pdu, answered) in [(BLOCK, &[][..]), (OTHER_BLOCK, &[1])] {
        let mut rig = Rig::new(100 * MS);
        rig.poll(1, &pdu);
        let poll = rig.next(Accepts::Polls(2)).unwrap();
        rig.write(1);
        assert!(rig.next(Accepts::Writes).is_none());
        rig.now = rig.queue.backlog().due_at;
        assert_eq!(rig.serve(Accepts::Writes, MS), [2]);
        assert_eq!(rig.answer(poll), answered, "the answer might show the write");
    }
}

#[test]
fn screens_of_a_slow_controller_fall_into_step_and_one_that_stays_away_is_not_waited_for() {
    let mut rig = Rig::new(30 * MS);
    rig.poll(1, &BLOCK);
    let first = rig.next(Accepts::Polls(2)).unwrap();
    rig.poll(2, &BLOCK);
    assert!(rig.next(Accepts::Polls(3)).is_none());
    rig.now = rig.now + 30 * MS;
    assert_eq!(rig.answer(first), [1]);
    assert!(rig.next(Accepts::Polls(2)).is_none());
    rig.poll(1, &BLOCK);
    assert_eq!(rig.serve(Accepts::Polls(2), 30 * MS), [2, 3]);

    rig.poll(2, &BLOCK);
    assert!(rig.next(Accepts::Polls(2)).is_none());
    assert_eq!(rig.queue.backlog().due_at, rig.now + 10 * MS);
    rig.now = rig.now + 10 * MS;
    assert_eq!(rig.serve(Accepts::Polls(2), 30 * MS), [4]);
}
