//! Revisions that give an address, a port or a name to another device.

use std::net::{IpAddr, SocketAddr, UdpSocket};

use crate::addresses::{FLOATING, GATE, addressed, holder};
use crate::recorder::Recorder;
use crate::rig::{Lan, PLANT_FILE, PORT, controller};
use crate::station::Station;

const OTHER_FLOATING: [u8; 4] = [10, 0, 0, 51];

#[test]
#[ignore = "needs root"]
fn a_node_that_cannot_run_a_revision_stops_a_swap_of_addresses_and_gives_them_up_in_one_of_names() {
    let lan = Lan::new();
    let devices =
        [5020, 5021].map(|port| lan.floor.run(|| Recorder::on(SocketAddr::new(Lan::FLOOR, port))));
    let mut rig = addressed(lan, devices[0].address);
    let mut belt = controller("belt", devices[1].address, PORT + 1);
    belt.floating_address = Some(IpAddr::from(OTHER_FLOATING));
    rig.plant.cells[0].controllers.push(belt);
    rig.start_all();
    rig.succeed(&["apply", PLANT_FILE, "--reason", "first"]);

    let stale = holder(&rig, FLOATING);
    let _occupant = rig.lan().nodes[stale].run(|| UdpSocket::bind(("0.0.0.0", PORT + 1)).unwrap());
    let [oven, belt] = &mut rig.plant.cells[0].controllers[..] else { unreachable!() };
    std::mem::swap(&mut oven.floating_address, &mut belt.floating_address);
    belt.udp_stations = Some(true);
    rig.init();
    let done = rig.qgate(&["apply", PLANT_FILE, "--reason", "swap", "--force"]);
    assert_eq!(done.status.code(), Some(2), "{done:?}");

    let [oven, belt] = &mut rig.plant.cells[0].controllers[..] else { unreachable!() };
    std::mem::swap(&mut oven.floating_address, &mut belt.floating_address);
    std::mem::swap(&mut oven.name, &mut belt.name);
    rig.init();
    let done = rig.qgate(&["apply", PLANT_FILE, "--reason", "swap", "--force"]);
    assert!(String::from_utf8_lossy(&done.stdout).contains("2 of 3"), "{done:?}");
    rig.lan().floor.run(|| Station::reconnecting(GATE, 0)).wait_until_working();
    assert_ne!(holder(&rig, FLOATING), stale);
}
