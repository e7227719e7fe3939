//! Logs what polls show at the addresses in `watch`, where that isn't what the chain gives.
//!
//! Every node folds the committed chain into the value that each such address should hold, and
//! **knows no value but from the chain**. So the leader logs whatever else a poll shows. It calls that
//! a change if it had expected another value, and nothing in the log can have put this one there.
//!
//! A value may span several registers, so a record also has the watched neighbours in that answer.
//!
//! The leader appends the record itself and offers it to no other. So it commits only if no other
//! leader has written meanwhile.

mod run;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use qgate_chain::{
    Names, Observed, Opened, Outcome, Record, Summary, Topic, WallTime, may_set_values,
};
use qgate_consensus::{Consensus, Instant, Log, Now};
use qgate_device::{Poll, Reading};
use qgate_modbus::{Exception, Span, Table, is_usual_answer, may_be_one_unit};
use qgate_types::Pdu;
use run::{Run, Sighting};

use super::Controllers;
use crate::config::ControllerConfig;
use crate::gate::Gate;
use crate::host::Host;

/// After a change of an address, the next one sets off no record for this time.
const REST: Duration = Duration::from_secs(10);
/// A cell logs one record with changes in this time, and one without, after a burst of each.
const RECORD_GAP: Duration = Duration::from_millis(200);
const BURST: u32 = 64;
/// A write that wasn't confirmed may run for this long after it has left the network.
const DOUBT: Duration = Duration::from_secs(60);
/// More such writes count as one that may leave anything.
const DOUBTS_MAX: usize = 64;
/// The unit ids that are followed at one address.
const UNITS_MAX: usize = 32;

/// The watches on one cell's controllers.
#[derive(Default)]
pub(crate) struct Watches {
    all: Vec<Watch>,
    /// How many records have been folded in.
    len: u64,
    /// When the records so far would have been logged without a burst: those without changes, which
    /// must not crowd out the others, and those with.
    paced_at: [Instant; 2],
}

struct Watch {
    slot: usize,
    config: ControllerConfig,
    /// The names of the cell's controllers on other hosts. A connection to any other can reach it.
    elsewhere: Vec<String>,
    /// In the order of their tables and numbers.
    addresses: Vec<Address>,
    /// The first record that it has seen, and when.
    known_from: Option<(u64, Instant)>,
    /// The writes without an outcome that may change a watched address, by index.
    open: BTreeMap<u64, Command>,
    /// The index of the newest that was confirmed.
    confirmed: u64,
    /// The writes that may yet run, each until the given time.
    doubts: Vec<(Instant, Command)>,
    /// The indexes that opened the connections which are being passed to its host.
    passages: BTreeSet<u64>,
    /// Its controller's last write has no answer.
    has_unanswered_write: bool,
}

struct Address {
    at: (Table, u16),
    /// An earlier poll may have been answered before the last write had taken effect.
    calm_from: Instant,
    units: Vec<Held>,
}

/// What an address holds under one unit id.
struct Held {
    unit: u8,
    value: Option<u16>,
    /// It was last known to hold what the chain gives then.
    known_at: WallTime,
    /// What another unit has got since. Many devices ignore the id.
    rival: Option<u16>,
    /// The value that this leader has logged, until that record is folded in.
    logged: Option<u16>,
    /// Its neighbour's record had to leave it out, and readers join only what one poll showed.
    is_owed: bool,
    rests_until: Instant,
}

#[derive(Clone, Default)]
struct Command {
    unit: u8,
    time: WallTime,
    /// What it may change, unless that is anything.
    span: Option<Span>,
    /// This is empty if it may leave any values there.
    pdu: Pdu,
}

