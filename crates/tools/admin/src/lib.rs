//! A node's admin port, and the client that commands reach it with.
//!
//! A node implements [`Backend`] and starts a [`Server`]. A [`Client`] gathers every node's
//! [`Report`] into an [`Overview`] of the plant, and so does any node for its web console.
//!
//! One port speaks four ways, told apart by the first bytes of a connection:
//!
//! | caller | transport | proves itself with | may |
//! | --- | --- | --- | --- |
//! | health checks | plain HTTP | nothing | ask for `/health` and `/ready` |
//! | browsers, Prometheus | TLS with the node's web certificate | the read-only key | read |
//! | `qgate` commands | TLS with the node's pinned key | either key | read, or command |
//! | other nodes' consoles | mutual TLS with pinned keys | their own key | read |

#![forbid(unsafe_code)]

pub mod setpoints;

mod backend;
mod client;
mod headroom;
mod histogram;
mod lost_time;
mod metrics;
mod moments;
mod overview;
mod replicas;
mod report;
mod server;
mod snapshot;
mod tls;

pub use backend::{
    Author, Backend, BackendError, Declaration, Intent, MoveAnswer, Offer, ReleaseOrder, Standing,
    Taken,
};
pub use client::{Chain, Client, ClientError, Objection};
pub use headroom::{Load, LoopTime};
pub use histogram::Histogram;
pub use lost_time::{LostTime, Strain};
pub use moments::Moments;
pub use overview::{
    AddressOverview, BlockedOverview, CellOverview, Health, NodeOverview, NodeState, Overview,
    Problem, Reports,
};
pub use qgate_paths::Path;
pub use report::{Activity, Leg, Recent, Report};
pub use server::{CONNECTIONS_MAX, NodeKeys, Reload, Server, StartError};
pub use snapshot::{
    CellSnapshot, ControllerSnapshot, Disk, FenceMode, LineState, Packets, PeerSnapshot, Snapshot,
};
pub use tls::web_certificate;
