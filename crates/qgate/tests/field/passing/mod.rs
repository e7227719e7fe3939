//! Other protocols in a retrofit: `pass`, `may_reach`, and what stays blocked.

mod site;

use std::io::{self, ErrorKind, Write};
use std::net::{IpAddr, SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

use jiff::Timestamp;
use qgate_config::{Controller, Port, Protocol};
use qgate_netlab::Host;
use rustix::process::Signal;

use self::site::{
    MIXER, OVEN, PAGE_BYTES, Site, assert_carries, assert_is_reset, page, serve_page, serve_time,
};
use crate::addresses::{GATE, holder, retrofit};
use crate::clients::{assert_logged, libmodbus_station, pymodbus_server, python};
use crate::rig::{Lan, PLANT_FILE, Rig, controller, eventually};
use crate::station::{Station, Verdict};

fn succeeds(host: &Host, script: &str) -> String {
    eventually(script, || host.try_sh(script).ok())
}

#[test]
#[ignore = "needs root, curl, ntpdig and pymodbus"]
fn a_web_page_a_clock_and_an_interlock_work_on_the_record_and_outlast_their_node() {
    let mut site = Site::running();
    site.laptop().run(serve_page);
    let interlock =
        site.oven.run(|| Station::program(python("pymodbus_station.py"), (MIXER, 502).into(), 7));
    let all_work = |site: &Site| {
        for (client, server) in [(site.laptop(), OVEN), (&site.oven, Lan::FLOOR)] {
            let fetched =
                succeeds(client, &format!("curl -sSf -m 20 --noproxy '*' http://{server}/"));
            assert!(fetched == page());
            succeeds(client, &format!("ntpdig -t 2 {server}"));
        }
        interlock.wait_until_working();
    };
    all_work(&site);
    let size = PAGE_BYTES + "HTTP/1.0 200 OK\r\n\r\n".len();
    let opened = site.event(0, "opened", &["tcp from laptop 10.0.0.100:", "to oven port 80"]);
    site.event(0, "opened", &["udp from laptop 10.0.0.100:", "to oven port 123"]);
    site.event(0, "opened", &["udp from oven port", "10.0.0.100:123"]);
    let closed = site.event(0, "closed", &["(controller)", &format!("and {size} from it")]);
    assert!(opened["index"].as_u64() < closed["index"].as_u64());
    site.event(0, "closed", &["(remote)", &format!("after {size} bytes to the controller")]);

    for address in [OVEN, MIXER] {
        let lost = holder(&site.rig, address);
        site.rig.kill(lost);
        all_work(&site);
        site.rig.start(lost);
        site.rig.wait_until_healthy();
    }
    let confirmed = interlock.finish();
    assert_logged(&site.rig, 7, &confirmed);
    assert!(site.rig.writes(0).iter().all(|it| it["station_name"] == "interlock"));
    site.rig.verify();
}

#[test]
#[ignore = "needs root and pymodbus"]
fn a_killed_nodes_connection_ends_in_the_chain_and_no_sooner_than_its_last_byte() {
    let mut site = Site::running();
    let (laptop, oven, carrier) = site.connect_tool();
    let survivor = (carrier + 1) % 3;
    // The first lease lasts five of the rig's deadlines.
    let first_lease_end = Timestamp::now() + 5 * site.rig.plant.deadline;
    let last_byte = eventually("the connection outlasts its first lease", || {
        let now = Timestamp::now();
        assert_carries(&laptop, &oven);
        (now > first_lease_end).then_some(now)
    });
    site.rig.kill(carrier);
    [&laptop, &oven].into_iter().for_each(assert_is_reset);
    let closed = site.event(survivor, "closed", &["(node_lost)"]);
    let end: Timestamp = closed["time"].as_str().unwrap().parse().unwrap();
    assert!(last_byte < end && end < Timestamp::now(), "{last_byte} {end}");
}

#[test]
#[ignore = "needs root and pymodbus"]
fn what_a_paused_node_holds_never_reaches_the_controller_after_the_logged_end() {
    let site = Site::running();
    let (mut laptop, mut oven, carrier) = site.connect_tool();
    laptop.set_nonblocking(true).unwrap();
    let node = &site.rig.lan().nodes[carrier];
    eventually("the node's kernel waits for the oven to read", || {
        _ = laptop.write(&[0; 1 << 16]);
        node.sh(&format!("ss -tno dst {}", site::TOOL)).contains("persist").then_some(())
    });
    site.rig.signal(carrier, Signal::STOP);
    site.event((carrier + 1) % 3, "closed", &["(node_lost)"]);

    let arrived = rustix::io::ioctl_fionread(&oven).unwrap() as usize;
    let mut received = Vec::new();
    oven.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    _ = io::copy(&mut oven, &mut received);
    site.rig.signal(carrier, Signal::CONT);
    site.event(carrier, "closed", &["bytes to the controller"]);
    assert_eq!(io::copy(&mut oven, &mut received).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_eq!(received.len(), arrived);
}

#[test]
#[ignore = "needs root and pymodbus"]
fn without_a_quorum_nothing_begins_and_what_was_open_ends() {
    let site = Site::running();
    let (laptop, oven, carrier) = site.connect_tool();
    let others = [1, 2].map(|it| (carrier + it) % 3);
    others.iter().for_each(|&node| site.rig.signal(node, Signal::STOP));
    eventually("the node has lost its peers", || {
        (crate::addresses::status(&site.rig)["cells"][0]["writable"] == false).then_some(())
    });
    [&site.dial().unwrap(), &laptop, &oven].into_iter().for_each(assert_is_reset);
    assert_eq!(site.tool_port.accept().unwrap_err().kind(), ErrorKind::WouldBlock);

    others.iter().for_each(|&node| site.rig.signal(node, Signal::CONT));
    site.event(carrier, "closed", &["(no_quorum)"]);
    assert_eq!(site.blocked([Lan::FLOOR, OVEN], Some(Port::tcp(102)), "no_quorum"), 1);
}

#[test]
#[ignore = "needs root and pymodbus"]
fn a_connection_ends_with_its_stations_right_and_outlasts_other_changes() {
    let mut site = Site::running();
    let (laptop, oven, carrier) = site.connect_tool();
    site.rig.plant.cells[0].controllers[0].may_reach.clear();
    site.apply();
    assert_carries(&laptop, &oven);

    let pass = std::mem::take(&mut site.rig.plant.cells[0].controllers[0].pass);
    std::fs::write(site.rig.folder().join(PLANT_FILE), site.rig.plant.to_toml()).unwrap();
    let status = site.rig.qgate(&["status", PLANT_FILE]);
    let text = String::from_utf8(status.stdout).unwrap();
    assert!(!status.status.success() && text.contains("this plant file forbids"), "{text}");
    site.apply();
    [&laptop, &oven].into_iter().for_each(assert_is_reset);
    site.event(carrier, "closed", &["(denied), after 5 bytes to the controller and 0 from it"]);
    let rules = site.rig.lan().nodes[carrier].sh("ip rule");
    assert!(!rules.contains("dport 102") && !rules.contains("dport 123"), "{rules}");

    site.rig.plant.cells[0].controllers[0].pass = pass;
    site.apply();
    let (laptop, _oven, _) = site.connect_tool();
    let until = Timestamp::now() + Duration::from_secs(2);
    site.rig.plant.stations[0].until = Some(until);
    site.apply();
    assert_is_reset(&laptop);
    assert!(Timestamp::now() >= until);
    site.dial().iter().for_each(assert_is_reset);
    site.blocked([Lan::FLOOR, OVEN], Some(Port::tcp(102)), "denied");
}

#[test]
#[ignore = "needs root and pymodbus"]
fn a_stop_logs_the_counts_and_a_returning_node_waits_for_an_open_connection() {
    let mut site = Site::running();
    eventually("the address is at home", || (holder(&site.rig, OVEN) == 0).then_some(()));
    let (laptop, oven, home) = site.connect_tool();
    assert_carries(&oven, &laptop);
    site.rig.stop(home);
    site.event(1, "closed", &["(stopped), after 0 bytes to the controller and 5 from it"]);

    let (laptop, oven, carrier) = site.connect_tool();
    site.rig.start(home);
    site.rig.wait_until_healthy();
    // Its probation takes 5 s, and the address would then go home within another two.
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!(holder(&site.rig, OVEN), carrier);
    assert_carries(&laptop, &oven);
    drop((laptop, oven));
    eventually("the address is at home", || (holder(&site.rig, OVEN) == home).then_some(()));
}

#[test]
#[ignore = "needs root and pymodbus"]
fn all_else_is_blocked_and_status_counts_it_by_host_and_port() {
    let site = Site::running();
    let connect = |host: &Host, to: SocketAddr| {
        host.run(|| TcpStream::connect_timeout(&to, Duration::from_millis(1500)))
    };
    let (laptop, ..) = site.connect_tool();
    // The wait is long enough for a second SYN, which is no second attempt.
    connect(site.laptop(), (OVEN, 22).into()).unwrap_err();
    assert_eq!(site.blocked([Lan::FLOOR, OVEN], Some(Port::tcp(22)), "not_listed"), 1);
    site.laptop().run(|| UdpSocket::bind("0.0.0.0:0")?.send_to(b"?", (OVEN, 502))).unwrap();
    assert_eq!(site.blocked([Lan::FLOOR, OVEN], Some(Port::udp(502)), "not_listed"), 1);
    connect(&site.oven, (Lan::FLOOR, 25).into()).unwrap_err();
    site.blocked([OVEN, Lan::FLOOR], Some(Port::tcp(25)), "not_listed");
    connect(&site.mixer, GATE).unwrap_err();
    site.blocked([MIXER, OVEN], None, "not_listed");

    let text = site.rig.succeed(&["status", PLANT_FILE]);
    assert!(text.contains("1  10.0.0.100 (laptop) to 10.0.0.50 (paint/oven) tcp 22"), "{text}");
    assert_eq!(text.matches("not in pass or may_reach").count(), 4, "{text}");

    drop(laptop);
    let stranger = IpAddr::from([10, 0, 0, 101]);
    site.laptop().sh(&format!(
        "ip addr add {stranger}/24 dev switch; ip route add {OVEN} dev switch src {stranger}"
    ));
    site.dial().iter().for_each(assert_is_reset);
    assert_eq!(site.blocked([stranger, OVEN], Some(Port::tcp(102)), "denied"), 1);
    assert_eq!(site.tool_port.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
#[ignore = "needs root and pymodbus"]
fn a_flood_of_connections_is_refused_past_the_limit_while_writes_go_on() {
    let site = Site::running();
    let (laptop, oven, carrier) = site.connect_tool();
    let writer = site.laptop().run(|| Station::plain(GATE, 0));
    let flood = Vec::from_iter((0..400).flat_map(|_| site.dial()));
    site.blocked([Lan::FLOOR, OVEN], Some(Port::tcp(102)), "too_many");
    writer.wait_until_working();
    assert_eq!(writer.count(Verdict::Failed), 0);
    assert_carries(&laptop, &oven);
    assert!(site.events(carrier, "opened").len() - site.events(carrier, "closed").len() <= 256);
    drop(flood);
}

#[test]
#[ignore = "needs root"]
fn doctor_lists_the_ports_that_will_go_dark() {
    let (mut rig, _modbus, oven, _isolated) = retrofit();
    oven.run(|| [serve_page, serve_time].map(|serve| serve()));
    let mut warning = |settings: &str| {
        rig.plant.stations.clear();
        let text = rig.plant.to_toml().replace("port = 6001", &format!("port = 6001\n{settings}"));
        let text = text + "[[station]]\nname = 'all'\nhosts = ['10.0.0.0/24']";
        rig.plant = qgate_config::Plant::parse(&text, "").unwrap();
        rig.init();
        eventually("doctor warns", || {
            let output = rig.qgate(&["doctor", PLANT_FILE, "--node", "a", "--data", "a"]).stdout;
            let text = String::from_utf8(output).unwrap();
            Some(
                text.split_once("it also serves ")?
                    .1
                    .split_once(", which will go dark")?
                    .0
                    .to_owned(),
            )
        })
    };
    assert_eq!(warning(""), "tcp 80 (HTTP), udp 123 (NTP)");
    assert_eq!(warning("pass = [{ tcp = 80, stations = ['all'] }]"), "udp 123 (NTP)");
}

#[test]
#[ignore = "needs root, pymodbus, libmodbus and a C compiler"]
fn a_gateway_keeps_its_two_ports_through_each_loss_of_a_node() {
    let mut site = Site::new();
    let ports = [4001, 4002].map(|port| SocketAddr::new(MIXER, port));
    let _lines = site.mixer.run(|| ports.map(|it| pymodbus_server(it, Protocol::Tcp)));
    let line = |it: SocketAddr| Controller {
        floating_address: Some(MIXER),
        ..controller(&format!("line-{}", it.port()), it, it.port() + 2000)
    };
    (site.rig.plant.cells[0].controllers, site.rig.plant.stations) =
        (ports.map(line).into(), Vec::new());
    let programs = [python("pymodbus_station.py"), libmodbus_station(&site.rig)];
    site.rig.start_all();
    let start = |(program, n): (_, u16)| Station::program(program, ports[usize::from(n)], n);
    let stations = site.laptop().run(|| Vec::from_iter(programs.into_iter().zip(0..).map(start)));
    for lose in [Rig::kill, Rig::stop] {
        stations.iter().for_each(Station::wait_until_working);
        let lost = holder(&site.rig, MIXER);
        lose(&mut site.rig, lost);
        stations.iter().for_each(Station::wait_until_working);
        site.rig.start(lost);
        site.rig.wait_until_healthy();
    }
    let confirmed = Vec::from_iter(stations.into_iter().map(|it| (it.register, it.finish())));
    confirmed.iter().for_each(|(register, values)| assert_logged(&site.rig, *register, values));
    let is_at_its_port = |it: &serde_json::Value| {
        it["pdu"].as_str().unwrap().starts_with("060000") == (it["controller"] == "line-4001")
    };
    assert!(site.rig.writes(0).iter().all(is_at_its_port));

    for (line, port) in [(0, 502), (1, 503)] {
        site.rig.plant.cells[0].controllers[line].floating_port = port.try_into().ok();
        site.apply();
        site.laptop().run(|| Station::reconnecting((MIXER, port).into(), 9)).wait_until_working();
    }
}

#[test]
#[ignore = "needs root and pymodbus"]
fn a_node_that_stands_in_for_a_router_forwards_nothing_else() {
    let mut site = Site::new();
    site.laptop().sh("ip addr add 10.9.9.9 dev lo");
    let [listed, unlisted] =
        site.laptop().run(|| [514, 502].map(|it| UdpSocket::bind(("10.9.9.9", it)).unwrap()));
    for host in site.rig.lan().nodes.iter().chain([&site.oven]) {
        host.sh(&format!(
            "ip route add default via {}; sysctl -qw net.ipv4.ip_forward=1",
            Lan::FLOOR
        ));
    }
    site.rig.plant.cells[0].controllers[0].may_reach = vec!["10.9.9.9 udp 514".parse().unwrap()];
    site.rig.start_all();
    let oven = site.oven.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    [&listed, &unlisted].iter().for_each(|it| it.set_nonblocking(true).unwrap());
    eventually("the server hears the oven", || {
        [&unlisted, &listed].iter().for_each(|it| _ = oven.send_to(b"!", it.local_addr().unwrap()));
        listed.recv(&mut [0]).ok()
    });
    assert_eq!(unlisted.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
#[ignore = "needs root and pymodbus"]
fn a_holder_that_is_cut_from_the_stations_network_does_not_keep_a_neighbour() {
    let site = Site::running();
    let former = holder(&site.rig, MIXER);
    site.laptop().sh(&format!("ip link set port{former} nomaster"));
    let next = eventually("the address moves", || {
        Some(holder(&site.rig, MIXER)).filter(|&it| it != former)
    });
    let mac = site.rig.lan().nodes[next].sh("ip -br link show isolated | awk '{print $3}'");
    // Both answer each question, in either order.
    for _ in 0..8 {
        site.oven.sh("ip neigh flush all");
        site.oven.run(|| UdpSocket::bind("0.0.0.0:0")?.send_to(b"?", (MIXER, 9))).unwrap();
        eventually("the oven has the new holder", || {
            site.oven.sh(&format!("ip neigh show {MIXER}")).contains(mac.trim()).then_some(())
        });
    }
}
