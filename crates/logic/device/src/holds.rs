//! Keeps one controller's writes in order across connections.
//!
//! A write that left in time can lie in a stalled link, and the controller checks no term. So an
//! unresolved write on another connection *holds* all later writes, until one of these is true:
//!
//! 1. It was answered, acknowledged or never sent, or a handshake has proved its connection dead.
//!    Its sender tells its peers of such a proof.
//! 2. The controller's `transit_max` has passed since the write's deadline.
//!
//! No sign of life from its appender's machine counts, since none has come by the write's own path.
//!
//! A leased write expires early if this node lets its appender's lease lapse.
//!
//! A write that was never answered may also lie unread in the device. The next one therefore waits
//! until the device has answered a read.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_chain::{Answer, Outcome, WriteRef};
use qgate_consensus::{Host, Instant, MEMORY, PeerId, drift, micros};
use serde::{Deserialize, Serialize};

use crate::config::ControllerConfig;
use crate::request::Demand;

/// A peer may repeat its word of a stall after the proof of its end, so the proof is remembered.
const PROVED_MAX: usize = 64;

/// The writes that hold one controller, or may lie unread in it.
#[derive(Default)]
pub struct Holds {
    /// A new leader inherits a whole backlog, so nothing that is done for each write may scan them.
    holds: BTreeMap<WriteRef, Hold>,
    /// The latest writes whose senders have proved that they can't arrive, with their unit ids.
    proved: Vec<(WriteRef, u8)>,
    /// The newest write that may lie unread in the device, with its unit id.
    unanswered: Option<(WriteRef, u8)>,
    /// The highest index that has ever been in `unanswered`.
    unanswered_max: u64,
    is_probe_due: bool,
    /// Whether a handshake was asked for that will end the holds as they now stand.
    has_asked_to_reconnect: bool,
}

/// An unresolved write.
#[derive(Clone, Copy)]
pub struct Hold {
    /// Its record.
    pub write: WriteRef,
    /// Its unit id, if its record is in memory and names a known controller.
    pub unit: Option<u8>,
    /// Its appender can't send it after this.
    pub expires: Instant,
    /// By then it has arrived, or never will.
    pub over_at: Instant,
    /// Why it's unresolved.
    pub cause: Cause,
}

/// Why a write is unresolved.
#[derive(Clone, Copy, PartialEq)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Cause {
    /// An earlier leader appended it, and hasn't said what became of it.
    Inherited { appender: Option<PeerId>, is_leased: bool },
    /// A peer sent it, and the controller didn't acknowledge it.
    StalledAtPeer,
    /// The same, from this process.
    StalledHere,
}

/// Whether an unanswered write can still arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Transit {
    /// The sender knows of no stall.
    Unsuspected,
    /// It may lie in a stalled path for this much longer.
    Stalled { remaining_us: u32 },
    /// A handshake has proved its connection dead.
    Over,
}

impl Hold {
    /// The hold for a write that its appender can send until it `expires`.
    pub fn new(
        write: WriteRef,
        unit: Option<u8>,
        expires: Instant,
        cause: Cause,
        config: &ControllerConfig,
    ) -> Self {
        let over_at = expires + config.timing().wire_margin() + config.transit_max;
        Self { write, unit, expires, over_at, cause }
    }

    /// The hold for a write that a peer says may lie in a stalled path for `remaining_us`.
    pub fn told(
        now: Instant,
        write: WriteRef,
        unit: u8,
        remaining_us: u32,
        config: &ControllerConfig,
    ) -> Self {
        // The peer's plant file may give a longer deadline than this node's.
        let remaining = Duration::from_micros(remaining_us.into()).min(MEMORY + config.transit_max);
        let over_at = now + remaining + drift(remaining);
        // The clocks drift only until it expires, which may be far sooner than it's out of transit.
        let in_transit = config.transit_max + config.timing().wire_margin();
        let expires = now + remaining - in_transit + drift(remaining.abs_diff(in_transit));
        Self { write, unit: Some(unit), expires, over_at, cause: Cause::StalledAtPeer }
    }

