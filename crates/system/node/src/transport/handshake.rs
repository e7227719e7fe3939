//! Opens connections between nodes: TCP, mutual TLS, then a greeting each way.
//!
//! All of this blocks, so it never runs on an event loop.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use qgate_cell::Timing;
use qgate_chain::level::Levels;
use qgate_config::{Plant, Tls};
use rustls::{CertificateError, ClientConnection, ServerConnection, StreamOwned};
use socket2::{Domain, SockRef, Socket, Type};

use crate::placement::Lane;
use crate::setup::Setup;

/// How long each step of a handshake may take.
const STEP_TIME_MAX: Duration = Duration::from_secs(1);
/// A connection that has made no progress for this long is closed.
const STALL_TIME_MAX: Duration = Duration::from_secs(30);
/// Marks a greeting for history, in the place of a lane's index.
const HISTORY: u8 = u8::MAX;
/// Marks one for the roster, in the place of that lane's count, which for history is 0.
const ROSTER: u8 = 1;
/// Marks one for a bequest, in the same place.
const BEQUEST: u8 = 2;
/// Marks one for the clock, likewise.
const CLOCK: u8 = 3;

/// A blocking, authenticated connection that this node opened.
pub(crate) type Outbound = StreamOwned<ClientConnection, TcpStream>;
/// A blocking, authenticated connection that a peer opened.
pub(crate) type Inbound = StreamOwned<ServerConnection, TcpStream>;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The packets between one of the dialer's loops and one of the listener's.
    Link { from: Lane, to: Lane },
    /// Sealed history and signed heads.
    History,
    /// The listener's roster.
    Roster,
    /// What the dialer has yet to log in a cell that has left it.
    Bequest,
    /// The listener's clock, as often as the dialer asks.
    Clock,
}

/// Why two nodes could not connect.
#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error("{0}")]
    Io(io::Error),
    #[error("the other side didn't answer in time")]
    Timeout,
    #[error("the other side's key isn't the one in this node's key folder")]
    UnknownKey,
    #[error("the other side doesn't accept this node's key; give it this node's public key")]
    KeyRefused,
    #[error("the plant file has no such node")]
    UnknownNode,
    #[error("the peer runs an older version of qgate, which can't work with this one; upgrade it")]
    OlderVersion,
    #[error("the peer runs a newer version of qgate, which can't work with this one; upgrade this")]
    NewerVersion,
    #[error("the peer runs {0} event loops")]
    Loops(u8),
    #[error("the peer's greeting makes no sense")]
    BadGreeting,
}

/// What a node brings to a handshake.
pub(crate) struct OwnEnd<'a> {
    pub(crate) plant: &'a Plant,
    pub(crate) bind: IpAddr,
    pub(crate) tls: &'a Tls,
    pub(crate) levels: Levels,
}

/// Connects to `peer`.
pub(crate) fn connect(
    setup: &Setup,
    peer: &str,
    purpose: Purpose,
) -> Result<Outbound, HandshakeError> {
    OwnEnd::of(setup).dial(peer, purpose)
}

/// Finds out who has connected, and what for. This node has that many `loops`.
pub(crate) fn accept(
    setup: &Setup,
    loops: u8,
    socket: TcpStream,
) -> Result<(String, Purpose, Inbound), HandshakeError> {
    OwnEnd::of(setup).answer(socket, Some(loops))
}

impl<'a> OwnEnd<'a> {
    fn of(setup: &'a Setup) -> Self {
        let levels = setup.confirmed_level.levels();
        Self { plant: &setup.plant, bind: setup.node().bind, tls: &setup.tls, levels }
    }

    pub(crate) fn dial(&self, peer: &str, purpose: Purpose) -> Result<Outbound, HandshakeError> {
        let node = self.plant.node(peer).ok_or(HandshakeError::UnknownNode)?;
        let name = node.address(node.peer_port);
        let address = qgate_names::within(&name, STEP_TIME_MAX).map_err(HandshakeError::Io)?;
        let socket = socket(self.bind, address)?;
        // The kernel would wait a second to repeat a lost SYN. A fresh attempt is quicker.
        socket
            .connect_timeout(&address.into(), Timing::new(self.plant.deadline).redial_after())
            .inspect_err(|_| qgate_names::doubt(&name))?;
        let socket = TcpStream::from(socket);
        set_options(&socket, STEP_TIME_MAX)?;

        let tls = ClientConnection::new(self.tls.client_config(peer), address.ip().into());
        let mut stream = StreamOwned::new(tls.map_err(io::Error::other)?, socket);
        stream.conn.complete_io(&mut stream.sock)?;
        Greeting::new(self.levels, purpose).write(&mut stream)?;
        let theirs = Greeting::read(&mut stream)?;
        self.check_levels(theirs.levels)?;
        if let Purpose::Link { to, .. } = purpose
            && theirs.to.count != to.count
        {
            let count = Some(theirs.to.count).filter(|&count| count > 0);
            return Err(count.map_or(HandshakeError::BadGreeting, HandshakeError::Loops));
        }
        set_options(&stream.sock, STALL_TIME_MAX)?;
        Ok(stream)
    }

