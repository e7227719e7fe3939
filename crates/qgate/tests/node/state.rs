//! The state that running nodes give, against what their controllers received.

use std::collections::BTreeMap;
use std::io::Write as _;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use jiff::Timestamp;
use serde_json::Value;

use crate::office::Office;
use crate::rig::{DEADLINE, Device, eventually, frame, write};

type Registers = BTreeMap<u64, f64>;

fn registers(device: &Device) -> Registers {
    let word = |pdu: &[u8], at: usize| u16::from_be_bytes([pdu[at], pdu[at + 1]]);
    let writes = device.received().into_iter().filter(|pdu| pdu[0] == 6);
    writes.map(|pdu| (word(&pdu, 1).into(), word(&pdu, 3).into())).collect()
}

fn state(office: &Office, words: &str) -> Vec<Value> {
    let cell = &office.rig.plant.cells[0].name;
    let ran = office.qgate(&format!("state plant.toml --cell {cell} --format jsonl {words}"));
    ran.succeeds().out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn after_kills_and_a_silent_controller_each_value_is_right_or_uncertain() {
    let mut office = Office::start(|_| {});
    let (device, is_over) = (office.rig.devices[1].clone(), AtomicBool::new(false));
    let port = office.rig.plant.cells[0].controllers[1].port;
    let gates = [0, 1, 2].map(|node| office.rig.address(node, port));
    let await_writes = |count| {
        let wanted = device.values().len() + count;
        eventually(|| (device.values().len() >= wanted).then_some(()).ok_or("no writes".into()));
    };
    let write_and_sample = || {
        let (mut rng, mut samples) = (fastrand::Rng::with_seed(1), Vec::new());
        let mut sockets = [const { None::<TcpStream> }; 3];
        for value in (1..20_000).take_while(|_| !is_over.load(Ordering::SeqCst)) {
            let (node, mut pdu) = (rng.usize(..3), write(value));
            pdu[2] = rng.u8(..);
            let socket = sockets[node].take().or_else(|| TcpStream::connect(gates[node]).ok());
            sockets[node] =
                socket.filter(|mut it: &TcpStream| it.write_all(&frame(value, &pdu)).is_ok());
            thread::sleep(Duration::from_millis(20));
            let (before, time) = (registers(&device), Timestamp::now());
            samples.extend((before == registers(&device)).then_some((time, before)));
        }
        samples
    };
    let samples = thread::scope(|scope| {
        let station = scope.spawn(write_and_sample);
        for loses_memo in [false, true] {
            await_writes(100);
            // A mute device gets only one more write, which may come at once.
            let before = device.unanswered_writes();
            device.set_mute(true);
            eventually(|| {
                (device.unanswered_writes() > before).then_some(()).ok_or("no write".into())
            });
            let leader = office.rig.leader();
            let leader = &mut office.rig.cluster.nodes[leader];
            leader.kill();
            device.set_mute(false);
            await_writes(20);
            loses_memo.then(|| leader.lose_memo().unwrap());
            leader.start().unwrap();
            office.rig.cluster.wait_until_ready().unwrap();
        }
        await_writes((DEADLINE.as_millis() / 20) as usize);
        is_over.store(true, Ordering::SeqCst);
        station.join().unwrap()
    });

    let mut certain = 0;
    for (time, truth) in samples.iter().rev().step_by(samples.len() / 15) {
        let lines = state(&office, &format!("--at {time}"));
        let said =
            BTreeMap::from_iter(lines.iter().map(|it| (it["address"].as_u64().unwrap(), it)));
        assert!(truth.keys().all(|address| said.contains_key(address)), "one is missing at {time}");
        for (address, line) in said.iter().filter(|(_, line)| !line["value"].is_null()) {
            assert_eq!(line["value"].as_f64().as_ref(), truth.get(address), "at {time}: {line}");
            certain += 1;
        }
    }
    assert!(certain > 0);
}

#[test]
fn no_value_is_certain_once_its_controller_has_another_address() {
    let mut office = Office::start(|_| {});
    let await_line = |office: &Office, field: &str, word: &str| {
        eventually(|| {
            let lines = state(office, "");
            lines.iter().any(|it| it[field] == word).then_some(()).ok_or(format!("{lines:?}"))
        });
    };
    office.rig.station(office.rig.leader(), 0).set(1800);
    await_line(&office, "text", "180.0");
    let [first, second] = &mut office.rig.plant.cells[0].controllers[..] else { unreachable!() };
    std::mem::swap(&mut first.address, &mut second.address);
    office.apply("swapped").succeeds();
    await_line(&office, "uncertain", "renamed");
}

#[test]
fn a_node_outlines_its_history_and_replaces_a_lost_outline() {
    const BATCH: usize = 100;
    let office = Office::start(|plant| plant.cells[0].controllers[0].max_in_flight = 32);
    let mut station = office.rig.station(office.rig.leader(), 0);
    station.count_ids();
    for value in 0..330 {
        (0..BATCH).for_each(|_| _ = station.send(&write(value)));
        (0..BATCH).for_each(|_| _ = station.receive());
    }
    let data = format!("data/{}", office.name(0));
    let history = office.folder.join(&data).join("history").join(&office.rig.plant.cells[0].name);
    let file = history.join("0000000000000000.contents");
    eventually(|| std::fs::remove_file(&file).map_err(|error| error.to_string()));
    eventually(|| file.metadata().map(drop).map_err(|error| error.to_string()));
    assert_eq!(state(&office, "")[0]["text"], "32.9");
    office.qgate(&format!("verify plant.toml {data}")).succeeds();
}
