//! The holder's part in a connection that outlives it.
//!
//! A station sees nothing that the peers haven't been sent: no reply, and no acknowledgement. So each turn
//! posts its notes, sends the peers' packets, and only then lets those go. Nothing waits for a peer, and
//! nothing here is needed for a right answer. An heir whose notes lack something finds that out, and resets.
//!
//! Keeping costs time, and a withheld acknowledgement costs the writes that wait for it. So a full loop gives
//! way: its connections become ordinary ones until it has long had time to spare.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qgate_cell::{ControllerId, Engine, Instant, Journal, PeerId, Sessions};
use qgate_station::Socket;
use qgate_types::{MEMORY, RETRY_GAP};

use super::endpoint::{Endpoint, Flow};
use super::inheriting::Unsettled;
use super::{Network, Stations};

/// So many connections are described in one turn, at a dozen system calls each.
const BEGINNINGS_MAX: usize = 8;
/// The notes begin anew this often, since an heir works out the socket's clock from the first.
const RENEWAL_GAP: Duration = MEMORY;
/// An heir gets a request that is unnoted only when its station repeats it, some 200 ms later.
const NOTE_WAIT: Duration = Duration::from_micros(2500);
/// A loop that has been full keeps no connection for so long, since each new try may cost writes.
const REST_TIME: Duration = RETRY_GAP.saturating_mul(10);
/// How often a reset that waits is looked at.
const LOOK_GAP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Keeping {
    /// How many connections are guarded.
    count: usize,
    /// By their ids, those whose notes are to begin, those that have news, and those whose notes are leaving.
    to_begin: Vec<u64>,
    to_note: Vec<u64>,
    to_allow: Vec<u64>,
    /// Those whose requests wait to share a note with their replies, each with the end of that wait.
    waiting: VecDeque<(Instant, u64)>,
    /// Those that are to be reset unless they turn out to have an heir, and until when that is awaited.
    to_reset: Vec<(u64, Instant)>,
    pub(super) unsettled: Vec<Unsettled>,
    /// The inherited ones whose former holders may draw their packets, and the earliest end of that.
    pub(super) contested: BTreeMap<u64, (PeerId, Instant)>,
    has_posted: bool,
    /// No notes leave before this, so that a busy loop's replies share their packets.
    post_at: Instant,
    /// No connection is kept before this.
    rests_until: Instant,
}

/// A connection whose station sees only what has been noted.
pub(super) struct Guard {
    epoch: u64,
    /// The sequence number after the last byte in its notes.
    read_end: u32,
    renew_at: Option<Instant>,
    is_listed: bool,
    /// Its station will discard this node's segments once it has had an heir's.
    has_timestamps: bool,
    /// When the requests that it has read must be noted, unless a reply takes them along.
    note_by: Option<Instant>,
}

impl Keeping {
    fn unsettle(&mut self, id: u64, now: Instant) {
        if self.unsettled.iter().all(|it| it.id != id) {
            self.unsettled.push(Unsettled::new(id, now));
        }
    }
}

impl<N: Network> Stations<N> {
    /// When there is next something to do for a kept connection.
    pub(crate) fn keeping_due_at(&self) -> Instant {
        let Keeping { to_begin, to_note, waiting, to_reset, unsettled, post_at, .. } =
            &self.keeping;
        let has_news = !(to_begin.is_empty() && to_note.is_empty());
        let note_at = has_news.then_some(self.now).or(waiting.front().map(|it| it.0));
        let reset_at = (!to_reset.is_empty()).then_some(self.now + LOOK_GAP);
        let others = reset_at.into_iter().chain(note_at.map(|it| it.max(*post_at)));
        unsettled.iter().map(|it| it.look_at).chain(others).min().unwrap_or(Instant::NEVER)
    }

    /// Begins, renews or ends a connection's notes, as is due. Call it at each sweep, so that a connection
    /// which lasts for one request costs nothing.
    pub(super) fn review_keeping(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        let it = &self.endpoints[slot];
        if let Some((holder, until)) = self.keeping.contested.get_mut(&it.id) {
            // What it has drawn is repeated later, even if it has ended meanwhile.
            if engine.may_draw_stations(self.now, *holder) {
                *until = self.now + RETRY_GAP;
            } else if self.now >= *until {
                self.keeping.contested.remove(&it.id);
                engine.sessions()[it.id].freshness.end_contest();
            }
        }
        let session = &engine.peek_sessions()[it.id];
        if session.freshness.proof().held_since().is_some() {
            self.keeping.unsettle(it.id, self.now);
        }
        // The open requests of a new beginning would be lost to an heir.
        let is_due = |it: &Guard| {
            it.renew_at
                .is_none_or(|at| self.now >= at + RENEWAL_GAP * u32::from(!session.is_quiet()))
        };
        if !self.is_to_be_kept(engine, it) {
            self.stop_keeping(engine, slot);
        } else if it.guard.as_ref().is_none_or(is_due) {
            self.keeping.to_begin.push(it.id);
        }
    }

