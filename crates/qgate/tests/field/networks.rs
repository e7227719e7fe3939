//! Firewalls, odd cables and small TCP stacks around a cell with both kinds of address.
//!
//! No Debian package has uIP or FreeRTOS+TCP, so Linux hosts are set up to share their quirks.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use qgate_netlab::Host;
use rustix::process::Signal;

use crate::addresses::{FLOATING, GATE, SOURCE, addressed, holder};
use crate::recorder::{Recorder, receive, send};
use crate::rig::{Lan, PLANT_FILE, Rig, eventually};
use crate::station::{Station, connect, write_pdu};

const DEVICE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 10));
/// What ufw's stock rules do with a packet, once the nodes' own ports and 502 have been allowed.
const UFW: &str = "iif lo accept; ct state established,related accept; ct state invalid drop;
    icmp type echo-request accept; fib daddr type != { local, broadcast, multicast } drop";
const SYN_ON_AN_OPEN_CONNECTION: &str = "tcp flags == syn socket wildcard 0";

struct Site {
    rig: Rig,
    device: Recorder,
    plc: Host,
    station: Host,
}

impl Site {
    fn new() -> Self {
        let lan = Lan::new();
        let [plc, station] = [10, 20].map(|number| {
            let host = Host::new();
            host.plug("wire", &lan.floor, &format!("host{number}"));
            lan.floor.sh(&format!("ip link set host{number} master switch"));
            host.sh(&format!("ip addr add 10.0.0.{number}/24 dev wire"));
            host
        });
        let device = plc.run(|| Recorder::at(Ipv4Addr::UNSPECIFIED.into()));
        Self { rig: addressed(lan, (DEVICE, device.address.port()).into()), device, plc, station }
    }

    /// Returns the holder of the floating address.
    fn start(&mut self) -> usize {
        self.rig.start_all();
        holder(&self.rig, SOURCE);
        holder(&self.rig, FLOATING)
    }

    fn connect(&self) -> TcpStream {
        self.station.run(|| connect(GATE))
    }

    fn doctor_on_a_node(&self) -> String {
        let output = self.rig.qgate(&["doctor", PLANT_FILE, "--node", "a", "--data", "a"]);
        String::from_utf8(output.stdout).unwrap()
    }

    /// The station knows no TCP option, ignores segments without data and ARP that isn't for it,
    /// and keeps what ARP has told it for 20 minutes.
    fn imitate_uip(&self) {
        self.station.sh("sysctl -qw net.ipv4.tcp_timestamps=0 net.ipv4.tcp_sack=0 \
                net.ipv4.tcp_window_scaling=0 net.ipv4.neigh.wire.base_reachable_time_ms=1200000
            nft 'table arp uip { chain c { type filter hook input priority 0;
                arp daddr ip != 10.0.0.20 drop; }; }'");
        self.station.lose("tcp flags == ack ip length 40");
    }
}

fn write(stream: &mut TcpStream) -> std::io::Result<()> {
    let request = (9, 1, write_pdu(0, 1));
    send(stream, &request)?;
    receive(stream).map(|reply| assert_eq!(reply, request))
}

fn filter(host: &Host, rules: &str) {
    host.sh(&format!(
        "nft flush ruleset
         nft 'table ip wall {{ chain c {{ type filter hook input priority 0; {rules}; }}; }}'"
    ));
}

#[test]
#[ignore = "needs root and nft"]
fn a_station_whose_syn_comes_twice_is_served() {
    let mut site = Site::new();
    site.start();
    // Losing the first SYN-ACK makes both ends repeat themselves.
    site.station.lose("tcp flags == syn | ack numgen inc mod 1000 == 0");
    write(&mut site.connect()).unwrap();
}

