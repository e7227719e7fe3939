//! What a device's program sees when a connection ends, and that an idle one doesn't.

use std::io::{ErrorKind, Read};

use qgate_cell::WriteSource;
use qgate_device::Demand;
use qgate_netlab::Host;
use qgate_priority::Mutex;
use qgate_priority::channel::{Receiver, channel};

use super::device::Device;
use super::loss::{HOLD_SOURCE, SOURCE};
use super::{Rig, TIMEOUT};
use crate::requests::answer_to;
use crate::rig::{AMPLE, Dispatch, Fate, MS};

const NO_TIMESTAMPS: &str = "echo 0 > /proc/sys/net/ipv4/tcp_timestamps";

/// Tells of each connection's end whether it was a reset.
fn telling_of_resets() -> (Device, Mutex<Receiver<bool>>) {
    let (sender, endings) = channel();
    let device = Device::at("10.0.0.2:502", move |mut peer| {
        let was_reset = loop {
            match peer.stream.peek(&mut [0]) {
                Ok(0) => break false,
                Ok(_) => {}
                Err(error) => break error.kind() == ErrorKind::ConnectionReset,
            }
            let request = peer.request().unwrap();
            peer.answer_with(&request, &answer_to(&request.pdu));
        };
        _ = sender.send(was_reset);
    });
    (device, Mutex::new(endings))
}

fn was_reset(endings: &Mutex<Receiver<bool>>) -> bool {
    endings.lock().recv_timeout(AMPLE).expect("the connection ends")
}

fn hang_up(rig: &mut Rig) {
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::HangUp { stayed: TIMEOUT }));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_hang_up_is_an_ordinary_close_and_leaves_the_shared_port_free() {
    for (is_shared, stack) in [(false, ":"), (true, ":"), (true, NO_TIMESTAMPS)] {
        let (node, controller) = Host::pair();
        controller.sh(stack);
        node.sh(&format!("{HOLD_SOURCE}; ip address add 10.0.0.9 dev lo"));
        let (device, endings) = controller.run(telling_of_resets);
        node.run(|| {
            let mut rig = Rig::new(device.address, |_| {});
            rig.queue.source = is_shared.then(|| WriteSource::Shared(SOURCE.parse().unwrap()));
            for _ in 0..3 {
                assert_eq!(rig.write(1), Fate::Answered);
                hang_up(&mut rig);
                rig.drive();
                assert!(!was_reset(&endings), "{is_shared}, {stack}");
            }
        });
    }
}

/// Bug 4045.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_device_that_never_closes_its_half_gets_its_socket_back() {
    let (node, controller) = Host::pair();
    let (sender, _streams) = channel();
    let device = controller.run(|| {
        Device::at("10.0.0.2:502", move |peer| {
            _ = sender.send(peer.stream.try_clone().unwrap());
            let mut peer = peer;
            while let Some(request) = peer.request() {
                peer.answer_with(&request, &answer_to(&request.pdu));
            }
        })
    });
    node.run(|| {
        let mut rig = Rig::new(device.address, |_| {});
        assert_eq!(rig.write(1), Fate::Answered);
        hang_up(&mut rig);
        assert!((0..15).any(|_| {
            rig.run_for(1_000 * MS);
            controller.sh("ss -Htn state close-wait state established").is_empty()
        }));
    });
}

/// Bug 3162.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_killed_node_s_connection_is_closed_in_the_ordinary_way() {
    for (is_shared, stack) in [(false, ":"), (true, ":"), (true, NO_TIMESTAMPS)] {
        let (node, controller) = Host::pair();
        controller.sh(stack);
        node.sh(&format!("{HOLD_SOURCE}; ip address add 10.0.0.9 dev lo"));
        let (device, endings) = controller.run(telling_of_resets);
        node.run(|| {
            for _ in 0..3 {
                let mut rig = Rig::new(device.address, |_| {});
                rig.queue.source = is_shared.then(|| WriteSource::Shared(SOURCE.parse().unwrap()));
                assert_eq!(rig.write(1), Fate::Answered);
                drop(rig);
                let must_reset = is_shared && !qgate_address::can_free_ports();
                assert_eq!(was_reset(&endings), must_reset, "{is_shared}, {stack}");
            }
        });
    }
}

