//! The times in which, by the nodes' own notes, some of a cell's devices were not guarded.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qgate_chain::{Record, Topic, WallTime};
use qgate_history::{BLOCK_RECORDS, block_of};

use super::{FOR_EVER, Guard, Lapse, Period};
use crate::chain::Chain;
use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::search::{Gap, REMINDER_GAP_MAX};
use crate::state::{Calendar, Doubt, Ledger};

/// The cause that a node gives for a controller that is out of the plant file.
pub const ABSENT: &str = "not among the cell's controllers";
const STATED: &str =
    "a controller was not guarded as this export began, and it can't show which, or for how long";

/// Such a note, taken apart.
pub(crate) struct GuardNote<'a> {
    /// [`Doubt::Unguarded`] at a lapse's beginning, and [`Doubt::Returned`] at its end.
    pub(crate) doubt: Doubt,
    names: &'a str,
    cause: &'a str,
}

impl<'a> GuardNote<'a> {
    pub(crate) fn of(record: &Record<'a>) -> Option<Self> {
        let (doubt, text) = match *record {
            Record::Note { topic: Topic::Unguarded, text, .. } => (Doubt::Unguarded, text),
            Record::Note { topic: Topic::Guarded, text, .. } => (Doubt::Returned, text),
            _ => return None,
        };
        text.split_once(": ").map(|(names, cause)| Self { doubt, names, cause })
    }

    pub(crate) fn controllers(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        self.names.split(' ')
    }
}