#[test]
#[ignore = "needs root and nft"]
fn a_write_that_waited_out_a_cut_in_the_handshake_is_not_carried_out() {
    let mut site = Site::new();
    let node = site.start();
    let gate = &site.rig.lan().nodes[node];
    gate.lose("ip saddr 10.0.0.20 tcp flags & syn == 0");
    let mut stream = site.connect();
    send(&mut stream, &(9, 1, write_pdu(0, 1))).unwrap();
    sleep(Duration::from_secs(3));
    gate.heal();
    stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    assert_eq!(receive(&mut stream).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_eq!(site.device.take_writer(), None);
}

#[test]
#[ignore = "needs root and nft"]
fn a_station_like_uip_may_idle_for_as_long_as_it_is_in_reach() {
    let mut site = Site::new();
    site.imitate_uip();
    site.station.lose("tcp flags == syn");
    site.start();
    let mut stream = site.connect();
    write(&mut stream).unwrap();
    sleep(Duration::from_secs(5));
    write(&mut stream).unwrap();

    site.station.lose("iif wire");
    sleep(Duration::from_millis(3500));
    site.station.heal();
    assert!(write(&mut stream).is_err());
}

#[test]
#[ignore = "needs root and nft"]
fn a_station_like_uip_follows_moves_that_fall_between_its_connections() {
    let mut site = Site::new();
    site.imitate_uip();
    let mut node = site.start();
    write(&mut site.connect()).unwrap();
    let sockets = || site.rig.lan().nodes[node].sh("ss -Htn state connected sport 502");
    eventually("the connection has gone", || (!sockets().contains("ESTAB")).then_some(()));
    for _ in 0..2 {
        site.rig.stop(node);
        let former = std::mem::replace(&mut node, holder(&site.rig, FLOATING));
        site.rig.start(former);
        site.rig.wait_until_healthy();
        let mac = site.rig.lan().nodes[node].sh("ip -br link show plant");
        let known = || site.station.sh(&format!("ip neigh show {FLOATING}"));
        let mac = mac.split_whitespace().nth(2).unwrap();
        eventually("the station has heard", || known().contains(mac).then_some(()));
    }
    write(&mut site.connect()).unwrap();
}

#[test]
#[ignore = "needs root and nft"]
fn an_idle_station_keeps_its_connection_through_a_rolling_restart() {
    for is_small in [false, true] {
        let mut site = Site::new();
        if is_small {
            site.imitate_uip();
        }
        let mut node = site.start();
        let mut stream = site.connect();
        write(&mut stream).unwrap();
        for idles_for in [0, 0, 4].map(Duration::from_secs) {
            eventually("the answer is acknowledged", || {
                let sockets = site.rig.lan().nodes[node].sh("ss -Htn state established sport 502");
                (sockets.split_whitespace().nth(1) == Some("0")).then_some(())
            });
            site.rig.stop(node);
            let former = std::mem::replace(&mut node, holder(&site.rig, FLOATING));
            site.rig.start(former);
            site.rig.wait_until_healthy();
            sleep(idles_for);
            write(&mut stream).unwrap();
            let socket = site.station.sh("ss -Htni state established dport 502");
            let window = socket.split_whitespace().find_map(|it| it.strip_prefix("snd_wnd:"));
            assert!(window.unwrap().parse::<u32>().unwrap() > 10_000, "{socket}");
        }
    }
}

#[test]
#[ignore = "needs root and nft"]
fn a_former_leader_that_wakes_sends_its_controller_no_reset() {
    let mut site = Site::new();
    site.start();
    let station = site.station.run(|| Station::reconnecting(GATE, 0));
    station.wait_until_working();
    let node = holder(&site.rig, SOURCE);
    let link = site.rig.lan().nodes[node].sh("ip -br link show plant");
    let mac = link.split_whitespace().nth(2).unwrap();
    site.rig.signal(node, Signal::STOP);
    station.wait_until_working();
    filter(
        &site.plc,
        &format!("ether saddr {mac} ip saddr {SOURCE} tcp flags & rst == rst counter"),
    );
    site.rig.signal(node, Signal::CONT);
    let sockets = || site.rig.lan().nodes[node].sh(&format!("ss -Htn src {SOURCE}"));
    eventually("it has closed its connection", || sockets().is_empty().then_some(()));
    assert!(site.plc.sh("nft list ruleset").contains("counter packets 0 "));
}

#[test]
#[ignore = "needs root and nft"]
fn a_controller_like_freertos_is_taken_over_whichever_tickle_it_ignores() {
    for ignored in [0, 1u32 << 31] {
        let mut site = Site::new();
        site.plc.lose(SYN_ON_AN_OPEN_CONNECTION);
        site.plc.lose(&format!("tcp flags & fin == fin tcp sequence {ignored}"));
        site.start();
        let station = site.station.run(|| Station::reconnecting(GATE, 0));
        station.wait_until_working();
        site.rig.lan().floor.sh(&format!("ip link set port{} down", holder(&site.rig, SOURCE)));
        station.wait_until_working();
    }
}

#[test]
#[ignore = "needs root, nft and ping"]
fn a_floating_address_offers_only_modbus_and_answers_ping_only_while_its_controller_does() {
    let mut site = Site::new();
    let node = site.start();
    let _service = site.rig.lan().nodes[node].run(|| TcpListener::bind("0.0.0.0:22")).unwrap();
    for (address, port) in [(FLOATING, 22), (FLOATING, 7401), (SOURCE, 22)] {
        let address = SocketAddr::new(address, port);
        let attempt = || TcpStream::connect_timeout(&address, Duration::from_millis(500));
        assert!(site.station.run(attempt).is_err(), "{address}");
    }
    let await_ping = |is_answered: bool| {
        let ping = || site.station.try_sh(&format!("ping -c1 -W0.5 {FLOATING}"));
        eventually("ping follows", || (ping().is_ok() == is_answered).then_some(()));
    };
    await_ping(true);
    site.plc.lose("iif wire");
    await_ping(false);
    site.plc.heal();
    await_ping(true);
}

#[test]
#[ignore = "needs root and nft"]
fn doctor_and_status_find_a_firewall_on_the_holder_and_its_cure_lasts_through_a_failover() {
    let mut site = Site::new();
    site.rig.lan().nodes.iter().for_each(|node| filter(node, UFW));
    let node = site.start();
    let doctor = || {
        let output =
            site.station.run(|| site.rig.command(&["doctor", PLANT_FILE, "--all"]).output());
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let report = doctor();
    assert!(report.contains(&format!("but not at {FLOATING}")), "{report}");
    let is_in_status = || {
        let status = site.rig.qgate(&["status", PLANT_FILE]).stdout;
        String::from_utf8(status).unwrap().contains("attempts of 10.0.0.20")
    };
    eventually("status names the firewall", || {
        _ = site.station.run(|| TcpStream::connect_timeout(&GATE, Duration::from_millis(200)));
        is_in_status().then_some(())
    });

    let cure = format!("ip daddr {FLOATING} tcp dport 502 accept; fib");
    site.rig.lan().nodes.iter().for_each(|node| filter(node, &UFW.replace("fib", &cure)));
    let report = doctor();
    assert!(report.contains(&format!("it answers at {FLOATING}")), "{report}");
    eventually("status is content", || (!is_in_status()).then_some(()));
    let station = site.station.run(|| Station::reconnecting(GATE, 0));
    station.wait_until_working();
    site.rig.lan().floor.sh(&format!("ip link set port{node} down"));
    station.wait_until_working();
}

#[test]
#[ignore = "needs root and nft"]
fn doctor_tries_a_takeover_before_the_cell_runs_and_leaves_no_connection_behind() {
    let site = Site::new();
    site.rig.init();
    site.plc.lose(SYN_ON_AN_OPEN_CONNECTION);
    for (lost, expected) in [
        ("udp dport 9", "a takeover from 10.0.0.60 works"),
        ("tcp flags & fin == fin ip saddr 10.0.0.60", "doesn't let a new leader take over"),
        ("ip saddr 10.0.0.60", "takes no connection from the source address"),
    ] {
        site.plc.lose(lost);
        let report = site.doctor_on_a_node();
        assert!(report.contains(expected), "{report}");
        assert_eq!(site.plc.sh(&format!("ss -Htn state established dst {SOURCE}")), "");
    }
}

/// With `--nocapture`, this prints the station's outages. `FAULTS=15` repeats each fault.
#[test]
#[ignore = "needs root and nft"]
fn stations_carry_on_when_their_holder_is_cut_from_the_controllers() {
    let mut site = Site::new();
    site.rig.plant.deadline = qgate_config::Plant::default().deadline;
    site.start();
    let station = site.station.run(|| Station::reconnecting(GATE, 0));
    for _ in 0..crate::addresses::setting("FAULTS", 1) {
        station.wait_until_working();
        let (node, mark) = (holder(&site.rig, SOURCE), station.steps().len() - 1);
        site.rig.lan().nodes[node].lose(&format!("ip saddr {DEVICE}"));
        station.wait_until_working();
        println!("out for {:.0?}", station.longest_outage(mark));
        assert_ne!(holder(&site.rig, SOURCE), node);
        assert_ne!(holder(&site.rig, FLOATING), node);
        site.rig.lan().nodes[node].heal();
        site.rig.wait_until_healthy();
        // The cell holds a failure against a node for a moment.
        sleep(Duration::from_secs(4));
    }
}
