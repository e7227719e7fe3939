//! What `qgate log` is asked, on the command line or over the admin port.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::str::FromStr;

use jiff::{Timestamp, Zoned, civil};
use qgate_chain::{Outcome, WallTime, Write};
use qgate_history::Scope;
use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::error::Error;

/// Which records of which cell.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Window {
    /// The cell
    #[arg(long, value_name = "NAME")]
    pub cell: String,
    /// From this time on: 2027-01-05T02:00:00Z, or in local time "2027-01-05 02:00" or 02:00
    #[arg(long, value_name = "TIME")]
    pub from: Option<Time>,
    /// Up to this time, which is left out
    #[arg(long, value_name = "TIME")]
    pub to: Option<Time>,
    /// From this index on
    #[arg(long, value_name = "INDEX")]
    pub start: Option<u64>,
    /// Up to this index, which is left out
    #[arg(long, value_name = "INDEX")]
    pub before: Option<u64>,
}

/// Which writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Filter {
    /// Only writes to this controller
    #[arg(long, value_name = "NAME")]
    pub controller: Option<String>,
    /// Only writes from this address, with or without its port
    #[arg(long, value_name = "ADDRESS")]
    pub station: Option<Station>,
    /// Only writes to this holding register, or to any of 40-49. They count from 0, as on the wire
    #[arg(long, value_name = "ADDRESS")]
    pub register: Option<Addresses>,
    /// Only writes to this coil, or to any of 40-49
    #[arg(long, value_name = "ADDRESS", conflicts_with = "register")]
    pub coil: Option<Addresses>,
    /// Only writes that ended this way
    #[arg(long)]
    pub outcome: Option<Fate>,
}

/// A whole question.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Query {
    /// Which records.
    #[command(flatten)]
    pub window: Window,
    /// Which writes among them.
    #[command(flatten)]
    pub filter: Filter,
    /// Only the newest N lines
    #[arg(long, value_name = "N")]
    pub last: Option<u64>,
    /// Show what happened to the cell in place of writes: leaders, notes, resends and refusals
    #[arg(long)]
    pub events: bool,
    /// Keep going, and show each new write once its outcome is known
    #[arg(long, short)]
    pub follow: bool,
    /// How to print
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
    /// If some of the answer may be archived, give the rest, after a line of JSON that says so.
    #[arg(skip)]
    pub partial: bool,
}

/// How to print.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// For people
    #[default]
    Table,
    /// For spreadsheets
    Csv,
    /// One JSON object per write
    Jsonl,
    /// One JSON object per record of any kind, with the hashed bytes
    Raw,
}

/// How a write ended, as far as the chain says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Fate {
    /// It reached the controller
    Forwarded,
    /// It never left
    Dropped,
    /// Nothing can tell
    InDoubt,
    /// No outcome is committed yet
    Pending,
}

/// A moment that a user gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Time(pub Timestamp);

/// A station's address, and perhaps its port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Station(IpAddr, Option<u16>);

/// The first and the last of some Modbus addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Addresses(u16, u16);

impl Window {
    pub(crate) fn check(&self) -> Result<(), Error> {
        if self.from.zip(self.to).is_some_and(|(from, to)| from.0 > to.0) {
            return Err(Error::Refused("--from is later than --to; add dates to both".into()));
        }
        Ok(())
    }

    pub(crate) fn indexes(&self) -> Range<u64> {
        self.start.unwrap_or(0)..self.before.unwrap_or(u64::MAX)
    }

    /// The times in the window, unless it has them all.
    pub(crate) fn times(&self) -> Option<Range<WallTime>> {
        let wall = |time: Option<Time>, open| WallTime(time.map_or(open, |t| t.0.as_microsecond()));
        self.from.or(self.to).map(|_| wall(self.from, i64::MIN)..wall(self.to, i64::MAX))
    }

    pub(crate) fn may_overlap(&self, scope: &Scope) -> bool {
        self.times().is_none_or(|times| scope.latest >= times.start && scope.earliest < times.end)
    }
}

impl Filter {
    /// The addresses asked about.
    pub(crate) fn span(&self) -> Option<Span> {
        let span = |table| move |Addresses(start, last)| Span { table, start, last };
        self.register.map(span(Table::HoldingRegisters)).or(self.coil.map(span(Table::Coils)))
    }