    /// Acts on [`Event::Renote`](qgate_cell::Event::Renote).
    pub(crate) fn renote(&mut self, controller: ControllerId) {
        if self.keeping.count > 0 {
            let port = self.floating_port(controller);
            let guarded = self.endpoints.iter().filter(|(_, it)| it.guard.is_some());
            let its = guarded.filter(|(_, it)| Some(it.port) == port);
            self.keeping.to_begin.extend(its.map(|(_, it)| it.id));
        }
    }

    /// Has a connection's notes begin in the next turn, if it is to be kept.
    pub(super) fn keep_soon(&mut self, id: u64) {
        self.keeping.to_begin.push(id);
    }

    /// Notes that a connection may have news for the peers.
    #[inline]
    pub(super) fn list_for_note(&mut self, slot: usize) {
        let Endpoint { id, guard, .. } = &mut self.endpoints[slot];
        if guard.as_mut().is_some_and(|it| !std::mem::replace(&mut it.is_listed, true)) {
            self.keeping.to_note.push(*id);
        }
    }

    /// Frames the replies of the guarded connections, and posts all that is new of them. The replies that
    /// come after a turn's packets wait for the next turn's, unless those had no notes. No further ones
    /// are posted for this `gap`.
    pub(crate) fn post_notes(
        &mut self,
        engine: &mut Engine<impl Journal>,
        gap: Duration,
        follows_packets: bool,
    ) {
        if std::mem::take(&mut self.keeping.has_posted) && follows_packets {
            return;
        } else if self.is_pressed() {
            self.give_way(engine);
        }
        if self.keeping.count == 0 && self.keeping.to_begin.is_empty() {
            self.keeping.waiting.clear();
            return self.keeping.to_note.clear();
        }
        self.network.beat(engine.incarnation());
        if self.now < self.keeping.post_at {
            return;
        }
        for _ in 0..BEGINNINGS_MAX {
            let Some(id) = self.keeping.to_begin.pop() else { break };
            self.slot_of(id).into_iter().for_each(|slot| self.begin_keeping(engine, slot));
        }
        for id in engine.peek_sessions().queued() {
            self.slot_of(id).into_iter().for_each(|slot| self.list_for_note(slot));
        }
        self.end_waits();
        while let Some(id) = self.keeping.to_note.pop() {
            let Some(slot) = self.slot_of(id) else { continue };
            if !engine.may_have_heir(id) {
                self.stop_keeping(engine, slot);
            }
            let Endpoint { guard: Some(guard), socket, port, .. } = &mut self.endpoints[slot]
            else {
                continue;
            };
            let (session, controller) =
                (&engine.peek_sessions()[id], self.ports[*port].plan.controller);
            // A new reply from here could mix with an heir's.
            let must_wait = !guard.has_timestamps
                && session.must_send()
                && !engine.knows_holders(self.now, controller);
            guard.note_by.take_if(|at| must_wait && self.now >= *at);
            // A reply mostly follows well before the kernel would acknowledge its request.
            if must_wait
                || gap.is_zero()
                    && !session.must_send()
                    && session.awaits_only_replies()
                    && guard.note_by.is_none_or(|at| self.now < at)
            {
                let due_at = self.now + NOTE_WAIT.min(session.timing().wire_margin() / 2);
                self.keeping.waiting.extend(guard.note_by.is_none().then_some((due_at, id)));
                (guard.note_by, guard.is_listed) = (guard.note_by.or(Some(due_at)), false);
                continue;
            }
            (self.keeping.has_posted, self.keeping.post_at) = (true, self.now + gap);
            let read = engine.note(self.now, id, socket);
            (guard.read_end, guard.is_listed) = (guard.read_end.wrapping_add(read as u32), false);
            guard.note_by = None;
            self.keeping.to_allow.extend((read > 0).then_some(id));
            self.report_verdicts(engine, id);
            self.schedule_write(engine.sessions(), slot);
        }
        self.end_waits();
    }

    /// Whether the last call may have posted any.
    pub(crate) fn has_posted(&self) -> bool {
        self.keeping.has_posted
    }

    /// Lets the kernel acknowledge the bytes whose notes have left.
    pub(crate) fn follow_notes(&mut self, sessions: &mut Sessions) {
        while let Some(id) = self.keeping.to_allow.pop() {
            let Some(slot) = self.slot_of(id) else { continue };
            let Endpoint { guard: Some(guard), socket, .. } = &mut self.endpoints[slot] else {
                continue;
            };
            let session = &mut sessions[id];
            let acknowledges = session.unsent_bytes() == 0;
            if let Some(since) = self.network.allow(socket, guard.read_end, acknowledges) {
                session.handle_withheld(self.network.instant(), since);
            }
        }
    }

    /// Makes a connection an ordinary one, if it's guarded.
    pub(super) fn stop_keeping(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        let Endpoint { id, ref mut socket, ref mut guard, .. } = self.endpoints[slot];
        let Some(guard) = guard.take() else { return };
        let since = self.network.allow(socket, guard.read_end, true);
        self.network.unguard(socket);
        self.keeping.count -= 1;
        engine.end_notes(id);
        let session = &mut engine.sessions()[id];
        session.end_notes(self.network.instant());
        since.into_iter().for_each(|since| session.handle_withheld(self.network.instant(), since));
        // Its replies may have been waiting for a note.
        self.schedule_write(engine.sessions(), slot);
    }

