//! Which writes follow the beginning of a lapse, and precede the note of its end.
//!
//! That note ends all old values, but a node may log it long after its time.

use std::collections::BTreeMap;

use qgate_chain::WallTime;
use qgate_history::{Scope, segment_of};

use super::GuardNote;
use crate::chain::Chain;
use crate::state::Doubt;

/// By controller, when each lapse began, and the index of the first note that it has ended.
pub(crate) struct Exposure(BTreeMap<String, Vec<(WallTime, u64)>>);

impl Exposure {
    /// That of the writes before `end`, by the notes from index `first` on.
    pub(crate) fn of(chain: &Chain, first: u64, end: WallTime) -> Self {
        // Damage is an error only for a search that covers it.
        let scopes = |segment| chain.scopes(segment).unwrap_or_default();
        let later = chain.segments(first..u64::MAX).flat_map(scopes);
        let runs = later.filter(|it| it.0 >= first && it.1.earliest < end).map(|it| it.0);
        let mut notes = Vec::new();
        GuardNote::visit(chain, &Vec::from_iter(runs), |index, time, note| {
            notes.extend(note.controllers().map(|it| (it.to_owned(), note.doubt, time, index)));
        });
        // Another node may have told of the same lapse in time.
        if let Some(since) = notes.iter().map(|it| it.2).min() {
            let segments = Vec::from_iter(chain.segments(0..segment_of(first) + 1));
            let is_recent = |it: &(u64, Scope)| it.1.latest >= since || it.0 >= first;
            let recent = segments.into_iter().rev().map(scopes);
            let recent = recent.take_while(|all| all.iter().any(is_recent)).flatten();
            let mut runs =
                Vec::from_iter(recent.filter(|it| it.0 < first && is_recent(it)).map(|it| it.0));
            runs.sort_unstable();
            GuardNote::visit(chain, &runs, |index, time, note| {
                let ended = note.controllers().filter(|_| note.doubt == Doubt::Returned);
                notes.extend(ended.map(|it| (it.to_owned(), note.doubt, time, index)));
            });
        }
        let (ends, starts): (Vec<_>, _) = notes.into_iter().partition(|it| it.1 == Doubt::Returned);
        let mut lapses = BTreeMap::<_, Vec<_>>::new();
        for (name, _, since, _) in starts {
            let own = ends.iter().filter(|it| it.0 == name && it.2 >= since).map(|it| it.3);
            let noted_at = own.min().unwrap_or(u64::MAX);
            lapses.entry(name).or_default().push((since, noted_at));
        }
        Self(lapses)
    }

    /// Whether the write of this `time` and `index` may follow one that the chain lacks.
    pub(crate) fn covers(&self, controller: &str, time: WallTime, index: u64) -> bool {
        let mut lapses = self.0.get(controller).into_iter().flatten();
        lapses.any(|&(since, noted_at)| since <= time && index < noted_at)
    }
}
