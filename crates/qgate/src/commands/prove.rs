//! `qgate prove`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use qgate_audit::proof;
use qgate_audit::search::Searcher;
use qgate_config::Plant;

use super::log::remote;

/// Print a proof of one record and its outcome, which shows no other record
///
/// Two of the cell's nodes must be running, since they sign it. `qgate verify PLANT FILE` checks
/// it offline.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file. Its public keys and read.token are needed
    plant: PathBuf,
    /// The cell
    #[arg(long, value_name = "NAME")]
    cell: String,
    /// The record's index, as `qgate log` shows it
    #[arg(long, value_name = "N")]
    index: u64,
}

pub(crate) fn run(Args { plant, cell, index }: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&plant)?.placed()?;
    let remote = remote(&plant, None)?;
    let proof = proof::fetch(&remote, &plant, &remote.named_cell(&cell)?, index)?;
    writeln!(io::stdout(), "{}", proof.to_json())?;
    Ok(ExitCode::SUCCESS)
}
