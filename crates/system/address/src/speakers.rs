//! All that a node says on its networks about its addresses. This has no I/O and reads no clock.
//!
//! A move is announced at once. Routine checks take turns, because a switch with dynamic ARP
//! inspection shuts a port that sends more than 15 ARP packets a second.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use qgate_types::Claim;

use crate::arp::{Arp, Frame, Link, Operation};
use crate::hearing::Hearing;
use crate::speaker::{PROBE_GAP, Speaker, State};
use crate::survey::Sites;

/// The least time between two routine checks. Each sends one packet by each interface, and a holder
/// also answers those of its two peers.
const CHECK_GAP: Duration = Duration::from_millis(250);

pub(crate) struct Speakers {
    speakers: BTreeMap<IpAddr, Speaker>,
    /// By interface.
    hearing: BTreeMap<u32, Hearing>,
    /// The interfaces that addresses are on.
    links: Vec<Link>,
    greetings: Vec<Frame>,
    check_from: Instant,
    released: BTreeSet<IpAddr>,
    /// Every other check goes to a released controller first, since its stations may be waiting.
    favours_released: bool,
}

impl Speakers {
    pub(crate) fn new(now: Instant) -> Self {
        let (speakers, hearing, links, greetings, released) = Default::default();
        Self {
            speakers,
            hearing,
            links,
            greetings,
            check_from: now,
            released,
            favours_released: false,
        }
    }

    pub(crate) fn set_sites(&mut self, now: Instant, sites: Sites) {
        self.speakers.retain(|address, _| sites.contains_key(address));
        self.links = sites.values().filter_map(|it| Some(it.port.as_ref().ok()?.link)).collect();
        self.links.sort_by_key(|link| link.interface);
        self.links.dedup();
        for (address, site) in sites {
            let speaker = self.speakers.entry(address).or_insert_with(|| match address {
                IpAddr::V4(address) => Speaker::new(now, address, site.clone()),
                // It has no port, so it never speaks.
                IpAddr::V6(_) => Speaker::new(now, Ipv4Addr::UNSPECIFIED, site.clone()),
            });
            speaker.set_site(now, site);
            speaker.set_released(now, self.released.contains(&address));
        }
    }

    pub(crate) fn set_released(&mut self, now: Instant, released: BTreeSet<IpAddr>) {
        for (address, speaker) in &mut self.speakers {
            speaker.set_released(now, released.contains(address));
        }
        self.released = released;
    }

    /// Each of the former holder's `stations` comes with its next hop.
    pub(crate) fn set_claim(
        &mut self,
        address: IpAddr,
        claim: Claim,
        stations: Vec<(Ipv4Addr, SocketAddrV4)>,
    ) {
        self.speakers.entry(address).and_modify(|speaker| speaker.set_claim(claim, stations));
    }

    /// Notes that this process has not run for a while, and so may have missed packets.
    pub(crate) fn handle_pause(&mut self, now: Instant) {
        self.speakers.values_mut().for_each(|speaker| speaker.handle_pause(now));
    }

    pub(crate) fn handle_arp(&mut self, now: Instant, interface: u32, arp: Arp) {
        let hearing = self.hearing.entry(interface).or_default();
        hearing.handle_heard(now, arp.sender);
        if let Operation::Reply { target_mac } = arp.operation
            && self.links.contains(&Link { interface, mac: target_mac })
        {
            hearing.answered_at = Some(now);
        }
        let asked = self.speakers.get(&arp.target.into()).filter(|it| !it.is_the_cells());
        if let Some(link) = asked.and_then(Speaker::port).map(|port| port.link)
            && (link.interface, arp.epoch()) == (interface, Some(0))
            && arp.sender_mac != link.mac
        {
            self.greetings.extend(hearing.greet(now, link, arp.sender_mac));
        }
        for address in [Some(arp.sender), (arp.target != arp.sender).then_some(arp.target)] {
            if let Some(speaker) = address.and_then(|ip| self.speakers.get_mut(&ip.into())) {
                speaker.handle_arp(now, interface, arp);
            }
        }
    }

