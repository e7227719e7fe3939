//! What rustls doesn't show of a station's ClientHello.

/// The headers of the record and of the message, the version and the random bytes.
const FIXED_LEN: usize = 5 + 4 + 2 + 32;
/// `max_fragment_length` of RFC 6066, and `record_size_limit` of RFC 8449.
const LENGTH_EXTENSIONS: [[u8; 2]; 2] = [[0, 1], [0, 28]];

/// Whether a connection's first `record` sets a limit on the length of the node's.
pub(super) fn asks_for_short_records(record: &[u8]) -> bool {
    let find = || {
        let mut rest = record.get(FIXED_LEN..)?;
        // The session's id, the suites and the methods of compression.
        [1, 2, 1].into_iter().try_for_each(|width| vector(&mut rest, width).map(drop))?;
        let mut extensions = vector(&mut rest, 2)?;
        while !LENGTH_EXTENSIONS.contains(extensions.split_off(..2)?.first_chunk()?) {
            vector(&mut extensions, 2)?;
        }
        Some(())
    };
    find().is_some()
}

/// Takes a length of `width` bytes, and then that many.
fn vector<'a>(bytes: &mut &'a [u8], width: usize) -> Option<&'a [u8]> {
    let len = bytes.split_off(..width)?.iter().fold(0, |len, &byte| len << 8 | usize::from(byte));
    bytes.split_off(..len)
}
