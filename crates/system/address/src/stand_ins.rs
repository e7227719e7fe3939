//! Answers a retrofitted controller's ARP for what it may reach. This has no I/O and reads no clock.
//!
//! Each packet goes to that controller alone. A broadcast would tell the other nodes that a
//! neighbour's address, which is also a real device's, is at this one.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use crate::arp::{Arp, Frame, Link, Mac, Operation, Outbox};

/// The first and the longest pause before a controller that hasn't answered is told again.
const TELL_GAPS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(30)];

/// One address that one controller finds at a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StandIn {
    /// The holder of this floating address is that node.
    pub(crate) goes_with: Ipv4Addr,
    /// The isolated interface, and the node's own address there.
    pub(crate) link: Link,
    pub(crate) own: Option<Ipv4Addr>,
}

/// By the controller, and the address that it asks for.
pub(crate) type Wanted = BTreeMap<[Ipv4Addr; 2], StandIn>;

#[derive(Default)]
pub(crate) struct StandIns {
    all: BTreeMap<[Ipv4Addr; 2], (StandIn, Role)>,
    /// The hardware address of each of those controllers, once it has been heard.
    macs: BTreeMap<Ipv4Addr, Mac>,
    frames: Vec<Frame>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Silent,
    /// The controller may still have the address at another node.
    Telling {
        at: Instant,
        gap: Duration,
    },
    /// It has answered a question. So may a former holder that is cut off from the stations' network.
    Answered(Instant),
    Known,
}

impl StandIns {
    pub(crate) fn set(&mut self, wanted: &Wanted) {
        let role = |key, new| self.all.get(&key).filter(|it| it.0 == new).map(|it| it.1);
        let with_role = |(&key, &new)| (key, (new, role(key, new).unwrap_or(Role::Silent)));
        self.all = wanted.iter().map(with_role).collect();
    }

    pub(crate) fn handle_arp(&mut self, now: Instant, interface: u32, arp: Arp) {
        let Arp { sender, sender_mac, target, operation, .. } = arp;
        let of_sender = [sender, Ipv4Addr::UNSPECIFIED]..=[sender, Ipv4Addr::BROADCAST];
        for (&[_, address], &mut (StandIn { link, .. }, ref mut role)) in
            self.all.range_mut(of_sender)
        {
            if link.interface != interface {
                continue;
            }
            let is_news = self.macs.insert(sender, sender_mac).is_none();
            match operation {
                _ if *role == Role::Silent => {}
                Operation::Request { .. } if address == target => {
                    Outbox { address, link, frames: &mut self.frames }.reply(sender_mac, sender);
                    *role = Role::Answered(now);
                }
                Operation::Reply { .. } if address == target => *role = Role::Known,
                // The next turn tells it at once.
                _ if is_news => *role = Role::Silent,
                _ => {}
            }
        }
    }

    /// Has the last word after each question, if the node of that floating address `is_heard_since`
    /// then on the stations' network.
    pub(crate) fn confirm(&mut self, mut is_heard_since: impl FnMut(Ipv4Addr, Instant) -> bool) {
        for (stand_in, role) in self.all.values_mut() {
            if let Role::Answered(at) = *role
                && is_heard_since(stand_in.goes_with, at)
            {
                *role = Role::Telling { at: at + TELL_GAPS[0], gap: TELL_GAPS[0] };
            }
        }
    }

    /// Gives the packets to send.
    pub(crate) fn advance(&mut self, now: Instant, holds: impl Fn(Ipv4Addr) -> bool) -> Vec<Frame> {
        for (&[controller, address], (stand_in, role)) in &mut self.all {
            if !holds(stand_in.goes_with) {
                *role = Role::Silent;
            } else if *role == Role::Silent {
                *role = Role::Telling { at: now, gap: TELL_GAPS[0] };
            }
            if let Role::Telling { at, gap } = *role
                && at <= now
            {
                *role = Role::Telling { at: now + gap, gap: TELL_GAPS[1].min(2 * gap) };
                let mut outbox = Outbox { address, link: stand_in.link, frames: &mut self.frames };
                if let Some(&mac) = self.macs.get(&controller) {
                    outbox.request_again(mac, controller);
                } else {
                    outbox.address = stand_in.own.unwrap_or(Ipv4Addr::UNSPECIFIED);
                    outbox.request(controller);
                }
            }
        }
        std::mem::take(&mut self.frames)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::arp::Packet;

    #[test]
    fn only_the_holder_speaks_for_an_address_and_only_to_the_controller_that_may_reach_it() {
        let [own, oven, mixer, press] = [1, 11, 12, 13].map(|it| Ipv4Addr::new(10, 0, 1, it));
        let (link, ovens) = (Link { interface: 2, mac: Mac([1; 6]) }, Mac([11; 6]));
        let (mut all, start) = (StandIns::default(), Instant::now());
        all.set(&[([oven, mixer], StandIn { goes_with: mixer, link, own: Some(own) })].into());
        let mut after = |heard: &[(Ipv4Addr, Ipv4Addr, Operation)], ms, holds| {
            for &(sender, target, operation) in heard {
                all.handle_arp(
                    start,
                    2,
                    Arp { sender_mac: ovens, sender, target, operation, mark: None },
                );
            }
            let frames = all.advance(start + Duration::from_millis(ms), |_| holds);
            Vec::from_iter(frames.into_iter().map(|frame| match frame.packet {
                Packet::Arp(arp) => (arp.sender, frame.to),
                _ => unreachable!(),
            }))
        };
        let (asks, answers) =
            (Operation::Request { epoch: None }, Operation::Reply { target_mac: link.mac });
        assert_eq!(after(&[], 0, true), [(own, Mac::BROADCAST)]);
        assert_eq!(after(&[(oven, own, answers)], 1, true), [(mixer, ovens)]);
        assert_eq!(after(&[], 101, true), [(mixer, ovens)]);
        assert_eq!(after(&[(oven, mixer, answers), (press, mixer, asks)], 9_000, true), []);
        assert_eq!(
            after(&[(oven, mixer, asks), (oven, press, asks)], 9_001, true),
            [(mixer, ovens)]
        );
        assert_eq!(after(&[], 9_002, false), []);
        assert_eq!(after(&[(oven, mixer, asks)], 9_003, false), []);
    }
}
