//! `qgate archive`

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use qgate_admin::Client;
use qgate_audit::archive::{Archived, Archiver, Failure, WORKING_ROOM_MIB};
use qgate_audit::search::Remote;
use qgate_audit::{Error, Location};
use qgate_config::Plant;
use qgate_config::revision::Shelf;

/// Copy a node's signed history to a folder or an S3-compatible store, and check the copies
///
/// It's safe beside a running node, and deletes nothing without --keep-days. A bucket needs
/// AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and perhaps AWS_REGION.
/// Exits with 1 if a segment here or there is not intact or differs, and with 2 on any other failure.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file. The cells' nodes are asked with this node's key, or with read.token
    plant: PathBuf,
    /// The node's data folder
    #[arg(value_name = "DIR")]
    data: PathBuf,
    /// An existing folder, or s3://BUCKET/PREFIX. All nodes may share one
    #[arg(long, value_name = "PLACE")]
    to: Location,
    /// Then delete the node's own copy of segments whose records are all older than this. A folder
    /// must have a whole share or disk mounted on it for that, or hold a file named qgate-archive
    #[arg(long, value_name = "DAYS")]
    keep_days: Option<u16>,
    /// Also copy records that no two running nodes confirm, as those of a last survivor or of full
    /// disks. Never give this to a timer: a lost machine that comes back would add abandoned records
    #[arg(long)]
    without_quorum: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Shelf::of(&args.data).plant_in_force(Plant::load(&args.plant)?);
    let mut archiver = Archiver::open(&plant, &args.data, &args.to)?;
    if args.without_quorum {
        archiver = archiver.without_quorum();
    }
    // Only the node's own machine has its key.
    let own = archiver.node().and_then(|node| Client::of_node(&plant, node).ok());
    if let Some(client) = own.or_else(|| Client::new(&plant).ok()) {
        archiver.consult(&Remote::new(&plant, Arc::new(client))?);
    }
    let kept = args.keep_days.map(|days| SignedDuration::from_hours(24 * i64::from(days)));
    let release_before = kept.map(|kept| Timestamp::now() - kept);
    let mut code = ExitCode::SUCCESS;
    for file in archiver.archive_revisions()? {
        eprintln!("error: the revision {file} is damaged; move it away, and run this again");
        code = ExitCode::FAILURE;
    }
    for cell in archiver.cells() {
        match archiver.archive(cell, release_before) {
            Ok(Archived { copied, recent, released, kept }) => {
                let why = if released == 0 { format!(", because {kept}") } else { String::new() };
                println!(
                    "{cell}: newer records copied: {recent}; segments copied: {copied}, released: {released}{why}"
                );
            }
            // One damaged chain mustn't let the others fill the disk.
            Err(
                error @ (Failure::Other(Error::Damaged { .. })
                | Failure::OtherChain { .. }
                | Failure::OtherHeads { .. }
                | Failure::Superseded { .. }
                | Failure::MissedLoss { .. }
                | Failure::Outdated { .. }
                | Failure::Halted { .. }
                | Failure::Mended { .. }
                | Failure::PrunedLeftover { .. }
                | Failure::SetAside { .. }),
            ) => {
                eprintln!("error: {error}");
                code = ExitCode::FAILURE;
            }
            Err(Failure::Other(error)) if !error.is_cold() => return Err(error.into()),
            Err(
                error @ (Failure::Gap { .. }
                | Failure::BeforeStart { .. }
                | Failure::Unfinished { .. }
                | Failure::Unconfirmed { .. }
                | Failure::Other(_)),
            ) => {
                eprintln!("error: {error}");
                code = if code == ExitCode::SUCCESS { ExitCode::from(2) } else { code };
            }
        }
    }
    if let Some(free) = release_before.and_then(|_| archiver.scarce_room()) {
        eprintln!(
            "warning: the node's disk has only {free} MiB free, and a busy node needs \
             {WORKING_ROOM_MIB}; keep fewer days, or enlarge the disk"
        );
    }
    if release_before.is_some() && code == ExitCode::SUCCESS {
        archiver.check_proven()?;
    }
    Ok(code)
}
