//! A history with its requests, records and deliveries joined up.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use qgate_chain::{DropReason, Outcome, Receipt, Record, Statement, Write, WriteRef};

use super::{Census, Remark};
use crate::NodeIndex;
use crate::address::Shared;
use crate::clock::{Time, ms};
use crate::history::{Cell, Delivery, History, Process, Request, Stop};
use crate::name::Name;

/// A cell that no fault disturbs for this long has a leader, and has logged what its nodes know.
const SETTLING: Duration = ms(400);
/// A possible resend or a read-back may wait for the longest timeout that a plant here has.
const WAIT_MAX: Duration = ms(1_000);

pub(super) struct Evidence<'a> {
    pub(super) history: &'a History,
    /// Each cell's records, as far as they can be decoded.
    pub(super) records: Vec<Vec<Record<'a>>>,
    /// Each write in a chain, by cell and index.
    pub(super) writes: BTreeMap<(usize, u64), Logged<'a>>,
    /// For each request, the cell and index of every record that stands for it.
    pub(super) places: Vec<Vec<(usize, u64)>>,
    /// Each with the number of its request.
    remarks: RefCell<BTreeSet<(Remark, usize)>>,
}

/// A write in a chain.
pub(super) struct Logged<'a> {
    pub(super) id: WriteRef,
    pub(super) write: Write<'a>,
    /// The request that it names, with its number.
    pub(super) request: Option<(usize, &'a Request)>,
    /// Its first arrival at the controller, with its place among all deliveries.
    pub(super) delivery: Option<(usize, &'a Delivery)>,
    pub(super) outcomes: Vec<Outcome<&'a [u8]>>,
    /// The index of the record that holds its last outcome.
    pub(super) settled_at: Option<u64>,
    /// Its receipts, each after the index of the record that holds it.
    pub(super) receipts: Vec<(u64, Receipt)>,
    /// The index of the write that its leader judged it to repeat.
    pub(super) repeats: Option<u64>,
    /// The node that appended it.
    pub(super) appender: Option<NodeIndex>,
    /// Whether the cell was using its source address, which takes away every excuse for disorder.
    pub(super) is_from_source_address: bool,
}

impl Logged<'_> {
    pub(super) fn is_dropped_as(&self, reason: DropReason) -> bool {
        self.outcomes.contains(&Outcome::Dropped(reason))
    }
}

