//! A session, and the station and the clock around it.

use std::io;
use std::time::Duration;

use qgate_chain::{DropReason, WallTime};
use qgate_modbus::{Dialect, Frame};
use qgate_station::{
    Arrived, Position, Received, Scratch, Session, Settings, Socket, Taken, TcpState,
};
use qgate_types::{Carrier, Delivery, Instant, Now, Reply, Snapshot, Ticket};

pub(crate) const MS: Duration = Duration::from_millis(1);
pub(crate) const TRANSIT: Duration = Duration::from_millis(3);
pub(crate) const DROPPED: Reply = Reply::Dropped(DropReason::Late);
pub(crate) const SETTINGS: Settings = Settings {
    takes_rtu: false,
    dialect: Dialect::Standard,
    request_lengths: None,
    deadline: Duration::from_millis(45),
    tells_of_drops: false,
    tells_of_denials: false,
    broadcasts: false,
};

pub(crate) struct Rig {
    pub(crate) session: Session,
    pub(crate) wire: Wire,
    scratch: Scratch,
}

#[derive(Default)]
pub(crate) struct Wire {
    pub(crate) now: Instant,
    /// When the node last saw that nothing had come.
    quiet_at: Instant,
    unread: Vec<u8>,
    last_byte: Instant,
    /// What the station has been sent, until a test takes it.
    pub(crate) sent: Vec<u8>,
    pub(crate) is_full: bool,
    pub(crate) is_udp: bool,
    /// Nothing that is sent is acknowledged.
    pub(crate) is_cut: bool,
    pub(crate) state: TcpState,
    /// How often that has been asked for.
    pub(crate) looks: u32,
}

/// A request that the session has handed on.
#[derive(Clone, Debug)]
pub(crate) struct Seen {
    pub(crate) arrived: Arrived<'static>,
    pub(crate) pdu: Vec<u8>,
    pub(crate) deliveries: Vec<(Ticket, Delivery)>,
}

impl Rig {
    pub(crate) fn new(settings: Settings) -> Self {
        let (now, state) =
            (Instant(1 << 40), TcpState { is_established: true, ..Default::default() });
        let wire = Wire { now, quiet_at: now, state, ..Wire::default() };
        let session = Session::new(now, 0, settings, &state, both_clocks(now));
        Self { session, wire, scratch: Scratch::default() }
    }

    /// One whose station has shown that it speaks RTU.
    pub(crate) fn rtu() -> Self {
        let mut rig = Self::new(Settings { takes_rtu: true, ..SETTINGS });
        rig.exchange(&rtu(1, &[3, 0, 9, 0, 1]));
        rig.wait(200);
        rig
    }

    /// Lets time pass while the node watches its sockets.
    pub(crate) fn wait(&mut self, ms: u32) {
        self.pause(ms);
        if self.wire.unread.is_empty() {
            self.read();
            self.wire.quiet_at = self.wire.now;
        }
    }

    /// Lets time pass while it doesn't.
    pub(crate) fn pause(&mut self, ms: u32) {
        self.wire.now = self.wire.now + ms * MS;
        if self.wire.is_cut {
            self.wire.state.busy += ms * MS;
        }
    }

    /// Has bytes reach the socket, where they lie unread.
    pub(crate) fn send(&mut self, bytes: &[u8]) {
        self.wire.unread.extend(bytes);
        self.wire.last_byte = self.wire.now;
    }

    pub(crate) fn read(&mut self) -> Vec<Seen> {
        self.read_with(|it| if it.ticket.function == 3 { Taken::Poll } else { Taken::Write })
    }

    pub(crate) fn read_with(&mut self, mut judge: impl FnMut(&Arrived<'_>) -> Taken) -> Vec<Seen> {
        let (now, mut seen) = (both_clocks(self.wire.now), Vec::new());
        self.session.handle_readable(both_clocks(self.wire.quiet_at), false);
        let take = |it: Arrived<'_>| {
            let (pdu, deliveries) = (it.pdu.to_vec(), it.deliveries.to_vec());
            seen.push(Seen {
                pdu,
                deliveries,
                arrived: Arrived { pdu: &[], deliveries: &[], ..it },
            });
            judge(&it)
        };
        if !self.session.has_ended() {
            self.session.read(now, &mut self.wire, &mut self.scratch, take).unwrap();
        }
        seen
    }

    /// Sends bytes, and returns the PDUs that are handed on.
    pub(crate) fn feed(&mut self, bytes: &[u8]) -> Vec<Vec<u8>> {
        self.send(bytes);
        self.read().into_iter().map(|it| it.pdu).collect()
    }