    /// Brings its expiry forward to the end of its appender's lease, once that can't be renewed in time.
    fn follow_lease(&mut self, host: &mut Host) {
        let Cause::Inherited { appender: Some(peer), is_leased: true } = self.cause else { return };
        let lease = host.link(peer).lease;
        let (ends_at, withheld) = (lease.ends_at(), lease.withheld(&host.timing));
        if (ends_at..withheld.end).contains(&self.expires) && host.has_come(withheld.start) {
            (self.expires, self.over_at) = (ends_at, self.over_at - self.expires.since(ends_at));
        }
    }

    fn is_own(&self) -> bool {
        self.cause == Cause::StalledHere
    }

    fn is_stalled(&self) -> bool {
        !matches!(self.cause, Cause::Inherited { .. })
    }
}

impl Holds {
    /// Whether no write can still be in transit.
    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    /// Whether there is a hold, or a demand that the line has yet to hear.
    pub(crate) fn need_review(&self) -> bool {
        !self.is_empty() || self.is_probe_due
    }

    /// Whether any write is unresolved or unanswered.
    pub fn has_trouble(&self) -> bool {
        !self.is_empty() || self.unanswered.is_some()
    }

    /// The newest write that has had no answer, unless a later one has.
    pub fn unanswered(&self) -> Option<WriteRef> {
        self.unanswered.map(|(write, _)| write)
    }

    /// Whether a write that this process sent may still lie in a stalled path.
    pub fn has_own(&self) -> bool {
        self.holds.values().any(Hold::is_own)
    }

    /// Whether an earlier write than this one is unresolved.
    pub fn holds_back(&self, write: WriteRef) -> bool {
        self.holds.keys().next().is_some_and(|first| first.index < write.index)
    }

    /// Whether there is a hold that is more than the wait for an answer.
    ///
    /// Behind a backlog, each write leaves at its last moment and so is briefly unresolved. While
    /// it `is_in_flight`, that takes another `cutoff` to become a stall.
    pub(crate) fn is_to_blame(
        &self,
        now: Instant,
        cutoff: Duration,
        is_in_flight: impl Fn(WriteRef) -> bool,
    ) -> bool {
        self.holds.values().any(|hold| !is_in_flight(hold.write) || now >= hold.expires + cutoff)
    }

    /// Whether another node may still send a write, or its bytes be on a healthy wire.
    pub fn is_contested(&self, now: Instant, config: &ControllerConfig) -> bool {
        let margin = config.timing().wire_margin();
        self.holds.values().rev().any(|hold| now < hold.expires + margin)
    }

    /// When that ends.
    pub fn contested_until(&self, config: &ControllerConfig) -> Instant {
        let ends = self.holds.values().map(|hold| hold.expires + config.timing().wire_margin());
        ends.max().unwrap_or_default()
    }

    /// Whether a peer may still need its connection for a write. A write with no known appender is
    /// this node's own, or that of a leader which this process never followed.
    pub fn awaits_peer(&self, now: Instant, config: &ControllerConfig) -> bool {
        let margin = config.timing().wire_margin();
        self.holds.values().rev().any(|hold| {
            now < hold.expires + margin
                && !matches!(hold.cause, Cause::Inherited { appender: None, .. })
        })
    }

    /// Adds a hold, or tightens the one that its write has.
    pub fn add(&mut self, hold: Hold) {
        if hold.cause == Cause::StalledAtPeer && self.is_proved(hold.write) {
            return;
        }
        match self.holds.get_mut(&hold.write) {
            // Each peer that passes the word on adds its trip and more drift, so the tightest bounds stay.
            Some(known) if [known.cause, hold.cause] == [Cause::StalledAtPeer; 2] => {
                let (expires, over_at) =
                    (known.expires.min(hold.expires), known.over_at.min(hold.over_at));
                *known = Hold { expires, over_at, ..hold };
            }
            Some(known) if hold.is_stalled() && known.cause != Cause::StalledHere => *known = hold,
            Some(_) => return,
            None => _ = self.holds.insert(hold.write, hold),
        }
        self.has_asked_to_reconnect = false;
    }

