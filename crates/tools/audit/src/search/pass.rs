//! One reading of some runs, from the oldest to the newest.

use std::collections::VecDeque;
use std::ops::Range;

use super::changes::Changes;
use super::pages::{Page, Pages};
use crate::error::Error;

/// Yields the pages of some runs, in steps that each take a short time.
#[derive(Default)]
pub(super) struct Pass {
    /// The runs whose pages haven't been made.
    pub(super) runs: VecDeque<u64>,
    /// Pages of which the first waits for old values.
    waiting: VecDeque<Result<Page, Error>>,
    changes: Changes,
}

impl Pass {
    pub(super) fn of(runs: impl IntoIterator<Item = u64>) -> Self {
        Self { runs: runs.into_iter().collect(), ..Self::default() }
    }

    pub(super) fn is_over(&self) -> bool {
        self.runs.is_empty() && self.waiting.is_empty()
    }

    /// The next pages, cut to `records`. There are none while it looks back for old values.
    pub(super) fn step(
        &mut self,
        pages: &mut Pages,
        records: &Range<u64>,
    ) -> Vec<Result<Page, Error>> {
        if self.waiting.is_empty() {
            let batch = Vec::from_iter(self.runs.drain(..pages.batch_len.min(self.runs.len())));
            self.waiting = pages.make(&batch, records).into();
        }
        let mut is_complete = |page: &mut Result<Page, Error>| {
            let completed = page.as_mut().map_or(Ok(true), |it| self.changes.complete(pages, it));
            completed.map_err(|error| *page = Err(error)).unwrap_or(true)
        };
        std::iter::from_fn(|| self.waiting.pop_front_if(&mut is_complete)).collect()
    }
}
