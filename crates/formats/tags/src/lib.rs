//! A list of tags, which gives registers and coils their names, types, scales and limits.

#![forbid(unsafe_code)]

mod blank;
mod bounds;
mod columns;
mod controller;
mod doubts;
mod hints;
mod limit;
mod numbers;
mod own_form;
mod place;
mod reading;
mod scaling;
mod shape;
mod sheet;
mod units;
mod unusable;
mod value;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

pub use bounds::Bounds;
pub use controller::ControllerTags;
pub use hints::Hints;
pub use limit::{Breach, Cause, Limit};
pub use place::on_wire;
use qgate_modbus::Span;
use qgate_text::printable;
pub use reading::Reading;
use smallvec::SmallVec;
pub use units::Units;

use self::blank::Blank;
use self::sheet::{Contents, Refusal};
pub use self::unusable::SkippedName;
use self::unusable::summarize;
use self::value::{Encoding, Type};

/// Why a list can't be used. It has a line for each problem, with its place and its cure.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{problems}")]
pub struct TagError {
    problems: String,
    /// It is false only if enough of the list could be read to see that it sets no limit.
    pub may_have_limits: bool,
}

/// A plant's tags. The default is none.
#[derive(Debug, Default)]
pub struct Tags {
    /// By cell and controller in lower case, and in the order of their addresses. The cell is empty
    /// for the tags of every cell.
    by_controller: BTreeMap<(String, String), Vec<Tag>>,
    /// By the same keys.
    blanks: BTreeMap<(String, String), Vec<Blank>>,
    /// The rows that gave no tag, and why.
    skipped: Vec<String>,
    skipped_names: Vec<SkippedName>,
    doubts: Option<TagError>,
    /// No tag ends further than this from its start.
    reach: u16,
}

/// One named value in a controller.
#[derive(Clone, Debug, PartialEq)]
pub struct Tag {
    /// What the log calls it.
    pub name: String,
    /// Without one, the tag is in every cell that has such a controller.
    cell: Option<String>,
    /// Its controller's name, in any case.
    pub controller: String,
    /// Without one, the tag is in every unit.
    pub unit: Option<u8>,
    /// Its addresses.
    pub span: Span,
    /// If it is one bit of a register, which, counted from the lowest as 0.
    pub bit: Option<u8>,
    encoding: Encoding,
    /// The names of some of its values.
    states: Vec<(i64, String)>,
    /// It holds the id of the lot that its cell is making.
    pub is_lot: bool,
    /// Engineering units, such as °C.
    pub units: String,
    /// Its `Min` and `Max`, which bind every station.
    pub limit: Option<Limit>,
    /// Where its row starts in the list.
    pub line: u64,
}

impl Tags {
    /// Reads a spreadsheet that was saved as CSV.
    pub fn load(path: &Path) -> Result<Self, TagError> {
        Self::load_export(path, &Hints::default())
    }

    /// Reads one that doesn't say everything for itself.
    pub fn load_export(path: &Path, hints: &Hints) -> Result<Self, TagError> {
        let mut tags = Self::parse(&Self::read_file(path)?, path, hints)?;
        tags.doubts.take().map_or(Ok(tags), Err)
    }

    /// The same for the `bytes` of a file, which messages call `path`. This lets [doubts](Self::doubts)
    /// pass, since a signed revision must keep the meaning that it had on its day.
    pub fn parse(bytes: &[u8], path: &Path, hints: &Hints) -> Result<Self, TagError> {
        let error = |Refusal { mistakes, may_have_limits }| TagError {
            problems: summarize(path, mistakes).join("\n"),
            may_have_limits,
        };
        let Contents { tags, blanks: all_blanks, skipped, skipped_names, doubts } =
            sheet::read(bytes, hints).map_err(error)?;
        let doubts = (!doubts.mistakes.is_empty()).then(|| error(doubts));
        let reach = tags.iter().map(|tag| tag.span.last - tag.span.start).max().unwrap_or(0);
        let mut by_controller = BTreeMap::<_, Vec<_>>::new();
        for tag in tags {
            let key = key(tag.cell.as_deref().unwrap_or_default(), &tag.controller);
            by_controller.entry(key).or_default().push(tag);
        }
        by_controller.values_mut().for_each(|tags| tags.sort_by_key(|tag| tag.span.start));
        let mut blanks = BTreeMap::<_, Vec<_>>::new();
        for blank in all_blanks {
            let key = key(blank.cell.as_deref().unwrap_or_default(), &blank.controller);
            blanks.entry(key).or_default().push(blank);
        }
        Ok(Self {
            by_controller,
            blanks,
            skipped: summarize(path, skipped),
            skipped_names,
            doubts,
            reach,
        })
    }

