//! Times and users' text, made safe for terminals and spreadsheets.

use std::{fmt, io};

use qgate_chain::WallTime;
pub(crate) use qgate_text::printable;
use serde::Serialize;
use serde_with::SerializeDisplay;

/// A time in RFC 3339, with microseconds.
#[derive(Clone, Copy, SerializeDisplay)]
pub struct Utc(pub WallTime);

impl fmt::Display for Utc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Text that a spreadsheet won't take for a formula, a number or a date.
pub(crate) fn spreadsheet_text(text: &str) -> String {
    // Where the list separator is a semicolon, a spreadsheet starts a new cell at each.
    let is_formula =
        |part: &str| part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
    let printable = printable(text);
    let parts = printable.split(';').enumerate().map(|(place, part)| {
        let is_at_risk = match place {
            0 => {
                printable.starts_with(|first: char| !first.is_alphabetic() && first != '°')
                    || is_date(part)
            }
            _ => is_formula(part),
        };
        format!("{}{part}", if is_at_risk { "'" } else { "" })
    });
    Vec::from_iter(parts).join(";")
}

/// Whether `text` is a month and a number, like `sep-1`, in a language of western Europe.
fn is_date(text: &str) -> bool {
    const MONTHS: &str = "january february march april may june july august september october \
        november december januar februar maerz mrz mai juni juli oktober dezember janvier fevrier \
        mars avril juin juillet aout septembre octobre novembre decembre enero febrero marzo abril \
        mayo junio julio agosto septiembre octubre noviembre diciembre gennaio febbraio aprile \
        maggio giugno luglio settembre ottobre dicembre januari februari maart mrt mei augustus";
    let word = text.trim_end_matches(|c: char| c.is_ascii_digit() || " -./".contains(c));
    let is_month = |month: &str| month.starts_with(&word.to_ascii_lowercase());
    word.len() >= 3
        && text.ends_with(|c: char| c.is_ascii_digit())
        && MONTHS.split(' ').any(is_month)
}

/// Values in one cell. Several get brackets, since in some countries `5 100` is one number.
pub(super) fn spreadsheet_list(values: impl ExactSizeIterator<Item = Option<u32>>) -> String {
    if values.len() > 1 { format!("[{}]", spaced(values)) } else { spaced(values) }
}

pub(crate) fn csv_row(out: &mut Vec<u8>, row: &impl Serialize) -> io::Result<()> {
    const ROW_BYTES: usize = 512;
    let mut builder = csv::WriterBuilder::new();
    let mut writer = builder.has_headers(false).buffer_capacity(ROW_BYTES).from_writer(out);
    writer.serialize(row)?;
    writer.flush()
}

/// Values with spaces between them, and `?` for one that is unknown.
pub(super) fn spaced(values: impl IntoIterator<Item = Option<u32>>) -> String {
    let word = |value: Option<u32>| value.map_or("?".into(), |value| value.to_string());
    Vec::from_iter(values.into_iter().map(word)).join(" ")
}
