//! What signals and the admin port ask of the supervisor.

use std::sync::mpsc::Sender;

use qgate_admin::{BackendError, ReleaseOrder};
use qgate_config::keys::{MoveOrder, Placement};

pub(crate) enum Order {
    Reload,
    Move(MoveOrder, Sender<Result<Placement, BackendError>>),
    Release(ReleaseOrder, Sender<Result<(), BackendError>>),
    Stop,
}
