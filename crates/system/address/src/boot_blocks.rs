//! Keeps a node's blocks on forwarding in its data folder. A boot takes them out of the kernel, and
//! they must be back before the network is up, when no name resolves yet.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use qgate_durable as durable;
use qgate_priority::channel::{Receiver, RecvTimeoutError, Sender, channel};

use crate::kernel::{Kernel, Setting};

const FILE: &str = "no-forwarding";
const RETRY_GAP: Duration = Duration::from_secs(2);

/// What a machine must not forward.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Blocks {
    /// Marks the routes as the node's, so that it removes those which it no longer wants.
    metric: u32,
    to: BTreeSet<Ipv4Addr>,
    from: BTreeSet<String>,
}

impl Blocks {
    /// Those among a node's `settings`.
    pub(crate) fn among(settings: &BTreeSet<Setting>, kernel: &Kernel) -> Self {
        let mut blocks = Self { metric: kernel.metric, ..Self::default() };
        for setting in settings {
            match setting {
                &Setting::NoForwarding(address) => _ = blocks.to.insert(address),
                Setting::NoForwardingFrom(interface) => _ = blocks.from.insert(interface.clone()),
                _ => {}
            }
        }
        blocks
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
    let (blocks, mut kernel) = (Blocks::load(file)?, Kernel::open()?);
    let count = blocks.count();
    kernel.metric = blocks.metric;
    kernel.go_first();
    let to = blocks.to.into_iter().map(Setting::NoForwarding);
    let from = blocks.from.into_iter().map(Setting::NoForwardingFrom);
    let rule = (count > 0).then_some(Setting::ForwardingRule);
    to.chain(rule).chain(from).try_for_each(|it| kernel.ensure(&it))?;
    Ok(count)
}

/// Saves the blocks that are sent to it, on a thread of its own, since a disk can hang.
pub(crate) struct Keeper {
    changes: Sender<Blocks>,
    last: Blocks,
}

impl Keeper {
    /// The `first` blocks are on the disk before the node draws any station's packets.
    pub(crate) fn start(data: &Path, first: Blocks) -> io::Result<Self> {
        let ((changes, inbox), data) = (channel(), data.to_owned());
        let unsaved = first.save(&data).err().map(|_| first.clone());
        thread::Builder::new()
            .name("blocks".to_owned())
            .spawn(move || keep(&data, &inbox, unsaved))?;
        Ok(Self { changes, last: first })
    }

    pub(crate) fn note(&mut self, blocks: Blocks) {
        if blocks != self.last {
            self.last = blocks.clone();
            _ = self.changes.send(blocks);
        }
    }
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
