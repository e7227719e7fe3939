//! What some hosts have done at one controller, and the rules that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use jiff::Timestamp;
use qgate_modbus::function::sets_addresses;
use qgate_modbus::{Span, Table, Write};
use qgate_tags::{Bounds, Tag};

use super::breaches::times;
use super::effect::Effect;
use super::rule::{Function, Rule, Subject, Target};

/// A unit, a table, and the first and the last address.
type Stretch = (u8, Table, u16, u16);

#[derive(Clone, Debug, Default)]
pub(super) struct Seen<'a> {
    spans: BTreeMap<Stretch, Shape<'a>>,
    /// What no range can allow, and whether its effect is unknown.
    functions: BTreeMap<(u8, Function), (Count, bool)>,
    /// Rules for what was read, by their text.
    pub(super) reads: BTreeSet<String>,
}

/// The requests for the same addresses.
#[derive(Clone, Debug)]
struct Shape<'a> {
    count: Count,
    values: Vec<Value<'a>>,
}

/// What one tag, or one address without a tag, was set to.
#[derive(Clone, Copy, Debug)]
struct Value<'a> {
    span: Span,
    tag: Option<&'a Tag>,
    /// The lowest and the highest stored number, which are infinite if one couldn't be checked.
    extent: [f64; 2],
    /// The same if a register without a tag has a sign.
    signed: [f64; 2],
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Count {
    requests: u64,
    first_us: i64,
    last_us: i64,
}

/// A rule to print.
pub(super) struct Line {
    pub(super) rule: Rule,
    pub(super) comment: String,
}

const EMPTY: [f64; 2] = [f64::INFINITY, f64::NEG_INFINITY];
const ANYTHING: [f64; 2] = [f64::NEG_INFINITY, f64::INFINITY];

impl<'a> Seen<'a> {
    /// Adds a request for `span`. Only the first one asks for its `tags`.
    pub(super) fn add_span(
        &mut self,
        (unit, span): (u8, Span),
        effect: Effect<'_>,
        count: Count,
        tags: impl FnOnce() -> Vec<&'a Tag>,
    ) {
        let first = || Shape { count: Count::NONE, values: values_in(span, tags()) };
        let shape =
            self.spans.entry((unit, span.table, span.start, span.last)).or_insert_with(first);
        shape.count.add(count);
        match effect {
            Effect::None => {}
            Effect::Sets(write) => shape.values.iter_mut().for_each(|value| value.add(&write)),
            _ => shape.values.iter_mut().for_each(|value| value.extent = ANYTHING),
        }
    }

    pub(super) fn add_function(&mut self, key: (u8, Function), is_unknown: bool, count: Count) {
        let (total, was_unknown) = self.functions.entry(key).or_insert((Count::NONE, false));
        total.add(count);
        *was_unknown |= is_unknown;
    }

    pub(super) fn has_writes(&self) -> bool {
        !self.spans.is_empty() || !self.functions.is_empty()
    }

    pub(super) fn may_set_anything(&self) -> bool {
        self.functions
            .iter()
            .any(|((_, it), (_, is_unknown))| *is_unknown || sets_addresses(it.code))
    }

