//! What a reader of a live plant is owed, which it finds out before it reads anything.
//!
//! The cells come from the plant file and the roster, and each one's length from the nodes that
//! keep it. Only a copy that reaches that length can give a whole answer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use qgate_chain::WallTime;
use qgate_config::Plant;
use qgate_config::keys::Roster;
use qgate_config::revision::{Revision, RevisionId};

use super::item::Gap;
use crate::error::Error;

/// A cell that is between two leaders has one again after this.
const ELECTION_PAUSE: Duration = Duration::from_millis(200);

type Accounts = BTreeMap<String, Account>;

/// How a plant's nodes are reached.
pub trait Nodes: Send + Sync {
    /// What each of `nodes` says of the chains that it keeps.
    fn accounts(&self, nodes: &[&str]) -> BTreeMap<String, Account>;

    /// Whether new accounts could say more than the last.
    fn are_accounts_fresh(&self) -> bool {
        true
    }

    /// Those of `nodes` that don't even accept a connection. They are tried all at once.
    fn dead_among(&self, _nodes: &[&str]) -> BTreeSet<String> {
        BTreeSet::new()
    }

    /// The revisions that `node` says it has.
    fn revision_ids(&self, _node: &str) -> BTreeSet<RevisionId> {
        BTreeSet::new()
    }

    /// One of the plant's revisions, if `node` gives a sound copy.
    fn revision(&self, _node: &str, _id: RevisionId) -> Option<Revision> {
        None
    }

    /// Reads `node`'s answer to a query of one of its audit routes, or says why there is none.
    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String>;
}

/// What a node says of the chains that it keeps.
#[derive(Clone, Debug)]
pub enum Account {
    /// Its replica of each cell. A cell that has moved away isn't among them.
    Keeps(BTreeMap<String, Replica>),
    /// It kept the question waiting.
    Silent,
    /// It couldn't be asked, or gave no usable answer.
    Failed,
}

/// One node's replica of a cell's chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replica {
    /// Whether the node takes a full part in a quorum.
    pub has_quorum: bool,
    /// Whether it is the leader.
    pub leads: bool,
    /// The highest term that it has seen.
    pub term: u64,
    /// Whether it has found damage in its history.
    pub is_damaged: bool,
    /// Whether it has stopped because its chain contradicts its peers'.
    pub is_halted: bool,
    /// How many records it knows to be committed. Its disk may have fewer.
    pub committed: u64,
    /// The start of the last one's hash.
    pub tag: Option<u64>,
    /// How many records it has, committed or not.
    pub len: u64,
    /// The revision of the plant that its node runs.
    pub revision: Option<RevisionId>,
}

/// Where to read one cell, and how much there is.
#[derive(Clone, Debug, Default)]
pub(crate) struct Standing {
    /// The nodes to try, best first.
    pub(crate) candidates: Vec<Candidate>,
    /// Those of them that run an older revision than another, and so may lack the chain's tags.
    pub(crate) lagging: Vec<String>,
    /// How many records are known to be committed.
    pub(crate) owed: u64,
    /// The start of the last one's hash, if a node with a quorum has said.
    pub(crate) owed_tag: Option<u64>,
    /// No committed record lies beyond this length, since two nodes of a quorum would have it.
    pub(crate) ceiling: Option<u64>,
    /// Why there may be more than `owed`.
    pub(crate) doubt: Option<Gap>,
    /// The cell has left the plant file.
    pub(crate) is_removed: bool,
    /// It has, and no node has any of its records.
    pub(crate) is_gone: bool,
    /// That is because its nodes have left the plant file too.
    pub(crate) has_left: bool,
}

/// A node that may have a cell's chain.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub(crate) node: String,
    /// It has a quorum and a sound copy.
    pub(crate) is_fit: bool,
    /// It says that it keeps the cell.
    pub(crate) keeps: bool,
}

