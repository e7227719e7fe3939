//! `qgate export`

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use qgate_audit::export::Fetched;
use qgate_audit::log::Window;
use qgate_audit::search::Searcher;
use qgate_audit::{Location, Signers, Source, export, verify};
use qgate_config::Plant;

use super::log::{remote, unwrap_output};
use super::verify::exit_code;

/// Print a range of a chain with all that a third party needs to check it offline
#[derive(clap::Args)]
#[command(override_usage = "qgate export PLANT [DIR] --cell NAME [OPTIONS] > FILE\n       \
                            qgate export --check FILE [--records-only]")]
pub(crate) struct Args {
    /// The plant file. Only its public keys are needed
    #[arg(required_unless_present = "check")]
    plant: Option<PathBuf>,
    /// A node's data folder, or an archive. Without one, a node is asked, with read.token
    #[arg(value_name = "DIR")]
    place: Option<Location>,
    /// Where the folder's offloaded segments are
    #[arg(long, value_name = "PLACE", requires = "place")]
    archive: Option<Location>,
    /// The cell
    #[arg(long, value_name = "NAME", required_unless_present = "check")]
    cell: Option<String>,
    #[command(flatten)]
    window: Window,
    /// Check an export against the keys that it carries, and print those
    #[arg(long, value_name = "FILE", conflicts_with_all = ["plant", "cell", "Window"])]
    check: Option<PathBuf>,
    /// Have --check accept an export without a seal, which proves only its records
    #[arg(long, requires = "check", conflicts_with = "plant")]
    records_only: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { plant: Some(plant), cell: Some(cell), place, window, archive, .. } = args else {
        return check(&args.check.expect("clap demands it or the others"), args.records_only);
    };
    let plant = Plant::load(&plant)?.placed()?;
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout().lock());
    let Some(place) = place else {
        let remote = remote(&plant, None)?;
        let Fetched { report, unsigned, notes, unsealed } =
            export::fetch(&remote, &plant, &remote.named_cell(&cell)?, &window, &mut out)?;
        eprint!("{report}");
        tell_of_unsigned(unsigned);
        notes.iter().for_each(|note| eprintln!("note: {note}"));
        unsealed.iter().for_each(|why| eprintln!("no seal from {why}"));
        return Ok(exit_code(&report));
    };
    let source = Source::open(&place, archive.as_ref())?;
    let (keys, _) = source.revisions().keys_since(&plant)?;
    source.check_plant(&keys)?;
    let cell = source.named_cell(&cell)?;
    let (chain, signers) = (source.chain(&cell)?, Signers::of(&plant, &keys, &cell));
    let written = export::write(&chain, &window, &signers, &mut out).map_err(unwrap_output)?;
    eprintln!("Exported records {} to {}.", written.records.start, written.records.end - 1);
    tell_of_unsigned(written.unsigned);
    written.notes.iter().for_each(|note| eprintln!("note: {note}"));
    if written.lacks_start {
        eprintln!("Earlier records are archived; add --archive to include them.");
    }
    Ok(ExitCode::SUCCESS)
}

fn tell_of_unsigned(records: u64) {
    if records > 0 {
        eprintln!("Left out the last {records}, which two nodes haven't signed yet.");
    }
}

fn check(file: &Path, records_only: bool) -> anyhow::Result<ExitCode> {
    let (report, signers) = verify::verify_export(&Source::open(&file.into(), None)?)?;
    let report = verify::Report { records_only, ..report };
    println!("Compare these with the plant's own plant.id, NODE.pub files and roster:\n{signers}");
    write!(io::stdout(), "{report}")?;
    Ok(exit_code(&report))
}
