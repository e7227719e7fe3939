//! Checks that nothing else on the machine defeats the fence, or is misled by its marks.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::{fs, io};

use qgate_netlink::rule::{RuleAttribute, RuleMessage};
use qgate_netlink::{Message, NLM_F_DUMP, Netlink, family};
use socket2::{Domain, MsgHdr, Socket, Type};

use crate::{Error, Mark, now_ns, sys};

/// The filter reads the host's clock, whatever time namespace the sender is in.
pub(crate) fn clock_is_the_kernels() -> Result<(), Error> {
    // The file is missing from kernels that have no time namespaces.
    let offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let mut monotonic = offsets.lines().filter_map(|line| line.strip_prefix("monotonic"));
    match monotonic.all(|offset| offset.split_whitespace().all(|number| number == "0")) {
        true => Ok(()),
        false => Err(Error::ClockShifted),
    }
}

/// VPNs and container networks route by marks. Such a rule would divert writes now and then, as
/// the bits of the deadline happen to match it.
pub(crate) fn marks_keep_the_route(
    netlink: &Netlink,
    controller: IpAddr,
    interface: u32,
) -> Result<(), Error> {
    let mut query = RuleMessage::default();
    query.header.family = family(controller);
    // A kernel without policy routing refuses the question, and has no rules.
    for rule in netlink.request(Message::GetRule(query), NLM_F_DUMP).unwrap_or_default() {
        let Message::NewRule(rule) = rule else { continue };
        let (mut priority, mut value, mut mask) = (0, 0, 0);
        for attribute in rule.attributes {
            match attribute {
                RuleAttribute::Priority(number) => priority = number,
                RuleAttribute::FwMark(number) => value = number,
                RuleAttribute::FwMask(number) => mask = number,
                _ => {}
            }
        }
        // Try a mark on each side of the rule, since it may be the unmarked packets that it picks.
        let sides = [Mark::matching(value, mask), Mark::matching(!value, 0)];
        for mark in sides.into_iter().flatten().filter(|_| mask != 0) {
            if netlink
                .next_hop(controller, mark.bits())
                .is_none_or(|hop| hop.interface != interface)
            {
                return Err(Error::MarkRouted { priority, mark: mark.bits(), controller });
            }
        }
    }
    Ok(())
}

/// What became of a test packet that didn't get out.
pub(crate) enum Stopped {
    AtTheFence,
    /// This shows nothing, but a strict firewall is no reason to refuse writes.
    Earlier(io::Error),
}

/// Sends an expired packet through the firewall to the fence, and demands that it is dropped.
///
/// The packet is an empty broadcast to the discard port, so it never waits for a neighbour's
/// address, and is harmless if it does get out. Its socket has no mark for the filter to fall back
/// on, since a packet may have lost its socket by the time that it has passed a tunnel.
pub(crate) fn expired_packet_is_dropped(
    netlink: &Netlink,
    interface: u32,
) -> Result<Stopped, Error> {
    const DISCARD_PORT: u16 = 9;
    let prepare = || -> io::Result<Socket> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_broadcast(true)?;
        socket.bind_device_by_index_v4(NonZeroU32::new(interface))?;
        socket.set_mark(Mark::NONE.bits())?; // Even this takes the privilege.
        sys::report_local_drops(&socket)?;
        Ok(socket)
    };
    let socket = prepare().map_err(Error::of("mark packets for the fence"))?;
    let to = SocketAddr::from((Ipv4Addr::BROADCAST, DISCARD_PORT)).into();
    let mark = mark_message(Mark::until(now_ns()));
    match socket.sendmsg(&MsgHdr::new().with_addr(&to).with_control(&mark), 0) {
        Ok(_) => Err(Error::Bypassed { interface: netlink.name_of(interface) }),
        Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => Ok(Stopped::AtTheFence),
        Err(error) => Ok(Stopped::Earlier(error)),
    }
}

/// The `struct cmsghdr` that marks a single packet.
fn mark_message(mark: Mark) -> Vec<u8> {
    let len = size_of::<libc::cmsghdr>() + size_of::<u32>();
    let [level, kind] = [libc::SOL_SOCKET, libc::SO_MARK].map(i32::to_ne_bytes);
    [&len.to_ne_bytes()[..], &level, &kind, &mark.bits().to_ne_bytes()].concat()
}