    /// The parts of `subject` that its rules allow to be written, each with its unit.
    pub(super) fn parts_of(&self, subject: &Subject) -> Vec<(Option<u8>, Subject)> {
        match subject {
            _ if self.may_set_anything() => vec![(None, subject.clone())],
            Subject::Addresses(span) => {
                let ranges = self.ranges().into_iter().filter(|it| it.1.overlaps(span));
                let part = |it: Span| Span {
                    start: it.start.max(span.start),
                    last: it.last.min(span.last),
                    ..it
                };
                ranges.map(|(unit, it, _)| (Some(unit), Subject::Addresses(part(it)))).collect()
            }
            Subject::Tag(name) => {
                let is_it = |tag: &Tag| tag.name.to_lowercase() == name.to_lowercase();
                let values = self.values().into_iter().filter(|(_, it)| it.tag.is_some_and(is_it));
                values.map(|((unit, ..), _)| (Some(unit), subject.clone())).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (&stretch, theirs) in &other.spans {
            let first = || Shape { count: Count::NONE, ..theirs.clone() };
            let own = self.spans.entry(stretch).or_insert_with(first);
            own.count.add(theirs.count);
            own.values.iter_mut().zip(&theirs.values).for_each(|(own, theirs)| own.merge(theirs));
        }
        for (&key, &(count, is_unknown)) in &other.functions {
            self.add_function(key, is_unknown, count);
        }
        self.reads.extend(other.reads.iter().cloned());
    }

    /// The rules that allow its writes. Each range is followed by bounds on its values.
    pub(super) fn lines(&self, target: &Target) -> Vec<Line> {
        let rule = |unit, subject, bounds| Rule {
            target: target.clone(),
            unit: Some(unit),
            subject,
            bounds,
        };
        let mut lines = Vec::new();
        for (&(unit, function), (count, is_unknown)) in &self.functions {
            let warning = if *is_unknown {
                ". It may change anything, so any limit here would refuse it"
            } else {
                ""
            };
            let comment = format!("{count}{warning}");
            lines.push(Line { rule: rule(unit, Subject::Function(function), None), comment });
        }
        let values = self.values();
        for (unit, span, count) in self.ranges() {
            lines.push(Line {
                rule: rule(unit, Subject::Addresses(span), None),
                comment: count.to_string(),
            });
            let inside =
                values.range((unit, span.table, span.start)..=(unit, span.table, span.last));
            for (_, value) in inside {
                let Some(bounds) = value.bounds() else { continue };
                let Line { rule: before, .. } = lines.last_mut().expect("its range is there");
                match (value.tag, &mut before.subject) {
                    (Some(Tag { name, units, .. }), _) => {
                        let rule = rule(unit, Subject::Tag(name.clone()), Some(bounds));
                        lines.push(Line { rule, comment: units.clone() });
                    }
                    (None, Subject::Addresses(span))
                        if before.bounds.as_ref() == Some(&bounds)
                            && span.last + 1 == value.span.start =>
                    {
                        span.last += 1;
                    }
                    (None, _) => {
                        let rule = rule(unit, Subject::Addresses(value.span), Some(bounds));
                        lines.push(Line { rule, comment: String::new() });
                    }
                }
            }
        }
        lines
    }

    /// Joins the spans that overlap or touch.
    fn ranges(&self) -> Vec<(u8, Span, Count)> {
        let mut ranges = Vec::<(u8, Span, Count)>::new();
        for (&(unit, table, start, last), shape) in &self.spans {
            match ranges.last_mut() {
                Some((same, span, count))
                    if (*same, span.table) == (unit, table)
                        && start <= span.last.saturating_add(1) =>
                {
                    span.last = span.last.max(last);
                    count.add(shape.count);
                }
                _ => ranges.push((unit, Span { table, start, last }, shape.count)),
            }
        }
        ranges
    }

    /// The values that could be bounded without refusing anything that was seen.
    fn values(&self) -> BTreeMap<(u8, Table, u16), Value<'a>> {
        let mut values = BTreeMap::new();
        if self.may_set_anything() {
            return values;
        }
        let all = self
            .spans
            .iter()
            .flat_map(|(&(unit, ..), it)| it.values.iter().map(move |it| (unit, it)));
        for (unit, value) in all.clone() {
            values.entry((unit, value.span.table, value.span.start)).or_insert(*value).merge(value);
        }
        // Writes to these two must keep the limits of every unit.
        let units = BTreeSet::from_iter(self.spans.keys().map(|&(unit, ..)| unit));
        for (_, value) in all.filter(|(unit, _)| matches!(unit, 0 | 255)) {
            let Span { table, start, last } = value.span;
            for &unit in &units {
                let near =
                    values.range_mut((unit, table, start.saturating_sub(1))..=(unit, table, last));
                near.filter(|(_, it)| it.span.overlaps(&value.span))
                    .for_each(|(_, it)| it.merge(value));
            }
        }
        values
    }
}

fn values_in<'a>(span: Span, tags: Vec<&'a Tag>) -> Vec<Value<'a>> {
    let value = |span, tag| Value { span, tag, extent: EMPTY, signed: EMPTY };
    let plain = (span.start..=span.last).filter(|&at| !tags.iter().any(|it| it.span.contains(at)));
    let plain = plain.map(|address| value(Span::new(span.table, address, 1), None));
    plain.chain(tags.iter().map(|&tag| value(tag.span, Some(tag)))).collect()
}

impl Value<'_> {
    fn add(&mut self, write: &Write<'_>) {
        let number = match self.tag {
            Some(tag) => tag.stored(|address| write.left_at(address)),
            None => write.left_at(self.span.start).map(f64::from),
        };
        let number = number.filter(|number| number.is_finite());
        self.extent = hull(self.extent, number.map_or(ANYTHING, |it| [it; 2]));
        let signed = number.map(|it| f64::from((it as u16).cast_signed()));
        self.signed = hull(self.signed, signed.map_or(ANYTHING, |it| [it; 2]));
    }

    fn merge(&mut self, other: &Self) {
        let is_alike = self.tag.map(|it| it.line) == other.tag.map(|it| it.line);
        self.extent = if is_alike { hull(self.extent, other.extent) } else { ANYTHING };
        self.signed = hull(self.signed, other.signed);
    }

    fn bounds(&self) -> Option<Bounds> {
        let [low, high] = match (self.tag, self.extent, self.signed) {
            (_, [low, _], _) if low.is_infinite() => return None,
            (Some(tag), extent, _) => return tag.bounds_around(extent),
            // 3 and 65,533 are more likely 3 and -3.
            (None, [a, b], [c, d]) if d - c < b - a => [c, d],
            (None, unsigned, _) => unsigned,
        };
        Bounds::between(low, high).filter(|_| self.span.table != Table::Coils || low == high)
    }
}

fn hull(one: [f64; 2], other: [f64; 2]) -> [f64; 2] {
    [one[0].min(other[0]), one[1].max(other[1])]
}

impl Count {
    const NONE: Self = Self { requests: 0, first_us: i64::MAX, last_us: i64::MIN };

    pub(super) fn at(time_us: i64, requests: u32) -> Self {
        Self { requests: requests.into(), first_us: time_us, last_us: time_us }
    }

    fn add(&mut self, other: Self) {
        self.requests += other.requests;
        self.first_us = self.first_us.min(other.first_us);
        self.last_us = self.last_us.max(other.last_us);
    }
}

impl fmt::Display for Count {
    /// Writes `3 times, from 2027-01-05T08:00Z to 2027-01-06T17:30Z`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let minute = |us| Timestamp::from_microsecond(us).unwrap_or_default().strftime("%FT%RZ");
        match [self.first_us, self.last_us].map(|us| minute(us).to_string()) {
            [first, last] if first == last => write!(f, "{}, at {first}", times(self.requests)),
            [first, last] => write!(f, "{}, from {first} to {last}", times(self.requests)),
        }
    }
}
