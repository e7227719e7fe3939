//! Three nodes in front of devices that record what reaches them.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use qgate_admin::{Client, Snapshot};
use qgate_config::{Controller, Plant};
use qgate_modbus::{Frame, HEADER_LEN};
use qgate_plant::{Cluster, Signal, Spec};

pub(crate) const QGATE: &str = env!("CARGO_BIN_EXE_qgate");
/// Long enough that a busy test machine drops nothing, and takes no node for lost.
pub(crate) const DEADLINE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct Rig {
    pub(crate) cluster: Cluster,
    pub(crate) plant: Plant,
    /// The controllers of one cell after another.
    pub(crate) devices: Vec<Device>,
}

impl Rig {
    /// One cell of two controllers, ready for writes.
    pub(crate) fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub(crate) fn start_with(edit: impl FnOnce(&mut Plant)) -> Self {
        let mut rig = Self::prepare();
        edit(&mut rig.plant);
        rig.save();
        rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        rig.cluster.wait_until_ready().unwrap();
        rig
    }

    /// Starts the devices, but no node.
    pub(crate) fn prepare() -> Self {
        Self::prepare_for("--cells 1 --controllers 2")
    }

    /// The same for a plant of this `size`.
    pub(crate) fn prepare_for(size: &str) -> Self {
        let options = format!("{size} --deadline-ms {}", DEADLINE.as_millis());
        let cluster = Cluster::temporary(QGATE, Spec::from_options(&options).unwrap()).unwrap();
        let plant = Plant::load(cluster.scenario.plant_file()).unwrap();
        let devices =
            plant.cells.iter().flat_map(|it| &it.controllers).map(Device::start).collect();
        Self { cluster, plant, devices }
    }

    pub(crate) fn plant_file(&self) -> PathBuf {
        self.cluster.scenario.plant_file()
    }

    pub(crate) fn save(&self) {
        std::fs::write(self.plant_file(), self.plant.to_toml()).unwrap();
    }

    pub(crate) fn signal_reload(&self) {
        self.cluster.nodes.iter().for_each(|node| node.signal(Signal::HUP));
    }

    pub(crate) fn leader(&self) -> usize {
        self.cluster.leader(0).unwrap()
    }

    pub(crate) fn follower(&self) -> usize {
        (self.leader() + 1) % 3
    }

    /// Kills the last node, and returns the leader and the follower. They keep their roles, whereas
    /// among three the lead moves to the preferred node soon after a start.
    pub(crate) fn keep_two_nodes(&mut self) -> (usize, usize) {
        self.cluster.nodes[2].kill();
        let is_settled = |node: &Snapshot| {
            let status = &node.cells[0].status;
            status.writable && status.leader.as_ref() != Some(&self.plant.nodes[2].name)
        };
        (0..2).for_each(|node| self.await_snapshot(node, is_settled));
        let leader = self.leader();
        (leader, 1 - leader)
    }

    pub(crate) fn address(&self, node: usize, port: u16) -> SocketAddr {
        self.plant.nodes[node].address(port).resolve().unwrap()
    }

    /// Connects through `node` to one of the first cell's controllers.
    pub(crate) fn station(&self, node: usize, controller: usize) -> Station {
        let mut controllers = self.plant.cells.iter().flat_map(|cell| &cell.controllers);
        Station::connect(self.address(node, controllers.nth(controller).unwrap().port))
    }

    /// Like [`Self::station`], from the loopback address `host`.
    pub(crate) fn station_at(&self, host: &str, node: usize, controller: usize) -> Station {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None);
        let (socket, port) = (socket.unwrap(), self.plant.cells[0].controllers[controller].port);
        socket.bind(&SocketAddr::new(host.parse().unwrap(), 0).into()).unwrap();
        socket.connect(&self.address(node, port).into()).unwrap();
        Station::on(socket.into())
    }

    /// Waits until a node says something about itself that satisfies `wanted`.
    pub(crate) fn await_snapshot(&self, node: usize, wanted: impl Fn(&Snapshot) -> bool) {
        await_snapshot(&self.plant, node, wanted);
    }
}

pub(crate) fn await_snapshot(plant: &Plant, node: usize, wanted: impl Fn(&Snapshot) -> bool) {
    let client = Client::new(plant).unwrap();
    eventually(|| match client.report(&plant.nodes[node].name) {
        Ok(report) if wanted(&report.snapshot) => Ok(()),
        Ok(report) => Err(format!("{:?}", report.snapshot)),
        Err(error) => Err(error.to_string()),
    });
}

