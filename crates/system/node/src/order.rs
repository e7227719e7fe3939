//! What signals, the admin port and other threads ask of the supervisor.

use qgate_admin::{Author, BackendError, MoveAnswer, Offer, ReleaseOrder, Taken};
use qgate_chain::Action;
use qgate_config::keys::{MoveOrder, Placement, Roster};
use qgate_priority::channel::Sender;

pub(crate) enum Order {
    Reload,
    Consider(Offer, Sender<Result<Taken, BackendError>>),
    /// The order comes with where a node's roster has the cell.
    Move(Box<(MoveOrder, Option<Placement>)>, Author, Sender<Result<MoveAnswer, BackendError>>),
    Release(ReleaseOrder, Author, Sender<Result<(), BackendError>>),
    /// An order about this cell and that subject has been obeyed, and its chain must say whose it was.
    Attribute([String; 2], Action, Author, Sender<Result<(), BackendError>>),
    /// These cells have a chain, or are ready to begin one. The sender is dropped once that is noted.
    Mark(Vec<String>, Sender<()>),
    /// An administrator lets these cells begin.
    Consent(Vec<String>, Sender<Result<(), BackendError>>),
    /// An administrator confirms the upgrade to this level.
    Confirm(u16, Author, Sender<Result<(), BackendError>>),
    /// A node that could know of an earlier chain has answered.
    Hear(String, Box<Roster>),
    Stop,
}
