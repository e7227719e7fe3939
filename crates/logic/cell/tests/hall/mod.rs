//! Three engines that guard a hall in one thread, with no disk, network or controller.

#![allow(dead_code, reason = "each test program uses a part")]

mod device;
mod wire;

use std::collections::HashMap;
use std::time::Duration;

use qgate_cell::{
    CellConfig, CellId, ControllerConfig, ControllerId, Engine, Event, Identity, Instant, NoDisk,
    Now, Restored, Timing,
};
use qgate_device::SocketId;
use qgate_modbus::{Dialect, Frame};
use qgate_station::{Scratch, Session, Settings, Socket, Taken, WriteTerms};

use self::device::InstantDevice;
use self::wire::Wire;

const NODES: [&str; 3] = ["a", "b", "c"];
const CELLS: usize = 42;
const CONTROLLERS_PER_CELL: usize = 4;
pub(crate) const DEADLINE: Duration = Duration::from_millis(50);
const TURN: Duration = Duration::from_micros(500);
const LOOK_GAP_NS: u64 = 250_000_000;
const WRITE: [u8; 14] = [16, 0, 40, 0, 4, 8, 1, 2, 3, 4, 5, 6, 7, 8];
const SETTINGS: Settings = Settings {
    takes_rtu: false,
    dialect: Dialect::Standard,
    request_lengths: None,
    deadline: DEADLINE,
    tells_of_drops: false,
    tells_of_denials: false,
    broadcasts: false,
    has_run_once: false,
};

pub(crate) struct Hall {
    now: Now,
    engines: [Engine<NoDisk>; 3],
    controllers: Vec<ControllerId>,
    /// By node. Only a controller that has been driven has any.
    sockets: HashMap<(usize, ControllerId), InstantDevice>,
    /// Whether the controllers take writes without answering.
    is_mute: bool,
    packet: Vec<u8>,
    /// A connection to each controller at each node. Its place here is its id.
    wires: Vec<Wire>,
    scratch: Scratch,
    pub(crate) answered: u64,
    /// Of all the packets so far.
    pub(crate) bytes: usize,
}

impl Hall {
    pub(crate) fn new() -> Self {
        Self::with(CONTROLLERS_PER_CELL)
    }

    pub(crate) fn with(controllers_per_cell: usize) -> Self {
        let now = Now { instant: Instant(1_000_000_000), ..Now::default() };
        let mut engines = [0, 1, 2].map(|node| start(now, node, node as u64));
        engines.iter_mut().for_each(|engine| add_cells(engine, now, controllers_per_cell));
        let mut controllers = Vec::new();
        for cell in 0..CELLS {
            let CellConfig { name, controllers: configs, .. } = config(cell, controllers_per_cell);
            let find = |it: &ControllerConfig| engines[0].controller(CellId::of(&name), &it.name);
            controllers.extend(configs.iter().filter_map(find));
        }
        let mut wires = Vec::from_iter((0..3 * controllers.len()).map(|_| Wire::default()));
        for (id, wire) in wires.iter_mut().enumerate() {
            let mut session = Session::new(now.instant, SETTINGS, &wire.state(), now);
            session.station.address = ([10, 0, 0, 1], id as u16).into();
            engines[id % 3].sessions().insert(id as u64, controllers[id / 3], session);
        }
        Self {
            sockets: HashMap::new(),
            is_mute: false,
            now,
            engines,
            controllers,
            packet: Vec::new(),
            wires,
            scratch: Scratch::default(),
            answered: 0,
            bytes: 0,
        }
    }

    pub(crate) fn request(&mut self, number: u64, is_write: bool) {
        let scattered = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        self.request_on(scattered % (3 * self.controllers.len()), number, is_write);
    }

    /// Has each controller take one write, which it doesn't answer.
    pub(crate) fn leave_writes_unanswered(&mut self) {
        self.is_mute = true;
        (0..self.controllers.len()).for_each(|it| _ = self.request_on(3 * it, it as u64, true));
        (0..20).for_each(|_| self.turn());
    }

