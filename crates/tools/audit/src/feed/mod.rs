//! `qgate feed`: passes every write and event of a plant on to a SIEM.
//!
//! Lines go out in batches. Before a batch, the state file says how far each cell is about to be
//! sent, and afterwards how far it has been received. A feed that is interrupted in between sends
//! that batch again with each line marked as a repeat, so nothing is lost and nothing is sent twice
//! without the mark.

mod backlog;
mod cef;
mod destination;
mod last_values;
mod line;
mod pace;
mod post;
mod selection;
mod split;
mod state;
mod stream;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use destination::Destination;
pub use line::Format;
use qgate_chain::{Record, Topic, WallTime};
use qgate_config::Cell;
use qgate_history::SEGMENT_RECORDS;
pub use selection::{Kind, check_halls};
pub use stream::TlsReceiver;

use self::backlog::{Backlog, Detached};
use self::last_values::LastValues;
use self::line::Layout;
use self::pace::Pace;
use self::selection::Halls;
use self::state::State;
use crate::error::{Error, at};
use crate::log::{Days, Labels, Note};
use crate::search::{Bounds, Entry, Gap, InForce, Item, Kinds, Position, Request, Searcher};

/// How far back the feed starts again in a chain that has lost records.
const REWIND_RECORDS: u64 = SEGMENT_RECORDS;
/// How far a node's clock may be behind the feed's, for a cell that is placed by time.
const CLOCK_MARGIN: Duration = Duration::from_mins(1);
const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);

/// A feed and its place in every chain.
pub struct Feed {
    state: State,
    destination: Destination,
    layout: Layout,
    pace: Pace,
    /// Empty if it sends every kind.
    kinds: Vec<Kind>,
    halls: Option<Halls>,
    /// Set if writes that only repeat a value are left out.
    last_values: Option<LastValues>,
    /// The revisions of which a round has said that their tags are missing.
    untagged: HashSet<InForce>,
    backlog: Backlog,
}

/// What one round did.
#[derive(Debug, Default)]
pub struct Round {
    /// How many lines were delivered.
    pub lines: u64,
    /// Why some cells couldn't be read. They will catch up in a later round.
    pub failures: Vec<Error>,
    /// What the lines that were delivered lack.
    pub notes: Vec<Note>,
}

#[derive(Default)]
struct Batch {
    text: Vec<u8>,
    lines: u64,
    /// Where each cell stands once the batch is delivered.
    reached: BTreeMap<Arc<str>, Position>,
    /// The cells of which it says that no node is left to read them from.
    abandoned: BTreeSet<Arc<str>>,
}

impl Feed {
    /// Goes on from the state file at `path`, or creates it.
    pub fn open(path: &Path, destination: Destination, format: Format) -> Result<Self, Error> {
        let is_syslog = format == Format::Syslog || destination.is_stream();
        // RFC 5425, section 4.3.
        let counts_octets = matches!(destination, Destination::Tls(_));
        let layout = Layout { format, counts_octets, is_syslog };
        let pace = Pace::up_to(destination.batch_bytes_max());
        Ok(Self {
            state: State::open(path)?,
            destination,
            layout,
            pace,
            kinds: Vec::new(),
            halls: None,
            last_values: None,
            untagged: HashSet::new(),
            backlog: Backlog::default(),
        })
    }

    /// Puts each line's length before it, in place of a line feed after it.
    pub fn count_octets(&mut self) {
        self.layout.counts_octets = true;
    }

    /// Leaves out the confirmed writes that change no value.
    pub fn keep_to_changes(&mut self) {
        self.last_values = Some(LastValues::default());
    }

    /// Sends only lines of these kinds, and gaps.
    pub fn keep_to(&mut self, kinds: Vec<Kind>) {
        self.kinds = kinds;
    }

    /// Reads only those of `cells` that are in these halls, if any are named.
    pub fn keep_to_halls(&mut self, cells: &[Cell], halls: &[String]) {
        self.halls = (!halls.is_empty()).then(|| Halls::of(cells, halls));
    }

    /// What is left of the pause that the receiver has asked for.
    pub fn pause(&self) -> Duration {
        self.pace.pause()
    }

