//! How an editor has saved a text, so that a changed text can be saved alike.

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};

/// A file's encoding, byte order mark and line ends.
#[derive(Clone, Copy, Debug)]
pub struct Style {
    encoding: &'static Encoding,
    has_bom: bool,
    has_crlf: bool,
}

impl Style {
    /// The text of a file, with `\n` for its line ends. Unlike [`decode`](crate::decode), this loses
    /// no byte, since Windows-1252 has a letter for each.
    pub fn read(bytes: &[u8]) -> (String, Self) {
        let (marked, bom) = Encoding::for_bom(bytes).unwrap_or((UTF_8, 0));
        let is_legacy = marked == UTF_8 && str::from_utf8(bytes).is_err();
        let encoding = if is_legacy { WINDOWS_1252 } else { marked };
        let (text, _) = encoding.decode_without_bom_handling(&bytes[bom..]);
        let has_crlf = text.split_once('\n').is_some_and(|(line, _)| line.ends_with('\r'));
        (text.replace("\r\n", "\n"), Self { encoding, has_bom: bom > 0, has_crlf })
    }

    /// The bytes of a `text` in this style.
    pub fn write(self, text: &str) -> Vec<u8> {
        let text = if self.has_crlf { text.replace('\n', "\r\n") } else { text.to_owned() };
        // encoding_rs writes no UTF-16.
        let units = [0xfeff].into_iter().chain(text.encode_utf16());
        if self.encoding == UTF_16LE {
            units.flat_map(u16::to_le_bytes).collect()
        } else if self.encoding == UTF_16BE {
            units.flat_map(u16::to_be_bytes).collect()
        } else {
            let bom = if self.has_bom { "\u{feff}" } else { "" };
            [bom.as_bytes(), &self.encoding.encode(&text).0].concat()
        }
    }
}
