//! `qgate fence`: shows or removes the kernel filter that stops late writes.

use std::io::{Write, stdout};
use std::process::ExitCode;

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
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (fences, state) = match args.action {
        Action::Status => (qgate_fence::installed()?, "fenced"),
        Action::Remove => (qgate_fence::remove()?, "fence removed"),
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
