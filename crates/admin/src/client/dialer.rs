//! Requests to nodes, over TLS with pinned keys.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use futures_util::{StreamExt, stream};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use qgate_config::{KeyError, Plant, PublicKeys, Tls};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::ClientError;
use crate::tls::alpn;

/// Long enough for TCP to send a lost SYN again, which it does after a second.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(1500);
const COMMAND_TIME_MAX: Duration = Duration::from_secs(5);
/// How long a search may go without finding anything.
pub(super) const SEARCH_TIME_MAX: Duration = Duration::from_secs(60);
const ANSWER_BYTES_MAX: usize = 32 << 20;
/// With the idle ones, these stay under the usual limit of 1,024 open files.
const CONNECTIONS_MAX: usize = 512;
const IDLE_MAX: usize = 384;

/// How a caller proves itself.
pub(crate) enum Credential {
    Token { keys: PublicKeys, token: String },
    Node(Tls),
}

pub(crate) struct Dialer {
    plant: Arc<Plant>,
    credential: Credential,
    /// A handshake costs several times the packets of a request, so one connection to each node
    /// stays open until that node closes it.
    idle: Mutex<HashMap<String, SendRequest<Body>>>,
}

impl Dialer {
    pub(crate) fn new(plant: Arc<Plant>, credential: Credential) -> Self {
        Self { plant, credential, idle: Mutex::default() }
    }

    pub(crate) async fn get_all<'a, T: DeserializeOwned>(
        &self,
        nodes: impl Iterator<Item = &'a str>,
        path: &str,
    ) -> BTreeMap<String, Result<T, ClientError>> {
        let ask = |node: &'a str| async move { (node.to_owned(), self.get(node, path).await) };
        let questions: Vec<_> = nodes.map(ask).collect();
        stream::iter(questions).buffer_unordered(CONNECTIONS_MAX).collect().await
    }

    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        node: &str,
        path: &str,
    ) -> Result<T, ClientError> {
        within(ANSWER_TIME_MAX, self.exchange(node, Method::GET, path, Bytes::new())).await
    }

    /// The request may be sent twice, so it must be safe to repeat.
    pub(crate) async fn post<T: DeserializeOwned>(
        &self,
        node: &str,
        path: &str,
        message: &impl Serialize,
    ) -> Result<T, ClientError> {
        let body = serde_json::to_vec(message).expect("our messages serialise").into();
        within(COMMAND_TIME_MAX, self.exchange(node, Method::POST, path, body)).await
    }

    /// Whether `node` proves its key on a new connection.
    pub(crate) async fn reaches(&self, node: &str) -> bool {
        within(ANSWER_TIME_MAX, self.connect(node)).await.is_ok()
    }

    /// Gets an answer of any length, on a connection of its own.
    pub(crate) async fn stream(&self, node: &str, path: &str) -> Result<Body, ClientError> {
        let mut connection = within(ANSWER_TIME_MAX, self.connect(node)).await?;
        within(SEARCH_TIME_MAX, self.send(&mut connection, Method::GET, path, Bytes::new())).await
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        node: &str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, ClientError> {
        let mut idle = self.idle.lock().expect("no holder panics").remove(node);
        loop {
            let reused = idle.is_some();
            let mut connection = match idle.take() {
                Some(connection) => connection,
                None => self.connect(node).await?,
            };
            let answer = match self.send(&mut connection, method.clone(), path, body.clone()).await
            {
                // The node may have closed it just now.
                Err(ClientError::Unreachable(_)) if reused => continue,
                answer => read(answer?).await?,
            };
            let mut pool = self.idle.lock().expect("no holder panics");
            if pool.len() < IDLE_MAX {
                pool.insert(node.to_owned(), connection);
            }
            return serde_json::from_slice(&answer).map_err(|error| {
                ClientError::Failed(format!("its answer is of an unknown form: {error}"))
            });
        }
    }

    async fn connect(&self, name: &str) -> Result<SendRequest<Body>, ClientError> {
        let node = self.plant.named_node(name).map_err(KeyError::from)?;
        let (mut config, protocol) = match &self.credential {
            Credential::Token { keys, .. } => {
                (Tls::anonymous_client_config(keys, name), alpn::COMMAND)
            }
            Credential::Node(tls) => ((*tls.client_config(name)).clone(), alpn::NODE),
        };
        config.alpn_protocols = vec![protocol.to_vec()];
        let socket = TcpStream::connect((&*node.host, node.admin_port)).await?;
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
        let (sender, driver) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        tokio::spawn(driver);
        Ok(sender)
    }

    async fn send(
        &self,
        connection: &mut SendRequest<Body>,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Body, ClientError> {
        let mut request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, "qgate")
            .header(header::CONTENT_TYPE, "application/json");
        if let Credential::Token { token, .. } = &self.credential {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request.body(body.into()).map_err(|e| ClientError::Refused(e.to_string()))?;
        connection.ready().await.map_err(io::Error::other)?;
        let response = connection.send_request(request).await.map_err(io::Error::other)?;
        let (status, body) = (response.status(), Body::new(response.into_body()));
        if status.is_success() {
            return Ok(body);
        }
        let reason = String::from_utf8_lossy(&read(body).await?).trim().to_owned();
        Err(match status {
            StatusCode::UNAUTHORIZED => ClientError::Distrust("it doesn't accept ours".into()),
            _ if status.is_client_error() => ClientError::Refused(reason),
            _ => ClientError::Failed(reason),
        })
    }
}

async fn read(body: Body) -> io::Result<Bytes> {
    to_bytes(body, ANSWER_BYTES_MAX).await.map_err(io::Error::other)
}

async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, ClientError> {
    timeout(limit, work).await.unwrap_or(Err(ClientError::Silent))
}
