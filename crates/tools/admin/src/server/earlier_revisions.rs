//! Copies the revisions that came before the one that a node runs, from its peers and the archive.
//!
//! Its chains name them, and each record is read with the tags of its own revision.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use qgate_audit::{Location, StoredRevisions};
use qgate_config::revision::{Revision, RevisionId, Shelf};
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
/// All of a plant's nodes may share the archive.
const ARCHIVE_GAP_MIN: Duration = Duration::from_secs(2);

type Rounds = watch::Receiver<Option<Arc<Snapshot>>>;

/// Looks for them after each of the `rounds`, for as long as it is polled.
pub(super) async fn keep_copying(shared: &Shared, rounds: Rounds) {
    // An archive that hangs must not hold up the copies from peers.
    tokio::join!(ask_peers(shared, rounds.clone()), ask_archive(shared, rounds));
}

/// Nodes that were all restored from the archive have no peer with the earlier ones.
async fn ask_archive(shared: &Shared, mut rounds: Rounds) {
    let (mut asked_for, mut due, mut gap) = (None, Instant::now(), ARCHIVE_GAP_MIN);
    while rounds.changed().await.is_ok() {
        let runs = rounds.borrow_and_update().as_ref().and_then(|own| own.revision);
        let Some((runs, place)) = runs.zip(shared.identity().plant.archive.clone()) else {
            continue;
        };
        if asked_for.replace(runs) != Some(runs) {
            gap = ARCHIVE_GAP_MIN;
        } else if Instant::now() < due {
            continue;
        }
        let copied = call(&shared.backend, move |it| copy_archived(&it.shelf()?, &place, runs));
        if let Err(error) = copied.await {
            tracing::debug!("can't copy earlier revisions from the archive: {error}");
        }
        (due, gap) = (Instant::now() + gap, GAP_MAX.min(2 * gap));
    }
}

/// A revision that took the place of a lost one names none of those before that, so this takes
/// what any copied one follows. The oldest is kept first, so that an interruption leaves a lack.
fn copy_archived(shelf: &Shelf, place: &str, runs: RevisionId) -> Result<(), BackendError> {
    let kept = shelf.ids().map_err(failed)?;
    let runs = shelf.get(runs).map_err(failed)?.filter(|runs| !runs.follows_only(&kept));
    let Some(runs) = runs else { return Ok(()) };
    let archive = StoredRevisions::of([&place.parse::<Location>()?]);
    let (mut wanted, mut rest): (BTreeSet<_>, BTreeSet<_>) =
        archive.ids()?.into_iter().filter(|id| !kept.contains(id)).partition(|id| runs.follows(id));
    let mut sound = Vec::new();
    while let Some(id) = wanted.pop_last() {
        if let Some(earlier) = archive.get(id).filter(|it| it.plant_id() == runs.plant_id()) {
            wanted.extend(rest.extract_if(.., |id| earlier.follows(id)));
            sound.push(id);
        }
    }
    let mut earlier = sound.into_iter().rev().filter_map(|id| archive.get(id));
    earlier.try_for_each(|revision| shelf.keep(&revision).map_err(failed))
}

async fn ask_peers(shared: &Shared, mut rounds: Rounds) {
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
