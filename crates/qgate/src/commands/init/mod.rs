//! `qgate init`

mod slow_commands;
mod survey;
mod upgrade;

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{bail, ensure};
use qgate_admin::{Client, Snapshot};
use qgate_audit::log::Labels;
use qgate_config::keys::{self, Admitted, Consents, Roster, RosterError, with_keyed_nodes};
use qgate_config::{AccessKeys, Cell, Plant, PlantId, PublicKeys};

use self::survey::{Connect, Survey};

/// Check a plant file and make the keys that are missing
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// Make no keys, and fail if a public one is missing
    #[arg(long)]
    check: bool,
    /// Leave each node to make its own key, with `qgate key new` on its machine
    #[arg(long, conflicts_with = "check")]
    no_node_keys: bool,
    /// Let a cell that has never run start afresh, on whichever nodes the file names
    #[arg(long, value_name = "CELL", conflicts_with = "check")]
    forget: Vec<String>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    // An earlier version's nodes can't be given the setting before their upgrade.
    if !args.check {
        refuse_shut_controllers(&plant)?;
    }
    warn_about(&plant);
    check_rules(&plant, &args.plant)?;
    if !args.check {
        super::consent::withdraw_doubtful(&plant)?;
    }
    let is_settled = args.check && agrees_with_roster(&plant)?;
    let change =
        (!is_settled).then(|| Change::checked(&plant, Client::new, &args.forget)).transpose()?;
    let is_first = !args.check && PlantId::load(&plant).is_err();
    let written = match (args.check, args.no_node_keys) {
        (true, _) => Vec::new(),
        (false, true) => keys::init_shared(&plant)?,
        (false, false) => keys::init(&plant)?,
    };
    let roster_changed = match change.filter(|_| !args.check) {
        Some(change) => change.store()?,
        None => false,
    };
    let keyed = if args.no_node_keys { with_keyed_nodes(&plant) } else { plant.clone() };
    PublicKeys::load(&keyed)?;
    AccessKeys::load(&plant)?;
    if args.check {
        upgrade::check_files_in_force(&plant)?;
    }

    let controllers: usize = plant.cells.iter().map(|cell| cell.controllers.len()).sum();
    println!(
        "{} is sound. Nodes: {}, cells: {}, controllers: {controllers}, fingerprint: {}.",
        args.plant.display(),
        plant.nodes.len(),
        plant.cells.len(),
        plant.fingerprint(),
    );
    let (folder, keyless) = (plant.keys.display(), plant.nodes.len() - keyed.nodes.len());
    match written.len() {
        0 if keyless > 0 => {}
        0 => println!("No key was missing from {folder}."),
        files => println!(
            "Wrote {files} key files in {folder}. `qgate bundle` gathers the files for each node."
        ),
    }
    if is_first && plant.restart_with_two_after_s.is_none() {
        println!(
            "Should two nodes go on by themselves if the third doesn't come back from a power cut? \
             As it is, they wait for an operator. If so, and no disk is ever snapshotted, put \
             restart_with_two_after_s = 300 at the top of the plant file."
        );
    }
    if keyless > 0 {
        println!(
            "Nodes without a key: {keyless}. Run `qgate key new` on each, and copy its .pub file \
             to {folder}."
        );
    }
    if roster_changed && written.is_empty() {
        println!("The roster there has changed. Give it to each node with the plant file.");
    }
    Ok(ExitCode::SUCCESS)
}

/// Does all that the command does, but makes no key.
pub(super) fn update_roster(plant: &Plant, file: &Path) -> anyhow::Result<()> {
    refuse_shut_controllers(plant)?;
    warn_about(plant);
    check_rules(plant, file)?;
    PublicKeys::load(plant)?;
    Change::checked(plant, Client::signer, &[])?.store()?;
    Ok(())
}

/// Two chains would order one device's writes each by itself. Nodes still run such a file, and
/// readers still open it, since older versions took it.
fn check_devices(plant: &Plant) -> anyhow::Result<()> {
    let mut owners = HashMap::new();
    for cell in &plant.cells {
        for controller in &cell.controllers {
            let owner = *owners.entry(controller.address.canonical()).or_insert(&cell.name);
            ensure!(
                *owner == cell.name,
                "cells {owner} and {} both list the device at {}; keep it in one of them. If they \
                 are two devices on separate networks, give each a host name of its own",
                cell.name,
                controller.address
            );
        }
    }
    Ok(())
}

