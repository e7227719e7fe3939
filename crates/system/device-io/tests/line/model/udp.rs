//! A line that goes by UDP, on a network that loses datagrams.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::{Controller, Protocol};
use qgate_device::{Dial, DialError, Guard, Segment, SocketId, SocketPath, Sockets};
use qgate_modbus::Frame;

use super::TIMEOUT;
use super::clock::{self, now};
use super::network::unused_address;
use crate::requests::answer_to;
use crate::rig::{Fate, MS, Network, Rig};

#[derive(Default)]
struct Datagrams {
    /// The chance that one is lost, each way.
    loss: f64,
    answer_time: Duration,
    /// Each PDU that has left the node, and whether it arrived.
    sent: Vec<(Vec<u8>, bool)>,
    answers: VecDeque<(Instant, Vec<u8>)>,
}

fn rig(loss: f64, answer_time: Duration) -> Rig<Datagrams> {
    let settings =
        Controller { protocol: Protocol::Udp, timeout: TIMEOUT, ..Controller::default() };
    Rig::on(Datagrams { loss, answer_time, ..Datagrams::default() }, settings)
}

#[test]
fn no_write_is_sent_twice_and_only_an_answer_shows_that_one_arrived() {
    let (mut answered, mut unknown) = (0, 0);
    for seed in 0..10 {
        fastrand::seed(seed);
        let mut rig = rig(0.15, MS);
        rig.queue.forgets_holds = true;
        for _ in 0..40 {
            assert!(matches!(rig.read(1), Fate::Answered | Fate::Silence));
            let write = rig.queue_write(1, 20 * TIMEOUT);
            let fate = rig.fate(&write);
            let copies = rig.network.sent.iter().filter(|it| it.0 == write.pdu);
            match (fate, &Vec::from_iter(copies.map(|it| it.1))[..]) {
                (Fate::Answered, [true]) => answered += 1,
                (Fate::Unknown, [_]) => unknown += 1,
                other => panic!("seed {seed}: {other:?}"),
            }
        }
        assert_eq!(rig.queue.handshakes, [], "no new socket proves an old write gone");
    }
    assert!(answered > 200 && unknown > 50, "{answered} and {unknown}");
}

#[test]
fn max_connections_gives_a_slow_device_no_second_socket() {
    let mut rig = rig(0.0, 10 * MS);
    let (protocol, max_connections) = (Protocol::Udp, Some(4));
    rig.device.reconfigure_line(Controller { protocol, max_connections, ..Controller::default() });
    let polls = [(); 30].map(|()| rig.queue_poll(1, 1));
    assert!(polls.iter().all(|it| rig.fate(it) == Fate::Answered));
    assert_eq!(rig.report().connects, 1);
}

#[test]
fn a_lost_read_of_a_quick_device_costs_the_write_behind_it_nothing() {
    let mut rig = rig(0.0, MS);
    (0..3).for_each(|_| assert_eq!(rig.read(1), Fate::Answered));
    (rig.queue.keeps_order, rig.network.loss) = (true, 1.0);
    let (read, write) = (rig.queue_poll(1, 1), rig.queue_write(1, 45 * MS));
    rig.run_for(15 * MS);
    rig.network.loss = 0.0;
    assert_eq!([rig.fate(&read), rig.fate(&write)], [Fate::Answered, Fate::Answered]);
}

