//! A flush that an event loop submits itself. Whichever loop finds one due does so for all.

#![expect(unsafe_code, reason = "the kernel reads a buffer after the call has returned")]

use std::io;
use std::time::Instant;

use io_uring::{IoUring, opcode, types};
use rustix::io::ReadWriteFlags;

use crate::error::{Context, Error};
use crate::flush_queue::Flush;
use crate::flusher::Flusher;
use crate::shared::Shared;

pub(crate) struct Ring {
    pub(crate) uring: IoUring,
    flush: Flush,
    /// The log, while this loop writes to it, with the write's start and length.
    writing: Option<(Flusher, Instant, usize)>,
}

impl Ring {
    pub(crate) fn new() -> Self {
        let uring = IoUring::new(2).expect("io_uring is allowed");
        Self { uring, flush: Flush::default(), writing: None }
    }

    /// Reports a flush that has ended, and starts the next if it's due.
    pub(crate) fn drive(&mut self, shared: &Shared) -> Result<(), Error> {
        if let Some(done) = self.uring.completion().next() {
            let (mut flusher, began, len) = self.writing.take().expect("one was submitted");
            if done.result() != len as i32 {
                let cause = io::Error::from_raw_os_error(-done.result());
                return Err(cause).context("flush", &shared.folder.log());
            }
            flusher.finish(&mut self.flush, began);
            shared.queue.give_back(flusher);
        }
        let Some(mut flusher) =
            self.writing.is_none().then(|| shared.queue.take_due(&mut self.flush)).flatten()
        else {
            return Ok(());
        };
        if self.flush.payload.is_empty() {
            flusher.report(&mut self.flush, None);
            shared.queue.give_back(flusher);
            return Ok(());
        }
        let (file, offset, bytes) = flusher.prepare(&self.flush.payload);
        let (began, len) = (Instant::now(), bytes.len());
        let write = opcode::Write::new(types::Fd(file), bytes.as_ptr(), len as u32).offset(offset);
        let write = write.rw_flags(ReadWriteFlags::DSYNC.bits() as i32).build();
        // SAFETY: `writing` keeps the file and the buffer until the write has ended.
        unsafe { self.uring.submission().push(&write) }.expect("only one is under way");
        self.writing = Some((flusher, began, len));
        self.uring.submit().map(drop).context("flush", &shared.folder.log())
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        let _ = self.uring.submit_and_wait(self.writing.iter().len());
    }
}
