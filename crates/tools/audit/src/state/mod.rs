//! `qgate state`: what each written address had been set to at some moment, since when and by whom.
//!
//! A `Ledger` folds a chain into values, and outlines store one every so often. A `Moment` goes
//! on from the nearest, and then decides which values are certain.

mod addendum;
mod calendar;
mod command;
mod device;
mod doubt;
mod ledger;
mod line;
mod misses;
mod moment;
mod point;
mod polls;
mod sight;
mod slot;
mod stragglers;
mod unended;
mod wiring;

use std::io::{self, Read, Write};

pub(crate) use calendar::Calendar;
pub(crate) use command::{Deed, Verdict};
pub(crate) use device::{Address, Device};
pub use doubt::Doubt;
pub(crate) use ledger::Ledger;
pub(crate) use line::{Line, author, station_in_words};
pub(crate) use moment::Moment;
pub(crate) use point::{Point, PointId};
pub(crate) use polls::judge_polls;
use qgate_chain::WallTime;

use qgate_config::{Cell, Plant};
use qgate_history::BLOCK_RECORDS;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
pub(crate) use sight::{Sight, View};
pub(crate) use slot::{Author, Bits, Cause, Held};
pub(crate) use stragglers::DELAY_MAX;
pub(crate) use unended::Overlap;
pub(crate) use wiring::Wiring;

use crate::error::{Error, unknown_name};
use crate::inquiry::{self, Chains, Inquiry, Owed};
use crate::jsonl;
use crate::log::{Note, OnNote, Time, fields};
use crate::search::{Budget, Gap, Remote, Room, Standing, is_no_room};
use crate::source::Source;

/// How many cells' nodes are asked at once. A node runs at most sixteen queries.
const REQUESTS_MAX: usize = 9;
/// Fewer records than this between the two places of a time come from clocks that differ a little.
const CLOCKS_NOTED_FROM: u64 = BLOCK_RECORDS / 16;

/// What `qgate state` is asked.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Question {
    /// The cell
    #[arg(long, value_name = "NAME", required_unless_present = "hall")]
    pub cell: Option<String>,
    /// All the cells of this hall
    #[arg(long, value_name = "NAME", conflicts_with_all = ["cell", "before"])]
    pub hall: Option<String>,
    /// The time: 2027-01-05T14:32:00Z, or in local time "2027-01-05 14:32" or 14:32; by default, now
    #[arg(long, value_name = "TIME")]
    pub at: Option<Time>,
    /// In place of a time, just before the record with this index
    #[arg(long, value_name = "INDEX", conflicts_with = "at")]
    pub before: Option<u64>,
    /// Only this controller
    #[arg(long, value_name = "NAME")]
    pub controller: Option<String>,
    /// Only the addresses that have tags
    #[arg(long)]
    pub tagged: bool,
    /// How to print
    #[arg(long, value_enum, default_value_t)]
    #[serde(skip_serializing, default = "Format::of_admin_port")]
    pub format: Format,
    /// Over HTTP, a last line has the same answer as CSV.
    #[arg(skip)]
    #[serde(skip_serializing)]
    pub with_csv: bool,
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
    /// One JSON object per value
    Jsonl,
}

/// One cell's state, as a node sends it.
#[derive(Default, Serialize, Deserialize)]
struct Answer {
    lines: Vec<Line>,
    gaps: Vec<Gap>,
    /// For the lines.
    #[serde(skip)]
    room: Room,
}

/// Prints the answer to `question`. Of several cells, it prints those that it can, and then fails.
/// `on_note` gets each note before any line is printed.
pub fn print(
    chains: &Chains<'_>,
    plant: &Plant,
    question: &Question,
    out: &mut dyn Write,
    on_note: &mut OnNote<'_>,
) -> Result<(), Error> {
    let (lines, notes, failure, _rooms) = gather(chains, plant, question, Budget::default())?;
    notes.iter().for_each(on_note);
    question.print(&lines, out)?;
    failure.map_or(Ok(()), Err)
}

/// Answers `question` over HTTP, with each note as a line of its own after the values.
pub fn serve(
    remote: &Remote,
    plant: &Plant,
    question: &Question,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let (lines, notes, _, _rooms) =
        gather(&Chains::OnNodes(remote), plant, question, Budget::of_searches())?;
    let write = |format, out: &mut dyn Write| {
        Question { format, ..question.clone() }.print(&lines, out)?;
        notes.iter().try_for_each(|note| match format {
            Format::Jsonl => note.write_json(out),
            Format::Csv => note.write_csv(out),
            Format::Table => writeln!(out, "note: {note}"),
        })
    };
    write(question.format, out)?;
    if question.with_csv {
        let mut csv = Vec::new();
        write(Format::Csv, &mut csv)?;
        jsonl::write(out, &serde_json::json!({ "csv": String::from_utf8_lossy(&csv) }))?;
    }
    Ok(())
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
    let cell = question.cell.as_deref().ok_or_else(|| Error::Refused("name a cell".into()))?;
    let answer = Inquiry::on_node(source, plant, (cell, owed), |it| question.answer(it))?;
    Ok(jsonl::write(out, &answer)?)
}