    /// Acts on what has been heard, and gives the packets to send.
    pub(crate) fn advance(&mut self, now: Instant) -> Vec<Frame> {
        let mut frames = self.listen(now);
        frames.append(&mut self.greetings);
        // This runs for each packet of a move, and in a hall nearly all addresses await a routine check.
        let able = self.speakers.iter().filter(|(_, it)| now >= self.check_from || it.is_urgent());
        let due = able.filter_map(|(&address, it)| Some((it.check_at()?, address)));
        let mut due = Vec::from_iter(due.filter(|&(at, _)| at <= now));
        let is_favoured =
            |address| self.favours_released && self.speakers[&address].follows_cable();
        due.sort_unstable_by_key(|&(at, address)| (!is_favoured(address), at, address));
        let may_be_cut_off = !due.is_empty() && self.speakers.values().any(Speaker::is_urgent);
        for speaker in due.iter().map(|(_, address)| address) {
            let speaker = self.speakers.get_mut(speaker).expect("it was just listed");
            let link = speaker.port().expect("only a speaker with a port has checks").link;
            let hearing = self.hearing.entry(link.interface).or_default();
            let hears = hearing.heard_at.is_some_and(|at| now <= at + 2 * PROBE_GAP);
            if !(hears && speaker.is_urgent()) {
                if now < self.check_from {
                    continue;
                }
                self.check_from = now + CHECK_GAP;
                self.favours_released ^= true;
            }
            speaker.check(now, hearing.heard_at, may_be_cut_off);
            frames.extend(hearing.ask(now, link, speaker.witnesses()));
        }
        frames.extend(self.speakers.values_mut().flat_map(|speaker| speaker.advance(now)));
        // One answer does for all the addresses that have moved together.
        let mut asked = BTreeSet::new();
        frames.retain(|it| it.asks_again().is_none_or(|host| asked.insert((it.interface, host))));
        frames
    }

    /// Tells each speaker what has been heard, and asks the witnesses of those that need more.
    fn listen(&mut self, now: Instant) -> Vec<Frame> {
        let mut witnesses = BTreeMap::<u32, (Link, Vec<Ipv4Addr>)>::new();
        for speaker in self.speakers.values_mut() {
            let Some(link) = speaker.port().map(|port| port.link) else { continue };
            let hearing = self.hearing.entry(link.interface).or_default();
            speaker.handle_hearing(now, hearing.answered_at);
            if speaker.is_listening() {
                let (_, known) = witnesses.entry(link.interface).or_insert((link, Vec::new()));
                known.extend(speaker.witnesses().chain(hearing.overheard));
            }
        }
        let ask = |(interface, (link, witnesses)): (u32, (Link, Vec<_>))| {
            self.hearing.entry(interface).or_default().ask(now, link, witnesses.into_iter())
        };
        witnesses.into_iter().flat_map(ask).collect()
    }

    /// When [`Self::advance`] is next due, if there are any addresses. Checks wait for `at_latest`.
    pub(crate) fn wake_at(&self, at_latest: Instant) -> Option<Instant> {
        self.speakers.values().map(|it| it.wake_at().unwrap_or(at_latest).min(at_latest)).min()
    }

    /// Whether a host on the network of `address` has answered this node `since` then. If none has, it asks.
    pub(crate) fn is_heard_since(
        &mut self,
        now: Instant,
        address: Ipv4Addr,
        since: Instant,
    ) -> bool {
        let Some(port) = self.speakers.get(&address.into()).and_then(Speaker::port) else {
            return false;
        };
        let hearing = self.hearing.entry(port.link.interface).or_default();
        if hearing.answered_at < Some(since) {
            self.greetings.extend(hearing.ask(now, port.link, port.peers.iter().copied()));
        }
        hearing.answered_at >= Some(since)
    }

    pub(crate) fn holds(&self, address: Ipv4Addr) -> bool {
        self.speakers.get(&address.into()).is_some_and(|it| it.state().is_held())
    }

    pub(crate) fn states(&self) -> impl Iterator<Item = (IpAddr, State)> {
        self.speakers.iter().map(|(&address, speaker)| (address, speaker.state()))
    }
}

#[cfg(test)]
mod tests;
