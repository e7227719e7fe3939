//! What every request can reach.

use std::sync::Arc;

use axum::extract::State;
use qgate_audit::TagCache;
use tokio::sync::watch;

use super::audit::Rooms;
use super::counts::Counter;
use super::currency::Currency;
use super::identity::Identity;
use super::monitor::Monitor;
use super::sign_ins::RefusedSignIns;
use super::stops::Reservations;
use super::survey::{Survey, Surveyed};
use crate::Backend;

/// How a handler takes [`Shared`].
pub(super) type Node = State<Arc<Shared>>;

pub(super) struct Shared {
    pub(super) identity: watch::Receiver<Arc<Identity>>,
    pub(super) backend: Arc<dyn Backend>,
    pub(super) monitor: Monitor,
    pub(super) survey: Survey,
    pub(super) counter: Counter,
    pub(super) currency: Currency,
    pub(super) reservations: Reservations,
    pub(super) rooms: Rooms,
    pub(super) tags: Arc<TagCache>,
    /// Whether the node has yet to ask its peers for a revocation that it missed while it was down.
    pub(super) is_starting: watch::Sender<bool>,
    pub(super) sign_ins: RefusedSignIns,
}

impl Shared {
    pub(super) fn identity(&self) -> Arc<Identity> {
        self.identity.borrow().clone()
    }

    /// A recent look at the whole plant.
    pub(super) async fn survey(&self) -> Arc<Surveyed> {
        self.survey.recent(&self.identity(), &self.monitor).await
    }
}

/// How a request arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Channel {
    /// Anyone on the network may have read or written it.
    Plain,
    /// Encrypted, but a user may have clicked past a warning about the certificate.
    Web,
    /// From a command that checked this node's pinned key.
    Command,
    /// From another node, which proved its own key.
    Node,
}
