//! What a node says on the network about one address. This has no I/O and reads no clock.
//!
//! A node holds an address while it claims it and hears no node with a higher epoch. While it
//! claims it and doesn't hold it, it probes, and the holder answers. An unanswered probe counts
//! only if the node heard other hosts after it, since a node that hears nothing knows nothing.
//!
//! A blocked link can hide the host that has the address. So a node that has found it free goes on
//! probing for a while, and has the cell hand it back to a host that answers.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use qgate_types::{Claim, Readiness, Side, Standing, Tenure};

use crate::Trouble;
use crate::arp::{Arp, Frame, Link, Mac, Mark, Operation, Outbox, Packet};
use crate::askers::Askers;
use crate::hand_back::HandBack;
use crate::holding::{Holding, NODE_ANSWER_TIME};
use crate::isolation::Isolation;
use crate::searches::Finding;
use crate::speakers::CHECK_GAP;
use crate::survey::{Port, Site};

pub(crate) const PROBE_GAP: Duration = Duration::from_secs(1);
/// A host that has missed this many probes has gone.
pub(crate) const MISSED_PROBES: u32 = 3;
/// A holder announces its address this often, for hosts that missed the move.
const REMINDER_GAP: Duration = Duration::from_secs(10);
/// On a new network a node sends this many probes, this far apart, before it uses an address.
const FIRST_PROBES: u32 = 3;
const FIRST_PROBE_GAP: Duration = Duration::from_millis(60);
/// How long the cell's first use of an address is on probation. A switch may take minutes to start.
const PROBATION: Duration = Duration::from_secs(600);
/// Epochs below this are those of stand-ins, and zero marks a probe that asks for no broadcast.
const HOLDER_EPOCH_MIN: u64 = 4;
/// A fallback holder takes a holder for granted until probes have gone unanswered.
const UNHEARD_HOLDER: u64 = u64::MAX;

/// How one address stands on this node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// What the engine needs to know.
    pub standing: Standing,
    /// What the operator should know, even if the node holds the address all the same.
    pub trouble: Option<Trouble>,
    /// In a retrofit, the isolated interface, once the controller has answered there.
    pub isolated_by: Option<u32>,
    /// When it last answered there after [`Addresses::confirm_isolation`](crate::Addresses::confirm_isolation).
    pub confirmed_at: Option<Instant>,
    /// When a host that isn't a node last used it on the stations' network. One that left before
    /// the cell had the address doesn't count.
    pub stranger_heard_at: Option<Instant>,
}

impl State {
    /// How long a retrofitted address can go without a probe, on a node with so many `addresses`.
    pub fn age_max(addresses: u32) -> Duration {
        // Every other turn may go to a controller that is released or missed.
        REMINDER_GAP.max(2 * addresses * CHECK_GAP) + 5 * PROBE_GAP
    }

    /// Whether this node serves the address.
    pub fn is_held(&self) -> bool {
        matches!(self.standing.tenure, Tenure::Announced | Tenure::Held)
    }
}

pub(crate) struct Speaker {
    address: Ipv4Addr,
    site: Site,
    claim: Claim,
    /// The former holder's connections, each with its next hop.
    stations: Vec<(Ipv4Addr, SocketAddrV4)>,
    holding: Option<Holding>,
    pub(crate) askers: Askers,
    pub(crate) finding: Option<Finding>,
    isolation: Option<Isolation>,
    /// The last other node to claim the address, by its epoch.
    rival: Option<User<u64>>,
    /// A host that uses the address and isn't a node.
    stranger: Option<User<Mac>>,
    /// When such a host was last heard, and whether the address was the cell's then.
    sighting: Option<(Instant, bool)>,
    /// Packets that are read at this time may have waited through a pause.
    resumed_at: Option<Instant>,
    /// Its controller has missed a check of the path, as it does once its cable has been moved.
    pub(crate) is_missed: bool,
    /// The last nodes that were heard to claim it.
    nodes: [Option<Mac>; 2],
    /// Some node has held it. A stranger that comes later doesn't get to keep it from the cell.
    is_the_cells: bool,
    /// Set once it, or a node that it has heard, has seen the address without a holder. Until
    /// then, a stranger may have been first.
    probation_until: Option<Instant>,
    /// An operator has released its cell, so it isn't held whatever is claimed.
    is_released: bool,
    hand_back: Option<HandBack>,
    /// Since when it has waited for any host's answer. Its first probes would prove nothing before that.
    listens_since: Option<Instant>,
    /// That wait has been long.
    is_deaf: bool,
    /// How long its very first probe waits for those of other addresses.
    pub(crate) first_delay: Duration,
    first_probes_left: u32,
    is_probed: bool,
    /// When the next probe is due, until it is probed.
    probe_at: Instant,
    /// When it last probed or reminded the network.
    asked_at: Instant,
    reminded_at: Instant,
    frames: Vec<Frame>,
}

