//! The one queue in front of a device. A write has its entry here from its append to its outcome,
//! and a poll from its arrival to its answer.
//!
//! Writes leave in chain order, once committed, and never after their deadline. They go ahead of
//! polls, but never starve them. The node where a request arrives keeps its connection's order.

mod entries;
mod polls;
#[cfg(test)]
mod tests;
mod ways;
mod writers;
mod writes;

use std::collections::VecDeque;
use std::time::Duration;

use qgate_types::{Instant, Timing};

use self::entries::Entries;
use self::polls::{Crowd, PollEntry, Returning};
use self::ways::Ways;
pub(crate) use self::writers::CarriedWriter;
pub use self::writers::Presence;
use self::writers::Writers;
pub use self::writes::QueuedWrite;
pub(crate) use self::writes::WriteEntry;
use crate::barriers::Barrier;
use crate::border::Quorum;
use crate::request::{Accepts, Demand, Dispatch};
use crate::station_key::StationKey;

/// After this many writes in a row, a waiting poll gets a turn.
const WRITE_STREAK_MAX: u32 = 8;
/// A controller that answers sooner isn't worth making a poll wait for company.
const SLOW: Duration = Duration::from_millis(4);

/// The writes and polls of one device that wait or are in flight.
#[derive(Default)]
pub struct Queue {
    writes: Entries<WriteEntry>,
    polls: Entries<PollEntry>,
    demands: VecDeque<Demand>,
    returning: Returning,
    crowd: Crowd,
    pub(crate) writers: Writers,
    pub(crate) ways: Ways,
    /// The next poll was last found to need another connection than the one for writes.
    has_onlooker: bool,
    /// Until then the polls wait for others to share their packet.
    polls_gather_until: Instant,
    /// Until then a poll on the connection for writes would be answered no sooner for leaving.
    pub(crate) polls_wait_until: Option<Instant>,
    /// When something that waits for no event will be ready, if that is still to come.
    pub(crate) due_at: Instant,
    /// How many polls have come, and the round of the latest that was sent.
    poll_count: u64,
    round: u64,
    write_streak: u32,
    /// The station whose write has just been answered, and until when polls wait for its next.
    download: Option<(StationKey, Instant)>,
    /// How many writes have ever run out of time behind other requests, and the unit and time of the last.
    pub(crate) expired_writes: u64,
    pub(crate) last_expired: Option<(u8, Instant)>,
    /// Until then the controller counts as too busy for all its writes.
    busy_until: Instant,
    /// From then on, nothing shows that the request in flight is with the controller.
    pub(crate) silent_from: Option<Instant>,
    /// That of the latest request.
    pub(crate) last_unit: Option<u8>,
    /// That of the newest write.
    last_deadline: Instant,
    /// How long an answer takes, if the controller is [`SLOW`].
    answer_time: Option<Duration>,
    /// The longest that one has lately taken.
    pub(crate) longest_answer_time: Duration,
    /// When the last write left, if the next was then ready to follow it.
    backlog_since: Option<Instant>,
    /// How long a write last had to wait for the one before it.
    write_gap: Duration,
    /// Something may have become ready since the node was last told.
    has_news: bool,
}

/// What decides whether the first write may leave.
pub(crate) struct Readiness<'a> {
    pub(crate) now: Instant,
    /// The times that follow from the controller's deadline.
    pub(crate) timing: Timing,
    pub(crate) quorum: Quorum<'a>,
    pub(crate) barrier: Option<Barrier>,
    /// What the work clock read when a hold was last to blame for the wait.
    pub(crate) read_when_held: Duration,
}

impl Queue {
    /// Whether a write waits.
    pub fn has_writes(&self) -> bool {
        self.writes.len() > 0
    }

    /// Whether a poll waits.
    pub fn has_polls(&self) -> bool {
        self.polls.len() > 0
    }

    /// Whether either waits.
    pub fn has_requests(&self) -> bool {
        self.has_writes() || self.has_polls()
    }

    /// Whether no request waits, and no demand.
    pub fn is_empty(&self) -> bool {
        !self.has_requests() && !self.writers.have_left() && self.demands.is_empty()
    }

    /// Has the line do this before it takes another request.
    pub fn demand(&mut self, demand: Demand) {
        self.demands.push_back(demand);
        self.has_news = true;
    }

    /// Has the line look at what waits again.
    pub fn wake(&mut self) {
        self.has_news |= self.has_requests();
    }

