//! `qgate move`

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use qgate_admin::{Client, ClientError, LineState, MoveAnswer, Path};
use qgate_cell::{AddressStatus, Parting, Phase};
use qgate_config::keys::{MoveOrder, MoveStep, Placement, Roster};
use qgate_config::{Cell, Plant};

/// How long an obstacle may last before the command gives up. An election takes far less.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long the cell may go without the old node before that takes its place again.
const STEP_TIME_MAX: Duration = Duration::from_secs(2);
/// A node gives one try at a connection only two deadlines, which a busy machine can miss.
const LINK_TIME_MAX: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Move a running cell, with its chain, to the nodes that the plant file now names
///
/// The nodes are replaced one at a time, and the other two take writes meanwhile. First run `qgate
/// init`, apply the change, and start the new nodes on their bundles.
/// If the command is interrupted, run it again.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The cell to move
    #[arg(long)]
    cell: String,
    #[command(flatten)]
    operator: super::operator::Operator,
}

/// A move under way. It keeps nothing that the nodes don't know too, so it can start anywhere.
struct Move<'a> {
    plant: &'a Plant,
    cell: &'a Cell,
    client: Client,
    placement: Placement,
    /// What came of asking each node last.
    accounts: BTreeMap<String, Account>,
}

enum Account {
    Silent,
    /// As a full member: the nodes that its log names last, committed or not, and its last term.
    Logged(Option<(Placement, u64)>),
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    let cell = plant.cell(&args.cell);
    let cell = cell.with_context(|| format!("the plant has no cell named {:?}", args.cell))?;
    let roster = Roster::load(&plant.keys)?.unwrap_or_default();
    let placement = roster.placement(&cell.name).cloned();
    let placement = placement.context("the roster doesn't have the cell; run `qgate init`")?;
    let mut work = Move {
        plant: &plant,
        cell,
        client: args.operator.client(&plant)?,
        placement,
        accounts: BTreeMap::new(),
    };
    if let Err(error) = work.finish() {
        // A node that has left but hasn't been replaced takes its place again.
        work.share_placement()?;
        let (name, nodes) = (&cell.name, work.placement.nodes.join(", "));
        eprintln!("{name} is on {nodes}, and its move isn't finished: {error:#}");
        eprintln!("Put that right, and run the command again.");
        return Ok(ExitCode::FAILURE);
    }
    println!("{} is on {}.", cell.name, work.placement.nodes.join(", "));
    if work.placement.since > 0 {
        println!("Give every node the roster in {}, as `qgate apply` does.", plant.keys.display());
    }
    Ok(ExitCode::SUCCESS)
}

