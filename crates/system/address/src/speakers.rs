//! All that a node says on its networks about its addresses. This has no I/O and reads no clock.
//!
//! A move is announced at once. Routine checks take turns, because a switch with dynamic ARP
//! inspection shuts a port that sends more than 15 ARP packets a second.
//!
//! A hall's move is thousands of packets, on nodes that have little CPU to spare just then. So a
//! turn visits only the addresses that a packet, an order or a timer has *stirred*.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use qgate_types::{Claim, Demand};

use crate::agenda::Agenda;
use crate::arp::{Arp, Frame, Link, Mac, Operation, Packet};
use crate::askers::{Askers, Turns};
use crate::hearing::Hearing;
use crate::searches::Searches;
use crate::speaker::{PROBE_GAP, Speaker, State};
use crate::survey::{Port, Sites};

/// The least time between two routine checks. Each sends one packet by each interface, and a holder
/// also answers those of its two peers.
pub(crate) const CHECK_GAP: Duration = Duration::from_millis(250);
/// New addresses begin their probes so many at a time, and this far apart. A large hall's would
/// otherwise keep a core of each peer from its event loops for most of a deadline.
const FIRST_BATCH: u32 = 16;
const FIRST_BATCH_GAP: Duration = Duration::from_millis(4);

pub(crate) struct Speakers {
    speakers: BTreeMap<IpAddr, Speaker>,
    /// Those that the next turn visits.
    stirred: BTreeSet<IpAddr>,
    /// Those that were visited or removed since [`Self::take_states`].
    visited: BTreeSet<IpAddr>,
    /// Each one's [`Speaker::wake_at`] and [`Speaker::check_at`], as of its last visit.
    wakes: Agenda,
    checks: Agenda,
    /// By interface.
    hearing: BTreeMap<u32, Hearing>,
    /// The interfaces that addresses are on.
    links: Vec<Link>,
    greetings: Vec<Frame>,
    askers: Turns,
    searches: Searches,
    check_from: Instant,
    released: BTreeSet<IpAddr>,
    /// Every other check goes first to a controller whose cable may be on the move.
    favours_moving: bool,
}

impl Speakers {
    pub(crate) fn new(now: Instant) -> Self {
        let (speakers, hearing, links, greetings, released) = Default::default();
        Self {
            speakers,
            stirred: BTreeSet::new(),
            visited: BTreeSet::new(),
            wakes: Agenda::default(),
            checks: Agenda::default(),
            hearing,
            links,
            greetings,
            askers: Turns::default(),
            searches: Searches::default(),
            check_from: now,
            released,
            favours_moving: false,
        }
    }

    pub(crate) fn set_sites(&mut self, now: Instant, sites: Sites) {
        for (address, _) in self.speakers.extract_if(.., |it, _| !sites.contains_key(it)) {
            self.wakes.set(address, None);
            self.checks.set(address, None);
            self.visited.insert(address);
        }
        self.stirred = sites.keys().copied().collect();
        self.links = sites.values().filter_map(|it| Some(it.port.as_ref().ok()?.link)).collect();
        self.links.sort_by_key(|link| link.interface);
        self.links.dedup();
        let mut delays = (0..).map(|count| FIRST_BATCH_GAP * (count / FIRST_BATCH));
        for (address, site) in sites {
            let speaker = self.speakers.entry(address).or_insert_with(|| {
                let mut speaker = match address {
                    IpAddr::V4(address) => Speaker::new(now, address, site.clone()),
                    // It has no port, so it never speaks.
                    IpAddr::V6(_) => Speaker::new(now, Ipv4Addr::UNSPECIFIED, site.clone()),
                };
                speaker.first_delay = delays.next().expect("they never end");
                speaker
            });
            speaker.set_site(now, site);
            speaker.set_released(now, self.released.contains(&address));
        }
    }

    pub(crate) fn set_released(&mut self, now: Instant, released: BTreeSet<IpAddr>) {
        for (address, speaker) in &mut self.speakers {
            speaker.set_released(now, released.contains(address));
        }
        self.stirred.extend(self.speakers.keys());
        self.released = released;
    }

    /// Has these controllers looked for on the stations' network as often as the turns allow.
    pub(crate) fn set_missed(&mut self, missed: &BTreeSet<IpAddr>) {
        for (&address, speaker) in &mut self.speakers {
            let is_missed = missed.contains(&address);
            if std::mem::replace(&mut speaker.is_missed, is_missed) != is_missed {
                self.stirred.insert(address);
            }
        }
    }

