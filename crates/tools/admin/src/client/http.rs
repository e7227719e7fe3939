//! HTTP requests to nodes, by their names.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use futures_util::{StreamExt, stream};
use hyper::http::request;
use hyper::{Method, Request, StatusCode, header};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use qgate_config::revision::{Heading, Revision, RevisionId};
use qgate_config::{KeyError, Plant};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::connector::{ANSWER_TIME_MAX, Connector, Credential};
use super::error::{ClientError, within};
use crate::{Offer, Taken};

const COMMAND_TIME_MAX: Duration = Duration::from_secs(5);
/// A revision may bring hundreds of new cells.
const REVISION_TIME_MAX: Duration = Duration::from_secs(20);
/// How long a search may go without finding anything.
pub(crate) const SEARCH_TIME_MAX: Duration = Duration::from_secs(60);
/// A longer query goes in the request's body.
const ADDRESS_QUERY_BYTES_MAX: usize = 8 << 10;
const ANSWER_BYTES_MAX: usize = 32 << 20;
/// This stays under the usual limit of 1,024 open files.
pub(super) const CONNECTIONS_MAX: usize = 512;

pub(crate) struct Dialer {
    connector: Connector,
    /// A handshake costs several times the packets of a request, so this keeps one connection to
    /// each node.
    pooled: Client<Connector, Body>,
    /// A search may be silent for long, so only a new handshake shows that its node is alive.
    fresh: Client<Connector, Body>,
    /// Which of the tokens each node last took.
    accepted: Mutex<HashMap<String, usize>>,
    /// The token of the caller for whom a node asks.
    passed_on: Option<String>,
}

impl Dialer {
    pub(crate) fn new(plant: Arc<Plant>, credential: Credential) -> Self {
        Self::with(Connector { plant, credential: Arc::new(credential) })
    }

    fn with(connector: Connector) -> Self {
        let kept = usize::from(connector.plant.nodes.len() <= CONNECTIONS_MAX);
        let client = |kept| {
            let mut builder = Client::builder(TokioExecutor::new());
            builder.pool_max_idle_per_host(kept).build(connector.clone())
        };
        Self {
            pooled: client(kept),
            fresh: client(0),
            connector,
            accepted: Mutex::default(),
            passed_on: None,
        }
    }

    /// One with the same credential, whose connections close when it is dropped.
    pub(crate) fn for_a_visit(&self) -> Self {
        Self::with(self.connector.clone())
    }

