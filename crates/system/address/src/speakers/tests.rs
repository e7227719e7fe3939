//! Nodes and other hosts on switches that deliver at once.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::take;

use qgate_types::{Demand, Tenure};

use super::*;
use crate::Trouble;
use crate::arp::{Mac, Packet};
use crate::survey::{IsolatedPort, Port, Site};

const ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 50);
const STATION: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 20);
const STATION_MAC: Mac = Mac([8; 6]);
const OTHER_MAC: Mac = Mac([9; 6]);
/// The two switches, and each node's interfaces that belong on them.
const FRONT: u32 = 2;
const ISOLATED: u32 = 3;

struct Network {
    now: Instant,
    nodes: [Speakers; 3],
    /// A paused node hears and says nothing.
    paused: [bool; 3],
    deaf: [bool; 3],
    mute: [bool; 3],
    /// The switch that each node's isolated interface is plugged into.
    cables: [u32; 3],
    /// The switch on which a host that isn't a node answers for the address.
    other_host: Option<u32>,
    /// The hardware address that the station has learnt for the address.
    station_cache: Option<Mac>,
    /// What the nodes have sent, each packet with its sender.
    sent: Vec<(usize, Frame)>,
}

fn link(node: usize, interface: u32) -> Link {
    Link { interface, mac: Mac([2, 0, 0, 0, interface as u8, node as u8]) }
}

fn own(node: usize, interface: u32) -> Option<Ipv4Addr> {
    Some(Ipv4Addr::new(10, 0, 0, 70 * interface as u8 + node as u8))
}

fn site(node: usize) -> Site {
    let port = Port {
        link: link(node, FRONT),
        own: own(node, FRONT),
        neighbours: Vec::new(),
        peers: vec![STATION],
        stray: None,
    };
    Site { port: Ok(port), is_source: false, is_assigned: false, isolated: None }
}

fn retrofit_site(node: usize) -> Site {
    let (link, name) = (link(node, ISOLATED), "eth1".to_owned());
    let isolated = Some(IsolatedPort { link, own: own(node, ISOLATED), name, has_carrier: true });
    Site { isolated, ..site(node) }
}

impl Network {
    fn new() -> Self {
        Self::with(|node| [(ADDRESS.into(), site(node))].into())
    }

    fn retrofit() -> Self {
        Self::with(|node| [(ADDRESS.into(), retrofit_site(node))].into())
    }

    fn with(sites: impl Fn(usize) -> Sites) -> Self {
        let now = Instant::now();
        let nodes = [0, 1, 2].map(|node| {
            let mut speakers = Speakers::new(now);
            speakers.set_sites(now, sites(node));
            speakers
        });
        let (paused, deaf, mute, other_host, station_cache, sent) = Default::default();
        Self {
            now,
            nodes,
            paused,
            deaf,
            mute,
            cables: [ISOLATED; 3],
            other_host,
            station_cache,
            sent,
        }
    }

    fn claim(&mut self, node: usize, claim: Claim) {
        self.nodes[node].set_claim(ADDRESS.into(), claim, Vec::new());
    }

    fn take_over(&mut self, node: usize, claim: Claim) {
        let stations = vec![(STATION, SocketAddrV4::new(STATION, 40_000))];
        self.nodes[node].set_claim(ADDRESS.into(), claim, stations);
    }

