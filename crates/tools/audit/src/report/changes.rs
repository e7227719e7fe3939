//! Lists what each confirmed write and each poll did, by asking the ledger before and after it.
//!
//! It keeps no value of its own, so a report is certain of exactly what a state is certain of.

use std::ops::Range;

use foldhash::HashMap;
use qgate_chain::WallTime;
use qgate_modbus::{Span, is_wildcard_unit};
use qgate_tags::{Tag, Tags};

use super::line::{ChangeRow, Rows};
use super::track::{Step, Track, step_of};
use crate::chain::Chain;
use crate::error::Error;
use crate::guard::Guard;
use crate::search::Room;
use crate::state::{
    Address, Author, Bits, Cause, Deed, Device, Ledger, Point, PointId, Sight, View, Wiring, author,
};

/// So that a heartbeat can't crowd the setpoints out of the list.
pub(super) const LISTED_EACH: usize = 100;
/// The tags have this many rows, and so have the other addresses, and the changes that are only possible.
const LISTED: usize = 1000;
/// Further addresses without tags are not followed.
const TRACKS_MAX: usize = 8192;
/// With more other names and unit ids than this, a repeat is a possible change only under its own.
const ALIASES_MAX: usize = 4;

/// The changes of a period so far.
pub(super) struct Changes<'a> {
    pub(super) cell: &'a str,
    pub(super) tags: &'a Tags,
    wiring: Wiring,
    guard: Guard,
    times: &'a Range<WallTime>,
    pub(super) tracks: Vec<Track<'a>>,
    /// The number of each point's track, by its controller's place in the ledger.
    numbers: HashMap<(usize, PointId<'a>), usize>,
    pub(super) rows: [Rows<ChangeRow>; 3],
    /// The changes that came after their values had all the rows that each may have.
    pub(super) unlisted: u64,
    /// For all that the report holds.
    pub(super) room: Room,
}

/// A point that a record sets, as it was before.
struct Before<'a> {
    /// The controller's place in the ledger.
    place: usize,
    point: Point<'a>,
    track: usize,
    /// Its value, if that was certain and a row may show it.
    old: Option<String>,
    /// The record leaves other bits than the last confirmed ones.
    differs: bool,
    /// Those were certain.
    was_sure: bool,
    /// Nothing had given any of its addresses.
    was_blank: bool,
    was_torn: bool,
}

/// The addresses that a record sets, and what it leaves at each.
type Effect<'b> = (Span, &'b dyn Fn(u16) -> Option<Bits>);

