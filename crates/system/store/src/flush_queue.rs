//! Where the loops leave their batches for the flush thread, which sleeps until a flush is due.

use std::sync::Arc;
use std::time::{Duration, Instant};

use qgate_priority::{Bell, Mutex, MutexGuard};

use crate::notice::Inbox;
use crate::schedule::{Demand, Schedule};

/// Its lock is never held across a system call.
pub(crate) struct FlushQueue {
    state: Mutex<State>,
    alarm: Bell,
}

/// The batches that share a flush.
#[derive(Default)]
pub(crate) struct Flush {
    pub(crate) payload: Vec<u8>,
    /// Where to report each batch.
    pub(crate) inboxes: Vec<Arc<Inbox>>,
    demand: Option<Demand>,
}

/// Why the flush thread woke.
pub(crate) enum Wake {
    Due,
    Idle,
    Closed,
}

struct State {
    next: Flush,
    schedule: Schedule,
    /// When the flush thread will wake by itself, if it's asleep.
    wakes_at: Option<Instant>,
    /// What the last flush had to wait for.
    last: Option<Demand>,
    is_closed: bool,
}

impl FlushQueue {
    pub(crate) fn new() -> Self {
        let (next, schedule) = (Flush::default(), Schedule::new(Instant::now()));
        let state = State { next, schedule, wakes_at: None, last: None, is_closed: false };
        Self { state: Mutex::new(state), alarm: Bell::new() }
    }

    pub(crate) fn push(&self, payload: &[u8], demand: Demand, inbox: &Arc<Inbox>) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        state.next.payload.extend_from_slice(payload);
        state.next.inboxes.push(Arc::clone(inbox));
        let demand = state.next.demand.map_or(demand, |earlier| earlier.and(demand));
        state.next.demand = Some(demand);
        let due_at = state.schedule.due_at(demand);
        if state.wakes_at.take_if(|wakes_at| *wakes_at > due_at).is_some() {
            drop(state);
            self.alarm.ring();
        }
    }

    /// Takes no more batches, and has the others flushed at once.
    pub(crate) fn close(&self) {
        self.state.lock().is_closed = true;
        self.alarm.ring();
    }

    /// Waits until a flush is due and swaps it for the empty `flush`, or until `idle_at`.
    pub(crate) fn wait(&self, flush: &mut Flush, idle_at: Instant) -> Wake {
        let mut state = self.state.lock();
        loop {
            let now = Instant::now();
            let due_at = state.next.demand.map(|demand| state.schedule.due_at(demand));
            state.wakes_at = None;
            if now >= idle_at {
                return Wake::Idle;
            } else if due_at.is_some_and(|due_at| due_at <= now || state.is_closed) {
                state.last = state.next.demand.take();
                std::mem::swap(&mut state.next, flush);
                return Wake::Due;
            } else if state.is_closed {
                return Wake::Closed;
            }
            // Under load, this spares the wake-ups that would only set the timer.
            let likely = state.last.map(|last| state.schedule.likely_due_at(last));
            let wakes_at =
                likely.filter(|&at| at > now).into_iter().chain(due_at).fold(idle_at, Instant::min);
            state.wakes_at = Some(wakes_at);
            let listener = self.alarm.listen();
            MutexGuard::unlocked(&mut state, || listener.wait(wakes_at - now));
        }
    }

    /// Tells the schedule about the flush that [`Self::wait`] gave out.
    pub(crate) fn handle_flushed(&self, began: Instant, took: Duration, is_queued: bool) {
        let mut state = self.state.lock();
        let writes = state.last.map_or(0, |last| last.writes);
        state.schedule.handle_flush(began, took, writes);
        state.schedule.handle_queue(is_queued.then_some(took));
    }
}
