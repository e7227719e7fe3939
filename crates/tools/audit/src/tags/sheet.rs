//! Reads tags from a spreadsheet. Whatever could be read in two ways is refused, since a wrong name
//! or value in an audit is worse than none.

use std::collections::HashMap;

use qgate_config::sheet::{Row, Sheet, SheetError, title_words};
use qgate_modbus::{Span, Table};

use super::columns::{Columns, alias};
use super::value::{Encoding, Type};
use super::{Tag, key, scaling};

/// Why a row gives no tag.
enum Unusable {
    /// It describes something that has no tag, and the rest of the list is good without it.
    Skipped(String),
    Wrong(String),
}

impl From<String> for Unusable {
    fn from(problem: String) -> Self {
        Self::Wrong(problem)
    }
}

/// The address on the wire of a holding register that is numbered from 40001, if it looks so.
pub(crate) fn on_wire(register: u16) -> Option<u16> {
    (40001..=49999).contains(&register).then(|| register - 40001)
}

/// The tags and the rows that were skipped, or every mistake in the list.
pub(super) fn read(bytes: &[u8]) -> Result<(Vec<Tag>, Vec<SheetError>), Vec<SheetError>> {
    let Sheet { header, rows } =
        Sheet::read(bytes, &["name", "controller"], alias).map_err(|error| vec![error])?;
    let columns = Columns::of(&header, &rows).map_err(|error| vec![error])?;
    let (mut tags, mut skipped, mut mistakes) = (Vec::new(), Vec::new(), Vec::new());
    let mut places = HashMap::new();
    for row in &rows {
        match tag(&columns, row) {
            Err(Unusable::Skipped(why)) => skipped.push(row.error(why)),
            Err(Unusable::Wrong(why)) => mistakes.push(row.error(why)),
            Ok(tag) => {
                let (owner, span) =
                    (key(tag.cell.as_deref().unwrap_or_default(), &tag.controller), tag.span);
                let taken = (span.start..=span.last).find_map(|address| {
                    let line =
                        places.insert((owner.clone(), tag.unit, span.table, address), row.line)?;
                    Some(format!(
                        "line {line} already has a tag at {}",
                        Span::new(span.table, address, 1)
                    ))
                });
                mistakes.extend(taken.map(|why| row.error(why)));
                tags.push(tag);
            }
        }
    }
    if rows.is_empty() {
        mistakes.push(header.error("there are no tags under the header".into()));
    }
    let is_numbering_open =
        columns.title("address").is_some_and(|it| title_words(it) != "wire_address");
    let mut registers = tags.iter().filter(|tag| tag.span.table == Table::HoldingRegisters);
    if is_numbering_open && registers.any(|tag| on_wire(tag.span.start).is_some()) {
        mistakes.push(header.error(
            "an address such as 40001 can mean two things; title the column \"reference\" if 40001 \
             is the first holding register, or \"wire address\" if 0 is"
                .into(),
        ));
    }
    if mistakes.is_empty() { Ok((tags, skipped)) } else { Err(mistakes) }
}

fn tag(columns: &Columns<'_>, row: &Row) -> Result<Tag, Unusable> {
    let field = |column| columns.field(row, column);
    let required = |column| field(column).ok_or_else(|| format!("the {column} is missing"));
    let wrong = |problem: &str| Err(Unusable::Wrong(problem.into()));
    if row.fields.iter().skip(columns.width()).any(|field| !field.is_empty()) {
        return wrong("the row has more fields than the header; quote a field with a comma");
    }
    if row.fields.iter().any(|field| field.contains(char::REPLACEMENT_CHARACTER)) {
        return wrong("the row has a letter that can't be read; save it as CSV in UTF-8");
    }
    let (name, controller) = (required("name")?, required("controller")?);
    let kind = field("type").map(value_type).transpose().map_err(Unusable::Skipped)?;
    let (table, start) = place(columns, row, kind)?;
    let kind = match (table, kind) {
        (Table::DiscreteInputs | Table::InputRegisters, _) => {
            let why = format!("it is in the table {:?}, which nothing writes to", table.name());
            return Err(Unusable::Skipped(why));
        }
        (Table::Coils, None | Some(Type::Bool)) => Type::Bool,
        (Table::Coils, Some(_)) => return wrong("a coil's type must be bool"),
        (Table::HoldingRegisters, kind) => kind.unwrap_or(Type::Uint16),
    };
    if start.checked_add(kind.registers() - 1).is_none() {
        return wrong("a 32-bit value doesn't fit at the last address");
    }
    let units = field("units").unwrap_or_default();
    if units.parse::<u8>().is_ok() {
        return wrong(&format!(
            "{units} is no unit like °C; title a column of unit ids \"unit id\""
        ));
    }
    let unit = field("unit_id")
        .map(|text| whole(text).ok_or_else(|| format!("{text:?} is not a unit id from 0 to 255")));
    let low_word_first = field("word_order").map_or(Ok(false), is_low_word_first)?;
    let (scale, offset) = scaling::of(columns, row)?;
    Ok(Tag {
        name: plain(name),
        cell: field("cell").filter(|&cell| cell != "*").map(str::to_owned),
        controller: controller.to_owned(),
        unit: unit.transpose()?,
        span: Span::new(table, start, kind.registers()),
        encoding: Encoding { kind, low_word_first, scale, offset },
        units: plain(units),
    })
}

