//! Threads that take over a busy event loop's calls of `send`.
//!
//! Two thirds of a node's CPU time is the kernel's work under `send`, and none of it needs the
//! node's state. So a node has one event loop, whatever its load, and when that runs short of time
//! it leaves its sends to these threads. With time to spare it makes them itself.
//!
//! A [`Stream`] hides the difference. Whatever else is done with its socket happens after the sends
//! before it, and nothing is sent once it has been dropped.

#![forbid(unsafe_code)]

mod headcount;
mod stream;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

pub use self::headcount::Headcount;
use self::stream::Outbox;
pub use self::stream::Stream;

/// One for each [`Destination`].
const THREADS_MAX: usize = 2;

/// Whom a stream leads to. Each kind has a thread of its own when two are in use. Controllers are
/// served several times in a turn, and then only their thread has to be woken.
#[derive(Clone, Copy, Debug)]
pub enum Destination {
    /// It carries requests.
    Controller,
    /// It carries replies.
    Station,
}

/// The sending threads. They end with the last reference to this.
#[derive(Default)]
pub struct Senders {
    threads: Vec<(Sender<Batch>, Arc<Tally>)>,
    in_use: AtomicUsize,
    /// For each thread, the sends that it has yet to be given, and how many batches it has had.
    batches: Mutex<[(Batch, u64); THREADS_MAX]>,
}

type Batch = Vec<Arc<Outbox>>;

/// What one thread has done.
#[derive(Default)]
struct Tally {
    batches: AtomicU64,
    cpu_ns: AtomicU64,
}

/// Stands for all the sends that had been handed over at some moment.
#[derive(Clone, Copy, Debug)]
pub struct Checkpoint([u64; THREADS_MAX]);

impl Senders {
    /// Starts a thread for each core beyond the first, up to two. None is in use yet.
    pub fn start(cores: usize) -> io::Result<Self> {
        let mut senders = Self::default();
        for _ in 0..cores.saturating_sub(1).min(THREADS_MAX) {
            let ((queue, batches), tally) = (mpsc::channel(), Arc::<Tally>::default());
            senders.threads.push((queue, tally.clone()));
            thread::Builder::new()
                .name("qgate-send".into())
                .spawn(move || run(&batches, &tally))?;
        }
        Ok(senders)
    }

    /// Shares the sends from now on among this many threads, or among all if there are fewer.
    pub fn use_threads(&self, count: usize) {
        self.in_use.store(count.min(self.threads.len()), Relaxed);
    }

    /// The CPU time that the calling thread and the sending threads have used so far.
    pub fn cpu_time(&self) -> Duration {
        let others = self.threads.iter().map(|(_, tally)| tally.cpu_ns.load(Relaxed));
        Duration::from_nanos(own_cpu_ns() + others.sum::<u64>())
    }

    /// Gives the threads the sends that have been asked for. Waking a thread costs as much as a
    /// send, so they get a whole turn's at once.
    pub fn hand_over(&self) {
        for ((queue, _), (batch, given)) in self.threads.iter().zip(&mut *self.batches.lock()) {
            if !batch.is_empty() {
                *given += 1;
                let next = Vec::with_capacity(batch.len());
                queue.send(std::mem::replace(batch, next)).expect("a thread outlives its queue");
            }
        }
    }

    /// Marks the sends that have been handed over so far.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint(self.batches.lock().each_ref().map(|(_, given)| *given))
    }

    /// Whether all the sends before `checkpoint` have been made.
    pub fn has_passed(&self, Checkpoint(given): Checkpoint) -> bool {
        self.threads
            .iter()
            .zip(given)
            .all(|((_, tally), given)| tally.batches.load(Acquire) >= given)
    }

    /// The thread that makes such sends, if any is in use.
    fn thread_for(&self, destination: Destination) -> Option<usize> {
        (destination as usize).checked_rem(self.in_use.load(Relaxed))
    }

    fn add(&self, thread: usize, outbox: Arc<Outbox>) {
        self.batches.lock()[thread].0.push(outbox);
    }
}

fn run(batches: &Receiver<Batch>, tally: &Tally) {
    for batch in batches {
        batch.iter().for_each(|outbox| outbox.lock().flush());
        tally.batches.fetch_add(1, Release);
        tally.cpu_ns.store(own_cpu_ns(), Relaxed);
    }
}

fn own_cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
