//! The kernel's reports that an interface, an address, a route, a rule or an IPsec policy has changed.

use std::io::{self, ErrorKind};

use netlink_sys::Socket;

/// From `linux/xfrm.h`.
const XFRMNLGRP_POLICY: u32 = 4;
const ROUTING_GROUPS: [u32; 7] = [
    libc::RTNLGRP_LINK,
    libc::RTNLGRP_IPV4_IFADDR,
    libc::RTNLGRP_IPV4_ROUTE,
    libc::RTNLGRP_IPV4_RULE,
    libc::RTNLGRP_IPV6_IFADDR,
    libc::RTNLGRP_IPV6_ROUTE,
    libc::RTNLGRP_IPV6_RULE,
];

/// A subscription, in the network namespace of the thread that made it.
pub struct Changes(io::Result<[Socket; 2]>);

impl Changes {
    /// Subscribes. Without `CAP_NET_ADMIN`, or IPsec in the kernel, anything may always have changed.
    pub fn watch() -> Self {
        let routing = subscribe(libc::NETLINK_ROUTE, &ROUTING_GROUPS);
        Self(routing.and_then(|it| Ok([it, subscribe(libc::NETLINK_XFRM, &[XFRMNLGRP_POLICY])?])))
    }

    /// Whether any may have changed since the last call.
    pub fn take(&self) -> bool {
        self.0.as_ref().map_or(true, |[routing, policies]| drain(routing) | drain(policies))
    }
}

fn subscribe(protocol: i32, groups: &[u32]) -> io::Result<Socket> {
    let socket = Socket::new(protocol)?;
    socket.bind_auto()?;
    groups.iter().try_for_each(|&group| socket.add_membership(group))?;
    Ok(socket)
}

/// Says whether a report has come, or was lost for want of room.
fn drain(socket: &Socket) -> bool {
    let mut has_come = false;
    loop {
        match socket.recv(&mut [0], libc::MSG_DONTWAIT) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return has_come,
            Err(error) if error.raw_os_error() != Some(libc::ENOBUFS) => return true,
            _ => has_come = true,
        }
    }
}
