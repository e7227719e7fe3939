//! Finds the revisions whose place a new one must take, so that it undoes nobody's change unseen.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Write;

use anyhow::{Context, bail};
use qgate_admin::{Client, ClientError, Standing};
use qgate_config::keys::{self, Credentials, Draft};
use qgate_config::revision::{Lineage, Repute, Revision, RevisionId, Shelf};
use qgate_config::{Plant, StationTrust};

use super::Standings;
use crate::commands::revisions::printable;

/// What the nodes run, and what the key folder would make of that.
pub(super) struct Outlook {
    pub(super) standings: Standings,
    pub(super) lineage: Lineage,
    pub(super) draft: Draft,
}

impl Outlook {
    /// Asks the nodes, and puts the revisions that they have on the key folder's shelf.
    pub(super) fn fetch(plant: &Plant) -> anyhow::Result<Self> {
        let mut outlook = Self::of(plant, Standings::new())?;
        // A revision may bring the keys of nodes that couldn't be asked without it.
        loop {
            let keyed = keys::with_keyed_nodes(&outlook.draft.plant);
            let client = Client::signer(&keyed)
                .context("this needs an administrator's token in QGATE_TOKEN, or admin.signer")?;
            let mut standings = outlook.standings;
            let is_due = |node: &&str| {
                matches!(standings.get(*node), None | Some(Err(ClientError::Distrust(_))))
            };
            let answers =
                client.standings_of(keyed.nodes.iter().map(|it| &*it.name).filter(is_due));
            let has_news = answers.values().any(Result::is_ok);
            shelve(&Shelf::of(&plant.keys), &client, &answers)?;
            standings.extend(answers);
            if !has_news {
                return Ok(Self { standings, ..outlook });
            }
            outlook = Self::of(plant, standings)?;
        }
    }

    pub(super) fn of(plant: &Plant, standings: Standings) -> anyhow::Result<Self> {
        let running = standings.values().flatten().filter_map(|it| it.revision).collect();
        let lineage =
            Lineage::of(plant, &running, &Standing::witnessed(standings.values().flatten()))?;
        Ok(Self { standings, draft: Draft::new(plant, &lineage)?, lineage })
    }

    /// Fails if a revision that isn't among `seen` has a rival, or has changed the plant file or one
    /// that it names.
    pub(super) fn require_seen(&self, plant: &Plant, seen: &[String]) -> anyhow::Result<()> {
        let Lineage { base, heads, .. } = &self.lineage;
        let named = [&plant.tags, &plant.station_ca]
            .map(|it| qgate_config::read_limited(it.as_deref()?).ok());
        let own = [Some((plant.fingerprint(), named)), base.as_ref().and_then(meaning)];
        let is_harmless = matches!(&heads[..], [(only, Repute::Sound)]
            if meaning(only).is_some_and(|it| own.contains(&Some(it))));
        let is_seen = |it: &Revision| self.is_base(it) || seen.contains(&it.id().to_string());
        if !is_harmless && !heads.iter().all(|(head, _)| is_seen(head)) {
            bail!(self.look_again());
        }
        Ok(())
    }

    /// Fails if the draft drops a node that still runs a cell, since no revision would reach it again.
    /// Otherwise it gives the dropped nodes that can't be asked, each with the cause.
    pub(super) fn check_none_is_orphaned(&self) -> anyhow::Result<BTreeMap<String, String>> {
        let (new, mut silent) = (&self.draft.plant, BTreeMap::new());
        let signed = self.lineage.heads.iter().filter_map(|(head, _)| head.plant().ok());
        for old in signed.chain(self.unsigned_plant(self.standings.keys())) {
            let nodes = old.nodes.into_iter().filter(|it| new.node(&it.name).is_none()).collect();
            let dropped =
                keys::with_keyed_nodes(&Plant { nodes, cells: Vec::new(), ..new.clone() });
            for (node, report) in Client::signer(&dropped)?.reports() {
                let report = report.map_err(|cause| silent.insert(node.clone(), cause.to_string()));
                let mut cells = report.iter().flat_map(|it| &it.snapshot.cells);
                if let Some(cell) = cells.find(|it| new.cell(&it.name).is_none()) {
                    bail!(
                        "nothing changed: {node} still runs cell {}, and would never hear of its removal; \
                         keep the [[node]] sections until that is applied, or stop those nodes for good",
                        cell.name
                    );
                }
            }
        }
        Ok(silent)
    }