impl Gate {
    /// Judges the answer to a poll that hasn't ended yet, and says whether that appended a record.
    pub(crate) fn watch_poll(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        slot: usize,
        (reading, answers): (&Reading, &[u8]),
    ) -> bool {
        let (poll, sent_at, answer) =
            (&reading.poll, reading.sent_at, &answers[reading.answer.clone()]);
        let (Watches { all, len, paced_at }, now) = (&mut self.egress.watches, host.now);
        let Some(watch) = all.iter_mut().find(|it| it.slot == slot) else { return false };
        let (controller, log) = (&self.egress.controllers[slot], consensus.log());
        // After a restart, a controller also counts a sealed write whose answer was applied later.
        let has_unanswered_write = reading.follows_unanswered_write
            && log.applied().unread().any(|it| it.is_for(&watch.config.name));
        if !consensus.is_open_in(consensus.term())
            || consensus.must_note_loss()
            // A write that is earlier in the chain could still undo what the record says.
            || controller.is_held()
            || watch.is_blind(log.applied())
        {
            return false;
        }
        watch.has_unanswered_write = has_unanswered_write;
        let len_before = log.len();
        let unfolded = (*len..len_before).filter_map(|index| log.get(index)).map(|it| it.record());
        let sightings = watch.compare(now, sent_at, (poll, answer), unfolded);
        if self.ingress.relay.has_outgoing() {
            return false;
        }
        for run in Run::all(&sightings) {
            let paced_at = &mut paced_at[usize::from(run.has_changes())];
            if *paced_at >= now.instant + RECORD_GAP * BURST {
                continue;
            }
            *paced_at = now.instant.max(*paced_at) + RECORD_GAP;
            watch.note_logged(now.instant, poll, &run);
            let origin = host.origin(self.ingress.relay.take_sequence());
            let record = run.record(origin, now.wall, (&watch.config.name, poll.unit));
            consensus.propose_record(host, &record);
        }
        consensus.log().len() > len_before
    }
}

impl Watches {
    /// Takes a new list of controllers. One that has kept its name and device keeps its watch.
    pub(super) fn configure(&mut self, controllers: &Controllers) {
        let listed = || controllers.slots().filter(|&slot| controllers[slot].place.is_some());
        let host_of = |it: &ControllerConfig| it.device.rsplit_once(':').map(|it| it.0.to_owned());
        let mut old = std::mem::take(&mut self.all);
        for slot in listed().filter(|&slot| !controllers[slot].config.watch.is_empty()) {
            let config = controllers[slot].config.clone();
            let others = listed().map(|slot| &controllers[slot].config);
            let off_host = others.filter(|it| host_of(it) != host_of(&config));
            let elsewhere = off_host.map(|it| it.name.to_string()).collect();
            let is_same = |Watch { config: it, .. }: &mut Watch| {
                (&it.name, it.id, &it.watch) == (&config.name, config.id, &config.watch)
            };
            let kept = old.extract_if(.., is_same).next();
            let watch = kept.unwrap_or_else(|| Watch::new(config.clone()));
            self.all.push(Watch { slot, config, elsewhere, ..watch });
        }
    }

    /// Folds in the records that have been applied since the last call.
    #[inline]
    pub(crate) fn follow(&mut self, now: Instant, log: &Log) {
        if !self.all.is_empty() {
            self.fold(now, log);
        }
    }

    fn fold(&mut self, now: Instant, log: &Log) {
        let (from, applied) = (self.len.max(log.base()), log.applied().len());
        for watch in self.all.iter_mut().filter(|it| it.known_from.is_none() || from > self.len) {
            watch.begin(now, from);
        }
        for (index, entry) in (from..applied).zip(log.since(from)) {
            let record = entry.record();
            self.all.iter_mut().for_each(|watch| watch.apply(now, index, &record));
        }
        self.len = applied;
    }
}

impl Watch {
    fn new(config: ControllerConfig) -> Self {
        let all = config.watch.iter().flat_map(|it| (it.start..=it.last).map(|at| (it.table, at)));
        let address = |at| Address { at, calm_from: Instant::default(), units: Vec::new() };
        let addresses = BTreeSet::from_iter(all).into_iter().map(address).collect();
        let (slot, elsewhere, known_from, open, confirmed, doubts, passages) = Default::default();
        Self {
            slot,
            config,
            elsewhere,
            addresses,
            known_from,
            open,
            confirmed,
            doubts,
            passages,
            has_unanswered_write: false,
        }
    }

    /// Goes on at the record `from`, without those before it.
    fn begin(&mut self, now: Instant, from: u64) {
        self.known_from = Some((from, now));
        self.passages.clear();
        for command in std::mem::take(&mut self.open).into_values() {
            self.doubt(now, command);
        }
        if from > 0 {
            self.lose_track(now);
        }
    }

    fn has_missed(&self, index: u64) -> bool {
        self.known_from.is_none_or(|(from, _)| index < from)
    }

    fn is_reached_by(&self, opened: &Opened<'_>) -> bool {
        may_set_values(opened) && self.elsewhere.iter().all(|it| it != opened.controller)
    }

