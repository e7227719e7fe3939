//! The kernel's account of a thread's time, which says how busy its loop is, and what a stall was.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use qgate_admin::LoopTime;
use qgate_load::{CoreUse, LostTime, ThreadTimes};
use rustix::time::{ClockId, clock_gettime};

/// On a kernel without `CONFIG_SCHED_INFO` it stays at zero, so every stall passes for a pause.
pub(crate) struct ThreadAccount(Option<File>);

impl ThreadAccount {
    pub(crate) fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    pub(crate) fn read(&self) -> ThreadTimes {
        let mut line = [0; 64];
        let len = self.0.as_ref().and_then(|file| file.read_at(&mut line, 0).ok()).unwrap_or(0);
        let mut fields = str::from_utf8(&line[..len]).unwrap_or_default().split(' ');
        let mut next =
            || Duration::from_nanos(fields.next().and_then(|it| it.parse().ok()).unwrap_or(0));
        ThreadTimes { ran: next(), waited: next() }
    }

    /// The file's time on a core lags by up to a tick, and the thread's clock doesn't.
    fn read_exactly(&self) -> ThreadTimes {
        let ran = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        ThreadTimes { ran, ..self.read() }
    }
}

/// How busy a loop has been. On a thread of its own it goes by the kernel's account, and otherwise by its turns.
pub(crate) struct BusyTime {
    began: Instant,
    busy: Duration,
    /// The account of its own thread at the last reading, unless it shares one.
    thread: Option<ThreadTimes>,
}

impl BusyTime {
    pub(crate) fn new() -> Self {
        Self { began: Instant::now(), busy: Duration::ZERO, thread: None }
    }

    /// Counts all of this thread's time from now on.
    pub(crate) fn take_thread(&mut self, account: &ThreadAccount) {
        self.thread = Some(account.read_exactly());
    }

    /// Counts it no longer.
    pub(crate) fn leave_thread(&mut self, cores: CoreUse) {
        self.catch_up(cores);
        self.thread = None;
    }

    /// Counts a turn, if it was on a shared thread.
    pub(crate) fn add_turn(&mut self, took: Duration) {
        self.busy += if self.thread.is_none() { took } else { Duration::ZERO };
    }

    /// Call this in one of the loop's turns.
    pub(crate) fn read(&mut self, lost: &LostTime, cores: CoreUse) -> LoopTime {
        self.catch_up(cores);
        let available = self.began.elapsed().saturating_sub(lost.paused + lost.starved);
        let [busy_us, available_us] = [self.busy, available].map(|it| it.as_micros() as u64);
        LoopTime { busy_us, available_us }
    }

    fn catch_up(&mut self, cores: CoreUse) {
        let Some(thread) = &mut self.thread else { return };
        let (before, now) = (*thread, ThreadAccount::of_this_thread().read_exactly());
        // The node may be out of files.
        *thread = ThreadTimes { waited: now.waited.max(before.waited), ..now };
        self.busy += thread.ran.saturating_sub(before.ran);
        // A loop goes ahead of other work when it must. Where it can't, it counts as starved.
        if !cores.is_shared() {
            self.busy += thread.waited.saturating_sub(before.waited);
        }
    }
}

/// The time on a core of the process's living threads, apart from those of the lowest priority.
pub(crate) fn of_all_but_searches(began: Instant) -> LoopTime {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let stats = threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok());
    let ticks: u64 = stats.filter_map(|stat| ticks_unless_lowest(&stat)).sum();
    let busy_us = ticks * 1_000_000 / rustix::param::clock_ticks_per_second();
    LoopTime { busy_us, available_us: began.elapsed().as_micros() as u64 }
}

/// Adds the fields `utime` and `stime` of proc_pid_stat(5), unless `nice` is 19.
fn ticks_unless_lowest(stat: &str) -> Option<u64> {
    let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
    let [utime, stime, _, _, _, nice]: [&str; 6] = fields.get(11..17)?.try_into().ok()?;
    Some(utime.parse::<u64>().ok()? + stime.parse::<u64>().ok()?).filter(|_| nice != "19")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_counts_for_nothing() {
        let stat =
            |nice| format!("9 (a) b) S 1 9 9 0 -1 4194368 80 0 0 0 700 42 5 6 20 {nice} 24 0");
        assert_eq!([0, 19].map(|nice| ticks_unless_lowest(&stat(nice))), [Some(742), None]);
    }
}
