//! Asks whether a node can be stopped, and reserves that stop.

use std::collections::BTreeSet;

use qgate_config::{Cell, Plant};

use super::Client;
use crate::server::StopRequest;
use crate::{Overview, Reports};

impl Client {
    /// Each cell of `node` that might not go on taking its writes without it, with the reason.
    /// If there is none, the other nodes of its cells meet one until it is back, or for a minute.
    pub fn objections_to_stop(&self, node: &str) -> Vec<(String, String)> {
        let (reports, mut placed) = (self.reports(), Plant::clone(&self.plant));
        // These files may be from before a move, or from before the node got a cell.
        self.roster(&reports).locate(&mut placed);
        let mut objections =
            Overview::new(&placed, &reports).objections_to_stop(&placed, &reports, node);
        let running = reports.get(node).into_iter().flatten().flat_map(|it| &it.snapshot.cells);
        let unknown =
            running.filter(|it| !placed.cell(&it.name).is_some_and(|it| it.has_node(node)));
        let why = format!("these files don't have it on {node}, so get the present ones");
        objections.extend(unknown.map(|cell| (cell.name.clone(), why.clone())));
        if objections.is_empty()
            && let Err((other, why)) = self.reserve_stop(&placed, &reports, node)
        {
            let cells = placed.cells_of(node).filter(|cell| cell.has_node(&other));
            let mut cells = Vec::from_iter(cells);
            // The nodes may have the two in a cell that these files lack.
            if cells.is_empty() {
                cells.extend(placed.cells_of(node));
            }
            objections.extend(cells.iter().map(|cell| (cell.name.clone(), why.clone())));
        }
        objections
    }

    /// An error names the node that stands in the way, and says why.
    fn reserve_stop(
        &self,
        plant: &Plant,
        reports: &Reports,
        node: &str,
    ) -> Result<(), (String, String)> {
        let report_of = |name: &String| reports.get(name)?.as_ref().ok();
        // No cell loses anything by a node that it does without already.
        let does_without = |cell: &Cell| {
            let others = cell.nodes.iter().filter(|it| *it != node);
            let mut views = others.map(|it| report_of(it)?.snapshot.cell(&cell.name));
            views.all(|view| view.is_some_and(|it| it.status.silent.iter().any(|it| it == node)))
        };
        let is_away = plant.cells_of(node).all(does_without);
        let members = BTreeSet::from_iter(plant.cells_of(node).flat_map(|cell| &cell.nodes));
        let members = members.iter().filter_map(|&name| Some((name, report_of(name)?)));
        let started_ms = members.clone().map(|(name, it)| (name.clone(), it.snapshot.started_ms));
        let mut request = StopRequest { node: node.into(), started_ms: started_ms.collect() };
        // A silent node may only be paused, so its stop is still to come unless it starts after this.
        let now_ms = jiff::Timestamp::now().as_millisecond().cast_unsigned();
        request.started_ms.entry(node.into()).or_insert(now_ms);
        // All commands ask in the same order, so one of them gets through.
        for (name, _) in members.filter(|(_, report)| report.reserves_stops) {
            let asked = self.dialer.post::<Option<String>>(name, "/api/node/stop", &request);
            let rival = self.runtime.block_on(asked);
            if is_away {
                continue;
            }
            let rival =
                rival.map_err(|it| (name.clone(), format!("{name} can't reserve it: {it}")))?;
            if let Some(rival) = rival {
                let why = format!("{rival} was told in the last minute that it can stop");
                return Err((rival, why));
            }
        }
        Ok(())
    }
}