    /// Has a new feed start at the present end of each chain. An old one stays where it is.
    pub fn skip_history(&mut self, searcher: &mut dyn Searcher) -> Result<(), Error> {
        if !self.state.is_new() {
            return Ok(());
        }
        let mut batch = Batch::default();
        let (began, request) = (jiff::Timestamp::now() - CLOCK_MARGIN, self.request(searcher));
        let cells = Vec::from_iter(request.cells.keys().map(|cell| Arc::from(&**cell)));
        self.state.update(cells.iter(), |_, cursor| cursor.begins_at = Some(began))?;
        // A round places the cells that can't be read now, and reports them until then.
        for item in searcher.search(&Request { last: Some(0), ..request })?.flatten() {
            match item {
                Item::Position(position) => {
                    batch.reached.insert(position.cell.clone(), position);
                }
                Item::Gap(cell, Gap::Removed) => _ = batch.abandoned.insert(cell),
                _ => {}
            }
        }
        self.deliver(batch).map(drop)
    }

    /// Has each cell that was out of reach at the feed's start begin with its first line since then.
    fn place_late_cells(&mut self, searcher: &mut dyn Searcher) -> Result<Vec<Error>, Error> {
        let mut request = self.request(searcher);
        request.cells.retain(|cell, _| self.state.cursor(cell).begins_at.is_some());
        let times = request.cells.keys().filter_map(|cell| self.state.cursor(cell).begins_at);
        let Some(began) = times.min() else { return Ok(Vec::new()) };
        request.times = Some(WallTime(began.as_microsecond())..WallTime(i64::MAX));
        let (mut batch, mut failures) = (Batch::default(), Vec::new());
        for item in searcher.search(&request)? {
            let (cell, len) = match item.map_err(|error| failures.push(error)) {
                Ok(Item::Entry(entry)) => (entry.cell, entry.index),
                Ok(Item::Position(end)) if end.is_last => (end.cell, end.len),
                // The next round then finds that gap, and reports it.
                Ok(Item::Gap(cell, Gap::Archived { archived_before })) => {
                    (cell, archived_before - 1)
                }
                _ => continue,
            };
            let place = Position { cell: cell.clone(), len, head: None, is_last: false };
            batch.reached.entry(cell).or_insert(place);
            if batch.reached.len() == request.cells.len() {
                break;
            }
        }
        self.deliver(batch).map(|_| failures)
    }

    /// A cell whose offloaded records are still being read.
    pub fn awaits_archive(&self) -> Option<&str> {
        self.backlog.cells.front().map(String::as_str)
    }

    /// Where each chain ends at present, for [`Self::lagging`]. A round reports any cell that it can't read.
    pub fn ends(&self, searcher: &mut dyn Searcher) -> Result<Vec<Position>, Error> {
        let request = Request { last: Some(0), settled: false, ..self.request(searcher) };
        let ends = searcher.search(&request)?.filter_map(|item| match item {
            Ok(Item::Position(end)) => Some(end),
            _ => None,
        });
        Ok(ends.collect())
    }

