//! Which frames are tries of one request, and which of their replies may leave.
//!
//! A station that sends a second request under one id has either given up the first, or goes by the
//! order of the replies. The first kind must not get the old reply, and the second must not go
//! without it. So there are four rules:
//!
//! 1. A retry with the same bytes is the same request, and the tries get one reply. After a long count
//!    of ids it still is once that reply has left, and gets it again.
//! 2. Under one id, replies leave in the order of their requests. Where one would be missing, or may
//!    have been given up, the pairing *breaks*: nothing more is run, and the connection closes.
//! 3. So an id that isn't a request's own is *spent* once that request lacks a timely reply, and any id
//!    is after exception 10. The next frame under it breaks the pairing. A poll that its controller
//!    ignores spends none, or a dead unit would keep closing connections.
//! 4. An RTU station can't keep two requests open, so only its newest is answered.

use std::hash::BuildHasher;
use std::ops::RangeBounds;

use foldhash::quality::FixedState;
use qgate_chain::{DropReason, IdStyle};
use qgate_modbus::Exception;
use qgate_types::{DELAY_MAX, Instant, TIMEOUT_MIN};

use crate::entry::{FrameEntry, FrameState, Header, Told};
use crate::ids::{Ids, RECENT, Shares};
use crate::ring::FrameRing;

/// The retry of an unanswered or refused request is known as one for this many requests.
const RETRIED_WITHIN: u32 = 256;

/// What a connection has shown of how its station pairs replies with requests.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Pairing {
    pub(crate) ids: Ids,
    /// So many frames have come since a request last entered that didn't count on.
    pub(crate) counted: u32,
    /// It has had two requests open under one id.
    pub(crate) goes_by_order: bool,
    /// A request has followed one under its id whose frames didn't each get a reply. That is right for
    /// a station that timed out, and leaves one that goes by order a reply behind.
    pub(crate) may_be_behind: bool,
    pub(crate) is_broken: bool,
}

/// All the tries of one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Request {
    pub(crate) standing: ReplyStatus,
    /// The number of its newest try, which came between these two times.
    pub(crate) newest: u32,
    pub(crate) came_from: Instant,
    pub(crate) came_by: Instant,
    /// How many tries have yet to end.
    pub(crate) pending: u16,
    /// How many replies have left the pipeline that it ends, and no request has taken their places.
    pub(crate) room: u16,
    /// How many further tries lay unread as its answer left.
    pub(crate) crossed: u16,
    /// Its id was the next of a count, so an equal frame is a retry however soon it comes.
    pub(crate) is_counted: bool,
    /// No try can be a new command with the same bytes, so the answer to any will do.
    pub(crate) is_one_command: bool,
    /// Its second try came with the first, or before that had ended. So a station that goes by order
    /// may await a reply to each.
    pub(crate) may_be_two: bool,
    /// A try has ended without proof that it was dropped.
    pub(crate) may_have_run: bool,
    pub(crate) is_write: bool,
    /// It's a poll whose controller gave no answer to its newest try.
    pub(crate) is_ignored: bool,
}

/// Whether a request has had its one reply. The order is part of the peer protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum ReplyStatus {
    Open,
    Replied,
    /// It's a write, and its reply was exception 10.
    Refused,
    /// It gets no reply.
    Missed,
    /// The same, because another frame under its id lay unread as the reply was about to leave.
    Overtaken,
}

/// A frame, as far as the rules care.
pub(crate) struct NewFrame {
    /// Absent in RTU.
    pub(crate) id: Option<u16>,
    pub(crate) digest: u64,
    /// It came between these two times.
    pub(crate) came_from: Instant,
    pub(crate) came_by: Instant,
    pub(crate) is_write: bool,
    /// It equals an open write, and a loss may have brought the two together.
    pub(crate) follows_loss: bool,
    pub(crate) is_broadcast: bool,
}

/// What a frame is among its connection's.
pub(crate) enum FrameRole {
    /// A request's first try, unless it is a broadcast that needn't be remembered.
    First(Option<Request>),
    /// A further try of the frame with this number.
    Retry(u32),
    /// It will get no reply, and so must not run.
    Barred(DropReason),
    /// The same write again, which is given the reply at this place.
    Replayed(usize),
}

/// What becomes of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplyRuling {
    Leaves,
    /// A request ahead of it under its id is still open.
    Waits,
    /// It could be taken for another's, or another try has had the reply.
    KeptBack,
}

