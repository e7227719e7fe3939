//! The filter in a real kernel, between two network namespaces.

use std::io::{ErrorKind, Read, Write};
use std::iter;
use std::net::{IpAddr, Ipv4Addr, TcpListener, TcpStream, UdpSocket};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use qgate_fence::{
    Error, Fence, Guards, HORIZON, Mark, Mode, Policy, Route, installed, now_ns, remove,
};
use qgate_netlab::Host;
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use socket2::SockRef;

const CONTROLLER: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2));
const TUNNELLED: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 1, 0, 2));
const LOCALHOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const REWRITE_MARKS: &str =
    "nft 'table ip t { chain c { type route hook output priority 0; meta mark set 7; }; }'";
const PATIENCE: Duration = Duration::from_secs(10);
const MS: u64 = 1_000_000;

#[test]
fn loopback_controllers_need_no_privilege() {
    keep_only(CapabilitySet::empty());
    let fence = Fence::raise(Policy::Auto, [LOCALHOST]).unwrap();
    assert_eq!(fence.mode(), Mode::Loopback);
    assert_eq!(fence.cover(LOCALHOST).route(), Route::Loopback);
    assert!(!fence.is_fenced_loopback(LOCALHOST));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn payload_passes_only_untagged_or_in_time() {
    let (node, controller) = Host::pair();
    for address in [CONTROLLER, "fd00::2".parse().unwrap()] {
        raise(&node, address).unwrap();
        let beyond_horizon = now_ns() + 2 * HORIZON.as_nanos() as u64;
        for (mark, passes) in [
            (0, true),
            (0x1234_5678, true),
            (Mark::until(now_ns() + 30_000 * MS).bits(), true),
            (Mark::until(now_ns()).bits(), false),
            (Mark::until(beyond_horizon).bits(), false),
        ] {
            let (mut near, mut far) = connect(&node, &controller, address);
            SockRef::from(&near).set_mark(mark).unwrap();
            near.write_all(b"w").unwrap();
            assert_eq!(arrives(&mut far), passes, "mark {mark:#x} to {address}");
        }
    }
    assert!(node.run(installed).unwrap()[0].dropped_packets >= 4);
}

/// The test packet is UDP, so it shows nothing of such a rule.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_firewall_that_rewrites_only_the_marks_of_tcp_lets_no_late_write_out() {
    let (node, controller) = Host::pair();
    let rule = "type route hook output priority 0; meta l4proto tcp meta mark set 0;";
    node.sh(&format!("nft 'table ip t {{ chain c {{ {rule} }}; }}'"));
    raise(&node, CONTROLLER).unwrap();
    for (deadline, passes) in [(now_ns() + 30_000 * MS, true), (now_ns(), false)] {
        let (mut near, mut far) = connect(&node, &controller, CONTROLLER);
        SockRef::from(&near).set_mark(Mark::until(deadline).bits()).unwrap();
        near.write_all(b"w").unwrap();
        assert_eq!(arrives(&mut far), passes);
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_firewall_that_restores_an_earlier_mark_does_not_change_a_deadline() {
    let (fresh, expired) = (Mark::until(now_ns() + 30_000 * MS), Mark::until(now_ns()));
    for (restored, own) in [(expired, fresh), (expired, Mark::NONE), (fresh, expired)] {
        let (node, controller) = Host::pair();
        raise(&node, CONTROLLER).unwrap();
        let hook = "type route hook output priority 0";
        let rule = format!("{hook}; meta l4proto tcp meta mark set {};", restored.bits());
        node.sh(&format!("nft 'table ip t {{ chain c {{ {rule} }}; }}'"));
        let (mut near, mut far) = connect(&node, &controller, CONTROLLER);
        SockRef::from(&near).set_mark(own.bits()).unwrap();
        near.write_all(b"w").unwrap();
        assert_eq!(arrives(&mut far), own != expired);
    }
}

/// Otherwise the socket of a paused process would live until its mark wraps around.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_socket_whose_payload_is_held_back_times_out() {
    let (node, controller) = Host::pair();
    raise(&node, CONTROLLER).unwrap();
    for has_left_once in [false, true] {
        let (mut near, mut far) = connect(&node, &controller, CONTROLLER);
        let expire = |near: &TcpStream| SockRef::from(near).set_mark(Mark::until(now_ns()).bits());
        SockRef::from(&near).set_tcp_user_timeout(Some(Duration::from_secs(1))).unwrap();
        controller.lose("meta l4proto tcp");
        if !has_left_once {
            expire(&near).unwrap();
        }
        near.write_all(b"w").unwrap();
        expire(&near).unwrap();
        controller.heal();
        let start = Instant::now();
        while near.take_error().unwrap().is_none() {
            assert!(start.elapsed() < Duration::from_secs(30), "the socket lives on");
            _ = far.write_all(b"a gateway's heartbeat");
            sleep(Duration::from_millis(200));
        }
        assert!(!arrives(&mut far));
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn an_expired_socket_still_receives_and_resets() {
    let (node, controller) = Host::pair();
    for address in [CONTROLLER, "fd00::2".parse().unwrap()] {
        raise(&node, address).unwrap();
        let (mut near, mut far) = connect(&node, &controller, address);
        SockRef::from(&near).set_mark(Mark::until(now_ns()).bits()).unwrap();
        far.write_all(b"a").unwrap();
        assert!(arrives(&mut near));
        SockRef::from(&near).set_linger(Some(Duration::ZERO)).unwrap();
        drop(near);
        assert_eq!(far.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_retransmission_is_late_without_the_fence() {
    for fenced in [false, true] {
        let (node, controller) = Host::pair();
        if fenced {
            raise(&node, CONTROLLER).unwrap();
        }
        let (mut near, mut far) = connect(&node, &controller, CONTROLLER);
        controller.lose("iif wire");
        SockRef::from(&near).set_mark(Mark::until(now_ns() + 45 * MS).bits()).unwrap();
        near.write_all(b"w").unwrap();
        sleep(Duration::from_millis(60));
        controller.heal();
        far.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        assert_eq!(arrives(&mut far), !fenced);
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_write_queued_behind_arp_is_dropped_after_its_sender_has_gone() {
    for fenced in [false, true] {
        let (node, controller) = Host::pair();
        let fence = fenced.then(|| raise(&node, CONTROLLER).unwrap());
        let (mut near, mut far) = connect(&node, &controller, CONTROLLER);
        controller.sh("ip link set wire arp off");
        node.sh("ip neigh flush dev wire");
        SockRef::from(&near).set_mark(Mark::until(now_ns() + 45 * MS).bits()).unwrap();
        SockRef::from(&near).set_linger(Some(Duration::ZERO)).unwrap();
        near.write_all(b"w").unwrap();
        drop((near, fence));
        sleep(Duration::from_millis(60));
        controller.sh("ip link set wire arp on");
        far.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        assert_eq!(arrives(&mut far), !fenced);
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_write_that_waits_for_arp_under_a_tunnel_is_dropped() {
    for (fenced, is_bridged) in [(false, false), (true, false), (true, true)] {
        let (node, controller) = tunnelled_pair(is_bridged);
        if fenced {
            raise(&node, TUNNELLED).unwrap();
        }
        let (mut near, mut far) = connect(&node, &controller, TUNNELLED);
        controller.sh("ip link set wire arp off");
        node.sh("ip neigh flush dev wire");
        SockRef::from(&near).set_mark(Mark::until(now_ns() + 200 * MS).bits()).unwrap();
        near.write_all(b"w").unwrap();
        sleep(Duration::from_millis(250));
        controller.sh("ip link set wire arp on");
        far.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        assert_eq!(arrives(&mut far), !fenced);
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn an_expired_socket_still_resets_through_a_tunnel() {
    let (node, controller) = tunnelled_pair(false);
    raise(&node, TUNNELLED).unwrap();
    let (near, mut far) = connect(&node, &controller, TUNNELLED);
    SockRef::from(&near).set_mark(Mark::until(now_ns()).bits()).unwrap();
    SockRef::from(&near).set_linger(Some(Duration::ZERO)).unwrap();
    drop(near);
    assert_eq!(far.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_tunnel_that_loses_the_mark_is_refused() {
    let ((host, _controller), container) = (Host::pair(), Host::new());
    let path = container.path();
    host.sh(&format!(
        "ip link add tunnel type vxlan id 1 remote 10.0.0.2 dstport 4789
         ip link set tunnel netns {path}"
    ));
    container.sh("ip addr add 10.1.0.1/24 dev tunnel; ip link set tunnel up");
    let refusal = raise(&container, TUNNELLED).err();
    assert!(matches!(refusal, Some(Error::Tunnel { interface }) if interface == "tunnel"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn nodes_that_start_together_share_one_copy_and_one_command_removes_it() {
    let (node, _controller) = Host::pair();
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| raise(&node, CONTROLLER).unwrap());
        }
    });
    assert_eq!(node.sh("tc filter show dev wire egress").matches("qgate-fence").count(), 1);
    assert_eq!(node.run(remove).unwrap()[0].interface, "wire");
    assert_eq!(node.run(installed).unwrap(), []);
    assert!(!node.sh("tc qdisc show").contains("clsact"));
}

/// Bug 2880.
#[test]
#[ignore = "needs root, ip and nft"]
fn the_fence_stays_until_the_kernel_has_given_up_a_dead_node_s_write() {
    for address in [CONTROLLER, "fd00::2".parse().unwrap()] {
        let (node, controller) = Host::pair();
        raise(&node, address).unwrap();
        let (mut near, _far) = connect(&node, &controller, address);
        SockRef::from(&near).set_mark(Mark::until(now_ns()).bits()).unwrap();
        near.write_all(b"w").unwrap();
        drop(near);
        assert!(matches!(node.run(remove), Err(Error::HoldsWrite)), "{address}");
        assert_eq!(node.run(installed).unwrap().len(), 1);
    }

    let (node, controller) = Host::pair();
    raise(&node, CONTROLLER).unwrap();
    let [(mut held, mut far), (idle, _), (mut foreign, _)] =
        [(); 3].map(|()| connect(&node, &controller, CONTROLLER));
    controller.lose("meta l4proto tcp");
    for socket in [&held, &idle] {
        SockRef::from(socket).set_mark(Mark::until(now_ns()).bits()).unwrap();
    }
    SockRef::from(&held).set_tcp_user_timeout(Some(Duration::from_secs(1))).unwrap();
    held.write_all(b"w").unwrap();
    foreign.write_all(b"w").unwrap();
    drop((held, idle, foreign));
    let start = Instant::now();
    while node.run(remove).is_err() {
        assert!(start.elapsed() < Duration::from_secs(30), "the socket lives on");
        sleep(Duration::from_millis(100));
    }
    controller.heal();
    far.set_nonblocking(true).unwrap();
    assert!(!matches!(far.read(&mut [0]), Ok(1)));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn removal_spares_other_filters() {
    let (node, _controller) = Host::pair();
    node.sh("tc qdisc add dev wire clsact; tc filter add dev wire ingress u32 match u8 0 0");
    raise(&node, CONTROLLER).unwrap();
    node.run(remove).unwrap();
    assert!(node.sh("tc filter show dev wire ingress").contains("u32"));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_running_node_restores_the_fence_and_follows_a_new_route() {
    let (node, controller) = Host::pair();
    let elsewhere = "10.0.1.2".parse().unwrap();
    let fence = node.run(|| Fence::raise(Policy::Auto, [CONTROLLER, elsewhere])).unwrap();
    assert_eq!(fence.cover(elsewhere).route(), Route::Unknown);
    node.run(remove).unwrap();
    node.plug("spare", &controller, "spare");
    node.sh("ip addr add 10.0.1.1/24 dev spare");
    let start = Instant::now();
    while node.run(installed).unwrap().len() < 2 || fence.cover(elsewhere).route() == Route::Unknown
    {
        assert!(start.elapsed() < Duration::from_secs(10));
        sleep(Duration::from_millis(20));
    }
    assert_eq!(fence.mode(), Mode::On);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_bypassed_fence_is_down_for_all_its_controllers_until_it_works() {
    let (node, _controller) = Host::pair();
    let addresses = [2, 3, 4, 5].map(|host| IpAddr::from([10, 0, 0, host]));
    let fence = node.run(|| Fence::raise(Policy::Auto, addresses)).unwrap();
    node.sh(REWRITE_MARKS);
    node.run(remove).unwrap();
    all_become(&fence, &addresses, |route| matches!(route, Route::Broken(_)));
    node.sh("nft delete table ip t");
    all_become(&fence, &addresses, |route| matches!(route, Route::Fenced(_)));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_firewall_that_starts_to_rewrite_marks_is_noticed_without_a_storm_of_broadcasts() {
    let (node, controller) = Host::pair();
    let listener = controller.run(|| UdpSocket::bind("0.0.0.0:9")).unwrap();
    let addresses = Vec::from_iter((2..200).map(|host| IpAddr::from([10, 0, 0, host])));
    let fence = node.run(|| Fence::raise(Policy::Auto, addresses.clone())).unwrap();
    let start = Instant::now();
    node.sh(REWRITE_MARKS);
    all_become(&fence, &addresses, |route| matches!(route, Route::Broken(_)));
    node.sh("nft delete table ip t");
    all_become(&fence, &addresses, |route| matches!(route, Route::Fenced(_)));

    listener.set_nonblocking(true).unwrap();
    let escaped = iter::from_fn(|| listener.recv(&mut []).ok()).count() as u64;
    assert!((1..=start.elapsed().as_secs()).contains(&escaped), "{escaped} test packets got out");
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_firewall_that_blocks_the_test_packet_stops_no_controller() {
    let (node, _controller) = Host::pair();
    let block = "type filter hook output priority 0; udp dport 9 counter drop;";
    node.sh(&format!("nft 'table ip t {{ chain c {{ {block} }}; }}'"));
    let (fence, start) = (raise(&node, CONTROLLER).unwrap(), Instant::now());
    while node.sh("nft list ruleset").contains("packets 1 ") {
        assert!(start.elapsed() < PATIENCE, "the test wasn't repeated");
        sleep(Duration::from_millis(100));
    }
    sleep(Duration::from_millis(100));
    assert!(!node.sh("nft list ruleset").contains("packets 0 "));
    assert_eq!(fence.mode(), Mode::On);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn loopback_is_fenced_by_default() {
    let (node, _controller) = Host::pair();
    let own = [LOCALHOST, "10.0.0.1".parse().unwrap()];
    assert_eq!(node.run(|| Fence::raise(Policy::Off, own)).unwrap().mode(), Mode::Off);
    assert_eq!(node.run(installed).unwrap(), []);
    let fence = node.run(|| Fence::raise(Policy::Auto, own)).unwrap();
    assert_eq!(own.map(|address| fence.is_fenced_loopback(address)), [true, false]);
    for address in own {
        let (mut near, mut far) = connect(&node, &node, address);
        SockRef::from(&near).set_mark(Mark::until(now_ns()).bits()).unwrap();
        near.write_all(b"w").unwrap();
        assert!(!arrives(&mut far));
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_route_decides_whether_a_loopback_address_is_on_this_machine() {
    let (node, _controller) = Host::pair();
    let address = IpAddr::from([127, 9, 0, 2]);
    let earlier = raise(&node, address).unwrap();
    assert!(earlier.is_fenced_loopback(address));
    node.sh("echo 1 > /proc/sys/net/ipv4/conf/wire/route_localnet
             ip route add 127.9.0.0/24 dev wire table local");
    all_become(&earlier, &[address], |route| matches!(route, Route::Broken(_)));

    let fence = raise(&node, address).unwrap();
    assert!(matches!(fence.cover(address).route(), Route::Fenced(_)));
    assert!(!fence.is_fenced_loopback(address));
    let off = node.run(|| Fence::raise(Policy::Off, []).unwrap().cover(address).route());
    assert_eq!(off, Route::Unfenced);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn start_up_names_whatever_would_defeat_the_fence() {
    let refusal = |script: &str| {
        let (node, _controller) = Host::pair();
        node.sh(script);
        raise(&node, CONTROLLER).err()
    };
    assert!(matches!(refusal(REWRITE_MARKS), Some(Error::Bypassed { .. })));
    let divert = "ip rule add pref 9 fwmark 0x80000/0xff0000 unreachable";
    assert!(matches!(refusal(divert), Some(Error::MarkRouted { priority: 9, .. })));
    assert!(matches!(refusal("tc qdisc add dev wire ingress"), Some(Error::Occupied { .. })));
    let taken =
        "tc qdisc add dev wire clsact; tc filter add dev wire egress pref 1 u32 match u8 0 0";
    assert!(matches!(refusal(taken), Some(Error::Occupied { .. })));
    assert!(refusal("ip rule add fwmark 0x80000/0xff0000 lookup main").is_none());
    assert!(refusal("ip rule add fwmark 0xca6c unreachable").is_none());
}

#[test]
#[ignore = "needs root, ip and nft"]
fn two_capabilities_are_needed_and_enough() {
    let (node, _controller) = Host::pair();
    let raise_with = |set: CapabilitySet, policy| {
        node.run(|| {
            keep_only(set);
            Fence::raise(policy, [CONTROLLER]).map(|fence| fence.mode())
        })
    };
    let refused = || {
        matches!(raise_with(CapabilitySet::empty(), Policy::Auto), Err(Error::Unprivileged { .. }))
    };
    assert!(refused());
    assert_eq!(raise_with(CapabilitySet::empty(), Policy::Off).unwrap(), Mode::Off);
    let enough = CapabilitySet::BPF | CapabilitySet::NET_ADMIN;
    assert_eq!(raise_with(enough, Policy::Auto).unwrap(), Mode::On);
    assert!(refused(), "another node's filter is no use to one that can't set marks");
}

/// The packaged service lacks `CAP_PERFMON`, without which the kernel's verifier is stricter.
#[test]
#[ignore = "needs root, ip and nft"]
fn the_same_two_are_enough_to_keep_connections() {
    let (node, _station) = Host::pair();
    let start_with = |set| {
        node.run(|| {
            keep_only(set);
            Guards::start(b"node").map(drop)
        })
    };
    start_with(CapabilitySet::BPF | CapabilitySet::NET_ADMIN).unwrap();
    assert!(start_with(CapabilitySet::NET_ADMIN).is_err());
}

fn raise(node: &Host, address: IpAddr) -> Result<Fence, Error> {
    node.run(|| Fence::raise(Policy::Auto, [address]))
}

/// Two hosts that also reach each other by VXLAN, as 10.1.0.1 and 10.1.0.2.
fn tunnelled_pair(is_bridged: bool) -> (Host, Host) {
    let (node, controller) = Host::pair();
    for (host, own, other) in [(&node, 1, 2), (&controller, 2, 1)] {
        host.sh(&format!(
            "ip link add tunnel up type vxlan id 1 remote 10.0.0.{other} dstport 4789"
        ));
        if is_bridged {
            host.sh("ip link add name joined up type bridge; ip link set tunnel master joined");
        }
        let top = if is_bridged { "joined" } else { "tunnel" };
        host.sh(&format!("ip addr add 10.1.0.{own}/24 dev {top}"));
    }
    (node, controller)
}

/// Gives up the calling thread's other capabilities.
fn keep_only(set: CapabilitySet) {
    let inheritable = CapabilitySet::empty();
    set_capabilities(None, CapabilitySets { effective: set, permitted: set, inheritable }).unwrap();
}

fn all_become(fence: &Fence, addresses: &[IpAddr], wanted: fn(&Route) -> bool) {
    let start = Instant::now();
    while let Some(route) = addresses.iter().map(|&ip| fence.cover(ip).route()).find(|r| !wanted(r))
    {
        assert!(start.elapsed() < PATIENCE, "{route:?}");
        sleep(Duration::from_millis(20));
    }
}

fn connect(node: &Host, controller: &Host, address: IpAddr) -> (TcpStream, TcpStream) {
    let listener = controller.run(|| TcpListener::bind((address, 0))).unwrap();
    let near = node.run(|| TcpStream::connect(listener.local_addr()?)).unwrap();
    let far = listener.accept().unwrap().0;
    for stream in [&near, &far] {
        stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    }
    (near, far)
}

fn arrives(stream: &mut TcpStream) -> bool {
    matches!(stream.read(&mut [0]), Ok(1))
}
