//! Searches over HTTP, which this node shares out among the cells' nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{RawQuery, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use qgate_audit::log::{Labels, Query};
use qgate_audit::search::{Account, Nodes, Remote};
use qgate_audit::{Chains, Error, report, state};
use qgate_config::Plant;
use qgate_config::revision::{Revision, RevisionId};
use tokio::runtime::Handle;
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::access::Caller;
use super::audit;
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use super::survey::Surveyed;
use crate::{BackendError, ClientError, Reports, replicas};

/// A list of tags can have a mistake in every row.
const WARNING_BYTES_MAX: usize = 500;

/// An answer covers the cells of the node's revision, and nothing may have told it of a later one.
pub(super) async fn name_revision(State(shared): Node, request: Request, next: Next) -> Response {
    let revision = shared.identity().revision.map(|it| [("qgate-revision", it.number)]);
    (revision, next.run(request).await).into_response()
}

/// Answers as `qgate log --plant` does.
pub(super) async fn log(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
    body: String,
) -> Result<Response, Refusal> {
    let query = Query::from_url_query(&audit::fields(query, body)).map_err(BackendError::from)?;
    answer(&shared, caller, query, |all| all).await
}

/// Answers from this node's own copy of one cell. The other nodes only say how long that should be.
pub(super) async fn own_log(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
    body: String,
) -> Result<Response, Refusal> {
    let query = Query::from_url_query(&audit::fields(query, body)).map_err(BackendError::from)?;
    query.cell.as_ref().ok_or_else(|| BackendError::Refused("name a cell".into()))?;
    let identity = shared.identity();
    answer(&shared, caller, query, move |all| all.only_on(&identity.node.name)).await
}

/// Answers as `qgate state` does.
pub(super) async fn state(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
) -> Result<Body, Refusal> {
    let question = state::Question::from_url_query(&query.unwrap_or_default());
    let question = question.map_err(BackendError::from)?;
    let cell = question.cell.clone();
    inquire(&shared, caller, cell, move |all, plant, out| state::serve(all, plant, &question, out))
        .await
}

/// Answers as `qgate report` does.
pub(super) async fn report(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
) -> Result<Response, Refusal> {
    let question = report::Question::from_url_query(&query.unwrap_or_default());
    let question = question.map_err(BackendError::from)?;
    let page = inquire(&shared, caller, Some(question.cell.clone()), move |all, plant, out| {
        Ok(out.write_all(report::make(&Chains::OnNodes(all), plant, &question)?.as_bytes())?)
    });
    Ok(([(CONTENT_TYPE, "text/html; charset=utf-8")], page.await?).into_response())
}

/// Streams what `answer` makes of the cells that the caller may read.
async fn inquire(
    shared: &Arc<Shared>,
    caller: Caller,
    cell: Option<String>,
    answer: impl FnOnce(&Remote, &Plant, &mut dyn Write) -> Result<(), Error> + Send + 'static,
) -> Result<Body, Refusal> {
    let (peers, plant) =
        (Peers::new(shared, caller.clone(), None), shared.identity().plant.clone());
    cell.iter().try_for_each(|cell| caller.check_cell(&plant, cell))?;
    let body = audit::stream(&shared.rooms.searches, move |out| {
        let all = peers.searcher(&plant)?;
        Ok(answer(&all, &plant, out).map_err(|error| all.explain(error))?)
    });
    body.await
}

/// Searches the copies that `narrow` leaves. The header `qgate-warning` says if the tags are
/// unreadable.
async fn answer(
    shared: &Arc<Shared>,
    caller: Caller,
    query: Query,
    narrow: impl FnOnce(Remote) -> Remote + Send + 'static,
) -> Result<Response, Refusal> {
    let (peers, plant) =
        (Peers::new(shared, caller.clone(), None), shared.identity().plant.clone());
    query.cell.iter().try_for_each(|cell| caller.check_cell(&plant, cell))?;
    let (warn, warning) = std::sync::mpsc::channel();
    let cache = shared.tags.clone();
    let body = audit::stream(&shared.rooms.searches, move |out| {
        // A bad list of tags mustn't keep anyone from the log.
        let tags = plant.tags.as_deref().map(|path| cache.load(path)).transpose();
        if let (Err(error), Some(_)) = (&tags, &query.writes.tag) {
            return Err(BackendError::Refused(format!("the tags can't be read: {error}")));
        }
        let tags = tags.unwrap_or_else(|error| {
            let text = error.to_string();
            let _ = warn.send(String::from_iter(text.escape_default().take(WARNING_BYTES_MAX)));
            None
        });
        let all = peers.searcher(&plant)?;
        let (tags, revisions) = (tags.unwrap_or_default(), all.revisions());
        let labels = Labels { plant: Some(&plant), tags, past: Some((&revisions, &cache)) };
        let mut all = narrow(all);
        Ok(qgate_audit::answer(&mut all, &query, &labels, out).map_err(|it| all.explain(it))?)
    });
    let body = body.await?;
    Ok((warning.try_recv().ok().map(|text| [("qgate-warning", text)]), body).into_response())
}

