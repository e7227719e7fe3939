//! Works out a row's table and address, under whichever numbering its list uses.

use qgate_modbus::{Span, Table};
use qgate_text::sheet::{Row, title_words};

use crate::columns::Columns;
use crate::numbers::whole;
use crate::shape::Shape;
use crate::unusable::Unusable;
use crate::value::Type;

pub(crate) const NUMBERING_CURE: &str = "title the column \"reference\" if 40001 is the first holding register, \
    \"wire address\" if 0 is, or \"address from 1\" if 1 is";

/// What a list calls the first holding register.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Numbering {
    FromZero,
    FromOne,
    /// 40001 or 400001, where the first digit names the table.
    Modicon,
}

/// The address on the wire of a holding register that is numbered from 40001, if it looks so.
pub fn on_wire(register: u16) -> Option<u16> {
    (40001..=49999).contains(&register).then(|| register - 40001)
}

impl Numbering {
    /// What the column's title or its numbers prove, or else why they leave it open.
    pub(crate) fn of(columns: &Columns<'_>, rows: &[Row]) -> Result<Self, String> {
        let title = columns.title("address").unwrap_or_default();
        let mut numbers = rows
            .iter()
            .filter_map(|row| whole(columns.field(row, "address")?.split(['.', ' ']).next()?));
        let has_six_digits = |number: u32| matches!(number / 100_000, 1 | 3 | 4);
        match title_words(title).as_str() {
            "wire_address" => Ok(Self::FromZero),
            "address_from_1" => Ok(Self::FromOne),
            "reference" | "modicon_address" | "modbus_reference" => Ok(Self::Modicon),
            _ if numbers.clone().any(has_six_digits) => Ok(Self::Modicon),
            _ if let Some(text) = rows.iter().find_map(|row| like_a_reference(columns, row)) => {
                Err(format!("an address such as {text} can mean two things; {NUMBERING_CURE}"))
            }
            "register" | "register_number" if !numbers.any(|number| number == 0) => {
                Err(format!("makers count a column {title:?} from 0 or from 1; {NUMBERING_CURE}"))
            }
            _ => Ok(Self::FromZero),
        }
    }

    /// A row's table and first address.
    pub(crate) fn place(
        self,
        columns: &Columns<'_>,
        row: &Row,
        shape: &Shape<'_>,
    ) -> Result<(Table, u16), Unusable> {
        let named = named_table(columns, row)?;
        let (text, is_bool) =
            (shape.address, shape.kind == Some(Type::Bool) && shape.bit.is_none());
        let is_number = |text: &str| whole::<u32>(text.trim()).is_some();
        if text.split_once(['-', '–', '[']).is_some_and(|(first, _)| is_number(first)) {
            return Err(Unusable::Skipped("it is a range, and a tag is one value".into()));
        }
        Ok(self.address(text, named, is_bool)?)
    }

    /// The addresses of a row that gives no tag, as far as they can be made out.
    pub(crate) fn reach(self, columns: &Columns<'_>, row: &Row) -> Option<Span> {
        let (named, field) = (named_table(columns, row).ok()?, |name| columns.field(row, name));
        let (text, kind) = (field("address")?, field("type").map(Type::named));
        let end = text.find(['-', '–', '[', '.', ':', '/', ' ']).unwrap_or(text.len());
        let (first, rest) = (text[..end].trim(), text[end..].trim());
        let is_coil = kind == Some(Some(Type::Bool)) && rest.is_empty() && field("bit").is_none();
        let (table, start) = self.address(first, named, is_coil).ok()?;
        let number_in = |text: &str| whole(text.trim_matches(|c: char| !c.is_ascii_digit()));
        let last = rest.strip_prefix(['-', '–']).map(|it| self.address(it.trim(), named, is_coil));
        let counts = [
            field("type").map(registers_of),
            field("size").and_then(whole),
            field("type").filter(|it| it.to_lowercase().contains("str")).and_then(number_in),
            Some(rest).filter(|rest| rest.starts_with('[')).and_then(number_in),
            last.and_then(|last| last.ok()?.1.checked_sub(start)?.checked_add(1)),
        ];
        Some(Span::new(table, start, counts.into_iter().flatten().max().unwrap_or(1)))
    }

