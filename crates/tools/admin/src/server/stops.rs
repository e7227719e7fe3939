//! Keeps two nodes of a cell from being told at once that they can stop.
//!
//! `qgate status --can-stop` says yes only once the nodes of each cell have reserved that stop.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use qgate_config::Cell;
use serde::{Deserialize, Serialize};

use super::shared::Node;

/// How long a yes holds. A question that no stop follows holds the other nodes up for this long.
const RESERVATION_LIFE: Duration = Duration::from_secs(60);

/// From a command that has just found the other nodes of each of `node`'s cells well.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StopRequest {
    pub(crate) node: String,
    /// When each of those nodes started, and `node` too if it has answered.
    pub(crate) started_ms: BTreeMap<String, u64>,
}

/// By the node that may stop.
#[derive(Default)]
pub(super) struct Reservations(Mutex<BTreeMap<String, Reservation>>);

struct Reservation {
    made_at: Instant,
    started_ms: Option<u64>,
}

impl Reservations {
    /// Gives the node whose stop stands in the way, if any. The `cells` are this node's.
    fn reserve(&self, now: Instant, cells: &[&Cell], request: StopRequest) -> Option<String> {
        let StopRequest { node, started_ms } = request;
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|name, it| {
            let is_back = it.started_ms.is_some() && started_ms.get(name).copied() > it.started_ms;
            now < it.made_at + RESERVATION_LIFE && !is_back
        });
        let cells = Vec::from_iter(cells.iter().filter(|cell| cell.has_node(&node)));
        let rival =
            all.keys().find(|it| **it != node && cells.iter().any(|cell| cell.has_node(it)));
        if rival.is_some() || cells.is_empty() {
            return rival.cloned();
        }
        let started_ms = started_ms.get(&node).copied();
        all.insert(node, Reservation { made_at: now, started_ms });
        None
    }
}

pub(super) async fn reserve(
    State(shared): Node,
    Json(request): Json<StopRequest>,
) -> Json<Option<String>> {
    let identity = shared.identity();
    let cells = Vec::from_iter(identity.plant.cells_of(&identity.node.name));
    Json(shared.reservations.reserve(Instant::now(), &cells, request))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_holds_its_cells_until_its_node_is_back_or_its_time_is_up() {
        let cells = [["a", "b", "c"], ["a", "d", "e"]]
            .map(|nodes| Cell { nodes: nodes.map(Into::into), ..Cell::default() });
        let (all, began) = (Reservations::default(), Instant::now());
        let ask = |seconds, node: &str, b_started_ms| {
            let started_ms = [("b".into(), b_started_ms), ("c".into(), 1)].into();
            let request = StopRequest { node: node.into(), started_ms };
            all.reserve(began + Duration::from_secs(seconds), &cells.each_ref(), request)
        };
        assert_eq!([ask(0, "b", 5), ask(1, "b", 5), ask(1, "d", 5)], [None, None, None]);
        // The second has an answer of b's from before its last restart.
        assert_eq!([ask(2, "c", 5), ask(2, "c", 4)], [Some("b".into()), Some("b".into())]);
        assert_eq!(ask(3, "c", 6), None);
        assert_eq!([ask(62, "b", 6), ask(63, "b", 6)], [Some("c".into()), None]);
    }
}
