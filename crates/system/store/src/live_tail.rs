//! Gives a node's own searches the unsealed records from memory, so that none replays the log.

use std::sync::Arc;
use std::thread;

use qgate_cell::CellId;
use qgate_priority::channel::{Sender, channel};

use crate::format::RecordBuffer;
use crate::shared::Shared;

/// Runs of committed records, oldest first. The cell's history reaches at least the first.
pub type LiveTail = Vec<Arc<RecordBuffer>>;

/// A thread that copies tails. A search runs at the lowest priority, so on a busy machine it would
/// keep the sealer waiting if it took the log's lock itself.
pub(crate) struct TailCopier(Sender<(Arc<Shared>, CellId, Sender<LiveTail>)>);

impl TailCopier {
    pub(crate) fn start() -> Self {
        let (sender, requests) = channel::<(Arc<Shared>, CellId, Sender<LiveTail>)>();
        let work = move || {
            qgate_priority::lower(crate::sealer::NICENESS);
            for (shared, cell, answer) in requests.iter() {
                let tail = copy(&shared, cell);
                // Once its caller has the answer, this thread must not keep the folder locked.
                drop(shared);
                answer.send(tail).expect("the caller waits for it");
            }
        };
        let thread = thread::Builder::new().name("qgate-tails".into());
        thread.spawn(work).expect("the system can start a thread");
        Self(sender)
    }

    pub(crate) fn copy(&self, shared: &Arc<Shared>, cell: CellId) -> LiveTail {
        let (answer, answered) = channel();
        self.0.send((Arc::clone(shared), cell, answer)).expect("the thread outlives its channel");
        answered.recv().expect("the thread answers every request")
    }
}

fn copy(shared: &Shared, cell: CellId) -> LiveTail {
    let flushed = shared.flushed();
    let sealing = shared.cells.lock().get(&cell).and_then(|stored| stored.sealing());
    let logged = flushed.state.cells.get(&cell).map(|log| Arc::new(log.copy_committed()));
    sealing.into_iter().chain(logged).collect()
}
