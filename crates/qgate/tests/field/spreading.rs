//! Leads and floating addresses that move by choice, under stations that never pause.

use std::net::{IpAddr, SocketAddr};

use qgate_config::{Cell, Controller, FLOATING_PORT, Protocol};

use crate::addresses::{await_problem, status};
use crate::clients::{libmodbus_station, pymodbus_server, python};
use crate::rig::{Lan, NODES, PORT, Process, Rig, cell, controller, eventually, take_priority};
use crate::station::{Station, Verdict};

/// Cells with numbers in a row are at home on different nodes.
const CELLS: [&str; 3] = ["line0", "line1", "line2"];

struct Hall {
    rig: Rig,
    /// Each cell's node while all is well.
    homes: Vec<usize>,
    _controllers: Vec<Process>,
}

impl Hall {
    fn start() -> Self {
        take_priority();
        let (lan, device) =
            (Lan::new(), |it: u8| SocketAddr::new(Lan::FLOOR, 5020 + u16::from(it)));
        let serve = |(number, _)| pymodbus_server(device(number), Protocol::Tcp);
        let _controllers = lan.floor.run(|| (0..).zip(CELLS).map(serve).collect());
        let mut rig = Rig::on_lan(lan, device(0));
        let addressed = |(number, name)| {
            let oven = controller("oven", device(number), PORT + u16::from(number));
            let oven = Controller { floating_address: Some(gate(number).ip()), ..oven };
            Cell { source_address: Some(IpAddr::from([10, 0, 0, 60 + number])), ..cell(name, oven) }
        };
        rig.plant.cells = (0..).zip(CELLS).map(addressed).collect();
        rig.init();
        (0..3).for_each(|node| rig.start(node));
        let homes = eventually("each node has a cell", || {
            places(&rig).filter(|places| (0..3).all(|node| places.contains(&node)))
        });
        Self { rig, homes, _controllers }
    }

    fn kill_first(&mut self) {
        self.rig.kill(0);
        eventually("its address has moved", || {
            let status = status(&self.rig);
            let cells = status["cells"].as_array()?.iter();
            let mut addresses = cells.filter_map(|it| it["addresses"].as_array()).flatten();
            addresses.all(|it| NODES[1..].iter().any(|&node| it["holder"] == node)).then_some(())
        });
    }

    /// Runs `moves` under four stations on each address, none of which may fail a step or connect again.
    fn unnoticed(&mut self, moves: impl FnOnce(&mut Rig, &[usize])) {
        assert_eq!(self.failed_steps(moves), []);
    }

    /// The cell, register and value of each. Only a station that has one may connect again.
    fn failed_steps(
        &mut self,
        moves: impl FnOnce(&mut Rig, &[usize]),
    ) -> Vec<(&'static str, u16, u16)> {
        let rig = &mut self.rig;
        let libmodbus = libmodbus_station(rig);
        let stations_of = |(number, _)| {
            let program = std::process::Command::new(libmodbus.get_program());
            [
                Station::plain(gate(number), 0),
                Station::plain(gate(number), 1),
                Station::program(program, gate(number), 2),
                Station::program(python("pymodbus_station.py"), gate(number), 3),
            ]
        };
        let stations =
            rig.lan().floor.run(|| Vec::from_iter((0..).zip(CELLS).flat_map(stations_of)));
        let connections = |rig: &Rig| {
            stations.iter().for_each(Station::wait_until_working);
            rig.lan()
                .floor
                .sh("ss -Htn state established dport = 502 | awk '{ print $3, $4 }' | sort")
        };
        let before = connections(rig);
        moves(rig, &self.homes);
        let (after, count, mut failed) = (connections(rig), stations.len(), Vec::new());
        for (place, station) in stations.into_iter().enumerate() {
            let steps = station.steps().into_iter().filter(|it| it.verdict == Verdict::Failed);
            failed.extend(steps.map(|it| (CELLS[place / 4], station.register, it.value)));
            station.finish();
        }
        let kept = before.lines().filter(|old| after.lines().any(|it| it == *old)).count();
        assert!(before.lines().count() == count && kept + failed.len() >= count, "{before}{after}");
        assert!(after.lines().count() <= count, "{after}");
        failed
    }
}

fn gate(cell: u8) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 50 + cell], FLOATING_PORT))
}

/// Each cell's node, if each has its lead and all its addresses on one.
fn places(rig: &Rig) -> Option<Vec<usize>> {
    let status = status(rig);
    let place = |name| {
        let cell = status["cells"].as_array()?.iter().find(|it| it["name"] == name)?;
        let addresses = cell["addresses"].as_array()?;
        let is_whole = addresses.iter().all(|it| it["holder"] == cell["leader"]);
        NODES.iter().position(|&node| is_whole && cell["leader"] == node)
    };
    CELLS.into_iter().map(place).collect()
}

