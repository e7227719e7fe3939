//! The second connection that a slow controller gets without `max_connections`.
//!
//! It carries the polls of the stations that haven't written, so that no write waits one out. A
//! writer's own polls stay with its writes, since they may feed a watchdog.
//!
//! The controller must first pass a trial, made with probes alone:
//!
//! 1. It answers on a second connection and a third, and keeps the first. The third is then left free
//!    for a successor, or for a cut-off node's polls. With a source address, it may turn that one away.
//! 2. It answers probes on both connections at the same time. A gateway to a serial line would keep
//!    a write behind a poll, and run it late.
//!
//! Some devices close their oldest connection for a new one. So the first step begins with nothing in
//! flight, and only while no drive can depend on the first connection.

use std::mem;

use qgate_types::{Instant, WriteSource};
use serde::{Deserialize, Serialize};

use crate::line::channel::{Channel, ChannelMode};
use crate::line::health::Trouble;
use crate::line::onlookers::FAILURES_MAX;
use crate::line::pollers::has_poll;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_MAX, RETEST_AFTER};
use crate::request::Accepts;

const SERVE: ChannelMode = ChannelMode::Serve(Accepts::Readers(SocketId::POLLS.0), None);
/// One stall of this node can make two answers seem to come together.
const PROOFS_MIN: u8 = 2;
/// Probes that come late in a scan are answered too soon to show anything.
const ROUNDS_MAX: u8 = 3 * PROOFS_MIN;

pub(crate) struct Readers {
    pub(crate) channel: Channel,
    /// The third connection, which lasts until it has been answered.
    pub(crate) spare: Channel,
    state: State,
    /// When the present connection was asked for.
    since: Instant,
    room: Room,
    /// The rounds of probes on the present connection, and all that were answered together.
    rounds: u8,
    proofs: u8,
    /// How many connections in a row have not served for long.
    failures: u32,
    retry_at: Instant,
}

/// What a trial has shown. It goes along with a drive's connection, beside which no trial may be risked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vetting {
    room: Room,
    proofs: u8,
}

/// What the device last did with further connections.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Room {
    /// It may close the first for one.
    Unknown,
    /// It left one unread. It may be full, or may have stalled and yet close the first for the next.
    Silent,
    /// It kept the first, and refused a further one or served only a second.
    Short,
    /// It served three at once.
    Ample,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Closed,
    /// The trial waits for a poll's turn.
    Wanted,
    /// The first connection takes no request before `held_until`.
    Opening {
        held_until: Instant,
        needs_spare: bool,
    },
    /// A round waits for a poll's turn, after the first connection has had so many requests.
    Due {
        requests: u64,
    },
    /// Each connection has a probe, and had given so many answers before.
    Comparing {
        sent_at: Instant,
        answers: [u64; 2],
        first_at: Option<Instant>,
    },
    Serving,
}

impl Readers {
    pub(crate) fn new() -> Self {
        Self {
            channel: Channel::new(SocketId::POLLS),
            spare: Channel::new(SocketId(SocketId::POLLS.0 + 1)),
            state: State::Closed,
            since: Instant::default(),
            room: Room::Unknown,
            rounds: 0,
            proofs: 0,
            failures: 0,
            retry_at: Instant::default(),
        }
    }

    pub(crate) fn vetting(&self) -> Vetting {
        Vetting { room: self.room, proofs: self.proofs }
    }

    pub(crate) fn take_vetting(&mut self, theirs: Vetting) {
        if theirs.room != Room::Unknown {
            (self.room, self.proofs) = (theirs.room, theirs.proofs);
        }
    }

    /// Whether it has no connection, and no cause for one.
    pub(crate) fn is_at_rest(&self, step: &Step<'_>) -> bool {
        self.state == State::Closed && !self.is_worth_opening(step)
    }

    /// What is left for the connection for writes, unless that is everything.
    pub(crate) fn leaves(&self, step: &Step<'_>, writes: &Channel) -> Option<Accepts> {
        match self.state {
            State::Serving => (!step.profile.keeps_polls_with_writes()).then_some(Accepts::Writers),
            _ => self.has_turn(step, writes).then_some(Accepts::Writes),
        }
    }

    /// Whether the device may be about to close the connection for writes, and lose any request on it.
    pub(crate) fn holds_first(&self, now: Instant) -> bool {
        matches!(self.state, State::Opening { held_until, .. } if now < held_until)
    }

    pub(crate) fn drive(
        &mut self,
        step: &mut Step<'_>,
        (is_wanted, source): (bool, WriteSource),
        writes: &mut Channel,
    ) {
        if self.is_at_rest(step) {
            return;
        }
        let lacks_source = source == WriteSource::Own;
        // A device may wait for its last client to go.
        let is_idle = self.channel.idle_since() != Instant::NEVER;
        let is_wanted = is_wanted
            && is_allowed(step)
            && step.profile.speed.is_slow()
            && !(step.profile.hangs_up.is_some() && is_idle)
            && !(lacks_source && step.profile.may_be_full);
        if matches!(self.state, State::Closed | State::Wanted) {
            self.state = match is_wanted && source != WriteSource::Pending {
                true => self.prepare(step, writes, lacks_source),
                false => State::Closed,
            };
        }
        if !matches!(self.state, State::Closed | State::Wanted) {
            match self.advance(step, is_wanted, writes) {
                Some(state) => self.state = state,
                None => self.give_up(step, is_wanted, writes),
            }
        }
        step.profile.has_newcomer = matches!(self.state, State::Opening { .. });
        step.profile.has_readers = self.state == State::Serving;
    }

