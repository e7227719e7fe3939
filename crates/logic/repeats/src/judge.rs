//! Whether a write may run, given the unsettled writes before it in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use qgate_chain::{Answer, Attempt, Fate, IdStyle, Statement, Unsettled};
use qgate_types::{Instant, TIMEOUT_MIN};

use crate::series::RETRY_WINDOW;

/// The window of a station whose new command may be the very bytes of a retry.
const SHORT_WINDOW: Duration = Duration::from_secs(10);
/// A connection is young for this many requests.
const COUNTED: u32 = 256;
/// Twice what a node can have under way in a cell. Beyond so many unsettled writes, a host gets only its
/// share of that room. None is ever forgotten, since its resend would then run.
const UNSETTLED_MAX: usize = 1 << 15;
const BUCKETS_MIN: usize = 16;
/// Ends a bucket's list.
const NO_PLACE: u32 = u32::MAX;

/// What a leader knows of the unsettled writes in its log, which is more than it has chained.
#[derive(Debug)]
pub struct Commands {
    unsettled: Unsettled<Seen>,
    /// For each bucket of frames, the place of its newest attempt.
    buckets: Vec<u32>,
    /// The connections and indexes of recent writes under a fixed id that were last judged not to be new.
    stalled: BTreeSet<((u64, u32, u16), u64)>,
    /// The hosts that had more than their share at the last count.
    greedy: BTreeSet<Option<IpAddr>>,
}

/// What the plant file says about a write's repeats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    /// Its controller's `repeat_window_ms`, which can only shorten the window, and not that of `run_once`.
    pub window_max: Option<Duration>,
    /// Whether it touches an address in `run_once`.
    pub runs_once: bool,
    /// Whether it's a broadcast, which has no reply that could be missing.
    pub is_broadcast: bool,
}

/// What a verdict needs of the cell.
pub trait Witnesses {
    /// Whether two attempts went to one device, if that is known. Names can change between them.
    fn share_device(&self, original: &Attempt, write: &Attempt) -> Option<bool>;
    /// Whether the process that took an attempt can still be asked for its receipt.
    fn can_ask(&self, original: &Attempt) -> bool;
    /// Asks it to hurry that receipt, or to [say that none will come](Commands::handle_no_receipt).
    fn ask(&mut self, original: &Attempt);
    /// Tells it that the attempt's station has stopped waiting, so that its answer earns no receipt.
    fn give_up(&mut self, original: &Attempt);
}

/// What to do with a write. Each index is that of the write which it repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Let it run. This is final.
    New,
    /// Drop it in silence, since that write may have run.
    Ambiguous(u64),
    /// Judge it again once more is known. It's ambiguous if its own time runs out first.
    WaitFor(u64),
    /// It is pipelined behind such a write under one id, and waits too.
    WaitBehind,
    /// That write is dropped in silence, so this one could get no answer, and must not run.
    Unanswerable,
}

#[derive(Debug)]
struct Seen {
    /// It arrived no later than this.
    came: Instant,
    /// Absent if an earlier leader logged it. It may then have come well before.
    host: Option<IpAddr>,
    /// The place of the attempt before it in its bucket.
    previous: u32,
    /// The arrival of the newest repeat that its node's word will do for.
    asked_until: Option<Instant>,
    gets_no_receipt: bool,
    /// An equal frame that came by then can't have followed its answer, so its receipt says nothing of that.
    overlaps_until: Option<Instant>,
}

impl Commands {
    /// Begins with what a new leader's log holds. `came` dates a write by its index.
    pub fn inherit(unsettled: &Unsettled, came: impl Fn(u64) -> Instant) -> Self {
        let unsettled = unsettled.with(|it| Seen::new(came(it.index), None));
        let (buckets, stalled, greedy) = Default::default();
        let mut commands = Self { unsettled, buckets, stalled, greedy };
        commands.relink();
        commands
    }

    /// Takes the write that has just been appended.
    pub fn push(&mut self, now: Instant, attempt: Attempt, (host, came): (IpAddr, Instant)) {
        assert!(self.unsettled.attempts().last().is_none_or(|it| it.0.index < attempt.index));
        self.unsettled.push(attempt, Seen::new(came, Some((host, now))));
        match self.unsettled.attempts().len() {
            len if len > 2 * self.buckets.len() => self.relink(),
            len => self.link(len - 1),
        }
    }

    /// Whether a host's new writes must be dropped, since so many of its writes are unsettled.
    pub fn is_over_its_share(&self, host: IpAddr) -> bool {
        self.greedy.contains(&Some(host))
    }