    /// The same, which shows the `token` of a node's caller too.
    pub(crate) fn on_behalf_of(&self, token: Option<String>) -> Self {
        Self { passed_on: token, ..self.for_a_visit() }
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

    /// Like [`Self::get`], for an answer that grows with the plant.
    pub(crate) async fn get_long<T: DeserializeOwned>(
        &self,
        node: &str,
        path: &str,
    ) -> Result<T, ClientError> {
        within(COMMAND_TIME_MAX, self.exchange(node, Method::GET, path, Bytes::new())).await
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

    pub(crate) async fn revisions(&self, node: &str) -> Result<Vec<Heading>, ClientError> {
        self.get_long(node, "/api/revisions").await
    }

    pub(crate) async fn revision(
        &self,
        node: &str,
        id: RevisionId,
    ) -> Result<Revision, ClientError> {
        let path = format!("/api/revisions/{id}");
        let packed = within(REVISION_TIME_MAX, self.fetch(node, Method::GET, &path, Bytes::new()));
        let revision = Revision::unpack(packed.await?.into()).ok().filter(|it| it.id() == id);
        revision.ok_or_else(|| ClientError::Failed(format!("its copy of revision {id} is damaged")))
    }

    pub(super) async fn offer(&self, node: &str, offer: &Offer) -> Result<Taken, ClientError> {
        let path = format!("/api/apply?rehearsal={}", offer.intent == crate::Intent::Rehearse);
        let packed = offer.revision.pack_line(&offer.steps).into();
        within(REVISION_TIME_MAX, self.exchange(node, Method::POST, &path, packed)).await
    }

    /// Whether `node` proves its key on a new connection.
    pub(crate) async fn reaches(&self, node: &str) -> bool {
        self.connector.connect(node).await.is_ok()
    }

    /// Asks one of the audit routes, on a connection of its own. The answer may be of any length.
    pub(crate) async fn audit(
        &self,
        node: &str,
        route: &str,
        query: &str,
    ) -> Result<Body, ClientError> {
        let (method, path, body) = match query.len() {
            ..=ADDRESS_QUERY_BYTES_MAX => (Method::GET, format!("/audit/{route}?{query}"), ""),
            _ => (Method::POST, format!("/audit/{route}"), query),
        };
        let answer = self.send(&self.fresh, node, method, &path, body.to_owned().into());
        within(SEARCH_TIME_MAX, answer).await
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        node: &str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, ClientError> {
        serde_json::from_slice(&self.fetch(node, method, path, body).await?).map_err(|error| {
            ClientError::Failed(format!("its answer is of an unknown form: {error}"))
        })
    }

    async fn fetch(
        &self,
        node: &str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes, ClientError> {
        let send = || self.send(&self.pooled, node, method.clone(), path, body.clone());
        let answer = match send().await {
            // The node may have closed the pool's connection just now.
            Err(ClientError::Unreachable(_)) => send().await?,
            answer => answer?,
        };
        Ok(read(answer).await?)
    }

    async fn send(
        &self,
        client: &Client<Connector, Body>,
        node: &str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Body, ClientError> {
        self.connector.plant.named_node(node).map_err(KeyError::from)?;
        let request = || {
            Request::builder()
                .method(method.clone())
                .uri(format!("https://{node}{path}"))
                .header(header::CONTENT_TYPE, "application/json")
        };
        let tokens = match &*self.connector.credential {
            Credential::Token { tokens, .. } => tokens,
            Credential::Node(_) if self.passed_on.is_some() => self.passed_on.as_slice(),
            Credential::Node(_) => return Self::send_once(client, request(), body).await,
        };
        // A node that refuses a long request may hang up before the sender has heard why.
        let first = self.accepted().get(node).copied().unwrap_or(0);
        let mut answer = Err(ClientError::token_refused(""));
        for place in [first].into_iter().chain((0..tokens.len()).filter(|&it| it != first)) {
            let Some(token) = tokens.get(place) else { break };
            let request = request().header(header::AUTHORIZATION, format!("Bearer {token}"));
            answer = Self::send_once(client, request, body.clone()).await;
            if !answer.as_ref().is_err_and(ClientError::is_token_refused) {
                self.accepted().insert(node.to_owned(), place);
                return answer;
            }
        }
        answer
    }

    fn accepted(&self) -> MutexGuard<'_, HashMap<String, usize>> {
        self.accepted.lock().expect("no holder panics")
    }

    async fn send_once(
        client: &Client<Connector, Body>,
        request: request::Builder,
        body: Bytes,
    ) -> Result<Body, ClientError> {
        let request = request.body(body.into()).map_err(|e| ClientError::Refused(e.to_string()))?;
        let response = client.request(request).await?;
        let (status, body) = (response.status(), Body::new(response.into_body()));
        if status.is_success() {
            return Ok(body);
        }
        let reason = String::from_utf8_lossy(&read(body).await?).trim().to_owned();
        Err(match status {
            StatusCode::UNAUTHORIZED => ClientError::token_refused(&reason),
            _ if status.is_client_error() => ClientError::Refused(reason),
            _ => ClientError::Failed(reason),
        })
    }
}

async fn read(body: Body) -> io::Result<Bytes> {
    to_bytes(body, ANSWER_BYTES_MAX).await.map_err(io::Error::other)
}
