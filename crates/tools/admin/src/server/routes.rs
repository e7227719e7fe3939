//! The routes, who may call them, and the handlers that concern this node alone.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use qgate_config::keys::{Roster, TokenRole};
use qgate_config::{Honoured, revision};
use serde::Deserialize;
use tokio::time::timeout;

use super::access::{Caller, authorise};
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use super::{audit, console, monitor, orders, remarks, revisions, search, stops};
use crate::{Activity, CellSnapshot, Load, Report, metrics};

/// A scrape goes without the peers' loads rather than time out.
const PEERS_TIME_MAX: Duration = Duration::from_millis(400);
const BODY_BYTES_MAX: usize = 4 << 10;

/// Scripts and styles come only from the node, and no string can become markup or code.
/// A report is shown in a frame, which inherits this.
static CONTENT_SECURITY_POLICY: LazyLock<String> = LazyLock::new(|| {
    format!(
        "default-src 'none'; script-src 'self'; style-src 'self' {}; img-src 'self'; \
         connect-src 'self'; frame-src blob:; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'",
        qgate_audit::report::style_source()
    )
});

pub(super) fn router(shared: Arc<Shared>) -> Router {
    let needs = |role| from_fn_with_state((shared.clone(), role), authorise);
    let long = (DefaultBodyLimit::max(audit::QUERY_BYTES_MAX), from_fn(audit::whole_or_none));
    let large = DefaultBodyLimit::max(revision::BYTES_MAX);
    let state = Router::new()
        .route("/metrics", get(scrape))
        .route("/api/node", get(report))
        .route("/api/node/load", get(load))
        .route("/api/node/trend/{cell}", get(trend))
        .route("/api/node/authority", get(authority))
        .route("/api/node/roster", get(roster))
        .route("/api/node/members/{cell}", get(orders::logged_members))
        .route("/api/node/honoured", get(honoured))
        .route("/api/node/standing", get(revisions::standing))
        .route("/api/node/stop", post(stops::reserve).layer(DefaultBodyLimit::max(64 << 10)))
        .route("/api/plant", get(console::plant))
        .route("/api/cell/{cell}", get(console::cell))
        .route("/api/caller", get(caller))
        .route("/api/names", get(console::names))
        .fallback(async || Refusal(StatusCode::NOT_FOUND, "there is no such page".into()))
        .layer(needs(TokenRole::Viewer));
    let history = Router::new()
        .route("/api/revisions", get(revisions::list))
        .route("/api/revisions/{id}", get(revisions::one))
        .route("/api/log", get(search::log).post(search::log).layer(long.clone()))
        .route("/api/state", get(search::state).layer(long.clone()))
        .route("/api/report", get(search::report).layer(long.clone()))
        .route("/audit/log", get(search::own_log).post(search::own_log).layer(long.clone()))
        .route("/audit/{route}", get(audit::query).post(audit::query).layer(long))
        .route_layer(from_fn_with_state(shared.clone(), search::name_revision))
        .route_layer(needs(TokenRole::Auditor));
    Router::new()
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/api/note", post(remarks::take).layer(needs(TokenRole::Recorder)))
        .route("/api/move", post(orders::move_cell).layer(needs(TokenRole::Operator)))
        .route("/api/release", post(orders::release).layer(needs(TokenRole::Operator)))
        .route("/api/accept-loss", post(orders::accept_loss).layer(needs(TokenRole::Operator)))
        .route("/api/declare-lost", post(orders::declare_lost).layer(needs(TokenRole::Operator)))
        .route("/api/consent", post(consent).layer(large).layer(needs(TokenRole::Admin)))
        .route("/api/upgrade", post(orders::confirm_level).layer(needs(TokenRole::Admin)))
        .route("/api/prune", post(remarks::take_pruning).layer(needs(TokenRole::Admin)))
        .route("/api/apply", post(revisions::offer).layer(large).layer(needs(TokenRole::Admin)))
        .merge(console::assets())
        .merge(history)
        .merge(state)
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(map_response(harden))
        .with_state(shared)
}

async fn harden(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.as_str()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(k, v)| (k, HeaderValue::from_static(v))));
    response
}

async fn health(State(shared): Node) -> Result<&'static str, Refusal> {
    shared.monitor.snapshot().await?;
    Ok("ok\n")
}

/// A page with nothing to refresh asks this, to learn that its node or its token has ended.
async fn caller(node: Node, Extension(caller): Extension<Caller>) -> Result<Json<Caller>, Refusal> {
    health(node).await.map(|_| Json(caller))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadyQuery {
    cell: Option<String>,
}

/// Whether a write sent here now could commit: in one cell, or without a name in all of them.
async fn ready(State(shared): Node, query: Query<ReadyQuery>) -> Result<&'static str, Refusal> {
    let snapshot = shared.monitor.snapshot().await?;
    let takes_writes = |cell: &CellSnapshot| cell.status.writable && !cell.released;
    let writable = match &query.cell {
        Some(name) => takes_writes(snapshot.cell(name).ok_or_else(Refusal::no_such_cell)?),
        None => snapshot.cells.iter().all(takes_writes),
    };
    if !writable || snapshot.leaving {
        return Err(Refusal(StatusCode::SERVICE_UNAVAILABLE, "not ready".into()));
    }
    Ok("ready\n")
}

async fn scrape(State(shared): Node) -> Result<impl IntoResponse, Refusal> {
    let (snapshot, identity) = (shared.monitor.snapshot().await?, shared.identity());
    let peers = snapshot.peers.iter().filter(|peer| peer.connected).map(|peer| &*peer.name);
    let asked = identity.dialer.get_all(peers, "/api/node/load");
    let answers = timeout(PEERS_TIME_MAX, asked).await.into_iter().flatten();
    let own = (snapshot.name.clone(), shared.monitor.load(&snapshot).await);
    let loads = answers.filter_map(|(peer, load)| Some((peer, load.ok()?))).chain([own]).collect();
    let text = metrics::render(&snapshot, &identity.plant, &loads, shared.sign_ins.count());
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

async fn report(State(shared): Node) -> Result<Json<Report>, Refusal> {
    Ok(Json(shared.monitor.report(&shared.identity().plant).await?))
}

async fn load(State(shared): Node) -> Result<Json<Load>, Refusal> {
    Ok(Json(shared.monitor.load(&*shared.monitor.snapshot().await?).await))
}

async fn trend(State(shared): Node, Path(cell): Path<String>) -> Json<Vec<Activity>> {
    Json(shared.monitor.trend(&cell).await)
}

async fn authority(State(shared): Node) -> Json<String> {
    Json(shared.identity().web_authority.clone())
}

async fn consent(State(shared): Node, Json(cells): Json<Vec<String>>) -> Result<Json<()>, Refusal> {
    Ok(Json(monitor::call(&shared.backend, |backend| backend.consent(cells)).await?))
}

async fn roster(State(shared): Node) -> Result<Json<Roster>, Refusal> {
    Ok(Json(monitor::call(&shared.backend, |backend| backend.roster()).await?))
}

async fn honoured(State(shared): Node) -> Result<Json<Honoured>, Refusal> {
    Ok(Json(monitor::call(&shared.backend, |backend| backend.honoured()).await?))
}
