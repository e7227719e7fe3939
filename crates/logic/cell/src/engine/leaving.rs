//! A planned stop, which hands over one cell after another.
//!
//! Each move takes CPU from nodes that are also taking on the stopped one's load. So a cell's turn
//! comes when the one before it has gone, which takes commits from the very peers that might be swamped.
//! Until then it's served as ever. `journal/a-stop-goes-cell-by-cell.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_consensus::{CellNumber, Instant, Journal, Link, Now, PATIENCE};

use super::Engine;

/// All cells have had their turn by then, however many they are.
pub const TURNS_TIME_MAX: Duration = Duration::from_secs(15);

pub(super) struct Turns {
    /// The cell whose turn it is, and those that follow it.
    cells: VecDeque<CellNumber>,
    /// A slow controller can keep a cell for seconds, so the next doesn't wait for longer than this.
    length_max: Duration,
    ends_at: Instant,
}

impl<J: Journal> Engine<J> {
    /// Starts handing over the cells, in order to shut down.
    pub fn begin_leaving(&mut self, now: Now) {
        self.set_time(now);
        if self.is_stopping() {
            return;
        }
        let mut cells = VecDeque::new();
        for cell in self.cells.numbers() {
            match self.has_work_to_give(cell) {
                true => cells.push_back(cell),
                // It must not be given any meanwhile.
                false => self.begin_yielding(cell),
            }
        }
        let length_max = PATIENCE.min(TURNS_TIME_MAX / cells.len().max(1) as u32);
        self.turns = Some(Turns { cells, length_max, ends_at: Instant::NEVER });
        self.take_turns();
    }

    /// Whether [`Self::begin_leaving`] has been called.
    pub fn is_stopping(&self) -> bool {
        self.turns.is_some() || self.is_leaving()
    }

    /// Whether it's stopping, and every cell has begun its handover.
    pub fn is_leaving(&self) -> bool {
        self.host.is_leaving
    }

    /// Whether stopping now would cost no write, outcome or answer.
    pub fn is_drained(&self) -> bool {
        let has_news = |link: &Link| link.liveness.is_alive() && link.is_urgent();
        self.turns.is_none()
            && !self.host.base.links.iter().any(has_news)
            && self.host.events.is_empty()
            && self.cells.iter().all(|replica| replica.is_drained(&self.host))
    }

    /// Has a last packet go to each peer, with the reports of replies that would wait for a beat.
    /// The peers would otherwise take a repeat of those commands for a resend.
    pub fn hurry_last_packets(&mut self) {
        self.host.base.links.iter_mut().for_each(Link::hurry);
    }

    pub(super) fn take_turns(&mut self) {
        let Some(mut turns) = self.turns.take() else { return };
        let now = self.host.instant();
        while turns.cells.len() > 1 {
            let cell = turns.cells[0];
            if turns.ends_at == Instant::NEVER {
                turns.ends_at = now + turns.length_max;
                self.begin_yielding(cell);
            }
            if now < turns.ends_at && self.has_work_to_give(cell) {
                self.turns = Some(turns);
                return;
            }
            turns.cells.pop_front();
            turns.ends_at = Instant::NEVER;
        }
        self.host.is_leaving = true;
        self.review_all();
    }

    fn has_work_to_give(&self, cell: CellNumber) -> bool {
        self.cells.get(cell).is_some_and(|it| it.has_work_to_give(&self.host))
    }

    fn begin_yielding(&mut self, cell: CellNumber) {
        self.cells.visit(&mut self.host, cell, |replica, host| {
            replica.disturb(host);
            replica.consensus.begin_yielding();
        });
    }
}
