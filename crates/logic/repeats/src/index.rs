//! The recent attempts at each command: how they get into the index, and when they leave it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_chain::{Attempt, AttemptState, Outcome, Outcomes, Record, Statement, Unsettled};
use qgate_types::{Instant, TIMEOUT_MIN};
use smallvec::SmallVec;

use crate::judge::Suspect;
use crate::refusals::{OpenTry, Refusals};
use crate::series::RETRY_WINDOW;

/// Twice what a node can have under way in a cell. Beyond so many unsettled writes, a host gets only its
/// share of that room. None is ever forgotten, since its resend would then run.
const UNSETTLED_MAX: usize = 1 << 15;
/// Room for this many commands is kept after a flood.
pub(crate) const ROOM_KEPT: usize = 64;

/// One cell's recent commands.
///
/// While its node judges writes, it has every unsettled write of the log, and the settled ones that
/// a write which was held up could still have been overtaken by. On other nodes it has only the open
/// writes of controllers that give exception 10.
#[derive(Debug, Default)]
pub struct Commands {
    /// In the order of the log.
    pub(crate) attempts: Unsettled<Seen>,
    /// Each command's attempts, oldest first. Their ids are here too, so that a command that is given
    /// a thousand times under other ids costs no visit to each attempt.
    by_command: HashMap<[u8; 16], SmallVec<[Link; 2]>, FixedState>,
    /// When the settled attempts that the last tidying kept can go, even if nothing else happens.
    kept_until: Option<Instant>,
    /// From this node's election until it neither leads nor has a write queued.
    pub(crate) term: Option<Term>,
    /// The queued writes whose verdicts aren't final, by their indexes.
    pub(crate) suspects: BTreeMap<u64, Suspect>,
    /// The writes whose timeouts have freed a resend, until their receipts are given.
    pub(crate) timed_out: Vec<u64>,
    /// Something has been learnt since they were last judged.
    pub(crate) has_news: bool,
    /// The connections and indexes of recent writes under a fixed id that were last judged not to be new.
    pub(crate) stalled: BTreeSet<((u64, u32, u16), u64)>,
    /// The hosts that had more than their share at the last count.
    pub(crate) greedy: BTreeSet<Option<IpAddr>>,
    /// Absent until it has met a write that could get exception 10.
    pub(crate) refusals: Option<Box<Refusals>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub(crate) place: u32,
    pub(crate) transaction: u16,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Term {
    pub(crate) elected_at: Instant,
    /// The writes before this index are earlier leaders'.
    pub(crate) first: u64,
    /// The index has each of those that expires at this time or later, even if it's settled.
    complete_from: Instant,
}

/// What this node knows of an attempt beyond its record.
#[derive(Debug)]
pub(crate) struct Seen {
    /// It arrived no later than this.
    pub(crate) came: Instant,
    /// It can't be sent after this. One that was never queued has no such time.
    pub(crate) expires: Instant,
    /// Absent if an earlier leader logged it. It may then have come well before.
    pub(crate) host: Option<IpAddr>,
    /// An equal frame that came by then can't have followed its answer, so its receipt says nothing of that.
    pub(crate) overlaps_until: Option<Instant>,
    pub(crate) receipt: ReceiptQuery,
    /// Its controller has let it time out, and has given no answer so far.
    pub(crate) is_ignored: bool,
    /// Present until its outcome, if its controller gives exception 10.
    pub(crate) open_try: Option<Box<OpenTry>>,
}

/// How far the leader has got in asking an attempt's node for its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReceiptQuery {
    Unasked,
    /// The node's word will do for the repeats that came by then.
    Asked(Instant),
    NoneToGive,
}

/// A record of the log, with its index and the time when it expires if it's a write.
pub type LoggedRecord<'a> = (u64, Instant, &'a [u8]);

impl Commands {
    /// Begins to judge the writes from index `first` on, given the `unsettled` ones before.
    /// `dates` says by when the write at an index came, and when it expires.
    pub fn handle_elected(
        &mut self,
        now: Instant,
        (unsettled, first): (&[(Attempt, ())], u64),
        dates: impl Fn(u64) -> (Instant, Instant),
    ) {
        self.start_over(unsettled.iter().map(|&(attempt, ())| {
            let (came, expires) = dates(attempt.index);
            (attempt, Seen::inherited(came, expires))
        }));
        self.term = Some(Term { elected_at: now, first, complete_from: Instant::NEVER });
    }