/// Another host that has used the address.
#[derive(Clone, Copy)]
struct User<T> {
    id: T,
    /// When the last probe was sent, unless it has answered that.
    probed_at: Option<Instant>,
    missed: u32,
}

impl Speaker {
    pub(crate) fn new(now: Instant, address: Ipv4Addr, site: Site) -> Self {
        Self {
            address,
            isolation: site.isolated.clone().map(Isolation::new),
            site,
            claim: Claim::None,
            stations: Vec::new(),
            holding: None,
            askers: Askers::default(),
            finding: None,
            rival: None,
            stranger: None,
            sighting: None,
            resumed_at: None,
            is_missed: false,
            nodes: [None; 2],
            is_the_cells: false,
            probation_until: None,
            is_released: false,
            hand_back: None,
            listens_since: Some(now),
            is_deaf: false,
            first_delay: Duration::ZERO,
            first_probes_left: FIRST_PROBES,
            is_probed: false,
            probe_at: now,
            asked_at: now,
            reminded_at: now,
            frames: Vec::new(),
        }
    }

    pub(crate) fn port(&self) -> Option<&Port> {
        self.site.port.as_ref().ok()
    }

    pub(crate) fn set_site(&mut self, now: Instant, site: Site) {
        if self.port().is_none() && site.port.is_ok() {
            self.probe_afresh(now);
        }
        let place = |it: &Site| (it.port.as_ref().ok().map(|port| port.link), it.is_assigned);
        self.holding.take_if(|_| place(&site) != place(&self.site));
        if let (Some(holding), Ok(port)) = (&mut self.holding, &site.port) {
            holding.introduce(now, &port.neighbours);
        }
        match (&mut self.isolation, &site.isolated) {
            (Some(known), Some(port)) if known.port == *port => {}
            // Its cable may now lead somewhere else.
            (Some(known), Some(port)) if known.port.link == port.link => {
                known.port = port.clone();
                known.probe(self.address, &mut self.frames);
            }
            (_, port) => self.isolation = port.clone().map(Isolation::new),
        }
        self.site = site;
    }

    pub(crate) fn set_claim(&mut self, claim: Claim, stations: Vec<(Ipv4Addr, SocketAddrV4)>) {
        if matches!(claim, Claim::Fallback { .. }) && claim != self.claim && self.holding.is_none()
        {
            self.rival = Some(User::new(UNHEARD_HOLDER));
        } else {
            self.rival.take_if(|rival| rival.id == UNHEARD_HOLDER);
        }
        (self.claim, self.stations) = (claim, stations);
    }

    pub(crate) fn set_released(&mut self, now: Instant, is_released: bool) {
        if std::mem::replace(&mut self.is_released, is_released) == is_released {
            return;
        }
        // Cables are moved around a release, so the address is taken again only on new evidence.
        (self.is_the_cells, self.rival, self.sighting) = (false, None, None);
        self.isolation.iter_mut().for_each(|isolation| isolation.controller = None);
        self.hand_back =
            self.stranger.filter(|_| is_released).map(|it| HandBack::released(now, it.id));
        self.probe_afresh(now);
    }

    /// Notes that this process has not run for a while, and so may have missed packets.
    pub(crate) fn handle_pause(&mut self, now: Instant) {
        self.resumed_at = Some(now);
        if let Some(holding) = &mut self.holding {
            holding.doubt(now);
            self.probe(0);
        }
        self.rival = self.rival.map(|it| User::new(it.id));
        self.stranger = self.stranger.map(|it| User::new(it.id));
    }

