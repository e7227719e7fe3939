//! The thread that carries the connections, and keeps their ledgers.

mod doors;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use qgate_address::{Obstacle, Watch};
use qgate_cell::Instant;
use qgate_chain::CloseCause;
use qgate_priority::channel::{Receiver, Sender, channel};
use socket2::Socket;

use crate::errand::{Ending, Errand, Report};
use crate::flow::{CALLED, Call, Flow, FlowId};
use crate::ledger::Ledger;
use crate::limits::Limits;
use crate::pace::Pace;
use crate::places::Places;
use crate::plan::{DoorId, Plan};
use crate::remains::Remains;
use crate::{Surroundings, now};

const NICENESS: i32 = 10;
/// How often each connection is looked at, for the ends that no socket reports, and each chain
/// for a device's new address.
const SWEEP_GAP: Duration = Duration::from_millis(250);
/// How often the kernel is asked for a connection's last packets.
const REMAINS_GAP: Duration = Duration::from_millis(10);
/// Holds any datagram.
const BUFFER_BYTES: usize = 1 << 16;

pub(crate) enum Message {
    Plan(Plan),
    /// There is none for a cell that has left the node.
    Report(String, Option<Report>),
    /// The sender is dropped once the engines have the last records.
    Stop(Sender<()>),
}

#[derive(Clone)]
pub(crate) struct Mailbox(Sender<Message>, Arc<Waker>);

struct Service {
    surroundings: Surroundings,
    addresses: Watch,
    poll: Poll,
    mailbox: Mailbox,
    plan: Plan,
    places: Places,
    /// Doors and connections are numbered together, and the number is their sockets' token.
    last_number: usize,
    doors: BTreeMap<usize, DoorId>,
    flows: BTreeMap<FlowId, Flow>,
    /// Those that are over, and whose ends can't be logged yet.
    closing: BTreeMap<FlowId, (Call, Ending, Option<Remains>)>,
    /// The connections that go by UDP.
    by_caller: HashMap<(DoorId, SocketAddr), FlowId>,
    /// The doors and connections that may have something to move.
    ready: BTreeSet<usize>,
    ledgers: BTreeMap<String, Ledger>,
    limits: Limits,
    /// By each controller's floating address.
    paces: BTreeMap<IpAddr, Pace>,
}

pub(crate) fn start(surroundings: Surroundings) -> io::Result<Mailbox> {
    let (poll, (sender, inbox)) = (Poll::new()?, channel());
    let waker = Arc::new(Waker::new(poll.registry(), Token(0))?);
    let mailbox = Mailbox(sender, waker.clone());
    let service = Service {
        addresses: surroundings.addresses.watch(move || _ = waker.wake()),
        surroundings,
        poll,
        mailbox: mailbox.clone(),
        plan: Plan::default(),
        places: Places::default(),
        last_number: 0,
        doors: BTreeMap::new(),
        flows: BTreeMap::new(),
        closing: BTreeMap::new(),
        by_caller: HashMap::new(),
        ready: BTreeSet::new(),
        ledgers: BTreeMap::new(),
        limits: Limits::default(),
        paces: BTreeMap::new(),
    };
    thread::Builder::new().name("qgate-pass".into()).spawn(move || service.run(&inbox))?;
    Ok(mailbox)
}

impl Mailbox {
    pub(crate) fn send(&self, message: Message) {
        if self.0.send(message).is_ok() {
            self.1.wake().expect("an eventfd takes any write");
        }
    }
}

