//! Opens connections between nodes: TCP, mutual TLS, then a greeting each way.
//!
//! All of this blocks, so it never runs on an event loop.

use std::cmp::Ordering;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use qgate_cell::PROTOCOL_VERSION;
use rustls::{CertificateError, ClientConnection, ServerConnection, StreamOwned};
use socket2::{Domain, SockRef, Socket, Type};

use crate::setup::Setup;

/// How long each step of a handshake may take.
const STEP_TIME_MAX: Duration = Duration::from_secs(1);
/// A connection that has made no progress for this long is closed.
const STALL_TIME_MAX: Duration = Duration::from_secs(30);
/// Marks a greeting for history, in the place of a lane's index.
const HISTORY: u16 = u16::MAX;

/// A blocking, authenticated connection that this node opened.
pub(crate) type Outbound = StreamOwned<ClientConnection, TcpStream>;
/// A blocking, authenticated connection that a peer opened.
pub(crate) type Inbound = StreamOwned<ServerConnection, TcpStream>;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The engines' packets.
    Link(Lane),
    /// Sealed history and signed heads.
    History,
}

/// One of the links to a peer, which carries some of the cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lane {
    pub(crate) index: u16,
    pub(crate) count: u16,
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
    #[error("the peer runs an older release of qgate, which can't work with this one; upgrade it")]
    OlderRelease,
    #[error("the peer runs a newer release of qgate, which can't work with this one; upgrade this")]
    NewerRelease,
    #[error("the peer now has {0} links")]
    Lanes(u16),
}

/// Connects to `peer`.
pub(crate) fn connect(
    setup: &Setup,
    peer: &str,
    purpose: Purpose,
) -> Result<Outbound, HandshakeError> {
    let node = setup.plant.node(peer).ok_or(HandshakeError::UnknownNode)?;
    let address = node.address(node.peer_port).resolve()?;
    let socket = socket(setup.node().bind, address)?;
    // The kernel would wait a second to repeat a lost SYN. A fresh attempt is quicker.
    socket.connect_timeout(&address.into(), setup.patience())?;
    let socket = TcpStream::from(socket);
    set_options(&socket, STEP_TIME_MAX)?;

    let tls = ClientConnection::new(setup.tls.client_config(peer), address.ip().into());
    let mut stream = StreamOwned::new(tls.map_err(io::Error::other)?, socket);
    stream.conn.complete_io(&mut stream.sock)?;
    let ours = Greeting::new(purpose);
    ours.write(&mut stream)?;
    ours.agree(Greeting::read(&mut stream)?)?;
    set_options(&stream.sock, STALL_TIME_MAX)?;
    Ok(stream)
}

/// Finds out who has connected, and what for.
pub(crate) fn accept(
    setup: &Setup,
    socket: TcpStream,
) -> Result<(String, Purpose, Inbound), HandshakeError> {
    set_options(&socket, STEP_TIME_MAX)?;
    let tls = ServerConnection::new(setup.tls.server_config()).map_err(io::Error::other)?;
    let mut stream = StreamOwned::new(tls, socket);
    let theirs = Greeting::read(&mut stream)?;
    let peer = setup.tls.peer_name(&stream.conn).ok_or(HandshakeError::UnknownKey)?.to_owned();
    let purpose = match theirs.purpose {
        HISTORY => Purpose::History,
        index if index < theirs.lanes => Purpose::Link(Lane { index, count: theirs.lanes }),
        _ => return Err(HandshakeError::Lanes(theirs.lanes)),
    };
    // The peer gets a greeting even if the two disagree, so that it can say why.
    let ours = Greeting::new(purpose);
    ours.write(&mut stream)?;
    ours.agree(theirs)?;
    set_options(&stream.sock, STALL_TIME_MAX)?;
    Ok((peer, purpose, stream))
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

/// The first six bytes that each side sends. The version stays first in every later form.
#[derive(Clone, Copy)]
struct Greeting {
    version: u16,
    lanes: u16,
    purpose: u16,
}

impl Greeting {
    fn new(purpose: Purpose) -> Self {
        let (lanes, purpose) = match purpose {
            Purpose::Link(Lane { index, count }) => (count, index),
            Purpose::History => (1, HISTORY),
        };
        Self { version: PROTOCOL_VERSION, lanes, purpose }
    }

    fn write(self, stream: &mut impl Write) -> io::Result<()> {
        let words = [self.version, self.lanes, self.purpose].map(u16::to_be_bytes);
        stream.write_all(words.as_flattened())?;
        stream.flush()
    }

    fn read(stream: &mut impl Read) -> io::Result<Self> {
        let mut words = [[0; 2]; 3];
        stream.read_exact(words.as_flattened_mut())?;
        let [version, lanes, purpose] = words.map(u16::from_be_bytes);
        Ok(Self { version, lanes, purpose })
    }

    fn agree(self, theirs: Self) -> Result<(), HandshakeError> {
        match theirs.version.cmp(&self.version) {
            Ordering::Less => return Err(HandshakeError::OlderRelease),
            Ordering::Greater => return Err(HandshakeError::NewerRelease),
            Ordering::Equal => {}
        }
        // With different numbers of lanes, the two would look for a cell on different links.
        if theirs.lanes != self.lanes && self.purpose != HISTORY {
            return Err(HandshakeError::Lanes(theirs.lanes));
        }
        Ok(())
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
