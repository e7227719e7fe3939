//! Each cell's replicated log, and the links and the disk that a node's cells share. It knows nothing
//! of stations or controllers, and has no I/O, clock, thread or randomness of its own.
//!
//! | type | job |
//! | --- | --- |
//! | [`Consensus`] | One cell's elections, replication and recovery |
//! | [`Host`] | What the cells share: the time, the links and the journal |
//! | [`Link`] | The sessions and streams with one peer |
//! | [`Journal`] | What is asked of a disk |
//! | [`Timing`] | Every span of time |

#![forbid(unsafe_code)]

mod consensus;
mod disk;
mod host;
mod journal;
mod link;
mod priority;
mod report;
mod stalls;
mod status;
pub mod wire;

pub use consensus::{Change, Consensus, Entry, Log, TRAIL_KEY, last_loss};
pub use disk::{Disk, Urgency};
pub use host::{Host, Identity};
pub use journal::{Ballot, Journal, KeptKey, Lateness, NoDisk, Progress, Restored};
pub use link::{Awaited, ClockBound, FULL_FOR, Link};
pub use priority::Priority;
pub use qgate_types::Fifo;
pub use qgate_types::{
    CONNECT_TIME, FAILED_LEAD_PAUSE, MEMORY, PATIENCE, RETRY_GAP, RIVAL_PATIENCE, Timing,
};
pub use qgate_types::{CellId, CellKey, CellNumber, PEERS, PeerId, PeerIndex, third};
pub use qgate_types::{Instant, Now, drift, micros};
pub use report::{DeclareError, Doubt, MoveError, Parting, Past, Phase, RestartWait, Slowness};
pub use stalls::Stalls;
pub use status::{Cable, Connectivity, ControllerSet, Fitness, Health, Status};
