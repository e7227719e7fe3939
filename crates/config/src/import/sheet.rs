//! Finds the table in a spreadsheet's CSV export.

use super::ImportError;

/// The rows under the header, with empty rows and repeated headers left out.
pub(super) struct Sheet {
    pub(super) header: Row,
    pub(super) rows: Vec<Row>,
}

pub(super) struct Row {
    pub(super) line: u64,
    pub(super) fields: Vec<String>,
    /// A quotation mark that is never properly closed has drawn later lines into a field.
    swallows_lines: bool,
}

impl Sheet {
    /// The header is the first row that names the required columns, under any usual delimiter.
    pub(super) fn read(bytes: &[u8], required: &[&str]) -> Result<Self, ImportError> {
        let text = crate::text::decode(bytes).replace("\r\n", "\n").replace('\r', "\n");
        for delimiter in *b",;\t|" {
            let mut rows = rows(&text, delimiter).into_iter();
            let names_all = |row: &Row| {
                required.iter().all(|name| row.fields.iter().any(|title| column(title) == *name))
            };
            let unclosed =
                rows.as_slice().iter().find(|row| row.swallows_lines).map(|row| row.line);
            if let Some(header) = rows.find(names_all) {
                if let Some(line) = unclosed {
                    let message =
                        "a quotation mark in this row is never closed; close it, or remove it";
                    return Err(ImportError { line, message: message.into() });
                }
                let rows = rows.filter(|row| row.fields != header.fields).collect();
                return Ok(Self { header, rows });
            }
        }
        let message = format!(
            "no row names the columns {}; add that header, and save the sheet as CSV in UTF-8",
            required.join(", ")
        );
        Err(ImportError { line: 1, message })
    }
}

/// The setting that a column's title stands for: `Timeout (ms)` is `timeout_ms`.
pub(super) fn column(title: &str) -> String {
    let title = title.to_lowercase();
    let words = title.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    let name = words.collect::<Vec<_>>().join("_");
    match name.as_str() {
        "name" | "device" | "plc" | "controller_name" | "device_name" | "plc_name" => "controller",
        "ip" | "ip_address" | "ipaddress" | "host" | "hostname" | "device_address" => "address",
        "cell_name" => "cell",
        "hall_name" => "hall",
        "listen_port" | "proxy_port" | "gate_port" | "stationport" => "station_port",
        "modbus_port" | "controller_port" | "deviceport" => "device_port",
        "node1" | "node_a" => "node_1",
        "node2" | "node_b" => "node_2",
        "node3" | "node_c" => "node_3",
        other => other,
    }
    .to_owned()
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
        let skipped = rest.bytes().take_while(|&byte| byte == b'\n');
        let fields = record.iter().map(|field| field.trim().to_owned()).collect();
        let is_quoted = |field: &str| rest.contains(&format!("\"{}\"", field.replace('"', "\"\"")));
        let swallows_lines = record.iter().any(|field| field.contains('\n') && !is_quoted(field));
        Row { line: position.line() + skipped.count() as u64, fields, swallows_lines }
    };
    let filled = |row: &Row| row.fields.iter().any(|field| !field.is_empty());
    reader.records().map(row).filter(filled).collect()
}
