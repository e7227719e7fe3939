//! The web console: its files, and the answers that span several nodes.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures_util::future::join_all;
use qgate_cell::Phase;
use qgate_config::Cell;
use serde::Serialize;
use serde_json::{Value, json};

use super::audit;
use super::refusal::Refusal;
use super::shared::{Channel, Node, Shared};
use super::survey::Surveyed;
use crate::overview::problems_of;
use crate::report::SAMPLE_SPAN;
use crate::{Activity, Overview};

macro_rules! assets {
    ($($kind:literal: $($name:literal),+;)+) => {
        &[$($((concat!("/", $name), $kind, include_str!(concat!("../../console/", $name))),)+)+]
    };
}

/// The path, media type and text of each file. They hold nothing about the plant, and the page
/// that asks for the key is among them, so they need no key.
const ASSETS: &[(&str, &str, &str)] = assets! {
    "text/html; charset=utf-8": "index.html";
    "text/css; charset=utf-8": "console.css";
    "image/svg+xml": "icon.svg";
    "text/javascript; charset=utf-8":
        "main.js", "api.js", "dom.js", "format.js", "plant.js", "cell.js", "plot.js", "audit.js";
};

pub(super) fn assets() -> Router<Arc<Shared>> {
    ASSETS.iter().fold(Router::new(), |router, &(path, kind, text)| {
        let serve = async move |Extension(channel), headers: HeaderMap| match channel {
            Channel::Plain => to_https(&headers),
            _ => ([(header::CONTENT_TYPE, kind)], text).into_response(),
        };
        router.route(path.trim_end_matches("index.html"), get(serve))
    })
}

/// A page that came in the clear could have been altered to give the key away.
fn to_https(headers: &HeaderMap) -> Response {
    match headers.get(header::HOST).and_then(|host| host.to_str().ok()) {
        Some(host) => Redirect::temporary(&format!("https://{host}/")).into_response(),
        None => StatusCode::BAD_REQUEST.into_response(),
    }
}

pub(super) async fn plant(State(shared): Node) -> Response {
    #[derive(Serialize)]
    struct Page<'a> {
        served_by: &'a str,
        deadline_ms: u128,
        #[serde(flatten)]
        overview: &'a Overview,
    }
    let (survey, identity) = (shared.survey().await, shared.identity());
    let deadline_ms = identity.plant.deadline.as_millis();
    Json(Page { served_by: &identity.node.name, deadline_ms, overview: &survey.overview })
        .into_response()
}

pub(super) async fn cell(
    State(shared): Node,
    Path(name): Path<String>,
) -> Result<Json<Value>, Refusal> {
    let (survey, identity) = (shared.survey().await, shared.identity());
    let cell = identity.plant.cell(&name).ok_or_else(Refusal::no_such_cell)?;
    let Overview { cells, nodes, .. } = &survey.overview;
    let seats = cell.nodes.each_ref().map(|node| {
        let report = survey.reports.get(node).and_then(|report| report.as_ref().ok());
        json!({
            "node": nodes.iter().find(|overview| overview.name == *node),
            "view": report.and_then(|report| report.snapshot.cell(&name)),
        })
    });
    let controllers = cell.controllers.iter().map(|controller| {
        let address = controller.address.to_string();
        json!({ "name": controller.name, "address": address, "port": controller.port })
    });
    let trend = trend(&shared, cell, &survey).await;
    Ok(Json(json!({
        "cell": cells.iter().find(|overview| overview.name == name),
        "seats": seats,
        "controllers": controllers.collect::<Value>(),
        "problems": problems_of(&identity.plant, cell, &survey.reports),
        "deadline_ms": identity.plant.deadline.as_millis(),
        "sample_seconds": SAMPLE_SPAN.as_secs(),
        "trend": trend.iter().map(|sample| point(sample, identity.plant.deadline)).collect::<Value>(),
    })))
}

/// The sum of the nodes' samples, newest first. They are matched by age, which needs no clock.
async fn trend(shared: &Shared, cell: &Cell, survey: &Surveyed) -> Vec<Activity> {
    let (identity, path) = (shared.identity(), format!("/api/node/trend/{}", cell.name));
    let trends = join_all(answering(cell, survey).into_iter().map(async |node| {
        if node == identity.node.name {
            return shared.monitor.trend(&cell.name).await;
        }
        identity.dialer.get(node, &path).await.unwrap_or_default()
    }));
    let mut sums = Vec::new();
    for trend in trends.await {
        sums.resize(sums.len().max(trend.len()), Activity::default());
        sums.iter_mut().zip(&trend).for_each(|(sum, sample)| *sum += sample);
    }
    sums
}

fn point(sample: &Activity, deadline: Duration) -> Value {
    json!({
        "forwarded": sample.waits.count(),
        "polls": sample.polls,
        "lost": sample.lost(),
        "in_doubt": sample.in_doubt,
        "p50_us": sample.wait_us(0.5, deadline),
        "p99_us": sample.wait_us(0.99, deadline),
        "max_us": sample.wait_us(1.0, deadline),
    })
}

/// Searches the chain on one of the cell's nodes.
pub(super) async fn log(
    State(shared): Node,
    Path(name): Path<String>,
    RawQuery(filter): RawQuery,
) -> Result<Response, Refusal> {
    let (survey, identity) = (shared.survey().await, shared.identity());
    let cell = identity.plant.cell(&name).ok_or_else(Refusal::no_such_cell)?;
    let node = *answering(cell, &survey).first().ok_or_else(|| {
        Refusal(StatusCode::BAD_GATEWAY, "none of this cell's nodes is answering".into())
    })?;
    let filter = filter.map(|filter| format!("&{filter}")).unwrap_or_default();
    let query = format!("cell={name}{filter}");
    let body: Body = match node == identity.node.name {
        true => audit::run(&shared, "log".into(), query).await?,
        false => identity.dialer.stream(node, &format!("/audit/log?{query}")).await?,
    };
    Ok(([("qgate-node", node)], body).into_response())
}

/// The cell's nodes that answered the survey: whole copies first, and the busy leader last.
fn answering<'a>(cell: &'a Cell, survey: &Surveyed) -> Vec<&'a str> {
    let mut ranked: Vec<_> = cell
        .nodes
        .iter()
        .filter_map(|node| {
            let view = survey.reports.get(node)?.as_ref().ok()?.snapshot.cell(&cell.name)?;
            let whole = view.status.phase == Phase::Active && view.damage.is_empty();
            Some((
                !whole,
                !view.status.writable,
                view.status.leader.as_ref() == Some(node),
                &**node,
            ))
        })
        .collect();
    ranked.sort_unstable();
    ranked.into_iter().map(|(.., node)| node).collect()
}
