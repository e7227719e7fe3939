//! A file of signed heads. Releases up to 0.2.0 appended to it without a flush. So a power cut may
//! have left it short or with holes, and only other flaws are damage.

use crate::SEGMENT_RECORDS;
use crate::error::{Damage, Flaw};
use crate::frame::{self, Fields, PREFIX_BYTES};
use crate::head::SignedHead;

/// No head holds this many zeros in a row.
const HOLE: [u8; 16] = [0; 16];

/// What can be read of a heads file.
#[derive(Debug, Default)]
pub(crate) struct HeadsFile {
    pub(crate) heads: Vec<SignedHead>,
    /// Where to append: over a torn end, but not over damage, which is evidence.
    pub(crate) end: usize,
    pub(crate) is_damaged: bool,
}

impl HeadsFile {
    pub(crate) fn parse(file: &[u8]) -> Self {
        let (mut parsed, mut at) = (Self::default(), 0);
        while at < file.len() {
            let mut frames = Fields(&file[at..]);
            let Some(head) = SignedHead::take(&mut frames) else {
                at += 1;
                continue;
            };
            let skipped = &file[parsed.end..at];
            parsed.is_damaged |= !skipped.is_empty() && !has_hole(skipped);
            parsed.heads.push(head);
            at = file.len() - frames.0.len();
            parsed.end = at;
        }
        if !is_torn(&file[parsed.end..]) {
            (parsed.is_damaged, parsed.end) = (true, file.len());
        }
        parsed
    }

    /// What to report, if this is the file of the segment that starts at `first`.
    pub(crate) fn damage(&self, first: u64) -> Option<Damage> {
        self.is_damaged.then(|| Flaw::Corrupt("heads file").within(first..first + SEGMENT_RECORDS))
    }
}

/// A lost sector reads as zeros, and may begin or end anywhere in a frame.
fn has_hole(bytes: &[u8]) -> bool {
    bytes.last() == Some(&0) || bytes.array_windows().any(|window| *window == HOLE)
}

fn is_torn(end: &[u8]) -> bool {
    let Some((prefix, content)) = end.split_at_checked(PREFIX_BYTES) else { return true };
    // A whole frame whose length was changed still fits its checksum.
    let is_whole = prefix.ends_with(&crc32fast::hash(content).to_be_bytes());
    has_hole(end) || !is_whole && frame::claimed_len(end).is_some_and(|len| len > end.len())
}

#[cfg(test)]
mod tests {
    use qgate_chain::Hash;

    use super::*;

    fn file(heads: u8) -> Vec<u8> {
        let (key, mut file) = (ed25519_dalek::SigningKey::from_bytes(&[7; 32]), Vec::new());
        for len in 1..=heads {
            SignedHead::sign(&key, b"plant", "cell", "h1-a", len.into(), Hash([len; 32]))
                .put(&mut file);
        }
        file
    }

    #[test]
    fn any_flipped_bit_is_damage_and_costs_one_head() {
        let sound = file(3);
        for bit in 0..sound.len() * 8 {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let parsed = HeadsFile::parse(&flipped);
            assert!(parsed.is_damaged && parsed.heads.len() == 2, "bit {bit}");
            assert_eq!(parsed.end, sound.len());
        }
    }

    #[test]
    fn what_a_power_cut_leaves_is_no_damage() {
        let sound = file(12);
        for at in 0..sound.len() {
            assert!(!HeadsFile::parse(&sound[..at]).is_damaged, "cut at {at}");
            let mut holed = sound.clone();
            holed[at..].iter_mut().take(512).for_each(|byte| *byte = 0);
            assert!(!HeadsFile::parse(&holed).is_damaged, "hole at {at}");
        }
    }
}
