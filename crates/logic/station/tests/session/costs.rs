//! What a request may cost its session.

use qgate_station::{Arrived, Scratch, Taken, Way};
use qgate_types::{Instant, Pdu, Reply};

use crate::rig::{Rig, SETTINGS, WRITE, both_clocks, command, poll};

const REQUESTS: u16 = 20_000;

/// How many allocations and looks at the socket a flood takes once every queue has grown.
fn costs(id_of: fn(u16) -> u16, depth: usize, has_slow_poll: bool) -> (u64, u32) {
    let (mut rig, mut scratch, mut open) = (Rig::new(SETTINGS), Scratch::default(), Vec::new());
    if has_slow_poll {
        rig.ask(&poll(u16::MAX, 9));
    }
    let frame = |it| if it % 5 == 0 { command(id_of(it), it as u8) } else { poll(id_of(it), 1) };
    let frames = Vec::from_iter((0..2 * REQUESTS).map(frame));
    let mut flood = |rig: &mut Rig, frames: &[Vec<u8>]| {
        for batch in frames.chunks(depth) {
            batch.iter().for_each(|it| rig.send(it));
            let (now, Rig { session, wire, .. }) = (both_clocks(rig.wire.now), &mut *rig);
            let take = |it: &Arrived<'_>| {
                open.push((it.header.number, Pdu::from_slice(it.pdu)));
                if it.pdu[0] == 3 { Taken::Poll } else { WRITE }
            };
            session.read(now, (wire, &mut scratch), &Way::default(), take).unwrap();
            while session.next_verdict().is_some() {}
            rig.release_all();
            let Rig { session, wire, .. } = &mut *rig;
            for (number, pdu) in open.drain(..) {
                match pdu[0] {
                    3 => _ = session.end_poll(now.instant, number, Ok(&pdu), 0),
                    _ => {
                        _ = session.end_write(
                            number,
                            (Reply::Answer(pdu), Instant::NEVER),
                            Some(true),
                        )
                    }
                }
            }
            session.write(wire).unwrap();
            assert!(wire.sent.drain(..).eq(batch.iter().flatten().copied()));
        }
    };
    let (first, second) = frames.split_at(REQUESTS.into());
    flood(&mut rig, first);
    rig.wire.looks = 0;
    (allocation_counter::measure(|| flood(&mut rig, second)).count_total, rig.wire.looks)
}

#[test]
fn a_flood_allocates_nothing_and_seldom_asks_the_kernel() {
    for id_of in [|it| it, |_| 7] {
        for (depth, has_slow_poll) in [(1, false), (40, false), (40, true)] {
            let (allocations, looks) = costs(id_of, depth, has_slow_poll);
            assert!(
                allocations == 0 && looks < u32::from(REQUESTS) / 100,
                "{allocations}, {looks}"
            );
        }
    }
}

/// How many bytes a session keeps after so many polls at once, and then so many `lone` ones.
fn bytes_kept(burst: u16, lone: u16, answer_len: usize) -> i64 {
    let (mut rig, answer) = (Rig::new(SETTINGS), Reply::Answer(Pdu::from_elem(3, answer_len)));
    for ids in std::iter::once(0..burst).chain((burst..burst + lone).map(|it| it..it + 1)) {
        for request in Vec::from_iter(ids.map(|id| rig.ask(&poll(id, 1)))) {
            rig.end(&request, answer.clone());
        }
    }
    let Rig { mut session, mut wire, .. } = rig;
    session.sweep(wire.now, &mut wire).unwrap();
    -allocation_counter::measure(|| drop(session)).bytes_current
}

/// Bug 2640.
#[test]
fn a_session_keeps_neither_its_polls_answers_nor_the_room_of_a_burst() {
    let (lone, long, burst) =
        (bytes_kept(1, 100, 4), bytes_kept(1, 100, 250), bytes_kept(200, 100, 4));
    assert!(lone < 6_000 && long < lone + 500 && burst < 10_000, "{lone}, {long}, {burst}");
}

/// Bug 2701.
#[test]
fn a_session_that_falls_silent_after_a_burst_keeps_only_its_recent_requests() {
    let bytes = bytes_kept(200, 0, 4);
    assert!(bytes < 10_000, "{bytes}");
}
