//! The rows of a report's lists.

use qgate_chain::{Outcome, Record, Topic, WallTime, Write};
use qgate_tags::Tags;

use crate::log::event_in_words;
use crate::search::Resolution;
use crate::state::{Deed, Point, Verdict};

/// A write's row names no more of its values than this.
const VALUES_SHOWN: usize = 6;

/// The first rows of a list that may be too long for a page, and how many there are in all.
pub(super) struct Rows<T> {
    pub(super) first: Vec<T>,
    pub(super) count: u64,
    room: usize,
}

/// A value that a write changed, or confirmed after a doubt.
pub(super) struct ChangeRow {
    pub(super) index: u64,
    pub(super) time: WallTime,
    pub(super) track: usize,
    pub(super) old: Option<String>,
    pub(super) new: String,
    pub(super) by: String,
}

/// A write that wasn't simply carried out.
pub(super) struct WriteRow {
    pub(super) index: u64,
    pub(super) time: WallTime,
    pub(super) controller: String,
    pub(super) command: String,
    pub(super) outcome: String,
    pub(super) by: String,
}

/// A note, or something that happened to the cell.
pub(super) struct EventRow {
    pub(super) index: u64,
    pub(super) time: WallTime,
    pub(super) kind: String,
    pub(super) details: String,
}

impl<T> Rows<T> {
    pub(super) fn with_room(room: usize) -> Self {
        Self { first: Vec::new(), count: 0, room }
    }

    pub(super) fn push(&mut self, row: impl FnOnce() -> T) {
        self.count += 1;
        if self.first.len() < self.room {
            self.first.push(row());
        }
    }

    pub(super) fn extend(&mut self, rows: Vec<T>) {
        rows.into_iter().for_each(|row| self.push(|| row));
    }
}

impl WriteRow {
    pub(super) fn of(
        index: u64,
        write: &Write<'_>,
        resolution: &Resolution,
        (cell, tags): (&str, &Tags),
    ) -> Self {
        let deed = Deed::Write(write.pdu.into(), resolution.outcome.clone());
        let mut outcome =
            match (&resolution.outcome, resolution.exception(write.pdu), deed.verdict()) {
                (Some(Outcome::Dropped(reason)), ..) => {
                    format!("dropped: {}", reason.name().replace('_', " "))
                }
                (Some(Outcome::InDoubt), ..) => "in doubt".into(),
                (None, ..) => "pending".into(),
                (_, Some(exception), Verdict::Nothing) => {
                    format!("rejected with exception {}", exception.0)
                }
                (_, Some(exception), _) => {
                    format!("exception {}, and it may have run", exception.0)
                }
                (.., Verdict::Done) => "forwarded".into(),
                _ if resolution.answer(write.pdu).is_none() => "forwarded, with no answer".into(),
                _ => "the controller confirmed something else".into(),
            };
        if let Some(late) = resolution.late {
            outcome += &format!(", {:.1} ms late", f64::from(late.late_us) / 1000.0);
        }
        if write.version.is_denied() {
            outcome += ", against the rules";
        }
        let certificate = write.session.and_then(|it| it.certificate).map_or("", |it| it.name);
        let by = crate::state::station_in_words(certificate, write.station_name, write.station);
        let (controller, command) =
            (write.controller.to_owned(), command(write, &deed, cell, tags));
        Self { index, time: write.time, controller, command, outcome, by }
    }
}

fn command(write: &Write<'_>, deed: &Deed, cell: &str, tags: &Tags) -> String {
    let Some((span, bits_at)) = deed.effect() else { return format!("function {}", write.pdu[0]) };
    let is_wide = qgate_modbus::Write::decode(write.pdu).is_some_and(|it| it.is_wide());
    let points = Point::within(tags, (cell, write.controller, write.unit), span, is_wide);
    let bits_at = |address| span.contains(address).then(|| bits_at(address))?;
    let words = |it: &Point<'_>| Some(format!("{} = {}", it.name(), it.words(&it.read(bits_at)?)));
    let mut all = points.iter().filter_map(words);
    match (Vec::from_iter(all.by_ref().take(VALUES_SHOWN)).join(", "), all.count()) {
        (first, _) if first.is_empty() => format!("function {} on {span}", write.pdu[0]),
        (first, 0) => first,
        (first, more) => format!("{first} and {more} more"),
    }
}

impl EventRow {
    pub(super) fn of(index: u64, record: &Record<'_>) -> Self {
        let kind = match record {
            Record::Note { topic, .. } => topic.name(),
            Record::Remark(_) => "note",
            _ => record.kind(),
        };
        let (time, kind) = (record.time().unwrap_or_default(), kind.replace('_', " "));
        Self { index, time, kind, details: event_in_words(record) }
    }

    /// Whether a record tells of people or of the rules, and not only of the gate's own affairs.
    pub(super) fn is_for(record: &Record<'_>) -> bool {
        use Topic::{ClockStep, LossAccepted, Operator, Released, Resumed, RulesChanged};
        matches!(
            record,
            Record::Remark(_)
                | Record::Revision(_)
                | Record::Act(_)
                | Record::Term { after_break: true, .. }
                | Record::Refused { .. }
                | Record::Layout { names: qgate_chain::Names::Changed, .. }
                | Record::Note {
                    topic: ClockStep | LossAccepted | Operator | Released | Resumed | RulesChanged,
                    ..
                }
        )
    }
}