    pub(crate) fn close(&mut self, step: &mut Step<'_>) {
        if mem::replace(&mut self.state, State::Closed) != State::Closed {
            self.channel.close(step);
            self.spare.close(step);
        }
        let Profile { may_be_full, has_newcomer, has_readers, .. } = &mut *step.profile;
        (*may_be_full, *has_newcomer, *has_readers) = Default::default();
    }

    pub(crate) fn wake_at(&self, now: Instant, profile: &Profile) -> Instant {
        let own = match self.state {
            State::Closed | State::Wanted => return Instant::NEVER,
            State::Opening { held_until, needs_spare } => {
                let mode = if needs_spare { SERVE } else { ChannelMode::Rest };
                let spare_at = self.spare.wake_at(now, profile, mode);
                [held_until, answers_due_at(self.since, profile), spare_at]
            }
            State::Comparing { sent_at, .. } => [answers_due_at(sent_at, profile); 3],
            State::Due { .. } | State::Serving => [Instant::NEVER; 3],
        };
        let coming = own.into_iter().filter(|&at| at > now);
        coming.fold(self.channel.wake_at(now, profile, SERVE), Instant::min)
    }

    fn is_worth_opening(&self, step: &Step<'_>) -> bool {
        let speed = &step.profile.speed;
        speed.is_slow()
            && (self.proofs >= PROOFS_MIN || costs_writes(step))
            && step.now >= self.retry_at
            // A new connection's first answer can take two scans, and requests wait no longer for it.
            && speed.answer_patience() < ACK_DELAY_MAX.min(step.settings().timeout / 2)
            && is_allowed(step)
    }

    /// Whether the trial's next step goes in place of the next poll, which costs a write no more.
    fn has_turn(&self, step: &Step<'_>, writes: &Channel) -> bool {
        let is_due = match self.state {
            State::Wanted => true,
            State::Due { requests } => requests_of(writes) > requests,
            _ => false,
        };
        is_due && !step.queue().has_writes() && is_settled(step, writes)
    }

    fn takes_turn(&self, step: &Step<'_>, writes: &Channel) -> bool {
        self.has_turn(step, writes)
            && writes.idle_since() != Instant::NEVER
            && step.queue().has_polls()
    }

    fn may_evict(&self) -> bool {
        matches!(self.room, Room::Unknown | Room::Silent)
    }

    fn prepare(&mut self, step: &mut Step<'_>, writes: &Channel, lacks_source: bool) -> State {
        let (now, queue, may_evict) = (step.now, &step.device.queue, self.may_evict());
        let has_drive = queue.writers.are_in_command()
            && writes.connection.as_ref().is_some_and(|it| it.has_written);
        let has_polls = self.state == State::Wanted || queue.has_polls() || has_poll(writes);
        if may_evict && has_drive || !has_polls || !is_settled(step, writes) {
            return State::Closed;
        }
        if may_evict && !self.takes_turn(step, writes) {
            return State::Wanted;
        }
        (self.since, self.rounds, step.profile.has_evicted) = (now, 0, false);
        let held_until =
            if may_evict { now + step.profile.speed.answered_within(false) } else { now };
        let needs_spare = match self.room {
            Room::Unknown => true,
            Room::Silent | Room::Short => lacks_source,
            // A cut-off node may have the third.
            Room::Ample => lacks_source && !has_drive,
        };
        State::Opening { held_until, needs_spare }
    }