    /// Takes a packet that is from the address or for it.
    pub(crate) fn handle_arp(&mut self, now: Instant, interface: u32, arp: Arp) {
        let Some(link) = self.port().map(|port| port.link) else { return };
        let is_from_gate = arp.sender_mac == link.mac
            || arp.sender == self.address
                && (arp.epoch().is_some() || self.nodes.contains(&Some(arp.sender_mac)));
        if let Some(isolation) = &mut self.isolation {
            let isolated = isolation.port.link;
            let has_crossed = interface == isolated.interface && is_from_gate
                || interface == link.interface && arp.sender_mac == isolated.mac;
            if has_crossed && isolated.mac != link.mac {
                return isolation.handle_crossing();
            }
            let is_answer = interface == isolated.interface && arp.sender == self.address;
            if is_answer && !is_from_gate && isolation.handle_answer(now, arp.sender_mac) {
                // It must be absent from the stations' network while it's known to be running.
                self.stranger.take_if(|stranger| stranger.id == arp.sender_mac);
                self.probe_afresh(now);
            }
        }
        if interface != link.interface || arp.sender_mac == link.mac {
            return;
        }
        // Only the first word counts, or nodes that are slow to read could keep extending it.
        if let Some(Mark { probation_left: seconds @ 1.. }) = arp.mark
            && arp.epoch().is_some()
        {
            self.probation_until.get_or_insert(now + Duration::from_secs(seconds.into()));
        }
        if arp.sender == self.address {
            self.handle_use(now, arp);
        } else if let Some(holding) = &mut self.holding {
            let (address, frames) = (self.address, &mut self.frames);
            holding.handle_arp(now, arp, &mut Outbox { address, link, frames });
        }
    }

    /// Another host has used the address as its own.
    fn handle_use(&mut self, now: Instant, arp: Arp) {
        let (mac, ours) = (arp.sender_mac, self.holding.as_ref().map(|holding| holding.epoch));
        let is_known = self.nodes.contains(&Some(mac));
        if arp.epoch() == Some(HandBack::EPOCH) {
            (self.is_the_cells, self.rival) = (false, None);
            self.stranger = Some(User::new(mac));
            return;
        }
        if arp.epoch().is_some() {
            if !is_known {
                self.nodes = [Some(mac), self.nodes[0]];
            }
            if self.stranger.take_if(|stranger| stranger.id == mac).is_some() {
                self.sighting = None;
            }
            // One probe does for an address that is the cell's, and each costs its holder an answer.
            if !self.is_the_cells && self.isolation.is_none() {
                self.first_probes_left = u32::from(self.first_probes_left == FIRST_PROBES);
            }
            self.is_the_cells = true;
        }
        match arp.epoch() {
            Some(theirs) if Some(theirs) > ours => self.rival = Some(User::new(theirs)),
            theirs
                if theirs.map_or(is_known || arp.mark.is_some(), |theirs| Some(theirs) < ours) =>
            {
                self.holding.iter_mut().for_each(|holding| holding.repeat(now));
            }
            _ => {
                let is_new = self.stranger.replace(User::new(mac)).is_none_or(|it| it.id != mac);
                if self.isolation.is_some() && self.resumed_at < Some(now) {
                    self.sighting = Some((now, self.is_the_cells));
                }
                if is_new && self.is_released {
                    self.hand_back = Some(HandBack::released(now, mac));
                }
                let is_answer = matches!(arp.operation, Operation::Reply { .. });
                if is_answer && self.is_on_probation(now) {
                    (self.is_the_cells, self.rival) = (false, None);
                    self.hand_back = Some(HandBack::wrongly_taken(now, mac));
                }
                self.holding.iter_mut().for_each(|holding| holding.defend(now));
                // A controller that has been moved back gets its address again.
                if let Some(isolation) = &mut self.isolation {
                    isolation.controller.take_if(|controller| *controller == mac);
                }
            }
        }
    }

    /// Notes when another host on its network last answered this node.
    pub(crate) fn handle_hearing(&mut self, now: Instant, answered_at: Option<Instant>) {
        if self
            .listens_since
            .take_if(|since| self.is_the_cells || answered_at >= Some(*since))
            .is_some()
        {
            self.probe_at = now + std::mem::take(&mut self.first_delay);
        }
        self.is_deaf = self.listens_since.is_some_and(|at| now >= at + MISSED_PROBES * PROBE_GAP);
    }

    pub(crate) fn was_claimed_by(&self, mac: Mac) -> bool {
        self.nodes.contains(&Some(mac))
    }

    pub(crate) fn is_the_cells(&self) -> bool {
        self.is_the_cells
    }

    /// Whether no host on its network has answered it yet.
    pub(crate) fn is_listening(&self) -> bool {
        self.port().is_some() && self.listens_since.is_some()
    }

