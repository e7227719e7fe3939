//! The answers to a connection's polls may share a send.

mod hall;

use self::hall::Hall;

#[test]
fn answers_to_polls_gather_only_while_more_are_due_and_no_write_is_among_them() {
    for (gathers, has_write, is_open, answered) in [
        (true, false, true, 0),
        (false, false, true, 2),
        (true, false, false, 2),
        (true, true, true, 3),
    ] {
        let mut hall = Hall::new();
        (0..2_000).for_each(|_| hall.turn());
        hall.sessions().gathers = gathers;
        (0..2).for_each(|number| _ = hall.request_on(0, number, false));
        if has_write {
            hall.request_on(0, 2, true);
        }
        if is_open {
            hall.keep_a_poll_open();
        }
        (0..20).for_each(|_| hall.turn());
        assert_eq!(hall.answered, answered, "{gathers}, {has_write}, {is_open}");
        hall.sessions().send_gathered();
        hall.turn();
        assert_eq!(hall.answered, 2 + u64::from(has_write));
    }
}