    /// Drives the connections. Returns the next state, unless they are to be closed.
    fn advance(
        &mut self,
        step: &mut Step<'_>,
        is_wanted: bool,
        writes: &mut Channel,
    ) -> Option<State> {
        let now = step.now;
        if self.state == State::Serving {
            let mode = if is_wanted { SERVE } else { ChannelMode::Rest };
            // It must not keep a slot that the connection for writes needs.
            let is_in_the_way = writes.connection.as_ref().is_some_and(|it| it.is_unserved());
            return (!is_in_the_way && self.channel.drive_once(step, mode)).then_some(self.state);
        }
        if !(is_wanted && self.has_first(writes) && vet(&mut self.channel, step)) {
            return None;
        }
        let answers = [answers_of(writes), answers_of(&self.channel)];
        match self.state {
            State::Opening { needs_spare, .. } => {
                if needs_spare && !vet(&mut self.spare, step) {
                    return None;
                }
                if answers[1] == 0 || needs_spare && answers_of(&self.spare) == 0 {
                    return (now < answers_due_at(self.since, step.profile)).then_some(self.state);
                }
                self.spare.close(step);
                if needs_spare {
                    self.room = Room::Ample;
                } else if self.room == Room::Silent {
                    self.room = Room::Short;
                }
                step.profile.may_be_full = self.room != Room::Ample;
                self.next_round(step, writes)
            }
            State::Due { .. } if self.takes_turn(step, writes) => {
                writes.send_probe(step);
                self.channel.send_probe(step);
                self.rounds += 1;
                Some(State::Comparing { sent_at: now, answers, first_at: None })
            }
            State::Comparing { sent_at, answers: before, first_at } => {
                let answered = (0..2).filter(|&it| answers[it] > before[it]).count();
                let first_at = first_at.or((answered > 0).then_some(now));
                let Some(first_at) = first_at.filter(|_| answered == 2) else {
                    let state = State::Comparing { sent_at, answers: before, first_at };
                    return (now < answers_due_at(sent_at, step.profile)).then_some(state);
                };
                // Served in turn, the second would take as long again.
                let (first, second) = (first_at.since(sent_at), now.since(first_at));
                if first >= step.timing().fair_chance() / 2 {
                    self.proofs = if second < first / 2 { self.proofs + 1 } else { 0 };
                    if self.proofs == 0 {
                        return None;
                    }
                }
                self.next_round(step, writes)
            }
            state => Some(state),
        }
    }

    /// Whether the connection for writes is the one that the trial began with.
    fn has_first(&self, writes: &Channel) -> bool {
        writes.connection.as_ref().is_some_and(|it| it.opened_at < self.since)
    }

    fn next_round(&mut self, step: &mut Step<'_>, writes: &Channel) -> Option<State> {
        if self.proofs < PROOFS_MIN {
            let requests = requests_of(writes);
            return (self.rounds < ROUNDS_MAX).then_some(State::Due { requests });
        }
        step.profile.health.forget_slowness();
        Some(State::Serving)
    }

    fn give_up(&mut self, step: &mut Step<'_>, was_wanted: bool, writes: &Channel) {
        let now = step.now;
        let is_opening = matches!(self.state, State::Opening { .. });
        if self.state == State::Serving && now >= self.since + RETEST_AFTER {
            self.failures = 0;
        }
        if is_opening && step.profile.has_evicted {
            step.note(Trouble::Evicts);
            self.retry_at = Instant::NEVER;
        } else if was_wanted && (self.state == State::Serving || self.has_first(writes)) {
            // By now it has closed the new connection, or has had the time to close the first.
            let is_refused = self.channel.was_turned_away() || self.spare.was_turned_away();
            let is_ignored = self.channel.connection.is_some()
                && now >= answers_due_at(self.since, step.profile);
            if is_opening && (is_refused || is_ignored) {
                let is_in_doubt = !is_refused && self.may_evict();
                self.room = if is_in_doubt { Room::Silent } else { Room::Short };
            }
            self.retry_at = now + RETEST_AFTER * 4_u32.pow(self.failures);
            self.failures = (self.failures + 1).min(FAILURES_MAX);
        }
        if self.proofs < PROOFS_MIN {
            self.proofs = 0;
        }
        self.close(step);
    }
}

/// Whether a write can't wait out a poll, or has failed to where that leaves it little time.
fn costs_writes(step: &Step<'_>) -> bool {
    let (speed, timing) = (&step.profile.speed, step.timing());
    speed.keeps_taking(timing.fair_chance())
        && (speed.keeps_taking(timing.cutoff() - timing.wire_margin())
            || step.queue().expired_writes > 0)
}

/// Drives a connection that gets its first probe and nothing else. Says whether it's still there.
fn vet(channel: &mut Channel, step: &mut Step<'_>) -> bool {
    let is_asked = requests_of(channel) > 0;
    step.profile.in_flight_elsewhere = if is_asked { usize::MAX } else { 0 };
    let is_there = channel.drive_once(step, SERVE);
    step.profile.in_flight_elsewhere = 0;
    is_there
}

/// A trial ends before its probe times out, which would count against the device.
fn answers_due_at(asked_at: Instant, profile: &Profile) -> Instant {
    asked_at + profile.settings.timeout * 3 / 4
}

fn requests_of(channel: &Channel) -> u64 {
    channel.connection.as_ref().map_or(0, |it| it.requests)
}

fn answers_of(channel: &Channel) -> u64 {
    channel.connection.as_ref().map_or(0, |it| it.answers)
}

/// Whether the connection for writes works, and nothing on it is in doubt.
fn is_settled(step: &Step<'_>, writes: &Channel) -> bool {
    writes.is_clear(step.profile)
        && !step.profile.has_unread_broadcast
        && writes.connection.as_ref().is_some_and(|it| it.is_sound())
}

/// With `settle_ms`, losing the first connection would cost writes.
fn is_allowed(step: &Step<'_>) -> bool {
    let settings = step.settings();
    settings.max_connections.is_none()
        && !settings.gateway
        && settings.settle.is_zero()
        && step.cell.leads
        && step.profile.takes_further_connections()
        && step.profile.can_vet_connections()
}