    fn apply(&mut self, now: Instant, index: u64, record: &Record<'_>) {
        match *record {
            Record::Write(ref write) if write.controller == self.config.name => {
                let (unit, time, span) = (write.unit, write.time, Span::changed_by(write.pdu));
                if !self.within(span).is_empty() {
                    self.open.insert(index, Command { unit, time, span, pdu: write.pdu.into() });
                }
            }
            Record::Outcomes(list) => list.for_each(|(of, outcome)| self.settle(now, of, outcome)),
            Record::Observed(it) if it.controller == self.config.name => {
                for address in self.within(Some(span_of(&it))) {
                    address.take_seen(&it);
                }
            }
            // What the last leader logged has been folded in by now, or is lost.
            Record::Term { after_break, .. } => {
                let all = self.addresses.iter_mut().flat_map(|it| &mut it.units);
                all.for_each(|it| it.logged = None);
                // The chain may lack writes, so only a new poll can give each value.
                if after_break {
                    self.lose_track(now);
                }
            }
            Record::Opened(it) if self.is_reached_by(&it) => {
                self.passages.insert(index);
            }
            Record::Closed(it) if self.passages.remove(&it.of) => self.forget(now),
            Record::Closed(it) if it.may_set_values && self.has_missed(it.of) => {
                self.lose_track(now)
            }
            Record::Note { topic: Topic::LossAccepted, .. } => self.doubt(now, Command::default()),
            Record::Layout { names: Names::Changed, .. } => self.begin(now, index),
            _ => {}
        }
    }

    fn settle(&mut self, now: Instant, index: u64, outcome: Outcome<&[u8]>) {
        let Some(command) = self.open.remove(&index) else {
            // A write that it has missed may have run after the first polls.
            if self.has_missed(index) && !matches!(outcome, Outcome::Dropped(_)) {
                self.lose_track(now);
            }
            return;
        };
        let answer = match outcome {
            Outcome::Dropped(_) => return,
            Outcome::Forwarded { answer, .. } => answer.pdu(&command.pdu),
            Outcome::InDoubt => None,
        };
        match answer.map(|it| (Exception::of_reply(it), is_usual_answer(&command.pdu, it))) {
            Some((Some(exception), _)) if exception.is_rejection() => {}
            Some((None, false)) => self.doubt(now, Command { pdu: Pdu::new(), ..command }),
            // If a later write's outcome came first, the chain doesn't show which of them ran last.
            Some((None, true)) if index > self.confirmed => self.confirm(now, index, &command),
            _ => self.doubt(now, command),
        }
    }

    fn confirm(&mut self, now: Instant, index: u64, command: &Command) {
        self.confirmed = index;
        // A device may confirm a write before its polls show it.
        let (shown_by, value_at) = (now + self.config.timeout, command.values());
        let mut is_repeat = true;
        for address in self.within(command.span) {
            let value = value_at(address.at.1);
            is_repeat &= address.set(command.unit, value, command.time);
            address.units.iter_mut().filter(|it| it.unit != command.unit).for_each(|other| {
                other.rival = value;
                other.value = other.value.filter(|_| value.is_some());
            });
        }
        // The registers of one value must come to be judged together.
        let calm_from = if is_repeat { now } else { shown_by };
        self.within(command.span)
            .iter_mut()
            .for_each(|it| it.calm_from = it.calm_from.max(calm_from));
    }

    fn doubt(&mut self, now: Instant, mut command: Command) {
        self.end_doubts(now);
        self.doubts.retain(|(_, it)| (it.span, &it.pdu) != (command.span, &command.pdu));
        if self.doubts.len() == DOUBTS_MAX {
            (self.doubts, command) = Default::default();
        }
        self.doubts.push((now + self.config.transit_max + DOUBT, command));
    }

    /// Such a write may have run since the last poll, so the next one must give the value.
    fn end_doubts(&mut self, now: Instant) {
        while self.doubts.first().is_some_and(|&(until, _)| until <= now) {
            let (until, command) = self.doubts.remove(0);
            let value_at = command.values();
            for address in self.within(command.span) {
                let value = value_at(address.at.1);
                address
                    .units
                    .iter_mut()
                    .for_each(|it| _ = it.value.take_if(|it| Some(*it) != value));
                address.calm_from = address.calm_from.max(until);
            }
        }
    }

    fn forget(&mut self, now: Instant) {
        for address in &mut self.addresses {
            address.calm_from = now + self.config.timeout;
            address.units.iter_mut().for_each(|it| (it.value, it.logged) = (None, None));
        }
    }