    /// Each of the former holder's `stations` comes with its next hop.
    pub(crate) fn set_claim(
        &mut self,
        address: IpAddr,
        claim: Claim,
        stations: Vec<(Ipv4Addr, SocketAddrV4)>,
    ) {
        if let Some(speaker) = self.stir(address) {
            speaker.set_claim(claim, stations);
        }
    }

    /// Finds out whether `host` answers this node on the network of `address`.
    pub(crate) fn seek(&mut self, now: Instant, address: IpAddr, host: Ipv4Addr) {
        let Some(&Port { link, own, .. }) = self.speakers.get(&address).and_then(Speaker::port)
        else {
            return;
        };
        let (finding, probes) = self.searches.begin(now, address, host);
        self.stir(address).expect("it was just found").finding = Some(finding);
        self.greetings.extend(probes.then(|| probe(link, own, (host, Mac::BROADCAST))));
    }

    pub(crate) fn doubt_isolation(&mut self, address: IpAddr) {
        self.stir(address).into_iter().for_each(Speaker::doubt_isolation);
    }

    /// Notes that this process has not run for a while, and so may have missed packets.
    pub(crate) fn handle_pause(&mut self, now: Instant) {
        self.speakers.values_mut().for_each(|speaker| speaker.handle_pause(now));
        self.stirred.extend(self.speakers.keys());
    }

    pub(crate) fn handle_arp(&mut self, now: Instant, interface: u32, arp: Arp) {
        let hearing = self.hearing.entry(interface).or_default();
        hearing.handle_heard(now, arp.sender);
        if let Operation::Reply { target_mac } = arp.operation
            && self.links.contains(&Link { interface, mac: target_mac })
        {
            hearing.answered_at = Some(now);
            for address in self.searches.handle_answer(arp.sender) {
                let finding = self.stir(address).and_then(|it| it.finding.as_mut());
                finding.into_iter().for_each(|it| it.demand = Demand::Insistent);
            }
            if self.askers.has(arp.sender) {
                self.tell_askers(|it| it.handle_answer(arp.sender));
            }
        }
        let asked = self.speakers.get(&arp.target.into()).filter(|it| !it.is_the_cells());
        if let Some(link) = asked.and_then(Speaker::port).map(|port| port.link)
            && (link.interface, arp.epoch()) == (interface, Some(0))
            && arp.sender_mac != link.mac
        {
            let hearing = self.hearing.entry(interface).or_default();
            self.greetings.extend(hearing.greet(now, link, arp.sender_mac));
        }
        for address in [Some(arp.sender), (arp.target != arp.sender).then_some(arp.target)] {
            if let Some(speaker) = address.and_then(|ip| self.stir(ip.into())) {
                speaker.handle_arp(now, interface, arp);
            }
        }
    }

    /// Notes that every node on the network should have heard this packet.
    pub(crate) fn handle_broadcast(&mut self, now: Instant, interface: u32, arp: Arp) {
        if arp.operation == (Operation::Request { epoch: None })
            && ![arp.target, Ipv4Addr::UNSPECIFIED].contains(&arp.sender)
            && let Some(speaker) = self.stir(arp.target.into())
            && let Some(&Port { link, own, .. }) = speaker.port()
            && link.interface == interface
            // A holder doesn't hear its own machine.
            && !speaker.was_claimed_by(arp.sender_mac)
            && speaker.askers.note(now, arp.sender)
        {
            self.askers.enlist(now, arp.sender, probe(link, own, (arp.sender, arp.sender_mac)));
        }
    }

    /// Stirs the addresses whose askers say that it concerns them.
    fn tell_askers(&mut self, tell: impl Fn(&mut Askers) -> bool) {
        for (&address, speaker) in &mut self.speakers {
            self.stirred.extend(tell(&mut speaker.askers).then_some(address));
        }
    }

    fn stir(&mut self, address: IpAddr) -> Option<&mut Speaker> {
        self.speakers.get_mut(&address).inspect(|_| _ = self.stirred.insert(address))
    }

