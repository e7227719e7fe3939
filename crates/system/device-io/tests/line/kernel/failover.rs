//! Freeing a device's only connection after a reset was lost.

use qgate_netlab::Host;

use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::rig::{Fate, MS};

fn with_one_connection(device: &Device) -> Rig {
    Rig::new(device.address, |it| it.max_connections = Some(1))
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_whose_reset_was_lost_frees_the_slot_for_the_new_leader() {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::refusing_a_second_client("10.0.0.2:502"));
    node.run(|| {
        let mut old = Rig::new(device.address, |it| it.timeout = TIMEOUT);
        assert_eq!(old.write(1), Fate::Answered);
        controller.lose("iif wire");
        let poll = old.queue_poll(1, 1);
        old.drive();
        old.queue.wanted = false;
        assert_eq!(old.fate(&poll), Fate::Silence);
        controller.heal();
        old.run_until(|rig| rig.device.wake_at() == qgate_cell::Instant::NEVER);

        let write = with_one_connection(&device).write(2);
        assert_eq!(write, Fate::Answered);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_that_is_turned_away_by_its_own_old_connection_frees_the_slot() {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::refusing_a_second_client("10.0.0.2:502"));
    node.run(|| {
        let mut rig = with_one_connection(&device);
        assert_eq!(rig.write(1), Fate::Answered);
        controller.lose("iif wire");
        rig.queue.wanted = false;
        rig.drive();
        controller.heal();
        rig.queue.wanted = true;
        assert_eq!(rig.write(1), Fate::Answered);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_leader_whose_reset_was_lost_frees_the_slot_for_itself() {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::refusing_a_second_client("10.0.0.2:502"));
    node.run(|| {
        let mut rig =
            Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(1), TIMEOUT));
        assert_eq!(rig.write(1), Fate::Answered);
        controller.lose("iif wire");
        assert_eq!(rig.read(1), Fate::Silence);
        rig.run_for(100 * MS);
        controller.heal();
        assert_eq!(rig.write(1), Fate::Answered);
    });
}
