//! The peer port. Each connection's handshake runs on a thread of its own, and only a connection that
//! has proved a node's key gets any further.

use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_priority::Mutex;
use qgate_store::Store;

use crate::command::Command;
use crate::history::HistoryServices;
use crate::loops::Loops;
use crate::setup::SharedSetup;
use crate::supervisor::bequests;
use crate::throttle::Throttle;
use crate::transport::PeerChannel;
use crate::transport::handshake::{self, HandshakeError, Inbound, Purpose};
use crate::{clock, eviction, roster};

/// Handshakes at once. One more displaces another: see [`eviction::most_expendable`].
const HANDSHAKES_MAX: usize = 64;
/// Each has its socket, and a copy by which it can be ended.
pub(crate) const FILES_MAX: usize = 2 * HANDSHAKES_MAX;
/// History connections at once, from all peers.
const HISTORIES_MAX: usize = 256;
/// The pause after each connection while the port is crowded. It bounds what a flood can cost.
const CROWDED_PAUSE: Duration = Duration::from_millis(1);

struct PeerPort {
    setup: SharedSetup,
    loops: Loops,
    history: HistoryServices,
    store: Store,
    histories: AtomicUsize,
    unauthenticated: Mutex<Vec<Unauthenticated>>,
    refusal_log: Mutex<Throttle>,
}

/// A connection that has yet to prove a key.
struct Unauthenticated {
    from: SocketAddr,
    arrived: Instant,
    socket: TcpStream,
}

/// Admits peers on `listener` for as long as the process lives.
pub(crate) fn open(
    listener: TcpListener,
    setup: SharedSetup,
    loops: Loops,
    history: HistoryServices,
    store: Store,
) -> io::Result<()> {
    let (histories, unauthenticated, refusal_log) = Default::default();
    let port = Arc::new(PeerPort {
        setup,
        loops,
        history,
        store,
        histories,
        unauthenticated,
        refusal_log,
    });
    let receive_all = move || {
        loop {
            if let Err(error) = listener.accept().and_then(|accepted| port.receive(accepted)) {
                port.log_refusal(None, &error.into());
                thread::sleep(CROWDED_PAUSE);
            }
        }
    };
    thread::Builder::new().name("qgate-peer-port".into()).spawn(receive_all).map(drop)
}

impl PeerPort {
    fn receive(self: &Arc<Self>, (socket, from): (TcpStream, SocketAddr)) -> io::Result<()> {
        let arrived = clock::instant();
        self.make_room();
        self.unauthenticated.lock().push(Unauthenticated {
            from,
            arrived,
            socket: socket.try_clone()?,
        });
        let port = self.clone();
        let greet = move || {
            let result = handshake::accept(&port.setup.current(), port.loops.count(), socket);
            port.unauthenticated
                .lock()
                .retain(|other| (other.from, other.arrived) != (from, arrived));
            if let Err(error) = result.and_then(|accepted| port.admit(accepted)) {
                port.log_refusal(Some(from.ip()), &error);
            }
        };
        thread::Builder::new().name("qgate-handshake".into()).spawn(greet).map(drop)
    }

    fn make_room(&self) {
        let mut unauthenticated = self.unauthenticated.lock();
        if unauthenticated.len() < HANDSHAKES_MAX {
            return;
        }
        let all = unauthenticated.iter().enumerate().map(|(i, s)| (i, s.from.ip(), s.arrived));
        let index = eviction::most_expendable(all).expect("the list is not empty");
        // This wakes the connection's thread. It fails only if the connection has already ended.
        let _ = unauthenticated.swap_remove(index).socket.shutdown(Shutdown::Both);
        drop(unauthenticated);
        thread::sleep(CROWDED_PAUSE);
    }

    fn admit(&self, accepted: (String, Purpose, Inbound)) -> Result<(), HandshakeError> {
        let (peer, purpose, stream) = accepted;
        match purpose {
            Purpose::Link { from: lane, to } => {
                let timing = self.setup.current().timing();
                let channel = Box::new(PeerChannel::new(stream.conn.into(), stream.sock, timing)?);
                self.loops.get(to.index).send(Command::Connected { peer, lane, channel });
            }
            Purpose::History => {
                if self.histories.fetch_add(1, Ordering::Relaxed) < HISTORIES_MAX {
                    self.history.serve(&peer, stream);
                }
                self.histories.fetch_sub(1, Ordering::Relaxed);
            }
            // A peer that stops is no news.
            Purpose::Clock => _ = clock::peers::answer(stream),
            Purpose::Roster => roster::tell(&self.setup.current(), stream)?,
            Purpose::Bequest => {
                bequests::receive(&self.setup.current(), &self.loops, &self.store, &peer, stream)?;
            }
        }
        Ok(())
    }

    fn log_refusal(&self, from: Option<IpAddr>, error: &HandshakeError) {
        match error {
            // Health checks connect and hang up.
            HandshakeError::Io(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => return,
            // The peer has now learnt this node's number of loops, and dials again.
            HandshakeError::Loops(_) => return,
            _ => {}
        }
        let admitted = self.refusal_log.lock().admit(clock::instant());
        if let Some(count) = admitted {
            let from = from.map(tracing::field::display);
            tracing::warn!(from, count, "refused a connection to the peer port: {error}");
        }
    }
}
