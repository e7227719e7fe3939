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
//! While several readers keep waiting for each other, a further trial asks for a connection for each, and
//! for one more. They then get as many as it has served at once, but for that one.
//!
//! Nothing is known of what a device does meanwhile. It may close its oldest connection, stop reading it,
//! or mix its replies up. So a trial begins only while no drive can depend on the first connection, and
//! never shares the device with a station's request. One odd or missing reply ends trials for good.

use std::mem;
use std::time::Duration;

use qgate_types::{Instant, WriteSource};
use serde::{Deserialize, Serialize};

use crate::line::channel::{Channel, ChannelMode};
use crate::line::connection::DeviceConnection;
use crate::line::health::Trouble;
use crate::line::onlookers::FAILURES_MAX;
use crate::line::pollers::has_poll;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_MAX, ACK_DELAY_USUAL, RETEST_AFTER};
use crate::request::Accepts;

/// The most connections that readers get.
const READERS_MAX: usize = 8;
/// One stall of this node can make two answers seem to come together.
const PROOFS_MIN: u8 = 2;
/// Probes that come late in a scan are answered too soon to show anything.
const ROUNDS_MAX: u8 = 3 * PROOFS_MIN;

pub(crate) struct Readers {
    pub(crate) channel: Channel,
    /// The third connection and any beyond it. The first `open` are on trial, or carry polls.
    pub(crate) others: Vec<Channel>,
    open: usize,
    /// None of those is opened for polls before this.
    others_at: Instant,
    slots: Slots,
    state: State,
    /// When the present connection was asked for.
    since: Instant,
    /// How many stray replies the device had given by then.
    strays: u64,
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
    slots: Slots,
}

/// What the device last did with further connections.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Room {
    /// It may close the first for one.
    Unknown,
    /// It left one unread, and may yet close the first. Only a peer of level 7 says this.
    Silent,
    /// It kept the first, and refused a further one or served only a second.
    Short,
    /// It served three at once.
    Ample,
}

/// What trials have shown of how many connections a device takes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Slots {
    /// The most connections beyond two that it has served at once.
    served: usize,
    /// It has failed a trial, and gets no other. If its room is unknown, that was the first.
    are_all: bool,
    /// It turned the rest away, and so keeps those that it has.
    refuses: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Closed,
    /// The trial waits for a poll's turn.
    Wanted,
    /// Each further connection is being made, or has its first probe.
    Opening(Purpose),
    /// The next round waits for a write that has come.
    Due,
    /// Each connection has a probe, and had given so many answers before.
    Comparing {
        sent_at: Instant,
        answers: [u64; 2],
        first_at: Option<Instant>,
    },
    /// A trial has been broken off, and the device may still hold its probes.
    Clearing(Clearing),
    Serving,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Trial,
    /// The trial of a connection for each reader.
    More,
    /// The device has passed.
    Polls,
}

/// The device must answer a probe on the connection for writes, and then stay quiet. Any earlier
/// probe's reply comes out meanwhile, and can't be taken for a station's.
#[derive(Clone, Copy, PartialEq)]
struct Clearing {
    /// Whether the present connection has had that probe.
    is_asked: bool,
    stray_at: Instant,
    /// No reply is expected later than this.
    until: Instant,
}

impl Vetting {
    fn has_failed(self) -> bool {
        self.room == Room::Unknown && self.slots.are_all
    }
}

impl Readers {
    pub(crate) fn new() -> Self {
        Self {
            channel: Channel::new(SocketId::POLLS),
            others: Vec::new(),
            open: 0,
            others_at: Instant::default(),
            slots: Slots::default(),
            state: State::Closed,
            since: Instant::default(),
            strays: 0,
            room: Room::Unknown,
            rounds: 0,
            proofs: 0,
            failures: 0,
            retry_at: Instant::default(),
        }
    }

    pub(crate) fn vetting(&self) -> Vetting {
        Vetting { room: self.room, proofs: self.proofs, slots: self.slots }
    }

    /// The same, if the device has passed or has failed for good.
    pub(crate) fn final_vetting(&self) -> Option<Vetting> {
        (self.proofs >= PROOFS_MIN || self.vetting().has_failed()).then(|| self.vetting())
    }

