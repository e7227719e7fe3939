//! The admin port's `/audit/` routes, answered from the node's own folder.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use qgate_config::{Plant, PublicKeys};

use crate::error::Error;
use crate::log::{self, Query};
use crate::signers::Signers;
use crate::source::Source;
use crate::witness;

/// Well inside the time that clients and proxies wait for an answer's next bytes.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// Answers `GET /audit/ROUTE?QUERY` on the calling thread alone.
///
/// | route | query | answer |
/// | --- | --- | --- |
/// | `log` | see [`Query::from_url_query`] | as `qgate log`, with `signed` in each JSON line |
/// | `heads` | `CELL=LEN&…` | a JSON line per cell, for a [`witness`] |
pub fn serve(
    data: &Path,
    plant: &Plant,
    route: &str,
    query: &str,
    out: &mut dyn Write,
) -> Result<(), Error> {
    match route {
        "log" => {
            let query = Query::from_url_query(query)?;
            let signers = Signers::of(plant, &PublicKeys::load(plant)?, &query.window.cell);
            let options =
                log::Options { signers: Some(&signers), one_thread: true, refuses_partial: true };
            let source = Source::open(&data.into(), None)?;
            let silence_max = if query.follow { Duration::ZERO } else { SILENCE_MAX };
            log::print(&source, &query, options, &mut Heartbeat::new(out, silence_max))
        }
        "heads" => witness::answer(&data.into(), query, out),
        _ => Err(Error::Refused(format!("there is no audit route {route:?}; try log or heads"))),
    }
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