    /// Stops judging, since this node neither leads nor has a write queued.
    pub fn retire(&mut self) {
        if self.term.take().is_some() {
            self.start_over(std::iter::empty());
        }
    }

    /// Whether it [learns](Self::learn) anything from statements.
    pub fn is_judging(&self) -> bool {
        self.term.is_some()
    }

    /// Takes a statement, which a leader knows some time before it logs it. Twice does no harm.
    pub fn learn(&mut self, statement: Statement<'_>) {
        self.attempts.learn(statement);
        self.has_news = true;
    }

    /// Takes the word of a write's node that it has no receipt to give.
    pub fn handle_no_receipt(&mut self, index: u64) {
        if let Some(place) = self.attempts.place_of(index) {
            self.attempts.at_mut(place).1.receipt = ReceiptQuery::NoneToGive;
        }
        self.has_news = true;
    }

    /// Takes the line's word on whether a write `is_ignored` by its controller. An answer may yet come, so
    /// that settles it only once a resend is judged.
    pub fn handle_ignored(&mut self, index: u64, is_ignored: bool) {
        if let Some(place) = self.attempts.place_of(index) {
            self.attempts.at_mut(place).1.is_ignored = is_ignored;
        }
        self.has_news = true;
    }

    /// The indexes of the writes that have been settled so, and need the receipt `timed_out`.
    pub fn take_timed_out(&mut self) -> impl Iterator<Item = u64> {
        self.timed_out.drain(..)
    }

    /// Forgets the writes from index `len` on.
    pub fn handle_truncated(&mut self, len: u64) {
        self.suspects.split_off(&len);
        self.timed_out.retain(|&it| it < len);
        self.attempts.rearrange(|all| all.retain(|it| it.0.index < len));
        self.relink();
    }

    /// Forgets the settled writes that can have overtaken none which is `age_max` old.
    pub fn tidy(&mut self, now: Instant, age_max: Duration) {
        // A node that was asked for a receipt may have been lost.
        self.has_news = true;
        self.tidy_refusals(now, age_max);
        if !self.attempts.is_cluttered() && self.kept_until.is_none_or(|it| now < it) {
            return self.attempts.shrink();
        }
        self.attempts.compact(|it, seen| {
            // The last time at which a write that it holds back may have come.
            let last_came = match seen.host {
                None => seen.came.max(seen.expires),
                Some(_) if self.stalled.contains(&(it.connection, it.index)) => {
                    seen.came + TIMEOUT_MIN
                }
                Some(_) if it.may_have_run() => seen.overlaps_until.unwrap_or(seen.came),
                Some(_) => return seen.open_try.is_some(),
            };
            now < last_came + age_max || seen.open_try.is_some()
        });
        let keeps_settled = self.attempts.attempts().iter().any(|it| it.0.is_over());
        self.kept_until = keeps_settled.then_some(now + age_max);
        if let Some(term) = &mut self.term {
            term.complete_from = term.complete_from.max(now - age_max);
        }
        self.relink();
    }

    /// Works out which hosts have more than their share. Call it a few times a second.
    pub fn count_shares(&mut self) {
        let (all, mut counts) = (self.attempts.attempts(), BTreeMap::<_, usize>::new());
        if all.len() >= UNSETTLED_MAX {
            let unsettled = all.iter().filter(|it| !it.0.is_over());
            unsettled.for_each(|(_, it)| *counts.entry(it.host).or_default() += 1);
        }
        let (is_full, hosts) = (counts.values().sum::<usize>() >= UNSETTLED_MAX, counts.len());
        counts.retain(|_, count| is_full && *count * hosts >= UNSETTLED_MAX);
        self.greedy = counts.into_keys().collect();
    }

    /// The indexes of the unsettled writes that are too old to hold anything back.
    pub fn lapsed(&self, now: Instant, deadline_max: Duration) -> impl Iterator<Item = u64> {
        let unsettled = self.attempts.attempts().iter().filter(|it| !it.0.is_over());
        let old = unsettled.take_while(move |it| it.1.came + RETRY_WINDOW + deadline_max <= now);
        old.map(|it| it.0.index)
    }

    /// How many writes it remembers.
    pub fn remembered(&self) -> usize {
        self.attempts.attempts().len()
    }

    /// The attempts at a command, oldest first.
    pub(crate) fn links(&self, command: &[u8; 16]) -> &[Link] {
        self.by_command.get(command).map_or(&[], |it| it)
    }