    fn restart(&mut self, node: usize) {
        self.nodes[node] = Speakers::new(self.now);
        self.nodes[node].set_sites(self.now, [(ADDRESS.into(), site(node))].into());
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            for node in (0..3).filter(|&node| !self.paused[node]).collect::<Vec<_>>() {
                for frame in self.nodes[node].advance(self.now) {
                    self.sent.push((node, frame));
                    if let Packet::Arp(arp) = frame.packet
                        && !self.mute[node]
                    {
                        self.deliver(self.switch(node, frame.interface), frame.to, arp);
                    }
                }
            }
        }
    }

    fn switch(&self, node: usize, interface: u32) -> u32 {
        if interface == FRONT { FRONT } else { self.cables[node] }
    }

    fn deliver(&mut self, switch: u32, to: Mac, arp: Arp) {
        let is_for = |mac| mac != arp.sender_mac && [Mac::BROADCAST, mac].contains(&to);
        for (node, interface) in (0..3).flat_map(|node| [(node, FRONT), (node, ISOLATED)]) {
            let hears = !self.paused[node] && !self.deaf[node];
            if hears && self.switch(node, interface) == switch && is_for(link(node, interface).mac)
            {
                self.nodes[node].handle_arp(self.now, interface, arp);
            }
        }
        if switch == FRONT && is_for(STATION_MAC) && arp.sender == ADDRESS {
            self.station_cache = Some(arp.sender_mac);
        }
        let hosts = [(Some(FRONT), STATION, STATION_MAC), (self.other_host, ADDRESS, OTHER_MAC)];
        for (place, sender, sender_mac) in hosts {
            let is_asked =
                matches!(arp.operation, Operation::Request { .. }) && arp.target == sender;
            if place == Some(switch) && is_for(sender_mac) && is_asked {
                let operation = Operation::Reply { target_mac: arp.sender_mac };
                let reply = Arp { sender_mac, sender, target: arp.sender, operation, mark: None };
                self.deliver(switch, arp.sender_mac, reply);
            }
        }
    }

    fn other_host_asks(&mut self, sender: Ipv4Addr, target: Ipv4Addr) {
        let operation = Operation::Request { epoch: None };
        self.deliver(
            FRONT,
            Mac::BROADCAST,
            Arp { sender_mac: OTHER_MAC, sender, target, operation, mark: None },
        );
    }

    fn state(&self, node: usize) -> State {
        self.nodes[node].speakers.values().next().unwrap().state()
    }

    fn holders(&self) -> Vec<usize> {
        (0..3).filter(|&node| self.state(node).standing.tenure == Tenure::Held).collect()
    }

    /// The nodes that have used the address as their own since the last call.
    fn speakers(&mut self) -> Vec<usize> {
        let uses = |it: Frame| matches!(it.packet, Packet::Arp(Arp { sender: ADDRESS, .. }));
        let mut nodes = Vec::from_iter(self.sent.drain(..).filter(|it| uses(it.1)).map(|it| it.0));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}

#[test]
fn a_search_shows_for_a_second_whether_a_host_answers_and_takes_few_packets() {
    let mut network = Network::new();
    network.run(2000);
    let seek = |network: &mut Network, host| {
        network.nodes.iter_mut().for_each(|it| it.seek(network.now, ADDRESS.into(), host));
        network.run(2);
        [0, 1, 2].map(|node| network.state(node).standing.demand)
    };
    let question = Arp { sender: STATION, ..Arp::probe(STATION_MAC, ADDRESS, None) };
    network.nodes[0].handle_broadcast(network.now, FRONT, question);
    (network.deaf[0], network.mute[1]) = (true, true);
    assert_eq!(seek(&mut network, STATION), [Demand::None, Demand::None, Demand::Insistent]);
    network.run(1000);
    assert_eq!(network.state(2).standing.demand, Demand::None);

    network.sent.clear();
    let last = (0..400).map(|it| seek(&mut network, Ipv4Addr::new(10, 0, 1, it as u8))).last();
    assert_eq!(last, Some([Demand::Asked; 3]), "a probe that never left was taken for unanswered");
    assert_eq!(network.sent.iter().filter(|it| it.0 == 2).count(), 4);
}

#[test]
fn a_former_holder_yields_to_its_successor_without_being_told() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 7 });
    network.run(500);
    assert_eq!(network.speakers(), [0]);
    network.claim(1, Claim::Holder { epoch: 8 });
    network.run(30_000);
    assert_eq!((network.holders(), network.speakers()), (vec![1], vec![1]));

    network.paused[1] = true;
    network.run(4000);
    assert_eq!(network.speakers(), [0], "it comes back when its successor has gone");
}

#[test]
fn a_former_holder_that_lets_go_late_does_not_unsettle_its_successor() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 7 });
    network.run(500);
    network.paused[0] = true;
    network.take_over(1, Claim::Holder { epoch: 8 });
    network.run(5000);
    network.speakers();

    network.paused[0] = false;
    network.claim(0, Claim::None);
    network.run(1);
    assert_eq!((network.holders(), network.speakers()), (vec![1], vec![1]));
}

