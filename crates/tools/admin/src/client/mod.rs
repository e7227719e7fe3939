//! How commands reach the admin ports of a plant.

mod connector;
mod declare;
mod editions;
mod error;
mod http;
mod locate;
mod revisions;
mod search;
mod stops;

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::pin::Pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use futures_util::future::join_all;
use qgate_audit::NewRemark;
use qgate_audit::prune::NewStart;
use qgate_config::keys::{MoveOrder, Roster, TokenSecret};
use qgate_config::{KeyError, Plant, PublicKeys, Role, Tls};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::runtime::Runtime;
use tokio_util::io::StreamReader;

use crate::{MoveAnswer, ReleaseOrder, Report, Reports};
pub(crate) use connector::Credential;
pub use declare::Objection;
pub use error::ClientError;
pub(crate) use http::{Dialer, SEARCH_TIME_MAX};
pub use locate::Chain;

/// A blocking client of every node in a plant, which threads may share. A key is sent only after
/// the node has proved its own.
pub struct Client {
    plant: Arc<Plant>,
    dialer: Dialer,
    runtime: Arc<Detached>,
    /// Goes with each of an operator's orders.
    reason: String,
}

impl Client {
    /// A client that reads, with the user's own token, the read-only key or the admin key. On a
    /// node's machine, which has none of those, it uses that node's key.
    pub fn new(plant: &Plant) -> Result<Self, ClientError> {
        if TokenSecret::personal().is_some() {
            return Self::admin(plant);
        }
        let token = Role::Read.load_token(plant);
        let token = token.or_else(|error| Role::Admin.load_token(plant).map_err(|_| error));
        match token {
            Ok(token) => Self::with(plant, vec![TokenSecret::from(token).bearer()]),
            Err(error @ KeyError::Missing(_)) => {
                let own = plant.nodes.iter().find_map(|node| Self::of_node(plant, &node.name).ok());
                own.ok_or(error.into())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// A client that reads with the key of `node`.
    pub fn of_node(plant: &Plant, node: &str) -> Result<Self, ClientError> {
        Self::with_credential(plant, Credential::Node(Tls::load(plant, node)?.with_itself(node)))
    }

    /// A client that may also give commands.
    pub fn admin(plant: &Plant) -> Result<Self, ClientError> {
        let own = TokenSecret::personal().map(Ok);
        let token = own.unwrap_or_else(|| Role::Admin.load_token(plant).map(Into::into))?;
        Self::with(plant, vec![token.bearer()])
    }

    /// Has the chain give this `reason` for the client's orders.
    pub fn because(self, reason: &str) -> Self {
        Self { reason: reason.to_owned(), ..self }
    }

    /// A client that may also apply revisions. It reaches nodes that have yet to hear of new tokens.
    pub fn signer(plant: &Plant) -> Result<Self, ClientError> {
        let own = Vec::from_iter(TokenSecret::signers(plant)?.iter().map(TokenSecret::bearer));
        let shared =
            Role::Read.load_token(plant).ok().filter(|_| TokenSecret::personal().is_none());
        Self::with(plant, own.into_iter().chain(shared).collect())
    }

    /// What [`Self::overview`] is made from.
    pub fn reports(&self) -> Reports {
        self.get_all("/api/node")
    }

    /// Asks one node how it is.
    pub fn report(&self, node: &str) -> Result<Report, ClientError> {
        self.runtime.block_on(self.dialer.get(node, "/api/node"))
    }

    /// Asks all of `nodes` at once for their rosters.
    pub fn rosters<'a>(
        &self,
        nodes: impl Iterator<Item = &'a str>,
    ) -> BTreeMap<String, Result<Roster, ClientError>> {
        self.runtime.block_on(self.dialer.get_all(nodes, "/api/node/roster"))
    }

    /// Gives one node an order of a move, and returns where that node knows the cell to be.
    pub fn move_cell(&self, node: &str, order: &MoveOrder) -> Result<MoveAnswer, ClientError> {
        self.runtime.block_on(self.order(node, "/api/move", order))
    }

    /// Tells one node that these new `cells` may begin their chains.
    pub fn consent(&self, node: &str, cells: &[&str]) -> Result<(), ClientError> {
        self.runtime.block_on(self.dialer.post(node, "/api/consent", &cells))
    }

    /// Has one node log a note, and returns once that is committed.
    pub fn remark(&self, node: &str, remark: &NewRemark) -> Result<(), ClientError> {
        self.runtime.block_on(self.dialer.post(node, "/api/note", remark))
    }

    /// The same, for the note that a cell's archive will begin at `start`.
    pub fn note_pruning(&self, node: &str, start: &NewStart) -> Result<(), ClientError> {
        self.runtime.block_on(self.dialer.post(node, "/api/prune", start))
    }

    /// Gives all of `nodes` an order of `qgate release` at once, and returns their answers.
    pub fn release(&self, nodes: &[String], order: &ReleaseOrder) -> Vec<Result<(), ClientError>> {
        let answers = nodes.iter().map(|node| self.order(node, "/api/release", order));
        self.runtime.block_on(join_all(answers))
    }

    /// Has all of `nodes` at once confirm their upgrades, each to its level, and returns their answers.
    pub fn confirm_levels(&self, nodes: &[(&str, u16)]) -> Vec<Result<(), ClientError>> {
        let answers = nodes.iter().map(|(node, level)| self.order(node, "/api/upgrade", level));
        self.runtime.block_on(join_all(answers))
    }

    /// The certificate that browsers and Prometheus must trust for each node, as PEM.
    pub fn web_authorities(&self) -> BTreeMap<String, Result<String, ClientError>> {
        self.get_all("/api/node/authority")
    }

    /// Reads the answer to `GET /audit/ROUTE?QUERY` as it comes. Reading fails if the node breaks
    /// off, or sends nothing for a minute.
    pub fn audit(
        &self,
        node: &str,
        route: &str,
        query: &str,
    ) -> Result<impl Read + Send + use<>, ClientError> {
        let body = self.runtime.block_on(self.dialer.audit(node, route, query))?;
        let chunks = body
            .into_data_stream()
            .map_err(|_| io::Error::other("the node broke off its answer; its log may say why"));
        Ok(Download { runtime: self.runtime.clone(), body: Box::pin(StreamReader::new(chunks)) })
    }

    fn with(plant: &Plant, tokens: Vec<String>) -> Result<Self, ClientError> {
        Self::with_credential(plant, Credential::Token { keys: PublicKeys::load(plant)?, tokens })
    }

    fn with_credential(plant: &Plant, credential: Credential) -> Result<Self, ClientError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let plant = Arc::new(plant.clone());
        let dialer = Dialer::new(plant.clone(), credential);
        Ok(Self {
            plant,
            dialer,
            runtime: Arc::new(Detached(Some(runtime))),
            reason: String::new(),
        })
    }

    async fn order<T: serde::de::DeserializeOwned>(
        &self,
        node: &str,
        path: &str,
        order: &impl serde::Serialize,
    ) -> Result<T, ClientError> {
        let query = serde_urlencoded::to_string([("reason", &self.reason)]).expect("it is text");
        self.dialer.post(node, &format!("{path}?{query}"), order).await
    }

    fn get_all<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
    ) -> BTreeMap<String, Result<T, ClientError>> {
        let nodes = self.plant.nodes.iter().map(|node| &*node.name);
        self.runtime.block_on(self.dialer.get_all(nodes, path))
    }
}

/// A runtime whose drop doesn't wait for name look-ups that have already timed out.
struct Detached(Option<Runtime>);

impl Detached {
    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("only dropping takes it").block_on(future)
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

struct Download {
    runtime: Arc<Detached>,
    body: Pin<Box<dyn AsyncRead + Send>>,
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.body.read(buffer);
        self.runtime.block_on(async { tokio::time::timeout(SEARCH_TIME_MAX, read).await? })
    }
}
