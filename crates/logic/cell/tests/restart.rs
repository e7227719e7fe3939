//! What a restarted node hears first.

mod hall;

use self::hall::Hall;

/// So many that a cell's list of unanswered writes goes in pieces, and a hall's in several packets.
const CONTROLLERS: usize = 1_000;

#[test]
fn a_restarted_node_knows_of_every_unanswered_write_before_it_knows_who_leads() {
    let mut hall = Hall::with(CONTROLLERS);
    hall.pass_a_second(|_, _| 0);
    hall.leave_writes_unanswered();
    let (mut has_met_leader, mut has_met_part) = (false, false);
    hall.restart(|knows_leader, probes| {
        assert!(!knows_leader || probes == CONTROLLERS, "it knows of only {probes}");
        has_met_leader |= knows_leader;
        has_met_part |= (1..CONTROLLERS).contains(&probes);
    });
    assert!(has_met_leader && has_met_part, "{has_met_leader} {has_met_part}");
}
