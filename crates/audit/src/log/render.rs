//! The lines that `qgate log` prints.

use std::borrow::Cow;
use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;

use jiff::Timestamp;
use qgate_chain::{Outcome, Record, WallTime, Write};
use qgate_history::Linked;
use qgate_modbus::{Exception, Span};
use serde::{Deserialize, Serialize};
use serde_with::SerializeDisplay;

use super::query::{Format, Query};
use crate::jsonl;
use crate::signers::Hex;

/// Prints what comes before the first line.
pub(super) fn heading(query: &Query, out: &mut dyn io::Write) -> io::Result<()> {
    match (query.format, query.events) {
        (Format::Jsonl | Format::Raw, _) => Ok(()),
        (Format::Csv, false) => writeln!(out, "{WRITE_COLUMNS}"),
        (Format::Csv, true) => writeln!(out, "{EVENT_COLUMNS}"),
        (Format::Table, false) => write_row(
            out,
            [&"TIME (UTC)", &"INDEX", &"STATION", &"CONTROLLER", &"OUTCOME", &"COMMAND"],
        ),
        (Format::Table, true) => {
            event_row(out, [&"TIME (UTC)", &"INDEX", &"EVENT", &"NODE", &"DETAILS"])
        }
    }
}

/// The lines of some records. Two nodes have signed those below `signed_len`, if it's known.
pub(super) fn lines(
    query: &Query,
    signed_len: Option<u64>,
    records: &[(Linked<'_>, Option<Outcome>)],
) -> Vec<u8> {
    let mut out = Vec::with_capacity(records.len() * 512);
    let cell = &query.window.cell;
    for (linked, outcome) in records {
        let signed = signed_len.map(|len| linked.index < len);
        let printed = match (query.format, linked.record()) {
            (Format::Raw, _) => jsonl::write(&mut out, &RawLine::from(linked)),
            (format, Record::Write(write)) => {
                let line = WriteLine::new(cell, linked, &write, outcome.as_ref(), signed);
                match format {
                    Format::Table => line.table(query.filter.span(), &mut out),
                    Format::Csv => line.csv(&mut out),
                    _ => jsonl::write(&mut out, &line),
                }
            }
            (format, _) => {
                let line = EventLine::new(cell, linked, signed);
                match format {
                    Format::Table => line.table(&mut out),
                    Format::Csv => line.csv(&mut out),
                    _ => jsonl::write(&mut out, &line),
                }
            }
        };
        printed.expect("printing into memory can't fail");
    }
    out
}

/// A record of any kind, with all that is needed to check its link.
#[derive(Serialize, Deserialize)]
pub(crate) struct RawLine {
    pub(crate) index: u64,
    pub(crate) kind: Cow<'static, str>,
    pub(crate) prev: Hex<32>,
    #[serde(with = "hex::serde::no_prefix")]
    pub(crate) body: Vec<u8>,
    pub(crate) hash: Hex<32>,
}

impl From<&Linked<'_>> for RawLine {
    fn from(linked: &Linked<'_>) -> Self {
        Self {
            index: linked.index,
            kind: linked.record().kind().into(),
            prev: Hex(linked.prev.0),
            body: linked.body.to_vec(),
            hash: Hex(linked.hash.0),
        }
    }
}

const WRITE_COLUMNS: &str = "cell,index,time,station,controller,unit,transaction,function,table,\
    address,values,outcome,reason,exception,waited_us,retry_of,pdu,answer,hash";

#[derive(Serialize)]
struct WriteLine<'a> {
    cell: &'a str,
    index: u64,
    time: Utc,
    station: SocketAddr,
    controller: &'a str,
    unit: u8,
    transaction: u16,
    function: u8,
    pdu: String,
    outcome: &'static str,
    retry_of: Option<NonZeroU64>,
    hash: Hex<32>,
    table: Option<&'static str>,
    address: Option<u16>,
    values: Vec<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    waited_us: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    answer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exception: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signed: Option<bool>,
    #[serde(skip)]
    effect: Option<qgate_modbus::Write<'a>>,
}

