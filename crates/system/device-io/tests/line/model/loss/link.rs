//! A fenced link that loses packets, between the line and the sockets of a scripted device.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::Controller;
use qgate_device::{Dial, DialError, Guard, Overheard, Segment, SocketId, SocketPath, Sockets};

use super::tcp::{LINUX, Packet, Stack, Tcp};
use crate::model::clock::{self, now};
use crate::model::network::Memory;
use crate::rig::Network;

/// What a packet is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Handshake,
    Ping,
    /// From the node's kernel, with data and without.
    Request,
    NodesAck,
    /// From the device, likewise.
    Answer,
    DevicesAck,
    Question,
    Copy,
    Complaint,
}

pub(super) struct Link {
    /// The device's own sockets.
    far_end: Memory,
    stack: Stack,
    open: BTreeMap<usize, Connection>,
    pub(super) loses: Box<dyn FnMut(Kind) -> bool>,
    /// How long each packet lies in a queue on its way to the device.
    pub(super) delay: Duration,
    /// When the device's TCP first passed on each run of five bytes, such as a PDU.
    pub(super) arrivals: HashMap<Vec<u8>, Instant>,
    pub(super) is_privileged: bool,
    /// The kernel keeps new requests in their socket, as it does behind a closed window.
    pub(super) is_blocked: bool,
    /// A pause of the process between the line's look at the clock and its copy.
    pub(super) pause_on_copy: Duration,
    pub(super) firewall_stops_filler: bool,
}

struct Connection {
    established_at: Instant,
    is_announced: bool,
    least_delay: Duration,
    /// The device has ended it, in whatever way.
    is_reset: bool,
    node: Tcp,
    device: Tcp,
    /// Each with the time at which it arrives.
    to_device: Vec<(Instant, Packet)>,
    to_node: Vec<Packet>,
    fenced_from: Instant,
    overheard: Option<VecDeque<Overheard>>,
}

impl Link {
    pub(super) fn new(stack: Stack) -> Self {
        Self {
            far_end: Memory::default(),
            stack,
            open: BTreeMap::new(),
            loses: Box::new(|_| false),
            delay: Duration::ZERO,
            arrivals: HashMap::new(),
            is_privileged: true,
            is_blocked: false,
            pause_on_copy: Duration::ZERO,
            firewall_stops_filler: false,
        }
    }

    fn get_mut(&mut self, socket: SocketId) -> &mut Connection {
        self.open.get_mut(&socket.0).expect("the socket is open")
    }

    /// Puts what the node's kernel has to send on the wire.
    fn transmit(&mut self, socket: SocketId) {
        let it = self.open.get_mut(&socket.0).expect("the socket is open");
        while let Some(packet) = it.node.output(now() < it.fenced_from && !self.is_blocked) {
            let kind = if packet.bytes.is_empty() { Kind::NodesAck } else { Kind::Request };
            it.to_device.extend((!(self.loses)(kind)).then_some((now() + self.delay, packet)));
        }
    }

    /// Carries each packet on the wire to its end, and says whether the socket has news.
    fn carry(&mut self, socket: SocketId) -> bool {
        let it = self.open.get_mut(&socket.0).expect("the socket is open");
        if !it.to_node.is_empty() {
            it.least_delay = it.least_delay.min(self.delay);
        }
        let (received, mut is_heard) = (it.node.received, false);
        for packet in it.to_node.drain(..) {
            if let Some(overheard) = &mut it.overheard {
                let Packet { acknowledged, .. } = packet;
                overheard.push_back(Overheard { bytes: packet.place(), acknowledged });
                is_heard = true;
            }
            it.node.input(&packet);
        }
        it.device.written.reserve(4096);
        let sent = self.far_end.receive(now(), socket, &mut it.device.written);
        it.is_reset |= sent.map_or_else(|it| it.kind() != ErrorKind::WouldBlock, |len| len == 0);
        let due = it.to_device.iter().take_while(|(at, _)| *at <= now()).count();
        for packet in [None].into_iter().chain(it.to_device.drain(..due).map(|it| Some(it.1))) {
            packet.inspect(|packet| it.device.input(packet));
            while let Some(packet) = it.device.output(true) {
                let kind = if packet.bytes.is_empty() { Kind::DevicesAck } else { Kind::Answer };
                it.to_node.extend((!(self.loses)(kind)).then_some(packet));
            }
        }
        let bytes = it.device.read(usize::MAX);
        bytes.windows(5).for_each(|pdu| _ = self.arrivals.entry(pdu.to_vec()).or_insert(now()));
        _ = self.far_end.send(now(), socket, &bytes);
        let is_new = now() >= it.established_at && !std::mem::replace(&mut it.is_announced, true);
        let has_news = is_new || is_heard || it.is_reset || it.node.received > received;
        self.transmit(socket);
        has_news
    }
}

