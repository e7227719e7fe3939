//! A write that lies in a stalled link, and one that is lost in a cut one.

use qgate_device::Supersedes;
use qgate_fence::Policy;
use qgate_netlab::{Paths, Switch};

use super::Rig;
use super::device::{Device, Peer, SLOW_UNIT};
use crate::rig::{AMPLE, Fate, MS};

#[test]
#[ignore = "needs root, ip and nft"]
fn a_stalled_write_is_reported_late_and_keeps_its_place_and_its_answer() {
    on_a_switch(|rig, device, switch, paths| {
        // A slow answer doesn't excuse a slow acknowledgement.
        let poll = rig.queue_poll(SLOW_UNIT, 1);
        rig.run_for(400 * MS);
        device.release(&poll);
        assert_eq!(rig.fate(&poll), Fate::Answered);
        switch.stall(&paths[..1]).unwrap();
        let write = rig.queue_write(1, 45 * MS);
        rig.run_until(|rig| rig.queue.reached == Some(false));
        rig.run_for(300 * MS);
        // The line's last look must be at the end of that time, even if this thread has slept.
        rig.drive();
        switch.heal().unwrap();
        assert_eq!((rig.fate(&write), rig.write(1)), (Fate::Answered, Fate::Answered));
        assert!(rig.queue.late.keys().eq([&write]) && rig.queue.late[&write] > 250 * MS);
        assert_eq!((rig.report().connects, rig.queue.reached), (1, Some(true)));
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_lost_write_s_connection_is_proved_dead_whether_or_not_another_is_wanted() {
    for is_wanted in [true, false] {
        on_a_switch(|rig, _, switch, paths| {
            switch.cut(paths, 100).unwrap();
            let write = rig.queue_write(1, 45 * MS);
            rig.run_until(|rig| rig.queue.reached == Some(false));
            rig.queue.wanted = is_wanted;
            switch.heal().unwrap();
            // The timeout is longer than the test's patience, so only the ping can have ended it.
            assert_eq!(rig.fate(&write), Fate::Unknown);
            rig.run_until(|rig| rig.queue.handshakes == [Supersedes::OwnConnections]);
            assert_eq!(rig.report().connects, 1 + u64::from(is_wanted));
            assert!(rig.queue.late.is_empty());
        });
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_write_whose_acknowledgement_was_lost_keeps_its_answer() {
    on_a_switch(|rig, device, switch, paths| {
        switch.cut(&paths[1..], 100).unwrap();
        let write = rig.queue_write(SLOW_UNIT, 500 * MS);
        rig.run_until(|rig| rig.queue.reached == Some(false));
        // The fence then stops TCP's own repeats.
        rig.run_for(600 * MS);
        switch.heal().unwrap();
        rig.run_until(|rig| rig.queue.reached == Some(true));
        rig.run_for(100 * MS);
        device.release(&write);
        assert_eq!((rig.fate(&write), rig.report().connects), (Fate::Answered, 1));
    });
}

/// Runs `test` on a node with a healthy device, and gives it the paths there and back.
fn on_a_switch(test: impl Fn(&mut Rig, &Device, &Switch, &[Paths; 2]) + Sync) {
    let mut switch = Switch::new("10.0.0.250/24").unwrap();
    let (node, near) = switch.add_host("10.0.0.1/24").unwrap();
    let (controller, far) = switch.add_host("10.0.0.2/24").unwrap();
    let device = controller.run(|| Device::at("10.0.0.2:502", Peer::behave));
    node.run(|| {
        let mut rig = Rig::fenced(Policy::Auto, device.address, |it| it.timeout = 2 * AMPLE);
        assert_eq!(rig.read(1), Fate::Answered);
        test(&mut rig, &device, &switch, &Paths::between(&[near], &[far]));
    });
}
