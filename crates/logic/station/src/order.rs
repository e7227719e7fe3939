//! Which of a connection's requests may go on, and their ends.
//!
//! A request that is *released* can go to any leader, which needs to know nothing of these rules.
//!
//! - A poll waits until its connection's earlier writes have ended. Once such a write is past its
//!   deadline with no answer, only polls of its registers go on waiting, until it has timed out and
//!   is out of transit.
//! - A write waits briefly for its connection's earlier polls, and longer for those of its registers.
//!   If it passes one of those, the poll's answer might show its effect. So that poll waits, and is
//!   given up unless the write is dropped. It then goes first, if no earlier write keeps it back.
//!   No write passes a poll that came while the node had no quorum, or that slow commits may have
//!   kept back. Nor does one pass a lone poll if it would by then be too late for its own answer.
//! - Polls that the loop has deferred get only the brief wait, from when the write is read. A loop that
//!   can't fit them in by then would leave the write too little time.
//! - While polls gather, they seldom end within the brief wait. A write spends the last of it, up to
//!   one gap, at the leader, where it's committed meanwhile.
//! - Writes never pass each other, and neither do polls.

use std::time::Duration;

use qgate_chain::IdStyle;
use qgate_chain::WallTime;
use qgate_device::Meaning;
use qgate_modbus::Span;
use qgate_types::{DELAY_MAX, Delivery, Instant, Now, Reply, Timing};

use crate::entry::{FrameEntry, FrameState, OpenPoll, Phase, Told, WaitingWrite, WriteEffect};
use crate::ring::FrameRing;
use crate::{Access, Admitted, Header, LateAt, Session, Station, Way, WriteTerms};

/// What a write that passes a poll needs for its commit and its answer's way back.
const PASSING_MARGIN: Duration = Duration::from_millis(15);
/// What a write that has just committed, and the poll behind it, need at a prompt controller.
const LOOK_AHEAD: Duration = Duration::from_millis(2);
/// Bounds the work for each answer. Only a station with ids has a deeper pipeline, and it needs no excuse.
const EXCUSED_MAX: usize = 32;

/// What a release goes by: the time, the controller's settings and the state of its cell.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// The time.
    pub now: Instant,
    /// The controller's deadline. It has a gap for polls if those gather for it.
    pub timing: Timing,
    /// How long a poll may wait its turn, and how long the controller may take to answer.
    pub timeout: Duration,
    /// The longest that a packet may lie in the network on its way there.
    pub transit_max: Duration,
    /// The node lacks a leader or a quorum, so no write passes a poll of its registers.
    pub is_stranded: bool,
    /// Nor does one before this.
    pub spares_polls_until: Instant,
}

/// A request that waits no longer.
#[derive(Debug)]
pub enum Release<'a> {
    /// It ends with [`Session::end_poll`], unless it is given up first.
    Poll(ReleasedPoll<'a>),
    /// It ends with [`Session::end_write`].
    Write(ReleasedWrite<'a>),
    /// The poll with this number has ended without an answer.
    GivenUp(u32),
}

/// A poll for the cell's current route.
#[derive(Clone, Copy, Debug)]
pub struct ReleasedPoll<'a> {
    /// What names it.
    pub header: Header,
    /// Its PDU.
    pub pdu: &'a [u8],
    /// That of its controller when it came.
    pub meaning: Meaning,
    /// Whether a route that it has left should still answer it. The new route's answer could come
    /// too late, and that one can't be older than an earlier poll's.
    pub is_lasting: bool,
    /// A write of its connection waits for it.
    pub is_awaited: bool,
}

/// A write for the log.
#[derive(Clone, Copy, Debug)]
pub struct ReleasedWrite<'a> {
    /// What names it.
    pub header: Header,
    /// Its PDU, which isn't empty.
    pub pdu: &'a [u8],
    /// Who sent it.
    pub station: &'a Station,
    /// What its connection's ids show of it.
    pub style: IdStyle,
    /// Whether it may run.
    pub terms: WriteTerms,
    /// How it came.
    pub way: Way,
    /// A time no later than its arrival for the deadline, and one no earlier for the record.
    pub arrival: Now,
    /// By how much the record's time may be too late, if that is enough to mislead a search.
    pub early_ms: u32,
    /// When it most likely came, from which its wait is reported.
    pub came_at: Instant,
    /// Nothing proves when it was sent.
    pub is_undated: bool,
    /// When it was read.
    pub taken_at: Instant,
    /// It may be committed at once, but must not leave for its controller until then.
    pub not_before: Instant,
    /// From when its reply is kept back.
    pub late_at: LateAt,
    /// The gate has held it up for less than any timeout if its answer comes before this.
    pub prompt_until: Instant,
    /// The verdict on its answer, if its station has left already.
    pub verdict: Option<Delivery>,
    /// Whether an heir of its connection may get it too.
    pub is_noted: bool,
    /// If a former holder has had it logged, its index, and from when its station may soon give up.
    pub logged: Option<(u64, Instant)>,
}