    /// A cell that hasn't been delivered up to its end, as when a write still waits for its outcome.
    pub fn lagging<'a>(&self, ends: &'a [Position]) -> Option<&'a str> {
        let lags = |end: &&Position| {
            let cursor = self.state.cursor(&end.cell);
            cursor.delivered < end.len && !cursor.is_abandoned
        };
        ends.iter().find(lags).map(|end| &*end.cell)
    }

    /// Delivers all that has been committed since the last round. A write waits for its outcome.
    pub fn round(
        &mut self,
        searcher: &mut dyn Searcher,
        labels: &Labels<'_>,
    ) -> Result<Round, Error> {
        let round = self.try_round(searcher, labels, true);
        // The next round goes back, and would take the undelivered values for old ones.
        if let (Err(_), Some(values)) = (&round, &mut self.last_values) {
            *values = LastValues::default();
        }
        match round {
            // A feed that runs only once would otherwise never get to a smaller batch.
            Err(Error::File { cause, .. })
                if cause.kind() == io::ErrorKind::FileTooLarge && self.pace.has_shrunk() =>
            {
                self.round(searcher, labels)
            }
            round => round,
        }
    }

    /// If it goes back in some chain and `may_repeat`, it reads on from there at once.
    fn try_round(
        &mut self,
        searcher: &mut dyn Searcher,
        labels: &Labels<'_>,
        may_repeat: bool,
    ) -> Result<Round, Error> {
        let mut round = Round { failures: self.place_late_cells(searcher)?, ..Round::default() };
        let mut request = Request { stops_at_archive: true, ..self.request(searcher) };
        request.cells.retain(|cell, _| self.state.cursor(cell).begins_at.is_none());
        self.backlog.cells.iter().for_each(|cell| _ = request.cells.remove(cell));
        let mut offloaded = Vec::new();
        let items = searcher.search(&request)?.filter(|item| {
            let Ok(Item::Gap(cell, Gap::Archived { .. })) = item else { return true };
            offloaded.push(cell.to_string());
            false
        });
        let mut has_gone_back = self.pass_on(items, labels, &mut round)?;
        self.backlog.cells.extend(offloaded);
        while let Some(cell) = self.backlog.cells.front() {
            // If a delivery fails, the search is dropped, and the next begins at the cursor.
            let mut search = match self.backlog.search.take() {
                Some(search) => search,
                None => {
                    let mut request = self.request(searcher);
                    request.cells.retain(|other, _| other == cell);
                    Detached::of(searcher.search(&request)?)
                }
            };
            has_gone_back |= self.pass_on(&mut search, labels, &mut round)?;
            if !search.has_ended {
                self.backlog.search = Some(search);
                break;
            }
            self.backlog.cells.pop_front();
        }
        if has_gone_back && may_repeat {
            let again = self.try_round(searcher, labels, false)?;
            return Ok(Round { lines: round.lines + again.lines, ..again });
        }
        Ok(round)
    }

    /// Delivers what a search finds, and says whether it has gone back in some chain.
    fn pass_on(
        &mut self,
        items: impl Iterator<Item = Result<Item, Error>>,
        labels: &Labels<'_>,
        round: &mut Round,
    ) -> Result<bool, Error> {
        let mut batch = Batch::default();
        let (mut diverged, mut doubted) = (BTreeSet::new(), BTreeSet::new());
        let mut days = Days::default();
        for item in items {
            match item {
                Ok(Item::Entry(mut entry)) => {
                    // Those records may have gone before the feed had read them.
                    if let Record::Note { topic: Topic::LossAccepted, .. } = entry.record() {
                        self.report(&entry.cell, Gap::Lost, &mut batch)?;
                    }
                    if self.selects(&mut entry, labels) {
                        let is_repeat = entry.index < self.state.cursor(&entry.cell).attempted;
                        days.trim();
                        if !days.load(&entry, labels)? && self.untagged.insert(entry.in_force) {
                            round.notes.push(Note::new(&entry.cell, Gap::TagsMissing));
                        }
                        self.layout.entry(&entry, days.of(&entry), is_repeat, &mut batch.text)?;
                        batch.lines += 1;
                    }
                    batch.reached.insert(entry.cell.clone(), entry.position());
                }
                Ok(Item::Position(end)) if diverged.contains(&end.cell) => {
                    self.rewind(end, &mut batch)?;
                }
                Ok(Item::Position(end)) if end.head.is_none() && doubted.contains(&end.cell) => {}
                Ok(Item::Position(position)) => self.advance(position, &mut batch),
                Ok(Item::Gap(cell, gap) | Item::Declined(cell, gap)) => match gap {
                    _ if gap.is_passing() => {
                        round.note_failure(&cell, gap);
                        doubted.insert(cell);
                    }
                    // A node without a quorum may have a chain that the cell has abandoned.
                    Gap::Diverged if doubted.contains(&cell) => {}
                    Gap::Diverged => _ = diverged.insert(cell),
                    Gap::Removed if self.state.cursor(&cell).is_abandoned => {}
                    _ => self.report(&cell, gap, &mut batch)?,
                },
                Ok(Item::Tallies(..) | Item::Timeline(..) | Item::Progress) => {}
                Err(error) => round.failures.push(error),
            }
            if batch.text.len() >= self.pace.bytes() {
                round.lines += self.deliver(std::mem::take(&mut batch))?;
            }
        }
        round.lines += self.deliver(batch)?;
        Ok(!diverged.is_empty())
    }

    fn selects(&mut self, entry: &mut Entry, labels: &Labels<'_>) -> bool {
        // The last values must see every write.
        !self.last_values.as_mut().is_some_and(|it| it.is_unchanged(entry, labels.plant))
            && (self.kinds.is_empty() || self.kinds.iter().any(|kind| kind.includes(entry)))
    }

    /// Asks for the plant's cells, and for any other that it has been following.
    fn request(&self, searcher: &dyn Searcher) -> Request {
        let listed = searcher.cells().into_iter().map(|cell| (cell, false));
        let cells = listed.chain(self.state.followed().map(|cell| (cell, true)));
        let is_wanted = |(cell, followed): &(String, bool)| {
            self.halls.as_ref().is_none_or(|halls| halls.include(cell, *followed))
        };
        let cells = cells.filter(is_wanted).map(|(cell, _)| {
            let cursor = self.state.cursor(&cell);
            (cell, Bounds { prev: cursor.head, ..(cursor.delivered..u64::MAX).into() })
        });
        let (cells, kinds) = (cells.collect(), Kinds::WritesAndEvents);
        Request { cells, kinds, settled: true, ..Request::default() }
    }

    fn advance(&self, position: Position, batch: &mut Batch) {
        let reached = batch.reached.get(&position.cell).map(|reached| reached.len);
        if position.len > reached.unwrap_or(self.state.cursor(&position.cell).delivered) {
            batch.reached.insert(position.cell.clone(), position);
        }
    }

    /// Goes back in a chain that has lost records, and that now ends at `end`.
    fn rewind(
        &mut self,
        Position { cell, len, .. }: Position,
        batch: &mut Batch,
    ) -> Result<(), Error> {
        let len = len.min(self.state.cursor(&cell).delivered).saturating_sub(REWIND_RECORDS);
        self.report(&cell, Gap::Diverged, batch)?;
        batch.reached.insert(cell.clone(), Position { cell, len, head: None, is_last: false });
        Ok(())
    }

    fn report(&mut self, cell: &Arc<str>, gap: Gap, batch: &mut Batch) -> Result<(), Error> {
        self.last_values.iter_mut().for_each(|values| values.forget(cell));
        batch.abandoned.extend((gap == Gap::Removed).then(|| cell.clone()));
        batch.lines += 1;
        Ok(self.layout.note(cell, &Note::new(cell, gap), &mut batch.text)?)
    }

    fn deliver(&mut self, Batch { text, lines, reached, abandoned }: Batch) -> Result<u64, Error> {
        if !text.is_empty() {
            // Lines are no repeats if the destination couldn't even be opened.
            let outlet = self.destination.open().map_err(at(&self.destination))?;
            self.state.update(reached.keys(), |cell, cursor| {
                cursor.attempted = cursor.attempted.max(reached[cell].len);
            })?;
            let began = Instant::now();
            let delivered = outlet.deliver(&text, self.layout.format.media_type());
            let delivered = delivered.inspect_err(|it| self.pace.note_failure(it, began.elapsed()));
            delivered.map_err(at(&self.destination))?;
            self.pace.note_success(text.len(), began.elapsed());
        }
        self.state.update(reached.keys().chain(&abandoned), |cell, cursor| {
            (cursor.is_abandoned, cursor.begins_at) = (abandoned.contains(cell), None);
            if let Some(position) = reached.get(cell) {
                (cursor.delivered, cursor.head) = (position.len, position.head);
            }
        })?;
        Ok(lines)
    }
}

impl Round {
    /// Notes that a cell may have newer records than those that were read.
    fn note_failure(&mut self, cell: &str, gap: Gap) {
        // Without the lengths, which change, the same failure reads the same in each round.
        let problem = match gap {
            Gap::Behind { .. } => format!("{cell}: no node that answered has its newest records"),
            _ => Note::new(cell, gap).to_string(),
        };
        self.failures.push(Error::Refused(problem));
    }
}
