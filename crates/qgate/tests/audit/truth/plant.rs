//! A model plant, which logs as a cell does and keeps the truth beside its chain.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

use qgate_chain::{Answer, Names, Observed, Opened, Outcome, Record, Topic, Write};
use qgate_history::BLOCK_RECORDS;

use crate::breaks::term;
use crate::guard::{at, guard_note, layout};
use crate::modelled::{closed, opened};
use crate::records::{CONFIRMED, DROPPED, ORIGIN, SECOND, after, command, outcome, settle};
use crate::report::event;
use crate::revised::Revised;
use crate::site::Site;

const LOT: u8 = 50;
const WATCHED: u8 = 42;
const TWIN: &str = "[[cell.controller]]\nname='twin'\naddress='127.0.0.9:5020'\nport=6002\n";
const BELT: &str =
    "[[cell.controller]]\nname='belt'\naddress='127.0.0.8:5020'\nport=6003\ngateway=true\n";

/// A device and one of its registers. The oven is device 0 under any name and unit id, and the
/// belt's units are devices of their own.
pub(super) type Register = (u8, u8);

/// What a history has beside confirmed writes and lots.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mix {
    Plain,
    Eventful,
    /// The same, but the chain lacks the records of one of the [`EVENTS`].
    Lying(usize),
}

/// A confirmed write.
#[derive(Clone, Copy)]
pub(super) struct Deed {
    pub(super) index: u64,
    pub(super) second: i64,
    pub(super) old: u16,
    pub(super) new: u16,
}

pub(super) struct Plant {
    pub(super) chain: Revised,
    /// The true time, in seconds. All happens in even ones.
    pub(super) now: i64,
    pub(super) deeds: Vec<Deed>,
    /// When a device could be changed without a record.
    pub(super) lapses: Vec<Range<i64>>,
    /// When a clock was wrong, so that a search by time may find other records.
    pub(super) misdated: Vec<Range<i64>>,
    /// Some lengths of its chain at which no node owed it a record, each with its time.
    pub(super) checkpoints: Vec<(usize, i64)>,
    values: BTreeMap<Register, BTreeMap<i64, u16>>,
    oven: &'static str,
    tag: &'static str,
    has_belt: bool,
    lot: u16,
    /// How many seconds the clocks are ahead.
    ahead: i64,
    /// The records of a node that is cut off.
    owed: Vec<Vec<u8>>,
    mix: Mix,
    is_silent: bool,
    rng: fastrand::Rng,
}

/// The first [`UNLOGGED_CHANGES`] change values without a write, or at another time than it has.
const EVENTS: [fn(&mut Plant); 14] = [
    Plant::release,
    Plant::lose_records,
    Plant::pass_connection,
    Plant::remove_cell,
    Plant::turn_at_panel,
    Plant::unguard_oven,
    Plant::roll_back,
    Plant::run_with_a_wrong_clock,
    Plant::stall_a_write,
    Plant::remove_belt,
    Plant::lose_power,
    Plant::rename,
    Plant::change_tags,
    Plant::step_clocks,
];
pub(super) const UNLOGGED_CHANGES: usize = 10;

pub(super) fn register(controller: &str, unit: u8, address: u8) -> Register {
    (if controller == "belt" { unit } else { 0 }, address)
}

impl Plant {
    pub(super) fn run(seed: u64, mix: Mix) -> Self {
        let (deeds, lapses, misdated, checkpoints, values, ahead, owed, is_silent) =
            Default::default();
        let (chain, rng, oven, tag) =
            (Revised::new(), fastrand::Rng::with_seed(seed), "oven", "heat");
        let mut plant = Self {
            chain,
            now: 0,
            deeds,
            lapses,
            misdated,
            checkpoints,
            values,
            oven,
            tag,
            has_belt: true,
            lot: 100,
            ahead,
            owed,
            mix,
            is_silent,
            rng,
        };
        plant.revise(true, Some(Names::Kept));
        for round in 0..16 {
            (0..12).for_each(|_| plant.write());
            plant.chain.bodies.append(&mut plant.owed);
            plant.checkpoints.push((plant.chain.bodies.len(), plant.now));
            if round % 4 == 3 {
                plant.fill_block();
            }
            if mix != Mix::Plain {
                let kind = match mix {
                    Mix::Lying(kind) if round % 3 == 0 => kind,
                    _ => plant.rng.usize(..EVENTS.len()),
                };
                plant.is_silent = mix == Mix::Lying(kind);
                EVENTS[kind](&mut plant);
                plant.is_silent = false;
            }
        }
        plant.chain.bodies.append(&mut plant.owed);
        (0..12).for_each(|_| plant.write());
        plant
    }

