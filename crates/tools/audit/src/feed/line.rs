//! A feed's lines: those of `qgate log`, with their kind and the mark of a repeat.

use std::io::{self, Write};

use qgate_chain::WallTime;
use serde::Serialize;

use super::cef;
use super::selection::Kind;
use super::split::{JSON_BYTES_MAX, split};
use crate::log::{Day, Line, Note, Utc};
use crate::search::Entry;

/// How a feed writes its lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// One JSON object per line
    #[default]
    Jsonl,
    /// The same after an RFC 5424 header
    Syslog,
    /// The Common Event Format, after that header if it goes to a syslog receiver
    Cef,
}

impl Format {
    pub(super) fn media_type(self) -> &'static str {
        if self == Self::Jsonl { "application/x-ndjson" } else { "text/plain; charset=utf-8" }
    }
}

/// A format, and how its lines are told apart.
#[derive(Clone, Copy, Debug)]
pub(super) struct Layout {
    pub(super) format: Format,
    /// Each line follows its length, and has no line feed (RFC 6587, section 3.4.1).
    pub(super) counts_octets: bool,
    /// The lines go to a syslog receiver, which cuts long ones.
    pub(super) is_syslog: bool,
}

/// The facility "log audit" in RFC 5424, section 6.2.1.
const FACILITY: u8 = 13;

#[derive(Clone, Copy)]
enum Severity {
    Critical = 2,
    Warning = 4,
    Notice = 5,
    Informational = 6,
}

/// What a line's headers say of it.
struct Subject<'a> {
    severity: Severity,
    time: Option<WallTime>,
    cell: &'a str,
    id: &'a str,
}

impl Severity {
    /// One number from each of the four bands of CEF's scale.
    fn out_of_ten(self) -> u8 {
        match self {
            Self::Critical => 9,
            Self::Warning => 7,
            Self::Notice => 4,
            Self::Informational => 1,
        }
    }
}

#[derive(Serialize)]
struct FeedLine<'a, T> {
    kind: &'static str,
    repeat: bool,
    #[serde(flatten)]
    fields: &'a T,
}

impl Layout {
    pub(super) fn entry(
        self,
        entry: &Entry,
        day: &Day,
        repeat: bool,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        let line = Line::new(entry, day);
        let is_confirmed = entry.write().is_some_and(|it| entry.resolution.is_confirmed(it.pdu));
        let (kind, id, severity) = match &line {
            Line::Write(_) if is_confirmed => ("write", "write", Severity::Informational),
            Line::Write(_) => ("write", "write", Severity::Warning),
            Line::Event(it) if Kind::Denied.includes(entry) || Kind::Observed.includes(entry) => {
                ("event", it.event, Severity::Warning)
            }
            Line::Event(it) => ("event", it.event, Severity::Notice),
        };
        let subject = Subject { severity, time: entry.record().time(), cell: &entry.cell, id };
        self.write(&subject, &FeedLine { kind, repeat, fields: &line }, out)
    }

    /// A line that says why the feed of `cell` isn't continuous.
    pub(super) fn note(self, cell: &str, note: &Note, out: &mut Vec<u8>) -> io::Result<()> {
        let fields = serde_json::json!({ "cell": cell, "details": note.to_string() });
        let subject = Subject { severity: Severity::Critical, time: None, cell, id: "gap" };
        self.write(&subject, &FeedLine { kind: "gap", repeat: false, fields: &fields }, out)
    }

    fn header(self, &Subject { severity, time, cell, id }: &Subject<'_>) -> String {
        if self.format == Format::Jsonl || !self.is_syslog {
            return String::new();
        }
        let time = time.map_or("-".into(), |time| Utc(time).to_string());
        format!("<{}>1 {time} {cell} qgate - {id} - ", 8 * FACILITY + severity as u8)
    }

    fn write(
        self,
        subject: &Subject<'_>,
        line: &impl Serialize,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (header, json) = (&self.header(subject), serde_json::to_string(line)?);
        if self.format == Format::Cef {
            let (severity, fields) = (subject.severity.out_of_ten(), serde_json::from_str(&json)?);
            return self.frame(header, &cef::line(subject.id, severity, subject.time, fields), out);
        }
        if !self.is_syslog || json.len() <= JSON_BYTES_MAX {
            return self.frame(header, &json, out);
        }
        let parts = split(serde_json::from_str(&json)?);
        parts.iter().try_for_each(|part| self.frame(header, &serde_json::to_string(part)?, out))
    }

    fn frame(self, header: &str, text: &str, out: &mut Vec<u8>) -> io::Result<()> {
        if self.counts_octets {
            write!(out, "{} {header}{text}", header.len() + text.len())
        } else {
            writeln!(out, "{header}{text}")
        }
    }
}