/// A searcher for the console's counts, for use on a thread that may block.
pub(super) async fn surveyed(shared: &Arc<Shared>) -> Result<Remote, qgate_audit::Error> {
    Remote::new(
        &shared.identity().plant,
        Peers::new(shared, Caller::default(), Some(shared.survey().await)),
    )
}

/// The plant's nodes as this one reaches them, itself included.
struct Peers {
    shared: Arc<Shared>,
    caller: Caller,
    /// Stands in for the nodes' accounts, where it's no matter that it is seconds old.
    survey: Option<Arc<Surveyed>>,
    runtime: Handle,
}

impl Peers {
    fn new(shared: &Arc<Shared>, caller: Caller, survey: Option<Arc<Surveyed>>) -> Arc<Self> {
        Arc::new(Self { shared: shared.clone(), caller, survey, runtime: Handle::current() })
    }

    /// Searches the cells of `plant` that the caller may read.
    fn searcher(self: Arc<Self>, plant: &Plant) -> Result<Remote, Error> {
        let Self { shared, caller, .. } = &*self;
        let all = Remote::new(plant, self.clone())?.only_cells(|cell| caller.has_cell(plant, cell));
        let all = all.only_halls(caller.hall.clone()).as_of(shared.identity().revision);
        Ok(all.knowing(shared.backend.newest_revision().as_deref()))
    }

    /// Waits for a task. That fails only as the port closes.
    fn run<T: Default + Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.runtime.block_on(self.runtime.spawn(task)).unwrap_or_default()
    }
}

impl Nodes for Peers {
    fn accounts(&self, nodes: &[&str]) -> BTreeMap<String, Account> {
        let accounts = |reports: &Reports| {
            reports.iter().map(|(node, it)| (node.clone(), replicas::account(node, it))).collect()
        };
        if let Some(survey) = &self.survey {
            return accounts(&survey.reports);
        }
        let (shared, nodes) = (self.shared.clone(), owned(nodes));
        accounts(&self.run(async move {
            let identity = shared.identity();
            let me = &identity.node.name;
            let others = Vec::from_iter(nodes.iter().map(String::as_str).filter(|it| it != me));
            let asked = identity.dialer.get_all(others.into_iter(), "/api/node");
            let (mut reports, mine) = tokio::join!(asked, shared.monitor.report(&identity.plant));
            reports
                .insert(me.clone(), mine.map_err(|error| ClientError::Failed(error.to_string())));
            reports
        }))
    }

    fn are_accounts_fresh(&self) -> bool {
        self.survey.is_none()
    }

    fn dead_among(&self, nodes: &[&str]) -> BTreeSet<String> {
        let (identity, nodes) = (self.shared.identity(), owned(nodes));
        self.run(async move { replicas::dead_among(nodes, &identity.dialer).await })
    }

    fn revision(&self, node: &str, id: RevisionId) -> Option<Revision> {
        let (identity, node) = (self.shared.identity(), node.to_owned());
        match node == identity.node.name {
            true => self.shared.backend.shelf().ok()?.get(id).ok()?,
            false => self.run(async move { identity.dialer.revision(&node, id).await.ok() }),
        }
    }

    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String> {
        let plant = self.shared.identity().plant.clone();
        self.caller.check_query(&plant, route, query).map_err(|refusal| refusal.1)?;
        let (shared, node) = (self.shared.clone(), node.to_owned());
        let (route, query, token) = (route.to_owned(), query.to_owned(), self.caller.token.clone());
        // As a task, it is cancelled if the port closes, where a timer polled from here would panic.
        let asked = self.runtime.spawn(async move {
            let identity = shared.identity();
            match node == identity.node.name {
                true => audit::of_backend(&shared, route, query).await.map_err(|refusal| refusal.1),
                false => {
                    let dialer = identity.dialer.on_behalf_of(token);
                    dialer.audit(&node, &route, &query).await.map_err(|e| e.to_string())
                }
            }
        });
        let body = self.runtime.block_on(asked).map_err(|error| error.to_string())??;
        let chunks = Box::pin(audit::relay(&self.runtime, body));
        Ok(Box::new(SyncIoBridge::new_with_handle(StreamReader::new(chunks), self.runtime.clone())))
    }
}

fn owned(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.to_owned()).collect()
}

impl From<qgate_audit::Error> for BackendError {
    fn from(error: qgate_audit::Error) -> Self {
        use qgate_audit::Error::{Refused, UnknownCell};

        match error {
            Refused(_) | UnknownCell(_) => Self::Refused(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}