    /// Acts on what has been heard, and gives the packets to send.
    pub(crate) fn advance(&mut self, now: Instant) -> Vec<Frame> {
        self.stirred.extend(self.wakes.due(now));
        let mut frames = self.listen(now);
        frames.append(&mut self.greetings);
        if let Some((host, probe)) = self.askers.next(now) {
            self.tell_askers(|it| it.handle_probe(host));
            frames.push(probe);
        }
        frames.extend(self.check(now));
        self.stirred.retain(|&address| {
            let speaker = self.speakers.get_mut(&address).expect("only speakers are stirred");
            frames.extend(speaker.advance(now));
            self.wakes.set(address, speaker.wake_at());
            self.checks.set(address, speaker.check_at());
            self.visited.insert(address);
            speaker.is_restless()
        });
        // One answer does for all the addresses that have moved together.
        let mut asked = BTreeSet::new();
        frames.retain(|it| it.asks_again().is_none_or(|host| asked.insert((it.interface, host))));
        frames
    }

    /// Makes the checks whose turn has come, and gives the questions to their witnesses.
    fn check(&mut self, now: Instant) -> Vec<Frame> {
        let urgent = self.stirred.iter().copied().filter(|it| self.speakers[it].is_urgent());
        let mut able = BTreeSet::from_iter(urgent);
        let may_be_cut_off = !able.is_empty();
        if now >= self.check_from {
            able.extend(self.checks.due(now).chain(self.stirred.iter().copied()));
        }
        let due = able.into_iter().filter_map(|it| Some((self.speakers[&it].check_at()?, it)));
        let mut due = Vec::from_iter(due.filter(|&(at, _)| at <= now));
        let is_favoured = |address| self.favours_moving && self.speakers[&address].may_be_moving();
        due.sort_unstable_by_key(|&(at, address)| (!is_favoured(address), at, address));
        let mut frames = Vec::new();
        for (_, address) in due {
            let speaker = self.speakers.get_mut(&address).expect("it was just listed");
            let link = speaker.port().expect("only a speaker with a port has checks").link;
            let hearing = self.hearing.entry(link.interface).or_default();
            let hears = hearing.heard_at.is_some_and(|at| now <= at + 2 * PROBE_GAP);
            if !(hears && speaker.is_urgent()) {
                if now < self.check_from {
                    continue;
                }
                self.check_from = now + CHECK_GAP;
                self.favours_moving ^= true;
            }
            speaker.check(now, hearing.heard_at, may_be_cut_off);
            frames.extend(hearing.ask(now, link, speaker.witnesses()));
            self.stirred.insert(address);
        }
        frames
    }

    /// Tells each speaker what has been heard, and asks the witnesses of those that need more.
    fn listen(&mut self, now: Instant) -> Vec<Frame> {
        let mut witnesses = BTreeMap::<u32, (Link, Vec<Ipv4Addr>)>::new();
        for address in &self.stirred {
            let speaker = self.speakers.get_mut(address).expect("only speakers are stirred");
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
        let wake_at = self.wakes.next_at().unwrap_or(at_latest).min(at_latest);
        (!self.speakers.is_empty()).then_some(wake_at)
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

    /// The link to a retrofitted controller, if this node holds its address.
    pub(crate) fn link_to(&self, address: Ipv4Addr) -> Option<Link> {
        self.speakers.get(&address.into()).filter(|_| self.holds(address))?.isolated_link()
    }

    pub(crate) fn holds(&self, address: Ipv4Addr) -> bool {
        self.speakers.get(&address.into()).is_some_and(|it| it.state().is_held())
    }

    /// The states that may have changed since the last call. An address that has gone has none.
    pub(crate) fn take_states(&mut self) -> Vec<(IpAddr, Option<State>)> {
        self.visited.extend(&self.stirred);
        let visited = std::mem::take(&mut self.visited).into_iter();
        visited.map(|it| (it, self.speakers.get(&it).map(Speaker::state))).collect()
    }
}

/// It comes from the node's `own` address, since some hosts ignore a probe from 0.0.0.0.
fn probe(link: Link, own: Option<Ipv4Addr>, (host, to): (Ipv4Addr, Mac)) -> Frame {
    let probe = Arp::probe(link.mac, host, None);
    let packet = Packet::Arp(Arp { sender: own.unwrap_or(probe.sender), ..probe });
    Frame { interface: link.interface, to, packet }
}

#[cfg(test)]
mod tests;
