//! Watches the path to one station's machine, by probing one of its connections.

use std::time::Duration;

use qgate_cell::Instant;

/// A path that hasn't been seen to work for this long may have been cut.
pub const UNSEEN_MAX: Duration = Duration::from_millis(300);
/// An answer is seen at the next probe, so one may be lost.
pub const PROBE_INTERVAL: Duration = UNSEEN_MAX.checked_div(4).unwrap();

/// So many probes in a row without an answer are a lapse.
const LAPSE_PROBES: u32 = 2;
/// A machine that shows life after so many lapses, and only briefly, ignores probes or dozes.
const LAPSES_MAX: u32 = 3;
/// So many rounds in a row with a sign of life are more than brief.
const STEADY_ROUNDS: u32 = 6;
/// Once it has been left alone it takes this many, which no run of beacons and requests reaches.
const REFORMED_ROUNDS: u32 = 64;
/// One segment on an idle connection may be a keepalive. So many rounds in a row with one are answers.
const IDLE_ANSWERS: u32 = 2;

/// The counts of a connection that rise only if its station hears this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Echoes {
    /// The segments without data that have come.
    pub bare_segments: u32,
    /// The bytes that the station has acknowledged.
    pub bytes_acked: u64,
}

/// What the kernel knows of a connection that tells about its probes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The signs of life.
    pub echoes: Echoes,
    /// When its last segment came.
    pub heard_at: Instant,
    /// How often the station has reported bytes that came twice.
    pub duplicates: u32,
    /// How many segments the kernel has repeated, each of which may explain such a report.
    pub repeats: u32,
    /// Whether it has other cause for a bare segment: bytes to acknowledge, or a close.
    pub is_busy: bool,
}

/// When the path to one machine was last seen to work in both directions.
///
/// Unlike [`NetworkContact`](crate::NetworkContact) it goes by the time, so it takes a pause of
/// the node for a cut. A [`Proof`](crate::Proof) settles that without a reset. Silence means
/// nothing until the machine has been seen to answer probes.
#[derive(Clone, Debug)]
pub struct PathWatch {
    seen_at: Instant,
    round_trip: Duration,
    answers_probes: bool,
    /// The last rounds in a row without a sign of life, with one, and with one that nothing else explains.
    unanswered: u32,
    lively: u32,
    idle_answers: u32,
    lapses: u32,
}

impl PathWatch {
    /// Starts from a handshake.
    pub fn new(seen_at: Instant, round_trip: Duration) -> Self {
        let (answers_probes, unanswered, lively, idle_answers, lapses) = Default::default();
        Self { seen_at, round_trip, answers_probes, unanswered, lively, idle_answers, lapses }
    }

    /// The same watch, for a connection that it has not covered since `clear_at`.
    pub fn since(&self, clear_at: Instant) -> Self {
        Self { seen_at: clear_at, ..self.clone() }
    }

    /// Whether a cut may have hit a connection whose station held nothing back at `clear_at`. Ask
    /// this for all of them before handing in a sign of life.
    pub fn may_have_been_cut(&self, now: Instant, clear_at: Instant) -> bool {
        self.answers_probes && now.since(self.seen_at.max(clear_at)) >= UNSEEN_MAX + self.round_trip
    }

