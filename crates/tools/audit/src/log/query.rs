//! What `qgate log` is asked, on the command line or over the admin port.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{Disambiguation, TimeZone};
use jiff::{SignedDuration, Timestamp, Zoned, civil};
use qgate_chain::WallTime;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use super::cursor::Cursor;
use super::text::Utc;
use crate::clock;
use crate::error::Error;
use crate::search::{Addresses, Fate, Kinds, Reason};

/// Which records of a chain.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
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
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, Deserialize)]
#[serde(default)]
pub struct Writes {
    /// Only writes to this controller
    #[arg(long, value_name = "NAME")]
    pub controller: Option<String>,
    /// Only writes to this Modbus unit id
    #[arg(long, value_name = "ID")]
    pub unit: Option<u8>,
    /// Only writes from this address (with or without its port), subnet or named station
    #[arg(long, value_name = "STATION")]
    pub station: Option<String>,
    /// Only commands that touch this holding register, or to any of 40-49. They count from 0, as on the wire
    #[arg(long, value_name = "ADDRESS")]
    pub register: Option<Addresses>,
    /// Only writes to this coil, or to any of 40-49
    #[arg(long, value_name = "ADDRESS")]
    pub coil: Option<Addresses>,
    /// Only writes to the tag of this name
    #[arg(long, value_name = "NAME")]
    pub tag: Option<String>,
    /// Only writes that ended this way
    #[arg(long)]
    pub outcome: Option<Fate>,
    /// Only writes that were dropped for this reason
    #[arg(long)]
    pub reason: Option<Reason>,
    /// Only writes that the rules forbid, and that rules = "report" let through
    #[arg(long)]
    pub reported: bool,
    /// Leave out writes that repeat the last forwarded value, and show the old value beside the new
    #[arg(long)]
    pub changes: bool,
}

/// A whole question.
#[derive(Clone, Debug, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    /// The cell; by default, every cell
    #[arg(long, value_name = "NAME")]
    pub cell: Option<String>,
    /// Which records.
    #[command(flatten)]
    #[serde(skip)]
    pub window: Window,
    /// Which writes among them.
    #[command(flatten)]
    #[serde(skip)]
    pub writes: Writes,
    /// Only the newest N lines
    #[arg(long, value_name = "N")]
    pub last: Option<u64>,
    /// Show what happened to the cell in place of writes: leaders, notes and refusals
    #[arg(long)]
    pub events: bool,
    /// Keep going, and show each new write once its outcome is known
    #[arg(long, short)]
    pub follow: bool,
    /// How to print
    #[arg(long, value_enum, default_value_t)]
    #[serde(default = "Format::of_admin_port")]
    pub format: Format,
    /// Print each note on what the answer may lack as a line of its own.
    #[arg(skip)]
    pub partial: bool,
    /// Fail at the first sign that the answer is not whole.
    #[arg(skip)]
    #[serde(skip)]
    pub whole_only: bool,
    /// Print those notes, and no match.
    #[arg(skip)]
    pub notes_only: bool,
    /// Print the page that this names. If it is full, a last line gives the cursor of the next.
    #[arg(skip)]
    pub cursor: Option<Cursor>,
}

/// How to print.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Deserialize)]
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

/// A moment that a user gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Time(pub Timestamp);