    /// Whether the device should be driven.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// The same, which this says only once.
    pub fn take_wakeup(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Forgets the waiting polls, and who has written, since another leader takes over from here.
    pub fn clear_polls(&mut self) {
        (self.writers, self.has_onlooker) = Default::default();
        self.polls.clear();
        self.wake();
    }

    /// Whether the next poll is one that [`Accepts::Commands`] has refused.
    pub(crate) fn has_onlooker(&self) -> bool {
        self.has_onlooker && self.has_polls()
    }

    /// How many polls wait, and writes among the first `committed` records.
    pub(crate) fn ready_requests(&self, committed: u64) -> usize {
        self.writes.partition_point(|it| it.write.write.index < committed) + self.polls.len()
    }

    /// Takes a request's wait for an answer that never came out of the controller's share of the
    /// time of those behind it. The work clock now reads `worked`.
    pub(crate) fn discount(&mut self, wait: Duration, worked: Duration) {
        self.discount_writes(wait, worked);
        self.polls.waiting_mut().for_each(|it| it.worked = worked.min(it.worked + wait));
    }

    /// The same for a wait that only the writes had.
    pub(crate) fn discount_writes(&mut self, wait: Duration, worked: Duration) {
        self.writes.waiting_mut().for_each(|it| it.worked = worked.min(it.worked + wait));
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.writes.shrink();
        self.polls.shrink();
    }

    /// Notes the answer to a write of `station`, which may be one of a recipe's. A poll that slipped
    /// in now would cost the next write, if the controller takes one request at a time and is slow.
    pub(crate) fn expect_next_write(&mut self, now: Instant, station: StationKey, timing: &Timing) {
        // One short scan doesn't make the next one bearable.
        let is_slow = |&it: &Duration| {
            it.max(self.longest_answer_time) > timing.cutoff() - timing.wire_margin()
        };
        self.download = (self.answer_time)
            .filter(|it| is_slow(it) && !self.has_writes())
            .map(|it| (station, now + it / 3));
    }

    pub(crate) fn set_answer_time(&mut self, time: Duration) {
        self.answer_time = (time >= SLOW).then_some(time);
    }

    /// Takes the next request. The caller has removed expired writes.
    pub(crate) fn next(&mut self, at: &Readiness<'_>, accepts: Accepts) -> Option<Dispatch> {
        let is_for_writes = accepts.connection() == 0;
        if let Some(demand) = (self.demands.pop_front())
            .or_else(|| is_for_writes.then(|| self.take_hang_up(at.now))?)
        {
            return Some(Dispatch::Demand(demand));
        }
        match at.barrier {
            // No event tells of a lease's renewal.
            Some(Barrier::Lease) => _ = self.has_come(at.now, at.now + at.timing.send_time() / 4),
            Some(Barrier::Polls) => _ = self.has_come(at.now, self.writes[0].write.not_before),
            _ => {}
        }
        let is_write_free = self.has_writes() && at.barrier.is_none();
        let request = match self.choose_poll(at, accepts, is_write_free) {
            Some(place) => Dispatch::Poll(self.send_poll(place, at.now, accepts)),
            None if is_write_free && accepts.writes() => Dispatch::Write(self.send_write(at)),
            None => return None,
        };
        if is_for_writes {
            self.writers.note_use();
            self.download = None;
        }
        Some(request)
    }

    /// Says whether `time` has come. If not, the line is told to ask again then.
    pub(crate) fn has_come(&mut self, now: Instant, time: Instant) -> bool {
        if now < time && !(now < self.due_at && self.due_at < time) {
            self.due_at = time;
        }
        now >= time
    }

    /// The place of the poll to send, if one should go now.
    fn choose_poll(
        &mut self,
        at: &Readiness<'_>,
        accepts: Accepts,
        is_write_free: bool,
    ) -> Option<usize> {
        let writes_have_the_turn = match accepts {
            _ if !self.has_polls() => return None,
            Accepts::Writes => return None,
            Accepts::Polls | Accepts::Readers(_) => false,
            _ if self.is_amid_download(at.now, is_write_free) => true,
            _ if is_write_free => self.write_streak < WRITE_STREAK_MAX,
            _ => self.is_early_in_scan(at.now) || self.saves_turn_for_write(at),
        };
        let place = match writes_have_the_turn {
            true if is_write_free && accepts.writes() => self.gathered_before_write(at.now)?,
            true => return None,
            false => self.first_ready_poll(at.now, accepts)?,
        };
        if matches!(accepts, Accepts::Readers(_)) {
            return Some(place);
        }
        self.has_onlooker = self.is_onlooker(at.now, self.polls[place].asker.station);
        let is_its_own = match accepts {
            Accepts::Commands => !self.has_onlooker,
            Accepts::Onlookers(_) => self.has_onlooker,
            _ => true,
        };
        is_its_own.then_some(place).inspect(|_| (self.write_streak, self.has_onlooker) = (0, false))
    }

    /// Whether polls wait for a station's next write. None waits for its own, or past its last turn.
    fn is_amid_download(&mut self, now: Instant, is_write_free: bool) -> bool {
        let Some((station, until)) = self.download else { return false };
        let has_come = is_write_free && self.writes[0].write.station == station;
        self.polls[0].asker.station != station
            && !self.has_expired_poll(now + 2 * self.answer_time.unwrap_or_default())
            && (has_come || !self.has_come(now, until))
    }

    /// Whether polls leave the connection free for a write that may yet come. None expires for that.
    fn is_early_in_scan(&mut self, now: Instant) -> bool {
        self.polls_wait_until
            .is_some_and(|at| !self.has_expired_poll(at) && !self.has_come(now, at))
    }

    /// Whether a write is about to commit that couldn't wait out a poll on its connection. One that
    /// is slow to commit isn't waited for, since polls must go on without a quorum.
    fn saves_turn_for_write(&mut self, at: &Readiness<'_>) -> bool {
        let (Some(answer_time), Some(write)) = (self.answer_time, self.first_write()) else {
            return false;
        };
        let committed_by = write.deadline - at.timing.cutoff() + at.timing.wait_for_commit();
        at.now + answer_time >= write.deadline
            && !matches!(at.barrier, Some(Barrier::Hold | Barrier::Verdict | Barrier::Polls))
            && !self.has_come(at.now, committed_by)
    }
}