    /// Starts the last node afresh, and has it talk to its peers for `idle_turns` without its cells.
    /// Then it gets its peers' packets one by one. After each, `look` gets for each cell whether it
    /// knows the leader, and how many controllers it would probe.
    pub(crate) fn restart(&mut self, idle_turns: usize, mut look: impl FnMut(bool, usize)) {
        let per_cell = self.controllers.len() / CELLS;
        let sessions = std::mem::take(self.engines[2].sessions());
        self.engines[2] = start(self.now, 2, 3);
        self.sockets.retain(|&(node, _), _| node != 2);
        *self.engines[2].sessions() = sessions;
        (0..idle_turns).for_each(|_| self.turn());
        add_cells(&mut self.engines[2], self.now, per_cell);
        for peer in [0, 1].repeat(20) {
            self.now.instant = self.now.instant + TURN;
            self.engines[2].handle_time(self.now);
            self.send_packets(2, peer);
            self.engines[peer].handle_time(self.now);
            if self.send_packet(peer, 2) {
                for controllers in self.controllers.chunks(per_cell) {
                    let mut probes = 0;
                    for &controller in controllers {
                        let holds = &self.engines[2].device(controller).unwrap().holds;
                        probes += usize::from(holds.unanswered().is_some());
                    }
                    let status = self.engines[2].cell_status(controllers[0].cell()).unwrap();
                    look(status.leader.is_some(), probes);
                }
            }
        }
    }

    /// Says whether its cell has taken it.
    pub(crate) fn request_on(&mut self, connection: usize, number: u64, is_write: bool) -> bool {
        let (mut write, poll) = (WRITE, [3, 0, number as u8, 0, 4]);
        write[6..].copy_from_slice(&number.to_be_bytes());
        let (wire, id) = (&mut self.wires[connection], connection as u64);
        wire.transaction = wire.transaction.wrapping_add(1);
        let pdu = if is_write { &write[..] } else { &poll };
        Frame { transaction: wire.transaction, unit: 1, pdu }.encode(&mut wire.unread);
        wire.now = self.now.instant;
        let engine = &mut self.engines[connection % 3];
        let open = engine.sessions()[id].outstanding();
        engine.sessions()[id].handle_readable(self.now, false);
        let taken = if is_write { Taken::Write(WriteTerms::default()) } else { Taken::Poll };
        engine.read_station(self.now, (id, None), (wire, &mut self.scratch), |_| taken).unwrap();
        engine.sessions()[id].outstanding() > open
    }

    /// Those of the first node.
    pub(crate) fn sessions(&mut self) -> &mut qgate_cell::Sessions {
        self.engines[0].sessions()
    }

    /// Has the first connection release its polls so far, and defer one more.
    pub(crate) fn keep_a_poll_open(&mut self) {
        self.engines[0].handle_time(self.now);
        self.sessions()[0].defers_polls = true;
        self.request_on(0, 0, false);
    }

    fn send_replies(&mut self, node: usize) {
        let sessions = self.engines[node].sessions();
        while let Some(id) = sessions.next_to_send() {
            let wire = &mut self.wires[id as usize];
            wire.now = self.now.instant;
            sessions[id].write(wire).unwrap();
            self.answered += std::mem::take(&mut wire.answers);
        }
        sessions.timed_writes.clear();
        sessions.hurried.clear();
    }

    pub(crate) fn turn(&mut self) {
        self.now.instant = self.now.instant + TURN;
        if self.now.instant.0.is_multiple_of(LOOK_GAP_NS) {
            for (id, wire) in (0..).zip(&mut self.wires) {
                let engine = &mut self.engines[id as usize % 3];
                wire.now = self.now.instant;
                engine.sessions()[id].sweep(wire.now, wire).unwrap();
                if engine.sessions()[id].has_verdicts() {
                    engine.handle_verdicts(self.now, id);
                }
            }
        }
        for node in 0..3 {
            self.engines[node].handle_time(self.now);
            self.handle_events(node);
            self.send_replies(node);
            if self.engines[node].poll_flush(self.now).is_some() {
                self.engines[node].handle_flushed(self.now);
            }
            (0..3).filter(|&peer| peer != node).for_each(|peer| self.send_packets(node, peer));
        }
    }

