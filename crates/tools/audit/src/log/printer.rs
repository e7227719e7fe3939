//! Prints entries in one of the formats, and holds notes back until they are complete.

use std::borrow::Cow;
use std::collections::{HashSet, VecDeque};
use std::io::{self, Write};
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use qgate_chain::{Hash, Record};
use qgate_tags::on_wire;
use rayon::prelude::*;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::OnNote;
use super::cursor::Cursor;
use super::event_line::EventLine;
use super::labels::{Day, Days, Labels};
use super::notes::Note;
use super::query::{Format, Query, Time};
use super::text::printable;
use super::write_line::WriteLine;
use crate::error::Error;
use crate::jsonl;
use crate::search::{Budget, Entry, Gap, Request, Room, no_room};
use crate::signers::Hex;

/// Lines are printed once this many are waiting, which is enough to keep every core busy.
const BATCH_LINES: usize = 16_384;
/// Fewer wait no longer than this for more.
const BATCH_TIME: Duration = Duration::from_millis(100);
/// How many lines one core makes at a time.
const CHUNK_LINES: usize = 128;

pub(super) struct Printer<'a, 'b> {
    style: Style,
    query: &'a Query,
    labels: &'a Labels<'a>,
    out: &'a mut dyn Write,
    on_note: &'a mut OnNote<'b>,
    waiting: VecDeque<Entry>,
    /// For those.
    room: Room,
    /// For the days of the lines that are printed together.
    days_room: Room,
    /// Set while only the newest lines of several cells are wanted, which the end will show.
    newest: Option<usize>,
    /// That of the next page, if the query has one.
    cursor: Option<Cursor>,
    notes: Vec<Note>,
    /// The lasting gaps of this round of following, and those of the one before.
    lasting: [HashSet<(String, Discriminant<Gap>)>; 2],
    /// The gaps that are noted only once.
    said: HashSet<(String, Discriminant<Gap>)>,
    /// To be said if nothing matches.
    hint: Option<Note>,
    lines: u64,
    printed_at: Instant,
    has_heading: bool,
}

struct Style {
    format: Format,
    /// Those of the last lines.
    days: Days,
    /// Says which addresses were asked about.
    round: Request,
    /// The width of a table's first column, if that names the cell.
    cell_width: Option<usize>,
    uses_all_cores: bool,
}

/// An entry as users see it.
#[derive(Serialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "nearly every line is a write")]
pub(crate) enum Line<'a> {
    Write(WriteLine<'a>),
    Event(EventLine<'a>),
}

/// A record of any kind, with all that is needed to check its link.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RawLine {
    pub(crate) index: u64,
    pub(crate) kind: Cow<'static, str>,
    pub(crate) prev: Hex<32>,
    #[serde(with = "hex::serde::no_prefix")]
    pub(crate) body: Vec<u8>,
    pub(crate) hash: Hex<32>,
    /// Exports of formats 3 and 4 have this, and no signature covers it.
    #[serde(skip_serializing)]
    pub(crate) earlier_values: Option<IgnoredAny>,
}

impl<'a, 'b> Printer<'a, 'b> {
    pub(super) fn new(
        query: &'a Query,
        request: &Request,
        labels: &'a Labels<'a>,
        uses_all_cores: bool,
        budget: Budget,
        out: &'a mut dyn Write,
        on_note: &'a mut OnNote<'b>,
    ) -> Self {
        let widest = request.cells.keys().map(String::len).fold("CELL".len(), usize::max);
        let cell_width = query.cell.is_none().then_some(widest);
        let (days, round) = Default::default();
        let style = Style { format: query.format, days, round, cell_width, uses_all_cores };
        let newest = query.last.filter(|_| request.cells.len() > 1);
        let numbering = query.writes.register.and_then(|registers| {
            let (register, on_wire) = (registers.0, on_wire(registers.0)?);
            let cells = request.cells.keys().cloned().collect();
            Some(Note { gap: Gap::Numbering { register, on_wire }, cells })
        });
        let future = query.window.from.and_then(Time::in_future).filter(|_| !query.follow);
        let future = future.map(|from| Note {
            gap: Gap::Future { from },
            cells: request.cells.keys().cloned().collect(),
        });
        Self {
            style,
            query,
            labels,
            out,
            on_note,
            waiting: VecDeque::new(),
            room: Room::new(budget),
            days_room: Room::new(budget),
            newest: newest.map(|lines| usize::try_from(lines).unwrap_or(usize::MAX)),
            cursor: query.cursor.as_ref().map(|_| Cursor::default()),
            notes: Vec::new(),
            said: HashSet::new(),
            lasting: Default::default(),
            hint: future.or(numbering),
            lines: 0,
            printed_at: Instant::now(),
            has_heading: false,
        }
    }