impl<'a> Evidence<'a> {
    pub(super) fn new(history: &'a History) -> Self {
        let decode = |cell: &'a Cell| {
            cell.chain().iter().map_while(|entry| Record::decode(&entry.body).ok()).collect()
        };
        let mut evidence = Self {
            history,
            records: history.cells.iter().map(decode).collect(),
            writes: BTreeMap::new(),
            remarks: RefCell::default(),
            places: vec![Vec::new(); history.requests.len()],
        };
        let sources = history.requests.iter().enumerate();
        let sources = sources.map(|(number, request)| (request.name(), number)).collect();
        (0..history.cells.len()).for_each(|cell| evidence.read_chain(cell, &sources));
        for (place, delivery) in history.deliveries.iter().enumerate() {
            let Some(id) = delivery.write else { continue };
            let logged = evidence.writes.get_mut(&(delivery.cell, id.index));
            if let Some(logged) = logged.filter(|logged| logged.id == id) {
                logged.delivery.get_or_insert((place, delivery));
            }
        }
        evidence
    }

    pub(super) fn count(&self, what: &'static str, request: usize) {
        self.remarks.borrow_mut().insert((Remark::Count(what), request));
    }

    /// Counts an excuse for a request if it `applies`, and says whether it does.
    pub(super) fn excuses(&self, why: &'static str, request: usize, applies: bool) -> bool {
        if applies {
            self.remarks.borrow_mut().insert((Remark::Excuse(why), request));
        }
        applies
    }

    pub(super) fn census(self) -> Census {
        let mut census = Census::new();
        self.remarks.take().into_iter().for_each(|(it, _)| *census.entry(it).or_default() += 1);
        census
    }

    /// The write record of a request.
    pub(super) fn write_of(&self, request: usize) -> Option<&Logged<'a>> {
        self.writes.get(self.places[request].first()?)
    }

    /// Whether a request was logged as a resend that is due the first answer.
    pub(super) fn is_replayed(&self, request: usize) -> bool {
        self.write_of(request).is_some_and(|it| it.is_dropped_as(DropReason::Replayed))
    }

    /// Whether a write met a stall that the promise of order assumes away. That is one beyond
    /// `transit_max`.
    pub(super) fn defeats_order(&self, logged: &Logged<'_>) -> bool {
        let (Some((number, request)), Some((_, got))) = (logged.request, logged.delivery) else {
            return false;
        };
        if !got.stalled || logged.is_from_source_address {
            return false;
        }
        let (history, expired) = (self.history, request.arrived + self.history.deadline);
        // The engine counts from the last moment at which the write could leave, on its own clock.
        let is_beyond = got.arrived + history.deadline / 5
            > expired + history.transit_max.mul_f64(0.99)
            && got.arrived - got.sent > history.transit_max;
        self.excuses("order: a stall outlasted transit_max_ms", number, is_beyond)
    }

    /// Whether a device without ids owed the answer to such a write as `got` left, or has stayed an
    /// answer behind since. The sender of `got` then takes that answer for its own.
    pub(super) fn is_one_behind(&self, got: &Delivery) -> bool {
        let is_stray = |it: &Delivery| {
            let logged = it.write.and_then(|write| self.writes.get(&(it.cell, write.index)));
            logged.is_some_and(|logged| self.defeats_order(logged))
        };
        let earlier = self.history.deliveries.iter().take_while(|it| !std::ptr::eq(*it, got));
        let mut owed_until = None;
        for it in earlier.filter(|it| it.controller == got.controller) {
            if is_stray(it) || Some(it.sent) <= owed_until {
                owed_until = Some(it.returned_at.unwrap_or(it.answered_at));
            }
        }
        self.history.lacks_ids && Some(got.sent) <= owed_until
    }

    /// Bug 1082: a broadcast holds its controller for as long as that keeps its acknowledgement back.
    pub(super) fn follows_a_broadcast(&self, write: &Request) -> bool {
        let history = self.history;
        self.forwarded().any(|(_, other, got)| {
            other.is_broadcast
                && other.controller == write.controller
                && history.ack_delay > history.deadline
                && got.sent < write.arrived + history.deadline
                && write.arrived < got.arrived + history.ack_delay
        })
    }

    /// Whether a slow device had yet to answer a write that had expired unacknowledged. A later
    /// acknowledgement doesn't end that hold.
    pub(super) fn follows_a_slow_write(&self, write: &Request) -> bool {
        let history = self.history;
        self.forwarded().any(|(_, other, got)| {
            let answered_at = got.returned_at.unwrap_or(Time::MAX);
            let expired = other.arrived + history.deadline * 4 / 5;
            other.controller == write.controller
                && !history.scan.is_zero()
                && expired < answered_at.min(got.arrived + history.ack_delay)
                && got.sent < write.arrived + history.deadline
                && write.arrived < answered_at
        })
    }

    /// Each logged write that reached a controller, with its request.
    pub(super) fn forwarded(&self) -> impl Iterator<Item = (usize, &'a Request, &'a Delivery)> {
        self.writes.values().filter_map(|logged| {
            let (number, request) = logged.request?;
            Some((number, request, logged.delivery?.1))
        })
    }

    /// Each leader that lost a cell's lead, with the time at which its successor first committed.
    pub(super) fn changes_of_leader(&self, cell: usize) -> impl Iterator<Item = (&'a str, Time)> {
        let mut current = None;
        (0..).zip(&self.records[cell]).filter_map(move |(index, record)| {
            let Record::Term { leader, .. } = *record else { return None };
            current.replace(leader).zip(self.history.cells[cell].committed_at(index))
        })
    }

    /// Whether a request's node read it, and didn't crash before it could deal with it.
    pub(super) fn is_owed(&self, request: &Request) -> bool {
        request.taken && self.had_time_for(request)
    }

    /// Whether a request's node didn't crash before it could deal with it.
    pub(super) fn had_time_for(&self, request: &Request) -> bool {
        let due = request.arrived.saturating_add(WAIT_MAX);
        let ended = request.replies.first().map_or(due, |(at, _)| *at);
        self.had_time_to_log(request.process, ended)
    }

    /// Whether a process that learned something at `since` could bring it into the chain. A crash
    /// excuses it only if the cell was never left in peace before then, or before it was replaced.
    pub(super) fn had_time_to_log(&self, process: usize, since: Time) -> bool {
        let (own, later) = self.history.processes[process..].split_first().expect("it ran");
        // A planned stop leaves the rest on its disk, which is scrapped if its machine is replaced.
        let replaces = |it: &Process| it.name == own.name && Some(it.started_at) < own.stopped_at;
        let keeps_disk = own.stop == Some(Stop::Drained) && !later.iter().any(replaces);
        own.stop.is_none() || keeps_disk || self.has_settled(process, since)
    }

    /// Whether the cell had time to settle, with no fault in force, while a process was its member.
    pub(super) fn has_settled(&self, process: usize, from: Time) -> bool {
        let (own, later) = self.history.processes[process..].split_first().expect("it ran");
        let successor = later.iter().find(|it| it.node == own.node).map(|it| it.started_at);
        let until = own.stopped_at.into_iter().chain(successor).min().unwrap_or(Time::MAX);
        let ends = self.history.faults_in(from..until).map(|(_, during)| during.end);
        ends.chain([from]).any(|start| {
            let calm = start.saturating_add(ms(1))..start.saturating_add(SETTLING);
            // A cell that waits for an operator has no fault in force, and no quorum either.
            let has_quorum = |cell: &Cell| {
                let since = &cell.commits[cell.commits.partition_point(|it| it.at < calm.start)..];
                let mut soon = since.iter().take_while(|it| it.at < calm.end - SETTLING / 2);
                soon.any(|it| it.node == own.node)
            };
            calm.end < until
                && self.history.faults_in(calm.clone()).next().is_none()
                && self.history.cells.iter().all(has_quorum)
        })
    }

    fn read_chain(&mut self, cell: usize, sources: &BTreeMap<(SocketAddr, u32), usize>) {
        let chain = self.history.cells[cell].chain();
        let (mut appender, mut is_from_source_address) = (None, false);
        for ((index, record), entry) in (0..).zip(&self.records[cell]).zip(chain) {
            match *record {
                Record::Write(write) => {
                    let id = WriteRef { index, tag: entry.hash.tag() };
                    let number = Request::name_in(&write).and_then(|name| sources.get(&name));
                    number.inspect(|&&number| self.places[number].push((cell, index)));
                    let request = number.map(|&number| (number, &self.history.requests[number]));
                    let logged = Logged {
                        id,
                        write,
                        request,
                        delivery: None,
                        outcomes: Vec::new(),
                        settled_at: None,
                        receipts: Vec::new(),
                        repeats: None,
                        appender,
                        is_from_source_address,
                    };
                    self.writes.insert((cell, index), logged);
                }
                Record::Outcomes(list) => {
                    list.statements().for_each(|it| take(&mut self.writes, cell, index, it));
                }
                Record::Address { address, holder, .. }
                    if address == (Shared::Source { cell }).ip() =>
                {
                    is_from_source_address = holder == "(leader)";
                    // A cell that gives the address up has only its holds for the writes in transit.
                    for (_, open) in self.writes.range_mut((cell, 0)..(cell, index)) {
                        open.is_from_source_address &=
                            is_from_source_address || !open.outcomes.is_empty();
                    }
                }
                Record::Term { leader, .. } => appender = Name::parse(leader).map(|name| name.node),
                _ => {}
            }
        }
    }
}

/// Notes what the record at `index` says of earlier writes.
fn take<'a>(
    writes: &mut BTreeMap<(usize, u64), Logged<'a>>,
    cell: usize,
    index: u64,
    statement: Statement<'a>,
) {
    let mut change =
        |of, how: &dyn Fn(&mut Logged<'a>)| _ = writes.entry((cell, of)).and_modify(how);
    match statement {
        Statement::Outcome(of, outcome) => change(of, &|write| {
            write.outcomes.push(outcome);
            write.settled_at = Some(index);
        }),
        Statement::Repeat { write, of } => change(write, &|write| write.repeats = Some(of)),
        Statement::Receipts(group) => {
            group
                .indexes()
                .for_each(|of| change(of, &|it| it.receipts.push((index, group.receipt))));
        }
    }
}
