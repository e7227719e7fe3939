//! Reads from a connection's counts what has become of its probes.

use std::time::Duration;

use qgate_types::Instant;

use crate::{KEEPALIVE_INTERVAL, PROBE_INTERVAL};

/// So many rounds in a row without an answer are a lapse.
pub(crate) const LAPSE_ROUNDS: u32 = 2;
/// One segment on an idle connection may be a keepalive. So many rounds in a row with one are answers.
const IDLE_ANSWERS: u32 = 2;
/// Two that are further apart may both be keepalives.
const IDLE_ANSWER_GAP_MAX: Duration =
    KEEPALIVE_INTERVAL.saturating_sub(PROBE_INTERVAL.saturating_mul(2));

/// The counts of a connection that rise only if its station hears this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Echoes {
    /// The segments without data that have come.
    pub bare_segments: u32,
    /// The bytes that the station has acknowledged.
    pub bytes_acked: u64,
}

/// What is known of a connection that tells about its probes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// How many probes it has been sent.
    pub probes: u32,
    /// The signs of life.
    pub echoes: Echoes,
    /// When its last segment came.
    pub heard_at: Instant,
    /// How often the station has reported bytes that came twice. Most stacks so report a probe.
    pub duplicates: u32,
    /// How many segments the kernel has repeated, each of which may explain such a report.
    pub repeats: u32,
    /// Whether it has other cause for a bare segment: bytes to acknowledge, or a close.
    pub is_busy: bool,
}

impl Counts {
    fn reports_since(&self, then: &Self) -> u32 {
        let repeats = self.repeats.wrapping_sub(then.repeats);
        self.duplicates.wrapping_sub(then.duplicates).saturating_sub(repeats)
    }

    pub(crate) fn idle_segments_since(&self, then: &Self) -> u32 {
        let was_idle =
            !(then.is_busy || self.is_busy) && then.echoes.bytes_acked == self.echoes.bytes_acked;
        if was_idle { self.echoes.bare_segments.wrapping_sub(then.echoes.bare_segments) } else { 0 }
    }
}

/// What came back in one round. A machine is judged by the greatest among its connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    /// Nothing.
    #[default]
    Silence,
    /// Something that may have had another cause than the probe.
    Life,
    /// The answers to all the probes of a lapse, which were therefore kept and not lost.
    LateAnswers,
    /// An answer.
    Answer,
}

/// The result of one round.
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    /// What came back.
    pub sign: Sign,
    /// It came at this time or later.
    pub at: Instant,
}

impl Round {
    /// That of two connections to one machine.
    pub fn or(self, other: Self) -> Self {
        Self { sign: self.sign.max(other.sign), at: self.at.max(other.at) }
    }
}

/// The counts when something last came, and the rounds with a probe since.
#[derive(Clone, Copy, Debug)]
struct Wait(Counts, u32);

impl Wait {
    /// Whether so many answers end a lapse in which no probe was lost. One may still be on its way.
    fn is_made_up_by(&self, answers: u32, counts: &Counts) -> bool {
        self.1 >= LAPSE_ROUNDS && answers + 1 >= counts.probes.wrapping_sub(self.0.probes)
    }

    fn count(&mut self, has_ended: bool, was_probed: bool, counts: Counts) {
        let rounds = self.1.saturating_add(was_probed.into());
        *self = if has_ended { Self(counts, 0) } else { Self(self.0, rounds) };
    }
}

/// The rounds of one connection that is being probed.
#[derive(Clone, Debug)]
pub struct Rounds {
    looked_at: Instant,
    last: Counts,
    for_life: Wait,
    for_report: Wait,
    idle_answers: u32,
    /// It has lately reported a duplicate, and sent no segment since that said nothing new.
    has_reported: bool,
    /// The rounds since it last showed life.
    quiet: u32,
}

impl Rounds {
    /// Starts from the counts before the first probe.
    pub fn new(now: Instant, counts: Counts) -> Self {
        let wait = Wait(counts, 0);
        Self {
            looked_at: now,
            last: counts,
            for_life: wait,
            for_report: wait,
            idle_answers: 0,
            has_reported: false,
            quiet: 0,
        }
    }

    /// Whether the station has reported a duplicate in this round, whatever the cause.
    pub fn has_report(&self, counts: Counts) -> bool {
        counts.duplicates != self.last.duplicates
    }

