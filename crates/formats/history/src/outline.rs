//! Outlines: files beside a segment that spare a reader most of its records.
//!
//! They are worked out from the records, so they are never flushed, and one that is torn, damaged
//! or of another chain is ignored. Their node signs them, since no hash of the chain covers them.

use qgate_chain::Hash;

use crate::columns::decompress;
use crate::error::Error;
use crate::frame::{self, Fields, Kind};
use crate::head::SignedHead;
use crate::storage::{FileName, Folder};

/// The digit must rise whenever the same records would give other entries. The values at the start of
/// a pruned archive can't be worked out again, so a later version must still read those.
const MAGIC: &[u8] = b"qgateOL3";
/// No entry is longer once it is unpacked.
const ENTRY_BYTES_MAX: usize = 256 << 20;
const ZSTD_LEVEL: i32 = 1;

/// The sound beginning of one such file.
#[derive(Clone, Debug)]
pub struct Outline {
    name: FileName,
    entries: Vec<OutlineEntry>,
    /// Covers all the entries.
    signature: Option<SignedHead>,
    bytes: u64,
}

/// Something that was worked out from a chain's first records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutlineEntry {
    /// How many records the chain had.
    pub len: u64,
    /// The hash of the last of them.
    pub head: Hash,
    packed: Vec<u8>,
}

impl Outline {
    /// One without entries.
    pub fn new(name: FileName) -> Self {
        Self { name, entries: Vec::new(), signature: None, bytes: 0 }
    }

    /// Reads as much of `file` as is sound.
    pub fn parse(name: FileName, file: &[u8]) -> Self {
        let mut outline = Self::new(name);
        let mut frames = Fields(file.strip_prefix(MAGIC).unwrap_or_default());
        while let Some(entry) = OutlineEntry::take(&mut frames)
            && let Some(signature) = SignedHead::take_as(Kind::Head, &mut frames)
            && signature.hash == entry.link_to(outline.digest())
        {
            outline.entries.push(entry);
            outline.signature = Some(signature);
            outline.bytes = (file.len() - frames.0.len()) as u64;
        }
        outline
    }

    /// In the order of their lengths, if a node wrote them.
    pub fn entries(&self) -> &[OutlineEntry] {
        &self.entries
    }

    /// The head that vouches for all the entries, unchecked. It is signed for [`Self::subject`].
    pub fn signature(&self) -> Option<&SignedHead> {
        self.signature.as_ref()
    }

    /// What stands for the cell's name in the signatures of its outlines. No cell has such a name.
    pub fn subject(cell: &str) -> String {
        format!("/outline/{cell}")
    }

    /// Adds `entry` to the file in `folder`, in place of whatever follows the sound entries there.
    pub fn append(
        &mut self,
        folder: &Folder,
        entry: OutlineEntry,
        sign: impl FnOnce(u64, Hash) -> SignedHead,
    ) -> Result<(), Error> {
        let signature = sign(entry.len, entry.link_to(self.digest()));
        let mut frames = if self.bytes == 0 { MAGIC.to_vec() } else { Vec::new() };
        frame::put(&mut frames, Kind::Outline, |out| entry.put(out));
        signature.put_as(Kind::Head, &mut frames);
        folder.write_at(self.name, self.bytes, &frames)?;
        self.entries.push(entry);
        (self.signature, self.bytes) = (Some(signature), self.bytes + frames.len() as u64);
        Ok(())
    }

    fn digest(&self) -> Hash {
        let first = || Hash::ZERO.link(self.name.to_string().as_bytes());
        self.signature.as_ref().map_or_else(first, |it| it.hash)
    }
}

impl OutlineEntry {
    /// Packs `value`.
    pub fn new(len: u64, head: Hash, value: &impl serde::Serialize) -> Self {
        let plain = postcard::to_stdvec(value).expect("an entry has only plain fields");
        let packed = zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("a vector takes any entry");
        Self { len, head, packed }
    }

    /// What was packed, if it is a `T`.
    pub fn value<T: serde::de::DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(&decompress(&self.packed, ENTRY_BYTES_MAX)?).ok()
    }

    /// About how much room it takes.
    pub fn bytes(&self) -> u64 {
        self.packed.len() as u64
    }

    /// A hash of all of it, and of `prev`.
    pub fn link_to(&self, prev: Hash) -> Hash {
        let mut fields = Vec::new();
        self.put(&mut fields);
        prev.link(&fields)
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.len.to_be_bytes());
        out.extend(self.head.0);
        out.extend(&self.packed);
    }

    fn take(frames: &mut Fields<'_>) -> Option<Self> {
        let mut fields = frames.frame(Kind::Outline)?;
        Some(Self { len: fields.u64()?, head: Hash(fields.array()?), packed: fields.0.to_vec() })
    }
}
