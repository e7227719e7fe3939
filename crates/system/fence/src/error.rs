//! Why the fence could not be raised, listed or removed.

use std::io;

/// A failure of the fence, worded for the operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node has planned for a path on which nothing can be held up.
    #[error("the route to {address} no longer stays on this machine; restart the node")]
    LeftLoopback {
        /// The controller.
        address: std::net::IpAddr,
    },
    /// The process lacks a capability.
    #[error(
        "no permission to {action}. Run as root or grant CAP_BPF and CAP_NET_ADMIN. A node can \
         also run with fence = \"off\" in the plant file, but a write can then arrive late if \
         the node is paused while its link is cut"
    )]
    Unprivileged {
        /// What was refused.
        action: &'static str,
    },
    /// The kernel refused for another reason.
    #[error("cannot {action}: {cause}")]
    Kernel {
        /// What was refused.
        action: &'static str,
        /// The kernel's answer.
        cause: io::Error,
    },
    /// Other software has taken the fence's place on an interface.
    #[error(
        "cannot put the fence on {interface}: {obstacle} is in the way; see `tc qdisc show dev \
         {interface}` and `tc filter show dev {interface} egress`"
    )]
    Occupied {
        /// The interface's name.
        interface: String,
        /// What was found there.
        obstacle: &'static str,
    },
    /// A routing rule treats one of the fence's marks specially.
    #[error(
        "routing rule {priority} (see `ip rule`) diverts packets for {controller} that have the \
         mark {mark:#x}, which the fence uses. Put a rule for the controllers' network ahead of it"
    )]
    MarkRouted {
        /// The rule's priority.
        priority: u32,
        /// A mark that both the rule and the fence use.
        mark: u32,
        /// The controller whose route changes.
        controller: std::net::IpAddr,
    },
    /// The filter is in place, but an expired packet got past it.
    #[error(
        "an expired test packet got past the fence on {interface}. Either a firewall rule rewrites \
         the marks of outgoing packets (see `nft list ruleset`), or another eBPF program accepts \
         them first. Exempt the marks 0xb7000000/0xff000000 from it"
    )]
    Bypassed {
        /// The interface's name.
        interface: String,
    },
    /// A tunnel can hold a write where no fence sees it again.
    #[error(
        "writes to the controllers may pass through the tunnel {interface}, which can hold them \
         past their deadline where the fence can't drop them. Give this node a direct interface \
         on the controllers' network, or use a tunnel that keeps packets' marks, such as VXLAN or \
         GRE, with both its ends in this network namespace"
    )]
    Tunnel {
        /// The tunnel's name.
        interface: String,
    },
    /// The kernel goes on sending what a killed process has left in its sockets.
    #[error(
        "a dead node's write still waits in the kernel, and would reach its controller late without \
         the fence. Try again once the kernel has given up, about 5 s after the controller's timeout_ms"
    )]
    HoldsWrite,
    /// The process and the kernel disagree about the time.
    #[error(
        "this process is in a time namespace that shifts the monotonic clock, so the kernel would \
         misread its deadlines. Run it in the host's time namespace"
    )]
    ClockShifted,
}

impl Error {
    /// Builds the mapper from the kernel's refusal of `action`.
    pub(crate) fn of(action: &'static str) -> impl Fn(io::Error) -> Self {
        move |cause| match cause.raw_os_error() {
            Some(libc::EPERM) => Self::Unprivileged { action },
            _ => Self::Kernel { action, cause },
        }
    }
}
