//! Checks a node's network path to each controller, without opening a connection to it.
//!
//! Many devices take one connection, and evict the old one for a new one, so a follower must not
//! test its path by connecting. It sends a SYN to a port that is closed. The device's TCP answers
//! with a reset and keeps no state (RFC 9293, section 3.10.7.1). That proves the path both ways.

#![forbid(unsafe_code)]

mod ping;
mod watch;

pub use ping::{PING_PORT, PingResult, ping};
use serde::{Deserialize, Serialize};
pub use watch::{PathWatch, Paths};

/// What a node knows of its own path to a controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Path {
    /// It has not been checked.
    #[default]
    Unknown,
    /// The controller's machine answers.
    Open,
    /// It has never answered. A firewall that passes only Modbus looks like this too.
    Silent,
    /// It has stopped answering, or the kernel has no way to it.
    Cut,
}
