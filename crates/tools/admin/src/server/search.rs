//! The console's search of the whole plant, which this node shares out among the cells' nodes.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;

use axum::extract::{RawQuery, State};
use axum::response::{IntoResponse, Response};
use qgate_audit::log::{Labels, Query};
use qgate_audit::search::{Nodes, Remote, Replica};
use tokio::runtime::Handle;
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::audit;
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use super::survey::Surveyed;
use crate::{BackendError, replicas};

/// A list of tags can have a mistake in every row.
const WARNING_BYTES_MAX: usize = 500;

/// Answers as `qgate log --plant` does. The header `qgate-warning` says if the tags are unreadable.
pub(super) async fn log(
    State(shared): Node,
    RawQuery(query): RawQuery,
    body: String,
) -> Result<Response, Refusal> {
    let query = Query::from_url_query(&query.unwrap_or(body)).map_err(BackendError::from)?;
    let (mut remote, plant) = (remote(&shared).await, shared.identity().plant.clone());
    let (warn, warning) = std::sync::mpsc::channel();
    let tags = shared.tags.clone();
    let body = audit::stream(&shared.rooms.searches, move |out| {
        // A bad list of tags mustn't keep anyone from the log.
        let tags = plant.tags.as_deref().map(|path| tags.load(path)).transpose();
        let tags = tags.unwrap_or_else(|error| {
            let text = error.to_string();
            let _ = warn.send(String::from_iter(text.escape_default().take(WARNING_BYTES_MAX)));
            None
        });
        let labels = Labels { plant: Some(&plant), tags: tags.unwrap_or_default() };
        Ok(qgate_audit::answer(&mut remote, &query, &labels, out)?)
    });
    let body = body.await?;
    Ok((warning.try_recv().ok().map(|text| [("qgate-warning", text)]), body).into_response())
}

/// A searcher of the plant, for use on a thread that may block.
pub(super) async fn remote(shared: &Arc<Shared>) -> Remote {
    let (survey, runtime) = (shared.survey().await, Handle::current());
    Remote::new(
        &shared.identity().plant,
        Arc::new(Peers { shared: shared.clone(), survey, runtime }),
    )
}

/// The plant's nodes as this one reaches them, itself included.
struct Peers {
    shared: Arc<Shared>,
    survey: Arc<Surveyed>,
    runtime: Handle,
}

impl Nodes for Peers {
    fn replicas(&self, cells: &[&str]) -> BTreeMap<String, Vec<Replica>> {
        let (identity, survey) = (self.shared.identity(), self.survey.clone());
        let cells = Vec::from_iter(cells.iter().map(|&cell| cell.to_owned()));
        let ranked = self.runtime.spawn(async move {
            replicas::rank(&identity.plant, &cells, &survey.reports, &identity.dialer).await
        });
        // This fails only as the port closes.
        self.runtime.block_on(ranked).unwrap_or_default()
    }

    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String> {
        let (shared, node) = (self.shared.clone(), node.to_owned());
        let (route, query) = (route.to_owned(), query.to_owned());
        // As a task, it is cancelled if the port closes, where a timer polled from here would panic.
        let asked = self.runtime.spawn(async move {
            let identity = shared.identity();
            match node == identity.node.name {
                true => audit::of_backend(&shared, route, query).await.map_err(|refusal| refusal.1),
                false => {
                    identity.dialer.audit(&node, &route, &query).await.map_err(|e| e.to_string())
                }
            }
        });
        let body = self.runtime.block_on(asked).map_err(|error| error.to_string())??;
        let chunks = Box::pin(audit::relay(&self.runtime, body));
        Ok(Box::new(SyncIoBridge::new_with_handle(StreamReader::new(chunks), self.runtime.clone())))
    }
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
