//! `qgate feed`: passes every write and event of a plant on to a SIEM.
//!
//! Lines go out in batches. Before a batch, the state file says how far each cell is about to be
//! sent, and afterwards how far it has been received. A feed that is interrupted in between sends
//! that batch again with each line marked as a repeat, so nothing is lost and nothing is sent twice
//! without the mark.

mod destination;
mod last_values;
mod line;
mod split;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

pub use destination::Destination;
pub use line::Format;
use qgate_history::SEGMENT_RECORDS;

use self::last_values::LastValues;
use self::line::Layout;
use self::state::State;
use crate::error::{Error, at};
use crate::log::{Labels, Note};
use crate::search::{Bounds, Gap, Item, Kinds, Position, Request, Searcher};

/// A current replica lags by a round or two. One that stays shorter than this has lost records.
const SHORT_ROUNDS_MAX: u32 = 20;
/// How far back the feed starts again in a chain that has lost records.
const REWIND_RECORDS: u64 = SEGMENT_RECORDS;

/// A feed and its place in every chain.
pub struct Feed {
    state: State,
    destination: Destination,
    layout: Layout,
    /// Set if writes that only repeat a value are left out.
    last_values: Option<LastValues>,
    /// For how many rounds in a row each cell's chain has ended before what was delivered.
    short_rounds: BTreeMap<Arc<str>, u32>,
}

/// What one round did.
#[derive(Debug, Default)]
pub struct Round {
    /// How many lines were delivered.
    pub lines: u64,
    /// Why some cells couldn't be read. They will catch up in a later round.
    pub failures: Vec<Error>,
}

#[derive(Default)]
struct Batch {
    text: Vec<u8>,
    lines: u64,
    /// Where each cell stands once the batch is delivered.
    reached: BTreeMap<Arc<str>, Position>,
}

impl Feed {
    /// Goes on from the state file at `path`, or creates it.
    pub fn open(path: &Path, destination: Destination, format: Format) -> Result<Self, Error> {
        let limits_length = format == Format::Syslog || matches!(destination, Destination::Tcp(_));
        let layout = Layout { format, counts_octets: false, limits_length };
        let (last_values, short_rounds) = Default::default();
        Ok(Self { state: State::open(path)?, destination, layout, last_values, short_rounds })
    }

    /// Puts each line's length before it, in place of a line feed after it.
    pub fn count_octets(&mut self) {
        self.layout.counts_octets = true;
    }

    /// Leaves out the confirmed writes that change no value.
    pub fn keep_to_changes(&mut self) {
        self.last_values = Some(LastValues::default());
    }

    /// Has a new feed start at the present end of each chain. An old one stays where it is.
    pub fn skip_history(&mut self, searcher: &mut dyn Searcher) -> Result<(), Error> {
        if !self.state.is_new() {
            return Ok(());
        }
        let mut batch = Batch::default();
        for item in searcher.search(&Request { last: Some(0), ..self.request(searcher) })? {
            if let Item::Position(position) = item? {
                batch.reached.insert(position.cell.clone(), position);
            }
        }
        self.deliver(batch).map(drop)
    }

    /// Delivers all that has been committed since the last round. A write waits for its outcome.
    pub fn round(
        &mut self,
        searcher: &mut dyn Searcher,
        labels: &Labels<'_>,
    ) -> Result<Round, Error> {
        let round = self.try_round(searcher, labels);
        // The next round goes back, and would take the undelivered values for old ones.
        if let (Err(_), Some(values)) = (&round, &mut self.last_values) {
            *values = LastValues::default();
        }
        round
    }

    fn try_round(
        &mut self,
        searcher: &mut dyn Searcher,
        labels: &Labels<'_>,
    ) -> Result<Round, Error> {
        let (mut round, mut batch) = (Round::default(), Batch::default());
        let mut without_quorum = BTreeSet::new();
        for item in searcher.search(&self.request(searcher))? {
            match item {
                Ok(Item::Entry(mut entry)) => {
                    if !self.last_values.as_mut().is_some_and(|it| it.is_unchanged(&mut entry)) {
                        let is_repeat = entry.index < self.state.cursor(&entry.cell).attempted;
                        self.layout.entry(&entry, labels, is_repeat, &mut batch.text)?;
                        batch.lines += 1;
                    }
                    batch.reached.insert(entry.cell.clone(), entry.position());
                }
                Ok(Item::Position(position)) => {
                    let is_current = !without_quorum.contains(&position.cell);
                    self.advance(position, is_current, &mut batch)?;
                }
                Ok(Item::Gap(cell, Gap::NoQuorum)) => _ = without_quorum.insert(cell),
                Ok(Item::Gap(cell, gap)) => self.report(&cell, gap, &mut batch)?,
                Ok(Item::Tallies(..) | Item::Progress) => {}
                Err(error) => round.failures.push(error),
            }
            if batch.text.len() >= self.destination.batch_bytes() {
                round.lines += self.deliver(std::mem::take(&mut batch))?;
            }
        }
        round.lines += self.deliver(batch)?;
        Ok(round)
    }

    fn request(&self, searcher: &dyn Searcher) -> Request {
        let cells = searcher.cells().into_iter().map(|cell| {
            let cursor = self.state.cursor(&cell);
            (cell, Bounds { records: cursor.delivered..u64::MAX, prev: cursor.head })
        });
        let (cells, kinds) = (cells.collect(), Kinds::WritesAndEvents);
        Request { cells, kinds, settled: true, ..Request::default() }
    }

    fn advance(
        &mut self,
        position: Position,
        is_current: bool,
        batch: &mut Batch,
    ) -> Result<(), Error> {
        let cell = position.cell.clone();
        let reached = batch.reached.get(&cell).map(|reached| reached.len);
        if position.len >= reached.unwrap_or(self.state.cursor(&cell).delivered) {
            self.short_rounds.remove(&cell);
            batch.reached.insert(cell, position);
        } else if position.is_last && is_current {
            let rounds = self.short_rounds.entry(cell.clone()).or_default();
            *rounds += 1;
            if *rounds >= SHORT_ROUNDS_MAX {
                self.report(&cell, Gap::Diverged, batch)?;
            }
        }
        Ok(())
    }

    fn report(&mut self, cell: &Arc<str>, gap: Gap, batch: &mut Batch) -> Result<(), Error> {
        self.last_values.iter_mut().for_each(|values| values.forget(cell));
        if gap == Gap::Diverged {
            let len = self.state.cursor(cell).delivered.saturating_sub(REWIND_RECORDS);
            let start = Position { cell: cell.clone(), len, head: None, is_last: false };
            batch.reached.insert(cell.clone(), start);
            self.short_rounds.remove(cell);
        }
        batch.lines += 1;
        Ok(self.layout.note(cell, &Note::new(cell, gap), &mut batch.text)?)
    }

    fn deliver(&mut self, Batch { text, lines, reached }: Batch) -> Result<u64, Error> {
        if !text.is_empty() {
            // Lines are no repeats if the destination couldn't even be opened.
            let outlet = self.destination.open().map_err(at(&self.destination))?;
            self.state.update(reached.values(), |cursor, position| {
                cursor.attempted = cursor.attempted.max(position.len);
            })?;
            outlet.deliver(&text).map_err(at(&self.destination))?;
        }
        self.state.update(reached.values(), |cursor, position| {
            (cursor.delivered, cursor.head) = (position.len, position.head);
        })?;
        Ok(lines)
    }
}
