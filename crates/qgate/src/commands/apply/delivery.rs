//! Brings a revision to the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use qgate_admin::{Client, ClientError, Offer, Taken};
use qgate_config::Plant;
use qgate_config::revision::Revision;

use super::Standings;

/// How many nodes are named for one cause.
const NAMES_SHOWN: usize = 30;
/// How long the cells get to log the revision. An election may come first.
const SWITCH_TIME_MAX: Duration = Duration::from_secs(10);
const SWITCH_CHECK_GAP: Duration = Duration::from_millis(50);

pub(super) struct Delivery<'a> {
    plant: &'a Plant,
    client: Client,
    revision: Arc<Revision>,
    targets: &'a BTreeSet<&'a str>,
    standings: Standings,
    /// What came of the last offer to each node.
    answers: BTreeMap<&'a str, Result<Taken, ClientError>>,
}

impl<'a> Delivery<'a> {
    pub(super) fn new(
        plant: &'a Plant,
        revision: Revision,
        targets: &'a BTreeSet<&'a str>,
        standings: Standings,
    ) -> Result<Self, ClientError> {
        let (client, revision) = (Client::signer(plant)?, Arc::new(revision));
        Ok(Self { plant, client, revision, targets, standings, answers: BTreeMap::new() })
    }

    /// Has one node take the revision, if none says that it would refuse. All administrators start
    /// with the same node, so of two who apply at once, that node turns one away.
    pub(super) fn begin(&mut self) -> anyhow::Result<()> {
        let nodes =
            Vec::from_iter(self.awaited().into_iter().filter(|node| self.knows_signer(node)));
        self.rehearse(&nodes)?;
        for node in nodes {
            self.offer_to(&[node]);
            match &self.answers[node] {
                Ok(_) => return Ok(()),
                Err(ClientError::Refused(cause)) => {
                    bail!("{node} refused it, so look again: {cause}")
                }
                Err(_) => {}
            }
        }
        // One that fell silent may have taken it.
        ensure!(!self.answers.is_empty(), "no node answers{}", by_cause(self.lacking()));
        Ok(())
    }