    /// Acts on what has been heard, and gives the packets to send.
    pub(crate) fn advance(&mut self, now: Instant) -> Vec<Frame> {
        self.askers.advance(now);
        self.finding.take_if(|it| now >= it.until);
        if self.is_probing() && now >= self.probe_at {
            self.is_probed = self.first_probes_left == 0;
            self.first_probes_left = self.first_probes_left.saturating_sub(1);
            self.probe_at =
                now + if self.is_the_cells { NODE_ANSWER_TIME } else { FIRST_PROBE_GAP };
            self.asked_at = now;
            if !self.is_probed {
                self.probe(0);
                self.probe_isolated();
            }
        }
        if self.is_free() {
            self.probation_until = Some(now + PROBATION);
        }
        let epoch = self.epoch_to_hold().filter(|_| !self.is_mute());
        if self.holding.as_ref().map(|holding| holding.epoch) != epoch {
            match (self.holding.take(), epoch) {
                (_, Some(epoch)) => {
                    let controllers = self.port().map_or(&[][..], |port| &port.neighbours);
                    self.holding = Some(Holding::new(now, epoch, controllers, &self.stations));
                    self.is_the_cells = true;
                }
                // Its last words may have misled a neighbour, so it has the holder repeat its own.
                (former, None) => former.into_iter().for_each(|former| self.probe(former.epoch)),
            }
        }
        if let (Some(holding), Ok(port)) = (&mut self.holding, &self.site.port) {
            let (address, frames) = (self.address, &mut self.frames);
            holding.speak(now, &mut Outbox { address, link: port.link, frames });
        }
        self.hand_back.take_if(|_| self.stranger.is_none() || self.site.port.is_err());
        if let (Some(hand_back), Ok(port)) = (&mut self.hand_back, &self.site.port) {
            let (address, frames) = (self.address, &mut self.frames);
            hand_back.speak(now, &mut Outbox { address, link: port.link, frames });
        }
        self.mark_frames(now);
        self.sign_probes();
        std::mem::take(&mut self.frames)
    }

    /// In a retrofit, has each probe come from the node's own address. A controller that is checking
    /// its address would take one from 0.0.0.0 for a rival's (RFC 5227, section 2.1.1).
    fn sign_probes(&mut self) {
        let Some(Isolation { port: isolated, .. }) = &self.isolation else { return };
        let in_front = self.port().and_then(|port| port.own);
        for Frame { interface, packet, .. } in &mut self.frames {
            let own = if *interface == isolated.link.interface { isolated.own } else { in_front };
            if let (Packet::Arp(arp), Some(own)) = (packet, own)
                && arp.sender.is_unspecified()
            {
                arp.sender = own;
            }
        }
    }

    fn mark_frames(&mut self, now: Instant) {
        let Some(link) = self.port().map(|port| port.link) else { return };
        let left = self.probation_until.map(|until| until.saturating_duration_since(now));
        let probation_left = left.map_or(0, |it| it.as_secs() as u16);
        for frame in &mut self.frames {
            if let Packet::Arp(arp) = &mut frame.packet {
                arp.mark = (arp.sender_mac == link.mac).then_some(Mark { probation_left });
            }
        }
    }

    /// When [`Self::check`] is next due.
    pub(crate) fn check_at(&self) -> Option<Instant> {
        let is_isolated = self.isolation.as_ref().is_none_or(|it| it.controller.is_some());
        match self.port().filter(|_| !self.is_probing())? {
            _ if self.is_listening() => Some(self.probe_at),
            _ if self.is_waiting() || !is_isolated || self.is_on_probation(self.asked_at) => {
                Some(self.asked_at + PROBE_GAP)
            }
            _ if self.may_be_moving() => Some(self.asked_at + PROBE_GAP),
            _ if self.holding.is_none() && self.isolation.is_none() => None,
            _ => Some(self.asked_at + REMINDER_GAP),
        }
    }

    /// Probes for what it waits for, or else announces the address. Another host on its network was
    /// last heard at `heard_at`. A node that `may_be_cut_off` may have a successor, and announces nothing.
    pub(crate) fn check(&mut self, now: Instant, heard_at: Option<Instant>, may_be_cut_off: bool) {
        // With many addresses the turns are far apart, and probes and reminders then alternate.
        let has_probed = self.asked_at > self.reminded_at;
        let may_remind =
            self.holding.is_some() && has_probed && now >= self.reminded_at + REMINDER_GAP;
        (self.asked_at, self.probe_at) = (now, now + PROBE_GAP);
        self.probe_isolated();
        if self.is_waiting() {
            self.rival.take_if(|rival| rival.has_gone(now, heard_at));
            self.stranger.take_if(|stranger| stranger.has_gone(now, heard_at));
            self.probe(0);
        } else if (self.is_on_probation(now) || self.may_be_moving()) && !may_remind {
            self.probe(0);
        } else {
            if let Some(holding) = self.holding.as_mut().filter(|_| !may_be_cut_off) {
                holding.remind(now);
                self.reminded_at = now;
            }
            // A controller whose cable has been moved back may ignore announcements. Each node
            // looks for it, since the address may have no holder.
            if self.isolation.is_some() {
                self.probe(0);
            }
        }
    }

