//! Nodes whose files differ from this machine's.

use std::collections::BTreeSet;

use qgate_config::revision::RevisionId;
use qgate_config::{Edition, Plant, Revoked};

use super::Found;
use crate::overview::Health::{Critical, Warning};
use crate::{Overview, Reports};

const HAND_OUT: &str = "If this machine's files are the newest, give the node its bundle, and have \
                        it reload. Otherwise bring this machine's files up to date.";
const APPLY: &str = "Run `qgate apply PLANT --reason TEXT` where the newest files are.";

impl Overview {
    /// Names the nodes that run an older revision than others, or a rival one. This machine's files
    /// were made from the revision `own`.
    fn add_revisions(&mut self, own: Option<RevisionId>, reports: &Reports) {
        let mut found = Found::resume(&mut self.problems);
        let running = reports.values().flatten().map(|report| &report.snapshot);
        let known = BTreeSet::from_iter(running.clone().filter_map(|it| it.revision).chain(own));
        let number = |id: Option<RevisionId>| id.map_or(0, |id| id.number);
        let newest = number(known.last().copied());
        for node in running {
            for cell in &node.unbriefed {
                let title = "No poll passes, because the node may have missed a revision";
                let advice = "Since its start, it has heard no peer that would know. Start the cell's \
                              other nodes. If the cell has run, you can instead run `qgate apply \
                              PLANT --reason TEXT` where the newest files are.";
                found.add(Critical, title, advice).node(&node.name).cell(cell);
            }
            if known.iter().filter(|id| id.number == number(node.revision)).count() > 1 {
                let advice = "Two administrators changed the plant at once. \
                              `qgate apply PLANT --reason TEXT` says how to join their changes.";
                found
                    .add(Critical, "There are rival revisions of one number", advice)
                    .node(&node.name);
            } else if number(node.revision) < newest {
                found
                    .add(Warning, &format!("The node lacks revision {newest}"), APPLY)
                    .node(&node.name);
            }
        }
        for cell in &mut self.cells {
            let leader = cell.leader.as_ref().and_then(|node| reports.get(node)?.as_ref().ok());
            let status = leader.and_then(|it| it.snapshot.cell(&cell.name)).map(|it| &it.status);
            if status.is_some_and(|it| it.revision.is_some() && it.wanted_revision == it.revision) {
                let title =
                    "No write or poll passes, because the leader lacks the chain's revision";
                found.add(Critical, title, APPLY).cell(&cell.name);
                (cell.writable, cell.health) = (false, Critical);
            } else if status.is_some_and(|it| it.awaits_third_node) {
                let title = "A revision changes the cell's ports, and waits for its third node";
                let advice = "Until that node runs it, the former rules hold too, and the changed \
                              ports pass nothing. Bring it back, or apply the former ports.";
                found.add(Critical, title, advice).cell(&cell.name);
                cell.health = Critical;
            }
        }
        if number(own) < newest {
            let advice = "They may name other cells and keys than the plant has. \
                          `qgate revisions PLANT NUMBER --to DIR` fetches those of a revision.";
            found.add(Warning, &format!("These files are older than revision {newest}"), advice);
        }
        self.problems = found.sorted();
    }

    /// Names the nodes that have other files than `own`, unless theirs are of a later `revision`.
    pub(crate) fn add_editions(
        &mut self,
        own: &Edition,
        revision: Option<RevisionId>,
        reports: &Reports,
    ) {
        self.add_revisions(revision, reports);
        let (cure, mut found) = (self.cure(), Found::resume(&mut self.problems));
        for node in &mut self.nodes {
            let Some(Ok(report)) = reports.get(&node.name) else { continue };
            node.differs_in = own.differences(&report.snapshot.edition);
            for &part in node.differs_in.iter().filter(|_| !report.snapshot.is_ahead_of(revision)) {
                let title = match part {
                    "keys" => "The node's public keys differ from these",
                    "tokens" => "The node's tokens differ from these",
                    "station_ca" => {
                        "The node's station_ca differs from this one, so it may admit other certificates"
                    }
                    "tags" => "The node's tags differ from these, so it shows other values",
                    _ => "The node's plant file differs from this one",
                };
                found.add(Warning, title, cure).node(&node.name);
            }
        }
        self.problems = found.sorted();
    }

    /// Says that `read.token` reads no log.
    pub(crate) fn add_bundled_token(&mut self) {
        let mut found = Found::resume(&mut self.problems);
        let advice = "Old bundles have held it. Run `qgate key replace-read PLANT`, apply that, and \
                      give the new token to the feed, the witness and whoever else uses it.";
        found.add(Warning, "read.token reads only the plant's state, and no log", advice);
        self.problems = found.sorted();
    }

    fn cure(&self) -> &'static str {
        if self.nodes.iter().any(|node| node.revision.is_some()) { APPLY } else { HAND_OUT }
    }

    /// Names a `node` that honours what this machine's files have `revoked`.
    pub(crate) fn add_revoked(&mut self, plant: &Plant, node: &str, revoked: &Revoked) {
        let mut found = Found::resume(&mut self.problems);
        let has_rights = plant.cells_of(node).any(|cell| revoked.rights_in.contains(&cell.name));
        let kinds = [
            (revoked.token, "The node accepts a token that this key folder doesn't"),
            (revoked.key, "The node accepts a key that is retired, or whose node has left"),
            (
                revoked.certificate,
                "The node accepts a station's certificate that these files don't",
            ),
            (has_rights, "The node lets a station do what this plant file forbids"),
        ];
        for (_, title) in kinds.into_iter().filter(|&(is_honoured, _)| is_honoured) {
            found.add(Critical, title, self.cure()).node(node);
            let named = self.nodes.iter_mut().filter(|it| it.name == node);
            named.for_each(|it| it.honours_revoked = true);
        }
        self.problems = found.sorted();
    }

    /// Whether some node honours a right, a key, a certificate or a token that has been revoked.
    pub fn honours_revoked(&self) -> bool {
        self.nodes.iter().any(|node| node.honours_revoked)
    }
}
