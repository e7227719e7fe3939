//! The `qgate` program: parses the command line and calls the crate that does the work.

#[macro_use]
mod output;

mod allocator;
mod commands;
mod logging;
mod metrics_file;

use std::process::ExitCode;
use std::time::Duration;
use std::{io, thread};

use anyhow::Context;
use clap::Parser;

/// A node wakes with cold caches, and mimalloc touches fewer lines than the C library's allocator.
#[global_allocator]
static ALLOCATOR: allocator::BySize = allocator::BySize;

/// An inline Modbus proxy that logs every write on two of three nodes before forwarding it.
#[derive(Parser)]
#[command(name = "qgate", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Args,
}

/// Exit code 1 is a command's own "no": not intact, not writable. This one is "could not tell".
const COULD_NOT_RUN: u8 = 2;
/// How long a node that has ended waits for the reader of its diagnostics.
const LAST_WORDS_TIME_MAX: Duration = Duration::from_secs(2);

fn main() -> ExitCode {
    let cli = Cli::parse();
    let diagnostics = logging::start(&cli.logging);
    let is_node = matches!(cli.command, commands::Command::Run(_));
    let printed = |code| output::check().context("can't write the output").map(|()| code);
    let result = cli.command.run().and_then(printed);
    // A node's threads may still be in TLS handshakes, and the crypto library aborts if one asks
    // for random bytes after its exit handler has run. This skips such handlers.
    let node_code = if result.is_ok() { 0 } else { COULD_NOT_RUN.into() };
    let exit_node = move || signal_hook::low_level::exit(node_code);
    if is_node {
        _ = thread::Builder::new().spawn(move || {
            thread::sleep(LAST_WORDS_TIME_MAX);
            exit_node()
        });
    }
    drop(diagnostics);
    let code = result.unwrap_or_else(|error| {
        let reader_left = |cause: &io::Error| cause.kind() == io::ErrorKind::BrokenPipe;
        if !error.downcast_ref().is_some_and(reader_left) {
            eprintln!("error: {error:#}");
        }
        ExitCode::from(COULD_NOT_RUN)
    });
    if is_node {
        exit_node();
    }
    code
}

#[cfg(test)]
mod tests {
    use std::fs;

    use clap::error::ErrorKind;

    use super::*;

    #[test]
    fn every_command_that_status_advises_is_complete() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../tools/admin/src/overview/problems");
        let sources = fs::read_dir(folder).unwrap().map(|it| fs::read_to_string(it?.path()));
        let text = sources.collect::<io::Result<String>>().unwrap().replace("\\\n", "");
        let commands = Vec::from_iter(text.split('`').filter(|part| part.starts_with("qgate ")));
        assert!(commands.len() > 10);
        for command in commands {
            let error = Cli::try_parse_from(command.split_whitespace()).err();
            assert!(error.is_none_or(|it| it.kind() == ErrorKind::DisplayHelp), "{command}");
        }
    }
}
