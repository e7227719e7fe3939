//! Follows a tag from one revision's list to the next, in which it may lie elsewhere or be missing.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;
use std::sync::Arc;

use qgate_modbus::Table;
use qgate_tags::{Tag, Tags};

use super::labels::Labels;
use super::names::missing_from_plant;
use crate::error::{Error, unknown_name};
use crate::search::{
    Addresses, Filter, InForce, Item, Kinds, Position, Request, Searcher, TagPlace, Timeline,
};

/// One round of a search by tag.
pub(super) struct Round {
    /// It has only the cells that have the tag at some time.
    pub(super) request: Request,
    /// Where the search of the others ends.
    pub(super) passed: Vec<Position>,
    /// The cells with records whose list can't be had.
    pub(super) unlisted: BTreeSet<String>,
    /// Why no cell has the tag, if none does.
    pub(super) refusal: Option<Error>,
    /// Why some cells' revisions couldn't be read. The search may get further, and find no tag there.
    pub(super) failures: Vec<Error>,
}

/// Why a list gives a name no place.
enum Miss {
    Absent(String),
    /// The user must say more.
    Unclear(String),
}

/// What the chains say of their revisions.
#[derive(Default)]
struct Survey {
    timelines: BTreeMap<Arc<str>, Timeline>,
    ends: BTreeMap<Arc<str>, Position>,
    failures: Vec<Error>,
}

/// Limits the `wide` search to where the tag lay at each time.
pub(super) fn plan(
    searcher: &mut dyn Searcher,
    wide: &Request,
    name: &str,
    labels: &Labels<'_>,
) -> Result<Round, Error> {
    let mut survey = labels.past.as_ref().map(|_| Survey::of(searcher, wide)).transpose()?;
    let look_in = |tags: &Tags| {
        let mut narrow = wide.clone();
        narrow_to_tag(&mut narrow, name, tags).map(|()| Rc::new(narrow))
    };
    let refuse = |problem| missing_from_plant(wide, labels).unwrap_or(Error::Refused(problem));
    let present = look_in(&labels.tags);
    // Whether each list is at hand, and if so the search that it gives.
    let mut lists = HashMap::new();
    let mut round = Round {
        request: wide.clone(),
        passed: Vec::new(),
        unlisted: BTreeSet::new(),
        refusal: None,
        failures: survey.iter_mut().flat_map(|it| it.failures.drain(..)).collect(),
    };
    for (cell, bounds) in &mut round.request.cells {
        let timeline = survey.as_ref().and_then(|it| it.timelines.get(&**cell));
        let stretches = timeline.into_iter().flat_map(Timeline::iter);
        let in_cell = |it: &Rc<Request>| it.cells.contains_key(cell).then(|| it.filter.clone());
        let mut filters = vec![(0, None)];
        for (from, in_force) in stretches.chain(survey.is_none().then_some((0, InForce::Files))) {
            let found = match lists.entry(in_force) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(free) => {
                    free.insert(labels.tags_under(cell, in_force)?.map(|it| look_in(&it)))
                }
            };
            match found {
                Some(Err(Miss::Unclear(problem))) => return Err(refuse(problem.clone())),
                None => _ = round.unlisted.insert(cell.clone()),
                Some(_) => {}
            }
            filters.push((from, found.iter().flatten().find_map(in_cell)));
        }
        // A cell that has the tag only today is searched too, so that its writes are counted.
        filters.push((u64::MAX, present.as_ref().ok().and_then(in_cell)));
        bounds.places = places(filters, &wide.filter);
        match survey.as_ref().and_then(|it| it.ends.get(&**cell)).filter(|_| timeline.is_some()) {
            Some(end) if bounds.places.is_empty() => round.passed.push(end.clone()),
            // Later records may come under another revision, and are for the next round.
            Some(end) if wide.settled || timeline.is_some_and(|it| it.iter().next().is_none()) => {
                bounds.records.end = end.len.max(bounds.records.start)
            }
            _ => {}
        }
    }
    let Request { cells, filter, .. } = &mut round.request;
    cells.retain(|_, bounds| !bounds.places.is_empty());
    // A search for changes keeps the values of all that the request's own filter admits.
    let mut filters =
        cells.values().flat_map(|it| &it.places).filter(|it| it.is_listed).map(|it| &it.filter);
    match (filters.next(), present) {
        (Some(first), _) if filters.all(|other| other == first) => *filter = first.clone(),
        (None, Err(Miss::Absent(problem) | Miss::Unclear(problem))) => {
            round.refusal = Some(refuse(problem));
        }
        _ => {}
    }
    Ok(round)
}

