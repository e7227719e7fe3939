//! The unanswered writes that a device may run after a later, confirmed one, as in a state.

use std::sync::Arc;

use qgate_chain::{Answer, Outcome, Record, WallTime, Write};
use qgate_modbus::Span;

use super::item::Resolution;
use super::outcomes::{Resolved, Resolver};
use crate::error::Error;
use crate::state::{DELAY_MAX, Wiring};

/// More different ones count as one that may leave anything.
const WRITES_MAX: usize = 256;

/// Those of the last minute of some records.
#[derive(Clone, Default)]
pub(crate) struct Unanswered {
    writes: Vec<Straggler>,
    /// The time of the last one that it knows nothing else of.
    unknown_at: Option<WallTime>,
}

#[derive(Clone)]
struct Straggler {
    time: WallTime,
    /// Its controller, its unit and its PDU.
    command: Arc<(String, u8, Vec<u8>)>,
}

impl Unanswered {
    /// Those before a run. Damage there may hide any.
    pub(super) fn before(resolver: &Resolver, resolved: &Resolved) -> Self {
        let mut sent = resolved.writes().filter(|it| !it.2.had_no_effect(it.1.pdu));
        let Some((_, Write { time, .. }, _)) = sent.next() else { return Self::default() };
        let read = Self::read_before(resolver, resolved.run.range().start, time);
        read.unwrap_or(Self { writes: Vec::new(), unknown_at: Some(time) })
    }

    fn read_before(resolver: &Resolver, end: u64, time: WallTime) -> Result<Self, Error> {
        let mut all = Self::default();
        for first in Vec::from_iter(resolver.chain.segments(0..end)).into_iter().rev() {
            for (run, scope) in
                resolver.chain.scopes(first)?.into_iter().rev().filter(|it| it.0 < end)
            {
                if time.since(scope.latest) >= DELAY_MAX {
                    return Ok(all);
                }
                let own = resolver.unanswered(run)?;
                all.unknown_at = all.unknown_at.max(own.unknown_at);
                own.writes.iter().for_each(|it| all.add(it.clone()));
            }
        }
        Ok(all)
    }

    pub(super) fn of(resolved: &Resolved) -> Self {
        let mut all = Self::default();
        resolved.writes().for_each(|(_, write, resolution)| all.note(&write, resolution));
        all
    }

    /// Takes in the next write, and gives those of its addresses that one of them may change after it.
    pub(crate) fn follow(
        &mut self,
        write: &Write<'_>,
        resolution: &Resolution,
        wiring: &Wiring,
    ) -> Vec<Span> {
        let mut undone = Vec::new();
        if (!self.writes.is_empty() || self.unknown_at.is_some())
            && resolution.answer(write.pdu).is_some()
            && !resolution.had_no_effect(write.pdu)
            && let Some(own) = qgate_modbus::Write::decode(write.pdu)
        {
            let is_recent = |time| write.time.since(time) < DELAY_MAX;
            let reaches = |(controller, unit, _): &&(String, u8, Vec<u8>)| {
                wiring.first_name(controller) == wiring.first_name(write.controller)
                    && wiring.may_be_one_unit(controller, [*unit, write.unit])
            };
            let recent = self.writes.iter().filter(|it| is_recent(it.time));
            let others = recent.map(|it| &*it.command).filter(reaches);
            let others = Vec::from_iter(others.filter_map(|it| qgate_modbus::Write::decode(&it.2)));
            let may_change = |it: &Span| {
                self.unknown_at.is_some_and(is_recent)
                    || others.iter().any(|other| {
                        other.span.overlaps(it) && other.left_at(it.start) != own.left_at(it.start)
                    })
            };
            let Span { table, start, last } = own.span;
            undone.extend((start..=last).map(|at| Span::new(table, at, 1)).filter(may_change));
        }
        self.note(write, resolution);
        undone
    }

    fn note(&mut self, write: &Write<'_>, resolution: &Resolution) {
        if let Some(Outcome::InDoubt | Outcome::Forwarded { answer: Answer::Unknown, .. }) =
            resolution.outcome
        {
            self.writes.retain(|it| write.time.since(it.time) < DELAY_MAX);
            let command = Arc::new((write.controller.to_owned(), write.unit, write.pdu.to_vec()));
            self.add(Straggler { time: write.time, command });
        }
    }

    fn add(&mut self, new: Straggler) {
        match self.writes.iter_mut().find(|it| it.command == new.command) {
            Some(known) => known.time = known.time.max(new.time),
            None => self.writes.push(new),
        }
        if self.writes.len() > WRITES_MAX {
            self.unknown_at = self.unknown_at.max(self.writes.drain(..).map(|it| it.time).max());
        }
    }
}

impl Resolved {
    /// Each write with its index.
    pub(super) fn writes(&self) -> impl Iterator<Item = (u64, Write<'_>, &Resolution)> {
        self.run.iter().filter_map(|linked| match linked.record() {
            Record::Write(write) => Some((linked.index, write, self.of(linked.index))),
            _ => None,
        })
    }
}
