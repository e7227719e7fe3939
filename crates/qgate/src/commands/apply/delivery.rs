//! Brings a revision to the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use qgate_admin::{Client, ClientError, Intent, Offer, Taken};
use qgate_config::keys::SigningKey;
use qgate_config::revision::Revision;
use qgate_config::{Plant, PublicKey};

use super::Standings;

/// How many nodes are named for one cause.
const NAMES_SHOWN: usize = 30;
/// How long the cells get to log the revision. An election may come first.
const SWITCH_TIME_MAX: Duration = Duration::from_secs(10);
const SWITCH_CHECK_GAP: Duration = Duration::from_millis(50);

pub(super) struct Delivery<'a> {
    client: Client,
    revision: Arc<Revision>,
    /// The revisions that lead to its signer.
    steps: Vec<Revision>,
    /// The keys of the user's tokens.
    own_keys: Vec<SigningKey>,
    targets: &'a BTreeSet<&'a str>,
    standings: Standings,
    /// What came of the last offer to each node.
    answers: BTreeMap<&'a str, Result<Taken, ClientError>>,
}

impl<'a> Delivery<'a> {
    pub(super) fn new(
        plant: &Plant,
        (revision, steps): (Revision, Vec<Revision>),
        targets: &'a BTreeSet<&'a str>,
        standings: Standings,
    ) -> anyhow::Result<Self> {
        let (client, revision) = (Client::signer(plant)?, Arc::new(revision));
        let own_keys = super::signing_keys(plant)?;
        Ok(Self { client, revision, steps, own_keys, targets, standings, answers: BTreeMap::new() })
    }

    /// Has one node take the revision. All administrators start with the same node, so of two who
    /// apply at once, that node turns one away. If this fails, no node has taken it.
    pub(super) fn begin(&mut self) -> anyhow::Result<()> {
        for node in self.awaited() {
            self.offer_to(&[node]);
            match &self.answers[node] {
                Ok(_) => return Ok(()),
                Err(ClientError::Refused(cause)) if self.answers.len() == 1 => {
                    bail!("{node} refused it, so look again: {cause}")
                }
                Err(_) => {}
            }
        }
        // One that fell silent may have taken it.
        ensure!(!self.answers.is_empty(), "no node answers{}", by_cause(self.lacking()));
        Ok(())
    }

    /// Brings the revision to all nodes that answer.
    pub(super) fn deliver(&mut self) {
        self.offer_to(&self.awaited());
        // This finds a rival that began elsewhere, and gives a busy node a second chance.
        self.standings = self.client.standings();
        self.offer_to(&self.awaited());
    }

    /// Waits for the chains, and says how it all went.
    pub(super) fn finish(mut self) -> ExitCode {
        self.await_chains();
        if self.report() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }

    /// Fails unless each `needed` node says that it could run the revision. Without `force`, it also
    /// fails if any other would refuse it, or be shut out by it.
    pub(super) fn rehearse(
        &self,
        needed: &BTreeMap<String, String>,
        force: bool,
    ) -> anyhow::Result<()> {
        let asks_all = !force && self.awaited().into_iter().any(|node| !self.runs_it(node));
        let mut nodes = BTreeSet::from_iter(self.awaited().into_iter().filter(|_| asks_all));
        let mut missing = Vec::new();
        let lack = |node: &str, error: &ClientError| format!("{error}, for {}", needed[node]);
        for node in needed.keys() {
            match self.standings.get(node) {
                Some(Err(error)) => missing.push((&**node, lack(node, error))),
                _ => _ = nodes.insert(node),
            }
        }
        let nodes = Vec::from_iter(nodes);
        let is_shut_out = |node: &&str| {
            let error = self.standings.get(*node).and_then(|it| it.as_ref().err());
            matches!(error, Some(ClientError::Distrust(_)))
        };
        let shut_out = self.targets.iter().copied().filter(is_shut_out).filter(|_| asks_all);
        let cause = "it runs with a key that the revision doesn't accept; give it its new secret";
        let mut refusals = Vec::from_iter(shut_out.map(|node| (node, cause.to_owned())));
        let bar = progress("Checking", nodes.len());
        self.offer(&nodes, Intent::Rehearse, |node, answer| {
            bar.inc(1);
            match answer {
                Err(error) if needed.contains_key(node) => missing.push((node, lack(node, &error))),
                Err(ClientError::Refused(cause)) => refusals.push((node, cause)),
                Ok(Taken { objection: Some(cause), .. }) if !force => refusals.push((node, cause)),
                _ => {}
            }
        });
        bar.finish_and_clear();
        ensure!(
            missing.is_empty(),
            "a port or a floating address can be opened, or lead to another device, only once all \
             three nodes of its cell have that, and these can't take it{}\nBring them back or replace \
             them first. The rest of your change can be applied without them",
            by_cause(missing)
        );
        ensure!(refusals.is_empty(), "some nodes can't run it{}", by_cause(refusals));
        Ok(())
    }

    /// The keys that may sign `node`'s next revision.
    fn signers_of(&self, node: &str) -> &[PublicKey] {
        if let Some(Ok(standing)) = self.standings.get(node) { &standing.signers } else { &[] }
    }

    fn runs_it(&self, node: &str) -> bool {
        matches!(self.standings.get(node), Some(Ok(it)) if it.revision == Some(self.revision.id()))
    }

    /// The targets that know the user for an administrator, and have yet to say that they run the revision.
    fn awaited(&self) -> Vec<&'a str> {
        let is_awaited = |node: &&str| {
            self.own_keys
                .iter()
                .any(|own| self.signers_of(node).iter().any(|it| it.key == own.verifying_key()))
                && !matches!(self.answers.get(node), Some(Ok(_)))
        };
        self.targets.iter().copied().filter(is_awaited).collect()
    }

    fn offer_to(&mut self, nodes: &[&'a str]) {
        let bar = progress("Applying", self.targets.len());
        bar.set_position(self.answers.values().flatten().count() as u64);
        let mut answers = Vec::new();
        self.offer(nodes, Intent::Run, |node, answer| {
            bar.inc(answer.is_ok().into());
            answers.push((node, answer));
        });
        self.answers.extend(answers);
        bar.finish_and_clear();
    }

    /// A node that doesn't know the signer gets the steps too.
    fn offer<'n>(
        &self,
        nodes: &[&'n str],
        intent: Intent,
        mut hear: impl FnMut(&'n str, Result<Taken, ClientError>),
    ) {
        let knows =
            |node: &&str| self.revision.signers().any(|it| self.signers_of(node).contains(&it));
        let (current, behind): (Vec<_>, Vec<_>) = nodes.iter().copied().partition(knows);
        for (nodes, steps) in [(current, &[][..]), (behind, &self.steps)] {
            let offer = Offer {
                revision: self.revision.clone(),
                steps: steps.to_vec(),
                intent,
                is_witnessed: false,
            };
            self.client.offer(&nodes, &offer, &mut hear);
        }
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
            _ if self.runs_it(node) => None,
            (Some(Err(error)), _) | (None, Some(Err(error))) => Some(error.to_string()),
            (None, _) => Some("it doesn't know your token as an administrator's".into()),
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
                "A cell does so before its next write, or for a new port once all three nodes run \
                 the revision. `qgate status` says what it is waiting for.",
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
