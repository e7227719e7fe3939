//! How single settings are spelled in the plant file.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use jiff::Timestamp;
use qgate_modbus::Span;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An IP address or host name, and a port.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// An IP address, without brackets, or a host name.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl Address {
    /// Looks the host up, preferring IPv4 as the default `bind` does. A name may block on DNS.
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        let found = (self.host.as_str(), self.port).to_socket_addrs()?;
        found.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// The one spelling of all that surely mean this address, for comparing them.
    pub fn canonical(&self) -> Self {
        Self { host: canonical_host(&self.host), port: self.port }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port() }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let named = || {
            let (host, port) = text.split_once(':').filter(|(host, _)| is_host(host))?;
            Some(Self { host: host.to_owned(), port: port.parse().ok()? })
        };
        let numeric = text.parse().ok();
        if matches!(numeric, Some(SocketAddr::V6(address)) if address.scope_id() != 0) {
            return Err(format!(
                "{text:?} would differ between nodes; use an address without a zone"
            ));
        }
        let address = numeric.map(Self::from).or_else(named);
        address.filter(|address| address.port != 0).ok_or_else(|| {
            format!("{text:?} is not a host and a port; write it like \"10.0.2.1:502\"")
        })
    }
}

/// Lets serde read and write these types through their `FromStr` and `Display`.
macro_rules! spelled_as_text {
    ($($type:ty),+) => {$(
        impl TryFrom<String> for $type {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$type> for String {
            fn from(value: $type) -> Self {
                value.to_string()
            }
        }
    )+};
}
pub(crate) use spelled_as_text;

spelled_as_text!(Address);

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

/// Whether `text` is an IP address or a host name.
///
/// A name can't end in a number. The resolver would read `10.0.2`, `10.0.2.010` or `10.0.2.0x10` as
/// some other address than the one meant.
pub(crate) fn is_host(text: &str) -> bool {
    let is_label = |label: &str| {
        !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    let name = text.strip_suffix('.').unwrap_or(text);
    let last = name.rsplit('.').next().unwrap_or(name).to_ascii_lowercase();
    let (digits, radix) = last.strip_prefix("0x").map_or((&*last, 10), |digits| (digits, 16));
    let ends_in_number = digits.chars().all(|c| c.is_digit(radix));
    text.parse::<IpAddr>().is_ok() || (name.split('.').all(is_label) && !ends_in_number)
}

/// The IP address that `host` is known to stand for without a look-up.
pub(crate) fn ip_of(host: &str) -> Option<IpAddr> {
    canonical_host(host).parse().ok()
}

pub(crate) fn canonical_host(host: &str) -> String {
    let name = host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase();
    match name.parse::<IpAddr>() {
        Ok(ip) => ip.to_canonical().to_string(),
        Err(_) if name == "localhost" => Ipv4Addr::LOCALHOST.to_string(),
        Err(_) => name,
    }
}

pub(crate) fn three_nodes<'de, D: Deserializer<'de>>(input: D) -> Result<[String; 3], D::Error> {
    Vec::deserialize(input)?.try_into().map_err(|names: Vec<_>| {
        D::Error::custom(format!("this cell names {} nodes; list exactly three", names.len()))
    })
}

/// Reads a time with its offset, with or without quotes. The nodes may be in any time zone.
pub(crate) fn optional_time<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<Timestamp>, D::Error> {
    let text = match toml::Value::deserialize(input)? {
        toml::Value::String(text) => text,
        toml::Value::Datetime(time) => time.to_string(),
        other => other.to_string(),
    };
    text.parse().map(Some).map_err(|_| {
        D::Error::custom(format!(
            "{text:?} is not a date with a time and a zone; write it like 2027-02-01T18:00:00Z \
             or 2027-02-01T18:00:00+01:00"
        ))
    })
}

pub(crate) mod millis {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(time: &Duration, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_u64(time.as_millis() as u64)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
        u32::deserialize(input).map(|millis| Duration::from_millis(millis.into()))
    }
}

pub(crate) mod optional_millis {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(
        time: &Option<Duration>,
        out: S,
    ) -> Result<S::Ok, S::Error> {
        time.map(|time| time.as_millis() as u64).serialize(out)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Option<Duration>, D::Error> {
        millis::deserialize(input).map(Some)
    }
}

pub(crate) mod span {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(span: &Span, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(span)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Span, D::Error> {
        parse_span(&String::deserialize(input)?).map_err(D::Error::custom)
    }
}

pub(crate) mod spans {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(spans: &[Span], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(spans.iter().map(Span::to_string))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Span>, D::Error> {
        let texts = Vec::<String>::deserialize(input)?;
        texts.iter().map(|text| parse_span(text).map_err(D::Error::custom)).collect()
    }
}

pub(crate) fn parse_span(text: &str) -> Result<Span, String> {
    Span::parse(text).ok_or_else(|| {
        format!(
            "{text:?} is not a range of addresses; write coil, discrete, holding or input and \
             then addresses from 0 to 65535, like \"holding 40\" or \"holding 100-119\""
        )
    })
}