    /// Lets a round pass in which nothing came and nothing was due, since the connection is probed
    /// only once in `stride` rounds. If it says no, [look](Self::look).
    pub fn sit_out(&mut self, counts: Counts, stride: u32) -> bool {
        self.quiet = if counts.echoes == self.last.echoes { self.quiet.wrapping_add(1) } else { 0 };
        !self.quiet.is_multiple_of(stride)
    }

    /// Ends a round.
    pub fn look(&mut self, now: Instant, counts: Counts) -> Round {
        let mut is_alive = counts.echoes != self.last.echoes;
        if is_alive {
            // From a station that reports each probe, a segment that says nothing new may be an old copy.
            let has_report = self.has_report(counts);
            let is_new = has_report || counts.echoes.bytes_acked != self.last.echoes.bytes_acked;
            is_alive = is_new || !self.has_reported;
            self.has_reported =
                has_report || self.has_reported && is_new && self.for_report.1 < LAPSE_ROUNDS;
        }
        let is_idle_answer = counts.idle_segments_since(&self.last) > 0;
        let was_probed = counts.probes != self.last.probes;
        self.idle_answers = match is_idle_answer {
            true if now.since(self.looked_at) >= IDLE_ANSWER_GAP_MAX => 1,
            true => self.idle_answers.saturating_add(1),
            false if was_probed => 0,
            false => self.idle_answers,
        };
        let Self { for_life, for_report, .. } = self;
        let sign = if !is_alive {
            Sign::Silence
        } else if for_report.is_made_up_by(counts.reports_since(&for_report.0), &counts)
            || for_life.is_made_up_by(counts.idle_segments_since(&for_life.0), &counts)
        {
            Sign::LateAnswers
        } else if counts.reports_since(&self.last) > 0
            || is_idle_answer && self.idle_answers >= IDLE_ANSWERS
        {
            Sign::Answer
        } else {
            Sign::Life
        };
        let at = if is_alive { self.looked_at.max(counts.heard_at) } else { Instant::default() };
        self.for_life.count(is_alive, was_probed, counts);
        self.for_report.count(self.has_report(counts), was_probed, counts);
        (self.looked_at, self.last) = (now, counts);
        Round { sign, at }
    }
}

#[cfg(test)]
mod tests {
    use super::Sign::{Answer, Life, Silence};
    use super::*;

    /// A connection is probed in every fourth round of so many milliseconds. At `d` its answer reports
    /// a duplicate, at `a` it is a bare segment, and at `k` a reply is acknowledged. Returns the signs
    /// of the rounds that it doesn't sit out.
    fn signs(script: &str, round_ms: u64) -> Vec<Sign> {
        let mut counts = Counts::default();
        let mut rounds = Rounds::new(Instant(0), counts);
        let look = |(turn, letter): (u64, char)| {
            counts.probes += u32::from(turn % 4 == 0);
            counts.echoes.bare_segments += u32::from(letter != '-');
            counts.echoes.bytes_acked += u64::from(letter == 'k');
            counts.duplicates += u32::from(letter == 'd');
            let now = Instant(turn * round_ms * 1_000_000);
            (!rounds.sit_out(counts, 4)).then(|| rounds.look(now, counts).sign)
        };
        (0..).zip(script.chars()).filter_map(look).collect()
    }

    #[test]
    fn a_connection_that_takes_turns_is_silent_only_when_its_answer_is_due() {
        assert_eq!(signs("d---d-------d", 100), [Answer, Answer, Silence, Answer]);
    }

    #[test]
    fn an_old_copy_is_no_answer_from_a_station_that_reports_its_probes() {
        assert_eq!(signs("d---a---d", 100), [Answer, Silence, Answer]);
        assert_eq!(signs("d---a---a", 100), [Answer, Silence, Answer], "it may stop reporting");
    }

    #[test]
    fn traffic_between_its_turns_does_not_pass_for_a_doze() {
        assert_eq!(signs("dkk-d", 100), [Answer, Life, Life, Answer]);
    }

    #[test]
    fn traffic_between_its_turns_does_not_hide_bare_answers() {
        assert_eq!(signs("a-k-a", 100), [Life, Life, Answer]);
    }

    #[test]
    fn bare_segments_a_second_apart_may_answer_the_kernels_keepalives() {
        assert_eq!(signs("a---a---a", 250), [Life; 3]);
    }
}
