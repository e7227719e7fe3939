//! The routes, who may call them, and the handlers that concern this node alone.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use qgate_config::keys::{MoveOrder, Roster};
use qgate_config::{Honoured, Role};
use serde::Deserialize;

use super::refusal::Refusal;
use super::shared::{Channel, Node, Shared};
use super::{audit, console, monitor, search};
use crate::{Activity, CellSnapshot, Declaration, MoveAnswer, ReleaseOrder, Report, metrics};

const BODY_BYTES_MAX: usize = 4 << 10;

/// Scripts and styles come only from the node, and no string can become markup or code.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(super) fn router(shared: Arc<Shared>) -> Router {
    let needs = |role| from_fn_with_state((shared.clone(), role), authorise);
    let long = (DefaultBodyLimit::max(audit::QUERY_BYTES_MAX), from_fn(audit::whole_or_none));
    let read = Router::new()
        .route("/metrics", get(scrape))
        .route("/api/node", get(report))
        .route("/api/node/trend/{cell}", get(trend))
        .route("/api/node/authority", get(authority))
        .route("/api/node/roster", get(roster))
        .route("/api/node/honoured", get(honoured))
        .route("/api/plant", get(console::plant))
        .route("/api/cell/{cell}", get(console::cell))
        .route("/api/names", get(console::names))
        .route("/api/log", get(search::log).post(search::log).layer(long.clone()))
        .route("/audit/log", get(search::own_log).post(search::own_log).layer(long.clone()))
        .route("/audit/{route}", get(audit::query).post(audit::query).layer(long))
        .fallback(async || Refusal(StatusCode::NOT_FOUND, "there is no such page".into()))
        .layer(needs(Role::Read));
    Router::new()
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/api/move", post(move_cell).layer(needs(Role::Admin)))
        .route("/api/release", post(release).layer(needs(Role::Admin)))
        .route("/api/accept-loss", post(accept_loss).layer(needs(Role::Admin)))
        .route("/api/declare-lost", post(declare_lost).layer(needs(Role::Admin)))
        .merge(console::assets())
        .merge(read)
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(map_response(harden))
        .with_state(shared)
}

async fn authorise(
    State((shared, needed)): State<(Arc<Shared>, Role)>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let channel = *request.extensions().get::<Channel>().expect("the listener labels requests");
    let presented = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .and_then(|(_, key)| shared.identity().access.role_of(key.trim()));
    let unauthorised = |reason: &str| Refusal(StatusCode::UNAUTHORIZED, reason.into());
    let granted = match (channel, presented) {
        (Channel::Plain, _) => return Err(unauthorised("this needs https:// and a token")),
        (Channel::Node, _) => Role::Read,
        (_, None) => return Err(unauthorised("this needs the token from read.token")),
        // Refused even for reading, so that nobody gets used to putting it in a browser.
        (Channel::Web, Some(Role::Admin)) => {
            return Err(unauthorised("admin.token is only for qgate's commands; use read.token"));
        }
        (_, Some(role)) => role,
    };
    if granted < needed {
        return Err(Refusal(StatusCode::FORBIDDEN, "this needs admin.token".into()));
    }
    Ok(next.run(request).await)
}

async fn harden(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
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
    let text = metrics::render(&*shared.monitor.snapshot().await?, &shared.identity().plant);
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

async fn report(State(shared): Node) -> Result<Json<Report>, Refusal> {
    Ok(Json(shared.monitor.report().await?))
}

async fn trend(State(shared): Node, Path(cell): Path<String>) -> Json<Vec<Activity>> {
    Json(shared.monitor.trend(&cell).await)
}

async fn authority(State(shared): Node) -> Json<String> {
    Json(shared.identity().web_authority.clone())
}

async fn roster(State(shared): Node) -> Result<Json<Roster>, Refusal> {
    Ok(Json(monitor::call(&shared.backend, |backend| backend.roster()).await?))
}

async fn honoured(State(shared): Node) -> Result<Json<Honoured>, Refusal> {
    Ok(Json(monitor::call(&shared.backend, |backend| backend.honoured()).await?))
}

async fn move_cell(
    State(shared): Node,
    Json(order): Json<MoveOrder>,
) -> Result<Json<MoveAnswer>, Refusal> {
    let obey = move |backend: &dyn crate::Backend| backend.move_cell(&order);
    Ok(Json(monitor::call(&shared.backend, obey).await?))
}

async fn release(
    State(shared): Node,
    Json(order): Json<ReleaseOrder>,
) -> Result<Json<()>, Refusal> {
    let obey = move |backend: &dyn crate::Backend| backend.release(&order);
    Ok(Json(monitor::call(&shared.backend, obey).await?))
}

async fn declare_lost(
    State(shared): Node,
    Json(declaration): Json<Declaration>,
) -> Result<Json<()>, Refusal> {
    let declare = move |backend: &dyn crate::Backend| backend.declare_lost(&declaration);
    Ok(Json(monitor::call(&shared.backend, declare).await?))
}

async fn accept_loss(State(shared): Node, Json(cell): Json<String>) -> Result<Json<()>, Refusal> {
    let accept = move |backend: &dyn crate::Backend| backend.accept_loss(&cell);
    Ok(Json(monitor::call(&shared.backend, accept).await?))
}
