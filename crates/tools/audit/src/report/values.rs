//! The rows that give each value at a period's start and at its end.

use qgate_tags::Tags;

use super::changes::Changes;
use super::line::Rows;
use crate::error::Error;
use crate::state::{Device, Line, Moment, Point};

/// Every tag has a row, and this many of the other addresses.
const UNTAGGED_MAX: usize = 300;

pub(super) struct ValueRow {
    /// There is none if no command had set it by then.
    pub(super) opening: Option<Line>,
    pub(super) closing: Line,
    pub(super) track: Option<usize>,
}

/// A point in the list at the start and in that at the end, and its controller's place in the ledger.
type Subject<'a> = (usize, [Point<'a>; 2]);

impl ValueRow {
    /// Tags come first, and then the addresses that changed or were meant to. A tag that only one of the two lists
    /// has is read at both ends.
    pub(super) fn all<'a>(
        changes: &mut Changes<'a>,
        (opening, first_tags): (&Moment, &'a Tags),
        closing: &Moment,
    ) -> Result<Rows<Self>, Error> {
        let (cell, mut count) = (changes.cell, 0);
        let [mut tagged, mut changed, mut others]: [Vec<Subject<'_>>; 3] = Default::default();
        for (place, device) in closing.ledger.by_name() {
            let earlier = opening.ledger.devices.iter().find(|it| it.name == device.name);
            let mut points = Vec::from_iter(
                Point::all(changes.tags, cell, device).into_iter().map(|it| [it; 2]),
            );
            if !std::ptr::eq(first_tags, changes.tags) {
                points.extend(Point::all(first_tags, cell, device).into_iter().map(|it| [it; 2]));
                points.sort_by_key(|it| it[0].id());
                points.dedup_by(|first, it| {
                    (first[0].id() == it[0].id()).then(|| it[0] = first[0]).is_some()
                });
            }
            count += points.len() as u64;
            for both @ [_, point] in points {
                let track = changes.number_of(place, &point).map(|it| &changes.tracks[it]);
                let has_miss = |it: &Device| point.addresses().any(|at| it.misses.at(at).is_some());
                let is_changed = track.is_some_and(|it| it.changes > 0)
                    || earlier.into_iter().chain([device]).any(has_miss);
                let kind = if is_changed { &mut changed } else { &mut others };
                match point.tag {
                    Some(_) => tagged.push((place, both)),
                    None => kind.extend((kind.len() < UNTAGGED_MAX).then_some((place, both))),
                }
            }
        }
        tagged.extend(changed.into_iter().chain(others).take(UNTAGGED_MAX));
        // Each row has two lines, and its part of the page.
        changes.room.take(tagged.len() * 3 * Line::BYTES)?;
        let row = |(place, [first, last]): Subject<'a>| {
            let name = &closing.ledger.devices[place].name;
            let earlier = opening.ledger.devices.iter().position(|it| it.name == *name);
            let sight = earlier.map(|place| opening.view().sight(place, first.unit));
            let has = |it: &Device, at| it.slot(at).is_some() || it.misses.at(at).is_some();
            let sight = sight.filter(|it| first.addresses().any(|at| has(it.device, at)));
            Self {
                opening: sight.map(|it| Line::of(cell, &it, &first)),
                closing: Line::of(cell, &closing.view().sight(place, last.unit), &last),
                track: changes.number_of(place, &last),
            }
        };
        let mut rows = Rows::with_room(usize::MAX);
        (rows.first, rows.count) = (tagged.into_iter().map(row).collect(), count);
        Ok(rows)
    }
}