    /// Works that out anew. Call it a few times a second.
    pub fn count_shares(&mut self) {
        let (all, mut counts) = (self.unsettled.attempts(), BTreeMap::<_, usize>::new());
        if all.len() >= UNSETTLED_MAX {
            let unsettled = all.iter().filter(|it| !it.0.is_over());
            unsettled.for_each(|(_, it)| *counts.entry(it.host).or_default() += 1);
        }
        let (is_full, hosts) = (counts.values().sum::<usize>() >= UNSETTLED_MAX, counts.len());
        counts.retain(|_, count| is_full && *count * hosts >= UNSETTLED_MAX);
        self.greedy = counts.into_keys().collect();
    }

    /// Takes a statement, which a leader knows some time before it logs it. Twice does no harm.
    pub fn learn(&mut self, statement: Statement<'_>) {
        self.unsettled.learn(statement);
    }

    /// Takes the word of a write's node that it has no receipt to give.
    pub fn handle_no_receipt(&mut self, index: u64) {
        if let Some(place) = self.unsettled.place_of(index) {
            self.unsettled.detail_mut(place).gets_no_receipt = true;
        }
    }

    /// Judges the write at `index` by those before it, given the verdict of the [`Runs`](crate::Runs).
    pub fn judge(
        &mut self,
        now: Instant,
        (index, policy): (u64, Policy),
        by_runs: Verdict,
        witnesses: &mut impl Witnesses,
    ) -> Verdict {
        let Some(place) = self.unsettled.place_of(index) else { return Verdict::New };
        let verdict = match (self.compare(now, (place, policy), witnesses), by_runs) {
            (Verdict::New, _) | (_, Verdict::Ambiguous(_)) => by_runs,
            (verdict, _) => verdict,
        };
        let (write, Seen { came, .. }) = self.unsettled.attempts()[place];
        if policy.is_broadcast || !matches!(write.ids, IdStyle::Opening | IdStyle::Reused) {
            return verdict;
        } else if verdict != Verdict::New {
            self.stalled.insert((write.connection, index));
            return verdict;
        }
        self.stalled.remove(&(write.connection, index));
        let ahead =
            self.stalled.range((write.connection, 0)..(write.connection, index)).next_back();
        let ahead =
            ahead.and_then(|it| Some(&self.unsettled.attempts()[self.unsettled.place_of(it.1)?]));
        match ahead.filter(|(it, seen)| {
            it.transaction == write.transaction && came < seen.came + TIMEOUT_MIN
        }) {
            None => Verdict::New,
            Some((it, _)) if it.fate == Fate::Pending => Verdict::WaitBehind,
            Some(_) => Verdict::Unanswerable,
        }
    }

    /// Judges the write at `place` by the equal ones before it.
    fn compare(
        &mut self,
        now: Instant,
        (mut place, policy): (usize, Policy),
        witnesses: &mut impl Witnesses,
    ) -> Verdict {
        let (write, Seen { came, .. }) = self.unsettled.attempts()[place];
        let mut verdict = Verdict::New;
        while let Some(earlier) = self.before(place, policy) {
            place = earlier;
            let (original, ref seen) = self.unsettled.attempts()[place];
            if !is_equal(&original, &write, policy)
                || !holds_back((&original, seen), (&write, came), policy)
                || witnesses.share_device(&original, &write) == Some(false)
            {
                continue;
            }
            let (of, is_asked) = (original.index, Some(came) <= seen.asked_until);
            let is_answered = self.unsettled.answer(&original).is_some();
            match original.fate {
                Fate::Pending => {
                    let is_given_up = !seen.gets_no_receipt && seen.came + TIMEOUT_MIN <= came;
                    if policy.runs_once && (is_given_up || original.connection == write.connection)
                    {
                        self.unsettled.detail_mut(place).overlaps_until = Some(now.max(came));
                    }
                    if policy.runs_once && is_given_up {
                        self.handle_no_receipt(of);
                        witnesses.give_up(&original);
                    }
                    return Verdict::WaitFor(of);
                }
                Fate::Forwarded(_)
                    if !(seen.gets_no_receipt
                        || is_answered && is_overtaken_try(&original, &write))
                        && witnesses.can_ask(&original) =>
                {
                    if !is_asked {
                        self.unsettled.detail_mut(place).asked_until = Some(now.max(came));
                        witnesses.ask(&original);
                    }
                    verdict = Verdict::WaitFor(of);
                }
                // This leader's line may be about to prove that its controller let it time out.
                Fate::Forwarded(Answer::Unknown) if !policy.runs_once && seen.host.is_some() => {
                    verdict = Verdict::WaitFor(of)
                }
                _ => return Verdict::Ambiguous(of),
            }
        }
        verdict
    }

    /// The indexes of the unsettled writes that are too old to hold anything back.
    pub fn lapsed(&self, now: Instant, deadline_max: Duration) -> impl Iterator<Item = u64> {
        let old = self.unsettled.attempts().iter();
        let old = old.take_while(move |(_, it)| it.came + RETRY_WINDOW + deadline_max <= now);
        old.filter(|(it, _)| !it.is_over()).map(|(it, _)| it.index)
    }

