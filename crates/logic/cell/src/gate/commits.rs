//! What the leader says is committed, for a node that can't go by its own copy of the chain.
//!
//! A copy counts as *current* only once it has all that the leader had committed when it was asked.
//! It stops being so when the node starts, wakes, is left without a leader, or falls behind.
//!
//! A node that doesn't follow the log still relays writes and gives receipts. It goes on asking, and
//! forgets those once the leader has committed the log that held them.

use qgate_consensus::{Consensus, Instant, PeerIndex};

use super::{Gate, Route};
use crate::host::Host;
use crate::wire::{Committed, Message};

/// The first level whose leaders answer.
const LEVEL: u16 = 8;

/// How far a node can go by its copy of the chain.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Currency {
    Current,
    /// It may have missed the newest records.
    Unknown,
    /// It has stopped following the log, and has yet to be current again.
    Behind,
}

#[derive(Default)]
pub(super) struct Commits {
    /// How many questions it has asked. Only the answer to the last counts.
    questions: u32,
    asked: Option<(Instant, Told)>,
    ask_at: Instant,
    /// The leader's log has all that it was told in its first so many records.
    logged: Option<(Told, u64)>,
    /// When it last asked, and how many records were committed by then.
    target: Option<(Instant, u64)>,
    /// The last time at which the copy is known to have been current, unless it's in doubt since.
    current_at: Option<Instant>,
    is_behind: bool,
}

/// All that went to the leader ahead of a question.
#[derive(Clone, Copy)]
pub(super) struct Told {
    pub(super) receipts_before: Instant,
    /// The records below this sequence.
    pub(super) sequence: u64,
}

impl Commits {
    /// Forgets the questions that the old route may have lost, and what a deposed leader had logged.
    pub(super) fn reroute(&mut self) {
        (self.asked, self.logged, self.ask_at) = Default::default();
    }

    pub(super) fn currency(&self, host: &Host) -> Currency {
        match self.current_at {
            Some(at) if at >= host.woke_at => Currency::Current,
            _ if self.is_behind => Currency::Behind,
            _ => Currency::Unknown,
        }
    }

    fn judge(&mut self, host: &Host, consensus: &Consensus, route: Route) {
        if !consensus.follows_log(host) || route == Route::Direct {
            (self.current_at, self.target) = (None, None);
            self.is_behind |= !consensus.follows_log(host);
            return;
        }
        let current_at = match route {
            _ if !consensus.is_in_quorum(host) => None,
            // A peer that had a later leader would have said so.
            Route::Leader { peer: None, .. } => consensus.last_heard_by_a_peer(host),
            Route::Leader { peer: Some(leader), .. } if consensus.level_with(leader) < LEVEL => {
                consensus.is_matched().then(|| host.instant())
            }
            _ => self.target.take_if(|it| it.1 <= consensus.log().applied().len()).map(|it| it.0),
        };
        self.current_at = self.current_at.max(current_at);
        self.is_behind &= current_at.is_none();
    }
}

impl Gate {
    /// Works out whether this node's copy is current, and asks if an address depends on that.
    pub(super) fn judge_copy(&mut self, host: &mut Host, consensus: &Consensus) {
        self.commits.judge(host, consensus, self.route());
        if self.awaits_currency(host) && consensus.follows_log(host) && self.route().has_leader() {
            if self.commits.target.is_none() {
                self.ask_for_commit(host, consensus);
            }
            // What it waits for is mere traffic, and wouldn't bring the cell back here.
            let again_at = host.instant() + host.timing.beat();
            host.advance_at(again_at);
        }
    }

    fn awaits_currency(&self, host: &Host) -> bool {
        self.addresses.has_floating() && self.commits.currency(host) != Currency::Current
    }

    /// Asks the leader what has become of this node's records and receipts, if its copy can't show that.
    pub(super) fn ask_after_proposals(&mut self, host: &mut Host, consensus: &Consensus) {
        if !consensus.follows_log(host)
            && self.ingress.relay.awaits_commit()
            && host.instant() >= self.commits.ask_at
        {
            self.ask_for_commit(host, consensus);
        }
    }

    fn ask_for_commit(&mut self, host: &mut Host, consensus: &Consensus) {
        let Route::Leader { peer: Some(leader), term } = self.route() else { return };
        let commits = &mut self.commits;
        if commits.asked.is_none() && consensus.level_with(leader) >= LEVEL {
            commits.questions = commits.questions.wrapping_add(1);
            commits.asked = Some((host.instant(), self.ingress.relay.told(host.instant())));
            commits.ask_at = host.instant() + host.timing.deadline;
            let question = Message::CommitWanted { question: commits.questions, term };
            host.link_mut(consensus.peer_id(leader)).post(self.cell, &question);
        }
    }

    /// Answers a peer that takes this node for the leader of `term`.
    pub(super) fn handle_commit_wanted(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        peer: PeerIndex,
        (question, term): (u32, u64),
    ) {
        let answer = consensus.is_open_in(term).then(|| {
            self.log_outcomes(host, consensus);
            consensus.announce_commit();
            let (log, receipts) = (consensus.log(), &self.ingress.relay.receipts);
            Committed { len: log.commit_len(), logged: (!receipts.has_untold()).then(|| log.len()) }
        });
        let link = host.link_mut(consensus.peer_id(peer));
        link.post(self.cell, &Message::Committed { question, answer });
    }

    pub(super) fn handle_committed(
        &mut self,
        host: &mut Host,
        question: u32,
        answer: Option<Committed>,
    ) {
        let commits = &mut self.commits;
        let asked = commits.asked.take_if(|_| question == commits.questions);
        let Some(((asked_at, told), Committed { len, logged })) = asked.zip(answer) else { return };
        commits.target = Some((asked_at, len));
        // The older is kept until it's committed, since the newest seldom is.
        for logged in [commits.logged.take(), logged.map(|it| (told, it))].into_iter().flatten() {
            match logged.1 <= len {
                true => self.ingress.relay.handle_told_committed(logged.0),
                false => _ = commits.logged.get_or_insert(logged),
            }
        }
        host.advance_soon();
    }
}
