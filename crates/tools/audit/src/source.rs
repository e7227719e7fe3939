//! A place that holds chains: a node's folder, an archive or an export.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use qgate_cell::CellId;
use qgate_config::{Plant, PlantId, PublicKeys};
use qgate_history::{FileName, Flaw, SignedHead, Snapshot};
use qgate_store::{Owner, Store, Tail};

use crate::chain::Chain;
use crate::error::{Error, at, unknown_name};
use crate::export::{self, Export};
use crate::location::Location;
use crate::release_file::ReleaseFile;
use crate::revisions::StoredRevisions;
use crate::signers::{Signers, signed_part};

/// A sound node has flushed a record, and its knowledge that it is committed, well within this.
pub(crate) const FLUSH_WAIT: Duration = Duration::from_millis(1500);

/// A place that holds chains, as it was when it was opened.
pub struct Source {
    location: Location,
    archive: Option<Location>,
    cells: Vec<String>,
    contents: Contents,
    /// Set once a node's question has turned to the archive.
    archive_turn: OnceLock<Option<ArchiveTurn>>,
}

/// One of a node's places for questions that read its archive. A share may hang for good, so they
/// are fewer than its places for all questions.
struct ArchiveTurn;

const ARCHIVE_TURNS_MAX: usize = 12;
static ARCHIVE_TURNS: AtomicUsize = AtomicUsize::new(0);

enum Contents {
    Node {
        histories: PathBuf,
        log: Box<Tail>,
    },
    /// The folder of this process's own node, whose log is in memory and is always up to date.
    OwnNode(Store),
    Archive,
    Export(Box<Export>),
}

impl Source {
    /// Opens whatever is at `location`. A node's released segments are read from `archive`.
    pub fn open(location: &Location, archive: Option<&Location>) -> Result<Self, Error> {
        if let Some(path) = archive.and_then(Location::path) {
            fs::read_dir(path).map_err(at(path.display()))?;
        }
        let folders = [Some(location), archive].into_iter().flatten().filter_map(Location::path);
        for folder in folders.filter(|it| it.is_dir()) {
            qgate_store::confirmed_level(folder)?;
        }
        let (cells, contents) = match location.path() {
            Some(path) if path.is_file() => {
                let file = fs::File::open(path).map_err(at(location))?;
                return Self::of_export(location, export::lines(file));
            }
            Some(path) if is_node_folder(path) => {
                // The log comes first: whatever leaves it meanwhile is then in the histories.
                let log = Box::new(qgate_store::read_tail(path)?);
                (cells_in(path)?, Contents::Node { histories: histories(path), log })
            }
            _ => (archived_cells(location)?, Contents::Archive),
        };
        Ok(Self {
            location: location.clone(),
            archive: archive.cloned(),
            cells,
            contents,
            archive_turn: OnceLock::new(),
        })
    }

    /// Opens the folder that this process has open as `store`.
    pub fn of_store(store: &Store) -> Result<Self, Error> {
        let (cells, contents) = (cells_in(store.dir())?, Contents::OwnNode(store.clone()));
        Ok(Self {
            location: store.dir().into(),
            archive: None,
            cells,
            contents,
            archive_turn: OnceLock::new(),
        })
    }

