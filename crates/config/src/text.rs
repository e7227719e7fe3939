//! Text as people's editors and spreadsheets save it.

use std::path::Path;
use std::{fs, io};

pub(crate) fn read(path: &Path) -> io::Result<String> {
    fs::read(path).map(|bytes| decode(&bytes))
}

/// Reads UTF-8, or UTF-16 with its byte order mark. Any other letter becomes U+FFFD, which does no
/// harm in a comment and is refused in a name.
pub(crate) fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}