    /// Brings the revision to all nodes that answer, and says how that went.
    pub(super) fn finish(mut self) -> anyhow::Result<ExitCode> {
        self.revision.save_in_key_folder(self.plant)?;
        self.offer_to(&self.awaited());
        // This finds a rival that began elsewhere, and gives a busy node a second chance.
        self.standings = self.client.standings();
        self.bridge_gaps();
        self.offer_to(&self.awaited());
        self.await_chains();
        Ok(if self.report() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Fails if some node would refuse the revision, or be shut out by it.
    fn rehearse(&self, nodes: &[&'a str]) -> anyhow::Result<()> {
        let is_shut_out = |node: &&str| {
            let error = self.standings.get(*node).and_then(|it| it.as_ref().err());
            matches!(error, Some(ClientError::Distrust(_)))
        };
        let shut_out = self.targets.iter().copied().filter(is_shut_out);
        let cause = "it runs with a key that the revision doesn't accept; give it its new secret";
        let mut refusals = Vec::from_iter(shut_out.map(|node| (node, cause.to_owned())));
        let bar = progress("Checking", nodes.len());
        self.client.offer(nodes, &offer(&self.revision, true), |node, answer| {
            bar.inc(1);
            if let Err(ClientError::Refused(cause)) = answer {
                refusals.push((node, cause));
            }
        });
        bar.finish_and_clear();
        ensure!(refusals.is_empty(), "some nodes can't run it{}", by_cause(refusals));
        Ok(())
    }

    fn knows_signer(&self, node: &str) -> bool {
        self.standings[node].as_ref().is_ok_and(|it| it.signers.contains(&self.revision.signer()))
    }

    /// The targets that answer, and have yet to say that they run the revision.
    fn awaited(&self) -> Vec<&'a str> {
        let is_awaited = |node: &&str| {
            matches!(self.standings.get(*node), Some(Ok(_)))
                && !matches!(self.answers.get(node), Some(Ok(_)))
        };
        self.targets.iter().copied().filter(is_awaited).collect()
    }

    fn offer_to(&mut self, nodes: &[&'a str]) {
        let bar = progress("Applying", self.targets.len());
        bar.set_position(self.answers.values().flatten().count() as u64);
        self.client.offer(nodes, &offer(&self.revision, false), |node, answer| {
            bar.inc(answer.is_ok().into());
            self.answers.insert(node, answer);
        });
        bar.finish_and_clear();
    }

    /// A node that doesn't know the signer first gets the revisions that it has missed.
    fn bridge_gaps(&self) -> Option<()> {
        let runs = |node: &'a str| {
            let standing = self.standings[node].as_ref().ok()?;
            (!self.knows_signer(node)).then(|| (node, standing.revision.map_or(0, |id| id.number)))
        };
        let behind = Vec::from_iter(self.awaited().into_iter().filter_map(runs));
        let oldest = behind.iter().map(|&(_, number)| number).min()?;
        let (holder, _) = self.standings.iter().find(|(_, standing)| {
            standing.as_ref().is_ok_and(|it| it.revision == Some(self.revision.id()))
        })?;
        let ids = self.client.revisions(holder).ok()?.into_iter().map(|heading| heading.id);
        for id in ids.filter(|id| id.number > oldest && self.revision.follows(id)) {
            let nodes = behind.iter().filter(|&&(_, number)| number < id.number);
            let nodes = Vec::from_iter(nodes.map(|&(node, _)| node));
            let missed = Arc::new(self.client.revision(holder, id).ok()?);
            // What matters is how they then answer the newest.
            self.client.offer(&nodes, &offer(&missed, false), |_, _| {});
        }
        Some(())
    }

    fn await_chains(&mut self) {
        let started = Instant::now();
        while let nodes = BTreeSet::from_iter(self.unswitched().into_iter().map(|(_, node)| node))
            && !nodes.is_empty()
            && started.elapsed() < SWITCH_TIME_MAX
        {
            thread::sleep(SWITCH_CHECK_GAP);
            let answers = self.client.standings_of(nodes.into_iter());
            self.standings.extend(answers.into_iter().filter(|(_, answer)| answer.is_ok()));
        }
    }

    /// The cells whose chains lack the revision although two of their nodes run it, with those nodes.
    fn unswitched(&self) -> Vec<(&str, &'a str)> {
        let (id, mut views) = (self.revision.id(), BTreeMap::<&str, Vec<_>>::new());
        for (&node, _) in self.answers.iter().filter(|(_, answer)| answer.is_ok()) {
            for (cell, last) in self.standings[node].iter().flat_map(|it| &it.chains) {
                let has_it = last.is_some_and(|last| last == id || last.number > id.number);
                views.entry(cell).or_default().push((node, has_it));
            }
        }
        views.retain(|_, views| views.len() > 1 && views.iter().all(|&(_, has_it)| !has_it));
        let pairs = |(cell, views): (_, Vec<(_, _)>)| views.into_iter().map(move |it| (cell, it.0));
        views.into_iter().flat_map(pairs).collect()
    }

    /// The targets that aren't known to run the revision, each with the cause.
    fn lacking(&self) -> Vec<(&'a str, String)> {
        let cause = |node: &str| match (self.answers.get(node), self.standings.get(node)) {
            (Some(Ok(_)), _) => None,
            (_, Some(Ok(standing))) if standing.revision == Some(self.revision.id()) => None,
            (Some(Err(error)), _) | (None, Some(Err(error))) => Some(error.to_string()),
            (None, _) => Some("it has yet to be asked".into()),
        };
        self.targets.iter().filter_map(|&node| Some((node, cause(node)?))).collect()
    }

    /// Says whether all is done.
    fn report(&self) -> bool {
        let (id, all, lacking) = (self.revision.id(), self.targets.len(), self.lacking());
        println!("{} of {all} nodes run revision {}.", all - lacking.len(), id.number);
        let rivals = self.standings.iter().filter_map(|(node, standing)| {
            let theirs = standing.as_ref().ok()?.revision.filter(|it| !self.revision.covers(it))?;
            Some((&**node, format!("revision {theirs}")))
        });
        let restarts = self.answers.iter().filter_map(|(&node, answer)| {
            Some((node, answer.as_ref().ok()?.awaits_restart.clone()?))
        });
        let findings = [
            (
                "These nodes lack it",
                lacking,
                "A node fetches it once it hears a peer that has it. For any other, run this again.",
            ),
            (
                "These cells have yet to change over",
                self.unswitched()
                    .into_iter()
                    .map(|it| (it.0, "the chain lacks it".into()))
                    .collect(),
                "A cell does so before its next write. `qgate status` says what it is waiting for.",
            ),
            (
                "Another administrator has changed these nodes meanwhile",
                rivals.collect(),
                "Run this again to see how to join the two changes.",
            ),
            (
                "These nodes take up one setting only with a restart",
                restarts.collect(),
                "Restart one node of a cell after another. All the rest is in force.",
            ),
        ];
        let findings =
            Vec::from_iter(findings.into_iter().filter(|(_, nodes, _)| !nodes.is_empty()));
        let is_done = findings.is_empty();
        for (title, nodes, cure) in findings {
            println!("{title}{}\n{cure}", by_cause(nodes));
        }
        is_done
    }
}

fn offer(revision: &Arc<Revision>, is_rehearsal: bool) -> Offer {
    Offer { revision: revision.clone(), is_rehearsal }
}

/// A colon, and then a line for each cause with its names.
pub(crate) fn by_cause(causes: Vec<(&str, String)>) -> String {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    causes.into_iter().for_each(|(name, cause)| _ = names.entry(cause).or_default().insert(name));
    let line = |(cause, names): (String, BTreeSet<&str>)| {
        format!("\n  {}: {}", abridged(&names), cause.replace(char::is_control, " "))
    };
    format!(":{}", String::from_iter(names.into_iter().map(line)))
}

pub(crate) fn abridged(names: &BTreeSet<&str>) -> String {
    let shown = Vec::from_iter(names.iter().copied().take(NAMES_SHOWN)).join(", ");
    match names.len().saturating_sub(NAMES_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Shows only on a terminal.
fn progress(step: &'static str, nodes: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos} of {len} nodes");
    ProgressBar::new(nodes as u64)
        .with_style(style.expect("the template is valid"))
        .with_message(step)
}