    /// Whether stations may be waiting for its next check, since no node is known to hold the address.
    pub(crate) fn is_urgent(&self) -> bool {
        self.rival.is_some_and(|rival| rival.id == UNHEARD_HOLDER || rival.missed > 0)
    }

    /// Whether it is a released controller's floating address, which that may be given at any moment.
    fn follows_cable(&self) -> bool {
        self.is_released && !self.site.is_source
    }

    /// Whether its controller may turn up on the stations' network at any moment.
    pub(crate) fn may_be_moving(&self) -> bool {
        self.follows_cable() || self.is_missed && self.isolation.is_some()
    }

    /// While it waits for another user to go, the hosts whose answers would show that it can hear.
    pub(crate) fn witnesses(&self) -> impl Iterator<Item = Ipv4Addr> {
        let port = self.port().filter(|_| self.is_waiting());
        port.into_iter().flat_map(|port| {
            let stations = self.stations.iter().map(|(hop, _)| hop);
            port.peers.iter().chain(&port.neighbours).chain(stations).copied()
        })
    }

    /// When [`Self::advance`] is next due.
    pub(crate) fn wake_at(&self) -> Option<Instant> {
        let speech = self.holding.iter().filter_map(Holding::wake_at);
        let speech = speech.chain(self.hand_back.iter().filter_map(HandBack::wake_at));
        let memories = self.askers.wake_at().into_iter().chain(self.finding.map(|it| it.until));
        speech.chain(memories).chain(self.is_probing().then_some(self.probe_at)).min()
    }

    /// Whether it must advance at every turn, since any host's packet or mere time is news to it.
    pub(crate) fn is_restless(&self) -> bool {
        self.is_listening() || self.is_urgent() || self.is_free()
    }

    pub(crate) fn state(&self) -> State {
        let tenure = match &self.holding {
            Some(holding) if !holding.is_introduced => Tenure::Announced,
            Some(_) => Tenure::Held,
            None if self.is_outranked() => Tenure::Outranked,
            None if self.site.is_assigned => Tenure::Held,
            None if self.is_mute() && self.epoch_to_hold().is_some() => Tenure::Held,
            None => Tenure::None,
        };
        let taken = self.stranger.map(|stranger| Trouble::Taken(stranger.id));
        let trouble = match self.isolation.as_ref().and_then(Isolation::trouble) {
            joined @ Some(Trouble::Joined(_)) => joined,
            Some(_) if taken.is_some() => Some(Trouble::AwaitsCable),
            None if taken.is_some() && self.follows_cable() => Some(Trouble::AwaitsCable),
            absent => taken.or(absent.filter(|_| self.is_probed)),
        };
        let trouble = self.site.port.clone().err().filter(|_| !self.site.is_assigned).or(trouble);
        let trouble = trouble.or(self.is_deaf.then_some(Trouble::HearsNothing));
        let trouble = trouble.or_else(|| self.port()?.stray.clone());
        let isolation = self.isolation.as_ref().filter(|it| it.controller.is_some());
        let isolated_by = isolation.map(|it| it.port.link.interface);
        let (readiness, repairs_sockets) = (self.readiness(), crate::repair::is_allowed());
        let side = match self.stranger {
            Some(_) => Side::Stations,
            None if isolated_by.is_some() && readiness >= Readiness::Ready => Side::Isolated,
            None => Side::Unknown,
        };
        // A question from before a cut must not hide that a search has failed.
        let demand = self.finding.map_or_else(|| self.askers.demand(), |it| it.demand);
        let standing = Standing { readiness, tenure, repairs_sockets, demand, side };
        let sighting = self.sighting.filter(|it| it.1 || self.stranger.is_some());
        let confirmed_at = isolation.and_then(|it| it.confirmed_at);
        let stranger_heard_at = sighting.map(|it| it.0);
        State { standing, trouble, isolated_by, confirmed_at, stranger_heard_at }
    }