    /// Why the list may not mean what it has been read as.
    pub fn doubts(&self) -> Option<&TagError> {
        self.doubts.as_ref()
    }

    /// The bytes for [`Self::parse`].
    pub fn read_file(path: &Path) -> Result<Vec<u8>, TagError> {
        qgate_text::read_limited(path).map_err(|cause| TagError {
            problems: format!("can't read the list of tags {}: {cause}", path.display()),
            may_have_limits: true,
        })
    }

    /// The rows that gave no tag, and why.
    pub fn skipped(&self) -> &[String] {
        &self.skipped
    }

    /// Those of them that name something which can be written.
    pub fn skipped_names(&self) -> &[SkippedName] {
        &self.skipped_names
    }

    /// The controllers that have tags and aren't among the `known` ones, each as `CELL/NAME`.
    pub fn unknown_controllers(&self, known: &[(&str, &str)]) -> BTreeSet<String> {
        let is_known = |tag: &Tag| {
            known
                .iter()
                .any(|(cell, it)| tag.is_in(cell) && it.eq_ignore_ascii_case(&tag.controller))
        };
        let samples = self.by_controller.values().filter_map(|tags| tags.first());
        let name = |tag: &Tag| format!("{}/{}", tag.cell.as_deref().unwrap_or("*"), tag.controller);
        samples.filter(|tag| !is_known(tag)).map(|tag| printable(&name(tag))).collect()
    }

    /// Every tag, by cell, controller and address.
    pub fn iter(&self) -> impl Iterator<Item = &Tag> {
        self.by_controller.values().flatten()
    }

    /// The tags that overlap `span`. Where two overlap each other, the more specific one counts.
    pub fn within(&self, cell: &str, controller: &str, unit: u8, span: Span) -> Vec<&Tag> {
        if self.by_controller.is_empty() {
            return Vec::new();
        }
        let lists = [cell, ""].map(|cell| self.by_controller.get(&key(cell, controller)));
        let starting = lists.into_iter().flatten().flat_map(|tags| {
            // One that ends just before the span may override one that reaches into it.
            let from = tags
                .partition_point(|tag| tag.span.start < span.start.saturating_sub(2 * self.reach));
            tags[from..]
                .iter()
                .take_while(|tag| tag.span.start <= span.last.saturating_add(self.reach))
        });
        let in_unit =
            |tag: &&Tag| tag.span.table == span.table && tag.unit.is_none_or(|u| u == unit);
        let near = Vec::from_iter(starting.filter(in_unit));
        let counts =
            |tag: &&Tag| tag.span.overlaps(&span) && !near.iter().any(|it| it.overrides(tag));
        let mut tags = Vec::from_iter(near.iter().copied().filter(counts));
        tags.retain(|tag| !self.is_hidden(tag, cell, Some(unit)));
        tags.sort_by_key(|tag| (tag.span.start, tag.bit));
        tags
    }

    /// Whether a skipped row takes the place of `tag` in `cell`, in `unit` or else in any unit.
    pub fn is_hidden(&self, tag: &Tag, cell: &str, unit: Option<u8>) -> bool {
        let lists = [cell, ""].into_iter().filter(|_| !self.blanks.is_empty());
        let mut blanks =
            lists.filter_map(|it| self.blanks.get(&key(it, &tag.controller))).flatten();
        blanks.any(|blank| blank.hides(tag, cell, unit))
    }
}

impl Tag {
    /// Whether the list has it for `cell`.
    pub fn is_in(&self, cell: &str) -> bool {
        self.cell.as_ref().is_none_or(|own| own.eq_ignore_ascii_case(cell))
    }

    /// Whether it takes the place of `other`, in the cells and units where both apply.
    pub fn overrides(&self, other: &Self) -> bool {
        self.span.overlaps(&other.span)
            && self.mask() & other.mask() != 0
            && self.precision() > other.precision()
            && self.controller.eq_ignore_ascii_case(&other.controller)
    }

