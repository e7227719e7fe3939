//! `qgate init`

use std::net::TcpStream;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use qgate_admin::{Client, ClientError, Snapshot};
use qgate_audit::log::Labels;
use qgate_config::keys::{self, Admitted, Roster};
use qgate_config::{AccessKeys, Node, Plant, PublicKeys};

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
    warn_about(&plant);
    check_tags(&plant)?;
    let roster = next_roster(&plant, &args.forget)?;
    let written = match (args.check, args.no_node_keys) {
        (true, _) => Vec::new(),
        (false, true) => keys::init_shared(&plant)?,
        (false, false) => keys::init(&plant)?,
    };
    let roster_changed = !args.check && roster.publish(&plant)?;
    let keyed = if args.no_node_keys { with_keyed_nodes(&plant) } else { plant.clone() };
    PublicKeys::load(&keyed)?;
    AccessKeys::load(&plant)?;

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

fn check_tags(plant: &Plant) -> anyhow::Result<()> {
    let tags = Labels::of(plant)?.tags;
    for name in tags.unknown_controllers(plant) {
        eprintln!("warning: the list of tags names {name}, and the plant has no such controller");
    }
    tags.skipped().iter().for_each(|why| eprintln!("note: skipped {why}"));
    Ok(())
}

/// The key folder's roster with what is new in `plant`, unless that could start a second chain.
fn next_roster(plant: &Plant, forgotten: &[String]) -> anyhow::Result<Roster> {
    let stored = Roster::load(&plant.keys)?;
    if stored.is_none() {
        check_first_roster(plant)?;
    }
    let mut roster = stored.unwrap_or_default();
    for cell in forgotten {
        ensure!(roster.members(cell).is_some(), "the roster has no cell named {cell:?}");
        roster.forget(cell);
    }
    let Admitted { moves, passed_on } = roster.admit(&mut plant.clone(), None)?;
    moves.iter().for_each(|pending| eprintln!("warning: {pending}"));
    if forgotten.is_empty() && passed_on.is_empty() {
        return Ok(roster);
    }
    for Snapshot { name: node, cells, .. } in running_nodes(plant)? {
        for cell in cells {
            let name = &cell.name;
            ensure!(!forgotten.contains(name), "{node} runs cell {name}, so it can't be forgotten");
            for device in passed_on.iter().filter(|device| device.cell == *name) {
                ensure!(
                    cell.controllers.iter().all(|controller| controller.name != device.name),
                    "{node} still guards the device at {} in cell {name}; reload it with a plant \
                     file that lacks the device before giving that to another cell",
                    device.address
                );
            }
        }
    }
    Ok(roster)
}

/// A key folder from a release without rosters can't say where the cells are. So this looks for
/// signs that the plant file isn't the one that the nodes run.
fn check_first_roster(plant: &Plant) -> anyhow::Result<()> {
    const CURE: &str = "run `qgate init` once on the plant file that the nodes run now, so that \
                        it records where the cells are, and then make the change";
    let keyed = with_keyed_nodes(plant);
    let Ok(known) = PublicKeys::load(&keyed) else { return Ok(()) };
    if let Some((idle, _)) = known.iter().find(|(node, _)| plant.cells_of(node).next().is_none()) {
        let adds_nodes = keyed.nodes.len() < plant.nodes.len();
        ensure!(!adds_nodes, "the file adds nodes and gives {idle} no cell; {CURE}");
    }
    let running = running_nodes(plant)?;
    let is_running = |cell: &str| running.iter().any(|node| node.cell(cell).is_some());
    let adds_cells = plant.cells.iter().any(|cell| !is_running(&cell.name));
    for Snapshot { name: node, cells, .. } in &running {
        for name in cells.iter().map(|cell| &cell.name) {
            let agrees = plant.cell(name).map_or(!adds_cells, |cell| cell.nodes.contains(node));
            ensure!(agrees, "{node} runs cell {name}, which the file takes from it; {CURE}");
        }
    }
    Ok(())
}

/// What the running nodes say about themselves.
fn running_nodes(plant: &Plant) -> anyhow::Result<Vec<Snapshot>> {
    let plant = with_keyed_nodes(plant);
    let Ok(client) = Client::new(&plant) else { return Ok(Vec::new()) };
    std::thread::scope(|scope| {
        let client = &client;
        let ask = |node| scope.spawn(move || snapshot_if_running(client, node));
        let asked: Vec<_> = plant.nodes.iter().map(ask).collect();
        asked
            .into_iter()
            .filter_map(|it| it.join().expect("asking doesn't panic").transpose())
            .collect()
    })
}

/// A node that is busy or paused still has its cells. Its port then takes connections in silence.
fn snapshot_if_running(client: &Client, node: &Node) -> anyhow::Result<Option<Snapshot>> {
    const TRIES: usize = 5;
    let connect = |address| TcpStream::connect_timeout(&address, Duration::from_secs(1));
    for _ in 0..TRIES {
        match client.report(&node.name) {
            Err(ClientError::Silent)
                if node.address(node.admin_port).resolve().and_then(connect).is_ok() => {}
            other => return Ok(other.ok().map(|report| report.snapshot)),
        }
    }
    bail!("{} is running but doesn't say which cells it has; resume it or stop it", node.name)
}

fn with_keyed_nodes(plant: &Plant) -> Plant {
    let mut keyed = plant.clone();
    keyed.nodes.retain(|node| keys::has_key(plant, &node.name));
    keyed
}

pub(super) fn warn_about(plant: &Plant) {
    for warning in plant.warnings() {
        eprintln!("warning: {warning}");
    }
}
