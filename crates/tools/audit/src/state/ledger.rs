//! The fold of a chain into the values that its writes have left.
//!
//! Controllers receive writes in chain order, so commands wait here in that order for their outcomes.
//! Outlines store ledgers, so a change to what this makes of a record is a change of their format.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;

use qgate_chain::{Names, Observed, Outcome, Record, Topic, Write, may_set_values};
use serde::{Deserialize, Serialize};

use super::command::{Command, Deed, Verdict};
use super::device::{Break, Device};
use super::doubt::Doubt;
use super::slot::{Author, Cause, Rival, Slot, Station};
use super::unended::Overlap;
use crate::chain::Chain;
use crate::error::Error;
use crate::guard::GuardNote;
use crate::outline::{CHAPTER_RECORDS, is_same};
use crate::search::{Budget, Resolution, Room};

/// More writes than a cell can have under way. Beyond this, the oldest counts as in doubt.
const WAITING_MAX: usize = 1 << 16;
/// An older write in doubt stays so here, whatever the chain says of it later.
const DOUBTFUL_MAX: usize = 4096;
/// Before format 4, no record gave the deadline. A write had arrived this long after it was sent.
const OLD_TRANSIT_US: u32 = 1_000_000;
const STATIONS_KEPT: usize = 4096;

/// What a chain's first [`len`](Self::len) records say of each address.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// It knows nothing of the records before this index.
    pub(crate) known_from: u64,
    pub(crate) len: u64,
    pub(crate) devices: Vec<Device>,
    /// The newest break of each kind that concerns the whole cell.
    pub(crate) breaks: Vec<Break>,
    deadline_us: Option<u32>,
    /// The first of these has no outcome yet.
    waiting: VecDeque<Command>,
    /// The writes in doubt that still matter, by index.
    doubtful: BTreeMap<u64, Command>,
    #[serde(skip)]
    stations: Stations,
    #[serde(skip)]
    charge: Charge,
}

/// The memory that is set aside for a ledger. A copy has none yet.
#[derive(Default)]
struct Charge(Option<Room>);

/// Lets the writes of one connection share their station. It is no part of what a ledger says.
#[derive(Clone, Debug, Default)]
struct Stations(foldhash::HashMap<SocketAddr, Rc<Station>>);

impl Ledger {
    pub(crate) fn starting_at(index: u64) -> Self {
        Self { known_from: index, len: index, ..Self::default() }
    }

    /// The fold of a chain's first `len` records. It goes on from an `earlier` one if that saves work.
    pub(super) fn before(chain: &Chain, len: u64, earlier: Option<Self>) -> Result<Self, Error> {
        if len < chain.range().start {
            return Err(chain.archived());
        }
        let mut stored = chain.ledger_within(len);
        // A later break doubts the same values, and the records say more only about earlier times.
        if stored.presumes_stragglers() && chain.range().start == 0 && chain.predates_breaks(len)? {
            stored = Self::default();
        }
        let mut ledger =
            earlier.filter(|it| (stored.len..=len).contains(&it.len)).unwrap_or(stored);
        let missing = ledger.len..len;
        ledger.charge(chain.budget)?;
        for run in chain.walk(missing.clone()) {
            for linked in run?.iter().filter(|it| missing.contains(&it.index)) {
                ledger.apply(&linked.record());
                ledger.charge_if_due(chain.budget)?;
            }
        }
        Ok(ledger)
    }

    /// Takes room for all that it holds, or refuses.
    pub(crate) fn charge(&mut self, budget: Budget) -> Result<(), Error> {
        let bytes = self.addresses() * (size_of::<Slot>() + size_of::<Cause>());
        self.charge.0.get_or_insert_with(|| Room::new(budget)).reach(bytes)
    }

    /// The same after every so many records, which can add only some megabytes.
    pub(crate) fn charge_if_due(&mut self, budget: Budget) -> Result<(), Error> {
        if self.len.is_multiple_of(64) { self.charge(budget) } else { Ok(()) }
    }