    /// Forgets the settled writes that can have outrun no write which is still within its deadline.
    pub fn tidy(&mut self, now: Instant, deadline_max: Duration) {
        if self.unsettled.is_cluttered() {
            self.unsettled.compact(|it, seen| {
                (it.fate == Fate::Over { may_have_run: true }
                    || self.stalled.contains(&(it.connection, it.index)))
                    && now < seen.came + deadline_max
            });
            self.stalled.retain(|it| self.unsettled.place_of(it.1).is_some());
            self.relink();
        }
    }

    /// How many writes it remembers.
    pub fn remembered(&self) -> usize {
        self.unsettled.attempts().len()
    }

    /// The next older attempt that may be equal. The buckets go by id, which `run_once` ignores.
    fn before(&self, place: usize, policy: Policy) -> Option<usize> {
        match self.unsettled.attempts()[place].1.previous {
            _ if policy.runs_once => place.checked_sub(1),
            NO_PLACE => None,
            previous => Some(previous as usize),
        }
    }

    fn relink(&mut self) {
        let len = self.unsettled.attempts().len();
        let buckets = len.next_power_of_two().max(BUCKETS_MIN);
        self.buckets.clear();
        self.buckets.shrink_to(8 * buckets);
        self.buckets.resize(buckets, NO_PLACE);
        (0..len).for_each(|place| self.link(place));
    }

    fn link(&mut self, place: usize) {
        let Attempt { command: [a, b, ..], transaction, .. } = self.unsettled.attempts()[place].0;
        let bucket = usize::from(u16::from_le_bytes([a, b]) ^ transaction) % self.buckets.len();
        self.unsettled.detail_mut(place).previous =
            std::mem::replace(&mut self.buckets[bucket], place as u32);
    }
}

impl Seen {
    fn new(came: Instant, logged: Option<(IpAddr, Instant)>) -> Self {
        Self {
            came,
            host: logged.map(|it| it.0),
            previous: NO_PLACE,
            asked_until: None,
            gets_no_receipt: false,
            overlaps_until: logged.map(|it| it.1),
        }
    }
}

fn is_equal(original: &Attempt, write: &Attempt, policy: Policy) -> bool {
    original.command == write.command
        && (original.transaction == write.transaction || policy.runs_once)
}

/// Whether an equal write may be the same command as one that is ahead of it in the log.
fn holds_back(
    (original, seen): (&Attempt, &Seen),
    (write, came): (&Attempt, Instant),
    policy: Policy,
) -> bool {
    let window =
        if original.ids.has_ids() || policy.runs_once { RETRY_WINDOW } else { SHORT_WINDOW };
    let window_max = policy.window_max.filter(|_| !policy.runs_once);
    let age = came.since(seen.came);
    // No timeout is that short. But a station with ids of its own sends one again only in a retry,
    // which a healing cut can deliver along with its original.
    let is_pipelined = original.connection == write.connection
        && !(original.ids.has_ids() || policy.runs_once)
        && age < TIMEOUT_MIN
        && write.earliest.0.abs_diff(original.earliest.0) < TIMEOUT_MIN.as_micros() as u64;
    let is_unsettled = match original.fate {
        Fate::Replayed => false,
        Fate::TimedOut => policy.runs_once,
        // A retry can outrun a write that a fault has held up, and be settled before that is logged.
        Fate::Over { may_have_run } => {
            // A pipeline resends its younger writes sooner than any timeout.
            let is_resend = write.ids.has_ids()
                && original.transaction == write.transaction
                && original.ordinal < write.ordinal
                && has_skipped_ids(original);
            may_have_run
                && match is_resend || policy.runs_once {
                    true => Some(came) <= seen.overlaps_until,
                    false => seen.host.is_some() && came + TIMEOUT_MIN <= seen.came,
                }
        }
        Fate::Pending | Fate::InDoubt | Fate::Forwarded(_) => true,
    };
    is_unsettled && !is_pipelined && age < window.min(window_max.unwrap_or(window))
}

/// Whether its connection hasn't counted up to its id, not even if an earlier count had wrapped.
fn has_skipped_ids(write: &Attempt) -> bool {
    write.ordinal < COUNTED && write.ordinal + 1 < write.transaction.into()
}

/// Whether `write` is a further try of one request, and was sent before the answer came. A receipt
/// for that answer would have gone ahead of it, so any later one is no reason to run it.
fn is_overtaken_try(original: &Attempt, write: &Attempt) -> bool {
    (original.connection, original.transaction) == (write.connection, write.transaction)
        && (original.ids.has_ids() || original.ordinal == 0)
}
