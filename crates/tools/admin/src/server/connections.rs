//! The bound on open connections.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use tokio::task::AbortHandle;

/// The most connections that the admin port holds.
pub const CONNECTIONS_MAX: usize = 256;

/// The tasks that serve connections, by the caller's address and oldest first.
///
/// Refusing newcomers when full would let anyone lock out operators and health checks.
/// Instead, whoever holds the most connections loses one.
#[derive(Default)]
pub(super) struct Connections(HashMap<IpAddr, VecDeque<AbortHandle>>);

impl Connections {
    pub(super) fn admit(&mut self, caller: IpAddr, task: AbortHandle) {
        self.0.retain(|_, tasks| {
            tasks.retain(|task| !task.is_finished());
            !tasks.is_empty()
        });
        if self.0.values().map(VecDeque::len).sum::<usize>() >= CONNECTIONS_MAX {
            let greediest = self.0.values_mut().max_by_key(|tasks| tasks.len());
            greediest.and_then(VecDeque::pop_front).expect("the port is full").abort();
        }
        self.0.entry(caller).or_default().push_back(task);
    }
}
