//! `qgate run`

use std::path::PathBuf;
use std::process::ExitCode;

/// Run one node in the foreground
///
/// SIGHUP reloads the plant file and the keys. Once the node runs a revision, it reloads only its
/// secrets and a later revision. SIGTERM and SIGINT hand its cells to its peers, and then stop it.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// This node's name in the plant file
    #[arg(long, value_name = "NAME")]
    node: String,
    /// This node's data folder, which is made if it's missing
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How many event loops share the node's cells [default: by its cores and cells]
    #[arg(long, value_name = "N", env = "QGATE_LOOPS", value_parser = clap::value_parser!(u8).range(1..=16))]
    loops: Option<u8>,
}

pub(crate) fn run(Args { plant, node, data, loops }: Args) -> anyhow::Result<ExitCode> {
    crate::allocator::give_back_huge_blocks();
    qgate_node::run(qgate_node::Options { plant, node, data, loops })?;
    Ok(ExitCode::SUCCESS)
}
