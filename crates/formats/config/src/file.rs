//! Reads a plant file, and turns each mistake into one message with its line and its cure.

use std::io;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use toml::Spanned;
use toml::de::{DeTable, DeValue, Deserializer};

use crate::check::Mistake;
use crate::sources::{Read, Sources};
use crate::{Plant, defaults};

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

impl PlantError {
    /// Finds the line of a mistake that showed only after the file at `path` had been read.
    pub(crate) fn locate(path: &Path, mistake: &Mistake) -> Option<Self> {
        let file = Sources::new(crate::text::read(path).ok()?, path);
        let all = file.with_included(&file.parse().ok()?, &crate::text::read).ok()?.unwrap_or(file);
        Some(all.mistake(locate(&all, mistake)?, mistake.message.clone()))
    }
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
    pub(crate) fn load_with(path: &Path, read: Read<'_>) -> Result<Self, PlantError> {
        let unreadable = |cause| PlantError::Unreadable { path: path.to_owned(), cause };
        Self::of_file(&Sources::new(read(path).map_err(unreadable)?, path), read)
    }

    /// Like [`Self::load`], for a file whose text is already at hand.
    pub fn parse(text: &str, path: impl AsRef<Path>) -> Result<Self, PlantError> {
        let file = Sources::new(text.to_owned(), path.as_ref());
        Ok(Self::of_file(&file, &crate::text::read)?.with_paths_beside(path.as_ref()))
    }

    fn with_paths_beside(self, file: &Path) -> Self {
        let tags = self.tags.as_ref().map(|tags| file.with_file_name(tags));
        let station_ca = self.station_ca.as_ref().map(|it| file.with_file_name(it));
        Self { keys: file.with_file_name(&self.keys), tags, station_ca, ..self }
    }

    fn of_file(file: &Sources, read: Read<'_>) -> Result<Self, PlantError> {
        let root = file.parse()?;
        match file.with_included(&root, read)? {
            Some(all) => Self::checked(&all, all.parse()?),
            None => Self::checked(file, root),
        }
    }

    fn checked(sources: &Sources, mut root: DeTable<'_>) -> Result<Self, PlantError> {
        let plant = defaults::hand_down(&mut root)
            .and_then(|()| Self::deserialize(Deserializer::from(Spanned::new(0..0, root))))
            .map_err(|error| sources.explain(&error))?;
        match plant.check() {
            Ok(()) => Ok(plant),
            Err(found) => Err(sources.mistake(locate(sources, &found).unwrap_or(0), found.message)),
        }
    }
}

/// Rewords the parser's message for someone who doesn't know Rust's types.
pub(crate) fn explain(error: &toml::de::Error) -> String {
    const WORDING: [(&str, &str); 13] = [
        ("unknown field", "unknown key"),
        ("unknown variant", "unknown choice"),
        (
            "invalid type: map, expected a sequence",
            "this must be a list; a heading needs double brackets, [[...]], and a value needs [...]",
        ),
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
fn locate(sources: &Sources, mistake: &Mistake) -> Option<usize> {
    let mut root = sources.parse().ok()?;
    defaults::hand_down(&mut root).ok()?;
    let (mut table, mut offset) = (&root, 0);
    for (heading, position) in mistake.section.headings() {
        let item = table.get(heading)?.get_ref().as_array()?.get(position)?;
        let DeValue::Table(inner) = item.get_ref() else { return None };
        (table, offset) = (inner, item.span().start);
    }
    let value = table.get(mistake.key);
    let entry = value.and_then(|list| list.get_ref().as_array()?.get(mistake.entry?));
    Some(entry.or(value).map_or(offset, |value| value.span().start))
}
