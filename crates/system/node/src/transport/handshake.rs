//! Opens connections between nodes: TCP, mutual TLS, then a greeting each way.
//!
//! TLS settles the protocol version: each side lists the versions after the first that it speaks
//! (ALPN), and with none in common it is version 1.
//!
//! All of this blocks, so it never runs on an event loop.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::PROTOCOL_VERSION;
use rustls::{CertificateError, ClientConnection, CommonState, ServerConnection, StreamOwned};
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

/// One of the links to a peer. A node of protocol 1 has a link for each of its event loops, with
/// some of the cells on each. Later nodes have one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lane {
    pub(crate) index: u16,
    pub(crate) count: u16,
}

impl Lane {
    pub(crate) const ONLY: Self = Self { index: 0, count: 1 };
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
    #[error("the peer speaks protocol {0} and this node {PROTOCOL_VERSION}; upgrade the older")]
    Version(u16),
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

    let mut config = Arc::unwrap_or_clone(setup.tls.client_config(peer));
    config.alpn_protocols = later_protocols();
    let tls = ClientConnection::new(config.into(), address.ip().into());
    let mut stream = StreamOwned::new(tls.map_err(io::Error::other)?, socket);
    stream.conn.complete_io(&mut stream.sock)?;
    let ours = Greeting::new(&stream.conn, purpose);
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
    let mut config = Arc::unwrap_or_clone(setup.tls.server_config());
    config.alpn_protocols = later_protocols();
    let tls = ServerConnection::new(config.into()).map_err(io::Error::other)?;
    let mut stream = StreamOwned::new(tls, socket);
    let theirs = Greeting::read(&mut stream)?;
    let peer = setup.tls.peer_name(&stream.conn).ok_or(HandshakeError::UnknownKey)?.to_owned();
    let purpose = match theirs.purpose {
        HISTORY => Purpose::History,
        _ if version(&stream.conn) > 1 => Purpose::Link(Lane::ONLY),
        index if index < theirs.lanes => Purpose::Link(Lane { index, count: theirs.lanes }),
        _ => return Err(HandshakeError::Lanes(theirs.lanes)),
    };
    // The peer gets a greeting even if the two disagree, so that it can say why.
    let ours = Greeting::new(&stream.conn, purpose);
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

/// The protocol version that a finished TLS handshake has settled on.
pub(crate) fn version(tls: &CommonState) -> u16 {
    let is_chosen = |&version: &u16| tls.alpn_protocol() == Some(&protocol_name(version));
    (1..=PROTOCOL_VERSION).find(is_chosen).unwrap_or(1)
}

/// Newest first, which is the order of preference.
fn later_protocols() -> Vec<Vec<u8>> {
    (1..=PROTOCOL_VERSION).skip(1).rev().map(protocol_name).collect()
}

fn protocol_name(version: u16) -> Vec<u8> {
    format!("qgate/{version}").into()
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
    fn new(tls: &CommonState, purpose: Purpose) -> Self {
        let (lanes, purpose) = match purpose {
            Purpose::Link(Lane { index, count }) => (count, index),
            Purpose::History => (1, HISTORY),
        };
        Self { version: version(tls), lanes, purpose }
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
        if theirs.version != self.version {
            return Err(HandshakeError::Version(theirs.version));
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
