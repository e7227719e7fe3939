//! A connection's open and recent requests, and which of their replies may leave.
//!
//! A station that sends a second request under one id has either given up the first, or goes by the
//! order of the replies. The first kind must not get the old reply, and the second must not go
//! without it. So there are four rules:
//!
//! 1. A retry with the same bytes is the same request, and the tries get one reply. After a long count
//!    of ids it still is once that reply has left, and gets it again.
//! 2. Under one id, replies leave in the order of their requests. Where one would be missing, or may
//!    have been given up, the ring *breaks*: nothing more is run, and the connection closes.
//! 3. So an id that isn't a request's own is *spent* once that request lacks a timely reply, and any id
//!    is after exception 10. The next frame under it breaks the ring. A poll that its controller
//!    ignores spends none, or a dead unit would keep closing connections.
//! 4. An RTU station can't keep two requests open, so only its newest is answered.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use foldhash::quality::FixedState;
use qgate_chain::{DropReason, IdStyle};
use qgate_types::{DELAY_MAX, Instant, TIMEOUT_MIN, Ticket};
use serde::{Deserialize, Serialize};

use crate::ids::{Ids, RECENT, Shares};

/// The retry of an unanswered or refused request is known as one for this many requests.
const RETRIED_WITHIN: u32 = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ring {
    /// In the order of their first tries.
    requests: VecDeque<Request>,
    /// The number of the next frame. Numbers wrap, and are only compared by their ages.
    next: u32,
    /// So many frames have come since a request last entered that didn't count on.
    counted: u32,
    pub(crate) ids: Ids,
    /// It has had two requests open under one id.
    goes_by_order: bool,
    /// A request has followed one under its id whose frames didn't each get a reply. That is right for
    /// a station that timed out, and leaves one that goes by order a reply behind.
    may_be_behind: bool,
    is_broken: bool,
}

/// A frame, as far as the rules care.
pub(crate) struct Incoming {
    /// Absent in RTU.
    pub(crate) id: Option<u16>,
    /// That of its unit and its PDU.
    pub(crate) digest: u64,
    /// Its unit and its function.
    pub(crate) kind: [u8; 2],
    /// When it can have come.
    pub(crate) came: RangeInclusive<Instant>,
    pub(crate) is_write: bool,
    /// It's a write, and its id isn't the next of a count.
    pub(crate) may_be_resend: bool,
    /// The controller rejected the last write under its id.
    pub(crate) was_rejected: bool,
    /// It equals an open write, and a loss may have brought the two together.
    pub(crate) follows_loss: bool,
    pub(crate) is_broadcast: bool,
}

/// What the ring makes of a frame.
pub(crate) struct Entered {
    pub(crate) number: u32,
    pub(crate) style: IdStyle,
    /// It will get no reply, and so must not run.
    pub(crate) barred: Option<DropReason>,
    /// It's a write that has had its reply, and gets that again.
    pub(crate) is_resend: bool,
}

/// What a station is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Told {
    /// The controller's answer.
    Answer,
    /// That its request never reached the controller.
    Refusal,
    /// That the rules forbid it, which a retry can't change.
    Denial,
    /// A second answer, which follows one that said to wait.
    Sequel,
}

/// What becomes of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Leaves,
    /// A request ahead of it under its id is still open.
    Waits,
    /// Another try has had the reply.
    Needless,
    KeptBack,
}

/// What lies unread under one id.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Unread {
    /// How many frames have the bytes that were asked for.
    pub(crate) equal: u16,
    pub(crate) has_other: bool,
    /// A frame has begun that may be either.
    pub(crate) has_partial: bool,
}