/// Every cell that a plant has had, and where it is expected.
pub(super) struct Homes {
    /// Each cell's nodes, as far as the plant file still lists them.
    pub(super) cells: BTreeMap<String, Vec<String>>,
    pub(super) nodes: Vec<String>,
    /// The cells that have left the plant file.
    removed: BTreeSet<String>,
    roster: Roster,
    /// The newest revision that a node has said it runs, and that node.
    pub(super) newest: Mutex<Option<(RevisionId, String)>>,
}

impl Homes {
    pub(super) fn of(plant: &Plant) -> Result<Self, Error> {
        let roster = Roster::load(&plant.keys)?.unwrap_or_default();
        let listed = |nodes: &[String; 3]| {
            Vec::from_iter(nodes.iter().filter(|node| plant.node(node).is_some()).cloned())
        };
        let placed = roster.cells().map(|(cell, it)| (cell.to_owned(), listed(&it.nodes)));
        let mut cells = BTreeMap::from_iter(placed);
        for cell in &plant.cells {
            // The roster is behind the file if it names nodes that have left.
            if cells.get(&cell.name).is_none_or(|nodes| nodes.len() < cell.nodes.len()) {
                cells.insert(cell.name.clone(), cell.nodes.to_vec());
            }
        }
        let nodes = plant.nodes.iter().map(|node| node.name.clone()).collect();
        let removed = roster.removed_cells(plant).into_iter().map(|cell| cell.name).collect();
        Ok(Self { cells, nodes, removed, roster, newest: Mutex::default() })
    }

    /// Asks the cells' nodes. If that leaves a doubt, it asks every node, since a cell may have
    /// moved without this machine's knowledge.
    pub(super) fn standings(
        &self,
        nodes: &dyn Nodes,
        cells: &[&str],
    ) -> BTreeMap<String, Standing> {
        let expected = cells.iter().flat_map(|cell| self.home(cell)).map(String::as_str);
        let first = nodes.accounts(&Vec::from_iter(BTreeSet::from_iter(expected)));
        let mut accounts = first.clone();
        let is_open = |cell: &&str| {
            let Standing { doubt, is_gone, .. } = self.standing(cell, &first, &first);
            if is_gone { self.home(cell).len() > 1 } else { doubt.is_some() }
        };
        let is_unknown = |cell: &&str| !self.cells.contains_key(*cell);
        if nodes.are_accounts_fresh() && cells.iter().any(|it| is_unknown(it) || is_open(it)) {
            thread::sleep(ELECTION_PAUSE);
            let awake = self.nodes.iter().filter(|node| !is_silent(&accounts, node));
            let again = nodes.accounts(&Vec::from_iter(awake.map(String::as_str)));
            accounts.extend(again);
        }
        let runs = accounts.iter().filter_map(|(node, it)| Some((it.revision()?, node.clone())));
        *self.newest.lock().expect("no holder panics") = runs.max();
        // A search would wait for a dead cell's nodes one after another.
        let homes = cells.iter().map(|cell| self.home(cell));
        let silent = homes.filter(|home| home.iter().all(|node| is_silent(&accounts, node)));
        let silent = BTreeSet::from_iter(silent.flatten().map(String::as_str));
        let dead = nodes.dead_among(&Vec::from_iter(silent));
        let standing = |&cell: &&str| {
            let mut standing = self.standing(cell, &first, &accounts);
            standing.candidates.retain(|candidate| !dead.contains(&candidate.node));
            (cell.to_owned(), standing)
        };
        cells.iter().map(standing).collect()
    }

    /// When `cell` had left the plant with its nodes, if it has.
    pub(super) fn retired_at(&self, cell: &str) -> Option<WallTime> {
        let seconds = i64::try_from(self.roster.retired_at(cell)?).ok()?;
        Some(WallTime(seconds.checked_mul(1_000_000)?))
    }

    fn home(&self, cell: &str) -> &[String] {
        self.cells.get(cell).map_or(&[], Vec::as_slice)
    }