    /// Whether a write passes all but the filter on outcomes.
    pub(crate) fn admits(&self, write: &Write<'_>) -> bool {
        let from = |Station(host, port): Station| {
            host.to_canonical() == write.station.ip().to_canonical()
                && port.is_none_or(|port| port == write.station.port())
        };
        let touches =
            |span| qgate_modbus::Write::decode(write.pdu).is_some_and(|w| w.span.overlaps(&span));
        self.controller.as_ref().is_none_or(|name| name == write.controller)
            && self.station.is_none_or(from)
            && self.span().is_none_or(touches)
    }
}

impl Query {
    /// The query string that asks this of the admin port's `log` route.
    pub fn to_url_query(&self) -> String {
        let Self { window, filter, last, events, follow, format, partial } = self.clone();
        let Window { cell, from, to, start, before } = window;
        let Filter { controller, station, register, coil, outcome } = filter;
        let format = Some(format);
        #[rustfmt::skip]
        let flat = UrlQuery {
            cell, from, to, start, before, controller, station, register, coil, outcome,
            last, events, follow, format, partial,
        };
        serde_urlencoded::to_string(flat).expect("every field is text or a number")
    }

    /// Reads a query string. A form's empty fields count as unset, and the default format is jsonl.
    pub fn from_url_query(text: &str) -> Result<Self, Error> {
        let given: Vec<_> = text.split('&').filter(|pair| !pair.ends_with('=')).collect();
        let flat: UrlQuery = serde_urlencoded::from_str(&given.join("&"))
            .map_err(|error| Error::Refused(error.to_string()))?;
        let UrlQuery { cell, from, to, start, before, last, events, follow, format, .. } = flat;
        let UrlQuery { controller, station, register, coil, outcome, partial, .. } = flat;
        Ok(Self {
            window: Window { cell, from, to, start, before },
            filter: Filter { controller, station, register, coil, outcome },
            last,
            events,
            follow,
            format: format.unwrap_or(Format::Jsonl),
            partial,
        })
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        if !self.shows_writes() && self.filter != Filter::default() {
            let problem = "filters on writes don't go with --events or --format raw";
            return Err(Error::Refused(problem.into()));
        }
        if self.partial && matches!(self.format, Format::Table | Format::Csv) {
            return Err(Error::Refused("partial goes only with the formats jsonl and raw".into()));
        }
        self.window.check()
    }

    pub(crate) fn shows_writes(&self) -> bool {
        !self.events && self.format != Format::Raw
    }
}

/// A [`Query`] without its groups, since `serde_urlencoded` can't read numbers in flattened ones.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UrlQuery {
    cell: String,
    from: Option<Time>,
    to: Option<Time>,
    start: Option<u64>,
    before: Option<u64>,
    controller: Option<String>,
    station: Option<Station>,
    register: Option<Addresses>,
    coil: Option<Addresses>,
    outcome: Option<Fate>,
    last: Option<u64>,
    #[serde(default)]
    events: bool,
    #[serde(default)]
    follow: bool,
    format: Option<Format>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    partial: bool,
}

impl Fate {
    pub(crate) fn of(outcome: Option<&Outcome>) -> Self {
        match outcome {
            Some(Outcome::Forwarded { .. }) => Self::Forwarded,
            Some(Outcome::Dropped(_)) => Self::Dropped,
            Some(Outcome::InDoubt) => Self::InDoubt,
            None => Self::Pending,
        }
    }
}

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Ok(moment) = text.parse() {
            return Ok(Self(moment));
        }
        let now = Zoned::now();
        let today = || text.parse().map(|time| now.date().to_datetime(time));
        let local: civil::DateTime = text.parse().or_else(|_| today()).map_err(|_| {
            "write a time as 2027-01-05T02:00:00Z, \"2027-01-05 02:00\" or 02:00".to_owned()
        })?;
        let moment = now.time_zone().to_ambiguous_timestamp(local).unambiguous();
        moment.map(Self).map_err(|_| "the clocks changed at that time; add Z or an offset".into())
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Station {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let with_port = text.parse().map(|full: SocketAddr| Self(full.ip(), Some(full.port())));
        with_port
            .or_else(|_| text.parse().map(|host| Self(host, None)))
            .map_err(|_| "write a station as 10.0.0.7 or 10.0.0.7:50122")
    }
}

impl fmt::Display for Station {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self(host, Some(port)) => SocketAddr::new(host, port).fmt(f),
            Self(host, None) => host.fmt(f),
        }
    }
}

impl FromStr for Addresses {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (start, last) = text.split_once('-').unwrap_or((text, text));
        match (start.trim().parse(), last.trim().parse()) {
            (Ok(start), Ok(last)) if start <= last => Ok(Self(start, last)),
            _ => Err("write an address from 0 to 65535 as 40, or several as 40-49"),
        }
    }
}

impl fmt::Display for Addresses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}
