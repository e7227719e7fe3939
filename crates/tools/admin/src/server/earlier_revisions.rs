//! Copies from its peers the revisions that came before the one that a node runs.
//!
//! Its chains name them, and each record is read with the tags of its own revision.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use qgate_config::revision::{Revision, RevisionId};
use tokio::sync::watch;
use tokio::time::Instant;

use super::monitor::call;
use super::revisions::failed;
use super::shared::Shared;
use crate::{BackendError, ClientError, Snapshot};

/// A peer may be copying them too, so it is asked again.
const GAP_MIN: Duration = Duration::from_millis(100);
/// No peer may ever have one that was tried only in another hall.
const GAP_MAX: Duration = Duration::from_secs(600);

/// Looks for them after each of the `rounds`, for as long as it is polled.
pub(super) async fn keep_copying(
    shared: &Shared,
    mut rounds: watch::Receiver<Option<Arc<Snapshot>>>,
) {
    // By peer and running revision: when to ask next, and the pause after that.
    let mut turns = HashMap::new();
    while rounds.changed().await.is_ok() {
        let Some(own) = rounds.borrow_and_update().clone() else { continue };
        let Some(runs) = own.revision else { continue };
        let before = std::mem::take(&mut turns);
        for peer in own.peers.iter().filter(|it| it.connected).map(|it| &it.name) {
            let key = (peer.clone(), runs);
            let (mut due, mut gap) = before.get(&key).copied().unwrap_or((Instant::now(), GAP_MIN));
            if due <= Instant::now() {
                if let Err(error) = copy(shared, peer, runs).await {
                    tracing::debug!(%peer, "can't copy its earlier revisions: {error}");
                }
                (due, gap) = (Instant::now() + gap, GAP_MAX.min(2 * gap));
            }
            turns.insert(key, (due, gap));
        }
    }
}

/// A node starts on the newest that it keeps, so it takes only those that its own one follows.
async fn copy(shared: &Shared, peer: &str, runs: RevisionId) -> Result<(), ClientError> {
    let (backend, identity) = (&shared.backend, shared.identity());
    let own_fault = |error: BackendError| ClientError::Failed(error.to_string());
    let shelved = call(backend, move |it| {
        let shelf = it.shelf()?;
        Ok((shelf.get(runs).map_err(failed)?, shelf.ids().map_err(failed)?))
    });
    let (runs, kept): (Option<Revision>, _) = shelved.await.map_err(own_fault)?;
    let Some(runs) = runs.filter(|runs| !runs.follows_only(&kept)) else { return Ok(()) };
    let theirs = identity.dialer.revisions(peer).await?.into_iter().map(|heading| heading.id);
    let mut result = Ok(());
    for id in theirs.filter(|id| !kept.contains(id) && runs.follows(id)) {
        match identity.dialer.revision(peer, id).await {
            Ok(earlier) => {
                let kept = call(backend, move |it| it.shelf()?.keep(&earlier).map_err(failed));
                kept.await.map_err(own_fault)?;
            }
            // One damaged copy must not keep the later ones from the node.
            Err(error) => result = Err(error),
        }
    }
    result
}
