//! Reads the nodes' revisions, and offers them a new one.

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use qgate_config::revision::{Heading, Revision, RevisionId};
use tokio::time::sleep;

use super::http::CONNECTIONS_MAX;
use super::{Client, ClientError};
use crate::{Offer, Standing, Taken};

/// How often a node that is slow to take a revision must show that it is alive.
const LIFE_CHECK_GAP: Duration = Duration::from_secs(2);

impl Client {
    /// Asks all nodes at once which revision they run.
    pub fn standings(&self) -> BTreeMap<String, Result<Standing, ClientError>> {
        self.standings_of(self.plant.nodes.iter().map(|node| &*node.name))
    }

    /// The same for some `nodes`.
    pub fn standings_of<'a>(
        &self,
        nodes: impl Iterator<Item = &'a str>,
    ) -> BTreeMap<String, Result<Standing, ClientError>> {
        self.runtime.block_on(self.dialer.get_all(nodes, "/api/node/standing"))
    }

    /// The revisions that `node` keeps, oldest first.
    pub fn revisions(&self, node: &str) -> Result<Vec<Heading>, ClientError> {
        self.runtime.block_on(self.dialer.revisions(node))
    }

    /// Fetches one of them.
    pub fn revision(&self, node: &str, id: RevisionId) -> Result<Revision, ClientError> {
        self.runtime.block_on(self.dialer.revision(node, id))
    }

    /// Makes all of `nodes` an offer at once, and passes on each answer as it comes.
    pub fn offer<'a>(
        &self,
        nodes: &[&'a str],
        offer: &Offer,
        mut hear: impl FnMut(&'a str, Result<Taken, ClientError>),
    ) {
        let ask = async |&node: &&'a str| {
            let falls_silent = async {
                sleep(LIFE_CHECK_GAP).await;
                while self.dialer.reaches(node).await {
                    sleep(LIFE_CHECK_GAP).await;
                }
            };
            tokio::select! {
                answer = self.dialer.offer(node, offer) => (node, answer),
                () = falls_silent => (node, Err(ClientError::Silent)),
            }
        };
        let answers = stream::iter(nodes).map(ask).buffer_unordered(CONNECTIONS_MAX / 2);
        self.runtime.block_on(answers.for_each(|(node, answer)| {
            hear(node, answer);
            ready(())
        }));
    }
}
