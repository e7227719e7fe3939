//! Appending to the log, copying it, and the commit rule.
//!
//! The receiver drives the copy: it asks its upstream for everything after its own committed
//! records, which every correct log begins with. So a leader never has to search for the point
//! where two logs agree. Followers and recovering nodes copy in the same way.

use std::time::Duration;

use qgate_chain::{Hash, Record, Summary, Topic, WriteRef};
use qgate_types::{Instant, MEMORY, PEERS, PeerIndex, RETRY_GAP, Timing, drift, micros};

use super::entries::Entry;
use super::{Change, Consensus, State, last_loss};
use crate::host::Host;
use crate::journal::{PeerRecoveryId, Vote};
use crate::priority::Priority;
use crate::report::Phase;
use crate::status::Role;
use crate::wire::{self, Append, AppendedRecord, LogMessage, PacketError};

/// The peer that this node copies from.
pub(super) struct Upstream {
    peer: PeerIndex,
    term: u64,
    /// When to send `Fetch`; never, once it has been sent.
    pub(super) fetch_at: Instant,
    /// How much of this log is known to equal the upstream's.
    pub(super) matched: Option<u64>,
    /// It has said that the next records are only in its history.
    was_sealed: bool,
    pub(super) acked: u64,
}

/// A peer that copies from this node.
#[derive(Clone, Copy, Default)]
pub(super) struct Downstream {
    pub(super) next: u64,
    /// Whether it has had the hash that its copy must continue from.
    has_started: bool,
    /// The commit that it has been told.
    pub(super) committed: u64,
    /// Whether it has acknowledged a part of this copy, which lets the cell be streamed to it.
    pub(super) is_confirmed: bool,
    /// Whether it should hear of the commit without waiting for the next record.
    pub(super) is_commit_due: bool,
}

impl Consensus {
    /// Appends `record`, whose encoding is `body`, as the leader. If it's a write, this process
    /// won't send it after `expires`.
    pub fn propose(
        &mut self,
        host: &mut Host,
        record: &Record<'_>,
        body: &[u8],
        expires: Instant,
    ) -> WriteRef {
        self.propose_write(host, record, body, expires, false)
    }

    /// The same. If it `is_leased`, this process also won't send it without both peers' leases.
    pub fn propose_write(
        &mut self,
        host: &mut Host,
        record: &Record<'_>,
        body: &[u8],
        expires: Instant,
        is_leased: bool,
    ) -> WriteRef {
        debug_assert!(self.level_allows(record), "a peer's program may lack that record");
        let (index, hash) = (self.log().len(), self.log().head().link(body));
        let State::Leader(lead) = &mut self.state else { panic!("only a leader appends") };
        assert!(lead.successor.is_none(), "a handover has fixed the end of the log");
        lead.tip.apply(record, hash);
        if let Record::Note { topic: Topic::LossAccepted, .. } = record {
            lead.loss_note.get_or_insert(index);
        }
        let entry = Entry { hash, expires, body };
        self.storage.append(host, record, entry);
        PEERS.into_iter().for_each(|peer| self.stream(host, peer, index, entry, is_leased));
        WriteRef { index, tag: hash.tag() }
    }

    /// Appends a record that is no write, as the leader.
    pub fn propose_record(&mut self, host: &mut Host, record: &Record<'_>) {
        self.propose(host, record, &record.to_body(), Instant::default());
    }

    /// Whether this node must fetch history before it can acknowledge anything new.
    pub fn lacks_history(&self) -> bool {
        self.upstream.as_ref().is_some_and(|upstream| upstream.was_sealed)
    }

    /// Whether this node takes records as a leader appends them. If not, its copy may be far behind.
    pub fn follows_log(&self, host: &Host) -> bool {
        self.phase() == Phase::Active && !self.lacks_history() && !host.disk.is_full()
    }

    /// How many of this leader's records `peer` has yet to acknowledge.
    pub fn lag(&self, peer: PeerIndex) -> u64 {
        self.log().len() - self.peers[peer].acked
    }

    /// Notes that a batch which this cell had joined is on disk.
    pub fn flush_finished(&mut self, host: &mut Host) {
        self.storage.flush_finished(host.disk.flushed());
        self.count_copies(host);
    }

