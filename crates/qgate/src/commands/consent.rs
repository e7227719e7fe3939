//! Lets new cells begin their chains, as part of an administrator's `status` and `apply`.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use qgate_admin::{Client, Snapshot};
use qgate_config::Plant;
use qgate_config::keys::{self, Consents, Roster, TokenSecret};
use qgate_config::revision::Revision;

use super::apply::abridged;

/// How long the command waits for the first elections.
const BIRTH_TIME_MAX: Duration = Duration::from_secs(3);
const BIRTH_CHECK_GAP: Duration = Duration::from_millis(100);
/// A consent is lost with the disks that have it, so it must outlast any one.
const NODES_MIN: usize = 2;

/// Does nothing for any other user.
pub(super) fn give(plant: &Plant) {
    let signers = TokenSecret::signers(plant).unwrap_or_default();
    if signers.iter().any(|it| it.signing_key().is_some())
        && let Err(error) = try_to_give(&keys::with_keyed_nodes(plant))
    {
        eprintln!("warning: can't let new cells begin their chains: {error:#}");
    }
}

/// A cell that was planned while no node answered may be older than the key folder. It is taken to
/// be, if nodes have it from another folder's revision. This must come before the nodes settle that
/// doubt, and before this folder's own revision.
pub(super) fn withdraw_doubtful(plant: &Plant) -> anyhow::Result<()> {
    let Some(roster) = Roster::load(&plant.keys)? else { return Ok(()) };
    let is_doubtful =
        |cell: &&str| !roster.awaited(cell).is_empty() && roster.forgotten_at(cell).is_none();
    let mut cells = Vec::from_iter(plant.cells.iter().map(|it| &*it.name).filter(is_doubtful));
    if cells.is_empty() {
        return Ok(());
    }
    let mut consents = Consents::of_key_folder(plant)?;
    let applied =
        Revision::of_key_folder(plant)?.and_then(|it| it.plant().ok()).unwrap_or_default();
    cells.retain(|cell| consents.has(&roster, cell) && applied.cell(cell).is_none());
    let keyed = keys::with_keyed_nodes(plant);
    let connect = || Client::signer(&keyed).or_else(|_| Client::new(&keyed)).ok();
    let reports = cells.first().and_then(|_| connect()).map(|it| it.reports()).unwrap_or_default();
    let revised =
        reports.values().flatten().map(|it| &it.snapshot).filter(|it| it.revision.is_some());
    cells.retain(|cell| revised.clone().any(|node| node.cell(cell).is_some()));
    Ok(consents.remove(&roster, &cells)?)
}

fn try_to_give(plant: &Plant) -> anyhow::Result<()> {
    withdraw_doubtful(plant)?;
    let roster = Roster::load(&plant.keys)?.unwrap_or_default();
    let mut consents = Consents::of_key_folder(plant)?;
    let cells = plant.cells.iter().map(|cell| &*cell.name);
    let cells = Vec::from_iter(cells.filter(|cell| consents.has(&roster, cell)));
    if cells.is_empty() {
        return Ok(());
    }
    let client = Client::signer(plant)?;
    let nodes = Vec::from_iter(client.reports().into_values().flatten().map(|it| it.snapshot));
    let has_chain = |cell: &&str| {
        roster.has_run(cell)
            || nodes.iter().filter_map(|it| it.cell(cell)).any(|it| it.status.len > 0)
    };
    let (running, mut waiting): (Vec<_>, Vec<_>) = cells.into_iter().partition(has_chain);
    let awaits = |node: &Snapshot, cell: &str| node.awaiting_consent.iter().any(|it| it == cell);
    waiting.retain(|cell| nodes.iter().filter(|node| awaits(node, cell)).count() >= NODES_MIN);
    // In this order, an interruption can lose a consent, but can't double it.
    consents.remove(&roster, &[running, waiting.clone()].concat())?;
    let mut begun = BTreeSet::new();
    for node in &nodes {
        let cells = Vec::from_iter(waiting.iter().copied().filter(|cell| awaits(node, cell)));
        if !cells.is_empty() && client.consent(&node.name, &cells).is_ok() {
            begun.extend(cells);
        }
    }
    waiting.retain(|cell| !begun.contains(cell));
    consents.add(&roster, &waiting)?;
    if !begun.is_empty() {
        eprintln!("These new cells may now begin their chains: {}", abridged(&begun));
    }
    begun.retain(|cell| nodes.iter().filter_map(|node| node.cell(cell)).count() == 3);
    await_births(&client, begun);
    Ok(())
}

fn await_births(client: &Client, mut cells: BTreeSet<&str>) {
    let started = Instant::now();
    while !cells.is_empty() && started.elapsed() < BIRTH_TIME_MAX {
        thread::sleep(BIRTH_CHECK_GAP);
        let reports = client.reports();
        let views = Vec::from_iter(reports.values().flatten().flat_map(|it| &it.snapshot.cells));
        cells.retain(|cell| views.iter().any(|it| it.name == *cell && !it.status.writable));
    }
}
