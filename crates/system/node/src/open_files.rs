//! Makes room for all the sockets that a process may open, before any of them is in a hurry.

use std::fs::File;
use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More than a node opens. The kernel keeps eight bytes for each.
const TABLE_LEN_MAX: u64 = 1 << 15;

/// Raises the limit on open files as far as is allowed, and returns it.
///
/// It also grows the kernel's table of descriptors to that size. Linux would otherwise double the
/// table whenever it's full, and each time stop every thread that opens anything for an RCU grace
/// period. That takes tens of milliseconds, and comes just when a new leader dials its controllers.
pub fn make_room_for_files() -> io::Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let limit = maximum.unwrap_or(u64::MAX);
    let last = limit.min(TABLE_LEN_MAX) - 1;
    rustix::io::fcntl_dupfd_cloexec(File::open("/")?, last as i32)?;
    Ok(limit as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_descriptors_need_never_grow_again() {
        let limit = make_room_for_files().unwrap() as u64;
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= limit.min(TABLE_LEN_MAX));
    }
}
