//! Real nodes, and controllers on Linux and lwIP whose cables lose packets.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::Stdio;
use std::thread;

use qgate_netlab::Host;

use crate::addresses::SOURCE;
use crate::clients::{assert_logged, compile, libmodbus_station};
use crate::recorder::Recorder;
use crate::rig::{Lan, PLANT_FILE, PORT, Process, Rig, eventually};
use crate::station::{Station, Verdict, write_pdu};

/// One packet in 20 at random, and 4 in a row of every 61.
const LOSSES: [&str; 2] = ["numgen random mod 20 < 1", "numgen inc mod 61 < 4"];

#[test]
#[ignore = "needs root, nft, libmodbus and a C compiler"]
fn a_linux_controller_gets_each_write_once_through_a_lossy_cable() {
    for has_source in [true, false] {
        let (mut rig, plc) = (rig(has_source), Host::new());
        plc.plug("wire", &rig.lan().floor, "plc");
        plc.sh("ip addr add 10.0.0.10/24 dev wire");
        let recorder = plc.run(|| Recorder::on(device()));
        let station = |rig: &Rig| Station::reconnecting(rig.gate(0, PORT), 0);
        let confirmed = suffer_losses(&mut rig, station);
        let writes = recorder.received().into_iter().filter(|(_, _, pdu)| pdu[0] == 6);
        let values = writes.map(|(_, _, pdu)| u16::from_be_bytes([pdu[3], pdu[4]]));
        check(&rig, &confirmed, &Vec::from_iter(values));
    }
}

#[test]
#[ignore = "needs root, nft, libmodbus, lwIP and a C compiler"]
fn an_lwip_controller_gets_each_write_once_and_reads_it_back_through_a_lossy_cable() {
    for has_source in [true, false] {
        let mut rig = rig(has_source);
        rig.lan().floor.sh("ip tuntap add plc mode tap");
        let mut lwip = compile(&rig, "lwip_controller", &["-I/usr/include/lwip", "-llwip"]);
        lwip.args(["plc", &device().ip().to_string(), "4"]).stdout(Stdio::piped());
        let mut lwip = rig.lan().floor.run(|| Process::spawn(&mut lwip));
        let lines = BufReader::new(lwip.0.stdout.take().unwrap()).lines().map_while(Result::ok);
        let value = |line: String| line.split(' ').next().unwrap().parse().unwrap();
        let received = thread::spawn(move || Vec::from_iter(lines.map(value)));
        let station = |rig: &Rig| Station::program(libmodbus_station(rig), rig.gate(0, PORT), 0);
        let confirmed = suffer_losses(&mut rig, station);
        drop(lwip);
        check(&rig, &confirmed, &received.join().unwrap());
    }
}

fn device() -> SocketAddr {
    ([10, 0, 0, 10], 502).into()
}

fn rig(has_source: bool) -> Rig {
    let mut rig = Rig::on_lan(Lan::new(), device());
    rig.plant.cells[0].source_address = has_source.then_some(SOURCE);
    rig
}

/// Returns the values that were confirmed to the station.
fn suffer_losses(rig: &mut Rig, start: impl Fn(&Rig) -> Station + Sync) -> Vec<u16> {
    rig.lan().floor.sh("ip link set plc up master switch");
    rig.start_all();
    let (rig, floor) = (&*rig, &rig.lan().floor);
    let station = floor.run(|| start(rig));
    station.wait_until_working();
    for loss in LOSSES {
        floor.sh(&format!(
            "nft 'flush ruleset; table bridge cable {{ chain both_ways {{
                type filter hook forward priority 0
                ip saddr 10.0.0.10 {loss} drop
                ip daddr 10.0.0.10 {loss} drop
            }}; }}'"
        ));
        let enough = station.count(Verdict::Ok) + 150;
        eventually("writes get through, and status names the cause", || {
            let status = || String::from_utf8(rig.qgate(&["status", PLANT_FILE]).stdout).unwrap();
            (station.count(Verdict::Ok) >= enough && status().contains("loses packets"))
                .then_some(())
        });
    }
    floor.sh("nft flush ruleset");
    station.wait_until_working();
    station.finish()
}

fn check(rig: &Rig, confirmed: &[u16], received: &[u16]) {
    assert!(received.is_sorted_by(|earlier, later| earlier < later), "{received:?}");
    assert!(confirmed.iter().all(|value| received.binary_search(value).is_ok()));
    assert_logged(rig, 0, confirmed);
    for dropped in rig.writes(0).iter().filter(|it| it["outcome"] == "dropped") {
        assert!(received.iter().all(|&value| dropped["pdu"] != hex::encode(write_pdu(0, value))));
    }
}
