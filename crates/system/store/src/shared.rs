//! What the store's threads have in common.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use qgate_cell::CellId;
use qgate_priority::background::{Mutex, MutexGuard};

use crate::error::Error;
use crate::flush_queue::FlushQueue;
use crate::flushed_log::FlushedLog;
use crate::folder::DataFolder;
use crate::memo::MemoPlace;
use crate::notice::{Notice, Notifier};
use crate::services::Network;
use crate::stats::{DiskUsage, Scrubs};
use crate::stored_cell::StoredCell;

pub(crate) struct Shared {
    pub(crate) folder: DataFolder,
    pub(crate) memo: MemoPlace,
    pub(crate) queue: FlushQueue,
    /// How much of the log follows the checkpoint, with padding at a discount.
    pub(crate) backlog_bytes: AtomicU64,
    /// Whether other work takes much of the machine, as the loops last said.
    pub(crate) is_crowded: AtomicBool,
    pub(crate) usage: Mutex<DiskUsage>,
    pub(crate) scrubs: Mutex<Scrubs>,
    /// The cells that this process has opened.
    pub(crate) cells: Mutex<BTreeMap<CellId, Arc<StoredCell>>>,
    /// A node's keys, with which it signs what it stores, and checks the histories that it opens.
    pub(crate) network: OnceLock<Arc<dyn Network>>,
    flushed: Mutex<FlushedLog>,
    pub(crate) notifier: Arc<Notifier>,
    failure: OnceLock<Arc<Error>>,
    /// Keeps other processes out for as long as any thread could write.
    _lock: File,
}

impl Shared {
    pub(crate) fn new(folder: DataFolder, lock: File, memo: MemoPlace, log: FlushedLog) -> Self {
        Self {
            folder,
            memo,
            queue: FlushQueue::new(),
            backlog_bytes: AtomicU64::new(0),
            is_crowded: AtomicBool::new(false),
            usage: Mutex::default(),
            scrubs: Mutex::default(),
            cells: Mutex::default(),
            network: OnceLock::new(),
            flushed: Mutex::new(log),
            notifier: Arc::default(),
            failure: OnceLock::new(),
            _lock: lock,
        }
    }

    /// The log's state as of the last flush. Take a cell's history first, if both are needed.
    pub(crate) fn flushed(&self) -> MutexGuard<'_, FlushedLog> {
        let mut flushed = self.flushed.lock();
        flushed.catch_up();
        flushed
    }

    pub(crate) fn cells(&self) -> Vec<Arc<StoredCell>> {
        self.cells.lock().values().cloned().collect()
    }

    /// Starts a thread whose failure is the store's.
    pub(crate) fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce() -> Result<(), Error> + Send + 'static,
    ) -> JoinHandle<()> {
        let shared = Arc::clone(self);
        let work = move || work().unwrap_or_else(|error| shared.fail(error));
        let thread = thread::Builder::new().name(format!("qgate-{name}"));
        thread.spawn(work).expect("the system can start a thread")
    }

    /// Stops trusting the disk, for good, and tells the event loop to stop the node.
    fn fail(&self, error: Error) {
        self.memo.erase();
        self.queue.close();
        let error = Arc::new(error);
        if self.failure.set(Arc::clone(&error)).is_ok() {
            self.notifier.post(Notice::Failed(error));
        }
    }

    pub(crate) fn failure(&self) -> Option<&Arc<Error>> {
        self.failure.get()
    }
}