/// The answer to a FIN may go to the successor, and the kernel would then keep the port for seconds.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_killed_node_s_next_process_gets_the_shared_port_though_the_close_is_unanswered() {
    let (node, controller) = Host::pair();
    node.sh(&format!("{HOLD_SOURCE}; ip address add 10.0.0.9 dev lo"));
    let (device, _endings) = controller.run(telling_of_resets);
    controller.lose("tcp flags & fin == fin");
    node.run(|| {
        for _ in 0..2 {
            let mut rig = Rig::new(device.address, |_| {});
            rig.queue.source = Some(WriteSource::Shared(SOURCE.parse().unwrap()));
            assert_eq!(rig.write(1), Fate::Answered);
            assert_eq!(rig.report().diagnosis, None);
        }
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_kill_leaves_no_device_that_closes_its_connections_in_time_wait() {
    let (node, controller) = Host::pair();
    node.sh(&format!("{HOLD_SOURCE}; ip address add 10.0.0.9 dev lo"));
    let (sender, streams) = channel();
    let device = controller.run(|| {
        Device::at("10.0.0.2:502", move |peer| {
            _ = sender.send(peer.stream.try_clone().unwrap());
            peer.behave();
        })
    });
    let streams = Mutex::new(streams);
    let close = || streams.lock().recv().unwrap().shutdown(std::net::Shutdown::Write).unwrap();
    node.run(|| {
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.source = Some(WriteSource::Shared(SOURCE.parse().unwrap()));
        assert_eq!(rig.write(1), Fate::Answered);
        close();
        rig.run_until(|rig| rig.report().connects == 2);
        close();
    });
    assert_eq!(controller.sh("ss -Htn state time-wait"), "");
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_close_that_crosses_the_device_s_own_leaves_neither_end_in_time_wait() {
    let (node, controller) = Host::pair();
    controller.sh(&format!("{NO_TIMESTAMPS}; echo 1 > /proc/sys/net/ipv4/tcp_rfc1337"));
    node.sh(&format!("{HOLD_SOURCE}; ip address add 10.0.0.9 dev lo"));
    let (sender, streams) = channel();
    let device = controller.run(|| {
        Device::at("10.0.0.2:502", move |peer| {
            _ = sender.send(peer.stream.try_clone().unwrap());
            peer.behave();
        })
    });
    let streams = Mutex::new(streams);
    node.run(|| {
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.source = Some(WriteSource::Shared(SOURCE.parse().unwrap()));
        assert_eq!(rig.write(1), Fate::Answered);
        let mut stream = streams.lock().recv().unwrap();
        // The node's first FIN is lost, so the device's leaves before it has heard of that.
        controller.lose("tcp flags & fin == fin numgen inc mod 1000 == 0");
        rig.queue.wanted = false;
        rig.drive();
        _ = stream.shutdown(std::net::Shutdown::Write);
        _ = stream.read(&mut [0]);
        rig.queue.wanted = true;
        assert_eq!(rig.write(1), Fate::Answered);
    });
    for host in [node, controller] {
        assert_eq!(host.sh("ss -Htn state time-wait"), "");
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn an_idle_connection_lasts_though_the_device_ignores_empty_keepalives() {
    let (node, controller) = Host::pair();
    let (device, _) = controller.run(telling_of_resets);
    node.run(|| {
        let mut rig = Rig::new(device.address, |it| it.timeout = TIMEOUT);
        assert_eq!(rig.write(1), Fate::Answered);
        rig.run_for(300 * MS);
        controller.lose("tcp flags == ack tcp doff 8 ip length 52");
        rig.run_for(7_000 * MS);
        assert_eq!(rig.report().connects, 1);
    });
}
