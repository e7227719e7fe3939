//! Reads a period's records once, checks their links, and gathers all that a report says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use qgate_chain::{Outcome, Record, Releases, Topic, WallTime, Write};
use qgate_history::{BLOCK_RECORDS, Flaw, SignedHead};
use qgate_modbus::Span;
use qgate_tags::Tags;

use super::Period;
use super::line::{ChangeRow, EventRow, Opening, Rows, WriteRow};
use super::track::{Track, step_of};
use crate::chain::Chain;
use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::log::event_in_words;
use crate::search::{Gap, Resolution, ends_old_values, holes_noted, releases_from};
use crate::state::{
    Bits, Calendar, Deed, Device, Ledger, Line, Moment, Point, PointId, Verdict, author,
};

/// Nodes sign once a second, and ask each other as often.
const SIGNATURES_WAIT: Duration = Duration::from_secs(4);
/// So that a heartbeat can't crowd the setpoints out of the list.
pub(super) const CHANGES_LISTED_EACH: usize = 100;
/// The tags have this many rows, and so have the other addresses.
const CHANGES_LISTED: usize = 1000;
const ROWS_LISTED: usize = 300;
/// Bounds a node's memory. Further addresses without tags are not followed.
const TRACKS_MAX: usize = 8192;

/// What a period's records show.
pub(super) struct Survey<'a> {
    pub(super) opening: BTreeMap<PointId, Line>,
    pub(super) closing: BTreeMap<PointId, Line>,
    pub(super) tracks: Vec<Track<'a>>,
    pub(super) places: BTreeMap<PointId, usize>,
    /// Those of tags, and those of other addresses.
    pub(super) changes: [Rows<ChangeRow>; 2],
    pub(super) writes: u64,
    pub(super) undone: Rows<WriteRow>,
    /// Refused writes of which the chain has only the number.
    pub(super) counted: u64,
    pub(super) doubtful: Rows<WriteRow>,
    pub(super) events: Rows<EventRow>,
    pub(super) openings: Rows<Opening>,
    /// How many changes polls showed that no write had made.
    pub(super) observed: u64,
    /// Something in the period may have changed any value.
    pub(super) has_break: bool,
    /// The two nodes' heads that cover most of the records, shortest first, or none.
    pub(super) heads: Vec<SignedHead>,
    pub(super) gaps: Vec<Gap>,
}

/// A write's controller by its place, its unit, its span, and whether its registers have 32 bits.
type Target = (usize, u8, Span, bool);

