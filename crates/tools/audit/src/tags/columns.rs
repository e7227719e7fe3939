//! What the columns of a list of tags mean. One that isn't known is refused, since it might give a
//! scale, an order of bytes or a table that would change what every row says.

use std::collections::BTreeMap;

use qgate_config::sheet::{Row, SheetError, title_words};

const COLUMNS: [&str; 19] = [
    "name",
    "cell",
    "controller",
    "unit_id",
    "table",
    "function",
    "address",
    "reference",
    "type",
    "word_order",
    "scale",
    "divisor",
    "factor",
    "offset",
    "raw_low",
    "raw_high",
    "scaled_low",
    "scaled_high",
    "units",
];

/// A title with one of these words is about people or polling, and not about the value.
const HARMLESS_WORDS: [&str; 16] = [
    "description",
    "desc",
    "comment",
    "comments",
    "note",
    "notes",
    "remark",
    "remarks",
    "access",
    "rw",
    "scan",
    "poll",
    "polling",
    "location",
    "owner",
    "default",
];

pub(super) struct Columns<'a> {
    header: &'a Row,
    places: BTreeMap<&'static str, usize>,
}

/// The column that a title stands for.
pub(super) fn alias(title: &str) -> &str {
    match title {
        "tag" | "tag_name" | "tagname" => "name",
        "cell_name" => "cell",
        "device" | "plc" | "controller_name" | "device_name" | "plc_name" => "controller",
        "unitid" | "slave" | "slave_id" | "modbus_unit" => "unit_id",
        "register_type" | "area" => "table",
        "function_code" | "function_codes" | "fc" => "function",
        "register" | "register_address" | "modbus_address" | "wire_address" => "address",
        "modicon_address" | "modbus_reference" => "reference",
        "data_type" | "datatype" => "type",
        "wordorder" | "byte_order" => "word_order",
        "multiplier" => "scale",
        "divider" => "divisor",
        "scaling" | "scale_factor" | "scalefactor" | "gain" => "factor",
        "raw_min" => "raw_low",
        "raw_max" => "raw_high",
        "scaled_min" | "eu_min" | "eu_low" => "scaled_low",
        "scaled_max" | "eu_max" | "eu_high" => "scaled_high",
        "unit" | "engineering_units" | "eng_units" | "eu" => "units",
        other => other,
    }
}

impl<'a> Columns<'a> {
    pub(super) fn of(header: &'a Row, rows: &[Row]) -> Result<Self, SheetError> {
        let (mut places, mut unknown) = (BTreeMap::new(), Vec::new());
        for (place, title) in header.fields.iter().enumerate() {
            let words = title_words(title);
            let is_filled = |row: &Row| row.fields.get(place).is_some_and(|it| !it.is_empty());
            match COLUMNS.into_iter().find(|&column| column == alias(&words)) {
                _ if title.starts_with('#') => {}
                Some(column) if let Some(&other) = places.get(column) => {
                    let other: &String = &header.fields[other];
                    let problem = format!("{other:?} and {title:?} both give the {column}");
                    return Err(header.error(problem + "; rename one"));
                }
                Some(column) => _ = places.insert(column, place),
                None if words.split('_').any(|word| HARMLESS_WORDS.contains(&word)) => {}
                None if rows.iter().any(is_filled) => unknown.push(format!("{title:?}")),
                None => {}
            }
        }
        if places.contains_key("address") == places.contains_key("reference") {
            let problem = "give one column of addresses: \"address\" counts from 0, as on the wire, \
                           and \"reference\" from 40001";
            return Err(header.error(problem.into()));
        }
        if !unknown.is_empty() {
            return Err(header.error(format!(
                "qgate doesn't know what these columns mean: {}. If one changes a value, give that \
                 as \"scale\", \"offset\", \"type\" or \"word order\". Put # before a title to have \
                 its column ignored",
                unknown.join(", ")
            )));
        }
        Ok(Self { header, places })
    }

    pub(super) fn width(&self) -> usize {
        self.header.fields.len()
    }

    /// A column's title as the list writes it.
    pub(super) fn title(&self, column: &str) -> Option<&str> {
        Some(&self.header.fields[*self.places.get(column)?])
    }

    /// A row's text in a column, unless that is empty.
    pub(super) fn field<'r>(&self, row: &'r Row, column: &str) -> Option<&'r str> {
        let text = row.fields.get(*self.places.get(column)?)?;
        Some(text.as_str()).filter(|text| !text.is_empty())
    }
}
