//! What the titles of a list's columns mean, and which columns are safe to leave out.

use toml::{Table, Value};

use super::entry::{OWN_COLUMNS, set, whole_number};
use crate::Controller;
use crate::sheet::{Sheet, SheetError, title_words};

/// How a word in a title starts, and the titles that its author may have meant.
const HINTS: [(&str, &str); 16] = [
    ("port", "device_port or station_port"),
    ("tcp", "device_port or protocol"),
    ("proto", "protocol"),
    ("rtu", "protocol"),
    ("time_out", "timeout_ms"),
    ("timeout", "timeout_ms"),
    ("deadline", "deadline_ms"),
    ("settle", "settle_ms"),
    ("gap", "gap_ms"),
    ("keep", "keep_alive_ms"),
    ("idle", "idle_close_ms"),
    ("connections", "max_connections"),
    ("flight", "max_in_flight"),
    ("float", "floating_address"),
    ("source", "source_address"),
    ("logged", "logged_reads"),
];

/// Words that say nothing about a column by themselves.
const NEUTRAL: [&str; 6] = ["address", "no", "nr", "number", "tag", "version"];

/// A title of these and neutral words alone names a column whose numbers are no port and no time.
const HARMLESS: [&str; 18] = [
    "asset",
    "comment",
    "comments",
    "description",
    "firmware",
    "floor",
    "id",
    "line",
    "model",
    "note",
    "notes",
    "rack",
    "serial",
    "slave",
    "slot",
    "unit",
    "vlan",
    "year",
];

/// The column that a title's words stand for.
pub(super) fn alias(words: &str) -> &str {
    match words {
        "name" | "device" | "plc" | "controller_name" | "device_name" | "plc_name" => "controller",
        "ip" | "ip_address" | "ipaddress" | "host" | "hostname" | "device_address" => "address",
        "cell_name" => "cell",
        "hall_name" => "hall",
        "listen_port" | "proxy_port" | "gate_port" | "stationport" => "station_port",
        "modbus_port" | "controller_port" | "deviceport" | "plc_port" | "tcp_port" | "tcpport"
        | "modbus_tcp_port" => "device_port",
        "node1" | "node_a" => "node_1",
        "node2" | "node_b" => "node_2",
        "node3" | "node_c" => "node_3",
        other => other,
    }
}

/// What each column of a list is read as.
pub(super) struct Columns {
    /// `None` for a column that is left out.
    pub(super) names: Vec<Option<String>>,
    /// The titles of those that were left out unasked.
    pub(super) left_out: Vec<String>,
}

impl Columns {
    /// Leaves out the columns titled as in `ignore`, and those that can't be a setting.
    pub(super) fn of(sheet: &Sheet, ignore: &[String]) -> Result<Self, SheetError> {
        let (header, mut names, mut left_out) = (&sheet.header, Vec::new(), Vec::new());
        for (position, title) in header.fields.iter().enumerate() {
            let words = title_words(title);
            let name = Some(alias(&words).to_owned());
            if ignore.iter().any(|ignored| title_words(ignored) == words) {
                names.push(None);
            } else if !is_known(alias(&words)) {
                let fields = sheet.rows.iter().filter_map(|row| row.fields.get(position));
                if let Some(meant) = likely_setting(&words, fields.map(String::as_str)) {
                    return Err(header.error(format!(
                        "the column {title:?} may hold a setting; title it {meant}, or leave it \
                         out with --ignore {title:?}"
                    )));
                }
                left_out.extend((!title.is_empty()).then(|| title.clone()));
                names.push(None);
            } else if names.contains(&name) {
                let problem = format!("{title:?} is a second column for the {}", alias(&words));
                return Err(header.error(format!("{problem}; rename or delete one")));
            } else {
                names.push(name);
            }
        }
        if names.iter().flatten().filter(|name| name.ends_with("port")).count() == 3 {
            let problem = "three columns hold ports";
            return Err(header.error(format!("{problem}; keep device_port and station_port")));
        }
        Ok(Self { names, left_out })
    }
}

fn is_known(column: &str) -> bool {
    let tried = set(&Controller::default(), column, Value::Table(Table::new()));
    OWN_COLUMNS.contains(&column) || !tried.is_err_and(|error| error.starts_with("unknown key"))
}

/// A setting that is left out gives a plant that looks right and is wrong. So a column is suspect
/// by its title or, since that may be in any language, by what it holds.
fn likely_setting<'a>(words: &str, fields: impl Iterator<Item = &'a str>) -> Option<&'static str> {
    let fields: Vec<_> = fields.filter(|field| !field.is_empty()).collect();
    let is_rtu = |field: &&str| {
        let (words, known) = (title_words(field), ["modbus", "tcp", "ip", "rtu", "over"]);
        words.contains("rtu") && words.split('_').all(|word| known.contains(&word))
    };
    let is_number = |field: &&&str| {
        let digits = field.trim_end_matches(['m', 's', ' ']);
        !digits.is_empty()
            && digits.chars().all(|c| c.is_ascii_digit() || ".,".contains(c))
            && digits.matches('.').count() < 2
            || whole_number(field).is_some()
    };
    let holds_numbers = 2 * fields.iter().filter(is_number).count() >= fields.len();
    let has_modbus_port =
        fields.iter().any(|it| matches!(whole_number(it), Some(502 | 1502 | 5020)));
    let counts_rows = fields.iter().zip(1..).all(|(field, row)| whole_number(field) == Some(row));
    let telling = Vec::from_iter(words.split('_').filter(|word| !NEUTRAL.contains(word)));
    let is_harmless =
        counts_rows || !telling.is_empty() && telling.iter().all(|word| HARMLESS.contains(word));
    let hinted = HINTS.iter().find(|(start, _)| format!("_{words}").contains(&format!("_{start}")));
    match hinted {
        _ if fields.is_empty() => None,
        Some((_, meant)) => Some(meant),
        None if holds_numbers && has_modbus_port => Some("device_port"),
        None if holds_numbers && !is_harmless => Some("device_port, timeout_ms or the like"),
        None if fields.iter().any(is_rtu) => Some("protocol"),
        None => None,
    }
}