    /// Applies all that is committed, and acts on a move that it shows.
    pub fn apply_committed(&mut self, host: &mut Host) {
        self.storage.apply(host);
        self.follow_members(host);
    }

    /// Sealed records stay in memory until their writes have expired, and for long enough that a
    /// peer which has just fetched the history finds the records that follow it.
    pub fn handle_sealed(&mut self, host: &Host, len: u64, deadline_max: Duration) {
        self.storage
            .note_sealed(len, host.instant() + Timing::new(deadline_max).sealed_retention());
    }

    /// Frees the records that have been sealed for long enough.
    pub fn free_sealed(&mut self, now: Instant) {
        self.storage.free_sealed(now);
    }

    /// Moves the log onto history fetched from a peer, all of which is committed.
    pub fn handle_installed(&mut self, host: &mut Host, history: Summary, deadline_max: Duration) {
        let committed = self.log().commit_len();
        if history.len() <= committed {
            return;
        }
        if self.log().hash_at(history.len()) == Some(history.head()) {
            self.storage.commit(history.len());
        } else {
            if matches!(self.state, State::Candidate { .. } | State::Leader(_)) {
                self.state = State::Follower;
            }
            self.observe_term(host, history.term());
            self.truncate(host, committed);
            let expires = host.instant() + history.open_deadline_max(deadline_max);
            self.storage.restart_at(host, history, expires);
        }
        self.upstream = None;
    }

    /// Takes the store's word that its source's history contradicts the first `len` of its committed
    /// records. That copy may have been rewritten, so this node halts only if the other peer's
    /// contradicts them too, or if the source has been through a loss that this log has missed.
    pub fn handle_contradicted(&mut self, host: &mut Host, len: u64, by_both: bool) {
        let Some(&Upstream { peer, term, was_sealed: true, .. }) = self.upstream.as_ref() else {
            return;
        };
        let has_missed_loss = last_loss(term) > last_loss(self.log().end().term);
        if len <= self.log().commit_len() && (by_both || has_missed_loss) {
            self.halt(host, peer, len.saturating_sub(1));
        }
    }

    /// Takes a peer's message about the log.
    pub fn handle_message(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        message: LogMessage<'_>,
    ) -> Result<(), PacketError> {
        match message {
            LogMessage::Fetch { term, from } => self.handle_fetch(peer, term, from),
            LogMessage::Append(append) => self.handle_append(host, peer, &append)?,
            LogMessage::Streamed(streamed) => {
                if !self.handle_streamed(host, peer, &streamed)? {
                    host.link_mut(self.peer_id(peer)).refuse(streamed.number);
                }
            }
            LogMessage::Commit { term, len } => self.handle_commit(peer, term, len),
            LogMessage::Sealed => self.handle_fetched_is_sealed(host, peer),
            LogMessage::Ack { term, len } => self.handle_ack(host, peer, term, len),
        }
        Ok(())
    }

    fn handle_fetch(&mut self, peer: PeerIndex, term: u64, from: u64) {
        if term == self.term() {
            let next = from.min(self.log().len());
            self.peers[peer].downstream = Some(Downstream { next, ..Downstream::default() });
        }
    }

    fn handle_append(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        append: &Append<'_>,
    ) -> Result<(), PacketError> {
        // One turn can bring a node that is catching up more than its disk may have waiting.
        if host.disk.is_full() {
            self.choose_upstream(host);
            host.advance_soon();
        }
        let Some(upstream) = upstream_for(&mut self.upstream, peer, append.term) else {
            return Ok(());
        };
        let log = self.storage.log();
        if append.from > log.len() || log.hash_at(append.from).is_some_and(|it| it != append.prev) {
            if append.from <= log.commit_len() {
                self.halt(host, peer, append.from.saturating_sub(1));
            } else if upstream.matched.take().is_some() {
                // Left over from an earlier request. Otherwise, a new one is on its way.
                upstream.fetch_at = host.instant();
            }
            return Ok(());
        }

        let records = check_records(host.instant(), append)?;
        let end = append.from + records.len() as u64;
        upstream.matched = (end >= log.base()).then_some(end);
        upstream.was_sealed = false;
        for (index, (record, entry)) in (append.from..).zip(records) {
            if index < self.log().len() {
                if self.log().hash_at(index + 1).is_none_or(|known| known == entry.hash) {
                    continue;
                }
                if index < self.log().commit_len() {
                    self.halt(host, peer, index);
                    return Ok(());
                }
                self.truncate(host, index);
            }
            self.storage.append(host, &record, entry);
        }
        Ok(())
    }