    /// Its chain in the folder `a`, with its last files.
    pub(super) fn site(&self) -> Site {
        let mut site = self.chain.site();
        fs::write(site.path("plant"), self.file()).unwrap();
        fs::write(site.path("tags.csv"), self.tags()).unwrap();
        site.add_setting("");
        site
    }

    pub(super) fn value(&self, register: Register, second: i64) -> u16 {
        self.values
            .get(&register)
            .and_then(|it| it.range(..=second).next_back())
            .map_or(999, |it| *it.1)
    }

    /// The lots whose ids have passed the gate, each with the time in which the oven held its id.
    pub(super) fn lots(&self) -> BTreeMap<u16, Range<i64>> {
        let (ids, mut lots) = (&self.values[&(0, LOT)], BTreeMap::new());
        for ((&start, &id), &end) in ids.iter().zip(ids.keys().skip(1).chain([&self.now])) {
            lots.entry(id).or_insert(start..end).end = end;
        }
        lots.retain(|&id, _| self.deeds.iter().any(|it| it.new == id));
        lots
    }

    fn file(&self) -> String {
        self.chain.plant.replace("oven", self.oven) + TWIN + if self.has_belt { BELT } else { "" }
    }

    fn tags(&self) -> String {
        format!("name,controller,address,lot\nlot,{0},{LOT},yes\n{1},{0},40\n", self.oven, self.tag)
    }

    /// Lets some time pass, and gives the second that the clocks then show.
    fn tick(&mut self) -> i64 {
        self.now += 2;
        self.now + self.ahead
    }

    fn log(&mut self, body: Vec<u8>) {
        self.chain.bodies.extend((!self.is_silent).then_some(body));
    }

    fn put(&mut self, register: Register, value: u16) {
        self.values.entry(register).or_default().insert(self.now, value);
    }

    fn write(&mut self) {
        let is_plain = self.mix == Mix::Plain;
        let ways = [
            (self.oven, 1),
            (self.oven, 1),
            ("belt", 1),
            ("belt", 2),
            (self.oven, 2),
            (self.oven, 255),
            ("twin", 1),
        ];
        let (controller, unit) = ways[self.rng.usize(..if is_plain { 4 } else { ways.len() })];
        let (mut address, mut new) = (self.rng.u8(40..=WATCHED), self.rng.u16(..3));
        if controller != "belt" && self.rng.u8(..3) == 0 {
            self.lot += u16::from(self.rng.u8(..3) == 0);
            (address, new) = (LOT, self.lot);
        }
        let answered = |answer| Outcome::Forwarded { waited_us: 5, answer };
        let mut pdu = [&[6, 0, address][..], &new.to_be_bytes()].concat();
        let (end, has_run) = match self.rng.u8(..16) {
            _ if is_plain => (CONFIRMED, true),
            0 => (DROPPED, false),
            1 => (Outcome::InDoubt, self.rng.bool()),
            2 => (answered(Answer::Unknown), self.rng.bool()),
            3 if address != LOT => {
                (pdu, new) = (vec![3, 0, address, 0, 1], 0);
                (answered(Answer::Pdu(&[3, 2, 0, 1][..])), true)
            }
            _ => (CONFIRMED, true),
        };
        let (shown, register) = (self.tick(), register(controller, unit, address));
        let write = Write { unit, ..command(controller, shown * SECOND, &pdu) };
        let (index, old) =
            (settle(&mut self.chain.bodies, write, end), self.value(register, self.now));
        self.deeds.extend((end == CONFIRMED).then_some(Deed { index, second: self.now, old, new }));
        if has_run {
            self.put(register, new);
        }
    }

