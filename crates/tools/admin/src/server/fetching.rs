//! Fetches from other nodes the revisions that a node has missed.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use qgate_config::revision::{Backing, Revision, RevisionError, RevisionId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::monitor::call;
use super::revisions::{failed, heeded_id, id_of};
use super::shared::Shared;
use super::{currency, earlier_revisions};
use crate::client::Dialer;
use crate::{BackendError, ClientError, Intent, Offer, Snapshot, Standing};

/// How often the node looks whether a peer has named other files.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// The pause between two rounds doubles up to this. They never end, since even a node without peers
/// may need the rules of a revision that it has left behind.
const ROUND_GAP_MAX: Duration = Duration::from_secs(5);
/// The pause between two visits to nodes that are no peers doubles up to this.
const VISIT_GAP_MAX: Duration = Duration::from_secs(10);
/// A peer's greeting names only the revision that it runs, so it is asked this often what it heeds.
const HEED_GAP: Duration = Duration::from_secs(10);
/// What made the node refuse a revision may pass, as when a port was in use.
const REFUSAL_LIFE: Duration = Duration::from_secs(30);

struct Fetcher<'a> {
    shared: &'a Shared,
    /// By the node that had it, since another may have the steps that this one lacks.
    refused: HashMap<(RevisionId, String), Instant>,
    asked_all_at: Instant,
    /// Those that the node's own chains go by.
    logged: BTreeSet<RevisionId>,
}

/// Keeps the node as new as the plant, for as long as it is polled.
pub(super) async fn keep_up(shared: &Shared) {
    Fetcher::new(shared).ask_at_start().await;
    shared.is_starting.send_replace(false);
    // A long history must not hold up a new revision, which may revoke something.
    let (rounds, after_each) = watch::channel(None);
    tokio::join!(
        make_rounds(shared, rounds),
        make_visits(shared),
        earlier_revisions::keep_copying(shared, after_each)
    );
}