fn refuse_shut_controllers(plant: &Plant) -> anyhow::Result<()> {
    let shut = plant.shut_controllers();
    ensure!(shut.is_empty(), shut.join("\n"));
    Ok(())
}

fn check_rules(plant: &Plant, file: &Path) -> anyhow::Result<()> {
    let tags = Labels::of(plant)?.tags;
    let rules = qgate_config::Rules::load(plant.clone()).map_err(|error| error.in_file(file))?;
    rules.check_understood()?;
    qgate_config::StationTrust::load(plant)?;
    plant.nodes.iter().try_for_each(|it| qgate_config::StationTls::check_file(plant, &it.name))?;
    rules.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
    let known = plant
        .cells
        .iter()
        .flat_map(|cell| cell.controllers.iter().map(|it| (&*cell.name, &*it.name)));
    for name in tags.unknown_controllers(&Vec::from_iter(known)) {
        let cure = "spell it as the plant file does";
        eprintln!(
            "warning: the list of tags names {name}, and the plant has no such controller; {cure}"
        );
    }
    tags.skipped().iter().for_each(|why| eprintln!("note: skipped {why}"));
    Ok(())
}

/// Whether the key folder's roster accepts the file without any node's word. Such files are sound
/// even if they are older than what the nodes know, as a node's are after other cells have changed.
fn agrees_with_roster(plant: &Plant) -> anyhow::Result<bool> {
    let admitted = Roster::load(&plant.keys)?.unwrap_or_default().admit(&mut plant.clone(), None);
    let Some(admitted) = admitted.ok().filter(|it| it.passed_on.is_empty()) else {
        return Ok(false);
    };
    warn_of_moves(&admitted);
    Ok(true)
}

fn warn_of_moves(admitted: &Admitted) {
    admitted.moves.iter().for_each(|pending| eprintln!("warning: {pending}"));
}

/// What the command does to the key folder's roster.
struct Change<'a> {
    plant: &'a Plant,
    forgotten: &'a [String],
    survey: Survey,
}

impl<'a> Change<'a> {
    /// Fails if the change could start a second chain.
    fn checked(
        plant: &'a Plant,
        connect: Connect,
        forgotten: &'a [String],
    ) -> anyhow::Result<Self> {
        let stored = Roster::load(&plant.keys)?;
        if stored.is_none() {
            check_first_roster(plant, connect)?;
        }
        let mut stored = stored.unwrap_or_default();
        let mut change = Self { plant, forgotten, survey: Survey::quick(plant, connect) };
        let is_risky = |admitted: Admitted| !forgotten.is_empty() || !admitted.passed_on.is_empty();
        if is_risky(change.make(&mut stored.clone())?) {
            change.survey = Survey::patient(plant, connect);
        }
        let admitted = change.make(&mut stored.clone())?;
        check_devices(plant)?;
        let unprotected = plant.unprotected_connections();
        ensure!(unprotected.is_empty(), unprotected.join("\n"));
        warn_of_moves(&admitted);
        let survey = &change.survey;
        survey.teach(&mut stored);
        survey.require_unguarded(plant)?;
        for (cell, placement) in stored.cells().filter(|(it, _)| forgotten.iter().any(|f| f == it))
        {
            // Nodes that keep the cell can't begin it beside any others.
            let stays = plant.cell(cell).is_some_and(|it| stored.is_as_planned(it));
            if let Some(node) = survey.running().find(|node| !stays && node.cell(cell).is_some()) {
                let cure = "first remove it from the file, and apply that";
                bail!("{} runs cell {cell}, so it can't be forgotten; {cure}", node.name);
            }
            survey.require_quorum(plant, &stored, cell, &placement.nodes)?;
        }
        for device in admitted.passed_on.iter().filter(|device| !forgotten.contains(&device.cell)) {
            survey.require_answers(plant, &stored, device)?;
        }
        Ok(change)
    }