impl<'a> WriteLine<'a> {
    fn new(
        cell: &'a str,
        linked: &Linked<'_>,
        write: &Write<'a>,
        outcome: Option<&Outcome>,
        signed: Option<bool>,
    ) -> Self {
        let (reason, waited_us, answer) = match outcome.map(Outcome::borrowed) {
            Some(Outcome::Forwarded { waited_us, answer }) => {
                (None, Some(waited_us), answer.pdu(write.pdu))
            }
            Some(Outcome::Dropped(reason)) => (Some(reason.name()), None, None),
            Some(Outcome::InDoubt) | None => (None, None, None),
        };
        let effect = qgate_modbus::Write::decode(write.pdu);
        Self {
            cell,
            index: linked.index,
            time: Utc(write.time),
            station: write.station,
            controller: write.controller,
            unit: write.unit,
            transaction: write.transaction,
            function: write.pdu[0],
            pdu: hex::encode(write.pdu),
            outcome: outcome.map_or("pending", Outcome::name),
            retry_of: write.version.retry_of(),
            hash: Hex(linked.hash.0),
            table: effect.map(|effect| effect.span.table.name()),
            address: effect.map(|effect| effect.span.start),
            values: effect.iter().flat_map(|effect| effect.values()).collect(),
            reason,
            waited_us,
            answer: answer.map(hex::encode),
            exception: answer.and_then(Exception::of_reply).map(|exception| exception.0),
            signed,
            effect,
        }
    }

    fn table(&self, asked: Option<Span>, out: &mut Vec<u8>) -> io::Result<()> {
        let detail = match (self.reason, self.exception) {
            (Some(reason), _) => format!(": {reason}"),
            (_, Some(code)) => format!(": exception {code}"),
            _ if self.waited_us.is_some() && self.answer.is_none() => ": no answer".into(),
            _ => String::new(),
        };
        let retry = self.retry_of.map(|first| format!(" (retry of {first})")).unwrap_or_default();
        let (outcome, command) = (self.outcome.to_owned() + &detail, self.command(asked) + &retry);
        let (time, station) = (self.time.to_string(), self.station.to_string());
        write_row(
            out,
            [&time, &self.index, &station, &printable(self.controller), &outcome, &command],
        )
    }

    /// What the write does, or does to the addresses that were asked about.
    fn command(&self, asked: Option<Span>) -> String {
        let Some(effect) = self.effect else {
            return format!("function {}, PDU {}", self.function, self.pdu);
        };
        let span = effect.span;
        if let Some((and, or)) = effect.masks() {
            return format!("{span} masked with AND {and:#06x}, OR {or:#06x}");
        }
        let asked = asked.unwrap_or(span);
        let shown =
            Span { start: span.start.max(asked.start), last: span.last.min(asked.last), ..span };
        let values = spaced((shown.start..=shown.last).filter_map(|at| effect.value_at(at)));
        let whole = if shown == span { String::new() } else { format!(" (part of {span})") };
        format!("{shown} = {values}{whole}")
    }

    fn csv(&self, out: &mut Vec<u8>) -> io::Result<()> {
        // Without the prefix, a spreadsheet would take 0600010003 or 10e5 for a number.
        let hex = |digits: &str| format!("0x{digits}");
        let who = (text(self.cell), self.index, self.time, self.station, text(self.controller));
        let what = (self.unit, self.transaction, self.function, self.table, self.address);
        let end = (self.outcome, self.reason, self.exception, self.waited_us, self.retry_of);
        let bytes = (hex(&self.pdu), self.answer.as_deref().map(hex));
        let hash = hex::encode_prefixed(self.hash.0);
        csv(out, &(who, what, spaced(self.values.iter().copied()), end, bytes, hash))
    }
}

const EVENT_COLUMNS: &str = "cell,index,time,event,node,details,hash";

#[derive(Serialize)]
struct EventLine<'a> {
    cell: &'a str,
    index: u64,
    time: Option<Utc>,
    event: &'static str,
    node: Option<&'a str>,
    details: String,
    hash: Hex<32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signed: Option<bool>,
}

