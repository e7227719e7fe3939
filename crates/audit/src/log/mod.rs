//! `qgate log`: finds records, folds each write's outcome in, and prints them in chain order.

mod query;
mod render;
mod search;

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::{ControlFlow, Range};
use std::thread;
use std::time::Duration;

use qgate_chain::WallTime;
use qgate_history::BLOCK_RECORDS;

pub use query::{Addresses, Fate, Filter, Format, Query, Station, Time, Window};
pub(crate) use render::RawLine;
pub(crate) use search::Search;

use crate::chain::Chain;
use crate::error::Error;
use crate::signers::Signers;
use crate::source::Source;

const FOLLOW_PAUSE: Duration = Duration::from_millis(500);

/// How a query is run.
#[derive(Clone, Copy, Default)]
pub struct Options<'a> {
    /// With these, each line says whether two nodes' signatures were shown to cover it.
    pub signers: Option<&'a Signers>,
    /// Stay on this thread, so as to leave a node's cores to its writes.
    pub one_thread: bool,
    /// Refuse a query whose answer may lie partly in an archive, since nobody else will say so.
    pub refuses_partial: bool,
}

/// Prints the answer to `query`. If the chain is damaged, it prints what comes before the damage
/// and then fails. It flushes `out` after each block, matches or not. When following, it returns
/// only once `out` fails or the window is over.
pub fn print(
    source: &Source,
    query: &Query,
    options: Options<'_>,
    out: &mut dyn Write,
) -> Result<(), Error> {
    query.check()?;
    let wanted = query.window.indexes();
    let (mut next, mut reopened) = (wanted.start, None);
    loop {
        let source = reopened.as_ref().unwrap_or(source);
        let chain = source.chain(&query.window.cell)?;
        let waits_for_outcomes = query.follow && query.shows_writes();
        let end = if waits_for_outcomes { chain.settled_len()? } else { chain.range().end };
        let mut records = next..end.min(wanted.end);
        let search = Search::new(&chain, query, options, records.clone())?;
        let mut has_enough = false;
        if let (Some(lines), None) = (query.last, &reopened) {
            (records.start, has_enough) = search.start_of_last(lines, out)?;
        }
        if !has_enough && reaches_archive(&chain, &query.window, next)? {
            own_up(chain.range().start, query, options, out)?;
        }
        if reopened.is_none() {
            render::heading(query, out)?;
        }
        print_pages(&chain, &search, records.clone(), out)?;
        next = next.max(records.end);
        if next >= wanted.end {
            return Ok(());
        }
        if let Some(damage) = chain.damage() {
            return Err(chain.damaged(damage.clone()));
        }
        if let Some(damage) = source.log_damage() {
            return Err(Error::DamagedLog { place: source.to_string(), damage });
        }
        if !query.follow {
            return Ok(());
        }
        thread::sleep(FOLLOW_PAUSE);
        reopened = Some(source.reopen()?);
    }
}

/// Whether `window` may have records from index `start` on that `chain` no longer holds.
fn reaches_archive(chain: &Chain, window: &Window, start: u64) -> Result<bool, Error> {
    let first = chain.range().start;
    let (true, Some(from)) = (start < first, window.from) else { return Ok(start < first) };
    let from = WallTime(from.0.as_microsecond());
    let Some(&(_, oldest)) = chain.scopes(first)?.first() else { return Ok(true) };
    if oldest.earliest < from && from <= oldest.latest {
        // The nodes' clocks differ, so each one's archived records end at a time of its own.
        let mut held_since = BTreeMap::new();
        for run in chain.walk(first..first + BLOCK_RECORDS) {
            for record in run?.iter().map(|linked| linked.record()) {
                if let (Some(origin), Some(time)) = (record.origin(), record.time()) {
                    held_since.entry(origin.incarnation).or_insert(time);
                }
            }
        }
        return Ok(held_since.into_values().any(|since| from <= since));
    }
    Ok(from <= oldest.earliest)
}

/// Sees to it that an answer without the records before `first` can't pass for a whole one.
fn own_up(
    first: u64,
    query: &Query,
    options: Options<'_>,
    out: &mut dyn Write,
) -> Result<(), Error> {
    if query.partial {
        writeln!(out, r#"{{"archived_before":{first}}}"#)?;
    } else if options.refuses_partial {
        return Err(Error::Refused(format!(
            "the records before {first} are archived, and the answer may be among them; search \
             them with `qgate log ARCHIVE`, or start at {first}"
        )));
    }
    Ok(())
}

fn print_pages(
    chain: &Chain,
    search: &Search<'_>,
    records: Range<u64>,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let mut previous = None;
    search.pages(records, false, |page| {
        let (start, prev) = page.start;
        if previous.replace(page.end).is_some_and(|(end, head)| end == start && head != prev) {
            return Err(chain.damaged(qgate_history::Flaw::Unlinked.at(start)));
        }
        out.write_all(&page.text)?;
        out.flush()?;
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(out.flush()?)
}
