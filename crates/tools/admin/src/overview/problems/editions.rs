//! Nodes whose files differ from this machine's.

use qgate_config::{Edition, Plant, Revoked};

use super::Found;
use crate::overview::Health::{Critical, Warning};
use crate::{Overview, Reports};

const HAND_OUT: &str = "If this machine's files are the newest, give the node its bundle, and have \
                        it reload. Otherwise bring this machine's files up to date.";

impl Overview {
    /// Names the nodes that have other files than `own`.
    pub(crate) fn add_editions(&mut self, own: &Edition, reports: &Reports) {
        let mut found = Found::resume(&mut self.problems);
        for node in &mut self.nodes {
            let Some(Ok(report)) = reports.get(&node.name) else { continue };
            node.differs_in = own.differences(&report.snapshot.edition);
            for &part in &node.differs_in {
                let title = match part {
                    "keys" => "The node's public keys differ from these",
                    "tokens" => "The node's tokens differ from these",
                    "tags" => "The node's tags differ from these, so it shows other values",
                    _ => continue,
                };
                found.add(Warning, title, HAND_OUT).node(&node.name);
            }
        }
        self.problems = found.sorted();
    }

    /// Names a `node` that honours what this machine's files have `revoked`.
    pub(crate) fn add_revoked(&mut self, plant: &Plant, node: &str, revoked: &Revoked) {
        let mut found = Found::resume(&mut self.problems);
        let has_rights = plant.cells_of(node).any(|cell| revoked.rights_in.contains(&cell.name));
        let kinds = [
            (revoked.token, "The node accepts a token that this key folder doesn't"),
            (revoked.key, "The node accepts a key that is retired, or whose node has left"),
            (has_rights, "The node lets a station do what this plant file forbids"),
        ];
        for (_, title) in kinds.into_iter().filter(|&(is_honoured, _)| is_honoured) {
            found.add(Critical, title, HAND_OUT).node(node);
            let named = self.nodes.iter_mut().filter(|it| it.name == node);
            named.for_each(|it| it.honours_revoked = true);
        }
        self.problems = found.sorted();
    }

    /// Whether some node honours a right, a key or a token that has been revoked.
    pub fn honours_revoked(&self) -> bool {
        self.nodes.iter().any(|node| node.honours_revoked)
    }
}
