//! What a serial adapter adds to the replies: an echo of the request before, and zeros behind.

use std::time::Duration;

use qgate_types::Instant;

/// Noise can spoil an echo, so only this many answers in a row without one show that there is none.
const UNECHOED_MIN: u8 = 3;
/// How often a device that answers no read is sent one in vain, to see whether that is echoed.
const TESTS_MAX: u8 = 3;
/// Padding follows its reply within this time.
const PADDING_WAIT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Adapter {
    /// Whether it sends each request back before the reply.
    pub(crate) echoes: bool,
    /// Answers in a row that came without an echo.
    unechoed: u8,
    /// How many of those reads have been sent.
    tests: u8,
    /// A serial line that was alive has been seen not to echo. A dead one doesn't either.
    is_proven: bool,
    /// How often the device has hung up under such a read, and how often just after a write's copy.
    hang_ups: (u8, u8),
    /// Another such read is to show whether a confirmation was only an echo.
    pub(crate) is_check_due: bool,
    /// One more is to follow once the line has been quiet.
    pub(crate) needs_retest: bool,
    /// How many zeros follow a reply, once that has been seen.
    padding: Option<usize>,
    /// When the last reply of a known length ended, and how many zeros have followed it.
    trail: Option<(Instant, usize)>,
}

impl Adapter {
    pub(crate) fn note_echo(&mut self) {
        (self.echoes, self.unechoed, self.is_check_due) = (true, 0, false);
    }

    /// Notes that an unmistakable answer came with no echo. Says whether it takes another to be
    /// sure, since the noise before it may have been the first echo that there was to see.
    pub(crate) fn note_no_echo(&mut self, had_noise: bool) -> bool {
        self.unechoed = self.unechoed.saturating_add(1);
        self.echoes &= self.unechoed < UNECHOED_MIN;
        had_noise && self.unechoed == 1 && !self.echoes
    }

    /// Notes that the line has shown itself alive, and without an echo.
    pub(crate) fn note_proof(&mut self) {
        (self.is_proven, self.is_check_due) = (true, false);
    }

    /// Notes such a hang-up. One may be chance, so this says whether it's a habit, and whether that is proven.
    pub(crate) fn note_hang_up(&mut self, follows_copy: bool) -> (bool, bool) {
        let (all, after_copies) = self.hang_ups;
        self.hang_ups = (all.saturating_add(1), after_copies.saturating_add(follows_copy.into()));
        (all > 0, self.hang_ups.1 >= UNECHOED_MIN)
    }

    /// Notes that another adapter may have taken its place.
    pub(crate) fn forget_proof(&mut self) {
        (self.is_proven, self.hang_ups.1) = (false, 0);
    }

    /// Whether a copy of a request may be an echo as well as a confirmation.
    pub(crate) fn is_unknown(&self) -> bool {
        !self.echoes && !self.is_proven
    }

    /// Whether to send a read only to see if it is echoed.
    pub(crate) fn take_test(&mut self) -> bool {
        let is_due = !self.echoes && self.unechoed == 0 && self.tests < TESTS_MAX;
        self.tests += u8::from(is_due);
        is_due || self.is_check_due
    }

    pub(crate) fn padding(&self) -> usize {
        self.padding.unwrap_or(0)
    }

    /// Notes the end of a reply whose length is certain, and says how long to listen for padding.
    pub(crate) fn note_end(&mut self, now: Instant) -> Duration {
        self.trail = Some((now, 0));
        if self.padding.is_none() { PADDING_WAIT } else { Duration::ZERO }
    }

    /// Until when the connection must stay open to show the padding, if that isn't known yet.
    pub(crate) fn listens_until(&self) -> Instant {
        let trail = self.trail.filter(|_| self.padding.is_none());
        trail.map_or(Instant::default(), |(at, _)| at + PADDING_WAIT)
    }

    /// Notes that the connection ends, after which no more padding can be heard.
    pub(crate) fn note_close(&mut self, now: Instant) {
        self.note_request(now);
    }

    pub(crate) fn note_stray(&mut self, bytes: &[u8]) {
        self.trail.take_if(|_| bytes.iter().any(|&byte| byte != 0));
        if let Some((_, zeros)) = &mut self.trail {
            *zeros += bytes.len();
        }
    }

    /// Whatever comes from now on is no padding of the last reply.
    pub(crate) fn note_request(&mut self, now: Instant) {
        match self.trail.take() {
            Some((at, zeros)) if now >= at + PADDING_WAIT => self.padding = Some(zeros),
            Some((_, zeros @ 1..)) => self.padding = self.padding.max(Some(zeros)),
            _ => {}
        }
    }
}
