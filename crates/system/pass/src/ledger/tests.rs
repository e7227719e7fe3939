use std::collections::VecDeque;

use proptest::prelude::*;
use qgate_chain::{CloseCause, Hash, Record, Summary, Transport, WallTime};

use super::*;

const LEASE_MS: u32 = 3000;
const LEASE: Duration = Duration::from_millis(LEASE_MS as u64);

/// A ledger, and an engine whose records commit only when the test says so. Both clocks agree.
#[derive(Default)]
struct World {
    ledger: Ledger,
    elapsed: Duration,
    sequence: u64,
    pending: VecDeque<Vec<u8>>,
    chain: Summary,
    is_revised: bool,
    /// By each connection's number, which is also its port.
    ids: BTreeMap<u16, Origin>,
    opened: u16,
    closed: u16,
}

impl World {
    fn open(&mut self) {
        let (remote_name, controller) = Default::default();
        let (transport, remote, port) = (Transport::Tcp, ([10, 0, 0, 1], 1).into(), self.opened);
        let opening =
            Opening { transport, is_outbound: false, remote, port, remote_name, controller };
        self.ledger.open(port.into(), opening);
        self.opened += 1;
    }

    fn close(&mut self) {
        self.ledger.close(self.closed.into(), Ending { cause: CloseCause::Remote, bytes: [0; 2] });
        self.closed = self.opened.min(self.closed + 1);
    }

    fn commit(&mut self) {
        self.pending.pop_front().inspect(|body| self.chain.apply_valid(body, Hash::ZERO));
    }

    /// Runs an errand if one is due, and checks each lease against the chain. Says how many it gave.
    fn errand(&mut self, is_writable: bool) -> usize {
        let now = Instant::default() + self.elapsed;
        if now < self.ledger.due_at(LEASE) {
            return 0;
        }
        let (committed, passages) = (self.chain.origins().to_vec(), self.chain.passages().to_vec());
        let mut report =
            Report { committed, passages, has_revision: !self.is_revised, ..Report::default() };
        for entry in self.ledger.start_errand(now, LEASE) {
            self.sequence += 1;
            let id = Origin { incarnation: 1, sequence: self.sequence };
            let time = WallTime(self.elapsed.as_micros() as i64);
            let record = entry.record((id, time), LEASE_MS, &report.passages);
            if let Record::Opened(opened) = record {
                self.ids.insert(opened.port, id);
            }
            self.pending.extend(is_writable.then(|| record.to_body()));
            report.ids.push(is_writable.then_some(id));
        }
        let leases = self.ledger.handle_report(&report);
        for &(flow, from) in &leases {
            let passage = report.passages.iter().find(|it| it.origin == self.ids[&(flow as u16)]);
            let until = (from + LEASE).since(Instant::default()).as_micros() as i64;
            assert!(passage.is_some_and(|it| until <= it.until.0) && !self.is_revised);
        }
        leases.len()
    }
}

proptest! {
    #[test]
    fn the_chain_covers_every_lease_and_gets_every_end(steps in prop::collection::vec(0..20u8, 0..300)) {
        let mut world = World::default();
        for step in steps {
            match step {
                0 | 1 => world.open(),
                2 => world.close(),
                3 => world.is_revised ^= true,
                4 if let Some(&lost) = world.chain.passages().first() => {
                    let closed = lost.lost(Origin { incarnation: 2, sequence: 0 });
                    world.chain.apply(&Record::Closed(closed), Hash::ZERO);
                }
                ..9 => world.commit(),
                9..13 => world.elapsed += LEASE / 4,
                _ => drop(world.errand(step > 13)),
            }
        }
        for _ in 0..400 {
            world.close();
            world.elapsed += CALM_GAP;
            world.errand(true);
            world.commit();
        }
        prop_assert!(world.ledger.is_settled() && world.chain.passages().is_empty());
    }
}

#[test]
fn one_record_a_second_renews_all_connections() {
    let (mut world, mut leases) = (World::default(), 0);
    (0..5).for_each(|_| world.open());
    while world.elapsed < Duration::from_millis(10_500) {
        world.elapsed += Duration::from_millis(1);
        leases += world.errand(true);
        world.commit();
    }
    assert_eq!((world.chain.len(), leases), (5 + 10, 5 * 11));
}