    /// Goes by `accounts`, of which some may be newer than the `first`.
    fn standing(&self, cell: &str, first: &Accounts, accounts: &Accounts) -> Standing {
        let replica = |node: &String| accounts.get(node)?.replica(cell);
        let keepers = accounts.keys().filter(|node| replica(node).is_some());
        let mut nodes = Vec::from_iter(BTreeSet::from_iter(keepers.chain(self.home(cell))));
        let replicas = Vec::from_iter(nodes.iter().filter_map(|node| replica(node)));
        let in_quorum = || replicas.iter().filter(|replica| replica.has_quorum);
        let is_vouched = in_quorum().any(|it| {
            it.leads && replicas.iter().all(|other| other.is_halted || other.term <= it.term)
                || [first, accounts].iter().any(|said| reaches_every_commit(it, cell, said))
        });
        let (home, is_removed) = (self.home(cell), self.removed.contains(cell));
        let has_left = replicas.is_empty() && home.len() < 2;
        let has_answered = |node: &String| matches!(accounts.get(node), Some(Account::Keeps(_)));
        // Such a cell takes no more writes, and no node is left to wait for.
        let is_stranded =
            is_removed && !is_vouched && home.len() > 1 && home.iter().all(has_answered);
        let longest = replicas.iter().map(|replica| replica.len).max().unwrap_or(0);
        let counted = replicas.iter().filter(|it| it.has_quorum || is_stranded && !it.is_halted);
        let owed = counted.map(|replica| replica.committed).max().unwrap_or(0);
        let lacks_records = owed < longest || longest == 0 && self.roster.has_run(cell);
        let doubt = if has_left || is_stranded {
            (has_left || lacks_records).then_some(Gap::Removed)
        } else {
            let is_contested = replicas.iter().any(|replica| replica.is_halted);
            (!is_vouched).then_some(if is_contested { Gap::Contested } else { Gap::NoQuorum })
        };
        let mut lens = Vec::from_iter(in_quorum().map(|replica| replica.len));
        lens.sort_unstable();

        let is_fit =
            |node: &String| replica(node).is_some_and(|it| it.has_quorum && !it.is_damaged);
        // Among fit copies, the leader's comes last, since it has the most to do.
        nodes.sort_by_key(|node| {
            let leads = is_fit(node) && replica(node).is_some_and(|it| it.leads);
            let merit = replica(node).map(|it| (it.has_quorum, !it.is_halted, it.committed));
            (!is_fit(node), leads, Reverse(merit))
        });
        let candidate = |node: &String| Candidate {
            node: node.clone(),
            is_fit: is_fit(node),
            keeps: replica(node).is_some(),
        };
        let newest = replicas.iter().filter_map(|it| it.revision).max();
        let lags = |node: &&String| replica(node).is_some_and(|it| it.revision < newest);
        Standing {
            lagging: nodes.iter().copied().filter(lags).cloned().collect(),
            candidates: nodes.into_iter().map(candidate).collect(),
            owed,
            owed_tag: in_quorum().filter(|it| it.committed == owed).find_map(|it| it.tag),
            ceiling: lens.get(1).copied(),
            doubt,
            is_removed,
            is_gone: has_left || is_stranded && longest == 0,
            has_left,
        }
    }
}

impl Account {
    fn revision(&self) -> Option<RevisionId> {
        let Self::Keeps(cells) = self else { return None };
        cells.values().next()?.revision
    }

    fn replica(&self, cell: &str) -> Option<Replica> {
        match self {
            Self::Keeps(cells) => cells.get(cell).copied(),
            Self::Silent | Self::Failed => None,
        }
    }
}

/// Whether `replica` knows of all that was committed before the nodes `said` this. A follower hears
/// of a commit late, but each committed record is in the log of one of any two nodes.
fn reaches_every_commit(replica: &Replica, cell: &str, said: &Accounts) -> bool {
    let others = Vec::from_iter(said.values().filter_map(|account| account.replica(cell)));
    others.len() > 1 && others.iter().all(|it| it.is_halted || it.len <= replica.committed)
}

fn is_silent(accounts: &Accounts, node: &str) -> bool {
    matches!(accounts.get(node), Some(Account::Silent))
}