impl Window {
    pub(crate) fn check(&self) -> Result<(), Error> {
        if self.from.zip(self.to).is_some_and(|(from, to)| from.0 > to.0) {
            let problem = "the time range ends before it starts; across midnight, give both dates";
            return Err(Error::Refused(problem.into()));
        }
        if self.indexes().start > self.indexes().end {
            return Err(Error::Refused("the range of indexes ends before it starts".into()));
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
}

impl Query {
    /// Reads a query string. A form's empty fields count as unset, and the default format is jsonl.
    pub fn from_url_query(text: &str) -> Result<Self, Error> {
        // `serde_urlencoded` can't read numbers in flattened groups, so each is read on its own.
        const WINDOW: &[&str] = &["from", "to", "start", "before"];
        const WRITES: &[&str] = &[
            "controller",
            "unit",
            "station",
            "register",
            "coil",
            "tag",
            "outcome",
            "reason",
            "reported",
            "changes",
        ];
        Ok(Self {
            window: fields(text, |name| WINDOW.contains(&name))?,
            writes: fields(text, |name| WRITES.contains(&name))?,
            ..fields(text, |name| !WINDOW.contains(&name) && !WRITES.contains(&name))?
        })
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        let Writes { register, coil, tag, outcome, reason, .. } = &self.writes;
        let targets = [register.is_some(), coil.is_some(), tag.is_some()];
        let problem = if self.kinds() != Kinds::Writes && self.writes != Writes::default() {
            "filters on writes don't go with events or the raw format"
        } else if targets.into_iter().filter(|&given| given).count() > 1 {
            "search for a register, a coil or a tag, and not for two of these"
        } else if reason.is_some() && outcome.is_some_and(|fate| fate != Fate::Dropped) {
            "only a dropped write has a reason; leave out the outcome"
        } else if self.partial && self.format == Format::Table {
            "partial goes only with the formats jsonl, raw and csv"
        } else if self.notes_only && (!self.partial || self.kinds() != Kinds::Writes) {
            "notes_only needs partial, and a search for writes"
        } else if self.cursor.is_some() && (self.last.is_none() || self.format != Format::Jsonl) {
            "a cursor needs last, and the format jsonl"
        } else if self.format == Format::Raw && self.cell.is_none() {
            "the raw format is for one cell's chain; name the cell"
        } else {
            return self.window.check();
        };
        Err(Error::Refused(problem.into()))
    }

    pub(super) fn kinds(&self) -> Kinds {
        match (self.events, self.format) {
            (true, _) => Kinds::Events,
            (false, Format::Raw) => Kinds::Raw,
            (false, _) => Kinds::Writes,
        }
    }
}

/// Reads the filled fields of a query string whose names are `wanted`.
pub(crate) fn fields<T: DeserializeOwned>(
    query: &str,
    wanted: impl Fn(&str) -> bool,
) -> Result<T, Error> {
    let pairs = query.split('&').filter(|pair| !pair.ends_with('='));
    let pairs: Vec<_> = pairs.filter(|pair| pair.split('=').next().is_some_and(&wanted)).collect();
    let read = |text: &str| serde_urlencoded::from_str::<T>(text);
    read(&pairs.join("&")).map_err(|error| {
        let bad = pairs.iter().find(|pair| read(pair).is_err());
        let name = bad.and_then(|pair| pair.split_once('=')).map_or("query", |(name, _)| name);
        let error = error.to_string();
        let problem = match name {
            _ if error.starts_with("unknown field") => {
                let field = error.split('`').nth(1).unwrap_or(name);
                return Error::Refused(format!("a search has no field named {field:?}"));
            }
            "unit" => "write a unit id from 0 to 255",
            "start" | "before" | "last" => "write a whole number",
            "outcome" => "write forwarded, dropped, in_doubt or pending",
            "format" => "write table, csv, jsonl or raw",
            _ => &error,
        };
        Error::Refused(format!("{name}: {problem}"))
    })
}

impl Format {
    fn of_admin_port() -> Self {
        Self::Jsonl
    }
}

impl Time {
    pub(crate) fn check_is_past(self) -> Result<(), Error> {
        let problem =
            |time| format!("{} is still to come. For an earlier day, give its date", Utc(time));
        self.in_future().map_or(Ok(()), |time| Err(Error::Refused(problem(time))))
    }

    /// The moment, if it lies further ahead than clocks are likely to differ.
    pub fn in_future(self) -> Option<WallTime> {
        let is_ahead = self.0.duration_since(clock::now()) > SignedDuration::from_mins(1);
        is_ahead.then(|| WallTime(self.0.as_microsecond()))
    }
}

/// This machine's zone. One that has none set is in UTC, as it is for the C library.
fn own_zone() -> Result<TimeZone, String> {
    TimeZone::try_system().or_else(|_| match std::env::var_os("TZ").filter(|it| !it.is_empty()) {
        Some(name) => Err(format!(
            "the zone TZ={} is unknown; set TZ to a name such as Europe/Berlin, or add Z or an offset",
            name.display()
        )),
        None => Ok(TimeZone::UTC),
    })
}

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const CLOCKS_CHANGED: &str = "the clocks changed at that time; add Z or an offset";
        if let Ok(moment) = text.parse() {
            return Ok(Self(moment));
        }

        let problem = || "write a time as 2027-01-05T02:00:00Z, \"2027-01-05 02:00\" or 02:00";
        // The parsers of local times accept a zone or an offset, and ignore it.
        if text.contains('[') {
            let parser = DateTimeParser::new().disambiguation(Disambiguation::Reject);
            return parser.parse_zoned(text).map(|it| Self(it.timestamp())).map_err(|_| {
                if text.parse::<Zoned>().is_ok() { CLOCKS_CHANGED } else { problem() }.into()
            });
        }
        let now = clock::now().to_zoned(own_zone()?);
        let is_time_of_day = text.contains(':') && !text.contains(['+', '-']);
        let today = || Some(now.date().to_datetime(text.parse().ok().filter(|_| is_time_of_day)?));
        let local: civil::DateTime = text.parse().ok().or_else(today).ok_or_else(problem)?;
        let moment = now.time_zone().to_ambiguous_timestamp(local).unambiguous();
        moment.map(Self).map_err(|_| CLOCKS_CHANGED.into())
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