#[test]
fn a_holder_that_missed_its_successor_asks_before_it_answers() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 7 });
    network.run(500);
    network.paused[0] = true;
    network.claim(1, Claim::Holder { epoch: 8 });
    network.run(2000);
    network.speakers();

    network.paused[0] = false;
    network.nodes[0].handle_pause(network.now);
    network.other_host_asks(STATION, ADDRESS);
    network.run(100);
    assert_eq!((network.holders(), network.speakers()), (vec![1], vec![1]));
}

#[test]
fn one_stand_in_holds_the_address_and_only_while_no_holder_does() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 0 });
    network.claim(1, Claim::Fallback { rank: 1 });
    network.claim(2, Claim::Fallback { rank: 2 });
    network.run(20_000);
    assert_eq!(network.speakers(), [0]);
    network.claim(0, Claim::None);
    network.run(4100);
    assert_eq!(network.holders(), [1]);
    network.claim(0, Claim::Holder { epoch: 0 });
    network.run(2);
    assert_eq!(network.holders(), [0]);
}

#[test]
fn an_address_in_use_is_left_alone_until_its_host_has_gone() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 1 });
    network.other_host = Some(FRONT);
    network.run(10_000);
    network.deaf[0] = true;
    network.run(10_000);
    network.deaf[0] = false;
    network.run(1000);
    assert_eq!(network.speakers(), []);
    assert_eq!(network.state(0).trouble, Some(Trouble::Taken(OTHER_MAC)));
    network.other_host = None;
    network.run(4000);
    assert_eq!((network.holders(), network.state(0).trouble), (vec![0], None));
}

#[test]
fn a_node_that_starts_deaf_takes_no_address_until_it_has_heard_the_network() {
    for other_host in [Some(FRONT), None] {
        let mut network = Network::new();
        network.claim(0, Claim::Holder { epoch: 1 });
        (network.other_host, network.deaf[0]) = (other_host, true);
        network.run(5000);
        assert_eq!(network.speakers(), []);
        assert!(network.state(0).trouble.is_some());
        network.deaf[0] = false;
        network.run(1500);
        assert_eq!(network.holders().is_empty(), other_host.is_some());
        assert_eq!(network.state(0).trouble, other_host.map(|_| Trouble::Taken(OTHER_MAC)));
    }
}

#[test]
fn a_node_that_hears_and_is_not_heard_takes_no_address() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 1 });
    (network.other_host, network.mute[0]) = (Some(FRONT), true);
    network.run(5000);
    network.mute[0] = false;
    network.run(5000);
    assert_eq!(network.speakers(), []);
}

#[test]
fn nodes_with_no_witness_answer_each_other() {
    let mut network = Network::with(|node| {
        let mut site = site(node);
        site.port.as_mut().unwrap().peers.clear();
        [(ADDRESS.into(), site)].into()
    });
    network.claim(0, Claim::Holder { epoch: 1 });
    network.run(500);
    assert_eq!(network.holders(), [0]);
}

#[test]
fn a_holder_keeps_its_address_when_its_controllers_change() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 1 });
    network.run(500);
    let mut site = site(0);
    site.port.as_mut().unwrap().neighbours.push(Ipv4Addr::new(10, 0, 0, 11));
    network.nodes[0].set_sites(network.now, [(ADDRESS.into(), site)].into());
    for _ in 0..500 {
        network.run(1);
        assert_eq!(network.holders(), [0]);
    }
}

#[test]
fn a_host_that_comes_later_is_reported_and_stops_no_failover() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 1 });
    network.run(500);
    network.other_host_asks(ADDRESS, STATION);
    network.claim(1, Claim::Holder { epoch: 2 });
    network.run(5);
    assert_eq!(network.holders(), [1]);
    assert_eq!(network.state(1).trouble, Some(Trouble::Taken(OTHER_MAC)));
}