    /// Reads an export from its `lines`, which messages will say is at `location`.
    pub(crate) fn of_export(
        location: &Location,
        lines: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> Result<Self, Error> {
        let export = Box::new(Export::read(&location.to_string(), lines)?);
        let (cells, contents) = (vec![export.signers.cell.clone()], Contents::Export(export));
        Ok(Self {
            location: location.clone(),
            archive: None,
            cells,
            contents,
            archive_turn: OnceLock::new(),
        })
    }

    /// Opens the same place again, to see what is new.
    pub fn reopen(&self) -> Result<Self, Error> {
        match &self.contents {
            Contents::OwnNode(store) => Self::of_store(store),
            _ => Self::open(&self.location, self.archive.as_ref()),
        }
    }

    /// The names of its cells, in order.
    pub fn cells(&self) -> &[String] {
        &self.cells
    }

    /// The plant's revisions that lie beside its chains.
    pub fn revisions(&self) -> StoredRevisions {
        StoredRevisions::of([&self.location].into_iter().chain(&self.archive))
    }

    /// Whether this is a node's data folder.
    pub fn is_node_folder(&self) -> bool {
        matches!(self.contents, Contents::Node { .. } | Contents::OwnNode(_))
    }

    /// Whether this is an archive.
    pub fn is_archive(&self) -> bool {
        matches!(self.contents, Contents::Archive)
    }

    /// The proper spelling of a cell's name that a user gave.
    pub fn named_cell(&self, name: &str) -> Result<String, Error> {
        let logged = self.log().is_some_and(|log| log.cells.contains_key(&CellId::of(name)));
        if logged || self.cells.iter().any(|cell| cell == name) {
            return Ok(name.to_owned());
        }
        let known = self.cells.iter().find(|cell| cell.eq_ignore_ascii_case(name)).cloned();
        known.ok_or_else(|| Error::UnknownCell(unknown_name(self, "cell", name, &self.cells)))
    }

    /// The chain of a cell that a user named.
    pub fn chain(&self, cell: &str) -> Result<Chain, Error> {
        let cell = &self.named_cell(cell)?;
        match &self.contents {
            Contents::Export(export) => export.signed_by(&export.signers),
            Contents::Archive => self.chain_or_empty(cell).map(signed_part),
            _ => self.chain_or_empty(cell),
        }
    }

    /// The same, once it has `len` records or `deadline` has passed. Only a running node's own
    /// folder is waited for, whose disk is always a little behind what the node knows.
    pub(crate) fn chain_reaching(
        &self,
        cell: &str,
        len: u64,
        deadline: Instant,
    ) -> Result<Chain, Error> {
        self.await_chain(cell, deadline, |chain| Ok(chain.range().end >= len))
    }

    /// The same, for any condition.
    pub(crate) fn await_chain(
        &self,
        cell: &str,
        deadline: Instant,
        is_ready: impl Fn(&Chain) -> Result<bool, Error>,
    ) -> Result<Chain, Error> {
        const PAUSE: Duration = Duration::from_millis(40);
        loop {
            let chain = self.chain(cell)?;
            let may_grow = matches!(self.contents, Contents::OwnNode(_));
            if !may_grow || Instant::now() >= deadline || is_ready(&chain)? {
                return Ok(chain);
            }
            thread::sleep(PAUSE);
        }
    }

    /// Refuses an export that two of its cell's nodes in `plant` haven't signed. Without the plant's
    /// keys, it can only be held against those that it carries.
    pub fn check_signers(&self, plant: &Plant) -> Result<(), Error> {
        let Some(export) = self.export().filter(|_| plant.keys.exists()) else { return Ok(()) };
        let keys = PublicKeys::load(plant)?;
        self.check_plant(&keys)?;
        let signers =
            Signers::of(&plant.clone().placed().map_err(Box::new)?, &keys, &export.signers.cell);
        export.signed_by(&signers).map(drop)
    }

    /// The chain of a cell that the plant file or a folder's listing named.
    pub(crate) fn chain_or_empty(&self, cell: &str) -> Result<Chain, Error> {
        self.chain_with(cell, self.archive.as_ref())
    }

    /// A node's own `chain` with the records that it has released, if it can read them at `place`.
    pub(crate) fn with_archive(&self, place: &str, chain: &Chain) -> Result<Option<Chain>, Error> {
        let first = chain.range().start;
        let is_on_node = matches!(self.contents, Contents::OwnNode(_));
        if first > 0 && is_on_node && self.archive_turn.get_or_init(ArchiveTurn::take).is_none() {
            let cure = "try again, and see that the archive answers";
            return Err(Error::Refused(format!(
                "too many of this node's queries are waiting for {place}; {cure}"
            )));
        }
        let open = || {
            let whole = self.chain_with(chain.cell(), Some(&place.parse()?))?;
            let own = chain.snapshot().summary_at(first)?.head();
            // A pruned archive may have nothing that the node lacks.
            match whole.range().start == first || whole.hash_at(first)? == Some(own) {
                true => Ok(whole.trusting(chain.outliners.as_deref().cloned())),
                false => Err(Error::Refused("it holds another chain".into())),
            }
        };
        let warn =
            |error: &Error| tracing::warn!(cell = chain.cell(), "can't search {place}: {error}");
        Ok((first > 0).then(open).and_then(|it| it.inspect_err(warn).ok()))
    }

    fn chain_with(&self, cell: &str, archive: Option<&Location>) -> Result<Chain, Error> {
        let open = |histories: &Path| {
            let snapshot = Snapshot::open(&histories.join(cell))?;
            Ok::<_, Error>(match archive {
                Some(archive) => snapshot.with_archive(archive.storage(cell))?,
                None => snapshot,
            })
        };
        let folder = self.location.path().filter(|_| self.is_node_folder());
        // A node doesn't start on a damaged file, and that is no reason to withhold its records.
        let releases = folder.map(ReleaseFile::load);
        let chain = |snapshot| {
            let mut chain = Chain::new(cell, self.to_string(), snapshot);
            chain.revisions = self.revisions();
            match &releases {
                Some(Ok(releases)) => chain.released_since = releases.open_since(cell),
                Some(Err(_)) => {
                    chain.damaged(Flaw::Corrupt("list of releases").at(chain.range().end));
                }
                None => {}
            }
            chain
        };
        Ok(match &self.contents {
            Contents::Archive => chain(Snapshot::of_archive(self.location.storage(cell))?),
            Contents::Export(export) => export.chain.clone(),
            Contents::Node { histories, log } => {
                let mut chain = chain(open(histories)?);
                log.cells.get(&CellId::of(cell)).into_iter().for_each(|tail| chain.extend(tail));
                chain
            }
            Contents::OwnNode(store) => {
                let tail = store.tail(CellId::of(cell));
                let mut chain = chain(open(&histories(store.dir()))?);
                tail.iter().for_each(|run| chain.extend(run));
                chain
            }
        })
    }

    /// Refuses a folder or an export of another plant than the one that has these keys.
    pub fn check_plant(&self, keys: &PublicKeys) -> Result<(), Error> {
        let found = match &self.contents {
            Contents::Node { log, .. } => log.owner.plant.clone(),
            Contents::Export(export) => PlantId(export.signers.plant).to_string(),
            Contents::OwnNode(_) | Contents::Archive => String::new(),
        };
        let wanted = keys.plant_id().to_string();
        if found.is_empty() || found == wanted {
            return Ok(());
        }
        Err(Error::ForeignPlant { place: self.to_string(), found, wanted })
    }

    pub(crate) fn location(&self) -> &Location {
        &self.location
    }

    /// The node whose folder this is.
    pub(crate) fn owner(&self) -> Option<&Owner> {
        self.log().map(|log| &log.owner)
    }

    /// What is wrong with a node's write-ahead log.
    pub(crate) fn log_damage(&self) -> Option<qgate_store::LogDamage> {
        self.log()?.damage
    }

    pub(crate) fn export(&self) -> Option<&Export> {
        match &self.contents {
            Contents::Export(export) => Some(export),
            _ => None,
        }
    }

    pub(crate) fn log(&self) -> Option<&Tail> {
        match &self.contents {
            Contents::Node { log, .. } => Some(log),
            _ => None,
        }
    }
}

impl ArchiveTurn {
    fn take() -> Option<Self> {
        let add = |taken| (taken < ARCHIVE_TURNS_MAX).then_some(taken + 1);
        ARCHIVE_TURNS.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Self)
    }
}