    /// Whether it has been too long since the last sign of life.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.may_have_been_cut(now, self.seen_at)
    }

    /// Takes a connection's counts at a probe, and at any time since.
    pub fn note_answer(&mut self, before: Counts, after: Counts) {
        // Most stacks say that the probe's byte came twice.
        self.answers_probes |= after.duplicates != before.duplicates && self.lapses < LAPSES_MAX;
    }

    /// Takes a connection's counts at a probe that was sent at `sent_at`, and one interval later.
    /// Says whether they show that the path works.
    pub fn handle_probed(&mut self, sent_at: Instant, before: Counts, after: Counts) -> bool {
        let is_alive = before.echoes != after.echoes;
        let was_idle = !(before.is_busy || after.is_busy)
            && before.echoes.bytes_acked == after.echoes.bytes_acked;
        let count = |run: u32, goes_on| if goes_on { run.saturating_add(1) } else { 0 };
        self.lively = count(self.lively, is_alive);
        self.idle_answers = count(self.idle_answers, is_alive && was_idle);
        match is_alive {
            true => self.handle_seen(sent_at.max(after.heard_at)),
            false => self.unanswered = self.unanswered.saturating_add(1),
        }
        if self.lively >= if self.lapses < LAPSES_MAX { STEADY_ROUNDS } else { REFORMED_ROUNDS } {
            self.lapses = 0;
        }
        self.answers_probes |= self.idle_answers >= IDLE_ANSWERS && self.lapses < LAPSES_MAX;
        if before.repeats == after.repeats {
            self.note_answer(before, after);
        }
        is_alive
    }

    /// Notes that the path worked at that time or later.
    pub fn handle_seen(&mut self, at: Instant) {
        self.seen_at = self.seen_at.max(at);
        if std::mem::take(&mut self.unanswered) >= LAPSE_PROBES {
            self.lapses = self.lapses.saturating_add(1);
            self.answers_probes &= self.lapses < LAPSES_MAX;
        }
    }

    /// Takes the shortest round trip that a connection has measured.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// Whether the last probe went unanswered.
    pub fn is_silent(&self) -> bool {
        self.unanswered > 0
    }

    /// Whether an answer comes well within one interval.
    pub fn is_near(&self) -> bool {
        self.round_trip < PROBE_INTERVAL / 2
    }

    /// Whether probes tell nothing about this machine, so that only the slower rules apply to it.
    pub fn is_blind(&self) -> bool {
        !self.answers_probes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);

    /// Probes once for each letter. At `d` the answer reports a duplicate, at `a` it is a bare
    /// segment, at `k` a reply is acknowledged, and at `-` nothing comes. Returns a `!` for each
    /// look at which the path was overdue.
    fn run(script: &str) -> String {
        let mut watch = PathWatch::new(START, Duration::from_millis(1));
        let look = |(turn, letter)| {
            let sent_at = START + PROBE_INTERVAL * turn;
            let is_overdue = watch.is_overdue(sent_at + PROBE_INTERVAL + Duration::from_millis(2));
            let bare_segments = u32::from(letter != '-');
            let echoes = Echoes { bare_segments, bytes_acked: u64::from(letter == 'k') };
            let after =
                Counts { echoes, duplicates: u32::from(letter == 'd'), ..Counts::default() };
            watch.handle_probed(sent_at, Counts::default(), after);
            if is_overdue { '!' } else { '.' }
        };
        (0..).zip(script.chars()).map(look).collect()
    }

    #[test]
    fn one_lost_probe_is_no_cut_and_two_may_be() {
        assert_eq!(run("aa-aa-aa"), "........");
        assert_eq!(run("aa--aa"), "....!.");
        assert_eq!(run("d--dd"), "...!.");
    }

    #[test]
    fn a_pause_puts_only_older_connections_in_doubt() {
        let (mut watch, now) = (PathWatch::new(START, Duration::ZERO), START + 2 * UNSEEN_MAX);
        watch.note_answer(Counts::default(), Counts { duplicates: 1, ..Counts::default() });
        assert!(watch.may_have_been_cut(now, now - UNSEEN_MAX));
        assert!(!watch.may_have_been_cut(now, now - PROBE_INTERVAL));
    }

    #[test]
    fn the_silence_of_a_machine_that_has_never_answered_a_probe_means_nothing() {
        assert!(!run("-----k-----a-----kkkkk-----a-a-----").contains('!'));
    }

    #[test]
    fn a_machine_that_stops_answering_probes_is_left_alone_until_it_answers_again() {
        assert_eq!(run("d---k---k---k-----aaaaaa---"), "...!!..!!..!!..............");
        assert!(run(&format!("d---k---k---k{}---", "a".repeat(64))).ends_with('!'));
    }

    /// This is a known issue, and a part of bug 90.
    #[test]
    #[should_panic(expected = "the cut goes unnoticed")]
    fn a_cut_is_noticed_soon_after_such_a_machine_answers_again() {
        assert!(run("d---k---k---k-----aaaaaa---").ends_with('!'), "the cut goes unnoticed");
    }

    #[test]
    fn a_machine_that_dozes_between_its_answers_is_left_alone() {
        assert!(!run(&"d----".repeat(10))[16..].contains('!'));
    }

    #[test]
    fn cuts_do_not_add_up_on_a_busy_connection() {
        assert!(run(&format!("aa{}---", "---kkkkkk".repeat(5))).ends_with('!'));
    }
}