    pub(crate) fn attempts_at(
        &self,
        command: &[u8; 16],
    ) -> impl DoubleEndedIterator<Item = &(Attempt, Seen)> + Clone {
        self.links(command).iter().map(|it| &self.attempts.attempts()[it.place as usize])
    }

    /// Adds the newest attempt, and says whether its command has others.
    pub(crate) fn append(&mut self, attempt: Attempt, seen: Seen) -> bool {
        assert!(self.attempts.attempts().last().is_none_or(|it| it.0.index < attempt.index));
        self.attempts.push(attempt, seen);
        self.link(self.remembered() - 1)
    }

    /// Reads earlier leaders' settled writes that expire at `time` or later back from the `log`.
    ///
    /// That waits until a write needs them, since most never do and an election must be quick.
    pub(crate) fn read_back_to<'a, Log>(&mut self, time: Instant, log: impl Fn() -> Log)
    where
        Log: Iterator<Item = LoggedRecord<'a>>,
    {
        let Some(term) = self.term.as_mut().filter(|it| time < it.complete_from) else { return };
        let (span, first) = (time..std::mem::replace(&mut term.complete_from, time), term.first);
        let recent = log().take_while(|it| it.0 < first).filter(|it| span.contains(&it.1));
        let found = Vec::from_iter(recent.filter_map(|(index, expires, body)| {
            let Ok(Record::Write(write)) = Record::decode(body) else { return None };
            Some((Attempt::of(index, &write)?, Seen::inherited(expires, expires)))
        }));
        let Some(oldest) = found.first().map(|it| it.0.index) else { return };
        self.add_settled(found);
        let lists = log().skip_while(|it| it.0 < oldest);
        for (index, outcome) in lists.filter_map(|it| Outcomes::of_valid(it.2)).flatten() {
            if let (Outcome::Dropped(_), Some(place)) = (outcome, self.attempts.place_of(index)) {
                self.attempts.at_mut(place).0.state = AttemptState::Over { may_have_run: false };
            }
        }
    }

    /// Adds other leaders' writes, in the order of the log. It has every unsettled one that it must
    /// judge by, so it takes those that it lacks for settled.
    pub(crate) fn add_settled(&mut self, writes: impl IntoIterator<Item = (Attempt, Seen)>) {
        let mut older = Vec::new();
        for (attempt, seen) in writes {
            let settled = Attempt { state: AttemptState::Over { may_have_run: true }, ..attempt };
            if self.attempts.attempts().last().is_none_or(|it| it.0.index < attempt.index) {
                self.append(settled, seen);
            } else if let Some(place) = self.attempts.place_of(attempt.index) {
                let known = &mut self.attempts.at_mut(place).1.open_try;
                *known = seen.open_try.or(known.take());
            } else {
                older.push((settled, seen));
            }
        }
        if !older.is_empty() {
            self.attempts.rearrange(|all| all.extend(older));
            self.relink();
        }
    }

    /// Replaces the attempts, and keeps only what exception 10 needs of the old ones.
    fn start_over(&mut self, attempts: impl Iterator<Item = (Attempt, Seen)>) {
        assert!(self.suspects.is_empty(), "a suspect can't be judged by another log");
        let mut old = Vec::new();
        self.attempts.rearrange(|all| old = std::mem::replace(all, attempts.collect()));
        (self.stalled, self.greedy) = Default::default();
        self.relink();
        self.add_settled(old.into_iter().filter_map(|(attempt, seen)| {
            let open_try = Some(seen.open_try?);
            Some((attempt, Seen { open_try, ..Seen::inherited(seen.came, seen.expires) }))
        }));
    }

    fn relink(&mut self) {
        self.stalled.retain(|it| self.attempts.place_of(it.1).is_some());
        self.by_command.clear();
        if self.by_command.capacity() > 4 * ROOM_KEPT {
            self.by_command.shrink_to(self.remembered().max(2 * ROOM_KEPT));
        }
        (0..self.remembered()).for_each(|place| _ = self.link(place));
    }

    fn link(&mut self, place: usize) -> bool {
        let Attempt { command, transaction, .. } = self.attempts.attempts()[place].0;
        let links = self.by_command.entry(command).or_default();
        links.push(Link { place: place as u32, transaction });
        links.len() > 1
    }
}

impl Seen {
    pub(crate) fn inherited(came: Instant, expires: Instant) -> Self {
        let (overlaps_until, receipt) = (None, ReceiptQuery::Unasked);
        Self {
            came,
            expires,
            host: None,
            overlaps_until,
            receipt,
            is_ignored: false,
            open_try: None,
        }
    }
}
