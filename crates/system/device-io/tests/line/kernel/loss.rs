//! Repairs between two real kernels. Neither end's own repeats can stand in for them, so no test
//! needs to time one.

use std::thread::sleep;
use std::time::Duration;

use qgate_cell::WriteSource;
use qgate_device::{Segment, SocketId, Sockets};
use qgate_netlab::{Host, Paths, Switch};

use super::device::{Device, Peer};
use super::{Rig, now};
use crate::rig::{AMPLE, Fate, MS};

const SOCKET: SocketId = SocketId::WRITES;
const STRICT_FIREWALL: &str = "nft 'table inet strict {
    chain in { type filter hook input priority 0; ct state invalid drop; }
    chain out { type filter hook output priority 0; ct state invalid drop; }
}'";
pub(super) const SOURCE: &str = "10.0.0.9:50200";
pub(super) const HOLD_SOURCE: &str =
    "ip route add local 10.0.0.9 dev lo table 9; ip rule add not iif lo table 9";
/// The kernel's segments have a timestamp, and copies have no option.
const KERNELS_DATA: &str = "tcp doff > 5 tcp flags & psh == psh";
const COPIES: &str = "tcp doff == 5 tcp flags & psh == psh";
const WRITE: [u8; 12] = [0, 1, 0, 0, 0, 6, 1, 6, 0, 1, 0, 7];