/// Tries until it succeeds, or fails with the last complaint.
pub(crate) fn eventually(mut attempt: impl FnMut() -> Result<(), String>) {
    let start = Instant::now();
    while let Err(complaint) = attempt() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting: {complaint}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// A node that a test started by itself. Dropping it kills it.
pub(crate) struct Running(pub(crate) std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Sets register 0 to `value`.
pub(crate) fn write(value: u16) -> Vec<u8> {
    [&[6, 0, 0][..], &value.to_be_bytes()].concat()
}

/// Reads one register.
pub(crate) fn read(register: u8) -> Vec<u8> {
    vec![3, 0, register, 0, 1]
}

pub(crate) fn frame(transaction: u16, pdu: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Frame { transaction, unit: 1, pdu }.encode(&mut bytes);
    bytes
}

/// A controller that echoes writes, and whose registers read as zero unless they are set at its panel.
#[derive(Clone, Default)]
pub(crate) struct Device {
    received: Arc<Mutex<Vec<Vec<u8>>>>,
    registers: Arc<Mutex<BTreeMap<u8, u16>>>,
    is_mute: Arc<AtomicBool>,
    unanswered_writes: Arc<AtomicUsize>,
    write_time: Arc<Mutex<Duration>>,
}

impl Device {
    pub(crate) fn start(controller: &Controller) -> Self {
        let listener = TcpListener::bind(controller.address.resolve().unwrap()).unwrap();
        let device = Self::default();
        let served = device.clone();
        thread::spawn(move || {
            for socket in listener.incoming() {
                let served = served.clone();
                thread::spawn(move || served.serve(socket?));
            }
        });
        device
    }

    /// Has it take this long over each write.
    pub(crate) fn set_write_time(&self, time: Duration) {
        *self.write_time.lock().unwrap() = time;
    }

    /// Sets a register as at its own panel. From then on, that one also keeps what is written to it.
    pub(crate) fn set_register(&self, register: u8, value: u16) {
        self.registers.lock().unwrap().insert(register, value);
    }

    /// Has it take requests without answering them, or answer again.
    pub(crate) fn set_mute(&self, is_mute: bool) {
        self.is_mute.store(is_mute, Ordering::SeqCst);
    }

    /// The values of the writes that have reached it, in order.
    pub(crate) fn values(&self) -> Vec<u16> {
        let writes = self.received().into_iter().filter(|pdu| pdu[0] == 6);
        writes.map(|pdu| u16::from_be_bytes([pdu[3], pdu[4]])).collect()
    }

    pub(crate) fn received(&self) -> Vec<Vec<u8>> {
        self.received.lock().unwrap().clone()
    }

    pub(crate) fn unanswered_writes(&self) -> usize {
        self.unanswered_writes.load(Ordering::SeqCst)
    }

    fn serve(&self, mut socket: TcpStream) -> std::io::Result<()> {
        socket.set_nodelay(true)?;
        loop {
            let (transaction, pdu) = read_frame(&mut socket)?;
            let is_mute = self.is_mute.load(Ordering::SeqCst);
            self.received.lock().unwrap().push(pdu.clone());
            if let [6, 0, register, high, low] = pdu[..] {
                let mut registers = self.registers.lock().unwrap();
                registers.entry(register).and_modify(|it| *it = u16::from_be_bytes([high, low]));
            }
            if is_mute {
                self.unanswered_writes.fetch_add(usize::from(pdu[0] == 6), Ordering::SeqCst);
                continue;
            }
            let answer = match pdu[..] {
                [3, _, first, 0, count] => {
                    let registers = self.registers.lock().unwrap();
                    let value = |at| registers.get(&first.wrapping_add(at)).map_or(0, |it| *it);
                    let values = (0..count).map(value).flat_map(u16::to_be_bytes);
                    [3, 2 * count].into_iter().chain(values).collect()
                }
                _ => {
                    let time = *self.write_time.lock().unwrap();
                    thread::sleep(time);
                    pdu
                }
            };
            socket.write_all(&frame(transaction, &answer))?;
        }
    }
}

pub(crate) struct Station {
    pub(crate) socket: TcpStream,
    transaction: u16,
}

impl Station {
    pub(crate) fn connect(address: SocketAddr) -> Self {
        Self::on(TcpStream::connect(address).unwrap())
    }

    fn on(socket: TcpStream) -> Self {
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self { socket, transaction: 0 }
    }

    /// Sends a request under a new transaction id, which it returns.
    pub(crate) fn send(&mut self, pdu: &[u8]) -> u16 {
        self.transaction = self.transaction.wrapping_add(1);
        self.socket.write_all(&frame(self.transaction, pdu)).unwrap();
        self.transaction
    }

    pub(crate) fn receive(&mut self) -> (u16, Vec<u8>) {
        read_frame(&mut self.socket).unwrap()
    }

    /// Sends a request, whose answer must be the next thing to come.
    pub(crate) fn ask(&mut self, pdu: &[u8]) -> Vec<u8> {
        let sent = self.send(pdu);
        let (answered, answer) = self.receive();
        assert_eq!(answered, sent, "{answer:?} answers another request");
        answer
    }

    pub(crate) fn set(&mut self, value: u16) {
        assert_eq!(self.ask(&write(value)), write(value));
    }

    /// Polls until its ids show that none of its frames is a resend.
    pub(crate) fn count_ids(&mut self) {
        (0..256).for_each(|_| _ = self.ask(&read(0)));
    }

    /// Waits for the node to hang up, with nothing more to say.
    pub(crate) fn assert_closed(mut self) {
        match self.socket.read(&mut [0]).map_err(|error| error.kind()) {
            Ok(0) | Err(ErrorKind::ConnectionReset) => {}
            other => panic!("expected the connection to end, but got {other:?}"),
        }
    }
}

fn read_frame(socket: &mut TcpStream) -> std::io::Result<(u16, Vec<u8>)> {
    let mut header = [0; HEADER_LEN];
    socket.read_exact(&mut header)?;
    let mut pdu = vec![0; usize::from(u16::from_be_bytes([header[4], header[5]])) - 1];
    socket.read_exact(&mut pdu)?;
    Ok((u16::from_be_bytes([header[0], header[1]]), pdu))
}
