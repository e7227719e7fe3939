//! What the holder of an address says: announcements, answers and introductions.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use crate::arp::{Arp, Mac, Operation, Outbox};
use crate::introduction::Introduction;

/// The pauses between a new holder's announcements.
const ANNOUNCEMENT_GAPS_MS: [u64; 3] = [20, 200, 1000];
/// Two hosts that each defend an address must not flood the network (RFC 5227, section 2.4).
const DEFENCE_GAP: Duration = Duration::from_secs(10);
/// How long a node gives another to answer a probe.
pub(crate) const NODE_ANSWER_TIME: Duration = Duration::from_millis(20);
/// Requests that wait for an answer. A host whose request is ignored repeats it.
const REQUESTS_MAX: usize = 256;

pub(crate) struct Holding {
    pub(crate) epoch: u64,
    announcements: usize,
    announce_at: Option<Instant>,
    defend_from: Instant,
    silent_until: Instant,
    /// Requests are answered only after all that came with them has been heard.
    requests: Vec<Arp>,
    introductions: BTreeMap<Ipv4Addr, Introduction>,
    /// Repeating the introductions doesn't undo this, or the leader would drop its connections.
    pub(crate) is_introduced: bool,
}

impl Holding {
    /// Each of the former holder's `stations` comes with its next hop.
    pub(crate) fn new(
        now: Instant,
        epoch: u64,
        controllers: &[Ipv4Addr],
        stations: &[(Ipv4Addr, SocketAddrV4)],
    ) -> Self {
        let mut introductions = BTreeMap::new();
        let stations = stations.iter().map(|&(hop, station)| (hop, Some(station)));
        for (hop, station) in controllers.iter().map(|&hop| (hop, None)).chain(stations) {
            let introduction = introductions.entry(hop).or_insert(Introduction::new(now, hop));
            introduction.stations.extend(station.filter(|it| it.port() != 0));
        }
        Self {
            epoch,
            announcements: 0,
            announce_at: Some(now),
            defend_from: now,
            silent_until: now,
            requests: Vec::new(),
            introductions,
            is_introduced: false,
        }
    }

    /// Adds an introduction to each of these controllers that has had none.
    pub(crate) fn introduce(&mut self, now: Instant, controllers: &[Ipv4Addr]) {
        for &hop in controllers {
            self.introductions.entry(hop).or_insert(Introduction::new(now, hop));
        }
    }

    /// Takes a packet for the address.
    pub(crate) fn handle_arp(&mut self, now: Instant, arp: Arp, outbox: &mut Outbox) {
        match (arp.operation, self.introductions.get_mut(&arp.sender)) {
            (Operation::Request { epoch: Some(1..) }, _) => self.repeat(now),
            (Operation::Request { .. }, _) if self.requests.len() < REQUESTS_MAX => {
                self.requests.push(arp);
            }
            (Operation::Reply { .. }, Some(asked)) => {
                asked.handle_answer(now, arp.sender_mac, outbox)
            }
            _ => {}
        }
    }

    /// Says nothing until a successor, if there is one, has had time to answer a probe.
    pub(crate) fn doubt(&mut self, now: Instant) {
        self.silent_until = now + NODE_ANSWER_TIME;
    }

    /// Announces the address again, after a host that isn't a node has used it.
    pub(crate) fn defend(&mut self, now: Instant) {
        if now >= self.defend_from {
            self.remind(now);
            self.defend_from = now + DEFENCE_GAP;
        }
    }

    pub(crate) fn speak(&mut self, now: Instant, outbox: &mut Outbox) {
        if now < self.silent_until {
            return;
        }
        if self.announce_at.is_some_and(|at| now >= at) {
            outbox.announce(Mac::BROADCAST, self.epoch);
            let gap = ANNOUNCEMENT_GAPS_MS.get(self.announcements);
            self.announce_at = gap.map(|&gap| now + Duration::from_millis(gap));
            self.announcements += 1;
        }
        for request in self.requests.drain(..) {
            match request.operation {
                Operation::Request { epoch: Some(_) } => {
                    outbox.announce(request.sender_mac, self.epoch)
                }
                _ => outbox.reply(request.sender_mac, request.sender),
            }
        }
        self.introductions.values_mut().for_each(|it| it.advance(now, outbox));
        self.is_introduced |= self.introductions.values().all(Introduction::is_settled);
    }

    /// Has the address announced once more.
    pub(crate) fn remind(&mut self, now: Instant) {
        self.announce_at = Some(now);
    }

    /// Says everything again, after a node with a lower epoch has spoken.
    pub(crate) fn repeat(&mut self, now: Instant) {
        self.remind(now);
        self.introductions.values_mut().for_each(|it| it.restart(now));
    }

    pub(crate) fn wake_at(&self) -> Option<Instant> {
        let due = self.introductions.values().filter_map(Introduction::due_at);
        match self.requests.is_empty() {
            true => due.chain(self.announce_at).min().map(|at| at.max(self.silent_until)),
            false => Some(self.silent_until),
        }
    }
}
