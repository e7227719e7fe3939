//! Whether a write may run, given the earlier attempts at its command.

use std::net::IpAddr;
use std::time::Duration;

use qgate_chain::{
    Answer, Attempt, AttemptState, DropReason, IdStyle, Receipt, Receipts, Statement, Transport,
    Write,
};
use qgate_types::{DATAGRAM_AGE_MAX, Instant, TIMEOUT_MIN};

use crate::index::{Commands, Link, LoggedRecord, ReceiptQuery, Seen};
use crate::series::RETRY_WINDOW;

/// The window of a station whose new command may be the very bytes of a retry.
const SHORT_WINDOW: Duration = Duration::from_secs(10);
/// A connection is young for this many requests.
const COUNTED: u32 = 256;

/// What the plant file says about a write's repeats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    /// Its controller's `repeat_window_ms`, which can only shorten the window, and not that of `run_once`.
    pub window_max: Option<Duration>,
    /// Whether it touches an address in `run_once`.
    pub runs_once: bool,
    /// Whether it's a broadcast, which has no reply that could be missing.
    pub is_broadcast: bool,
    /// Whether it gets exception 10 if it's dropped.
    pub tells_of_drops: bool,
}

/// A write that the leader is about to log.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub(crate) attempt: Attempt,
    host: IpAddr,
    /// The slot of its controller, if the leader has that.
    pub(crate) slot: Option<usize>,
    pub(crate) policy: Policy,
    pub(crate) came: Instant,
    /// Its connection was opened no earlier than this.
    pub(crate) opened_at: Instant,
    /// Nothing shows how long ago it was sent.
    pub(crate) is_undated: bool,
    /// How long the network may have kept it unseen, if it's undated and may be a first try.
    kept_for: Option<Duration>,
    is_datagram: bool,
}

/// What a verdict needs of the cell.
pub trait Cell {
    /// Whether two attempts went to one device, if that is known. Names can change between them.
    fn share_device(&self, original: &Attempt, write: &Attempt) -> Option<bool>;
    /// Whether the process that took an attempt can still be asked for its receipt.
    fn can_ask(&self, original: &Attempt) -> bool;
    /// Asks it to hurry that receipt, or to [say that none will come](Commands::handle_no_receipt).
    fn ask(&mut self, original: &Attempt);
    /// Tells it that the attempt's station has stopped waiting, so that its answer earns no receipt.
    fn give_up(&mut self, original: &Attempt);
    /// The records that are in memory.
    fn log(&self) -> impl Iterator<Item = LoggedRecord<'_>>;
    /// When the writes before those expire at the latest, if there are any.
    fn unread_history_expires(&self) -> Option<Instant>;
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

/// What it takes to judge a logged write.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Suspect {
    slot: usize,
    policy: Policy,
    /// If the network may have kept it, a retry that expires later may have overtaken it.
    overtaken_from: Option<Instant>,
}

impl Candidate {
    /// A `write` for the controller in a slot, which `came` on a connection that had been `open_for`
    /// so long. One from before format 5 can't be judged.
    pub fn new(
        write: &Write<'_>,
        controller: Option<(usize, Policy)>,
        came: Instant,
        open_for: Duration,
    ) -> Option<Self> {
        let (attempt, (slot, policy)) = (Attempt::of(0, write)?, controller.unzip());
        let (host, policy) = (write.station.ip(), policy.unwrap_or_default());
        let opened_at = came - open_for;
        let is_datagram = write.session?.transport == Transport::Udp;
        let is_undated = is_datagram || write.session?.undated;
        let mut it = Self {
            attempt,
            host,
            slot,
            policy,
            came,
            opened_at,
            is_undated,
            kept_for: None,
            is_datagram,
        };
        if is_datagram {
            // A datagram needs no connection, so any may be as old as ARP can make it.
            it.opened_at = came - DATAGRAM_AGE_MAX;
            // Without an id, one that equals a recent one is most likely a heartbeat.
            let may_be_try = policy.runs_once || attempt.ids.has_ids();
            it.kept_for = Some(policy.shorten(DATAGRAM_AGE_MAX))
                .filter(|age| may_be_try && !age.is_zero() && !policy.is_broadcast);
        } else if is_undated && policy.runs_once && !policy.is_broadcast {
            // A connection that is cut for longer is reset.
            it.kept_for = Some(open_for.min(DATAGRAM_AGE_MAX));
        }
        Some(it)
    }
}