async fn make_rounds(shared: &Shared, rounds: watch::Sender<Option<Arc<Snapshot>>>) {
    let mut fetcher = Fetcher::new(shared);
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

/// Asks the plant's other nodes in turn, since a spare has no peers, and a whole hall may be behind.
async fn make_visits(shared: &Shared) {
    let (mut fetcher, mut gap, mut waiting) = (Fetcher::new(shared), LOOK_GAP, Vec::new());
    loop {
        sleep(gap).await;
        let Ok(own) = shared.monitor.snapshot().await else { continue };
        let identity = shared.identity();
        if waiting.is_empty() {
            let is_near = |it: &String| {
                *it == own.name || own.peers.iter().any(|p| p.name == *it && p.connected)
            };
            waiting.extend(identity.plant.nodes.iter().map(|node| node.name.clone()));
            waiting.retain(|node| !is_near(node));
            // Otherwise all would visit the same node after a power cut.
            let order = RandomState::new();
            waiting.sort_by_cached_key(|node| order.hash_one(node));
        }
        gap = VISIT_GAP_MAX.min(2 * gap);
        let Some(node) = waiting.pop() else { continue };
        let (dialer, mut runs) = (identity.dialer.for_a_visit(), own.revision);
        if let Err(error) = fetcher.catch_up_with(&dialer, (&node, false), &mut runs).await {
            tracing::debug!(%node, "can't fetch its revision: {error}");
        }
    }
}

impl<'a> Fetcher<'a> {
    fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            refused: HashMap::new(),
            asked_all_at: Instant::now(),
            logged: BTreeSet::new(),
        }
    }

    /// A node that no peer answers goes by what it has, or nobody could release its cells.
    async fn ask_at_start(&mut self) {
        let identity = self.shared.identity();
        let peers =
            Vec::from_iter(identity.plant.peers_of(&identity.node.name).map(|it| &*it.name));
        let theirs =
            identity.dialer.get_all::<Standing>(peers.into_iter(), "/api/node/standing").await;
        let kept = call(&self.shared.backend, |it| it.shelf()?.ids().map_err(failed)).await;
        let mut runs = kept.unwrap_or_default().pop();
        for (peer, standing) in theirs {
            if standing.is_ok_and(|it| it.revision.max(it.heeded) > runs)
                && let Err(error) =
                    self.catch_up_with(&identity.dialer, (&peer, true), &mut runs).await
            {
                tracing::warn!(%peer, "can't fetch its revision: {error}");
            }
        }
    }

    async fn ask_peers(&mut self, own: &Snapshot) {
        let (identity, mut runs) = (self.shared.identity(), own.revision);
        let asks_all = self.asked_all_at.elapsed() >= HEED_GAP || !self.shared.currency.is_shown();
        if asks_all {
            self.asked_all_at = Instant::now();
        }
        let logged = own.cells.iter().filter_map(|cell| cell.status.revision).map(id_of).collect();
        if self.logged != logged {
            (self.logged, self.refused) = (logged, HashMap::new());
        }
        for peer in own.peers.iter().filter(|it| it.plant_differs || asks_all && it.connected) {
            // A removed cell keeps its nodes in touch, but is no reason to share a trial.
            let is_peer = identity.plant.peers_of(&own.name).any(|it| it.name == peer.name);
            if let Err(error) =
                self.catch_up_with(&identity.dialer, (&peer.name, is_peer), &mut runs).await
            {
                tracing::debug!(peer = %peer.name, "can't fetch its revision: {error}");
            }
        }
        let wanted = own.cells.iter().filter_map(|cell| cell.status.wanted_revision);
        let wanted = BTreeSet::from_iter(wanted.map(id_of));
        if own.revision == runs {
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

    /// Changes to the revision that `node` runs, if that is later than the one that this node `runs`.
    /// Of one that it only heeds, this node too takes only the keys and tokens.
    async fn catch_up_with(
        &mut self,
        dialer: &Dialer,
        (node, is_peer): (&str, bool),
        runs: &mut Option<RevisionId>,
    ) -> Result<(), ClientError> {
        self.refused.retain(|_, refused_at| refused_at.elapsed() < REFUSAL_LIFE);
        let asked_at = Instant::now();
        let theirs: Standing = dialer.get(node, "/api/node/standing").await?;
        let is_wanted = |id: &RevisionId| {
            runs.is_none_or(|runs| id.number > runs.number)
                && !self.refused.contains_key(&(*id, node.to_owned()))
        };
        let mut wanted = theirs.revision.filter(is_wanted);
        if wanted.is_some() && !is_peer {
            // It may be trying one out for its hall alone.
            let plant_wide = dialer.revisions(node).await?.into_iter().rfind(|it| it.plant_wide);
            wanted = plant_wide.map(|it| it.id).filter(is_wanted);
        }
        let heeded = theirs.heeded.filter(is_wanted);
        if let Some(id) = wanted {
            self.fetch(dialer, (node, is_peer), (id, Intent::Run), runs).await?;
        }
        if let Some(id) = heeded
            && heeded_id(self.shared).await.max(*runs).is_none_or(|own| own.number < id.number)
        {
            self.fetch(dialer, (node, is_peer), (id, Intent::Heed), runs).await?;
        }
        if is_peer {
            currency::hear(self.shared, &theirs, asked_at);
        }
        Ok(())
    }

    async fn fetch(
        &mut self,
        dialer: &Dialer,
        (node, is_peer): (&str, bool),
        (id, intent): (RevisionId, Intent),
        runs: &mut Option<RevisionId>,
    ) -> Result<(), ClientError> {
        let revision = Arc::new(dialer.revision(node, id).await?);
        if !is_peer && !revision.is_plant_wide() {
            return Ok(());
        }
        let (identity, backend) = (self.shared.identity(), &self.shared.backend);
        let (plant, tokens) = (revision.plant_id(), identity.access.named());
        let (mut steps, alone) = (Vec::new(), Backing::NoneAt(backend.time()));
        let checked = revision.check(plant, *runs, tokens, alone);
        if matches!(checked, Err(RevisionError::UnknownSigner(_) | RevisionError::EndedSigner(_))) {
            for step in revision.steps_among(&dialer.revisions(node).await?) {
                steps.extend(dialer.revision(node, step).await.map(Revision::without_documents));
            }
        }
        let newest = backend.newest_revision();
        let is_witnessed = checked.is_err()
            && revision.check_line(plant, newest.as_deref(), tokens, &steps, alone).is_err()
            && (self.logged.contains(&id) || is_named_by_two(self.shared, id).await);
        let offer = Offer { revision, steps, intent, is_witnessed };
        match call(&self.shared.backend, |backend| backend.consider(offer)).await {
            Ok(_) if intent == Intent::Heed => {}
            Ok(_) => (*runs, self.refused) = (Some(id), HashMap::new()),
            Err(BackendError::Refused(_)) => {
                _ = self.refused.insert((id, node.to_owned()), Instant::now())
            }
            Err(error) => return Err(ClientError::Failed(error.to_string())),
        }
        Ok(())
    }
}

/// Whether two other nodes have taken a revision. One machine may have been given any by hand.
async fn is_named_by_two(shared: &Shared, id: RevisionId) -> bool {
    let identity = shared.identity();
    let (plant, own, dialer) =
        (&identity.plant, &identity.node.name, identity.dialer.for_a_visit());
    let others = plant.nodes.iter().filter(|it| it.name != *own).take(currency::STRANGERS_MAX);
    let nodes = BTreeSet::from_iter(plant.peers_of(own).chain(others).map(|it| &*it.name));
    let answers = dialer.get_all::<Standing>(nodes.into_iter(), "/api/node/standing").await;
    Standing::witnessed(answers.values().flatten()).contains(&id)
}
