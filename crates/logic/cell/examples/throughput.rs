//! Measures the engine alone: three engines in one thread, with no disk, network or controller.
//!
//! `cargo run --release -p qgate-cell --example throughput` prints what a request costs all three
//! nodes together, for batches of several sizes. No node can do better than this.

#[path = "../tests/hall/mod.rs"]
mod hall;

use std::time::Duration;

use self::hall::Hall;

const REQUESTS: u64 = 600_000;

fn main() {
    for (name, polls_per_write) in [("writes", 0), ("four polls a write", 4)] {
        for per_turn in [3, 30, 300] {
            let cost = measure(per_turn, polls_per_write);
            println!("{name}, {per_turn} a turn: {} ns a request", cost.as_nanos());
        }
    }
}

fn measure(per_turn: u64, polls_per_write: u64) -> Duration {
    let mut hall = Hall::new();
    (0..2_000).for_each(|_| hall.turn());
    let started = std::time::Instant::now();
    for number in 0..REQUESTS {
        hall.request(number, number % (polls_per_write + 1) == 0);
        if number % per_turn == 0 {
            hall.turn();
        }
    }
    (0..20).for_each(|_| hall.turn());
    assert_eq!(hall.answered, REQUESTS, "every request is answered");
    started.elapsed() / REQUESTS as u32
}
