//! What a search is asked for, with every name already looked up.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;

use clap::builder::PossibleValue;
use qgate_chain::{DropReason, Outcome, Record, WallTime, Write};
use qgate_config::{NAME_LEN_MAX, Subnet};
use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use super::item::{Position, period};
use crate::error::Error;
use crate::signers::Hex;
use crate::state::Wiring;

/// What a search is asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Request {
    /// The cells, and which records of each.
    pub cells: BTreeMap<String, Bounds>,
    /// Only records of these times.
    pub times: Option<Range<WallTime>>,
    /// Which kinds of record.
    pub kinds: Kinds,
    /// Which writes.
    pub filter: Filter,
    /// Only this many of each cell's newest matches.
    pub last: Option<u64>,
    /// Stop before the first write that has no outcome yet.
    pub settled: bool,
    /// Say whether two nodes' signatures cover each entry, if the keys are at hand.
    pub signed: bool,
    /// Yield the gaps, and no entry.
    pub gaps_only: bool,
    /// Of a cell whose records have partly been offloaded, say only that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub stops_at_archive: bool,
}

/// The part of one chain to search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The indexes of the records.
    pub records: Range<u64>,
    /// The hash that the first of them must link to, when an earlier search is being continued.
    pub prev: Option<Hex<32>>,
    /// How many records are known to be committed. A node gives its disk a moment to get them.
    #[serde(default)]
    pub owed: u64,
    /// The start of the last one's hash. A copy that has another is not the cell's chain.
    #[serde(default)]
    pub owed_tag: Option<u64>,
    /// Another copy can be tried, so one that lacks records should say only that.
    #[serde(default)]
    pub may_decline: bool,
    /// In a search by tag, where that lies as the chain goes on.
    #[serde(default)]
    pub places: Vec<TagPlace>,
}

/// Where a tag lies in a stretch of a chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagPlace {
    /// The index at which the stretch begins.
    pub from: u64,
    /// Takes the place of the request's own.
    pub filter: Filter,
    /// Whether the list of that time is known to have the tag. If not, matches are only counted.
    pub is_listed: bool,
}

/// Which kinds of record a search finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kinds {
    /// Stations' commands.
    #[default]
    Writes,
    /// What happened to the cell.
    Events,
    /// Both of those.
    WritesAndEvents,
    /// Every record as it is stored, with nothing worked out.
    Raw,
    /// No entries, but the revisions that the records come under.
    Revisions,
    /// No entries, but counts of all writes, with their waits if those are wanted.
    Tallies {
        /// Whether to count the waits too.
        with_waits: bool,
    },
}

/// Which writes a search finds. The default admits all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Filter {
    /// The controller's name, in any case.
    pub controller: Option<String>,
    /// The Modbus unit id.
    pub unit: Option<u8>,
    /// The station had this name at the time.
    pub station: Option<String>,
    /// The station's address lies in one of these. Beside a name, they are its hosts today.
    pub hosts: Option<Vec<Subnet>>,
    /// The station's port.
    pub port: Option<u16>,
    /// It touches one of these holding registers.
    pub registers: Option<Addresses>,
    /// It touches one of these coils.
    pub coils: Option<Addresses>,
    /// How it ended.
    pub outcome: Option<Fate>,
    /// It was dropped for this reason.
    pub reason: Option<Reason>,
    /// It was let through although the rules forbid it.
    pub reported: bool,
    /// It doesn't just repeat the last forwarded values.
    pub changes: bool,
    /// It was let through, and is among the few that a draft of rules needs to see.
    pub samples: bool,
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

/// Why a write was dropped, by the name that a line shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Reason(pub DropReason);

/// The first and the last of some Modbus addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Addresses(pub u16, pub u16);

impl Request {
    /// Leaves out what a search has already covered.
    pub fn resume_at(&mut self, position: &Position) {
        if let Some(bounds) = self.cells.get_mut(&*position.cell) {
            bounds.resume_at(position);
        }
    }

