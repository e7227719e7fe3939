//! What signals, the admin port and other threads ask of the supervisor.

use qgate_admin::{BackendError, MoveAnswer, Offer, ReleaseOrder, Taken};
use qgate_config::keys::{MoveOrder, Roster};
use qgate_priority::channel::Sender;

pub(crate) enum Order {
    Reload,
    Consider(Offer, Sender<Result<Taken, BackendError>>),
    Move(MoveOrder, Sender<Result<MoveAnswer, BackendError>>),
    Release(ReleaseOrder, Sender<Result<(), BackendError>>),
    /// These cells have a chain, or are ready to begin one. The sender is dropped once that is noted.
    Mark(Vec<String>, Sender<()>),
    /// A node that could know of an earlier chain has answered.
    Hear(String, Box<Roster>),
    Stop,
}
