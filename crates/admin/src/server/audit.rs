//! Streams the answers to questions about the chains.

use std::io::{self, BufWriter, Write};
use std::thread;

use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;
use tokio_util::io::{ReaderStream, SyncIoBridge};

use super::priority::{NICE_QUERY, lower_priority};
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use crate::BackendError;

/// The most queries that run at once, those that follow a live chain included.
pub(super) const QUERIES_MAX: usize = 16;
const BUFFER_BYTES: usize = 64 << 10;

pub(super) async fn query(
    State(shared): Node,
    Path(route): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Body, Refusal> {
    run(&shared, route, query.unwrap_or_default()).await
}

pub(super) async fn run(shared: &Shared, route: String, query: String) -> Result<Body, Refusal> {
    let busy = |reason: String| Refusal(StatusCode::SERVICE_UNAVAILABLE, reason);
    let slot = shared.audit_slots.clone().try_acquire_owned().map_err(|_| {
        busy(format!("this node is already running {QUERIES_MAX} queries; try again or elsewhere"))
    })?;
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    let (finish, finished) = oneshot::channel();
    let (backend, writer) = (shared.backend.clone(), SyncIoBridge::new(writer));
    let search = move || {
        lower_priority(NICE_QUERY);
        let mut out = BufWriter::new(writer);
        let result = backend.audit(&route, &query, &mut out);
        // This fails, like the next step, only if the caller has gone.
        let _ = out.flush();
        drop(slot);
        let _ = finish.send(result);
    };
    thread::Builder::new()
        .name("admin-query".into())
        .spawn(search)
        .map_err(|e| busy(e.to_string()))?;

    // The status line waits for the first bytes, so that a bad question gets a proper refusal.
    let mut chunks = ReaderStream::with_capacity(reader, BUFFER_BYTES);
    let verdict = async { finished.await.unwrap_or(Err(BackendError::Unavailable)) };
    let Some(first) = chunks.next().await else {
        return Ok(verdict.await.map(|()| Body::empty())?);
    };
    // A later failure breaks off the body, so that a part can't pass for the whole.
    let end = stream::once(verdict)
        .inspect_err(|error| tracing::warn!(%error, "an audit query failed part of the way"))
        .map_ok(|()| Default::default())
        .map_err(io::Error::other);
    Ok(Body::from_stream(stream::iter([first]).chain(chunks).chain(end)))
}