    fn handle_commit(&mut self, peer: PeerIndex, term: u64, len: u64) {
        let upstream = upstream_for(&mut self.upstream, peer, term);
        if let Some(matched) = upstream.and_then(|upstream| upstream.matched) {
            self.storage.commit(len.min(matched));
        }
    }

    fn handle_fetched_is_sealed(&mut self, host: &mut Host, peer: PeerIndex) {
        if let Some(upstream) = self.upstream.as_mut().filter(|upstream| upstream.peer == peer) {
            upstream.fetch_at = host.instant() + RETRY_GAP;
            upstream.was_sealed = true;
            let from = self.peer_id(peer);
            self.changes.push_back(Change::NeedsHistory { from });
        }
    }

    fn handle_ack(&mut self, host: &mut Host, peer: PeerIndex, term: u64, len: u64) {
        let is_current = term == self.term() && self.is_leader() && self.member(peer).is_some();
        if let Some(downstream) = &mut self.peers[peer].downstream {
            downstream.is_confirmed |= is_current && downstream.has_started;
        }
        self.count_ack(host, peer, term, len);
    }

    /// Counts a peer's word that it has flushed the first `len` records of `term`'s leader.
    pub fn count_ack(&mut self, host: &mut Host, peer: PeerIndex, term: u64, len: u64) {
        if term == self.term() && self.member(peer).is_some() {
            self.peers[peer].acked = self.peers[peer].acked.max(len.min(self.log().len()));
            self.count_copies(host);
        }
    }

    /// How soon this node has something about the log to tell `peer`.
    pub fn priority(&self, now: Instant, peer: PeerIndex) -> Option<Priority> {
        self.upstream_priority(now, peer).max(self.downstream_priority(peer))
    }

    /// Asks `peer` for records, or acknowledges them, if this node copies from it.
    pub fn write_upstream(&mut self, now: Instant, peer: PeerIndex, out: &mut Vec<u8>) {
        let Some(mut upstream) = self.upstream.take_if(|upstream| upstream.peer == peer) else {
            return;
        };
        let term = upstream.term;
        if upstream.fetch_at <= now {
            upstream.fetch_at = Instant::NEVER;
            let from = self.log().commit_len();
            wire::put_log_message(out, self.cell, LogMessage::Fetch { term, from });
        }
        if let Some(len) = self.new_ack(&upstream) {
            upstream.acked = len;
            wire::put_log_message(out, self.cell, LogMessage::Ack { term, len });
        }
        self.upstream = Some(upstream);
    }

    /// Sends `peer` about `room` bytes of records, if it copies from this node.
    pub fn write_downstream(
        &mut self,
        now: Instant,
        peer: PeerIndex,
        out: &mut Vec<u8>,
        mut room: usize,
    ) {
        let Some(&downstream) = self.served(peer) else { return };
        let Downstream { next: from, has_started, committed: told, .. } = downstream;
        let Some(prev) = self.log().hash_at(from) else {
            self.peers[peer].downstream = None;
            return wire::put_log_message(out, self.cell, LogMessage::Sealed);
        };
        let term = self.term();
        let mut append = Append { term, from, prev, records: Vec::new(), last: prev.tag() };
        for entry in self.log().since(from) {
            append.records.push(AppendedRecord::of(now, entry));
            append.last = entry.hash.tag();
            let Some(left) = room.checked_sub(entry.body.len() + 8) else { break };
            room = left;
        }
        let next = from + append.records.len() as u64;
        if next > from || !has_started {
            wire::put_log_message(out, self.cell, LogMessage::Append(append));
        }
        let committed = self.log().commit_len().min(next);
        if committed > told {
            wire::put_log_message(out, self.cell, LogMessage::Commit { term, len: committed });
        }
        self.peers[peer].downstream = Some(Downstream {
            next,
            has_started: true,
            committed,
            is_commit_due: false,
            ..downstream
        });
    }