struct Reader<'a, 'b> {
    survey: Survey<'a>,
    cell: &'b str,
    period: &'b Period,
    ledger: Ledger,
    tags: &'a Tags,
    /// The tracks that a write reaches.
    reached: HashMap<Target, Vec<(usize, Point<'a>)>>,
    /// The passed connections that are open, by the index of their record.
    passages: BTreeMap<u64, (WallTime, String)>,
    releases: Releases,
    /// The last time at which a write was sent.
    sent_at: WallTime,
}

impl<'a> Survey<'a> {
    /// `lists` has the tags from the record before the period on.
    pub(super) fn of(
        inquiry: &Inquiry<'_>,
        calendar: &Calendar,
        period: &Period,
        lists: &'a [(u64, Option<Arc<Tags>>)],
    ) -> Result<Self, Error> {
        static NO_TAGS: std::sync::LazyLock<Tags> = std::sync::LazyLock::new(Tags::default);
        let (chain, Period { records, times, .. }) = (&inquiry.chain, period);
        let tags_at = |index| {
            let list = lists.iter().rfind(|(from, _)| *from <= index).or(lists.first());
            list.and_then(|(_, tags)| tags.as_deref()).unwrap_or(&NO_TAGS)
        };
        let lines = |moment: &Moment, tags| {
            BTreeMap::from_iter(
                Line::all(chain.cell(), moment, tags).into_iter().map(|it| (it.id(), it)),
            )
        };
        let opening = Moment::before(calendar, records.start, times.start)?;
        let tags = tags_at(records.start.saturating_sub(1));
        let mut reader = Reader::new(chain, period, (lines(&opening, tags), opening.ledger), tags);

        calendar.forget_runs();
        let mut head = None;
        for run in chain.runs(records.start.saturating_sub(1)..records.end) {
            let (run, resolved) = calendar.resolved(run)?;
            if head.replace(run.head()).is_some_and(|head| head != run.prev()) {
                return Err(chain.damaged(Flaw::Unlinked.at(run.range().start)));
            }
            for linked in run.iter().filter(|linked| records.contains(&linked.index)) {
                let record = linked.record();
                if let Record::Revision(_) = record {
                    (reader.tags, reader.reached) = (tags_at(linked.index), HashMap::default());
                }
                reader.read(linked.index, &record, resolved.of(linked.index));
            }
        }

        reader.read_late_drops(calendar)?;
        let tags = reader.tags;
        let (mut survey, ledger) = reader.finish(chain);
        let closing = Moment::of_ledger(chain, calendar.concluded(ledger)?, times.end)?;
        (survey.closing, survey.gaps) = (lines(&closing, tags), closing.gaps());
        survey.gaps.extend((survey.tracks.len() >= TRACKS_MAX).then_some(Gap::Crowded));
        survey.gaps.extend(lists.iter().any(|(_, it)| it.is_none()).then_some(Gap::TagsMissing));
        if records.end == chain.range().end {
            survey.gaps.extend(inquiry.gap_at_end()?);
        }
        survey.gaps.extend(inquiry.doubt);
        survey.heads = signatures(inquiry, period)?;
        Ok(survey)
    }
}

/// A node gives a period that has just ended a moment to get its signatures.
fn signatures(inquiry: &Inquiry<'_>, period: &Period) -> Result<Vec<SignedHead>, Error> {
    let (Inquiry { source, chain, .. }, len) = (inquiry, period.records.end);
    let signers = chain.outliners.as_ref().expect("an inquiry has the plant's keys");
    let is_whole = |heads: &[SignedHead]| heads.first().is_some_and(|head| head.len >= len);
    let heads = signers.prove(chain, len)?;
    if is_whole(&heads) || period.is_open {
        return Ok(heads);
    }
    let is_signed = |chain: &Chain| Ok(is_whole(&signers.prove(chain, len)?));
    let longer = source.await_chain(chain.cell(), Instant::now() + SIGNATURES_WAIT, is_signed)?;
    longer.check_tag(len, chain.tag_at(len))?;
    signers.prove(&longer, len)
}

impl<'a, 'b> Reader<'a, 'b> {
    fn new(
        chain: &'b Chain,
        period: &'b Period,
        (opening, ledger): (BTreeMap<PointId, Line>, Ledger),
        tags: &'a Tags,
    ) -> Self {
        let open = ledger.devices.iter().flat_map(|device| {
            let cause =
                move |index| format!("a connection to {} was passed (record {index})", device.name);
            device.passages.iter().map(move |(&index, &time)| (index, (time, cause(index))))
        });
        let mut survey = Survey {
            opening,
            closing: BTreeMap::new(),
            tracks: Vec::new(),
            places: BTreeMap::new(),
            changes: [(); 2].map(|()| Rows::with_room(CHANGES_LISTED)),
            writes: 0,
            undone: Rows::with_room(ROWS_LISTED),
            counted: 0,
            doubtful: Rows::with_room(ROWS_LISTED),
            events: Rows::with_room(ROWS_LISTED),
            openings: Rows::with_room(ROWS_LISTED),
            observed: 0,
            has_break: false,
            heads: Vec::new(),
            gaps: Vec::new(),
        };
        for device in &ledger.devices {
            let points = Point::all(tags, chain.cell(), device).into_iter();
            points.filter(|it| it.tag.is_some()).for_each(|it| _ = survey.track(device, it));
        }
        let (passages, releases, reached) =
            (open.collect(), releases_from(chain, 0), HashMap::default());
        let (cell, sent_at) = (chain.cell(), period.times.start);
        Self { survey, cell, period, ledger, tags, reached, passages, releases, sent_at }
    }