    pub(super) fn begin_round(&mut self, round: &Request) {
        (self.style.round, self.style.days) = (round.clone(), Days::default());
        self.days_room.shrink(usize::MAX);
    }

    /// Whether nothing has matched.
    pub(super) fn is_empty(&self) -> bool {
        self.lines == 0 && self.waiting.is_empty()
    }

    pub(super) fn has_heading(&self) -> bool {
        self.has_heading
    }

    pub(super) fn push(&mut self, entry: Entry) -> Result<(), Error> {
        self.cursor.iter_mut().for_each(|cursor| cursor.note_found(&entry));
        if !self.room.grow(entry.bytes()) {
            return Err(no_room());
        }
        self.waiting.push_back(entry);
        match self.newest {
            Some(lines) if self.waiting.len() > lines => {
                let left_out = self.waiting.pop_front().expect("one was just added");
                self.room.shrink(left_out.bytes());
                self.cursor.iter_mut().for_each(|cursor| cursor.note_left_out(&left_out));
            }
            None if self.waiting.len() >= self.style.batch_lines() => self.print_waiting()?,
            _ => {}
        }
        Ok(())
    }

    fn expects_tags(&self) -> bool {
        self.labels.past.is_some() && self.labels.plant.is_some_and(|plant| plant.tags.is_some())
    }

    pub(super) fn note(&mut self, cell: &str, gap: Gap) -> Result<(), Error> {
        if matches!(gap, Gap::StatedRevision { .. }) && !self.expects_tags() {
            return Ok(());
        } else if self.query.whole_only && gap.is_omission() {
            return Err(Note::new(cell, gap).refusal());
        }
        // Each round of following would repeat these, so they are said when they begin.
        if gap.is_passing()
            || matches!(gap, Gap::Excerpt { .. } | Gap::Untimed | Gap::Removed | Gap::Released)
        {
            let kind = (cell.to_owned(), discriminant(&gap));
            self.lasting[0].insert(kind.clone());
            if self.lasting[1].contains(&kind) {
                return Ok(());
            }
        }
        // Nearly every round would say these again.
        if matches!(
            gap,
            Gap::Unsigned { .. }
                | Gap::Outside { .. }
                | Gap::Extras
                | Gap::Added
                | Gap::Misdated
                | Gap::Exported
                | Gap::Ends { .. }
                | Gap::Passed
                | Gap::TagsMissing
                | Gap::StatedRevision { .. }
        ) && !self.said.insert((cell.to_owned(), discriminant(&gap)))
        {
            return Ok(());
        }
        if !self.notes.iter_mut().any(|note| note.absorb(cell, gap)) {
            self.notes.push(Note::new(cell, gap));
        }
        Ok(())
    }

    /// Shows that the search is at work, and prints the lines that have waited long enough.
    pub(super) fn flush(&mut self) -> Result<(), Error> {
        if self.printed_at.elapsed() >= BATCH_TIME {
            self.print_waiting()?;
        }
        Ok(self.out.flush()?)
    }

    fn print_waiting(&mut self) -> Result<(), Error> {
        if self.newest.is_none() && !self.waiting.is_empty() {
            self.print_notes(Note::comes_first)?;
            self.print_heading()?;
            self.lines += self.waiting.len() as u64;
            let mut batch = Vec::new();
            while let Some(entry) = self.waiting.pop_front() {
                let has_room = self.style.days.make_room(&entry, &mut self.days_room);
                if !has_room || batch.len() >= self.style.batch_lines() {
                    self.print_batch(&mut batch)?;
                }
                if !has_room {
                    self.style.days.clear();
                    self.days_room.shrink(usize::MAX);
                }
                if !self.style.days.load(&entry, self.labels)? && self.expects_tags() {
                    self.note(&entry.cell, Gap::TagsMissing)?;
                }
                batch.push(entry);
            }
            self.print_batch(&mut batch)?;
            self.room.shrink(usize::MAX);
            self.printed_at = Instant::now();
        }
        Ok(())
    }

    fn print_batch(&mut self, batch: &mut Vec<Entry>) -> io::Result<()> {
        self.style.render_all(batch).iter().try_for_each(|it| self.out.write_all(it))?;
        batch.clear();
        Ok(())
    }

