//! Has each write judged by the revision of the plant that precedes it in the chain.
//!
//! A node judges a request as it arrives, by the revision that it runs. The three nodes change over
//! at different moments, so the leader judges each write again as it appends it. It logs a revision
//! once two nodes run it, so that the loss of any one leaves a node that has its rules. One that gives
//! a port a new meaning needs all three, since a node that is alone goes on polling by what it has.
//! Each request also carries its [`Meaning`] on the node that took it, and goes no further unless the
//! chain's revision has the same.
//! From when any node runs the first one until that is logged, the leader's plant file stands in for
//! it. Before then, each node's own file has the last word.

use qgate_chain::{DropReason, Hash, Record, Revision, Summary, WallTime, Write, WriteVersion};
use qgate_config::Interlocks;
use qgate_consensus::{Consensus, Instant, PEERS, PeerIndex};
use serde::{Deserialize, Serialize};

use crate::config::{ControllerConfig, Meaning};
use crate::host::Host;

/// What a plant file says of one cell's requests.
pub trait Rulebook: Send {
    /// What it calls the station of `write`, and what its rules say.
    fn judge(&mut self, write: &Write<'_>) -> (&str, Verdict);
    /// Whether it lets in the certificate that has this pedigree.
    fn admits(&self, pedigree: &[u8]) -> bool;
    /// How many controllers it gives the cell.
    fn controllers(&self) -> usize;
    /// The meaning of each port that it opens.
    fn open_ports(&self) -> &[Meaning];
    /// Whether its controller of this name has this meaning.
    fn lists(&self, meaning: Meaning, controller: &str) -> bool;
    /// Whether it has a controller of this meaning, for which this read isn't logged.
    fn passes_poll(&self, meaning: Meaning, pdu: &[u8]) -> bool;
    /// The interlocks of its controller of this name.
    fn interlocks(&self, _controller: &str) -> Option<&Interlocks> {
        None
    }
}

/// One revision of the plant, as far as it concerns one cell.
pub trait CellRevision: Rulebook {
    /// The record with which the cell changes to it at `time`.
    fn record(&self, time: WallTime) -> Revision<'_>;
    /// Whether it may take the place of `earlier`.
    fn follows(&self, earlier: RevisionRef) -> bool;
}

/// Names a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionRef {
    /// Rivals can share it.
    pub number: u64,
    /// The hash of what was signed.
    pub hash: Hash,
}

/// What the station rules say of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A rule allows it.
    Allowed,
    /// None does, in a cell that only reports that.
    Reported,
    /// It's kept from its controller.
    Denied,
    /// So it is, because it may put a value outside its limits.
    OutOfRange,
}

/// A write's deadline, or why it is dropped.
type Fate = Result<Instant, DropReason>;

#[derive(Default)]
pub(crate) struct Revisions {
    /// The one that this node runs.
    own: Option<RevisionRef>,
    /// What each peer last said that it runs.
    peers: [Option<RevisionRef>; 2],
    held: Vec<(RevisionRef, Box<dyn CellRevision>)>,
    /// The plant file that this process ran before any revision.
    files: Option<Box<dyn Rulebook>>,
    /// Whether a peer or an administrator has told this process which revision is the newest.
    is_briefed: bool,
}

impl Revisions {
    pub(crate) fn confirm(&mut self) {
        self.is_briefed = true;
    }

    pub(crate) fn own(&self) -> Option<RevisionRef> {
        self.own
    }

    pub(crate) fn hear(&mut self, peer: PeerIndex, runs: Option<RevisionRef>) {
        self.peers[peer] = runs;
    }

    pub(crate) fn hold_files(&mut self, files: Box<dyn Rulebook>) {
        self.files = Some(files);
    }

    /// Takes the rules of a revision, and forgets those that the chain has left behind.
    pub(crate) fn hold(&mut self, consensus: &Consensus, new: Box<dyn CellRevision>, is_own: bool) {
        let Revision { number, hash, .. } = new.record(WallTime(0));
        let id = RevisionRef { number, hash };
        self.own = is_own.then_some(id).or(self.own);
        let oldest = last_in(consensus.log().applied()).map_or(0, |it| it.number);
        self.held.retain(|&(it, _)| it != id && (it.number >= oldest || Some(it) == self.own));
        self.held.push((id, new));
    }

