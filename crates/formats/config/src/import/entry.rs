//! What one row of the list says about a controller.

use std::collections::BTreeMap;
use std::net::IpAddr;

use toml::Value;

use crate::check::is_name_char;
use crate::file::explain;
use crate::sheet::{Row, title_words};
use crate::{Address, Controller, FLOATING_PORT as MODBUS_PORT};

/// The columns that are not simply a controller's setting of the same name.
pub(super) const OWN_COLUMNS: [&str; 12] = [
    "hall",
    "cell",
    "controller",
    "address",
    "port",
    "device_port",
    "station_port",
    "source_address",
    "nodes",
    "node_1",
    "node_2",
    "node_3",
];

/// A row's filled fields, by column.
pub(super) struct Entry<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Entry<'a> {
    /// `columns` has `None` for each column that is left out.
    pub(super) fn new(columns: &'a [Option<String>], row: &'a Row) -> Result<Self, String> {
        if row.fields.iter().skip(columns.len()).any(|field| !field.is_empty()) {
            return Err("this row has more fields than the header; quote any with a comma".into());
        }
        let fields = columns.iter().zip(&row.fields).filter(|(_, field)| !field.is_empty());
        Ok(Self(
            fields.filter_map(|(column, field)| Some((column.as_deref()?, &**field))).collect(),
        ))
    }

    pub(super) fn source_address(&self) -> Result<Option<IpAddr>, String> {
        let parse = |field: &str| {
            field.parse().map_err(|_| format!("the source_address {field:?} is not an IP address"))
        };
        self.optional("source_address")?.map(parse).transpose()
    }

    /// The field in `column`, unless it is a placeholder that merely passes for a host's name.
    pub(super) fn host(&self, column: &str) -> Result<&'a str, String> {
        let text = self.required(column)?;
        let is_word = |label: &str| label.trim_matches(['x', 'X']).len() > 1;
        let is_name = text.starts_with(|c: char| c.is_ascii_alphabetic())
            && match text.trim_end_matches('.').rsplit_once('.') {
                Some((_, domain)) => is_word(domain),
                None => text.contains(|c: char| c.is_ascii_digit()) || text == "localhost",
            };
        if is_name || text.contains(':') || text.chars().all(|c| c.is_ascii_digit() || c == '.') {
            return Ok(text);
        }
        Err(format!(
            "{text:?} is not an address; fill in the IP address, or the host's full name, or \
             delete the row"
        ))
    }

    /// The nodes that the row names, each as `NAME`, `HOST` or `NAME=HOST`.
    pub(super) fn nodes(&self) -> Vec<String> {
        let fields =
            ["nodes", "node_1", "node_2", "node_3"].into_iter().flat_map(|c| self.0.get(c));
        let nodes =
            fields.flat_map(|field| field.split(|c: char| ",;".contains(c) || c.is_whitespace()));
        nodes.filter(|node| !node.is_empty()).map(str::to_owned).collect()
    }

    /// Sets what the row gives, and leaves the controller's other settings as they are.
    pub(super) fn apply(&self, controller: &mut Controller) -> Result<(), String> {
        let (address, station_port) = self.address_and_port(controller.address.port)?;
        controller.address = address;
        controller.port = station_port.unwrap_or(controller.port);
        for (&column, &field) in self.0.iter().filter(|(column, _)| !OWN_COLUMNS.contains(column)) {
            let mut tries = readings(field).into_iter().map(|value| set(controller, column, value));
            let first = tries.next().expect("any field can be read as text");
            *controller = first
                .or_else(|error| tries.find_map(Result::ok).ok_or(error))
                .map_err(|error| format!("{column} can't be {field:?}: {error}"))?;
        }
        Ok(())
    }

    /// A column titled `port` may be the device's or the stations', and is never guessed at.
    /// A row that gives no port keeps `old_port`, unless that is 0.
    fn address_and_port(&self, old_port: u16) -> Result<(Address, Option<u16>), String> {
        let text = self.host("address")?;
        let (device, station) = (self.port("device_port")?, self.port("station_port")?);
        let plain = self.port("port")?;
        if text.contains(':') && text.parse::<IpAddr>().is_err() {
            let address: Address = text.parse()?;
            if device.is_some_and(|port| port != address.port) {
                return Err(format!("device_port differs from the port in {text}; remove one"));
            }
            return Ok((address, station.or(plain)));
        }
        let (port, station) = match (device, station, plain) {
            (Some(device), ..) => (device, station.or(plain)),
            (None, None, Some(port)) if port != MODBUS_PORT => {
                return Err(format!(
                    "port {port} could be the device's or the one that stations use; title the \
                     column device_port or station_port"
                ));
            }
            (None, _, None) if old_port != 0 => (old_port, station),
            (None, ..) => (plain.unwrap_or(MODBUS_PORT), station),
        };
        Ok((Address { host: text.to_owned(), port }.to_string().parse()?, station))
    }

    fn port(&self, column: &str) -> Result<Option<u16>, String> {
        let parse = |field: &&str| {
            let port = whole_number(field).and_then(|number| number.try_into().ok());
            port.filter(|&port| port != 0).ok_or_else(|| {
                format!(
                    "{column} can't be {field:?}; write a number from 1 to 65535 in plain digits"
                )
            })
        };
        self.0.get(column).map(parse).transpose()
    }

    pub(super) fn required(&self, column: &str) -> Result<&'a str, String> {
        let missing = || format!("this row has no {column}; fill it in, or delete the row");
        self.optional(column)?.ok_or_else(missing)
    }

    pub(super) fn optional(&self, column: &str) -> Result<Option<&'a str>, String> {
        match self.0.get(column) {
            Some(field) if field.contains(char::REPLACEMENT_CHARACTER) => {
                Err(format!("the {column} {field:?} is not UTF-8; save the sheet as CSV in UTF-8"))
            }
            field => Ok(field.copied()),
        }
    }
}

