//! A write whose send is left to another thread leaves on time or never, and is dated truly.

use std::thread::sleep;

use qgate_chain::DropReason;
use qgate_netlab::Host;

use super::device::{Device, Peer};
use super::{Rig, now};
use crate::rig::{AMPLE, Fate, MS};

fn with_a_sending_thread(test: impl FnOnce(Rig, &Device) + Send) {
    Host::new().run(|| {
        let device = Device::at("127.0.0.1:0", Peer::behave);
        let mut rig = Rig::new(device.address, |_| {});
        assert_eq!(rig.read(1), Fate::Answered);
        rig.network.senders.use_threads(1);
        test(rig, &device);
    });
}

#[test]
#[ignore = "needs root and ip"]
fn a_write_that_its_thread_gets_to_after_the_deadline_is_not_sent() {
    with_a_sending_thread(|mut rig, device| {
        let write = rig.queue_write(1, 45 * MS);
        rig.drive();
        sleep(60 * MS);
        rig.network.senders.hand_over();
        sleep(20 * MS);
        assert_eq!(rig.fate(&write), Fate::NotSent(DropReason::Late));
        assert!(rig.report().diagnosis.is_none_or(|it| !it.contains("network")));
        assert_eq!((rig.read(1), device.log.all().len()), (Fate::Answered, 2));
    });
}

#[test]
#[ignore = "needs root and ip"]
fn a_write_that_waits_for_its_thread_when_the_line_closes_is_dropped_only_if_it_never_left() {
    with_a_sending_thread(|mut rig, device| {
        let write = rig.queue_write(1, AMPLE);
        rig.drive();
        rig.close();
        rig.network.senders.hand_over();
        sleep(50 * MS);
        let is_dropped = matches!(rig.fate(&write), Fate::NotSent(_));
        assert!(!is_dropped || device.log.all().len() == 1);
    });
}

/// The answer may come before the thread has returned from `send`.
#[test]
#[ignore = "needs root and ip"]
fn the_wait_for_a_thread_counts_towards_the_time_of_sending() {
    with_a_sending_thread(|mut rig, _| {
        for _ in 0..2_000 {
            let (write, driven_at) = (rig.queue_write(1, AMPLE), now());
            rig.drive();
            let handed_over_at = now();
            rig.network.senders.hand_over();
            assert_eq!(rig.fate(&write), Fate::Answered);
            // After a long wait, the time comes from the kernel's coarse ticks.
            let is_coarse = now().since(driven_at) >= 4 * MS;
            assert!(rig.queue.sent_at >= handed_over_at || is_coarse);
        }
    });
}
