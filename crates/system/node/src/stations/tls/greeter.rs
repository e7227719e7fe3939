//! The thread that makes all of a node's handshakes with stations.
//!
//! Three rules keep a flood from costing others anything. The thread rests for most of the time, hosts
//! take turns at it, and the host with the most handshakes under way loses one to each newcomer.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{io, thread};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use qgate_cell::{Instant, Now};
use qgate_config::StationTls;
use qgate_priority::background::Mutex;
use slab::Slab;

use super::handshake::{Handshake, Stage};
use super::peer::{Peer, Refusal};
use super::records::Records;
use super::vigil::Vigil;
use super::{TlsPort, TlsStation};
use crate::{clock, eviction, stations};

/// Handshakes at once.
pub(crate) const HANDSHAKES_MAX: usize = 256;
/// A small controller can take seconds over a signature.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// What one port may accept between two steps of handshakes.
const ACCEPTS_MAX: usize = 8;
/// The thread rests so many times as long as it works, which leaves it a quarter of a core.
const REST_RATIO: u32 = 3;
/// It may owe this much rest, so that a few handshakes wait for nothing.
const REST_OWED_MAX: Duration = Duration::from_millis(10);
/// While handshakes are under way, it looks this often. That dates a first pipeline of requests.
const LOOK_GAP: Duration = Duration::from_millis(4);
/// Tokens from here on are ports.
const FIRST_PORT: usize = HANDSHAKES_MAX;

/// A node without a port for TLS never starts the thread.
#[derive(Default)]
pub(crate) struct Greeter {
    shared: Arc<Mutex<Shared>>,
    registry: OnceLock<Registry>,
}

#[derive(Default)]
struct Shared {
    tls: Option<Arc<StationTls>>,
    ports: Slab<Weak<TlsPort>>,
    peers: Vec<Weak<Peer>>,
}

struct Worker {
    shared: Arc<Mutex<Shared>>,
    poll: Poll,
    events: Events,
    /// When the kernel was last asked for news.
    quiet_at: Now,
    to_accept: VecDeque<usize>,
    handshakes: Slab<Handshake>,
    /// When each host last had a turn.
    turns: HashMap<IpAddr, Instant>,
}

impl Greeter {
    /// Opens a port, which refuses stations until it is told to listen.
    pub(in crate::stations) fn open(
        &self,
        address: SocketAddr,
        is_floating: bool,
    ) -> io::Result<Arc<TlsPort>> {
        let port = Arc::new(TlsPort::new(stations::listen(address, is_floating)?));
        let registry = match self.registry.get() {
            Some(registry) => registry,
            None => {
                Worker::start(self.shared.clone()).map(|it| self.registry.get_or_init(|| it))?
            }
        };
        let ports = &mut self.shared.lock().ports;
        ports.retain(|_, it| it.strong_count() > 0);
        let token = Token(FIRST_PORT + ports.insert(Arc::downgrade(&port)));
        registry.register(&mut SourceFd(&port.listener.as_raw_fd()), token, Interest::READABLE)?;
        Ok(port)
    }

    /// Goes by these certificates from now on, also for the connections that are open.
    pub(crate) fn trust(&self, tls: Option<&Arc<StationTls>>) {
        let mut shared = self.shared.lock();
        let (former, peers) =
            (std::mem::replace(&mut shared.tls, tls.cloned()), shared.peers.clone());
        drop(shared);
        let trust = tls.map(|it| &*it.trust);
        if trust != former.as_ref().map(|it| &*it.trust) {
            peers.iter().filter_map(Weak::upgrade).for_each(|peer| peer.review(trust));
        }
    }
}

impl Worker {
    fn start(shared: Arc<Mutex<Shared>>) -> io::Result<Registry> {
        let (poll, events, quiet_at) = (Poll::new()?, Events::with_capacity(1024), clock::now());
        let registry = poll.registry().try_clone()?;
        let (to_accept, handshakes, turns) = Default::default();
        let worker = Self { shared, poll, events, quiet_at, to_accept, handshakes, turns };
        thread::Builder::new().name("qgate-greeter".into()).spawn(move || worker.run())?;
        Ok(registry)
    }

    fn run(mut self) {
        let (mut rested_at, mut used) = (Instant::default(), clock::cpu_time());
        loop {
            self.await_news();
            self.accept();
            self.advance();
            let (now, before) = (clock::instant(), std::mem::replace(&mut used, clock::cpu_time()));
            self.handshakes.retain(|_, it| {
                it.vigil.keep(now, it.accepted_at, &mut it.records.tcp);
                now < it.accepted_at + HANDSHAKE_TIME_MAX || {
                    it.refuse(&Refusal::TooSlow);
                    false
                }
            });
            let work = used - before;
            rested_at = rested_at.max(now - work) + work * (1 + REST_RATIO);
            thread::sleep(rested_at.since(now + REST_OWED_MAX));
        }
    }

