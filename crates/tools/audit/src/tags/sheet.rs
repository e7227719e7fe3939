//! Reads tags from a spreadsheet. Whatever could be read in two ways is refused, since a wrong name
//! or value in an audit is worse than none.

use std::collections::{BTreeMap, HashMap};

use qgate_config::sheet::{Row, Sheet, SheetError, title_words};
use qgate_modbus::{Span, Table};

use super::value::{Encoding, Type};
use super::{Tag, key};

const COLUMNS: [&str; 12] = [
    "name",
    "cell",
    "controller",
    "unit_id",
    "table",
    "address",
    "reference",
    "type",
    "word_order",
    "scale",
    "offset",
    "units",
];

/// The column that a title stands for.
fn alias(title: &str) -> &str {
    match title {
        "tag" | "tag_name" | "tagname" => "name",
        "cell_name" => "cell",
        "device" | "plc" | "controller_name" | "device_name" | "plc_name" => "controller",
        "unitid" | "slave" | "slave_id" | "modbus_unit" => "unit_id",
        "register_type" | "area" => "table",
        "register" | "register_address" | "modbus_address" | "wire_address" => "address",
        "modicon_address" | "modbus_reference" => "reference",
        "data_type" | "datatype" => "type",
        "wordorder" | "byte_order" => "word_order",
        "scaling" | "factor" | "scale_factor" | "gain" | "multiplier" => "scale",
        "unit" | "engineering_units" | "eng_units" | "eu" => "units",
        other => other,
    }
}

/// The address on the wire of a holding register that is numbered from 40001, if it looks so.
pub(crate) fn on_wire(register: u16) -> Option<u16> {
    (40001..=49999).contains(&register).then(|| register - 40001)
}

pub(super) fn read(bytes: &[u8]) -> Result<Vec<Tag>, SheetError> {
    let Sheet { header, rows } = Sheet::read(bytes, &["name", "controller"], alias)?;
    let columns = Columns::of(&header)?;
    let (mut tags, mut places) = (Vec::new(), HashMap::new());
    for row in &rows {
        let Some(tag) = columns.tag(row).map_err(|message| row.error(message))? else { continue };
        let owner = key(tag.cell.as_deref().unwrap_or_default(), &tag.controller);
        for address in tag.span.start..=tag.span.last {
            if let Some(line) =
                places.insert((owner.clone(), tag.unit, tag.span.table, address), row.line)
            {
                let span = Span::new(tag.span.table, address, 1);
                return Err(row.error(format!("line {line} already has a tag at {span}")));
            }
        }
        tags.push(tag);
    }
    if rows.is_empty() {
        return Err(header.error("there are no tags under the header".into()));
    }
    let mut registers = tags.iter().filter(|tag| tag.span.table == Table::HoldingRegisters);
    if columns.is_numbering_open && registers.any(|tag| on_wire(tag.span.start).is_some()) {
        return Err(header.error(
            "an address such as 40001 can mean two things; title the column \"reference\" if 40001 \
             is the first holding register, or \"wire address\" if 0 is"
                .into(),
        ));
    }
    Ok(tags)
}

struct Columns {
    places: BTreeMap<&'static str, usize>,
    width: usize,
    /// Whether the title of the addresses leaves open how they are counted.
    is_numbering_open: bool,
}

impl Columns {
    fn of(header: &Row) -> Result<Self, SheetError> {
        let titles = Vec::from_iter(header.fields.iter().map(|title| title_words(title)));
        let mut places = BTreeMap::new();
        for (place, title) in titles.iter().enumerate() {
            let Some(&column) = COLUMNS.iter().find(|&&column| column == alias(title)) else {
                continue;
            };
            if let Some(other) = places.insert(column, place) {
                let (a, b) = (&header.fields[other], &header.fields[place]);
                return Err(
                    header.error(format!("{a:?} and {b:?} both give the {column}; rename one"))
                );
            }
        }
        if places.contains_key("address") == places.contains_key("reference") {
            let problem = "give one column of addresses: \"address\" counts from 0, as on the wire, \
                           and \"reference\" from 40001";
            return Err(header.error(problem.into()));
        }
        let is_open = |&place: &usize| titles[place] != "wire_address";
        let is_numbering_open = places.get("address").is_some_and(is_open);
        Ok(Self { places, width: titles.len(), is_numbering_open })
    }

