//! What a request may cost the three engines together. Unlike times, these counts are the same on
//! every machine.

mod hall;

use self::hall::Hall;

const REQUESTS: u64 = 50_000;

/// The allocations and the bytes between peers for each request, at a flood's rate.
fn cost(is_write: bool, per_turn: u64) -> (f64, f64) {
    let mut hall = Hall::new();
    (0..2_000).for_each(|_| hall.turn());
    let run = |hall: &mut Hall, first: u64| {
        for number in first..first + REQUESTS {
            hall.request(number, is_write);
            if number % per_turn == 0 {
                hall.turn();
            }
        }
        (0..20).for_each(|_| hall.turn());
    };
    // The first run lets every queue grow.
    run(&mut hall, 0);
    hall.bytes = 0;
    let allocations = allocation_counter::measure(|| run(&mut hall, REQUESTS)).count_total;
    assert_eq!(hall.answered, 2 * REQUESTS);
    (allocations as f64 / REQUESTS as f64, hall.bytes as f64 / REQUESTS as f64)
}

#[test]
fn a_write_keeps_to_its_budget() {
    let (allocations, bytes) = cost(true, 8);
    assert!(allocations <= 0.5 && bytes <= 330.0, "{allocations} allocations, {bytes} bytes");
}

#[test]
fn a_poll_keeps_to_its_budget() {
    let (allocations, bytes) = cost(false, 33);
    assert!(allocations <= 0.1 && bytes <= 40.0, "{allocations} allocations, {bytes} bytes");
}