/// A poll that has ended.
#[derive(Clone, Copy, Debug)]
pub struct EndedPoll {
    /// What names it.
    pub header: Header,
    /// From when its answer is kept back. If that time has come, its station gets silence.
    pub late_at: LateAt,
}

/// Tells the time, and brings `due_at` forward to when time alone would change an answer.
struct Alarm<'a> {
    now: Instant,
    due_at: &'a mut Instant,
}

impl Session {
    /// The next request that waits no longer. Once there is none, `due_at` is no later than the
    /// moment when time alone would bring one.
    pub fn release(&mut self, outlook: &Outlook, due_at: &mut Instant) -> Option<Release<'_>> {
        let (ring, mut alarm) = (&mut self.ring, Alarm { now: outlook.now, due_at });
        if let Some(oldest) = ring.oldest_poll() {
            // It has one timeout for its turn, and another for the answer. One that waits in a
            // pipeline which moves isn't abandoned.
            let from = self.answered_at.max(ring[oldest].came_from + outlook.timing.deadline);
            if alarm.has_come(from + outlook.timeout + outlook.timeout) {
                ring.set(oldest, FrameState::LostPoll);
            }
        }
        let write = ring.first(Phase::WaitingWrite);
        if !ring.has(Phase::LostPoll)
            && !self.defers_polls
            && let Some(poll) = ring.first(Phase::WaitingPoll)
            && write.is_none_or(|write| poll < write)
            && ring.released_writes().all(|it| alarm.has_come(ring.kept_back_until(poll, it)))
        {
            if !ring.is_passed(poll) {
                return Some(Release::Poll(release_poll(&mut self.ring, poll)));
            }
            ring.set(poll, FrameState::LostPoll);
        }
        if let Some(lost) = ring.first(Phase::LostPoll) {
            self.end_in_silence(lost, false);
            return Some(Release::GivenUp(self.ring[lost].header.number));
        }
        self.release_write(write?, outlook, alarm).map(Release::Write)
    }

    /// Ends a released poll with its controller's answer, or with [`Reply::Silence`] or
    /// [`Reply::Ignored`]. Does nothing if the poll has ended, or is about to be given up.
    pub fn end_poll(
        &mut self,
        now: Instant,
        number: u32,
        answer: Result<&[u8], &Reply>,
        worked_us: u32,
    ) -> Option<EndedPoll> {
        let ring = &mut self.ring;
        let place = ring.place_of(number)?;
        if ring[place].state.phase() != Phase::ReleasedPoll {
            return None;
        } else if ring.is_passed(place) {
            ring.set(place, FrameState::LostPoll);
            return None;
        }
        let entry = &mut ring[place];
        entry.late_at.excuse(now, worked_us);
        let ended = EndedPoll { header: entry.header, late_at: entry.late_at };
        match answer {
            Ok(pdu) if !ended.late_at.has_come(now) => {
                entry.pdu.clear();
                entry.pdu.extend_from_slice(pdu);
                ring.set(place, FrameState::Answered(Told::Answer));
            }
            _ => self.end_in_silence(place, answer == Err(&Reply::Ignored)),
        }
        if answer.is_ok() {
            self.answered_at = now;
        }
        self.excuse_waiting(now, worked_us);
        Some(ended)
    }

    /// Ends a released write, whose reply is kept back from `late_at` on. Unless it is known whether
    /// it `has_run`, it goes on keeping polls back. Says when it came and how it was taken on.
    pub fn end_write(
        &mut self,
        number: u32,
        (reply, late_at): (Reply, Instant),
        has_run: Option<bool>,
    ) -> (Instant, Admitted) {
        let place = self.ring.place_of(number).expect("a write stays until its end");
        let FrameState::ProposedWrite(effect, admitted) = self.ring[place].state else {
            unreachable!("a write ends once, and only after its release");
        };
        if let Some(has_run) = has_run.filter(|_| effect.has_passed) {
            self.follow_passing(place, has_run);
        }
        let entry = &mut self.ring[place];
        entry.late_at.at = late_at;
        let came_from = entry.came_from;
        match self.settings.tell(reply, entry.pdu[0]) {
            // A station that has sent its FIN still gets it, in case it only half closed.
            Some((told, pdu)) => {
                entry.pdu = pdu;
                self.ring.set(place, FrameState::Answered(told));
            }
            None if has_run.is_some() => self.end_in_silence(place, false),
            None => {
                self.note_silence(place, false);
                self.ring.set(place, FrameState::WriteInDoubt(effect));
            }
        }
        (came_from, admitted)
    }

    /// Whether a poll may take its answer from a route that it has left. The answer of the `same_server`
    /// to an earlier copy must not pass the polls ahead of it. Another's may be newer than what the new
    /// route has read for a later poll.
    pub fn takes_old_answer(&self, number: u32, same_server: bool) -> bool {
        let Some(place) = self.ring.place_of(number) else { return false };
        let FrameState::ReleasedPoll(poll) = self.ring[place].state else { return false };
        same_server && self.ring.oldest_poll() == Some(place)
            || poll.came_alone && !poll.is_followed
    }

    /// Notes that the requests which it holds back have waited so long for their controller.
    pub fn excuse_waiting(&mut self, now: Instant, worked_us: u32) {
        if self.holds_back() {
            self.ring
                .amend(Phase::WaitingPoll, EXCUSED_MAX, |it| it.late_at.excuse(now, worked_us));
            self.ring.amend(Phase::WaitingWrite, EXCUSED_MAX, |it| {
                it.late_at.excuse(now, worked_us);
                if let FrameState::WaitingWrite(WaitingWrite { prompt_until, .. }) = &mut it.state {
                    *prompt_until = *prompt_until + Duration::from_micros(worked_us.into());
                }
            });
        }
    }

    /// Has every open poll released again, since it must go another way.
    pub fn reroute(&mut self) {
        while let Some(place) = self.ring.first(Phase::ReleasedPoll) {
            self.ring.set(place, FrameState::WaitingPoll(*self.ring[place].poll()));
        }
    }

    /// Notes that the node has its quorum back. No write will pass the polls that are open.
    pub fn spare_open_polls(&mut self) {
        for phase in [Phase::ReleasedPoll, Phase::WaitingPoll] {
            self.ring.amend(phase, usize::MAX, |it| it.poll_mut().was_stranded = true);
        }
    }

    /// Whether it has a request that is yet to be released or given up.
    pub fn holds_back(&self) -> bool {
        self.ring.has(Phase::WaitingPoll)
            || self.has_waiting_write()
            || self.ring.has(Phase::LostPoll)
    }

    /// Whether it has a write that is yet to be released.
    pub fn has_waiting_write(&self) -> bool {
        self.ring.has(Phase::WaitingWrite)
    }

    /// When each of those had come.
    pub fn waiting_writes(&self) -> impl Iterator<Item = WallTime> {
        self.ring.places(Phase::WaitingWrite).filter_map(|it| match &self.ring[it].state {
            FrameState::WaitingWrite(write) => Some(write.arrival.wall),
            _ => None,
        })
    }

    /// Gives up the polls that the loop has deferred, and says whether there were any.
    pub fn give_up_deferred_polls(&mut self) -> bool {
        let has_any = self.defers_polls && self.ring.has(Phase::WaitingPoll);
        while let Some(place) = self.ring.first(Phase::WaitingPoll).filter(|_| has_any) {
            self.ring.set(place, FrameState::LostPoll);
        }
        has_any
    }

    /// How many of its polls have yet to end.
    pub fn open_polls(&self) -> usize {
        self.ring.open() - self.ring.open_writes()
    }

    /// Forgets the writes in doubt that can keep no poll back any longer.
    pub(crate) fn forget_timed_out(&mut self, now: Instant) {
        let (mut cursor, ring) = (self.ring.cursor(Phase::WriteInDoubt), &mut self.ring);
        let oldest_poll = ring.oldest_poll().unwrap_or(usize::MAX);
        while let Some(place) = cursor.next(ring) {
            let WriteEffect { times_out_at, has_passed, .. } = *ring[place].effect();
            if now >= times_out_at && !(has_passed && oldest_poll < place) {
                ring.set(place, FrameState::Settled);
            }
        }
    }

    fn release_write(
        &mut self,
        place: usize,
        outlook: &Outlook,
        alarm: Alarm<'_>,
    ) -> Option<ReleasedWrite<'_>> {
        let FrameState::WaitingWrite(write) = self.ring[place].state else {
            unreachable!("it waits")
        };
        let (has_passed, not_before) = match self.ring.oldest_poll().is_some_and(|it| it < place) {
            true => pass_polls(self, (place, &write), outlook, alarm)?,
            false => (false, Instant(0)),
        };
        let deadline = write.arrival.instant + outlook.timing.deadline;
        let times_out_at = deadline + outlook.timeout.max(outlook.transit_max);
        let effect = WriteEffect { deadline, times_out_at, has_passed };
        self.ring.set(place, FrameState::ProposedWrite(effect, write.admitted));
        let FrameEntry { header, style, came_at, late_at, ref pdu, .. } = self.ring[place];
        let WaitingWrite { terms, way, arrival, early_ms, is_undated, prompt_until, .. } = write;
        Some(ReleasedWrite {
            header,
            pdu,
            station: &self.station,
            style,
            terms,
            way,
            arrival,
            early_ms,
            came_at,
            is_undated,
            taken_at: write.admitted.at,
            not_before,
            late_at,
            prompt_until,
            verdict: write.verdict,
            is_noted: arrival.instant < self.input.noted_until,
            logged: self.input.legacy.as_ref().and_then(|it| {
                Some((it.index_of(header.number)?, it.heard_at + self.freshness.proof().limit()))
            }),
        })
    }

    /// Gives up the polls that a write has passed if it `has_run`. Otherwise they go first from now on.
    #[cold]
    fn follow_passing(&mut self, write: usize, has_run: bool) {
        let ring = &mut self.ring;
        for poll in Vec::from_iter(ring.polls().take_while(|&it| it < write)) {
            if !has_run {
                ring[poll].poll_mut().has_waited_in_vain = true;
            } else if shows_in(&ring[write], &ring[poll]) {
                ring.set(poll, FrameState::LostPoll);
            }
        }
    }
}

