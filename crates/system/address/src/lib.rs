//! Holds and announces the addresses that move between a cell's nodes.
//!
//! An address is never assigned to a network interface, because the kernel would then answer ARP
//! for it while the node is paused or dead. Instead, routing rules make the kernel of each node
//! accept the address's ports, and only the holder's *process* answers ARP. So a takeover changes
//! nothing in any kernel, and takes one announcement.
//!
//! Who should hold an address is decided elsewhere. A node gives [`Addresses`] its plant file, tells
//! it each [`Claim`](qgate_types::Claim), and reads back each [`State`].

mod agenda;
mod arp;
mod askers;
mod blocked;
mod blocks;
mod claims;
mod forwarding;
mod hand_back;
mod hearing;
mod holding;
mod introduction;
mod isolation;
mod kernel;
mod knocks;
mod lookout;
mod openings;
mod packet_socket;
mod parting;
mod plan;
mod repair;
mod responder;
mod searches;
mod service;
mod speaker;
mod speakers;
mod stand_ins;
mod survey;
mod tap;
mod tickle;
mod transfer;
mod trial;
mod trouble;
mod ways;

pub use blocked::{Attempt, Blocked, BlockedCounts, Obstacle};
pub use blocks::restore_blocks;
pub use forwarding::{ForwardingError, block_forwarding, check_forwarding};
pub use parting::{can_free_ports, close_briskly, close_leaving_port};
pub use repair::{Position, bind_beside_listeners, can_probe, sequence_after_syn, silence};
pub use service::{Addresses, Watch, check};
pub use speaker::State;
pub use tap::Tap;
pub use tickle::{Header, reset, tickle};
pub use transfer::{adopt, adopt_on, inject, park, unpark, while_unparked};
pub use trial::{TrialError, try_takeover};
pub use trouble::Trouble;
pub use ways::{Way, Ways};
