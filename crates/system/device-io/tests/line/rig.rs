//! The node's side: a first-come queue, and an event loop for one line.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::{Instant, Timing};
use qgate_chain::{
    DropReason, Origin, PutOff, PutOffNews, Record, Summary, Topic, WallTime, WriteRef,
};
use qgate_config::Controller;
use qgate_device::{
    self as real, Accepts, Authority, Backlog, Demand, Line, Poll, Queue, QueuedWrite, Readiness,
    Report, RequestId, RequestSource, Requester, SocketId, Sockets, Succession, Supersedes,
    WriteResult,
};
use qgate_priority::Mutex;

use crate::requests::answer_to;

pub(crate) const MS: Duration = Duration::from_millis(1);
/// Stands for "never" in a test that is not about time.
pub(crate) const AMPLE: Duration = Duration::from_secs(15);
/// Polls of this unit stand for those of a screen that hasn't written.
pub(crate) const WATCHED: u8 = 177;

/// The writes to this unit come from a station that always sends the same id.
pub(crate) const FIXED_ID_UNIT: u8 = 40;

/// A line's sockets, with their clock and their events.
pub(crate) trait Network {
    type Sockets: Sockets;

    fn now() -> Instant;

    fn sockets(&mut self) -> &mut Self::Sockets;

    /// Waits for sockets that have news, and says of each whether it is ending.
    fn wait(&mut self, until: Instant) -> Vec<(SocketId, bool)>;
}

pub(crate) struct Rig<N> {
    pub(crate) line: Line,
    pub(crate) queue: Script,
    pub(crate) network: N,
    settings: Controller,
}

thread_local! {
    /// Each request of a test has an address of its own, so its answer is unlike any other.
    static LAST_ADDRESS: Cell<u16> = const { Cell::new(100) };
}

#[derive(Default)]
pub(crate) struct Script {
    pub(crate) wanted: bool,
    pub(crate) is_follower: bool,
    pub(crate) has_predecessor: bool,
    /// An earlier leader's write may still be on its way.
    pub(crate) inherits_write: bool,
    pub(crate) has_writers: bool,
    pub(crate) is_deposed: bool,
    pub(crate) lease_ends_at: Option<Instant>,
    pub(crate) waiting: VecDeque<Dispatch>,
    pub(crate) reached: Option<bool>,
    pub(crate) is_working: bool,
    pub(crate) handshakes: Vec<Supersedes>,
    pub(crate) late: HashMap<Order, Duration>,
    /// The ids of the writes that the device has been shown never to have answered.
    pub(crate) ignored: Vec<u64>,
    /// It has only the line's notes on exception 5.
    pub(crate) chain: Summary,
    /// The writes of any leader since their units last answered one.
    pub(crate) unanswered: Arc<Mutex<Vec<Order>>>,
    in_flight: Vec<Order>,
    pub(crate) sequels: Vec<(u64, Vec<u8>)>,
    /// When the latest write that was answered had left.
    pub(crate) sent_at: Instant,
    last_unit: Option<u8>,
    /// The units of the writes whose time ran out.
    expired: Vec<u8>,
    address: Option<std::net::IpAddr>,
    /// Stands in for a pause of the process just after it has taken a write from the queue.
    pub(crate) pause_on_write: Option<fn()>,
    fates: HashMap<Order, Fate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Order {
    pub(crate) unit: u8,
    pub(crate) pdu: Vec<u8>,
}

/// What a script has waiting.
pub(crate) enum Dispatch {
    Write(Permit),
    Poll(Order),
    Demand(Demand),
}

/// A write and its deadline.
pub(crate) struct Permit(pub(crate) Order, pub(crate) Instant);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// With the very answer that the scripted device gives to this request.
    Answered,
    AnsweredWith(Vec<u8>),
    Delivered,
    NotSent(DropReason),
    Unknown,
    /// A poll got no answer.
    Silence,
}

