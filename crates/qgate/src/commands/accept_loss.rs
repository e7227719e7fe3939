//! `qgate accept-loss`

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use qgate_admin::Chain;
use qgate_config::Plant;

/// A consent covers only the disks that are known, so it waits this long for a node that is starting or busy.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Let a cell go on after two of its three disks were destroyed, or all were restored
///
/// Records that only those two disks held are then lost for good. If either old data folder still
/// exists, start its node on that instead, and nothing is lost. A cell whose folders are all copies
/// goes on from the newest. The decision is recorded in the chain, and `qgate verify` reports it.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// A cell that `qgate status` shows as waiting
    #[arg(long, required_unless_present = "all")]
    cell: Vec<String>,
    /// Every cell that is waiting
    #[arg(long, conflicts_with = "cell")]
    all: bool,
    #[command(flatten)]
    operator: super::operator::Operator,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let client = args.operator.client(&Plant::load(&args.plant)?)?;
    let is_unsettled = |chain: &Chain| {
        let is_meant = args.all || args.cell.contains(&chain.cell.name);
        is_meant && chain.may_wait() && !chain.is_agreed
    };
    let (mut chosen, started) = (client.chains(), Instant::now());
    while chosen.iter().any(is_unsettled) && started.elapsed() < PATIENCE {
        thread::sleep(RETRY_AFTER);
        chosen = client.chains();
    }
    for name in &args.cell {
        ensure!(
            chosen.iter().any(|chain| chain.cell.name == *name),
            "the plant file has no cell named {name:?}, and no node has records of a removed one"
        );
    }
    chosen.retain(|chain| match args.all {
        true => chain.may_wait(),
        false => args.cell.contains(&chain.cell.name),
    });
    ensure!(!chosen.is_empty(), "no cell is waiting for a loss to be accepted");

    let is_older = |node: &&String| {
        let levels = client.report(node).map(|it| it.snapshot.levels);
        levels.is_ok_and(|it| it.is_none_or(|it| it.newest < qgate_chain::level::newest()))
    };
    let mut code = ExitCode::SUCCESS;
    for Chain { cell, incomplete_disks, doubt, .. } in &chosen {
        let verdict = match (&incomplete_disks[..], doubt) {
            // One node's consent takes the others along, so none is told.
            (_, Some(doubt)) => Err(format!("nothing changed: {doubt}")),
            ([], _) => {
                Err("nothing changed: it isn't waiting for a loss to be accepted".to_owned())
            }
            // It takes newer records in a restored history for damage, and would go on without them.
            (nodes @ [_, _, _], _) if let Some(node) = nodes.iter().find(is_older) => Err(format!(
                "nothing changed: {node} runs an earlier version, which can't restore what this one \
                 has archived; install this one there, or use that one if the plant never had another"
            )),
            (nodes, _) => {
                client.accept_loss(cell, nodes).map(|()| nodes).map_err(|it| it.to_string())
            }
        };
        match verdict {
            Ok(nodes) => {
                println!(
                    "{}: goes on without what the disks of {} have lost",
                    cell.name,
                    nodes.join(", ")
                )
            }
            Err(objection) => {
                eprintln!("{}: {objection}", cell.name);
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}
