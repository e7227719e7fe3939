//! A seeded chain with every kind of trouble, and what its controllers really held at each time.

use std::collections::BTreeMap;

use qgate_chain::{
    Answer, CloseCause, Closed, DropReason, Names, Observed, Opened, Outcome, Record, Topic,
    Transport, Write,
};

use crate::records::{ORIGIN, SECOND, after, command, outcome};
use crate::site::Bodies;

const DEADLINE_US: i64 = 50_000;
/// The oven is one device under both its ids. Behind the gateway, unit 0 is a broadcast.
const TARGETS: [(&str, &[u8]); 2] = [("oven", &[1, 255]), ("gateway", &[1, 2, 0])];

/// A controller, a unit id and a holding register.
pub(crate) type Register = (&'static str, u8, u16);

pub(crate) struct Modelled {
    pub(crate) bodies: Bodies,
    /// Each register's values, by the microsecond from which it had them.
    pub(crate) truth: BTreeMap<Register, BTreeMap<i64, u16>>,
    /// When each register had its first confirmed write.
    pub(crate) confirmed: BTreeMap<Register, i64>,
    pub(crate) now: i64,
    rng: fastrand::Rng,
    /// When a controller last got anything.
    delivered: i64,
    /// Records that are logged once the chain is so long.
    owed: BTreeMap<(usize, usize), Vec<u8>>,
}

impl Modelled {
    pub(crate) fn new(seed: u64, records: usize) -> Self {
        let (time, deadline_us) = (after(0), DEADLINE_US as u32);
        let start = [
            Record::Genesis { version: 3, cell: "paint" },
            Record::Term { term: 1, time, leader: "a", seed: None, after_break: false },
            Record::Layout { time, digest: 1, deadline_us, names: Names::Kept },
        ];
        let (truth, confirmed, now, delivered, owed) = Default::default();
        let (bodies, rng) = (start.map(|it| it.to_body()).into(), fastrand::Rng::with_seed(seed));
        let mut run = Self { bodies, truth, confirmed, now, rng, delivered, owed };
        let mut faults =
            [Self::pass_connection, Self::release, Self::lose_records].into_iter().cycle();
        while run.bodies.len() < records {
            for _ in 0..run.rng.u32(..20_000) {
                if run.rng.u32(..5000) == 0 {
                    (0..3).for_each(|_| run.change_at_panel())
                } else {
                    run.write()
                }
            }
            faults.next().unwrap()(&mut run);
        }
        (0..2000).for_each(|_| run.write());
        run.bodies.extend(std::mem::take(&mut run.owed).into_values());
        run
    }

    pub(crate) fn value(&self, register: Register, time: i64) -> Option<u16> {
        Some(*self.truth.get(&register)?.range(..=time).next_back()?.1)
    }

    fn write(&mut self) {
        self.now += self.rng.i64(1..20_000);
        let (controller, units) = TARGETS[self.rng.usize(..2)];
        let unit = if self.rng.u8(..20) == 0 { units[self.rng.usize(..units.len())] } else { 1 };
        let (pdu, index) = (self.pdu(), self.bodies.len() as u64);
        let (station, station_name) = match index % 90_000 {
            ..5 => ("10.0.0.9:4000", "laptop"),
            _ => ("10.0.0.7:50122", "line"),
        };
        let (fate, time) = (self.rng.u32(..10_000), self.now - self.rng.i64(0..3000));
        // A refused write may be logged long after it came.
        let logged = time - if fate < 100 { self.rng.i64(0..600 * SECOND) } else { 0 };
        let write = command(controller, logged, &pdu);
        let write = Write { unit, station: station.parse().unwrap(), station_name, ..write };
        self.bodies.push(Record::Write(write).to_body());

        let forwarded = |answer| Outcome::Forwarded { waited_us: 300, answer };
        let (refusal, failure) = ([pdu[0] | 0x80, 2], [pdu[0] | 0x80, 4]);
        let usual = forwarded(if unit == 0 { Answer::Unknown } else { Answer::Echo });
        let (mut has_run, mut arrival) =
            (self.rng.bool(), time + self.rng.i64(0..DEADLINE_US - 5000));
        let mut taken = pdu.clone();
        let end = match fate {
            0..200 => {
                has_run = false;
                [Outcome::Dropped(DropReason::NoQuorum), forwarded(Answer::Pdu(&refusal[..]))]
                    [fate as usize / 100]
            }
            200..230 => forwarded(Answer::Unknown),
            230..260 => forwarded(Answer::Pdu(&failure[..])),
            260..300 if pdu[0] == 6 => {
                (has_run, taken[4]) = (true, 99);
                forwarded(Answer::Pdu(&taken[..]))
            }
            // Doubts come in bursts, so that most of the chain has none.
            300..3000 if index % 50_000 > 49_000 => {
                let truth = if has_run { usual } else { Outcome::Dropped(DropReason::LeaderLost) };
                let records = [20, 3000, 100_000].get(self.rng.usize(..4)).copied();
                records.into_iter().for_each(|it| self.owe(it, outcome(index, truth)));
                Outcome::InDoubt
            }
            3000..3005 => {
                (has_run, arrival, self.now) = (true, time + 3 * SECOND, time + 3 * SECOND);
                let (time, late_us) = (after(self.now), 3_000_000);
                self.log(Record::Late {
                    origin: ORIGIN,
                    time,
                    of: index,
                    late_us,
                    overtaken: false,
                });
                usual
            }
            _ => {
                has_run = true;
                usual
            }
        };
        let records = self.rng.usize(..8);
        self.owe(records, outcome(index, end));
        if has_run {
            self.deliver((controller, unit), &taken, arrival);
        }
    }

    /// Few values, so that many writes repeat, and some registers that are seldom written.
    fn pdu(&mut self) -> Vec<u8> {
        let registers = if self.rng.u16(..500) == 0 { 250 } else { 24 };
        let (address, count, value) =
            (self.rng.u8(..registers), self.rng.u8(1..5), self.rng.u8(..3));
        let values = || [0, value].repeat(count.into());
        match self.rng.u32(..50_000) {
            0 => vec![100, 0, address, 0, 0],
            1..500 => {
                [vec![23, 0, address / 2, 0, 1, 0, address, 0, count, 2 * count], values()].concat()
            }
            500..2500 => vec![22, 0, address, 0xff, !(1 << value), 0, self.rng.u8(..)],
            2500..25_000 => [vec![16, 0, address, 0, count, 2 * count], values()].concat(),
            _ => vec![6, 0, address, 0, value],
        }
    }

    fn deliver(&mut self, (controller, unit): (&'static str, u8), pdu: &[u8], time: i64) {
        self.delivered = time.max(self.delivered + 1);
        let word = |at: usize| u16::from_be_bytes([pdu[at], pdu[at + 1]]);
        let block = |at: usize| {
            (0..word(at + 2)).map(move |n| (word(at) + n, word(at + 5 + 2 * n as usize)))
        };
        let all = TARGETS.iter().find(|(name, _)| *name == controller).unwrap().1;
        for &reached in all.iter().filter(|&&it| controller == "oven" || unit == 0 || it == unit) {
            let old = self.value((controller, reached, word(1)), i64::MAX).unwrap_or(0x5555);
            let changes = match pdu[0] {
                6 => vec![(word(1), word(3))],
                16 => block(1).collect(),
                22 => vec![(word(1), old & word(3) | word(5) & !word(3))],
                23 => block(5).chain([(word(1), 7777)]).collect(),
                _ => (0..255).map(|address| (address, 8888)).collect(),
            };
            for (address, value) in changes {
                let register = (controller, reached, address);
                self.truth.entry(register).or_default().insert(self.delivered, value);
                if reached == unit && value < 1000 {
                    self.confirmed.entry(register).or_insert(self.delivered);
                }
            }
        }
    }

    /// Changes all of a controller's registers without a record.
    fn bypass(&mut self, controller: &'static str) {
        self.now += SECOND;
        self.deliver((controller, 0), &[100, 0, 0], self.now);
        self.now += SECOND;
    }

    /// A release needs no quorum, and a node that was away may log its notes much later.
    fn release(&mut self) {
        let (since, records) = (after(self.now), [0, 40_000][self.rng.usize(..2)]);
        let text = &format!("released at {}", qgate_audit::log::Utc(since));
        let note = |topic, time| Record::Note { origin: ORIGIN, time, topic, node: "a", text };
        TARGETS.iter().for_each(|(controller, _)| self.bypass(controller));
        self.owe(records, note(Topic::Released, since).to_body());
        self.owe(records + 1, note(Topic::Resumed, after(self.now)).to_body());
        self.now += SECOND;
    }

    fn lose_records(&mut self) {
        TARGETS.iter().for_each(|(controller, _)| self.bypass(controller));
        let (time, topic) = (after(self.now), Topic::LossAccepted);
        self.log(Record::Note { origin: ORIGIN, time, topic, node: "a", text: "" });
        self.now += SECOND;
    }

    fn pass_connection(&mut self) {
        let of = self.bodies.len() as u64;
        self.log(opened(self.now));
        for _ in 0..3 {
            self.bypass("oven");
            (0..100).for_each(|_| self.write());
        }
        self.bypass("oven");
        self.log(closed(of, self.now));
    }

    /// A poll shows the change a little later, after other writes.
    fn change_at_panel(&mut self) {
        let (since, address) = (after(self.now), 300u16);
        let seen = self.rng.u16(1000..).to_be_bytes();
        self.now += SECOND;
        self.deliver(("oven", 1), &[&[6][..], &address.to_be_bytes(), &seen].concat(), self.now);
        (0..50).for_each(|_| self.write());
        self.log(Record::Observed(Observed {
            origin: ORIGIN,
            time: after(self.now),
            since,
            controller: "oven",
            unit: 1,
            are_coils: false,
            address,
            expected: &[[0; 2]],
            seen: &[seen],
        }));
    }

    fn log(&mut self, record: Record<'_>) {
        self.bodies.push(record.to_body());
    }

    fn owe(&mut self, records: usize, body: Vec<u8>) {
        self.owed.insert((self.bodies.len() + records, self.rng.usize(..)), body);
        while let Some(due) = self.owed.first_entry().filter(|it| it.key().0 <= self.bodies.len()) {
            self.bodies.push(due.remove());
        }
    }
}

/// An engineer's browser connects to the oven.
pub(crate) fn opened(after_us: i64) -> Record<'static> {
    Record::Opened(Opened {
        origin: ORIGIN,
        time: after(after_us),
        lease_ms: 60_000,
        transport: Transport::Tcp,
        is_outbound: false,
        remote: "10.0.0.9:4001".parse().unwrap(),
        port: 80,
        remote_name: "laptop",
        controller: "oven",
    })
}

pub(crate) fn closed(of: u64, after_us: i64) -> Record<'static> {
    let (time, cause) = (after(after_us), CloseCause::Remote);
    Record::Closed(Closed {
        origin: ORIGIN,
        time,
        of,
        cause,
        may_set_values: true,
        bytes_to_controller: 9,
        bytes_from_controller: 9,
    })
}