fn release_poll(ring: &mut FrameRing, place: usize) -> ReleasedPoll<'_> {
    if let Some(oldest) = ring.first(Phase::ReleasedPoll) {
        ring[oldest].poll_mut().is_followed = true;
    }
    let poll @ OpenPoll { meaning, came_alone, .. } = *ring[place].poll();
    ring.set(place, FrameState::ReleasedPoll(poll));
    let FrameEntry { header, late_at, ref pdu, .. } = ring[place];
    let (is_lasting, is_awaited) = (late_at.is_set() && came_alone, ring.has(Phase::WaitingWrite));
    ReleasedPoll { header, pdu, meaning, is_lasting, is_awaited }
}

/// Whether a write behind open polls passes one of its registers, unless it must wait. Also says until
/// when it must then wait at the leader.
fn pass_polls(
    Session { ring, defers_polls, .. }: &Session,
    (place, write): (usize, &WaitingWrite),
    Outlook { timing, is_stranded, spares_polls_until, .. }: &Outlook,
    mut alarm: Alarm<'_>,
) -> Option<(bool, Instant)> {
    let (arrival, cutoff) = (write.arrival.instant, write.arrival.instant + timing.cutoff());
    let until = |waits_out, wait| if waits_out { cutoff } else { arrival + wait };
    let polite_until = until(write.waits_out_other_polls, timing.wait_for_other_polls());
    let mut patient_until = until(write.waits_out_own_polls, timing.wait_for_polls());
    if write.terms.access != Access::Write {
        return Some((false, polite_until));
    }
    let mut earlier = ring.polls().take_while(|&it| it < place);
    let Some(poll) = earlier.find(|&it| shows_in(&ring[place], &ring[it])) else {
        // Only its poll's end can save a write that waits until its cutoff.
        let head_start = if polite_until < cutoff { timing.poll_gap } else { Duration::ZERO };
        return alarm.has_come(polite_until - head_start).then_some((false, polite_until));
    };
    // After its cutoff it can only be dropped.
    if alarm.has_come(cutoff) {
        return Some((false, polite_until));
    }
    let mut unreleased = ring.places(Phase::WaitingPoll).take_while(|&it| it < place);
    if *defers_polls
        && !write.waits_out_own_polls
        && unreleased.any(|it| shows_in(&ring[place], &ring[it]))
    {
        patient_until = patient_until.min(write.admitted.at + timing.wait_for_other_polls());
    }
    let OpenPoll { was_stranded, has_waited_in_vain, .. } = *ring[poll].poll();
    let is_free = ring.released_writes().all(|it| it > poll);
    let is_spared = *is_stranded || was_stranded || has_waited_in_vain && is_free;
    if !is_free {
        // Only a sweep sees that the write ahead of the poll is slow to commit.
        alarm.has_come(patient_until - LOOK_AHEAD);
    }
    let may_pass = !is_spared && alarm.has_come(patient_until.max(*spares_polls_until));
    may_pass.then_some((true, polite_until))
}

