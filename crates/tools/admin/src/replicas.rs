//! What the nodes' reports say about their copies of the chains.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use qgate_audit::search::{Account, Replica};
use qgate_cell::Phase;

use crate::client::Dialer;
use crate::{CellSnapshot, ClientError, Report};

pub(crate) fn account(node: &str, report: &Result<Report, ClientError>) -> Account {
    let replica = |CellSnapshot { name, status, damage, .. }: &CellSnapshot| {
        let replica = Replica {
            has_quorum: status.phase == Phase::Active && status.writable,
            leads: status.leader.as_deref() == Some(node),
            term: status.term,
            is_damaged: !damage.is_empty(),
            is_halted: status.phase == Phase::Halted,
            committed: status.committed,
            tag: status.committed_tag,
            len: status.len,
            revision: report.as_ref().ok().and_then(|it| it.snapshot.revision),
        };
        (name.clone(), replica)
    };
    match report {
        Ok(Report { snapshot, .. }) => Account::Keeps(
            snapshot.cells.iter().chain(&snapshot.removed_cells).map(replica).collect(),
        ),
        Err(ClientError::Silent) => Account::Silent,
        Err(_) => Account::Failed,
    }
}

pub(crate) async fn dead_among(nodes: Vec<String>, dialer: &Dialer) -> BTreeSet<String> {
    let reached = join_all(nodes.iter().map(|node| dialer.reaches(node))).await;
    nodes.into_iter().zip(reached).filter(|(_, is_reached)| !is_reached).map(|it| it.0).collect()
}