    fn read(&mut self, index: u64, record: &Record<'_>, resolution: &Resolution) {
        match *record {
            Record::Write(ref write) => return self.read_write(index, write, resolution),
            Record::Observed(seen) => {
                self.survey.observed += 1;
                let (deed, place) = (Deed::seen(&seen), self.ledger.place_of(seen.controller));
                let span = deed.effect().map(|it| it.0).expect("a poll shows some addresses");
                return self
                    .follow((place, seen.unit, span, false), Verdict::Done, |it| it.apply(record));
            }
            Record::Opened(opened) => {
                let cause = format!("a connection was passed: {}", event_in_words(record));
                self.passages.insert(index, (opened.time, cause));
            }
            Record::Closed(closed)
                if let Some((from, cause)) = self.passages.remove(&closed.of) =>
            {
                self.open(from, closed.time, &cause);
            }
            Record::Note { topic: Topic::LossAccepted, time, .. } => {
                self.open(self.sent_at, time, LOST)
            }
            Record::Refused { count, .. } => self.survey.counted += count,
            _ => {}
        }
        if EventRow::is_for(record) {
            self.survey.events.push(|| EventRow::of(index, record));
        }
        self.survey.has_break |= ends_old_values(record);
        self.ledger.apply(record);
    }

    /// A node without a quorum logs what it refused only later, perhaps after the period's records.
    fn read_late_drops(&mut self, calendar: &Calendar) -> Result<(), Error> {
        let (end, times) =
            (self.period.records.end, self.period.times.start..=self.period.times.end);
        for run in calendar.runs_in(&times).filter(|run| run + BLOCK_RECORDS > end) {
            let (run, resolved) = calendar.resolved(run)?;
            for linked in run.iter().filter(|linked| linked.index >= end) {
                match linked.record() {
                    Record::Write(write) if times.contains(&write.time) => {
                        let resolution = resolved.of(linked.index);
                        if matches!(resolution.outcome, Some(Outcome::Dropped(_))) {
                            let names = (self.cell, self.tags);
                            self.survey.writes += 1;
                            self.survey
                                .undone
                                .push(|| WriteRow::of(linked.index, &write, resolution, names));
                        }
                    }
                    Record::Refused { time, until, count, .. }
                        if time <= *times.end() && *times.start() <= until =>
                    {
                        self.survey.counted += count;
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn read_write(&mut self, index: u64, write: &Write<'_>, resolution: &Resolution) {
        let (survey, verdict) = (&mut self.survey, Verdict::of(write.pdu, resolution));
        let row = || WriteRow::of(index, write, resolution, (self.cell, self.tags));
        let is_unknown = verdict != Verdict::Nothing && Span::changed_by(write.pdu).is_none();
        survey.writes += 1;
        survey.has_break |= is_unknown;
        match verdict {
            Verdict::Nothing => survey.undone.push(row),
            Verdict::Done
                if !is_unknown && resolution.late.is_none() && !write.version.is_denied() => {}
            _ => survey.doubtful.push(row),
        }
        if matches!(resolution.outcome, Some(Outcome::Forwarded { .. })) {
            self.sent_at = write.time;
        }
        let apply = |ledger: &mut Ledger| ledger.apply_settled(write, resolution.outcome.clone());
        match qgate_modbus::Write::decode(write.pdu).filter(|_| verdict != Verdict::Nothing) {
            Some(effect) => {
                let place = self.ledger.place_of(write.controller);
                self.follow((place, write.unit, effect.span, effect.is_wide()), verdict, apply);
            }
            None => apply(&mut self.ledger),
        }
    }

    /// Has the ledger `apply` the next record, and notes what that does to the tracks at `target`.
    fn follow(&mut self, target: Target, verdict: Verdict, apply: impl FnOnce(&mut Ledger)) {
        let (survey, ledger, (place, unit, span, is_wide)) =
            (&mut self.survey, &mut self.ledger, target);
        let (device, index) = (&ledger.devices[place], ledger.len);
        let reached = self.reached.entry(target).or_insert_with(|| {
            let points = Point::within(self.tags, (self.cell, &device.name, unit), span, is_wide);
            points.into_iter().filter_map(|it| Some((survey.track(device, it)?, it))).collect()
        });
        apply(ledger);
        let device = &ledger.devices[place];
        for &(number, point) in &*reached {
            let track = &mut survey.tracks[number];
            let slots = || point.addresses().filter_map(|at| device.slot(at));
            if verdict != Verdict::Done {
                track.has_doubt |= slots().any(|slot| slot.rival_for(point.mask()).is_some());
                continue;
            }
            let mut causes = slots().filter_map(|slot| slot.held.as_ref()).map(|held| &held.since);
            let Some(cause) = causes.find(|it| it.index == index) else { continue };
            if words_of(device, point).eq(track.words.iter().copied()) {
                // Unless another bit of its register changed, the write ended a doubt.
                track.has_doubt |= point.mask() == u32::MAX;
                continue;
            }
            let is_listed = track.listed < CHANGES_LISTED_EACH;
            let old = is_listed.then(|| track.reading()).flatten().map(|it| track.point.words(&it));
            track.words.clear();
            track.words.extend(words_of(device, point));
            (track.point, track.has_doubt) = (point, track.has_doubt || cause.station.is_none());
            track.count_change(step_of(cause.time, &self.period.times));
            if is_listed {
                track.listed += 1;
                survey.changes[usize::from(point.tag.is_none())].push(|| {
                    let new =
                        track.reading().map_or("partly written".into(), |it| point.words(&it));
                    ChangeRow {
                        index,
                        time: cause.time,
                        track: number,
                        old,
                        new,
                        by: author(cause),
                    }
                });
            }
        }
    }

    fn open(&mut self, from: WallTime, until: WallTime, cause: &str) {
        let times = &self.period.times;
        let times = from.clamp(times.start, times.end)..until.clamp(times.start, times.end);
        self.survey.openings.push(|| Opening { times, cause: cause.to_owned() });
    }

    /// Adds the openings whose records lie outside the period.
    fn finish(mut self, chain: &Chain) -> (Survey<'a>, Ledger) {
        const RELEASED: &str = "the cell was released, so stations could write past the gate";
        let Period { times, records, .. } = self.period;
        for (from, cause) in std::mem::take(&mut self.passages).into_values() {
            self.open(from, times.end, &cause);
        }
        let is_in_period =
            |&(from, until): &(WallTime, WallTime)| from <= times.end && times.start <= until;
        let released = Vec::from_iter(self.releases.periods().filter(is_in_period));
        released.iter().for_each(|&(from, until)| self.open(from, until, RELEASED));
        let span = times.start..WallTime(times.end.0.saturating_add(1));
        let holes = holes_noted(chain, span.clone(), &chain.range());
        let is_noted = self
            .ledger
            .breaks
            .iter()
            .any(|it| it.doubt == crate::state::Doubt::Released && it.index >= records.start);
        if released.is_empty() && (is_noted || holes.contains(&Gap::Released)) {
            self.open(
                chain.released_since.filter(|it| *it < times.end).unwrap_or(times.start),
                times.end,
                RELEASED,
            );
        }
        if holes_noted(chain, span, &(records.end..chain.range().end)).contains(&Gap::Lost) {
            self.open(self.sent_at, times.end, LOST);
        }
        self.survey.openings.first.sort_by_key(|it| it.times.start);
        self.survey.has_break |= self.survey.openings.count > 0;
        (self.survey, self.ledger)
    }
}

const LOST: &str = "an operator accepted that records of this time may be lost";

impl<'a> Survey<'a> {
    /// The number of a point's track, which begins with what `device` holds now.
    fn track(&mut self, device: &Device, point: Point<'a>) -> Option<usize> {
        let id = point.id(&device.name);
        if point.tag.is_none() && self.tracks.len() >= TRACKS_MAX {
            return self.places.get(&id).copied();
        }
        Some(*self.places.entry(id).or_insert_with(|| {
            self.tracks.push(Track::new(&device.name, point, words_of(device, point).collect()));
            self.tracks.len() - 1
        }))
    }
}

/// A point's own bits of what each of its addresses holds.
fn words_of(device: &Device, point: Point<'_>) -> impl Iterator<Item = Option<Bits>> {
    let mask = point.mask();
    point.addresses().map(move |at| {
        let bits = device.slot(at)?.held.as_ref()?.bits;
        Some(Bits { value: bits.value & mask, mask: bits.mask & mask }).filter(|it| it.mask != 0)
    })
}
