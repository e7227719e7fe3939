//! The web console: its files, and the answers that span several nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures_util::future::join_all;
use qgate_audit::search::{Tallies, Tally};
use qgate_config::Cell;
use serde::Serialize;
use serde_json::{Value, json};

use super::NICE_QUERY;
use super::access::Caller;
use super::counts::Counts;
use super::refusal::Refusal;
use super::search;
use super::shared::{Channel, Node, Shared};
use super::survey::Surveyed;
use crate::report::{SAMPLE_SPAN, SAMPLES_KEPT};
use crate::{Activity, Overview};

const SAMPLES_PER_MINUTE: i64 = 60_000_000 / Tallies::SAMPLE_US;
/// How many other consoles a page can point to when its own falls silent.
const OTHER_CONSOLES: usize = 3;

// A cell's polls and writes are plotted on one axis.
const _: () = assert!(SAMPLE_SPAN.as_micros() == Tallies::SAMPLE_US as u128);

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
        "main.js", "api.js", "dom.js", "format.js", "form.js", "actions.js", "plant.js", "cell.js",
        "cell-state.js", "plot.js", "audit.js", "matches.js", "notes.js", "search-form.js",
        "writes.js", "headroom.js", "state.js", "report.js";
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

/// Who has signed in, what the search form suggests, and where else the console can be found.
pub(super) async fn names(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
) -> Json<Value> {
    let identity = shared.identity();
    let (plant, me) = (&identity.plant, &identity.node.name);
    let controllers = plant.cells.iter().flat_map(|cell| &cell.controllers);
    let consoles = plant.nodes.iter().filter(|node| node.name != *me).take(OTHER_CONSOLES).map(|node| {
        json!({ "node": node.name, "url": format!("https://{}/", node.address(node.admin_port)) })
    });
    Json(json!({
        "cells": Vec::from_iter(plant.cells.iter().map(|cell| &cell.name)),
        "controllers": BTreeSet::from_iter(controllers.map(|controller| &controller.name)),
        "stations": Vec::from_iter(plant.stations.iter().map(|station| &station.name)),
        "may_search": caller.may_search(),
        "caller": caller,
        "has_tags": plant.tags.is_some(),
        "time_zone": plant.time_zone,
        "consoles": consoles.collect::<Value>(),
    }))
}

pub(super) async fn plant(State(shared): Node) -> Response {
    #[derive(Serialize)]
    struct Page<'a> {
        served_by: &'a str,
        logged: Option<Logged>,
        refused_per_second: f64,
        was_paused: bool,
        #[serde(flatten)]
        overview: &'a Overview,
    }
    let (survey, identity) = (shared.survey().await, shared.identity());
    let logged = counts(&shared, None, SAMPLES_PER_MINUTE).as_deref().map(Logged::of);
    let (served_by, overview) = (&identity.node.name, &survey.overview);
    let refused_per_second = refused_per_second(&survey, None);
    let was_paused = was_paused(&survey, None);
    Json(Page { served_by, logged, refused_per_second, was_paused, overview }).into_response()
}

