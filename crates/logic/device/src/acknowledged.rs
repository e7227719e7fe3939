//! Requests that a controller has acknowledged with exception 5, and may yet answer in full.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_modbus::Exception;

/// Far more than a cell has slow commands under way. Many get no follow-up, so the oldest make room.
pub(crate) const REQUESTS_MAX: usize = 64;
/// How long anything waits for the answer that follows exception 5, which many devices never give.
pub(crate) const FOLLOW_UP_WAIT: Duration = Duration::from_secs(30);

/// What one stage of the way back keeps of each such request.
pub struct Acknowledged<T>(VecDeque<T>);

impl<T> Default for Acknowledged<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Acknowledged<T> {
    /// The requests, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    /// Keeps a request, if its first `answer` is exception 5.
    pub fn note(&mut self, answer: &[u8], request: impl FnOnce() -> T) {
        if is_acknowledgement(answer) {
            self.0.push_back(request());
            self.0.drain(..self.0.len().saturating_sub(REQUESTS_MAX));
        }
    }

    /// Hands `pass_on` each request that a `follow_up` is for. Any but another exception 5 is its last.
    pub fn follow(
        &mut self,
        follow_up: &[u8],
        is_for: impl Fn(&T) -> bool,
        pass_on: impl FnMut(&mut T),
    ) {
        self.0.iter_mut().filter(|it| is_for(it)).for_each(pass_on);
        if !is_acknowledgement(follow_up) {
            self.forget(is_for);
        }
    }

    /// Stops waiting for the follow-ups of some requests.
    pub fn forget(&mut self, is_chosen: impl Fn(&T) -> bool) {
        self.0.retain(|it| !is_chosen(it));
    }
}

pub(crate) fn is_acknowledgement(reply: &[u8]) -> bool {
    Exception::of_reply(reply) == Some(Exception::ACKNOWLEDGE)
}
