//! Authenticated connections between nodes, and the messages on them.

mod channel;
pub(crate) mod handshake;
mod timers;
mod trusted;
pub(crate) mod wire;

pub(crate) use self::channel::PeerChannel;
pub(crate) use trusted::Trusted;