    fn precision(&self) -> (bool, bool) {
        (self.cell.is_some(), self.unit.is_some())
    }

    /// Whether the two lie at the same place, each in its own cell.
    pub fn has_place_of(&self, other: &Self) -> bool {
        self.controller.eq_ignore_ascii_case(&other.controller)
            && (self.unit, self.span, self.bit) == (other.unit, other.span, other.bit)
    }

    /// Whether its value is the same in a register of 32 bits. Signs and halves are not.
    pub fn fits_any_width(&self) -> bool {
        matches!(self.encoding.kind, Type::Bool | Type::Uint16)
    }

    /// Its value, if `word_at` has all of its addresses.
    pub fn read(&self, word_at: impl Fn(u16) -> Option<u32>) -> Option<Reading> {
        let word_at = |address| {
            let word = u16::try_from(word_at(address)?).ok()?;
            Some(self.bit.map_or(word, |bit| word >> bit & 1))
        };
        let words: Option<SmallVec<[u16; 8]>> =
            (self.span.start..=self.span.last).map(word_at).collect();
        let reading = self.encoding.read(&words?);
        let state = self.states.iter().find(|it| Some(it.0 as f64) == reading.number());
        Some(state.map_or(reading, |(number, name)| Reading::State(*number, name.clone())))
    }

    /// The same as a number.
    pub fn number(&self, word_at: impl Fn(u16) -> Option<u32>) -> Option<f64> {
        match self.can_be_limited() {
            true => self.stored(word_at).map(|stored| self.encoding.value(stored)),
            false => self.read(word_at)?.number(),
        }
    }

    /// The bits of each of its addresses that it takes.
    pub fn mask(&self) -> u32 {
        self.bit.map_or(u32::MAX, |bit| 1 << bit)
    }

    /// Whether it is a number of one or two whole registers, or a coil.
    pub fn can_be_limited(&self) -> bool {
        self.bit.is_none() && self.encoding.kind.is_short_number()
    }

    /// The number in such a tag, before its scale and offset.
    pub fn stored(&self, word_at: impl Fn(u16) -> Option<u32>) -> Option<f64> {
        let word_at = |address| u16::try_from(word_at(address)?).ok();
        let (Encoding { kind, low_word_first, .. }, span) = (self.encoding, self.span);
        let words = [word_at(span.start)?, word_at(span.last)?];
        self.can_be_limited().then(|| kind.stored(words, low_word_first))
    }

    /// Narrow bounds that allow both of these stored numbers, with no more digits than that takes.
    pub fn bounds_around(&self, stored: [f64; 2]) -> Option<Bounds> {
        let shown = stored.map(|number| self.encoding.reading(number).number().unwrap_or(number));
        let exact = stored.map(|number| self.encoding.value(number));
        let mut choices =
            [shown, exact].into_iter().filter_map(|[a, b]| Bounds::between(a.min(b), a.max(b)));
        choices.find(|it| {
            Limit::on_tag(self, it.clone())
                .is_ok_and(|limit| stored.iter().all(|&n| limit.allows(n)))
        })
    }
}

impl fmt::Display for Tag {
    /// Writes `paint/oven holding 40: setpoint, int16 × 0.1, °C`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cell = printable(self.cell.as_deref().unwrap_or("*"));
        write!(f, "{cell}/{}", printable(&self.controller))?;
        self.unit.iter().try_for_each(|unit| write!(f, " unit {unit}"))?;
        write!(f, " {}", self.span)?;
        self.bit.iter().try_for_each(|bit| write!(f, " bit {bit}"))?;
        write!(f, ": {}, {}", printable(&self.name), self.encoding)?;
        self.states
            .iter()
            .try_for_each(|(number, name)| write!(f, ", {number}={}", printable(name)))?;
        if self.is_lot {
            f.write_str(", the lot")?;
        }
        if !self.units.is_empty() {
            write!(f, ", {}", printable(&self.units))?;
        }
        self.limit.iter().try_for_each(|limit| write!(f, ", limit {}", limit.bounds()))
    }
}

fn key(cell: &str, controller: &str) -> (String, String) {
    (cell.to_ascii_lowercase(), controller.to_ascii_lowercase())
}
