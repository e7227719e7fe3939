//! Controllers that have host names, while the name server is silent.

use std::fs;
use std::net::{SocketAddr, UdpSocket};

use qgate_config::Node;

use crate::addresses::{SOURCE, addressed, status};
use crate::recorder::Recorder;
use crate::rig::{Lan, PORT, Rig, controller, eventually};
use crate::station::Station;

const NAME: &str = "oven.plant.test";

/// Gives the rig's programs an empty file `hosts`, and a name server that answers nothing.
fn silence_name_server(rig: &mut Rig, options: &str) -> UdpSocket {
    let settings = format!("nameserver {}\noptions {options}\n", Lan::FLOOR);
    fs::write(rig.folder().join("resolv.conf"), settings).unwrap();
    fs::write(rig.folder().join("hosts"), "").unwrap();
    let mount = "mount --bind hosts /etc/hosts; mount --bind resolv.conf /etc/resolv.conf";
    let prefix = ["unshare", "--mount", "sh", "-ec", &format!("{mount}; exec \"$@\""), "-"];
    rig.program.splice(..0, prefix.map(str::to_owned));
    rig.lan().floor.run(|| UdpSocket::bind((Lan::FLOOR, 53))).unwrap()
}

fn working_station(rig: &Rig, gate: SocketAddr) -> Station {
    let station = rig.lan().floor.run(|| Station::reconnecting(gate, 0));
    station.wait_until_working();
    station
}

#[test]
#[ignore = "needs root"]
fn a_name_that_resolves_only_after_the_start_gets_its_writes_from_the_source_address() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    rig.plant.cells[0].controllers[0].address.host = NAME.to_owned();
    rig.plant.transit_max = qgate_config::Plant::default().transit_max;
    let _server = silence_name_server(&mut rig, "timeout:1 attempts:1");
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    eventually("the cell has a leader", || status(&rig)["cells"][0]["leader"].as_str().map(drop));

    fs::write(rig.folder().join("hosts"), format!("{} {NAME}\n", Lan::FLOOR)).unwrap();
    let _station = working_station(&rig, rig.gate(0, PORT));
    eventually("the source address is in use", || {
        device.take_writer().filter(|writer| writer.ip() == SOURCE)
    });
}

#[test]
#[ignore = "needs root"]
fn a_silent_name_server_holds_up_no_start_reload_or_stop() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = Rig::on_lan(lan, device.address);
    for number in 1..=100 {
        let mut named = controller(&format!("dryer{number}"), device.address, PORT + number);
        named.address.host = format!("dryer{number}.plant.test");
        rig.plant.cells[0].controllers.push(named);
    }
    // Each look-up takes far longer than this test waits for anything.
    let _server = silence_name_server(&mut rig, "timeout:30 attempts:5");
    let gate = rig.gate(0, PORT);
    let name = |node: &mut Node| {
        let address = std::mem::replace(&mut node.host, format!("{}.plant.test", node.name));
        format!("{address} {}\n", node.host)
    };
    let hosts = String::from_iter(rig.plant.nodes.iter_mut().map(name));
    fs::write(rig.folder().join("hosts"), hosts).unwrap();
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    let _station = working_station(&rig, gate);
    rig.reload(1);
    rig.stop(1);
}
