//! Moving a cell to other nodes.

use qgate_chain::{Members, Origin, Topic};
use qgate_consensus::{CellId, Journal, KeptKey, MoveError, Now, Parting, Past};

use super::Engine;
use crate::host::Host;
use crate::replica::Replica;

impl<J: Journal> Engine<J> {
    /// A cell's nodes, with `since` at 0 if it has never moved. A change comes with
    /// [`Event::Changed`](crate::Event::Changed). Connect to a new member then, or remove the cell
    /// if this node is no longer one.
    pub fn members(&self, cell: CellId) -> Option<&Members> {
        Some(self.cells.find(cell)?.consensus.members())
    }

    /// Reports a committed move, unless the cell knows a later one, and this node's place in the
    /// order of succession.
    pub fn set_members(&mut self, now: Now, cell: CellId, members: Members, rank: u8) {
        self.control(now, cell, |replica, host| {
            replica.consensus.set_rank(rank);
            replica.consensus.handle_members(host, members);
        });
    }

    /// Says how new the files are that gave a cell its present controllers. The node keeps away
    /// from a device that it alone lists, if a peer's files are newer.
    pub fn set_revision(&mut self, now: Now, cell: CellId, revision: u64) {
        self.control(now, cell, |replica, host| replica.set_revision(host, revision));
    }

    /// Says what is on record of a cell outside its log. Unless it's new, it starts no chain on
    /// empty disks until an operator [accepts the loss](Self::accept_loss).
    pub fn set_past(&mut self, now: Now, cell: CellId, past: Past) {
        self.control(now, cell, |replica, _| replica.consensus.set_past(past));
    }

    /// Whether a cell has a chain, or would begin one. It does that only once this is on record,
    /// and [reported](Self::set_past).
    pub fn has_begun(&self, cell: CellId) -> bool {
        self.cells.find(cell).is_some_and(|replica| replica.consensus.has_begun())
    }

    /// Whether an operator has ever accepted a loss in a cell's chain.
    pub fn follows_loss(&self, cell: CellId) -> bool {
        self.cells.find(cell).is_some_and(|replica| replica.consensus.follows_loss())
    }

    /// The members that a full member's log names last, committed or not, and its last term.
    pub fn logged_members(&self, cell: CellId) -> Option<(Members, u64)> {
        self.cells.find(cell)?.consensus.logged_members()
    }

    /// Gives out this node's last word on a cell that it has removed, once, and only if it has
    /// promised nothing after `logged_term`. Pass it on only once the node can never take the cell
    /// up again under the members that it had.
    pub fn take_parting(&mut self, cell: CellId, logged_term: u64) -> Option<Parting> {
        self.partings.get(&cell).filter(|it| it.term <= logged_term)?;
        self.partings.remove(&cell)
    }

    /// Takes the last word of the node that this one replaces. No second process may be given it.
    pub fn inherit(&mut self, now: Now, cell: CellId, parting: Parting) {
        self.control(now, cell, |replica, host| replica.consensus.inherit(host, parting));
    }

    /// Has the records logged that a former member [kept](Journal::keep) of a cell.
    pub fn take_over_kept(&mut self, now: Now, cell: CellId, kept: &[(KeptKey, Box<[u8]>)]) {
        self.control(now, cell, |replica, host| replica.gate.ingress.take_over(host, kept));
    }

    /// Whether they are all committed.
    pub fn has_logged_kept(&self, cell: CellId, kept: &[(KeptKey, Box<[u8]>)]) -> bool {
        self.cells.find(cell).is_some_and(|it| it.gate.ingress.has_logged(it.consensus.log(), kept))
    }

    /// Forgets what this node kept of a cell that has left it.
    pub fn forget_kept(&mut self, now: Now, cell: CellId, keys: impl Iterator<Item = KeptKey>) {
        self.set_time(now);
        let host: &mut Host = &mut self.host;
        keys.for_each(|key| host.keep(cell, key, None));
    }

    /// As [`Self::handle_note`], in the name of a present or former member. It gives the note's id.
    pub fn handle_note_of(
        &mut self,
        now: Now,
        cell: CellId,
        node: &str,
        topic: Topic,
        text: &str,
    ) -> Option<Origin> {
        self.traffic_by_id(now, cell, |it, host| it.gate.ingress.note_of(host, node, topic, text))?
    }

    /// Whether any of a cell's nodes has released it, if all are there to say.
    pub fn is_released_anywhere(&self, cell: CellId) -> Option<bool> {
        self.cells.find(cell)?.is_released_anywhere(&self.host)
    }

    /// Reports that old records show the end of a release that was [heard of](Self::releases_heard).
    /// Says whether the cell goes on without it.
    pub fn dismiss_release(&mut self, now: Now, cell: CellId) -> bool {
        self.control(now, cell, Replica::dismiss_release) == Some(true)
    }

    /// Starts handing over one cell, whose further requests are dropped. Says whether removing it
    /// now would cost no write, outcome or answer.
    pub fn leave_cell(&mut self, now: Now, cell: CellId) -> bool {
        let is_drained = self.control(now, cell, |replica, host| {
            replica.consensus.begin_leaving();
            replica.is_drained(host)
        });
        is_drained.unwrap_or(true)
    }

    /// Drops the writes that a cell which is being left still has queued, so that the chain says so.
    pub fn give_up_queue(&mut self, now: Now, cell: CellId) {
        self.control(now, cell, |replica, host| {
            replica.gate.egress.give_up(host, &replica.consensus);
        });
    }

    /// Has the leader put `new` in the place of `old`, which must have left the cell. That is done
    /// once [`Self::members`] shows it.
    pub fn replace_member(
        &mut self,
        now: Now,
        cell: CellId,
        old: &str,
        new: &str,
    ) -> Result<(), MoveError> {
        self.control(now, cell, |replica, host| replica.consensus.replace_member(host, old, new))
            .unwrap_or(Err(MoveError::NotLeader))
    }
}