    pub(crate) fn take_vetting(&mut self, theirs: Vetting) {
        if (theirs.room != Room::Unknown || theirs.has_failed()) && !self.vetting().has_failed() {
            (self.room, self.proofs, self.slots) = (theirs.room, theirs.proofs, theirs.slots);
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

    /// Whether a trial has the device to itself.
    pub(crate) fn holds_first(&self) -> bool {
        use State::*;
        matches!(
            self.state,
            Opening(Purpose::Trial | Purpose::More) | Comparing { .. } | Clearing(_)
        )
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
        if !matches!(self.state, State::Closed | State::Wanted | State::Clearing(_)) {
            match self.advance(step, is_wanted, writes) {
                Some(state) => self.state = state,
                None => self.give_up(step, is_wanted, writes),
            }
        }
        if let State::Clearing(clearing) = self.state {
            self.state = self.clear(step, clearing, writes).map_or(State::Closed, State::Clearing);
        }
        step.profile.has_newcomer =
            matches!(self.state, State::Opening(_) | State::Comparing { .. });
        step.profile.has_readers = self.state == State::Serving;
    }

    pub(crate) fn close(&mut self, step: &mut Step<'_>) {
        if mem::replace(&mut self.state, State::Closed) != State::Closed {
            self.channel.close(step);
            self.close_others(step);
        }
        let Profile { may_be_full, has_newcomer, has_readers, .. } = &mut *step.profile;
        (*may_be_full, *has_newcomer, *has_readers) = Default::default();
    }

    pub(crate) fn wake_at(&self, now: Instant, profile: &Profile, writes: &Channel) -> Instant {
        let own = match self.state {
            State::Closed | State::Wanted => return Instant::NEVER,
            State::Clearing(it) => {
                return Some(it.due_at(profile, writes)).filter(|&at| at > now).unwrap_or(it.until);
            }
            State::Opening(_) | State::Comparing { .. } => [self.answers_due_at(profile)],
            State::Due | State::Serving => [Instant::NEVER],
        };
        let others = (1..).zip(&self.others[..self.open]).filter(|it| !it.1.was_turned_away());
        let others = others.map(|(place, it)| it.wake_at(now, profile, serve(place)));
        let coming = own.into_iter().chain(others).filter(|&at| at > now);
        let first = self.channel.wake_at(now, profile, serve(0));
        // The first may have closed while the others finish their polls, and then isn't dialled.
        let rests = self.state == State::Serving && self.channel.connection.is_none();
        coming.fold(if rests && first <= now { Instant::NEVER } else { first }, Instant::min)
    }

    fn is_worth_opening(&self, step: &Step<'_>) -> bool {
        let speed = &step.profile.speed;
        speed.is_slow()
            && (self.proofs >= PROOFS_MIN || costs_writes(step) || costs_polls(step))
            && step.now >= self.retry_at
            && !self.vetting().has_failed()
            // A new connection's first answer can take two scans, and requests wait no longer for it.
            && speed.answer_patience() < ACK_DELAY_MAX.min(step.settings().timeout / 2)
            && is_allowed(step)
    }

    /// Whether the trial's next step goes in place of the next poll, which costs a write no more.
    fn has_turn(&self, step: &Step<'_>, writes: &Channel) -> bool {
        matches!(self.state, State::Wanted | State::Due)
            && !step.queue().has_writes()
            && is_settled(step, writes)
    }

    fn takes_turn(&self, step: &Step<'_>, writes: &Channel) -> bool {
        self.has_turn(step, writes)
            && writes.idle_since() != Instant::NEVER
            && step.queue().has_polls()
    }

    fn has_passed(&self) -> bool {
        self.proofs >= PROOFS_MIN && matches!(self.room, Room::Short | Room::Ample)
    }

    /// When a probe on a further connection counts as missing. It never times out, which would count
    /// against the device. Stations wait for a trial, so that ends once the device has been quiet for
    /// longer than it takes to accept a connection and answer.
    fn answers_due_at(&self, profile: &Profile) -> Instant {
        let asked_at = match self.state {
            State::Comparing { sent_at, .. } => sent_at,
            _ => self.since,
        };
        let active_at = self.connections().map(|it| it.active_at).fold(asked_at, Instant::max);
        let patience = profile.speed.answered_within(false) * 3 / 2 + ACK_DELAY_USUAL;
        let quiet_at = if self.holds_first() { active_at + patience } else { Instant::NEVER };
        quiet_at.min(asked_at + profile.settings.timeout * 3 / 4)
    }

    fn connections(&self) -> impl Iterator<Item = &DeviceConnection> {
        let all = [&self.channel].into_iter().chain(&self.others[..self.open]);
        all.filter_map(|it| it.connection.as_deref())
    }

    /// How many connections beyond two the readers may have. A successor needs a slot, unless it has
    /// the source address. A cut-off node's polls need one too, at a device that may evict for them.
    fn others_max(&self, lacks_source: bool) -> usize {
        self.slots.served.saturating_sub((lacks_source || !self.slots.refuses).into())
    }

    /// Whether a trial of more connections could help the readers, and would cost no write.
    fn wants_more(&self, step: &Step<'_>) -> bool {
        self.room == Room::Ample
            && self.proofs >= PROOFS_MIN
            && !self.slots.are_all
            && self.slots.served < step.queue().crowd().min(READERS_MAX)
            && !step.queue().has_writers()
    }

    fn prepare(&mut self, step: &mut Step<'_>, writes: &Channel, lacks_source: bool) -> State {
        let purpose = match self.has_passed() {
            false => Purpose::Trial,
            true if self.wants_more(step) => Purpose::More,
            true => Purpose::Polls,
        };
        let (is_trial, has_drive) = (purpose != Purpose::Polls, has_drive(step, writes));
        let has_polls = self.state == State::Wanted || step.queue().has_polls() || has_poll(writes);
        if is_trial && has_drive || !has_polls || !is_settled(step, writes) {
            return State::Closed;
        }
        if is_trial && !self.takes_turn(step, writes) {
            return State::Wanted;
        }
        // A cut-off node may have the third.
        let needs_spare = lacks_source && !(self.room == Room::Ample && has_drive);
        self.open_others(match purpose {
            Purpose::Trial => 1,
            Purpose::More => step.queue().crowd().min(READERS_MAX),
            Purpose::Polls => needs_spare.into(),
        });
        (self.since, self.strays) = (step.now, step.profile.health.bad_answers);
        (self.rounds, step.profile.has_evicted) = (0, false);
        State::Opening(purpose)
    }

    fn open_others(&mut self, count: usize) {
        let new = (self.others.len()..count).map(|it| SocketId(SocketId::POLLS.0 + 1 + it));
        self.others.extend(new.map(Channel::new));
        self.open = count;
    }

    fn close_others(&mut self, step: &mut Step<'_>) {
        self.others[..mem::take(&mut self.open)].iter_mut().for_each(|it| it.close(step));
    }

    /// Drives the connections that carry polls. Says whether the first of them is still there.
    fn serve_polls(&mut self, step: &mut Step<'_>, is_wanted: bool) -> bool {
        // That trial begins with one connection, so that an eviction can cost no request.
        let is_wanted = is_wanted && !self.wants_more(step);
        let lacks_source = step.cell.source == WriteSource::Own;
        let count = match is_wanted && step.now >= self.others_at {
            true => self.others_max(lacks_source).min(step.queue().crowd().saturating_sub(1)),
            false => 0,
        };
        self.open_others(count.max(self.open));
        let is_there =
            self.channel.drive_once(step, if is_wanted { serve(0) } else { ChannelMode::Rest });
        let mut open = 0;
        for (place, other) in (1..).zip(&mut self.others[..self.open]) {
            // One that is no longer needed stays for a while, since the readers may only have paused.
            let is_kept = is_wanted
                && is_there
                && other.connection.is_some()
                && step.now.since(other.idle_since()) < RETEST_AFTER;
            let mode = if place <= count || is_kept { serve(place) } else { ChannelMode::Rest };
            if other.drive_once(step, mode) {
                open = place;
            } else {
                other.close(step);
                if mode != ChannelMode::Rest {
                    self.others_at = step.now + RETEST_AFTER * 4_u32.pow(FAILURES_MAX);
                }
            }
        }
        self.open = open;
        is_there || !is_wanted && self.open > 0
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
            // They must not keep a slot that the connection for writes needs.
            let is_in_the_way = writes.connection.as_ref().is_some_and(|it| it.is_unserved());
            return (!is_in_the_way && self.serve_polls(step, is_wanted)).then_some(self.state);
        }
        if !(is_wanted && self.has_first(writes) && vet(&mut self.channel, 0, step)) {
            return None;
        }
        let answers = [answers_of(writes), answers_of(&self.channel)];
        match self.state {
            State::Opening(purpose) => self.await_newcomers(step, purpose, writes),
            _ if self.has_strayed(step) => None,
            State::Due => self.next_round(step, writes),
            State::Comparing { sent_at, answers: before, first_at } => {
                let answered = (0..2).filter(|&it| answers[it] > before[it]).count();
                let first_at = first_at.or((answered > 0).then_some(now));
                let Some(first_at) = first_at.filter(|_| answered == 2) else {
                    let state = State::Comparing { sent_at, answers: before, first_at };
                    return (now < self.answers_due_at(step.profile)).then_some(state);
                };
                self.state = State::Due;
                // Served in turn, the second would take as long again.
                let (first, second) = (first_at.since(sent_at), now.since(first_at));
                if self.proofs < PROOFS_MIN
                    && first
                        >= step.timing().fair_chance().min(step.profile.speed.longest_answer_time())
                            / 2
                {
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

    /// Drives the connections beyond the second, until each has answered or has been turned away.
    fn await_newcomers(
        &mut self,
        step: &mut Step<'_>,
        purpose: Purpose,
        writes: &mut Channel,
    ) -> Option<State> {
        let has_source = step.cell.source != WriteSource::Own;
        let may_refuse = purpose == Purpose::More || purpose == Purpose::Trial && has_source;
        let (mut served, mut refused) = (0, 0);
        for (place, other) in (1..).zip(&mut self.others[..self.open]) {
            if !other.was_turned_away() && vet(other, place, step) {
                served += usize::from(answers_of(other) > 0);
            } else if may_refuse && other.was_turned_away() {
                refused += 1;
            } else {
                return None;
            }
        }
        let is_overdue = step.now >= self.answers_due_at(step.profile);
        let (has_second, is_whole) = (answers_of(&self.channel) > 0, served + refused == self.open);
        if self.has_strayed(step) {
            return None;
        } else if purpose == Purpose::More && has_second && (is_whole || is_overdue) {
            let are_all = served < self.open;
            self.slots = Slots { served, are_all, refuses: are_all && is_whole };
        } else if has_second && is_whole && served > 0 {
            (self.room, self.slots.served) = (Room::Ample, self.slots.served.max(1));
        } else if has_second && refused > 0 {
            self.room = Room::Short;
        }
        if !(has_second && is_whole) {
            return (!is_overdue).then_some(self.state);
        }
        self.close_others(step);
        step.profile.may_be_full = self.room != Room::Ample || self.slots.refuses && has_source;
        match purpose {
            Purpose::Polls => self.next_round(step, writes),
            // Nothing has yet shown that the device still reads the first connection.
            Purpose::Trial | Purpose::More => Some(self.compare(step, writes)),
        }
    }

    /// Whether the connection for writes is the one that the trial began with.
    fn has_first(&self, writes: &Channel) -> bool {
        writes.connection.as_ref().is_some_and(|it| it.opened_at < self.since)
    }

    /// Whether the trial has drawn anything but each probe's own answer on its own connection.
    fn has_strayed(&self, step: &Step<'_>) -> bool {
        self.holds_first() && step.profile.health.bad_answers > self.strays
    }

    fn next_round(&mut self, step: &mut Step<'_>, writes: &mut Channel) -> Option<State> {
        if self.proofs >= PROOFS_MIN {
            step.profile.health.forget_slowness();
            Some(State::Serving)
        } else if self.rounds >= ROUNDS_MAX {
            None
        } else if self.has_turn(step, writes) && writes.idle_since() != Instant::NEVER {
            Some(self.compare(step, writes))
        } else {
            Some(State::Due)
        }
    }

    fn compare(&mut self, step: &mut Step<'_>, writes: &mut Channel) -> State {
        let answers = [answers_of(writes), answers_of(&self.channel)];
        writes.send_probe(step);
        self.channel.send_probe(step);
        self.rounds += 1;
        State::Comparing { sent_at: step.now, answers, first_at: None }
    }

    fn give_up(&mut self, step: &mut Step<'_>, was_wanted: bool, writes: &Channel) {
        let (now, is_trial) = (step.now, self.holds_first());
        let is_overdue =
            self.connections().next().is_some() && now >= self.answers_due_at(step.profile);
        if self.state == State::Serving && now >= self.since + RETEST_AFTER {
            self.failures = 0;
        }
        if self.has_strayed(step) {
            self.fail(step, Some(Trouble::MixesConnections));
        } else if self.state == State::Opening(Purpose::More) {
            // What the first trial has shown still holds.
            self.slots.are_all = true;
        } else if self.state == State::Serving && self.wants_more(step) {
            // They have made way for the next trial.
        } else if step.profile.has_newcomer && step.profile.has_evicted {
            self.fail(step, Some(Trouble::Evicts));
        } else if is_trial && is_overdue {
            self.fail(step, None);
        } else if was_wanted && (self.state == State::Serving || self.has_first(writes)) {
            let is_refused = self.channel.was_turned_away()
                || self.others[..self.open].iter().any(Channel::was_turned_away);
            if self.state == State::Opening(Purpose::Polls) && (is_refused || is_overdue) {
                self.room = Room::Short;
            }
            self.retry_at = now + RETEST_AFTER * 4_u32.pow(self.failures);
            self.failures = (self.failures + 1).min(FAILURES_MAX);
        }
        if self.proofs < PROOFS_MIN {
            self.proofs = 0;
        }
        // A device that has turned every newcomer away has had no probe.
        let is_clear = matches!(self.state, State::Opening(_))
            && self.connections().next().is_none()
            && !self.has_strayed(step);
        self.close(step);
        if is_trial && !is_clear {
            let (is_asked, until) = (writes.in_flight() > 0, now + step.settings().timeout);
            self.state =
                State::Clearing(Clearing { is_asked, stray_at: Instant::default(), until });
        }
    }

    /// Ends all trials of this device, here and on the peers that hear of it.
    fn fail(&mut self, step: &mut Step<'_>, trouble: Option<Trouble>) {
        (self.room, self.proofs) = (Room::Unknown, 0);
        self.slots = Slots { are_all: true, ..Slots::default() };
        trouble.into_iter().for_each(|it| step.note(it));
    }

    /// Takes the next step after a trial that was broken off, unless stations may have the device again.
    fn clear(
        &mut self,
        step: &mut Step<'_>,
        mut clearing: Clearing,
        writes: &mut Channel,
    ) -> Option<Clearing> {
        if mem::replace(&mut self.strays, step.profile.health.bad_answers) < self.strays {
            self.fail(step, Some(Trouble::MixesConnections));
            clearing.stray_at = step.now;
        }
        if !clearing.is_asked && writes.in_flight() == 0 {
            writes.send_probe(step);
            clearing.is_asked = true;
        }
        clearing.is_asked &= writes.connection.is_some();
        if step.now < clearing.due_at(step.profile, writes) {
            return Some(clearing);
        } else if writes.in_flight() == 0 || step.now >= clearing.until {
            return None;
        }
        // It may read only its newest connection.
        if self.has_first(writes) && !has_drive(step, writes) {
            self.fail(step, Some(Trouble::MixesConnections));
            writes.close(step);
        }
        Some(Clearing { is_asked: writes.connection.is_some(), ..clearing })
    }
}

impl Clearing {
    /// When the device will have been quiet for long enough, with the probe answered or not.
    fn due_at(self, profile: &Profile, writes: &Channel) -> Instant {
        let asked = writes.connection.as_ref().filter(|_| self.is_asked);
        let heard_at = asked.map_or(Instant::NEVER, |it| it.active_at.max(self.stray_at));
        self.until.min(heard_at + profile.speed.answered_within(false))
    }
}

/// Whether a write can't wait out a poll, or has failed to where that leaves it little time.
fn costs_writes(step: &Step<'_>) -> bool {
    let (speed, timing) = (&step.profile.speed, step.timing());
    speed.keeps_taking(timing.fair_chance())
        && (speed.keeps_taking(timing.cutoff() - timing.wire_margin())
            || step.queue().expired_writes > 0)
}

/// Whether readers keep waiting for each other, as they wouldn't without the gate. No write is risked for that.
fn costs_polls(step: &Step<'_>) -> bool {
    step.queue().crowd() > 1
        && !step.queue().has_writers()
        && step.profile.speed.keeps_taking(Duration::ZERO)
}

/// Whether a drive may stop if the connection for writes ends.
fn has_drive(step: &Step<'_>, writes: &Channel) -> bool {
    step.queue().writers.are_in_command()
        && writes.connection.as_ref().is_some_and(|it| it.has_written)
}

/// The mode of the readers' connection at this place.
fn serve(place: usize) -> ChannelMode {
    ChannelMode::Serve(Accepts::Readers(SocketId::POLLS.0 + place), None)
}

/// Drives a connection that gets its first probe and nothing else. Says whether it's still there.
fn vet(channel: &mut Channel, place: usize, step: &mut Step<'_>) -> bool {
    let is_asked = requests_of(channel) > 0;
    step.profile.in_flight_elsewhere = if is_asked { usize::MAX } else { 0 };
    let is_there = channel.drive_once(step, serve(place));
    step.profile.in_flight_elsewhere = 0;
    is_there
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
        && writes.connection.as_ref().is_some_and(|it| it.is_sound() && !it.may_answer_late())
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
