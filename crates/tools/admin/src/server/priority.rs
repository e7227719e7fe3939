//! Keeps the admin port out of the event loop's way.

/// A tenth of the event loop's share of a busy core: enough to answer health checks during a flood.
pub(super) const NICE_HTTP: i32 = 10;
/// A query can keep a core busy for minutes, so it gets only what nothing else wants.
pub(super) const NICE_QUERY: i32 = 19;

/// Linux keeps a nice value per thread, and new threads inherit it.
pub(super) fn lower_priority(nice: i32) {
    // This fails only if the thread's priority is already lower.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), nice);
}