impl Policy {
    fn shorten(self, window: Duration) -> Duration {
        self.window_max.filter(|_| !self.runs_once).map_or(window, |most| most.min(window))
    }
}

impl Commands {
    /// Says why a write that would expire at `cutoff` must not be queued at all.
    pub fn admit(
        &mut self,
        write: &Candidate,
        cutoff: Instant,
        cell: &impl Cell,
    ) -> Result<(), DropReason> {
        let Candidate { policy, came, .. } = *write;
        if policy.tells_of_drops {
            self.check_not_withdrawn(write)?;
        }
        if self.greedy.contains(&Some(write.host)) {
            return Err(DropReason::Overload);
        }
        // Its retry may lie in history that this process has never read.
        if let Some(age) = write.kept_for.filter(|_| policy.runs_once && write.is_datagram)
            && cell.unread_history_expires() > Some(came - age)
        {
            return Err(DropReason::Held);
        }
        // No station retries sooner, but at a `run_once` address any later equal frame counts as a retry.
        let retry_gap = if policy.runs_once { Duration::ZERO } else { TIMEOUT_MIN };
        match self.term.filter(|it| came + retry_gap <= it.elected_at) {
            Some(term) => self.check_not_overtaken(write, term.first, (cutoff, retry_gap), cell),
            None => Ok(()),
        }
    }

    /// Takes and judges the write that has just been appended at `index`, and `expires` then. Unless it
    /// is new, it stays a suspect until it's [judged](Self::judge) to be, or is [dropped](Self::handle_drop).
    pub fn push(
        &mut self,
        now: Instant,
        (index, expires): (u64, Instant),
        write: &Candidate,
        cell: &mut impl Cell,
    ) -> Verdict {
        let overtaken_from = write.kept_for.map(|age| expires.max(write.came) - age);
        if let Some(time) = overtaken_from {
            self.read_back_to(time, || cell.log());
        }
        let has_others = self.push_unjudged(now, (index, expires), write);
        let Candidate { slot: Some(slot), policy, .. } = *write else { return Verdict::New };
        if policy.tells_of_drops {
            self.open_own_try(write);
        }
        if !has_others && self.stalled.is_empty() {
            return Verdict::New;
        }
        self.suspects.insert(index, Suspect { slot, policy, overtaken_from });
        self.has_news = true;
        self.judge(now, index, cell)
    }

    /// The indexes and slots of the suspects, in the order of the log.
    pub fn suspects(&self) -> impl Iterator<Item = (u64, usize)> {
        self.suspects.iter().map(|(&index, it)| (index, it.slot))
    }