/// What lies unread under one id.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct UnreadFrames {
    /// How many frames have the bytes that were asked for.
    pub(crate) equal: u16,
    pub(crate) has_other: bool,
    /// A frame has begun that may be either.
    pub(crate) has_partial: bool,
}

/// What a frame is to the last request under its id.
#[derive(Clone, Copy, PartialEq, Eq)]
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

impl Pairing {
    /// Says what the frame is that the ring is about to take.
    pub(crate) fn handle_frame(
        &mut self,
        ring: &mut FrameRing,
        frame: &NewFrame,
    ) -> (IdStyle, FrameRole) {
        let is_next = frame.id.is_some_and(|id| self.ids.is_next(id));
        // While all its frames are of the present count, none can have the next id.
        let run = self.counted.min(u16::MAX.into());
        let is_own = frame.id.is_some_and(|id| self.ids.is_step(id))
            && ring.entries().front().is_none_or(|it| ring.age(it.header.number) <= run);
        self.counted = self.counted.saturating_add(1);
        match if is_own { None } else { last_under(ring, frame.id.unwrap_or(0), is_next) } {
            None => self.begin_request(ring, frame, Shares::Nothing, 0),
            Some(last) => self.follow_request(ring, frame, last),
        }
    }

    /// Ends a try that has nothing to tell its station. It `is_ignored` if it's a poll whose
    /// controller gave no answer.
    pub(crate) fn handle_silence(&mut self, ring: &mut FrameRing, place: usize, is_ignored: bool) {
        if let Some(first) = first_try(ring, place) {
            let request = ring[first].request_mut();
            request.is_ignored |= is_ignored;
            request.may_have_run = true;
            self.end_try(ring, first);
        }
    }

    /// Ends a try whose reply could leave `now`, unless that must wait. `unread` looks in the
    /// socket for frames under its id, and compares them with a digest.
    pub(crate) fn handle_reply(
        &mut self,
        ring: &mut FrameRing,
        now: Instant,
        (place, told): (usize, Told),
        unread: impl FnOnce(u64) -> UnreadFrames,
    ) -> ReplyRuling {
        let Some(first) = first_try(ring, place) else { return ReplyRuling::KeptBack };
        let (is_behind, last) = self.pipeline_around(ring, first);
        let (number, is_answer) = (ring[place].header.number, told == Told::Answer);
        let has_other_try = !is_answer && has_other_try(ring, first);
        let request = ring[first].request_mut();
        if request.standing == ReplyStatus::Open && is_behind {
            return ReplyRuling::Waits;
        }
        request.may_have_run |= is_answer;
        if request.standing != ReplyStatus::Open {
            request.pending -= 1;
            return ReplyRuling::KeptBack;
        }
        let is_true = match is_answer {
            true => request.is_one_command || number == request.newest,
            false => !request.may_have_run && !has_other_try && request.pending == 1,
        };
        if is_true && ring[last].may_be_given_up(now) {
            let unread = unread(ring[first].digest);
            self.mind_unread(&mut ring[first], is_answer, unread);
        }
        let request = ring[first].request_mut();
        if !is_true || request.standing == ReplyStatus::Overtaken {
            self.end_try(ring, first);
            return ReplyRuling::KeptBack;
        }
        let is_refused = told == Told::Refusal && request.is_write;
        request.standing = if is_refused { ReplyStatus::Refused } else { ReplyStatus::Replied };
        request.pending -= 1;
        if last != first {
            let last = ring[last].request_mut();
            last.room = last.room.saturating_add(1);
        }
        ReplyRuling::Leaves
    }

    /// Whether a second answer to a request that has had its reply can be taken for nothing else.
    pub(crate) fn admits_late_reply(
        &self,
        ring: &FrameRing,
        Header { number, transaction, .. }: Header,
        unread: impl FnOnce() -> UnreadFrames,
    ) -> bool {
        let last = requests(ring, ..).rfind(|it| it.header.transaction == transaction);
        let is_its_own = |it: &FrameEntry| {
            ring.age(it.header.number) >= ring.age(number) && it.request().has_reply()
        };
        !self.is_broken
            && last.map_or(self.ids.are_usable, is_its_own)
            && unread() == UnreadFrames::default()
    }

    /// Whether it is broken, and no reply that may still leave is awaited.
    pub(crate) fn is_over(&self, ring: &FrameRing) -> bool {
        self.is_broken && requests(ring, ..).all(|it| it.request().standing != ReplyStatus::Open)
    }

