//! Throwaway hosts and switches, for tests and the simulated plant. They need root, `ip` and `nft`.
//!
//! A [`Host`] is a network namespace with no name, so it vanishes with the test, however that ends,
//! and nothing is ever changed on the machine's own interfaces.

mod long_way;
mod switch;
mod tunnel;

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::process::{self, Command};
use std::time::Duration;
use std::{io, panic, thread};

use rustix::thread::{LinkNameSpaceType, UnshareFlags};

pub use self::switch::{Paths, Port, Switch};

/// A network namespace whose loopback interface is up.
pub struct Host {
    namespace: File,
}

impl Host {
    /// Makes a host with no cables.
    #[allow(clippy::new_without_default)]
    pub fn new() -> Self {
        Self::try_new().expect("needs root")
    }

    /// Like [`Self::new`], for callers that report a failure.
    #[allow(unsafe_code)]
    pub fn try_new() -> io::Result<Self> {
        let create = || {
            // SAFETY: only `UnshareFlags::FILES` can break the ownership of descriptors.
            unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }?;
            File::open("/proc/thread-self/ns/net")
        };
        let host = Self { namespace: on_new_thread(create)? };
        host.try_sh("ip link set lo up")?;
        Ok(host)
    }

    /// Makes two hosts joined by their `wire` interfaces: 10.0.0.1 and fd00::1, then .2 and ::2.
    pub fn pair() -> (Self, Self) {
        let (near, far) = (Self::new(), Self::new());
        near.plug("wire", &far, "wire");
        for (host, number) in [(&near, 1), (&far, 2)] {
            host.sh(&format!(
                "ip addr add 10.0.0.{number}/24 dev wire
                 ip addr add fd00::{number}/64 dev wire nodad"
            ));
        }
        (near, far)
    }

    /// Runs a cable from a new interface of this host to a new interface of `other`.
    pub fn plug(&self, interface: &str, other: &Self, other_interface: &str) {
        let path = other.path();
        self.sh(&format!(
            "ip link add {interface} up type veth peer name {other_interface} netns {path}"
        ));
        other.sh(&format!("ip link set {other_interface} up"));
    }

    /// Gives this host the address 10.9.0.1, and lets it reach itself as 10.9.0.2 by a way that
    /// holds each packet for `delay`.
    pub fn add_long_way(&self, delay: Duration) {
        self.run(|| long_way::open(delay));
        self.sh("ip addr add 10.9.0.1/24 dev tun0; ip link set tun0 up");
    }

    /// The file that names this host to `ip` and `nsenter`.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.namespace.as_raw_fd())
    }

    /// Moves the calling thread to this host, with the threads and processes that it then starts.
    pub fn enter(&self) -> io::Result<()> {
        let kind = Some(LinkNameSpaceType::Network);
        Ok(rustix::thread::move_into_link_name_space(self.namespace.as_fd(), kind)?)
    }

    /// Runs `work` on this host. The sockets, threads and processes that it makes stay there.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        on_new_thread(|| {
            self.enter().expect("whoever made a host may enter it");
            work()
        })
    }

    /// Runs a shell script on this host, which must succeed, and returns what it printed.
    pub fn sh(&self, script: &str) -> String {
        self.try_sh(script).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Like [`Self::sh`], for callers that report a failure.
    pub fn try_sh(&self, script: &str) -> io::Result<String> {
        let output = self.run(|| Command::new("sh").args(["-ec", script]).output())?;
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            return Err(io::Error::other(format!("{script}: {complaint}")));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// Silently loses the arriving packets that an nftables expression picks, until [`Self::heal`].
    ///
    /// Losing them here, and not as they leave the sender, is what a cut cable looks like to TCP.
    pub fn lose(&self, expression: &str) {
        self.sh(&format!(
            "nft 'table inet lab {{ chain arriving {{
                type filter hook prerouting priority 0; {expression} drop; }}; }}'"
        ));
    }

    /// Stops losing packets.
    pub fn heal(&self) {
        self.sh("nft flush table inet lab");
    }
}

fn on_new_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|why| panic::resume_unwind(why))
}
