//! Speakers on a network that delivers at once.

use super::*;

const ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 50);
const STATION: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 20);
const OTHER_MAC: Mac = Mac([9; 6]);

struct Network {
    now: Instant,
    nodes: [Speaker; 3],
    /// A paused node hears and says nothing.
    paused: [bool; 3],
    /// What the nodes have sent, each packet with its sender.
    sent: Vec<(usize, Packet)>,
}

impl Network {
    fn new() -> Self {
        let now = Instant::now();
        let nodes = [0, 1, 2].map(|number| {
            let port = Port { interface: 2, mac: Mac([number; 6]), neighbours: Vec::new() };
            Speaker::new(now, ADDRESS, Site { port: Ok(port), is_assigned: false })
        });
        Self { now, nodes, paused: [false; 3], sent: Vec::new() }
    }

    fn claim(&mut self, node: usize, claim: Claim) {
        self.nodes[node].set_claim(self.now, claim, Vec::new());
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            for node in (0..3).filter(|&node| !self.paused[node]).collect::<Vec<_>>() {
                for (to, packet) in self.nodes[node].advance(self.now) {
                    self.sent.push((node, packet));
                    if let Packet::Arp(arp) = packet {
                        self.deliver(to, arp);
                    }
                }
            }
        }
    }

    fn deliver(&mut self, to: Mac, arp: Arp) {
        for (number, node) in self.nodes.iter_mut().enumerate() {
            if !self.paused[number] && [Mac::BROADCAST, Mac([number as u8; 6])].contains(&to) {
                node.handle_arp(self.now, arp);
            }
        }
    }

    fn other_host_asks(&mut self, sender: Ipv4Addr, target: Ipv4Addr) {
        let operation = Operation::Request { epoch: None };
        self.deliver(Mac::BROADCAST, Arp { sender_mac: OTHER_MAC, sender, target, operation });
    }

    fn holders(&self) -> Vec<usize> {
        (0..3).filter(|&node| self.nodes[node].state().standing.tenure == Tenure::Held).collect()
    }

    /// The nodes that have used the address as their own since the last call.
    fn speakers(&mut self) -> Vec<usize> {
        let uses = |packet| matches!(packet, Packet::Arp(Arp { sender: ADDRESS, .. }));
        let mut nodes = Vec::from_iter(self.sent.drain(..).filter(|it| uses(it.1)).map(|it| it.0));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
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
    network.run(3000);
    assert_eq!(network.speakers(), [0], "it comes back when its successor has gone");
}

#[test]
fn a_former_holder_that_lets_go_late_does_not_unsettle_its_successor() {
    let mut network = Network::new();
    network.nodes[1].site.port.as_mut().unwrap().neighbours.push(STATION);
    network.claim(0, Claim::Holder { epoch: 7 });
    network.run(500);
    network.paused[0] = true;
    network.claim(1, Claim::Holder { epoch: 8 });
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
    network.claim(1, Claim::StandIn { rank: 1 });
    network.claim(2, Claim::StandIn { rank: 2 });
    network.run(20_000);
    assert_eq!(network.speakers(), [0]);
    network.claim(0, Claim::None);
    network.run(3000);
    assert_eq!(network.holders(), [1]);
    network.claim(0, Claim::Holder { epoch: 0 });
    network.run(2);
    assert_eq!(network.holders(), [0]);
}

#[test]
fn an_address_in_use_is_left_alone_until_its_host_has_gone() {
    let mut network = Network::new();
    network.claim(0, Claim::Holder { epoch: 1 });
    for _ in 0..10 {
        network.other_host_asks(ADDRESS, STATION);
        network.run(1000);
    }
    assert_eq!(network.speakers(), []);
    assert_eq!(network.nodes[0].state().trouble, Some(Trouble::Taken(OTHER_MAC)));
    network.run(2000);
    assert_eq!((network.holders(), network.nodes[0].state().trouble), (vec![0], None));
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
    assert_eq!(network.nodes[1].state().trouble, Some(Trouble::Taken(OTHER_MAC)));
}
