//! Three stores joined by socket pairs.

use std::collections::HashMap;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::{io, thread};

use ed25519_dalek::SigningKey;
use qgate_cell::CellId;
use qgate_chain::{Hash, Summary};
use qgate_history::{FileName, Folder, History, SignedHead, Snapshot};
use qgate_priority::background::Mutex;
use qgate_store::{Error, Network, Notice, Services, Store, Stream};

use crate::rig::{Chain, Machine, Node, PLANT, flip};

const NODES: [&str; 3] = ["a", "b", "c"];
pub(crate) const CELL: &str = "cell";

/// A node that is listed and doesn't run is silent, as after a power cut.
pub(crate) type Switch = Arc<Mutex<HashMap<String, Weak<Services>>>>;

struct Port {
    node: String,
    switch: Switch,
}

pub(crate) struct Member {
    pub(crate) services: Arc<Services>,
    pub(crate) node: Node,
    pub(crate) machine: Machine,
}

impl Network for Port {
    fn peers(&self, _: &str) -> Vec<String> {
        NODES.into_iter().filter(|node| *node != self.node).map(Into::into).collect()
    }

    fn connect(&self, peer: &str) -> io::Result<Box<dyn Stream>> {
        let services = self.switch.lock().get(peer).map(Weak::upgrade);
        let services = services.ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((near, far), node) = (UnixStream::pair()?, self.node.clone());
        match services {
            Some(services) => drop(thread::spawn(move || services.serve(&node, far))),
            // It reads, and never answers.
            None => drop(thread::spawn(move || io::copy(&mut &far, &mut io::sink()))),
        }
        Ok(Box::new(near))
    }

    fn sign(&self, cell: &str, len: u64, hash: Hash) -> SignedHead {
        SignedHead::sign(&key(&self.node), PLANT.as_bytes(), cell, &self.node, len, hash)
    }

    fn is_genuine(&self, cell: &str, head: &SignedHead) -> bool {
        head.is_signed_by(&key(&head.node).verifying_key(), PLANT.as_bytes(), cell)
    }
}

impl Member {
    /// Starts a node whose history holds `sealed`, after `prepare` has had its way with it.
    pub(crate) fn join(
        switch: &Switch,
        name: &str,
        sealed: &Chain,
        prepare: impl FnOnce(&mut History, Folder),
    ) -> Self {
        let machine = Machine::new(name);
        drop(machine.start());
        let path = machine.data().join("history").join(CELL);
        let (mut history, _) = History::open(&path).unwrap();
        history.append(sealed.iter().map(|record| &record.1)).unwrap();
        history.sync().unwrap();
        prepare(&mut history, Folder(path));
        history.sync().unwrap();
        Self::on(switch, machine)
    }

    /// Starts a node on whatever `machine` holds.
    pub(crate) fn on(switch: &Switch, machine: Machine) -> Self {
        let node = Node::on(open_with_keys(&machine).unwrap());
        node.restore(CELL);
        let services = Arc::new(Services::start(
            &node.store,
            Port { node: machine.name.clone(), switch: switch.clone() },
        ));
        Self { services, node, machine }.plug_into(switch)
    }

    /// Lets the nodes on `switch` reach this one.
    pub(crate) fn plug_into(self, switch: &Switch) -> Self {
        switch.lock().insert(self.machine.name.clone(), Arc::downgrade(&self.services));
        self
    }

    /// What `status` would show.
    pub(crate) fn trouble(&self) -> Option<String> {
        self.node.store.stats().cells.into_values().find_map(|cell| cell.trouble)
    }

    pub(crate) fn with(switch: &Switch, name: &str, sealed: &Chain) -> Self {
        Self::join(switch, name, sealed, |_, _| ())
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.machine.data().join("history").join(CELL)
    }

    pub(crate) fn snapshot(&self) -> Snapshot {
        Snapshot::open(&self.path()).unwrap()
    }

    /// How far each node's newest stored signature reaches.
    pub(crate) fn signed(&self) -> [u64; 3] {
        let snapshot = self.snapshot();
        NODES.map(|node| {
            snapshot.newest_heads().iter().find(|head| head.node == node).map_or(0, |head| head.len)
        })
    }

    pub(crate) fn fetch(&mut self, peer: &str) -> Summary {
        self.services.fetch(CellId::of(CELL), peer);
        self.node.wait_for(|notice| match notice {
            Notice::Installed { summary, .. } => Some(summary.clone()),
            _ => None,
        })
    }
}

/// Opens the folder as its node would, with no peer in reach.
pub(crate) fn open_with_keys(machine: &Machine) -> Result<Store, Error> {
    let port = Port { node: machine.name.clone(), switch: Switch::default() };
    Store::open_with_keys(machine.options(), port)
}

fn key(node: &str) -> SigningKey {
    SigningKey::from_bytes(&Hash::ZERO.link(node.as_bytes()).0)
}

pub(crate) fn sign(node: &str, len: u64, hash: Hash) -> SignedHead {
    SignedHead::sign(&key(node), PLANT.as_bytes(), CELL, node, len, hash)
}

pub(crate) fn spoil(_: &mut History, folder: Folder) {
    flip(&folder.path(FileName::Segment(0)), 100_000);
}
