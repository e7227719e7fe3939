//! When a device that scans gives its next answer.
//!
//! It answers at the end of a scan, however early in it the request came. So a poll that leaves late
//! in the scan is answered as soon, and a write that comes meanwhile finds the connection free.
//! A device that takes its time from the request instead shows that by its answer to such a poll.
//!
//! A late poll's time includes its own wait. So only one that left early can show a scan to be longer.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_types::{Instant, PATIENCE, Timing};

use crate::line::timing::{ACK_POLL, part};

/// How many scans are remembered, and how many it takes to judge the next.
const SCANS_MAX: usize = 32;
const SCANS_MIN: usize = 2;
/// How often the pause after a miss may grow fourfold, which makes it about a thousand answers.
const MISSES_MAX: u32 = 5;
/// Late polls can't tell one scan from two of half its length, so one in this many leaves at once.
const UNCHECKED_MAX: u32 = 256;
/// No poll waits for longer, so that a scan which isn't there costs no station its timeout.
const WAIT_MAX: Duration = part(PATIENCE, 2);

#[derive(Default)]
pub(crate) struct Scan {
    /// The latest times between two answers, newest first.
    lengths: VecDeque<Duration>,
    /// The last two of those whose polls left early.
    checked: [Duration; 2],
    answered_at: Instant,
    /// From when a poll may leave, and by when this scan may be over.
    window: Option<(Instant, Instant)>,
    /// How many such polls in a row were answered no sooner, and for how many answers none waits.
    misses: u32,
    pause: u32,
    /// The answers since the last whose request left early in its scan.
    unchecked: u32,
}

impl Scan {
    /// Notes an answer, and says what its request would have taken if it had not waited.
    pub(crate) fn note_answer(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_write: bool,
    ) -> Duration {
        let began_at = std::mem::replace(&mut self.answered_at, now);
        let (took, length) = (now.since(sent_at), now.since(began_at));
        self.pause = self.pause.saturating_sub(1);
        self.unchecked = self.unchecked.saturating_add(1);
        match self.window.take().filter(|&(from, to)| !is_write && (from..to).contains(&sent_at)) {
            Some((_, to)) if took < early(to.since(began_at)) => {
                self.misses = 0;
                // The device may have become slower, or so quick that it answers at once.
                if length > self.checked[0].max(self.checked[1]) * 5 / 4 || took < ACK_POLL / 2 {
                    self.unchecked = UNCHECKED_MAX;
                    return took;
                }
                self.remember(length);
                return length;
            }
            Some(_) => {
                // One miss may be chance. After two, the scan has changed, or there is none.
                if self.misses > 0 {
                    self.lengths.clear();
                }
                self.pause = 4_u32.pow(self.misses) - 1;
                self.misses = (self.misses + 1).min(MISSES_MAX);
            }
            // After a longer pause, a scan may have passed without a request.
            None if sent_at >= began_at && took > length / 2 => {
                self.unchecked = 0;
                if !is_write {
                    self.checked = [length, self.checked[0]];
                }
                // A write may take longer than a scan, since the device may have to store it.
                if !is_write || self.lengths.iter().min().is_some_and(|&it| length < it) {
                    self.remember(length);
                }
            }
            None => {}
        }
        took
    }

    /// Says until when polls should wait after that answer, if a write might not outlast a whole scan.
    pub(crate) fn plan(&mut self, timing: &Timing) -> Option<Instant> {
        let (&shortest, &longest) = self.lengths.iter().min().zip(self.lengths.iter().max())?;
        let bearable = timing.cutoff() - timing.wire_margin();
        let long_ones = self.lengths.iter().filter(|&&it| it > bearable).count();
        if long_ones < SCANS_MIN || self.pause > 0 || self.unchecked >= UNCHECKED_MAX {
            return None;
        }
        // A longer wait than writes need would only risk missing the scan.
        let wait = (longest - bearable * 3 / 4).clamp(shortest * 3 / 4, early(shortest));
        let window = (self.answered_at + wait, self.answered_at + shortest);
        self.window = (wait <= WAIT_MAX).then_some(window);
        self.window.map(|it| it.0)
    }

    fn remember(&mut self, length: Duration) {
        self.lengths.truncate(SCANS_MAX - 1);
        self.lengths.push_front(length);
    }
}

/// No scan is likely to be shorter than this, if none has been shorter than `shortest`.
fn early(shortest: Duration) -> Duration {
    shortest - shortest / 16
}