    /// Notes that a write which is no longer in transit has had no answer.
    pub fn note_unanswered(&mut self, write: WriteRef, unit: u8) {
        if write.index > self.unanswered_max {
            self.unanswered_max = write.index;
            self.unanswered = Some((write, unit));
            self.is_probe_due = true;
        }
    }

    /// A new leader has a new connection, on which the device has answered nothing. No handshake
    /// that it made as a follower has ended a peer's hold.
    pub fn handle_elected(&mut self) {
        self.has_asked_to_reconnect = false;
        self.is_probe_due = self.unanswered.is_some();
    }

    /// Takes the outcome of the log's write at `index`, which may be another controller's.
    pub fn resolve(&mut self, index: u64, outcome: &Outcome<&[u8]>) {
        // The node that calls a write in doubt may not have heard that its path had stalled.
        let ends = |_: &_, hold: &mut Hold| outcome.is_final() || !hold.is_stalled();
        let at_index = WriteRef { index, tag: 0 }..=WriteRef { index, tag: !0 };
        let ended = Vec::from_iter(self.holds.extract_if(at_index, ends).map(|(_, hold)| hold));
        if is_unanswered(outcome) {
            ended.iter().for_each(|hold| self.require_probe(hold));
        }
    }

    /// Notes that the device has answered the write at `index`. Its sender had resolved all
    /// earlier ones.
    pub fn handle_answered(&mut self, index: u64) {
        let up_to_it = ..=WriteRef { index, tag: !0 };
        self.holds
            .extract_if(up_to_it, |_, hold| hold.cause == Cause::StalledAtPeer)
            .for_each(drop);
        self.proved.retain(|(write, _)| write.index > index);
        if self.unanswered.take_if(|(write, _)| write.index <= index).is_some() {
            self.is_probe_due = false;
        }
    }

    /// Ends the holds of the writes from index `len` on that were never sent.
    pub fn handle_truncated(&mut self, len: u64) {
        self.holds.retain(|_, hold| hold.write.index < len || hold.is_stalled());
    }

    /// Ends the holds of this process's own connections, which are proved dead, and returns them.
    pub fn end_own(&mut self) -> Vec<Hold> {
        self.end_where(Hold::is_own)
    }

    /// The same after a handshake from the source address, and the port that the writes from index
    /// `from` on came from. Peers' writes are included only if `of_peers`.
    pub fn end_shared(&mut self, began_at: Instant, from: u64, of_peers: bool) -> Vec<Hold> {
        // Until its last write has expired, an old leader may connect again and send it.
        let counts_for_all =
            of_peers && self.holds.values().all(|hold| hold.is_own() || hold.expires <= began_at);
        self.end_where(|hold| hold.write.index >= from && (counts_for_all || hold.is_own()))
    }

    /// Takes its sender's proof that `write` can no longer arrive, and returns its hold.
    pub fn end_proved(&mut self, write: WriteRef, unit: u8) -> Vec<Hold> {
        if !self.is_proved(write) {
            self.proved.insert(self.proved.partition_point(|it| it.0 > write), (write, unit));
            self.proved.truncate(PROVED_MAX);
        }
        let is_held = self.holds.contains_key(&write);
        if is_held { self.end_where(|hold| hold.write == write) } else { Vec::new() }
    }

    /// Notes that such a handshake has also ended the connection of the unanswered write, if only time
    /// had ended its hold. Says whether that is news.
    pub fn prove_unanswered(&mut self, from: u64) -> bool {
        let is_news = |&(write, _): &(WriteRef, u8)| write.index >= from && !self.is_proved(write);
        let proved = self.unanswered.filter(is_news).filter(|_| self.is_empty());
        proved.map(|(write, unit)| self.end_proved(write, unit)).is_some()
    }

