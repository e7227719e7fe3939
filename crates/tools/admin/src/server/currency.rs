//! Whether another node has lately shown that this one has missed no revocation.
//!
//! A node that is alone hears the same silence whether its peers are dead or have ended a token.

use std::sync::Mutex;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use super::shared::Shared;
use crate::Standing;

/// How long another node's word holds. A revocation reaches a node that is cut off so much later.
const WORD_LIFE: Duration = Duration::from_secs(30);
/// How many of the plant's other nodes are asked while no peer is connected.
pub(super) const STRANGERS_MAX: usize = 12;

#[derive(Default)]
pub(super) struct Currency {
    shown_at: Mutex<Option<Instant>>,
    /// When the last round of questions began. Those who wait for it share the next.
    asked_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Currency {
    pub(super) fn is_shown(&self) -> bool {
        self.shown_at.lock().expect("no holder panics").is_some_and(|it| it.elapsed() < WORD_LIFE)
    }
}

/// Takes in a node's answer to a question of that time.
pub(super) fn hear(shared: &Shared, theirs: &Standing, asked_at: Instant) {
    let own = shared.backend.newest_revision();
    let mut named = [theirs.revision, theirs.heeded].into_iter().flatten();
    if named.all(|id| own.as_ref().is_some_and(|own| own.covers(&id))) {
        let mut shown_at = shared.currency.shown_at.lock().expect("no holder panics");
        *shown_at = Some(asked_at).max(*shown_at);
    }
}

/// Asks the other nodes, unless one has spoken lately.
pub(super) async fn is_current(shared: &Shared) -> bool {
    let (currency, wanted_at) = (&shared.currency, Instant::now());
    if currency.is_shown() {
        return true;
    }
    let mut last = currency.asked_at.lock().await;
    if !currency.is_shown() && *last < Some(wanted_at) {
        ask(shared, *last.insert(Instant::now())).await;
    }
    currency.is_shown()
}

async fn ask(shared: &Shared, asked_at: Instant) {
    let (identity, Ok(own)) = (shared.identity(), shared.monitor.snapshot().await) else { return };
    let (plant, dialer) = (&identity.plant, identity.dialer.for_a_visit());
    let is_peer = |name: &str| own.peers.iter().any(|it| it.name == name);
    let others = plant.nodes.iter().map(|it| &*it.name).filter(|it| *it != own.name);
    // A stranger that is behind would vouch for a node whose peers both run a rival.
    let strangers = if own.peers.iter().any(|it| it.connected) { 0 } else { STRANGERS_MAX };
    let nodes = others.clone().filter(|it| is_peer(it));
    let nodes = nodes.chain(others.filter(|it| !is_peer(it)).take(strangers));
    let mut answers = FuturesUnordered::new();
    for node in nodes {
        answers.push(dialer.get::<Standing>(node, "/api/node/standing"));
    }
    while !shared.currency.is_shown()
        && let Some(answer) = answers.next().await
    {
        answer.iter().for_each(|theirs| hear(shared, theirs, asked_at));
    }
}
