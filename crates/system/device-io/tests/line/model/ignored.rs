//! Devices that say nothing to some requests, and must still get the others.

use std::cell::Cell;

use qgate_config::Protocol::{RtuOverTcp, Tcp};
use qgate_device::Demand;

use super::clock::{now, sleep, until};
use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::rig::{Dispatch, Fate, MS, Order, Permit};

#[test]
fn a_poll_that_is_always_ignored_is_only_tried_now_and_then() {
    for protocol in [Tcp, RtuOverTcp] {
        let bad = Order { unit: 1, pdu: vec![3, 0x23, 0x28, 0, 1] };
        let device = Device::speaking(protocol, async |peer, request| {
            if request.pdu[1] != 0x23 {
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |it| it.protocol = protocol);
        for _ in 0..20 {
            rig.queue.forget();
            rig.queue.waiting.push_back(Dispatch::Poll(bad.clone()));
            assert_eq!((rig.fate(&bad), rig.read(1)), (Fate::Silence, Fate::Answered));
        }
        assert_eq!(device.log.receipts(&bad).len(), 2);
        rig.assert_advice("holding 9000");
        rig.run_for(8 * TIMEOUT);
        rig.queue.forget();
        rig.queue.waiting.push_back(Dispatch::Poll(bad.clone()));
        rig.fate(&bad);
        assert_eq!(device.log.receipts(&bad).len(), 3);
    }
}

#[test]
fn a_device_that_only_listens_gets_its_restart_and_no_other_write() {
    const LISTEN_ONLY: [u8; 5] = [8, 0, 4, 0, 0];
    const RESTART: [u8; 5] = [8, 0, 1, 0, 0];
    for protocol in [Tcp, RtuOverTcp] {
        let only_listens = Cell::new(false);
        let device = Device::speaking(protocol, async move |peer, request| {
            if request.pdu == LISTEN_ONLY || request.pdu == RESTART {
                only_listens.set(request.pdu == LISTEN_ONLY);
            } else if !only_listens.get() {
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |it| it.protocol = protocol);
        assert_eq!(rig.write_pdu(&LISTEN_ONLY), Fate::Delivered);
        rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
        rig.run_for(5 * TIMEOUT / 2);
        let other = rig.queue_write(1, 45 * MS);
        let restart = Order { unit: 1, pdu: RESTART.to_vec() };
        let permit = Permit(restart.clone(), now() + 45 * MS);
        rig.queue.waiting.push_back(Dispatch::Write(permit));
        assert!(matches!(rig.fate(&other), Fate::NotSent(_)));
        assert_eq!((rig.fate(&restart), rig.write(1)), (Fate::Delivered, Fate::Answered));
    }
}

#[test]
fn a_device_that_ignores_large_ids_is_told_fixed_transaction_though_it_is_only_written_to() {
    let device = Device::on_request(async |peer, request| {
        if request.transaction == 0 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    rig.run_for(5 * TIMEOUT / 2);
    rig.follow_advice("fixed_transaction");
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn a_device_without_reads_that_soon_closes_idle_connections_gets_its_writes() {
    let device = Device::on_connection(async |mut peer| {
        peer.patience = 200 * MS;
        peer.behave().await;
    });
    let mut rig = Rig::new(device.address, |it| it.answers_reads = false);
    for _ in 0..4 {
        rig.run_for(830 * MS);
        let write = rig.queue_write(1, 45 * MS);
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
    rig.assert_advice("idle_close_ms = 100");
}

#[test]
fn no_poll_passes_a_broadcast_on_another_connection() {
    let device = Device::on_request(async |peer, request| {
        sleep(60 * MS).await;
        if request.unit != 0 {
            peer.answer(&request);
        }
    });
    let mut rig =
        Rig::new(device.address, |it| (it.broadcast_unit_0, it.max_connections) = (true, Some(4)));
    rig.queue.forgets_holds = true;
    assert_eq!([rig.read(1), rig.write(0)], [Fate::Answered, Fate::Delivered]);
    let poll = rig.queue_poll(1, 1);
    assert_eq!(rig.fate(&poll), Fate::Answered);
    assert_eq!(device.log.receipts(&poll)[0].connection, 0);
}

#[test]
fn a_device_that_has_answered_is_never_told_another_protocol() {
    let is_hung = std::rc::Rc::new(std::cell::Cell::new(true));
    let hung = is_hung.clone();
    let device = Device::on_request(async move |peer, request| {
        if !hung.get() {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.read(1);
    rig.assert_advice("rtu-over-tcp");
    for hangs in [false, true, true, true, true, true, false] {
        is_hung.set(hangs);
        rig.read(1);
        let diagnosis = rig.report().diagnosis.unwrap_or_default();
        assert!(!diagnosis.contains("protocol") && !diagnosis.contains("nothing"), "{diagnosis}");
    }
}

#[test]
fn a_device_that_ignores_the_probe_waits_only_a_while_for_a_write_that_nobody_knows_of() {
    for (demand, gets_writes) in [
        (Dispatch::Demand(Demand::ProbeAny), true),
        (Dispatch::Demand(Demand::Probe { unit: 1 }), false),
    ] {
        let device = Device::on_request(async |peer, request| {
            if request.pdu[0] == 6 {
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.waiting.push_back(demand);
        let write = rig.queue_write(1, 20 * TIMEOUT);
        rig.run_for(3 * TIMEOUT);
        assert!(device.log.receipts(&write).is_empty());
        rig.run_for(3 * TIMEOUT);
        assert_eq!(device.log.receipts(&write).len(), usize::from(gets_writes));
    }
}

/// A write from before the upgrade may still lie unread in that device.
#[test]
fn a_device_that_is_stalled_from_the_upgrade_on_gets_no_write_until_it_reads_again() {
    for answers_probes in [true, false] {
        let wakes_at = now() + 20 * TIMEOUT;
        let device = Device::on_connection(async move |mut peer| {
            until(|| now() >= wakes_at).await;
            while let Some(request) = peer.request().await {
                if answers_probes || request.pdu[0] == 6 {
                    peer.answer(&request);
                }
            }
        });
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.waiting.push_back(Dispatch::Demand(Demand::ProbeAny));
        let write = rig.queue_write(1, 30 * TIMEOUT);
        rig.run_for(20 * TIMEOUT);
        assert!(rig.device.queue.has_writes(), "it was sent");
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
}

#[test]
fn a_device_that_closes_on_the_probe_gets_writes_again_after_an_upgrade() {
    let device = Device::on_connection(async |mut peer| {
        while let Some(request) = peer.request().await.filter(|it| it.pdu[0] == 6) {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::ProbeAny));
    rig.run_for(10 * TIMEOUT);
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn a_device_that_closes_on_the_probe_is_told_another_and_is_not_flooded() {
    for protocol in [Tcp, RtuOverTcp] {
        let device = Device::on_connection(async move |mut peer| {
            peer.protocol = protocol;
            while let Some(request) = peer.request().await.filter(|it| it.pdu[..3] != [3, 0, 0]) {
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |it| it.protocol = protocol);
        rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
        let write = rig.queue_write(1, 30_000 * MS);
        rig.run_for(2_000 * MS);
        let connects = rig.report().connects;
        for _ in 0..20 {
            rig.run_for(100 * MS);
            rig.assert_advice("set probe");
            // No other node would fare better, so the lead must not move.
            assert_eq!(rig.queue.reached, Some(true));
        }
        assert!(rig.report().connects <= connects + 9 && device.log.receipts(&write).is_empty());
        (0..3).for_each(|_| _ = rig.queue_poll(1, 2));
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
}

#[test]
fn such_a_device_gets_writes_after_it_has_booted_if_none_is_in_question() {
    let device = Device::on_connection(async |mut peer| {
        while peer.number > 3
            && let Some(request) = peer.request().await.filter(|it| it.pdu[0] == 6)
        {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.run_for(2_000 * MS);
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn a_device_that_turns_every_connection_away_is_not_told_another_probe() {
    let device = Device::on_connection(async |_| sleep(3 * MS).await);
    let mut rig = Rig::new(device.address, |_| {});
    rig.run_for(500 * MS);
    for _ in 0..50 {
        rig.run_for(100 * MS);
        rig.assert_advice("it closes new connections at once");
        assert_eq!(rig.queue.reached, Some(false));
    }
}

#[test]
fn one_lost_answer_is_not_put_down_to_a_pace_that_has_worked() {
    let count = Cell::new(0);
    let device = Device::on_request(async move |peer, request| {
        if count.replace(count.get() + 1) % 5 < 4 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    for advice in ["timeout_ms", "gap_ms"] {
        (0..4).for_each(|_| assert_eq!(rig.read(1), Fate::Answered));
        assert_eq!(rig.read(1), Fate::Silence);
        rig.assert_advice(advice);
    }
}
