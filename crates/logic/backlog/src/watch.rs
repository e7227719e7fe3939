//! Watches the path to one station's machine, by probing one of its connections.

use std::time::Duration;

use qgate_cell::Instant;

/// A path that hasn't been seen to work for this long may have been cut.
pub const UNSEEN_MAX: Duration = Duration::from_millis(300);
/// An answer vouches for the time of its probe and is seen at the next, so one may be lost.
pub const PROBE_INTERVAL: Duration = UNSEEN_MAX.checked_div(4).unwrap();

/// So many probes in a row without an answer are a lapse.
const LAPSE_PROBES: u32 = 3;
/// A machine that shows life after so many lapses, and answers nothing in between, ignores probes.
const LAPSES_MAX: u32 = 3;

/// The counts of a connection that rise only if its station hears this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echoes {
    /// The segments without data that have come.
    pub bare_segments: u32,
    /// The bytes that the station has acknowledged.
    pub bytes_acked: u64,
}

/// When the path to one machine was last seen to work in both directions.
///
/// Unlike [`NetworkContact`](crate::NetworkContact) it goes by the time, so it takes a pause of
/// the node for a cut. A [`Proof`](crate::Proof) settles that without a reset.
#[derive(Clone, Debug)]
pub struct PathWatch {
    seen_at: Instant,
    round_trip: Duration,
    unanswered: u32,
    was_answered: bool,
    lapses: u32,
}

impl PathWatch {
    /// Starts from a handshake.
    pub fn new(seen_at: Instant, round_trip: Duration) -> Self {
        Self { seen_at, round_trip, unanswered: 0, was_answered: false, lapses: 0 }
    }

    /// Whether a cut may have hit a connection whose station held nothing back at `clear_at`. Ask
    /// this for all of them before handing in a sign of life.
    pub fn may_have_been_cut(&self, now: Instant, clear_at: Instant) -> bool {
        !self.is_blind() && now.since(self.seen_at.max(clear_at)) >= UNSEEN_MAX + self.round_trip
    }

    /// Whether it has been too long since the last sign of life.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.may_have_been_cut(now, self.seen_at)
    }

    /// Takes a connection's counts at a probe that was sent at `sent_at`, and one interval later.
    /// Says whether they show that the path works.
    pub fn handle_probed(&mut self, sent_at: Instant, before: Echoes, after: Echoes) -> bool {
        let is_answer = before != after && before.bytes_acked == after.bytes_acked;
        if std::mem::replace(&mut self.was_answered, is_answer) && is_answer {
            self.lapses = 0;
        }
        match before == after {
            true => self.unanswered = self.unanswered.saturating_add(1),
            false => self.handle_seen(sent_at),
        }
        before != after
    }

    /// Notes that the path worked at that time or later.
    pub fn handle_seen(&mut self, at: Instant) {
        self.seen_at = self.seen_at.max(at);
        if std::mem::take(&mut self.unanswered) >= LAPSE_PROBES {
            self.lapses = self.lapses.saturating_add(1);
        }
    }

    /// Takes the shortest round trip that a connection has measured.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// Notes that this node has no right to send probes.
    pub fn handle_forbidden(&mut self) {
        (self.lapses, self.was_answered) = (LAPSES_MAX, false);
    }

    /// Whether probes tell nothing about this machine, so that only the slower rules apply to it.
    pub fn is_blind(&self) -> bool {
        self.lapses >= LAPSES_MAX
    }

    /// Whether it has missed probes of late, which a new watch would have to find out again.
    pub fn has_lapsed(&self) -> bool {
        self.lapses > 0 || self.unanswered >= LAPSE_PROBES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);

    /// Probes once for each letter: `a` is answered, `-` isn't, and at `k` only a reply is
    /// acknowledged. Returns a `!` for each look at which the path was overdue.
    fn run(script: &str) -> String {
        let mut watch = PathWatch::new(START, Duration::from_millis(1));
        let before = Echoes { bare_segments: 0, bytes_acked: 0 };
        let look = |(turn, letter)| {
            let sent_at = START + PROBE_INTERVAL * turn;
            let is_overdue = watch.is_overdue(sent_at + PROBE_INTERVAL + Duration::from_millis(2));
            let bare_segments = u32::from(letter != '-');
            let after = Echoes { bare_segments, bytes_acked: u64::from(letter == 'k') };
            watch.handle_probed(sent_at, before, after);
            if is_overdue { '!' } else { '.' }
        };
        (0..).zip(script.chars()).map(look).collect()
    }

    #[test]
    fn one_lost_probe_is_no_cut_and_two_may_be() {
        assert_eq!(run("aa-aa-aa"), "........");
        assert_eq!(run("aa--aa"), "....!.");
    }

    #[test]
    fn a_pause_puts_only_older_connections_in_doubt() {
        let (watch, now) = (PathWatch::new(START, Duration::ZERO), START + 2 * UNSEEN_MAX);
        assert!(watch.may_have_been_cut(now, now - UNSEEN_MAX));
        assert!(!watch.may_have_been_cut(now, now - PROBE_INTERVAL));
    }

    #[test]
    fn a_machine_that_ignores_probes_is_left_alone_until_it_answers_them() {
        assert_eq!(run("---k---k---k-----aa---"), "...!..!!..!!.........!");
        assert_eq!(run("---aa---aa---aa---"), "...!...!!...!!...!");
    }
}
