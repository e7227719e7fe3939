//! `qgate verify`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use qgate_audit::verify::{self, Options, Progress, Report};
use qgate_audit::witness::WitnessedHeads;
use qgate_audit::{Location, proof};
use qgate_config::Plant;
use qgate_config::keys::Roster;

/// Check every chain in some folders, and the folders against each other
///
/// Exits with 0 if all are intact, and with 1 if anything contradicts a hash, a signature or another
/// copy. Exits with 2 if records or signatures are missing, or it could not check. Both are alarms.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file. Only its public keys are needed
    plant: PathBuf,
    /// Nodes' data folders, archives (folders or s3://BUCKET/PREFIX), exports or proofs
    #[arg(value_name = "DIR", required = true)]
    places: Vec<Location>,
    /// Where the folders' offloaded segments are
    #[arg(long, value_name = "PLACE")]
    archive: Option<Location>,
    /// Check only what the folders still hold, and not what they have offloaded to an archive
    #[arg(long, conflicts_with = "archive")]
    skip_archived: bool,
    /// The file of `qgate witness`, which exposes a tail that was cut from every copy
    #[arg(long, value_name = "FILE")]
    witness: Option<PathBuf>,
    /// Check only this cell. May be repeated
    #[arg(long = "cell", value_name = "NAME")]
    cells: Vec<String>,
    /// Trust the keys of the revision with this hash, which the plant has confirmed to you
    #[arg(long, value_name = "HASH", value_parser = |it: &str| hex::decode_to_array::<_, 32>(it))]
    accept_revision: Option<[u8; 32]>,
    /// Accept an export without a seal, which proves its records but not that its time was guarded
    #[arg(long)]
    records_only: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { plant, places, archive, skip_archived, witness, cells, records_only, .. } = args;
    let mut plant = Plant::load(&plant)?;
    // Only the nodes that hold a cell's chain vouch for it, whichever the plant file names.
    let moves = Roster::load(&plant.keys)?.unwrap_or_default().place_cells(&mut plant, None)?;
    moves.iter().for_each(|pending| eprintln!("warning: {pending}"));
    let (proofs, places): (Vec<_>, Vec<_>) =
        places.into_iter().partition(|place| place.path().is_some_and(proof::is_proof));
    let mut failures = Vec::new();
    for path in proofs.iter().filter_map(Location::path) {
        match proof::verify(&plant, path)? {
            Ok(shown) => writeln!(io::stdout(), "{}: intact, {shown}", path.display())?,
            Err(failure) => {
                writeln!(io::stdout(), "{}: {failure}", path.display())?;
                failures.push(if matches!(failure, proof::Failure::Changed(_)) { 1 } else { 2 });
            }
        }
    }
    // The copies' verdict would come last, and pass for that of all the files.
    if !failures.is_empty() || places.is_empty() {
        return Ok(failures.into_iter().min().map_or(ExitCode::SUCCESS, ExitCode::from));
    }
    let witness = witness.as_deref().map(WitnessedHeads::read).transpose()?.unwrap_or_default();
    let accepted_revision = args.accept_revision;
    let options =
        Options { archive, skip_archived, witness, cells, accepted_revision, records_only };
    let progress = &Progress::default();
    let report = thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || show(progress, &ended));
        verify::verify(&plant, &places, &options, progress)
    })?;
    write!(io::stdout(), "{report}")?;
    Ok(exit_code(&report))
}

pub(super) fn exit_code(report: &Report) -> ExitCode {
    match (report.is_intact(), report.is_proved()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => ExitCode::from(2),
        (false, _) => ExitCode::FAILURE,
    }
}

/// Draws a bar on standard error, if that is a terminal, until `ended` closes.
fn show(progress: &Progress, ended: &mpsc::Receiver<()>) {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} records, {eta}");
    let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    while ended.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
        let (done, total) = progress.records();
        bar.set_length(total);
        bar.set_position(done);
    }
    bar.finish_and_clear();
}