impl Survey {
    fn of(searcher: &mut dyn Searcher, wide: &Request) -> Result<Self, Error> {
        let (mut survey, request) =
            (Self::default(), Request { kinds: Kinds::Revisions, last: None, ..wide.clone() });
        for item in searcher.search(&request)? {
            match item {
                Ok(Item::Timeline(cell, timeline)) => _ = survey.timelines.insert(cell, timeline),
                Ok(Item::Position(end)) => _ = survey.ends.insert(end.cell.clone(), end),
                Ok(_) => {}
                Err(error) => survey.failures.push(error),
            }
        }
        Ok(survey)
    }
}

/// The tag's value may have been anywhere in a stretch whose list lacks it.
fn places(filters: Vec<(u64, Option<Filter>)>, wide: &Filter) -> Vec<TagPlace> {
    if filters.iter().all(|(_, filter)| filter.is_none()) {
        return Vec::new();
    }
    let place = |(from, filter): (u64, Option<Filter>)| TagPlace {
        from,
        is_listed: filter.is_some(),
        filter: filter.unwrap_or_else(|| wide.clone()),
    };
    let mut places = Vec::from_iter(filters.into_iter().map(place));
    places.dedup_by(|next, it| (&next.filter, next.is_listed) == (&it.filter, it.is_listed));
    places
}

/// Limits a search to the cells and addresses that have the tag in one list.
fn narrow_to_tag(request: &mut Request, name: &str, tags: &Tags) -> Result<(), Miss> {
    let Request { cells, filter, .. } = request;
    let in_search = tags.iter().filter(|tag| {
        cells.keys().any(|cell| tag.is_in(cell))
            && filter.controller.as_ref().is_none_or(|c| c.eq_ignore_ascii_case(&tag.controller))
            && filter.unit.zip(tag.unit).is_none_or(|(asked, unit)| asked == unit)
    });
    let wanted = name.trim().to_lowercase();
    let (named, mut others): (Vec<_>, Vec<_>) =
        in_search.partition(|t| t.name.to_lowercase() == wanted);
    let Some(&tag) = named.first() else {
        if let Some(tag) = tags.iter().find(|tag| tag.name.to_lowercase() == wanted) {
            return Err(Miss::Absent(format!(
                "the tag {name:?} belongs to another cell, controller or unit than those searched; \
                 the list has it for {}",
                tag.controller
            )));
        }
        let known = BTreeSet::from_iter(others.iter().map(|tag| &tag.name));
        return Err(Miss::Absent(unknown_name("the list of tags", "tag", name, known)));
    };
    if !named.iter().all(|other| other.has_place_of(tag)) {
        let problem =
            format!("several tags are named {name:?}; add a cell, a controller or a unit");
        return Err(Miss::Unclear(problem));
    }
    // A tag that another overrides isn't there, and its addresses mean something else.
    others.retain(|other| other.span.overlaps(&tag.span));
    let unit = tag.unit.or(filter.unit);
    let rivals = |cell: &str, tag: &Tag| {
        Vec::from_iter(others.iter().filter(|other| other.is_in(cell) && other.overrides(tag)))
    };
    let applies = |rival: &&&Tag| rival.unit.is_none() || rival.unit == unit;
    // Without a unit, only a row that hides it in every unit settles the matter.
    let is_hidden = |cell: &str, tag: &Tag| {
        unit.map_or(0..=u8::MAX, |unit| unit..=unit).all(|it| tags.is_hidden(tag, cell, Some(it)))
    };
    let has_rival =
        |cell: &str, tag: &Tag| !rivals(cell, tag).is_empty() || tags.is_hidden(tag, cell, None);
    let is_there = |cell: &str, tag: &Tag| {
        tag.is_in(cell) && !rivals(cell, tag).iter().any(applies) && !is_hidden(cell, tag)
    };
    cells.retain(|cell, _| named.iter().any(|tag| is_there(cell, tag)));
    let in_some_unit =
        |cell: &String| named.iter().all(|tag| !tag.is_in(cell) || has_rival(cell, tag));
    if cells.is_empty() {
        return Err(Miss::Absent(format!("another tag takes the place of {name:?} there")));
    } else if unit.is_none() && cells.keys().any(in_some_unit) {
        let problem = format!("another tag takes the place of {name:?} in some unit; add a unit");
        return Err(Miss::Unclear(problem));
    }
    (filter.controller, filter.unit) = (Some(tag.controller.clone()), unit);
    let asked =
        if tag.span.table == Table::Coils { &mut filter.coils } else { &mut filter.registers };
    *asked = Some(Addresses(tag.span.start, tag.span.last));
    Ok(())
}
