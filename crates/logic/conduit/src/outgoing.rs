//! The bytes that the peer has yet to acknowledge, and when it should have.

use std::collections::VecDeque;
use std::ops::Range;

use qgate_types::Instant;

/// The buffer keeps this much room after a stall has swollen it.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Outgoing {
    acknowledged: u64,
    /// All that follows.
    bytes: VecDeque<u8>,
    /// Where each send ended, and when its acknowledgement is overdue.
    sends: VecDeque<(u64, Instant)>,
}

impl Outgoing {
    pub(crate) fn push(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
    }

    pub(crate) fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub(crate) fn end(&self) -> u64 {
        self.acknowledged + self.bytes.len() as u64
    }

    /// The part of `range` that is not acknowledged.
    pub(crate) fn owed(&self, range: Range<u64>) -> Range<u64> {
        range.start.max(self.acknowledged)..range.end.max(self.acknowledged)
    }

    /// What has been sent, and is not acknowledged.
    pub(crate) fn under_way(&self) -> Range<u64> {
        self.owed(0..self.sends.back().map_or(0, |&(end, _)| end))
    }

    pub(crate) fn overdue_at(&self) -> Instant {
        self.sends.front().map_or(Instant::NEVER, |&(_, at)| at)
    }

    /// Appends these bytes to `out`. Those that are sent for the first time are overdue at `due_at`.
    pub(crate) fn send(&mut self, range: Range<u64>, due_at: Instant, out: &mut Vec<u8>) {
        if range.is_empty() {
            return;
        }
        let [start, end] = [range.start, range.end].map(|at| (at - self.acknowledged) as usize);
        let (front, back) = self.bytes.as_slices();
        out.extend_from_slice(&front[start.min(front.len())..end.min(front.len())]);
        out.extend_from_slice(
            &back[start.saturating_sub(front.len())..end.saturating_sub(front.len())],
        );
        if range.end > self.under_way().end {
            self.sends.push_back((range.end, due_at));
        }
    }

    /// Counts all that is not acknowledged as never sent.
    pub(crate) fn start_over(&mut self) {
        self.sends.clear();
    }

    /// Forgets the stream's first `len` bytes.
    pub(crate) fn acknowledge(&mut self, len: u64) {
        if len <= self.acknowledged {
            return;
        }
        self.bytes.drain(..(len - self.acknowledged) as usize);
        self.acknowledged = len;
        while self.sends.pop_front_if(|(end, _)| *end <= len).is_some() {}
        if self.bytes.len() < KEPT_BYTES / 8 {
            self.bytes.shrink_to(KEPT_BYTES);
        }
    }
}