/// Whether the write that is about to enter the ring waits until its cutoff for polls of other
/// registers, and for those of its own.
pub(crate) fn waits_out_polls(
    ring: &FrameRing,
    (header, style, late_at): (Header, IdStyle, LateAt),
    arrival: Instant,
    timing: &Timing,
) -> (bool, bool) {
    let Some(poll) = ring.oldest_poll().filter(|_| ring.polls().nth(1).is_none()) else {
        return (false, false);
    };
    // Only a poll's reply shows that the wait was the device's, so passing a lone one may be futile.
    let is_futile = |wait| late_at.has_come(arrival + wait + PASSING_MARGIN);
    // Passing a poll under its own id costs both their answers, however long its station waits.
    let stays_behind = style != IdStyle::Rtu
        && ring[poll].header.transaction == header.transaction
        && timing.wait_for_polls() + PASSING_MARGIN >= DELAY_MAX;
    (is_futile(timing.wait_for_other_polls()), stays_behind || is_futile(timing.wait_for_polls()))
}

/// Whether a poll's answer might show a write's effect.
fn shows_in(write: &FrameEntry, poll: &FrameEntry) -> bool {
    let overlaps = |changed| Span::read_by(&poll.pdu).is_some_and(|read| read.overlaps(&changed));
    // Unit 0 may be a broadcast.
    (write.header.unit == poll.header.unit || write.header.unit == 0)
        && Span::changed_by(&write.pdu).is_none_or(overlaps)
}