    /// Ends the holds that time has settled, and returns them.
    pub fn advance(&mut self, host: &mut Host, config: &ControllerConfig) -> Vec<Hold> {
        let margin = config.timing().wire_margin();
        self.holds.values_mut().for_each(|hold| hold.follow_lease(host));
        self.end_where(|hold| {
            host.has_come(hold.expires)
                && host.has_come(hold.expires + margin)
                && host.has_come(hold.over_at)
        })
    }

    /// What the connection must do before it takes another write.
    pub(crate) fn next_demand(&mut self, now: Instant) -> Option<Demand> {
        if std::mem::take(&mut self.is_probe_due)
            && let Some((_, unit)) = self.unanswered
        {
            return Some(Demand::Probe { unit });
        }
        let mut of_peers = self.holds.values().filter(|hold| hold.cause != Cause::StalledHere);
        let would_count = of_peers.clone().next().is_some() && of_peers.all(|it| it.expires <= now);
        (would_count && !std::mem::replace(&mut self.has_asked_to_reconnect, true))
            .then_some(Demand::Reconnect)
    }

    /// The writes that peers must know of, each with its unit id.
    pub fn to_tell(&self, now: Instant) -> impl Iterator<Item = (WriteRef, u8, Transit)> {
        let stalled =
            self.holds.values().filter(|hold| hold.is_stalled()).filter_map(move |hold| {
                let transit = match micros(hold.over_at.since(now)) {
                    0 => Transit::Unsuspected,
                    remaining_us => Transit::Stalled { remaining_us },
                };
                Some((hold.write, hold.unit?, transit))
            });
        let proved = self.proved.iter().map(|&(write, unit)| (write, unit, Transit::Over));
        let unanswered = self.unanswered.map(|(write, unit)| (write, unit, Transit::Unsuspected));
        stalled.chain(proved).chain(unanswered)
    }

    pub(crate) fn shrink(&mut self) {
        self.proved.shrink_to_fit();
    }

    /// Whether a handshake or a reset has shown that `write` can no longer arrive.
    pub fn is_proved(&self, write: WriteRef) -> bool {
        self.proved.iter().any(|&(proved, _)| proved == write)
    }

    fn end_where(&mut self, mut ends: impl FnMut(&Hold) -> bool) -> Vec<Hold> {
        let ended = self.holds.extract_if(.., |_, hold| ends(hold));
        let ended = Vec::from_iter(ended.map(|(_, hold)| hold));
        ended.iter().for_each(|hold| self.require_probe(hold));
        ended
    }

    /// The write may have arrived only now, so an earlier probe doesn't count.
    fn require_probe(&mut self, ended: &Hold) {
        if let Some(unit) = ended.unit {
            self.unanswered_max = self.unanswered_max.max(ended.write.index);
            self.unanswered = self.unanswered.max(Some((ended.write, unit)));
        }
        self.is_probe_due = self.unanswered.is_some();
    }
}

/// Whether a write with this outcome may be lying unread in its controller.
pub fn is_unanswered<B>(outcome: &Outcome<B>) -> bool {
    matches!(outcome, Outcome::Forwarded { answer: Answer::Unknown, .. } | Outcome::InDoubt)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_reconnected_as_a_follower_does_so_again_as_the_leader() {
        let (write, expires) = (WriteRef { index: 1, tag: 0 }, Instant(1));
        let (mut holds, cause) = (Holds::default(), Cause::StalledAtPeer);
        holds.add(Hold { write, unit: None, expires, over_at: Instant::NEVER, cause });
        for _ in 0..2 {
            assert!(matches!(holds.next_demand(expires), Some(Demand::Reconnect)));
            assert!(holds.next_demand(expires).is_none());
            holds.handle_elected();
        }
    }

    #[test]
    fn word_of_a_stall_that_comes_round_again_does_not_prolong_its_hold() {
        let (write, mut holds) = (WriteRef { index: 1, tag: 1 }, Holds::default());
        for at in [Instant(100), Instant(200)] {
            let cause = Cause::StalledAtPeer;
            holds.add(Hold { write, unit: Some(1), expires: at, over_at: at, cause });
        }
        assert_eq!(holds.holds[&write].over_at, Instant(100));
    }
}
