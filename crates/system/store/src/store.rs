//! Opens a data folder, and owns the threads that work on it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::JoinHandle;

use qgate_cell::{CellId, KeptKey, Restored};
use qgate_history::Folder;
use qgate_priority::background::Mutex;
use qgate_priority::channel::channel;

use crate::error::{Context, Error};
use crate::file_pool::FilePool;
use crate::flushed_log::FlushedLog;
use crate::flusher::Flusher;
use crate::folder::DataFolder;
use crate::format::{BatchSigner, Owner};
use crate::live_tail::{LiveTail, TailCopier};
use crate::memo::MemoNotes;
use crate::old_losses;
use crate::parallel;
use crate::sealer::{self, Sealer};
use crate::services::Network;
use crate::shared::Shared;
use crate::startup::{self, Start};
use crate::stats::{DiskUsage, Stats};
use crate::stored_cell::StoredCell;
use crate::writer::LogWriter;

/// The environment variable that names the boot memo's folder.
pub const MEMO_DIR_VARIABLE: &str = "QGATE_MEMO_DIR";

const MEMO_DIR_DEFAULT: &str = "/dev/shm";

/// Which folder to open, and for whom.
#[derive(Clone, Debug)]
pub struct Options {
    /// The data folder. It's made if it doesn't exist.
    pub dir: PathBuf,
    /// The plant's id.
    pub plant: String,
    /// The node's name.
    pub node: String,
    /// Where the boot memo is kept. The default is [`MEMO_DIR_VARIABLE`], or else `/dev/shm`.
    pub memo_dir: Option<PathBuf>,
    /// How many [`LogWriter`]s it will have at most.
    pub writers: usize,
}

/// An open data folder. Dropping the last clone without [`close`](Self::close) is as safe as a
/// crash, and leaves the same behind.
#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    shared: Arc<Shared>,
    boot: u64,
    /// What start-up found wrong with the log.
    report: Option<String>,
    notes: Mutex<MemoNotes>,
    /// Histories that are open but not restored yet, each with what was wrong with it.
    prepared: Mutex<HashMap<CellId, (StoredCell, Option<String>)>>,
    tails: TailCopier,
    threads: Mutex<Option<[JoinHandle<()>; 2]>>,
    sealer_order: Arc<AtomicU8>,
}

impl Store {
    /// Takes the folder, recovers its log, and starts the flush thread and the sealer.
    ///
    /// A damaged log is no error: it's kept as evidence, and [`Self::restore`] reports it.
    /// Without a node's keys it signs nothing and checks no signature, which suits only tools.
    pub fn open(options: Options) -> Result<Self, Error> {
        Self::open_as(options, None)
    }

    /// The same for a node, which signs all that it stores, and believes nothing else of its disk.
    pub fn open_with_keys(options: Options, keys: impl Network) -> Result<Self, Error> {
        Self::open_as(options, Some(Arc::new(keys)))
    }

    fn open_as(options: Options, keys: Option<Arc<dyn Network>>) -> Result<Self, Error> {
        let Options { dir, plant, node, memo_dir, writers } = options;
        let folder = DataFolder(std::path::absolute(&dir).context("find", &dir)?);
        let lock = folder.lock()?;
        let memo_dir = memo_dir
            .or_else(|| {
                std::env::var_os(MEMO_DIR_VARIABLE).filter(|dir| !dir.is_empty()).map(Into::into)
            })
            .unwrap_or_else(|| MEMO_DIR_DEFAULT.into());
        let Start { mut state, memo, boot, report } =
            startup::start(&folder, Owner { plant, node }, memo_dir, writers, keys.as_ref())?;

        let position = state.position;
        let (mut spares, files) = FilePool::new(folder.clone(), position.file);
        spares.recycle(position.file, position.file)?;
        // The sealer makes the other spare files.
        spares.fill_up_to(position.file + 1)?;
        let file = files.recv().expect("the first file is ready");
        state.has_files = true;
        folder.save(&state, keys.as_ref())?;

        let notes = Mutex::new(memo.current().notes());
        let (flushed, flushes) = channel();
        let shared =
            Arc::new(Shared::new(folder, lock, memo, FlushedLog { state, batches: flushes }));
        keys.into_iter().for_each(|keys| _ = shared.network.set(keys));
        DiskUsage::sample(&shared)?;
        let sealer_order = Arc::new(AtomicU8::new(sealer::GO_ON));
        let sealer =
            Sealer::new(Arc::clone(&shared), spares, (position, boot), Arc::clone(&sealer_order));
        let sealer = shared.spawn("seal", move || sealer.run());
        let flusher = Flusher {
            shared: Arc::clone(&shared),
            memo: shared.memo.current(),
            file,
            scratch: Vec::new(),
            spares: files,
            position,
            signer: BatchSigner::default(),
            flushed,
            sealer: sealer.thread().clone(),
        };
        let threads = Mutex::new(Some([shared.spawn("flush", move || flusher.run()), sealer]));
        Ok(Self(Arc::new(Inner {
            shared,
            boot,
            report,
            notes,
            prepared: Mutex::default(),
            tails: TailCopier::start(),
            threads,
            sealer_order,
        })))
    }

    /// For [`Identity::boot`](qgate_cell::Identity::boot): the last process's number if the boot
    /// memo vouches for this very disk, and otherwise a new one.
    pub fn boot(&self) -> u64 {
        self.0.boot
    }

