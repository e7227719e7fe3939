//! What a node knows about its own path to one controller.
//!
//! Every node checks its path, but only the leader is connected. When the leader can't reach a
//! controller, its followers try to connect for a moment, to see whether one of them should lead.
//! A trial comes from the node's own address, so it can pass where the source address will fail.
//! It also only connects. So in one outage each node leads once on the strength of a trial, and those
//! that have yet to fail go first.

use std::time::Duration;

use qgate_consensus::{CONNECT_TIME, FAILED_LEAD_PAUSE, Instant, MEMORY, RETRY_GAP};

/// A connection that stays up for this long counts as served, even if nothing was asked.
const LASTING: Duration = Duration::from_secs(5);

/// This node's path to one controller.
#[derive(Default)]
pub struct Reach {
    /// What the connection last reported, for as long as it's wanted.
    is_connected: Option<bool>,
    /// When that last changed.
    changed_at: Instant,
    /// The path works, and the device closes each connection that it accepts.
    pub(crate) is_turned_away: bool,
    /// When this node last led without reaching the controller.
    failed_at: Option<Instant>,
    /// For how long it had then been without it.
    failed_for: Duration,
    /// How often it has led without reaching the controller, since it last led and was served.
    failed_leads: u32,
    /// Its last report was of a leader's connection for writes.
    is_for_writes: bool,
    /// When this node last led on the strength of a trial.
    trusted_at: Option<Instant>,
    /// It then failed all the same, and the leaders have lacked the controller until this time.
    lacked_until: Option<Instant>,
    /// It has been served as the leader since its last trial.
    was_served: bool,
    /// The node's own check of the path has failed.
    is_path_cut: bool,
    /// A connection has been made all the same, so a firewall must be blocking the check.
    is_check_refuted: bool,
    /// No failure counts against the other follower.
    is_other_untried: bool,
    trial: Trial,
}

/// A follower's attempt to reach a controller that its leader can't.
#[derive(Clone, Copy, Default)]
enum Trial {
    #[default]
    Idle,
    Trying {
        until: Instant,
        succeeded_before: bool,
    },
    /// The device may take only one connection, and the leader must be able to get it.
    Resting {
        until: Instant,
        succeeded: bool,
    },
}

impl Reach {
    /// Takes the line's word that it has connected, or has failed to.
    pub fn report(&mut self, now: Instant, is_connected: bool, is_for_writes: bool) {
        if self.is_connected.replace(is_connected) != Some(is_connected) {
            self.changed_at = now;
        }
        self.is_check_refuted |= is_connected && self.is_path_cut;
        self.is_for_writes = is_for_writes;
        let back_off = RETRY_GAP * ((1 << self.failed_leads.saturating_sub(1).min(6)) - 1);
        // Otherwise two nodes could pass the lead back and forth, and never try the third.
        let is_first_trial = matches!(self.trial, Trial::Trying { succeeded_before: false, .. });
        let gives_way = is_first_trial && self.is_other_untried && !is_for_writes;
        let is_news = is_connected && self.lacked_until.is_none() && !gives_way;
        self.failed_at.take_if(|at| is_news && now.since(*at) >= back_off);
    }

    /// Notes an answer. A handshake alone shows too little, since a faulty device accepts each one.
    pub(crate) fn note_served(&mut self) {
        if self.is_for_writes && self.is_up() {
            (self.failed_leads, self.failed_at, self.trusted_at, self.lacked_until) =
                Default::default();
            self.was_served = true;
        }
    }

    /// Notes that the leader is served, and is handing over to this node. An earlier outage must not make it
    /// pass the lead on before it has tried that connection.
    pub(crate) fn note_promise(&mut self) {
        self.failed_at = None;
    }

    /// Takes the result of the check that makes no connection.
    pub fn report_path(&mut self, is_cut: bool) {
        // A failure that the path explains is over when the path is back.
        if std::mem::replace(&mut self.is_path_cut, is_cut) && !is_cut {
            (self.failed_at, self.is_check_refuted) = (None, false);
        }
    }

    /// Whether that check finds the path cut, and no connection has refuted it.
    pub fn fails_check(&self) -> bool {
        self.is_path_cut && !self.is_check_refuted
    }

    /// Notes that no connection is wanted.
    pub fn disconnect(&mut self) {
        self.is_connected = None;
    }

    /// Whether the line is connected.
    pub fn is_up(&self) -> bool {
        self.is_connected == Some(true)
    }

    /// Whether it should be, and has failed to.
    pub fn is_down(&self) -> bool {
        self.is_connected == Some(false)
    }

