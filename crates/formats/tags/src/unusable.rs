//! Rows that give no tag, and how they are reported.

use std::path::Path;

use qgate_text::sheet::SheetError;

/// How many lines are named for one problem.
const LINES_SHOWN_MAX: usize = 8;

/// Why a row gives no tag.
pub(crate) enum Unusable {
    /// It describes something that has no tag, and the rest of the list is good without it.
    Skipped(String),
    Wrong(String),
}

/// A skipped row that names something which can be written.
#[derive(Debug)]
pub struct SkippedName {
    /// Where it starts in the list.
    pub line: u64,
    /// In lower case.
    pub name: String,
    pub(crate) cell: Option<String>,
    pub(crate) controller: String,
}

impl SkippedName {
    /// Whether the row is for this controller.
    pub fn is_of(&self, cell: &str, controller: &str) -> bool {
        self.cell.as_ref().is_none_or(|own| own.eq_ignore_ascii_case(cell))
            && self.controller.eq_ignore_ascii_case(controller)
    }
}

impl From<String> for Unusable {
    fn from(problem: String) -> Self {
        Self::Wrong(problem)
    }
}

/// One message for each problem, which names the lines that have it.
pub(crate) fn summarize(path: &Path, mut problems: Vec<SheetError>) -> Vec<String> {
    problems.sort_by(|a, b| (&a.message, a.line).cmp(&(&b.message, b.line)));
    let mut alike = Vec::from_iter(problems.chunk_by(|a, b| a.message == b.message));
    alike.sort_by_key(|problems| problems[0].line);
    let describe = |problems: &[SheetError]| {
        let shown = problems.iter().take(LINES_SHOWN_MAX).map(|it| it.line.to_string());
        let shown = Vec::from_iter(shown).join(", ");
        let lines = match problems.len() {
            1 => format!("line {shown}"),
            ..=LINES_SHOWN_MAX => format!("lines {shown}"),
            count => format!("lines {shown} and {} more", count - LINES_SHOWN_MAX),
        };
        format!("{}, {lines}: {}", path.display(), problems[0].message)
    };
    alike.into_iter().map(describe).collect()
}