impl<N: Network> Rig<N> {
    pub(crate) fn on(mut network: N, settings: Controller) -> Self {
        let queue = Script { wanted: true, ..Script::default() };
        let line = Line::new(settings.clone(), network.sockets());
        Self { line, queue, network, settings }
    }

    pub(crate) fn queue_write(&mut self, unit: u8, within: Duration) -> Order {
        let order = self.order(unit, 6, 7);
        self.queue.waiting.push_back(Dispatch::Write(Permit(order.clone(), N::now() + within)));
        order
    }

    pub(crate) fn queue_poll(&mut self, unit: u8, registers: u8) -> Order {
        let order = self.order(unit, 3, registers);
        self.queue.waiting.push_back(Dispatch::Poll(order.clone()));
        order
    }

    /// Sends any PDU as a write, and waits for its fate.
    pub(crate) fn write_pdu(&mut self, pdu: &[u8]) -> Fate {
        let order = self.queue_pdu(1, pdu);
        self.fate(&order)
    }

    pub(crate) fn queue_pdu(&mut self, unit: u8, pdu: &[u8]) -> Order {
        let order = Order { unit, pdu: pdu.to_vec() };
        self.queue.last_unit = Some(unit);
        self.queue.waiting.push_back(Dispatch::Write(Permit(order.clone(), N::now() + AMPLE)));
        order
    }

    pub(crate) fn write(&mut self, unit: u8) -> Fate {
        let order = self.queue_write(unit, AMPLE);
        self.fate(&order)
    }

    pub(crate) fn read(&mut self, unit: u8) -> Fate {
        let order = self.queue_poll(unit, 1);
        self.fate(&order)
    }

    pub(crate) fn fate(&mut self, order: &Order) -> Fate {
        self.run_until(|rig| rig.queue.fates.contains_key(order));
        self.queue.fates[order].clone()
    }

    pub(crate) fn run_until(&mut self, done: impl Fn(&Self) -> bool) {
        let finished = self.run(AMPLE, done);
        assert!(finished, "the line hangs: {:?}", self.report());
    }

    pub(crate) fn run_for(&mut self, span: Duration) {
        self.run(span, |_| false);
    }

    #[track_caller]
    pub(crate) fn assert_advice(&self, setting: &str) {
        let diagnosis = self.report().diagnosis.unwrap_or_default();
        assert!(diagnosis.contains(setting), "{diagnosis:?} should name {setting}");
    }

    /// Does what the diagnosis says about `key`, by way of the plant file's own syntax.
    #[track_caller]
    pub(crate) fn follow_advice(&mut self, key: &str) {
        self.assert_advice(&format!("{key} = "));
        let diagnosis = self.report().diagnosis.unwrap();
        let value =
            diagnosis.split(&format!("{key} = ")).nth(1).unwrap().split([' ', ';', ',']).next();
        let mut table = toml::Table::try_from(&self.settings).unwrap();
        table.extend(format!("{key} = {}", value.unwrap()).parse::<toml::Table>().unwrap());
        self.settings = table.try_into().unwrap();
        self.line.reconfigure(self.settings.clone());
    }

    pub(crate) fn report(&self) -> Report {
        self.line.report(N::now())
    }

    pub(crate) fn drive(&mut self) {
        // A node's turn begins so too.
        self.line.receive(N::now(), self.network.sockets(), &mut self.queue);
        self.line.drive(N::now(), self.network.sockets(), &mut self.queue);
    }

    pub(crate) fn close(&mut self) {
        self.line.close(N::now(), self.network.sockets(), &mut self.queue);
    }

    /// Drives the line only when it asks, so that a forgotten timer shows as a hang.
    pub(crate) fn run(&mut self, span: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let end = N::now() + span;
        self.drive();
        while !done(self) {
            for (socket, is_ending) in self.network.wait(self.line.wake_at().min(end)) {
                self.line.handle_ready(socket, is_ending);
            }
            if N::now() >= end {
                return false;
            }
            self.drive();
        }
        true
    }

