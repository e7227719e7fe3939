//! Each write is judged by the revision that precedes it in its chain.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use qgate_config::{OnDrop, Plant, RuleMode};
use qgate_modbus::{Span, Table};
use qgate_netlab::Host;
use serde_json::Value;
use socket2::{Domain, Socket, Type};

use crate::office::{Office, Ran, listed};
use crate::rig::{eventually, frame, write};

const HOSTS: [&str; 3] = ["127.0.9.1", "127.0.9.2", "127.0.9.3"];
const POLL: [u8; 5] = [3, 0, 77, 0, 1];

/// Each revision shuts out another host and renames all, and every fourth only reports.
fn set_rules(plant: &mut Plant, revision: u64) {
    let station = |(n, host)| {
        let rules: &[&str] = if forbids(revision, n) { &[] } else { &["*/*"] };
        listed(&format!("r{revision}-{n}"), host, rules)
    };
    plant.stations = HOSTS.into_iter().enumerate().map(station).collect();
    plant.cells[0].rules = if reports(revision) { RuleMode::Report } else { RuleMode::Enforce };
    plant.cells[0].controllers[0].on_drop = OnDrop::Exception;
}

fn forbids(revision: u64, host: usize) -> bool {
    revision as usize % HOSTS.len() == host
}

fn reports(revision: u64) -> bool {
    revision.is_multiple_of(4)
}

/// Checks each write in `log` against the revision before it, and against what the device `received`.
/// It returns how many writes had each fate.
fn check(log: &[Value], received: &BTreeSet<String>) -> Result<BTreeMap<String, usize>, String> {
    let (mut revision, mut fates, mut unlogged) = (0, BTreeMap::new(), received.clone());
    for line in log {
        if line["event"] == "revision" {
            let number = line["revision"].as_u64().filter(|&number| number > revision);
            revision = number.ok_or(format!("it goes back: {line}"))?;
        }
        let Some(pdu) = line["pdu"].as_str() else { continue };
        let has_run = unlogged.remove(pdu);
        if revision == 0 {
            continue;
        }
        let station = line["station"].as_str().unwrap();
        let host = HOSTS.iter().position(|host| station.starts_with(host)).unwrap();
        let (is_forbidden, is_reported) = (forbids(revision, host), reports(revision));
        let fate = line["reason"].as_str().or(line["outcome"].as_str()).unwrap();
        let is_labelled = line["station_name"] == format!("r{revision}-{host}")
            && (line["denied"] == true) == (is_forbidden && is_reported);
        let is_right = match fate {
            "denied" => is_labelled && is_forbidden && !is_reported && !has_run,
            _ if has_run && line["outcome"] == "dropped" => false,
            _ if has_run || fate == "forwarded" => is_labelled && (!is_forbidden || is_reported),
            // A leader that lacks the rules judges nothing, and so lets nothing through.
            _ => true,
        };
        if !is_right {
            return Err(format!("under revision {revision}: {line}"));
        }
        *fates.entry(fate.to_owned()).or_default() += 1;
    }
    unlogged.first().map_or(Ok(fates), |pdu| Err(format!("{pdu} ran unlogged")))
}

