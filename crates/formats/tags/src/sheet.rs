//! Reads tags from a spreadsheet. Whatever could be read in two ways is refused, since a wrong name
//! or value in an audit is worse than none.

use std::collections::HashMap;

use qgate_modbus::{Span, Table};
use qgate_text::sheet::{Row, Sheet, SheetError, title_words};

use crate::blank::Blank;
use crate::columns::{self, Columns};
use crate::doubts::Doubts;
use crate::hints::{Hints, Limits, WordOrder};
use crate::numbers::{decimal, whole};
use crate::own_form::LAST_TITLES;
use crate::place::Numbering;
use crate::shape::{self, Shape};
use crate::unusable::{SkippedName, Unusable};
use crate::value::{Encoding, Type};
use crate::{Bounds, Limit, Tag, key, scaling};

/// Keeps one tag's part of a line well within what a syslog receiver takes.
const TEXT_CHARS_MAX: usize = 256;

const NO_WORD_ORDER: &str = "the list gives no word order for a 32-bit value, and makers differ. \
    Kepware keeps it in the device's settings, as \"First Word Low\", which is on by default. Add a \
    column \"word order\" with \"high first\" or \"low first\", or convert the list with \
    `qgate tags --word-order low-first --csv`, or with `high-first`";

const NO_BYTE_ORDER: &str = "makers differ on the order of a string's characters; put \"high byte \
    first\" or \"low byte first\" in a column \"word order\"";
const NO_LOWEST_BIT: &str = "makers count a register's bits from 0 or from 1; write the address as \
    \"40 bit 0\" for the lowest, or convert the list with `qgate tags --lowest-bit 0 --csv`, or with 1";

/// What a list without mistakes holds.
pub(crate) struct Contents {
    pub(crate) tags: Vec<Tag>,
    pub(crate) blanks: Vec<Blank>,
    pub(crate) skipped: Vec<SheetError>,
    pub(crate) skipped_names: Vec<SkippedName>,
    /// Where it has been read in one of two ways.
    pub(crate) doubts: Refusal,
}

/// Every mistake in a list.
pub(crate) struct Refusal {
    pub(crate) mistakes: Vec<SheetError>,
    pub(crate) may_have_limits: bool,
}

pub(crate) fn read(bytes: &[u8], hints: &Hints) -> Result<Contents, Refusal> {
    let unreadable = |error| Refusal { mistakes: vec![error], may_have_limits: true };
    let Sheet { header, rows, preamble, strays } = table(bytes, hints).map_err(unreadable)?;
    let (mut tags, mut skipped, mut mistakes) = (Vec::new(), Vec::new(), Vec::new());
    let columns = Columns::of(&header, &rows, &mut mistakes);
    let mut complain = |problem: &str| mistakes.push(header.error(problem.into()));
    let numbering = Numbering::of(&columns, &rows).inspect_err(|open| complain(open)).ok();
    if columns.title("controller").is_none() && hints.controller.is_none() {
        complain(
            "no column names the controller; add one, or convert the list with \
             `qgate tags --controller NAME --csv`",
        );
    }
    if rows.is_empty() {
        complain("there are no tags under the header");
    }

    skipped.extend(preamble.iter().map(|row| row.error("it stands above the header".into())));
    let may_have_limits = columns.may_have_limits || !strays.is_empty();
    let (judge, mut doubts) = (Doubts::new(&columns, &rows, hints), strays);
    doubts.extend(judge.of_addresses(numbering, &rows).map(|why| header.error(why)));

    let (mut places, mut blanks, mut skipped_names) = (HashMap::new(), Vec::new(), Vec::new());
    let (later, first): (Vec<_>, Vec<_>) = rows.iter().partition(|row| is_optional(&columns, row));
    for row in first.into_iter().chain(later) {
        // While the numbering is open, a guess still finds the rows' other mistakes.
        let numbering = numbering.unwrap_or(Numbering::FromZero);
        let found = tag(&columns, numbering, hints, row).and_then(|it| claim(it, &mut places));
        let found = found.map_err(|unusable| match unusable {
            Unusable::Wrong(why) if is_optional(&columns, row) => Unusable::Skipped(why),
            other => other,
        });
        match found {
            Err(Unusable::Skipped(why))
                if columns.has_limit(row)
                    && !numbering.reach(&columns, row).is_some_and(is_input) =>
            {
                let problem = format!("its Min and Max can't be enforced, since {why}");
                mistakes.push(row.error(problem + "; empty them, or correct the row"));
            }
            Err(Unusable::Skipped(why)) => {
                skipped.push(row.error(why));
                if !numbering.reach(&columns, row).is_some_and(is_input) {
                    skipped_names.extend(skipped_name(&columns, hints, row));
                }
                blanks.extend(blank(&columns, numbering, hints, row));
            }
            Err(Unusable::Wrong(why)) => mistakes.push(row.error(why)),
            Ok(tag) => {
                doubts.extend(judge.of_row(row, &tag).map(|why| row.error(why)));
                tags.push(tag);
            }
        }
    }
    if columns.is_titled("offset", "offset") && offsets_are_addresses(&tags) {
        let problem = "the column \"offset\" seems to repeat the addresses; put # before its \
                       title, or title it \"value offset\" if it is added to the values";
        mistakes.push(header.error(problem.into()));
    }
    match mistakes.is_empty() {
        true => Ok(Contents {
            tags,
            blanks,
            skipped,
            skipped_names,
            doubts: Refusal { mistakes: doubts, may_have_limits },
        }),
        false => Err(Refusal { mistakes, may_have_limits }),
    }
}

