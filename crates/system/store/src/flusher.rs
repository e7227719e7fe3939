//! The thread that writes and flushes batches. It never waits for a lock that is held for long.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::Thread;
use std::time::{Duration, Instant};

use crate::file_pool::FILE_BYTES;
use crate::flush_queue::Flush;
use crate::flushed_log::FlushedBatch;
use crate::format::{Alignment, LogPosition, SECTOR_BYTES};
use crate::log_file::LogFile;
use crate::memo::Memo;
use crate::notice::Notice;
use crate::shared::Shared;

/// Padding takes no memory and little time to replay. If it counted in full, a light load's small
/// batches would start a round of sealing every few seconds.
const PADDED_PER_BACKLOG_BYTE: usize = 4;
/// Buffers keep this much room after a stall has swollen them.
pub(crate) const KEPT_BYTES: usize = 256 << 10;

pub(crate) struct Flusher {
    pub(crate) shared: Arc<Shared>,
    pub(crate) memo: Arc<Memo>,
    pub(crate) file: LogFile,
    pub(crate) scratch: Vec<u8>,
    pub(crate) spares: Receiver<LogFile>,
    pub(crate) position: LogPosition,
    pub(crate) flushed: Sender<FlushedBatch>,
    pub(crate) sealer: Thread,
}

impl Flusher {
    /// Frames a batch, and says where to write which bytes.
    pub(crate) fn prepare(&mut self, payload: &[u8]) -> (RawFd, u64, &[u8]) {
        let len = Alignment::Sector.framed_len(payload);
        if self.position.offset + len as u64 > FILE_BYTES
            && self.position.offset > 0
            && let Ok(spare) = self.spares.try_recv()
        {
            (self.file, self.position) = (spare, self.position.next_file());
            self.sealer.unpark();
        }
        self.scratch.clear();
        self.scratch.reserve(SECTOR_BYTES + len);
        let (start, offset) =
            (self.scratch.as_ptr().addr().wrapping_neg() % SECTOR_BYTES, self.position.offset);
        self.scratch.resize(start, 0);
        self.position.frame(payload, &mut self.scratch);
        (self.file.file.as_raw_fd(), offset, &self.scratch[start..])
    }

    pub(crate) fn finish(&mut self, flush: &mut Flush, began: Instant) {
        let took = began.elapsed();
        self.shared.queue.handle_flushed(began, took);
        let len = Alignment::Sector.framed_len(&flush.payload);
        let weight = flush.payload.len().max(len / PADDED_PER_BACKLOG_BYTE);
        self.shared.backlog_bytes.fetch_add(weight as u64, Relaxed);
        self.memo.flushed(self.position);
        let _ = self.flushed.send((flush.payload.clone(), self.position));
        flush.payload.clear();
        self.report(flush, Some(took));
    }

    pub(crate) fn report(&self, flush: &mut Flush, mut took: Option<Duration>) {
        flush.inboxes.iter().for_each(|inbox| inbox.leave(Notice::Flushed(took.take())));
        flush.inboxes.sort_unstable_by_key(Arc::as_ptr);
        flush.inboxes.dedup_by_key(|inbox| Arc::as_ptr(inbox));
        flush.inboxes.drain(..).for_each(|inbox| inbox.wake());
    }
}