    fn order(&mut self, unit: u8, function: u8, last_byte: u8) -> Order {
        LAST_ADDRESS.set(LAST_ADDRESS.get() + 1);
        self.queue.last_unit = Some(unit);
        let [high, low] = LAST_ADDRESS.get().to_be_bytes();
        Order { unit, pdu: vec![function, high, low, 0, last_byte] }
    }
}

impl Script {
    /// Lets the same requests be made again.
    pub(crate) fn forget(&mut self) {
        self.fates.clear();
    }

    fn settle(&mut self, order: Order, fate: Fate) {
        let is_right = fate == Fate::AnsweredWith(answer_to(&order.pdu));
        let earlier = self.fates.insert(order, if is_right { Fate::Answered } else { fate });
        assert_eq!(earlier, None, "a request ends once");
    }
}

impl RequestSource for Script {
    fn authority(&self) -> Authority {
        Authority { is_wanted: self.wanted, leads: !self.is_follower, timing: Timing::new(50 * MS) }
    }

    fn succession(&self) -> Succession {
        let Self { has_predecessor, is_deposed, lease_ends_at, .. } = *self;
        Succession { has_predecessor, is_deposed, lease_ends_at, ..Succession::default() }
    }

    fn destination(&self) -> real::Destination {
        self.address.map_or(real::Destination::Unnamed, real::Destination::At)
    }

    fn handle_resolution(&mut self, resolution: real::Resolution) {
        self.address = Some(resolution.chosen);
    }

    fn backlog(&self) -> Backlog {
        let polls = self.waiting.iter().filter(|it| matches!(it, Dispatch::Poll(_))).count();
        let (writes, last_unit) = (self.waiting.len() - polls, self.last_unit);

        Backlog {
            writes,
            polls,
            has_onlooker: matches!(self.waiting.front(), Some(Dispatch::Poll(it)) if it.unit == WATCHED),
            has_writers: self.has_writers,
            is_commanded: self.has_writers,
            last_unit,
            expired_writes: self.expired.len() as u64,
            expired_unit: self.expired.last().copied(),
            polled_unit: self.waiting.iter().find_map(|it| match it {
                Dispatch::Poll(order) => Some(order.unit),
                _ => None,
            }),
            written_unit: self.waiting.iter().find_map(|it| match it {
                Dispatch::Write(Permit(order, _)) => Some(order.unit),
                _ => None,
            }),

            ..Backlog::default()
        }
    }

    fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    fn next_request(&mut self, accepts: Accepts) -> Option<real::Dispatch> {
        let allowed = |dispatch: &Dispatch| match dispatch {
            Dispatch::Write(_) => accepts.writes(),
            Dispatch::Poll(order) => match accepts {
                Accepts::Commands | Accepts::Writers => order.unit != WATCHED,
                Accepts::Onlookers(_) | Accepts::Readers(_) => order.unit == WATCHED,
                _ => accepts != Accepts::Writes,
            },
            _ => true,
        };
        let dispatch = self.waiting.remove(self.waiting.iter().position(allowed)?)?;
        if let (Dispatch::Write(_), Some(pause)) = (&dispatch, self.pause_on_write) {
            pause();
        }
        Some(match dispatch {
            Dispatch::Write(Permit(order, deadline)) => {
                self.unanswered.lock().push(order.clone());
                self.in_flight.push(order.clone());
                order.commit(deadline)
            }
            Dispatch::Poll(order) => real::Dispatch::Poll(Poll {
                turn: order.id(),
                unit: order.unit,
                pdu: order.pdu.into(),
            }),
            Dispatch::Demand(demand) => real::Dispatch::Demand(demand),
        })
    }

    fn handle_late(&mut self, permit: &real::Permit, late_by: Duration) {
        self.late.insert(Order::of(permit), late_by);
    }

    fn handle_ignored(&mut self, write: WriteRef) {
        self.ignored.push(write.tag);
    }

    fn may_owe_write(&self, unit: u8) -> bool {
        let count = |writes: &[Order]| writes.iter().filter(|it| it.unit == unit).count();
        count(&self.unanswered.lock()) > count(&self.in_flight)
    }