    fn address(
        self,
        text: &str,
        named: Option<Table>,
        is_bool: bool,
    ) -> Result<(Table, u16), String> {
        let first = match self {
            Self::Modicon => return reference(text, named),
            Self::FromZero => 0,
            Self::FromOne => 1,
        };
        let address = whole::<u32>(text).and_then(|it| u16::try_from(it.checked_sub(first)?).ok());
        let problem = || format!("{text:?} is not an address from {first} to {}", first + 65_535);
        let usual = if is_bool { Table::Coils } else { Table::HoldingRegisters };
        Ok((named.unwrap_or(usual), address.ok_or_else(problem)?))
    }
}

/// A row's address, if Modicon's numbering would give it one of five digits like that.
fn like_a_reference<'r>(columns: &Columns<'_>, row: &'r Row) -> Option<&'r str> {
    let text = columns.field(row, "address")?;
    let digits = text.split(['.', ',', ':', '/', ' ']).next().filter(|it| it.len() >= 5)?;
    digits.parse::<u32>().ok()?;
    let is_bool = columns.field(row, "type").and_then(Type::named) == Some(Type::Bool);
    let named = named_table(columns, row).ok()?;
    let (table, _) = reference(digits, named).ok()?;
    let holds_bits = matches!(table, Table::Coils | Table::DiscreteInputs);
    let is_padded = table != Table::Coils || digits.starts_with('0');
    (is_padded && (!holds_bits || is_bool || named.is_some())).then_some(text)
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

/// The table that a row names, outright or by a function code.
fn named_table(columns: &Columns<'_>, row: &Row) -> Result<Option<Table>, String> {
    let field = |column| columns.field(row, column);
    match (field("table").map(table), field("function").map(table_of_function)) {
        (Some(Ok(one)), Some(Ok(other))) if one != other => {
            Err(format!("its function is for the table {:?}", other.name()))
        }
        (table, function) => table.or(function).transpose(),
    }
}

fn table(text: &str) -> Result<Table, String> {
    match title_words(text).as_str() {
        "0x" | "discrete_output" | "discrete_outputs" => Ok(Table::Coils),
        "1x" | "di" => Ok(Table::DiscreteInputs),
        "3x" | "ir" => Ok(Table::InputRegisters),
        "4x" | "hr" => Ok(Table::HoldingRegisters),
        words => {
            Table::ALL.into_iter().find(|table| words.starts_with(table.name())).ok_or_else(|| {
                format!("{text:?} is not a table; use holding, coil, input or discrete")
            })
        }
    }
}

/// Reads a row's function codes, as in `3` or `FC=01,05,15`. A table that can be written counts
/// before one that can't, since some devices also show their holding registers as inputs.
fn table_of_function(text: &str) -> Result<Table, String> {
    let lower = text.to_lowercase().replace("fc", " ");
    let numbers = lower.split(|c: char| !c.is_ascii_alphanumeric()).filter_map(whole::<u8>);
    let tables = numbers.filter_map(|function| match function {
        1 | 5 | 15 => Some(Table::Coils),
        2 => Some(Table::DiscreteInputs),
        3 | 6 | 16 | 22 | 23 => Some(Table::HoldingRegisters),
        4 => Some(Table::InputRegisters),
        _ => None,
    });
    let is_input = |table: &Table| matches!(table, Table::DiscreteInputs | Table::InputRegisters);
    tables.min_by_key(is_input).ok_or_else(|| format!("{text:?} is not a function code such as 3"))
}

/// How many registers a value of this type takes at most, unless it is a string.
fn registers_of(kind: &str) -> u16 {
    Type::named(kind).map(Type::registers).unwrap_or_else(|| {
        match kind.to_lowercase().replace(['_', '-', ' '], "").as_str() {
            "bcd" | "bcd16" | "byte" | "int8" | "uint8" | "sint" | "usint" | "float16" => 1,
            "lbcd" | "bcd32" => 2,
            _ => 4,
        }
    })
}
