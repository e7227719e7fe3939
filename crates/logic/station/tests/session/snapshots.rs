//! A session's encoding, with open requests in each state.

use proptest::prelude::*;
use qgate_station::{Outlook, Release, Settings, Taken};
use qgate_types::{Delivery, Instant, Reply, Snapshot, Timing};

use crate::rig::{DROPPED, MS, Rig, SETTINGS, WRITE, both_clocks, command, mbap, poll};

fn new_rig() -> Rig {
    Rig::new(Settings { tells_of_drops: true, ..SETTINGS })
}

fn enter(rig: &mut Rig, frame: &[u8]) {
    rig.send(frame);
    rig.read_only(|it| if it.pdu[0] == 3 { Taken::Poll } else { WRITE });
}

/// Describes what is released now, with its times as ages.
fn released(rig: &mut Rig) -> Vec<(char, u32, Vec<u8>, u128)> {
    let outlook = Outlook {
        now: rig.wire.now,
        timing: Timing::new(SETTINGS.deadline),
        timeout: 1000 * MS,
        transit_max: MS,
        is_stranded: false,
        spares_polls_until: Instant(0),
    };
    let next = || {
        Some(match rig.session.release(&outlook, &mut Instant::NEVER.clone())? {
            Release::Poll(it) => ('p', it.header.number, it.pdu.to_vec(), 0),
            Release::GivenUp(number) => ('x', number, Vec::new(), 0),
            Release::Write(it) => {
                let age = outlook.now.since(it.arrival.instant).as_millis();
                ('w', it.header.number, it.pdu.to_vec(), age)
            }
        })
    };
    std::iter::from_fn(next).collect()
}

fn end_write(rig: &mut Rig, number: u32, reply: Reply) {
    let has_run = (reply != Reply::Silence).then_some(reply != DROPPED);
    rig.session.end_write(number, (reply, Instant::NEVER), has_run);
}

fn echo(frame: &[u8]) -> Reply {
    Reply::Answer(frame[7..].into())
}

/// A session with a request in each state. A frame's id is its number plus one.
fn in_every_state() -> Rig {
    let (mut rig, other_unit) = (new_rig(), |id, pdu: &[u8]| mbap(id, 2, pdu));
    rig.exchange(&poll(1, 9));
    rig.wire.is_cut = true;
    rig.exchange(&command(2, 2));
    [command(3, 3), command(4, 4), command(5, 5)].iter().for_each(|it| enter(&mut rig, it));
    assert_eq!(released(&mut rig).len(), 3);
    end_write(&mut rig, 2, Reply::Silence);
    end_write(&mut rig, 3, DROPPED);
    rig.pause(45);
    enter(&mut rig, &other_unit(6, &[3, 0, 0, 0, 1]));
    enter(&mut rig, &other_unit(7, &[3, 0, 1, 0, 1]));
    enter(&mut rig, &other_unit(8, &[6, 0, 0, 0, 8]));
    rig.pause(30);
    assert_eq!(released(&mut rig).len(), 3);
    // The last write has passed the first of those polls, which must therefore lose its answer.
    assert!(rig.session.end_poll(rig.wire.now, 5, Ok(&[3, 2, 0, 8]), 0).is_none());
    enter(&mut rig, &poll(9, 0));
    enter(&mut rig, &command(10, 10));
    rig.session.handle_late_reply(rig.session.header(1).unwrap(), &[6, 0, 0, 0, 22]);
    enter(&mut rig, &command(11, 11)[..5]);
    rig
}

/// The same session on a node whose clock is far from the first's.
fn copy_of(rig: &mut Rig) -> Rig {
    let (snapshot, mut copy) = (rig.session.snapshot(rig.wire.now, &mut rig.wire), new_rig());
    copy.wait(1_000_000);
    copy.wire.is_cut = true;
    let unacknowledged = command(2, 2).len();
    copy.session
        .restore(both_clocks(copy.wire.now), (copy.wire.now, &snapshot), unacknowledged)
        .unwrap();
    copy
}

#[test]
fn a_restored_session_has_the_same_encoding() {
    let mut first = copy_of(&mut in_every_state());
    let mut second = copy_of(&mut first);
    let [first, second] =
        [&mut first, &mut second].map(|it| it.session.snapshot(it.wire.now, &mut it.wire));
    assert_eq!(first, second);
}

#[test]
fn each_of_its_requests_goes_on_as_it_would_have() {
    let mut original = in_every_state();
    for mut rig in [copy_of(&mut original), original] {
        assert_eq!(rig.session.outstanding(), 6);
        // The refusal and the late reply.
        let replies = [mbap(4, 1, &[0x86, 10]), command(2, 22)];
        assert_eq!(rig.flush(), replies.concat());
        // The lost poll ends. The write in doubt keeps back the poll of its register, and that the write behind it.
        assert_eq!(released(&mut rig), [('x', 5, vec![], 0)]);
        end_write(&mut rig, 4, echo(&command(5, 5)));
        end_write(&mut rig, 7, Reply::Silence);
        assert!(rig.session.end_poll(rig.wire.now, 6, Ok(&[3, 2, 0, 7]), 0).is_some());
        assert_eq!(rig.flush(), [command(5, 5), mbap(7, 2, &[3, 2, 0, 7])].concat());
        rig.pause(41);
        assert_eq!(released(&mut rig), [('w', 9, vec![6, 0, 0, 0, 10], 41)]);
        end_write(&mut rig, 9, DROPPED);
        rig.wire.state.bytes_acknowledged = 1000;
        rig.session.sweep(rig.wire.now, &mut rig.wire).unwrap();
        let delivered = rig.deliveries().into_iter().filter(|it| it.1 == Delivery::Delivered);
        assert!(delivered.map(|it| it.0).eq([1, 4]));
        rig.pause(1000);
        assert_eq!(released(&mut rig), [('p', 8, vec![3, 0, 0, 0, 1], 0)]);
        rig.send(&command(11, 11)[5..]);
        let seen = Vec::from_iter((0..2).flat_map(|_| rig.read_only(|_| WRITE)));
        assert_eq!((seen[0].arrived.header.number, &seen[0].pdu[..]), (10, &[6, 0, 0, 0, 11][..]));
    }
}

proptest! {
    #[test]
    fn no_damage_to_a_snapshot_trips_an_assertion(changes: [(prop::sample::Index, u8); 2]) {
        let mut rig = in_every_state();
        let Snapshot(mut bytes) = rig.session.snapshot(rig.wire.now, &mut rig.wire);
        changes.into_iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = byte);
        let mut rig = new_rig();
        if rig.resume(&Snapshot(bytes)).is_ok() {
            for id in 1..12 {
                rig.send(&command(id, id as u8));
                let (now, io) = (both_clocks(rig.wire.now), (&mut rig.wire, &mut Default::default()));
                rig.session.drain(now, io, |_| {});
                rig.flush();
                released(&mut rig);
                rig.pause(300);
                _ = rig.session.sweep(rig.wire.now, &mut rig.wire);
            }
            rig.session.close(&mut rig.wire);
        }
    }
}