    /// The filter for one record, and whether a write that passes it is sure to be a match.
    pub(crate) fn filter_at(&self, cell: &str, index: u64) -> (&Filter, bool) {
        self.filter_among(self.places_in(cell), index)
    }

    pub(super) fn places_in(&self, cell: &str) -> &[TagPlace] {
        self.cells.get(cell).map_or(&[], |bounds| &bounds.places)
    }

    pub(super) fn filter_among<'a>(
        &'a self,
        places: &'a [TagPlace],
        index: u64,
    ) -> (&'a Filter, bool) {
        let place = places.iter().rfind(|place| place.from <= index);
        place.map_or((&self.filter, true), |place| (&place.filter, place.is_listed))
    }

    /// The query string that asks this of a node's `search` route.
    pub(super) fn to_url_query(&self) -> String {
        let json = serde_json::to_string(self).expect("a request has only plain fields");
        serde_urlencoded::to_string([("request", json)]).expect("this is a plain pair")
    }

    pub(crate) fn from_url_query(query: &str) -> Result<Self, Error> {
        let refused = |error: &dyn fmt::Display| Error::Refused(format!("bad request: {error}"));
        let pairs: BTreeMap<String, String> =
            serde_urlencoded::from_str(query).map_err(|error| refused(&error))?;
        let json = pairs.get("request").map_or("", String::as_str);
        serde_json::from_str(json).map_err(|error| refused(&error))
    }

    pub(crate) fn covers_time_of(&self, record: &Record<'_>) -> bool {
        self.times.as_ref().is_none_or(|times| {
            // A chain's first record has no time, and comes before every other.
            let first = matches!(record, Record::Genesis { .. }).then_some(WallTime(i64::MIN));
            let period = period(record).or(first.zip(first));
            period.is_some_and(|(from, until)| until >= times.start && from < times.end)
        })
    }
}

impl Bounds {
    /// How many records an earlier search has read, if it is being continued.
    pub(super) fn read_before(&self) -> u64 {
        self.prev.map_or(0, |_| self.records.start)
    }

    /// Leaves out the records before `position`.
    pub(super) fn resume_at(&mut self, &Position { len, head, .. }: &Position) {
        if self.records.start <= len {
            (self.records.start, self.prev) = (len, head);
        }
    }
}

impl Default for Bounds {
    /// The whole chain.
    fn default() -> Self {
        (0..u64::MAX).into()
    }
}

impl From<Range<u64>> for Bounds {
    fn from(records: Range<u64>) -> Self {
        Self {
            records,
            prev: None,
            owed: 0,
            owed_tag: None,
            may_decline: false,
            places: Vec::new(),
        }
    }
}

impl Kinds {
    pub(super) fn has_writes(self) -> bool {
        matches!(self, Self::Writes | Self::WritesAndEvents)
    }

    pub(super) fn needs_outcomes(self) -> bool {
        !matches!(self, Self::Events | Self::Raw | Self::Revisions)
    }

    pub(super) fn has_events(self) -> bool {
        matches!(self, Self::Events | Self::WritesAndEvents)
    }
}

impl Filter {
    /// The addresses asked about.
    pub(crate) fn span(&self) -> Option<Span> {
        let span = |table| move |Addresses(start, last)| Span { table, start, last };
        self.registers.map(span(Table::HoldingRegisters)).or(self.coils.map(span(Table::Coils)))
    }

    /// Whether it takes the writes to one controller's name for those to one device.
    pub(super) fn goes_by_names(&self) -> bool {
        self.controller.is_some() || self.changes || self.samples
    }

    pub(super) fn admits_controller(&self, write: &Write<'_>) -> bool {
        self.controller.as_ref().is_none_or(|name| name.eq_ignore_ascii_case(write.controller))
    }

    /// The addresses whose values a search for changes follows, unless that is all.
    pub(super) fn followed(&self) -> Option<Span> {
        /// A match also shows the old values of its other addresses. No write has more.
        const REACH: u16 = 8 * u8::MAX as u16;
        let Span { table, start, last } = self.span()?;
        Some(Span { table, start: start.saturating_sub(REACH), last: last.saturating_add(REACH) })
    }

