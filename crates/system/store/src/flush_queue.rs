//! Where the loops leave their batches for the flush thread, which sleeps until a flush is due.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::flusher::Flusher;
use crate::notice::Inbox;
use crate::schedule::{Demand, Schedule};

/// Its lock is never held across a system call.
pub(crate) struct FlushQueue {
    state: Mutex<State>,
}

/// The batches that share a flush.
#[derive(Default)]
pub(crate) struct Flush {
    pub(crate) payload: Vec<u8>,
    /// Where to report each batch.
    pub(crate) inboxes: Vec<Arc<Inbox>>,
    demand: Option<Demand>,
}

struct State {
    next: Flush,
    schedule: Schedule,
    /// Gone while a flush is under way.
    flusher: Option<Flusher>,
    /// What the last flush had to wait for.
    last: Option<Demand>,
    is_closed: bool,
}

impl FlushQueue {
    pub(crate) fn new() -> Self {
        let (next, schedule) = (Flush::default(), Schedule::new(Instant::now()));
        let state = State { next, schedule, flusher: None, last: None, is_closed: false };
        Self { state: Mutex::new(state) }
    }

    pub(crate) fn push(&self, payload: &[u8], demand: Demand, inbox: &Arc<Inbox>) {
        let mut state = self.lock();
        if state.is_closed {
            return;
        }
        state.next.payload.extend_from_slice(payload);
        state.next.inboxes.push(Arc::clone(inbox));
        let demand = state.next.demand.map_or(demand, |earlier| earlier.and(demand));
        state.next.demand = Some(demand);
    }

    /// Takes no more batches, and has the others flushed at once.
    pub(crate) fn close(&self) {
        self.lock().is_closed = true;
        self.lock().flusher = None;
    }

    pub(crate) fn due_at(&self) -> Option<Instant> {
        self.lock().due_at()
    }

    pub(crate) fn take_due(&self, flush: &mut Flush) -> Option<Flusher> {
        let mut state = self.lock();
        state.due_at().filter(|&at| at <= Instant::now())?;
        state.last = state.next.demand.take();
        std::mem::swap(&mut state.next, flush);
        state.flusher.take()
    }

    pub(crate) fn give_back(&self, flusher: Flusher) {
        self.lock().flusher = Some(flusher);
    }

    /// Tells the schedule about the flush that [`Self::take_due`] gave out.
    pub(crate) fn handle_flushed(&self, began: Instant, took: Duration) {
        let mut state = self.lock();
        let writes = state.last.map_or(0, |last| last.writes);
        state.schedule.handle_flush(began, took, writes);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn due_at(&self) -> Option<Instant> {
        self.flusher.as_ref().and(self.next.demand).map(|demand| self.schedule.due_at(demand))
    }
}
