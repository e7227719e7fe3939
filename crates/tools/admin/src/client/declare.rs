//! An operator's word that a node, or a part of a chain, is lost.

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use qgate_config::Cell;

use super::{Client, ClientError};
use crate::Declaration;

/// Each takes a connection to both survivors.
const CELLS_AT_ONCE: usize = 16;

/// Why a cell didn't take an operator's word.
#[derive(Debug, thiserror::Error)]
pub enum Objection {
    /// It answers on its admin port, even if its peers can't hear it.
    #[error("nothing changed: {0} is running, so it isn't lost; stop it first")]
    Running(String),
    /// This survivor failed the rehearsal, so neither was told.
    #[error("nothing changed: asking {0}: {1}")]
    Rehearsal(String, ClientError),
    /// This survivor passed the rehearsal and then failed. The other may have been told.
    #[error("not finished, so run the command again: telling {0}: {1}")]
    Unfinished(String, ClientError),
}

impl Client {
    /// Declares `lost` lost in each of `cells` where both survivors first say that they agree.
    pub fn declare_lost<'a>(
        &self,
        lost: &str,
        cells: &[&'a Cell],
        accept_loss: bool,
    ) -> Vec<(&'a Cell, Result<(), Objection>)> {
        // Proving its key shows that it runs, even if it could give no report.
        let running = self.runtime.block_on(self.dialer.reaches(lost));
        let declare = async |cell: &Cell| {
            if running {
                return Err(Objection::Running(lost.to_owned()));
            }
            let (name, node) = (cell.name.clone(), lost.to_owned());
            let mut word = Declaration { cell: name, node, accept_loss, rehearsal: true };
            self.tell_survivors(cell, &word, Objection::Rehearsal).await?;
            word.rehearsal = false;
            self.tell_survivors(cell, &word, Objection::Unfinished).await
        };
        let verdicts = stream::iter(cells).map(async |&cell| (cell, declare(cell).await));
        self.runtime.block_on(verdicts.buffered(CELLS_AT_ONCE).collect())
    }

    /// Tells the nodes of `cell` to go on without what its `incomplete` disks held. One of those
    /// must hear it. The third is told so that the chain records the decision in any case.
    pub fn accept_loss(&self, cell: &Cell, incomplete: &[String]) -> Result<(), Objection> {
        let tell = async |node: &String| {
            let answer = self.order::<()>(node, "/api/accept-loss", &cell.name).await;
            answer.map_err(|error| Objection::Unfinished(node.clone(), error))
        };
        let answers = self.runtime.block_on(join_all(cell.nodes.iter().map(tell)));
        let decisive = cell.nodes.iter().zip(answers).filter(|(node, _)| incomplete.contains(node));
        decisive.map(|(_, answer)| answer).reduce(Result::or).unwrap_or(Ok(()))
    }

    async fn tell_survivors(
        &self,
        cell: &Cell,
        word: &Declaration,
        objection: fn(String, ClientError) -> Objection,
    ) -> Result<(), Objection> {
        let survivors = cell.nodes.iter().filter(|node| **node != word.node);
        let answers = survivors.map(async |node| {
            let answer = self.order::<()>(node, "/api/declare-lost", word).await;
            answer.map_err(|error| objection(node.clone(), error))
        });
        join_all(answers).await.into_iter().collect()
    }
}