#[test]
fn a_host_that_a_blocked_link_hid_gets_its_address_back_from_all_nodes() {
    // The second holder started late, and so never saw the address free.
    for holder in [0, 2] {
        let mut network = Network::new();
        network.paused[2] = true;
        network.claim(0, Claim::Holder { epoch: 1 });
        network.run(500);
        network.paused[2] = false;
        network.run(500);
        network.claim(holder, Claim::Holder { epoch: 2 });
        network.run(50_000);
        assert_eq!(network.holders(), [holder]);

        network.other_host = Some(FRONT);
        network.run(1100);
        assert_eq!((network.holders(), network.station_cache), (vec![], Some(OTHER_MAC)));
        network.claim(1, Claim::Holder { epoch: 3 });
        network.run(20_000);
        assert_eq!((network.holders(), network.station_cache), (vec![], Some(OTHER_MAC)));
        assert!((0..3).all(|it| network.state(it).trouble == Some(Trouble::Taken(OTHER_MAC))));

        network.other_host = None;
        network.run(5000);
        assert_eq!(network.holders(), [1]);
    }
}

#[test]
fn a_host_that_answers_after_the_probation_does_not_get_the_address_even_from_a_restarted_node() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 1 });
    network.run(601_000);
    network.other_host = Some(FRONT);
    network.other_host_asks(ADDRESS, STATION);
    network.restart(1);
    for _ in 0..5000 {
        network.run(1);
        assert_eq!(network.holders(), [0]);
    }
}

#[test]
fn restarting_all_nodes_in_turn_neither_ends_the_probation_nor_extends_it() {
    for (hidden_for, holders) in [(50_000, vec![]), (598_000, vec![0])] {
        let mut network = Network::new();
        network.claim(0, Claim::Holder { epoch: 1 });
        network.run(500);
        for (epoch, node) in (2..).zip(0..3) {
            network.claim((node + 1) % 3, Claim::Holder { epoch });
            network.restart(node);
            network.run(1000);
        }
        network.run(hidden_for);
        network.other_host = Some(FRONT);
        network.run(3000);
        assert_eq!(network.holders(), holders);
    }
}

#[test]
fn a_node_that_starts_takes_no_word_of_the_holders_for_a_strangers() {
    let mut network = Network::new();
    let silent = Ipv4Addr::new(10, 0, 0, 21);
    let stations = vec![(silent, SocketAddrV4::new(silent, 40_000))];
    network.nodes[0].set_claim(ADDRESS.into(), Claim::Holder { epoch: 1 }, stations);
    network.run(1700);
    // So the holder's requests to the silent station are the first that it hears of it.
    network.mute[1] = true;
    network.restart(1);
    for _ in 0..1000 {
        network.run(1);
        assert_eq!(network.state(1).trouble, None);
    }
}

#[test]
fn a_node_that_hears_nothing_is_no_fallback_holder() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 7 });
    network.run(500);
    network.deaf[1] = true;
    network.take_over(1, Claim::Fallback { rank: 1 });
    network.run(30_000);
    assert_eq!(network.speakers(), [0]);

    (network.paused[0], network.deaf[1]) = (true, false);
    network.run(4100);
    assert_eq!(network.station_cache, Some(link(1, FRONT).mac));
}

#[test]
fn a_holder_that_has_lost_its_peers_and_hears_nothing_sends_no_reminder() {
    let other = IpAddr::from([10, 0, 0, 51]);
    let mut network =
        Network::with(|node| [ADDRESS.into(), other].map(|it| (it, site(node))).into());
    network.claim(0, Claim::Holder { epoch: 7 });
    network.run(2000);
    assert_eq!(network.speakers(), [0]);
    network.deaf[0] = true;
    network.nodes[0].set_claim(other, Claim::Fallback { rank: 1 }, Vec::new());
    network.run(30_000);
    assert_eq!(network.speakers(), []);

    network.deaf[0] = false;
    network.run(15_000);
    assert_eq!(network.speakers(), [0]);
}

#[test]
fn a_holder_wins_its_stations_back_from_a_former_holder_that_cannot_hear_it() {
    let mut network = Network::new();
    network.run(500);
    network.deaf[0] = true;
    network.take_over(0, Claim::Holder { epoch: 7 });
    network.take_over(1, Claim::Holder { epoch: 8 });
    for _ in 0..30_000 {
        network.run(1);
        assert_eq!(network.station_cache, Some(link(1, FRONT).mac));
    }
}