    /// Sends whole requests in one segment.
    pub(crate) fn ask_all<const N: usize>(&mut self, frames: [&[u8]; N]) -> [Seen; N] {
        self.send(&frames.concat());
        self.read().try_into().unwrap()
    }

    pub(crate) fn ask(&mut self, frame: &[u8]) -> Seen {
        let [seen] = self.ask_all([frame]);
        seen
    }

    /// Sends a write for a `run_once` address.
    pub(crate) fn ask_once(&mut self, frame: &[u8]) -> Seen {
        self.send(frame);
        self.read_with(|_| Taken::RunOnce).remove(0)
    }

    /// Has a request answered at once.
    pub(crate) fn exchange(&mut self, frame: &[u8]) -> Seen {
        let seen = self.ask(frame);
        assert_eq!(self.answer(&seen), frame);
        seen
    }

    /// Ends a request, and returns what the station gets.
    pub(crate) fn end(&mut self, request: &Seen, reply: Reply) -> Vec<u8> {
        self.session.handle_reply(Instant::NEVER, request.arrived.ticket, reply);
        self.flush()
    }

    /// The same, with an answer that echoes the request.
    pub(crate) fn answer(&mut self, request: &Seen) -> Vec<u8> {
        self.end(request, Reply::Answer(request.pdu[..].into()))
    }

    /// Sends bytes, which the session holds back for a move.
    pub(crate) fn hold(&mut self, bytes: &[u8]) {
        self.session.handle_readable(both_clocks(self.wire.now), false);
        self.send(bytes);
        self.session.hold(both_clocks(self.wire.now), &mut self.wire).unwrap();
    }

    pub(crate) fn snapshot(&mut self) -> Snapshot {
        self.session.snapshot(self.wire.now, &mut self.wire)
    }

    /// Carries on from a snapshot that has been under way for [`TRANSIT`].
    pub(crate) fn resume(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        self.session.resume(both_clocks(self.wire.now), (self.wire.now - TRANSIT, snapshot), 0)
    }

    pub(crate) fn flush(&mut self) -> Vec<u8> {
        self.session.send_soon();
        self.session.write(&mut self.wire).unwrap();
        std::mem::take(&mut self.wire.sent)
    }
}

impl Socket for Wire {
    type Probe = ();

    fn carrier(&self) -> &Carrier {
        if self.is_udp { &Carrier::Udp } else { &Carrier::Tcp }
    }

    fn instant(&mut self) -> Instant {
        self.now
    }

    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, _: Now) -> io::Result<Received> {
        let (len, time) = (self.peek(buffer), both_clocks(self.last_byte));
        self.unread.drain(..len);
        // As on a node, the newest segment's time says nothing of a read that leaves bytes behind.
        let last_byte = if self.unread.is_empty() { self.last_byte } else { empty_at.instant };
        match len == 0 && self.state.is_established {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => Ok(Received { len, last_byte, time }),
        }
    }

    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        io::Read::read(&mut &self.unread[..], buffer).unwrap()
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.is_full {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.sent.extend(bytes);
        self.state.bytes_acknowledged += if self.is_cut { 0 } else { bytes.len() as u64 };
        Ok(bytes.len())
    }

    fn acknowledge(&mut self) {}

    fn state(&mut self) -> TcpState {
        self.looks += 1;
        self.state
    }

    fn unacknowledged(&mut self) -> u64 {
        0
    }

    fn locate(&mut self) -> io::Result<(Position, ())> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn probe(&mut self, (): (), _: bool) -> io::Result<()> {
        unreachable!("nothing can be located")
    }
}

pub(crate) fn both_clocks(instant: Instant) -> Now {
    Now { instant, wall: WallTime((instant.0 / 1000) as i64) }
}

pub(crate) fn mbap(transaction: u16, unit: u8, pdu: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Frame { transaction, unit, pdu }.encode(&mut bytes);
    bytes
}

/// A write under this id.
pub(crate) fn command(transaction: u16, value: u8) -> Vec<u8> {
    mbap(transaction, 1, &[6, 0, 0, 0, value])
}

pub(crate) fn poll(transaction: u16, register: u8) -> Vec<u8> {
    mbap(transaction, 1, &[3, 0, register, 0, 1])
}

pub(crate) fn rtu(unit: u8, pdu: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    qgate_modbus::rtu::Frame { unit, pdu }.encode(&mut bytes);
    bytes
}