    pub(super) fn choose_upstream(&mut self, host: &mut Host) {
        let choice = match &self.state {
            // The records would only pile up in memory.
            _ if host.disk.is_full() => None,
            State::Recovering(recovery) => recovery.source(),
            state if state.follows() => {
                // Asking the candidate along with the vote saves its first round trip as leader.
                let follows = |peer: PeerIndex| {
                    let status = self.member(peer).filter(|status| status.term == self.term())?;
                    let is_choice = matches!(status.role, Role::Candidate(_))
                        && self.storage.ballot().vote == Vote::For(peer);
                    let leads = status.role.is_leader();
                    // A peer drops any request for its log as it takes this node in.
                    let knows_us = status.your_recovery_id != PeerRecoveryId::Vacant;
                    ((leads || is_choice) && knows_us).then_some((leads, peer))
                };
                PEERS.into_iter().filter_map(follows).max().map(|(_, peer)| (peer, self.term()))
            }
            _ => None,
        };
        if self.upstream.as_ref().map(|upstream| (upstream.peer, upstream.term)) != choice {
            self.storage.detach(host);
            self.upstream = choice.map(|(peer, term)| Upstream {
                peer,
                term,
                fetch_at: host.instant(),
                matched: None,
                was_sealed: false,
                acked: 0,
            });
        }
    }

    pub(super) fn forget_upstream(&mut self, peer: PeerIndex) {
        self.upstream.take_if(|upstream| upstream.peer == peer);
    }

    /// The commit rule: any two flushed copies, once they include a record of this term.
    fn count_copies(&mut self, host: &mut Host) {
        let Some(first) = self.term_start() else { return };
        let mut copies = self.copies(host);
        copies.sort_unstable();
        if copies[1] > first {
            self.storage.commit(copies[1]);
        }
    }

    fn truncate(&mut self, host: &mut Host, len: u64) {
        assert!(!self.is_leader(), "a leader only appends");
        self.storage.truncate(host, len);
        self.leased = None;
        for downstream in self.peers.iter_mut().filter_map(|peer| peer.downstream.as_mut()) {
            downstream.next = downstream.next.min(len);
        }
        self.changes.push_back(Change::Truncated(len));
    }

    fn upstream_priority(&self, now: Instant, peer: PeerIndex) -> Option<Priority> {
        let upstream = self.upstream.as_ref().filter(|upstream| upstream.peer == peer)?;
        if upstream.fetch_at <= now {
            return Some(Priority::Urgent);
        }
        let is_awaited = upstream.acked < self.log().urgent_len();
        self.new_ack(upstream).map(|_| if is_awaited { Priority::Urgent } else { Priority::Lazy })
    }

    fn downstream_priority(&self, peer: PeerIndex) -> Option<Priority> {
        let (downstream, log) = (self.peers[peer].downstream.as_ref()?, self.log());
        let untold = downstream.committed..log.commit_len();
        // The commit of a streamed write goes along with the cell's next record.
        let may_wait =
            downstream.is_confirmed && !downstream.is_commit_due && untold.start >= log.event_len();
        let has_news = downstream.next < log.len() || !(may_wait || untold.is_empty());
        if downstream.has_started && !has_news {
            return None;
        }
        self.served(peer)?;
        // The previous leader waits for the first commit of a term to send its last writes.
        let opens_term = self.term_start().is_some_and(|first| untold.contains(&first));
        if !downstream.has_started || downstream.next < log.urgent_len() || opens_term {
            Some(Priority::Urgent)
        } else {
            Some(Priority::Lazy)
        }
    }

    /// The peer's request for the log, if this node is one to copy from.
    pub(super) fn served(&self, peer: PeerIndex) -> Option<&Downstream> {
        let serves = match self.known(peer)?.role {
            Role::Copying => true,
            role => role.is_active() && self.is_leader(),
        };
        self.peers[peer].downstream.as_ref().filter(|_| serves)
    }

    fn new_ack(&self, upstream: &Upstream) -> Option<u64> {
        let len = upstream.matched?.min(self.storage.flushed_len());
        let is_new = len > upstream.acked.max(self.storage.streamed_len());
        (is_new && self.may_promise(upstream.term)).then_some(len)
    }

    /// Whether this node may acknowledge records to the leader of `term`.
    pub(super) fn may_promise(&self, term: u64) -> bool {
        self.state.follows() && self.storage.flushed_ballot().term == term
    }