#[test]
fn a_retrofit_holds_the_address_only_while_the_controller_was_last_heard_on_the_isolated_side() {
    let mut network = Network::retrofit();
    network.claim(0, Claim::Holder { epoch: 1 });
    for place in [Some(FRONT), None, Some(FRONT), None] {
        network.other_host = place;
        network.run(20_000);
    }
    assert_eq!(network.speakers(), []);
    assert_eq!(network.state(0).trouble, Some(Trouble::NotIsolated("eth1".to_owned())));

    for place in [Some(ISOLATED), None] {
        network.other_host = place;
        network.run(2000);
        assert_eq!((network.holders(), network.state(0).trouble), (vec![0], None));
    }
    network.other_host = Some(FRONT);
    network.other_host_asks(ADDRESS, STATION);
    network.run(1);
    assert_eq!(network.holders(), []);
}

#[test]
fn a_missed_controller_is_looked_for_each_second_and_a_brief_sighting_is_kept() {
    let mut network = Network::retrofit();
    network.other_host = Some(ISOLATED);
    network.claim(0, Claim::Holder { epoch: 1 });
    network.run(2000);
    network.other_host = None;
    network.nodes[1].set_missed(&[ADDRESS.into()].into());
    network.run(2000);
    network.other_host = Some(FRONT);
    network.run(1300);
    network.other_host = Some(ISOLATED);
    network.run(5000);
    let state = network.state(1);
    assert_eq!(state.standing.side, qgate_types::Side::Isolated);
    assert!(state.stranger_heard_at.is_some() && network.state(2).stranger_heard_at.is_none());
}

#[test]
fn a_node_whose_second_cable_leads_to_the_stations_says_so_until_it_is_moved() {
    for place in [FRONT, ISOLATED] {
        let mut network = Network::retrofit();
        (network.cables[1], network.other_host) = (FRONT, Some(place));
        network.claim(0, Claim::Holder { epoch: 1 });
        network.claim(1, Claim::Holder { epoch: 2 });
        network.run(20_000);
        assert!(!network.speakers().contains(&1));
        assert_eq!(network.state(1).trouble, Some(Trouble::Joined("eth1".to_owned())));

        (network.cables[1], network.other_host) = (ISOLATED, Some(ISOLATED));
        network.run(6000);
        assert_eq!(network.holders(), [1]);
    }
}

#[test]
fn one_tickle_lies_in_each_half_of_the_sequence_space_whatever_the_station_expects() {
    let mut network = Network::new();
    network.take_over(0, Claim::Holder { epoch: 1 });
    network.run(200);
    let sequences = Vec::from_iter(network.sent.iter().filter_map(|(_, frame)| {
        let Packet::Tickle { .. } = frame.packet else { return None };
        let bytes = frame.packet.encode().1;
        Some(etherparse::TcpSlice::from_slice(&bytes[20..]).unwrap().sequence_number())
    }));
    for expected in (0..=u32::MAX).step_by(65_521) {
        let is_behind = |sequence: &u32| sequence.wrapping_sub(expected).cast_signed() < 0;
        assert!(sequences.iter().any(is_behind) && !sequences.iter().all(is_behind));
    }
}

#[test]
fn a_node_with_a_halls_addresses_sends_under_15_packets_a_second_between_moves() {
    let addresses = || (1..=168).map(|number| IpAddr::from([10, 0, 1, number]));
    let mut network = Network::with(|node| addresses().map(|it| (it, site(node))).collect());
    let claims =
        [Claim::Holder { epoch: 1 }, Claim::Fallback { rank: 1 }, Claim::Fallback { rank: 2 }];
    network.deaf[2] = true;
    for (node, claim) in network.nodes.iter_mut().zip(claims) {
        addresses().for_each(|address| node.set_claim(address, claim, Vec::new()));
    }
    network.run(3000);
    for _ in 0..12 {
        network.sent.clear();
        network.run(1000);
        let count = |node| network.sent.iter().filter(|(sender, _)| *sender == node).count();
        assert!((0..3).all(|node| count(node) < 15), "{:?}", [0, 1, 2].map(count));
    }
}

