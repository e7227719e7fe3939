//! Copying a steady cell's records by the [stream](crate::link) that all such cells share.
//!
//! A cell is *attached* at a follower that has acknowledged a part of its copy and been sent the
//! rest. Anything unusual detaches it, and [`replication`](super::replication) then takes over.

use qgate_chain::Record;
use qgate_types::PeerIndex;

use super::Consensus;
use super::entries::Entry;
use super::replication::upstream_for;
use crate::host::Host;
use crate::link::Awaited;
use crate::wire::{self, AppendedRecord, LogMessage, PacketError, StreamedRecord};

impl Consensus {
    /// Takes a streamed record if it's the next, and says whether it did.
    pub(crate) fn handle_streamed(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        streamed: &StreamedRecord<'_>,
    ) -> Result<bool, PacketError> {
        let &StreamedRecord { number, term, index, uncommitted, tag, is_leased, ref record } =
            streamed;
        let is_next = index == self.log().len() && self.may_promise(term);
        let Some(upstream) = upstream_for(&mut self.upstream, peer, term) else { return Ok(false) };
        // The length alone could be that of an older term's records.
        if !is_next || upstream.matched != Some(index) {
            if upstream.matched.take().is_some() {
                upstream.fetch_at = host.instant();
            }
            upstream.acked = 0;
            self.storage.detach(host);
            return Ok(false);
        }
        let entry = record.entry_after(host.instant(), self.storage.log().head());
        if entry.hash.tag() != tag {
            return Err(PacketError::Misbehaved("the record doesn't hash to what the peer has"));
        }
        let record = Record::decode(entry.body)?;
        upstream.matched = Some(index + 1);
        self.storage.append_streamed(host, &record, entry);
        self.storage.commit(index.saturating_sub(uncommitted));
        let link = self.peer_id(peer);
        let run = self.leased.take().filter(|(over, run)| (*over, run.end) == (link, index));
        self.leased = (is_leased || streamed.record.remaining_us == 0)
            .then(|| (link, run.map_or(index, |(_, run)| run.start)..index + 1));

        let (flush, priority) = (host.disk.next_flush(), self.log().last_priority());
        host.link_mut(link).incoming.take(number, flush, self.cell.number, priority);
        Ok(true)
    }

    /// Whether the stream will acknowledge all of this follower's log.
    pub fn is_attached(&self) -> bool {
        self.storage.streamed_len() == self.log().len()
            && self.upstream.as_ref().is_some_and(|it| it.matched.is_some())
    }

    /// Whether all of this follower's log is known to be its leader's, which may have more.
    pub fn is_matched(&self) -> bool {
        self.upstream.as_ref().is_some_and(|it| it.matched == Some(self.log().len()))
    }

    /// Has the followers told of the commit, since no further record may come to carry it.
    pub fn announce_commit(&mut self) {
        let committed = self.log().commit_len();
        for downstream in self.peers.iter_mut().filter_map(|peer| peer.downstream.as_mut()) {
            downstream.is_commit_due = downstream.committed < committed;
        }
    }

    /// Streams the record that was just appended at `index`, if the cell is attached at `peer`.
    pub(super) fn stream(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        index: u64,
        entry: Entry<'_>,
        is_leased: bool,
    ) {
        let (term, committed) = (self.term(), self.log().commit_len());
        let (priority, record) =
            (self.log().last_priority(), AppendedRecord::of(host.instant(), entry));
        let link = host.link_mut(self.peer_id(peer));
        let downstream = self.peers[peer].downstream.as_mut();
        let Some(downstream) =
            downstream.filter(|it| it.is_confirmed && it.next == index && link.is_flowing())
        else {
            return;
        };
        (downstream.next, downstream.committed) = (index + 1, committed);
        downstream.is_commit_due = false;
        let number = link.outgoing.push(Awaited { cell: self.cell.number, term, len: index + 1 });
        let (uncommitted, tag) = (index - committed, entry.hash.tag());
        let streamed = StreamedRecord { number, term, index, uncommitted, tag, is_leased, record };
        wire::put_log_message(link.outbox(priority), self.cell, LogMessage::Streamed(streamed));
    }
}
