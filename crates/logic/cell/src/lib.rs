//! The state machine of the cells that one node guards. It has no I/O, clock, thread or
//! randomness of its own, so the node and the simulator run the same code.
//!
//! # Driving an engine
//!
//! Inputs are `handle_*` and outputs are `poll_*`. Each turn of the caller's loop:
//!
//! 1. Reads all sockets, and hands in what they hold: packets, requests, controllers' results,
//!    a finished flush.
//! 2. Calls [`Engine::handle_time`]. It comes after the reads so that a node that was itself
//!    paused doesn't take its peers for dead.
//! 3. Starts a flush if [`Engine::poll_flush`] says so.
//! 4. Drains [`Engine::poll_event`].
//! 5. Calls [`Engine::poll_packet`] for each peer whose socket has room. It must follow the events,
//!    since a packet may say that they have been acted on.
//! 6. Calls [`Engine::drive`] for each controller that has work and room, and drains
//!    the events again.
//! 7. Sends the replies of [its sessions](Sessions::next_to_send), and calls [`Engine::handle_verdicts`] as they arrive.
//! 8. Sleeps until a socket is ready or [`Engine::wake_at`].
//!
//! # Inside
//!
//! | module | job |
//! | --- | --- |
//! | `engine` | Routes each input to its cell, and keeps the time for all of them |
//! | `replica` | One cell on this node. It joins [`qgate_consensus`] to the next two, and owns nothing else |
//! | `gate` | Stations' requests, from their arrival to the controller and back |
//! | `sessions` | The stations' connections, by their ids |
//! | `placement` | Which node should lead |
//! | `wire` | What peers say to each other |

#![forbid(unsafe_code)]

mod config;
mod engine;
mod gate;
mod host;
mod leases;
mod placement;
mod replica;
mod report;
mod request;
mod sessions;
mod wire;

pub use config::{CellConfig, ControllerConfig, ControllerId, DeviceId, Meaning, RepeatRules};
pub use engine::Engine;
pub use engine::leaving::TURNS_TIME_MAX;
pub use engine::unread::UnreadWrites;
pub use gate::revisions::{CellRevision, RevisionRef, Rulebook, Verdict};
pub use leases::Leases;
pub use qgate_consensus::wire::{PACKET_BYTES_MAX, PacketError};
pub use qgate_consensus::{
    Ballot, CellId, CellKey, DeclareError, Doubt, Fifo, Identity, Instant, Journal, KeptKey,
    Lateness, MoveError, NoDisk, Now, Parting, Past, PeerId, Phase, Progress, RestartWait,
    Restored, Timing, Urgency, drift, last_loss,
};
pub use qgate_device::Traffic;
pub use qgate_types::{
    AddressConfig, AddressStatus, Claim, Demand, EntryId, NoReceipt, Parcel, Pdu, Readiness, Reply,
    SOURCE_PORTS, Side, Sightings, SocketState, Standing, Stragglers, StreamEnd, Tenure,
    WriteSource,
};
pub use report::{CellStatus, Counters, drop_counts};
pub use request::{
    Adoption, ConnectionNews, Departure, Event, HolderClock, Inheritance, TIMEOUT_MIN,
};
pub use sessions::{Milestone, Sessions, TimedWrite};