    /// Prints all that is left of one search.
    pub(super) fn end_round(&mut self) -> Result<(), Error> {
        self.newest = None;
        self.lasting = [HashSet::new(), std::mem::take(&mut self.lasting[0])];
        self.print_waiting()?;
        if let Some(Note { gap, cells }) = self.hint.take().filter(|_| self.lines == 0) {
            cells.iter().try_for_each(|cell| self.note(cell, gap))?;
        }
        self.print_notes(|_| true)?;
        self.print_heading()?;
        if let Some(cursor) = self.cursor.take().filter(|_| Some(self.lines) == self.query.last) {
            jsonl::write(self.out, &serde_json::json!({ "cursor": cursor }))?;
        }
        Ok(self.out.flush()?)
    }

    fn print_notes(&mut self, is_due: impl Fn(&Note) -> bool) -> Result<(), Error> {
        for note in Vec::from_iter(self.notes.extract_if(.., |note| is_due(note))) {
            if self.query.partial && self.style.format == Format::Csv {
                self.print_heading()?;
                note.write_csv(self.out)?;
            } else if self.query.partial {
                note.write_json(self.out)?;
            }
            if note.gap == Gap::Diverged {
                return Err(Error::Refused(note.to_string()));
            }
            (self.on_note)(&note);
        }
        Ok(())
    }

    fn print_heading(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.has_heading, true) {
            return Ok(());
        }
        match (self.style.format, self.query.events) {
            (Format::Jsonl | Format::Raw, _) => Ok(()),
            (Format::Csv, false) => writeln!(self.out, "{}", WriteLine::COLUMNS),
            (Format::Csv, true) => writeln!(self.out, "{}", EventLine::COLUMNS),
            (Format::Table, events) => {
                self.style.name_cell("CELL", self.out)?;
                if events { EventLine::heading(self.out) } else { WriteLine::heading(self.out) }
            }
        }
    }
}

impl Style {
    /// A line with many tags takes kilobytes, so a node makes few at a time.
    fn batch_lines(&self) -> usize {
        if self.uses_all_cores { BATCH_LINES } else { CHUNK_LINES }
    }

    fn render_all(&self, entries: &[Entry]) -> Vec<Vec<u8>> {
        let render = |entries: &[Entry]| {
            let mut text = Vec::with_capacity(entries.len() * 512);
            let printed = entries.iter().try_for_each(|entry| self.render(entry, &mut text));
            printed.expect("printing into memory can't fail");
            text
        };
        if entries.len() <= CHUNK_LINES {
            return vec![render(entries)];
        }
        entries.par_chunks(CHUNK_LINES).map(render).collect()
    }

    fn render(&self, entry: &Entry, out: &mut Vec<u8>) -> io::Result<()> {
        if self.format == Format::Raw {
            let Entry { index, prev, hash, .. } = *entry;
            return jsonl::write(
                out,
                &RawLine::new(index, Hash(prev.0), entry.body(), Hash(hash.0)),
            );
        }
        if self.format == Format::Table {
            self.name_cell(&printable(&entry.cell), out)?;
        }
        match (self.format, Line::new(entry, self.days.of(entry))) {
            (Format::Table, Line::Write(line)) => {
                line.table(self.round.filter_at(&entry.cell, entry.index).0.span(), out)
            }
            (Format::Table, Line::Event(line)) => line.table(out),
            (Format::Csv, Line::Write(line)) => line.csv(out),
            (Format::Csv, Line::Event(line)) => line.csv(out),
            (Format::Jsonl | Format::Raw, line) => jsonl::write(out, &line),
        }
    }

    fn name_cell(&self, cell: &str, out: &mut dyn Write) -> io::Result<()> {
        self.cell_width.map_or(Ok(()), |width| write!(out, "{cell:width$}  "))
    }
}

impl<'a> Line<'a> {
    pub(crate) fn new(entry: &'a Entry, day: &'a Day) -> Self {
        match entry.write() {
            Some(write) => Self::Write(WriteLine::new(entry, &write, day)),
            None => Self::Event(EventLine::new(entry)),
        }
    }
}

impl RawLine {
    pub(crate) fn new(index: u64, prev: Hash, body: &[u8], hash: Hash) -> Self {
        let kind = Record::decode(body).expect("the body came from a checked run").kind().into();
        Self {
            index,
            kind,
            prev: Hex(prev.0),
            body: body.to_vec(),
            hash: Hex(hash.0),
            earlier_values: None,
        }
    }
}
