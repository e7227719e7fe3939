//! An interface whose far end is a file.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

/// Makes `tun0` for `IFF_TUN`, or `tap0` for `IFF_TAP`, in the caller's namespace.
#[allow(unsafe_code)]
pub(crate) fn open(kind: libc::c_int, open_flags: libc::c_int) -> io::Result<File> {
    let mut options = File::options();
    let tunnel = options.read(true).write(true).custom_flags(open_flags).open("/dev/net/tun")?;
    // SAFETY: zeros are a valid request, which leaves the name to the kernel, and it outlives the call.
    let result = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_ifru.ifru_flags = (kind | libc::IFF_NO_PI) as libc::c_short;
        libc::ioctl(tunnel.as_raw_fd(), libc::TUNSETIFF, &raw mut request)
    };
    if result == 0 { Ok(tunnel) } else { Err(io::Error::last_os_error()) }
}