    /// Changes the oven without a record, and perhaps begins a lot.
    fn bypass(&mut self) {
        self.tick();
        for address in 40..=WATCHED {
            let value = self.rng.u16(..5);
            self.put((0, address), value);
        }
        if self.rng.bool() {
            self.lot += 1;
            self.put((0, LOT), self.lot);
        }
    }

    /// Has `within` happen without the guard, and gives the second that the clocks show at its end.
    fn lapse(&mut self, within: impl FnOnce(&mut Self)) -> i64 {
        let start = self.now;
        within(self);
        let shown = self.tick();
        self.lapses.push(start..self.now);
        shown
    }

    fn release(&mut self) {
        let (start, end) = (self.tick(), self.lapse(Self::bypass));
        let text = &format!("released since {}", at(start));
        let notes = [event(start, Topic::Released, text), event(end, Topic::Resumed, text)];
        match self.rng.bool() || self.is_silent {
            true => notes.into_iter().for_each(|it| self.log(it)),
            false => self.owed.extend(notes),
        }
    }

    /// The oven is lent during an outage, or has a cable around the gate.
    fn unguard_oven(&mut self) {
        let (start, end) = (self.tick(), self.lapse(Self::bypass));
        let text = &format!("{} twin: elsewhere", self.oven);
        self.log(guard_note(Topic::Unguarded, start, text));
        self.log(guard_note(Topic::Guarded, end, text));
    }

    fn lose_records(&mut self) {
        let end = self.lapse(Self::bypass);
        self.log(event(end, Topic::LossAccepted, ""));
    }

    /// Two disks are put back, and the cell goes on without its last writes.
    fn roll_back(&mut self) {
        let kept = (self.chain.bodies.len(), self.deeds.len());
        let end = self.lapse(|plant| (0..8).for_each(|_| plant.write()));
        self.chain.bodies.truncate(kept.0);
        self.deeds.truncate(kept.1);
        self.chain.bodies.push(term(end, !self.is_silent));
    }

    /// Nobody can tell this from a rollback, unless the cell has been idle for long.
    fn lose_power(&mut self) {
        self.now += 20;
        let shown = self.tick();
        self.log(guard_note(Topic::Idle, shown, ""));
        let end = self.lapse(Self::bypass);
        let slow = [0, 0, 3600, 300_000_000][self.rng.usize(..4)];
        self.log(term(end - slow, true));
        if slow > 0 {
            let (origin, time, topic) = (ORIGIN, after(end * SECOND), Topic::ClockStep);
            let text = &qgate_chain::step_in_words(slow * SECOND);
            self.log(Record::Note { origin, time, topic, node: "b", text }.to_body());
        }
    }

    /// The oven runs a command only after a later one, which may come under another name or unit id.
    fn stall_a_write(&mut self) {
        let ways = [(self.oven, 1), (self.oven, 255), ("twin", 1)];
        let [first, second] = [(); 2].map(|()| ways[self.rng.usize(..ways.len())]);
        let (shown, address) = (self.tick(), self.rng.u8(40..=WATCHED));
        let (plain, answered) =
            ([6, 0, address, 0, 8], |answer| Outcome::Forwarded { waited_us: 5, answer });
        let (pdu, ends): (&[u8], _) = match self.rng.u8(..6) {
            0 => (&plain, vec![]),
            1 => (&plain, vec![Outcome::InDoubt]),
            2 => (&plain, vec![Outcome::InDoubt, CONFIRMED]),
            3 => (&plain, vec![answered(Answer::Pdu(&[0x86, 5][..]))]),
            4 => (&[100, 1], vec![answered(Answer::Unknown)]),
            _ => (&plain, vec![CONFIRMED]),
        };
        let of = self.chain.bodies.len() as u64;
        let stalled = Write { unit: first.1, ..command(first.0, shown * SECOND - 300_000, pdu) };
        self.log(Record::Write(stalled).to_body());
        // One leader waits for a controller's answer, unless it has given that up.
        if ends == [CONFIRMED] && first.0 == second.0 {
            self.log(term(shown, false));
        }
        let later = [6, 0, address, 0, 9];
        let write = Write { unit: second.1, ..command(second.0, shown * SECOND, &later) };
        let (index, old) =
            (settle(&mut self.chain.bodies, write, CONFIRMED), self.value((0, address), self.now));
        self.deeds.push(Deed { index, second: self.now, old, new: 9 });
        self.put((0, address), 8);
        ends.into_iter().for_each(|end| self.log(outcome(of, end)));
    }

