//! Finds out which answers to writes never reached their station's machine.
//!
//! `send` succeeds even if the cable is cut. The station then resends through another node, which
//! would take the write for a new command. No event tells of an acknowledgement, so the kernel is
//! asked, once for all the answers that have left since.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_cell::{Delivery, Instant, RequestId};

/// Twice what Linux usually delays an acknowledgement by, and less than stations' timeouts.
const DOUBT_AFTER: Duration = Duration::from_millis(80);
/// More than any TCP may delay one by (RFC 9293, section 3.8.6.3).
const MISS_AFTER: Duration = Duration::from_millis(600);

/// One connection's answers to writes, from the reply to its acknowledgement.
pub(super) struct Answers<W = RequestId> {
    /// How many bytes the socket has taken.
    sent_len: u64,
    /// Each with the offset of its end in the stream.
    unsent: VecDeque<(u64, W)>,
    sent: VecDeque<Sent<W>>,
    doubted: VecDeque<Sent<W>>,
}

#[derive(Clone, Copy)]
struct Sent<W> {
    end: u64,
    at: Instant,
    write: W,
}

impl<W: Copy> Answers<W> {
    pub(super) fn new() -> Self {
        let (unsent, sent, doubted) = Default::default();
        Self { sent_len: 0, unsent, sent, doubted }
    }

    /// Notes an answer that ends `unsent_len` bytes after what the socket has taken.
    pub(super) fn push(&mut self, write: W, unsent_len: usize) {
        self.unsent.push_back((self.sent_len + unsent_len as u64, write));
    }

    /// Notes that the socket has taken `len` more bytes.
    pub(super) fn handle_sent(&mut self, at: Instant, len: usize) {
        self.sent_len += len as u64;
        while let Some((end, write)) = self.unsent.pop_front_if(|(end, _)| *end <= self.sent_len) {
            self.sent.push_back(Sent { end, at, write });
        }
    }

    /// When to call [`Self::check`], if ever.
    pub(super) fn due_at(&self) -> Option<Instant> {
        let to_doubt = self.sent.front().map(|sent| sent.at + DOUBT_AFTER);
        let to_miss = self.doubted.front().map(|sent| sent.at + MISS_AFTER);
        to_doubt.into_iter().chain(to_miss).min()
    }

    /// Forgets the answers that have arrived, and reports those that are overdue.
    pub(super) fn check(
        &mut self,
        now: Instant,
        unacknowledged_len: u64,
        mut report: impl FnMut(W, Delivery),
    ) {
        let acknowledged = self.sent_len.saturating_sub(unacknowledged_len);
        for answers in [&mut self.doubted, &mut self.sent] {
            while answers.pop_front_if(|sent| sent.end <= acknowledged).is_some() {}
        }
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.at + DOUBT_AFTER <= now) {
            report(sent.write, Delivery::Unacknowledged);
            self.doubted.push_back(sent);
        }
        while let Some(sent) = self.doubted.pop_front_if(|sent| sent.at + MISS_AFTER <= now) {
            report(sent.write, Delivery::Missed);
        }
    }

    /// The answers that never left. Of the others, a reset may have cut off only the
    /// acknowledgement, as it does for every client that closes that way.
    pub(super) fn into_unsent(self) -> impl Iterator<Item = W> {
        self.unsent.into_iter().map(|(_, write)| write)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    fn check(answers: &mut Answers<char>, ms: u64, unacknowledged: u64) -> Vec<(char, Delivery)> {
        let mut reports = Vec::new();
        answers.check(at(ms), unacknowledged, |write, delivery| reports.push((write, delivery)));
        reports
    }

    #[test]
    fn an_answer_is_doubted_and_then_missed_unless_it_is_acknowledged() {
        let mut answers = Answers::new();
        for (write, ms) in [('a', 0), ('b', 10), ('c', 20)] {
            answers.push(write, 12);
            answers.handle_sent(at(ms), 12);
        }
        answers.push('d', 12);
        answers.handle_sent(at(30), 11);

        assert_eq!(answers.due_at(), Some(at(80)));
        assert_eq!(check(&mut answers, 80, 35), []);
        assert_eq!(answers.due_at(), Some(at(90)));
        assert_eq!(check(&mut answers, 100, 35), ['b', 'c'].map(|w| (w, Delivery::Unacknowledged)));
        assert_eq!(check(&mut answers, 620, 23), [('c', Delivery::Missed)]);
        assert_eq!(answers.due_at(), None);
        assert_eq!(Vec::from_iter(answers.into_unsent()), ['d']);
    }
}