/// A row's table and first address.
fn place(columns: &Columns<'_>, row: &Row, kind: Option<Type>) -> Result<(Table, u16), Unusable> {
    let field = |column| columns.field(row, column);
    let named = match (field("table").map(table), field("function").map(table_of_function)) {
        (Some(Ok(one)), Some(Ok(other))) if one != other => {
            return Err(format!("its function is for the table {:?}", other.name()).into());
        }
        (table, function) => table.or(function).transpose()?,
    };
    let text =
        field("address").or(field("reference")).ok_or("the address is missing".to_owned())?;
    if text.split_once('-').is_some_and(|(first, _)| whole::<u32>(first.trim()).is_some()) {
        return Err(Unusable::Skipped(format!("{text:?} is a range, and a tag is one value")));
    }
    if field("reference").is_some() {
        return Ok(reference(text, named)?);
    }
    let usual = if kind == Some(Type::Bool) { Table::Coils } else { Table::HoldingRegisters };
    Ok((named.unwrap_or(usual), address(text)?))
}

/// Text with ordinary spaces, so that a search for it can be typed.
fn plain(text: &str) -> String {
    let words = text.split(|c: char| c.is_whitespace() || c.is_control());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}

fn value_type(text: &str) -> Result<Type, String> {
    Type::named(&title_words(text).replace('_', "")).ok_or_else(|| {
        format!("{text:?} is not a type that tags have, which are bool, uint16, int16, uint32, int32 and float32")
    })
}

fn table(text: &str) -> Result<Table, String> {
    let words = title_words(text);
    let named = Table::ALL.into_iter().find(|table| words.starts_with(table.name()));
    named.ok_or_else(|| format!("{text:?} is not a table; use holding, coil, input or discrete"))
}

/// Reads the first of a row's function codes, as in `3` or `FC=01,05,15`.
fn table_of_function(text: &str) -> Result<Table, String> {
    let mut numbers = text.split(|c: char| !c.is_ascii_alphanumeric()).filter_map(whole::<u8>);
    match numbers.next() {
        Some(1 | 5 | 15) => Ok(Table::Coils),
        Some(2) => Ok(Table::DiscreteInputs),
        Some(3 | 6 | 16 | 22 | 23) => Ok(Table::HoldingRegisters),
        Some(4) => Ok(Table::InputRegisters),
        _ => Err(format!("{text:?} is not a function code such as 3")),
    }
}

fn address(text: &str) -> Result<u16, String> {
    whole(text).ok_or_else(|| format!("{text:?} is not an address from 0 to 65535; a number such as 400001 goes under \"reference\""))
}

/// Reads Modicon's numbers of five or six digits, of which the first names the table. A coil's
/// is 0, which spreadsheets drop, so only its length or a `named` table can tell 016385 from 16385.
fn reference(text: &str, named: Option<Table>) -> Result<(Table, u16), String> {
    let read = |number: u32| {
        let is_coil = named == Some(Table::Coils) || text.len() == 6 && text.starts_with('0');
        let size = if number < 100_000 && !is_coil { 10_000 } else { 100_000 };
        let table = match number / size {
            0 => Table::Coils,
            1 => Table::DiscreteInputs,
            3 => Table::InputRegisters,
            4 => Table::HoldingRegisters,
            _ => return None,
        };
        Some((table, u16::try_from((number % size).checked_sub(1)?).ok()?))
    };
    match whole(text).and_then(read) {
        None => Err(format!("{text:?} is not a reference such as 40001")),
        Some((table, _)) if named.is_some_and(|named| named != table) => {
            Err(format!("the reference is in the table {:?}", table.name()))
        }
        Some(place) => Ok(place),
    }
}

fn is_low_word_first(text: &str) -> Result<bool, String> {
    match title_words(text).as_str() {
        "high" | "high_first" | "high_word_first" | "abcd" => Ok(false),
        "low" | "low_first" | "low_word_first" | "cdab" => Ok(true),
        _ => Err(format!("{text:?} is not a word order; use \"high first\" or \"low first\"")),
    }
}

/// Reads `40`, `0x28`, `28h`, or `40.0` as a spreadsheet may write it.
fn whole<T: TryFrom<u32>>(text: &str) -> Option<T> {
    let number =
        match text.strip_prefix("0x").or(text.strip_prefix("0X")).or(text.strip_suffix(['h', 'H']))
        {
            Some(digits) => u32::from_str_radix(digits, 16).ok()?,
            None => match text.split_once(['.', ',']) {
                Some((digits, "0" | "00")) => digits.parse().ok()?,
                _ => text.parse().ok()?,
            },
        };
    T::try_from(number).ok()
}