/// Whether it is a bit, a string or a 64-bit number. No limit rests on such a row, and makers write
/// them in many ways, so one that can't be read doesn't cost the list.
fn is_optional(columns: &Columns<'_>, row: &Row) -> bool {
    let is_plain = |it: Shape<'_>| it.bit.is_none() && it.kind.is_none_or(Type::is_short_number);
    Shape::of(columns, row).is_ok_and(|it| !is_plain(it)) && columns.field(row, "lot").is_none()
}

/// By owner, unit, table, address and bit, the line that has a tag there.
type Places = HashMap<((String, String), Option<u8>, Table, u16, Option<u8>), u64>;

fn claim(tag: Tag, places: &mut Places) -> Result<Tag, Unusable> {
    let owner = key(tag.cell.as_deref().unwrap_or_default(), &tag.controller);
    let Span { table, start, last } = tag.span;
    let key = |address| (owner.clone(), tag.unit, table, address, tag.bit);
    if let Some((address, line)) = (start..=last).find_map(|at| Some((at, places.get(&key(at))?))) {
        let place = Span::new(table, address, 1);
        return Err(format!("line {line} already has a tag at {place}").into());
    }
    places.extend((start..=last).map(|address| (key(address), tag.line)));
    Ok(tag)
}

/// The rows of a list, under the titles that `hints` give its columns.
fn table(bytes: &[u8], hints: &Hints) -> Result<Sheet, SheetError> {
    let Sheet { mut header, mut rows, preamble, mut strays } =
        Sheet::read(bytes, &["name", "address"], |words| {
            let words = hints.new_title(words).map_or(words.into(), |new| title_words(new));
            columns::named(&words).unwrap_or_default()
        })?;
    // Of lists that were joined end to end, only those that use the last columns have them.
    let extends = |long: &[String], short: &[String]| {
        long.strip_prefix(short)
            .is_some_and(|rest| rest.iter().all(|it| LAST_TITLES.contains(&&**it)))
    };
    rows.retain(|row| {
        if extends(&row.fields, &header.fields) {
            header.fields.clone_from(&row.fields);
        }
        let is_header = extends(&header.fields, &row.fields);
        if is_header {
            strays.retain(|stray| stray.line != row.line);
        }
        !is_header
    });
    for title in &mut header.fields {
        *title = hints.new_title(&title_words(title)).unwrap_or(title).clone();
    }
    let is_type = |title: &String| {
        !title.starts_with('#') && columns::named(&title_words(title)) == Some("type")
    };
    if let Some(place) = header.fields.iter().position(is_type) {
        for kind in rows.iter_mut().filter_map(|row| row.fields.get_mut(place)) {
            if let Some((_, new)) = hints.types.iter().find(|(old, _)| *old == title_words(kind)) {
                kind.clone_from(new);
            }
        }
    }
    Ok(Sheet { header, rows, preamble, strays })
}

fn is_input(span: Span) -> bool {
    matches!(span.table, Table::DiscreteInputs | Table::InputRegisters)
}

/// Many register maps call the address on the wire an offset.
fn offsets_are_addresses(tags: &[Tag]) -> bool {
    let is_near = |tag: &Tag| (tag.encoding.offset - f64::from(tag.span.start)).abs() <= 1.0;
    tags.iter().all(is_near) && tags.iter().any(|tag| tag.encoding.offset != 0.0)
}