impl Drop for ArchiveTurn {
    fn drop(&mut self) {
        ARCHIVE_TURNS.fetch_sub(1, Relaxed);
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.location.fmt(f)
    }
}

/// Each cell's newest heads in a node's folder. A [`Source`] opened later holds all their records.
pub(crate) fn newest_heads(
    location: &Location,
) -> Result<BTreeMap<String, Vec<SignedHead>>, Error> {
    let mut heads = BTreeMap::new();
    if let Some(path) = location.path().filter(|path| is_node_folder(path)) {
        for cell in cells_in(path)? {
            let snapshot = Snapshot::open(&histories(path).join(&cell))?;
            heads.insert(cell, snapshot.newest_heads().to_vec());
        }
    }
    Ok(heads)
}

pub(crate) fn is_node_folder(path: &Path) -> bool {
    path.join("owner").is_file() || path.join("log/checkpoint").is_file()
}

/// A node that stops cleanly leaves no log files, so without any it isn't running.
pub(crate) fn may_be_running(node_folder: &Path) -> bool {
    let mut files = fs::read_dir(node_folder.join("log")).into_iter().flatten().flatten();
    files.any(|file| file.path().extension().is_some_and(|extension| extension == "wal"))
}

pub(crate) fn histories(node_folder: &Path) -> PathBuf {
    node_folder.join("history")
}

fn cells_in(node_folder: &Path) -> Result<Vec<String>, Error> {
    let histories = histories(node_folder);
    if histories.exists() { Location::from(&*histories).folders() } else { Ok(Vec::new()) }
}

fn archived_cells(archive: &Location) -> Result<Vec<String>, Error> {
    let mut cells = Vec::new();
    for cell in archive.folders()? {
        if archive
            .storage(&cell)
            .list()?
            .iter()
            .any(|name| matches!(name, FileName::Segment(_) | FileName::Part(..)))
        {
            cells.push(cell);
        }
    }
    if cells.is_empty() { Err(Error::NoChains(archive.to_string())) } else { Ok(cells) }
}