impl<'a> EventLine<'a> {
    fn new(cell: &'a str, linked: &Linked<'a>, signed: Option<bool>) -> Self {
        let record = linked.record();
        let (node, details) = match record {
            Record::Genesis { version, .. } => (None, format!("record format {version}")),
            Record::Term { term, leader, .. } => (Some(leader), format!("leads in term {term}")),
            Record::Note { node, text, .. } => (Some(node), text.to_owned()),
            Record::Resend { station, of, .. } => {
                (None, format!("{station} sent write {of} again, and got its first answer"))
            }
            Record::Refused { until, count, .. } => {
                (None, format!("{count} more writes were refused until {}", Utc(until)))
            }
            Record::Late { of, late_us, overtaken, .. } => {
                let order = if overtaken { ", perhaps after a later write" } else { "" };
                (None, format!("write {of} was acknowledged {late_us} µs past its deadline{order}"))
            }
            Record::Address { address, holder, .. } => (Some(holder), format!("holds {address}")),
            Record::Members { nodes, .. } => (None, format!("the nodes are {}", nodes.join(", "))),
            Record::Write(_) | Record::Outcomes(_) => unreachable!("these are not events"),
        };
        let event = match record {
            Record::Note { topic, .. } => topic.name(),
            _ => record.kind(),
        };
        let (time, hash) = (record.time().map(Utc), Hex(linked.hash.0));
        Self { cell, index: linked.index, time, event, node, details, hash, signed }
    }

    fn table(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let time = self.time.map(|time| time.to_string()).unwrap_or_default();
        let (node, details) = (printable(self.node.unwrap_or_default()), printable(&self.details));
        event_row(out, [&time, &self.index, &self.event, &node, &details])
    }

    fn csv(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let (node, details) = (self.node.map(text), text(&self.details));
        let hash = hex::encode_prefixed(self.hash.0);
        csv(out, &(text(self.cell), self.index, self.time, self.event, node, details, hash))
    }
}

/// A time in RFC 3339, with microseconds.
#[derive(Clone, Copy, SerializeDisplay)]
struct Utc(WallTime);

impl fmt::Display for Utc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let micros =
            self.0.0.clamp(Timestamp::MIN.as_microsecond(), Timestamp::MAX.as_microsecond());
        write!(f, "{:.6}", Timestamp::from_microsecond(micros).map_err(|_| fmt::Error)?)
    }
}

fn write_row(out: &mut dyn io::Write, cells: [&dyn fmt::Display; 6]) -> io::Result<()> {
    let [time, index, station, controller, outcome, command] = cells;
    writeln!(out, "{time:27}  {index:>10}  {station:21}  {controller:12}  {outcome:24}  {command}")
}

fn event_row(out: &mut dyn io::Write, cells: [&dyn fmt::Display; 5]) -> io::Result<()> {
    let [time, index, event, node, details] = cells;
    writeln!(out, "{time:27}  {index:>10}  {event:13}  {node:12}  {details}")
}

fn csv(out: &mut Vec<u8>, row: &impl Serialize) -> io::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(out);
    writer.serialize(row)?;
    writer.flush()
}

fn spaced(values: impl Iterator<Item = u32>) -> String {
    values.map(|value| value.to_string()).collect::<Vec<_>>().join(" ")
}

/// Text that can't move a terminal's cursor or start a line of its own.
fn printable(text: &str) -> String {
    let escaped = text.split_inclusive(['"', '\'', '\\']).map(|part| {
        let (plain, quote) = part.split_at(part.trim_end_matches(['"', '\'', '\\']).len());
        format!("{}{quote}", plain.escape_debug())
    });
    escaped.collect()
}

/// Text that a spreadsheet won't take for a formula, a number or a date.
fn text(text: &str) -> String {
    // Where the list separator is a semicolon, a spreadsheet starts a new cell at each.
    let text = printable(text).replace(';', ";'");
    if text.starts_with(|first: char| !first.is_alphabetic()) { format!("'{text}") } else { text }
}
