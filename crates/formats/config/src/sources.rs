//! A plant file and those that it includes, as one text that knows where each line came from.

use std::io;
use std::path::{Path, PathBuf};

use toml::de::DeTable;

use crate::PlantError;
use crate::file::explain;
use crate::limits::{FILE_BYTES_MAX, ITEMS_MAX, excess_item};

/// Gives the text of a file.
pub(crate) type Read<'a> = &'a dyn Fn(&Path) -> io::Result<String>;

pub(crate) struct Sources {
    text: String,
    /// Each file, with the offset at which it begins.
    starts: Vec<(usize, PathBuf)>,
}

impl Sources {
    pub(crate) fn new(text: String, path: &Path) -> Self {
        Self { text, starts: vec![(0, path.to_owned())] }
    }

    /// These, followed by the files that their `root` table includes, if it has any.
    pub(crate) fn with_included(
        &self,
        root: &DeTable<'_>,
        read: Read<'_>,
    ) -> Result<Option<Self>, PlantError> {
        let Some(names) = root.get("include").and_then(|it| it.get_ref().as_array()) else {
            return Ok(None);
        };
        let mut all = Self { text: self.text.clone(), starts: self.starts.clone() };
        for name in names.iter() {
            let refuse = |problem: String| self.mistake(name.span().start, problem);
            let Some(name) = name.get_ref().as_str() else { continue };
            let path = self.starts[0].1.with_file_name(name);
            if all.starts.iter().any(|(_, earlier)| *earlier == path) {
                return Err(refuse(format!("{name:?} would be read twice; remove it here")));
            }
            let text =
                read(&path).map_err(|cause| refuse(format!("can't read {name:?}: {cause}")))?;
            let included = Self::new(text, &path);
            included.check_has_only_sections()?;
            all.text.push('\n');
            all.starts.push((all.text.len(), path));
            all.text.push_str(&included.text);
            if all.text.len() as u64 > FILE_BYTES_MAX {
                let limit = FILE_BYTES_MAX >> 20;
                return Err(refuse(format!("the files together pass the limit of {limit} MiB")));
            }
        }
        Ok(Some(all))
    }

    pub(crate) fn parse(&self) -> Result<DeTable<'_>, PlantError> {
        if let Some(offset) = excess_item(&self.text) {
            let problem = format!("the limit is {ITEMS_MAX} headings, settings and list entries");
            return Err(self.mistake(offset, format!("{problem}; split it into several plants")));
        }
        Ok(DeTable::parse(&self.text).map_err(|error| self.explain(&error))?.into_inner())
    }

    pub(crate) fn explain(&self, error: &toml::de::Error) -> PlantError {
        self.mistake(error.span().unwrap_or(0..0).start, explain(error))
    }

    pub(crate) fn mistake(&self, offset: usize, message: String) -> PlantError {
        let file = self.starts.iter().rfind(|(start, _)| *start <= offset);
        let (start, path) = file.expect("the first file begins at 0").clone();
        let text = &self.text[start..];
        let line = 1 + text.bytes().take(offset - start).filter(|&byte| byte == b'\n').count();
        let setting = text.lines().nth(line - 1).and_then(|line| line.split('#').next());
        let message = setting.and_then(crate::text::lookalike).unwrap_or(message);
        PlantError::Mistake { path, line, message }
    }

    /// Anything else would become part of the last section of the file before.
    fn check_has_only_sections(&self) -> Result<(), PlantError> {
        for (key, value) in &self.parse()? {
            let is_heading = self.text[..key.span().start].trim_end().ends_with("[[");
            if !is_heading || value.get_ref().as_array().is_none() {
                let message = "an included file may only have [[node]], [[cell]] and [[station]] \
                               sections; move this under one, or into the main file";
                return Err(self.mistake(key.span().start, message.into()));
            }
        }
        Ok(())
    }
}
