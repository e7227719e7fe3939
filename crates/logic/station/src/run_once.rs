//! Whether a station has read the answer to a `run_once` write, which its TCP has taken in time.
//!
//! A station's call fails if it times out, if it reads another request's reply, or if its connection
//! ends. TCP's acknowledgement rules out the first. The other two each need evidence of their own:
//!
//! - **The station is in step.** Every reply on the connection has reached it while it waited for that
//!   one. Otherwise it may read each reply in place of the next for good, and nothing would show it.
//! - **It has outlived the answer.** It has gone on with the connection open, or has closed behind the
//!   answer. A reset may mean that the answer lay unread, or that a router has lost it.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_types::{DELAY_MAX, Instant};

use crate::TcpState;
use crate::entry::SentAnswer;
use crate::ids::RECENT;

/// For so long a `run_once` write without a receipt holds back its repeats.
pub const HELD_FOR: Duration = Duration::from_secs(60);

/// What a connection has shown of whether its station reads its replies.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct ReadEvidence {
    /// The station isn't known to be in step.
    pub(crate) may_be_behind: bool,
    /// It has sent a request while another lacked its reply, so an error may make it close on an open one.
    pub(crate) has_overlapped: bool,
    /// When the first of the replies that have yet to leave may be given up.
    unsent_due: Option<Instant>,
    /// Where the replies end that aren't known to be acknowledged, and when the first may be given up.
    unconfirmed: Option<(u64, Instant)>,
    /// How many segments the kernel had repeated when all was last seen acknowledged.
    repeats: u32,
    /// The station has gone on since the replies up to this count of bytes left.
    outlived: u64,
    /// The digests of its last `run_once` writes, and when each came.
    recent: VecDeque<(u64, Instant)>,
    /// The station has repeated such a write, so it has no use for a connection that earns no receipts.
    pub(crate) needs_receipts: bool,
}

/// How a station has left its connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Farewell {
    Fin,
    Reset,
}

impl ReadEvidence {
    /// Notes a `run_once` write that could earn a receipt.
    pub(crate) fn handle_write(&mut self, came: Instant, digest: u64) {
        self.needs_receipts |=
            self.recent.iter().any(|it| it.0 == digest && came < it.1 + HELD_FOR);
        self.recent.truncate(RECENT as usize - 1);
        self.recent.push_front((digest, came));
    }

    /// Notes that the station has gone on, when so many bytes had been `sent` to it.
    pub(crate) fn handle_gone_on(&mut self, sent: u64) {
        self.outlived = sent;
    }

    /// Notes a reply that ends at this count of bytes, and that its station awaits until `due`.
    pub(crate) fn handle_reply(&mut self, end: u64, due: Instant) {
        self.unsent_due = Some(self.unsent_due.map_or(due, |it| due.min(it)));
        self.unconfirmed = Some((end, self.unconfirmed.map_or(due, |it| due.min(it.1))));
    }

    /// Notes that the socket has taken replies, perhaps `all`. They get there by `arrival` unless they are lost.
    pub(crate) fn handle_left(&mut self, arrival: Instant, all: bool) {
        self.may_be_behind |= self.unsent_due.is_none_or(|due| due <= arrival);
        self.unsent_due.take_if(|_| all);
    }

    /// When the first of the replies that are leaving may be given up, if the station is still in step.
    pub(crate) fn leaving_due(&self) -> Option<Instant> {
        self.unsent_due.filter(|_| !self.may_be_behind)
    }

    /// Notes that it has come from another node at that time, with so many bytes `unacknowledged`.
    pub(crate) fn handle_restored(&mut self, at: Instant, unacknowledged: u64) {
        self.unconfirmed = (unacknowledged > 0).then_some((unacknowledged, at));
    }

    /// Takes the kernel's counts. A reply that it has had to repeat is in time only if it's seen to be
    /// acknowledged in time.
    pub(crate) fn handle_state(&mut self, state: &TcpState, now: impl FnOnce() -> Instant) {
        let is_clear = self.unconfirmed.is_none_or(|it| it.0 <= state.bytes_acknowledged);
        if let Some((_, due)) = self.unconfirmed.filter(|_| self.has_repeats(state)) {
            let since = if is_clear { state.since_acknowledged } else { Duration::ZERO };
            self.may_be_behind |= due <= now() - since;
        }
        if is_clear {
            (self.unconfirmed, self.repeats) = (None, state.repeats);
        }
    }

    /// Whether the kernel has repeated a reply that has yet to be judged.
    pub(crate) fn has_repeats(&self, state: &TcpState) -> bool {
        state.repeats != self.repeats
    }

    /// Whether the station has read an `answer` that its TCP took in time, once that is known.
    pub(crate) fn has_read(
        &self,
        answer: &SentAnswer,
        (now, state): (Instant, &TcpState),
        farewell: Option<Farewell>,
    ) -> Option<bool> {
        match farewell {
            _ if self.may_be_behind => Some(false),
            // Another request's error may have made it close, and the FIN may have crossed the answer.
            Some(farewell) => Some(farewell == Farewell::Fin && !self.has_overlapped),
            None if state.is_established && answer.bytes.end <= self.outlived => Some(true),
            None => (now >= answer.answered_at + DELAY_MAX).then_some(state.is_established),
        }
    }
}
