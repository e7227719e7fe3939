//! A cell's tags as an export carries them.

use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};

use super::blank::Blank;
use super::value::{Encoding, Type};
use super::{Tag, Tags, key};

/// One tag in an export's first line.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListedTag {
    name: String,
    cell: Option<String>,
    controller: String,
    unit: Option<u8>,
    /// The units in which a skipped row takes its place.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    except_units: Vec<u8>,
    table: WritableTable,
    address: u16,
    #[serde(rename = "type")]
    kind: Type,
    low_word_first: bool,
    scale: f64,
    offset: f64,
    units: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum WritableTable {
    Coil,
    Holding,
}

impl Tags {
    /// The tags that a write in `cell` can set. One that is hidden in all its units is left out.
    pub(crate) fn listed_for(&self, cell: &str) -> Vec<ListedTag> {
        let listed = |tag: &Tag| {
            let mut except_units = Vec::new();
            if self.is_hidden(tag, cell, None) {
                except_units.extend((0..=255).filter(|&it| self.is_hidden(tag, cell, Some(it))));
                if tag.unit.is_some() || except_units.len() == 256 {
                    return None;
                }
            }
            let Tag { name, cell, controller, unit, span, encoding, units } = tag.clone();
            let Encoding { kind, low_word_first, scale, offset } = encoding;
            let table = match span.table {
                Table::Coils => WritableTable::Coil,
                Table::HoldingRegisters => WritableTable::Holding,
                Table::DiscreteInputs | Table::InputRegisters => return None,
            };
            let address = span.start;
            Some(ListedTag {
                name,
                cell,
                controller,
                unit,
                except_units,
                table,
                address,
                kind,
                low_word_first,
                scale,
                offset,
                units,
            })
        };
        self.iter().filter(|tag| tag.is_in(cell)).filter_map(listed).collect()
    }

    /// Whether they rest on the word of whoever made an export.
    pub(crate) fn are_unsigned(&self) -> bool {
        self.are_unsigned
    }

    pub(crate) fn of_listed(mut listed: Vec<ListedTag>) -> Self {
        let mut tags = Self { are_unsigned: !listed.is_empty(), ..Self::default() };
        listed.sort_by_key(|tag| tag.address);
        for tag in listed {
            let ListedTag { name, cell, controller, unit, except_units, units, .. } = tag;
            let ListedTag { kind, low_word_first, scale, offset, .. } = tag;
            let table = match tag.table {
                WritableTable::Coil => Table::Coils,
                WritableTable::Holding => Table::HoldingRegisters,
            };
            let span = Span::new(table, tag.address, kind.registers());
            let encoding = Encoding { kind, low_word_first, scale, offset };
            let key = key(cell.as_deref().unwrap_or_default(), &controller);
            for unit in except_units.into_iter().map(Some) {
                let blank =
                    Blank { cell: cell.clone(), controller: controller.clone(), unit, span };
                tags.blanks.entry(key.clone()).or_default().push(blank);
            }
            let list = tags.by_controller.entry(key);
            list.or_default().push(Tag { name, cell, controller, unit, span, encoding, units });
        }
        tags
    }
}