/// `text` as a plant file's name: `Oven 1` is `Oven-1`, and `Kühler #2 (north)` `Kuhler-2-north`.
pub(super) fn plain_name(text: &str) -> String {
    let hyphenated = hyphenated(text);
    if hyphenated.chars().all(is_name_char) {
        return hyphenated;
    }
    let ascii = deunicode::deunicode(text);
    let words = ascii.split(|c| c == '-' || !is_name_char(c)).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("-")
}

pub(super) fn hyphenated(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join("-")
}

/// The TOML values that a field might stand for, the likeliest first.
fn readings(field: &str) -> Vec<Value> {
    let text = field.to_lowercase();
    let flag = match text.as_str() {
        "true" | "yes" | "y" | "1" => Some(true),
        "false" | "no" | "n" | "0" => Some(false),
        _ => None,
    };
    let list = text.split([',', ';']).map(Value::from).collect();
    let number = whole_number(field).map(Value::Integer);
    // `Modbus TCP/IP` is the choice `tcp`, and `RTU over TCP` is `rtu-over-tcp`.
    let words = title_words(field);
    let choice = words.trim_start_matches("modbus").trim_end_matches("_ip").trim_matches('_');
    let choice = Some(choice.replace('_', "-").into());
    [number, flag.map(Value::Boolean), Some(text.into()), choice, Some(Value::Array(list))]
        .into_iter()
        .flatten()
        .collect()
}

/// Reads `1500`, `1500.00`, `1 500 ms` and `1.5E+03`, but not `1.000` or `1,000`, which are one or
/// a thousand depending on the country.
pub(super) fn whole_number(field: &str) -> Option<i64> {
    let text = field.trim_end_matches("ms").replace(char::is_whitespace, "").replace(',', ".");
    let ambiguous = text.split_once('.').is_some_and(|(_, decimals)| decimals.len() == 3);
    let number: f64 = text.parse().ok()?;
    (number.fract() == 0.0 && !ambiguous).then_some(number as i64)
}

pub(super) fn set(controller: &Controller, key: &str, value: Value) -> Result<Controller, String> {
    let mut table = crate::canonical::without_defaults(controller);
    table.insert(key.to_owned(), value);
    table.try_into().map_err(|error| explain(&error))
}
