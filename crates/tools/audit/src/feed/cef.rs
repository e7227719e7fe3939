//! A line in ArcSight's Common Event Format.

use std::fmt::Write;
use std::net::SocketAddr;

use qgate_chain::WallTime;
use serde_json::{Map, Value};

/// The format's limit for `msg` and `reason`. It also keeps a line within a syslog receiver's.
const VALUE_BYTES_MAX: usize = 1023;
const CUT_MARK: &str = "...";

/// The key of each field that has one. Those that begin with `c` are free, and get a label.
const KEYS: [(&str, &str); 17] = [
    ("index", "externalId"),
    ("node", "dvchost"),
    ("station_name", "shost"),
    ("controller", "dhost"),
    ("by", "suser"),
    ("outcome", "act"),
    ("reason", "reason"),
    ("details", "msg"),
    ("limit", "msg"),
    ("unit", "cn1"),
    ("function", "cn2"),
    ("address", "cn3"),
    ("cell", "cs1"),
    ("hash", "cs2"),
    ("pdu", "cs3"),
    ("values", "cs4"),
    ("tags", "cs5"),
];
/// What the header or the PDU already says, and what would crowd the marks out.
const LEFT_OUT: [&str; 4] = ["kind", "event", "table", "answer"];

/// The line for one of these `fields`, whose kind is `class`. Its `severity` runs from 0 to 10.
pub(super) fn line(
    class: &str,
    severity: u8,
    time: Option<WallTime>,
    mut fields: Map<String, Value>,
) -> String {
    fields.retain(|name, value| {
        !(value.is_null()
            || LEFT_OUT.contains(&name.as_str())
            || name == "repeat" && *value == false)
    });
    let mut name = class.replace('_', " ");
    name.extend(fields.get("outcome").and_then(Value::as_str).map(|it| format!(" {it}")));
    let version = env!("CARGO_PKG_VERSION");
    let mut line = format!("CEF:0|qgate|qgate|{version}|{class}|{name}|{severity}|");

    if let Some(time) = time {
        put(&mut line, "rt", &(time.0 / 1000).to_string());
    }
    let station = fields.remove("station").and_then(|it| it.as_str()?.parse::<SocketAddr>().ok());
    if let Some(station) = station {
        let key = if station.is_ipv4() { "src" } else { "c6a2" };
        put(&mut line, key, &station.ip().to_string());
        put(&mut line, "spt", &station.port().to_string());
    }
    for (field, key) in KEYS {
        let Some(value) = fields.remove(field) else { continue };
        put(&mut line, key, &value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        if key.starts_with('c') {
            put(&mut line, &format!("{key}Label"), field);
        }
    }
    if !fields.is_empty() {
        put(&mut line, "cs6", &fitted(fields));
        put(&mut line, "cs6Label", "more");
    }
    line.pop();
    line
}

/// The fields as JSON that fits in one value. The longest give way, so that no mark is cut off.
fn fitted(mut fields: Map<String, Value>) -> String {
    loop {
        let text = Value::Object(fields.clone()).to_string();
        let longest = fields.values_mut().max_by_key(|value| value.to_string().len());
        match longest.filter(|it| **it != CUT_MARK && text.len() > VALUE_BYTES_MAX) {
            Some(value) => *value = CUT_MARK.into(),
            None => return text,
        }
    }
}

fn put(line: &mut String, key: &str, value: &str) {
    let (value, mark) = match value.len() > VALUE_BYTES_MAX {
        true => (&value[..value.floor_char_boundary(VALUE_BYTES_MAX - CUT_MARK.len())], CUT_MARK),
        false => (value, ""),
    };
    _ = write!(line, "{key}=");
    for letter in value.chars() {
        match letter {
            '\\' | '=' => line.extend(['\\', letter]),
            '\n' => line.push_str("\\n"),
            '\r' => line.push_str("\\r"),
            _ if letter.is_control() => line.push(char::REPLACEMENT_CHARACTER),
            _ => line.push(letter),
        }
    }
    line.extend([mark, " "]);
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn a_long_field_costs_no_mark_its_place() {
        let fields = json!({"old_values": vec![65535; 256], "repeat": true, "retry_of": 7});
        let line = super::line("write", 3, None, fields.as_object().unwrap().clone());
        assert!(line.contains(r#"cs6={"old_values":"...","repeat":true,"retry_of":7} "#), "{line}");
    }
}