/// Shows `visit` at least the events in `runs`. It passes over damage, which the chain remembers.
pub(crate) fn visit_events(chain: &Chain, runs: &[u64], mut visit: impl FnMut(u64, &Record<'_>)) {
    for runs in runs.chunk_by(|one, next| block_of(*one) + BLOCK_RECORDS == *next) {
        let records = runs[0].max(chain.range().start)..runs[runs.len() - 1] + BLOCK_RECORDS;
        for (run, contents) in chain.runs_with_contents(records.clone()) {
            if contents.is_none_or(|it| it.events.has(run)) {
                _ = chain.skim(run.max(records.start)..run + BLOCK_RECORDS, &mut visit);
            }
        }
    }
}

/// Whether the notes in `runs` show a lapse that was open at `time`. A controller that has left and
/// not returned is no part of the cell. One whose beginning and end are both in `told` doesn't count.
pub(crate) fn is_unguarded_at(
    chain: &Chain,
    runs: &[u64],
    time: WallTime,
    told: &Range<u64>,
) -> bool {
    let (mut last_words, mut returning) = (BTreeMap::new(), BTreeSet::new());
    let mut shown = BTreeSet::new();
    visit_events(chain, runs, |index, record| {
        let Some((note, at)) = GuardNote::of(record).zip(record.time()) else { return };
        let word = (at, note.doubt == Doubt::Unguarded, note.cause == ABSENT);
        for name in note.controllers().map(String::from) {
            if told.contains(&index) && (at < time) == word.1 {
                shown.insert((name.clone(), word.1));
            }
            if at < time {
                let last = last_words.entry(name).or_insert(word);
                *last = word.max(*last);
            } else if note.doubt == Doubt::Returned {
                returning.insert(name);
            }
        }
    });
    last_words
        .retain(|name, _| [true, false].iter().any(|&it| !shown.contains(&(name.clone(), it))));
    let mut open = last_words.into_iter().filter(|(_, (_, is_open, _))| *is_open);
    open.any(|(name, (at, _, has_left))| {
        returning.contains(&name) || time.since(at) <= REMINDER_GAP_MAX && !has_left
    })
}

/// Whether the cell was out of the plant file at `time`, by a layout that isn't in `told`. It then
/// logs next to nothing, so that layout is in `runs`, which are the last before that time.
pub(crate) fn is_removed_at(
    chain: &Chain,
    runs: &[u64],
    time: WallTime,
    told: &Range<u64>,
) -> bool {
    let mut last = None;
    visit_events(chain, runs, |index, record| {
        if let Record::Layout { time: at, deadline_us, .. } = *record {
            last = last.max((at < time).then_some((index, deadline_us)));
        }
    });
    last.is_some_and(|(index, deadline_us)| deadline_us == 0 && !told.contains(&index))
}

impl Guard {
    pub(super) fn add_noted(
        &mut self,
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let Period { records, times } = self.period.clone();
        if inquiry.chain.stated_holes().contains(&Gap::Unguarded) {
            self.add_timed(Doubt::Unguarded, times.start..FOR_EVER, STATED);
        }
        let (mut starts, mut ends) = (BTreeMap::new(), BTreeSet::new());
        let mut gone = BTreeSet::new();
        for (device, name) in ledger.devices.iter().map(|it| (it, &it.name)) {
            ends.extend(device.time_of(Doubt::Returned).map(|time| (name.clone(), time)));
            let Some(time) = device.time_of(Doubt::Unguarded) else { continue };
            if inquiry.wiring_before(inquiry.chain.range().end)?.find(name).is_none() {
                // One that has left for good is no part of the cell, however late a node hears of that.
                gone.extend((device.time_of(Doubt::Returned) < Some(time)).then_some(name));
            } else if times.start.since(time) <= REMINDER_GAP_MAX {
                starts.insert((name.clone(), time), format!("{name} was not guarded"));
            }
        }
        // A note may be logged long after its time.
        let is_wanted = |run: u64, earliest: WallTime| {
            run + BLOCK_RECORDS > records.start && (run < records.end || earliest <= times.end)
        };
        for &(run, _) in calendar.scopes.iter().filter(|it| is_wanted(it.0, it.1.earliest)) {
            inquiry.chain.skim_events(
                run.max(records.start)..run + BLOCK_RECORDS,
                |_, record| {
                    let Some((note, time)) = GuardNote::of(record).zip(record.time()) else {
                        return;
                    };
                    for name in note.controllers() {
                        match note.doubt {
                            Doubt::Returned => _ = ends.insert((name.into(), time)),
                            _ => {
                                _ = starts.insert(
                                    (name.into(), time),
                                    format!("{name} was {}", note.cause),
                                )
                            }
                        }
                    }
                },
            )?;
        }
        // A period begins at its first write, so in a quiet cell its notes may all lie before it, and
        // a ledger has only the newest of those.
        let recent = calendar.scopes.iter().filter(|(run, scope)| {
            *run < records.start && times.start.since(scope.latest) <= REMINDER_GAP_MAX
        });
        let mut earlier = Vec::new();
        visit_events(&inquiry.chain, &Vec::from_iter(recent.map(|it| it.0)), |index, record| {
            let note = GuardNote::of(record).zip(record.time()).filter(|_| index < records.start);
            let Some((note, time)) = note else { return };
            for name in note.controllers() {
                match note.doubt {
                    Doubt::Returned => _ = ends.insert((name.into(), time)),
                    _ => earlier
                        .push(((name.to_owned(), time), format!("{name} was {}", note.cause))),
                }
            }
        });
        for (start, cause) in earlier {
            let end = ends.range(&start..).next().filter(|it| it.0 == start.0);
            let is_open =
                || !gone.contains(&start.0) && times.start.since(start.1) <= REMINDER_GAP_MAX;
            if end.map_or_else(is_open, |it| it.1 >= times.start) {
                starts.insert(start, cause);
            }
        }
        // The nodes that noted an absence may be gone by its end.
        for (start @ (name, since), _) in starts.iter().filter(|it| it.1.ends_with(ABSENT)) {
            if !gone.contains(name) && ends.range(start..).next().is_none_or(|it| it.0 != *name) {
                let sent = calendar.first_sent_to(name, *since..=times.end)?;
                ends.extend(sent.map(|time| (name.clone(), WallTime(time.0 - 1))));
            }
        }
        let mut last = None;
        for (start, cause) in starts {
            let until = ends
                .range(&start..)
                .next()
                .filter(|it| it.0 == start.0)
                .map_or(FOR_EVER, |it| it.1);
            let (name, since) = start;
            // Each of the nodes notes the same lapse.
            let is_new = last.replace((name.clone(), until)) != last;
            let has_left = until == FOR_EVER && gone.contains(&name);
            if until < times.start {
                self.ended.push((name, until));
            } else if is_new && !has_left && since <= times.end {
                self.ended.push((name.clone(), until));
                let (doubt, controller) = (Doubt::Unguarded, Some(name));
                self.lapses.push(Lapse {
                    doubt,
                    times: since..until,
                    records: None,
                    controller,
                    cause,
                });
            }
        }
        Ok(())
    }
}