    /// Notes that this node leads and has long heard a peer. One that is or has just been cut off
    /// from everything learns nothing about its path to a controller.
    pub fn lead(&mut self, now: Instant) {
        if now.since(self.changed_at) >= LASTING {
            self.note_served();
        }
        if self.has_passed_trial() {
            self.trusted_at = Some(now);
        }
        // Each new leader would at once try such a device several times more.
        if !self.is_down() || self.is_turned_away && now.since(self.changed_at) < RETRY_GAP {
            return;
        }
        let was_misled =
            self.trusted_at.take().is_some_and(|at| now.since(at) < LASTING) && !self.was_served;
        self.lacked_until = (was_misled || self.lacked_until.is_some()).then_some(now);
        self.failed_for = now.since(self.changed_at);
        if self.failed_at.replace(now).is_none() {
            self.failed_leads = self.failed_leads.saturating_add(1);
        }
    }

    /// Whether a failure still counts against giving this node the lead.
    pub fn has_failed(&self, now: Instant) -> bool {
        self.fails_check() || self.failed_at.is_some_and(|at| now.since(at) < MEMORY)
    }

    /// The same where this node alone links the other two. It then gets another chance sooner.
    pub fn has_just_failed(&self, now: Instant) -> bool {
        self.fails_check() || self.just_led_in_vain_at(now).is_some()
    }

    /// When this node led without reaching the controller, if that was a moment ago.
    pub fn just_led_in_vain_at(&self, now: Instant) -> Option<Instant> {
        self.failed_at.filter(|&at| now.since(at) <= FAILED_LEAD_PAUSE)
    }

    /// The same, if it gave up the lead `within` so short a time of the failure.
    pub fn just_gave_way_at(&self, now: Instant, within: Duration) -> Option<Instant> {
        self.just_led_in_vain_at(now).filter(|_| self.failed_for < within)
    }

    /// Whether it has just connected in its leader's stead.
    pub fn has_passed_trial(&self) -> bool {
        matches!(self.trial, Trial::Resting { succeeded: true, .. })
    }

    /// Whether trials pass, while both this node and its leader have failed to connect as leaders.
    pub fn refuses_leaders(&self) -> bool {
        let passes = self.has_passed_trial()
            || matches!(self.trial, Trial::Trying { succeeded_before: true, .. });
        passes && self.failed_leads > 0
    }

    /// Says whether to hold a connection, for the sake of a leader that may lack one.
    pub fn advance_trial(
        &mut self,
        now: Instant,
        leader_lacks: bool,
        is_other_untried: bool,
    ) -> bool {
        self.is_other_untried = is_other_untried;
        // Once a leader has been served, the next lack is a new fault.
        self.lacked_until.take_if(|at| now.since(*at) >= 2 * RETRY_GAP);
        if leader_lacks {
            self.lacked_until = self.lacked_until.and(Some(now));
        }
        let succeeded = self.is_connected == Some(true);
        self.trial = match self.trial {
            Trial::Resting { until, .. } if now < until => self.trial,
            _ if !leader_lacks => Trial::Idle,
            Trial::Trying { until, .. } if now < until && !succeeded => self.trial,
            Trial::Trying { .. } => Trial::Resting { until: now + RETRY_GAP, succeeded },
            Trial::Idle | Trial::Resting { .. } => Trial::Trying {
                until: now + CONNECT_TIME,
                succeeded_before: self.has_passed_trial(),
            },
        };
        let is_trying = matches!(self.trial, Trial::Trying { .. });
        self.was_served &= !is_trying;
        is_trying
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_that_accepts_each_connection_and_serves_none_stops_drawing_the_lead() {
        for is_served in [false, true] {
            let (mut reach, now) = (Reach::default(), Instant(1));
            for _ in 0..2 {
                reach.report(now, true, true);
                if is_served {
                    reach.note_served();
                }
                reach.report(now, false, true);
                reach.lead(now);
            }
            reach.report(now, true, false);
            assert_eq!(reach.has_failed(now), !is_served);
        }
    }

    #[test]
    fn a_connection_outweighs_a_check_that_a_firewall_blocks() {
        let (mut reach, now) = (Reach::default(), Instant(1));
        reach.report_path(true);
        assert!(reach.has_failed(now));
        reach.report(now, true, false);
        reach.report_path(true);
        assert!(!reach.has_failed(now) && !reach.has_just_failed(now));
        [false, true].into_iter().for_each(|is_cut| reach.report_path(is_cut));
        assert!(reach.has_failed(now));
    }
}
