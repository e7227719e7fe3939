//! A site's folders in the place of running nodes.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use qgate_audit::search::{Account, Nodes, Remote, Replica};
use qgate_audit::{Source, export, serve};
use qgate_config::Plant;
use qgate_config::revision::{Revision, RevisionId};

use crate::site::{NODES, Site, sign_as};

/// By default each node keeps every cell in its folder with a quorum, and `c` leads.
pub(crate) struct FolderNodes {
    root: PathBuf,
    plant: Plant,
    /// Each node fails for good after so many bytes of an answer.
    pub(crate) bytes_max: Mutex<[usize; 3]>,
    /// What some nodes say in place of what their folders show.
    said: Mutex<BTreeMap<String, Account>>,
}

impl FolderNodes {
    pub(crate) fn of(site: &Site) -> Arc<Self> {
        let (root, plant) = (site.path(""), Plant::load(site.path("plant")).unwrap());
        let (bytes_max, said) = (Mutex::new([usize::MAX; 3]), Mutex::default());
        Arc::new(Self { root, plant, bytes_max, said })
    }

    pub(crate) fn remote(self: &Arc<Self>) -> Remote {
        Remote::new(&self.plant, self.clone()).unwrap()
    }

    pub(crate) fn say(&self, node: &str, account: Account) {
        self.said.lock().unwrap().insert(node.into(), account);
    }

    /// Has `node` give this account of the cell `paint`.
    pub(crate) fn say_of_paint(&self, node: &str, replica: Replica) {
        self.say(node, Account::Keeps([("paint".into(), replica)].into()));
    }

    fn source(&self, node: &str) -> Option<Source> {
        Source::open(&self.root.join(node).as_path().into(), None).ok()
    }

    fn account(&self, node: &str) -> Account {
        let Some(source) = self.source(node) else { return Account::Failed };
        let replica = |cell: &String| {
            let len = source.chain(cell).unwrap().range().end;
            (cell.clone(), Replica { leads: node == "c", ..in_quorum(len) })
        };
        Account::Keeps(source.cells().iter().map(replica).collect())
    }
}

/// A follower that knows `len` records to be committed.
pub(crate) fn in_quorum(len: u64) -> Replica {
    Replica { has_quorum: true, committed: len, len, ..Replica::default() }
}

impl Nodes for FolderNodes {
    fn accounts(&self, nodes: &[&str]) -> BTreeMap<String, Account> {
        let said = self.said.lock().unwrap();
        let account = |node| said.get(node).cloned().unwrap_or_else(|| self.account(node));
        nodes.iter().map(|&node| (node.to_owned(), account(node))).collect()
    }

    fn revision(&self, node: &str, id: RevisionId) -> Option<Revision> {
        self.source(node)?.revisions().get(id)
    }

    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String> {
        let is_down = matches!(self.said.lock().unwrap().get(node), Some(Account::Failed));
        let source = self.source(node).filter(|_| !is_down).ok_or("it is down")?;
        let mut answer = Vec::new();
        let sign = |subject: &str, len, hash| sign_as(&self.plant, node, subject, len, hash);
        let served = match route {
            "seal" => export::answer_seal(&source, query, &sign, &mut answer),
            _ => serve(source, &self.plant, route, query, &mut answer),
        };
        served.map_err(|it| it.to_string())?;
        if let Some(place) = NODES.iter().position(|&name| name == node) {
            let bytes_max = &mut self.bytes_max.lock().unwrap()[place];
            if answer.len() > *bytes_max {
                answer.truncate(std::mem::take(bytes_max));
            }
        }
        Ok(Box::new(io::Cursor::new(answer)))
    }
}