pub(super) async fn cell(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Result<Json<Value>, Refusal> {
    let (survey, identity) = (shared.survey().await, shared.identity());
    let cell = identity.plant.cells.iter().find(|cell| cell.name.eq_ignore_ascii_case(&name));
    let cell = cell.ok_or_else(Refusal::no_such_cell)?;
    let name = cell.name.clone();
    let Overview { cells, nodes, .. } = &survey.overview;
    let replicas = cell.nodes.each_ref().map(|node| {
        let report = survey.reports.get(node).and_then(|report| report.as_ref().ok());
        json!({
            "node": nodes.iter().find(|overview| overview.name == *node),
            "view": report.and_then(|report| report.snapshot.cell(&name)),
        })
    });
    let counts = counts(&shared, Some(&name), SAMPLES_KEPT as i64);
    let minute = counts.as_deref().and_then(|counts| {
        let end = counts.samples.end;
        let of_last = |samples| Some(counts.cells.get(&name)?.total(end - samples..end));
        of_last(1).zip(of_last(SAMPLES_PER_MINUTE))
    });
    let recent = || survey.reports.values().flatten().filter_map(|it| it.recent.get(&name));
    let controllers = cell.controllers.iter().map(|controller| {
        let own = |tally: &Tally| tally.controllers.get(&controller.name).cloned().unwrap_or_default();
        let polls = recent().filter_map(|it| it.polls_sent.get(&controller.name)).sum::<u64>();
        let address = controller.address.to_string();
        json!({
            "name": controller.name,
            "address": address,
            "port": controller.port,
            "deadline_ms": identity.plant.deadline_of(controller).as_millis(),
            "logged": minute.as_ref().map(|(latest, minute)| last_minute(&own(latest), &own(minute))),
            "polls_per_second": polls as f64 / SAMPLE_SPAN.as_secs_f64(),
        })
    });
    Ok(Json(json!({
        "cell": cells.iter().find(|overview| overview.name == name),
        "replicas": replicas,
        "may_search": caller.may_search(),
        "served_by": identity.node.name,
        "newest_revision": nodes.iter().filter_map(|node| node.revision).max(),
        "revision": nodes.iter().find(|it| it.name == identity.node.name).and_then(|it| it.revision),
        "controllers": controllers.collect::<Value>(),
        "problems": survey.overview.problems_of(&identity.plant, cell, &survey.reports),
        "was_paused": was_paused(&survey, Some(&name)),
        "sample_seconds": SAMPLE_SPAN.as_secs(),
        "logged": counts.as_deref().map(Logged::of),
        "refused_per_second": refused_per_second(&survey, Some(&name)),
        "trend": counts.and_then(|counts| trend(&counts, &name)).unwrap_or_default(),
        "polls": polls(&shared, cell, &survey).await,
    })))
}

/// The writes that arrive at cells which take none. No log can show them yet.
fn refused_per_second(survey: &Surveyed, only: Option<&str>) -> f64 {
    let cells =
        survey.overview.cells.iter().filter(|cell| only.is_none_or(|name| name == cell.name));
    // None arrives at a released cell, so its last sample counts those from before.
    let refusing = cells.filter(|cell| !cell.writable && cell.released_on.is_empty());
    let recent = refusing.flat_map(|cell| {
        survey.reports.values().flatten().filter_map(|report| report.recent.get(&cell.name))
    });
    recent.map(|recent| recent.latest.writes).sum::<u64>() as f64 / SAMPLE_SPAN.as_secs_f64()
}

/// Whether a node's newest counts are those of a pause, which say nothing of the present rates.
fn was_paused(survey: &Surveyed, only: Option<&str>) -> bool {
    let mut recent = survey.reports.values().flatten().flat_map(|report| &report.recent);
    recent.any(|(cell, it)| only.is_none_or(|name| name == cell) && it.latest.paused > 0)
}

/// The last minute of each cell's log.
#[derive(Serialize)]
struct Logged {
    /// When that minute ends, in milliseconds of Unix time.
    until_ms: i64,
    cells: BTreeMap<String, Value>,
}

impl Logged {
    fn of(counts: &Counts) -> Self {
        let end = counts.samples.end;
        let cells = counts.cells.iter().map(|(name, tallies)| {
            let minute = tallies.total(end - SAMPLES_PER_MINUTE..end);
            (name.clone(), last_minute(&tallies.total(end - 1..end), &minute))
        });
        Self { until_ms: end * Tallies::SAMPLE_US / 1000, cells: cells.collect() }
    }
}

/// A page's recent counts. New ones are made in the background, so that no page waits for them.
fn counts(shared: &Arc<Shared>, cell: Option<&str>, samples: i64) -> Option<Arc<Counts>> {
    let (counts, is_due) = shared.counter.recent(cell);
    if is_due {
        let (shared, cell) = (shared.clone(), cell.map(str::to_owned));
        tokio::spawn(async move {
            let remote = search::surveyed(&shared).await;
            std::thread::spawn(move || {
                qgate_priority::lower(NICE_QUERY);
                shared.counter.count(remote.ok(), cell, samples);
            });
        });
    }
    counts
}

/// A cell's samples, newest first.
fn trend(counts: &Counts, cell: &str) -> Option<Vec<Value>> {
    let tallies = counts.cells.get(cell)?;
    Some(counts.samples.clone().rev().map(|n| point(&tallies.total(n..n + 1))).collect())
}

fn last_minute(latest: &Tally, minute: &Tally) -> Value {
    let mut minute = point(minute);
    minute["forwarded_per_second"] = (latest.forwarded as f64 / SAMPLE_SPAN.as_secs_f64()).into();
    minute
}

fn point(tally: &Tally) -> Value {
    json!({
        "forwarded": tally.forwarded,
        "dropped": tally.dropped,
        "in_doubt": tally.in_doubt,
        "p50_us": tally.wait_us(0.5),
        "p99_us": tally.wait_us(0.99),
        "max_us": tally.wait_us(1.0),
    })
}

/// The polls of one sample.
#[derive(Serialize)]
struct Polls {
    count: u64,
    /// Whether each node's share is in it. A node knows nothing of the time before its start, and
    /// counts the polls of a pause only afterwards.
    is_whole: bool,
}

/// Polls aren't logged, so these are the sums of the nodes' own samples, newest first.
async fn polls(shared: &Shared, cell: &Cell, survey: &Surveyed) -> Vec<Polls> {
    let (identity, path) = (shared.identity(), format!("/api/node/trend/{}", cell.name));
    let answering =
        cell.nodes.iter().filter(|node| matches!(survey.reports.get(*node), Some(Ok(_))));
    let trends = join_all(answering.map(async |node| -> Vec<Activity> {
        if *node == identity.node.name {
            return shared.monitor.trend(&cell.name).await;
        }
        identity.dialer.get(node, &path).await.unwrap_or_default()
    }));
    let trends = trends.await;
    let sample = |age| {
        let shares = trends.iter().filter_map(|trend| trend.get(age));
        let shares = shares.filter(|share: &&Activity| share.paused == 0).map(|share| share.polls);
        Polls { count: shares.clone().sum(), is_whole: shares.count() == cell.nodes.len() }
    };
    (0..trends.iter().map(Vec::len).max().unwrap_or(0)).map(sample).collect()
}