/// Sends writes that are all different, and ignores what comes of them.
fn send_writes(host: &str, to: SocketAddr, count: &AtomicU32, stop: &AtomicBool) -> io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::new(host.parse().unwrap(), 0).into())?;
    socket.connect_timeout(&to.into(), Duration::from_secs(1))?;
    let mut socket = TcpStream::from(socket);
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    while !stop.load(Ordering::Relaxed) {
        let number = count.fetch_add(1, Ordering::Relaxed);
        socket.write_all(&frame(number as u16, &[&[6][..], &number.to_be_bytes()].concat()))?;
        if socket.read(&mut [0; 64])? == 0 {
            break;
        }
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn log_of(office: &Office) -> Vec<Value> {
    let cell = &office.rig.plant.cells[0].name;
    let lines = |kind| {
        office.qgate(&format!("log --plant plant.toml --cell {cell} --format jsonl {kind}")).out
    };
    let text = lines("") + &lines("--events");
    let mut log =
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    log.sort_by_key(|line| line["index"].as_u64());
    log
}

/// Applies one revision after another under load, while `fault` hits a node and then lets it go.
fn apply_through_faults(rounds: u64, fault: impl Fn(&mut Office, usize, u64, bool)) {
    let mut office = Office::start(|plant| {
        plant.deadline = Duration::from_secs(1);
        set_rules(plant, 1);
    });
    office.apply("first").succeeds();
    let (count, stop) = (Arc::new(AtomicU32::new(0)), Arc::new(AtomicBool::new(false)));
    let port = office.rig.plant.cells[0].controllers[0].port;
    let stations = Vec::from_iter((0..9).map(|n| {
        let (to, count, stop) = (office.rig.address(n / 3, port), count.clone(), stop.clone());
        thread::spawn(move || {
            while !stop.load(Ordering::Relaxed) {
                _ = send_writes(HOSTS[n % 3], to, &count, &stop);
                thread::sleep(Duration::from_millis(5));
            }
        })
    }));
    for revision in 2..rounds + 2 {
        set_rules(&mut office.rig.plant, revision);
        office.save();
        let (victim, mut apply) =
            (fastrand::usize(..3), office.command("apply plant.toml --reason next"));
        let applying = thread::spawn(move || Ran::of(&mut apply));
        thread::sleep(Duration::from_millis(fastrand::u64(..300)));
        fault(&mut office, victim, revision, true);
        let mut applied = applying.join().unwrap();
        fault(&mut office, victim, revision, false);
        // On a busy machine, no node may have answered in time.
        eventually(|| match applied.code {
            2 => Err(std::mem::replace(&mut applied, office.apply("next")).err),
            _ => Ok(()),
        });
        office.await_revisions(&[revision; 3]);
        office.rig.cluster.wait_until_ready().unwrap();
    }
    stop.store(true, Ordering::Relaxed);
    stations.into_iter().for_each(|station| station.join().unwrap());
    eventually(|| {
        let received = office.rig.devices[0].received().into_iter().filter(|pdu| pdu[0] == 6);
        let received = received.map(hex::encode).collect();
        let mut log = log_of(&office);
        let fates = check(&log, &received)?;
        println!("{fates:?}");
        assert!(fates.contains_key("forwarded") && fates.contains_key("denied"));
        log.retain(|line| line["revision"].as_u64().is_none_or(|number| number == 1));
        assert!(check(&log, &received).is_err(), "the checker passes anything");
        Ok(())
    });
}

#[test]
fn writes_follow_the_chains_revision_while_nodes_are_killed_and_paused() {
    apply_through_faults(8, |office, node, round, begins| {
        let node = &mut office.rig.cluster.nodes[node];
        match (round % 4 == 1, begins) {
            (true, true) => node.pause(),
            (true, false) => node.resume(),
            (false, true) => node.kill(),
            (false, false) => node.start().unwrap(),
        }
    });
}

#[test]
#[ignore = "needs root, for a network namespace"]
fn writes_follow_the_chains_revision_while_nodes_are_cut_off() {
    let host = Host::new();
    let cut = |office: &mut Office, node: usize, _, begins: bool| {
        if !begins {
            return host.heal();
        }
        // Its stations still reach it, and at times so does the administrator.
        let hosts = Vec::from_iter(office.rig.plant.nodes.iter().map(|it| &*it.host));
        let (own, all) = (hosts[node], hosts.join(", "));
        let administrator = if fastrand::bool() { ", 127.0.0.1" } else { "" };
        host.lose(&format!("ip saddr {own} ip daddr {{ {all} }}"));
        host.lose(&format!("ip daddr {own} ip saddr {{ {all}{administrator} }}"));
    };
    host.run(|| apply_through_faults(6, cut));
}

#[test]
fn a_node_that_cannot_run_a_revision_lets_nothing_past_it_even_as_the_leader() {
    let mut office = Office::start(|plant| set_rules(plant, 1));
    office.apply("first").succeeds();
    for node in 0..3 {
        let (revision, _taken) = (2 + 4 * node as u64, office.block(&[node]));
        set_rules(&mut office.rig.plant, revision);
        office.apply("next --force").ends(1, "2 of 3");
        let [shut_out, still_in] = [0, 1].map(|step| HOSTS[(revision as usize + step) % 3]);
        assert_eq!(office.rig.station_at(shut_out, node, 0).ask(&write(9)), [0x86, 1]);
        office.rig.station_at(still_in, node, 0).set(node as u16);
    }
    assert_eq!(office.rig.devices[0].values(), [0, 1, 2]);
}

fn await_fates(office: &Office, expected: &[&str]) {
    eventually(|| {
        let log = log_of(office);
        let fates = log.iter().filter_map(|it| {
            it["reason"].as_str().or(it["outcome"].as_str()).filter(|_| it["pdu"].is_string())
        });
        (Vec::from_iter(fates) == expected).then_some(()).ok_or(format!("{log:?}"))
    });
}

#[test]
fn the_plant_file_holds_until_the_chain_has_the_first_revision() {
    for node in 0..3 {
        let mut office = Office::start(|plant| set_rules(plant, 1));
        let _taken = office.block(&[(node + 1) % 3, (node + 2) % 3]);
        set_rules(&mut office.rig.plant, 2);
        office.apply("first --force").ends(1, "1 of 3");
        let [always_in, let_in, shut_out] = HOSTS.map(|it| office.rig.station_at(it, node, 0));
        for mut station in [let_in, shut_out] {
            assert_eq!(station.ask(&write(9)), [0x86, 1]);
        }
        { always_in }.set(1);
        await_fates(&office, &["denied", "revised", "forwarded"]);
        assert_eq!(office.rig.devices[0].values(), [1]);
    }
}

#[test]
fn a_read_that_the_chains_revision_logs_passes_no_node_as_a_poll() {
    let mut office = Office::start(|plant| set_rules(plant, 1));
    for node in 0..3 {
        let (_taken, read) = (office.block(&[node]), [3, 0, 50 + node as u8, 0, 1]);
        let span = Span::new(Table::HoldingRegisters, read[2].into(), 1);
        office.rig.plant.cells[0].controllers[0].logged_reads.push(span);
        office.apply("next --force").ends(1, "2 of 3");
        let mut station = office.rig.station_at(HOSTS[0], node, 0);
        station.send(&read);
        // A connection's polls are served in order.
        station.send(&[3, 0, 60 + node as u8, 0, 1]);
        eventually(|| {
            let received = office.rig.devices[0].received();
            assert!(!received.contains(&read.to_vec()));
            received.iter().any(|it| it[2] == 60 + node as u8).then_some(()).ok_or(String::new())
        });
    }
}

#[test]
fn a_name_means_the_device_that_the_chains_revision_gives_it() {
    let mut office = Office::start_for("--cells 1 --controllers 3", |plant| set_rules(plant, 1));
    office.apply("first").succeeds();
    let leader = office.rig.leader();
    let _taken = office.block(&[(leader + 1) % 3, (leader + 2) % 3]);
    let [one, _, other] = &mut office.rig.plant.cells[0].controllers[..] else { unreachable!() };
    std::mem::swap(&mut one.address, &mut other.address);
    office.apply_only_to(&[leader]);
    assert_eq!(office.rig.station_at(HOSTS[0], leader, 0).ask(&write(9))[0], 0x86);
    assert!(office.rig.devices.iter().all(|device| device.values().is_empty()));
}

#[test]
fn a_node_that_cannot_fetch_the_chains_revision_leaves_the_lead_to_another() {
    let mut office = Office::start(|plant| set_rules(plant, 1));
    // One of the three is the first in the order of succession, and wins the election.
    for behind in 0..3 {
        office.rig.cluster.nodes[behind].kill();
        office.set_scale(&format!("1{behind}"));
        office.apply("next").ends(1, "2 of 3");
        office.shell(&format!(
            "for file in data/*/revisions/00000{}-*; do mv $file $file.hidden; done",
            behind + 1
        ));
        office.rig.cluster.nodes[behind].start().unwrap();
        office.rig.cluster.wait_until_ready().unwrap();
        let leader = office.rig.leader();
        assert_ne!(leader, behind);
        office.rig.cluster.nodes[leader].kill();
        let third = Some(office.name(3 - leader - behind));
        office.rig.await_snapshot(behind, |it| {
            it.cells[0].status.writable && it.cells[0].status.leader == third
        });
        office.rig.station_at(HOSTS[0], behind, 0).set(behind as u16);

        office.shell("for file in data/*/revisions/*.hidden; do mv $file ${file%.hidden}; done");
        office.rig.cluster.nodes[leader].start().unwrap();
        office.await_revisions(&[behind as u64 + 1; 3]);
        office.rig.cluster.wait_until_ready().unwrap();
    }
}

#[test]
fn a_chain_whose_revision_is_lost_takes_no_request_until_an_administrator_goes_on() {
    let mut office = Office::start(|plant| set_rules(plant, 1));
    office.apply("first").succeeds();
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    office.shell("rm -r data/*/revisions keys/revision keys/revisions");
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.await_status(1, |status| {
        status["problems"].to_string().contains("lacks the chain's revision")
    });
    office.rig.await_snapshot(0, |it| it.cells[0].status.writable);
    let mut station = office.rig.station_at(HOSTS[0], 0, 0);
    // The lost revision may log this read. The write waits until it has had its turn.
    station.send(&POLL);
    station.send(&write(1));
    eventually(|| {
        let log = log_of(&office);
        log.iter().any(|line| line["reason"] == "revised").then_some(()).ok_or(format!("{log:?}"))
    });
    let told = office.apply("afresh").ends(2, "a chain goes by revision 1-").err;
    let lost = told.split_whitespace().last().unwrap();
    office.apply(&format!("afresh --after {lost}")).ends(0, "revision 2.");
    office.rig.station_at(HOSTS[0], 0, 0).set(2);
    assert_eq!(office.rig.devices[0].values(), [2]);
    assert!(!office.rig.devices[0].received().contains(&POLL.to_vec()));
}

#[test]
fn a_lone_node_that_starts_ahead_of_its_chain_finds_the_chains_revision_and_serves_polls() {
    let mut office = Office::start(|plant| set_rules(plant, 1));
    office.apply("first").succeeds();
    office.rig.station_at(HOSTS[0], 0, 0).set(1);
    office.rig.await_snapshot(0, |it| it.cells[0].status.revision.is_some());
    office.rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    office.set_scale("2");
    office.apply("second").ends(1, "1 of 3");
    office.rig.cluster.nodes[0].kill();
    office.rig.cluster.nodes[0].start().unwrap();
    office.await_revisions(&[2]);
    office.apply("again").ends(1, "The files are those of revision 2");
    eventually(|| {
        let mut station = office.rig.station_at(HOSTS[0], 0, 0);
        station.send(&POLL);
        std::thread::sleep(std::time::Duration::from_millis(100));
        office.rig.devices[0].received().contains(&POLL.to_vec()).then_some(()).ok_or(String::new())
    });
}