    /// Whether the verdict on a suspect may have changed since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news) && !self.suspects.is_empty()
    }

    /// Judges the write at `index` again. It's no longer a suspect once it is new.
    pub fn judge(&mut self, now: Instant, index: u64, cell: &mut impl Cell) -> Verdict {
        let (Some(&Suspect { policy, overtaken_from, .. }), Some(place)) =
            (self.suspects.get(&index), self.attempts.place_of(index))
        else {
            self.suspects.remove(&index);
            return Verdict::New;
        };
        let by_retries = overtaken_from.map(|from| self.compare_kept(place, policy, from, cell));
        let mut verdict = match (self.compare(now, place, policy, cell), by_retries) {
            (Verdict::New, Some(verdict)) | (_, Some(verdict @ Verdict::Ambiguous(_))) => verdict,
            (verdict, _) => verdict,
        };
        let ids = self.attempts.attempts()[place].0.ids;
        if matches!(ids, IdStyle::Opening | IdStyle::Reused) && !policy.is_broadcast {
            verdict = self.keep_order(place, verdict);
        }
        if verdict == Verdict::New {
            self.suspects.remove(&index);
        }
        verdict
    }

    /// Ends the suspicion of a write that is being dropped for `reason`, and gives the reason to log.
    /// That of a repeat comes with the write that it repeats.
    pub fn handle_drop(
        &mut self,
        now: Instant,
        (index, reason): (u64, DropReason),
        cell: &mut impl Cell,
    ) -> (DropReason, Option<u64>) {
        let verdict = self.judge(now, index, cell);
        self.suspects.remove(&index);
        match verdict {
            Verdict::New => (reason, None),
            Verdict::WaitBehind | Verdict::Unanswerable => (DropReason::IdInUse, None),
            Verdict::Ambiguous(of) | Verdict::WaitFor(of) => (DropReason::Duplicate, Some(of)),
        }
    }

    /// Takes a write without judging it, as one that is logged only for the record. It holds back its
    /// repeats like any other. Says whether its command has other attempts.
    pub fn push_unjudged(
        &mut self,
        now: Instant,
        (index, expires): (u64, Instant),
        write: &Candidate,
    ) -> bool {
        assert!(self.is_judging(), "only a leader appends");
        let (host, overlaps_until) = (Some(write.host), Some(now));
        let seen = Seen { host, overlaps_until, ..Seen::inherited(write.came, expires) };
        self.append(Attempt { index, ..write.attempt }, seen)
    }

    /// Refuses a write that a fault has held up for so long that a leader before the one of index
    /// `first` may have run and settled its retry. Any id counts, since its address may run once.
    fn check_not_overtaken(
        &mut self,
        write: &Candidate,
        first: u64,
        (cutoff, retry_gap): (Instant, Duration),
        cell: &impl Cell,
    ) -> Result<(), DropReason> {
        self.read_back_to(cutoff, || cell.log());
        let inherited =
            self.attempts_at(&write.attempt.command).take_while(|it| it.0.index < first);
        let equal = inherited.filter(|it| it.0.controller == write.attempt.controller);
        let last = equal.map(|it| it.1.expires).max();
        if last >= Some(cutoff + TIMEOUT_MIN) {
            Err(DropReason::Duplicate)
        } else if last.max(cell.unread_history_expires()) >= Some(cutoff + retry_gap) {
            Err(DropReason::Held)
        } else {
            Ok(())
        }
    }

    /// Judges the write at `place` by the equal ones before it, newest first.
    fn compare(
        &mut self,
        now: Instant,
        place: usize,
        policy: Policy,
        cell: &mut impl Cell,
    ) -> Verdict {
        let (write, Seen { came, .. }) = self.attempts.attempts()[place];
        let is_equal = |it: &&Link| {
            (it.place as usize) < place && (it.transaction == write.transaction || policy.runs_once)
        };
        let equal = Vec::from_iter(self.links(&write.command).iter().filter(is_equal).copied());
        let mut verdict = Verdict::New;
        for earlier in equal.into_iter().rev() {
            let (original, seen) = self.attempts.at_mut(earlier.place as usize);
            if !holds_back((original, seen), (&write, came), policy)
                || cell.share_device(original, &write) == Some(false)
            {
                continue;
            }
            if !policy.runs_once && std::mem::take(&mut seen.is_ignored) {
                let index = original.index;
                self.attempts.learn(Statement::Receipts(Receipts::of(index, Receipt::TimedOut)));
                self.timed_out.push(index);
                continue;
            }
            let may_get_receipt = seen.receipt != ReceiptQuery::NoneToGive;
            match original.state {
                AttemptState::Pending if policy.runs_once => {
                    let is_given_up = may_get_receipt && seen.came + TIMEOUT_MIN <= came;
                    if is_given_up || original.connection == write.connection {
                        seen.overlaps_until = Some(now.max(came));
                    }
                    if is_given_up {
                        seen.receipt = ReceiptQuery::NoneToGive;
                        cell.give_up(original);
                    }
                    return Verdict::WaitFor(original.index);
                }
                AttemptState::Pending => return Verdict::WaitFor(original.index),
                AttemptState::Forwarded(answer)
                    if may_get_receipt
                        && (answer == Answer::Unknown || !is_overtaken_try(original, &write))
                        && cell.can_ask(original) =>
                {
                    if !matches!(seen.receipt, ReceiptQuery::Asked(until) if came <= until) {
                        seen.receipt = ReceiptQuery::Asked(now.max(came));
                        cell.ask(original);
                    }
                }
                // This leader's line may be about to prove that its controller let it time out.
                AttemptState::Forwarded(Answer::Unknown)
                    if !policy.runs_once && seen.host.is_some() => {}
                _ => return Verdict::Ambiguous(original.index),
            }
            verdict = Verdict::WaitFor(original.index);
        }
        verdict
    }

    /// Judges an undated write by its possible retries: the equal writes that came on other connections
    /// while the network may have kept it, and so expire after `from`. They may well be settled.
    fn compare_kept(
        &self,
        place: usize,
        policy: Policy,
        from: Instant,
        cell: &impl Cell,
    ) -> Verdict {
        let write = &self.attempts.attempts()[place].0;
        let id = |it: &Attempt| (it.transaction, it.connection.2);
        let earlier = self.attempts_at(&write.command).take_while(|it| it.0.index < write.index);
        let retries = earlier.filter(|(it, seen)| {
            from < seen.expires
                && it.may_have_run()
                && it.connection != write.connection
                && (policy.runs_once || id(it) == id(write))
                && cell.share_device(it, write) != Some(false)
        });
        match retries.map(|(it, _)| (it.state == AttemptState::Pending, it.index)).min() {
            None => Verdict::New,
            Some((true, of)) => Verdict::WaitFor(of),
            Some((false, of)) => Verdict::Ambiguous(of),
        }
    }

    /// Under a fixed id a station pairs replies by their order, so a write that is pipelined behind a
    /// repeat must share its end.
    fn keep_order(&mut self, place: usize, verdict: Verdict) -> Verdict {
        let (write, Seen { came, .. }) = self.attempts.attempts()[place];
        let key = (write.connection, write.index);
        if verdict != Verdict::New {
            self.stalled.insert(key);
            return verdict;
        }
        self.stalled.remove(&key);
        let ahead = self.stalled.range((write.connection, 0)..key).next_back();
        let ahead = ahead.and_then(|it| self.attempts.place_of(it.1));
        match ahead.map(|it| &self.attempts.attempts()[it]).filter(|(it, seen)| {
            it.transaction == write.transaction && came < seen.came + TIMEOUT_MIN
        }) {
            None => Verdict::New,
            Some((it, _)) if it.state == AttemptState::Pending => Verdict::WaitBehind,
            Some(_) => Verdict::Unanswerable,
        }
    }
}

/// Whether an equal write may be the same command as one that is ahead of it in the log.
fn holds_back(
    (original, seen): (&Attempt, &Seen),
    (write, came): (&Attempt, Instant),
    policy: Policy,
) -> bool {
    let window =
        if original.ids.has_ids() || policy.runs_once { RETRY_WINDOW } else { SHORT_WINDOW };
    let age = came.since(seen.came);
    // No timeout is that short. But a station with ids of its own sends one again only in a retry,
    // which a healing cut can deliver along with its original.
    let is_pipelined = original.connection == write.connection
        && !(original.ids.has_ids() || policy.runs_once)
        && age < TIMEOUT_MIN
        && write.earliest.0.abs_diff(original.earliest.0) < TIMEOUT_MIN.as_micros() as u64;
    let is_unsettled = match original.state {
        AttemptState::Replayed => false,
        AttemptState::TimedOut => policy.runs_once,
        // A retry can outrun a write that a fault has held up, and be settled before that is logged.
        AttemptState::Over { may_have_run } => {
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
        AttemptState::Pending | AttemptState::InDoubt | AttemptState::Forwarded(_) => true,
    };
    is_unsettled && !is_pipelined && age < policy.shorten(window)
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
