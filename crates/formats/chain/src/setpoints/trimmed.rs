//! The writes that another host has overwritten. Their own may have lost a later one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::marks::{Change, Effect, Mark, Marks, Place};
use super::writers::Writer;

/// Each host's last write to such an address, by the host's digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Trimmed {
    /// These need a proof, since their host has a setpoint in place.
    needed: BTreeMap<u64, Marks>,
    /// These do once it writes one again, unless it has closed their connection in order.
    idle: BTreeMap<u64, Marks>,
}

impl Trimmed {
    /// Those of one controller that need a proof.
    pub(super) fn of(&self, controller: u64) -> impl Iterator<Item = (Place, &Mark)> {
        self.needed.values().flat_map(move |it| it.of(controller))
    }

    /// A copy of all of its own.
    pub(super) fn only(&self, controller: u64) -> Self {
        let only = |all: &BTreeMap<u64, Marks>| {
            all.iter().map(|(&host, it)| (host, it.only(controller))).collect()
        };
        Self { needed: only(&self.needed), idle: only(&self.idle) }
    }

    pub(super) fn hosts(&mut self) -> impl Iterator<Item = &mut Marks> {
        self.needed.values_mut().chain(self.idle.values_mut())
    }

    /// Gives `marks` the outcome of a write to followed addresses, and keeps what that overwrites.
    /// The controller's last refusal of a start has the index `refused_at`.
    pub(super) fn record(
        &mut self,
        marks: &mut Marks,
        (change, effect): (&Change, Effect),
        refused_at: u64,
        follows: impl Fn(&Place) -> bool,
    ) {
        let (controller, own) = (change.place.controller, change.writer.host());
        let has_proof = |it: &Writer| it.is_open() || it.serves_closed(change.index);
        if let Some(idle) = self.idle.get_mut(&own) {
            idle.retain(|_, it| it.writer.is_unclosed());
            idle.move_to(self.needed.entry(own).or_default(), |it| it.controller == controller);
        }
        let mut has_trimmed = false;
        for (place, old) in marks.within(&change.place).filter(|it| it.1.index < change.index) {
            if let Some(its) = self.needed.get_mut(&own) {
                its.update(place, |_| None);
            }
            if ![0, own].contains(&old.writer.host()) {
                has_trimmed = true;
                let its = self.needed.entry(old.writer.host()).or_default();
                its.update(place, |_| Some(old.without_lack()));
            }
            if refused_at < old.index {
                continue;
            }
            // Anybody may write again what a refusal has named. If its host has gone on by another
            // connection, that one may lose the next write there.
            for (&host, its) in &mut self.needed {
                its.update(place, |kept| {
                    let mut kept = kept?;
                    if !has_proof(&kept.writer) {
                        let all = marks.of(controller).filter(|it| follows(&it.0)).map(|it| it.1);
                        let later = all.filter(|it| {
                            it.writer.host() == host
                                && (kept.index + 1..change.index).contains(&it.index)
                                && !kept.writer.shares_connection(&it.writer)
                        });
                        let newest = later.max_by_key(|it| it.index)?;
                        (kept.index, kept.writer) = (newest.index, newest.writer);
                    }
                    Some(kept)
                });
            }
        }
        marks.apply(change, effect, true);
        if has_trimmed {
            let setpoints = marks.of(controller).filter(|it| follows(&it.0));
            let hosts = BTreeSet::from_iter(setpoints.map(|it| it.1.writer.host()));
            for (&host, its) in self.needed.iter_mut().filter(|it| !hosts.contains(it.0)) {
                let idle = self.idle.entry(host).or_default();
                its.move_to(idle, |place| {
                    place.controller == controller
                        && !marks.within(place).any(|it| it.1.is_masked())
                });
                idle.retain(|_, it| it.writer.is_unclosed());
            }
        }
        [&mut self.needed, &mut self.idle]
            .into_iter()
            .for_each(|it| it.retain(|_, it| it.len() > 0));
    }
}