    /// Says whether the roster has changed. The key folder gets a consent for each cell that this plans.
    fn store(&self) -> Result<bool, RosterError> {
        Roster::update(self.plant, |roster| {
            let mut before = roster.clone();
            self.survey.teach(&mut before);
            self.make(roster)?;
            let cells = self.plant.cells.iter().map(|it| &*it.name);
            let is_forgotten = |cell: &&str| self.forgotten.iter().any(|it| it == cell);
            let mut consents = Consents::of_key_folder(self.plant)?;
            let is_copy = consents.is_copy(&before);
            let (sure, mut claimed): (Vec<_>, Vec<_>) = cells
                .clone()
                .filter(|cell| before.members(cell).is_none() || is_forgotten(cell))
                .partition(|cell| !is_copy || is_forgotten(cell));
            consents.claim(roster, &claimed)?;
            consents.add(roster, &sure)?;
            let is_shown =
                |cell: &&str| consents.has_claim(roster, cell) && self.survey.shows_new(cell);
            let shown = Vec::from_iter(cells.filter(is_shown));
            consents.add(roster, &shown)?;
            claimed.retain(|cell| !shown.contains(cell));
            for cell in claimed {
                eprintln!(
                    "warning: this key folder is a copy, and may be older than cell {cell}. Apply the \
                     change while a node answers that has records and a revision. Otherwise, if the \
                     cell has never run, first run `qgate init --forget {cell}`"
                );
            }
            Ok(())
        })
    }

    fn make(&self, roster: &mut Roster) -> Result<Admitted, RosterError> {
        self.survey.teach(roster);
        let before = roster.clone();
        self.forgotten.iter().try_for_each(|cell| roster.forget(cell))?;
        let is_unheard = |nodes: &BTreeSet<String>| {
            self.survey.running().all(|node| !nodes.contains(&node.name))
        };
        // A forgotten cell's nodes would know if it had run. Any node that has had a cell would
        // know if this key folder were older than the cells that it lacks.
        let holders = BTreeSet::from_iter(before.cells().flat_map(|(_, it)| it.nodes.clone()));
        for cell in self.forgotten {
            let nodes = before.members(cell).into_iter().flatten().cloned().collect();
            roster.doubt(cell, Some(nodes).filter(is_unheard).unwrap_or_default());
        }
        let is_added = |cell: &&Cell| before.members(&cell.name).is_none();
        for cell in self.plant.cells.iter().filter(is_added).filter(|_| is_unheard(&holders)) {
            roster.doubt(&cell.name, holders.clone());
        }
        roster.admit(&mut self.plant.clone(), None)
    }
}

/// A key folder from a release without rosters can't say where the cells are. So this looks for
/// signs that the plant file isn't the one that the nodes run.
fn check_first_roster(plant: &Plant, connect: Connect) -> anyhow::Result<()> {
    const CURE: &str = "run `qgate init` once on the plant file that the nodes run now, so that \
                        it records where the cells are, and then make the change";
    let keyed = with_keyed_nodes(plant);
    let Ok(known) = PublicKeys::load(&keyed) else { return Ok(()) };
    if let Some((idle, _)) = known.iter().find(|(node, _)| plant.cells_of(node).next().is_none()) {
        let adds_nodes = keyed.nodes.len() < plant.nodes.len();
        ensure!(!adds_nodes, "the file adds nodes and gives {idle} no cell; {CURE}");
    }
    let survey = Survey::patient(plant, connect);
    for cell in &plant.cells {
        survey.require_quorum(plant, &Roster::default(), &cell.name, &cell.nodes)?;
    }
    let running = Vec::from_iter(survey.running());
    let is_running = |cell: &str| running.iter().any(|node| node.cell(cell).is_some());
    let adds_cells = plant.cells.iter().any(|cell| !is_running(&cell.name));
    for Snapshot { name: node, cells, .. } in running {
        for name in cells.iter().map(|cell| &cell.name) {
            let agrees = plant.cell(name).map_or(!adds_cells, |cell| cell.nodes.contains(node));
            ensure!(agrees, "{node} runs cell {name}, which the file takes from it; {CURE}");
        }
    }
    Ok(())
}

pub(super) fn warn_about(plant: &Plant) {
    for warning in plant.warnings() {
        eprintln!("warning: {warning}");
    }
}
