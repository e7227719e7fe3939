//! How large a plant may be. Each limit is several times what a plant of 380 cells needs.

use std::collections::HashMap;

pub use qgate_text::FILE_BYTES_MAX;

use crate::Plant;
use crate::check::{Checked, Section};

/// Headings, settings and entries of lists in a plant file. Each takes the parser up to 700 bytes.
pub const ITEMS_MAX: usize = 300_000;
/// Nodes in a plant.
pub const NODES_MAX: usize = 4096;
/// Cells in a plant.
pub const CELLS_MAX: usize = 4096;
/// Cells on one node.
pub const CELLS_PER_NODE_MAX: usize = 2048;
/// Controllers in a plant.
pub const CONTROLLERS_MAX: usize = 20_000;
/// Ranges in one controller's `logged_reads` or `run_once`, which every request is compared with.
pub const LOGGED_READS_MAX: usize = 256;
/// Addresses in one controller's `watch`, which each of its cell's nodes keeps in memory.
pub const WATCHED_MAX: usize = 1024;
/// Ranges of setpoints in one controller's `interlocks`, which one record must name.
pub const INTERLOCK_RANGES_MAX: usize = 64;
/// Addresses in those ranges, each of which its cell's checkpoints may have to list.
pub const INTERLOCKED_MAX: usize = 4096;
/// Entries in one controller's `pass`, or in its `may_reach`.
pub const PASSED_PORTS_MAX: usize = 32;
/// Entries in all stations' `hosts` together.
pub const STATION_HOSTS_MAX: usize = 20_000;
/// Entries in all stations' `write` together.
pub const WRITE_RULES_MAX: usize = 50_000;
/// Entries in all stations' `read` together.
pub const READ_RULES_MAX: usize = 50_000;
/// The tags that all rules name together. Cells that have no rows of their own count as one.
pub const RULED_TAGS_MAX: usize = 250_000;

/// The offset in `text` at which it passes [`ITEMS_MAX`], found without building anything.
pub(crate) fn excess_item(text: &str) -> Option<usize> {
    use toml_parser::lexer::TokenKind::{Comma, Dot, Equals, LeftCurlyBracket, LeftSquareBracket};

    let starts_item = [Comma, Dot, Equals, LeftCurlyBracket, LeftSquareBracket];
    let mut items =
        toml_parser::Source::new(text).lex().filter(|it| starts_item.contains(&it.kind()));
    items.nth(ITEMS_MAX).map(|token| token.span().start())
}

impl Plant {
    /// This runs before the other checks, and so bounds their work.
    pub(crate) fn check_size(&self) -> Checked {
        let nodes = (0..self.nodes.len()).map(|n| (Section::Node(n), 1));
        at_most(NODES_MAX, "nodes", nodes)?;
        let cells = (0..self.cells.len()).map(|c| (Section::Cell(c), 1));
        at_most(CELLS_MAX, "cells", cells)?;
        at_most(CONTROLLERS_MAX, "controllers", self.controllers().map(|(at, ..)| (at, 1)))?;
        let stations = || self.stations.iter().enumerate().map(|(s, it)| (Section::Station(s), it));
        let hosts = stations().map(|(at, station)| (at, station.hosts.len()));
        at_most(STATION_HOSTS_MAX, "hosts of stations", hosts)?;
        let rules = stations().map(|(at, station)| (at, station.write.len()));
        at_most(WRITE_RULES_MAX, "write rules", rules)?;
        let rules = stations().map(|(at, it)| (at, it.read.as_ref().map_or(0, Vec::len)));
        at_most(READ_RULES_MAX, "read rules", rules)?;

        for (at, _, controller) in self.controllers() {
            let lists =
                [("logged_reads", &controller.logged_reads), ("run_once", &controller.run_once)];
            if let Some((key, _)) = lists.iter().find(|it| it.1.len() > LOGGED_READS_MAX) {
                let message = format!("the limit is {LOGGED_READS_MAX} ranges; join some of them");
                return at.fail(key, message);
            }
        }
        let mut guarded = HashMap::<&str, usize>::new();
        for (c, cell) in self.cells.iter().enumerate() {
            for node in cell.nodes.iter().filter(|node| !node.is_empty()) {
                let count = guarded.entry(node).or_default();
                *count += 1;
                if *count > CELLS_PER_NODE_MAX {
                    let problem = format!("the limit is {CELLS_PER_NODE_MAX} cells on a node");
                    let message = format!("{problem}; move some from {node} to other nodes");
                    return Section::Cell(c).fail("nodes", message);
                }
            }
        }
        Ok(())
    }
}

/// Fails at the section whose count takes the total past `limit`.
fn at_most(limit: usize, things: &str, counts: impl Iterator<Item = (Section, usize)>) -> Checked {
    let mut total = 0;
    for (at, count) in counts {
        total += count;
        if total > limit {
            let problem = format!("the limit is {limit} {things} in a plant");
            return at.fail("name", format!("{problem}; split it into several plants"));
        }
    }
    Ok(())
}
