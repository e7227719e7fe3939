//! The commands that a device may run after a later, confirmed one, as in a state.

use std::sync::Arc;

use qgate_chain::{Record, WallTime, Write};
use qgate_history::block_of;
use qgate_modbus::Span;

use super::item::Resolution;
use super::outcomes::{Resolved, Resolver};
use crate::error::Error;
use crate::state::{Bits, DELAY_MAX, Deed, Overlap, Wiring};

/// More different ones count as one that may leave anything.
const WRITES_MAX: usize = 256;

/// Those of the last minute of some records.
#[derive(Clone, Default)]
pub(crate) struct Unanswered {
    writes: Vec<Straggler>,
    /// Those whose answers are logged only after the next record.
    under_way: Vec<(Overlap, Straggler)>,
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
    pub(super) fn before(resolver: &Resolver, resolved: &Resolved, wiring: &Wiring) -> Self {
        let mut sent = resolved.writes().filter(|it| !it.2.had_no_effect(it.1.pdu));
        let Some((_, Write { time, .. }, _)) = sent.next() else { return Self::default() };
        let read = Self::read_before(resolver, (resolved.run.range().start, time), wiring);
        read.unwrap_or(Self { unknown_at: Some(time), ..Self::default() })
    }

    fn read_before(
        resolver: &Resolver,
        (end, time): (u64, WallTime),
        wiring: &Wiring,
    ) -> Result<Self, Error> {
        let mut all = Self::default();
        let twins_from =
            if wiring.has_twins() { block_of(resolver.settled_from(end)) } else { end };
        for first in Vec::from_iter(resolver.chain.segments(0..end)).into_iter().rev() {
            for (run, scope) in
                resolver.chain.scopes(first)?.into_iter().rev().filter(|it| it.0 < end)
            {
                if time.since(scope.latest) >= DELAY_MAX {
                    return Ok(all);
                }
                let own = match run < twins_from {
                    true => resolver.unanswered(run)?,
                    false => Self::of(&resolver.resolve(resolver.chain.run(run)?)?, wiring).into(),
                };
                all.unknown_at = all.unknown_at.max(own.unknown_at);
                own.writes.iter().for_each(|it| all.add(it.clone()));
                all.under_way
                    .extend(own.under_way.iter().filter(|it| it.0.reaches(end, true)).cloned());
            }
        }
        Ok(all)
    }

    pub(super) fn of(resolved: &Resolved, wiring: &Wiring) -> Self {
        let mut all = Self::default();
        resolved.writes().for_each(|it| all.note((it.0, &it.1, it.2), wiring));
        all
    }

    /// Whether the next write may have found one of its addresses without an earlier write's value.
    pub(crate) fn may_overtake(&self, index: u64, write: &Write<'_>) -> bool {
        let mut earlier = self.under_way.iter().filter(|it| it.0.reaches(index, false));
        earlier.any(|(_, Straggler { command, .. })| {
            let spans = Span::changed_by(&command.2).zip(Span::changed_by(write.pdu));
            command.0 == write.controller && spans.is_none_or(|(one, other)| one.overlaps(&other))
        })
    }

    /// Takes in the next write, and gives those of its addresses that one of them may change after it.
    pub(crate) fn follow(
        &mut self,
        (index, write, resolution): (u64, &Write<'_>, &Resolution),
        wiring: &Wiring,
    ) -> Vec<Span> {
        let mut undone = Vec::new();
        if (!self.writes.is_empty() || !self.under_way.is_empty() || self.unknown_at.is_some())
            && resolution.answer(write.pdu).is_some()
            && !resolution.had_no_effect(write.pdu)
            && let Some(own) = qgate_modbus::Write::decode(write.pdu)
        {
            let is_recent = |time| write.time.since(time) < DELAY_MAX;
            let reaches = |(controller, unit, _): &&(String, u8, Vec<u8>)| {
                wiring.first_name(controller) == wiring.first_name(write.controller)
                    && wiring.may_be_one_unit(controller, [*unit, write.unit])
            };
            let under_way = self.under_way.iter();
            let under_way =
                under_way.filter(|it| it.0.reaches(index, it.1.command.0 != write.controller));
            let recent =
                self.writes.iter().chain(under_way.map(|it| &it.1)).filter(|it| is_recent(it.time));
            let others = recent.map(|it| &*it.command).filter(reaches);
            let others = Vec::from_iter(others.map(|it| Deed::Write(it.2.clone(), None)));
            let may_change = |&Span { table, start, .. }: &Span| {
                let mut left = others.iter().filter_map(|other| other.leaves_at(table, start));
                self.unknown_at.is_some_and(is_recent)
                    || left.any(|it| it != own.left_at(start).map(Bits::whole))
            };
            let Span { table, start, last } = own.span;
            undone.extend((start..=last).map(|at| Span::new(table, at, 1)).filter(may_change));
        }
        self.note((index, write, resolution), wiring);
        undone
    }

    fn note(
        &mut self,
        (index, write, resolution): (u64, &Write<'_>, &Resolution),
        wiring: &Wiring,
    ) {
        let straggler = || {
            let command = Arc::new((write.controller.to_owned(), write.unit, write.pdu.to_vec()));
            Straggler { time: write.time, command }
        };
        self.under_way.retain(|it| it.0.reaches(index + 1, true));
        if resolution.may_be_running(write.pdu) {
            self.writes.retain(|it| write.time.since(it.time) < DELAY_MAX);
            self.add(straggler());
        } else if (resolution.overlap.overtaken_from.is_some()
            || !wiring.twins(write.controller).is_empty())
            && !resolution.had_no_effect(write.pdu)
        {
            self.under_way.push((resolution.overlap, straggler()));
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