impl Network for Link {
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
            let mut news = Vec::from_iter(self.open.keys().map(|&it| (SocketId(it), false)));
            news.retain(|&(socket, _)| self.carry(socket));
            if !news.is_empty() || now() >= until {
                return news;
            }
        }
    }
}

impl Sockets for Link {
    fn now(&self) -> Instant {
        now()
    }

    fn configure(&mut self, settings: &Controller) {
        self.far_end.configure(settings);
    }

    fn dial(&mut self, socket: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        let is_lost = (self.loses)(if dial.is_ping { Kind::Ping } else { Kind::Handshake });
        let connection = Connection {
            established_at: if is_lost { Instant::NEVER } else { now() + self.delay },
            is_announced: false,
            least_delay: self.delay,
            is_reset: false,
            node: Tcp::new(LINUX),
            device: Tcp::new(self.stack),
            to_device: Vec::new(),
            to_node: Vec::new(),
            fenced_from: Instant::NEVER,
            overheard: None,
        };
        self.open.insert(socket.0, connection);
        self.far_end.dial(socket, dial).map(|path| SocketPath { guard: Guard::Fence, ..path })
    }

    fn is_established(&mut self, socket: SocketId) -> io::Result<bool> {
        Ok(self.open[&socket.0].established_at <= now())
    }

    fn is_current(&self, _: SocketId) -> bool {
        true
    }

    fn least_round_trip(&self, socket: SocketId) -> Duration {
        self.open[&socket.0].least_delay + Duration::from_micros(200)
    }

    fn fence(&mut self, socket: SocketId, limit: Instant) -> io::Result<Instant> {
        self.get_mut(socket).fenced_from = limit;
        Ok(limit)
    }

    fn send(&mut self, _: Instant, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.get_mut(socket).node.written.extend(bytes);
        self.transmit(socket);
        Ok(bytes.len())
    }

    fn sent_at(&self, _: SocketId) -> Option<Instant> {
        None
    }

    fn receive(&mut self, _: Instant, socket: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let bytes = self.get_mut(socket).node.read(input.capacity() - input.len());
        input.extend(&bytes);
        match bytes.len() {
            0 if self.open[&socket.0].is_reset => Err(ErrorKind::ConnectionReset.into()),
            0 => Err(ErrorKind::WouldBlock.into()),
            len => Ok(len),
        }
    }

    fn acknowledge(&mut self, socket: SocketId) -> io::Result<()> {
        self.get_mut(socket).node.acknowledge_by(now());
        Ok(())
    }

    fn can_interject(&self, _: SocketId) -> bool {
        true
    }

    fn interject(&mut self, socket: SocketId, segment: Segment<'_>) -> io::Result<()> {
        if !self.is_privileged {
            return Err(ErrorKind::Unsupported.into());
        }
        let it = self.open.get_mut(&socket.0).expect("the socket is open");
        it.overheard.get_or_insert_default();
        let bare = |start| Packet::new(start, &[], it.node.read);
        let (kind, packet) = match segment {
            Segment::Question { acknowledged } => {
                (Kind::Question, Packet { is_question: true, ..bare(acknowledged) })
            }
            Segment::Complaint { departed } => (Kind::Complaint, bare(departed)),
            Segment::Copy { start, bytes } => {
                assert!(it.node.written[start as usize..].starts_with(bytes), "it is no copy");
                clock::stall(self.pause_on_copy);
                if now() >= it.fenced_from {
                    return Ok(());
                }
                (Kind::Copy, Packet::new(start, bytes, it.node.read))
            }
            Segment::Filler { acknowledged, void } => {
                let place = void.bytes();
                assert!(place.end <= it.device.departed, "the device has sent no such bytes");
                // The worst filler is one that would pass for the answer.
                let mut filler =
                    it.device.written[place.start as usize..place.end as usize].to_vec();
                *filler.last_mut().unwrap() ^= 1;
                if !self.firewall_stops_filler {
                    it.node.input(&Packet::new(place.start, &filler, acknowledged));
                }
                return Ok(());
            }
        };
        it.to_device.extend((!(self.loses)(kind)).then_some((now() + self.delay, packet)));
        Ok(())
    }

    fn overhear(&mut self, socket: SocketId) -> Option<Overheard> {
        self.get_mut(socket).overheard.as_mut()?.pop_front()
    }

    fn stop_overhearing(&mut self, socket: SocketId) {
        self.get_mut(socket).overheard = None;
    }

    fn unacknowledged_bytes(&self, socket: SocketId) -> u64 {
        let node = &self.open[&socket.0].node;
        node.written.len() as u64 - node.acknowledged
    }

    fn unsent_bytes(&self, socket: SocketId) -> u64 {
        let node = &self.open[&socket.0].node;
        node.written.len() as u64 - node.departed
    }

    fn half_close(&mut self, socket: SocketId) -> io::Result<()> {
        self.far_end.half_close(socket)
    }

    fn close(&mut self, socket: SocketId) {
        self.open.remove(&socket.0);
        self.far_end.close(socket);
    }

    fn silence(&mut self, _: SocketId) {}
}