    /// An engine's journal. Other threads call `wake` when it has a notice.
    ///
    /// # Panics
    ///
    /// If it's called more often than [`Options::writers`] allows.
    pub fn log(&self, wake: impl Fn() + Send + Sync + 'static) -> LogWriter {
        LogWriter::new(Arc::clone(&self.0.shared), wake)
    }

    /// Opens the histories of many cells at once, so that [`Self::restore`] finds them ready.
    pub fn prepare<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> Result<(), Error> {
        let Inner { shared, prepared, .. } = &*self.0;
        let is_open =
            |cell| shared.cells.lock().contains_key(&cell) || prepared.lock().contains_key(&cell);
        let names = names.into_iter().filter(|name| !is_open(CellId::of(name))).collect();
        parallel::try_for_each(names, parallel::THREADS_MAX, |name| {
            let opened = StoredCell::open(shared, name)?;
            prepared.lock().insert(CellId::of(name), opened);
            Ok(())
        })
    }

    /// Opens a cell, which the engine gets notices about from now on. This waits for the disk.
    ///
    /// To open a cell again after [`Self::release`], let the journal finish a flush first.
    pub fn restore(&self, name: &str) -> Result<Restored, Error> {
        let shared = &self.0.shared;
        let cell = CellId::of(name);
        let known = shared.cells.lock().get(&cell).cloned();
        // A cell that comes back must learn what became of the writes it had when it was released.
        let notes = match known {
            Some(_) => shared.memo.current().notes().remove(&cell),
            None => self.0.notes.lock().remove(&cell),
        };
        let (stored, damage) = match known {
            Some(stored) => (stored, None),
            None => {
                let prepared = self.0.prepared.lock().remove(&cell);
                let (stored, damage) =
                    prepared.map_or_else(|| StoredCell::open(shared, name), Ok)?;
                (Arc::new(stored), damage)
            }
        };
        old_losses::retire_heads(shared, &stored)?;
        let mut restored = stored.restore(shared)?;
        let notes = notes.unwrap_or_default();
        (restored.notes, restored.noted_era) = (notes.writes, notes.era);
        self.0.report.iter().for_each(|report| stored.note(report.clone()));
        damage.into_iter().for_each(|damage| stored.report(damage));
        shared.cells.lock().insert(cell, stored);
        Ok(restored)
    }

    /// Stops the notices about a cell that has left the engine. All that is stored of it stays.
    pub fn release(&self, cell: CellId) {
        self.0.shared.cells.lock().get(&cell).inspect(|stored| stored.release());
    }

    /// Has what a crash left in the log of a cell that isn't in the engine go into its history, by the
    /// next clean stop at the latest. Only the records of a cell that has been opened are sealed.
    pub fn gather(&self, name: &str) -> Result<(), Error> {
        let cell = CellId::of(name);
        let was_opened = self.0.shared.cells.lock().contains_key(&cell);
        if !was_opened && self.tail(cell).iter().any(|run| run.size() > 0) {
            self.restore(name)?;
            self.release(cell);
        }
        Ok(())
    }

    /// Whether an archive was copied into a cell's empty history after that was opened.
    pub fn has_unread_archive(&self, cell: CellId) -> Result<bool, Error> {
        let stored = self.0.shared.cells.lock().get(&cell).cloned();
        let Some(stored) = stored.filter(|it| it.history.lock().summary().is_empty()) else {
            return Ok(false);
        };
        Ok(Folder(stored.path.clone()).has_archived_files()?)
    }

    /// What the engines have kept of a cell, as of the last flush.
    pub fn kept(&self, cell: CellId) -> Vec<(KeptKey, Box<[u8]>)> {
        let flushed = self.0.shared.flushed();
        flushed.state.cells.get(&cell).into_iter().flat_map(|log| log.kept.clone()).collect()
    }

    /// The data folder.
    pub fn dir(&self) -> &Path {
        &self.0.shared.folder.0
    }

    /// What [`read_tail`](crate::read_tail) would find of one cell. This doesn't wait for the disk.
    ///
    /// Call it before opening the history, which only grows, and skip the records that it holds.
    pub fn tail(&self, cell: CellId) -> LiveTail {
        self.0.tails.copy(&self.0.shared, cell)
    }

    /// How the disk is doing. This doesn't wait for it.
    pub fn stats(&self) -> Stats {
        Stats::of(&self.0.shared)
    }

    /// Finishes the flushes that were ordered, seals all that is committed, and stops.
    pub fn close(&self) -> Result<(), Arc<Error>> {
        self.0.stop(sealer::FINISH);
        self.0.shared.failure().cloned().map_or(Ok(()), Err)
    }

    pub(crate) fn shared(&self) -> Arc<Shared> {
        Arc::clone(&self.0.shared)
    }
}

impl Inner {
    fn stop(&self, sealer_order: u8) {
        let Some([flusher, sealer]) = self.threads.lock().take() else { return };
        self.shared.queue.close();
        flusher.join().expect("the flush thread doesn't panic");
        self.sealer_order.store(sealer_order, Ordering::Release);
        sealer.thread().unpark();
        sealer.join().expect("the sealer doesn't panic");
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.stop(sealer::ABANDON);
    }
}