    fn begin_request(
        &mut self,
        ring: &FrameRing,
        frame: &NewFrame,
        shares: Shares,
        room: u16,
    ) -> (IdStyle, FrameRole) {
        let (is_first, is_next, is_step) = match frame.id {
            Some(id) => (self.ids.is_new(), self.ids.is_next(id), self.ids.is_step(id)),
            None => (false, false, false),
        };
        let style = frame.id.map_or(IdStyle::Rtu, |id| self.ids.handle_request(id, shares));
        if self.is_broken {
            return (style, FrameRole::Barred(DropReason::IdInUse));
        }
        if !is_step {
            self.counted = 0;
        }
        let request = Request {
            // The sender of a broadcast awaits nothing, and would take a refusal for its next reply.
            standing: if frame.is_broadcast { ReplyStatus::Replied } else { ReplyStatus::Open },
            newest: ring.next_number(),
            came_from: frame.came_from,
            came_by: frame.came_by,
            pending: (!frame.is_broadcast).into(),
            room,
            crossed: 0,
            is_counted: is_next && shares == Shares::Nothing,
            is_one_command: is_first || style.has_ids(),
            may_be_two: false,
            may_have_run: false,
            is_write: frame.is_write,
            is_ignored: false,
        };
        (style, FrameRole::First(Some(request)))
    }

    /// Takes a frame whose id the request at `place` has had.
    fn follow_request(
        &mut self,
        ring: &mut FrameRing,
        frame: &NewFrame,
        place: usize,
    ) -> (IdStyle, FrameRole) {
        let (number, relation) = (ring.next_number(), self.relate(ring, frame, &ring[place]));
        let FrameEntry { header, style, digest, .. } = ring[place];
        let may_be_given_up = ring[place].may_be_given_up(frame.came_by);
        let last = ring[place].request_mut();
        let shares = match last.standing == ReplyStatus::Open
            || number.wrapping_sub(last.newest) <= RECENT
        {
            true if digest == frame.digest => Shares::IdAndBytes,
            true => Shares::Id,
            false => Shares::Nothing,
        };
        last.may_be_two |= matches!(relation, Relation::Retry | Relation::Crossed)
            && matches!(style, IdStyle::Opening | IdStyle::Reused)
            && header.number == last.newest
            && (last.standing != ReplyStatus::Missed
                || frame.came_by.since(last.came_by) < TIMEOUT_MIN);
        let mut room = 0;
        match relation {
            Relation::Crossed => {
                last.crossed -= 1;
                return (style, FrameRole::Barred(DropReason::Duplicate));
            }
            Relation::Resend => {
                let reply = last_reply(ring, header.transaction);
                return (
                    style,
                    reply.map_or(FrameRole::Barred(DropReason::Duplicate), FrameRole::Replayed),
                );
            }
            Relation::Retry if self.is_broken => {}
            Relation::Retry => {
                (last.standing, last.is_ignored) = (ReplyStatus::Open, false);
                (last.newest, last.pending) = (number, last.pending + 1);
                (last.came_from, last.came_by) = (frame.came_from, frame.came_by);
                return (style, FrameRole::Retry(header.number));
            }
            Relation::Pipelined => (self.goes_by_order, room) = (true, last.room.saturating_sub(1)),
            Relation::Ambiguous => {
                self.is_broken = true;
                if self.may_be_behind || may_be_given_up {
                    miss_all(ring, header.transaction, 0);
                }
            }
            Relation::New if last.has_reply() => self.may_be_behind |= header.number != last.newest,
            Relation::New => (last.standing, self.may_be_behind) = (ReplyStatus::Missed, true),
        }
        match self.begin_request(ring, frame, shares, room) {
            // Remembering a broadcast's id would hide the request that lacks a reply.
            (style, FrameRole::First(_))
                if frame.is_broadcast && !ring[place].request().has_reply() =>
            {
                (style, FrameRole::First(None))
            }
            entered => entered,
        }
    }