#[test]
fn a_released_address_goes_back_to_its_controller_even_on_a_node_with_many() {
    let mut network = Network::with(|node| {
        let (link, name) = (link(node, ISOLATED), "eth1".to_owned());
        let isolated =
            Some(IsolatedPort { link, own: own(node, ISOLATED), name, has_carrier: true });
        let site = Site { isolated, ..site(node) };
        let others = (0..100).map(|host| Ipv4Addr::new(10, 0, 1, host));
        others.chain([ADDRESS]).map(|address| (address.into(), site.clone())).collect()
    });
    let release = |network: &mut Network, addresses: &[IpAddr]| {
        let (now, addresses) = (network.now, BTreeSet::from_iter(addresses.iter().copied()));
        network.nodes.iter_mut().for_each(|node| node.set_released(now, addresses.clone()));
    };
    network.other_host = Some(ISOLATED);
    network.claim(0, Claim::Holder { epoch: 1 });
    network.run(500);
    assert_eq!(network.station_cache.take(), Some(link(0, FRONT).mac));

    release(&mut network, &[ADDRESS.into()]);
    network.run(3_000);
    assert_eq!(network.station_cache, None);
    network.other_host = Some(FRONT);
    network.run(1_500);
    assert_eq!(network.station_cache, Some(OTHER_MAC));

    release(&mut network, &[]);
    network.run(3_000);
    assert_eq!(network.station_cache, Some(OTHER_MAC), "its cable hasn't been moved back");
    network.other_host = Some(ISOLATED);
    network.run(30_000);
    assert_eq!(network.station_cache, Some(link(0, FRONT).mac));
}

#[test]
fn a_retrofit_sends_nothing_that_a_controller_s_check_of_its_address_takes_for_a_rival() {
    for controller in [None, Some(FRONT)] {
        let mut network = Network::retrofit();
        network.other_host = controller;
        network.run(5_000);
        let questions = network.sent.iter().filter_map(|(node, frame)| match frame.packet {
            Packet::Arp(arp) if arp.target == ADDRESS => Some((*node, frame.interface, arp.sender)),
            _ => None,
        });
        assert!(questions.clone().any(|(_, interface, _)| interface == ISOLATED));
        questions
            .for_each(|(node, interface, sender)| assert_eq!(Some(sender), own(node, interface)));
    }
}

#[test]
fn a_move_in_a_hall_visits_no_other_address_but_for_its_routine_check() {
    let addresses = || (1..=168).map(|number| IpAddr::from([10, 0, 0, 49 + number]));
    let mut network = Network::with(|node| addresses().map(|it| (it, site(node))).collect());
    addresses().for_each(|it| network.nodes[0].set_claim(it, Claim::Holder { epoch: 1 }, vec![]));
    network.run(3_000);
    network.nodes.iter_mut().for_each(|node| drop(node.take_states()));
    network.take_over(1, Claim::Holder { epoch: 2 });
    network.run(CHECK_GAP.as_millis() as u64);
    assert_eq!(network.holders(), [1]);
    for node in &mut network.nodes {
        // Each node hears the checks of all three.
        let visited = node.take_states().len();
        assert!((1..=4).contains(&visited), "{visited}");
    }
}

/// Does one of the things that can happen to a node or its network, as `number` says.
fn disturb(network: &mut Network, mut number: u64, epoch: u64) {
    let mut digit = |base: u64| {
        let digit = number % base;
        number /= base;
        digit as usize
    };
    let (now, node, is_on) = (network.now, digit(3), digit(3) == 0);
    let addresses = [50, 51, 52].map(|it| IpAddr::from([10, 0, 0, it]));
    let (address, speakers) = (addresses[digit(3)], &mut network.nodes[node]);
    let stations = vec![(STATION, SocketAddrV4::new(STATION, 40_000))];
    match digit(12) {
        0 | 1 => speakers.set_claim(address, Claim::Holder { epoch }, stations),
        2 => speakers.set_claim(address, Claim::Fallback { rank: node as u8 }, stations),
        3 => speakers.set_claim(address, Claim::None, Vec::new()),
        4 => speakers.set_released(now, is_on.then_some(address).into_iter().collect()),
        5 => speakers.handle_pause(now),
        6 => network.deaf[node] = is_on,
        7 => network.mute[node] = is_on,
        8 => network.other_host = [None, Some(FRONT), Some(ISOLATED)][digit(3)],
        9 => network.other_host_asks(ADDRESS, STATION),
        10 => network.cables[node] = if is_on { FRONT } else { ISOLATED },
        _ => {
            let mut sites = Sites::from(addresses.map(|it| (it, site(node))));
            match digit(4) {
                0 => sites.remove(&address),
                1 => sites.insert(address, Site { port: Err(Trouble::NoRoute), ..site(node) }),
                2 => sites.insert(address, retrofit_site(node)),
                _ => None,
            };
            speakers.set_sites(now, sites);
        }
    }
}