    fn inherits_write(&self, _unit: u8) -> bool {
        self.inherits_write
    }

    fn put_off(&self) -> Vec<PutOff> {
        self.chain.put_off().to_vec()
    }

    fn handle_put_off(&mut self, news: PutOffNews, unit: u8, function: u8) {
        let (origin, time) = (Origin { incarnation: 0, sequence: self.chain.len() }, WallTime(0));
        let text = &news.text("device", unit, function);
        let genesis = self.chain.is_empty().then_some(Record::Genesis { version: 7, cell: "cell" });
        let note = Record::Note { origin, time, topic: Topic::Exception5, node: "a", text };
        genesis.into_iter().chain([note]).for_each(|it| self.chain.apply(&it, self.chain.head()));
    }

    fn handle_handshake(&mut self, _: Instant, superseded: Supersedes) {
        self.handshakes.push(superseded);
    }

    fn handle_write_result(&mut self, permit: real::Permit, result: WriteResult<'_>) {
        let fate = match result {
            WriteResult::Answered { sent_at, pdu } => {
                self.sent_at = sent_at;
                Fate::AnsweredWith(pdu.to_vec())
            }
            WriteResult::Delivered { .. } => Fate::Delivered,
            WriteResult::NotSent(reason) => Fate::NotSent(reason),
            WriteResult::Unknown => Fate::Unknown,
        };
        let order = Order::of(&permit);
        self.in_flight.retain(|it| *it != order);
        match fate {
            Fate::AnsweredWith(_) => self.unanswered.lock().retain(|it| it.unit != order.unit),
            Fate::NotSent(_) => _ = self.unanswered.lock().pop(),
            _ => {}
        }
        self.expired.extend((fate == Fate::NotSent(DropReason::Late)).then(|| permit.unit()));
        self.settle(order, fate);
    }

    fn handle_poll_result(&mut self, poll: Poll, answer: Option<&[u8]>) {
        let order = Order { unit: poll.unit, pdu: poll.pdu.to_vec() };
        self.settle(order, answer.map_or(Fate::Silence, |pdu| Fate::AnsweredWith(pdu.to_vec())));
    }

    fn handle_sequel(&mut self, of: RequestId, pdu: &[u8]) {
        let (RequestId::Write(WriteRef { tag: number, .. }) | RequestId::Poll(number)) = of;
        self.sequels.push((number, pdu.to_vec()));
    }

    fn handle_working(&mut self, is_working: bool) {
        self.is_working = is_working;
    }

    fn handle_reach(&mut self, reached: bool) {
        self.reached = Some(reached);
    }
}

impl Order {
    fn of(permit: &real::Permit) -> Self {
        Self { unit: permit.unit(), pdu: permit.pdu().to_vec() }
    }

    /// Its name in a sequel.
    pub(crate) fn id(&self) -> u64 {
        self.pdu.iter().fold(0, |id, &byte| id << 8 | u64::from(byte))
    }

    /// Only a queue makes a permit.
    fn commit(self, deadline: Instant) -> real::Dispatch {
        let mut queue = Queue::default();
        let write = QueuedWrite {
            write: WriteRef { index: 0, tag: self.id() },
            deadline,
            not_before: Instant(0),
            arrival: Instant(0),
            worked: Duration::ZERO,
            delay_max: None,
            came_late: false,
            unit: self.unit,
            pdu: self.pdu.into(),
            requester: Requester { peer: None, origin: Origin { incarnation: 0, sequence: 0 } },
            station: std::net::SocketAddr::from(([10, 0, 0, 1], 1)).into(),
            has_own_id: self.unit != FIXED_ID_UNIT,
            may_command: true,
            is_farewell: false,
            leases: None,
        };
        queue.push_write(write).unwrap();
        let (now, timing) = (Instant(0), Timing::new(50 * MS));
        let at =
            Readiness { now, timing, committed: 1, barrier: None, leased_until: Instant::NEVER };
        queue.next(&at, Accepts::Writes).unwrap()
    }
}
