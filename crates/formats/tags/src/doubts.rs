//! Finds what programs in the field mean in different ways, and nothing in the list settles.

use std::collections::HashSet;

use qgate_text::sheet::{Row, title_words};

use crate::Tag;
use crate::columns::Columns;
use crate::hints::Hints;
use crate::numbers::{decimal, whole};
use crate::place::{NUMBERING_CURE, Numbering};
use crate::value::Type;

pub(crate) struct Doubts<'a> {
    columns: &'a Columns<'a>,
    hints: &'a Hints,
    /// It has qgate's very titles, so qgate's manual says what they mean.
    is_own: bool,
    /// The names of all its types, in lower case.
    types: HashSet<String>,
}

impl<'a> Doubts<'a> {
    pub(crate) fn new(columns: &'a Columns<'a>, rows: &[Row], hints: &'a Hints) -> Self {
        let is_exact = |column: &&str| columns.is_titled(column, column);
        let is_own = hints.titles.is_empty()
            && ["name", "controller"].iter().all(is_exact)
            && ["type", "min", "max"].iter().all(|it| is_exact(it) || columns.title(it).is_none());
        let types = rows.iter().filter_map(|row| columns.field(row, "type")).map(title_words);
        Self { columns, hints, is_own, types: types.collect() }
    }

    pub(crate) fn of_addresses(
        &self,
        numbering: Option<Numbering>,
        rows: &[Row],
    ) -> Option<String> {
        let columns = self.columns;
        let mut addresses = rows.iter().filter_map(|row| columns.field(row, "address"));
        let has_own_titles = self.hints.titles.is_empty()
            && ["name", "address"].iter().all(|it| columns.is_titled(it, it));
        // Kepware writes the 255th coil as 0255.
        let is_padded = |it: &str| it.starts_with('0') && it.parse::<u32>().is_ok();
        let is_settled = numbering? != Numbering::FromZero
            || columns.is_titled("address", "wire_address")
            || has_own_titles && !addresses.clone().any(is_padded)
            || addresses.any(|it| whole::<u32>(it) == Some(0));
        let title = columns.title("address").filter(|_| !is_settled)?;
        Some(format!("makers count a column {title:?} in several ways; {NUMBERING_CURE}"))
    }

    pub(crate) fn of_row(&self, row: &Row, tag: &Tag) -> impl Iterator<Item = String> {
        let checks =
            [Self::of_width, Self::of_order, Self::of_limit, Self::of_offset, Self::of_states];
        checks.into_iter().filter_map(|check| check(self, row, tag))
    }

    fn of_width(&self, row: &Row, tag: &Tag) -> Option<String> {
        let (columns, has) =
            (self.columns, |names: &str| names.split(' ').any(|it| self.types.contains(it)));
        let name = columns.field(row, "type")?;
        let is_kepware =
            || columns.header.fields.iter().any(|it| title_words(it) == "respect_data_type");
        let example = match (title_words(name).as_str(), tag.encoding.kind) {
            // Victron counts registers there, and IEC 61131-3 counts characters.
            (_, Type::Text(len)) => {
                let size = columns.field(row, "size").and_then(whole::<u16>);
                let is_open = name.contains(|c: char| c.is_ascii_digit()) && !name.contains('(');
                (is_open && !self.is_own && size.is_none_or(|it| it == len))
                    .then_some("string(16)")?
            }
            // In Telegraf's settings it is then a scaled whole number.
            ("float32", _) if has("float32_ieee") => "uint32",
            _ if columns.field(row, "size").is_some() => return None,
            // IEC 61131-3 gives these 16 bits, and C gives them 32.
            ("int" | "uint", _)
                if has("short ushort") || !self.is_own && !has("dint udint real lreal") =>
            {
                "int16"
            }
            ("long" | "ulong", _) if !is_kepware() => "int32",
            _ => return None,
        };
        Some(format!(
            "makers differ on what {name:?} is; write a type such as {example}, or convert the list \
             with `qgate tags --type OLD=NEW --csv`"
        ))
    }

    fn of_order(&self, row: &Row, tag: &Tag) -> Option<String> {
        let is_long_number = tag.span.count() > 1 && !matches!(tag.encoding.kind, Type::Text(_));
        (is_long_number && self.columns.field(row, "word_order")?.eq_ignore_ascii_case("ab")).then(
            || "AB is the order of one register, and the type has more; correct either".into(),
        )
    }

    fn of_limit(&self, row: &Row, tag: &Tag) -> Option<String> {
        tag.limit.as_ref().filter(|_| !self.is_own)?;
        let is_zero = |end| self.columns.field(row, end).map(decimal) == Some(Ok(0.0));
        let why = if is_zero("min") && is_zero("max") {
            "some makers mean no limit by 0 to 0; empty both"
        } else if tag.encoding.is_scaled() && self.hints.limits.is_none() {
            "makers give limits before or after the scale; convert the list with `qgate tags \
             --limits stored --csv`, or with `scaled`"
        } else {
            return None;
        };
        Some(why.into())
    }

    fn of_offset(&self, row: &Row, _: &Tag) -> Option<String> {
        let offset = self.columns.field(row, "offset").filter(|_| !self.is_own)?;
        (self.columns.is_titled("offset", "offset") && decimal(offset) != Ok(0.0)).then(|| {
            "an offset may count registers; put # before its title, or title it \"value offset\" if \
             it is added to the values"
                .into()
        })
    }

    fn of_states(&self, row: &Row, tag: &Tag) -> Option<String> {
        let pairs = self.columns.field(row, "states")?.matches('=').count();
        let (_, name) = tag.states.iter().find(|(_, name)| name.contains([':', '：']))?;
        (pairs < tag.states.len())
            .then(|| format!("{name:?} may be several states; write 0=off; 1=auto"))
    }
}