    fn await_news(&mut self) {
        let has_work =
            !self.to_accept.is_empty() || self.handshakes.iter().any(|it| it.1.is_readable);
        let timeout = match self.handshakes.is_empty() {
            _ if has_work => Some(Duration::ZERO),
            is_idle => (!is_idle).then_some(LOOK_GAP),
        };
        let asked_at = clock::now();
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return,
            result => result.expect("nothing else can make a wait fail"),
        }
        for Token(token) in self.events.iter().map(|it| it.token()) {
            if let Some(port) = token.checked_sub(FIRST_PORT) {
                self.to_accept.extend(Some(port).filter(|it| !self.to_accept.contains(it)));
            } else if let Some(it) = self.handshakes.get_mut(token).filter(|it| !it.is_readable) {
                (it.is_readable, it.empty_at) = (true, self.quiet_at);
            }
        }
        if self.events.iter().count() < self.events.capacity() {
            self.quiet_at = asked_at;
        }
    }

    fn accept(&mut self) {
        let Some(slot) = self.to_accept.pop_front() else { return };
        let shared = self.shared.lock();
        let (port, tls) = (shared.ports.get(slot).and_then(Weak::upgrade), shared.tls.clone());
        drop(shared);
        let Some((port, tls)) = port.zip(tls) else { return };
        for _ in 0..ACCEPTS_MAX {
            match self.begin(&port, &tls) {
                Ok(()) => {}
                // The second says that the port has stopped listening.
                Err(it)
                    if matches!(
                        it.kind(),
                        io::ErrorKind::WouldBlock | io::ErrorKind::InvalidInput
                    ) =>
                {
                    return;
                }
                Err(error) => tracing::debug!("can't accept a TLS station: {error}"),
            }
        }
        self.to_accept.push_back(slot);
    }

    fn begin(&mut self, port: &Arc<TlsPort>, tls: &Arc<StationTls>) -> io::Result<()> {
        let stops = port.stops();
        let (stream, station) = port.listener.accept()?;
        if port.is_full() {
            port.note_refusal(station, &Refusal::Crowded);
            return Ok(());
        } else if self.handshakes.len() == HANDSHAKES_MAX {
            let all =
                self.handshakes.iter().map(|(slot, it)| (slot, it.station.ip(), it.accepted_at));
            let slot = eviction::most_expendable(all).expect("there are some");
            self.handshakes.remove(slot).refuse(&Refusal::Crowded);
        }
        let (mut tcp, token) = (stations::wrap(stream)?, Token(self.handshakes.vacant_key()));
        self.poll.registry().register(&mut tcp.stream, token, Interest::READABLE)?;
        // No request can come before the node's own flight.
        let now = clock::now();
        self.handshakes.insert(Handshake {
            records: Records::new(tcp, tls)?,
            station,
            port: Arc::downgrade(port),
            stops,
            tls: tls.clone(),
            accepted_at: now.instant,
            empty_at: now,
            vigil: Vigil::default(),
            is_readable: false,
            is_refused: false,
        });
        Ok(())
    }

    /// Takes one step, for the host that has waited longest.
    fn advance(&mut self) {
        let readable = self.handshakes.iter_mut().filter(|(_, it)| it.is_readable);
        let next = readable.min_by_key(|(_, it)| {
            (self.turns.get(&it.station.ip()).copied(), !it.is_urgent(), it.accepted_at)
        });
        let Some((slot, handshake)) = next else { return self.turns.clear() };
        if self.turns.len() > 4 * HANDSHAKES_MAX {
            self.turns.clear();
        }
        self.turns.insert(handshake.station.ip(), clock::instant());
        match handshake.advance() {
            Stage::UnderWay => {}
            Stage::Over => drop(self.handshakes.remove(slot)),
            Stage::Proved => {
                let handshake = self.handshakes.remove(slot);
                let (Some(port), station) = (handshake.port.upgrade(), handshake.station) else {
                    return;
                };
                self.finish(handshake, &port)
                    .unwrap_or_else(|why| port.note_refusal(station, &why));
            }
        }
    }

    fn finish(&self, handshake: Handshake, to: &TlsPort) -> Result<(), Refusal> {
        let Handshake { mut records, station, port, stops, tls, empty_at, vigil, .. } = handshake;
        let chain = records.tls.peer_certificates().expect("the verifier demands one");
        let peer = Arc::new(Peer::new(station, chain, &tls.trust)?);
        peer.lapse_at(clock::now().wall).map_or(Ok(()), Err)?;
        self.poll.registry().deregister(&mut records.tcp.stream)?;
        let Shared { tls: present, peers, .. } = &mut *self.shared.lock();
        if !present.as_ref().is_some_and(|it| Arc::ptr_eq(it, &tls)) {
            peer.review(present.as_ref().map(|it| &*it.trust));
        }
        if peers.len() == peers.capacity() {
            peers.retain(|it| it.strong_count() > 0);
            peers.reserve(peers.len());
        }
        peers.push(Arc::downgrade(&peer));
        to.hand_in(
            TlsStation::new(records, peer, port, empty_at, vigil.seen_until()).into(),
            station,
            stops,
        );
        Ok(())
    }
}
