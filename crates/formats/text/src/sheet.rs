//! Finds the table in a spreadsheet's CSV export.

const DELIMITERS: [u8; 4] = *b",;\t|";

/// The rows under the header, with empty rows and repeated headers left out.
#[derive(Debug)]
pub struct Sheet {
    /// The columns' titles.
    pub header: Row,
    /// What follows them.
    pub rows: Vec<Row>,
    /// What precedes them.
    pub preamble: Vec<Row>,
    /// The lines that look like a part of a table, and can't be read as a part of this one.
    pub strays: Vec<SheetError>,
}

/// One row that is not empty.
#[derive(Debug)]
pub struct Row {
    /// Where it starts, counted from 1.
    pub line: u64,
    /// Its fields, without surrounding spaces.
    pub fields: Vec<String>,
    /// A quotation mark that is never properly closed has drawn later lines into a field.
    swallows_lines: bool,
}

/// A mistake in a list.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct SheetError {
    /// Counted from 1.
    pub line: u64,
    /// What is wrong, and how to put it right.
    pub message: String,
}

impl Row {
    /// A mistake in this row.
    pub fn error(&self, message: String) -> SheetError {
        SheetError { line: self.line, message }
    }
}

impl Sheet {
    /// The header is the first row that names the required columns, under any usual delimiter.
    ///
    /// `alias` gives the column that a title's [`title_words`] stand for.
    pub fn read(
        bytes: &[u8],
        required: &[&str],
        alias: impl Fn(&str) -> &str,
    ) -> Result<Self, SheetError> {
        let text = crate::decode(bytes).replace("\r\n", "\n").replace('\r', "\n");
        let mut missing = required.to_vec();
        for delimiter in DELIMITERS {
            let mut preamble = rows(&text, delimiter);
            let names_all = |row: &Row| {
                let names =
                    |name| row.fields.iter().any(|title| alias(&title_words(title)) == name);
                let lacked = Vec::from_iter(required.iter().copied().filter(|&it| !names(it)));
                if lacked.len() < missing.len() {
                    missing = lacked;
                }
                missing.is_empty()
            };
            let unclosed = preamble.iter().find(|row| row.swallows_lines).map(|row| row.line);
            if let Some(position) = preamble.iter().position(names_all) {
                if let Some(line) = unclosed {
                    let message =
                        "a quotation mark in this row is never closed; close it, or remove it";
                    return Err(SheetError { line, message: message.into() });
                }
                let mut rows = preamble.split_off(position);
                let header = rows.remove(0);
                rows.retain(|row| row.fields != header.fields);
                let sheet = Self { header, rows, preamble, strays: Vec::new() };
                return Ok(Self { strays: sheet.find_strays(required, alias), ..sheet });
            }
        }
        let message = format!(
            "no row names {}; add that header, and save the sheet as CSV in UTF-8",
            missing.join(", ")
        );
        Err(SheetError { line: 1, message })
    }

    /// Fails if it has [strays](Self::strays).
    pub fn whole(mut self) -> Result<Self, SheetError> {
        if self.strays.is_empty() { Ok(self) } else { Err(self.strays.swap_remove(0)) }
    }

    /// Sorting a sheet with its header leaves strays, and so does joining two that differ.
    fn find_strays(&self, required: &[&str], alias: impl Fn(&str) -> &str) -> Vec<SheetError> {
        let places = |row: &Row| {
            let place = |&name| row.fields.iter().position(|it| alias(&title_words(it)) == name);
            required.iter().map(place).collect::<Option<Vec<_>>>()
        };
        let own_places = places(&self.header).unwrap_or_default();
        let has_digit = |field: &String| field.contains(|c: char| c.is_ascii_digit());
        let is_header = |row: &Row| {
            row.fields.iter().all(|it| it.parse::<f64>().is_err()) && places(row).is_some()
        };
        let is_data = |row: &Row| {
            let mut fields = own_places.iter().map(|&place| row.fields.get(place));
            row.fields.iter().filter(|it| !it.is_empty()).count() > 1
                && fields.clone().flatten().any(has_digit)
                && fields.all(|field| field.is_some_and(|it| !it.is_empty()))
        };
        let problem = |row: &Row| {
            let first = &row.fields[0];
            let others = DELIMITERS.into_iter().filter(|it| first.as_bytes().contains(it));
            let mut readings = others.flat_map(|delimiter| rows(first, delimiter));
            if readings.any(|it| is_header(&it) || is_data(&it) && !is_data(row)) {
                Some(
                    "its fields are separated otherwise than those of the header; save the whole list in one way",
                )
            } else if is_header(row) {
                Some("it is a second header, with other titles; put all rows under one header")
            } else if row.line < self.header.line && is_data(row) {
                Some(
                    "it stands above the header; move the header to the top, or put # before a remark",
                )
            } else {
                None
            }
        };
        let all = self.preamble.iter().chain(&self.rows);
        let meant = all.filter(|row| !row.fields[0].starts_with('#'));
        meant.filter_map(|row| Some(row.error(problem(row)?.into()))).collect()
    }
}

/// A title without its case and punctuation: `Timeout (ms)` is `timeout_ms`.
pub fn title_words(title: &str) -> String {
    let title = title.to_lowercase();
    let words = title.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_")
}

fn rows(text: &str, delimiter: u8) -> Vec<Row> {
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let row = |record: csv::Result<csv::StringRecord>| {
        let record = record.expect("text in memory, of any width, always reads");
        let position = record.position().expect("the reader sets it");
        let rest = &text[position.byte() as usize..];
        // Quoting at most doubles a field, and adds two marks and a delimiter.
        let length_max = 2 * record.as_slice().len() + 3 * record.len();
        let skipped = rest.bytes().take_while(|&byte| byte == b'\n').count();
        let source = &rest[..rest.ceil_char_boundary(skipped + length_max)];
        let fields = record.iter().map(|field| field.trim().to_owned()).collect();
        let is_quoted =
            |field: &str| source.contains(&format!("\"{}\"", field.replace('"', "\"\"")));
        let swallows_lines = record.iter().any(|field| field.contains('\n') && !is_quoted(field));
        Row { line: position.line() + skipped as u64, fields, swallows_lines }
    };
    let filled = |row: &Row| row.fields.iter().any(|field| !field.is_empty());
    reader.records().map(row).filter(filled).collect()
}
