//! `qgate report`: one printable page on a lot or a period.
//!
//! `lot` finds a lot's records, `survey` reads them once, and `page` writes what that found.

mod changes;
mod line;
mod lot;
mod page;
mod plot;
mod signatures;
mod survey;
mod track;
mod values;

use std::io::{Read, Write};
use std::ops::Range;
use std::sync::Arc;

use jiff::Timestamp;
use jiff::tz::TimeZone;
pub use page::style_source;
use qgate_chain::{SKEW_US, WallTime};
use qgate_config::Plant;
use serde::{Deserialize, Serialize};

use self::line::EventRow;
use self::page::Page;
use self::survey::Survey;
use crate::clock;
use crate::error::Error;
use crate::inquiry::{self, Chains, Inquiry, List, Owed};
use crate::log::{Time, Utc, Window, fields};
use crate::search::Room;
use crate::source::Source;
use crate::state::{Calendar, Moment};
use crate::tag_cache::bytes_of;

/// A node reads this many records well within the time that its caller waits.
const RECORDS_MAX: u64 = 1 << 24;

/// What `qgate report` is asked.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Question {
    /// The cell
    #[arg(long, value_name = "NAME")]
    pub cell: String,
    /// The lot, as notes or the cell's lot tag name it. With times, it is looked for only in those
    #[arg(long, value_name = "ID")]
    pub lot: Option<String>,
    /// From this time on: 2027-01-05T22:00:00Z, or in local time "2027-01-05 22:00" or 22:00
    #[arg(long, value_name = "TIME", required_unless_present = "lot")]
    pub from: Option<Time>,
    /// Up to this time; by default, now
    #[arg(long, value_name = "TIME")]
    pub to: Option<Time>,
    /// The zone of the page's times, such as Europe/Berlin; by default, the plant's or this machine's
    #[arg(long, value_name = "NAME")]
    pub time_zone: Option<String>,
}

/// What a report covers.
#[derive(Clone, Debug)]
struct Period {
    records: Range<u64>,
    times: Range<WallTime>,
    /// It is a lot that hasn't ended.
    is_open: bool,
    /// That may only be because the log no longer follows its tag.
    is_end_hidden: bool,
    /// Why a lot may have begun at another time than its first.
    beginning: Option<&'static str>,
    /// A note that would have moved the lot's end was passed over for its time.
    has_late_note: bool,
    /// Its start is given by a time, and not by a record.
    starts_at_time: bool,
    /// If its end is given by a time, the first of its records that may have come after that.
    unsure_from: Option<u64>,
}

/// The page that answers `question`.
pub fn make(chains: &Chains<'_>, plant: &Plant, question: &Question) -> Result<String, Error> {
    Window { from: question.from, to: question.to, ..Window::default() }.check()?;
    question.from.map_or(Ok(()), Time::check_is_past)?;
    let cell = chains.named_cell(question.cell.trim())?;
    let own_zone = || TimeZone::system().iana_name().map(str::to_owned);
    let time_zone = question.time_zone.clone().or(plant.time_zone.clone()).or_else(own_zone);
    let question = &Question { cell, time_zone, ..question.clone() };
    let cell = &*question.cell;
    match *chains {
        Chains::Here(source, labels) => {
            Inquiry::here((source, labels), plant, cell, |it| question.answer(it))
        }
        Chains::OnNodes(remote) => {
            let standing = remote.standings(&[cell]).remove(cell).unwrap_or_default();
            let read = |body: &mut dyn Read| std::io::read_to_string(body).map(|page| (page, true));
            inquiry::ask(remote, (cell, &standing), ("report", question), read)
        }
    }
}

/// A node's side.
pub(crate) fn answer(
    source: &Source,
    plant: &Plant,
    query: &str,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let (owed, rest) = Owed::split(query)?;
    let question = Question::from_url_query(&rest)?;
    let page = Inquiry::on_node(source, plant, (&question.cell, owed), |it| question.answer(it))?;
    Ok(out.write_all(page.as_bytes())?)
}

impl Question {
    /// Reads a query string. A form's empty fields count as unset.
    pub fn from_url_query(text: &str) -> Result<Self, Error> {
        fields(text, |_| true)
    }