    fn relate(&self, ring: &FrameRing, frame: &NewFrame, entry: &FrameEntry) -> Relation {
        let (last, is_equal) = (entry.request(), frame.digest == entry.digest);
        let may_be_resend = frame.is_write && frame.id.is_some_and(|id| !self.ids.is_next(id));
        if last.has_reply() {
            let is_resend = is_equal
                && may_be_resend
                && !frame.is_broadcast
                && entry.style == IdStyle::Counting;
            return match last.standing {
                ReplyStatus::Refused => Relation::Ambiguous,
                _ if is_equal && last.crossed > 0 => Relation::Crossed,
                _ if is_resend && last.may_have_run && !was_rejected(ring, entry) => {
                    Relation::Resend
                }
                _ if is_resend => Relation::Retry,
                _ if last.may_be_two => Relation::Ambiguous,
                _ => Relation::New,
            };
        }
        // After a pause of this node, a frame can both follow a timeout and be pipelined.
        let may_follow_timeout = entry.may_be_given_up(frame.came_by);
        let may_be_pipelined = frame.came_from.since(last.came_by) < TIMEOUT_MIN;
        let may_be_on_a_timer = may_be_resend && frame.came_by.since(last.came_from) < DELAY_MAX;
        let is_retry = is_equal
            && last.takes_retries(self.goes_by_order)
            && (last.is_counted || may_follow_timeout);
        // Its station has no id by which to tell a reply to that request from one to this frame. But
        // in RTU it awaits only its newest reply, and gets no other.
        let (lacks_id, is_rtu) = (!entry.has_own_id(), frame.id.is_none());
        let is_spent = match last.standing {
            ReplyStatus::Open => {
                last.is_write && (frame.follows_loss || !is_rtu && may_follow_timeout)
            }
            _ => !is_rtu && !last.is_ignored,
        };
        // Several tries get one reply, which also leaves a station that goes by order a reply behind.
        let may_be_behind = self.may_be_behind || entry.header.number != last.newest;
        match last.standing {
            _ if lacks_id && is_spent => Relation::Ambiguous,
            _ if is_retry => Relation::Retry,
            _ if last.may_be_two => Relation::Ambiguous,
            _ if is_rtu => Relation::New,
            ReplyStatus::Open if !may_follow_timeout && !may_be_behind => Relation::Pipelined,
            ReplyStatus::Missed if !may_be_pipelined && !may_be_on_a_timer => Relation::New,
            _ => Relation::Ambiguous,
        }
    }

    /// Has a request overtaken by what lies unread under its id, unless its answer does for all that.
    #[cold]
    fn mind_unread(&self, first: &mut FrameEntry, is_answer: bool, unread: UnreadFrames) {
        let has_own_id = first.has_own_id();
        let request = first.request_mut();
        let does_for_all = is_answer && request.is_one_command;
        let covers_retries = does_for_all
            && request.takes_retries(self.goes_by_order)
            && (!request.is_write || has_own_id);
        if unread.has_other
            || unread.equal > 0 && !covers_retries
            || unread.has_partial && !(does_for_all && request.is_counted)
        {
            request.standing = ReplyStatus::Overtaken;
        } else {
            request.crossed = unread.equal;
        }
    }

    /// Ends a try without a reply. If it was the last hope of a pipeline's request, the pairing breaks.
    fn end_try(&mut self, ring: &mut FrameRing, first: usize) {
        let (_, last) = self.pipeline_around(ring, first);
        let FrameEntry { header, style, .. } = ring[first];
        let request = ring[first].request_mut();
        request.pending -= 1;
        match request.standing {
            ReplyStatus::Open if request.pending == 0 => request.standing = ReplyStatus::Missed,
            ReplyStatus::Overtaken => {}
            _ => return,
        }
        if self.goes_by_order && (last != first || !style.has_ids()) {
            self.is_broken = true;
            miss_all(ring, header.transaction, first);
        }
    }

    /// Whether a request is behind an open one under its id, and the place of the last under it.
    fn pipeline_around(&self, ring: &FrameRing, first: usize) -> (bool, usize) {
        if !self.goes_by_order {
            return (false, first);
        }
        let id = ring[first].header.transaction;
        let ahead = requests(ring, ..first).rfind(|it| it.header.transaction == id);
        let last = newest_under(ring, id).expect("it has that id itself");
        (ahead.is_some_and(|it| it.request().standing == ReplyStatus::Open), last)
    }
}

/// The first tries in a part of the ring.
fn requests(
    ring: &FrameRing,
    part: impl RangeBounds<usize>,
) -> impl DoubleEndedIterator<Item = &FrameEntry> {
    ring.entries().range(part).filter(|it| it.request.is_some())
}

/// The place of the first try of the frame at `place`, unless that frame can get no reply.
fn first_try(ring: &FrameRing, place: usize) -> Option<usize> {
    let entry = &ring[place];
    let first = if entry.request.is_some() { place } else { ring.place_of(entry.first_try)? };
    ring[first].request.as_ref().is_some_and(|it| it.pending > 0).then_some(first)
}