    /// The chain may give values that it has missed, so readers must judge the next polls.
    fn lose_track(&mut self, now: Instant) {
        self.forget(now);
        let all = self.addresses.iter_mut().flat_map(|it| &mut it.units);
        all.for_each(|it| it.known_at = Observed::NEVER);
    }

    /// Whether a passed connection, or a write that it has missed, may change anything just now.
    fn is_blind(&self, chain: &Summary) -> bool {
        let Some((from, _)) = self.known_from else { return true };
        !self.passages.is_empty()
            || chain
                .passages()
                .iter()
                .any(|it| it.index < from && it.reaches_beyond(&self.elsewhere))
            || chain.open().next().is_some_and(|it| it.index < from)
    }

    /// Whether an unanswered write that it has missed may yet run, and so explains any value.
    fn awaits_missed_write(&self, now: Instant) -> bool {
        let is_recent = |(from, at)| from > 0 && now < at + self.config.transit_max + DOUBT;
        self.has_unanswered_write && self.known_from.is_some_and(is_recent)
    }

    /// What a poll shows at the addresses that no write is changing. It's empty if nothing is new.
    fn compare<'a>(
        &mut self,
        now: Now,
        sent_at: Instant,
        (poll, answer): (&Poll, &[u8]),
        unfolded: impl Iterator<Item = Record<'a>>,
    ) -> Vec<Sighting> {
        let Some(read) = qgate_modbus::Reading::decode(&poll.pdu, answer) else {
            return Vec::new();
        };
        self.end_doubts(now.instant);
        let (polled_at, mut has_news) = (now.back_at(sent_at).wall, false);
        for address in self.within(Some(read.span)).iter_mut().filter(|it| it.calm_from < sent_at) {
            let Some(seen) = read.value_at(address.at.1) else { continue };
            let Some(held) = address.under(poll.unit) else { continue };
            has_news |= held.logged.or(held.value) != Some(seen) || held.is_owed;
            if held.value == Some(seen) {
                (held.known_at, held.rival) = (polled_at, None);
            }
        }
        if !has_news {
            return Vec::new();
        }
        let open = self.open.values().map(|it| it.span);
        let busy = Vec::from_iter(open.chain(unfolded.filter_map(|it| self.reach_of(&it))));
        let is_still = |&&Address { at: (table, number), .. }: &&Address| {
            !busy.iter().any(|&it| may_touch(it, Span::new(table, number, 1)))
        };
        let still = self.addresses[self.places(Some(read.span))].iter().filter(is_still);
        let judge = |it: &Address| self.judge(it, poll.unit, sent_at, read.value_at(it.at.1)?);
        still.filter_map(judge).collect()
    }

    /// Gives nothing if the address may not keep the value that was `seen`.
    fn judge(&self, address: &Address, unit: u8, sent_at: Instant, seen: u16) -> Option<Sighting> {
        let (at, held) = (address.at, address.units.iter().find(|it| it.unit == unit)?);
        let value = held.logged.or(held.value);
        let is_new = value != Some(seen);
        if sent_at <= address.calm_from {
            return None;
        }
        let doubts = self.doubts.iter().map(|it| &it.1);
        let mut doubts = doubts.filter(|it| may_touch(it.span, Span::new(at.0, at.1, 1)));
        let may_leave_it = |it: &Command| it.values()(at.1).is_none_or(|it| it == seen);
        let is_explained = || {
            held.rival == Some(seen)
                || self.awaits_missed_write(sent_at)
                || doubts.clone().any(may_leave_it)
        };
        let since = is_new.then_some(held.known_at);
        if let Some(expected) = value.filter(|_| is_new && !is_explained()) {
            return Some(Sighting {
                at,
                seen,
                expected,
                since,
                is_due: held.rests_until <= sent_at,
            });
        }
        // A record ends the readers' doubts, so it waits for a write that may yet run.
        let may_change = doubts.any(|it| {
            (it.span.is_none() || may_be_one_unit(it.unit, unit)) && it.values()(at.1) != Some(seen)
        });
        let is_due = is_new || held.is_owed;
        (!may_change).then_some(Sighting { at, seen, expected: seen, since, is_due })
    }

    /// What a record may change, if anything. That is a span, or else all.
    fn reach_of(&self, record: &Record<'_>) -> Option<Option<Span>> {
        match record {
            Record::Write(it) if it.controller == self.config.name => {
                Some(Span::changed_by(it.pdu))
            }
            Record::Opened(it) if self.is_reached_by(it) => Some(None),
            // The last leader's records lie before a term's.
            Record::Term { .. }
            | Record::Layout { .. }
            | Record::Note { topic: Topic::LossAccepted, .. } => Some(None),
            _ => None,
        }
    }

    /// Notes that a `run` is on its way into the chain.
    fn note_logged(&mut self, now: Instant, poll: &Poll, run @ &Run { span, .. }: &Run) {
        let read = Span::read_by(&poll.pdu).unwrap_or(span);
        let start = span.start.saturating_sub(1).max(read.start);
        let last = span.last.saturating_add(1).min(read.last);
        for address in self.within(Some(Span { start, last, ..span })) {
            let place = usize::from(address.at.1.wrapping_sub(span.start));
            let seen = run.seen.get(place).copied().map(u16::from_be_bytes);
            let Some(held) = address.under(poll.unit) else { continue };
            held.is_owed = seen.is_none() && (run.since.is_some() || held.is_owed);
            if run.seen.get(place) != run.expected.get(place) {
                held.rests_until = now + REST;
            }
            if seen.is_some() && seen != held.logged.or(held.value) {
                held.logged = seen;
                // Polls on several connections can end out of order.
                address.calm_from = now;
            }
        }
    }

    /// Where the addresses of `span` are, or all of them.
    fn places(&self, span: Option<Span>) -> Range<usize> {
        let Some(Span { table, start, last }) = span else { return 0..self.addresses.len() };
        let first = self.addresses.partition_point(|it| it.at < (table, start));
        first..self.addresses.partition_point(|it| it.at <= (table, last))
    }

    fn within(&mut self, span: Option<Span>) -> &mut [Address] {
        let places = self.places(span);
        &mut self.addresses[places]
    }
}