/// A request, with all its tries.
#[derive(Clone, Serialize, Deserialize)]
struct Request {
    id: u16,
    digest: u64,
    kind: [u8; 2],
    /// The numbers of its first try and its newest.
    first: u32,
    newest: u32,
    /// The newest came between these two times.
    came_from: Instant,
    came_by: Instant,
    style: IdStyle,
    state: State,
    /// How many tries have yet to end.
    pending: u16,
    /// How many replies have left the pipeline that it ends, and no request has taken their places.
    room: u16,
    /// How many further tries lay unread as its answer left.
    crossed: u16,
    /// Its id was the next of a count, so an equal frame is a retry however soon it comes.
    is_counted: bool,
    /// No try can be a new command with the same bytes, so the answer to any will do.
    is_one_command: bool,
    /// Its second try came with the first, or before that had ended. So a station that goes by order
    /// may await a reply to each.
    may_be_two: bool,
    /// A try has ended without proof that it was dropped.
    may_have_run: bool,
    is_write: bool,
    /// It has had exception 10.
    is_refused: bool,
    /// It's a poll whose controller gave no answer to its newest try.
    is_ignored: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Open,
    Replied,
    /// It gets no reply.
    Missed,
    /// The same, because another frame under its id lay unread as the reply was about to leave.
    Overtaken,
}

/// What a frame is to the last request under its id.
enum Relation {
    /// That one has no bearing on it.
    New,
    Retry,
    /// A retry that the answer has already done for.
    Crossed,
    /// The same write again, after its reply has left.
    Resend,
    Pipelined,
    /// It could be paired with the wrong reply.
    Ambiguous,
}

impl Ring {
    pub(crate) fn handle_frame(&mut self, frame: &Incoming) -> Entered {
        let (number, id) = (self.next, frame.id.unwrap_or(0));
        let is_next = frame.id.is_some_and(|id| self.ids.is_next(id));
        let place =
            if is_next && self.holds_one_run() { None } else { self.last_under(id, is_next) };
        let relation = place.map_or(Relation::New, |it| self.relate(frame, &self.requests[it]));
        (self.next, self.counted) = (number.wrapping_add(1), self.counted.saturating_add(1));
        let entered = |style, barred| Entered { number, style, barred, is_resend: false };

        let (mut shares, mut room) = (Shares::Nothing, 0);
        if let Some(last) = place.map(|it| &mut self.requests[it]) {
            let is_recent = last.state == State::Open || number.wrapping_sub(last.newest) <= RECENT;
            if is_recent {
                shares = if last.digest == frame.digest { Shares::IdAndBytes } else { Shares::Id };
            }
            last.may_be_two |= matches!(relation, Relation::Retry | Relation::Crossed)
                && matches!(last.style, IdStyle::Opening | IdStyle::Reused)
                && last.first == last.newest
                && (last.state != State::Missed
                    || frame.came.end().since(last.came_by) < TIMEOUT_MIN);
            match relation {
                Relation::Crossed => {
                    last.crossed = last.crossed.saturating_sub(1);
                    return entered(last.style, Some(DropReason::Duplicate));
                }
                Relation::Resend => {
                    let barred = entered(last.style, Some(DropReason::Duplicate));
                    return Entered { is_resend: true, ..barred };
                }
                Relation::Retry if self.is_broken => {}
                Relation::Retry => {
                    (last.newest, last.state, last.pending) =
                        (number, State::Open, last.pending + 1);
                    (last.came_from, last.came_by) = frame.came.clone().into_inner();
                    last.is_ignored = false;
                    return entered(last.style, None);
                }
                Relation::Pipelined => {
                    (self.goes_by_order, room) = (true, last.room.saturating_sub(1))
                }
                Relation::Ambiguous => {
                    self.is_broken = true;
                    if self.may_be_behind || last.may_be_given_up(*frame.came.end()) {
                        self.miss_all(id, 0);
                    }
                }
                Relation::New if last.state == State::Replied => {
                    self.may_be_behind |= last.first != last.newest;
                }
                Relation::New => (last.state, self.may_be_behind) = (State::Missed, true),
            }
        }
        let is_first = frame.id.is_some() && self.ids.is_new();
        let style = frame.id.map_or(IdStyle::Rtu, |id| self.ids.handle_request(id, shares));
        if self.is_broken {
            return entered(style, Some(DropReason::IdInUse));
        }
        // The sender of a broadcast awaits nothing, and would take a refusal for its next reply. So only
        // its id is remembered, unless that would hide a request without a reply.
        if !frame.is_broadcast || place.is_none_or(|it| self.requests[it].state == State::Replied) {
            self.push(Request {
                id,
                digest: frame.digest,
                kind: frame.kind,
                first: number,
                newest: number,
                came_from: *frame.came.start(),
                came_by: *frame.came.end(),
                style,
                state: if frame.is_broadcast { State::Replied } else { State::Open },
                pending: (!frame.is_broadcast).into(),
                room,
                crossed: 0,
                is_counted: is_next && shares == Shares::Nothing,
                is_one_command: is_first || style.has_ids(),
                may_be_two: false,
                may_have_run: false,
                is_write: frame.is_write,
                is_refused: false,
                is_ignored: false,
            });
        }
        if !is_next {
            self.counted = 0;
        }
        entered(style, None)
    }

