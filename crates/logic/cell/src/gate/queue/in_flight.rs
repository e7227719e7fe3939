//! The requests that a controller has been given and has yet to end.
//!
//! A controller keeps order only within one connection. So a station's request may go on a
//! connection only while that station has nothing in flight on another.

use qgate_chain::{Origin, WriteRef};

use super::Turn;
use crate::dispatch::{Poll, Requester};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct InFlight {
    sent: Vec<Sent>,
}

/// One station's part in a request. A shared poll has several.
pub(super) struct Sent {
    pub(super) request: RequestId,
    /// The connection that carries it. Writes have number 0.
    pub(super) connection: usize,
    pub(super) at: Instant,
    pub(super) requester: Requester,
    pub(super) poll: Option<Poll>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestId {
    Write(WriteRef),
    /// The first poll of those that share it. Its turn alone would also fit a poll of a cell that
    /// was removed and added again.
    Poll(Turn, Origin),
}

impl InFlight {
    pub(super) fn push(&mut self, sent: Sent) {
        self.sent.push(sent);
    }

    /// Whether a request of this station would keep its place in the order on `connection`.
    pub(super) fn admits(&self, requester: Requester, connection: usize) -> bool {
        !self.sent.iter().any(|it| it.is_elsewhere(requester, connection))
    }

    /// When the latest request that reads the same as `poll` was sent.
    pub(super) fn twin_sent_at(&self, poll: &Poll) -> Option<Instant> {
        let is_twin = |it: &&Sent| it.poll.as_ref().is_some_and(|other| other.is_twin_of(poll));
        self.sent.iter().rfind(is_twin).map(|it| it.at)
    }

    /// Each station's part in a request.
    pub(super) fn parts(&self, request: RequestId) -> impl Iterator<Item = &Sent> + Clone {
        self.sent.iter().filter(move |it| it.request == request)
    }

    /// Removes one station's part in a request.
    pub(super) fn pop(&mut self, request: RequestId) -> Option<Sent> {
        self.pop_where(|it| it.request == request)
    }

    /// Removes a poll of this station that isn't on the connection for writes and passes `test`.
    pub(super) fn pop_poll_elsewhere(
        &mut self,
        requester: Requester,
        test: impl Fn(&Poll) -> bool,
    ) -> Option<Poll> {
        let is_wanted =
            |it: &Sent| it.is_elsewhere(requester, 0) && it.poll.as_ref().is_some_and(&test);
        self.pop_where(is_wanted)?.poll
    }

    pub(super) fn shrink(&mut self) {
        self.sent.shrink_to(16.max(2 * self.sent.len()));
    }

    fn pop_where(&mut self, test: impl Fn(&Sent) -> bool) -> Option<Sent> {
        let place = self.sent.iter().position(test)?;
        Some(self.sent.remove(place))
    }
}

impl Sent {
    fn is_elsewhere(&self, requester: Requester, connection: usize) -> bool {
        self.connection != connection && self.requester.shares_connection(requester)
    }
}