    /// The row's tag, unless it lies in a table that can't be written.
    fn tag(&self, row: &Row) -> Result<Option<Tag>, String> {
        let field = |column: &str| {
            let text = self.places.get(column).and_then(|&place| row.fields.get(place));
            text.map(String::as_str).filter(|text| !text.is_empty())
        };
        let required = |column| field(column).ok_or_else(|| format!("the {column} is missing"));
        if row.fields.iter().skip(self.width).any(|field| !field.is_empty()) {
            return Err(
                "the row has more fields than the header; quote a field with a comma".into()
            );
        }
        if row.fields.iter().any(|field| field.contains(char::REPLACEMENT_CHARACTER)) {
            return Err("the row has a letter that can't be read; save it as CSV in UTF-8".into());
        }
        let (name, controller) = (required("name")?, required("controller")?);
        let kind = field("type").map(value_type).transpose()?;
        let named_table = field("table").map(table).transpose()?;
        let (table, start) = match (field("reference"), named_table) {
            (Some(text), _) => reference(text)?,
            (None, None) if kind == Some(Type::Bool) => {
                (Table::Coils, address(required("address")?)?)
            }
            (None, table) => {
                (table.unwrap_or(Table::HoldingRegisters), address(required("address")?)?)
            }
        };
        let kind = match (table, kind) {
            _ if named_table.is_some_and(|named| named != table) => {
                return Err(format!("the reference is in the table {:?}", table.name()));
            }
            (Table::DiscreteInputs | Table::InputRegisters, _) => return Ok(None),
            (Table::Coils, None | Some(Type::Bool)) => Type::Bool,
            (Table::Coils, Some(_)) => return Err("a coil's type must be bool".into()),
            (Table::HoldingRegisters, kind) => kind.unwrap_or(Type::Uint16),
        };
        if start.checked_add(kind.registers() - 1).is_none() {
            return Err("a 32-bit value doesn't fit at the last address".into());
        }
        let units = field("units").unwrap_or_default();
        if units.parse::<u8>().is_ok() {
            return Err(format!(
                "{units} is no unit like °C; title a column of unit ids \"unit id\""
            ));
        }
        let unit = field("unit_id").map(|text| {
            whole(text).ok_or_else(|| format!("{text:?} is not a unit id from 0 to 255"))
        });
        Ok(Some(Tag {
            name: plain(name),
            cell: field("cell").filter(|&cell| cell != "*").map(str::to_owned),
            controller: controller.to_owned(),
            unit: unit.transpose()?,
            span: Span::new(table, start, kind.registers()),
            encoding: Encoding {
                kind,
                low_word_first: field("word_order").map_or(Ok(false), is_low_word_first)?,
                scale: field("scale").map_or(Ok(1.0), scale)?,
                offset: field("offset").map_or(Ok(0.0), number)?,
            },
            units: plain(units),
        }))
    }
}

/// Text with ordinary spaces, so that a search for it can be typed.
fn plain(text: &str) -> String {
    let words = text.split(|c: char| c.is_whitespace() || c.is_control());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}

fn value_type(text: &str) -> Result<Type, String> {
    Type::named(&title_words(text).replace('_', "")).ok_or_else(|| {
        format!("{text:?} is not a type; use bool, uint16, int16, uint32, int32 or float32")
    })
}

fn table(text: &str) -> Result<Table, String> {
    let words = title_words(text);
    let named = Table::ALL.into_iter().find(|table| words.starts_with(table.name()));
    named.ok_or_else(|| format!("{text:?} is not a table; use holding, coil, input or discrete"))
}

fn address(text: &str) -> Result<u16, String> {
    whole(text).ok_or_else(|| format!("{text:?} is not an address from 0 to 65535"))
}

/// Reads Modicon's numbers of five or six digits, of which the first names the table.
fn reference(text: &str) -> Result<(Table, u16), String> {
    let read = |number: u32| {
        let size = if number < 100_000 { 10_000 } else { 100_000 };
        let table = match number / size {
            0 => Table::Coils,
            1 => Table::DiscreteInputs,
            3 => Table::InputRegisters,
            4 => Table::HoldingRegisters,
            _ => return None,
        };
        Some((table, u16::try_from((number % size).checked_sub(1)?).ok()?))
    };
    whole(text).and_then(read).ok_or_else(|| format!("{text:?} is not a reference such as 40001"))
}

fn is_low_word_first(text: &str) -> Result<bool, String> {
    match title_words(text).as_str() {
        "high" | "high_first" | "high_word_first" | "abcd" => Ok(false),
        "low" | "low_first" | "low_word_first" | "cdab" => Ok(true),
        _ => Err(format!("{text:?} is not a word order; use \"high first\" or \"low first\"")),
    }
}

/// Reads `40`, `0x28`, or `40.0` as a spreadsheet may write it.
fn whole<T: TryFrom<u32>>(text: &str) -> Option<T> {
    let number = match text.strip_prefix("0x").or(text.strip_prefix("0X")) {
        Some(digits) => u32::from_str_radix(digits, 16).ok()?,
        None => match text.split_once(['.', ',']) {
            Some((digits, "0" | "00")) => digits.parse().ok()?,
            _ => text.parse().ok()?,
        },
    };
    T::try_from(number).ok()
}

fn scale(text: &str) -> Result<f64, String> {
    let scale = number(text)?;
    if scale == 0.0 {
        Err("a scale of 0 hides every value; leave it empty".into())
    } else {
        Ok(scale)
    }
}

/// Reads a number with a decimal point or a decimal comma.
fn number(text: &str) -> Result<f64, String> {
    let plain = text.replace(',', ".").replace('\u{2212}', "-");
    if let Some((units, decimals)) = plain.trim_start_matches(['-', '+']).split_once('.')
        && (1..=3).contains(&units.len())
        && !units.starts_with('0')
        && decimals.len() == 3
        && decimals.bytes().all(|byte| byte.is_ascii_digit())
    {
        let cure = format!("write {units}{decimals} or {units}.{decimals}0");
        return Err(format!("{text:?} could have a decimal or a thousands separator; {cure}"));
    }
    let number = plain.parse().ok().filter(|number: &f64| number.is_finite());
    number.ok_or_else(|| format!("{text:?} is not a number such as 0.1"))
}
