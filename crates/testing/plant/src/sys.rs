//! The system calls that no library wraps safely.
#![allow(unsafe_code)]

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Signal, set_parent_process_death_signal};

/// Has the kernel kill the command's process when the thread that started it ends.
pub(crate) fn die_with_parent(command: &mut Command) {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}

/// Moves this thread into a new mount namespace, whose mounts no other sees.
#[cfg(feature = "lab")]
pub(crate) fn make_mounts_private() -> io::Result<()> {
    use rustix::mount::{MountPropagationFlags, mount_change};
    // SAFETY: only unsharing the table of open files could invalidate what other threads hold.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
    Ok(mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?)
}

/// How many bytes the other end has yet to acknowledge.
pub(crate) fn unacknowledged_len(stream: &TcpStream) -> io::Result<u64> {
    let mut len: libc::c_int = 0;
    // SAFETY: the socket is open, and this request stores one `int`.
    match unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut len) } {
        0 => Ok(len as u64),
        _ => Err(io::Error::last_os_error()),
    }
}