impl Move<'_> {
    fn finish(&mut self) -> anyhow::Result<()> {
        self.check_one_chain()?;
        loop {
            self.share_placement()?;
            // An earlier run may have stopped short of this.
            if self.pass_on_last_word() {
                continue;
            }
            let new = self.cell.nodes.iter().find(|node| !self.placement.has(node));
            let (Some(old), Some(new)) = (self.next_to_leave(), new) else {
                self.cell.nodes.iter().try_for_each(|node| self.await_member(node))?;
                return self.check_reach(&self.cell.nodes, &self.cell.nodes);
            };
            let was_logging =
                !self.is_silent(&old) && self.status(&old).is_ok_and(|it| it.writable);
            self.replace(&old, new)?;
            println!("{}: the chain now names {}", self.cell.name, self.placement.nodes.join(", "));
            if !was_logging {
                println!(
                    "{old} may hold refused writes or a release that the chain lacks. If you can, \
                     let it run and reach these nodes before you take it out of the plant file."
                );
            }
        }
    }

    /// A node that is down or can't flush goes first, since each step needs the other two. The
    /// leader goes last.
    fn next_to_leave(&self) -> Option<String> {
        let leaving = self.placement.nodes.iter().filter(|node| !self.cell.nodes.contains(node));
        let usefulness = |node: &&String| {
            let status = self.status(node).ok()?;
            self.order(node, MoveStep::Prove { peers: Vec::new() }).ok()?;
            let reach = self.reach(node)?.values().filter(|it| it.is_ok()).count();
            Some((status.phase == Phase::Active, reach, status.leader.as_ref() == Some(*node)))
        };
        leaving.min_by_key(usefulness).cloned()
    }

    fn replace(&mut self, old: &str, new: &str) -> anyhow::Result<()> {
        let stayers = self.placement.nodes.iter().filter(|node| *node != old);
        let stayers: Vec<_> = stayers.cloned().collect();
        stayers.iter().try_for_each(|node| self.await_member(node))?;
        self.check_reach(&stayers, &[old.to_owned()])?;
        self.await_revisions(old, &stayers)?;
        self.check_plant_file(new)?;
        self.check_level(new, &stayers[0])?;
        let prepared = self.order(new, MoveStep::Prepare);
        let prepared = prepared.with_context(|| format!("{new} can't take the cell"))?;
        prepared.old_copy.map_or(Ok(()), |copy| self.check_old_copy(new, copy, &stayers))?;
        // The old node doesn't come back once it has been replaced.
        self.check_fitness(new, &stayers)?;
        // The old node may be all that joins these two.
        for (node, other) in stayers.iter().zip(stayers.iter().rev()) {
            self.check_fitness(node, &[new.to_owned(), other.clone()])?;
        }

        let connected = self.connected(old).unwrap_or_default();
        // If it doesn't answer, the leader checks that it's really gone.
        self.order(old, MoveStep::Leave).ok();
        self.await_connections(old, &stayers, connected)?;

        let step = MoveStep::Replace { old: old.to_owned(), new: new.to_owned() };
        let (started, since) = (Instant::now(), self.placement.since);
        loop {
            // Only the leader can do it, and either may be the leader by now.
            let mut refusals = Vec::new();
            for node in &stayers {
                refusals
                    .extend(self.order(node, step.clone()).err().map(|e| format!("{node}: {e}")));
                self.learn_from(node);
            }
            // An interrupted run may have left another replacement under way, which needs `old`.
            if self.placement.since > since || started.elapsed() >= STEP_TIME_MAX {
                // A silent node may have held this up since the other one answered.
                self.ask_again(&stayers);
                self.pass_on_last_word();
                ensure!(
                    self.placement.since > since,
                    "{old} couldn't be replaced by {new} ({})",
                    refusals.join("; ")
                );
                return Ok(());
            }
            thread::sleep(RETRY_AFTER);
        }
    }

    /// Takes the last word of the newest step's old node to its new one, which can then join with
    /// one of the others away. Says whether it did, which makes the step final, committed or not.
    fn pass_on_last_word(&mut self) -> bool {
        let logged = self.accounts.keys().filter_map(|node| self.logged_on(node));
        let newest = logged.max_by_key(|(next, term)| (*term, next.since)).map(|it| it.0.clone());
        let Some(next) = newest.filter(|it| it.since >= self.placement.since) else { return false };
        let mut placement = self.placement.clone();
        placement.merge(next.clone());
        let leavers = placement.former.iter().filter(|(_, until)| **until == next.since);
        let [old] = &Vec::from_iter(leavers.map(|(node, _)| node.clone()))[..] else {
            return false;
        };

        self.ask_again(&next.nodes);
        let term_on =
            |it: &Self, node: &str| it.logged_on(node).filter(|it| it.0 == next).map(|it| it.1);
        let (holders, lacking): (Vec<_>, Vec<_>) = (next.nodes.iter())
            .filter(|node| !self.is_silent(node))
            .partition(|node| term_on(self, node).is_some());
        if self.is_silent(old) || lacking.is_empty() {
            return false;
        } else if self.placement.has(old) {
            if !self.is_only_way(&holders, &lacking) {
                return false;
            }
            // It may have taken its place again, and voted, while a silent node held this up.
            self.order(old, MoveStep::Leave).ok();
            self.ask_again(&next.nodes);
        }
        let terms = holders.iter().filter_map(|node| term_on(self, node));
        let Some(logged_term) = terms.max() else { return false };
        let (cell, step) = (self.cell.name.clone(), MoveStep::Retire { logged_term });
        let Ok(MoveAnswer { placement, parting: Some(Parting { term, recovery_id }), .. }) =
            self.client.move_cell(old, &MoveOrder { cell, placement, step })
        else {
            return false;
        };
        self.placement.merge(placement);
        // Only the node in the old one's position can use it, and none is given it twice.
        for node in lacking {
            self.order(node, MoveStep::Inherit { term, recovery_id }).ok();
        }
        true
    }

    /// Whether the cell can go on with a record that isn't committed, and in no other way. A sound
    /// node that lacks it could go on with the old one, and would have nobody if its holder failed.
    fn is_only_way(&self, holders: &[&String], lacking: &[&String]) -> bool {
        let (stayers, new): (Vec<_>, Vec<_>) =
            lacking.iter().map(|&node| node.clone()).partition(|node| self.placement.has(node));
        let is_fit = |node: &str, peers: &[String]| {
            self.order(node, MoveStep::Prove { peers: peers.to_vec() }).is_ok()
        };
        !new.is_empty()
            && !stayers.iter().any(|node| is_fit(node, &[]))
            && holders.iter().any(|node| is_fit(node, &new))
    }

    fn logged_on(&self, node: &str) -> Option<&(Placement, u64)> {
        if let Account::Logged(logged) = self.accounts.get(node)? { logged.as_ref() } else { None }
    }

    fn is_silent(&self, node: &str) -> bool {
        matches!(self.accounts.get(node), Some(Account::Silent))
    }

    fn ask_again(&mut self, nodes: &[String]) {
        for node in nodes {
            if !self.is_silent(node) {
                self.learn_from(node);
            }
        }
    }

    /// Tells each node where the cell is, until none knows better, and then the key folder.
    fn share_placement(&mut self) -> anyhow::Result<()> {
        loop {
            let before = self.placement.clone();
            let others = before.former.keys().chain(&self.cell.nodes).filter(|it| !before.has(it));
            before.nodes.iter().chain(others).for_each(|node| self.learn_from(node));
            if self.placement == before {
                Roster::update(self.plant, |roster| {
                    roster.note_placement(&self.cell.name, before);
                    Ok(())
                })?;
                return Ok(());
            }
        }
    }

    /// Whether a node that doesn't answer matters is for the next step to say.
    fn learn_from(&mut self, node: &str) {
        let account = self.order(node, MoveStep::Stay).map_or(Account::Silent, |answer| {
            self.placement.merge(answer.placement);
            Account::Logged(answer.logged)
        });
        self.accounts.insert(node.to_owned(), account);
    }

    /// Waits until a node is a full member, however long it takes to copy the chain.
    fn await_member(&self, node: &str) -> anyhow::Result<()> {
        let mut hopeful_at = Instant::now();
        loop {
            let status = self.order(node, MoveStep::Stay).map_err(anyhow::Error::from);
            let status = status.and_then(|_| self.check_plant_file(node));
            let obstacle = match status.and_then(|()| self.status(node)) {
                Ok(status) if status.phase == Phase::Active && status.writable => return Ok(()),
                Ok(status) if !status.incomplete_disks.is_empty() => {
                    anyhow!("the cell has no whole chain to move; `qgate status` says why")
                }
                Ok(status) if status.phase == Phase::Recovering && status.silent.is_empty() => {
                    hopeful_at = Instant::now();
                    anyhow!("it is still copying the chain")
                }
                Ok(_) => anyhow!("it can't take writes; `qgate status` says why"),
                Err(error) => error,
            };
            if hopeful_at.elapsed() > PATIENCE {
                bail!("{node} is needed for the next step: {obstacle:#}");
            }
            thread::sleep(RETRY_AFTER);
        }
    }

    /// Waits while `old` alone has a revision, without which the chain's records lose their tags.
    fn await_revisions(&self, old: &str, stayers: &[String]) -> anyhow::Result<()> {
        let kept = |node: &str| self.client.revisions(node).into_iter().flatten().map(|it| it.id);
        let mut lacking = if self.is_silent(old) { BTreeSet::new() } else { kept(old).collect() };
        let mut hopeful_at = Instant::now();
        while let Some(&id) = lacking.first() {
            ensure!(
                hopeful_at.elapsed() < PATIENCE,
                "no other node has copied revision {id} from {old}; copy its file from `revisions` \
                 in that data folder to one of theirs"
            );
            match stayers.iter().flat_map(|node| kept(node)).filter(|id| lacking.remove(id)).count()
            {
                0 => thread::sleep(RETRY_AFTER),
                _ => hopeful_at = Instant::now(),
            }
        }
        Ok(())
    }

    /// Fails unless each of `nodes` can do for the cell what any of the `others` can. A node finds
    /// that out only as a member, so a move stops while the cell still has two that can serve it.
    fn check_reach(&self, nodes: &[String], others: &[String]) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            let theirs = others.iter().filter_map(|node| self.reach(node)).flatten();
            let needed = Vec::from_iter(theirs.filter(|(_, it)| it.is_ok()).map(|(what, _)| what));
            let Some((node, lack)) = nodes.iter().find_map(|node| {
                let mut own = self.reach(node)?;
                Some((node, needed.iter().find_map(|what| own.remove(what)?.err())?))
            }) else {
                return Ok(());
            };
            ensure!(started.elapsed() < PATIENCE, "{node} can't serve the cell: {lack}");
            thread::sleep(RETRY_AFTER);
        }
    }

    /// Whether a member reaches each of the cell's controllers, and can hold each of its addresses.
    fn reach(&self, node: &str) -> Option<BTreeMap<String, Result<(), String>>> {
        if self.is_silent(node) {
            return None;
        }
        let snapshot = self.client.report(node).ok()?.snapshot;
        let cell = snapshot.cell(&self.cell.name)?;
        let controllers = cell.controllers.iter().map(|it| {
            let lack = || format!("{} answers none of its pings", it.name);
            (it.name.clone(), (it.path == Path::Open).then_some(()).ok_or_else(lack))
        });
        let addresses = cell.addresses.iter().map(|AddressStatus { address, trouble, .. }| {
            let lack = trouble.as_ref().map(|trouble| format!("{address} {trouble}"));
            (address.to_string(), lack.map_or(Ok(()), Err))
        });
        Some(controllers.chain(addresses).collect())
    }

    /// Waits until one of the `stayers` has connected to each controller that `old` had. A controller
    /// may answer a node's pings and refuse its connections, and only a leader connects. So this shows
    /// only once `old` has handed over, and it can still take its place again.
    fn await_connections(
        &self,
        old: &str,
        stayers: &[String],
        mut unproved: BTreeSet<String>,
    ) -> anyhow::Result<()> {
        let started = Instant::now();
        while let Some(controller) = unproved.first().cloned() {
            ensure!(
                started.elapsed() < PATIENCE,
                "neither {} can connect to {controller}, so {old} alone can serve the cell. Have the \
                 controller and any firewall admit them, or move the cell back",
                stayers.join(" nor ")
            );
            for node in stayers {
                let theirs = self.connected(node);
                unproved = &unproved - &theirs.with_context(|| format!("{node} doesn't answer"))?;
            }
            if !unproved.is_empty() {
                // It would otherwise come back by itself.
                self.order(old, MoveStep::Leave).ok();
                thread::sleep(RETRY_AFTER);
            }
        }
        Ok(())
    }

    /// The controllers to which a member has connected, unless it has lost them since.
    fn connected(&self, node: &str) -> Option<BTreeSet<String>> {
        let snapshot = (!self.is_silent(node)).then(|| self.client.report(node).ok())??.snapshot;
        let cell = snapshot.cell(&self.cell.name)?;
        let connected = cell.controllers.iter().filter(|it| {
            it.line == LineState::Up
                || (it.line, it.path) == (LineState::Idle, Path::Open)
                    && it.connects > 0
                    && !cell.status.unreached.contains(&it.name)
        });
        Some(connected.map(|it| it.name.clone()).collect())
    }

    /// Has `node` show that it can flush, and connect to `peers`.
    fn check_fitness(&self, node: &str, peers: &[String]) -> anyhow::Result<()> {
        self.insist(node, MoveStep::Prove { peers: peers.to_vec() })
            .map_err(|error| anyhow!("{node} is needed for the next step: {error}"))
    }

    /// A node that held the cell before a loss may have records that the cell went on without.
    fn check_old_copy(
        &self,
        new: &str,
        (len, tag): (u64, u64),
        stayers: &[String],
    ) -> anyhow::Result<()> {
        let cell = &self.cell.name;
        stayers.iter().try_for_each(|node| match self.insist(node, MoveStep::Compare { len, tag }) {
            Err(ClientError::Refused(why)) => bail!(
                "{new} has an old copy of the cell, which {node} contradicts: {why}. If a loss was \
                 accepted since, stop {new}, move history/{cell} out of its data folder, keep that, \
                 and start it"
            ),
            other => other.with_context(|| format!("{node} is needed for the next step")),
        })
    }

    /// Repeats an order for a while, until the node obeys.
    fn insist(&self, node: &str, step: MoveStep) -> Result<(), ClientError> {
        let started = Instant::now();
        loop {
            match self.order(node, step.clone()) {
                Err(_) if started.elapsed() < LINK_TIME_MAX => thread::sleep(RETRY_AFTER),
                answer => return answer.map(drop),
            }
        }
    }

    /// Nodes that were given a roster from before the cell existed may have begun it afresh.
    fn check_one_chain(&self) -> anyhow::Result<()> {
        let others = self.plant.nodes.iter().filter(|node| !self.placement.has(&node.name));
        for (node, roster) in self.client.rosters(others.map(|node| &*node.name)) {
            let theirs = roster.ok().and_then(|it| it.placement(&self.cell.name).cloned());
            let is_rival =
                theirs.is_some_and(|it| it.since == self.placement.since && it.has(&node));
            ensure!(
                !(is_rival && self.status(&node).is_ok_and(|status| status.len > 0)),
                "{node} holds another chain of the cell; stop one of the two sets of nodes, and \
                 keep all their data folders"
            );
        }
        Ok(())
    }

    fn check_plant_file(&self, node: &str) -> anyhow::Result<()> {
        let report = self.client.report(node).with_context(|| format!("asking {node}"))?;
        ensure!(
            report.snapshot.plant_digest == self.plant.fingerprint().to_string(),
            "{node} runs on another plant file; bring it this one with `qgate apply`"
        );
        Ok(())
    }

    /// A node that gets a raised chain is confirmed by that, and then refuses its older peers.
    fn check_level(&self, new: &str, stayer: &str) -> anyhow::Result<()> {
        let (level, snapshot) = (self.status(stayer)?.level, self.client.report(new)?.snapshot);
        let levels = snapshot.levels.with_context(|| format!("{new} doesn't say its level"))?;
        let mut cells = snapshot.cells.iter().chain(&snapshot.removed_cells);
        let is_free = cells.all(|it| it.name == self.cell.name || it.status.committed == 0);
        ensure!(
            level <= if is_free { levels.newest } else { levels.confirmed },
            "the cell is at level {level}, so upgrade {new} and its hall first, and run `qgate upgrade \
             --confirm`"
        );
        ensure!(
            levels.confirmed <= level.max(qgate_chain::level::OLDEST),
            "{new} would refuse the old program, so run `qgate upgrade --confirm` for this hall first"
        );
        Ok(())
    }

    fn status(&self, node: &str) -> anyhow::Result<qgate_cell::CellStatus> {
        let snapshot = self.client.report(node)?.snapshot;
        Ok(snapshot.cell(&self.cell.name).context("it doesn't guard the cell")?.status.clone())
    }

    fn order(&self, node: &str, step: MoveStep) -> Result<MoveAnswer, ClientError> {
        let (cell, placement) = (self.cell.name.clone(), self.placement.clone());
        self.client.move_cell(node, &MoveOrder { cell, placement, step })
    }
}