impl Address {
    fn under(&mut self, unit: u8) -> Option<&mut Held> {
        if self.units.len() < UNITS_MAX && self.units.iter().all(|it| it.unit != unit) {
            let (value, rival, logged, is_owed, rests_until) = Default::default();
            let known_at = Observed::NEVER;
            self.units.push(Held { unit, value, known_at, rival, logged, is_owed, rests_until });
        }
        self.units.iter_mut().find(|it| it.unit == unit)
    }

    /// Takes the chain's word on a unit's value, and says whether it was known to have it already.
    fn set(&mut self, unit: u8, value: Option<u16>, time: WallTime) -> bool {
        self.unsettle_aliases(unit, value);
        let Some(held) = self.under(unit) else { return false };
        let is_repeat = std::mem::replace(&mut held.value, value) == value && value.is_some();
        // Readers tell by this time whether any poll has shown the value.
        held.known_at = if is_repeat { held.known_at } else { time };
        (held.rival, held.logged) = (None, None);
        is_repeat
    }

    /// A unit has got `value`, so the ids that may be other names for it may have that too.
    fn unsettle_aliases(&mut self, unit: u8, value: Option<u16>) {
        let is_other_name = |it: &&mut Held| it.unit != unit && may_be_one_unit(it.unit, unit);
        for other in self.units.iter_mut().filter(is_other_name) {
            other.value.take_if(|it| Some(*it) != value);
        }
    }

    /// Takes the chain's word on what a poll showed.
    fn take_seen(&mut self, it: &Observed<'_>) {
        let place = usize::from(self.at.1 - it.address);
        let [seen, expected] = [it.seen, it.expected].map(|all| u16::from_be_bytes(all[place]));
        if seen != expected {
            self.unsettle_aliases(it.unit, Some(seen));
        }
        let Some(held) = self.under(it.unit) else { return };
        // A later record may be on its way already.
        held.logged.take_if(|it| *it == seen);
        (held.value, held.known_at, held.rival) = (Some(seen), it.time, None);
    }
}

impl Command {
    /// What it leaves at each address, unless that may be anything.
    fn values(&self) -> impl Fn(u16) -> Option<u16> {
        let write = qgate_modbus::Write::decode(&self.pdu).filter(|it| !it.is_wide());
        move |address| write?.left_at(address)?.try_into().ok()
    }
}

fn may_touch(changed: Option<Span>, span: Span) -> bool {
    changed.is_none_or(|it| it.overlaps(&span))
}

fn span_of(it: &Observed<'_>) -> Span {
    let table = if it.are_coils { Table::Coils } else { Table::HoldingRegisters };
    Span::new(table, it.address, it.seen.len() as u16)
}

#[cfg(test)]
mod tests;
