//! Before an upgrade, checks that the files which were found sound are those that the nodes have.

use std::collections::BTreeSet;

use anyhow::ensure;
use qgate_admin::{Client, Snapshot};
use qgate_config::keys::{self, Marks};
use qgate_config::{AccessKeys, Edition, Node, Plant, PlantId};

use crate::commands::apply::{abridged, by_cause};

/// Fails if a node of another version would restart on other files than `plant`'s.
pub(super) fn check_files_in_force(plant: &Plant) -> anyhow::Result<()> {
    // A node's service checks its files before each reload, however old they have grown.
    let id = PlantId::load(plant)?;
    let has_marks = |node: &Node| Marks::of(plant, id, &node.name).path.exists();
    if !keys::is_administrators(plant) && plant.nodes.iter().any(has_marks) {
        return Ok(());
    }
    super::check_devices(plant)?;
    if AccessKeys::load(plant)?.has_bundled_token() {
        eprintln!(
            "warning: old bundles have held read.token, so from version 0.7.0 on it reads no log; run \
             `qgate key replace-read`, apply that, and give the new one to the feed and the witness"
        );
    }
    let reports = match Client::signer(plant).or_else(|_| Client::new(plant)) {
        Ok(client) => client.reports(),
        Err(error) => {
            eprintln!("note: no node was asked which files it would restart on: {error}");
            return Ok(());
        }
    };
    let errors = reports.iter().filter_map(|(node, it)| Some((&**node, it.as_ref().err()?)));
    let unasked = by_cause(errors.clone().map(|(node, it)| (node, it.to_string())).collect());
    let unasked = format!("these nodes can't be asked which files they would restart on{unasked}");
    ensure!(!errors.clone().any(|(_, it)| it.is_token_refused()), unasked);
    if errors.count() > 0 {
        eprintln!("note: {unasked}");
    }
    let snapshots = Vec::from_iter(reports.into_values().flatten().map(|report| report.snapshot));
    let mute = compare(&Edition::load(plant)?, &snapshots)?;
    if !snapshots.is_empty() {
        super::slow_commands::warn(plant);
    }
    if !mute.is_empty() {
        println!(
            "The version on {} doesn't say which files it has. Before the restart, copy a new \
             bundle to each of those nodes without a reload, and run this command there.",
            abridged(&mute)
        );
    }
    Ok(())
}

/// Returns the nodes that are too old to be compared.
fn compare<'a>(own: &Edition, nodes: &'a [Snapshot]) -> anyhow::Result<BTreeSet<&'a str>> {
    let older = Vec::from_iter(nodes.iter().filter(|it| it.version != env!("CARGO_PKG_VERSION")));
    let differing = Vec::from_iter(older.iter().filter_map(|node| {
        let mut parts = own.differences(&node.edition);
        parts.retain(|part| !["keys", "tokens"].contains(part));
        (!parts.is_empty()).then(|| (&*node.name, format!("it differs in {}", parts.join(", "))))
    }));
    ensure!(
        differing.is_empty(),
        "these nodes have yet to be upgraded, and would restart on other files than these{}\n\
         First apply these files with the version that the nodes run, or hand out its bundles",
        by_cause(differing)
    );
    Ok(older.iter().filter(|it| it.edition.tags.digest.is_empty()).map(|it| &*it.name).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(version: &str, tags: &str) -> [Snapshot; 1] {
        let mut node =
            Snapshot { name: "a".into(), version: version.into(), ..Snapshot::default() };
        node.edition.tags.digest = tags.into();
        [node]
    }

    #[test]
    fn a_mended_file_must_reach_the_nodes_before_their_upgrade() {
        let [Snapshot { edition: own, .. }] = node("", "mended");
        let error = compare(&own, &node("0.5.0", "faulty")).unwrap_err();
        assert!(error.to_string().contains("a: it differs in tags"));
        assert_eq!(compare(&own, &node("0.4.0", "")).unwrap(), ["a"].into());
        assert!(compare(&own, &node("0.5.0", "mended")).unwrap().is_empty());
        assert!(compare(&own, &node(env!("CARGO_PKG_VERSION"), "other")).unwrap().is_empty());
    }
}