    /// Ends a try that has nothing to tell its station.
    pub(crate) fn handle_silence(&mut self, ticket: Ticket) {
        if let Some(place) = self.place_of(ticket) {
            self.requests[place].may_have_run = true;
            self.end_try(place);
        }
    }

    /// Notes that a poll's controller has given no answer.
    pub(crate) fn handle_ignored(&mut self, ticket: Ticket) {
        if let Some(place) = self.place_of(ticket) {
            self.requests[place].is_ignored = true;
        }
    }

    /// Ends a try whose reply could leave `now`, unless that must wait. `unread` looks in the
    /// socket for frames under the ticket's id, and compares them with a digest.
    pub(crate) fn handle_reply(
        &mut self,
        now: Instant,
        (ticket, told): (Ticket, Told),
        unread: impl FnOnce(u64) -> Unread,
    ) -> Fate {
        if told == Told::Sequel {
            return if self.admits_sequel(ticket, unread) { Fate::Leaves } else { Fate::KeptBack };
        }
        let Some(place) = self.place_of(ticket) else { return Fate::KeptBack };
        let (is_behind, last) = self.pipeline_around(place);
        let may_be_given_up = self.requests[last].may_be_given_up(now);
        let has_other_try = told != Told::Answer && self.has_other_try(place);
        let request = &mut self.requests[place];
        if request.state != State::Open {
            request.pending -= 1;
            request.may_have_run |= told == Told::Answer;
            return if request.state == State::Replied { Fate::Needless } else { Fate::KeptBack };
        } else if is_behind {
            return Fate::Waits;
        }
        request.may_have_run |= told == Told::Answer;
        let does_for_all = told == Told::Answer && request.is_one_command;
        let is_true = match told {
            Told::Answer => does_for_all || ticket.number == request.newest,
            _ => !request.may_have_run && !has_other_try && request.pending == 1,
        };
        if is_true && may_be_given_up {
            let Unread { equal, has_other, has_partial } = unread(request.digest);
            let covers_retries = does_for_all
                && request.takes_retries(self.goes_by_order)
                && (!request.is_write || request.has_own_id());
            if has_other
                || equal > 0 && !covers_retries
                || has_partial && !(does_for_all && request.is_counted)
            {
                request.state = State::Overtaken;
            } else {
                request.crossed = equal;
            }
        }
        if !is_true || request.state == State::Overtaken {
            self.end_try(place);
            return Fate::KeptBack;
        }
        (request.state, request.pending) = (State::Replied, request.pending - 1);
        request.is_refused = told == Told::Refusal && request.is_write;
        self.requests[last].room += u16::from(last != place);
        Fate::Leaves
    }

    /// Whether a request's refusal could be taken to speak for an equal one that may run or have run: an
    /// earlier one without a reply under another id, or a later one under the same.
    fn has_other_try(&self, place: usize) -> bool {
        let Request { id, digest, style, .. } = self.requests[place];
        let may_run = |it: &&Request| it.digest == digest && (it.may_have_run || it.pending > 0);
        let last = self.requests.range(..place).rfind(may_run);
        style.has_ids() && last.is_some_and(|it| it.state != State::Replied)
            || self.requests.range(place + 1..).filter(may_run).any(|it| it.id == id)
    }

