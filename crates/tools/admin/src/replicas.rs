//! Chooses, from the nodes' reports, whose copy of a chain to search.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use qgate_audit::search::Replica;
use qgate_cell::Phase;
use qgate_config::{Cell, Plant};

use crate::ClientError;
use crate::client::Dialer;
use crate::overview::Reports;

/// Reports are made moments apart, in which a flooded cell commits fewer records than this.
const LAG_RECORDS_MAX: u64 = 4096;

/// The replicas of each of `cells` that the plant has, best first.
pub(crate) async fn rank(
    plant: &Plant,
    cells: &[impl AsRef<str>],
    reports: &Reports,
    dialer: &Dialer,
) -> BTreeMap<String, Vec<Replica>> {
    let cells = Vec::from_iter(cells.iter().filter_map(|name| plant.cell(name.as_ref())));
    // A search would wait for a dead cell's nodes one after another, so they are tried at once here.
    let is_silent = |node: &String| matches!(reports.get(node), Some(Err(ClientError::Silent)));
    let silent = cells.iter().filter(|cell| cell.nodes.iter().all(is_silent));
    let silent = Vec::from_iter(BTreeSet::from_iter(silent.flat_map(|cell| &cell.nodes)));
    let reached = join_all(silent.iter().map(|node| dialer.reaches(node))).await;
    let is_dead = |node: &String| silent.binary_search(&node).is_ok_and(|place| !reached[place]);
    let alive = |cell| of_cell(cell, reports).into_iter().filter(|it| !is_dead(&it.node)).collect();
    cells.into_iter().map(|cell| (cell.name.clone(), alive(cell))).collect()
}

fn of_cell(cell: &Cell, reports: &Reports) -> Vec<Replica> {
    let view = |node: &String| reports.get(node)?.as_ref().ok()?.snapshot.cell(&cell.name);
    let committed = |node| view(node).map(|view| view.status.committed);
    let newest = cell.nodes.iter().filter_map(committed).max().unwrap_or(0);
    let mut ranked = cell.nodes.each_ref().map(|node| {
        let is_current = view(node).is_some_and(|view| {
            let status = &view.status;
            let is_whole = status.phase == Phase::Active && view.damage.is_empty();
            is_whole && status.writable && newest - status.committed <= LAG_RECORDS_MAX
        });
        // Among current copies, the leader's comes last, since it has the most to do.
        let leads = view(node).is_some_and(|view| view.status.leader.as_ref() == Some(node));
        (!is_current, is_current && leads, Reverse(committed(node)), node)
    });
    ranked.sort_unstable();
    ranked.map(|(lags, .., node)| Replica { node: node.clone(), is_current: !lags }).into()
}
