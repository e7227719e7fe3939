//! What a connection's transaction ids show.

use std::time::Duration;

use qgate_session::Settings;
use qgate_types::IdleConnection;

use crate::rig::{Rig, SETTINGS, command};

fn lacks_ids(ids: &[u16]) -> bool {
    let mut rig = Rig::new(SETTINGS);
    ids.iter().for_each(|&id| _ = rig.exchange(&command(id, 0)));
    rig.session.lacks_ids()
}

#[test]
fn a_station_with_an_id_for_each_message_lacks_ids_unlike_one_that_counts() {
    assert_eq!([&[0][..], &[1, 1], &[1, 1, 2], &[1, 2, 1]].map(lacks_ids), [true; 4]);
    assert_eq!([&[1][..], &[0, 1], &[1, 2, 3], &[1, 1, 2, 3]].map(lacks_ids), [false; 4]);
}

#[test]
fn a_retry_shows_nothing_new_of_a_station_s_ids() {
    for (opening_id, lacks_ids) in [(6, false), (7, true)] {
        let mut rig = Rig::new(SETTINGS);
        rig.exchange(&command(opening_id, 0));
        for frame in [command(7, 1), command(7, 1), command(8, 2)] {
            rig.wait(150);
            rig.ask(&frame);
            assert_eq!(rig.session.lacks_ids(), lacks_ids);
        }
    }
}

#[test]
fn only_a_repeated_id_counts_as_no_step_and_only_steps_of_one_make_a_run() {
    let mut rig = Rig::new(SETTINGS);
    let counts = [10, 12, 14, 15, 15].map(|id| rig.ask(&command(id, 1)).arrived.counted);
    assert_eq!(counts, [0, 1, 1, 2, 0]);
}

#[test]
fn a_connection_that_is_handed_over_keeps_what_its_ids_have_shown_and_its_framing() {
    let [mut old, mut new] = [(); 2].map(|()| Rig::new(Settings { takes_rtu: true, ..SETTINGS }));
    old.exchange(&command(1, 1));
    let idle = IdleConnection {
        station: ([10, 0, 0, 1], 1).into(),
        sequences: [0; 2],
        segment_max: 0,
        windows: [0; 5],
        scales: None,
        timestamp: None,
        has_sack: false,
        requests: 0,
        first_transaction: 0,
        count: None,
        has_reused_id: false,
        is_rtu: None,
        silence: Duration::ZERO,
    };
    new.session.resume(new.wire.now, &old.session.describe(&mut old.wire, idle));
    // Its first eight bytes are also an RTU read of unit 12.
    let it = new.ask(&[12, 3, 0, 0, 0, 6, 0xc4, 0xd5, 0, 0, 0, 1]).arrived;
    assert_eq!(
        (it.ticket.transaction, it.earlier, it.first_transaction, it.counted),
        (0x0c03, 1, 1, 1)
    );
}
