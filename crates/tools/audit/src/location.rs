//! Places that users name: a path, or a bucket.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, fs};

use qgate_history::{Folder, Storage};

use crate::error::{Error, at};
use crate::s3::Prefix;

/// A path, or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug)]
pub struct Location(Kind);

#[derive(Clone, Debug)]
enum Kind {
    Path(PathBuf),
    S3(Box<Prefix>),
}

impl Location {
    /// The path, unless this is in a bucket.
    pub fn path(&self) -> Option<&Path> {
        match &self.0 {
            Kind::Path(path) => Some(path),
            Kind::S3(_) => None,
        }
    }

    /// The subfolder that holds a cell's files.
    pub(crate) fn storage(&self, cell: &str) -> Arc<dyn Storage> {
        match &self.0 {
            Kind::Path(path) => Arc::new(Folder(path.join(cell))),
            Kind::S3(prefix) => Arc::new(prefix.join(cell)),
        }
    }

    /// The names of the subfolders, in order.
    pub(crate) fn folders(&self) -> Result<Vec<String>, Error> {
        let mut names = Vec::new();
        match &self.0 {
            Kind::S3(prefix) => names = prefix.folders()?,
            Kind::Path(path) => {
                for entry in fs::read_dir(path).map_err(at(self))? {
                    let entry = entry.map_err(at(self))?;
                    if entry.path().is_dir() && entry.file_name() != "lost+found" {
                        names.extend(entry.file_name().into_string());
                    }
                }
            }
        }
        names.sort_unstable();
        Ok(names)
    }
}

impl From<&Path> for Location {
    fn from(path: &Path) -> Self {
        Self(Kind::Path(path.to_owned()))
    }
}

impl FromStr for Location {
    type Err = Error;

    /// A bucket's endpoint and credentials come from the usual `AWS_*` environment variables.
    fn from_str(text: &str) -> Result<Self, Error> {
        match text.split_once("://") {
            None => Ok(Path::new(text).into()),
            Some(("s3", rest)) => Ok(Self(Kind::S3(Box::new(Prefix::from_environment(rest)?)))),
            Some(_) => Err(Error::Refused(
                "give a path or s3://BUCKET/PREFIX, with the server in AWS_ENDPOINT_URL".into(),
            )),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Kind::Path(path) => path.display().fmt(f),
            Kind::S3(prefix) => prefix.fmt(f),
        }
    }
}