    /// The belt is out of the plant file for a while, in which the oven may get another name.
    fn remove_belt(&mut self) {
        self.has_belt = false;
        self.revise(true, Some(Names::Changed));
        self.lapse(|plant| {
            plant.now += 20;
            plant.put((1, 40), 7);
            if plant.rng.bool() && !plant.is_silent {
                plant.rename();
            }
        });
        self.has_belt = true;
        self.revise(true, Some(Names::Kept));
    }

    /// The stations' node starts with a wrong clock, and takes its peers' time before any write.
    fn run_with_a_wrong_clock(&mut self) {
        let (ahead, shown) = ([8, -8, 30, -30][self.rng.usize(..4)], self.tick());
        self.log(event(shown + ahead, Topic::Started, ""));
        self.log(event(shown, Topic::ClockStep, &qgate_chain::step_in_words(-ahead * SECOND)));
        self.ahead = if self.is_silent { ahead } else { 0 };
        (0..12).for_each(|_| self.write());
        self.ahead = 0;
        self.misdated.push(shown - 30..shown + 30);
    }

    /// So that damage can take one event, and leave the others.
    fn fill_block(&mut self) {
        let len = self.chain.bodies.len().next_multiple_of(BLOCK_RECORDS as usize);
        self.chain.bodies.resize(len, event(self.now, Topic::Archived, ""));
    }

    fn pass_connection(&mut self) {
        let (Record::Opened(usual), of) = (opened(self.tick() * SECOND), self.chain.bodies.len())
        else {
            unreachable!()
        };
        self.log(Record::Opened(Opened { controller: self.oven, ..usual }).to_body());
        let end = self.lapse(|plant| {
            if plant.rng.u8(..4) == 0 && !plant.is_silent {
                plant.rename();
            }
            for _ in 0..3 {
                (0..3).for_each(|_| plant.write());
                plant.bypass();
            }
        });
        self.log(closed(of as u64, end * SECOND).to_body());
    }

    fn remove_cell(&mut self) {
        self.revise(false, Some(Names::Changed));
        self.lapse(Self::bypass);
        self.revise(true, Some(Names::Kept));
    }

    fn turn_at_panel(&mut self) {
        let (shown, old) = (self.tick(), self.value((0, WATCHED), self.now));
        self.tick();
        self.put((0, WATCHED), old + 7);
        let (origin, since, time) = (ORIGIN, after(shown * SECOND), after(self.tick() * SECOND));
        let (expected, seen) = (&[old.to_be_bytes()], &[(old + 7).to_be_bytes()]);
        let (controller, unit, are_coils, address) = (self.oven, 1, false, WATCHED.into());
        let poll =
            Observed { origin, time, since, controller, unit, are_coils, address, expected, seen };
        self.log(Record::Observed(poll).to_body());
    }

    fn rename(&mut self) {
        self.oven = if self.oven == "oven" { "kiln" } else { "oven" };
        self.revise(true, Some(Names::Changed));
    }

    fn change_tags(&mut self) {
        self.tag = if self.tag == "heat" { "zone" } else { "heat" };
        self.revise(true, None);
    }

    fn step_clocks(&mut self) {
        self.misdated.push(self.now - 20..self.now + 60);
        for ahead in [if self.rng.bool() { 40 } else { -20 }, 0] {
            let text = qgate_chain::step_in_words((ahead - self.ahead) * SECOND);
            self.ahead = ahead;
            let shown = self.tick();
            self.log(event(shown, Topic::ClockStep, &text));
            (0..self.rng.u8(..5)).for_each(|_| self.write());
        }
    }

    fn revise(&mut self, has_cell: bool, names: Option<Names>) {
        let (shown, tags) = (self.tick(), self.tags());
        if !self.is_silent {
            let file = self.file().replace("paint", if has_cell { "paint" } else { "wash" });
            self.chain.apply(shown, &file, &tags);
            self.chain
                .bodies
                .extend(names.map(|it| layout(shown, u32::from(has_cell) * 50_000, it)));
        }
    }
}
