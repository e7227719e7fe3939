//! What the admin port needs from its node.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use qgate_audit::NewRemark;
use qgate_audit::prune::NewStart;
use qgate_cell::Parting;
use qgate_chain::Origin;
use qgate_config::keys::{MoveOrder, Placement, Roster};
use qgate_config::revision::{Revision, RevisionId, Shelf};
use qgate_config::{Honoured, PublicKey};
use serde::{Deserialize, Serialize};

use crate::Snapshot;

/// The node behind an admin port.
///
/// Every method is called on a low-priority thread, and may block. Since that thread can be
/// starved, it must never hold a lock that the event loop waits for: use channels.
pub trait Backend: Send + Sync + 'static {
    /// The node's state now. However many clients there are, this is called at most ten times a
    /// second. Give up with [`BackendError::Unavailable`] if the event loop takes over a second.
    fn snapshot(&self) -> Result<Snapshot, BackendError>;

    /// Checks, and unless it's a rehearsal accepts, an operator's word that a peer is gone.
    fn declare_lost(&self, declaration: &Declaration, by: Author) -> Result<(), BackendError>;

    /// Takes an operator's word that a cell is to go on without what its empty disks held.
    fn accept_loss(&self, cell: &str, by: Author) -> Result<(), BackendError>;

    /// Takes an administrator's word that these new cells may begin their chains.
    fn consent(&self, cells: Vec<String>) -> Result<(), BackendError>;

    /// Marks the data folder with `level` for good, so that no older program runs on it.
    fn confirm_level(&self, level: u16, by: Author) -> Result<(), BackendError>;

    /// Carries out one step of a cell's move, and says where the cell is by this node's roster.
    fn move_cell(&self, order: &MoveOrder, by: Author) -> Result<MoveAnswer, BackendError>;

    /// As for [`MoveAnswer::logged`].
    fn logged_members(&self, cell: &str) -> Result<Option<(Placement, u64)>, BackendError>;

    /// Where the node knows the plant's cells to be.
    fn roster(&self) -> Result<Roster, BackendError>;

    /// The rules, keys and tokens that the node goes by.
    fn honoured(&self) -> Result<Honoured, BackendError>;

    /// The revisions that the node keeps.
    fn shelf(&self) -> Result<Shelf, BackendError>;

    /// The time by which tokens expire, which the node's peers may have corrected.
    fn time(&self) -> jiff::Timestamp {
        jiff::Timestamp::now()
    }

    /// The one whose keys and tokens it goes by, even if it can't run or store it. This never blocks.
    fn newest_revision(&self) -> Option<Arc<Revision>>;

    /// Checks a revision, and unless it's a rehearsal keeps it and runs it.
    fn consider(&self, offer: Offer) -> Result<Taken, BackendError>;

    /// Takes an administrator's word that the revision which the node runs is the newest.
    fn confirm_revision(&self) -> Result<(), BackendError>;

    /// Lets the node's cells judge writes by a revision that their chains name.
    fn consult(&self, revision: Arc<Revision>) -> Result<(), BackendError>;

    /// Whether a peer has said since the last call that it runs on other files than this node,
    /// or than before. This never blocks.
    fn has_heard_of_other_files(&self) -> bool;

    /// Takes a cell out of its stations' way until further notice, or ends that.
    fn release(&self, order: &ReleaseOrder, by: Author) -> Result<(), BackendError>;

    /// Offers a note of `person` to its chain, and gives the id of its record.
    fn remark(&self, remark: NewRemark, person: String) -> Result<Origin, BackendError>;

    /// The same, for the note that a cell's archive will begin at `start`.
    fn note_pruning(&self, start: NewStart, person: String) -> Result<Origin, BackendError>;

    /// Whether a cell has committed one of this node's records.
    fn has_committed(&self, cell: &str, record: Origin) -> Result<bool, BackendError>;

    /// Tells a chain of requests whose tokens were refused.
    fn note_refused_sign_ins(&self, text: String) -> Result<(), BackendError>;

    /// Answers `GET /audit/ROUTE?QUERY` from the node's data folder. `out` blocks while the client
    /// is slow, and fails once it has gone.
    fn audit(&self, route: &str, query: &str, out: &mut dyn io::Write) -> Result<(), BackendError>;
}

/// Who gave an order, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Author {
    /// The name of the token.
    pub person: String,
    /// One line.
    pub reason: String,
}

/// An operator's word that a node of a cell is gone for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The cell.
    pub cell: String,
    /// The lost node.
    pub node: String,
    /// Go on even if committed records may be lost with it.
    pub accept_loss: bool,
    /// Only say whether the declaration would be accepted.
    pub rehearsal: bool,
}

/// An order of `qgate release`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseOrder {
    /// The cell.
    pub cell: String,
    /// Serve it again.
    pub undo: bool,
}

/// A revision for a node to run. Offering the one that it runs changes nothing.
#[derive(Clone, Debug)]
pub struct Offer {
    /// The revision.
    pub revision: Arc<Revision>,
    /// Earlier ones that lead to its signer, oldest first, if the node may not know that.
    pub steps: Vec<Revision>,
    /// What the node is to do with it.
    pub intent: Intent,
    /// Whether the node itself has seen that two others have taken it, or a chain. No client can say so.
    pub is_witnessed: bool,
}

/// What an [`Offer`] asks of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// Only say whether it would be run.
    Rehearse,
    /// Run it, or else heed it.
    Run,
    /// Take only its keys, tokens and certificates.
    Heed,
}

/// A node's answer to an [`Offer`] that it takes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// A setting that takes effect only with a restart.
    pub awaits_restart: Option<String>,
    /// In a rehearsal, why the node advises against a revision that it could run.
    pub objection: Option<String>,
}

/// What an administrator must know of a node in order to give it a revision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// The one that it runs.
    pub revision: Option<RevisionId>,
    /// A later one that it can't run, and whose keys and tokens it goes by.
    pub heeded: Option<RevisionId>,
    /// Equal on two nodes that run the same plant file.
    pub plant_digest: Option<String>,
    /// The keys that may sign the next.
    pub signers: Vec<PublicKey>,
    /// Equal on two nodes that keep the same revisions.
    pub kept: Option<String>,
    /// The last one in the chain of each of its cells.
    pub chains: BTreeMap<String, Option<RevisionId>>,
}

impl Standing {
    /// The revisions that at least two of these nodes have taken, or have in a chain.
    pub fn witnessed<'a>(nodes: impl Iterator<Item = &'a Self>) -> BTreeSet<RevisionId> {
        let named = nodes.flat_map(|it| {
            BTreeSet::from_iter(it.chains.values().chain([&it.revision, &it.heeded]).flatten())
        });
        let mut once = BTreeSet::new();
        named.copied().filter(|&id| !once.insert(id)).collect()
    }
}

/// Why a node didn't do as it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// The request is wrong, or the node won't do it. The text tells the user why.
    #[error("{0}")]
    Refused(String),
    /// The request is fine, but the node failed at it.
    #[error("{0}")]
    Failed(String),
    /// The event loop is starting, stopping or stuck.
    #[error("the node's event loop isn't answering")]
    Unavailable,
}

/// A node's answer to one order of `qgate move`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveAnswer {
    /// Where it knows the cell to be.
    pub placement: Placement,
    /// As a full member: the nodes that its log names last, committed or not, and its last term.
    pub logged: Option<(Placement, u64)>,
    /// Its last word, if it has just retired.
    pub parting: Option<Parting>,
    /// If it was told to prepare: the length and the tag of a copy that it has from earlier.
    pub old_copy: Option<(u64, u64)>,
}