impl<'a> Changes<'a> {
    /// `ledger` is the fold of the records before the period.
    pub(super) fn new(
        chain: &'a Chain,
        times: &'a Range<WallTime>,
        guard: Guard,
        (tags, wiring): (&'a Tags, Wiring),
        ledger: &Ledger,
    ) -> Result<Self, Error> {
        let (cell, room, rows) =
            (chain.cell(), Room::new(chain.budget), [(); 3].map(|()| Rows::with_room(LISTED)));
        let (tracks, numbers, unlisted) = Default::default();
        let mut changes =
            Self { cell, tags, wiring, guard, times, tracks, numbers, rows, unlisted, room };
        for (place, device) in ledger.devices.iter().enumerate() {
            for point in Point::all(tags, cell, device).into_iter().filter(|it| it.tag.is_some()) {
                changes.track((place, device), point)?;
            }
        }
        Ok(changes)
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.tracks.len() >= TRACKS_MAX
    }

    pub(super) fn number_of(&self, place: usize, point: &Point<'a>) -> Option<usize> {
        self.numbers.get(&(place, point.id())).copied()
    }

    /// Goes on under another revision. A point that its list lacks is no longer followed.
    pub(super) fn revise(&mut self, (tags, wiring): (&'a Tags, Wiring)) {
        (self.tags, self.wiring) = (tags, wiring);
        for Track { controller, point, has_doubt, .. } in &mut self.tracks {
            let listed =
                Point::within(tags, (self.cell, controller, point.unit), point.span, false);
            *has_doubt |= listed.iter().all(|it| it.id() != point.id());
        }
    }

    /// Has `apply` give the ledger a confirmed write or a poll, and notes what that does.
    pub(super) fn follow(
        &mut self,
        ledger: &mut Ledger,
        (deed, time): (&Deed, WallTime),
        (controller, unit): (&str, u8),
        apply: impl FnOnce(&mut Ledger),
    ) -> Result<(), Error> {
        let (place, index) = (ledger.place_of(controller), ledger.len);
        let Some((span, bits_at)) = deed.effect() else {
            apply(ledger);
            return Ok(());
        };
        let touched = self.touched(ledger, (deed, time), (place, unit), (span, &bits_at))?;
        apply(ledger);

        let (device, step) = (&ledger.devices[place], step_of(time, self.times));
        let mut listed = Vec::<Point<'_>>::new();
        for before in touched {
            let Before { point, differs, was_sure, .. } = before;
            let (own, is_own) =
                (&ledger.devices[before.place], (before.place, point.unit) == (place, unit));
            let held = |number| device.held(Address { unit, table: span.table, number });
            let causes = point.addresses().filter_map(|at| Some(&*held(at.number)?.last));
            let Some(cause) = causes.filter(|it| it.index == index).max_by_key(|it| it.rank())
            else {
                continue;
            };
            let is_torn = is_own && point.is_torn(own);
            // Words from under two unit ids may be of two devices, and so make no value together.
            let counts = |number| !is_torn && (is_own || span.contains(number));
            let bits = |number| Some(held(number).filter(|_| counts(number))?.bits);
            let track = &mut self.tracks[before.track];
            track.point = point;
            track.has_doubt |=
                !is_own || !was_sure && !before.was_blank || cause.station().is_none();
            let is_certain = match cause.author {
                // The first sight of a value is no change of it.
                Author::Unknown if before.was_blank => None,
                Author::Unknown | Author::Stranger | Author::Unclear if !differs => None,
                _ if differs => Some(is_own),
                _ => (!was_sure || before.was_torn && !is_torn).then_some(false),
            };
            if track.plot(step, bits) {
                self.room.take(2 * size_of::<Step>())?;
            }
            let Some(is_certain) = is_certain else { continue };
            track.count(is_certain, is_own);
            // A change gets no second row unless that gives it a name.
            let is_named = |it: &Point<'_>| point.tag.is_none() || it.name() == point.name();
            if is_own || !listed.iter().any(is_named) {
                listed.extend(is_own.then_some(point));
                let via = (!is_own).then_some((controller, unit));
                self.list(before, (cause, is_certain), via, bits);
            }
        }
        Ok(())
    }

    /// The points that a record may change, its own first, and then those of the device's other
    /// names and unit ids.
    fn touched(
        &mut self,
        ledger: &Ledger,
        (deed, time): (&Deed, WallTime),
        way @ (place, unit): (usize, u8),
        effect @ (span, _): Effect<'_>,
    ) -> Result<Vec<Before<'a>>, Error> {
        let view = View::of(ledger, &self.wiring, &self.guard, time);
        let own = view.sight(place, unit);
        let tags = self.tags.within(self.cell, &own.device.name, unit, span);
        let is_torn =
            |&tag: &&Tag| Point { unit, span: tag.span, tag: Some(tag) }.is_torn(own.device);
        // Nearly every write only repeats what is certain.
        let is_write = matches!(deed, Deed::Write(..));
        if is_write
            && compare(&own, &Point { unit, span, tag: None }, effect) == (false, true)
            && !tags.iter().any(is_torn)
        {
            return Ok(Vec::new());
        }
        let mut all = Vec::<Before<'_>>::new();
        // Each of them would look at all the others, for every repeat on an undeclared gateway.
        let is_spared = own.aliases.len() > ALIASES_MAX
            && !is_wildcard_unit(unit)
            && !self.wiring.is_gateway(&own.device.name)
            && !compare(&own, &Point { unit, span, tag: None }, effect).0;
        let aliases = if is_spared { &[][..] } else { &own.aliases };
        for (place, unit) in [way].into_iter().chain(aliases.iter().copied()) {
            let (sight, is_own) = (view.sight(place, unit), (place, unit) == way);
            let device = sight.device;
            for point in
                Point::within(self.tags, (self.cell, &device.name, unit), span, deed.is_wide())
            {
                let ((differs, was_sure), was_torn) =
                    (compare(&sight, &point, effect), point.is_torn(device));
                let was_blank = point.addresses().all(|at| device.held(at).is_none());
                let is_repeat =
                    || compare(&own, &Point { unit: way.1, ..point }, effect) == (false, true);
                let is_news = differs || !was_sure || was_torn || !is_write && is_own;
                if !is_news || !is_own && (was_blank || is_repeat()) {
                    continue;
                }
                let track = self.number_of(place, &point);
                let is_shown = was_sure
                    && track
                        .is_none_or(|it| self.tracks[it].listed[usize::from(is_own)] < LISTED_EACH);
                let old = is_shown.then(|| sight.value(&point)).filter(|it| it.reason.is_none());
                let old = old.and_then(|it| Some(point.words(&it.reading?)));
                let track = track.unwrap_or(usize::MAX);
                all.push(Before {
                    place,
                    point,
                    track,
                    old,
                    differs,
                    was_sure,
                    was_blank,
                    was_torn,
                });
            }
        }
        for it in all.iter_mut().filter(|it| it.track == usize::MAX) {
            it.track =
                self.track((it.place, &ledger.devices[it.place]), it.point)?.unwrap_or(it.track);
        }
        all.retain(|it| it.track != usize::MAX);
        Ok(all)
    }

    /// Gives a change its row. It came `via` another controller or unit, unless it is the point's own.
    fn list(
        &mut self,
        Before { point, track, old, .. }: Before<'a>,
        (cause, is_certain): (&Cause, bool),
        via: Option<(&str, u8)>,
        bits_at: impl Fn(u16) -> Option<Bits>,
    ) {
        let listed = &mut self.tracks[track].listed[usize::from(is_certain)];
        if *listed >= LISTED_EACH {
            return self.unlisted += 1;
        }
        *listed += 1;
        self.rows[if is_certain { usize::from(point.tag.is_none()) } else { 2 }].push(|| {
            let part = if cause.station().is_some() { "partly written" } else { "partly seen" };
            let new = point.read(bits_at).map_or(part.into(), |it| point.words(&it));
            let via = via.map(|(name, unit)| format!(", if unit {unit} of {name} is this device"));
            let by = author(cause) + &via.unwrap_or_default();
            ChangeRow { index: cause.index, time: cause.time, track, old, new, by }
        });
    }

    /// Begins a point's track with what its device holds now, unless there are too many.
    fn track(
        &mut self,
        (place, device): (usize, &Device),
        point: Point<'a>,
    ) -> Result<Option<usize>, Error> {
        if point.tag.is_none() && self.is_crowded() {
            return Ok(None);
        }
        self.room.take(4 * size_of::<Track<'_>>())?;
        self.numbers.insert((place, point.id()), self.tracks.len());
        self.tracks.push(Track::new(device, point));
        Ok(Some(self.tracks.len() - 1))
    }
}

/// Whether a record leaves other bits of `point` than the last confirmed ones, and whether those
/// were certain.
fn compare(sight: &Sight<'_>, point: &Point<'_>, (span, bits_at): Effect<'_>) -> (bool, bool) {
    let (mut differs, mut was_sure) = (false, true);
    for at in point.addresses().filter(|at| span.contains(at.number)) {
        let Some(new) = bits_at(at.number).filter(|it| it.mask & point.mask() != 0) else {
            continue;
        };
        let mask = new.mask & point.mask();
        let found = sight.find(at, mask);
        let old = found.and_then(|it| it.held?.bits.word(mask));
        differs |= old.is_none_or(|old| (old ^ new.value) & mask != 0);
        was_sure &= found.is_some_and(|it| it.reason.is_none());
    }
    (differs, was_sure)
}