    fn readiness(&self) -> Readiness {
        let isolation = self.isolation.as_ref();
        match &self.site.port {
            _ if self.is_released => Readiness::Waiting,
            _ if self.site.is_assigned => Readiness::Assigned,
            Err(Trouble::NoCarrier(_) | Trouble::NoRoute | Trouble::Unresolved) => {
                Readiness::Waiting
            }
            Err(_) => Readiness::Unable,
            Ok(_) if self.stranger.is_some() && !self.is_the_cells => Readiness::Unable,
            Ok(_) if isolation.is_some_and(Isolation::is_joined) => Readiness::Unable,
            Ok(_) if isolation.is_some_and(|it| it.controller.is_none()) => Readiness::Waiting,
            Ok(_) if self.is_probed => Readiness::Ready,
            Ok(_) => Readiness::Waiting,
        }
    }

    /// Whether its first use would be on probation. In a retrofit, the controller's answer on the
    /// isolated side shows that nobody else has it.
    fn is_free(&self) -> bool {
        self.is_probed && !self.is_the_cells && self.isolation.is_none()
    }

    fn is_on_probation(&self, now: Instant) -> bool {
        self.is_the_cells && !self.site.is_assigned && self.probation_until > Some(now)
    }

    fn is_probing(&self) -> bool {
        self.port().is_some() && !self.is_probed && !self.is_listening()
    }

    /// Whether it wants to know when another user of the address has come or gone, or if there is one.
    fn is_waiting(&self) -> bool {
        self.is_listening()
            || self.stranger.is_some()
            || self.is_outranked()
            || self.follows_cable()
    }

    fn claimed_epoch(&self) -> Option<u64> {
        match self.claim {
            Claim::None => None,
            Claim::Fallback { rank } => Some(HOLDER_EPOCH_MIN - 1 - u64::from(rank.min(2))),
            Claim::Holder { epoch } | Claim::Mute { epoch } => Some(HOLDER_EPOCH_MIN + epoch),
        }
    }

    fn is_mute(&self) -> bool {
        matches!(self.claim, Claim::Mute { .. })
    }

    fn is_outranked(&self) -> bool {
        // Without a port it can't probe, and other software decides who has the address.
        let rival = self.rival.filter(|it| it.id != UNHEARD_HOLDER || self.port().is_some());
        self.claimed_epoch().zip(rival).is_some_and(|(ours, rival)| rival.id > ours)
    }

    fn epoch_to_hold(&self) -> Option<u64> {
        let is_ready = self.port().is_some() && self.readiness() >= Readiness::Ready;
        self.claimed_epoch().filter(|_| is_ready && !self.is_outranked())
    }

    /// It may have missed announcements. One probe finds a node, but other hosts can be slow.
    fn probe_afresh(&mut self, now: Instant) {
        self.first_probes_left = if self.is_the_cells { 1 } else { FIRST_PROBES };
        (self.is_probed, self.probe_at) = (false, now);
        self.listens_since = (!self.is_the_cells).then_some(now);
    }

    fn probe(&mut self, epoch: u64) {
        if let Ok(port) = &self.site.port {
            Outbox { address: self.address, link: port.link, frames: &mut self.frames }
                .probe(epoch);
        }
    }

    /// Has its next turns probe the isolated side, until the controller answers.
    pub(crate) fn isolated_link(&self) -> Option<Link> {
        self.isolation.as_ref().map(|it| it.port.link)
    }

    pub(crate) fn doubt_isolation(&mut self) {
        self.isolation.iter_mut().for_each(|it| it.is_doubted = true);
    }

    /// Looks for a retrofitted controller that has yet to answer.
    fn probe_isolated(&mut self) {
        if let Some(isolation) = &mut self.isolation
            && (isolation.controller.is_none() || isolation.is_doubted)
        {
            isolation.probe(self.address, &mut self.frames);
        }
    }
}

impl<T> User<T> {
    fn new(id: T) -> Self {
        Self { id, probed_at: None, missed: 0 }
    }

    /// Counts the last probe, as the next is sent.
    fn has_gone(&mut self, now: Instant, heard_at: Option<Instant>) -> bool {
        let was_missed = self.probed_at.replace(now).is_some_and(|at| heard_at >= Some(at));
        self.missed += u32::from(was_missed);
        self.missed >= MISSED_PROBES
    }
}
