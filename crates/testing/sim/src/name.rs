//! The nodes' names, which change when a cell moves.

use crate::NodeIndex;

/// By generation and position. Later names sort first, so order of name isn't order of position.
const NAMES: [[&str; 3]; 4] =
    [["a", "b", "c"], ["3a", "2b", "1c"], ["4a", "6b", "5c"], ["8a", "7b", "9c"]];

/// One of the nodes that hold a position in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name {
    pub(crate) node: NodeIndex,
    generation: usize,
}

impl Name {
    pub(crate) fn first(node: NodeIndex) -> Self {
        Self { node, generation: 0 }
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let find = |(generation, names): (usize, &[&str; 3])| {
            Some(Self { node: names.iter().position(|&name| name == text)?, generation })
        };
        NAMES.iter().enumerate().find_map(find)
    }

    /// The next node for the same position, while there are names left.
    pub(crate) fn successor(self) -> Option<Self> {
        let generation = self.generation + 1;
        (generation < NAMES.len()).then_some(Self { generation, ..self })
    }

    pub(crate) fn as_str(self) -> &'static str {
        NAMES[self.generation][self.node]
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}
