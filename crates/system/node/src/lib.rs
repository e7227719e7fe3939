//! A qgate node: the process that joins stations, peers, the log and controllers to the engine.
//!
//! ```text
//!  stations ──►┌─────────────────────┐──► lines ──► controllers
//!              │ event loops: Engine │
//!     peers ◄─►└─────────────────────┘◄─► flush thread
//!                        ▲ commands
//!       supervisor · admin port · peer port · dialers
//! ```
//!
//! Each event loop owns some of the cells, with an engine and all their sockets. It never waits for a
//! disk, a name server or a handshake. Other threads do that, and reach it only through its handle.
//!
//! To follow one write, start at [`qgate_shard::Shard::turn`].

mod addresses;
mod backend;
mod births;
mod clock;
mod command;
mod confirmed_level;
mod cores;
mod echo;
mod error;
mod event_loop;
mod fitness;
mod history;
mod journal;
mod lines;
mod loops;
mod old_folder;
mod open_files;
mod order;
mod outlines;
mod passing;
mod path_checks;
mod peer_port;
mod peers;
mod pings;
mod placement;
mod readiness;
mod revisions;
mod roster;
mod rule_notes;
mod setup;
mod signals;
mod source;
mod stations;
mod supervisor;
mod thread_times;
mod transport;

use std::path::PathBuf;

pub use error::Error;
pub use open_files::{files_needed, make_room_for_files};
use qgate_shard::{eviction, throttle};
pub use signals::run;

/// Which node to be.
#[derive(Clone, Debug)]
pub struct Options {
    /// The plant file. It's read again on `SIGHUP`.
    pub plant: PathBuf,
    /// The node's name in that file.
    pub node: String,
    /// The node's data folder.
    pub data: PathBuf,
    /// How many event loops to run, unless that is to follow from the cores and the cells.
    pub loops: Option<u8>,
}

type Engine = qgate_cell::Engine<journal::MeteredLog>;
