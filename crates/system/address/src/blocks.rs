//! Keeps a machine from forwarding packets to its node's controllers, which they would reach unlogged.
//!
//! The blocks are laid twice, and outlast the node. A firewall's reload removes their table of
//! nftables, and address translation gets past their IPsec policies, but neither does both.
//! They are also saved in its data folder. A boot takes them out of the kernel, and they must be
//! back before the network is up, when no name resolves yet.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use qgate_durable as durable;
use qgate_netlink::{Firewall, Policies};
use qgate_priority::channel::{Receiver, RecvTimeoutError, Sender, channel};

use crate::plan::{Plan, Purpose};

const FILE: &str = "no-forwarding";
const RETRY_GAP: Duration = Duration::from_secs(2);

/// What a machine must not forward.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Blocks {
    /// Tells the node's table from those of other nodes on the machine.
    metric: u32,
    pub(crate) to: BTreeSet<IpAddr>,
    /// The interfaces on which controllers take the node for a server or a router.
    from: BTreeSet<String>,
}

impl Blocks {
    /// Those that are saved in a node's `data` folder, or else none, under the node's `metric`.
    pub(crate) fn saved_in(data: &Path, metric: u32) -> Self {
        Self::load(&data.join(FILE)).unwrap_or(Self { metric, ..Self::default() })
    }

    /// Adds what `plan` needs. A block goes only once it is known to be needless.
    fn follow(&mut self, plan: &Plan, isolated: BTreeSet<String>) {
        if !plan.lacks_a_controller {
            self.to.clear();
            if plan.addresses.iter().all(|it| it.1 != Purpose::Retrofit) {
                self.from.clear();
            }
        }
        self.to.extend(&plan.controllers);
        self.from.extend(isolated);
    }

    /// Either kind does on a kernel that lacks the other.
    pub(crate) fn lay(&self) -> io::Result<()> {
        let table = Firewall::open().and_then(|it| self.lay_table(&it));
        Policies::open().and_then(|it| it.block(self.metric, &self.to)).or(table)
    }

    fn lay_table(&self, firewall: &Firewall) -> io::Result<()> {
        firewall.block(&self.table(), &self.to, &self.from)
    }

    fn table(&self) -> String {
        format!("qgate_{:08x}", self.metric)
    }

    fn load(file: &Path) -> io::Result<Self> {
        let damage = || io::Error::new(io::ErrorKind::InvalidData, "the file is damaged");
        Self::parse(&fs::read_to_string(file)?).ok_or_else(damage)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.strip_suffix('\n')?.lines();
        let metric = lines.next()?.strip_prefix("metric ")?.parse().ok()?;
        let mut blocks = Self { metric, ..Self::default() };
        for line in lines {
            match line.split_once(' ')? {
                ("to", address) => blocks.to.insert(address.parse().ok()?),
                ("from", interface) => blocks.from.insert(interface.to_owned()),
                _ => return None,
            };
        }
        Some(blocks)
    }

    fn count(&self) -> usize {
        self.to.len() + self.from.len()
    }

    fn save(&self, data: &Path) -> io::Result<()> {
        let file = data.join(FILE);
        let is_same = |saved: Option<Self>| saved.map_or(self.count() == 0, |it| it == *self);
        if durable::if_present(Self::load(&file)).is_ok_and(is_same) {
            return Ok(());
        }
        let mut text = format!("metric {}\n", self.metric);
        text.extend(self.to.iter().map(|address| format!("to {address}\n")));
        text.extend(self.from.iter().map(|interface| format!("from {interface}\n")));
        durable::replace(&file, durable::ORDINARY, |it| it.write_all(text.as_bytes())).map(drop)
    }
}

/// Lays the blocks that a node has saved in `file`, and returns their number.
pub fn restore_blocks(file: &Path) -> io::Result<usize> {
    let blocks = Blocks::load(file)?;
    blocks.lay()?;
    Ok(blocks.count())
}

/// Keeps a running node's blocks in the kernel, and on its disk by a thread of its own, since a
/// disk can hang.
pub(crate) struct Keeper {
    blocks: Blocks,
    /// A kernel can lack even these sockets.
    policies: io::Result<Policies>,
    firewall: io::Result<Firewall>,
    /// How the kernel described them once they were laid, unless that failed.
    laid: Option<Vec<u8>>,
    has_policies: bool,
    changes: Sender<Blocks>,
}

