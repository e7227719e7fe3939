//! What a serial adapter adds to the replies: an echo of the request before, and zeros behind.

use std::time::Duration;

use qgate_types::Instant;

/// Noise can spoil an echo, so only this many answers in a row without one show that there is none.
const UNECHOED_MIN: u8 = 3;
/// Padding follows its reply within this time.
const PADDING_WAIT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Adapter {
    /// Whether it has been seen to send requests back before their replies.
    pub(super) echoes: bool,
    /// Answers in a row that came without an echo.
    unechoed: u8,
    /// How many zeros follow a reply, once that has been seen.
    padding: Option<usize>,
    /// When the last reply of a known length ended, and how many zeros have followed it.
    trail: Option<(Instant, usize)>,
}

impl Adapter {
    pub(crate) fn note_echo(&mut self) {
        (self.echoes, self.unechoed) = (true, 0);
    }

    /// Notes that an unmistakable answer came with no echo. Says whether it takes another to be
    /// sure, since the noise before it may have been the first echo that there was to see.
    pub(crate) fn note_no_echo(&mut self, had_noise: bool) -> bool {
        self.unechoed = self.unechoed.saturating_add(1);
        self.echoes &= self.unechoed < UNECHOED_MIN;
        had_noise && self.unechoed == 1 && !self.echoes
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
