//! Keeps signed heads outside the cell, so that not even all three nodes can cut or rewrite a chain
//! unnoticed.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use qgate_chain::Hash;
use qgate_config::{Plant, PublicKeys};
use qgate_durable as durable;
use qgate_history::SignedHead;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::error::{Error, at};
use crate::jsonl;
use crate::search::{Gap, Remote, Searcher, Standing};
use crate::signers::{HeadLine, Hex, SIGNERS_MIN, Signers, reach};
use crate::source::{self, FLUSH_WAIT, Source};

/// The heads in a witness's file.
#[derive(Debug, Default)]
pub struct WitnessedHeads(BTreeMap<String, Vec<SignedHead>>);

/// Watches a plant's chains, and appends their heads to a file.
pub struct Witness {
    path: PathBuf,
    /// Locked against a second witness.
    file: File,
    /// The file's length when it was last thinned.
    thinned_bytes: u64,
    /// The longest head of each cell and node.
    newest: BTreeMap<String, BTreeMap<String, SignedHead>>,
}

/// What one round of questions showed.
#[derive(Debug, Default)]
pub struct Round {
    /// Chains that aren't what they were. No head of theirs was kept.
    pub alarms: Vec<Alarm>,
    /// The nodes that gave no answer, and why.
    pub silent: Vec<(String, String)>,
    /// The cells whose present chains it couldn't see, and why.
    pub unseen: Vec<(String, &'static str)>,
    /// The removed cells of which it has heads, and whose nodes have left the plant file.
    pub gone: Vec<String>,
    /// How many new heads were kept.
    pub kept: usize,
}

/// A chain that isn't what it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say what each field is")]
pub enum Alarm {
    #[error("{cell} has forked: the first {len} records on {node} aren't those that were signed")]
    Forked { cell: String, node: String, len: u64 },
    #[error(
        "{cell} has shrunk: two nodes signed {signed} records, and no node has more than {len}"
    )]
    Shrunk { cell: String, signed: u64, len: u64 },
}

impl WitnessedHeads {
    /// Reads a witness's file, which may be in use.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(at(path.display()))?;
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        for Entry { cell, head, .. } in entries(path, &file)? {
            cells.entry(cell).or_default().push(head.into());
        }
        if cells.is_empty() {
            let advice = "has no heads, so it shows nothing. Check that the witness runs";
            return Err(Error::Refused(format!("{} {advice}", path.display())));
        }
        Ok(Self(cells))
    }

    pub(crate) fn cells(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    pub(crate) fn of(&self, cell: &str) -> &[SignedHead] {
        self.0.get(cell).map_or(&[], Vec::as_slice)
    }
}