impl Keeper {
    /// The first blocks are on the disk before the node draws any station's packets.
    pub(crate) fn start(
        data: &Path,
        metric: u32,
        plan: &Plan,
        isolated: BTreeSet<String>,
    ) -> io::Result<Self> {
        let ((changes, inbox), mut blocks) = (channel(), Blocks::saved_in(data, metric));
        blocks.follow(plan, isolated);
        let (unsaved, data) = (blocks.save(data).err().map(|_| blocks.clone()), data.to_owned());
        thread::Builder::new()
            .name("blocks".to_owned())
            .spawn(move || keep(&data, &inbox, unsaved))?;
        let (policies, firewall, laid) = (Policies::open(), Firewall::open(), Some(vec![]));
        let mut keeper = Self { blocks, policies, firewall, laid, has_policies: true, changes };
        keeper.lay_table();
        keeper.lay_policies();
        Ok(keeper)
    }

    /// Follows a change of `plan`, and puts back what is missing.
    pub(crate) fn follow(&mut self, plan: &Plan, isolated: BTreeSet<String>) {
        let former = self.blocks.clone();
        self.blocks.follow(plan, isolated);
        if self.blocks != former {
            _ = self.changes.send(self.blocks.clone());
        }
        if self.blocks != former || self.laid.is_none() || self.is_outdated() {
            self.lay_table();
        }
        self.lay_policies();
    }

    /// Whether other software has removed or replaced the table, as a firewall's reload does.
    pub(crate) fn is_outdated(&self) -> bool {
        let is_gone = |laid: &Vec<u8>| self.describe().is_ok_and(|it| it.is_empty() || it != *laid);
        self.blocks.count() > 0 && self.laid.as_ref().is_some_and(is_gone)
    }

    /// Whether either kind of block couldn't be laid.
    pub(crate) fn has_failed(&self) -> bool {
        self.laid.is_none() || !self.has_policies
    }

    fn lay_policies(&mut self) {
        let Blocks { metric, to, .. } = &self.blocks;
        let laid = opened(&self.policies).and_then(|it| it.block(*metric, to));
        let error = laid.err().filter(|_| !to.is_empty());
        if let Some(error) = error.as_ref().filter(|_| self.has_policies) {
            warn_of_lack("IPsec policies", error);
        }
        self.has_policies = error.is_none();
    }

    fn lay_table(&mut self) {
        let laid = opened(&self.firewall).and_then(|it| self.blocks.lay_table(it));
        self.laid = match laid.and_then(|()| self.describe()) {
            Ok(description) => Some(description),
            Err(_) if self.blocks.count() == 0 => Some(Vec::new()),
            Err(_) if self.laid.is_none() => None,
            Err(error) => {
                warn_of_lack("nftables", &error);
                None
            }
        };
    }

    fn describe(&self) -> io::Result<Vec<u8>> {
        opened(&self.firewall)?.describe(&self.blocks.table())
    }
}

fn opened<T>(socket: &io::Result<T>) -> io::Result<&T> {
    socket.as_ref().map_err(|it| io::Error::other(it.to_string()))
}

fn warn_of_lack(means: &str, error: &io::Error) {
    tracing::warn!(
        "can't block forwarding to the controllers with {means}, which needs CAP_NET_ADMIN and \
         a kernel that has them, so keep this machine's IP forwarding off: {error}"
    );
}

fn keep(data: &Path, inbox: &Receiver<Blocks>, mut unsaved: Option<Blocks>) {
    let mut has_failed = false;
    loop {
        if let Some(blocks) = &unsaved {
            match blocks.save(data) {
                Ok(()) => (unsaved, has_failed) = (None, false),
                Err(_) if has_failed => {}
                Err(error) => {
                    tracing::error!(
                        "can't save the blocks on forwarding for the next boot: {error}"
                    );
                    has_failed = true;
                }
            }
        }
        let change = match unsaved {
            Some(_) => inbox.recv_timeout(RETRY_GAP),
            None => inbox.recv().map_err(RecvTimeoutError::from),
        };
        match change {
            Ok(blocks) => unsaved = Some(blocks),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