    /// Stops for good rather than give up a committed record.
    pub(super) fn halt(&mut self, host: &mut Host, peer: PeerIndex, index: u64) {
        self.state = State::Halted;
        self.upstream = None;
        self.changes.push_back(Change::Halted { peer: self.peer_id(peer), index });
        host.advance_soon();
    }
}

impl<'a> AppendedRecord<'a> {
    pub(super) fn of(now: Instant, entry: Entry<'a>) -> Self {
        Self { remaining_us: micros(entry.expires.since(now)), body: entry.body }
    }

    /// Its entry in a log whose last hash is `head`.
    pub(super) fn entry_after(&self, now: Instant, head: Hash) -> Entry<'a> {
        // Time spent on the way only makes this later than the truth, which is the safe side.
        let remaining = Duration::from_micros(self.remaining_us.into()).min(MEMORY);
        Entry {
            hash: head.link(self.body),
            expires: now + remaining + drift(remaining),
            body: self.body,
        }
    }
}

/// Decodes and links a whole message before any of it enters the log.
fn check_records<'a>(
    now: Instant,
    append: &Append<'a>,
) -> Result<Vec<(Record<'a>, Entry<'a>)>, PacketError> {
    let mut hash = append.prev;
    let mut records = Vec::with_capacity(append.records.len());
    for record in &append.records {
        let entry = record.entry_after(now, hash);
        hash = entry.hash;
        records.push((Record::decode(entry.body)?, entry));
    }
    if hash.tag() != append.last {
        return Err(PacketError::Misbehaved("the records don't hash to what the peer has"));
    }
    Ok(records)
}

pub(super) fn upstream_for(
    upstream: &mut Option<Upstream>,
    peer: PeerIndex,
    term: u64,
) -> Option<&mut Upstream> {
    upstream.as_mut().filter(|upstream| (upstream.peer, upstream.term) == (peer, term))
}

#[cfg(test)]
mod tests {
    use qgate_chain::WallTime;

    use super::*;
    use crate::host::Identity;
    use crate::journal::{Ballot, NoDisk, Restored};
    use crate::wire::StreamedRecord;
    use qgate_types::Now;
    use qgate_types::{CellId, CellKey, CellNumber};

    /// Streams the third record of term 2's leader to a follower whose second is of `own_term`.
    fn takes_streamed(own_term: u64, matched: u64) -> bool {
        let term = |term| {
            Record::Term { term, time: WallTime(0), seed: None, leader: "a", after_break: false }
                .to_body()
        };
        let genesis = Record::Genesis { version: 1, cell: "oven" }.to_body();
        let (body, deadline) = (term(3), Duration::from_millis(50));
        let tag = Hash::ZERO.link(&genesis).link(&term(2)).link(&body).tag();
        let ballot =
            Ballot { term: 2, recovered_in: Some(1), flags: 1.into(), ..Ballot::default() };
        let records = vec![genesis.into(), term(own_term).into()];
        let restored = Restored { records, ballot, ..Restored::default() };
        let identity = Identity { name: "b".into(), incarnation: 1, boot: 1, secret: [0; 32] };
        let host = &mut Host::new(Now::default(), identity, Timing::new(deadline), NoDisk);
        let cell = CellKey { id: CellId::of("oven"), number: CellNumber(0) };
        let nodes = ["a", "b", "c"].map(String::from);
        let mut follower = Consensus::new(host, cell, "oven".into(), nodes, &restored, deadline);
        let (fetch_at, matched) = (Instant::NEVER, Some(matched));
        follower.upstream =
            Some(Upstream { peer: 0, term: 2, fetch_at, matched, was_sealed: false, acked: 0 });
        let record = AppendedRecord { remaining_us: 0, body: &body };
        let (term, index, is_leased) = (2, 2, false);
        let streamed =
            StreamedRecord { number: 0, term, index, uncommitted: 2, tag, is_leased, record };
        follower.handle_streamed(host, 0, &streamed).expect("the leader is honest")
    }

    #[test]
    fn a_streamed_record_never_follows_one_of_an_older_leader() {
        assert!(takes_streamed(2, 2));
        assert!(!takes_streamed(1, 1));
    }
}
