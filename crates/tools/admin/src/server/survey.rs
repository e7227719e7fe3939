//! A node's look at the whole plant, which all of its open consoles share.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

use super::identity::Identity;
use super::monitor::Monitor;
use crate::overview::Reports;
use crate::{ClientError, Overview};

const SURVEY_GAP_MIN: Duration = Duration::from_secs(1);
/// A small machine runs out of packets first, so a large plant is surveyed less often.
const SURVEY_GAP_PER_NODE: Duration = Duration::from_millis(20);
/// Reading three reports on a cell takes about a hundredth of this.
const SURVEY_GAP_PER_CELL: Duration = Duration::from_millis(6);

#[derive(Default)]
pub(super) struct Survey(Mutex<Option<Arc<Surveyed>>>);

pub(super) struct Surveyed {
    stale_at: Instant,
    pub(super) reports: Reports,
    pub(super) overview: Overview,
}

impl Survey {
    /// Asks every node, unless that was just done.
    pub(super) async fn recent(&self, identity: &Identity, monitor: &Monitor) -> Arc<Surveyed> {
        let mut newest = self.0.lock().await;
        if let Some(fresh) = newest.as_ref().filter(|survey| survey.stale_at > Instant::now()) {
            return fresh.clone();
        }
        let (plant, me) = (&identity.plant, &identity.node.name);
        let others = plant.nodes.iter().map(|node| &*node.name).filter(|name| name != me);
        let (mut reports, mine) =
            tokio::join!(identity.dialer.get_all(others, "/api/node"), monitor.report(plant));
        reports.insert(me.clone(), mine.map_err(|error| ClientError::Failed(error.to_string())));
        let gap = SURVEY_GAP_MIN
            .max(SURVEY_GAP_PER_NODE * plant.nodes.len() as u32)
            .max(SURVEY_GAP_PER_CELL * plant.cells.len() as u32);
        let mut overview =
            Overview::with_fingerprint(plant, identity.fingerprint().to_string(), &reports);
        if let Some(Ok(mine)) = reports.get(me) {
            overview.add_editions(&mine.snapshot.edition, mine.snapshot.revision, &reports);
        }
        let stale_at = Instant::now() + gap;
        newest.insert(Arc::new(Surveyed { stale_at, reports, overview })).clone()
    }
}