fn tag(
    columns: &Columns<'_>,
    numbering: Numbering,
    hints: &Hints,
    row: &Row,
) -> Result<Tag, Unusable> {
    let field = |column| columns.field(row, column);
    let wrong = |problem: &str| Err(Unusable::Wrong(problem.into()));
    if row.fields.iter().skip(columns.header.fields.len()).any(|field| !field.is_empty()) {
        return wrong("the row has more fields than the header; quote a field with a comma");
    }
    if row.fields.iter().any(|field| field.contains(char::REPLACEMENT_CHARACTER)) {
        return wrong("the row has a letter that can't be read; save it as CSV in UTF-8");
    }
    if row.fields.iter().filter(|field| !field.is_empty()).count() == 1 {
        return Err(Unusable::Skipped("it has only one field, like a heading".into()));
    }
    let shape = Shape::of(columns, row)?;
    let (table, start) = numbering.place(columns, row, &shape)?;
    let kind = match (table, shape.kind) {
        (Table::DiscreteInputs | Table::InputRegisters, _) => {
            let why = format!("it is in the table {:?}, which nothing writes to", table.name());
            return Err(Unusable::Skipped(why));
        }
        (Table::Coils, _) if shape.bit.is_some() => return wrong("a coil has no bits"),
        (Table::Coils, None | Some(Type::Bool)) => Type::Bool,
        (Table::Coils, Some(_)) => return wrong("a coil's type must be bool"),
        (Table::HoldingRegisters, kind) => kind.unwrap_or(Type::Uint16),
    };
    let fits = |size| size == kind.registers() || kind == Type::Text(size);
    if field("size").is_some_and(|size| !whole(size).is_some_and(fits)) {
        let title = columns.title("size").unwrap_or_default();
        return Err(Unusable::Skipped(format!("its {title:?} isn't that of one {kind}")));
    }
    if start.checked_add(kind.registers() - 1).is_none() {
        return wrong("the value doesn't fit before the table's end");
    }
    let units = field("units").unwrap_or_default();
    if units.parse::<u8>().is_ok() {
        return wrong("a number is no unit like °C; title a column of unit ids \"unit id\"");
    }
    let controller = match field("controller").or(hints.controller.as_deref()) {
        None if columns.title("controller").is_some() => return wrong("the controller is missing"),
        controller => controller.unwrap_or_default(),
    };
    let unit = field("unit_id")
        .map(|text| whole(text).ok_or_else(|| format!("{text:?} is not a unit id from 0 to 255")));
    let (low_word_first, (scale, offset)) =
        (order(columns, hints, row, &shape, kind)?, scaling::of(columns, row)?);
    let encoding = Encoding { kind, low_word_first, scale, offset };
    let states = field("states").map(shape::states).transpose()?.unwrap_or_default();
    if !states.is_empty() && (encoding.is_scaled() || matches!(kind, Type::Text(_))) {
        return wrong("only a number without a scale can have states");
    }
    let tag = Tag {
        name: plain(field("name").ok_or("the name is missing".to_owned())?)?,
        cell: cell_of(columns, hints, row),
        controller: controller.to_owned(),
        unit: unit.transpose()?,
        span: Span::new(table, start, kind.registers()),
        bit: shape.bit.map(|bit| bit_from_lowest(&shape, hints, bit)).transpose()?,
        encoding,
        states,
        is_lot: field("lot").map_or(Ok(false), is_yes)?,
        units: plain(units)?,
        limit: None,
        line: row.line,
    };
    if columns.has_limit(row) && !tag.can_be_limited() {
        let name = field("type").unwrap_or("bool");
        return Err(Unusable::Skipped(format!(
            "{name:?} is here no number of one or two registers"
        )));
    }
    let limit = bounds(columns, hints, row, encoding)?
        .map(|bounds| Limit::on_tag(&tag, bounds))
        .transpose()?;
    Ok(Tag { limit, ..tag })
}

/// Whether a number's low word comes first, or in a string each register's low byte.
fn order(
    columns: &Columns<'_>,
    hints: &Hints,
    row: &Row,
    shape: &Shape<'_>,
    kind: Type,
) -> Result<bool, Unusable> {
    let (given, is_own) = (columns.field(row, "word_order"), is_written_for_qgate(columns, hints));
    if let Type::Text(_) = kind {
        return match (
            given.map(|it| title_words(it).replace('_', "")).as_deref(),
            shape.low_byte_first,
        ) {
            (Some("highbytefirst" | "ab"), _) => Ok(false),
            (Some("lowbytefirst" | "ba"), _) => Ok(true),
            (_, Some(is_low)) => Ok(is_low),
            (None | Some("highfirst" | "abcd"), _) if is_own => Ok(false),
            _ => Err(NO_BYTE_ORDER.to_owned().into()),
        };
    }
    match (given, hints.word_order) {
        (Some(text), _) => is_low_word_first(columns, text),
        (None, _) if kind.registers() == 1 => Ok(false),
        (None, Some(order)) => Ok(order == WordOrder::LowFirst),
        (None, None) if is_own => Ok(false),
        (None, None) => {
            Err(NO_WORD_ORDER.replace("32", &(16 * kind.registers()).to_string()).into())
        }
    }
}

