//! `qgate log`: turns a user's question into a search, and prints what that finds.

mod by_tag;
mod command;
mod cursor;
mod event_line;
mod labels;
mod limits;
mod names;
mod notes;
mod printer;
mod query;
mod text;
mod write_line;

use std::io::Write;
use std::thread;
use std::time::Duration;

pub use cursor::Cursor;
pub(crate) use event_line::event_in_words;
pub(crate) use labels::Days;
pub use labels::{Day, FetchRevision, Labels};
pub use notes::Note;
pub(crate) use printer::{Line, RawLine};
pub(crate) use query::fields;
pub use query::{Format, Query, Time, Window, Writes};
pub use text::Utc;
pub(crate) use text::{csv_row, printable, spreadsheet_text};

use self::printer::Printer;
use crate::error::Error;
use crate::search::{Budget, Gap, Item, Searcher};

const FOLLOW_PAUSE: Duration = Duration::from_millis(500);

/// Takes each [`Note`].
pub type OnNote<'a> = dyn FnMut(&Note) + 'a;

/// Prints the answer to `query`. If a chain can't be read to its end, it prints all else and then
/// fails. It flushes `out` after each block, matches or not. When following, it returns only once
/// something fails or the window is over.
pub fn print(
    searcher: &mut dyn Searcher,
    query: &Query,
    labels: &Labels<'_>,
    out: &mut dyn Write,
    on_note: &mut OnNote<'_>,
) -> Result<(), Error> {
    print_within(Budget::default(), searcher, query, labels, out, on_note)
}

/// The same, with only so much memory for the lines that it must hold back.
pub(crate) fn print_within(
    budget: Budget,
    searcher: &mut dyn Searcher,
    query: &Query,
    labels: &Labels<'_>,
    out: &mut dyn Write,
    on_note: &mut OnNote<'_>,
) -> Result<(), Error> {
    let mut request = names::resolve(searcher, query, labels)?;
    let mut printer =
        Printer::new(query, &request, labels, searcher.uses_all_cores(), budget, out, on_note);
    loop {
        let mut failure = None;
        let (mut round, mut unsurveyed) = (request.clone(), Vec::new());
        if let Some(name) = &query.writes.tag {
            let by_tag::Round { request: narrow, passed, unlisted, refusal, failures } =
                by_tag::plan(searcher, &request, name, labels)?;
            refusal.filter(|_| !printer.has_heading()).map_or(Ok(()), Err)?;
            passed.iter().for_each(|end| request.resume_at(end));
            unlisted.iter().try_for_each(|cell| printer.note(cell, Gap::TagsMissing))?;
            (round, unsurveyed) = (narrow, failures);
        }
        printer.begin_round(&round);
        let found = (!round.cells.is_empty()).then(|| searcher.search(&round));
        for item in found.transpose()?.into_iter().flatten().chain(unsurveyed.into_iter().map(Err))
        {
            match item {
                Ok(Item::Entry(entry)) => printer.push(entry)?,
                Ok(Item::Gap(cell, gap) | Item::Declined(cell, gap)) => printer.note(&cell, gap)?,
                Ok(Item::Position(position)) => {
                    request.resume_at(&position);
                    printer.flush()?;
                }
                Ok(Item::Progress | Item::Tallies(..) | Item::Timeline(..)) => printer.flush()?,
                Err(Error::Unanswered { cells, .. }) if query.partial && query.cell.is_none() => {
                    cells.iter().try_for_each(|cell| printer.note(cell, Gap::Unanswered))?;
                }
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        if query.cell.is_none() {
            searcher.unknown_cells().iter().try_for_each(|cell| printer.note(cell, Gap::Added))?;
        }
        // Each of these comes after an answer that had the names checked.
        let is_sequel = query.follow && printer.has_heading()
            || query.notes_only
            || query.cursor.as_ref().is_some_and(|cursor| !cursor.is_at_newest());
        if printer.is_empty() && failure.is_none() && !is_sequel {
            names::check_station(searcher, query, &round, labels)?;
            names::check_controller(searcher, query, &round, labels)?;
        }
        printer.end_round()?;
        failure.map_or(Ok(()), Err)?;
        request.cells.retain(|_, bounds| !bounds.records.is_empty());
        if !query.follow || request.cells.is_empty() {
            return Ok(());
        }
        request.last = None;
        thread::sleep(FOLLOW_PAUSE);
    }
}
