//! The admin port's `/audit/` routes, answered from the node's own folder.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use qgate_config::Plant;

use crate::error::Error;
use crate::log::{self, Labels, Query};
use crate::search::{Budget, Item, Local, Request, Searcher};
use crate::source::Source;
use crate::{export, jsonl, report, state, witness};

/// Well inside the time that clients and proxies wait for an answer's next bytes.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// The newest lines of several cells are gathered in memory, so a node gives no more than this.
const LAST_OF_SEVERAL_CELLS_MAX: u64 = 10_000;

/// Answers `GET /audit/ROUTE?QUERY` on the calling thread alone.
///
/// | route | query | answer |
/// | --- | --- | --- |
/// | `search` | a [`Request`] | its [`Item`]s, for a search of the whole plant |
/// | `feed` | the same | the same, with room that searches can't take |
/// | `export` | a cell, a [`log::Window`], and any `owed` length | as `qgate export` |
/// | `state` | a [`state::Question`] on one cell | its lines and gaps, for [`state::print`] |
/// | `report` | a [`report::Question`] | its page |
/// | `heads` | `CELL=LEN&…` | a JSON line per cell, for a [`witness`] |
pub fn serve(
    source: Source,
    plant: &Plant,
    route: &str,
    query: &str,
    out: &mut dyn Write,
) -> Result<(), Error> {
    match route {
        "search" | "feed" => {
            let request = Request::from_url_query(query)?;
            for item in Local::on_node(source, plant)?.search(&request)? {
                let is_progress = !matches!(item, Ok(Item::Entry(_)));
                jsonl::write(out, &item.map_err(|error| error.to_string()))?;
                if is_progress {
                    out.flush()?;
                }
            }
            Ok(())
        }
        "export" => export::answer(&source, plant, query, &mut Heartbeat::new(out, SILENCE_MAX)),
        "state" => state::answer(&source, plant, query, out),
        "report" => report::answer(&source, plant, query, out),
        "heads" => witness::answer(&source, plant, query, out),
        _ => Err(no_such_route(route)),
    }
}

/// The cells of whose records [`serve`] would tell. Heads show no record.
pub fn cells_read_by(route: &str, query: &str) -> Result<Vec<String>, Error> {
    match route {
        "search" | "feed" => Ok(Request::from_url_query(query)?.cells.into_keys().collect()),
        "export" | "seal" | "proof" | "state" | "report" | "values" => {
            let fields: Vec<(String, String)> =
                serde_urlencoded::from_str(query).map_err(|it| Error::Refused(it.to_string()))?;
            Ok(fields
                .into_iter()
                .filter(|(name, _)| name == "cell")
                .map(|(_, cell)| cell)
                .collect())
        }
        "heads" => Ok(Vec::new()),
        _ => Err(no_such_route(route)),
    }
}

fn no_such_route(route: &str) -> Error {
    Error::Refused(format!("there is no audit route {route:?}; try log or export"))
}

/// Answers `query` over HTTP, which has no second stream for notes. Unless the query is `partial`,
/// an answer that is not whole is refused or broken off.
pub fn answer(
    searcher: &mut dyn Searcher,
    query: &Query,
    labels: &Labels<'_>,
    out: &mut dyn Write,
) -> Result<(), Error> {
    if query.cell.is_none() && query.last > Some(LAST_OF_SEVERAL_CELLS_MAX) {
        return Err(Error::Refused(format!(
            "last may be at most {LAST_OF_SEVERAL_CELLS_MAX}; name a cell, or give a time instead"
        )));
    }
    let silence_max = if query.follow { Duration::ZERO } else { SILENCE_MAX };
    let query = Query { whole_only: !query.partial, ..query.clone() };
    let out = &mut Heartbeat::new(out, silence_max);
    log::print_within(Budget::of_searches(), searcher, &query, labels, out, &mut |_| ())
}

/// Sends a blank line with a flush that has had nothing to send for a while. It tells the caller
/// that a search without matches is still going, and fails once the caller has left.
struct Heartbeat<'a> {
    out: &'a mut dyn Write,
    silence_max: Duration,
    /// Unset from a write until the flush that sends it.
    silent_since: Option<Instant>,
}

impl<'a> Heartbeat<'a> {
    fn new(out: &'a mut dyn Write, silence_max: Duration) -> Self {
        Self { out, silence_max, silent_since: Some(Instant::now()) }
    }
}

impl Write for Heartbeat<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.silent_since = None;
        self.out.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.silent_since.is_some_and(|since| since.elapsed() >= self.silence_max) {
            self.write_all(b"\n")?;
        }
        self.silent_since.get_or_insert_with(Instant::now);
        self.out.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_silence_is_broken_by_a_blank_line() {
        let mut sent = Vec::new();
        let mut out = Heartbeat::new(&mut sent, SILENCE_MAX);
        for line in ["first\n", "second\n"] {
            out.flush().unwrap();
            out.silent_since = out.silent_since.map(|since| since - SILENCE_MAX);
            out.flush().unwrap();
            out.flush().unwrap();
            out.write_all(line.as_bytes()).unwrap();
        }
        assert_eq!(sent, b"\nfirst\n\nsecond\n");
    }
}