fn bit_from_lowest(shape: &Shape<'_>, hints: &Hints, bit: u8) -> Result<u8, String> {
    let lowest = hints.lowest_bit.or(shape.has_own_spelling.then_some(0));
    let lowest = lowest.ok_or(NO_LOWEST_BIT)?;
    let counted = bit.checked_sub(lowest).filter(|&it| it < 16);
    counted.ok_or(format!("a register's bits count from {lowest} to {}", lowest + 15))
}

fn is_yes(text: &str) -> Result<bool, String> {
    match title_words(text).as_str() {
        "0" | "no" | "false" => Ok(false),
        "1" | "yes" | "true" | "x" => Ok(true),
        _ => Err(format!("{text:?} doesn't say whether the tag holds the lot; use yes or no")),
    }
}

fn bounds(
    columns: &Columns<'_>,
    hints: &Hints,
    row: &Row,
    encoding: Encoding,
) -> Result<Option<Bounds>, String> {
    if !columns.has_limit(row) {
        return Ok(None);
    }
    let end = |column, open| columns.field(row, column).map_or(Ok(open), decimal);
    let mut ends = [end("min", f64::NEG_INFINITY)?, end("max", f64::INFINITY)?];
    if hints.limits == Some(Limits::Stored) {
        ends = ends.map(|it| encoding.reading(it).number().unwrap_or(encoding.value(it)));
        ends.rotate_left(usize::from(encoding.scale < 0.0));
    }
    let bounds = Bounds::between(ends[0], ends[1]);
    bounds.map(Some).ok_or("its Min is above its Max; swap them".into())
}

/// Only such a list can mean qgate's default word order. Any other leaves it to its own program.
fn is_written_for_qgate(columns: &Columns<'_>, hints: &Hints) -> bool {
    hints.titles.is_empty()
        && ["name", "controller", "type"].iter().all(|column| columns.is_titled(column, column))
}

/// The place of a skipped row, if it is narrow enough to take that of some tag.
fn blank(columns: &Columns<'_>, numbering: Numbering, hints: &Hints, row: &Row) -> Option<Blank> {
    let (cell, unit) =
        (cell_of(columns, hints, row), columns.field(row, "unit_id").and_then(whole));
    let controller = columns.field(row, "controller").or(hints.controller.as_deref())?.to_owned();
    let span = numbering.reach(columns, row)?;
    (!is_input(span) && (cell.is_some() || unit.is_some())).then_some(Blank {
        cell,
        controller,
        unit,
        span,
    })
}

fn skipped_name(columns: &Columns<'_>, hints: &Hints, row: &Row) -> Option<SkippedName> {
    let name = plain(columns.field(row, "name")?).ok()?.to_lowercase();
    let controller = columns.field(row, "controller").or(hints.controller.as_deref());
    let (cell, controller) = (cell_of(columns, hints, row), controller.unwrap_or_default().into());
    Some(SkippedName { line: row.line, name, cell, controller })
}

fn cell_of(columns: &Columns<'_>, hints: &Hints, row: &Row) -> Option<String> {
    let cell = columns.field(row, "cell").or(hints.cell.as_deref());
    cell.filter(|&it| it != "*").map(str::to_owned)
}

/// Text with ordinary spaces, so that a search for it can be typed.
pub(crate) fn plain(text: &str) -> Result<String, String> {
    if text.chars().count() > TEXT_CHARS_MAX {
        return Err(format!("a name or a unit may have {TEXT_CHARS_MAX} letters at most"));
    }
    let words = text.split(|c: char| c.is_whitespace() || c.is_control());
    Ok(Vec::from_iter(words.filter(|word| !word.is_empty())).join(" "))
}

fn is_low_word_first(columns: &Columns<'_>, text: &str) -> Result<bool, Unusable> {
    let is_about_words = !columns.is_titled("word_order", "byte_order");
    match title_words(text).replace('_', "").as_str() {
        "high" | "highfirst" | "highwordfirst" | "bigendian" | "ab" | "abcd" => Ok(false),
        "low" | "lowfirst" if is_about_words => Ok(true),
        "lowwordfirst" | "cdab" => Ok(true),
        "ba" | "badc" | "dcba" => Err(Unusable::Skipped("its registers' bytes are swapped".into())),
        _ => Err(format!(
            "{text:?} is not a word order; use \"high word first\" or \"low word first\""
        )
        .into()),
    }
}
