//! Dates the bytes that may have reached another node first.
//!
//! A former holder of a floating address can draw a station's segments, and lose them. The station's TCP
//! then repeats them here, where they look fresh. So a byte that may be a repeat is as old as the last
//! proof that covers it. It is no repeat only if it fills no gap, and comes too soon after that proof.

use std::ops::Range;
use std::time::Duration;

use qgate_types::Instant;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Contest {
    /// How many segments had come out of order at the last read.
    reordered: u32,
    /// Absent for an heir, whose former holder passes nothing on, and may draw the station again.
    planned: Option<Move>,
}

/// A planned move is contested only until the station is shown to send here, with nothing missing.
#[derive(Clone, Copy, Debug)]
struct Move {
    /// All that reached the former holder before this has been passed on.
    passed_until: Instant,
    proved_at: Instant,
}

impl Contest {
    pub(crate) const INHERITED: Self = Self { reordered: 0, planned: None };

    /// For a connection that has come here by plan, with all that its former holder had by that time.
    pub(crate) fn planned(passed_until: Instant) -> Self {
        Self { reordered: 0, planned: Some(Move { passed_until, proved_at: Instant::NEVER }) }
    }

    pub(crate) fn is_planned(&self) -> bool {
        self.planned.is_some()
    }

    /// Notes that the former holder has passed on more.
    pub(crate) fn handle_passed_on(&mut self, until: Instant) {
        self.planned.iter_mut().for_each(|it| it.passed_until = it.passed_until.max(until));
    }

    /// Notes that the station has answered this node, and that no byte is missing.
    pub(super) fn handle_proof(&mut self, now: Instant) {
        self.planned.iter_mut().for_each(|it| it.proved_at = it.proved_at.min(now));
    }

    /// Since when a planned move has lacked that proof.
    pub(super) fn unproved_since(&self) -> Option<Instant> {
        self.planned.filter(|it| it.proved_at == Instant::NEVER).map(|it| it.passed_until)
    }

    /// Takes bytes that `came` straight here, after so many segments out of order. Says since when they
    /// may have lain at the former holder. The connection's own proof is from `clear_at`, and `repeats_at`
    /// says when a timer can first repeat what was sent after a given proof.
    pub(super) fn date(
        &mut self,
        (came, reordered): (Range<Instant>, u32),
        clear_at: Instant,
        repeats_at: impl FnOnce(Instant) -> Instant,
    ) -> Option<Instant> {
        let (proof, has_filled_gap) = match self.planned {
            Some(it) if it.proved_at <= came.start => return None,
            Some(it) => (it.passed_until, reordered > 0),
            None => (clear_at, std::mem::replace(&mut self.reordered, reordered) != reordered),
        };
        (has_filled_gap || repeats_at(proof) <= came.end).then_some(proof)
    }
}

/// How far apart the probes of a move are that has been unproved for so long. Most answers go to the
/// former holder until the station hears of the move, and its writes age until one comes here.
pub(super) fn probe_gap(unproved_for: Duration, round_trip: Duration) -> Duration {
    (unproved_for / 8).max(round_trip / 4)
}
