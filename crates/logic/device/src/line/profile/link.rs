//! When a device's answer is overdue, and whether the way to it loses packets.

use std::time::Duration;

use crate::line::timing::{ACK_POLL, faded};

/// A link counts as lossy for this many answers after a loss.
const LOSSY_FOR: u16 = 1024;
/// On a lossy link, no request waits longer for a sign that it has arrived, however slow its device.
const LOSSY_PATIENCE: Duration = ACK_POLL.saturating_mul(3);
/// How many plain answers show a device's habit at first, and after one that wasn't plain.
const PLAIN_AT_FIRST: u16 = 4;
const PLAIN_AGAIN: u16 = 4096;
/// So many slow round trips in a row show that the path has changed.
const TRIPS: usize = 3;

/// The packets that a line has seen to be lost, and what it has done about them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// Requests that the device lacked when it was asked.
    pub requests: u64,
    /// Answers that the device had sent, and that hadn't come.
    pub answers: u64,
    /// Segments that were sent beside the kernel's, whether or not anything was lost.
    pub extra_segments: u64,
}

#[derive(Default)]
pub(crate) struct Link {
    pub(crate) losses: Losses,
    /// For how many more answers it counts as lossy.
    lossy_for: u16,
    /// Those of reads, and of writes.
    habits: [Habit; 2],
}

struct Habit {
    /// About one answer in 20 takes longer than the first at worst, and one in 180 than the second.
    mostly_within: Duration,
    surely_within: Duration,
    /// How many more answers must come whole, in order and with nothing between them.
    plain_after: u16,
}

impl Default for Habit {
    fn default() -> Self {
        let within = 4 * ACK_POLL;
        Self { mostly_within: within, surely_within: within, plain_after: PLAIN_AT_FIRST }
    }
}

impl Link {
    /// Notes an answer that no loss has delayed.
    pub(crate) fn note_answer(&mut self, took: Duration, is_write: bool) {
        // A stall can only double a bound, so the rate of fading limits the share of false alarms.
        let needed = (took + took / 8 + ACK_POLL / 2).max(ACK_POLL);
        let follow = |bound, least| if needed < least { least } else { needed.min(bound + bound) };
        let habit = &mut self.habits[usize::from(is_write)];
        habit.mostly_within = follow(habit.mostly_within, faded(habit.mostly_within, 32));
        habit.surely_within = follow(habit.surely_within, faded(habit.surely_within, 256));
        habit.plain_after = habit.plain_after.saturating_sub(1);
        self.lossy_for = self.lossy_for.saturating_sub(1);
    }

    /// Notes an answer that came in pieces or out of order, was too long or promised another, or
    /// bytes that were no answer.
    pub(crate) fn note_oddity(&mut self) {
        self.habits.iter_mut().for_each(|habit| habit.plain_after = PLAIN_AGAIN);
    }

    pub(crate) fn note_lost_request(&mut self) {
        (self.losses.requests, self.lossy_for) = (self.losses.requests + 1, LOSSY_FOR);
    }

    pub(crate) fn note_lost_answer(&mut self) {
        (self.losses.answers, self.lossy_for) = (self.losses.answers + 1, LOSSY_FOR);
    }

    pub(crate) fn is_lossy(&self) -> bool {
        self.lossy_for > 0
    }

    /// Whether each segment that the device sends for such requests holds whole answers, in order.
    pub(crate) fn answers_plainly(&self, is_write: bool) -> bool {
        self.habits[usize::from(is_write)].plain_after == 0
    }

    /// After how long an answer is overdue. Only a lossy link is worth many false alarms.
    pub(crate) fn answered_within(&self, is_write: bool) -> Duration {
        let habit = &self.habits[usize::from(is_write)];
        if self.is_lossy() { habit.mostly_within } else { habit.surely_within }
    }

    /// After how long to ask for the first time what has become of a request.
    pub(crate) fn patience(&self, is_write: bool, round_trip: Duration) -> Duration {
        let longest = if self.is_lossy() { LOSSY_PATIENCE + round_trip } else { Duration::MAX };
        self.answered_within(is_write).min(longest)
    }
}

/// The way to the device and back. A stall may slow any one trip, and only a slower path several in a row.
#[derive(Default)]
pub(crate) struct RoundTrips {
    latest: [Option<Duration>; TRIPS],
    /// The times of the latest answers, if each came after what seemed a stall.
    stalled: Vec<Duration>,
}

impl RoundTrips {
    pub(crate) fn note(&mut self, round_trip: Duration) {
        self.latest.rotate_right(1);
        self.latest[0] = Some(round_trip);
    }

    /// An answer includes the device's time, so it counts only where it disproves the handshakes.
    pub(crate) fn note_answer(&mut self, took: Duration, seemed_stalled: bool) {
        match seemed_stalled {
            true => self.stalled.push(took),
            false => self.stalled.clear(),
        }
        if self.stalled.len() == TRIPS {
            self.latest = [self.stalled.drain(..).min(); TRIPS];
        } else if Some(took) < self.least() {
            self.note(took);
        }
    }

    /// Whether the last answer came after what seemed a stall.
    pub(super) fn are_in_question(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub(crate) fn least(&self) -> Option<Duration> {
        self.latest.into_iter().flatten().min()
    }
}
