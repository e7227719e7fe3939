//! The writes that a lost holder has had logged. Its heir only awaits their outcomes.

use std::time::Duration;

use qgate_chain::{Outcome, Outcomes};
use qgate_consensus::{Consensus, Instant};

use super::replies::WriteEnd;
use super::{Relay, StationWrite};
use crate::gate::egress::Egress;
use crate::host::Host;

pub(super) struct InheritedWrite {
    pub(super) write: Box<StationWrite>,
    index: u64,
    /// No committed record before this has its outcome.
    searched: u64,
    /// Its station may soon give up, and would then take the answer for that of its next request.
    answer_by: Instant,
}

impl Relay {
    /// Takes a released write that the log has at `index`.
    pub(in crate::gate) fn await_logged(
        &mut self,
        write: Box<StationWrite>,
        index: u64,
        answer_by: Instant,
    ) {
        self.inherited.push(InheritedWrite { write, index, searched: index, answer_by });
    }

    /// Ends those whose outcomes are known or overdue, and says whether there were any.
    pub(in crate::gate) fn end_inherited(
        &mut self,
        host: &Host,
        consensus: &Consensus,
        egress: &Egress,
    ) -> bool {
        let count = self.inherited.len();
        for mut it in std::mem::take(&mut self.inherited) {
            match it.end(host.instant(), consensus, egress) {
                // Its time says nothing of this node's load.
                Some(end) => self.finish(host, WriteEnd { waited: None, ..end }),
                None => self.inherited.push(it),
            }
        }
        self.inherited.len() < count
    }
}

impl InheritedWrite {
    fn end(&mut self, now: Instant, consensus: &Consensus, egress: &Egress) -> Option<WriteEnd> {
        let (log, Self { write, index, .. }) = (consensus.log(), &*self);
        // A leader that lives is only as slow as the controller.
        let has_leader = log.term_at(*index) == Some(consensus.term());
        if now >= write.reply_by || now >= self.answer_by && !has_leader {
            return Some(write.unanswered());
        }
        let from = self.searched.max(log.base());
        let lists = log.since(from).filter_map(|it| Outcomes::of_valid(it.body));
        let chained = lists.flatten().filter(|it| it.0 == *index).map(|it| it.1);
        let known = log.write_at(*index).and_then(|(id, _)| egress.outcomes.get(id));
        let end = match known.into_iter().chain(chained).find(Outcome::is_final) {
            Some(Outcome::Forwarded { answer, .. }) => {
                Some(write.forwarded(now, *index, Duration::ZERO, answer.pdu(write.pdu())))
            }
            Some(Outcome::Dropped(reason)) => Some(write.dropped(now, reason, false)),
            _ => None,
        };
        self.searched = log.commit_len();
        end
    }
}
