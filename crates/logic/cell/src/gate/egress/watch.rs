//! Logs the changes that polls show at the addresses in `watch`, and that no write explains.
//!
//! Every node folds the committed chain into the value that each such address should hold. The leader
//! judges each poll's answer by one rule: **a value is logged if it isn't that one, and nothing in
//! the log can have put it there.** Where the chain gives no value, the first poll does.
//!
//! A value may span several registers, so the changes in one answer are logged all or not at all.
//!
//! The leader appends the record itself and offers it to no other. So it commits only if no other
//! leader has written meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use qgate_chain::{
    BODY_BYTES_MAX, Names, Observed, Opened, Outcome, Record, Topic, WallTime, may_set_values,
};
use qgate_consensus::{Consensus, Instant, Log, Now};
use qgate_controller::Poll;
use qgate_modbus::{Exception, Span, Table, is_usual_answer, may_be_one_unit, reply_length};
use qgate_types::Pdu;

use super::Controllers;
use crate::config::ControllerConfig;
use crate::gate::Gate;
use crate::host::Host;

/// A logged address sets off no other record for this time.
const REST: Duration = Duration::from_secs(10);
/// A cell logs one change in this time, after a burst.
const RECORD_GAP: Duration = Duration::from_millis(200);
const BURST: u32 = 64;
/// A write that wasn't confirmed may run for this long after it has left the network.
const DOUBT: Duration = Duration::from_secs(60);
/// More such writes count as one that may leave anything.
const DOUBTS_MAX: usize = 64;
/// The unit ids that are followed at one address.
const UNITS_MAX: usize = 32;
/// The registers of one number lie no further apart.
const NUMBER_REACH: u16 = 3;
/// The addresses in one record. Each takes four bytes, and one poll can show 2,000 coils.
const RUN_MAX: usize = BODY_BYTES_MAX / 8;

/// The watches on one cell's controllers.
#[derive(Default)]
pub(crate) struct Watches {
    all: Vec<Watch>,
    /// How many records have been folded in.
    len: u64,
    /// When the records so far would have been logged without a burst.
    paced_at: Instant,
}

