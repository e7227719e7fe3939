//! Opens connections to nodes' admin ports, over TLS with pinned keys.

use std::io;
use std::net::Ipv4Addr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use hyper::Uri;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use qgate_config::{Address, KeyError, Plant, PublicKeys, Tls};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::error::{ClientError, within};
use crate::tls::alpn;

/// Long enough for TCP to send a lost SYN again, which it does after a second.
pub(super) const ANSWER_TIME_MAX: Duration = Duration::from_millis(1500);
const NAME_CHECK_GAP: Duration = Duration::from_millis(2);

/// How a caller proves itself.
pub(crate) enum Credential {
    /// A node that refuses one of the `tokens` is shown the next.
    Token {
        keys: PublicKeys,
        tokens: Vec<String>,
    },
    Node(Tls),
}

/// Connects to the node whose name is the host of a URI.
#[derive(Clone)]
pub(super) struct Connector {
    pub(super) plant: Arc<Plant>,
    pub(super) credential: Arc<Credential>,
}

impl Connector {
    pub(super) async fn connect(&self, node: &str) -> Result<Stream, ClientError> {
        let stream = within(ANSWER_TIME_MAX, self.handshake(node)).await;
        if let (Err(_), Some(node)) = (&stream, self.plant.node(node)) {
            qgate_names::doubt(&node.address(node.admin_port));
        }
        stream
    }

    async fn handshake(&self, name: &str) -> Result<Stream, ClientError> {
        let node = self.plant.named_node(name).map_err(KeyError::from)?;
        let (mut config, protocol) = match &*self.credential {
            Credential::Token { keys, .. } => {
                (Tls::anonymous_client_config(keys, name), alpn::COMMAND)
            }
            Credential::Node(tls) => ((*tls.client_config(name)).clone(), alpn::NODE),
        };
        config.alpn_protocols = vec![protocol.to_vec()];
        let socket = open(&node.address(node.admin_port)).await?;
        socket.set_nodelay(true)?;
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect(Ipv4Addr::UNSPECIFIED.into(), socket).await;
        let stream = stream.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => ClientError::Distrust(error.to_string()),
            _ => error.into(),
        })?;
        // The peer port shows the same key.
        if stream.get_ref().1.alpn_protocol() != Some(protocol) {
            return Err(ClientError::Failed("that is not its admin port".into()));
        }
        Ok(Stream(TokioIo::new(stream)))
    }
}

/// Tokio's own look-ups would take the threads that the admin port's answers need.
async fn open(address: &Address) -> io::Result<TcpStream> {
    loop {
        match qgate_names::known(address) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => sleep(NAME_CHECK_GAP).await,
            found => {
                return TcpStream::connect(found?).await;
            }
        }
    }
}

impl tower_service::Service<Uri> for Connector {
    type Response = Stream;
    type Error = ClientError;
    type Future = BoxFuture<'static, Result<Stream, ClientError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), ClientError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connector = self.clone();
        Box::pin(async move { connector.connect(uri.host().unwrap_or_default()).await })
    }
}

/// A TLS stream, wrapped because hyper's pool needs its own trait on it.
pub(super) struct Stream(TokioIo<TlsStream<TcpStream>>);

impl Connection for Stream {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl Read for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl Write for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