    fn answer(&self, inquiry: &Inquiry<'_>) -> Result<String, Error> {
        let zone = self.time_zone.as_deref().map_or(Ok(TimeZone::UTC), |name| {
            let cure = "write it like Europe/Berlin, and see that the package tzdata is installed";
            TimeZone::get(name)
                .map_err(|_| Error::Refused(format!("no time zone is named {name:?}; {cure}")))
        })?;
        let (calendar, now) = (Calendar::of(&inquiry.chain)?, clock::now());
        let lot = self.lot.as_deref().map(str::trim).filter(|lot| !lot.is_empty());
        let window = self.window(inquiry, &calendar)?;
        let (period, later_notes) = match (lot, self.from) {
            (Some(lot), _) => {
                let found = lot::find(inquiry, &calendar, lot, &window);
                // Damage may be why it wasn't.
                inquiry.chain.check_whole().and(found)?
            }
            (None, Some(_)) => (window.clone(), Vec::new()),
            (None, None) => {
                return Err(Error::Refused("name a lot, or a time to start from".into()));
            }
        };
        if period.records.end - period.records.start > RECORDS_MAX {
            let problem =
                format!("a report covers at most {RECORDS_MAX} records; give shorter times");
            return Err(Error::Refused(problem));
        }
        let (lists, _room) = lists_of(inquiry, &period.records)?;
        let mut survey = Survey::of(inquiry, &calendar, &period, &lists)?;
        let is_listed = |note: &EventRow| period.times.contains(&note.time);
        survey.events.extend(later_notes.into_iter().filter(|it| !is_listed(it)).collect());
        if inquiry.chain.range().start > 0 && self.from.is_none() {
            survey.gaps.push(inquiry.chain.gap_at_start());
        }
        inquiry.chain.check_whole()?;
        let (cell, copy) = (inquiry.chain.cell(), inquiry.chain.place());
        Ok(Page {
            cell,
            copy,
            absent: inquiry.absent,
            lot,
            period: &period,
            survey: &survey,
            zone,
            now,
        }
        .to_html())
    }

    /// All that lies between its times.
    fn window(&self, inquiry: &Inquiry<'_>, calendar: &Calendar) -> Result<Period, Error> {
        let (held, wall) = (inquiry.chain.range(), |it: Timestamp| WallTime(it.as_microsecond()));
        let now = inquiry.now(calendar)?;
        let (from, to) =
            (self.from.map(|it| wall(it.0)), self.to.map_or(now, |it| wall(it.0).min(now)));
        if let Some(from) = from.filter(|it| it.0 > now.0.saturating_add(SKEW_US)) {
            return Err(Error::Refused(format!(
                "{} is still to come, since it is {}",
                Utc(from),
                Utc(now)
            )));
        }
        let start =
            from.map_or(Ok(held.start), |it| Moment::place(calendar, it).map(|it| it.start))?;
        let last = self.to.map(|_| Moment::place(calendar, to)).transpose()?;
        let (end, mut unsure_from) =
            (last.as_ref().map_or(held.end, |it| it.end), last.map(|it| it.start));
        // Only a running node can speak of the time after its last record.
        let to = match inquiry.known_until(calendar)?.filter(|&until| end == held.end && until < to)
        {
            Some(until) => {
                inquiry.gaps_at_end(calendar, from)?;
                unsure_from = unsure_from.filter(|&it| it < end);
                WallTime(until.0 + 1)
            }
            None => to,
        };
        let (records, times) =
            (start..end.max(start), from.map_or(WallTime(i64::MIN), |it| it.min(to))..to);
        let ((is_open, is_end_hidden, beginning, has_late_note), starts_at_time) =
            (Default::default(), from.is_some());
        Ok(Period {
            records,
            times,
            is_open,
            is_end_hidden,
            beginning,
            has_late_note,
            starts_at_time,
            unsure_from,
        })
    }
}

/// The tags from the record before `records` on, and the room that they take.
fn lists_of(inquiry: &Inquiry<'_>, records: &Range<u64>) -> Result<(Vec<List>, Room), Error> {
    let (mut lists, mut room) = (Vec::<List>::new(), Room::new(inquiry.chain.budget));
    for list in inquiry.lists_in(records.start.saturating_sub(1)..records.end) {
        let list = list?;
        if let Some(tags) = &list.1
            && !lists.iter().filter_map(|it| it.1.as_ref()).any(|it| Arc::ptr_eq(it, tags))
        {
            room.take(bytes_of(tags))?;
        }
        lists.push(list);
    }
    Ok((lists, room))
}
