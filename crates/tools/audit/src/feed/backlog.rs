//! The cells whose next records have been offloaded. An archive may be slow or hang, so they are read
//! apart from the others, by a search for which no round waits long. They take turns, since a node
//! has room for only a few requests of feeds.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::thread;
use std::time::Duration;

use crate::error::Error;
use crate::search::{Item, Items};

/// A round leaves the search to the next once it has been silent for this long.
const PATIENCE: Duration = Duration::from_secs(3);
const ITEMS_BUFFERED: usize = 256;

#[derive(Default)]
pub(super) struct Backlog {
    pub(super) cells: VecDeque<String>,
    /// That of the first cell, once it has begun.
    pub(super) search: Option<Detached>,
}

/// A search that goes on between rounds. It yields items until it ends or falls silent.
pub(super) struct Detached {
    items: Receiver<Result<Item, Error>>,
    pub(super) has_ended: bool,
}

impl Detached {
    pub(super) fn of(mut search: Items) -> Self {
        let (sender, items) = sync_channel(ITEMS_BUFFERED);
        thread::spawn(move || search.all(|item| sender.send(item).is_ok()));
        Self { items, has_ended: false }
    }
}

impl Iterator for Detached {
    type Item = Result<Item, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = self.items.recv_timeout(PATIENCE);
        self.has_ended = matches!(item, Err(RecvTimeoutError::Disconnected));
        item.ok()
    }
}
