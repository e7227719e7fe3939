//! `qgate release`

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use qgate_admin::{
    CellSnapshot, Client, ClientError, ControllerSnapshot, LineState, Path, ReleaseOrder,
};
use qgate_audit::feed::check_halls;
use qgate_config::{Cell, Plant};

/// How long the nodes get to notice a cable that has just been moved.
const CABLE_TIME_MAX: Duration = Duration::from_secs(5);
const CABLE_CHECK_GAP: Duration = Duration::from_millis(250);
/// A node obeys one order after another, and each must be answered in time.
const CELLS_AT_ONCE: usize = 4;

/// Take a cell out of its stations' way, so that its controllers can be cabled straight to them
///
/// The cell's nodes stop serving it and answering for its addresses, even after a restart. This
/// needs no quorum. Exits with 1 if it missed a node. It is safe to run again.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    #[command(flatten)]
    scope: Scope,
    /// Guard the cell again, once its cables are back. This needs a quorum
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    operator: super::operator::Operator,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Scope {
    /// The cell
    #[arg(long, value_name = "NAME")]
    cell: Option<String>,
    /// Every cell of this hall. One that fails doesn't hold up the others
    #[arg(long, value_name = "NAME")]
    hall: Option<String>,
}

/// What came of the order for one cell.
struct Answers {
    /// Whether the order was to end a release, and there was one.
    was_released: bool,
    /// In the order of the cell's nodes.
    by_node: Vec<Result<(), ClientError>>,
}