impl Service {
    fn run(mut self, inbox: &Receiver<Message>) {
        qgate_priority::lower(NICENESS);
        let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; BUFFER_BYTES]);
        let (mut sweep_at, mut stopping) = (now(), None);
        loop {
            for message in inbox.try_iter() {
                match message {
                    Message::Plan(plan) => self.set_plan(plan),
                    Message::Report(cell, report) => self.handle_report(&cell, report),
                    Message::Stop(done) => {
                        self.close_where(CloseCause::Stopped, |_, _| true);
                        self.set_plan(Plan::default());
                        stopping = Some(done);
                    }
                }
            }
            if !self.addresses.take_changed().is_empty() {
                self.follow_addresses();
            }
            if now() >= sweep_at {
                sweep_at = now() + SWEEP_GAP;
                self.ready.extend(self.flows.keys());
                self.limits.tidy(now());
                for cell in self.plan.named.keys() {
                    self.ledgers.entry(cell.clone()).or_default().wants_report = true;
                }
            }
            for number in std::mem::take(&mut self.ready) {
                self.serve(number, &mut buffer);
            }
            let due_at = self.move_bytes(&mut buffer).min(self.log_ends()).min(self.send_errands());
            if stopping.is_some() && self.ledgers.is_empty() {
                return;
            }
            let is_idle = self.flows.is_empty() && self.plan.named.is_empty();
            let wake_at = if is_idle { due_at } else { due_at.min(sweep_at) };
            let wait = if self.ready.is_empty() { wake_at.since(now()) } else { Duration::ZERO };
            // Only a signal makes this fail.
            _ = self.poll.poll(&mut events, Some(wait.min(Duration::from_secs(3600))));
            self.ready.extend(events.iter().map(|event| event.token().0));
        }
    }

    fn serve(&mut self, number: usize, buffer: &mut [u8]) {
        if let Some(flow) = self.flows.get(&number) {
            match flow.check(self.surroundings.now()) {
                Ok(()) => self.paces.entry(flow.call.device.floating).or_default().push(number),
                Err(cause) => self.close(number, cause),
            }
        } else if self.doors.get(&number).copied().is_some_and(|it| self.serve_door(it, buffer)) {
            self.ready.insert(number);
        }
    }

    /// Gives connections their turns, and says when the next is due.
    fn move_bytes(&mut self, buffer: &mut [u8]) -> Instant {
        let (began, mut paces) = (now(), std::mem::take(&mut self.paces));
        for pace in paces.values_mut() {
            while let Some(id) = pace.pop(began) {
                let Some(flow) = self.flows.get_mut(&id) else { continue };
                let progress = flow.advance(self.surroundings.now(), buffer);
                pace.charge(began, flow.take_wire_bytes(), flow.call.device.mbit_s);
                match progress {
                    Ok(true) => pace.push(id),
                    Ok(false) => {}
                    Err(cause) => self.close(id, cause),
                }
            }
        }
        self.paces = paces;
        self.paces.values().map(Pace::due_at).min().unwrap_or(Instant::NEVER)
    }

    /// Gives the time at which the next is due.
    fn send_errands(&mut self) -> Instant {
        let (now, lease, mut next) = (now(), self.plan.lease(), Instant::NEVER);
        self.ledgers.retain(|_, ledger| !ledger.is_settled());
        for (cell, ledger) in &mut self.ledgers {
            match ledger.due_at(lease) {
                later if later > now => next = next.min(later),
                _ => (self.surroundings.send)(Errand {
                    cell: cell.clone(),
                    entries: ledger.start_errand(now, lease),
                    lease_ms: lease.as_millis() as u32,
                    revision: self.plan.revision,
                    named: self.plan.named.get(cell).cloned().unwrap_or_default(),
                    reply_to: self.mailbox.clone(),
                }),
            }
        }
        next
    }

    fn handle_report(&mut self, cell: &str, report: Option<Report>) {
        let Some(report) = report else {
            self.close_where(CloseCause::Stopped, |_, call| call.device.cell == cell);
            return drop(self.ledgers.remove(cell));
        };
        // This comes before the leases, since a connection may have been let in by an older address.
        if report.places.iter().filter(|(it, place)| self.places.learn(it, *place)).count() > 0 {
            self.close_where(CloseCause::Stopped, |it, call| !it.has_way(call));
        }
        let ledger = self.ledgers.get_mut(cell).expect("it outlasts its errand");
        for (id, from) in ledger.handle_report(&report) {
            let expires = from + self.plan.lease();
            let Some(flow) = self.flows.get_mut(&id).filter(|_| now() < expires) else { continue };
            let refusal = flow.call.ended_by(CALLED);
            match flow.lease(expires, |socket| watch(&self.poll, socket, id)) {
                Ok(()) => drop(self.ready.insert(id)),
                Err(_) => self.close(id, refusal),
            }
        }
    }

    fn close_where(&mut self, cause: CloseCause, is_over: impl Fn(&Self, &Call) -> bool) {
        let over = self.flows.iter().filter(|(_, flow)| is_over(self, &flow.call));
        Vec::from_iter(over.map(|(&id, _)| id)).into_iter().for_each(|id| self.close(id, cause));
    }

    fn close(&mut self, id: FlowId, cause: CloseCause) {
        let flow = self.flows.remove(&id).expect("it is open");
        if cause == CloseCause::NoQuorum && !flow.has_begun() {
            self.count_blocked(flow.call.door, flow.call.caller, Obstacle::NoQuorum);
        }
        self.by_caller.remove(&(flow.call.door, flow.call.caller));
        self.closing.insert(id, flow.close(cause));
    }

    /// Has each end logged after which nothing can leave, and says when to look again.
    fn log_ends(&mut self) -> Instant {
        let now = now();
        let over = self.closing.extract_if(.., |_, (.., remains)| {
            remains.as_ref().is_none_or(|it| !it.may_leave(now))
        });
        for (id, (Call { caller, device, .. }, ending, _)) in over {
            self.limits.release(caller.ip());
            self.ledgers.get_mut(&device.cell).into_iter().for_each(|it| it.close(id, ending));
        }
        if self.closing.is_empty() { Instant::NEVER } else { now + REMAINS_GAP }
    }
}

fn watch(poll: &Poll, socket: &Socket, number: usize) -> io::Result<()> {
    // A datagram that can't be sent at once is dropped.
    let interest = match socket.r#type()? {
        socket2::Type::STREAM => Interest::READABLE | Interest::WRITABLE,
        _ => Interest::READABLE,
    };
    poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(number), interest)
}
