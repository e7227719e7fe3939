//! Reads a period's records once, checks their links, and gathers all that a report says.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use qgate_chain::{Observed, Outcome, Record, Releases, Topic, WallTime, Write};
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
use crate::signers::SIGNATURES_WAIT;
use crate::state::{
    Author, Bits, Calendar, Cause, Device, Ledger, Line, Moment, Point, PointId, Poll, Verdict,
    Wiring, author, may_set_values,
};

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
    /// The changes that came after their values had all the rows that each may have.
    pub(super) unlisted: u64,
    pub(super) writes: u64,
    pub(super) undone: Rows<WriteRow>,
    /// Refused writes of which the chain has only the number.
    pub(super) counted: u64,
    /// The drops among its records that belong to other periods.
    pub(super) of_other_times: u64,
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
    /// Spares each change an allocation.
    spare_words: Vec<Option<Bits>>,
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
    wiring: Wiring,
    /// The same registers as those of a controller's unit may have these other places and units.
    aliases: HashMap<(usize, u8), Vec<(usize, u8)>>,
    /// The points that the last write has changed under its own controller and unit.
    listed: Vec<Point<'a>>,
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
            let day = (tags, &inquiry.wiring_before(moment.ledger.len));
            BTreeMap::from_iter(
                Line::all(chain.cell(), moment, day).into_iter().map(|it| (it.id(), it)),
            )
        };
        let opening = Moment::before(calendar, records.start, times.start)?;
        let tags = tags_at(records.start.saturating_sub(1));
        let day = (tags, inquiry.wiring_before(records.start));
        let mut reader = Reader::new(chain, period, (lines(&opening, tags), opening.ledger), day);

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
                    reader.wiring = inquiry.wiring_before(linked.index + 1);
                    reader.aliases.clear();
                }
                reader.read(linked.index, &record, resolved.of(linked.index));
            }
        }

        reader.read_strays(calendar)?;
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
        (tags, wiring): (&'a Tags, Wiring),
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
            unlisted: 0,
            writes: 0,
            undone: Rows::with_room(ROWS_LISTED),
            counted: 0,
            of_other_times: 0,
            doubtful: Rows::with_room(ROWS_LISTED),
            events: Rows::with_room(ROWS_LISTED),
            openings: Rows::with_room(ROWS_LISTED),
            observed: 0,
            has_break: false,
            heads: Vec::new(),
            gaps: Vec::new(),
            spare_words: Vec::new(),
        };
        for device in &ledger.devices {
            let points = Point::all(tags, chain.cell(), device).into_iter();
            points.filter(|it| it.tag.is_some()).for_each(|it| _ = survey.track(device, it));
        }
        let (passages, releases) = (open.collect(), releases_from(chain, 0));
        let (reached, aliases, listed) = Default::default();
        let (cell, sent_at) = (chain.cell(), period.times.start);
        Self {
            survey,
            cell,
            period,
            ledger,
            tags,
            reached,
            wiring,
            aliases,
            listed,
            passages,
            releases,
            sent_at,
        }
    }

    fn read(&mut self, index: u64, record: &Record<'_>, resolution: &Resolution) {
        match *record {
            Record::Write(ref write) => return self.read_write(index, write, resolution),
            Record::Observed(ref seen) => return self.read_poll(seen),
            Record::Opened(opened) if may_set_values(&opened) => {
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
            _ => {}
        }
        match *record {
            Record::Refused { count, .. } if !self.is_of_its_time(record) => {
                self.survey.of_other_times += count;
            }
            _ => self.list_event(index, record),
        }
        self.survey.has_break |= ends_old_values(record);
        self.ledger.apply(record);
    }

    /// Reads what is of the period's time but lies outside its records, which only say where its
    /// forwarded writes are. A node without a quorum, for one, logs its refusals when it returns.
    fn read_strays(&mut self, calendar: &Calendar) -> Result<(), Error> {
        let Period { records, times, .. } = self.period;
        let is_outside = |run: &u64| *run < records.start || run + BLOCK_RECORDS > records.end;
        for run in calendar.runs_in(&(times.start..=times.end)).filter(is_outside) {
            let (run, resolved) = calendar.resolved(run)?;
            for linked in run.iter().filter(|linked| !records.contains(&linked.index)) {
                let (record, resolution) = (linked.record(), resolved.of(linked.index));
                match record {
                    _ if !self.is_of_its_time(&record) => {}
                    Record::Write(write) if is_dropped(resolution) => {
                        self.list_write(linked.index, &write, resolution);
                    }
                    _ => self.list_event(linked.index, &record),
                }
            }
        }
        Ok(())
    }

    fn is_of_its_time(&self, record: &Record<'_>) -> bool {
        let times = &self.period.times;
        match *record {
            Record::Refused { time, until, .. } => time < times.end && times.start <= until,
            Record::Write(write) => (times.start..=times.end).contains(&write.time),
            _ => record.time().is_some_and(|time| times.contains(&time)),
        }
    }

    fn list_event(&mut self, index: u64, record: &Record<'_>) {
        if let Record::Refused { count, .. } = record {
            self.survey.counted += count;
        }
        if EventRow::is_for(record) {
            self.survey.events.push(|| EventRow::of(index, record));
        }
    }

    fn list_write(&mut self, index: u64, write: &Write<'_>, resolution: &Resolution) -> Verdict {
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
        verdict
    }

    fn read_write(&mut self, index: u64, write: &Write<'_>, resolution: &Resolution) {
        let apply = |ledger: &mut Ledger| ledger.apply_settled(write, resolution.outcome.clone());
        if is_dropped(resolution) && !self.is_of_its_time(&Record::Write(*write)) {
            self.survey.of_other_times += 1;
            return apply(&mut self.ledger);
        }
        let verdict = self.list_write(index, write, resolution);
        if matches!(resolution.outcome, Some(Outcome::Forwarded { .. })) {
            self.sent_at = write.time;
        }
        match qgate_modbus::Write::decode(write.pdu).filter(|_| verdict != Verdict::Nothing) {
            Some(effect) => {
                let place = self.ledger.place_of(write.controller);
                let target = (place, write.unit, effect.span, effect.is_wide());
                let index = self.begin_tracks(target);
                apply(&mut self.ledger);
                self.follow(target, index, (write.time, verdict));
            }
            None => apply(&mut self.ledger),
        }
    }

    fn read_poll(&mut self, seen: &Observed<'_>) {
        let expected = &self.ledger.expected_by(seen);
        self.survey.observed += Observed { expected, ..*seen }.changes().count() as u64;
        let place = self.ledger.place_of(seen.controller);
        let target = (place, seen.unit, Poll::of(seen).span(), false);
        let index = self.begin_tracks(target);
        self.ledger.apply(&Record::Observed(*seen));
        self.follow(target, index, (seen.time, Verdict::Done));
    }

    /// Makes the tracks at `target` before the ledger takes the next record, and gives its index.
    fn begin_tracks(&mut self, target: Target) -> u64 {
        let (survey, (place, unit, span, is_wide)) = (&mut self.survey, target);
        let device = &self.ledger.devices[place];
        self.reached.entry(target).or_insert_with(|| {
            if !device.units().any(|it| it == unit) {
                self.aliases.clear();
            }
            let points = Point::within(self.tags, (self.cell, &device.name, unit), span, is_wide);
            points.into_iter().filter_map(|it| Some((survey.track(device, it)?, it))).collect()
        });
        self.ledger.len
    }

    /// Notes what the record at `index` has done to the tracks at `target`.
    fn follow(&mut self, target: Target, index: u64, (time, verdict): (WallTime, Verdict)) {
        let (survey, (place, unit, span, is_wide)) = (&mut self.survey, target);
        let (devices, reached) = (&self.ledger.devices, &self.reached[&target]);
        let device = &devices[place];
        let step = step_of(time, &self.period.times);
        let taken = Taken { device, unit, span, index, verdict, step };
        self.listed.clear();
        self.listed
            .extend(reached.iter().filter(|&&it| survey.take(&taken, it, None)).map(|it| it.1));
        let aliases = || self.wiring.aliases(devices, (&device.name, unit)).collect();
        for &(place, unit) in &*self.aliases.entry((place, unit)).or_insert_with(aliases) {
            let other = &devices[place];
            for point in Point::within(self.tags, (self.cell, &other.name, unit), span, is_wide) {
                if point.addresses().any(|at| other.slot(at).is_some())
                    && let Some(number) = survey.track(other, point)
                {
                    survey.take(&taken, (number, point), Some(&self.listed));
                }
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

fn is_dropped(resolution: &Resolution) -> bool {
    matches!(resolution.outcome, Some(Outcome::Dropped(_)))
}

/// A record that a ledger has just taken in.
struct Taken<'b> {
    device: &'b Device,
    unit: u8,
    span: Span,
    index: u64,
    verdict: Verdict,
    /// Its place in the plots.
    step: u16,
}

impl<'a> Survey<'a> {
    /// Moves a track on, and says whether it changed. Unless the record is the track's own,
    /// it has another controller or unit, and `beside` has the points that it changed there.
    fn take(
        &mut self,
        &Taken { device, unit, span, index, verdict, step }: &Taken<'_>,
        (number, point): (usize, Point<'a>),
        beside: Option<&[Point<'_>]>,
    ) -> bool {
        let (track, is_own, mask) = (&mut self.tracks[number], beside.is_none(), point.mask());
        let addresses = Point { unit, ..point }.addresses();
        if verdict != Verdict::Done {
            let mut slots = addresses.filter_map(|at| device.slot(at));
            track.has_doubt |= !is_own || slots.any(|it| it.rival_for(mask).is_some());
            return false;
        }
        let (words, mut cause, mut is_certain) = (&mut self.spare_words, None, false);
        let mut rests_on_poll = false;
        words.clear();
        for (place, at) in addresses.enumerate() {
            let held = device.slot(at).and_then(|slot| slot.held.as_ref());
            let last = held.map(|it| &it.last).filter(|it| it.index == index);
            cause = cause.into_iter().chain(last).max_by_key(|it: &&Rc<Cause>| it.rank());
            is_certain |= is_own && held.is_some_and(|it| it.since.index == index);
            rests_on_poll |= held.is_some_and(|it| it.since.station().is_none());
            words.push(match is_own && !track.is_shared || span.contains(at.number) {
                true => held.and_then(|it| own_bits(it.bits, mask)),
                false => track.words.get(place).copied().flatten(),
            });
        }
        if rests_on_poll && (Point { unit, ..point }).is_torn(device) {
            words.fill(None);
        }
        // A torn value is whole again once its other registers are given, changed or not.
        let was_unknown = track.words.iter().all(Option::is_none);
        is_certain |= is_own && was_unknown;
        let Some(cause) = cause.filter(|_| is_certain || !is_own || track.is_shared) else {
            return false;
        };
        if *words == track.words && !(was_unknown && cause.author == Author::Stranger) {
            // Unless another bit of its register changed, the write ended a doubt.
            track.has_doubt |= is_certain && mask == u32::MAX;
            return false;
        } else if was_unknown && cause.author == Author::Unknown {
            // The first sight of a value is no change of it.
            std::mem::swap(words, &mut track.words);
            (track.point, track.has_doubt) = (point, true);
            track.plot(step);
            return false;
        }
        // A change gets no second row unless that gives it a name.
        let is_named = |it: &Point<'_>| point.tag.is_none() || it.name() == point.name();
        let has_row = beside.is_some_and(|it| it.iter().any(is_named));
        let is_listed = !has_row && track.listed < CHANGES_LISTED_EACH;
        let old = is_listed.then(|| track.reading()).flatten().map(|it| track.point.words(&it));
        std::mem::swap(words, &mut track.words);
        (track.point, track.is_shared) = (point, track.is_shared || !is_own);
        track.has_doubt |= !is_certain || cause.station().is_none();
        track.possible += u64::from(!is_certain);
        track.changes += 1;
        track.plot(step);
        self.unlisted += u64::from(!has_row && !is_listed);
        if is_listed {
            track.listed += 1;
            self.changes[usize::from(point.tag.is_none())].push(|| {
                let part = if cause.station().is_some() { "partly written" } else { "partly seen" };
                let new = track.reading().map_or(part.into(), |it| point.words(&it));
                let mut by = author(cause);
                if !is_own {
                    by += &format!(", if unit {unit} of {} is this device", device.name);
                }
                ChangeRow { index, time: cause.time, track: number, old, new, by }
            });
        }
        true
    }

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
    let mask = if point.is_torn(device) { 0 } else { point.mask() };
    point.addresses().map(move |at| own_bits(device.slot(at)?.held.as_ref()?.bits, mask))
}

fn own_bits(bits: Bits, mask: u32) -> Option<Bits> {
    Some(Bits { value: bits.value & mask, mask: bits.mask & mask }).filter(|it| it.mask != 0)
}
