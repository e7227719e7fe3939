//! Shares work among a few threads.

use std::collections::VecDeque;
use std::thread;

use qgate_priority::background::Mutex;
use qgate_priority::channel::channel;

use crate::error::Error;

/// The work is mostly waiting for flushes, which a disk does best several at a time.
pub(crate) const THREADS_MAX: usize = 8;

/// Does `work` on each item, on this thread and up to `threads - 1` others.
pub(crate) fn try_for_each<T: Send>(
    items: Vec<T>,
    threads: usize,
    work: impl Fn(T) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    let helpers = threads.min(items.len()).saturating_sub(1);
    let items = Mutex::new(items.into_iter());
    let work = || std::iter::from_fn(|| items.lock().next()).try_for_each(&work);
    thread::scope(|scope| {
        let helpers: Vec<_> = (0..helpers).map(|_| scope.spawn(work)).collect();
        let results = helpers.into_iter().map(|helper| helper.join().expect("a panic aborts"));
        results.fold(work(), Result::and)
    })
}

/// Does `work` on each item on `threads` other threads, and gives `take` the results in order.
/// It reads two items ahead for each thread.
pub(crate) fn map_in_order<T: Send, U: Send, E>(
    items: impl Iterator<Item = Result<T, E>>,
    threads: usize,
    work: impl Fn(T) -> U + Sync,
    mut take: impl FnMut(U) -> Result<(), E>,
) -> Result<(), E> {
    let (work, mut items) = (&work, items.fuse());
    thread::scope(|scope| {
        let start_worker = || {
            let ((tasks, inbox), (outbox, results)) = (channel(), channel());
            scope.spawn(move || inbox.iter().try_for_each(|item| outbox.send(work(item)).ok()));
            (tasks, results)
        };
        let (mut workers, mut awaited) = (Vec::new(), VecDeque::new());
        let mut turns = (0..threads).cycle();
        loop {
            for (item, turn) in items.by_ref().take(2 * threads - awaited.len()).zip(&mut turns) {
                workers.resize_with(workers.len().max(turn + 1), start_worker);
                workers[turn].0.send(item?).expect("a panic aborts");
                awaited.push_back(turn);
            }
            let Some(turn) = awaited.pop_front() else { return Ok(()) };
            take(workers[turn].1.recv().expect("a panic aborts"))?;
        }
    })
}
