//! What a request may cost the three engines together, at the rates of a hall's flood. Unlike times,
//! these counts are the same on every machine.

#![cfg(debug_assertions)]

mod hall;

use qgate_tally::Step;

use self::hall::Hall;

const REQUESTS: u64 = 50_000;
const STEPS: [Step; 5] = [Step::Message, Step::Advance, Step::LookUp, Step::Decode, Step::Hash];

/// Checks the count of each of the [`STEPS`] for each request, then its allocations and its bytes.
#[track_caller]
fn check(is_write: bool, per_turn: u64, budgets: [f64; 7]) {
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
    assert!(STEPS.map(Step::take).iter().all(|&count| count > 0), "a step isn't counted");
    hall.bytes = 0;
    let allocations = allocation_counter::measure(|| run(&mut hall, REQUESTS)).count_total;
    assert_eq!(hall.answered, 2 * REQUESTS);
    let counts = STEPS.map(Step::take).into_iter().chain([allocations, hall.bytes as u64]);
    let costs = Vec::from_iter(counts.map(|count| count as f64 / REQUESTS as f64));
    println!("{STEPS:?}, allocations and bytes: {costs:.3?}");
    assert!(costs.iter().zip(budgets).all(|(&cost, budget)| cost <= budget), "over {budgets:?}");
}

#[test]
fn a_write_keeps_to_its_budget() {
    check(true, 8, [1.6, 0.1, 0.0, 3.5, 3.6, 0.5, 357.0]);
}

/// The passes that remain are each cell's four reviews a second, which no request causes.
#[test]
fn a_poll_keeps_to_its_budget() {
    check(false, 33, [1.4, 0.01, 0.0, 0.0, 0.0, 0.1, 46.0]);
}

#[test]
fn a_connection_that_floods_a_cell_leaves_room_for_another() {
    // These two connections are to one cell at one node, and no turn serves them.
    let (mut hall, [flood, other]) = (Hall::new(), [0, 3]);
    assert!((0..1 << 13).all(|number| hall.request_on(flood, number, false)));
    assert!((0..100).all(|number| hall.request_on(other, number, false)));
    assert!(!hall.request_on(flood, 0, false));
}
