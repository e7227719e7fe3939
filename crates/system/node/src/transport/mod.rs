//! Authenticated connections between nodes, and the messages on them.

mod carrier;
mod channel;
mod datagrams;
pub(crate) mod handshake;
mod paced;
mod timers;
mod trusted;
pub(crate) mod wire;

pub(crate) use self::carrier::SLOTS_PER_LINK;
pub(crate) use self::channel::PeerChannel;
pub(crate) use self::paced::Paced;
pub(crate) use trusted::Trusted;
