//! `qgate fence`: shows or removes the kernel filter that stops late writes, and blocks
//! forwarding after a boot.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;

/// Show or remove the kernel filter that stops late writes on this machine
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the interfaces that have the fence; exit 1 if none has
    Status,
    /// Take the fence off every interface; a running node puts it back within a second
    Remove,
    /// Keep this machine from forwarding packets to the controllers that its nodes last had
    ///
    /// The package runs this at each boot, before the network is up.
    BlockForwarding {
        /// The file `no-forwarding` in each node's data folder
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (fences, state) = match args.action {
        Action::Status => (qgate_fence::installed()?, "fenced"),
        Action::Remove => (qgate_fence::remove()?, "fence removed"),
        Action::BlockForwarding { files } => return block_forwarding(&files),
    };
    let mut out = stdout().lock();
    for fence in &fences {
        let (interface, dropped) = (&fence.interface, fence.dropped_packets);
        writeln!(out, "{interface}: {state}, {dropped} packets dropped, counting test packets")?;
    }
    if fences.is_empty() {
        writeln!(out, "no interface has the fence")?;
    }
    let is_missing = matches!(args.action, Action::Status) && fences.is_empty();
    Ok(ExitCode::from(u8::from(is_missing)))
}

/// One file's failure mustn't keep the blocks of the others away.
fn block_forwarding(files: &[PathBuf]) -> anyhow::Result<ExitCode> {
    let results = Vec::from_iter(files.iter().map(|it| qgate_address::restore_blocks(it)));
    for (file, result) in files.iter().map(|it| it.display()).zip(results) {
        let count = result.with_context(|| format!("can't lay the blocks of {file}"))?;
        writeln!(stdout(), "{file}: {count} blocks on forwarding")?;
    }
    Ok(ExitCode::SUCCESS)
}