    /// As the leader, changes the cell to a later revision that enough nodes run.
    pub(crate) fn advance(&mut self, host: &mut Host, consensus: &mut Consensus) {
        // A peer's first status follows any word of its revision.
        let is_briefed_by = |peer| {
            consensus.known(peer).is_some()
                && [None, Some(peer)].into_iter().any(|it| consensus.has_original_disk(it))
        };
        self.is_briefed = self.is_briefed || PEERS.into_iter().any(is_briefed_by);
        if let Some(next) = self.agreed().and_then(|id| self.get(id))
            && consensus.is_open_in(consensus.term())
            && in_force(consensus).is_none_or(|present| next.follows(present))
            && !self.awaits_third(consensus)
        {
            let record = Record::Revision(next.record(host.now.wall));
            consensus.propose_record(host, &record);
        }
    }

    /// Whether two nodes run a revision that has a port which the chain's isn't known to have, and
    /// the third runs another.
    pub(crate) fn awaits_third(&self, consensus: &Consensus) -> bool {
        let known = self.rulebook(in_force(consensus)).map_or(&[][..], |it| it.open_ports());
        let next = self.agreed().and_then(|id| self.get(id));
        self.peers != [self.own; 2]
            && self.agreed().map(|it| it.number) > in_force(consensus).map(|it| it.number)
            && next.is_some_and(|it| it.open_ports().iter().any(|port| !known.contains(port)))
    }

    /// A revision whose rules this node would need in order to lead.
    pub(crate) fn wanted(&self, consensus: &Consensus) -> Option<RevisionRef> {
        let present = in_force(consensus);
        let next = self.agreed().filter(|next| present.is_none_or(|it| it.number < next.number));
        next.into_iter().chain(present).find(|&id| self.get(id).is_none())
    }

    /// Whether this node can judge no write.
    pub(crate) fn lacks_rules(&self, consensus: &Consensus) -> bool {
        let present = in_force(consensus);
        self.own != present && self.rulebook(present).is_none()
    }

    /// Whether `peer` is sure to be able to, if it takes the lead.
    pub(crate) fn has_rules(&self, consensus: &Consensus, peer: PeerIndex) -> bool {
        let Some(present) = in_force(consensus) else {
            return self.peers[peer].is_none()
                || self.peers[peer] == self.agreed() && !self.awaits_third(consensus);
        };
        let is_next =
            |runs: RevisionRef| runs.number > present.number && self.agreed() == Some(runs);
        self.peers[peer].is_some_and(|runs| runs == present || is_next(runs))
    }

    /// As the leader, corrects the `fate` that another revision gave a write. This returns a new
    /// body if its record must say something else too.
    pub(super) fn judge(
        &mut self,
        consensus: &Consensus,
        write: &Write<'_>,
        (meaning, pedigree): (Meaning, &[u8]),
        fate: &mut Fate,
    ) -> Option<Vec<u8>> {
        let present = in_force(consensus);
        if self.go_by_files(present) {
            return None;
        }
        // Its station has been refused already, so it can't be let through.
        let was_denied = matches!(fate, Err(DropReason::Denied | DropReason::OutOfRange));
        let Some(rules) = self.rulebook_mut(present) else {
            if was_denied || fate.is_ok() {
                *fate = Err(DropReason::Revised);
            }
            return None;
        };
        let is_astray = !rules.lists(meaning, write.controller);
        let is_shut_out = !pedigree.is_empty() && !rules.admits(pedigree);
        let (station_name, verdict) = rules.judge(write);
        if verdict == Verdict::Denied {
            *fate = Err(DropReason::Denied);
        } else if verdict == Verdict::OutOfRange {
            *fate = Err(DropReason::OutOfRange);
        } else if was_denied || (is_astray || is_shut_out) && fate.is_ok() {
            *fate = Err(DropReason::Revised);
        }
        let mut version = write.version;
        if let WriteVersion::V2 { denied, .. } = &mut version {
            *denied = verdict == Verdict::Reported;
        }
        let differs = (station_name, version) != (write.station_name, write.version);
        differs.then(|| Record::Write(Write { station_name, version, ..*write }).to_body())
    }

