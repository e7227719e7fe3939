//! Who may talk to the controllers, and what each of them may write.

use std::cmp::Reverse;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use qgate_modbus::Span;
use serde::{Deserialize, Serialize};

use crate::Plant;
use crate::values::parse_span;

/// Stands for every cell, or every controller, in a [`WriteRule`].
pub const WILDCARD: &str = "*";

/// Hosts that share a role. Once a plant lists any station, other hosts get nothing through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Station {
    /// Unique in the plant.
    pub name: String,
    /// Where its connections come from.
    pub hosts: Vec<Subnet>,
    /// What it may write. Every station may read.
    pub write: Vec<WriteRule>,
}

impl Station {
    /// Whether `host` is one of this station's.
    pub fn has_host(&self, host: IpAddr) -> bool {
        self.hosts.iter().any(|subnet| subnet.contains(host))
    }
}

impl Plant {
    /// The stations that have `host`, the narrowest first and with commas between them, as far as
    /// they fit in a record.
    pub fn station_name(&self, host: IpAddr) -> String {
        let narrowness = |station: &Station| {
            station.hosts.iter().filter(|it| it.contains(host)).map(|it| it.0.prefix_len()).max()
        };
        let found =
            self.stations.iter().filter_map(|it| Some((Reverse(narrowness(it)?), &*it.name)));
        let mut found = Vec::from_iter(found);
        found.sort_unstable();
        let mut names = Vec::from_iter(found.into_iter().map(|(_, name)| name)).join(",");
        while names.len() > u8::MAX.into() {
            names.truncate(names.rfind(',').unwrap_or(0));
        }
        names
    }
}

/// One IP address, such as `10.0.3.7`, or a block of them, such as `10.0.4.0/24`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct Subnet(IpNet);

impl Subnet {
    /// Whether `host` lies in the block. An IPv4 host counts as such on an IPv6 socket too.
    pub fn contains(&self, host: IpAddr) -> bool {
        self.0.contains(&host.to_canonical())
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        self.0.contains(&other.0)
    }
}

impl From<IpAddr> for Subnet {
    fn from(host: IpAddr) -> Self {
        Self(host.to_canonical().into())
    }
}

impl FromStr for Subnet {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let unreadable = || {
            format!(
                "{text:?} is not an IP address or a subnet; write it like \"10.0.3.7\" or \
                 \"10.0.4.0/24\""
            )
        };
        let Some((address, prefix)) = text.trim().split_once('/') else {
            return text.trim().parse::<IpAddr>().map(Self::from).map_err(|_| unreadable());
        };
        let address = address.parse::<IpAddr>().ok().filter(|ip| *ip == ip.to_canonical());
        let subnet = address.zip(prefix.parse().ok()).and_then(|(ip, n)| IpNet::new(ip, n).ok());
        match subnet.ok_or_else(unreadable)? {
            subnet if subnet == subnet.trunc() => Ok(Self(subnet)),
            subnet => Err(format!(
                "{text:?} could mean one host or its subnet; write \"{}\" or \"{}\"",
                subnet.addr(),
                subnet.trunc()
            )),
        }
    }
}

impl fmt::Display for Subnet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_one_host = self.0.prefix_len() == self.0.max_prefix_len();
        if is_one_host { self.0.addr().fmt(f) } else { self.0.fmt(f) }
    }
}

/// Permission to write, spelled `CELL/CONTROLLER [unit N] [TABLE FIRST-LAST]`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct WriteRule {
    /// A cell's name, or [`WILDCARD`].
    pub cell: String,
    /// A controller's name, or [`WILDCARD`].
    pub controller: String,
    /// The one unit id that may be written, if the rule names one.
    pub unit: Option<u8>,
    /// The addresses that may be written. Without them, every function is allowed.
    pub span: Option<Span>,
}

impl WriteRule {
    /// Whether the rule speaks of this cell.
    pub fn covers_cell(&self, cell: &str) -> bool {
        self.cell == WILDCARD || self.cell == cell
    }

    /// Whether the rule speaks of this controller.
    pub fn covers(&self, cell: &str, controller: &str) -> bool {
        self.covers_cell(cell) && (self.controller == WILDCARD || self.controller == controller)
    }
}

impl FromStr for WriteRule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let unreadable = || {
            format!(
                "{text:?} is not a rule; write it like \"paint/oven holding 40-59\", \
                 \"paint/gateway unit 3\" or \"paint/*\""
            )
        };
        let words: Vec<_> = text.split_whitespace().collect();
        let (target, limits) = words.split_first().ok_or_else(unreadable)?;
        let (cell, controller) = target.split_once('/').ok_or_else(unreadable)?;
        let (unit, span) = match limits {
            ["unit", unit, span @ ..] => (Some(unit.parse().map_err(|_| unreadable())?), span),
            span => (None, span),
        };
        let span = (!span.is_empty()).then(|| parse_span(&span.join(" "))).transpose()?;
        Ok(Self { cell: cell.to_owned(), controller: controller.to_owned(), unit, span })
    }
}

impl fmt::Display for WriteRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.cell, self.controller)?;
        self.unit.iter().try_for_each(|unit| write!(f, " unit {unit}"))?;
        self.span.iter().try_for_each(|span| write!(f, " {span}"))
    }
}

crate::values::spelled_as_text!(Subnet, WriteRule);
