//! Text as people's editors and spreadsheets save it.

#![forbid(unsafe_code)]

pub mod sheet;
mod style;

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

pub use style::Style;

/// The size of a plant file, a key file or a list.
pub const FILE_BYTES_MAX: u64 = 4 << 20;

/// Reads a file of at most [`FILE_BYTES_MAX`], without ever holding more than that.
pub fn read_limited(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > FILE_BYTES_MAX {
        let problem = format!("it is larger than the limit of {} MiB", FILE_BYTES_MAX >> 20);
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, problem));
    }
    Ok(bytes)
}

/// The same, as [`decode`] makes text of it.
pub fn read(path: &Path) -> io::Result<String> {
    read_limited(path).map(|bytes| decode(&bytes))
}

/// Reads UTF-8, or UTF-16 with its byte order mark. Any other letter becomes U+FFFD, which does no
/// harm in a comment and is refused in a name.
pub fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}

/// Names the first character in `line` that passes for ASCII on a screen, as those do that come
/// with text pasted from a word processor or a web page.
pub fn lookalike(line: &str) -> Option<String> {
    line.chars().enumerate().find_map(|(position, c)| {
        let (what, cure) = match c {
            _ if c.is_ascii() => return None,
            _ if c.is_whitespace() => ("a non-breaking or other special space", "type a space"),
            '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}' => {
                ("an invisible character", "delete it")
            }
            '\u{2018}'..='\u{201f}' => ("a curly quotation mark", "type a straight one"),
            '\u{2010}'..='\u{2015}' | '\u{2212}' => ("a typographic dash", "type a hyphen"),
            char::REPLACEMENT_CHARACTER => ("a byte that is not UTF-8", "type the line again"),
            _ => return None,
        };
        Some(format!("column {} holds {what} (U+{:04X}); {cure}", position + 1, u32::from(c)))
    })
}

/// Text that can't move a terminal's cursor or start a line of its own.
pub fn printable(text: &str) -> String {
    let escaped = text.split_inclusive(['"', '\'', '\\']).map(|part| {
        let (plain, quote) = part.split_at(part.trim_end_matches(['"', '\'', '\\']).len());
        format!("{}{quote}", plain.escape_debug())
    });
    escaped.collect()
}