impl Witness {
    /// Goes on from what the file at `path` holds, or creates it.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file = File::options().read(true).append(true).create(true).open(path);
        let file = file.map_err(at(path.display()))?;
        if file.try_lock().is_err() {
            return Err(Error::Refused(format!("another witness is using {}", path.display())));
        }
        let (path, newest) = (path.to_owned(), BTreeMap::new());
        let mut witness = Self { path, file, thinned_bytes: 0, newest };
        for Entry { cell, head, .. } in witness.thin()? {
            let head = SignedHead::from(head);
            witness.newest.entry(cell).or_default().insert(head.node.clone(), head);
        }
        Ok(witness)
    }

    /// Asks the nodes of each cell for their heads.
    pub fn round(&mut self, plant: &Plant, remote: &Remote) -> Result<Round, Error> {
        let (keys, cells) = (PublicKeys::load(plant)?, remote.cells());
        let mut standings = remote.standings(&Vec::from_iter(cells.iter().map(String::as_str)));
        let mut round = Round::default();
        let gone = standings.extract_if(.., |_, standing| standing.has_left).map(|(cell, _)| cell);
        round.gone = gone.filter(|cell| self.newest.contains_key(cell)).collect();
        let questions = self.questions(&standings);
        let answers = questions.par_iter().map(|(&node, question)| {
            let answer = remote.nodes().ask(node, "heads", question);
            (node, answer.and_then(|body| parse(body).map_err(|e| e.to_string())))
        });
        let answers: BTreeMap<&str, Result<Vec<CopyState>, String>> = answers.collect();
        for (&node, answer) in &answers {
            round.silent.extend(answer.as_ref().err().map(|why| (node.to_owned(), why.clone())));
        }
        let (seen, mut lines) = (Timestamp::now(), Vec::new());
        for (cell, standing) in &standings {
            let signers = Signers::of(plant, &keys, cell);
            for head in self.examine(standing, &signers, &answers, &mut round) {
                let entry = Entry { seen, cell: cell.clone(), head: (&head).into() };
                jsonl::write(&mut lines, &entry)?;
                self.newest.entry(entry.cell).or_default().insert(head.node.clone(), head);
                round.kept += 1;
            }
        }
        end_on_a_sector(&mut lines);
        let appended = self.file.write_all(&lines).and_then(|()| self.file.sync_data());
        let len =
            appended.and_then(|()| self.file.metadata()).map_err(at(self.path.display()))?.len();
        if len > 2 * self.thinned_bytes + (1 << 20) {
            self.thin()?;
        }
        Ok(round)
    }

    /// Asks each node for the hash at each length that is known of its cells.
    fn questions<'a>(
        &self,
        standings: &'a BTreeMap<String, Standing>,
    ) -> BTreeMap<&'a str, String> {
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        for (cell, standing) in standings {
            let lens = self.known(cell).map(|head| head.len).chain([standing.owed]);
            for candidate in &standing.candidates {
                asked.entry(&*candidate.node).or_default().extend(lens.clone().map(|n| (cell, n)));
            }
        }
        let query = |pairs| serde_urlencoded::to_string(pairs).expect("these are plain pairs");
        asked.into_iter().map(|(node, pairs)| (node, query(pairs))).collect()
    }

    fn known(&self, cell: &str) -> impl Iterator<Item = &SignedHead> + Clone + use<'_> {
        self.newest.get(cell).into_iter().flat_map(BTreeMap::values)
    }

    /// Returns the cell's new heads, unless there is cause for alarm.
    fn examine(
        &self,
        standing: &Standing,
        signers: &Signers,
        answers: &BTreeMap<&str, Result<Vec<CopyState>, String>>,
        round: &mut Round,
    ) -> Vec<SignedHead> {
        let (name, empty) = (&signers.cell, CopyState::default());
        let nodes = standing.candidates.iter().map(|candidate| &candidate.node);
        let states = nodes.filter_map(|node| {
            let states = answers.get(node.as_str())?.as_ref().ok()?;
            Some((node, states.iter().find(|state| state.cell == *name).unwrap_or(&empty)))
        });
        let states: Vec<_> = states.collect();
        let Some(len) = states.iter().map(|(_, state)| state.len).max() else {
            round.unseen.push((name.clone(), "none of its nodes answered"));
            return Vec::new();
        };
        let (known, alarms_before) = (self.known(name), round.alarms.len());
        for &(node, state) in &states {
            let differs = |head: &&SignedHead| {
                state.hashes.get(&head.len).is_some_and(|hash| hash.0 != head.hash.0)
            };
            let fork = known.clone().filter(differs).map(|head| head.len).min();
            round.alarms.extend(fork.map(|len| Alarm::Forked {
                cell: name.clone(),
                node: node.clone(),
                len,
            }));
        }
        // One node alone may have been wiped, and be catching up. One that has left has an old copy.
        let keepers = standing.candidates.iter().filter(|it| it.keeps);
        let answered = keepers.filter(|it| states.iter().any(|(node, _)| **node == it.node));
        let signed = reach(known.clone().map(|head| head.len));
        let lacks_quorum = standing.doubt.is_some_and(Gap::is_passing);
        // A removed cell may never have been copied to new disks, so one silent node may have it all.
        let may_be_elsewhere = standing.is_removed && lacks_quorum;
        // A node may hold a removed cell that it doesn't list, so then all the disks must say so.
        let have_answered = match standing.is_gone {
            true => states.len() == standing.candidates.len(),
            false => answered.count() > 1,
        };
        if len < signed && have_answered && !may_be_elsewhere {
            round.alarms.push(Alarm::Shrunk { cell: name.clone(), signed, len });
        }
        if round.alarms.len() > alarms_before {
            return Vec::new();
        }
        let longest = known.clone().map(|head| head.len).filter(|&head| head <= len).max();
        let is_compared = |len| states.iter().any(|(_, state)| state.hashes.contains_key(&len));
        let (mut heads, mut uncounted) = (BTreeMap::<String, SignedHead>::new(), Vec::new());
        for (_, state) in &states {
            for head in state.heads.iter().cloned().map(SignedHead::from) {
                let last = heads.get(&head.node).or(known.clone().find(|h| h.node == head.node));
                if last.is_some_and(|last| last.len >= head.len) || head.len > state.len {
                    continue;
                } else if signers.signed(&head) {
                    heads.insert(head.node.clone(), head);
                } else {
                    uncounted.push(head);
                }
            }
        }
        // A node that has left may have signed a little more than it was entitled to.
        let older = known.clone().filter(|it| !heads.contains_key(&it.node));
        let counted = reach(heads.values().map(|it| it.len).chain(older.map(|it| it.len)));
        let ahead = uncounted.iter().filter(|it| it.len > counted).map(|it| &it.node);
        let keepers = standing.candidates.iter().filter(|it| it.keeps && it.is_fit);
        let keyless = keepers.map(|it| &it.node).filter(|it| !signers.keys.contains_key(*it));
        let strangers = HashSet::<_>::from_iter(ahead.chain(keyless)).len();
        let blind_spots = [
            (lacks_quorum, "no quorum of its nodes answered"),
            (
                strangers >= SIGNERS_MIN,
                "it has moved or has new keys; get the key folder's public files again",
            ),
            (len < standing.owed.max(signed), "no node that answered has its newest records"),
            (
                !longest.is_none_or(is_compared),
                "no node could read the last witnessed record; give the nodes the setting `archive`, \
                 or check this file with `qgate verify --witness` and start a new one",
            ),
        ];
        let blind_spot = blind_spots.into_iter().find(|&(applies, _)| applies);
        round.unseen.extend(blind_spot.map(|(_, why)| (name.clone(), why)));
        // New heads would take the place of those that have yet to be compared.
        if !longest.is_none_or(is_compared) {
            return Vec::new();
        }
        heads.into_values().collect()
    }

    /// Rewrites the file with each node's last head of each hour, or of each day once two days have
    /// passed, and returns those. Any one of them vouches for all records before it.
    fn thin(&mut self) -> Result<Vec<Entry>, Error> {
        const HOUR: i64 = 3600;
        let failed = at(self.path.display());
        self.file.rewind().map_err(&failed)?;
        let mut entries = entries(&self.path, &self.file)?;
        let (now, mut periods) = (Timestamp::now().as_second(), HashSet::new());
        entries.reverse();
        entries.retain(|Entry { seen, cell, head }| {
            let period = if now - seen.as_second() > 48 * HOUR { 24 * HOUR } else { HOUR };
            periods.insert((cell.clone(), head.node.clone(), seen.as_second() / period))
        });
        entries.reverse();
        let replace = || {
            let path = self.path.canonicalize()?;
            let folder = path.parent().expect("a file lies in a folder");
            // A younger one may be that of another witness in the same folder.
            durable::remove_drafts(folder, Duration::from_hours(1))?;
            let file = durable::replace(&path, durable::PRIVATE, |draft| {
                draft.set_permissions(self.file.metadata()?.permissions())?;
                draft.lock()?;
                let mut lines = Vec::new();
                entries.iter().try_for_each(|entry| jsonl::write(&mut lines, entry))?;
                end_on_a_sector(&mut lines);
                draft.write_all(&lines)
            })?;
            io::Result::Ok((file.metadata()?.len(), file))
        };
        (self.thinned_bytes, self.file) = replace().map_err(&failed)?;
        Ok(entries)
    }
}

