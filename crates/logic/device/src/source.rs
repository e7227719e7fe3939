//! What a line needs from whoever decides the order of requests.

use std::time::Duration;

use qgate_cell::{
    Accepts, Backlog, ControllerId, Dispatch, Engine, Instant, Journal, Now, Permit, Poll,
    RequestId, Supersedes, Timing, WriteResult,
};

/// The source of a line's requests: the [`Engine`] in a node, and a script in tests.
///
/// Each method means what the engine's method of the same name does.
#[expect(missing_docs, reason = "the engine documents them")]
pub trait RequestSource {
    /// Names a controller.
    type Key: Copy;
    /// The right to send one write.
    type Permit: Sendable;
    /// A read.
    type Poll: Sendable;

    fn timing_of(&self, key: Self::Key) -> Timing;
    fn wants_line(&self, key: Self::Key) -> bool;
    fn backlog(&self, key: Self::Key) -> Backlog;
    fn next_request(
        &mut self,
        now: Now,
        key: Self::Key,
        accepts: Accepts,
    ) -> Option<Dispatch<Self::Permit, Self::Poll>>;
    fn handle_write_result(&mut self, now: Now, permit: Self::Permit, result: WriteResult<'_>);
    fn handle_poll_result(&mut self, now: Now, poll: Self::Poll, answer: Option<&[u8]>);
    fn handle_unacknowledged(&mut self, now: Now, permit: &Self::Permit);
    fn handle_late(&mut self, now: Now, key: Self::Key, permit: &Self::Permit, late_by: Duration);
    fn handle_handshake(&mut self, now: Now, key: Self::Key, began_at: Instant, what: Supersedes);
    fn handle_reach(&mut self, now: Now, key: Self::Key, reached: bool);
    /// Only a queue that keeps a log needs these two.
    fn handle_maybe_late(&mut self, _: Now, _: &Self::Permit, _: Duration) {}
    fn handle_silence(&mut self, _: Self::Key, _: Instant) {}
    /// Only a queue that serves stations needs this.
    fn handle_working(&mut self, _: Now, _: Self::Key, _: bool) {}
    /// Nor does any other need these two.
    fn handle_sequel(&mut self, _: Now, _: Self::Key, _: RequestId, _: &[u8]) {}
    fn handle_vain_probe(&mut self, _: Now, _: Self::Key, _: Duration) {}
    /// Only a queue that knows a station's resend needs this.
    fn handle_lost_answer(&mut self, _: Now, _: &Self::Permit) {}
    /// Only a queue that shares polls needs this.
    fn handle_answer_time(&mut self, _: Self::Key, _: Duration) {}
}

/// What is to be sent.
pub trait Sendable {
    /// The unit id.
    fn unit(&self) -> u8;
    /// The function code and its data.
    fn pdu(&self) -> &[u8];
    /// Whether a retry of it could be told from a new command.
    fn has_own_id(&self) -> bool {
        true
    }
    /// No byte of it may leave after this. A read has [`Instant::NEVER`].
    fn deadline(&self) -> Instant;
    /// Nor after this, which is earlier for a write whose lease ends first.
    fn send_by(&self) -> Instant {
        self.deadline()
    }
    /// Its name, if its source takes [sequels](RequestSource::handle_sequel).
    fn id(&self) -> Option<RequestId> {
        None
    }
}

impl<J: Journal> RequestSource for Engine<J> {
    type Key = ControllerId;
    type Permit = Permit;
    type Poll = Poll;

    fn timing_of(&self, key: ControllerId) -> Timing {
        self.timing_of(key)
    }

    fn wants_line(&self, key: ControllerId) -> bool {
        self.wants_line(key)
    }

    fn backlog(&self, key: ControllerId) -> Backlog {
        self.backlog(key)
    }

    fn next_request(&mut self, now: Now, key: ControllerId, accepts: Accepts) -> Option<Dispatch> {
        self.next_request(now, key, accepts)
    }

    fn handle_write_result(&mut self, now: Now, permit: Permit, result: WriteResult<'_>) {
        self.handle_write_result(now, permit, result);
    }

    fn handle_poll_result(&mut self, now: Now, poll: Poll, answer: Option<&[u8]>) {
        self.handle_poll_result(now, poll, answer);
    }

    fn handle_unacknowledged(&mut self, now: Now, permit: &Permit) {
        self.handle_unacknowledged(now, permit);
    }

    fn handle_lost_answer(&mut self, now: Now, permit: &Permit) {
        self.handle_lost_answer(now, permit);
    }

    fn handle_late(&mut self, now: Now, key: ControllerId, permit: &Permit, late_by: Duration) {
        self.handle_late(now, key, permit.write(), late_by);
    }

    fn handle_handshake(
        &mut self,
        now: Now,
        key: ControllerId,
        began_at: Instant,
        what: Supersedes,
    ) {
        self.handle_handshake(now, key, began_at, what);
    }

    fn handle_reach(&mut self, now: Now, key: ControllerId, reached: bool) {
        self.handle_reach(now, key, reached);
    }

    fn handle_maybe_late(&mut self, now: Now, permit: &Permit, within: Duration) {
        self.handle_maybe_late(now, permit, within);
    }

    fn handle_silence(&mut self, key: ControllerId, from: Instant) {
        self.handle_silence(key, from);
    }

    fn handle_working(&mut self, now: Now, key: ControllerId, is_working: bool) {
        self.handle_working(now, key, is_working);
    }

    fn handle_sequel(&mut self, now: Now, key: ControllerId, of: RequestId, pdu: &[u8]) {
        self.handle_sequel(now, key, of, pdu);
    }

    fn handle_vain_probe(&mut self, now: Now, key: ControllerId, wait: Duration) {
        self.handle_vain_probe(now, key, wait);
    }

    fn handle_answer_time(&mut self, key: ControllerId, time: Duration) {
        self.handle_answer_time(key, time);
    }
}

impl Sendable for Permit {
    fn has_own_id(&self) -> bool {
        self.has_own_id()
    }

    fn unit(&self) -> u8 {
        self.unit()
    }

    fn pdu(&self) -> &[u8] {
        self.pdu()
    }

    fn deadline(&self) -> Instant {
        self.deadline()
    }

    fn send_by(&self) -> Instant {
        self.send_by()
    }

    fn id(&self) -> Option<RequestId> {
        Some(RequestId::Write(self.write()))
    }
}

impl Sendable for Poll {
    fn unit(&self) -> u8 {
        self.unit()
    }

    fn pdu(&self) -> &[u8] {
        self.pdu()
    }

    fn deadline(&self) -> Instant {
        Instant::NEVER
    }

    fn id(&self) -> Option<RequestId> {
        Some(RequestId::Poll(self.turn()))
    }
}
