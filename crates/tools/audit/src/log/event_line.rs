//! The line that shows something which happened to a cell.

use std::ops::Range;
use std::{fmt, io};

use qgate_chain::{
    Act, CloseCause, Closed, Names, Observed, Opened, Outcome, Outcomes, Purpose, Record, Remark,
    Revision,
};
use serde::Serialize;

use super::text::{Utc, csv_row, printable, spreadsheet_text};
use crate::search::Entry;
use crate::signers::Hex;

#[derive(Serialize)]
pub(crate) struct EventLine<'a> {
    cell: &'a str,
    index: u64,
    time: Option<Utc>,
    pub(crate) event: &'static str,
    node: Option<&'a str>,
    details: String,
    #[serde(flatten)]
    author: Option<Author<'a>>,
    /// The writes that it is about.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    writes: Vec<u64>,
    hash: Hex<32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signed: Option<bool>,
}

/// Who is behind an event, and why.
#[derive(Default, Serialize)]
struct Author<'a> {
    by: &'a str,
    reason: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<u64>,
    #[serde(skip_serializing_if = "str::is_empty")]
    user: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    lot: &'a str,
}

impl<'a> EventLine<'a> {
    pub(super) const COLUMNS: &'static str = "cell,index,time,event,node,details,hash";

    pub(super) fn new(entry: &'a Entry) -> Self {
        let record = entry.observed().map_or_else(|| entry.record(), Record::Observed);
        let (node, details) = describe(&record, &entry.amended);
        let (event, writes) = match record {
            Record::Note { topic, .. } => (topic.name(), Vec::new()),
            Record::Observed(it) if it.expected == it.seen => ("polled", Vec::new()),
            Record::Outcomes(_) => ("amended", entry.amended.clone()),
            Record::Resend { of, .. } | Record::Late { of, .. } | Record::MaybeLate { of, .. } => {
                (record.kind(), vec![of])
            }
            _ => (record.kind(), Vec::new()),
        };
        let (Entry { cell, index, hash, signed, .. }, time) = (entry, record.time().map(Utc));
        Self {
            cell,
            index: *index,
            time,
            event,
            node,
            details,
            author: Author::of(&record),
            writes,
            hash: *hash,
            signed: *signed,
        }
    }

    pub(super) fn heading(out: &mut dyn io::Write) -> io::Result<()> {
        row(out, [&"TIME (UTC)", &"INDEX", &"EVENT", &"NODE", &"DETAILS"])
    }

    pub(super) fn table(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let time = self.time.map(|time| time.to_string()).unwrap_or_default();
        let (node, details) = (printable(self.node.unwrap_or_default()), printable(&self.details));
        row(out, [&time, &self.index, &self.event, &node, &details])
    }

    pub(super) fn csv(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let (node, details) = (self.node.map(spreadsheet_text), spreadsheet_text(&self.details));
        let (cell, hash) = (spreadsheet_text(self.cell), hex::encode_prefixed(self.hash.0));
        csv_row(out, &(cell, self.index, self.time, self.event, node, details, hash))
    }
}

impl<'a> Author<'a> {
    fn of(record: &Record<'a>) -> Option<Self> {
        let none = Self::default();
        match *record {
            Record::Revision(Revision { number, person: by, reason, .. }) => {
                Some(Self { by, reason, revision: Some(number), ..none })
            }
            Record::Act(Act { person: by, reason, .. }) => Some(Self { by, reason, ..none }),
            Record::Remark(Remark { person: by, user, lot, text: reason, .. }) => {
                Some(Self { by, reason, user, lot, ..none })
            }
            _ => None,
        }
    }
}

/// What a record other than a write says, for people.
pub(crate) fn event_in_words(record: &Record<'_>) -> String {
    let (node, details) = describe(record, &[]);
    node.map_or(String::new(), |node| format!("{node}: ")) + &details
}