/// The lines and notes of all the cells, why the first that has none failed, and the lines' room.
type Gathered = (Vec<Line>, Vec<Note>, Option<Error>, Vec<Room>);

fn gather(
    chains: &Chains<'_>,
    plant: &Plant,
    question: &Question,
    budget: Budget,
) -> Result<Gathered, Error> {
    let cells = question.cells(chains, plant)?;
    let answers: Vec<_> = match *chains {
        Chains::Here(source, labels) => {
            let answer = |cell: &String| {
                Inquiry::here((source, labels), plant, cell, |it| question.answer(it))
            };
            cells.par_iter().map(answer).collect()
        }
        Chains::OnNodes(remote) => ask_all(remote, question, &cells, budget)?,
    };
    let (mut all, mut notes, mut failure) = (Vec::new(), Vec::<Note>::new(), None);
    // A cell that has too much to say isn't down, and the note on an unanswered one would call it so.
    let is_too_large =
        answers.iter().any(|it| it.as_ref().is_err_and(|it| is_no_room(&it.to_string())));
    let (has_any, mut rooms) = (answers.iter().any(Result::is_ok) && !is_too_large, Vec::new());
    for (cell, answer) in cells.iter().zip(answers) {
        let Answer { lines, gaps, room } = match answer {
            Err(error) if has_any => {
                failure.get_or_insert(error);
                Answer { gaps: vec![Gap::Unanswered], ..Answer::default() }
            }
            other => other?,
        };
        all.extend(lines);
        rooms.push(room);
        for gap in gaps {
            if !notes.iter_mut().any(|note| note.absorb(cell, gap)) {
                notes.push(Note::new(cell, gap));
            }
        }
    }
    if let Chains::OnNodes(remote) = chains
        && question.hall.is_some()
    {
        let is_new = |it: &Cell| !it.controllers.is_empty() && !cells.contains(&it.name);
        let added = remote.later_cells(|it| question.is_on_hall_of(it) && is_new(it));
        notes.extend(added.iter().map(|cell| Note::new(cell, Gap::Added)));
    }
    if let Some(name) = question.controller.as_ref().filter(|_| all.is_empty()) {
        let listed = plant.cells.iter().filter(|cell| cells.contains(&cell.name));
        let mut known = Vec::from_iter(listed.flat_map(|it| &it.controllers).map(|it| &it.name));
        known.sort_unstable();
        known.dedup();
        if !known.iter().any(|it| it.eq_ignore_ascii_case(name)) {
            return Err(Error::Refused(unknown_name("the plant", "controller", name, known)));
        }
    }
    Ok((all, notes, failure, rooms))
}

