//! What a restarted node hears first.

mod hall;

use self::hall::Hall;

/// So many that a cell's list of unanswered writes goes in pieces, and a hall's in several packets.
const CONTROLLERS: usize = 1_000;

fn hears_of_the_unanswered_writes_first(idle_turns: usize) {
    let mut hall = Hall::with(CONTROLLERS);
    hall.pass_a_second(|_, _| 0);
    hall.leave_writes_unanswered();
    let (mut has_met_leader, mut has_met_part) = (false, false);
    hall.restart(idle_turns, |knows_leader, probes| {
        assert!(!knows_leader || probes == CONTROLLERS, "it knows of only {probes}");
        has_met_leader |= knows_leader;
        has_met_part |= (1..CONTROLLERS).contains(&probes);
    });
    assert!(has_met_leader && has_met_part, "{has_met_leader} {has_met_part}");
}

#[test]
fn a_restarted_node_knows_of_every_unanswered_write_before_it_knows_who_leads() {
    hears_of_the_unanswered_writes_first(0);
}

/// Its peers sent their lists when the session began, and it had no cell to take them.
#[test]
fn a_cell_that_is_added_to_a_running_node_has_the_lists_sent_again() {
    hears_of_the_unanswered_writes_first(40);
}