/// The node that an event names, and its details.
fn describe<'a>(record: &Record<'a>, amended: &[u64]) -> (Option<&'a str>, String) {
    match *record {
        Record::Genesis { version, .. } => (None, format!("record format {version}")),
        Record::Term { term, leader, after_break, .. } => {
            let after =
                if after_break { ", after a break through which no two nodes ran" } else { "" };
            (Some(leader), format!("leads in term {term}{after}"))
        }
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
        Record::MaybeLate { of, within_us, .. } => {
            (None, format!("write {of} may have arrived up to {within_us} µs past its deadline"))
        }
        Record::Address { address, holder, .. } => (Some(holder), format!("holds {address}")),
        Record::Members { nodes, .. } => (None, format!("the nodes are {}", nodes.join(", "))),
        Record::Destination { device, address, .. } => (None, format!("{device} is at {address}")),
        Record::Exemption { device, is_exempt, .. } => {
            let verb = if is_exempt { "is" } else { "is no longer" };
            (None, format!("{device} {verb} exempt from the source address"))
        }
        Record::Layout { digest, deadline_us, names, .. } => {
            let deadline = format!("with deadlines up to {} ms", deadline_us.div_ceil(1000));
            let names = if names == Names::Changed { ", whose names may have changed" } else { "" };
            (None, format!("controllers {digest:016x}, {deadline}{names}"))
        }
        Record::Revision(Revision { number, hash, person, reason, .. }) => {
            (None, format!("revision {number} ({hash:?}) by {person}: {reason}"))
        }
        Record::Act(Act { action, node, person, subject, reason, .. }) => {
            let order = format!("{} {subject}", action.name());
            (Some(node), format!("{person} ordered {}: {reason}", order.trim_end()))
        }
        Record::Remark(it) => (None, remark(&it)),
        Record::Opened(it) => (None, opened(&it)),
        Record::Renewed(it) => (None, format!("connections stay open for {} ms", it.lease_ms)),
        Record::Closed(it) => (None, closed(&it)),
        Record::Observed(it) => (None, observed(&it)),
        Record::Outcomes(outcomes) => (None, amendments(outcomes, amended)),
        Record::Write(_) => unreachable!("a write is not an event"),
    }
}

fn remark(&Remark { purpose, person, user, lot, text, .. }: &Remark<'_>) -> String {
    let part =
        |words, name: &str| if name.is_empty() { String::new() } else { [words, name].concat() };
    let lot = match purpose {
        Purpose::Comment => part(" on lot ", lot),
        Purpose::End => part(" ends lot ", lot),
        Purpose::Begin => part(" begins lot ", lot),
    };
    format!("{person}{}{lot}: {text}", part(" for ", user))
}

fn opened(it: &Opened<'_>) -> String {
    let mut ends = [
        format!("{} {}", it.remote_name, it.remote),
        format!("{} port {}", it.controller, it.port),
    ];
    ends.rotate_left(it.is_outbound.into());
    format!("{} from {} to {}", it.transport.name(), ends[0].trim(), ends[1].trim())
}

fn closed(it: &Closed) -> String {
    let Closed { of, cause, bytes_to_controller: sent, bytes_from_controller: received, .. } = it;
    let counts = match cause {
        CloseCause::NodeLost => String::new(),
        _ => format!(", after {sent} bytes to the controller and {received} from it"),
    };
    format!("the connection of record {of} ended ({}){counts}", cause.name())
}

fn observed(it: &Observed<'_>) -> String {
    let Observed { controller, unit, address, .. } = it;
    let table = if it.are_coils { "coil" } else { "holding" };
    let [seen, expected] = [it.seen, it.expected]
        .map(|all| Vec::from_iter(all.iter().copied().map(u16::from_be_bytes)));
    let change = |places: Range<usize>| {
        let address = usize::from(*address) + places.start;
        format!("{address} held {:?} in place of {:?}", &seen[places.clone()], &expected[places])
    };
    let values = match expected == seen {
        true => format!("{address} held {seen:?}"),
        false => Vec::from_iter(it.changes().map(change)).join(", and "),
    };
    format!("{controller} unit {unit} {table} {values}")
}

fn amendments(outcomes: Outcomes<'_>, amended: &[u64]) -> String {
    let amendment = |(write, outcome): (u64, Outcome<&[u8]>)| {
        format!("write {write} is now known to have been {}", outcome.name())
    };
    let outcomes =
        outcomes.filter(|(write, outcome)| outcome.is_final() && amended.contains(write));
    Vec::from_iter(outcomes.map(amendment)).join(", ")
}

fn row(out: &mut dyn io::Write, columns: [&dyn fmt::Display; 5]) -> io::Result<()> {
    let [time, index, event, node, details] = columns;
    writeln!(out, "{time:27}  {index:>10}  {event:13}  {node:12}  {details}")
}