fn ask_all(
    remote: &Remote,
    question: &Question,
    cells: &[String],
    budget: Budget,
) -> Result<Vec<Result<Answer, Error>>, Error> {
    let standings = remote.standings(&Vec::from_iter(cells.iter().map(String::as_str)));
    let ask = |(number, cell): (usize, &String)| {
        let mut standing: Standing = standings[cell].clone();
        let fit = standing.candidates.iter().take_while(|it| it.is_fit).count();
        standing.candidates[..fit].rotate_left(number % fit.max(1));
        let question = Question { cell: Some(cell.clone()), hall: None, ..question.clone() };
        inquiry::ask(remote, (cell, &standing), ("state", &question), |it| Answer::read(it, budget))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(REQUESTS_MAX.min(cells.len())).build();
    let pool = pool.map_err(|error| Error::Refused(error.to_string()))?;
    Ok(pool.install(|| cells.par_iter().enumerate().with_max_len(1).map(ask).collect()))
}

impl Question {
    /// Reads a query string. A form's empty fields count as unset, and the default format is jsonl.
    pub fn from_url_query(text: &str) -> Result<Self, Error> {
        fields(text, |_| true)
    }

    /// The names of the cells that it is about.
    pub fn cells(&self, chains: &Chains<'_>, plant: &Plant) -> Result<Vec<String>, Error> {
        self.at.map_or(Ok(()), Time::check_is_past)?;
        match (&self.cell, &self.hall) {
            _ if self.at.is_some() && self.before.is_some() => {
                Err(Error::Refused("give a time or an index, and not both".into()))
            }
            (Some(cell), None) => Ok(vec![chains.named_cell(cell.trim())?]),
            (None, Some(hall)) if self.before.is_none() => {
                let cells = Vec::from_iter(plant.cells.iter().filter(|it| self.is_on_hall_of(it)));
                if cells.is_empty() {
                    let halls = plant.cells.iter().filter_map(|cell| cell.hall.as_ref());
                    let halls = std::collections::BTreeSet::from_iter(halls);
                    return Err(Error::Refused(unknown_name("the plant", "hall", hall, halls)));
                }
                cells.into_iter().map(|cell| chains.named_cell(&cell.name)).collect()
            }
            _ => Err(Error::Refused("name a cell, or a hall and no index".into())),
        }
    }

    fn is_on_hall_of(&self, cell: &Cell) -> bool {
        let halls = cell.hall.as_ref().zip(self.hall.as_ref());
        halls.is_some_and(|(own, asked)| own.eq_ignore_ascii_case(asked.trim()))
    }

    fn answer(&self, inquiry: &Inquiry<'_>) -> Result<Answer, Error> {
        let (calendar, end) = (Calendar::of(&inquiry.chain)?, inquiry.chain.range().end);
        let time = self.at.map(|it| WallTime(it.0.as_microsecond()));
        let moment = match (time, self.before) {
            (Some(time), _) => Moment::at(inquiry, &calendar, time)?,
            (_, Some(len)) if len > end => {
                return Err(Error::Refused(format!("the chain has only {end} records")));
            }
            (_, Some(len)) => Moment::before(inquiry, &calendar, len, calendar.time_before(len)?)?,
            (None, None) => Moment::before(inquiry, &calendar, end, inquiry.now(&calendar)?)?,
        };
        let mut gaps = moment.gaps();
        gaps.extend(inquiry.doubt);
        if moment.ledger.len == end {
            gaps.extend(inquiry.gaps_at_end(&calendar, time)?);
        }
        gaps.extend(inquiry.chain.is_export().then_some(Gap::Exported));
        let tags = inquiry.tags_before(moment.ledger.len)?;
        gaps.extend(tags.is_none().then_some(Gap::TagsMissing));
        let (cell, tags) = (inquiry.chain.cell(), tags.unwrap_or_default());
        let (mut lines, mut room) = (Vec::new(), Room::new(inquiry.chain.budget));
        let is_asked = |name: &str| {
            self.controller.as_ref().is_none_or(|it| it.trim().eq_ignore_ascii_case(name))
        };
        for (place, device) in moment.ledger.by_name().into_iter().filter(|it| is_asked(&it.1.name))
        {
            let mut points = Point::all(&tags, cell, device);
            points.retain(|it| !self.tagged || it.tag.is_some());
            room.take(points.len() * Line::BYTES)?;
            for points in points.chunk_by(|one, other| one.unit == other.unit) {
                let sight = moment.view().sight(place, points[0].unit);
                lines.extend(points.iter().map(|it| Line::of(cell, &sight, it)));
            }
        }
        inquiry.chain.check_whole()?;
        Ok(Answer { lines, gaps, room })
    }

    fn print(&self, lines: &[Line], out: &mut dyn Write) -> io::Result<()> {
        match self.format {
            Format::Table => Line::table(lines, self.hall.is_some(), out),
            Format::Jsonl => lines.iter().try_for_each(|line| jsonl::write(out, line)),
            Format::Csv => {
                let mut text = format!("{}\n", Line::COLUMNS).into_bytes();
                lines.iter().try_for_each(|line| line.csv(&mut text))?;
                out.write_all(&text)
            }
        }?;
        out.flush()
    }
}

impl Moment {
    /// What its lines lack.
    pub(crate) fn gaps(&self) -> Vec<Gap> {
        let (Ledger { known_from, devices, .. }, stretch) = (&self.ledger, self.stretch());
        let (from, until) = (stretch.start, stretch.end);
        let gaps = [
            (*known_from > 0).then_some(Gap::Forgotten { unread_before: *known_from }),
            devices
                .iter()
                .any(|it| it.has_overflowed || it.misses.has_overflowed)
                .then_some(Gap::Crowded),
            (until - from >= CLOCKS_NOTED_FROM).then_some(Gap::Clocks { from, until }),
        ];
        gaps.into_iter().flatten().collect()
    }
}

impl Answer {
    /// A node that joined after the first records were archived may know less than another.
    fn read(body: &mut dyn Read, budget: Budget) -> io::Result<(Self, bool)> {
        /// A line takes at most so many times the bytes of its text, which is held beside it.
        const GROWTH: usize = 5;
        let (mut text, mut room) = (Vec::new(), Room::new(budget));
        while let bytes @ 1.. = body.take(1 << 16).read_to_end(&mut text)? {
            room.take(bytes * GROWTH).map_err(io::Error::other)?;
        }
        let answer = Self { room, ..serde_json::from_slice(&text)? };
        let is_whole = !answer.gaps.iter().any(|gap| matches!(gap, Gap::Forgotten { .. }));
        Ok((answer, is_whole))
    }
}

impl Format {
    fn of_admin_port() -> Self {
        Self::Jsonl
    }
}
