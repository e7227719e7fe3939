//! Which of a node's threads gets a contended core. Each call affects only the calling thread.
//!
//! No promise depends on a priority, so a thread that may not change its own keeps what it has.

/// Puts the thread, and those that it starts, behind the event loops.
pub fn lower(niceness: i32) {
    _ = rustix::process::setpriority_process(None, niceness);
}

/// A scheduling class, in rising order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Shares the cores with other programs.
    Ordinary,
    /// Runs ahead of all ordinary threads, the kernel's own workers among them.
    RealTime,
    /// Ahead of that too. It's for a thread that runs only for moments.
    Brief,
}

impl Class {
    /// Puts the thread in this class. Those that it starts are ordinary.
    #[allow(unsafe_code, reason = "rustix doesn't wrap this call")]
    pub fn enter(self) {
        let policy = if self == Self::Ordinary { libc::SCHED_OTHER } else { libc::SCHED_FIFO };
        let parameters = libc::sched_param { sched_priority: self as i32 };
        // SAFETY: the kernel only reads `parameters`, which outlives the call.
        _ = unsafe { libc::sched_setscheduler(0, policy | libc::SCHED_RESET_ON_FORK, &parameters) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The calling thread's real-time priority, which is field 40 in proc_pid_stat(5).
    fn real_time_priority() -> u32 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(40 - 3).unwrap().parse().unwrap()
    }

    #[test]
    #[ignore = "needs root"]
    fn a_class_is_the_threads_own_and_can_be_left() {
        for (class, priority) in [(Class::Brief, 2), (Class::RealTime, 1), (Class::Ordinary, 0)] {
            class.enter();
            assert_eq!(real_time_priority(), priority);
            assert_eq!(std::thread::spawn(real_time_priority).join().unwrap(), 0);
        }
    }
}
