//! A thread that connects to one peer whenever the event loop asks.

use std::io;
use std::time::{Duration, Instant};

use qgate_priority::channel::{Receiver, RecvTimeoutError, Sender, channel};

use crate::command::{Command, LoopHandle};
use crate::placement::Lane;
use crate::setup::SharedSetup;
use crate::transport::PeerChannel;
use crate::transport::handshake::{self, HandshakeError, Purpose};

/// The pause between attempts is a twentieth of the outage so far, within these bounds.
const RETRY_GAP_MIN: Duration = Duration::from_millis(5);
const RETRY_GAP_MAX: Duration = Duration::from_millis(200);
/// Keeps a peer that accepts and then hangs up from being called in a tight loop.
const CONNECTION_GAP_MIN: Duration = Duration::from_millis(50);

/// The loop's end of the thread, which ends when this is dropped.
pub(super) struct PeerDialer {
    requests: Sender<()>,
    busy: bool,
}

impl PeerDialer {
    /// `lanes` are this loop's, and that of the peer's loop.
    pub(super) fn spawn(
        setup: SharedSetup,
        peer: String,
        lanes: (Lane, Lane),
        handle: LoopHandle,
    ) -> io::Result<Self> {
        let (requests, inbox) = channel();
        std::thread::Builder::new().name("qgate-dial".into()).spawn(move || {
            while inbox.recv().is_ok() {
                dial_until_connected(&setup, &peer, lanes, &handle, &inbox);
                std::thread::sleep(CONNECTION_GAP_MIN);
            }
        })?;
        Ok(Self { requests, busy: false })
    }

    /// Asks for a connection, unless one is on its way. It comes as [`Command::Connected`].
    pub(super) fn dial(&mut self) {
        if !std::mem::replace(&mut self.busy, true) {
            self.requests.send(()).expect("the thread outlives its dialer");
        }
    }

    pub(super) fn handle_connected(&mut self) {
        self.busy = false;
    }
}

fn dial_until_connected(
    setup: &SharedSetup,
    peer: &str,
    (from, lane): (Lane, Lane),
    handle: &LoopHandle,
    inbox: &Receiver<()>,
) {
    let started = Instant::now();
    let mut reported = String::new();
    loop {
        let error = match dial(setup, peer, Purpose::Link { from, to: lane }) {
            Ok(channel) => {
                return handle.send(Command::Connected { peer: peer.into(), lane, channel });
            }
            Err(HandshakeError::Loops(count)) => {
                return handle.send(Command::PeerLoops { peer: peer.into(), count });
            }
            Err(error) => error.to_string(),
        };
        if error != reported {
            reported.clone_from(&error);
            handle.send(Command::Unreachable { peer: peer.into(), error });
        }
        let gap = (started.elapsed() / 20).clamp(RETRY_GAP_MIN, RETRY_GAP_MAX);
        if inbox.recv_timeout(gap) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

fn dial(
    setup: &SharedSetup,
    peer: &str,
    purpose: Purpose,
) -> Result<Box<PeerChannel>, HandshakeError> {
    let setup = setup.current();
    let stream = handshake::connect(&setup, peer, purpose)?;
    Ok(Box::new(PeerChannel::new(stream.conn.into(), stream.sock, setup.timing())?))
}
