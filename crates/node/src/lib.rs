//! A qgate node: the process that joins stations, peers, the log and controllers to the engine.
//!
//! ```text
//!  stations ──►┌────────────────────┐──► lines ──► controllers
//!              │ event loop: Engine │
//!     peers ◄─►└────────────────────┘◄─► flush thread (one for all loops)
//!                        ▲ commands
//!       supervisor · admin port · peer port · dialers
//! ```
//!
//! Each event loop owns its cells' sockets, and never waits for a disk, a name server or a
//! handshake. Other threads do the waiting, and reach a loop only through its mailbox.
//!
//! To follow one write, start at `EventLoop::turn`.

#![forbid(unsafe_code)]

/// A number of microseconds from the environment, for this trial only.
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<std::time::Duration> = std::sync::LazyLock::new(|| {
            let set = std::env::var($name).ok().and_then(|text| text.parse().ok());
            std::time::Duration::from_micros(set.unwrap_or($default))
        });
        *VALUE
    }};
}

mod backend;
mod clock;
mod command;
mod cores;
mod crowd;
mod error;
mod event_loop;
mod history;
mod journal;
mod lines;
mod open_files;
mod pace;
mod peers;
mod placement;
mod setup;
mod signals;
mod source;
mod stations;
mod supervisor;
mod throttle;

use std::path::PathBuf;

pub use cores::avoid_disk_interrupts;
pub use error::Error;
pub use open_files::make_room_for_files;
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
}

type Engine = qgate_cell::Engine<journal::MeteredLog>;
