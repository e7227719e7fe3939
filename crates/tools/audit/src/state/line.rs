//! The line that shows one tag, or one address that has none.

use std::io::{self, Write};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_with::skip_serializing_none;

use super::doubt::Doubt;
use super::point::Point;
use super::sight::{self, Sight};
use super::slot::{Author, Cause};
use crate::log::{Utc, csv_row, printable, spreadsheet_text};

/// What `qgate state` says of a [`Point`]. `docs/reference/states.md` explains the fields.
#[skip_serializing_none]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Line {
    cell: String,
    pub(crate) controller: String,
    pub(crate) unit: u8,
    table: String,
    address: u16,
    count: u32,
    bit: Option<u8>,
    pub(crate) tag: Option<String>,
    value: Value,
    /// The last confirmed value, with its units, even if it is uncertain.
    pub(crate) text: Option<String>,
    units: Option<String>,
    pub(crate) since: Option<String>,
    index: Option<u64>,
    station: Option<SocketAddr>,
    station_name: Option<String>,
    certificate: Option<String>,
    observed: Option<bool>,
    /// The same for people.
    pub(crate) by: Option<String>,
    last_time: Option<String>,
    last_index: Option<u64>,
    pub(crate) uncertain: Option<Doubt>,
    pub(crate) why: Option<String>,
    why_index: Option<u64>,
    why_time: Option<String>,
    /// Says that its latest write didn't run.
    pub(crate) missed: Option<String>,
    missed_index: Option<u64>,
    missed_time: Option<String>,
}

impl Line {
    pub(super) const COLUMNS: &'static str = "cell,controller,unit,table,address,tag,value,units,since,index,by,uncertain,last_confirmed,missed";

    /// About how much memory one takes, with its texts.
    pub(crate) const BYTES: usize = size_of::<Self>() + 384;

    pub(crate) fn of(cell: &str, sight: &Sight<'_>, point: &Point<'_>) -> Self {
        let sight::Value { reading, since, last, reason, miss } = sight.value(point);
        let (station, record) = (since.and_then(Cause::station), reason.and_then(|it| it.1));
        let text = |text: &String| Some(text.clone()).filter(|text| !text.is_empty());
        let certain = reading.as_ref().filter(|_| reason.is_none());
        Self {
            cell: cell.to_owned(),
            controller: sight.device.name.clone(),
            unit: point.unit,
            table: point.span.table.name().to_owned(),
            address: point.span.start,
            count: point.span.count(),
            bit: point.tag.and_then(|tag| tag.bit),
            tag: point.tag.map(|tag| tag.name.clone()),
            value: serde_json::to_value(certain).expect("it is a number or text"),
            text: reading.map(|it| point.words(&it)),
            units: point.tag.and_then(|tag| text(&tag.units)),
            since: since.map(|it| Utc(it.time).to_string()),
            index: since.map(|it| it.index),
            station: station.map(|it| it.address),
            station_name: station.and_then(|it| text(&it.name)),
            certificate: station.and_then(|it| text(&it.certificate)),
            observed: since.is_some_and(|it| matches!(it.author, Author::Stranger)).then_some(true),
            by: since.map(author),
            last_time: last.map(|it| Utc(it.time).to_string()),
            last_index: last.map(|it| it.index),
            uncertain: reason.map(|it| it.0),
            why: reason.map(|it| it.0.words().to_owned()),
            why_index: record.map(|it| it.0),
            why_time: record.map(|it| Utc(it.1).to_string()),
            missed_index: miss.as_ref().map(|it| it.0.cause.index),
            missed_time: miss.as_ref().map(|it| Utc(it.0.cause.time).to_string()),
            missed: miss.map(|(miss, asked)| {
                let asked = asked.map(|it| format!(", of {},", point.words(&it)));
                let fate = if miss.is_rejected { "rejected" } else { "dropped" };
                format!("its latest write{} was {fate}", asked.unwrap_or_default())
            }),
        }
    }

    /// Reads `holding 40-41`.
    pub(crate) fn place(&self) -> String {
        match self.count {
            1 => format!("{} {}", self.table, self.address),
            count => {
                format!("{} {}-{}", self.table, self.address, u32::from(self.address) + count - 1)
            }
        }
    }

    /// Why it is uncertain, and what was last confirmed.
    pub(crate) fn remark(&self) -> Option<String> {
        let record = self.why_index.map(|index| format!(" (record {index})")).unwrap_or_default();
        let last =
            self.text.as_ref().map(|it| format!("; last confirmed {it}")).unwrap_or_default();
        Some(format!("{}{record}{last}", self.why.as_ref()?))
    }

    /// Says that its latest write didn't run, with that record.
    pub(crate) fn warning(&self) -> Option<String> {
        Some(format!("{} (record {})", self.missed.as_ref()?, self.missed_index?))
    }

    pub(super) fn table(lines: &[Self], names_cells: bool, out: &mut dyn Write) -> io::Result<()> {
        let heading =
            ["CELL", "CONTROLLER", "UNIT", "ADDRESS", "TAG", "VALUE", "SINCE (UTC)", "BY", ""];
        let rows = Vec::from_iter(lines.iter().map(Self::cells));
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
        let columns = (usize::from(!names_cells)..heading.len()).filter(|&it| width(it) != Some(0));
        let columns =
            Vec::from_iter(columns.map(|it| (it, width(it).unwrap_or(0).max(heading[it].len()))));
        [heading.map(String::from)].iter().chain(&rows).try_for_each(|row| {
            let cells = columns.iter().map(|&(column, width)| format!("{:width$}  ", row[column]));
            writeln!(out, "{}", String::from_iter(cells).trim_end())
        })
    }

    fn cells(&self) -> [String; 9] {
        let text = |text: &Option<String>| printable(text.as_deref().unwrap_or_default());
        [
            printable(&self.cell),
            printable(&self.controller),
            self.unit.to_string(),
            self.place(),
            text(&self.tag),
            if self.uncertain.is_some() { "uncertain".into() } else { text(&self.text) },
            text(&self.since),
            text(&self.by),
            printable(&Vec::from_iter(self.remark().into_iter().chain(self.warning())).join("; ")),
        ]
    }

    pub(super) fn csv(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let text = |text: &Option<String>| text.as_deref().map(spreadsheet_text);
        let place = (spreadsheet_text(&self.cell), spreadsheet_text(&self.controller), self.unit);
        let value = match &self.value {
            Value::Number(number) => Some(number.to_string().trim_end_matches(".0").to_owned()),
            Value::String(own) => Some(spreadsheet_text(own)),
            _ => text(&self.text).filter(|_| self.uncertain.is_none()),
        };
        let what = (&self.table, self.address, text(&self.tag), value, text(&self.units));
        let doubt = (&self.why, self.uncertain.and(text(&self.text)), text(&self.missed));
        csv_row(out, &(place, what, (&self.since, self.index, text(&self.by)), doubt))
    }
}

/// Who is behind a value, for people.
pub(crate) fn author(cause: &Cause) -> String {
    match &cause.author {
        Author::Station(it) => station_in_words(&it.certificate, &it.name, it.address),
        Author::Stranger => "not through the gate".into(),
        Author::Unclear => "holds another value than was written".into(),
        Author::Unknown => "seen in a poll".into(),
    }
}

pub(crate) fn station_in_words(certificate: &str, name: &str, address: SocketAddr) -> String {
    let host = address.ip().to_canonical().to_string();
    let mut parts = vec![certificate, name, &host];
    parts.retain(|part| !part.is_empty());
    parts.dedup();
    parts.join(" ")
}
