//! The answers to a connection's polls may share a send.

mod hall;

use std::time::Duration;

use qgate_cell::{Instant, Timing};

use self::hall::{DEADLINE, Hall};

const GAP: Duration = Duration::from_millis(10);

#[test]
fn answers_to_polls_gather_only_while_more_are_due_and_no_write_is_among_them() {
    for (poll_gap, has_write, is_open, answered) in [
        (GAP, false, true, 0),
        (Duration::ZERO, false, true, 2),
        (GAP, false, false, 2),
        (GAP, true, true, 3),
    ] {
        let (mut hall, timing) = (Hall::new(), Timing { poll_gap, ..Timing::new(DEADLINE) });
        (0..2_000).for_each(|_| hall.turn());
        // The hall leaves this timer to its caller.
        let (start, end) = (Instant(1), Instant(0) + GAP);
        hall.sessions().handle_time(start, timing);
        assert_eq!(hall.sessions().answers_due_at(), Instant::NEVER, "none has gathered");
        (0..2).for_each(|number| _ = hall.request_on(0, number, false));
        if has_write {
            hall.request_on(0, 2, true);
        }
        if is_open {
            hall.keep_a_poll_open();
        }
        (0..20).for_each(|_| hall.turn());
        hall.sessions().handle_time(Instant(end.0 - 1), timing);
        hall.turn();
        assert_eq!(hall.answered, answered, "{poll_gap:?}, {has_write}, {is_open}");
        assert!(answered > 0 || hall.sessions().answers_due_at() == end);

        hall.sessions().handle_time(end, timing);
        hall.turn();
        assert_eq!(hall.answered, 2 + u64::from(has_write));
        assert_eq!(hall.sessions().answers_due_at(), Instant::NEVER);
    }
}
