//! The writes that another host has overwritten, while their own still has a setpoint in place.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::marks::{Change, Effect, Mark, Marks, Place};
use super::writers::Writer;

/// Each host's last write to such an address, by the host's digest. It may have lost a later one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Trimmed(BTreeMap<u64, Marks>);

impl Trimmed {
    /// Those of one controller.
    pub(super) fn of(&self, controller: u64) -> impl Iterator<Item = (Place, &Mark)> {
        self.0.values().flat_map(move |it| it.of(controller))
    }

    /// A copy of the same.
    pub(super) fn only(&self, controller: u64) -> Self {
        Self(self.0.iter().map(|(&host, it)| (host, it.only(controller))).collect())
    }

    pub(super) fn hosts(&mut self) -> impl Iterator<Item = &mut Marks> {
        self.0.values_mut()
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
        let mut has_trimmed = false;
        for (place, old) in marks.within(&change.place).filter(|it| it.1.index < change.index) {
            if let Some(its) = self.0.get_mut(&own) {
                its.update(place, |_| None);
            }
            if ![0, own].contains(&old.writer.host()) {
                has_trimmed = true;
                let its = self.0.entry(old.writer.host()).or_default();
                its.update(place, |_| Some(old.without_lack()));
            }
            if refused_at < old.index {
                continue;
            }
            // Anybody may write again what a refusal has named. If its host has gone on by another
            // connection, that one may lose the next write there.
            for (&host, its) in &mut self.0 {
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
            for (_, its) in self.0.iter_mut().filter(|it| !hosts.contains(it.0)) {
                its.retain(|place, _| {
                    place.controller != controller || marks.within(place).any(|it| it.1.is_masked())
                });
            }
        }
        self.0.retain(|_, it| it.len() > 0);
    }
}
