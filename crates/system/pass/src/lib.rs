//! Carries the protocols other than Modbus that `pass` and `may_reach` name, without reading them.
//!
//! It has a thread of its own, behind the event loops in priority, which starts only in a plant that
//! uses it. The loops do nothing for it but run an [`Errand`] now and then.
//!
//! | module | job |
//! | --- | --- |
//! | `plan` | The *doors* at which connections arrive, and who may use each |
//! | `places` | Where the controllers are, and which ports may take Modbus |
//! | `limits` | How many may be open, and how fast they may come |
//! | `pace` | How fast a controller's bytes may pass |
//! | `ledger` | Which records a cell's chain is owed, and the leases that they give |
//! | `errand` | Takes those records to the engine, and brings back what is committed |
//! | `flow` | One connection, which joins a `stream` or some `datagrams` to its lease and the fence |
//! | `remains` | What the kernel still has of a connection that is over |
//! | `service` | The thread |

mod datagrams;
mod errand;
mod flow;
mod ledger;
mod limits;
mod pace;
mod places;
mod plan;
mod remains;
mod service;
mod stream;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qgate_address::Addresses;
use qgate_chain::{Hash, WallTime};
use qgate_config::Plant;
use qgate_fence::Fence;
use qgate_priority::channel::channel;
use socket2::Socket;

pub use self::errand::Errand;
use self::plan::{Door, DoorId, Plan};
use self::service::{Mailbox, Message};

/// How long a node that is stopping waits until its engines have the last records.
const STOP_TIME_MAX: Duration = Duration::from_secs(1);

/// A node's handle on its passed connections.
pub struct Passer {
    surroundings: Surroundings,
    sockets: BTreeMap<DoorId, Arc<Socket>>,
    service: Option<Mailbox>,
}

/// What it needs of the node.
#[derive(Clone)]
pub struct Surroundings {
    /// Only the holder of a controller's floating address passes its connections.
    pub addresses: Addresses,
    /// Stops the bytes that a kernel still has when their lease ends.
    pub fence: Fence,
    /// The time that the node's cells go by.
    pub time: fn() -> WallTime,
    /// Has the event loop of an errand's cell run it. This must not block.
    pub send: Arc<dyn Fn(Errand) + Send + Sync>,
}

/// A port that can't be opened.
#[derive(Debug, thiserror::Error)]
#[error(
    "can't listen on {address} for {purpose}: {cause}; if another program has that port, bind it to \
     this machine's own address"
)]
pub struct ListenError {
    address: SocketAddr,
    purpose: String,
    cause: io::Error,
}

impl Passer {
    /// One that passes nothing yet.
    pub fn new(surroundings: Surroundings) -> Self {
        Self { surroundings, sockets: BTreeMap::new(), service: None }
    }

    /// The most files that it can have open for `node`.
    pub fn files_max(plant: &Plant, node: &str) -> usize {
        match plan::doors(plant, node).len() {
            0 => 0,
            doors => doors + 2 * limits::OPEN_MAX,
        }
    }

    /// Checks that it could open the ports that `plant` gives `node`.
    pub fn check(&self, plant: &Plant, node: &str) -> Result<(), ListenError> {
        let doors = plan::doors(plant, node);
        doors.iter().filter(|(id, _)| !self.sockets.contains_key(id)).try_for_each(check_door)
    }

    /// The same for a node that has none open.
    pub fn check_all(plant: &Plant, node: &str) -> Result<(), ListenError> {
        plan::doors(plant, node).iter().try_for_each(check_door)
    }

    /// Passes exactly what `plant` allows, and closes all else. It is the `revision` with this hash.
    pub fn set_plant(&mut self, plant: &Arc<Plant>, node: &str, revision: Option<Hash>) {
        let doors = plan::doors(plant, node);
        self.sockets.retain(|id, _| doors.contains_key(id));
        for (&id, door) in &doors {
            match self.sockets.get(&id).cloned().map_or_else(|| id.listen().map(Arc::new), Ok) {
                Ok(socket) => drop(self.sockets.insert(id, socket)),
                Err(error) => tracing::error!("can't listen for {}: {error}", door.purpose(id)),
            }
        }
        if self.service.is_none() && !doors.is_empty() {
            let started = service::start(self.surroundings.clone());
            let report = |error: &_| tracing::error!("can't pass other protocols: {error}");
            self.service = started.inspect_err(report).ok();
        }
        if let Some(service) = &self.service {
            let named = if doors.is_empty() { BTreeMap::new() } else { plan::named(plant, node) };
            let (plant, sockets) = (plant.clone(), self.sockets.clone());
            service.send(Message::Plan(Plan { plant, revision, doors, sockets, named }));
        }
    }

    /// Closes every connection, and waits until the engines have the records of that.
    pub fn stop(self) {
        if let Some(service) = self.service {
            let (done, is_done) = channel();
            service.send(Message::Stop(done));
            _ = is_done.recv_timeout(STOP_TIME_MAX);
        }
    }
}

fn check_door((id, door): (&DoorId, &Door)) -> Result<(), ListenError> {
    let (address, purpose) = (id.address(), door.purpose(*id));
    id.listen().map(drop).map_err(|cause| ListenError { address, purpose, cause })
}

impl Surroundings {
    fn now(&self) -> qgate_cell::Now {
        qgate_cell::Now { instant: now(), wall: (self.time)() }
    }
}

/// The time on the fence's clock, which no time daemon can bend.
fn now() -> qgate_cell::Instant {
    qgate_cell::Instant(qgate_fence::now_ns())
}