#[test]
fn a_slow_device_gets_each_request_once_and_may_answer_past_the_deadline() {
    let mut rig = rig(0.0, 300 * MS);
    for _ in 0..3 {
        assert_eq!(rig.read(1), Fate::Answered);
        let write = rig.queue_write(1, 45 * MS);
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
    assert_eq!((rig.network.sent.len(), rig.report().connects), (1 + 6, 1));
}

#[test]
fn a_device_is_in_reach_once_it_answers_and_until_a_probe_times_out() {
    let mut rig = rig(1.0, MS);
    rig.run_until(|rig| rig.queue.reached.is_some());
    assert_eq!(rig.queue.reached, Some(false));
    rig.assert_advice("didn't answer a datagram");
    rig.network.loss = 0.0;
    rig.run_until(|rig| rig.queue.reached == Some(true));

    rig.network.loss = 1.0;
    assert_eq!((rig.read(1), rig.queue.reached), (Fate::Silence, Some(true)));
    rig.run_for(TIMEOUT + 150 * MS);
    assert_eq!(rig.queue.reached, Some(false));
}

#[test]
fn it_is_served_again_within_five_timeouts_of_the_end_of_random_faults() {
    for seed in 0..60 {
        fastrand::seed(seed);
        let round_trip = [1, 10, 80][seed as usize % 3] * MS;
        let mut rig = rig(0.0, round_trip);
        for _ in 0..fastrand::u8(1..20) {
            rig.network.loss = fastrand::choice([0.0, 0.3, 1.0]).unwrap();
            rig.network.answer_time = fastrand::choice([round_trip, 2 * TIMEOUT]).unwrap();
            rig.exchange(true, TIMEOUT);
        }
        (rig.network.loss, rig.network.answer_time) = (0.0, round_trip);
        assert!(rig.outage(true, TIMEOUT, 5 * TIMEOUT) <= 5 * TIMEOUT, "seed {seed}");
    }
}

impl Network for Datagrams {
    type Sockets = Self;

    fn now() -> Instant {
        now()
    }

    fn sockets(&mut self) -> &mut Self {
        self
    }

    fn wait(&mut self, until: Instant) -> Vec<(SocketId, bool)> {
        loop {
            clock::tick();
            let has_answer = self.answers.front().is_some_and(|it| it.0 <= now());
            if has_answer || now() >= until {
                return Vec::from_iter(has_answer.then_some((SocketId::WRITES, false)));
            }
        }
    }
}

impl Sockets for Datagrams {
    fn now(&self) -> Instant {
        now()
    }

    fn configure(&mut self, _: &Controller) {}

    fn dial(&mut self, _: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        assert_eq!(dial, Dial { source: None, is_shared: false, is_ping: false });
        Ok(SocketPath { source: unused_address(), guard: Guard::Fence, retransmit_after: None })
    }

    fn is_established(&mut self, _: SocketId) -> io::Result<bool> {
        Ok(true)
    }

    fn is_current(&self, _: SocketId) -> bool {
        true
    }

    fn least_round_trip(&self, _: SocketId) -> Duration {
        Duration::ZERO
    }

    fn fence(&mut self, _: SocketId, limit: Instant) -> io::Result<Instant> {
        Ok(limit)
    }

    fn send(&mut self, _: Instant, _: SocketId, bytes: &[u8]) -> io::Result<usize> {
        let request = Frame::parse(bytes).unwrap().unwrap();
        assert_eq!(request.wire_len(), bytes.len());
        let arrives = fastrand::f64() >= self.loss;
        self.sent.push((request.pdu.to_vec(), arrives));
        if arrives && fastrand::f64() >= self.loss {
            let mut answer = Vec::new();
            Frame { pdu: &answer_to(request.pdu), ..request }.encode(&mut answer);
            self.answers.push_back((now() + self.answer_time, answer));
        }
        Ok(bytes.len())
    }

    fn sent_at(&self, _: SocketId) -> Option<Instant> {
        None
    }

    fn receive(&mut self, _: Instant, _: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let (_, answer) =
            self.answers.pop_front_if(|it| it.0 <= now()).ok_or(io::ErrorKind::WouldBlock)?;
        input.extend(&answer);
        Ok(answer.len())
    }

    fn acknowledge(&mut self, _: SocketId) -> io::Result<()> {
        Ok(())
    }

    fn interject(&mut self, socket: SocketId, segment: Segment<'_>) -> io::Result<()> {
        let Segment::Copy { bytes, .. } = segment else { panic!("{segment:?}") };
        self.send(now(), socket, bytes).map(drop)
    }

    fn unacknowledged_bytes(&self, _: SocketId) -> u64 {
        u64::MAX
    }

    fn unsent_bytes(&self, _: SocketId) -> u64 {
        0
    }

    fn half_close(&mut self, _: SocketId) -> io::Result<()> {
        Ok(())
    }

    fn close(&mut self, _: SocketId) {
        self.answers.clear();
    }

    fn silence(&mut self, _: SocketId) {}
}
