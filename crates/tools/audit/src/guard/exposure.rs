//! Which writes follow the beginning of a lapse, and precede the note of its end.
//!
//! That note ends all old values, but a node may log it long after its time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qgate_chain::{Record, Topic, WallTime};
use qgate_history::{BLOCK_RECORDS, Scope, segment_of};

use super::notes::{GuardNote, visit_events};
use crate::chain::Chain;
use crate::state::Doubt;

pub(crate) struct Exposure {
    /// By controller, when each lapse began, and the index of the first note that it has ended.
    lapses: BTreeMap<String, Vec<(WallTime, u64)>>,
    /// The records between each accepted loss and its note.
    losses: Vec<Range<u64>>,
    /// Damage may hide any other.
    is_blind: bool,
}

impl Exposure {
    /// That of the writes before `end`, by the notes from index `first` on.
    pub(crate) fn of(chain: &Chain, first: u64, end: WallTime) -> Self {
        let scopes = |segment| chain.scopes(segment).unwrap_or_default();
        let later = chain.segments(first..u64::MAX).flat_map(scopes);
        let runs = later.filter(|it| it.0 >= first && it.1.earliest < end);
        // A loss's note may lie just beyond the last of them.
        let runs = BTreeSet::from_iter(runs.flat_map(|it| [it.0, it.0 + BLOCK_RECORDS]));
        let (mut notes, mut losses) = (Vec::new(), Vec::new());
        visit_events(chain, &Vec::from_iter(runs), |index, record| {
            notes.extend(words_in(record, index));
            if let Record::Note { topic: Topic::LossAccepted, .. } = record {
                losses.extend(chain.loss_at(index).map(|first| first..index));
            }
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
            visit_events(chain, &runs, |index, record| {
                notes.extend(words_in(record, index).filter(|it| it.1 == Doubt::Returned));
            });
        }
        let (ends, starts): (Vec<_>, _) = notes.into_iter().partition(|it| it.1 == Doubt::Returned);
        let mut lapses = BTreeMap::<_, Vec<_>>::new();
        for (name, _, since, _) in starts {
            let own = ends.iter().filter(|it| it.0 == name && it.2 >= since).map(|it| it.3);
            let noted_at = own.min().unwrap_or(u64::MAX);
            lapses.entry(name).or_default().push((since, noted_at));
        }
        Self { lapses, losses, is_blind: chain.passed_damage().is_some() }
    }

    /// Whether the write of this `time` and `index` may follow one that the chain lacks.
    pub(crate) fn covers(&self, controller: &str, time: WallTime, index: u64) -> bool {
        let mut lapses = self.lapses.get(controller).into_iter().flatten();
        lapses.any(|&(since, noted_at)| since <= time && index < noted_at)
            || self.losses.iter().any(|it| it.contains(&index))
            || self.is_blind
    }
}

/// What the record at `index` says of each controller's guard.
fn words_in(
    record: &Record<'_>,
    index: u64,
) -> impl Iterator<Item = (String, Doubt, WallTime, u64)> {
    let note = GuardNote::of(record).zip(record.time()).into_iter();
    note.flat_map(move |(note, time)| {
        note.controllers().map(move |it| (it.to_owned(), note.doubt, time, index))
    })
}
