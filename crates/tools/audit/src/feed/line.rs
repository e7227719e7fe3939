//! A feed's lines: those of `qgate log`, with their kind and the mark of a repeat.

use std::io::{self, Write};

use qgate_chain::WallTime;
use serde::Serialize;

use crate::jsonl;
use crate::log::{Labels, Line, Note, Utc};
use crate::search::Entry;

/// How a feed writes its lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// One JSON object per line
    #[default]
    Jsonl,
    /// The same after an RFC 5424 header
    Syslog,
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

#[derive(Serialize)]
struct FeedLine<'a, T> {
    kind: &'static str,
    repeat: bool,
    #[serde(flatten)]
    fields: &'a T,
}

impl Format {
    pub(super) fn entry(
        self,
        entry: &Entry,
        labels: &Labels<'_>,
        repeat: bool,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        let line = Line::new(entry, labels);
        let (kind, id, severity) = match &line {
            Line::Write(write) if write.is_confirmed() => {
                ("write", "write", Severity::Informational)
            }
            Line::Write(_) => ("write", "write", Severity::Warning),
            Line::Event(event) => ("event", event.event, Severity::Notice),
        };
        self.header(severity, entry.record().time(), &entry.cell, id, out)?;
        jsonl::write(out, &FeedLine { kind, repeat, fields: &line })
    }

    /// A line that says why the feed of `cell` isn't continuous.
    pub(super) fn note(self, cell: &str, note: &Note, out: &mut Vec<u8>) -> io::Result<()> {
        self.header(Severity::Critical, None, cell, "gap", out)?;
        let fields = serde_json::json!({ "cell": cell, "details": note.to_string() });
        jsonl::write(out, &FeedLine { kind: "gap", repeat: false, fields: &fields })
    }

    fn header(
        self,
        severity: Severity,
        time: Option<WallTime>,
        cell: &str,
        id: &str,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        if self == Self::Jsonl {
            return Ok(());
        }
        let time = time.map_or("-".into(), |time| Utc(time).to_string());
        write!(out, "<{}>1 {time} {cell} qgate - {id} - ", 8 * FACILITY + severity as u8)
    }
}