pub(crate) fn run(Args { plant, scope, undo, operator }: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&plant)?;
    check_halls(&plant, scope.hall.as_slice())?;
    let planned = match &scope.cell {
        Some(name) => {
            vec![
                plant
                    .cell(name)
                    .with_context(|| format!("the plant has no cell named {name:?}"))?,
            ]
        }
        None => Vec::from_iter(plant.cells.iter().filter(|it| it.hall == scope.hall)),
    };
    let client = operator.client(&plant)?;
    let chains = client.chains();
    let cells = Vec::from_iter(planned.into_iter().map(|planned| {
        chains.iter().map(|it| &it.cell).find(|it| it.name == planned.name).unwrap_or(planned)
    }));
    let (mut has_failed, mut has_missed, mut lacked_release) = (false, false, false);
    for (cell, answers) in cells.iter().zip(order_all(&plant, &client, &cells, undo)) {
        let Answers { was_released, by_node } = match answers {
            Err(error) if scope.hall.is_some() => {
                eprintln!("{}: {error:#}", cell.name);
                has_failed = true;
                continue;
            }
            answers => answers?,
        };
        let name = &cell.name;
        for (node, answer) in cell.nodes.iter().zip(&by_node) {
            match answer {
                Ok(()) if undo && !was_released => println!("{node} has no release of {name}"),
                Ok(()) if undo => println!("{node} guards {name} again"),
                Ok(()) => println!("{node} has released {name}"),
                Err(error) if scope.hall.is_some() => eprintln!("missed {node} in {name}: {error}"),
                Err(error) => eprintln!("missed {node}: {error}"),
            }
        }
        has_missed |= by_node.iter().any(Result::is_err);
        lacked_release |= undo && !was_released;
    }
    match (has_missed, undo) {
        (false, _) if has_failed => {}
        (false, true) if lacked_release => println!(
            "If cables were moved without a release, the chain doesn't show it. Say when with `qgate note`."
        ),
        (false, true) => {}
        (false, false) => println!("Now move the controllers' cables to the stations' switch."),
        (true, true) => eprintln!("A missed node stays released. Run this again once it is well."),
        (true, false) => eprintln!(
            "A missed node may still answer for the cell's addresses. Switch it off or unplug it \
             before you move a cable, and run this again once it is back."
        ),
    }
    ensure!(!has_failed, "the order failed for the cells that are named above");
    Ok(if has_missed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// A dead node or a missing cable costs each cell seconds, so the cells wait side by side.
fn order_all(
    plant: &Plant,
    client: &Client,
    cells: &[&Cell],
    undo: bool,
) -> Vec<anyhow::Result<Answers>> {
    let order_some = |some: &[&Cell]| {
        thread::scope(|scope| {
            let spawn = |&cell| scope.spawn(move || order(plant, client, cell, undo));
            let threads = Vec::from_iter(some.iter().map(spawn));
            Vec::from_iter(threads.into_iter().map(|it| it.join().expect("no order panics")))
        })
    };
    cells.chunks(CELLS_AT_ONCE).flat_map(order_some).collect()
}

fn order(plant: &Plant, client: &Client, cell: &Cell, undo: bool) -> anyhow::Result<Answers> {
    let name = &cell.name;
    if let Some(node) = cell.nodes.iter().find(|it| plant.node(it).is_none()) {
        bail!(
            "no node took the order, since {name} has moved to {node}, which these files lack; get \
             the present files from an administrator"
        );
    }
    let was_released = undo && await_cables(client, cell)?;
    let by_node = client.release(&cell.nodes, &ReleaseOrder { cell: name.clone(), undo });
    check_not_refused(&cell.nodes, &by_node)?;
    if was_released && by_node.iter().any(Result::is_ok) {
        confirm_cables(client, cell)?;
    }
    Ok(Answers { was_released, by_node })
}

/// If most nodes refuse the order and none takes it, the order is at fault and the nodes are not.
fn check_not_refused(nodes: &[String], answers: &[Result<(), ClientError>]) -> anyhow::Result<()> {
    use ClientError::{Refused, TokenRefused};
    let mut refusals = nodes.iter().zip(answers).filter_map(|(node, answer)| match answer {
        Err(error @ (Refused(_) | TokenRefused(_))) => Some((node, error)),
        _ => None,
    });
    match refusals.nth(1).filter(|_| answers.iter().all(Result::is_err)) {
        Some((node, why)) => bail!("no node took the order, and {node} refused it: {why}"),
        None => Ok(()),
    }
}

/// The chain mustn't say that a release has ended while stations can reach a controller directly.
/// This says whether there is a release to end.
fn await_cables(client: &Client, cell: &Cell) -> anyhow::Result<bool> {
    let views = await_none(client, cell, |views| {
        let addresses = views.iter().flat_map(|view| &view.addresses);
        if let Some(name) =
            addresses.filter(|it| it.awaits_cable).find_map(|it| it.controller.as_ref())
        {
            return Some(format!(
                "nothing changed: {name} still answers on the stations' network; move its cable \
                 to the isolated switch first"
            ));
        }
        views.first()?;
        let name = unheard(cell, views, |view| view.path != Path::Cut)?;
        Some(format!("nothing changed: {}", unheard_cure(name)))
    })?;
    Ok(views.iter().any(|view| view.released))
}

/// Silence on the stations' network is no proof, since a controller there may be switched off. Where
/// paths can't be checked, only a connection shows where it is, and a released cell makes none.
fn confirm_cables(client: &Client, cell: &Cell) -> anyhow::Result<()> {
    let is_heard = |view: &ControllerSnapshot| {
        view.path == Path::Open || view.line == LineState::Up || view.answering
    };
    let unheard = |views: &[CellSnapshot]| unheard(cell, views, is_heard).map(unheard_cure);
    await_none(client, cell, unheard).map(drop).map_err(|error| {
        let answers =
            client.release(&cell.nodes, &ReleaseOrder { cell: cell.name.clone(), undo: false });
        error.context(match answers.iter().all(Result::is_ok) {
            true => "the cell has been released again",
            false => "the cell has been released again, but not on every node",
        })
    })
}

/// A controller that stations could reach at its floating address, and that no node hears.
fn unheard<'a>(
    cell: &'a Cell,
    views: &[CellSnapshot],
    is_heard: impl Fn(&ControllerSnapshot) -> bool,
) -> Option<&'a str> {
    let floating = cell.controllers.iter().filter(|it| it.floating_address.is_some());
    floating.map(|it| &*it.name).find(|name| {
        let mut all = views.iter().flat_map(|view| &view.controllers);
        !all.any(|view| view.name == *name && is_heard(view))
    })
}

fn unheard_cure(name: &str) -> String {
    format!(
        "no node hears {name}, so it may still be cabled to the stations' switch; switch it on and \
         cable it to the isolated one, or if it is broken, take it out of the plant file and apply that"
    )
}

/// Asks the cell's nodes until their views show no `obstacle`, and fails with one that lasts.
fn await_none(
    client: &Client,
    cell: &Cell,
    obstacle: impl Fn(&[CellSnapshot]) -> Option<String>,
) -> anyhow::Result<Vec<CellSnapshot>> {
    let started = Instant::now();
    loop {
        let view = |node: &String| client.report(node).ok()?.snapshot.cell(&cell.name).cloned();
        let views = Vec::from_iter(cell.nodes.iter().filter_map(view));
        match obstacle(&views) {
            None => return Ok(views),
            Some(obstacle) if started.elapsed() >= CABLE_TIME_MAX => bail!(obstacle),
            Some(_) => thread::sleep(CABLE_CHECK_GAP),
        }
    }
}