    /// Whether its last layout has no controller, and so no deadline.
    pub(crate) fn is_removed(&self) -> bool {
        self.deadline_us == Some(0)
    }

    /// Whether a passed connection has been open at any place after the record at `index`.
    pub(crate) fn has_passage_after(&self, index: u64) -> bool {
        let is_later = |it: &Break| it.doubt == Doubt::Passed && it.index > index;
        self.devices.iter().any(|it| !it.passages.is_empty() || it.breaks.iter().any(is_later))
    }

    /// The index of the earliest record on which one of its values rests.
    pub(crate) fn oldest_basis(&self) -> Option<u64> {
        let slots = self.devices.iter().flat_map(Device::slots);
        slots.filter_map(|(_, slot)| Some(slot.held.as_ref()?.basis().index)).min()
    }

    /// How many addresses it has made room for.
    pub(crate) fn addresses(&self) -> usize {
        self.devices.iter().map(Device::addresses).sum()
    }

    /// Folds in the next record.
    pub(crate) fn apply(&mut self, record: &Record<'_>) {
        match *record {
            Record::Write(ref write) => self.add_write(write),
            Record::Observed(ref seen) => self.add_seen(seen),
            Record::Outcomes(_) => {}
            _ => self.add_event(record),
        }
        self.learn(self.len, record);
        self.len += 1;
        if !self.len.is_multiple_of(CHAPTER_RECORDS) {
            return;
        }
        self.forget_ended();
        if !self.doubtful.is_empty() {
            let slots = self.devices.iter().flat_map(Device::slots);
            let rivals = slots.flat_map(|(_, slot)| &slot.rivals).map(|it| it.cause.index);
            let mattering = BTreeSet::from_iter(rivals);
            self.doubtful.retain(|index, _| mattering.contains(index));
        }
    }

    /// The same for a write whose last outcome is known already, which then counts at once.
    pub(crate) fn apply_settled(&mut self, write: &Write<'_>, resolution: &Resolution) {
        self.apply(&Record::Write(*write));
        if let Some(outcome) = &resolution.outcome {
            self.settle(self.len - 1, outcome.clone(), resolution.overlap);
        }
        self.finish();
    }

    /// Takes in only what the record at `index` says of the writes so far. It may be any later one.
    pub(crate) fn learn(&mut self, index: u64, record: &Record<'_>) {
        match *record {
            Record::Outcomes(outcomes) => {
                for (of, outcome) in outcomes {
                    let overlap = Overlap { overtaken_from: None, ended_at: Some(index) };
                    self.settle(of, outcome.owned(), overlap);
                    self.advance();
                }
            }
            Record::Term { .. } => {
                for command in self.waiting.iter_mut().filter(|it| it.deed.is_pending()) {
                    Rc::make_mut(&mut command.cause).overlap.overtaken_from.get_or_insert(index);
                }
            }
            Record::Late { of, late_us, overtaken, time, .. } if of < self.len => {
                self.delay(of, late_us);
                if overtaken {
                    Break { index, time, doubt: Doubt::Overtaken, unit: None }
                        .join(&mut self.breaks);
                }
            }
            Record::MaybeLate { of, within_us, .. } if of < self.len => self.delay(of, within_us),
            _ => {}
        }
        self.advance();
    }

