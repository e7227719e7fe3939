//! Addresses in real kernels, on a switch between network namespaces.

use std::io::{ErrorKind, Read, Write};
use std::net::{
    IpAddr, Ipv4Addr, Shutdown, SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket,
};
use std::thread::sleep;
use std::time::{Duration, Instant};

use qgate_address::{Addresses, State, Trouble, Watch, check, restore_blocks, tickle};
use qgate_config::{Cell, Controller, FLOATING_PORT, Plant};
use qgate_netlab::{Host, Switch};
use qgate_types::{Claim, Readiness, Tenure};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tempfile::TempDir;

const FLOATING: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 50));
const SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 100));
const CONTROLLER: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 10));
const RULESET: &str = "nft list ruleset";
const POLICIES: &str = "ip xfrm policy";
const PATIENCE: Duration = Duration::from_secs(10);

#[test]
#[ignore = "needs root, ip and nft"]
fn a_move_resets_the_stations_of_the_former_holder() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let plant = plant(FLOATING, None);
    let [old, new] = [1, 2].map(|number| Node::start(host(&mut switch, number), &plant));
    let station = host(&mut switch, 20);
    let [old_port, new_port] = [&old, &new].map(|node| node.listen(FLOATING));

    old.hold(FLOATING, 1, Vec::new());
    let mut connection = station.run(|| connect(FLOATING)).unwrap();
    let served = old_port.accept().unwrap().0;
    // A keepalive probe uses up the station's one answer to an empty segment.
    SockRef::from(&served)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(1)))
        .unwrap();
    sleep(Duration::from_millis(1100));
    new.hold(FLOATING, 2, vec![connection.local_addr().unwrap()]);
    assert_eq!(connection.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    old.await_state(FLOATING, |state| state.standing.tenure == Tenure::Outranked);
    let _again = station.run(|| connect(FLOATING)).unwrap();
    new_port.accept().unwrap();
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_dead_holder_refuses_its_stations_and_answers_no_arp() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let (station, _peer) = (host(&mut switch, 20), host(&mut switch, 2));
    let node = Node::start(host(&mut switch, 1), &plant(FLOATING, None));
    node.hold(FLOATING, 1, Vec::new());
    let attempt = || station.run(|| connect(FLOATING)).unwrap_err().kind();
    assert_eq!(attempt(), ErrorKind::ConnectionRefused);

    drop(node.addresses);
    sleep(Duration::from_millis(200));
    assert_eq!(attempt(), ErrorKind::ConnectionRefused);
    station.sh("ip neigh flush all");
    assert_ne!(attempt(), ErrorKind::ConnectionRefused);
    assert!(!station.sh("ip neigh").contains("lladdr"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_that_starts_answers_no_arp_even_for_a_moment() {
    let (host, station) = Host::pair();
    let node = Node::start(host, &Plant::default());
    let asker = station.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    let setting = "net.ipv4.neigh.wire";
    station.sh(&format!("sysctl -w {setting}.retrans_time_ms=1 {setting}.mcast_solicit=100000"));
    asker.send_to(&[], (FLOATING, 9)).unwrap();
    let (start, plant) = (Instant::now(), plant(FLOATING, None));
    while start.elapsed() < Duration::from_secs(3) {
        node.addresses.set_plant(&plant, "a");
        node.addresses.set_plant(&Plant::default(), "a");
    }
    assert!(station.sh("ip neigh").contains("INCOMPLETE"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_successors_handshake_ends_the_old_connection_at_the_controller() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let plant = plant(FLOATING, Some(SOURCE));
    let [old, new] = [1, 2].map(|number| Node::start(host(&mut switch, number), &plant));
    let controller = host(&mut switch, 10);
    let device = controller.run(|| TcpListener::bind((CONTROLLER, FLOATING_PORT))).unwrap();

    old.hold(SOURCE, 1, Vec::new());
    let mut stale = old.connect_from_source();
    let mut first = device.accept().unwrap().0;
    new.hold(SOURCE, 2, Vec::new());
    let mut fresh = new.connect_from_source();
    let mut second = device.accept().unwrap().0;

    // Even when the old node has to ask for the controller, it doesn't ask as the source address.
    old.host.sh("ip neigh flush all");
    stale.write_all(b"stale").unwrap();
    assert_eq!(first.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    drop(stale);
    sleep(Duration::from_millis(50));
    fresh.write_all(b"f").unwrap();
    let mut received = [0; 8];
    assert_eq!((second.read(&mut received).unwrap(), received[0]), (1, b'f'));
    second.write_all(b"a").unwrap();
    fresh.read_exact(&mut [0]).unwrap();
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_tickle_ends_a_handshake_that_an_earlier_leader_left_half_done() {
    let (node, controller) = Host::pair();
    let [from, to] =
        ["10.0.0.1:20000", "10.0.0.2:502"].map(|it| it.parse::<SocketAddrV4>().unwrap());
    let _device = controller.run(|| TcpListener::bind(to)).unwrap();
    let dial = |wait| {
        let socket = node.run(|| Socket::new(Domain::IPV4, Type::STREAM, None)).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.bind(&from.into()).unwrap();
        // Closing isn't enough: a child that another test is starting holds a copy for a moment.
        socket
            .connect_timeout(&to.into(), wait)
            .inspect_err(|_| _ = socket.shutdown(Shutdown::Both))
    };
    // The second SYN uses up the controller's one answer to such a segment.
    node.lose("tcp sport 502");
    (0..2).for_each(|_| assert!(dial(Duration::from_millis(25)).is_err()));
    node.heal();
    node.run(|| tickle(from, to)).unwrap();
    assert_eq!(controller.sh("ss -Htn state syn-recv"), "");
    dial(PATIENCE).unwrap();
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_retrofit_takes_the_controllers_address_once_it_has_left_the_stations_network() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let (gate, station, controller) =
        (host(&mut switch, 1), host(&mut switch, 20), host(&mut switch, 10));
    let _peer = host(&mut switch, 2);
    gate.plug("isolated", &controller, "isolated");
    gate.sh("ip addr add 10.0.0.201/32 dev isolated; sysctl -w net.ipv4.conf.all.rp_filter=1");
    let before = gate.sh("ip rule; ip -4 route show table all; ip -4 addr");
    let node = Node::start(gate, &plant(CONTROLLER, Some(SOURCE)));
    let (port, device) =
        (node.listen(CONTROLLER), controller.run(|| TcpListener::bind("0.0.0.0:502")).unwrap());
    node.addresses.claim(CONTROLLER, Claim::Holder { epoch: 1 }, Vec::new());
    node.await_state(CONTROLLER, |state| matches!(state.trouble, Some(Trouble::Taken(_))));

    controller.sh("ip link del eth0; ip addr add 10.0.0.10/24 dev isolated");
    node.await_state(CONTROLLER, |state| state.standing.tenure == Tenure::Held);
    let _station = station.run(|| connect(CONTROLLER)).unwrap();
    port.accept().unwrap();
    let _own = node.host.run(|| connect(CONTROLLER)).unwrap();
    device.accept().unwrap();
    node.hold(SOURCE, 1, Vec::new());
    let _shared = node.connect_from_source();
    assert_eq!(device.accept().unwrap().1.ip(), SOURCE);

    node.addresses.clear();
    // Only the blocks on forwarding stay.
    assert_eq!(node.host.sh("ip rule; ip -4 route show table all; ip -4 addr"), before);
    let blocks = node.host.sh(RULESET);
    for block in ["{ 10.0.0.10 }", "ip daddr @controllers4 drop", "iifname \"isolated\" drop"] {
        assert!(blocks.contains(block), "{blocks}");
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_whose_second_cable_leads_to_the_stations_cannot_reach_the_gate_by_it() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let (holder, odd, controller) = (host(&mut switch, 1), host(&mut switch, 2), Host::new());
    holder.plug("isolated", &controller, "isolated");
    holder.sh("ip addr add 10.0.0.201/32 dev isolated");
    controller.sh("ip addr add 10.0.0.10/24 dev isolated");
    odd.plug("isolated", switch.host(), "wrong");
    switch.host().sh("ip link set wrong master switch");
    odd.sh("ip addr add 10.0.0.202/32 dev isolated");
    let mut plant = plant(CONTROLLER, Some(SOURCE));
    let holder = Node::start(holder, &plant);
    let _port = holder.listen(CONTROLLER);
    holder.hold(CONTROLLER, 1, Vec::new());

    plant.nodes[1].host = "10.0.0.1".to_owned();
    let odd = Node::start(odd, &plant);
    for address in [CONTROLLER, SOURCE] {
        odd.await_state(address, |state| state.trouble == Some(Trouble::Joined("isolated".into())));
    }
    assert_eq!(
        odd.host.run(|| connect(CONTROLLER)).unwrap_err().kind(),
        ErrorKind::HostUnreachable
    );
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_machine_that_forwards_packets_forwards_none_to_a_controller() {
    let ((gate, controller), station) = (Host::pair(), Host::new());
    controller.sh("ip addr add 10.0.0.10/24 dev wire; ip route add default via 10.0.0.1");
    gate.plug("front", &station, "wire");
    gate.sh("ip addr add 10.0.5.1/24 dev front; sysctl -w net.ipv4.ip_forward=1");
    station.sh("ip addr add 10.0.5.20/24 dev wire; ip route add default via 10.0.5.1");
    let device = controller.run(|| UdpSocket::bind((CONTROLLER, FLOATING_PORT))).unwrap();
    device.set_read_timeout(Some(PATIENCE)).unwrap();
    let send = |host: &Host, byte: u8| {
        let socket = host.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
        socket.send_to(&[byte], (CONTROLLER, FLOATING_PORT)).unwrap();
    };
    let receive = || {
        let mut byte = [0];
        device.recv(&mut byte).unwrap();
        byte[0]
    };
    send(&station, 1);
    assert_eq!(receive(), 1);

    let mut plant = plant(FLOATING, None);
    plant.cells[0].controllers[0].floating_address = None;
    let node = Node::start(gate, &plant);
    send(&station, 2);
    send(&node.host, 3);
    assert_eq!(receive(), 3);
    node.addresses.clear();
    send(&station, 4);
    send(&node.host, 5);
    assert_eq!(receive(), 5);
    plant.cells.clear();
    node.addresses.set_plant(&plant, "a");
    send(&station, 6);
    assert_eq!(receive(), 6);
}

/// A node in a finished retrofit, with its peer, a station, and the controller.
fn retrofit(switch: &mut Switch) -> [Host; 4] {
    let (gate, controller) = (host(switch, 1), Host::new());
    gate.plug("isolated", &controller, "isolated");
    gate.sh("ip addr add 10.0.0.201/32 dev isolated; sysctl -w net.ipv4.ip_forward=1");
    controller.sh("ip addr add 10.0.0.10/24 dev isolated");
    [gate, host(switch, 2), host(switch, 20), controller]
}

#[test]
#[ignore = "needs root, ip and nft"]
fn no_change_of_the_routing_rules_lets_a_packet_past_a_retrofit() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [gate, _peer, station, controller] = retrofit(&mut switch);
    let node = Node::start(gate, &plant(CONTROLLER, None));
    let port = node.listen(CONTROLLER);
    node.hold(CONTROLLER, 1, Vec::new());
    let device = controller.run(|| UdpSocket::bind((CONTROLLER, FLOATING_PORT))).unwrap();
    device.set_nonblocking(true).unwrap();
    let sender = station.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    let add = "ip rule add table main suppress_prefixlength 0";
    let delete = "ip rule del table main suppress_prefixlength 0";
    station.run(|| connect(CONTROLLER)).unwrap();
    for change in [add, add, delete, delete, "ip rule del table 183"] {
        node.host.sh(change);
        for _ in 0..20 {
            sender.send_to(b"w", (CONTROLLER, FLOATING_PORT)).unwrap();
            sleep(Duration::from_millis(10));
        }
        assert!(device.recv(&mut [0]).is_err(), "{change}");
        eventually(|| station.run(|| connect(CONTROLLER)).is_ok());
        port.accept().unwrap();
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_operators_route_to_a_controller_counts_again_when_its_interface_is_back() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [gate, peer, _station, _controller] = retrofit(&mut switch);
    gate.plug("office", &peer, "office");
    let route = "ip route add 10.0.0.10/32 dev isolated metric 100";
    gate.sh(route);
    let node = Node::start(gate, &plant(CONTROLLER, None));
    node.hold(CONTROLLER, 1, Vec::new());
    node.host.sh("ip link set isolated down");
    node.await_state(CONTROLLER, |state| state.trouble.is_some());
    node.host.sh(&format!("ip link set isolated up; {route}"));
    node.hold(CONTROLLER, 1, Vec::new());
    assert!(node.host.sh("ip route get 10.0.0.10").contains("dev isolated"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_removes_what_its_killed_process_left_and_nothing_of_another_node() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [gate, _hosts @ ..] = retrofit(&mut switch);
    let neighbour = gate.run(Addresses::start).unwrap();
    neighbour.set_plant(&plant(FLOATING, None), "c");
    let settings = |host: &Host| host.sh("ip -4 route show table all; ip -4 addr");
    let before = settings(&gate);
    let Node { host: gate, .. } = Node::start(gate, &plant(CONTROLLER, Some(SOURCE)));
    assert_ne!(settings(&gate), before);

    let mut plant = plant(FLOATING, None);
    plant.cells.clear();
    assert_eq!(settings(&Node::start(gate, &plant).host), before);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_removes_the_routes_of_an_earlier_release_or_peer_port() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [gate, _hosts @ ..] = retrofit(&mut switch);
    gate.sh("ip route add 10.0.0.10 dev isolated proto 183");
    let Node { host: gate, .. } = Node::start(gate, &plant(CONTROLLER, None));
    let mut plant = plant(FLOATING, None);
    plant.nodes[0].peer_port += 1;
    let node = Node::start(gate, &plant);
    assert!(node.host.sh("ip route get 10.0.0.10").contains("dev eth0"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_ban_on_forwarding_stays_while_a_controllers_name_is_unknown() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let mut plant = plant(FLOATING, None);
    let Node { host: gate, data, .. } = Node::start(host(&mut switch, 1), &plant);
    // No name server is asked for a name with an empty label.
    plant.cells[0].controllers[0].address.host = "oven..test".to_owned();
    assert!(Node::start_in(gate, &plant, data).host.sh(RULESET).contains("10.0.0.10"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_puts_back_the_blocks_of_thousands_of_controllers_after_a_firewalls_reload() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let mut plant = plant(FLOATING, None);
    let oven = plant.cells[0].controllers[0].clone();
    plant.cells[0].controllers.extend((1..=3000).map(|number| {
        let mut other = oven.clone();
        (other.address.host, other.floating_address) = (format!("fd00::{number}"), None);
        other
    }));
    let node = Node::start(host(&mut switch, 1), &plant);
    for reload in [":", "nft flush ruleset", "nft flush $(nft list tables | grep qgate)"] {
        node.host.sh(reload);
        eventually(|| node.host.sh(RULESET).contains("ip6 daddr @controllers6 drop"));
        assert_eq!(node.host.sh(RULESET).matches("fd00::").count(), 3000);
    }
    // Each replacement gives the table a new handle.
    let table = node.host.sh("nft --handle list ruleset");
    node.host.sh("ip xfrm policy flush");
    eventually(|| node.host.sh(POLICIES).matches("fd00::").count() == 3000);
    assert!(node.host.sh("nft --handle list ruleset") == table, "a sound table was replaced");
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_removes_no_policy_of_another_node_or_of_other_software() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let (gate, mut plant) = (host(&mut switch, 1), plant(FLOATING, None));
    gate.sh("ip xfrm policy add dst 10.0.0.10 dir fwd priority 9");
    let Node { host: gate, .. } = Node::start(gate, &plant);
    plant.nodes[0].peer_port += 1;
    let Node { host: gate, data, .. } = Node::start(gate, &plant);
    assert_eq!(gate.sh(POLICIES).matches("10.0.0.10").count(), 3);
    plant.cells.clear();
    let left = Node::start_in(gate, &plant, data).host.sh(POLICIES);
    assert_eq!((left.matches("10.0.0.10").count(), left.matches("block").count()), (2, 1));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_routing_rules_with_which_an_earlier_release_blocked_forwarding_are_removed() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let gate = host(&mut switch, 1);
    gate.sh("ip rule add pref 184 not iif lo table 184 protocol kernel");
    assert!(!Node::start(gate, &plant(FLOATING, None)).host.sh("ip rule").contains("184"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_boot_lays_the_blocks_of_the_last_change_and_the_node_removes_those_that_it_does_not_want() {
    let (mut switch, mut plant) = (Switch::new("10.0.0.250/24").unwrap(), plant(FLOATING, None));
    let node = Node::start(host(&mut switch, 1), &plant);
    let file = node.data.path().join("no-forwarding");
    let mut changed = plant.clone();
    changed.cells[0].controllers[0].address.host = "10.0.0.11".to_owned();
    node.addresses.set_plant(&changed, "a");
    let began = Instant::now();
    while !std::fs::read_to_string(&file).unwrap().contains("10.0.0.11") {
        assert!(began.elapsed() < 6 * PATIENCE, "the change isn't saved");
        sleep(Duration::from_millis(10));
    }

    let booted = host(&mut switch, 2);
    let blocks = |host: &Host| {
        let [table, policies] =
            [RULESET, POLICIES].map(|it| host.sh(&format!("{it} | grep -o '10[.][0-9.]*'")));
        assert_eq!(table, policies);
        table
    };
    assert_eq!(booted.run(|| restore_blocks(&file)).unwrap(), 1);
    assert_eq!(blocks(&booted).trim(), "10.0.0.11");
    plant.cells[0].controllers[0].address.host = "10.0.0.12".to_owned();
    assert_eq!(blocks(&Node::start(booted, &plant).host).trim(), "10.0.0.12");
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_retrofit_keeps_its_interface_when_a_third_comes_up() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [gate, peer, _station, _controller] = retrofit(&mut switch);
    let node = Node::start(gate, &plant(CONTROLLER, None));
    node.hold(CONTROLLER, 1, Vec::new());
    node.host.plug("office", &peer, "office");
    sleep(Duration::from_millis(500));
    node.hold(CONTROLLER, 1, Vec::new());
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_dead_node_answers_no_arp_after_its_loopback_has_been_down() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let station = host(&mut switch, 20);
    let Node { host: dead, .. } = Node::start(host(&mut switch, 1), &plant(FLOATING, None));
    dead.sh("ip link set lo down; ip link set lo up");
    assert!(station.run(|| connect(FLOATING)).is_err());
    assert!(!station.sh("ip neigh").contains("lladdr"));
}

/// A killed node's connections linger, and would keep its next process from the port.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_connection_that_was_probed_leaves_its_port_free() {
    let (node, station) = Host::pair();
    let listen = || node.run(|| TcpListener::bind("10.0.0.1:502"));
    let listener = listen().unwrap();
    let _station = station.run(|| connect([10, 0, 0, 1].into())).unwrap();
    let (accepted, _) = listener.accept().unwrap();
    // SAFETY: the struct holds only integers.
    #[allow(unsafe_code)]
    let info = unsafe { std::mem::zeroed() };
    node.run(|| qgate_address::Position::of(&accepted, &info, 0)?.probe()).unwrap();
    drop((listener, accepted));
    // Another test's child may share the listener between its fork and its exec.
    eventually(|| listen().is_ok());
}

#[test]
#[ignore = "needs root, ip and nft"]
fn each_obstacle_is_named() {
    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
    let (node, _other) = Host::pair();
    let readiness = |address: &str, set: CapabilitySet| {
        node.run(|| {
            let inheritable = CapabilitySet::empty();
            set_capabilities(None, CapabilitySets { effective: set, permitted: set, inheritable })
                .unwrap();
            let (_, state) = check(&plant(address.parse().unwrap(), None), "a").unwrap().remove(0);
            (state.standing.readiness, state.trouble)
        })
    };
    let enough = CapabilitySet::NET_ADMIN | CapabilitySet::NET_RAW;
    let unable = |trouble| (Readiness::Unable, Some(trouble));
    assert_eq!(readiness("10.0.0.50", enough), (Readiness::Ready, None));
    assert_eq!(readiness("10.0.0.50", CapabilitySet::NET_ADMIN), unable(Trouble::Unprivileged));
    assert_eq!(readiness("10.0.0.50", CapabilitySet::NET_RAW), unable(Trouble::Unprivileged));
    assert!(matches!(readiness("10.0.0.2", enough), (Readiness::Unable, Some(Trouble::Taken(_)))));
    assert_eq!(readiness("10.7.0.50", enough), unable(Trouble::NotOnLink));
    assert_eq!(readiness("127.0.0.9", enough), unable(Trouble::NotEthernet("lo".into())));
    assert_eq!(readiness("fd00::50", enough), unable(Trouble::Ipv6));
    assert_eq!(readiness("10.0.0.10", enough), unable(Trouble::NoSecondInterface));
    node.sh("ip addr add 10.0.0.51/32 dev wire");
    assert_eq!(readiness("10.0.0.51", CapabilitySet::empty()), (Readiness::Assigned, None));
}

struct Node {
    host: Host,
    addresses: Addresses,
    watch: Watch,
    data: TempDir,
}

impl Node {
    fn start(host: Host, plant: &Plant) -> Self {
        Self::start_in(host, plant, tempfile::tempdir().unwrap())
    }

    fn start_in(host: Host, plant: &Plant, data: TempDir) -> Self {
        let addresses = host.run(Addresses::start).unwrap();
        addresses.set_plant(plant, "a");
        addresses.remove_leftovers();
        host.run(|| addresses.keep_blocks_in(data.path())).unwrap();
        Self { host, watch: addresses.watch(|| ()), addresses, data }
    }

    fn hold(&self, address: IpAddr, epoch: u64, stations: Vec<SocketAddr>) {
        self.addresses.claim(address, Claim::Holder { epoch }, stations);
        self.await_state(address, |state| state.standing.tenure == Tenure::Held);
    }

    fn await_state(&self, address: IpAddr, wanted: fn(&State) -> bool) {
        let start = Instant::now();
        while !wanted(&self.watch.state(address)) {
            assert!(start.elapsed() < PATIENCE, "{:?}", self.watch.state(address));
            sleep(Duration::from_millis(5));
        }
    }

    fn socket(&self, address: SocketAddr) -> Socket {
        let socket = self.host.run(|| Socket::new(Domain::IPV4, Type::STREAM, None)).unwrap();
        socket.set_ip_transparent_v4(true).unwrap();
        socket.set_linger(Some(Duration::ZERO)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.bind(&address.into()).unwrap();
        socket
    }

    fn listen(&self, address: IpAddr) -> TcpListener {
        let socket = self.socket((address, FLOATING_PORT).into());
        socket.listen(8).unwrap();
        socket.into()
    }

    fn connect_from_source(&self) -> TcpStream {
        let socket = self.socket((SOURCE, 20_000).into());
        socket
            .connect_timeout(&SocketAddr::new(CONTROLLER, FLOATING_PORT).into(), PATIENCE)
            .unwrap();
        socket.into()
    }
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE);
        sleep(Duration::from_millis(5));
    }
}

fn host(switch: &mut Switch, number: u8) -> Host {
    switch.add_host(&format!("10.0.0.{number}/24")).unwrap().0
}

fn connect(address: IpAddr) -> std::io::Result<TcpStream> {
    let address = SocketAddr::new(address, FLOATING_PORT);
    let stream = TcpStream::connect_timeout(&address, Duration::from_secs(2))?;
    stream.set_read_timeout(Some(PATIENCE))?;
    Ok(stream)
}

fn plant(floating: IpAddr, source_address: Option<IpAddr>) -> Plant {
    let nodes = ["a", "b", "c"].map(String::from);
    let node = |(name, number): (&String, u8)| qgate_config::Node {
        name: name.clone(),
        host: format!("10.0.0.{number}"),
        ..Default::default()
    };
    let address = qgate_config::Address { host: CONTROLLER.to_string(), port: FLOATING_PORT };
    let controller = Controller { address, floating_address: Some(floating), ..Default::default() };
    let machines = nodes.iter().zip(1..).map(node).collect();
    let cell = Cell { nodes, source_address, controllers: vec![controller], ..Default::default() };
    Plant { nodes: machines, cells: vec![cell], ..Default::default() }
}