#[test]
#[ignore = "needs root, ip and nft"]
fn lost_requests_are_copied() {
    on_each_kind_of_way(|rig, device, _, controller| {
        controller.lose(KERNELS_DATA);
        let (write, poll) = (rig.queue_write(1, AMPLE), rig.queue_poll(1, 5));
        assert_eq!((rig.fate(&write), rig.fate(&poll)), (Fate::Answered, Fate::Answered));
        assert_eq!(device.log.receipts(&write).len(), 1);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_place_of_a_poll_s_lost_answer_is_filled() {
    on_each_kind_of_way(|rig, device, node, _| {
        // Every segment with the number of the next answer is lost, and so is each repeat of it.
        node.sh("nft 'table netdev lab {
            set lost { typeof tcp sequence; flags dynamic; size 1; }
            chain arriving {
                type filter hook ingress device wire priority 0
                tcp flags & psh == psh add @lost { tcp sequence }
                tcp sequence @lost drop
            }
        }'");
        rig.queue.keeps_order = true;
        let (poll, write) = (rig.queue_poll(1, 5), rig.queue_write(1, AMPLE));
        assert_eq!((rig.fate(&poll), rig.fate(&write)), (Fate::Answered, Fate::Answered));
        assert!(device.log.receipts(&poll).len() > 1 && rig.report().losses.answers > 0);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn linux_repeats_a_write_s_answer_when_it_has_answered_the_next_request() {
    on_each_kind_of_way(|rig, _, node, _| {
        node.lose("tcp flags & psh == psh numgen inc mod 1000 == 0");
        let (write, poll) = (rig.queue_write(1, AMPLE), rig.queue_poll(1, 5));
        rig.run_until(|rig| !rig.has_waiting());
        // A line that ran meanwhile would give up on a slow machine.
        await_unread_bytes(node);
        assert_eq!((rig.fate(&write), rig.fate(&poll)), (Fate::Answered, Fate::Answered));
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_fence_stops_a_late_copy_whatever_a_firewall_does_to_marks() {
    for action in ["accept", "meta mark set 0", "meta mark set ct mark", "meta mark set 0x4000"] {
        on_each_kind_of_way(|rig, _, node, controller| {
            node.sh(&format!(
                "nft 'table inet marks {{ chain out {{
                    type filter hook output priority 0; meta l4proto tcp {action}; }}; }}'"
            ));
            send_in_vain(rig, controller, AMPLE);
            copy(rig);
            await_copies(controller, 1);
            rig.network.sockets.fence(SOCKET, now() + MS).unwrap();
            sleep(2 * MS);
            copy(rig);
            sleep(50 * MS);
            assert_eq!(copies(controller), 1, "{action}");
        });
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_copy_that_waits_for_arp_leaves_only_in_its_own_time() {
    type Meanwhile = fn(&mut Rig);
    let expire: Meanwhile = |_| sleep(200 * MS);
    let put_off: Meanwhile = |rig| {
        sleep(200 * MS);
        rig.network.sockets.fence(SOCKET, now() + AMPLE).unwrap();
    };
    let close: Meanwhile = |rig| rig.network.sockets.close(SOCKET);
    let shut: Meanwhile = |rig| _ = rig.network.sockets.fence(SOCKET, now()).unwrap();
    let cases = [
        (200 * MS, expire, 0),
        (200 * MS, put_off, 0),
        (AMPLE, close, 0),
        (AMPLE, shut, 0),
        (AMPLE, |_| (), 1),
    ];
    for (life, meanwhile, expected) in cases {
        on_a_way("10.0.0.2:502", None, &|rig, _, node, controller| {
            let address = controller.sh("ip -brief link show wire | awk '{ printf $3 }'");
            controller.sh("sysctl -qw net.ipv4.conf.wire.arp_ignore=8");
            send_in_vain(rig, controller, AMPLE);
            node.sh("sysctl -qw net.ipv4.neigh.wire.mcast_solicit=60; ip neigh flush all");
            rig.network.sockets.fence(SOCKET, now() + life).unwrap();
            copy(rig);
            meanwhile(rig);
            node.sh(&format!("ip neigh replace 10.0.0.2 lladdr {address} dev wire"));
            await_copies(controller, expected);
            sleep(50 * MS);
            assert_eq!(copies(controller), expected);
        });
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_former_leader_s_segments_do_not_land_in_its_successor_s_connection() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [(former, from), (successor, _), (controller, _)] =
        [1, 3, 2].map(|number| switch.add_host(&format!("10.0.0.{number}/24")).unwrap());
    let device = controller.run(|| Device::at("10.0.0.2:502", Peer::behave));
    let lead = |node: &Host| {
        node.sh(HOLD_SOURCE);
        node.run(|| connected(&device, Some(SOURCE)))
    };
    let mut old = lead(&former);
    switch.stall(&[Paths { from: vec![from], to: switch.ports().to_vec() }]).unwrap();
    former.run(|| {
        old.network.sockets.send(now(), SOCKET, &WRITE).unwrap();
        copy(&mut old);
        old.network.sockets.interject(SOCKET, Segment::Question { acknowledged: 12 }).unwrap();
        old.network.sockets.silence(SOCKET);
        old.network.sockets.close(SOCKET);
    });
    former.sh("ip route flush table 9");
    controller.sh("ip neigh flush all");
    let mut new = lead(&successor);
    count_copies(&controller);
    switch.heal().unwrap();
    await_copies(&controller, 1);
    successor.run(|| assert_eq!((new.write(1), new.report().connects), (Fate::Answered, 1)));
    assert!(device.log.all().iter().all(|it| it.pdu != WRITE[7..]));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_firewall_that_remembers_a_node_s_earlier_lead_does_not_stop_its_next() {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let [first, second, controller] =
        [1, 3, 2].map(|number| switch.add_host(&format!("10.0.0.{number}/24")).unwrap().0);
    let device = controller.run(|| Device::at("10.0.0.2:502", Peer::behave));
    [&first, &second].iter().for_each(|node| _ = node.sh(STRICT_FIREWALL));
    // Whether the old numbers are in the way depends on where the new ones fall.
    for node in [&first, &second].repeat(12) {
        node.sh(HOLD_SOURCE);
        controller.sh("ip neigh flush all");
        node.run(|| {
            let mut rig = connected(&device, Some(SOURCE));
            rig.network.sockets.silence(SOCKET);
            rig.network.sockets.close(SOCKET);
        });
        node.sh("ip route flush table 9; ip rule del table 9");
    }
}

/// Sends a write behind the line's back, and has the kernel's own segments lost.
fn send_in_vain(rig: &mut Rig, controller: &Host, life: Duration) {
    controller.lose(KERNELS_DATA);
    count_copies(controller);
    rig.network.sockets.fence(SOCKET, now() + life).unwrap();
    rig.network.sockets.send(now(), SOCKET, &WRITE).unwrap();
}

fn copy(rig: &mut Rig) {
    // The first read was as long.
    let copy = Segment::Copy { start: WRITE.len() as u64, bytes: &WRITE };
    rig.network.sockets.interject(SOCKET, copy).unwrap();
}

fn count_copies(controller: &Host) {
    controller.sh(&format!(
        "nft 'table inet copies {{ chain arriving {{
            type filter hook prerouting priority 0; {COPIES} counter; }}; }}'"
    ));
}

fn copies(controller: &Host) -> u32 {
    let rules = controller.sh("nft list table inet copies");
    rules.split_whitespace().skip_while(|&it| it != "packets").nth(1).unwrap().parse().unwrap()
}

fn await_copies(controller: &Host, least: u32) {
    await_that(|| copies(controller) >= least);
}

fn await_unread_bytes(node: &Host) {
    await_that(|| !node.sh("ss -Htn state established").starts_with("0 "));
}

fn await_that(is_true: impl Fn() -> bool) {
    let end = now() + AMPLE;
    while !is_true() {
        assert!(now() < end, "it never happened");
        sleep(MS);
    }
}

type Test<'a> = dyn Fn(&mut Rig, &Device, &Host, &Host) + Sync + 'a;

fn on_each_kind_of_way(test: impl Fn(&mut Rig, &Device, &Host, &Host) + Sync) {
    on_a_way("10.0.0.2:502", None, &test);
    on_a_way("10.0.0.2:502", Some(SOURCE), &test);
    on_a_way("[fd00::2]:502", None, &test);
}

/// Runs `test` on a node with a strict firewall, whose controller's timer never repeats anything.
fn on_a_way(address: &str, source: Option<&str>, test: &Test<'_>) {
    let (node, controller) = Host::pair();
    controller.sh("ip route add 10.0.0.0/28 dev wire rto_min 60s
                   ip route add fd00::1 dev wire rto_min 60s");
    node.sh(&format!("{HOLD_SOURCE}; sysctl -qw net.ipv4.conf.all.rp_filter=1; {STRICT_FIREWALL}"));
    let device = controller.run(|| Device::at(address, Peer::behave));
    node.run(|| {
        let mut rig = connected(&device, source);
        test(&mut rig, &device, &node, &controller);
        assert_eq!((rig.report().connects, rig.report().bad_answers), (1, 0));
    });
}

fn connected(device: &Device, source: Option<&str>) -> Rig {
    let mut rig = Rig::new(device.address, |_| {});
    if let Some(source) = source {
        rig.queue.source = Some(WriteSource::Shared(source.parse().unwrap()));
    }
    assert_eq!(rig.read(1), Fate::Answered);
    rig
}