fn newest_under(ring: &FrameRing, id: u16) -> Option<usize> {
    ring.entries().iter().rposition(|it| it.header.transaction == id && it.request.is_some())
}

/// The place of the newest request under an id. A short counter that comes round is no retry.
fn last_under(ring: &FrameRing, id: u16, is_next: bool) -> Option<usize> {
    let place = newest_under(ring, id)?;
    let it = ring[place].request();
    let is_past = is_next && it.standing != ReplyStatus::Open && ring.age(it.newest) > RECENT;
    (!is_past && !it.is_forgotten(ring.next_number())).then_some(place)
}

/// The place of the last reply that has left under an id.
pub(crate) fn last_reply(ring: &FrameRing, id: u16) -> Option<usize> {
    ring.entries().iter().rposition(|it| it.header.transaction == id && it.has_replied)
}

/// Whether the controller has rejected the last write under this one's id.
fn was_rejected(ring: &FrameRing, entry: &FrameEntry) -> bool {
    let reply = last_reply(ring, entry.header.transaction);
    reply.and_then(|it| Exception::of_reply(&ring[it].pdu)).is_some_and(Exception::is_rejection)
}

/// Whether a request's refusal could be taken to speak for an equal one that may run or have run: an
/// earlier one without a reply under another id, or a later one under the same.
fn has_other_try(ring: &FrameRing, first: usize) -> bool {
    let FrameEntry { header, digest, style, .. } = ring[first];
    let may_run = |it: &&FrameEntry| {
        it.digest == digest && (it.request().may_have_run || it.request().pending > 0)
    };
    let earlier = requests(ring, ..first).rfind(may_run);
    let mut later = requests(ring, first + 1..).filter(may_run);
    style.has_ids() && earlier.is_some_and(|it| !it.request().has_reply())
        || later.any(|it| it.header.transaction == header.transaction)
}

/// Has no request under this id get a reply, from the place `from` on.
fn miss_all(ring: &mut FrameRing, id: u16, from: usize) {
    for place in from..ring.entries().len() {
        if ring[place].header.transaction == id
            && let Some(Request { standing: standing @ ReplyStatus::Open, .. }) =
                &mut ring[place].request
        {
            *standing = ReplyStatus::Missed;
        }
    }
}

/// Tells a request's bytes from those of others under its id.
pub(crate) fn digest(unit: u8, pdu: &[u8]) -> u64 {
    FixedState::default().hash_one((unit, pdu))
}

impl FrameRing {
    /// Whether it remembers a write that has had exception 10.
    pub(crate) fn has_refused(&self) -> bool {
        requests(self, ..).any(|it| it.request().standing == ReplyStatus::Refused)
    }
}

impl FrameEntry {
    /// Whether no later frame can depend on it.
    pub(crate) fn is_forgotten(&self, next: u32) -> bool {
        match (&self.state, &self.request) {
            (FrameState::Settled, Some(request)) => request.is_forgotten(next),
            // A retry may hold its request's reply.
            (FrameState::Settled, None) => {
                !self.has_replied || next.wrapping_sub(self.header.number) > RETRIED_WITHIN
            }
            _ => false,
        }
    }

    fn request(&self) -> &Request {
        self.request.as_ref().expect("it's a first try")
    }

    fn request_mut(&mut self) -> &mut Request {
        self.request.as_mut().expect("it's a first try")
    }

    /// Whether its station may have stopped waiting by then. One that has room sends without that.
    fn may_be_given_up(&self, at: Instant) -> bool {
        let Request { room, came_from, .. } = *self.request();
        self.style == IdStyle::Rtu || room == 0 && at.since(came_from) >= TIMEOUT_MIN
    }

    fn has_own_id(&self) -> bool {
        self.request().is_counted && self.style.has_ids()
    }
}

impl Request {
    fn has_reply(&self) -> bool {
        matches!(self.standing, ReplyStatus::Replied | ReplyStatus::Refused)
    }

    /// A station that goes by order may await a reply to each of two equal frames.
    fn takes_retries(&self, goes_by_order: bool) -> bool {
        self.is_counted || !goes_by_order
    }

    fn is_forgotten(&self, next: u32) -> bool {
        let kept_for = if self.standing == ReplyStatus::Replied { RECENT } else { RETRIED_WITHIN };
        self.pending == 0 && self.crossed == 0 && next.wrapping_sub(self.newest) > kept_for
    }
}