/// Polls are released in order, so those that wait are the newest.
impl FrameRing {
    pub(crate) fn oldest_poll(&self) -> Option<usize> {
        self.first(Phase::ReleasedPoll).or(self.first(Phase::WaitingPoll))
    }

    pub(crate) fn open_writes(&self) -> usize {
        self.count(Phase::WaitingWrite) + self.count(Phase::ProposedWrite)
    }

    fn polls(&self) -> impl Iterator<Item = usize> {
        self.places(Phase::ReleasedPoll).chain(self.places(Phase::WaitingPoll))
    }

    /// Those that may yet reach their controller.
    fn released_writes(&self) -> impl Iterator<Item = usize> {
        self.places(Phase::ProposedWrite).chain(self.places(Phase::WriteInDoubt))
    }

    fn has_passed(&self, write: usize, poll: usize) -> bool {
        self[write].effect().has_passed && poll < write && shows_in(&self[write], &self[poll])
    }

    fn is_passed(&self, poll: usize) -> bool {
        self.released_writes().any(|write| self.has_passed(write, poll))
    }

    /// Until when a released write keeps back a poll.
    fn kept_back_until(&self, poll: usize, write: usize) -> Instant {
        let WriteEffect { deadline, times_out_at, .. } = *self[write].effect();
        match write < poll {
            true if shows_in(&self[write], &self[poll]) => times_out_at,
            true => deadline,
            false if self.has_passed(write, poll) => times_out_at,
            false => Instant::default(),
        }
    }
}

impl Alarm<'_> {
    fn has_come(&mut self, time: Instant) -> bool {
        if self.now < time {
            *self.due_at = time.min(*self.due_at);
        }
        time <= self.now
    }
}
