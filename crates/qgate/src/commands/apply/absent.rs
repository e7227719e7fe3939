//! Finds the nodes without which a revision can't take effect, because it gives their ports a new meaning.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use qgate_config::keys::Roster;
use qgate_config::revision::{RevisionId, Shelf};
use qgate_config::{Cell, Plant};

use super::lineage::Outlook;

impl Outlook {
    /// Each such node, with a controller that gets a port or a floating address there. Only cells
    /// with a node among the `targets` count.
    pub(super) fn needed_nodes(
        &self,
        shelf: &Shelf,
        targets: &BTreeSet<&str>,
    ) -> anyhow::Result<BTreeMap<String, String>> {
        let roster = Roster::load(&self.draft.plant.keys)?.unwrap_or_default();
        // Any other node has no records, and so polls only while it hears both of its peers.
        let with_records = roster.cells().filter(|(cell, _)| roster.has_run(cell));
        let with_records = HashSet::<_>::from_iter(with_records.flat_map(|(_, it)| &it.nodes));
        let (mut plants, mut needed) = (HashMap::new(), BTreeMap::new());
        for cell in &self.draft.plant.cells {
            let nodes = roster.members(&cell.name).unwrap_or(&cell.nodes);
            if !nodes.iter().any(|node| targets.contains(&**node)) {
                continue;
            }
            let mut known = HashSet::new();
            for id in self.revisions_of(&cell.name, nodes) {
                let read = || match id {
                    Some(id) => shelf.get(id).ok()??.plant().ok(),
                    None => self.unsigned_plant(nodes),
                };
                // Before the first revision, each cell's nodes may have other files.
                let file = nodes.iter().filter(|_| id.is_none()).find_map(|node| {
                    let theirs = self.standings.get(node)?.as_ref().ok()?;
                    theirs.revision.is_none().then(|| theirs.plant_digest.as_ref().unwrap_or(node))
                });
                let plant: &Option<Plant> = plants.entry((id, file)).or_insert_with(read);
                let before = plant.as_ref().and_then(|it| it.cell(&cell.name));
                known.extend(before.into_iter().flat_map(Cell::meanings));
            }
            let opened =
                cell.controllers.iter().find(|it| it.meanings().any(|it| !known.contains(&it)));
            let Some(controller) = opened else { continue };
            for node in nodes.iter().filter(|node| with_records.contains(node)) {
                needed.insert(node.clone(), format!("{}/{}", cell.name, controller.name));
            }
        }
        Ok(needed)
    }

    /// What the `nodes` of a cell run, and what its chain goes by. `None` stands for a plant file.
    fn revisions_of(&self, cell: &str, nodes: &[String]) -> BTreeSet<Option<RevisionId>> {
        let answers = nodes.iter().filter_map(|node| self.standings.get(node)?.as_ref().ok());
        let logged = answers.clone().filter_map(|it| *it.chains.get(cell)?).map(Some);
        let ids = BTreeSet::from_iter(answers.map(|it| it.revision).chain(logged));
        match ids.is_empty() {
            true => self.lineage.heads.iter().map(|(head, _)| Some(head.id())).collect(),
            false => ids,
        }
    }
}