    /// Closes a guarded connection unseen, since it may live on at an heir.
    pub(super) fn abandon(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        let it = &mut self.endpoints[slot];
        it.guard.take().expect("it is guarded");
        it.flow = Flow::Abandoned;
        self.network.abandon(&mut it.socket);
        self.keeping.count -= 1;
        self.close(engine, slot);
    }

    /// Says whether a reset must wait. A station that has gone to an heir seems out of reach from here.
    pub(super) fn puts_off_reset(
        &mut self,
        engine: &Engine<impl Journal>,
        now: Instant,
        slot: usize,
    ) -> bool {
        let it = &mut self.endpoints[slot];
        let puts_off =
            it.guard.is_some() && !engine.knows_holders(now, self.ports[it.port].plan.controller);
        if puts_off && std::mem::replace(&mut it.flow, Flow::Shut) != Flow::Shut {
            self.keeping.to_reset.push((it.id, now + RETRY_GAP));
        }
        puts_off
    }

    /// Goes on with the resets that wait, and with the connections that may hold requests back.
    pub(crate) fn look_after_kept(&mut self, engine: &mut Engine<impl Journal>) {
        for (id, until) in std::mem::take(&mut self.keeping.to_reset) {
            let Some(slot) = self.slot_of(id) else { continue };
            if !self.puts_off_reset(engine, self.now, slot) {
                self.reset(engine, self.now, slot);
            } else if self.now >= until {
                self.abandon(engine, slot);
            } else {
                self.keeping.to_reset.push((id, until));
            }
        }
        if !self.keeping.unsettled.is_empty() {
            self.settle(engine);
        }
    }

    /// Makes the connections ordinary ones, apart from those that must stay unseen.
    fn give_way(&mut self, engine: &mut Engine<impl Journal>) {
        let rested_until = std::mem::replace(&mut self.keeping.rests_until, self.now + REST_TIME);
        if self.now < rested_until || self.keeping.count == 0 {
            return;
        }
        tracing::warn!(
            connections = self.keeping.count,
            "too busy to keep connections; a failure of this node would reset them"
        );
        let guarded = self.endpoints.iter().filter(|(_, it)| it.guard.is_some());
        for slot in Vec::from_iter(guarded.map(|(slot, _)| slot)) {
            self.review_keeping(engine, slot);
        }
    }

    /// Lists those that have waited long enough, and forgets the first that have been noted.
    fn end_waits(&mut self) {
        while let Some(&(due_at, id)) = self.keeping.waiting.front() {
            let waits = |&slot: &usize| {
                self.endpoints[slot].guard.as_ref().is_some_and(|it| it.note_by == Some(due_at))
            };
            match self.slot_of(id).filter(waits) {
                Some(_) if self.now < due_at => return,
                Some(slot) => self.list_for_note(slot),
                None => {}
            }
            self.keeping.waiting.pop_front();
        }
    }

    fn is_to_be_kept(&self, engine: &Engine<impl Journal>, it: &Endpoint<N>) -> bool {
        // One whose reset waits must stay unseen, and so must one that may have gone to an heir.
        let may_have_gone = || {
            it.guard.is_some()
                && !engine.knows_holders(self.now, self.ports[it.port].plan.controller)
        };
        it.guard.is_some() && it.flow == Flow::Shut
            || it.identity.is_kept
                && it.flow == Flow::Open
                && engine.peek_sessions()[it.id].can_be_noted()
                && engine.may_have_heir(it.id)
                && (self.now >= self.keeping.rests_until || may_have_gone())
                && !self.handovers.steps.contains_key(&it.port)
    }

    fn begin_keeping(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        let it = &self.endpoints[slot];
        let (id, port) = (it.id, &self.ports[it.port]);
        let epoch = it.guard.as_ref().map(|it| it.epoch).or(port.epoch);
        let is_wanted = self.is_to_be_kept(engine, it) && engine.takes_notes(port.plan.controller);
        let (Some(epoch), it) = (epoch.filter(|_| is_wanted), &mut self.endpoints[slot]) else {
            return;
        };
        // If this fails, the next sweep tries again.
        it.guard.iter_mut().for_each(|it| it.renew_at = None);
        if !engine.peek_sessions()[id].fits_first_note(&mut it.socket) {
            return;
        }
        let at = it.socket.instant();
        let Ok(state) = self.network.guard(&mut it.socket) else { return };
        let (read_end, renew_at) = (state.sequences[0], Some(at + RENEWAL_GAP));
        let (is_listed, has_timestamps, note_by) = (false, state.timestamp.is_some(), None);
        let guard = Guard { epoch, read_end, renew_at, is_listed, has_timestamps, note_by };
        let former = it.guard.replace(guard);
        self.keeping.count += usize::from(former.is_none());
        let note = engine.sessions()[id].begin_notes(at, state);
        engine.begin_notes(id, epoch, note);
        self.keeping.to_allow.push(id);
        self.list_for_note(slot);
    }
}