#[test]
#[ignore = "needs root, pymodbus, libmodbus and a C compiler"]
fn a_node_that_was_killed_gets_its_cell_back_and_no_station_notices() {
    let mut hall = Hall::start();
    hall.kill_first();
    hall.unnoticed(|rig, homes| {
        rig.start(0);
        eventually("each cell is at home", || places(rig).filter(|it| it == homes));
    });
    hall.rig.verify();
}

const REQUESTS: &str = "tcp dport 502 tcp flags psh";
const ANSWERS: &str = "tcp sport 5020-5022 tcp flags psh";
const ALL_BUT_ANSWERS: [&str; 5] = [
    REQUESTS,
    "tcp dport 502 tcp flags ! psh",
    "meta l4proto != tcp",
    "tcp sport != 5020-5022 tcp dport != 502",
    "tcp sport 5020-5022 tcp flags ! psh",
];

/// How many packets of a kind the first node's cable has lost.
fn lost(rig: &Rig, kind: &str) -> usize {
    let count = format!("nft list ruleset | grep '{kind}' | grep -oP 'packets \\K\\d+'");
    rig.lan().nodes[0].sh(&count).trim().parse().unwrap()
}

/// How many of these writes TCP held up for too long (bug 940), and how many ran and had their answer
/// given up (bug 1231). No other fate is allowed.
fn fates(rig: &Rig, failed: &[(&str, u16, u16)]) -> [usize; 2] {
    let mut counts = [0; 2];
    for (cell, register, value) in failed {
        let fate = eventually(&format!("{cell} shows why {value} to {register} failed"), || {
            let search =
                format!("log {} --cell {cell} --register {register} --format jsonl", NODES[1]);
            let lines = rig.succeed(&Vec::from_iter(search.split(' ')));
            let mut writes = lines.lines().map(|it| it.parse::<serde_json::Value>().unwrap());
            let write = writes.find(|it| it["values"][0] == *value)?;
            let is_unanswered = write["outcome"] == "forwarded" && write["answer"].is_null();
            [write["reason"] == "late", is_unanswered].iter().position(|&it| it)
        });
        counts[fate] += 1;
    }
    counts
}

/// Loses some of what the first node sends, and of each of the `kinds` that it gets.
fn spoil_cable_until_cell_leaves(rig: &Rig, kinds: &[&str]) {
    let (Lan { nodes: [a, b, c], floor }, some) = (rig.lan(), "numgen inc mod 101 == 0");
    kinds
        .iter()
        .for_each(|kind| a.lose(&format!("iifname {} {kind} {some} counter", Lan::INTERFACE)));
    [b, c, floor]
        .iter()
        .for_each(|host| host.lose(&format!("iifname != lo ip saddr 10.0.0.1 {some}")));
    eventually("its cell has left", || places(rig).filter(|it| !it.contains(&0)));
}

#[test]
#[ignore = "needs root, nft, pymodbus, libmodbus and a C compiler"]
fn a_node_with_a_bad_cable_gives_its_cell_away_and_drops_only_writes_that_it_held_up() {
    let mut hall = Hall::start();
    let failed = hall.failed_steps(|rig, _| spoil_cable_until_cell_leaves(rig, &ALL_BUT_ANSWERS));
    let [late, unanswered] = fates(&hall.rig, &failed);
    assert!(late <= lost(&hall.rig, REQUESTS) && unanswered == 0, "{failed:?}");
}

#[test]
#[ignore = "needs root, nft, pymodbus, libmodbus and a C compiler"]
fn a_bad_cable_that_loses_answers_too_costs_only_their_confirmations() {
    let mut hall = Hall::start();
    let kinds = [&ALL_BUT_ANSWERS[..], &[ANSWERS]].concat();
    let failed = hall.failed_steps(|rig, _| spoil_cable_until_cell_leaves(rig, &kinds));
    let ([late, unanswered], answers) = (fates(&hall.rig, &failed), lost(&hall.rig, ANSWERS));
    assert!(late <= lost(&hall.rig, REQUESTS), "{failed:?}");
    assert!(answers > 0 && unanswered <= answers, "{answers} lost answers cost {failed:?}");
}

#[test]
#[ignore = "needs root, nft and pymodbus"]
fn a_node_that_comes_back_behind_a_closed_firewall_gives_the_address_back_and_is_named() {
    let mut hall = Hall::start();
    hall.kill_first();
    let rig = &mut hall.rig;
    let stations = rig.lan().floor.run(|| [0, 1, 2].map(|it| Station::reconnecting(gate(it), 0)));
    rig.lan().nodes[0].lose("tcp dport 502");
    rig.start(0);
    await_problem(rig, "got no packet from its stations");
    eventually("it has nothing", || places(rig).filter(|it| !it.contains(&0)));
    stations.iter().for_each(Station::wait_until_working);
}
