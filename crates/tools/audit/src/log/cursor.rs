//! Where the next page of older lines ends. Times can't say that, since a chain is only roughly in
//! their order.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::search::{Entry, Request};

/// Asks for the first page.
const NEWEST: &str = "newest";

/// The cells that may have older matches, each with the index before which those lie. It is spelled
/// `CELL:INDEX,…`, and has no cells before the first page.
#[derive(Clone, Debug, Default, SerializeDisplay, DeserializeFromStr)]
pub struct Cursor(BTreeMap<Arc<str>, u64>);

impl Cursor {
    pub(super) fn is_at_newest(&self) -> bool {
        self.0.is_empty()
    }

    /// Leaves out what earlier pages have covered.
    pub(super) fn narrow(&self, request: &mut Request) {
        if !self.is_at_newest() {
            request.cells.retain(|cell, bounds| {
                let Some(&end) = self.0.get(cell.as_str()) else { return false };
                bounds.records.end = bounds.records.end.min(end);
                true
            });
        }
    }

    /// Notes a match. A cell's matches come oldest first.
    pub(super) fn note_found(&mut self, entry: &Entry) {
        self.0.entry(entry.cell.clone()).or_insert(entry.index);
    }

    /// Notes a match that newer ones have pushed off the page.
    pub(super) fn note_left_out(&mut self, entry: &Entry) {
        self.0.insert(entry.cell.clone(), entry.index + 1);
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let end = |pair: &str| {
            let (cell, index) = pair.split_once(':')?;
            Some((cell.into(), index.parse().ok()?))
        };
        let ends = text.split(',').filter(|_| text != NEWEST).map(end).collect::<Option<_>>();
        ends.map(Self).ok_or("give \"newest\", or the cursor that ended the page before")
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pairs = Vec::from_iter(self.0.iter().map(|(cell, end)| format!("{cell}:{end}")));
        f.write_str(&pairs.join(","))
    }
}
