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
//! 3. Drains [`Engine::poll_event`], pulling from [`Engine::next_request`] for each controller
//!    that has work and room.
//! 4. Starts a flush if [`Engine::poll_flush`] says so.
//! 5. Calls [`Engine::poll_packet`] for each peer whose socket has room.
//! 6. Sleeps until a socket is ready or [`Engine::wake_at`].

#![forbid(unsafe_code)]

mod claims;
mod config;
mod disk;
mod dispatch;
mod engine;
mod entries;
mod host;
mod intake;
mod journal;
mod link;
mod liveness;
mod log;
mod queue;
mod relay;
mod replica;
mod report;
mod request;
mod resends;
mod status;
mod tempo;
mod time;
mod wire;

pub use config::{CellConfig, CellId, ControllerConfig, ControllerId, PeerId, Timing};
pub use dispatch::{Accepts, Dispatch, Permit, Poll, WriteResult};
pub use engine::Engine;
pub use host::Identity;
pub use journal::{Ballot, Journal, Progress, Restored};
pub use report::{CellStatus, Counters, DeclareError, Phase, drop_counts};
pub use request::{Delivery, Event, Reply, Request, RequestId, Ticket};
pub use resends::RESEND_WINDOW;
pub use time::{Instant, Now};
pub use wire::{PACKET_BYTES_MAX, PROTOCOL_VERSION, PacketError};
