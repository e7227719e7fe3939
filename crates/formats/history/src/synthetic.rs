//! Seeded chains that look like a busy cell's, for tests and benchmarks.

use std::collections::VecDeque;
use std::net::SocketAddr;

use qgate_chain::{
    Answer, DropReason, Origin, Outcome, Outcomes, Record, WallTime, Write, WriteVersion,
};

/// When a synthetic chain begins: 2027-01-01T00:00:00Z.
pub const START: WallTime = WallTime(1_798_761_600_000_000);

/// The bodies of a chain: its genesis, a term, then writes and their outcomes.
///
/// It's one cell in a flood: 400 writes a second of 4 to 16 random registers, from three stations
/// through three nodes to four controllers. Polls leave gaps in transaction ids, and other cells in
/// sequences. Most outcomes have a record each. One write in 1,000 is dropped, one in 50,000 is in
/// doubt until the next such, and the clock steps back an hour once in 5 million.
pub struct Traffic {
    rng: fastrand::Rng,
    ready: VecDeque<Vec<u8>>,
    writes_left: u64,
    len: u64,
    time: WallTime,
    origins: [Origin; 3],
    transactions: [u16; 12],
    open: Vec<u64>,
    doubt: Option<u64>,
}

const CONTROLLERS: [&str; 4] = ["oven", "mixer", "conveyor", "sprayer"];

impl Traffic {
    /// A chain for `cell` with this many writes, all with an outcome.
    pub fn new(cell: &str, writes: u64, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut traffic = Self {
            origins: [(); 3].map(|()| Origin { incarnation: rng.u64(..), sequence: 0 }),
            rng,
            ready: VecDeque::new(),
            writes_left: writes,
            len: 0,
            time: START,
            transactions: [0; 12],
            open: Vec::new(),
            doubt: None,
        };
        traffic.push(Record::Genesis { version: 1, cell });
        traffic.push(Record::Term {
            term: 1,
            time: START,
            seed: None,
            leader: "a",
            after_break: false,
        });
        traffic
    }

    fn write(&mut self) {
        self.time.0 += self.exponential(2500.0) as i64;
        if self.rng.u32(..5_000_000) == 0 {
            self.time.0 -= 3_600_000_000;
        }
        let connection = self.rng.usize(..self.transactions.len());
        let node = connection % 3;
        self.origins[node].sequence += 1 + self.exponential(200.0);
        let polls = self.exponential(4.0) as u16;
        self.transactions[connection] = self.transactions[connection].wrapping_add(1 + polls);
        let registers = self.rng.u8(4..=16);
        let mut pdu = vec![16, self.rng.u8(..4), self.rng.u8(..), 0, registers, 2 * registers];
        pdu.extend((0..2 * registers).map(|_| self.rng.u8(..)));
        // Each node's clock is a little off, and relayed writes arrive out of order.
        let time = WallTime(self.time.0 + 300 * node as i64 - self.rng.i64(0..200));
        self.open.push(self.len);
        self.push(Record::Write(Write {
            origin: self.origins[node],
            time,
            version: WriteVersion::V1 { retry_of: None, ids_advance: true },
            session: None,
            station_name: "",
            station: SocketAddr::from(([10, 1, 7, 20 + node as u8], 50_000 + connection as u16)),
            controller: CONTROLLERS[connection / 3],
            unit: 1,
            transaction: self.transactions[connection],
            pdu: &pdu,
        }));
    }

    fn settle(&mut self, count: usize) {
        let mut list = Vec::new();
        for _ in 0..count {
            let index = self.open.remove(0);
            let waited_us = 300 + self.exponential(400.0) as u32;
            let outcome: Outcome<&[u8]> = match self.rng.u32(..50_000) {
                0 => Outcome::InDoubt,
                1..=50 => Outcome::Dropped(DropReason::ControllerBusy),
                _ => Outcome::Forwarded { waited_us, answer: Answer::Echo },
            };
            outcome.encode(index, &mut list);
            if let Some(doubt) = (!outcome.is_final()).then(|| self.doubt.replace(index)).flatten()
            {
                Outcome::<&[u8]>::Dropped(DropReason::LeaderLost).encode(doubt, &mut list);
            }
        }
        self.push(Record::Outcomes(Outcomes::parse(&list).expect("the list was just encoded")));
    }

    fn push(&mut self, record: Record<'_>) {
        self.ready.push_back(record.to_body());
        self.len += 1;
    }

    fn exponential(&mut self, mean: f64) -> u64 {
        (-mean * (1.0 - self.rng.f64()).ln()) as u64
    }
}

impl Iterator for Traffic {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        if self.ready.is_empty() {
            if self.writes_left > 0 && (self.open.is_empty() || self.rng.u8(..4) == 0) {
                self.writes_left -= 1;
                self.write();
            } else if !self.open.is_empty() {
                let count = if self.rng.u8(..4) == 0 { self.open.len() } else { 1 };
                self.settle(count);
            }
        }
        self.ready.pop_front()
    }
}
