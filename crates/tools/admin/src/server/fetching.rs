//! Fetches from its peers the revisions that a node has missed.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use qgate_config::revision::RevisionId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::earlier_revisions;
use super::monitor::call;
use super::revisions::id_of;
use super::shared::Shared;
use crate::{BackendError, ClientError, Offer, Snapshot, Standing};

/// How often the node looks whether a peer has named other files.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// The pause between two rounds doubles up to this. They never end, since even a node without peers
/// may need the rules of a revision that it has left behind.
const ROUND_GAP_MAX: Duration = Duration::from_secs(5);
/// What made the node refuse a revision may pass, as when a port was in use.
const REFUSAL_LIFE: Duration = Duration::from_secs(30);

struct Fetcher<'a> {
    shared: &'a Shared,
    refused: HashMap<RevisionId, Instant>,
}

/// Keeps the node as new as its peers, for as long as it is polled.
pub(super) async fn keep_up(shared: &Shared) {
    // A long history must not hold up a new revision, which may revoke something.
    let (rounds, after_each) = watch::channel(None);
    tokio::join!(make_rounds(shared, rounds), earlier_revisions::keep_copying(shared, after_each));
}

async fn make_rounds(shared: &Shared, rounds: watch::Sender<Option<Arc<Snapshot>>>) {
    let mut fetcher = Fetcher { shared, refused: HashMap::new() };
    let (mut next_round, mut gap) = (Instant::now(), LOOK_GAP);
    loop {
        sleep(LOOK_GAP).await;
        if shared.backend.has_heard_of_other_files() {
            (next_round, gap) = (Instant::now(), LOOK_GAP);
        }
        if next_round <= Instant::now() {
            gap = ROUND_GAP_MAX.min(2 * gap);
            if let Ok(own) = shared.monitor.snapshot().await {
                fetcher.ask_peers(&own).await;
                rounds.send_replace(Some(own));
            }
            next_round = Instant::now() + gap;
        }
    }
}

impl Fetcher<'_> {
    async fn ask_peers(&mut self, own: &Snapshot) {
        self.refused.retain(|_, refused_at| refused_at.elapsed() < REFUSAL_LIFE);
        let mut runs = own.revision.map_or(0, |id| id.number);
        for peer in own.peers.iter().filter(|peer| peer.plant_differs) {
            if let Err(error) = self.catch_up_with(&peer.name, &mut runs).await {
                tracing::debug!(peer = %peer.name, "can't fetch its revision: {error}");
            }
        }
        let wanted = own.cells.iter().filter_map(|cell| cell.status.wanted_revision);
        let wanted = BTreeSet::from_iter(wanted.map(id_of));
        if own.revision.map_or(0, |id| id.number) == runs {
            for &id in &wanted {
                self.consult(own, id).await;
            }
        }
    }

    /// Finds a revision that a chain goes by, and that this node doesn't run.
    async fn consult(&self, own: &Snapshot, id: RevisionId) {
        let (backend, identity) = (&self.shared.backend, self.shared.identity());
        let kept = call(backend, move |it| Ok(it.shelf()?.get(id).unwrap_or_default())).await;
        let (mut found, mut peers) = (kept.unwrap_or_default(), own.peers.iter());
        while found.is_none()
            && let Some(peer) = peers.find(|peer| peer.connected)
        {
            found = identity.dialer.revision(&peer.name, id).await.ok();
        }
        if let Some(revision) = found
            && let Err(error) = call(backend, |it| it.consult(Arc::new(revision))).await
        {
            tracing::warn!("can't judge writes by revision {id}: {error}");
        }
    }

    /// Raises the number of the revision that the node `runs`.
    async fn catch_up_with(&mut self, peer: &str, runs: &mut u64) -> Result<(), ClientError> {
        let identity = self.shared.identity();
        let theirs: Standing = identity.dialer.get(peer, "/api/node/standing").await?;
        let Some(newest) = theirs.revision.filter(|id| id.number > *runs) else { return Ok(()) };
        self.fetch(peer, newest, runs).await?;
        // Its signer may have been made an administrator by one in between.
        if *runs < newest.number {
            for heading in identity.dialer.revisions(peer).await? {
                self.fetch(peer, heading.id, runs).await?;
            }
        }
        Ok(())
    }

    async fn fetch(
        &mut self,
        peer: &str,
        id: RevisionId,
        runs: &mut u64,
    ) -> Result<(), ClientError> {
        if id.number <= *runs || self.refused.contains_key(&id) {
            return Ok(());
        }
        let revision = Arc::new(self.shared.identity().dialer.revision(peer, id).await?);
        let offer = Offer { revision, is_rehearsal: false };
        match call(&self.shared.backend, |backend| backend.consider(offer)).await {
            Ok(_) => (*runs, self.refused) = (id.number, HashMap::new()),
            Err(BackendError::Refused(_)) => _ = self.refused.insert(id, Instant::now()),
            Err(error) => return Err(ClientError::Failed(error.to_string())),
        }
        Ok(())
    }
}
