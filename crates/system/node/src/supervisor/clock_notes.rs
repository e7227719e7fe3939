//! Tells the chains when the times of their records can't be trusted.

use std::collections::HashMap;
use std::time::Instant;

use qgate_cell::CellId;
use qgate_chain::{DISPUTE_NOTE_GAP, Topic, dispute_in_words, step_in_words};

use super::Supervisor;
use crate::clock::{self, StepWatch};

pub(super) struct ClockNotes {
    steps: StepWatch,
    /// When each cell last noted that two of its nodes' clocks differ.
    disputed_at: HashMap<CellId, Instant>,
}

impl ClockNotes {
    pub(super) fn new() -> Self {
        Self { steps: StepWatch::new(clock::slewed_now()), disputed_at: HashMap::new() }
    }
}

pub(super) fn follow(node: &mut Supervisor) {
    node.surroundings.clocks.follow_setup();
    // This also takes in a step of the machine's clock, which need be none of the node's time.
    let disputes = node.surroundings.clocks.disputes();
    if let Some(step_us) = node.clock_notes.steps.step_us(clock::slewed_now) {
        let text = step_in_words(step_us);
        tracing::warn!("{text}");
        node.note(Topic::ClockStep, &text);
    }
    let (setup, noted) = (node.setup(), &mut node.clock_notes.disputed_at);
    noted.retain(|_, at| at.elapsed() < DISPUTE_NOTE_GAP);
    for (peer, apart_us) in disputes {
        for cell in setup.plant.cells_of(&setup.name).filter(|cell| cell.has_node(&peer)) {
            let id = CellId::of(&cell.name);
            // A cell without a quorum runs no write, and notes would pile up.
            let note = move |engine: &mut crate::Engine, now| {
                let is_writable = engine.cell_status(id).is_some_and(|it| it.writable);
                let text = dispute_in_words(apart_us);
                is_writable.then(|| engine.handle_note(now, id, Topic::ClockStep, &text))
            };
            if !noted.contains_key(&id)
                && let Ok(Some(())) = node.loops.of(&cell.name).with_engine(note).recv()
            {
                noted.insert(id, Instant::now());
            }
        }
    }
}
