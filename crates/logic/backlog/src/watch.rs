//! Watches the path to a station, by the answers to probes.

use std::time::Duration;

use qgate_types::Instant;

use crate::pacing::{Pacing, ROUNDS_TO_DOUBT};
use crate::rounds::{LAPSE_ROUNDS, Round, Sign};

/// A path that hasn't been seen to work for this long may have been cut.
pub const UNSEEN_MAX: Duration = Duration::from_millis(300);
/// The length of a round for a machine that is near.
pub const PROBE_INTERVAL: Duration = UNSEEN_MAX.checked_div(ROUNDS_TO_DOUBT).unwrap();

/// A machine that shows life after so many lapses, and only briefly, ignores probes or dozes.
const LAPSES_MAX: u32 = 3;
/// So many rounds in a row with a sign of life are more than brief.
const STEADY_ROUNDS: u32 = 6;
/// Once it has been left alone it takes this many, which no run of beacons and requests reaches.
const REFORMED_ROUNDS: u32 = 64;
/// A busy station's first answer also acknowledges its reply, so it takes a few to show an idle one.
const SHORT_ROUNDS: u32 = 3;
/// They last 1 to 16 ms in turn, since a slow stack needs long ones and a fast poller short ones.
const SHORT_ROUND_LENGTHS: u32 = 5;

/// When the path of one connection, or to one machine, was last seen to work in both directions.
///
/// Unlike [`NetworkContact`](crate::NetworkContact) it goes by the time, so it takes a pause of
/// the node for a cut. A [`Proof`](crate::Proof) settles that without a reset. Silence means
/// nothing unless the station is known to answer probes, and to do so promptly.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathWatch {
    seen_at: Instant,
    pacing: Pacing,
    answers_probes: bool,
    /// Its last lapse lost no probe, and it has not been steady since.
    sleeps: bool,
    /// The last rounds in a row without a sign of life, and with a timely one.
    unanswered: u32,
    lively: u32,
    lapses: u32,
    /// How many rounds have shown life while it was not known to answer probes.
    unexplained: u32,
}

impl PathWatch {
    /// Starts from a handshake. It keeps what earlier connections have shown of the machine.
    pub fn begin(self, seen_at: Instant, round_trip: Duration) -> Self {
        Self { seen_at, pacing: Pacing::new(round_trip, 1), unanswered: 0, ..self }
    }

    /// The same watch, for a connection that it has not covered since `clear_at`.
    pub fn since(&self, clear_at: Instant) -> Self {
        Self { seen_at: clear_at, ..*self }
    }

    /// From when on a cut may have hit a connection whose station held nothing back at `clear_at`.
    /// Ask this for all of them before handing in a sign of life.
    pub fn doubt_at(&self, clear_at: Instant) -> Instant {
        match self.expects_answers() {
            true => self.seen_at.max(clear_at) + self.pacing.unseen_max(),
            false => Instant::NEVER,
        }
    }

    /// Whether it has been too long since the last sign of life.
    pub fn is_overdue(&self, now: Instant) -> bool {
        now >= self.doubt_at(self.seen_at)
    }

    /// Notes that a probe has been answered.
    pub fn note_answer(&mut self) {
        self.answers_probes = !self.is_left_alone();
    }

    /// Takes the result of a round, and says how long the next should last.
    pub fn handle_round(&mut self, Round { sign, at }: Round) -> Duration {
        let is_timely = matches!(sign, Sign::Life | Sign::Answer);
        self.lively = if is_timely { self.lively.saturating_add(1) } else { 0 };
        self.sleeps |= sign == Sign::LateAnswers;
        match sign {
            Sign::Silence => self.unanswered = self.unanswered.saturating_add(1),
            _ => self.handle_seen(at),
        }
        if self.lively >= if self.is_left_alone() { REFORMED_ROUNDS } else { STEADY_ROUNDS } {
            (self.lapses, self.sleeps) = (0, false);
        }
        if sign >= Sign::LateAnswers {
            self.note_answer();
        }
        if sign != Sign::Life || self.has_past() {
            return self.pacing.round();
        }
        self.unexplained = self.unexplained.wrapping_add(1);
        if self.unexplained.is_multiple_of(SHORT_ROUNDS + 1) {
            return self.pacing.round();
        }
        let length = self.unexplained / (SHORT_ROUNDS + 1) % SHORT_ROUND_LENGTHS;
        (Duration::from_millis(1 << length) + self.pacing.round_trip).min(self.pacing.round())
    }

    /// Notes that the path worked at that time or later.
    pub fn handle_seen(&mut self, at: Instant) {
        self.seen_at = self.seen_at.max(at);
        if std::mem::take(&mut self.unanswered) >= LAPSE_ROUNDS {
            self.lapses = self.lapses.saturating_add(1);
            self.answers_probes &= !self.is_left_alone();
        }
    }

    /// Takes the pace at which it is probed.
    pub fn set_pacing(&mut self, pacing: Pacing) {
        self.pacing = pacing;
    }