    /// A node that has no `loops` yet agrees to whatever number the peer expects.
    pub(crate) fn answer(
        &self,
        socket: TcpStream,
        loops: Option<u8>,
    ) -> Result<(String, Purpose, Inbound), HandshakeError> {
        set_options(&socket, STEP_TIME_MAX)?;
        let tls = ServerConnection::new(self.tls.server_config()).map_err(io::Error::other)?;
        let mut stream = StreamOwned::new(tls, socket);
        let Greeting { levels, from, to } = Greeting::read(&mut stream)?;
        let peer = self.tls.peer_name(&stream.conn).ok_or(HandshakeError::UnknownKey)?.to_owned();
        // The peer gets a greeting even if the two disagree, so that it can say why, or try again.
        let loops = loops.unwrap_or(to.count);
        Greeting { levels: self.levels, from, to: Lane { count: loops, ..to } }
            .write(&mut stream)?;
        self.check_levels(levels)?;
        let purpose = match from.index {
            HISTORY if from.count == ROSTER => Purpose::Roster,
            HISTORY if from.count == BEQUEST => Purpose::Bequest,
            HISTORY if from.count == CLOCK => Purpose::Clock,
            HISTORY => Purpose::History,
            _ if to.count != loops => return Err(HandshakeError::Loops(from.count)),
            _ if from.index < from.count && to.index < to.count => Purpose::Link { from, to },
            _ => return Err(HandshakeError::BadGreeting),
        };
        set_options(&stream.sock, STALL_TIME_MAX)?;
        Ok((peer, purpose, stream))
    }

    fn check_levels(&self, theirs: Levels) -> Result<(), HandshakeError> {
        match self.levels.shared_with(theirs) {
            Some(_) => Ok(()),
            None if theirs.newest < self.levels.newest => Err(HandshakeError::OlderVersion),
            None => Err(HandshakeError::NewerVersion),
        }
    }
}

/// A socket from which the node can connect to `address`, given the address that it binds.
pub(crate) fn socket(own: IpAddr, address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if !own.is_unspecified() && own.is_ipv4() == address.is_ipv4() {
        socket.bind(&SocketAddr::new(own, 0).into())?;
    }
    Ok(socket)
}

fn set_options(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    SockRef::from(socket).set_tcp_user_timeout(Some(STALL_TIME_MAX))
}

/// The first six bytes that each side sends. The levels stay first in every later form: how many
/// below its own the sender speaks too, and its own. Counts come before indexes, or earlier versions
/// would hang up without naming their level.
#[derive(Clone, Copy)]
struct Greeting {
    levels: Levels,
    from: Lane,
    to: Lane,
}

impl Greeting {
    fn new(levels: Levels, purpose: Purpose) -> Self {
        let history = Lane { index: HISTORY, count: 0 };
        let (from, to) = match purpose {
            Purpose::Link { from, to } => (from, to),
            Purpose::History => (history, history),
            Purpose::Roster => (Lane { count: ROSTER, ..history }, history),
            Purpose::Clock => (Lane { count: CLOCK, ..history }, history),
            Purpose::Bequest => (Lane { count: BEQUEST, ..history }, history),
        };
        Self { levels, from, to }
    }

    fn write(self, stream: &mut impl Write) -> io::Result<()> {
        let Self { levels: Levels { confirmed, newest }, from, to } = self;
        let levels = [newest - confirmed, newest].map(|it| it as u8);
        let words = [levels, [from.count, to.count], [from.index, to.index]];
        stream.write_all(words.as_flattened())?;
        stream.flush()
    }

    fn read(stream: &mut impl Read) -> io::Result<Self> {
        let mut words = [[0; 2]; 3];
        stream.read_exact(words.as_flattened_mut())?;
        let [from, to] = [0, 1].map(|end| Lane { count: words[1][end], index: words[2][end] });
        let [below, newest] = words[0].map(u16::from);
        Ok(Self { levels: Levels { confirmed: newest.saturating_sub(below), newest }, from, to })
    }
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        use CertificateError::{NotValidForName, UnknownIssuer};
        use rustls::Error::{AlertReceived, InvalidCertificate};

        match (error.kind(), error.get_ref().and_then(|inner| inner.downcast_ref())) {
            (io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut, _) => Self::Timeout,
            (_, Some(InvalidCertificate(UnknownIssuer | NotValidForName))) => Self::UnknownKey,
            (_, Some(AlertReceived(rustls::AlertDescription::UnknownCA))) => Self::KeyRefused,
            _ => Self::Io(error),
        }
    }
}