impl Drop for Witness {
    /// Closing alone wouldn't do while a child process that is just starting shares the file.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// Pads the last line with spaces, so that a power cut in the next round can't tear these heads.
fn end_on_a_sector(lines: &mut Vec<u8>) {
    let len = lines.len().next_multiple_of(durable::SECTOR_BYTES);
    if let Some(newline) = lines.pop() {
        lines.resize(len - 1, b' ');
        lines.push(newline);
    }
}

/// A line of the witness's file.
#[derive(Serialize, Deserialize)]
struct Entry {
    seen: Timestamp,
    cell: String,
    #[serde(flatten)]
    head: HeadLine,
}

/// What a node says of its copy of one chain.
#[derive(Default, Serialize, Deserialize)]
struct CopyState {
    cell: String,
    len: u64,
    /// Each node's newest head.
    heads: Vec<HeadLine>,
    /// The hash at each length that was asked about, where the copy has it.
    hashes: BTreeMap<u64, Hex<32>>,
}

/// A node's side of a round.
pub(crate) fn answer(
    folder: &Source,
    plant: &Plant,
    query: &str,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let asked: Vec<(String, u64)> =
        serde_urlencoded::from_str(query).map_err(|error| Error::Refused(error.to_string()))?;
    let deadline = Instant::now() + FLUSH_WAIT;
    for (cell, len) in BTreeMap::from_iter(asked.iter().map(|(cell, len)| (cell, *len))) {
        // A cell's last length is the one that is owed. The answer shows what became of the wait.
        let _ = folder.chain_reaching(cell, len, deadline);
    }
    let heads = source::newest_heads(folder.location())?;
    let source = folder.reopen()?;
    for (cell, heads) in heads {
        let chain = source.chain_or_empty(&cell)?;
        let mut hashes = BTreeMap::new();
        let lens = Vec::from_iter(asked.iter().filter(|it| it.0 == cell).map(|it| it.1));
        // The longest witnessed head vouches for the others, so only it is worth an archive's delay.
        let longest = lens.split_last().and_then(|(_, witnessed)| witnessed.iter().max());
        if let Some((&len, place)) = longest.zip(plant.archive.as_ref())
            && len <= chain.range().start
            && let Some(whole) = source.with_archive(place, &chain).unwrap_or(None)
            && let Ok(Some(hash)) = whole.hash_at(len)
        {
            hashes.insert(len, Hex(hash.0));
        }
        for len in lens {
            match chain.hash_at(len) {
                // Damage is the scrubber's to report, and mustn't hide the other cells.
                Err(Error::Damaged { .. } | Error::Archived { .. }) => {}
                hash => hashes.extend(hash?.map(|hash| (len, Hex(hash.0)))),
            }
        }
        let (len, heads) = (chain.range().end, heads.iter().map(HeadLine::from).collect());
        jsonl::write(out, &CopyState { cell, len, heads, hashes })?;
    }
    Ok(out.flush()?)
}

/// The hash that `node` has for the first `len` records of a cell, if it says.
pub(crate) fn hash_on(remote: &Remote, node: &str, cell: &str, len: u64) -> Option<Hash> {
    let query = serde_urlencoded::to_string([(cell, len); 2]).ok()?;
    let states = parse(remote.nodes().ask(node, "heads", &query).ok()?).ok()?;
    Some(Hash(states.iter().find(|state| state.cell == cell)?.hashes.get(&len)?.0))
}

fn parse(answer: impl Read) -> io::Result<Vec<CopyState>> {
    const ANSWER_BYTES_MAX: u64 = 64 << 20;
    let lines = jsonl::read(answer.take(ANSWER_BYTES_MAX));
    lines.map(|line| Ok(serde_json::from_slice(&line?)?)).collect()
}

fn entries(path: &Path, file: &File) -> Result<Vec<Entry>, Error> {
    let mut entries = Vec::new();
    for (number, line) in (1..).zip(jsonl::read(file)) {
        let line = line.map_err(at(path.display()))?;
        match serde_json::from_slice(&line) {
            Ok(entry) => entries.push(entry),
            // The last line may be cut short by a crash, or still be on its way.
            Err(error) if error.is_eof() && !line.ends_with(b"\n") => break,
            Err(error) => {
                let (place, problem) =
                    (path.display().to_string(), format!("not a witnessed head: {error}"));
                return Err(Error::Line { place, line: number, problem });
            }
        }
    }
    Ok(entries)
}
