//! The thread that writes and flushes batches. It never waits for a lock that is held for long.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::error::{Context, Error};
use crate::file_pool::FILE_BYTES;
use crate::flushed_log::FlushedBatch;
use crate::format::{Alignment, LogPosition};
use crate::log_file::LogFile;
use crate::memo::Memo;
use crate::shared::Shared;
use crate::writer::{Inbox, Notice};

/// Bounds what is unsealed, and with it the memory in use and the time that a restart takes.
const BACKLOG_BYTES_MAX: u64 = 64 << 20;
/// Padding takes no memory and little time to replay. If it counted in full, a light load's small
/// batches would start a round of sealing every few seconds.
const PADDED_PER_BACKLOG_BYTE: usize = 4;
const MEMO_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum FlushRequest {
    Flush(Vec<u8>, Arc<Inbox>),
    Stop,
}

pub(crate) struct Flusher {
    pub(crate) shared: Arc<Shared>,
    pub(crate) memo: Arc<Memo>,
    pub(crate) memo_checked_at: Instant,
    pub(crate) orders: Receiver<FlushRequest>,
    pub(crate) file: LogFile,
    pub(crate) scratch: Vec<u8>,
    pub(crate) spares: Receiver<LogFile>,
    pub(crate) position: LogPosition,
    pub(crate) flushed: Sender<FlushedBatch>,
    pub(crate) sealer: Thread,
}

impl Flusher {
    pub(crate) fn run(mut self) -> Result<(), Error> {
        let (mut waiting, mut is_stopping) = (Vec::new(), false);
        while !is_stopping && let FlushRequest::Flush(mut payload, inbox) = self.next_request() {
            waiting.push(inbox);
            // Whatever other loops have asked for meanwhile shares the flush.
            for request in self.orders.try_iter() {
                let FlushRequest::Flush(more, inbox) = request else {
                    is_stopping = true;
                    break;
                };
                payload.extend(more);
                waiting.push(inbox);
            }
            if !payload.is_empty() {
                self.wait_for_sealer();
                self.write(payload)?;
            }
            if self.shared.failure().is_some() {
                break;
            }
            waiting.drain(..).for_each(|inbox| inbox.post(Notice::Flushed));
        }
        Ok(())
    }

    /// Looks after the memo while it waits.
    fn next_request(&mut self) -> FlushRequest {
        loop {
            if self.memo_checked_at.elapsed() >= MEMO_CHECK_INTERVAL {
                self.memo_checked_at = Instant::now();
                match self.shared.memo.renew(self.position) {
                    Ok(memo) => self.memo = memo,
                    Err(error) => tracing::debug!("the next start will have to recover: {error}"),
                }
            }
            match self.orders.recv_timeout(MEMO_CHECK_INTERVAL) {
                Ok(request) => return request,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return FlushRequest::Stop,
            }
        }
    }

    /// Makes one batch durable.
    fn write(&mut self, payload: Vec<u8>) -> Result<(), Error> {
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
        self.shared.last_flush_us.store(began.elapsed().as_micros() as u64, Relaxed);
        let weight = payload.len().max(len / PADDED_PER_BACKLOG_BYTE);
        self.shared.backlog_bytes.fetch_add(weight as u64, Relaxed);
        self.memo.flushed(self.position);
        let _ = self.flushed.send((payload, self.position));
        Ok(())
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
