//! The thread that writes and flushes batches. It never waits for a lock that is held for long.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use qgate_priority::channel::{Receiver, Sender};

use crate::disk_core::DiskCore;
use crate::error::{Context, Error};
use crate::file_pool::FILE_BYTES;
use crate::flush_queue::{Flush, Wake};
use crate::flushed_log::FlushedBatch;
use crate::format::{Alignment, BatchSigner, LogPosition};
use crate::log_file::LogFile;
use crate::memo::Memo;
use crate::notice::Notice;
use crate::shared::Shared;
use crate::vouching;

/// Bounds what is unsealed, and with it the memory in use and the time that a restart takes.
const BACKLOG_BYTES_MAX: u64 = 64 << 20;
/// Padding takes no memory and little time to replay. If it counted in full, a light load's small
/// batches would start a round of sealing every few seconds.
const PADDED_PER_BACKLOG_BYTE: usize = 4;
/// Buffers keep this much room after a stall has swollen them.
pub(crate) const KEPT_BYTES: usize = 256 << 10;
const MEMO_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Flusher {
    pub(crate) shared: Arc<Shared>,
    pub(crate) memo: Arc<Memo>,
    pub(crate) file: LogFile,
    pub(crate) scratch: Vec<u8>,
    pub(crate) spares: Receiver<LogFile>,
    pub(crate) position: LogPosition,
    pub(crate) signer: BatchSigner,
    pub(crate) flushed: Sender<FlushedBatch>,
    pub(crate) sealer: Thread,
}

impl Flusher {
    pub(crate) fn run(mut self) -> Result<(), Error> {
        let (mut flush, mut check_at) = (Flush::default(), Instant::now() + MEMO_CHECK_INTERVAL);
        let mut disk_core = DiskCore::of(&self.shared.folder.log());
        loop {
            let is_crowded = self.shared.is_crowded.load(Relaxed);
            let is_queued = disk_core.as_mut().is_some_and(|it| it.follow(is_crowded));
            match self.shared.queue.wait(&mut flush, check_at) {
                Wake::Due => self.flush(&mut flush, is_queued)?,
                Wake::Idle => {
                    self.check_memo();
                    check_at = Instant::now() + MEMO_CHECK_INTERVAL;
                }
                Wake::Closed => return Ok(()),
            }
        }
    }

    /// Flushes and reports the batches, and leaves `flush` empty.
    fn flush(&mut self, flush: &mut Flush, is_queued: bool) -> Result<(), Error> {
        let mut took = None;
        if !flush.payload.is_empty() {
            self.wait_for_sealer();
            // The sealer gets a copy without spare room, since it may hold thousands.
            let payload = match self.shared.network.get() {
                Some(keys) => self.signer.payload(self.position, &flush.payload, |digest| {
                    vouching::sign_digest(&**keys, digest)
                }),
                None => flush.payload.clone(),
            };
            flush.payload.clear();
            flush.payload.shrink_to(KEPT_BYTES);
            took = self
                .shared
                .failure()
                .is_none()
                .then(|| self.write(payload, is_queued))
                .transpose()?;
        }
        if self.shared.failure().is_none() {
            flush.inboxes.iter().for_each(|inbox| inbox.leave(Notice::Flushed(took.take())));
            flush.inboxes.sort_unstable_by_key(Arc::as_ptr);
            flush.inboxes.dedup_by_key(|inbox| Arc::as_ptr(inbox));
            flush.inboxes.iter().for_each(|inbox| inbox.wake());
        }
        flush.inboxes.clear();
        Ok(())
    }

    fn check_memo(&mut self) {
        match self.shared.memo.renew(self.position) {
            Ok(memo) => self.memo = memo,
            Err(error) => tracing::debug!("the next start will have to recover: {error}"),
        }
    }

    /// Makes one batch durable, and says how long the disk took.
    fn write(&mut self, payload: Vec<u8>, is_queued: bool) -> Result<Duration, Error> {
        let len = Alignment::Sector.framed_len(&payload);
        let end = self.position.offset + len as u64;
        // Without a spare the file grows, which is slower than overwriting but needs no waiting.
        if end > FILE_BYTES
            && self.position.offset > 0
            && let Ok(spare) = self.spares.try_recv()
        {
            (self.file, self.position) = (spare, self.position.next_file());
            self.sealer.unpark();
        }
        let began = Instant::now();
        let frame = |out: &mut Vec<u8>| self.position.frame(&payload, out);
        if let Err(cause) = self.file.append(len, &mut self.scratch, frame) {
            return Err(cause).context("flush", &self.shared.folder.file(self.position.file));
        }
        let took = began.elapsed();
        self.scratch.clear();
        self.scratch.shrink_to(KEPT_BYTES);
        self.shared.queue.handle_flushed(began, took, is_queued);
        let weight = payload.len().max(len / PADDED_PER_BACKLOG_BYTE);
        self.shared.backlog_bytes.fetch_add(weight as u64, Relaxed);
        self.memo.flushed(self.position);
        let _ = self.flushed.send((payload, self.position));
        Ok(took)
    }

    /// If the sealer is hopelessly behind, the node acts as one with a slow disk.
    fn wait_for_sealer(&self) {
        while self.shared.backlog_bytes.load(Relaxed) > BACKLOG_BYTES_MAX
            && self.shared.failure().is_none()
        {
            thread::sleep(Duration::from_millis(1));
        }
    }
}
