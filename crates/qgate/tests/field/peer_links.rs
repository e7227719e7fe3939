//! Links between nodes that lose, block or garble packets.

use std::net::TcpStream;

use serde_json::json;

use crate::health::await_problem;
use crate::recorder::{Recorder, receive, send};
use crate::rig::{Lan, PLANT_FILE, PORT, Rig, eventually, take_priority};
use crate::station::{connect, write_pdu};

const FROM_A_NODE: &str = "ip saddr 10.0.0.1-10.0.0.3";

struct Site {
    rig: Rig,
    device: Recorder,
    /// One on each node.
    stations: [TcpStream; 3],
    written: u16,
}

impl Site {
    fn start(lan: Lan) -> Self {
        take_priority();
        let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
        let mut rig = Rig::on_lan(lan, device.address);
        rig.start_all();
        let stations = [0, 1, 2].map(|node| rig.gate(node, PORT));
        let stations = rig.lan().floor.run(|| stations.map(connect));
        Self { rig, device, stations, written: 0 }
    }

    /// Loses these packets between all nodes. Their admin ports still work.
    fn lose(&self, packets: &str) {
        let rule = format!("{FROM_A_NODE} th sport != 7401 th dport != 7401 {packets}");
        self.rig.lan().nodes.iter().for_each(|host| host.lose(&rule));
    }

    fn heal(&self) {
        self.rig.lan().nodes.iter().for_each(|host| host.heal());
    }

    /// Writes through each node in turn. Each write must be confirmed, and must have run once.
    fn write(&mut self, count: u16) {
        for value in self.written..self.written + count {
            let (station, request) =
                (&mut self.stations[usize::from(value) % 3], (value, 1, write_pdu(1, value)));
            send(station, &request).unwrap();
            assert_eq!(receive(station).unwrap(), request);
        }
        self.written += count;
        let pdus = self.device.received().into_iter().map(|(_, _, pdu)| pdu);
        assert!(pdus.filter(|pdu| pdu[0] == 6).eq((0..self.written).map(|it| write_pdu(1, it))));
    }

    /// The ports from which the links were dialled, which each new connection changes.
    fn connections(&self) -> [String; 3] {
        let list = "ss -Hun dport = 7400 | awk '{ print $3 }' | sort";
        self.rig.lan().nodes.each_ref().map(|host| host.sh(list))
    }
}

#[test]
#[ignore = "needs root"]
fn datagrams_carry_every_write_while_tcp_is_stuck_and_while_some_are_lost_or_garbled() {
    let mut site = Site::start(Lan::new());
    site.write(3);
    let connections = site.connections();
    assert_eq!(connections.concat().lines().count(), 3);
    site.lose("meta l4proto tcp");
    site.write(30);

    site.heal();
    site.lose("meta l4proto udp numgen inc mod 23 == 0");
    // Unless the receiver checked the tag, it would read an acknowledgement of bytes never sent.
    let garble = "nft 'table ip garble { chain out { type filter hook output priority 0;
        udp dport 7400 numgen inc mod 19 == 0 @th,128,16 set 0xffff; }; }'";
    site.rig.lan().nodes.iter().for_each(|host| drop(host.sh(garble)));
    site.write(150);
    assert_eq!(site.connections(), connections);
}

#[test]
#[ignore = "needs root"]
fn a_bad_cable_costs_no_write_and_is_named_and_a_dead_process_behind_it_is_noticed() {
    let mut site = Site::start(Lan::new());
    let [a, b, c] = &site.rig.lan().nodes;
    let some = "th sport != 7401 th dport != 7401 numgen inc mod 11 == 0";
    [a, b].iter().for_each(|host| host.lose(&format!("ip saddr 10.0.0.3 {some}")));
    c.lose(&format!("{FROM_A_NODE} {some}"));
    site.write(600);
    eventually("the node with the bad cable is named alone", || {
        site.write(30);
        (await_problem(&site.rig, "Packets lost").0["nodes"] == json!(["c"])).then_some(())
    });

    site.heal();
    site.rig.kill(2);
    // A link that had only fallen silent would keep its sockets.
    eventually("both peers see the connection end", || {
        (site.connections().concat().lines().count() == 1).then_some(())
    });
}

#[test]
#[ignore = "needs root"]
fn a_firewall_that_passes_only_tcp_costs_no_write_and_is_named_until_it_is_opened() {
    let lan = Lan::new();
    lan.nodes[2].lose("udp dport 7400");
    let mut site = Site::start(lan);
    site.write(30);
    eventually("the node behind the firewall is named", || {
        let (problem, code) = await_problem(&site.rig, "TCP alone");
        (problem["nodes"] == json!(["c"]) && code == Some(0)).then_some(())
    });
    site.write(30);

    site.rig.lan().nodes[2].heal();
    let status = || site.rig.succeed(&["status", PLANT_FILE]);
    eventually("the warning ends", || (!status().contains("TCP alone")).then_some(()));
}