struct Watch {
    slot: usize,
    config: ControllerConfig,
    /// The names of the cell's controllers on its host, which a passed connection can reach.
    neighbours: Vec<String>,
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
    /// It was last known to hold that then.
    known_at: WallTime,
    /// What another unit has got since. Many devices ignore the id.
    rival: Option<u16>,
    /// The value that this leader has logged, until that record is folded in.
    logged: Option<u16>,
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

/// Neighbouring addresses that have changed.
struct Change {
    span: Span,
    since: WallTime,
    expected: Vec<[u8; 2]>,
    seen: Vec<[u8; 2]>,
}

impl Gate {
    /// Judges the answer to a poll that hasn't ended yet, and says whether that appended a record.
    pub(crate) fn watch_poll(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        slot: usize,
        (poll, answer): (&Poll, &[u8]),
    ) -> bool {
        let (Watches { all, len, paced_at }, now) = (&mut self.egress.watches, host.now);
        let Some(watch) = all.iter_mut().find(|it| it.slot == slot) else { return false };
        let (controller, log) = (&self.egress.controllers[slot], consensus.log());
        let Some(sent_at) = controller.sent_at(poll) else { return false };
        if !consensus.is_open_in(consensus.term())
            || consensus.must_note_loss()
            // A write that is earlier in the chain could still undo what the record says.
            || controller.is_held()
            || watch.is_blind(now.instant, log, controller.has_unanswered_write())
        {
            return false;
        }
        let (changes, len_before) = (watch.compare(now, sent_at, poll, answer), log.len());
        let is_spent = |paced_at: Instant| paced_at >= now.instant + RECORD_GAP * BURST;
        if is_spent(*paced_at)
            || self.ingress.relay.has_outgoing()
            || changes.iter().any(|it| watch.may_be_explained(log, *len..len_before, it.span))
        {
            return false;
        }
        for Change { span, since, expected, seen } in changes {
            // A coil is a whole value, and one poll can show a thousand changes of them.
            if span.table == Table::Coils && is_spent(*paced_at) {
                break;
            }
            *paced_at = now.instant.max(*paced_at) + RECORD_GAP;
            let held = watch.within(Some(span)).iter_mut().filter_map(|it| it.under(poll.unit));
            for (held, &seen) in held.zip(&seen) {
                (held.logged, held.rests_until) =
                    (Some(u16::from_be_bytes(seen)), now.instant + REST);
            }
            let record = Record::Observed(Observed {
                origin: host.origin(self.ingress.relay.take_sequence()),
                time: now.wall,
                since: since.min(now.wall),
                controller: &watch.config.name,
                unit: poll.unit,
                are_coils: span.table == Table::Coils,
                address: span.start,
                expected: &expected,
                seen: &seen,
            });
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
            let on_host = others.filter(|it| host_of(it) == host_of(&config));
            let neighbours = on_host.map(|it| it.name.to_string()).collect();
            let is_same = |Watch { config: it, .. }: &mut Watch| {
                (&it.name, it.id, &it.watch) == (&config.name, config.id, &config.watch)
            };
            let kept = old.extract_if(.., is_same).next();
            let watch = kept.unwrap_or_else(|| Watch::new(config.clone()));
            self.all.push(Watch { slot, config, neighbours, ..watch });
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
        let (slot, neighbours, known_from, open, confirmed, doubts, passages) = Default::default();
        Self { slot, config, neighbours, addresses, known_from, open, confirmed, doubts, passages }
    }

    /// Goes on at the record `from`, without those before it.
    fn begin(&mut self, now: Instant, from: u64) {
        self.known_from = Some((from, now));
        self.passages.clear();
        for command in std::mem::take(&mut self.open).into_values() {
            self.doubt(now, command);
        }
        if from > 0 {
            self.forget(now);
        }
    }

    fn has_missed(&self, index: u64) -> bool {
        self.known_from.is_none_or(|(from, _)| index < from)
    }

    fn is_reached_by(&self, opened: &Opened<'_>) -> bool {
        may_set_values(opened) && self.neighbours.iter().any(|it| it == opened.controller)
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
                    let seen = u16::from_be_bytes(it.seen[usize::from(address.at.1 - it.address)]);
                    address.set(it.unit, Some(seen), it.time);
                    address.under(it.unit).into_iter().for_each(|it| it.rests_until = now + REST);
                }
            }
            // What the last leader logged has been folded in by now, or is lost.
            Record::Term { .. } => {
                let all = self.addresses.iter_mut().flat_map(|it| &mut it.units);
                all.for_each(|it| it.logged = None);
            }
            Record::Opened(it) if self.is_reached_by(&it) => {
                self.passages.insert(index);
            }
            Record::Closed(it) if self.passages.remove(&it.of) || self.has_missed(it.of) => {
                self.forget(now)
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
                self.forget(now);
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

    /// Whether a passed connection, or a write that it has missed, may change anything just now.
    fn is_blind(&self, now: Instant, log: &Log, has_unanswered_write: bool) -> bool {
        let Some((from, began_at)) = self.known_from else { return true };
        let chain = log.applied();
        !self.passages.is_empty()
            || chain.passages().first().is_some_and(|it| it.index < from)
            || chain.open().next().is_some_and(|it| it.index < from)
            || from > 0 && has_unanswered_write && now < began_at + self.config.transit_max + DOUBT
    }

    /// Takes in a poll's values, and gives those that the folded records don't explain.
    fn compare(&mut self, now: Now, sent_at: Instant, poll: &Poll, answer: &[u8]) -> Vec<Change> {
        let (mut changes, mut is_due) = (Vec::<Change>::new(), false);
        let is_whole = reply_length(&poll.pdu) == Some(answer.len()) && answer[0] == poll.pdu[0];
        let Some(read) = Span::read_by(&poll.pdu).filter(|_| is_whole) else { return changes };
        self.end_doubts(now.instant);
        let (places, polled_at) = (self.places(Some(read)), now.back_at(sent_at).wall);
        // Those that differ from what the chain says or is about to say, but can't be judged yet.
        let mut unjudged = Vec::new();
        for address in &mut self.addresses[places] {
            let ((table, number), is_calm) = (address.at, address.calm_from < sent_at);
            let (span, offset) = (Span::new(table, number, 1), usize::from(number - read.start));
            let seen = match table {
                Table::Coils => u16::from(answer[2 + offset / 8] >> (offset % 8) & 1),
                _ => u16::from_be_bytes([answer[2 + 2 * offset], answer[3 + 2 * offset]]),
            };
            let Some(held) = address.under(poll.unit) else { continue };
            let is_written = || self.open.values().any(|it| may_touch(it.span, span));
            if held.logged.or(held.value).is_some_and(|it| it != seen)
                && (!is_calm || held.logged.is_some() || is_written())
            {
                unjudged.push(number);
            }
            if !is_calm {
                continue;
            } else if held.value == Some(seen) {
                (held.known_at, held.rival) = (polled_at, None);
                continue;
            }
            if held.logged == Some(seen) || is_written() {
                continue;
            }
            let may_leave_it = |(_, it): &(Instant, Command)| {
                may_touch(it.span, span) && it.values()(number).is_none_or(|it| it == seen)
            };
            let is_explained = held.rival == Some(seen) || self.doubts.iter().any(may_leave_it);
            let Some(expected) = held.value.filter(|_| !is_explained) else {
                (held.value, held.known_at, held.rival) = (Some(seen), polled_at, None);
                // Polls on several connections can end out of order.
                address.calm_from = now.instant;
                continue;
            };
            is_due |= held.rests_until <= sent_at;
            if changes
                .last()
                .is_none_or(|it| it.span.last + 1 != number || it.seen.len() == RUN_MAX)
            {
                let (since, (expected, seen)) = (held.known_at, Default::default());
                changes.push(Change { span, since, expected, seen });
            }
            let change = changes.last_mut().expect("there is one now");
            (change.span.last, change.since) = (number, change.since.min(held.known_at));
            change.expected.push(expected.to_be_bytes());
            change.seen.push(seen.to_be_bytes());
        }
        let is_part = |Change { span, .. }: &Change| {
            let near =
                span.start.saturating_sub(NUMBER_REACH)..=span.last.saturating_add(NUMBER_REACH);
            span.table != Table::Coils && unjudged.iter().any(|it| near.contains(it))
        };
        if is_due && !changes.iter().any(is_part) { changes } else { Vec::new() }
    }

    /// Whether one of the records that aren't folded in yet bears on `span`.
    fn may_be_explained(&self, log: &Log, unfolded: Range<u64>, span: Span) -> bool {
        unfolded.filter_map(|index| log.get(index)).any(|entry| match entry.record() {
            Record::Write(it) => {
                it.controller == self.config.name && may_touch(Span::changed_by(it.pdu), span)
            }
            Record::Observed(it) => {
                it.controller == self.config.name && span_of(&it).overlaps(&span)
            }
            Record::Opened(it) => self.is_reached_by(&it),
            Record::Layout { .. } => true,
            Record::Note { topic, .. } => topic == Topic::LossAccepted,
            _ => false,
        })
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
            let (value, known_at, rival, logged, rests_until) = Default::default();
            self.units.push(Held { unit, value, known_at, rival, logged, rests_until });
        }
        self.units.iter_mut().find(|it| it.unit == unit)
    }

    /// Takes the chain's word on a unit's value, and says whether it was known to have it already.
    fn set(&mut self, unit: u8, value: Option<u16>, time: WallTime) -> bool {
        let is_other_name = |it: &&mut Held| it.unit != unit && may_be_one_unit(it.unit, unit);
        for other in self.units.iter_mut().filter(is_other_name) {
            other.value.take_if(|it| Some(*it) != value);
        }
        let Some(held) = self.under(unit) else { return false };
        (held.known_at, held.rival, held.logged) = (time, None, None);
        std::mem::replace(&mut held.value, value) == value && value.is_some()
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