    /// Whether one of its writes has no outcome yet.
    pub(super) fn has_pending(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The commands that it has yet to take in for good.
    pub(super) fn unsettled(&self) -> impl Iterator<Item = &Rc<Cause>> {
        self.waiting.iter().chain(self.doubtful.values()).map(|it| &it.cause)
    }

    /// The causes whose overlaps an outline stores.
    pub(super) fn overlapping(&self) -> impl Iterator<Item = &Rc<Cause>> {
        let slots = self.devices.iter().flat_map(Device::slots).flat_map(|(_, slot)| {
            slot.held.iter().map(|it| &it.last).chain(slot.rivals.iter().map(|it| &it.cause))
        });
        slots.chain(self.waiting.iter().map(|it| &it.cause))
    }

    /// Gives those their overlaps back.
    pub(super) fn restore(&mut self, overlaps: Vec<Overlap>) {
        let slots = self.devices.iter_mut().flat_map(Device::slots_mut).flat_map(|slot| {
            let rivals = slot.rivals.iter_mut().map(|it| &mut it.cause);
            slot.held.iter_mut().map(|it| &mut it.last).chain(rivals)
        });
        let causes = slots.chain(self.waiting.iter_mut().map(|it| &mut it.cause));
        causes.zip(overlaps).for_each(|(cause, overlap)| Rc::make_mut(cause).overlap = overlap);
    }

    /// Takes in the commands that still wait, since no more will be learned of them.
    pub(crate) fn finish(&mut self) {
        while let Some(command) = self.waiting.pop_front() {
            self.take_in(command, false);
        }
    }

    /// Takes in the commands that need wait no longer.
    fn advance(&mut self) {
        while let Some(first) = self.waiting.front()
            && (!first.deed.is_pending() || self.waiting.len() > WAITING_MAX)
        {
            let mut command = self.waiting.pop_front().expect("there is a first");
            if let Deed::Write(_, outcome) = &mut command.deed {
                outcome.get_or_insert(Outcome::InDoubt);
            }
            self.take_in(command, false);
        }
    }

    pub(super) fn cause_of(&mut self, index: u64, write: &Write<'_>) -> Rc<Cause> {
        let is_wide = qgate_modbus::Write::decode(write.pdu).is_some_and(|it| it.is_wide());
        let (author, transit_us) =
            (Author::Station(self.stations.of(write)), self.deadline_us.unwrap_or(0));
        let overlap = Overlap::default();
        Rc::new(Cause { index, time: write.time, transit_us, author, is_wide, overlap })
    }

    fn add_write(&mut self, write: &Write<'_>) {
        let cause = self.cause_of(self.len, write);
        let (controller, deed) =
            (self.place_of(write.controller), Deed::Write(write.pdu.into(), None));
        self.waiting.push_back(Command { cause, controller, unit: write.unit, deed });
    }

    fn add_seen(&mut self, seen @ &Observed { time, unit, .. }: &Observed<'_>) {
        let (author, overlap) = (Author::Unknown, Overlap::default());
        let cause = Cause { index: self.len, time, transit_us: 0, author, is_wide: false, overlap };
        let (controller, deed) = (self.place_of(seen.controller), Deed::seen(seen));
        self.waiting.push_back(Command { cause: cause.into(), controller, unit, deed });
    }

    fn add_event(&mut self, record: &Record<'_>) {
        let (index, time) = (self.len, record.time().unwrap_or_default());
        let mut cut = |doubt| Break { index, time, doubt, unit: None }.join(&mut self.breaks);
        match *record {
            Record::Note { topic: Topic::Released | Topic::Resumed, .. } => cut(Doubt::Released),
            Record::Note { topic: Topic::LossAccepted, .. } => cut(Doubt::Lost),
            Record::Term { after_break: true, .. } => cut(Doubt::Unvouched),
            Record::Layout { deadline_us, names, .. } => {
                self.deadline_us = Some(deadline_us);
                if names != Names::Kept {
                    cut(Doubt::Renamed);
                }
            }
            Record::Opened(opened) if may_set_values(&opened) => {
                let place = self.place_of(opened.controller);
                self.devices[place].passages.insert(index, time);
            }
            _ if let Some(note) = GuardNote::of(record) => {
                for name in note.controllers() {
                    let place = self.place_of(name);
                    Break { index, time, doubt: note.doubt, unit: None }
                        .join(&mut self.devices[place].breaks);
                }
            }
            Record::Closed(closed) => {
                for device in &mut self.devices {
                    if device.passages.remove(&closed.of).is_some() {
                        Break { index, time, doubt: Doubt::Passed, unit: None }
                            .join(&mut device.breaks);
                    }
                }
            }
            _ => {}
        }
    }

    /// The devices with their places, in the order of their names.
    pub(crate) fn by_name(&self) -> Vec<(usize, &Device)> {
        let mut devices = Vec::from_iter(self.devices.iter().enumerate());
        devices.sort_by_key(|it| &it.1.name);
        devices
    }

    /// The place of a controller among the devices, to which it is added if need be.
    pub(crate) fn place_of(&mut self, controller: &str) -> usize {
        self.devices.iter().position(|it| it.name == controller).unwrap_or_else(|| {
            self.devices.push(Device::named(controller));
            self.devices.len() - 1
        })
    }

    fn waiting_mut(&mut self, index: u64) -> Option<&mut Command> {
        // Most outcomes come in the order of their writes.
        if self.waiting.front()?.cause.index == index {
            return self.waiting.front_mut();
        }
        let place = self.waiting.binary_search_by_key(&index, |it| it.cause.index).ok()?;
        self.waiting.get_mut(place)
    }

    fn settle(&mut self, index: u64, new: Outcome, overlap: Overlap) {
        let transit_us = match new {
            Outcome::Forwarded { waited_us, .. } if self.deadline_us.is_some() => waited_us,
            Outcome::Forwarded { waited_us, .. } => waited_us.saturating_add(OLD_TRANSIT_US),
            _ => 0,
        };
        let is_final = new.is_final();
        let give = |command: &mut Command| {
            if let Deed::Write(_, outcome @ (None | Some(Outcome::InDoubt))) = &mut command.deed {
                let was_in_doubt = outcome.replace(new).is_some();
                let cause = Rc::make_mut(&mut command.cause);
                cause.transit_us = cause.transit_us.max(transit_us);
                let overtaken_from = was_in_doubt.then_some(index).or(cause.overlap.overtaken_from);
                cause.overlap = Overlap {
                    overtaken_from: overtaken_from.or(overlap.overtaken_from),
                    ..overlap
                };
            }
        };
        if let Some(command) = self.waiting_mut(index) {
            give(command);
        } else if is_final && let Some(mut command) = self.doubtful.remove(&index) {
            give(&mut command);
            self.take_in(command, true);
        }
    }

    /// Notes that the write at `index` arrived up to `late_us` after its deadline.
    fn delay(&mut self, index: u64, late_us: u32) {
        let transit_us = self.deadline_us.unwrap_or(OLD_TRANSIT_US).saturating_add(late_us);
        let stretch = |cause: &mut Rc<Cause>| {
            if cause.index == index && cause.transit_us < transit_us {
                Rc::make_mut(cause).transit_us = transit_us;
            }
        };
        if let Some(command) = self.waiting_mut(index) {
            stretch(&mut command.cause);
        } else if let Some(command) = self.doubtful.get_mut(&index) {
            stretch(&mut command.cause);
        } else {
            let slots = self.devices.iter_mut().flat_map(Device::slots_mut);
            slots.filter_map(|slot| slot.held.as_mut()).for_each(|held| stretch(&mut held.since));
        }
    }

    /// If a command is a poll, the cause of each change that nothing explains, by its address.
    fn strangers_in(&self, command: &Command) -> Option<BTreeMap<u16, Rc<Cause>>> {
        let Command { cause, controller, unit, deed: Deed::Seen(poll) } = command else {
            return None;
        };
        let [stranger, unclear] =
            [Author::Stranger, Author::Unclear].map(|author| Rc::new(Cause { author, ..**cause }));
        let cause_at = |at| {
            Rc::clone(if self.is_unclear((*controller, at), poll) { &unclear } else { &stranger })
        };
        let all = poll.values(*unit).zip(self.expected(*controller, *unit, poll));
        let changed = all.filter(|((_, seen), expected)| seen != expected);
        Some(changed.map(|((at, _), _)| (at.number, cause_at(at))).collect())
    }

    /// An amendment counts only at the addresses that no later write has settled.
    fn take_in(&mut self, command: Command, is_amendment: bool) {
        let (Command { cause, controller, unit, deed }, verdict) =
            (&command, command.deed.verdict());
        let strangers = self.strangers_in(&command);
        // A forged outline may name any place.
        let Some(device) = self.devices.get_mut(*controller) else { return };
        let (has_run, effect) = (verdict != Verdict::Nothing, deed.effect());
        if let Some((span, bits_at)) = effect.as_ref().filter(|_| has_run || is_amendment) {
            let stale_before = device.last_break(&self.breaks, *unit).map_or(0, |it| it.index);
            device.update(*unit, *span, |address, slot| {
                if is_amendment && verdict != Verdict::Perhaps(Doubt::NoAnswer) {
                    slot.stragglers.settle(cause.index);
                }
                if is_amendment && !slot.end_doubt(cause.index) {
                    return;
                }
                let rival = |doubt, bits| Rival { cause: Rc::clone(cause), doubt, bits };
                match (verdict, bits_at(address)) {
                    (Verdict::Nothing, _) => {}
                    (Verdict::Done, Some(bits)) => {
                        let is_stale =
                            slot.held.as_ref().is_some_and(|it| it.basis().index < stale_before);
                        let stranger = strangers.as_ref().and_then(|it| it.get(&address));
                        slot.confirm(stranger.unwrap_or(cause), (bits, span.table), is_stale);
                    }
                    (Verdict::Done, None) => slot.add_rival(rival(Doubt::UnknownEffect, None)),
                    (Verdict::Perhaps(Doubt::OddAnswer), _) => {
                        slot.add_rival(rival(Doubt::OddAnswer, None))
                    }
                    (Verdict::Perhaps(doubt), bits) => slot.add_rival(rival(doubt, bits)),
                }
            });
        }
        if let (Some((span, bits_at)), Deed::Write(..), Verdict::Done) = (&effect, deed, verdict) {
            device.misses.overwrite((*unit, *span), cause.index, bits_at);
        }
        device.unended.note(&command, verdict);
        match deed.read() {
            _ if !has_run => device.miss(*unit, deed, cause),
            Some(span) => device.note_read(*unit, span, cause),
            None if effect.is_none() => {
                let (index, time, unit) = (cause.index, cause.time, Some(*unit));
                Break { index, time, doubt: Doubt::UnknownEffect, unit }.join(&mut device.breaks);
            }
            None => {}
        }
        drop(effect);
        if verdict == Verdict::Perhaps(Doubt::InDoubt) {
            self.doubtful.insert(command.cause.index, command);
            if self.doubtful.len() > DOUBTFUL_MAX {
                self.doubtful.pop_first();
            }
        }
    }
}

impl Stations {
    fn of(&mut self, write: &Write<'_>) -> Rc<Station> {
        let certificate = write.session.and_then(|it| it.certificate).map_or("", |it| it.name);
        let fits = |it: &&Rc<Station>| {
            is_same(&it.name, write.station_name) && is_same(&it.certificate, certificate)
        };
        if let Some(known) = self.0.get(&write.station).filter(fits) {
            return Rc::clone(known);
        }
        if self.0.len() >= STATIONS_KEPT {
            self.0.clear();
        }
        let (name, certificate) = (write.station_name.to_owned(), certificate.to_owned());
        let station = Rc::new(Station { address: write.station, name, certificate });
        self.0.insert(write.station, Rc::clone(&station));
        station
    }
}

impl PartialEq for Stations {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Clone for Charge {
    fn clone(&self) -> Self {
        Self(None)
    }
}

impl PartialEq for Charge {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