#[test]
fn nodes_say_and_post_the_same_as_if_each_turn_visited_every_address() {
    for seed in 0..8 {
        let [mut sparing, mut thorough] = [(); 2].map(|()| Network::new());
        thorough.now = sparing.now;
        for node in 0..3 {
            sparing.restart(node);
            thorough.restart(node);
        }
        let mut boards = [(); 3].map(|()| BTreeMap::new());
        for step in 0..150 {
            let number = BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, step));
            disturb(&mut sparing, number, step);
            disturb(&mut thorough, number, step);
            for _ in 0..[1, 5, 70, 1_100][(number >> 62) as usize] {
                thorough.nodes.iter_mut().for_each(|it| it.stirred.extend(it.speakers.keys()));
                sparing.run(1);
                thorough.run(1);
                assert_eq!(take(&mut sparing.sent), take(&mut thorough.sent), "{seed}, {step}");
                for (node, board) in boards.iter_mut().enumerate() {
                    board.extend(sparing.nodes[node].take_states());
                    board.retain(|_, state| state.is_some());
                    let all = thorough.nodes[node].speakers.iter();
                    let states = all.map(|(&address, it)| (address, Some(it.state()))).collect();
                    assert_eq!(*board, states, "{seed}, {step}");
                }
            }
        }
    }
}

#[test]
fn hosts_that_keep_asking_for_one_address_leave_a_turn_for_another_host() {
    let other = Ipv4Addr::new(10, 0, 0, 51);
    let mut network =
        Network::with(|node| [ADDRESS, other].map(|it| (it.into(), site(node))).into());
    let ask = |network: &mut Network, sender, target| {
        let probe = Arp::probe(STATION_MAC, target, None);
        network.nodes[0].handle_broadcast(network.now, FRONT, Arp { sender, ..probe });
        network.run(50);
    };
    for second in 0..20 {
        (30..40).for_each(|host| ask(&mut network, Ipv4Addr::new(10, 0, 0, host), other));
        match second {
            17.. => ask(&mut network, STATION, ADDRESS),
            _ => network.run(50),
        }
        network.run(450);
    }
    assert_eq!(network.state(0).standing.demand, Demand::Insistent);
    let probes = network.sent.iter().filter(|(_, frame)| frame.to == STATION_MAC).count();
    assert!(probes <= 50, "{probes} probes in 20 s could shut a switch's port");
}

#[test]
fn a_node_that_starts_asks_once_for_each_held_address_and_for_few_at_a_time() {
    let addresses = || (0..100).map(|it| IpAddr::from([10, 0, 1, it]));
    let sites = |node| Sites::from_iter(addresses().map(|it| (it, site(node))));
    let mut network = Network::with(sites);
    network.run(500);
    addresses().for_each(|it| network.nodes[0].set_claim(it, Claim::Holder { epoch: 1 }, vec![]));
    network.run(1_500);
    network.nodes[1] = Speakers::new(network.now);
    network.nodes[1].set_sites(network.now, sites(1));
    let is_probe = |(node, frame): &(usize, Frame)| matches!(frame.packet, Packet::Arp(arp) if *node == 1 && arp.target.octets()[2] == 1);
    let counts = Vec::from_iter((0..240).map(|_| {
        network.sent.clear();
        network.run(1);
        network.sent.iter().filter(|it| is_probe(it)).count()
    }));
    // One is a routine check.
    assert_eq!((counts.iter().sum(), counts.iter().max()), (101, Some(&(FIRST_BATCH as usize))));
    let is_ready = |it: &Speaker| it.state().standing.readiness == qgate_types::Readiness::Ready;
    assert!(network.nodes[1].speakers.values().all(is_ready));
}
