//! The commands that aren't known to have ended before the next one was sent.
//!
//! One leader sends a controller's commands one after the other. Between two leaders or two
//! controllers, only the record of a command's answer shows that it ended before a later one.

use std::rc::Rc;

use qgate_chain::WallTime;
use qgate_modbus::Span;
use serde::{Deserialize, Serialize};

use super::command::{Command, Deed, Verdict};
use super::device::Address;
use super::doubt::Doubt;
use super::ledger::Ledger;
use super::slot::{Bits, Cause, Held};
use super::stragglers::DELAY_MAX;

/// Further ones of a unit join its latest, which may then have left anything.
const COMMANDS_MAX: usize = 64;

/// Which later records a command may have run after.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub(crate) struct Overlap {
    /// The first that its own controller may have been sent before it had ended.
    pub(crate) overtaken_from: Option<u64>,
    /// That of its outcome. The outlines of 0.7.0 don't have it.
    pub(crate) ended_at: Option<u64>,
}

/// Those of one controller, but for the unanswered writes, which its slots keep as stragglers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Unended {
    /// It lacks those before this index.
    known_from: u64,
    all: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    cause: Rc<Cause>,
    unit: u8,
    /// It has none if it stands for several.
    deed: Option<Deed>,
    overlap: Overlap,
    /// The time of the last that it stands for.
    time: WallTime,
}

impl Overlap {
    /// Whether the command may have run after the one at `later`, which may have gone to another
    /// controller of its device.
    pub(crate) fn reaches(self, later: u64, is_other_controller: bool) -> bool {
        (is_other_controller || self.overtaken_from.is_some_and(|from| from <= later))
            && self.ended_at.is_some_and(|end| later < end)
    }
}

/// One that isn't known contradicts no other.
impl PartialEq for Overlap {
    fn eq(&self, other: &Self) -> bool {
        self.ended_at.zip(other.ended_at).is_none_or(|(one, other)| one == other)
    }
}

impl Unended {
    pub(super) fn unknown_before(len: u64) -> Self {
        Self { known_from: len, all: Vec::new() }
    }

    /// Takes in a command with its latest outcome.
    pub(super) fn note(&mut self, Command { cause, unit, deed, .. }: &Command, verdict: Verdict) {
        let Deed::Write(pdu, _) = deed else { return };
        self.all.retain(|it| it.cause.index != cause.index || it.deed.is_none());
        let only_sets = || deed.read().is_none() && Span::changed_by(pdu).is_some();
        let open = Overlap { overtaken_from: Some(cause.index), ended_at: Some(u64::MAX) };
        let overlap = match verdict {
            Verdict::Nothing => return,
            Verdict::Perhaps(doubt) if doubt.is_unanswered() && only_sets() => return,
            Verdict::Perhaps(_) if deed.resolution().may_be_running(pdu) => open,
            _ if cause.overlap.overtaken_from.is_none() && only_sets() => return,
            _ => cause.overlap,
        };
        let is_alike = |it: &Entry| {
            it.unit == *unit
                && it.overlap.overtaken_from.is_some() == overlap.overtaken_from.is_some()
        };
        let is_full = self.all.iter().filter(|it| is_alike(it)).count() >= COMMANDS_MAX;
        match self.all.iter_mut().rfind(|it| is_full && is_alike(it)) {
            Some(last) => {
                last.overlap.overtaken_from =
                    last.overlap.overtaken_from.min(overlap.overtaken_from);
                last.overlap.ended_at = last.overlap.ended_at.max(overlap.ended_at);
                (last.deed, last.time) = (None, last.time.max(cause.time));
                if cause.index < last.cause.index {
                    last.cause = Rc::clone(cause);
                }
            }
            None => {
                let (cause, deed, time) = (Rc::clone(cause), Some(deed.clone()), cause.time);
                self.all.push(Entry { cause, unit: *unit, deed, overlap, time });
            }
        }
    }

    /// Those under a unit id that `counts` which may have run after the writes behind `held`, each
    /// with what it may have left at that address.
    pub(super) fn after<'a>(
        &'a self,
        (held, at): (&'a Held, Address),
        is_other_controller: bool,
        counts: impl Fn(u8) -> bool,
    ) -> impl Iterator<Item = (&'a Cause, Option<Bits>)> {
        let is_later = move |it: &&Entry| {
            counts(it.unit)
                && [held.basis(), &held.last]
                    .iter()
                    .any(|own| it.may_follow(own, is_other_controller))
        };
        let left = move |it: &'a Entry| match &it.deed {
            Some(deed) => Some((&*it.cause, deed.leaves_at(at.table, at.number)?)),
            None => Some((&*it.cause, None)),
        };
        self.all.iter().filter(is_later).filter_map(left)
    }
}

/// Two that were begun at different records contradict each other only if one knows all.
impl PartialEq for Unended {
    fn eq(&self, other: &Self) -> bool {
        self.known_from != other.known_from || self.all == other.all
    }
}

impl Entry {
    fn may_follow(&self, later: &Cause, is_other_controller: bool) -> bool {
        self.cause.index < later.index
            && self.overlap.reaches(later.index, is_other_controller)
            && later.time.since(self.time) < DELAY_MAX
    }
}

impl Doubt {
    /// Whether it is that of a write which may still be on its way.
    pub(super) fn is_unanswered(self) -> bool {
        matches!(self, Self::Pending | Self::InDoubt | Self::NoAnswer)
    }
}

impl Ledger {
    /// Forgets those that can have run after no write on which a value rests, or is yet to rest.
    pub(super) fn forget_ended(&mut self) {
        if self.devices.iter().all(|it| it.unended.all.is_empty()) {
            return;
        }
        let slots = self.devices.iter().flat_map(|it| it.slots());
        let held = slots.filter_map(|it| it.1.held.as_ref());
        let causes = held.flat_map(|it| it.oldest.iter().chain([&it.last]));
        let mut causes = Vec::from_iter(causes.chain(self.unsettled()).cloned());
        causes.sort_unstable_by_key(|it| it.index);
        for device in &mut self.devices {
            device.unended.all.retain(|it| {
                match causes.get(causes.partition_point(|next| next.index <= it.cause.index)) {
                    Some(next) => it.may_follow(next, true),
                    None => it.overlap.reaches(self.len, true),
                }
            });
        }
    }
}
