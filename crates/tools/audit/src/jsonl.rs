//! Files and streams with one JSON value on each line.

use std::io::{self, BufRead, BufReader, Read, Write};

use serde::Serialize;

/// Writes one line.
pub(crate) fn write<W: Write + ?Sized>(out: &mut W, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *out, value)?;
    out.write_all(b"\n")
}

/// The lines that aren't blank, without the mark that Windows editors put first. An overlong line
/// comes in pieces, none of which parses.
pub(crate) fn read(file: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    read_long(file, 1 << 20)
}

/// The same, for lines of up to `bytes_max`.
pub(crate) fn read_long(
    file: impl Read,
    bytes_max: u64,
) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let mut reader = BufReader::new(file);
    let lines = std::iter::from_fn(move || {
        let mut line = Vec::new();
        let read = reader.by_ref().take(bytes_max).read_until(b'\n', &mut line);
        if line.starts_with("\u{feff}".as_bytes()) {
            line.drain(.."\u{feff}".len());
        }
        read.map(|bytes| (bytes > 0).then_some(line)).transpose()
    });
    lines.filter(|line| !line.as_ref().is_ok_and(|line| line.trim_ascii().is_empty()))
}
