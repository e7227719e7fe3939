//! Streams the answers to questions about the chains.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::thread;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Path, RawQuery, Request, State};
use axum::http::{StatusCode, Version};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::io::{ReaderStream, SyncIoBridge};

use super::NICE_QUERY;
use super::access::Caller;
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use super::unread::READER_STALL_MAX;
use crate::BackendError;
use crate::client::SEARCH_TIME_MAX;

/// The most queries that run at once, those that follow a live chain included.
const SEARCHES_MAX: usize = 16;
/// The same for feeds, and for witnesses.
const ROUTINE_QUERIES_MAX: usize = 4;
/// The most notes that wait for their commits, which is enough for a hall's cells at once.
const REMARKS_MAX: usize = 64;
/// A search names each of its cells, and so does a cursor.
pub(super) const QUERY_BYTES_MAX: usize = 1 << 20;
/// Each connection may hold this much of an answer to HTTP/1.0.
const GATHERED_BYTES_MAX: usize = 256 << 10;
const BUFFER_BYTES: usize = 64 << 10;

/// Places for queries. Feeds and witnesses have their own, so that no search can shut them out.
pub(super) struct Rooms {
    pub(super) searches: Arc<Semaphore>,
    pub(super) remarks: Arc<Semaphore>,
    feeds: Arc<Semaphore>,
    witnesses: Arc<Semaphore>,
}

impl Rooms {
    pub(super) fn new() -> Self {
        let room = |places| Arc::new(Semaphore::new(places));
        let (feeds, witnesses) = (room(ROUTINE_QUERIES_MAX), room(ROUTINE_QUERIES_MAX));
        Self { searches: room(SEARCHES_MAX), remarks: room(REMARKS_MAX), feeds, witnesses }
    }
}

/// A query's fields come in the address, or in the body of a POST if they may be too long for that.
pub(super) fn fields(address: Option<String>, body: String) -> String {
    let parts = [address.unwrap_or_default(), body];
    Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join("&")
}

pub(super) async fn query(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    Path(route): Path<String>,
    RawQuery(query): RawQuery,
    body: String,
) -> Result<Body, Refusal> {
    let query = fields(query, body);
    caller.check_query(&shared.identity().plant, &route, &query)?;
    of_backend(&shared, route, query).await
}

/// Answers from this node's own folder.
pub(super) async fn of_backend(
    shared: &Shared,
    route: String,
    query: String,
) -> Result<Body, Refusal> {
    let backend = shared.backend.clone();
    let room = match route.as_str() {
        "feed" => &shared.rooms.feeds,
        "heads" => &shared.rooms.witnesses,
        _ => &shared.rooms.searches,
    };
    stream(room, move |out| backend.audit(&route, &query, out)).await
}

/// Runs `answer` on a thread of its own, and streams what it writes.
pub(super) async fn stream(
    room: &Arc<Semaphore>,
    answer: impl FnOnce(&mut dyn Write) -> Result<(), BackendError> + Send + 'static,
) -> Result<Body, Refusal> {
    let busy = |reason: String| Refusal(StatusCode::SERVICE_UNAVAILABLE, reason);
    let slot = room.clone().try_acquire_owned().map_err(|_| {
        busy(
            "this node is already running as many queries as it may; try again or elsewhere".into(),
        )
    })?;
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    let (finish, finished) = oneshot::channel();
    let writer = SyncIoBridge::new(writer);
    let search = move || {
        qgate_priority::lower(NICE_QUERY);
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, writer);
        let result = answer(&mut out);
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
    let body = Body::from_stream(stream::iter([first]).chain(chunks).chain(end));
    Ok(Body::from_stream(relay(&Handle::current(), body)))
}

/// HTTP/1.0 ends every answer by closing, so one that broke off would pass for whole. There, an
/// answer is gathered before any of it is sent.
pub(super) async fn whole_or_none(request: Request, next: Next) -> Result<Response, Refusal> {
    let has_chunks = request.version() > Version::HTTP_10;
    let response = next.run(request).await;
    if has_chunks {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let (mut chunks, mut gathered) = (body.into_data_stream(), Vec::new());
    let give_up_at = Instant::now() + SEARCH_TIME_MAX;
    while gathered.len() <= GATHERED_BYTES_MAX
        && let Ok(chunk) = timeout_at(give_up_at, chunks.next()).await
    {
        let Some(chunk) = chunk else { return Ok(Response::from_parts(head, gathered.into())) };
        gathered.extend(chunk.map_err(|error| BackendError::Failed(error.to_string()))?);
    }
    let cure = "use HTTP/1.1, which in nginx takes `proxy_http_version 1.1`";
    Err(Refusal(
        StatusCode::HTTP_VERSION_NOT_SUPPORTED,
        format!("so long an answer can't be sent over HTTP/1.0; {cure}"),
    ))
}

/// Reads `body` in a task, which a thread outside the runtime can wait for. It fails after a long
/// silence, if its reader stalls, and if the runtime stops before the end.
pub(super) fn relay(runtime: &Handle, body: Body) -> impl Stream<Item = io::Result<Bytes>> + use<> {
    let (sender, receiver) = mpsc::channel(1);
    runtime.spawn(async move {
        let mut chunks = body.into_data_stream();
        loop {
            let next = match timeout(SEARCH_TIME_MAX, chunks.next()).await {
                Ok(chunk) => chunk.map(|chunk| chunk.map_err(io::Error::other)),
                Err(elapsed) => Some(Err(elapsed.into())),
            };
            let is_last = !matches!(next, Some(Ok(_)));
            if sender.send_timeout(next, READER_STALL_MAX).await.is_err() || is_last {
                return;
            }
        }
    });
    stream::unfold(receiver, async |mut receiver| {
        let next = receiver.recv().await.unwrap_or(Some(Err(io::ErrorKind::BrokenPipe.into())));
        Some((next?, receiver))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_loses_its_answer_and_one_that_is_slow_does_not() {
        let query = Arc::new(());
        let held = query.clone();
        let endless = stream::repeat_with(move || Ok::<_, io::Error>(format!("{held:?}")));
        let mut answer = Box::pin(relay(&Handle::current(), Body::from_stream(endless)));
        for _ in 0..5 {
            tokio::time::sleep(READER_STALL_MAX / 2).await;
            assert!(answer.next().await.unwrap().is_ok());
        }
        tokio::time::sleep(READER_STALL_MAX * 2).await;
        assert_eq!(Arc::strong_count(&query), 1, "the query still runs");
        assert!(answer.take(3).try_collect::<Vec<_>>().await.is_err(), "it passes for whole");
    }
}