    /// The plant file of one of these `nodes` that runs no revision yet.
    pub(super) fn unsigned_plant<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a String>,
    ) -> Option<Plant> {
        let runs_files = |node: &&String| matches!(self.standings.get(*node), Some(Ok(it)) if it.revision.is_none());
        let node = nodes.into_iter().find(runs_files)?;
        let client = Client::signer(&keys::with_keyed_nodes(&self.draft.plant)).ok()?;
        client.honoured(node).ok()?.plant().ok()
    }

    /// Fails if the draft gives back a station's certificate that any revision before it has revoked.
    /// The heads may lack its authority, or have no `station_ca` at all.
    pub(super) fn check_certificates(&self, plant: &Plant) -> anyhow::Result<()> {
        let Some(own) = StationTrust::load(&self.draft.plant)? else { return Ok(()) };
        let is_before =
            |it: &Revision| self.lineage.heads.iter().any(|head| head.0.covers(&it.id()));
        let earlier = Revision::all_in(&plant.keys).filter(is_before);
        let present = Vec::from_iter(self.trusts());
        present.iter().try_for_each(|it| own.check_follows(it))?;
        if own.adds_an_authority_to(&present) {
            let mut trusts = earlier.filter_map(|it| StationTrust::readable_in(&it));
            trusts.try_for_each(|it| own.check_additions(&present, &it))?;
        }
        Ok(())
    }

    /// A `station_ca` that can't be read admits nobody, and must not bar its own repair.
    fn trusts(&self) -> impl Iterator<Item = StationTrust> {
        self.lineage.heads.iter().filter_map(|(head, _)| StationTrust::readable_in(head))
    }

    /// A line for each key, token and certificate that the draft begins or ends on some node.
    pub(super) fn changes_of_access(&self) -> String {
        let heads = self.lineage.heads.iter().map(|(head, _)| Credentials::of(head));
        let changes = heads.flat_map(|before| self.draft.credentials.changes_from(&before));
        let mut changes = BTreeSet::from_iter(changes);
        if let Ok(Some(own)) = StationTrust::load(&self.draft.plant) {
            changes.extend(self.trusts().flat_map(|earlier| own.changes_from(&earlier)));
        }
        changes.iter().map(|it| format!("\n  {}", printable(it))).collect()
    }

    fn is_base(&self, revision: &Revision) -> bool {
        self.lineage.base.as_ref().is_some_and(|base| base.id() == revision.id())
    }

    fn look_again(&self) -> String {
        let mut text = String::from(match self.lineage.heads.len() {
            1 => "nothing changed: the plant has changed since these files were last applied",
            _ => {
                "nothing changed: these revisions are rivals, each made without regard to the other"
            }
        });
        let mut options = String::new();
        for (head, repute) in &self.lineage.heads {
            let doubt = match repute {
                Repute::Sound => "",
                Repute::Ousted => " (a rival revokes its signer, so what it has granted will end)",
                Repute::Unknown => " (no administrator that you know signed it)",
            };
            _ = write!(text, "\n  {}{doubt}", head.heading());
            match self.is_base(head) {
                true => text += " (yours)",
                false => _ = write!(options, " --after {}", head.id()),
            }
        }
        let changes = self.changes_of_access();
        if !changes.is_empty() {
            _ = write!(text, "\nYour revision would make these changes of access:{changes}");
        }
        format!(
            "{text}\nLook again: `qgate revisions PLANT REVISION --to DIR` fetches a revision's files. \
             Put what should stay into yours, and run this command again with{options}"
        )
    }
}

/// Fetches the revisions that the nodes run, and those before them. A node lacks the ones from
/// before its time, so more are asked until the line is whole.
fn shelve(shelf: &Shelf, client: &Client, standings: &Standings) -> anyhow::Result<()> {
    let answers = || standings.iter().filter_map(|(node, it)| Some((node, it.as_ref().ok()?)));
    let mut running = Vec::new();
    for id in BTreeSet::from_iter(answers().filter_map(|(_, it)| it.revision)) {
        let mut found = shelf.get(id).ok().flatten().context("no node has it");
        for (node, _) in answers().filter(|(_, it)| it.revision == Some(id)) {
            let failure = || format!("can't fetch revision {id} from {node}");
            found = found.or_else(|_| client.revision(node, id).with_context(failure));
        }
        running.push(found?);
    }
    running.iter().try_for_each(|revision| shelf.keep(revision))?;
    let mut asked = HashSet::new();
    for (node, standing) in answers() {
        let (kept, theirs) = (shelf.ids()?, standing.kept.as_ref().unwrap_or(node));
        if running.iter().all(|it| it.follows_only(&kept)) {
            break;
        } else if asked.contains(theirs) {
            continue;
        }
        let Ok(headings) = client.revisions(node) else { continue };
        asked.insert(theirs);
        let is_wanted = |id: &_| !kept.contains(id) && running.iter().any(|it| it.follows(id));
        for id in headings.into_iter().map(|it| it.id).filter(is_wanted) {
            match client.revision(node, id) {
                Ok(revision) => shelf.keep(&revision)?,
                Err(ClientError::Failed(_)) => _ = asked.remove(theirs),
                Err(_) => {
                    asked.remove(theirs);
                    break;
                }
            }
        }
    }
    Ok(())
}

/// The revisions that some chain goes by, and that nobody has, as after a restore from old backups.
pub(super) fn lost(
    standings: &Standings,
    earlier: &[Revision],
    seen: &[String],
) -> anyhow::Result<Vec<RevisionId>> {
    let in_chains = standings.values().flatten().flat_map(|node| node.chains.values().flatten());
    let lost = BTreeSet::from_iter(in_chains.filter(|id| !earlier.iter().any(|it| it.covers(id))));
    if let Some(id) = lost.iter().find(|id| !seen.contains(&id.to_string())) {
        bail!(
            "nothing changed: a chain goes by revision {id}, which no node that answers runs. Look \
             again: `qgate log --plant PLANT --events` shows who made it. If it is lost, check that \
             your files have its changes and revocations, and run this command again with --after {id}"
        );
    }
    Ok(lost.into_iter().copied().collect())
}

/// What a revision's plant file, tags and `station_ca` say.
fn meaning(revision: &Revision) -> Option<(qgate_config::Fingerprint, [Option<Vec<u8>>; 2])> {
    let plant = revision.plant().ok()?;
    let named = [&plant.tags, &plant.station_ca]
        .map(|it| Some(revision.files().get(it.as_ref()?)?.to_vec()));
    Some((plant.fingerprint(), named))
}
