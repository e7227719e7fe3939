//! Shares work on many cells among a few threads.

use std::thread;

use parking_lot::Mutex;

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
