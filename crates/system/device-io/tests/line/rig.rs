//! The node's side: a cell that commits each write at once, and an event loop for one device.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::{Instant, Lateness, Timing, WriteSource};
use qgate_chain::{
    Answer, DropReason, Origin, Outcome, PutOffNews, Record, Summary, Topic, WallTime, WriteRef,
};
use qgate_config::Controller;
use qgate_consensus::{Host, Identity, NoDisk, Now};
use qgate_device::{
    Asker, CellDetails, CellState, Clock, ControllerConfig, Demand, Destination, Device,
    DeviceOutput, Drive, EndedWrite, Holds, LineEvent, PollEnd, Presence, Queue, QueuedWrite,
    Quorum, Report, RequestEvent, Requester, SocketId, Sockets, StationKey, Supersedes,
};
use qgate_priority::Mutex;

use crate::requests::answer_to;

pub(crate) const MS: Duration = Duration::from_millis(1);
const DEADLINE: Duration = Duration::from_millis(50);
/// Stands for "never" in a test that is not about time.
pub(crate) const AMPLE: Duration = Duration::from_secs(15);
/// Polls of this unit stand for those of a screen that hasn't written.
pub(crate) const WATCHED: u8 = 177;
/// The polls of each of these come from a screen of its own.
pub(crate) const SCREENS: [u8; 3] = [WATCHED, WATCHED + 1, WATCHED + 2];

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
    pub(crate) device: Device,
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
    /// The station that writes stays, and so may be in command.
    pub(crate) has_writers: bool,
    pub(crate) source: Option<WriteSource>,
    /// All requests are one station's, so none may pass another. Otherwise writes go first.
    pub(crate) keeps_order: bool,
    /// An unanswered write brings neither a hold nor a demand for a probe, so that a test sees what
    /// the line does by itself.
    pub(crate) forgets_holds: bool,
    /// Whether the latest poll was a screen's.
    is_watched: bool,
    pub(crate) is_deposed: bool,
    pub(crate) lease_ends_at: Option<Instant>,
    /// What the next drive finds in the queue.
    pub(crate) waiting: VecDeque<Dispatch>,
    /// All that it has queued, by the number that stands for a record or a turn.
    orders: Vec<Order>,
    ended: usize,
    arrivals: HashMap<u64, Instant>,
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
        let mut queue = Script { wanted: true, ..Script::default() };
        queue.chain.apply(&Record::Genesis { version: 7, cell: "cell" }, queue.chain.head());
        let (deadline, timeout) = (DEADLINE, Duration::MAX);
        let mut device = Device::new(ControllerConfig {
            device: "device".into(),
            deadline,
            timeout,
            ..Default::default()
        });
        device.open_line(settings.clone(), network.sockets());
        Self { device, queue, network, settings }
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

    pub(crate) fn has_ended(&self, order: &Order) -> bool {
        self.queue.fates.contains_key(order)
    }

    pub(crate) fn fate(&mut self, order: &Order) -> Fate {
        self.run_until(|rig| rig.has_ended(order));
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
        self.device.reconfigure_line(self.settings.clone());
    }

    pub(crate) fn report(&self) -> Report {
        self.device.report(N::now())
    }

    pub(crate) fn drive(&mut self) {
        // A node's turn begins so too.
        self.queue.fill(&mut self.device, N::now());
        self.lend(Device::receive);
        loop {
            let had_polls = self.device.queue.has_polls();
            let has_finished = self.lend(Device::drive);
            let has_news = self.device.queue.take_wakeup()
                || self.queue.keeps_order && had_polls && !self.device.queue.has_polls();
            if !self.queue.fill(&mut self.device, N::now()) && has_finished && !has_news {
                return;
            }
        }
    }

    pub(crate) fn close(&mut self) {
        self.lend(Device::close_line);
        self.device.open_line(self.settings.clone(), self.network.sockets());
    }

    /// Whether a request has yet to be given to a connection.
    pub(crate) fn has_waiting(&self) -> bool {
        !self.queue.waiting.is_empty() || self.device.queue.has_requests()
    }

    /// Gives up all that waits, as a cell does with what has waited too long.
    pub(crate) fn drop_waiting(&mut self) {
        let keeps_order = std::mem::take(&mut self.queue.keeps_order);
        self.queue.fill(&mut self.device, N::now());
        self.queue.keeps_order = keeps_order;
        while let Some(it) = self.device.queue.pop_write() {
            self.queue.settle(self.queue.order_of(it.requester), Fate::NotSent(DropReason::Late));
        }
        while let Some(it) = self.device.queue.pop_expired_poll(Instant::NEVER) {
            self.queue.settle(self.queue.order_of(it.requester), Fate::Silence);
        }
    }

    fn lend<T>(&mut self, act: impl FnOnce(&mut Device, Drive<'_>) -> T) -> T {
        let (now, script, mut output) = (N::now(), &mut self.queue, DeviceOutput::default());
        end_old_holds(&mut self.device, now);
        if script.forgets_holds {
            self.device.holds = Holds::default();
            self.device.holds.note_unanswered(WriteRef { index: u64::MAX, tag: 0 }, 0);
            self.device.holds.handle_answered(u64::MAX);
        }
        let is_behind_polls = script.keeps_order && self.device.queue.has_polls();
        let committed = if is_behind_polls { 0 } else { u64::MAX };
        let cell = &CellState {
            // No sweep finds an expired write here, and that mustn't pass for a pause of the node.
            quorum: Quorum { committed, links: &[], timing: Timing::new(Duration::MAX) },
            is_wanted: script.wanted,
            leads: !script.is_follower,
            has_predecessor: script.has_predecessor,
            is_deposed: script.is_deposed,
            source: script.source.unwrap_or(WriteSource::Own),
            details: script.details(),
            ..CellState::without_cell(now, &script.chain)
        };
        let before_sending = &mut |write: WriteRef| {
            let order = &script.orders[write.index as usize - 1];
            script.unanswered.lock().push(order.clone());
            script.in_flight.push(order.clone());
            script.pause_on_write.inspect(|pause| pause());
        };
        let sockets = self.network.sockets();
        let result =
            act(&mut self.device, Drive { cell, sockets, before_sending, output: &mut output });
        script.handle(&mut self.device, output);
        result
    }

    /// Drives the line only when it asks, so that a forgotten timer shows as a hang.
    pub(crate) fn run(&mut self, span: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let end = N::now() + span;
        self.drive();
        while !done(self) {
            for (socket, is_ending) in self.network.wait(self.wake_at().min(end)) {
                self.device.handle_ready(socket, is_ending);
            }
            if N::now() >= end {
                return false;
            }
            self.drive();
        }
        true
    }

    /// A cell has a timer of its own for a hold.
    fn wake_at(&self) -> Instant {
        let hold_ends_at = self.device.holds.contested_until(&self.device.config);
        self.device.wake_at().min(if self.device.is_held() { hold_ends_at } else { Instant::NEVER })
    }

    fn order(&mut self, unit: u8, function: u8, last_byte: u8) -> Order {
        LAST_ADDRESS.set(LAST_ADDRESS.get() + 1);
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
        self.ended += 1;
        let is_right = fate == Fate::AnsweredWith(answer_to(&order.pdu));
        let earlier = self.fates.insert(order, if is_right { Fate::Answered } else { fate });
        assert_eq!(earlier, None, "a request ends once");
    }

    fn order_of(&self, requester: Requester) -> Order {
        self.orders[requester.origin.sequence as usize - 1].clone()
    }

    fn enter(&mut self, order: &Order) -> Requester {
        self.orders.push(order.clone());
        Requester {
            peer: None,
            origin: Origin { incarnation: 0, sequence: self.orders.len() as u64 },
        }
    }

    /// Puts what is new in the device's queue, and says whether there was anything.
    fn fill(&mut self, device: &mut Device, now: Instant) -> bool {
        let (clock, before) = (Clock::at(now), self.waiting.len());
        // A flood's backlog waits here, since the queue would refuse polls.
        while let Some(next) = self.waiting.pop_front_if(|next| {
            let is_behind_write = matches!(next, Dispatch::Poll(_)) && device.queue.has_writes();
            self.orders.len() < self.ended + 1000 && !(self.keeps_order && is_behind_write)
        }) {
            match next {
                Dispatch::Demand(demand) => device.queue.demand(demand),
                Dispatch::Poll(order) => {
                    let (requester, station) = (self.enter(&order), station_of(order.unit));
                    self.is_watched = SCREENS.contains(&order.unit);
                    // Each has a connection of its own, so that none waits for another's order.
                    let connection = requester.origin.sequence;
                    let asker = Asker {
                        requester,
                        station,
                        connection,
                        route: 0,
                        outlasts_route: false,
                        is_awaited: false,
                    };
                    let read = (order.unit, &order.pdu[..]);
                    assert!(device.push_poll(clock, &Timing::new(DEADLINE), read, asker).is_none());
                }
                Dispatch::Write(Permit(order, deadline)) => {
                    let requester = self.enter(&order);
                    let write = QueuedWrite {
                        write: WriteRef { index: requester.origin.sequence, tag: order.id() },
                        deadline,
                        not_before: Instant(0),
                        arrival: now,
                        delay_max: None,
                        came_late: false,
                        is_suspect: false,
                        unit: order.unit,
                        pdu: order.pdu.into(),
                        requester,
                        station: station_of(1),
                        has_own_id: order.unit != FIXED_ID_UNIT,
                        may_command: false,
                        leases: None,
                    };
                    self.arrivals.insert(write.write.index, now);
                    device.push_write(clock, write).unwrap();
                }
            }
        }
        self.name_writers(&mut device.queue);
        self.waiting.len() < before
    }

    /// Tells the queue afresh who writes. A screen's poll finds that they have long been silent, and
    /// any other that they aren't known yet, so that it stays with the writes.
    fn name_writers(&self, queue: &mut Queue) {
        queue.handle_takeover();
        if self.has_writers {
            let writer = Presence { station: station_of(1), may_command: true, has_left: false };
            queue.handle_presence(Instant(0), writer);
        }
        (0..3).filter(|_| self.is_watched).for_each(|_| queue.call_roll(Instant(0)));
    }

    fn details(&self) -> CellDetails {
        let count = |writes: &[Order], unit| writes.iter().filter(|it| it.unit == unit).count();
        let unanswered = self.unanswered.lock();
        let units = unanswered.iter().map(|it| it.unit);
        CellDetails {
            destination: self.address.map_or(Destination::Unnamed, Destination::At),
            lease_ends_at: self.lease_ends_at,
            overlap: Duration::ZERO,
            owing_units: units
                .filter(|&it| count(&unanswered, it) > count(&self.in_flight, it))
                .collect(),
            inherited_units: (0..=u8::MAX).filter(|_| self.inherits_write).collect(),
            ..CellDetails::default()
        }
    }

    fn handle(&mut self, device: &mut Device, output: DeviceOutput) {
        for event in output.requests {
            match event {
                RequestEvent::WriteEnded(ended) => self.end_write(ended),
                RequestEvent::PollEnded(asker, PollEnd::Answered(pdu, _)) => {
                    self.settle(
                        self.order_of(asker.requester),
                        Fate::AnsweredWith(output.answers[pdu].to_vec()),
                    );
                }
                RequestEvent::PollEnded(asker, _) => {
                    self.settle(self.order_of(asker.requester), Fate::Silence)
                }
                RequestEvent::Late(write, Lateness::Late { late_us }) => {
                    let order = self.orders[write.index as usize - 1].clone();
                    self.late.insert(order, Duration::from_micros(late_us.into()));
                }
                RequestEvent::Ignored(write) => self.ignored.push(write.tag),
                RequestEvent::AnsweredLate(write) => self.ignored.retain(|&it| it != write.tag),
                RequestEvent::FollowUp(it) => {
                    self.sequels.push((
                        self.order_of(it.requester).id(),
                        output.answers[it.answer].to_vec(),
                    ));
                }
                RequestEvent::Late(..) | RequestEvent::Read(_) | RequestEvent::Stalled(_) => {}
            }
        }
        for event in output.line {
            match event {
                LineEvent::Reach(reached) => self.reached = Some(reached),
                LineEvent::Handshake(_, proof) => {
                    self.handshakes.push(proof);
                    device.holds.end_own();
                }
                LineEvent::Resolved(resolution) => {
                    self.address = Some(resolution.chosen);
                    device.queue.wake();
                }
                LineEvent::PutOff(news, unit, function) => self.note_put_off(news, unit, function),
                LineEvent::Carry(_) | LineEvent::Refused => {}
            }
        }
        self.is_working = device.is_working();
    }

    fn end_write(&mut self, EndedWrite { write, requester, outcome, .. }: EndedWrite) {
        let order = self.order_of(requester);
        let Some(place) = self.in_flight.iter().position(|it| *it == order) else {
            // The queue has found its time to be up. Whom it blames is not for these tests.
            assert!(matches!(outcome, Outcome::Dropped(_)), "it left without a word to the cell");
            return self.settle(order, Fate::NotSent(DropReason::Late));
        };
        self.in_flight.remove(place);
        let fate = match outcome.borrowed() {
            Outcome::Forwarded { answer: Answer::Unknown, .. } => Fate::Delivered,
            Outcome::Forwarded { answer, waited_us } => {
                self.sent_at =
                    self.arrivals[&write.index] + Duration::from_micros(waited_us.into());
                self.unanswered.lock().retain(|it| it.unit != order.unit);
                Fate::AnsweredWith(answer.pdu(&order.pdu).unwrap().to_vec())
            }
            Outcome::Dropped(reason) => {
                self.unanswered.lock().pop();
                Fate::NotSent(reason)
            }
            Outcome::InDoubt => Fate::Unknown,
        };
        self.settle(order, fate);
    }

    fn note_put_off(&mut self, news: PutOffNews, unit: u8, function: u8) {
        let (origin, time) = (Origin { incarnation: 0, sequence: self.chain.len() }, WallTime(0));
        let text = &news.text("device", unit, function);
        let note = Record::Note { origin, time, topic: Topic::Exception5, node: "a", text };
        self.chain.apply(&note, self.chain.head());
    }
}

/// Each screen has an address of its own.
fn station_of(unit: u8) -> StationKey {
    let place = SCREENS.iter().position(|&it| it == unit).map_or(0, |it| it as u8 + 1);
    std::net::SocketAddr::from(([10, 0, 0, 1 + place], 1)).into()
}

/// Nothing lies in transit in these tests' networks, so a hold ends soon after its write's deadline.
fn end_old_holds(device: &mut Device, now: Instant) {
    if device.is_held() {
        let identity = Identity { name: "a".into(), incarnation: 0, boot: 0, secret: [0; 32] };
        let now = Now { instant: now, ..Now::default() };
        device
            .holds
            .advance(&mut Host::new(now, identity, Timing::new(DEADLINE), NoDisk), &device.config);
    }
}

impl Order {
    /// Its name in a sequel.
    pub(crate) fn id(&self) -> u64 {
        self.pdu.iter().fold(0, |id, &byte| id << 8 | u64::from(byte))
    }
}
