//! Nodes on crowded machines, whose turns take 1 ms and whose polls gather for 5.

use qgate_sim::{Load, Settings, ms, us};

use crate::{B, passes, plant};

/// A commit takes over 2 ms here, which must neither replace that wait nor be added to it.
#[test]
fn a_write_is_committed_while_it_waits_a_tenth_of_its_deadline_for_polls() {
    let usual = Settings::default();
    let load = Load { gap: ms(6), polls: 0.8, repeats: 0, ..usual.load };
    let settings = Settings { crowding: 0.365, window: 32, flush_time: us(300), load, ..usual };
    let mut world = plant(settings, 0);
    world.set_loaded(true);
    // Such pairs come at every moment of the polls' gathering, so that some writes must pass.
    for number in 0..400_u16 {
        let ([high, low], poll) = (number.to_be_bytes(), world.poll(B, 0).unwrap());
        world.follow(poll, &[6, 0, 100, high, low]);
        world.run_for(us(7_130));
    }
    let history = passes(world);

    let served = Vec::from_iter(history.requests.iter().filter_map(|request| {
        let key = (request.controller, &request.pdu, Some(request.answer()?));
        let mut all = history.deliveries.iter();
        Some((request, all.find(|it| (it.controller, &it.pdu, it.answer.as_deref()) == key)?))
    }));
    let waits_of_passing = served.iter().enumerate().filter_map(|(place, (write, got))| {
        let mut earlier = served[..place].iter().filter(|(it, _)| it.source == write.source);
        (write.is_write && earlier.any(|(_, it)| it.ran > got.ran))
            .then(|| got.sent - write.arrived)
    });
    let mut waits = Vec::from_iter(waits_of_passing);
    waits.sort();
    assert!(waits.len() >= 20, "only {} writes passed a poll", waits.len());
    // A node may date a write from well before it came, and a busy controller delays others.
    let quartile = waits[waits.len() / 4];
    assert!((us(4_200)..ms(6)).contains(&quartile), "{waits:?}");
}
