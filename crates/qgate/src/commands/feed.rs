//! `qgate feed`

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use qgate_audit::feed::{Destination, Feed, Format, Kind, check_halls};
use qgate_audit::log::{FetchRevision, Labels};
use qgate_audit::search::{Remote, Searcher};
use qgate_audit::{Error, TagCache};
use qgate_config::{Cell, Plant, PublicKeys, Role};
use qgate_tags::Tags;

use super::log::{ADDED, cells_with_halls, remote};
use crate::metrics_file::MetricsFile;

const TASK: &str = "feed";
/// How long `--once` waits for the outcomes of the writes that were logged before it began.
const OUTCOME_TIME_MAX: Duration = Duration::from_secs(30);
const ROUND_PAUSE: Duration = Duration::from_secs(1);

/// Pass every write and event of the plant on to a SIEM, with any gap or repeat marked
///
/// It asks the nodes with read.token, and goes on where its state file says it stopped.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file. Changes to it are taken up as they are made
    plant: PathBuf,
    /// The file in which the feed keeps its place
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// A file to append to, tcp://HOST:PORT, tls://HOST:PORT, or an HTTP URL; by default, standard output
    #[arg(long, value_name = "PLACE")]
    to: Option<Destination>,
    /// How to write the lines
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Put each line's length before it, for a receiver that needs octet counting (RFC 6587)
    #[arg(long)]
    octet_counting: bool,
    /// A PEM file with the authority of a receiver at tls://HOST:PORT; by default, the machine's
    #[arg(long, value_name = "FILE")]
    server_ca: Option<PathBuf>,
    /// A PEM file with the certificate and key to show to a receiver at tls://HOST:PORT
    #[arg(long, value_name = "FILE")]
    client_cert: Option<PathBuf>,
    /// Send only these kinds of line, and gaps
    #[arg(long, value_enum, value_name = "KINDS", value_delimiter = ',')]
    only: Vec<Kind>,
    /// Read only the cells of these halls
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    hall: Vec<String>,
    /// Leave out the writes that were allowed, were confirmed in time and changed no value
    #[arg(long)]
    changes: bool,
    /// If the state file is new, start with what is logged from now on
    #[arg(long)]
    skip_history: bool,
    /// Deliver what has been logged so far, and stop. Exits with 2 if that failed for some cell
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    metrics: MetricsFile,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut destination = args.to.unwrap_or_default();
    match &mut destination {
        Destination::Tls(receiver) => {
            (receiver.authority, receiver.client_certificate) = (args.server_ca, args.client_cert);
        }
        _ => ensure!(
            args.server_ca.or(args.client_cert).is_none(),
            "--server-ca and --client-cert are for a receiver at tls://HOST:PORT"
        ),
    }
    // A file or a server may come back, but the reader of a pipe doesn't.
    let can_retry = !args.once && !matches!(destination, Destination::StandardOutput);
    ensure!(
        !args.octet_counting || destination.is_stream(),
        "--octet-counting is for a receiver at tcp://HOST:PORT"
    );
    let mut feed = Feed::open(&args.state, destination, args.format)?;
    if args.octet_counting {
        feed.count_octets();
    }
    if args.changes {
        feed.keep_to_changes();
    }
    feed.keep_to(args.only);
    args.metrics.create(TASK)?;
    let mut view = View::load(&args.plant, &args.hall)?;
    check_halls(&view.plant, &args.hall)?;
    feed.keep_to_halls(&view.cells, &args.hall);
    if args.skip_history {
        feed.skip_history(&mut view.searcher)?;
    }
    let ends = if args.once { feed.ends(&mut view.searcher)? } else { Vec::new() };
    let (first_began, cache) = (Instant::now(), TagCache::default());
    let (mut reported, mut unusable) = (Vec::new(), None);
    loop {
        // A round may take long to deliver what it read as it began.
        let waited = first_began.elapsed();
        let labels = Labels {
            plant: Some(&view.plant),
            tags: view.tags.clone(),
            past: Some((&view.revisions, &cache)),
        };
        let mut failures = match feed.round(&mut view.searcher, &labels) {
            Ok(round) => {
                round.notes.iter().for_each(|note| tracing::warn!("{note}"));
                round.failures
            }
            Err(error) if can_retry => vec![error],
            Err(error) => return Err(error.into()),
        };
        failures.extend(unusable.take());
        let unknown = view.searcher.unknown_cells().into_iter();
        failures.extend(unknown.map(|cell| Error::Refused(format!("{cell}: {ADDED}"))));
        match feed.awaits_archive() {
            Some(_) if args.once && failures.is_empty() => continue,
            Some(cell) => failures.push(Error::Refused(format!("{cell}: its archive is slow"))),
            None => {}
        }
        if let Some(cell) = feed.lagging(&ends).filter(|_| failures.is_empty()) {
            let problem = "a write has no outcome yet, and holds back the lines after it";
            ensure!(waited < OUTCOME_TIME_MAX, "{cell}: {problem}");
            thread::sleep(ROUND_PAUSE / 10);
            continue;
        }
        if failures.is_empty() {
            args.metrics.note_success(TASK);
        }
        if args.once {
            return failures.into_iter().next().map_or(Ok(ExitCode::SUCCESS), |e| Err(e.into()));
        }
        report(&failures, &mut reported);
        thread::sleep(ROUND_PAUSE.max(feed.pause()));
        unusable = view.refresh(&args.plant, &args.hall).err().map(|error| {
            Error::Refused(format!("it goes on with the plant as it was, since {error:#}"))
        });
        feed.keep_to_halls(&view.cells, &args.hall);
    }
}

/// What the feed has made of the plant's files.
struct View {
    plant: Plant,
    /// Empty unless the feed keeps to some halls.
    cells: Vec<Cell>,
    /// The key folder as it was read, with its roster.
    access: (PublicKeys, Option<String>),
    searcher: Remote,
    tags: Arc<Tags>,
    revisions: FetchRevision,
}

impl View {
    fn load(file: &Path, halls: &[String]) -> anyhow::Result<Self> {
        let plant = Plant::load(file)?;
        let access = Self::access(&plant)?;
        let (searcher, tags) =
            (remote(&plant, None)?.only_halls(halls.to_vec()), Labels::of(&plant)?.tags);
        let cells = if halls.is_empty() { Vec::new() } else { cells_with_halls(&plant)? };
        Ok(Self { plant, cells, access, revisions: searcher.revisions(), searcher, tags })
    }

    fn access(plant: &Plant) -> anyhow::Result<(PublicKeys, Option<String>)> {
        Ok((PublicKeys::load(plant)?, Role::Read.load_token(plant).ok()))
    }

    /// Takes up any change to the plant file or the key folder.
    fn refresh(&mut self, file: &Path, halls: &[String]) -> anyhow::Result<()> {
        let plant = Plant::load(file)?;
        check_halls(&plant, halls)?;
        if plant != self.plant || Self::access(&plant)? != self.access {
            *self = Self::load(file, halls)?;
        }
        Ok(())
    }
}

/// Logs each failure when it begins, and when all have ended.
fn report(failures: &[Error], reported: &mut Vec<String>) {
    let failures = Vec::from_iter(failures.iter().map(Error::to_string));
    for failure in failures.iter().filter(|failure| !reported.contains(failure)) {
        tracing::warn!("the feed is held up, and will catch up: {failure}");
    }
    if failures.is_empty() && !reported.is_empty() {
        tracing::info!("the feed has caught up");
    }
    *reported = failures;
}
