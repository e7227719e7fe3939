//! No write leaves late, and each one's fate is true, on a network that loses packets.

use std::thread::sleep;
use std::time::Duration;

use qgate_chain::DropReason;
use qgate_fence::Policy;
use qgate_netlab::Host;

use super::device::{Device, Peer, SLOW_UNIT};
use super::{Rig, TIMEOUT, now};
use crate::requests::PROBE;
use crate::rig::{AMPLE, Fate, MS, Order};

const DEADLINE: Duration = Duration::from_millis(45);
/// Longer than TCP's first two retransmissions take.
const AFTERMATH: Duration = Duration::from_millis(900);

#[test]
#[ignore = "needs root and ip"]
fn a_write_that_could_not_reach_a_distant_device_in_time_is_not_sent() {
    let host = Host::new();
    host.add_long_way(15 * MS);
    host.run(|| {
        let device = Device::at("10.9.0.1:0", Peer::behave);
        let far_away = ([10, 9, 0, 2], device.address.port()).into();
        let mut rig = Rig::new(far_away, |_| {});
        assert_eq!(rig.read(1), Fate::Answered);
        // It would arrive 12 ms after its cutoff, and the wire's margin is 5.
        let write = rig.queue_write(1, 3 * MS);
        assert_eq!(rig.fate(&write), Fate::NotSent(DropReason::Late));
        assert_eq!((rig.write(1), device.log.all().len()), (Fate::Answered, 2));
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_slow_answer_comes_back_when_nothing_acknowledges_the_write_before_it() {
    on_a_network(Policy::Auto, 1, |rig, Network { node, device, .. }| {
        node.lose("tcp flags & (psh | syn) == 0");
        let write = rig.queue_write(SLOW_UNIT, DEADLINE);
        rig.run_for(300 * MS);
        device.release(&write);
        assert_eq!((rig.fate(&write), rig.read(1)), (Fate::Answered, Fate::Answered));
        assert_eq!(rig.report().connects, 1);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_cut_write_is_in_doubt_and_never_arrives_with_or_without_the_fence() {
    for policy in [Policy::Auto, Policy::Off] {
        on_a_network(policy, 1, |rig, network| {
            let write = network.cut_write(rig);
            rig.run_for(2 * DEADLINE);
            // Without the fence this is a race with TCP, which a busy test machine must not decide.
            if policy == Policy::Off {
                rig.fate(&write);
            }
            network.controller.heal();
            assert_eq!(rig.fate(&write), Fate::Unknown, "a successful send proves nothing");
            rig.run_for(AFTERMATH);
            assert_eq!(rig.write(1), Fate::Answered);
            assert!(network.device.log.receipts(&write).is_empty());
            assert!(
                network.device.log.all().iter().any(|it| it.connection == 1 && it.pdu == PROBE)
            );
        });
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn only_the_fence_stops_the_write_of_a_node_that_is_cut_and_paused() {
    for (policy, late_receipts) in [(Policy::Auto, 0), (Policy::Off, 1)] {
        on_a_network(policy, 1, |rig, network| {
            let write = network.cut_write(rig);
            sleep(2 * DEADLINE);
            network.controller.heal();
            match late_receipts {
                0 => sleep(2 * AFTERMATH),
                _ => network.device.await_receipt(&write),
            }
            assert_eq!(network.device.log.receipts(&write).len(), late_receipts);
        });
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_write_of_a_node_that_is_cut_and_killed_never_arrives() {
    for policy in [Policy::Auto, Policy::Off] {
        on_a_network(policy, 1, |rig, network| {
            let write = network.cut_write(rig);
            // Dropping the sockets does to them what the kernel does after a kill.
            *rig = Rig::fenced(policy, network.device.address, |_| {});
            sleep(2 * DEADLINE);
            network.controller.heal();
            sleep(AFTERMATH);
            assert!(network.device.log.receipts(&write).is_empty(), "{policy:?}");
        });
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn later_requests_do_not_revive_an_expired_write() {
    on_a_network(Policy::Auto, 8, |rig, network| {
        let expired = network.cut_write(rig);
        let before = rig.queue_write(1, AMPLE);
        rig.queue_poll(1, 1);
        rig.run_for(2 * DEADLINE);
        network.controller.heal();
        let after = rig.queue_write(1, AMPLE);
        assert_eq!(rig.fate(&after), Fate::Answered);
        assert_ne!(rig.fate(&before), Fate::Answered);
        assert!(network.device.log.receipts(&expired).is_empty());
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_write_that_never_left_the_machine_is_dropped_not_in_doubt() {
    on_a_network(Policy::Auto, 1, |rig, Network { node, device, .. }| {
        node.sh("nft 'table inet t { chain c { type filter hook output priority 0; drop; }; }'");
        let write = rig.queue_write(1, DEADLINE);
        assert!(matches!(rig.fate(&write), Fate::NotSent(_)));
        node.sh("nft delete table inet t");
        assert_eq!(rig.write(1), Fate::Answered);
        assert!(device.log.receipts(&write).is_empty());
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_write_s_mark_does_not_stop_the_polls_after_it() {
    on_a_network(Policy::Auto, 1, |rig, Network { controller, device, .. }| {
        for wait in [Duration::ZERO, 2 * DEADLINE] {
            let write = rig.queue_write(1, DEADLINE);
            assert_eq!(rig.fate(&write), Fate::Answered);
            rig.run_for(wait);
            controller.lose("iif wire");
            let poll = rig.queue_poll(1, 1);
            rig.run_for(DEADLINE);
            controller.heal();
            device.await_receipt(&poll);
            assert_eq!(rig.fate(&poll), Fate::Answered);
        }
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_pulled_cable_is_noticed_and_mended_without_waiting_for_tcp() {
    on_a_network(Policy::Auto, 1, |rig, Network { controller, device, .. }| {
        controller.lose("iif wire");
        assert_eq!(rig.read(1), Fate::Silence);
        rig.run_until(|rig| rig.queue.reached == Some(false));
        rig.run_for(AFTERMATH);
        controller.heal();
        assert_eq!(rig.write(1), Fate::Answered);
        assert_eq!(rig.queue.reached, Some(true));

        rig.run_until(|rig| rig.device.wake_at() == qgate_cell::Instant::NEVER);
        rig.close();
        assert_eq!(rig.read(1), Fate::Answered);
        let connection = device.log.all().last().unwrap().connection;
        assert_eq!(connection, 2, "freeing the old connection's slot is no connection");
    });
}

struct Network<'a> {
    node: &'a Host,
    controller: &'a Host,
    device: &'a Device,
}

impl Network<'_> {
    /// Cuts the cable, and sends a write into it.
    fn cut_write(&self, rig: &mut Rig) -> Order {
        self.controller.lose("iif wire");
        let (write, deadline) = (rig.queue_write(1, DEADLINE), now() + DEADLINE);
        rig.drive();
        assert!(now() < deadline, "this machine is too busy to send a write in time");
        write
    }
}

/// Runs `test` on a node that is connected to a healthy device on another host.
fn on_a_network(policy: Policy, max_in_flight: usize, test: impl Fn(&mut Rig, &Network) + Sync) {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::at("10.0.0.2:502", Peer::behave));
    node.run(|| {
        let mut rig = Rig::fenced(policy, device.address, |it| {
            (it.max_in_flight, it.timeout) = (max_in_flight, TIMEOUT);
        });
        assert_eq!(rig.read(1), Fate::Answered);
        test(&mut rig, &Network { node: &node, controller: &controller, device: &device });
    });
}