    /// Lets a second pass, by the end of which each link has lost `packets(from, to)` in all.
    pub(crate) fn pass_a_second(&mut self, packets: impl Fn(usize, usize) -> u64) {
        (0..1_000_000 / TURN.as_micros()).for_each(|_| self.turn());
        for (from, engine) in self.engines.iter_mut().enumerate() {
            for to in (0..3).filter(|&to| to != from) {
                let peer = engine.add_peer(NODES[to]);
                engine.handle_link_losses(self.now.instant, peer, packets(from, to));
            }
        }
    }

    /// How many cells the first node leads, and the sum of all cells' terms.
    pub(crate) fn leads_and_terms(&self) -> (usize, u64) {
        let status = |cell| self.engines[0].cell_status(CellId::of(&config(cell, 0).name)).unwrap();
        let leads = (0..CELLS).filter(|&it| status(it).leader.as_deref() == Some(NODES[0]));
        (leads.count(), (0..CELLS).map(|it| status(it).term).sum())
    }

    fn handle_events(&mut self, node: usize) {
        let (engine, now, is_mute) = (&mut self.engines[node], self.now, self.is_mute);
        while let Some(event) = engine.poll_event() {
            if let Event::Attend(controller) = event {
                let sockets = self.sockets.entry((node, controller)).or_insert_with(|| {
                    let mut sockets = InstantDevice::default();
                    let settings =
                        qgate_config::Controller { max_in_flight: 4, ..Default::default() };
                    engine.set_line(controller, settings, &mut sockets);
                    sockets
                });
                (sockets.now, sockets.is_mute) = (now.instant, is_mute);
                engine.drive(now, controller, sockets);
                while sockets.take_news() {
                    engine.handle_ready(controller, (SocketId::WRITES, is_mute));
                    engine.drive(now, controller, sockets);
                }
            }
        }
    }

    fn send_packets(&mut self, from: usize, to: usize) {
        while self.send_packet(from, to) {}
    }

    fn send_packet(&mut self, from: usize, to: usize) -> bool {
        let there = self.engines[from].add_peer(NODES[to]);
        let back = self.engines[to].add_peer(NODES[from]);
        let has_packet = self.engines[from].poll_packet(self.now, there, &mut self.packet);
        if has_packet {
            self.engines[to].handle_packet(self.now, back, &self.packet).expect("a true packet");
            self.bytes += self.packet.len();
            self.packet.clear();
        }
        has_packet
    }
}

fn start(now: Now, node: usize, incarnation: u64) -> Engine<NoDisk> {
    let identity = Identity { name: NODES[node].into(), incarnation, boot: 1, secret: [0; 32] };
    Engine::new(now, identity, Timing::new(DEADLINE), NoDisk)
}

fn add_cells(engine: &mut Engine<NoDisk>, now: Now, controllers_per_cell: usize) {
    for cell in 0..CELLS {
        engine.add_cell(now, config(cell, controllers_per_cell), Restored::default());
    }
}

pub(crate) fn config(cell: usize, controllers: usize) -> CellConfig {
    let controller = |name: String| ControllerConfig {
        name: name.as_str().into(),
        id: qgate_cell::DeviceId::new(&name, 0),
        device: name.as_str().into(),
        deadline: DEADLINE,
        transit_max: Duration::ZERO,
        timeout: Duration::from_secs(1),
        max_in_flight: 1,
        meanings: Default::default(),
        polls_without_leader: true,
        is_serial: false,
        broadcast_unit_0: false,
        repeats: Default::default(),
        watch: Vec::new(),
        commanders: None,
        interlocks: None,
    };
    CellConfig {
        name: format!("c{cell}"),
        members: [0, 1, 2].map(|rank| NODES[(cell + rank) % 3].into()),
        controllers: (0..controllers).map(|it| controller(format!("oven{it}"))).collect(),
    }
}
