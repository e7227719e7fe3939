//! When a write that has timed out is known to have had no answer.

use std::cell::Cell;
use std::rc::Rc;

use qgate_config::{MatchReplies, Protocol};
use qgate_device::Demand;

use super::clock::{now, sleep};
use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Dispatch, Fate, MS, Order};

const LINES: [(Protocol, MatchReplies); 3] = [
    (Protocol::Tcp, MatchReplies::Id),
    (Protocol::Tcp, MatchReplies::Order),
    (Protocol::RtuOverTcp, MatchReplies::Id),
];

/// Lets a write to unit 2 time out after both units have answered, and asks for a read as a cell does.
fn time_out(device: &Device, line: (Protocol, MatchReplies)) -> (Rig, Order) {
    let mut rig = Rig::new(device.address, |it| (it.protocol, it.match_replies) = line);
    assert_eq!([rig.read(2), rig.read(1)], [Fate::Answered, Fate::Answered]);
    let write = rig.queue_write(2, AMPLE);
    assert_eq!(rig.fate(&write), Fate::Delivered);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 2 }));
    (rig, write)
}

#[test]
fn the_line_s_own_read_shows_that_a_unit_has_missed_a_write() {
    for line in LINES {
        let device = Device::speaking(line.0, async |peer, request| {
            if request.pdu[0] != 6 {
                peer.answer(&request);
            }
        });
        let (mut rig, write) = time_out(&device, line);
        rig.run_for(20 * MS);
        assert_eq!((&rig.queue.ignored[..], rig.report().connects), (&[write.id()][..], 1));
    }
}

#[test]
fn nothing_does_if_its_answer_comes_late() {
    for line in LINES {
        let device = Device::speaking(line.0, async |peer, request| {
            sleep(if request.pdu[0] == 6 { TIMEOUT + 50 * MS } else { MS }).await;
            peer.answer(&request);
        });
        let (mut rig, _) = time_out(&device, line);
        rig.run_for(2 * TIMEOUT);
        assert_eq!((rig.read(2), rig.queue.ignored.len()), (Fate::Answered, 0), "{line:?}");
    }
}

#[test]
fn nor_does_an_answer_on_another_connection() {
    for line in LINES {
        let device = Device::speaking(line.0, async |peer, request| {
            if request.pdu[0] != 6 {
                return peer.answer(&request);
            }
            peer.request().await;
            peer.stream.hang_up();
        });
        let (mut rig, _) = time_out(&device, line);
        rig.run_for(4 * TIMEOUT);
        assert!((0..5).any(|_| rig.read(2) == Fate::Answered));
        assert_eq!(rig.queue.ignored, [], "{line:?}");
    }
}

#[test]
fn another_unit_s_answer_does_not_but_a_dead_unit_s_first_after_its_return_does() {
    for line in LINES {
        let is_dead = Rc::new(Cell::new(false));
        let dies = is_dead.clone();
        let device = Device::speaking(line.0, async move |peer, request| {
            dies.set(dies.get() || request.pdu[0] == 6);
            if request.unit == 1 || !dies.get() {
                peer.answer(&request);
            }
        });
        let ((mut rig, write), start) = (time_out(&device, line), now());
        assert!((0..5).all(|_| rig.read(1) == Fate::Answered), "{line:?}");
        assert!(now() < start + TIMEOUT + 50 * MS && rig.queue.ignored.is_empty(), "{line:?}");
        is_dead.set(false);
        rig.run_for(5 * TIMEOUT);
        assert!((0..5).any(|_| rig.read(2) == Fate::Answered));
        assert_eq!(rig.queue.ignored, [write.id()], "{line:?}");
    }
}
