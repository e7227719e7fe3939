//! A session, and the station and the clock around it.

use std::io;
use std::time::Duration;

use qgate_chain::{DropReason, WallTime};
use qgate_modbus::{Dialect, Frame};
use qgate_station::{
    Arrived, Outlook, Position, Received, Release, Scratch, Session, Settings, Socket, Taken,
    TcpState, Way, WriteTerms,
};
use qgate_types::{Carrier, Delivery, Instant, Now, Reply, Snapshot, Timing};

/// Longer than any test takes.
const AGES: Duration = Duration::from_secs(10_000);
pub(crate) const WRITE: Taken = Taken::Write(TERMS);
pub(crate) const RUN_ONCE: Taken = Taken::Write(WriteTerms { runs_once: true, ..TERMS });
const TERMS: WriteTerms = WriteTerms {
    access: qgate_station::Access::Write,
    is_reported: false,
    is_stale: false,
    runs_once: false,
};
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
    has_run_once: false,
};

pub(crate) struct Rig {
    pub(crate) session: Session,
    pub(crate) wire: Wire,
    scratch: Scratch,
    /// The verdicts that came with their writes' releases.
    early: Vec<(u32, Delivery)>,
    /// Whether an heir may get the last released write too.
    pub(crate) is_noted: bool,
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
    /// Without this, the node can't probe.
    pub(crate) position: Option<Position>,
    /// How many probes have left.
    pub(crate) probes: u32,
}

/// A request that the session has handed on.
#[derive(Clone, Debug)]
pub(crate) struct Seen {
    pub(crate) arrived: Arrived<'static>,
    pub(crate) pdu: Vec<u8>,
    taken: Taken,
    /// The verdicts that went ahead of it, by their writes' numbers.
    pub(crate) deliveries: Vec<(u32, Delivery)>,
}

impl Rig {
    pub(crate) fn new(settings: Settings) -> Self {
        let (now, state) =
            (Instant(1 << 40), TcpState { is_established: true, ..Default::default() });
        let wire = Wire { now, quiet_at: now, state, ..Wire::default() };
        let mut session = Session::new(now, settings, &state, both_clocks(now));
        session.station.timeout = Some(AGES);
        Self { session, wire, scratch: Scratch::default(), early: Vec::new(), is_noted: false }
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
        let access = qgate_station::Access::Forbidden(DropReason::Replayed);
        self.read_with(|it| match it.pdu[0] {
            3 => Taken::Poll,
            _ if it.resends.is_some() => Taken::Write(WriteTerms { access, ..TERMS }),
            _ => WRITE,
        })
    }

    /// Reads once, and releases all that is taken. So a test can end the requests in any order.
    pub(crate) fn read_with(&mut self, judge: impl FnMut(&Arrived<'_>) -> Taken) -> Vec<Seen> {
        let mut seen = self.read_only(judge);
        // Those of a close follow the requests that came before it.
        if let Some(first) = seen.first_mut().filter(|_| !self.session.has_hung_up()) {
            first.deliveries = self.deliveries();
        }
        self.release_all();
        seen
    }

    pub(crate) fn read_only(&mut self, mut judge: impl FnMut(&Arrived<'_>) -> Taken) -> Vec<Seen> {
        let (now, mut seen) = (both_clocks(self.wire.now), Vec::new());
        self.session.handle_readable(both_clocks(self.wire.quiet_at), false);
        let take = |it: &Arrived<'_>| {
            let (arrived, taken) = (Arrived { pdu: &[], ..*it }, judge(it));
            seen.push(Seen { arrived, pdu: it.pdu.to_vec(), taken, deliveries: Vec::new() });
            taken
        };
        if !self.session.has_ended() {
            let io = (&mut self.wire, &mut self.scratch);
            self.session.read(now, io, &Way::default(), take).unwrap();
        }
        seen
    }

    /// Looks at the session when each write has timed out, and no poll has.
    pub(crate) fn release_all(&mut self) {
        let outlook = Outlook {
            now: self.wire.now + AGES * 3 / 2,
            timing: Timing::new(SETTINGS.deadline),
            timeout: AGES,
            transit_max: Duration::ZERO,
            is_stranded: false,
            spares_polls_until: Instant(0),
        };
        while let Some(release) = self.session.release(&outlook, &mut Instant::NEVER.clone()) {
            match release {
                Release::Write(it) => {
                    self.is_noted = it.is_noted;
                    self.early.extend(it.verdict.map(|verdict| (it.header.number, verdict)))
                }
                Release::Poll(_) => {}
                Release::GivenUp(number) => panic!("poll {number} was given up"),
            }
        }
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
        self.read_with(|_| RUN_ONCE).remove(0)
    }

    /// Has a request answered at once.
    pub(crate) fn exchange(&mut self, frame: &[u8]) -> Seen {
        let seen = self.ask(frame);
        assert_eq!(self.answer(&seen), frame);
        seen
    }

    /// Ends a request, and returns what the station gets.
    pub(crate) fn end(&mut self, request: &Seen, reply: Reply) -> Vec<u8> {
        self.end_by(request, reply, Instant::NEVER);
        self.flush()
    }

    /// Ends it with a reply that is kept back from `late_at` on, and sends nothing.
    pub(crate) fn end_by(&mut self, request: &Seen, reply: Reply, late_at: Instant) {
        let number = request.arrived.header.number;
        if request.taken == Taken::Poll {
            let answer = if let Reply::Answer(pdu) = &reply { Ok(&pdu[..]) } else { Err(&reply) };
            assert!(self.session.end_poll(self.wire.now, number, answer, 0).is_some());
        } else {
            let has_run = (reply != Reply::Silence).then_some(matches!(reply, Reply::Answer(_)));
            self.session.end_write(number, (reply, late_at), has_run);
        }
    }

    /// Takes the verdicts so far, by their writes' numbers.
    pub(crate) fn deliveries(&mut self) -> Vec<(u32, Delivery)> {
        let verdicts = std::iter::from_fn(|| self.session.next_verdict());
        self.early.drain(..).chain(verdicts.map(|it| (it.number, it.delivery))).collect()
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
        self.session.hand_over(self.wire.now, &mut self.wire)
    }

    /// Carries on from a snapshot that has been under way for [`TRANSIT`].
    pub(crate) fn resume(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        self.session.restore(both_clocks(self.wire.now), (self.wire.now - TRANSIT, snapshot), 0)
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
        Ok((self.position.ok_or(io::ErrorKind::Unsupported)?, ()))
    }

    fn probe(&mut self, (): (), _: bool) -> io::Result<()> {
        self.probes += 1;
        Ok(())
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