    /// Whether a search for changes must remember what a write left.
    pub(super) fn needs_values_of(&self, write: &Write<'_>, wiring: &Wiring) -> bool {
        let is_near = |followed: Span| {
            let overlaps = |span: Span| span.overlaps(&followed);
            Span::changed_by(write.pdu).is_none_or(overlaps)
                || Span::read_after_write(write.pdu).is_some_and(overlaps)
        };
        self.follows_unit_of(write, wiring) && self.followed().is_none_or(is_near)
    }

    /// The same, whichever addresses it wrote.
    pub(super) fn follows_unit_of(&self, write: &Write<'_>, wiring: &Wiring) -> bool {
        (self.admits_controller(write) || self.admits_twin_of(write, wiring))
            && self.admits_unit(write, wiring) != Some(false)
    }

    /// Whether the write went to another name of the device asked about.
    pub(super) fn admits_twin_of(&self, write: &Write<'_>, wiring: &Wiring) -> bool {
        let has = |name: &String| {
            wiring.twins(write.controller).iter().any(|it| name.eq_ignore_ascii_case(it))
        };
        self.controller.as_ref().is_some_and(has)
    }

    /// Whether the write went to the unit asked about, unless its own id may stand for that too.
    pub(super) fn admits_unit(&self, write: &Write<'_>, wiring: &Wiring) -> Option<bool> {
        match self.unit.filter(|&unit| unit != write.unit) {
            Some(unit) => {
                (!wiring.may_be_one_unit(write.controller, [unit, write.unit])).then_some(false)
            }
            None => Some(true),
        }
    }

    /// Whether the write came from the station asked about, unless its record may not name all,
    /// or may have that station's former name.
    pub(super) fn admits_station(&self, write: &Write<'_>) -> Option<bool> {
        let has_host = |hosts: &Vec<Subnet>| hosts.iter().any(|h| h.contains(write.station.ip()));
        if let Some(name) = &self.station {
            let names = write.station_name;
            let is_among = names.split(',').any(|it| it.eq_ignore_ascii_case(name));
            // A list is cut where the next name has no room.
            let is_whole = !names.is_empty() && names.len() + NAME_LEN_MAX < u8::MAX.into();
            let is_ruled_out = is_whole && !self.hosts.as_ref().is_some_and(has_host);
            return (is_among || is_ruled_out).then_some(is_among);
        }
        let has_port = self.port.is_none_or(|port| port == write.station.port());
        Some(has_port && self.hosts.as_ref().is_none_or(has_host))
    }

    /// Whether the write touches the addresses asked about, unless its function doesn't say.
    pub(super) fn admits_addresses(&self, write: &Write<'_>) -> Option<bool> {
        let Some(span) = self.span() else { return Some(true) };
        let changed = Span::changed_by(write.pdu)?;
        Some(changed.overlaps(&span) || self.asks_about_read_of(write.pdu))
    }

    /// Whether this is function 23 and reads an address asked about, which may clear that.
    fn asks_about_read_of(&self, pdu: &[u8]) -> bool {
        self.span().zip(Span::read_after_write(pdu)).is_some_and(|(span, it)| it.overlaps(&span))
    }

    pub(super) fn admits_fate(&self, fate: Fate) -> bool {
        self.outcome.is_none_or(|wanted| wanted == fate)
    }

    pub(super) fn admits_outcome(&self, outcome: Option<&Outcome>) -> bool {
        self.admits_fate(Fate::of(outcome))
            && self.reason.is_none_or(|Reason(wanted)| outcome == Some(&Outcome::Dropped(wanted)))
    }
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

impl clap::ValueEnum for Reason {
    fn value_variants<'a>() -> &'a [Self] {
        static ALL: LazyLock<Vec<Reason>> = LazyLock::new(|| DropReason::ALL.map(Reason).into());
        &ALL
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        Some(self.0.name().into())
    }
}

impl FromStr for Reason {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let names = DropReason::ALL.map(DropReason::name);
        clap::ValueEnum::from_str(text, false)
            .map_err(|_| format!("{text:?} is not one of {}", names.join(", ")))
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.name())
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