    /// Whether a second answer to a request that has had its reply can be taken for nothing else.
    fn admits_sequel(&self, ticket: Ticket, unread: impl FnOnce(u64) -> Unread) -> bool {
        let last = self.requests.iter().rfind(|it| it.id == ticket.transaction);
        let is_its_own = |it: &Request| {
            self.age(it.first) >= self.age(ticket.number) && it.state == State::Replied
        };
        !self.is_broken
            && last.map_or(self.ids.are_usable, is_its_own)
            && unread(0) == Unread::default()
    }

    pub(crate) fn goes_by_order(&self) -> bool {
        self.goes_by_order
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Whether it is broken, and no reply that may still leave is awaited.
    pub(crate) fn is_over(&self) -> bool {
        self.is_broken && self.requests.iter().all(|it| it.state != State::Open)
    }

    /// A copy with only the recent and the refused requests, on a clock that reads `to` where this one reads `from`.
    pub(crate) fn moved(&self, from: Instant, to: Instant) -> Self {
        let moved = |it: &Request| Request {
            came_from: to - from.since(it.came_from),
            came_by: to - from.since(it.came_by),
            ..*it
        };
        let recent =
            self.requests.iter().filter(|it| self.age(it.newest) <= RECENT || it.is_refused);
        Self { requests: recent.map(moved).collect(), ids: self.ids.clone(), ..*self }
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.requests.shrink_to(64.max(4 * self.requests.len()));
    }

    pub(crate) fn prefetch(&self) {
        self.requests.back().inspect(|&it| qgate_prefetch::prefetch(it));
    }

    fn relate(&self, frame: &Incoming, last: &Request) -> Relation {
        let is_equal = frame.digest == last.digest;
        // After a pause of this node, both of these can hold.
        let may_follow_timeout = last.may_be_given_up(*frame.came.end());
        let may_be_pipelined = frame.came.start().since(last.came_by) < TIMEOUT_MIN;
        let may_be_on_a_timer =
            frame.may_be_resend && frame.came.end().since(last.came_from) < DELAY_MAX;
        let is_retry = is_equal
            && last.takes_retries(self.goes_by_order)
            && (last.is_counted || may_follow_timeout);
        let is_resend = is_equal
            && frame.may_be_resend
            && !frame.is_broadcast
            && last.style == IdStyle::Counting;
        // Its station has no id by which to tell a reply to that request from one to this frame.
        let lacks_id = !last.has_own_id();
        // An RTU station awaits only its newest reply, and gets no other.
        let may_await_both = lacks_id && frame.id.is_some();
        match last.state {
            State::Replied if last.is_refused => Relation::Ambiguous,
            State::Open if last.is_write && lacks_id && frame.follows_loss => Relation::Ambiguous,
            State::Open if last.is_write && may_await_both && may_follow_timeout => {
                Relation::Ambiguous
            }
            State::Missed | State::Overtaken if may_await_both && !last.is_ignored => {
                Relation::Ambiguous
            }
            State::Replied if is_equal && last.crossed > 0 => Relation::Crossed,
            State::Replied if is_resend && last.may_have_run && !frame.was_rejected => {
                Relation::Resend
            }
            State::Replied if is_resend => Relation::Retry,
            _ if is_retry && last.state != State::Replied => Relation::Retry,
            _ if last.may_be_two => Relation::Ambiguous,
            State::Replied => Relation::New,
            _ if frame.id.is_none() => Relation::New,
            State::Open if !may_follow_timeout && !self.may_be_behind => Relation::Pipelined,
            State::Missed if !may_be_pipelined && !may_be_on_a_timer => Relation::New,
            _ => Relation::Ambiguous,
        }
    }

    /// Ends a try without a reply. If it was the last hope of a pipeline's request, the ring breaks.
    fn end_try(&mut self, place: usize) {
        let (_, last) = self.pipeline_around(place);
        let request = &mut self.requests[place];
        request.pending -= 1;
        match request.state {
            State::Open if request.pending == 0 => request.state = State::Missed,
            State::Overtaken => {}
            _ => return,
        }
        if self.goes_by_order && (last != place || !request.style.has_ids()) {
            let id = request.id;
            self.is_broken = true;
            self.miss_all(id, place);
        }
    }

    /// Has no request under this id get a reply, from the one at `place` on.
    fn miss_all(&mut self, id: u16, place: usize) {
        let open =
            self.requests.range_mut(place..).filter(|it| it.id == id && it.state == State::Open);
        open.for_each(|it| it.state = State::Missed);
    }

    /// Whether a request is behind an open one under its id, and the place of the last under it.
    fn pipeline_around(&self, place: usize) -> (bool, usize) {
        if !self.goes_by_order {
            return (false, place);
        }
        let id = self.requests[place].id;
        let ahead = self.requests.range(..place).rfind(|it| it.id == id);
        let last = self.requests.iter().rposition(|it| it.id == id).expect("it has that id itself");
        (ahead.is_some_and(|it| it.state == State::Open), last)
    }

    fn push(&mut self, request: Request) {
        let next = self.next;
        while self.requests.pop_front_if(|it| it.is_forgotten(next)).is_some() {}
        if self.requests.len() == self.requests.capacity() {
            // One slow request keeps the front in its place, while any number pass it.
            self.requests.retain(|it| !it.is_forgotten(next));
            self.requests.reserve(self.requests.len());
        }
        self.requests.push_back(request);
    }

    /// Whether all its requests are of the present count, so that none can have the next id.
    fn holds_one_run(&self) -> bool {
        self.requests
            .front()
            .is_none_or(|it| self.age(it.first) <= self.counted.min(u16::MAX.into()))
    }

    /// The place of the newest request under an id. A short counter that comes round is no retry.
    fn last_under(&self, id: u16, is_next: bool) -> Option<usize> {
        let place = self.requests.iter().rposition(|it| it.id == id)?;
        let it = &self.requests[place];
        let is_past = is_next && it.state != State::Open && self.age(it.newest) > RECENT;
        (!is_past && !it.is_forgotten(self.next)).then_some(place)
    }

    fn place_of(
        &self,
        Ticket { number, transaction, unit, function, .. }: Ticket,
    ) -> Option<usize> {
        // Each later frame has usually added one request.
        let usual = self.requests.len().wrapping_sub(self.age(number) as usize);
        let place = if self.requests.get(usual).is_some_and(|it| it.first == number) {
            usual
        } else {
            let end = self.requests.partition_point(|it| self.age(it.first) >= self.age(number));
            self.requests.range(..end).rposition(|it| it.id == transaction)?
        };
        let it = &self.requests[place];
        // A broadcast that wasn't entered can lie between two tries.
        (it.pending > 0 && it.kind == [unit, function] && self.age(it.newest) <= self.age(number))
            .then_some(place)
    }

    /// It's 1 for the newest frame.
    pub(crate) fn age(&self, number: u32) -> u32 {
        self.next.wrapping_sub(number)
    }
}

/// Tells a request's bytes from those of others under its id.
pub(crate) fn digest(unit: u8, pdu: &[u8]) -> u64 {
    FixedState::default().hash_one((unit, pdu))
}

impl Request {
    /// Whether its station may have stopped waiting by then. One that has room sends without that.
    fn may_be_given_up(&self, at: Instant) -> bool {
        self.style == IdStyle::Rtu || self.room == 0 && at.since(self.came_from) >= TIMEOUT_MIN
    }

    fn has_own_id(&self) -> bool {
        self.is_counted && self.style.has_ids()
    }

    /// A station that goes by order may await a reply to each of two equal frames.
    fn takes_retries(&self, goes_by_order: bool) -> bool {
        self.is_counted || !goes_by_order
    }

    fn may_be_retried(&self) -> bool {
        self.state != State::Replied || self.is_refused
    }

    fn is_forgotten(&self, next: u32) -> bool {
        let kept_for = if self.may_be_retried() { RETRIED_WITHIN } else { RECENT };
        self.pending == 0 && self.crossed == 0 && next.wrapping_sub(self.newest) > kept_for
    }
}