    /// The interlocks that the chain's revision gives a controller, to which this node's gives its `own`.
    #[inline]
    pub(super) fn interlocks<'a>(
        &'a self,
        consensus: &Consensus,
        controller: &str,
        own: Option<&'a Interlocks>,
    ) -> Option<&'a Interlocks> {
        let present = in_force(consensus);
        match self.own == present {
            true => own,
            false => self.rulebook(present).map_or(own, |it| it.interlocks(controller)),
        }
    }

    /// Whether the chain's revision is known to have this meaning, and not to log this read.
    pub(crate) fn passes_poll(&self, consensus: &Consensus, meaning: Meaning, pdu: &[u8]) -> bool {
        let present = in_force(consensus);
        let passes = |id: Option<_>| {
            self.rulebook(id).map_or(id.is_none(), |it| it.passes_poll(meaning, pdu))
        };
        // A node that doesn't lead may lack the record of what its peers have changed to.
        let is_later = |it: &RevisionRef| {
            !consensus.is_leader() && present.is_none_or(|present| present.number < it.number)
        };
        self.go_by_files(present)
            || passes(present)
                && self.peers.into_iter().flatten().filter(is_later).all(|it| passes(Some(it)))
    }

    /// Whether the chain has a later revision than this node, which adds to its `own` controllers or changes one.
    pub(super) fn has_outdated<'a>(
        &self,
        consensus: &Consensus,
        own: impl Iterator<Item = &'a ControllerConfig>,
    ) -> bool {
        let present = in_force(consensus);
        self.own.map(|it| it.number) < present.map(|it| it.number)
            && self.rulebook(present).is_none_or(|rules| goes_beyond(rules, own))
    }

    /// Whether both peers run a later revision, in which this controller's floating address means
    /// something else. One that only removes some of the `listed` leaves the peers nothing more to serve.
    pub(crate) fn is_astray<'a>(
        &self,
        own: &ControllerConfig,
        listed: impl Iterator<Item = &'a ControllerConfig>,
    ) -> bool {
        let later = self.agreed().filter(|it| self.own.is_none_or(|own| own.number < it.number));
        let [_, floating] = own.meanings;
        let rules = later.and_then(|id| self.get(id));
        rules.is_some_and(|rules| {
            !floating.iter().all(|&it| rules.lists(it, &own.name)) && goes_beyond(rules, listed)
        })
    }

    /// Whether a revision may have replaced what it runs while the node was down. Nodes on empty or
    /// copied disks may all have old files, and so tell each other nothing until all three are there.
    pub(crate) fn awaits_peers(&self, host: &Host, consensus: &Consensus) -> bool {
        let hears = |peer| consensus.known(peer).is_some() && consensus.is_alive(host, peer);
        !self.is_briefed
            && (self.own.is_some() || !consensus.has_original_disk(None))
            && !PEERS.into_iter().all(hears)
    }

    fn go_by_files(&self, present: Option<RevisionRef>) -> bool {
        present.is_none() && self.own.is_none() && self.peers == [None; 2]
    }

    fn rulebook(&self, id: Option<RevisionRef>) -> Option<&dyn Rulebook> {
        let Some(id) = id else { return self.files.as_deref() };
        Some(self.get(id)?)
    }

    fn rulebook_mut(&mut self, id: Option<RevisionRef>) -> Option<&mut (dyn Rulebook + 'static)> {
        let Some(id) = id else { return self.files.as_deref_mut() };
        Some(&mut *self.held.iter_mut().find(|(held, _)| *held == id)?.1)
    }

    fn agreed(&self) -> Option<RevisionRef> {
        let [one, other] = self.peers;
        if one == other { one } else { self.own.filter(|_| self.peers.contains(&self.own)) }
    }

    fn get(&self, id: RevisionRef) -> Option<&dyn CellRevision> {
        self.held.iter().find(|(held, _)| *held == id).map(|(_, revision)| &**revision)
    }
}

/// Whether these rules add to the `own` controllers, or change one.
fn goes_beyond<'a>(rules: &dyn Rulebook, own: impl Iterator<Item = &'a ControllerConfig>) -> bool {
    let kept = own.filter(|it| it.meanings.iter().all(|&[tcp, _]| rules.lists(tcp, &it.name)));
    kept.count() < rules.controllers()
}

/// The revision that the next record comes under, as far as this node can tell.
fn in_force(consensus: &Consensus) -> Option<RevisionRef> {
    last_in(consensus.tip().unwrap_or(consensus.log().applied()))
}

pub(crate) fn last_in(chain: &Summary) -> Option<RevisionRef> {
    chain.revision().map(|mark| RevisionRef { number: mark.number, hash: mark.hash })
}