    /// The pace at which it is probed.
    pub fn pacing(&self) -> Pacing {
        self.pacing
    }

    /// Whether the last probe went unanswered.
    pub fn is_silent(&self) -> bool {
        self.unanswered > 0
    }

    /// Whether its silence means anything.
    pub fn expects_answers(&self) -> bool {
        self.answers_probes && !self.sleeps
    }

    /// Whether the last round ended a lapse with an answer to every probe.
    pub fn has_caught_up(&self) -> bool {
        self.sleeps && self.lively == 0 && !self.is_silent()
    }

    /// Whether probes tell nothing about this machine, so that only the slower rules apply to it.
    pub fn is_blind(&self) -> bool {
        !self.answers_probes
    }

    /// Whether it has lapsed so often that its answers no longer count.
    pub fn is_left_alone(&self) -> bool {
        self.lapses >= LAPSES_MAX
    }

    /// Whether there is anything that [`Self::begin`] would keep.
    pub fn has_past(&self) -> bool {
        self.answers_probes || self.lapses > 0 || self.sleeps
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::{Counts, Rounds};

    const START: Instant = Instant(0);

    fn new_watch() -> PathWatch {
        PathWatch::default().begin(START, Duration::from_millis(1))
    }

    fn run(script: &str) -> String {
        run_on(&mut new_watch(), script)
    }

    /// Probes once for each letter. At `d` the answer reports a duplicate, at `a` it is a bare
    /// segment, at `k` a reply is acknowledged, and at `-` nothing comes. At `D` and `A` the probes
    /// of the silence before are answered too. Returns a `!` for each look at which the path was
    /// overdue.
    fn run_on(watch: &mut PathWatch, script: &str) -> String {
        let (mut counts, mut kept) = (Counts::default(), 0);
        let mut rounds = Rounds::new(START, counts);
        let look = |(turn, letter): (u32, char)| {
            let now = START + PROBE_INTERVAL * turn;
            let is_overdue = watch.is_overdue(now + Duration::from_millis(2));
            let segments = if letter.is_uppercase() { kept + 1 } else { u32::from(letter != '-') };
            kept = if letter == '-' { kept + 1 } else { 0 };
            counts.probes += 1;
            counts.echoes.bare_segments += segments;
            counts.echoes.bytes_acked += u64::from(letter == 'k');
            counts.duplicates += if "dD".contains(letter) { segments } else { 0 };
            watch.handle_round(rounds.look(now, counts));
            if is_overdue { '!' } else { '.' }
        };
        (1..).zip(script.chars()).map(look).collect()
    }

    #[test]
    fn one_lost_probe_is_no_cut_and_two_may_be() {
        assert_eq!(run("aa-aa-aa"), "........");
        assert_eq!(run("aa--aa"), "....!.");
        assert_eq!(run("d--dd"), "...!.");
    }

    #[test]
    fn a_pause_puts_only_older_connections_in_doubt() {
        let (mut watch, now) = (PathWatch::default(), START + 2 * UNSEEN_MAX);
        watch.note_answer();
        assert!(now >= watch.doubt_at(now - UNSEEN_MAX));
        assert!(now < watch.doubt_at(now - PROBE_INTERVAL));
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

    #[test]
    // Open bug 90.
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

    #[test]
    fn late_answers_excuse_the_next_silence_and_lost_ones_do_not() {
        assert!(!run(&"----D".repeat(10)).contains('!'));
        assert!(!run("d----D----D----D")[6..].contains('!'));
        assert!(!run("aa----A----A----A")[7..].contains('!'));
        assert!(run("d----d---").ends_with('!'));
        assert!(run("d----Ddddddd---").ends_with('!'));
    }

    #[test]
    // Open bug 276.
    #[should_panic(expected = "it passes for a cut")]
    fn the_first_sleep_of_a_machine_that_has_been_prompt_costs_no_write() {
        assert!(!run("dddddd----D").contains('!'), "it passes for a cut");
    }

    #[test]
    fn a_machine_that_dozed_on_its_last_connection_may_do_so_on_the_next() {
        let mut watch = new_watch();
        run_on(&mut watch, "d----D");
        assert!(!run_on(&mut watch.begin(START, Duration::ZERO), "d----D").contains('!'));
    }

    #[test]
    fn a_machine_that_answered_on_its_last_connection_is_watched_from_the_start_of_the_next() {
        let mut watch = new_watch();
        run_on(&mut watch, "aaaa");
        assert!(watch.has_past());
        assert!(run_on(&mut watch.begin(START, Duration::ZERO), "-----").ends_with('!'));
    }

    #[test]
    fn a_busy_machine_gets_short_rounds_until_it_is_known_to_answer() {
        let mut watch = new_watch();
        let mut is_short = |sign| watch.handle_round(Round { sign, at: START }) < PROBE_INTERVAL;
        assert_eq!([Sign::Life; 5].map(&mut is_short), [true, true, true, false, true]);
        assert_eq!([Sign::Silence, Sign::Answer, Sign::Life].map(is_short), [false; 3]);
    }
}
