//! Reads a plant file, and turns each mistake into one message with its line and its cure.

use std::io;
use std::path::{Path, PathBuf};

use toml::de::{DeTable, DeValue};

use crate::Plant;
use crate::check::Mistake;
use crate::limits::{ITEMS_MAX, excess_item};

/// Why a plant file can't be used.
#[derive(Debug, thiserror::Error)]
pub enum PlantError {
    /// The file could not be read.
    #[error("can't read the plant file {}: {cause}", path.display())]
    Unreadable {
        /// The plant file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The file says something wrong.
    #[error("{}, line {line}: {message}", path.display())]
    Mistake {
        /// The plant file.
        path: PathBuf,
        /// Counted from 1.
        line: usize,
        /// What is wrong, and how to put it right.
        message: String,
    },
}

impl Plant {
    /// Reads and checks the plant file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, PlantError> {
        Ok(Self::load_as_written(&path)?.with_paths_beside(path.as_ref()))
    }

    /// Like [`Self::load`], but leaves [`Self::keys`] relative to the file, for writing it back.
    pub fn load_as_written(path: impl AsRef<Path>) -> Result<Self, PlantError> {
        Self::load_with(path.as_ref(), &crate::text::read)
    }

    /// The same, for files whose text `read` gives.
    pub(crate) fn load_with(
        path: &Path,
        read: &dyn Fn(&Path) -> io::Result<String>,
    ) -> Result<Self, PlantError> {
        let unreadable = |cause| PlantError::Unreadable { path: path.to_owned(), cause };
        Self::checked(&read(path).map_err(unreadable)?, path)
    }

    /// Like [`Self::load`], for a file whose text is already at hand.
    pub fn parse(text: &str, path: impl AsRef<Path>) -> Result<Self, PlantError> {
        Ok(Self::checked(text, path.as_ref())?.with_paths_beside(path.as_ref()))
    }

    fn with_paths_beside(self, file: &Path) -> Self {
        let tags = self.tags.as_ref().map(|tags| file.with_file_name(tags));
        Self { keys: file.with_file_name(&self.keys), tags, ..self }
    }

    fn checked(text: &str, path: &Path) -> Result<Self, PlantError> {
        let mistake = |offset: usize, message| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            let setting = text.lines().nth(line - 1).and_then(|line| line.split('#').next());
            let message = setting.and_then(crate::text::lookalike).unwrap_or(message);
            PlantError::Mistake { path: path.to_owned(), line, message }
        };
        if let Some(offset) = excess_item(text) {
            let problem = format!("the limit is {ITEMS_MAX} headings, settings and list entries");
            return Err(mistake(offset, format!("{problem}; split it into several plants")));
        }
        let plant: Self = toml::from_str(text)
            .map_err(|error| mistake(error.span().unwrap_or(0..0).start, explain(&error)))?;
        plant.check().map_err(|found| mistake(locate(text, &found).unwrap_or(0), found.message))?;
        Ok(plant)
    }
}

/// Rewords the parser's message for someone who doesn't know Rust's types.
pub(crate) fn explain(error: &toml::de::Error) -> String {
    const WORDING: [(&str, &str); 13] = [
        ("unknown field", "unknown key"),
        ("unknown variant", "unknown choice"),
        ("invalid type: map, expected a sequence", "this heading needs double brackets: [[...]]"),
        ("invalid type: ", "found "),
        ("invalid value: ", "found "),
        ("invalid IP address syntax", "this is not an IP address; write one like \"10.0.1.1\""),
        ("duplicate key", "this key is set twice; remove one, or add the missing [[heading]]"),
        ("expected u8", "expected a whole number from 0 to 255, without quotes"),
        ("expected u16", "expected a whole number up to 65535, without quotes"),
        ("expected u32", "expected a whole number in plain digits, without quotes"),
        ("expected usize", "expected a whole number in plain digits, without quotes"),
        ("expected a boolean", "expected true or false, without quotes"),
        ("expected a sequence", "expected a list in square brackets"),
    ];
    let reword = |message: String, (from, to): &(&str, &str)| message.replace(from, to);
    let message = WORDING.iter().fold(error.message().to_owned(), reword);
    if message.starts_with("unknown key") {
        return format!("{message}; correct its spelling, or move it under the right heading");
    }
    message
}

/// The offset of the mistaken key, or of its heading if the key is missing.
fn locate(text: &str, mistake: &Mistake) -> Option<usize> {
    let root = DeTable::parse(text).ok()?;
    let (mut table, mut offset) = (root.get_ref(), 0);
    for (heading, position) in mistake.section.headings() {
        let item = table.get(heading)?.get_ref().as_array()?.get(position)?;
        let DeValue::Table(inner) = item.get_ref() else { return None };
        (table, offset) = (inner, item.span().start);
    }
    Some(table.get(mistake.key).map_or(offset, |value| value.span().start))
}
