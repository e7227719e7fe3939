//! What the store's threads tell the event loops.

use std::sync::Arc;
use std::time::Duration;

use qgate_cell::CellId;
use qgate_chain::{Summary, Topic};
use qgate_priority::Mutex;
use qgate_priority::channel::{Receiver, Sender, channel};

use crate::error::Error;

/// Something that the event loop must pass on to its engine.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "few wait at a time")]
pub enum Notice {
    /// What [`LogWriter::flush`](crate::LogWriter::flush) was given is on disk, and the boot memo says so. One of the
    /// batches that shared a flush also tells how long the disk took.
    Flushed(Option<Duration>),
    /// Peers can fetch the start of a cell's chain from the store, so the engine may free it.
    Sealed {
        /// The cell.
        cell: CellId,
        /// How many records.
        len: u64,
    },
    /// History fetched from a peer is durable.
    Installed {
        /// The cell.
        cell: CellId,
        /// The fold of all its history.
        summary: Summary,
    },
    /// The history of the peer that the engine named contradicts this node's.
    Contradicted {
        /// The cell.
        cell: CellId,
        /// How many of its records were compared.
        len: u64,
        /// So does the other peer's.
        by_both: bool,
    },
    /// Something belongs in a cell's chain.
    Note {
        /// The cell.
        cell: CellId,
        /// What kind of thing happened.
        topic: Topic,
        /// The details.
        text: String,
    },
    /// The disk has failed, and no flush will finish from now on. The node must stop.
    Failed(Arc<Error>),
}

/// Where the store's threads leave [`Notice`]s for one [`LogWriter`](crate::LogWriter).
pub(crate) struct Inbox {
    notices: Sender<Notice>,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Gives a notice to every writer. An engine ignores those about cells that it lacks.
#[derive(Default)]
pub(crate) struct Notifier(Mutex<Writers>);

#[derive(Default)]
struct Writers {
    inboxes: Vec<Arc<Inbox>>,
    /// What happened before there was a writer.
    early: Vec<Notice>,
}

impl Inbox {
    pub(crate) fn new(wake: impl Fn() + Send + Sync + 'static) -> (Arc<Self>, Receiver<Notice>) {
        let (notices, receiver) = channel();
        (Arc::new(Self { notices, wake: Box::new(wake) }), receiver)
    }

    fn post(&self, notice: Notice) {
        self.leave(notice);
        self.wake();
    }

    pub(crate) fn leave(&self, notice: Notice) {
        // A writer that is gone needs no notice.
        let _ = self.notices.send(notice);
    }

    pub(crate) fn wake(&self) {
        (self.wake)();
    }
}

impl Notifier {
    pub(crate) fn post(&self, notice: Notice) {
        let mut writers = self.0.lock();
        writers.inboxes.iter().for_each(|inbox| inbox.post(notice.clone()));
        if writers.inboxes.is_empty() {
            writers.early.push(notice);
        }
    }

    /// Adds a writer, and returns how many came before it.
    pub(crate) fn add(&self, inbox: Arc<Inbox>) -> usize {
        let mut writers = self.0.lock();
        writers.early.drain(..).for_each(|notice| inbox.post(notice));
        writers.inboxes.push(inbox);
        writers.inboxes.len() - 1
    }
}
