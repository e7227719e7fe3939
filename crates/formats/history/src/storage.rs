//! Where a cell's files are kept: in a folder, or in an archive of any kind.

use std::fmt;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qgate_durable::{self as durable, Salvaged, if_present};

use crate::error::{Error, at};
use crate::frame::{self, Fields, Kind};
use crate::{SEGMENT_RECORDS, block_of, segment_of};

/// A place that holds one cell's files. It displays as its path or URL.
pub trait Storage: fmt::Display + Send + Sync {
    /// The files that it holds, in any order.
    fn list(&self) -> Result<Vec<FileName>, Error>;

    /// Opens a file, if it exists.
    fn open(&self, name: FileName) -> Result<Option<Box<dyn Blob>>, Error>;

    /// Creates a file, atomically and durably. One that exists is kept, so read it back.
    fn add(&self, name: FileName, bytes: &[u8]) -> Result<(), Error>;

    /// Deletes a file, if it exists.
    fn remove(&self, name: FileName) -> Result<(), Error>;

    /// Removes what crashes in [`add`](Self::add) left behind at least `age` ago.
    fn remove_drafts(&self, _age: Duration) -> Result<(), Error> {
        Ok(())
    }

    /// Reads a whole file, if it exists.
    fn read(&self, name: FileName) -> Result<Option<Vec<u8>>, Error> {
        self.open(name)?.map(|blob| blob.read(0, blob.size() as usize)).transpose()
    }
}

/// An open file on a [`Storage`].
pub trait Blob: Send + Sync {
    /// Its length when it was opened.
    fn size(&self) -> u64;

    /// Reads `len` bytes at `offset`, or fewer where the file ends.
    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, Error>;
}

/// The files of a cell's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    /// The segment that starts at this index.
    Segment(u64),
    /// Signed heads that end in that segment.
    Heads(u64),
    /// The [outline](crate::Outline) that says what each part of that segment holds. Outlines are
    /// no sign of a history, so no list has them.
    Contents(u64),
    /// The outline with the values that writes had left, at some places in that segment.
    Values(u64),
    /// In an archive, the records from one index to before another, of a segment that was growing.
    Part(u64, u64),
    /// In an archive, the heads of this length that came after the part which ends there.
    LateHeads(u64),
    /// In an archive, the proof that the records before this index were pruned on purpose.
    Start(u64),
    /// The newest records and heads.
    Tail,
    /// Says below which index the segments have been moved to an archive.
    Released,
    /// Beside the cells' folders, the revision of the plant with this number and hash.
    Revision(u64, [u8; 32]),
}

/// A cell's folder on a local disk.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl FileName {
    /// The file that has this name, if any.
    pub fn parse(name: &str) -> Option<Self> {
        if let Some((start, end)) = name.strip_suffix(".part").and_then(|stem| stem.split_once('-'))
        {
            let part = Self::Part(block_of(start.parse().ok()?), end.parse().ok()?);
            return (part.to_string() == name).then_some(part);
        }
        if let Some(end) = name.strip_suffix(".late") {
            let heads = Self::LateHeads(end.parse().ok()?);
            return (heads.to_string() == name).then_some(heads);
        }
        if let Some((number, hash)) = name.strip_suffix(".zst").and_then(|it| it.split_once('-')) {
            let revision = Self::Revision(number.parse().ok()?, hex::decode_to_array(hash).ok()?);
            return (revision.to_string() == name).then_some(revision);
        }
        let first = name.split('.').next().and_then(|stem| stem.parse().ok()).map_or(0, segment_of);
        let candidates = [
            Self::Segment(first),
            Self::Heads(first),
            Self::Start(first),
            Self::Tail,
            Self::Released,
        ];
        candidates.into_iter().find(|candidate| candidate.to_string() == name)
    }

    /// The first index of the segment that it belongs to, if any.
    pub fn first(self) -> Option<u64> {
        use FileName::{Contents, Heads, Part, Segment, Start, Values};
        match self {
            Segment(at) | Heads(at) | Contents(at) | Values(at) | Part(at, _) | Start(at) => {
                Some(segment_of(at))
            }
            Self::LateHeads(end) => Some(segment_of(end)),
            Self::Tail | Self::Released | Self::Revision(..) => None,
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(first) => write!(f, "{first:016}.seg"),
            Self::Heads(first) => write!(f, "{first:016}.heads"),
            Self::Contents(first) => write!(f, "{first:016}.contents"),
            Self::Values(first) => write!(f, "{first:016}.values"),
            Self::Part(start, end) => write!(f, "{start:016}-{end:016}.part"),
            Self::LateHeads(end) => write!(f, "{end:016}.late"),
            Self::Start(first) => write!(f, "{first:016}.start"),
            Self::Tail => f.write_str("tail"),
            Self::Released => f.write_str("released"),
            Self::Revision(number, hash) => write!(f, "{number:06}-{}.zst", hex::encode(hash)),
        }
    }
}

impl Folder {
    /// Where a file is.
    pub fn path(&self, name: FileName) -> PathBuf {
        self.0.join(name.to_string())
    }

    /// An archive has a part, or the heads of each segment. A history without records has neither.
    pub fn has_archived_files(&self) -> Result<bool, Error> {
        Ok(self.list()?.iter().any(|name| matches!(name, FileName::Part(..) | FileName::Heads(_))))
    }

    /// Whether the node has found that its peers hold another chain, and has not rejoined since.
    pub fn is_halted(&self) -> Result<bool, Error> {
        self.0.join(HALTED).try_exists().map_err(at(self))
    }

    /// Puts that on record, or takes it back.
    pub fn set_halted(&self, is_halted: bool) -> Result<(), Error> {
        match (self.is_halted()?, is_halted) {
            (false, true) => self.replace(HALTED, &[]),
            (true, false) => {
                if_present(fs::remove_file(self.0.join(HALTED))).map_err(at(self))?;
                self.sync()
            }
            _ => Ok(()),
        }
    }

    /// The index below which records have been moved to an archive.
    pub fn released(&self) -> Result<u64, Error> {
        // This one is read first, since it is removed only once the other says as much.
        let count = if_present(fs::metadata(self.0.join(RELEASED_COUNT))).map_err(at(self))?;
        let counted = count.map_or(0, |file| file.len().saturating_mul(SEGMENT_RECORDS));
        let marked = self.read(FileName::Released)?.and_then(|file| parse_released(&file));
        Ok(marked.unwrap_or(0).max(segment_of(counted)))
    }

    /// Deletes the segment that ends at `end`, which an archive must hold, and has the history
    /// start no sooner. Any older segments stay. Safe beside a running node.
    pub fn release(&self, end: u64) -> Result<(), Error> {
        let first = end - SEGMENT_RECORDS;
        let lacks_room = |marked: &Result<(), Error>| {
            matches!(marked, Err(Error::Io { cause, .. })
                if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        };
        let mut marked = self.mark_released(end);
        if lacks_room(&marked) {
            marked = self.count_released(end);
        }
        if lacks_room(&marked) {
            // A crash before the mark then looks like damage, which the archive's copy repairs.
            self.remove_segment(first)?;
            // Freed room can't be used again until the file system has recorded that.
            self.sync()?;
            marked = self.count_released(end);
        }
        marked.and_then(|()| self.remove_segment(first))
    }

    pub(crate) fn remove_segment(&self, first: u64) -> Result<(), Error> {
        self.remove(FileName::Heads(first))?;
        self.remove(FileName::Segment(first))
    }

    /// Creates or replaces a file, atomically and durably.
    pub fn put(&self, name: FileName, bytes: &[u8]) -> Result<(), Error> {
        self.replace(&name.to_string(), bytes)
    }

    /// Reads a whole file, if it exists, as far as the disk still can.
    pub(crate) fn salvage(&self, name: FileName) -> Result<Option<Salvaged>, Error> {
        let path = self.path(name);
        if_present(durable::salvage(&path)).map_err(at(path.display()))
    }

    pub(crate) fn mark_released(&self, end: u64) -> Result<(), Error> {
        assert_eq!(end, segment_of(end));
        self.put_released(end.max(self.released()?))
    }

    pub(crate) fn put_released(&self, end: u64) -> Result<(), Error> {
        let mut file = Vec::new();
        frame::put(&mut file, Kind::Released, |out| out.extend(end.to_be_bytes()));
        self.put(FileName::Released, &file)?;
        if_present(fs::remove_file(self.0.join(RELEASED_COUNT))).map(drop).map_err(at(self))
    }

    /// The same as [`mark_released`](Self::mark_released), on a disk that has no block left.
    fn count_released(&self, end: u64) -> Result<(), Error> {
        let (path, count) =
            (self.0.join(RELEASED_COUNT), end.max(self.released()?) / SEGMENT_RECORDS);
        let fill = |file: &mut File| self.fill(file, &[]).and_then(|()| file.set_len(count));
        durable::replace(&path, durable::ORDINARY, fill).map(drop).map_err(at(path.display()))
    }

    pub(crate) fn sync(&self) -> Result<(), Error> {
        durable::sync(&self.0).map_err(at(self))
    }

    /// Writes into a file, which is created if need be, and makes it end there. Doesn't sync.
    pub(crate) fn write_at(
        &self,
        name: FileName,
        offset: u64,
        bytes: &[u8],
    ) -> Result<File, Error> {
        let path = self.path(name);
        let write = || {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all_at(bytes, offset)?;
            let end = offset + bytes.len() as u64;
            if file.metadata()?.len() > end {
                file.set_len(end)?;
            }
            Ok(file)
        };
        write().map_err(at(path.display()))
    }

    /// Copies a damaged file into the subfolder `damaged`, under a name not yet used.
    pub fn keep_as_evidence(&self, name: FileName) -> Result<(), Error> {
        let Some(Salvaged { bytes, .. }) = self.salvage(name)? else { return Ok(()) };
        let (evidence, unused) = self.place_for_evidence(name);
        evidence.replace(&unused, &bytes)
    }

    /// Moves a file there, which takes no room.
    pub(crate) fn move_to_evidence(&self, name: FileName) -> Result<(), Error> {
        let (evidence, unused) = self.place_for_evidence(name);
        evidence.create()?;
        fs::rename(self.path(name), evidence.0.join(unused)).map_err(at(self))?;
        evidence.sync().and_then(|()| self.sync())
    }

    fn place_for_evidence(&self, name: FileName) -> (Self, String) {
        let evidence = Self(self.0.join(EVIDENCE));
        let mut names = (1u64..).map(|n| format!("{name}.{n}"));
        let unused = names.find(|name| !evidence.0.join(name).exists());
        (evidence, unused.expect("the numbers don't end"))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        self.create()?;
        let path = self.0.join(name);
        let replaced = durable::replace(&path, durable::ORDINARY, |file| self.fill(file, bytes));
        replaced.map(drop).map_err(at(path.display()))
    }

    /// Root may archive a node's folder, and an archive's nodes may run as different users.
    fn fill(&self, file: &mut File, bytes: &[u8]) -> std::io::Result<()> {
        durable::share_like(file, &self.0)?;
        file.write_all(bytes)
    }

    fn create(&self) -> Result<(), Error> {
        if self.0.exists() {
            return Ok(());
        }
        durable::create_folder(&self.0)
            .and_then(|()| File::open(&self.0))
            .and_then(|folder| durable::share_like(&folder, &self.0.join("..")))
            .map_err(at(self))
    }

    /// Gives each of `names` that exists a second name in the folder `other`, durably.
    pub(crate) fn link_into(&self, other: &Path, names: &[FileName]) -> Result<(), Error> {
        for &name in names {
            let link = other.join(name.to_string());
            if_present(fs::hard_link(self.path(name), &link)).map_err(at(link.display()))?;
        }
        durable::sync(other).map_err(at(other.display()))
    }
}

pub(crate) fn parse_released(file: &[u8]) -> Option<u64> {
    Fields(file).frame(Kind::Released)?.u64().map(segment_of)
}

/// The subfolder for damaged files.
const EVIDENCE: &str = "damaged";
/// A file that is all hole, with a byte of length for each segment that has been released.
const RELEASED_COUNT: &str = "released-count";
/// An empty file. It lies among the records that it is about, so it goes wherever those are moved.
const HALTED: &str = "halted";

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.display().fmt(f)
    }
}

impl Storage for Folder {
    fn list(&self) -> Result<Vec<FileName>, Error> {
        let mut names = Vec::new();
        for entry in if_present(fs::read_dir(&self.0)).map_err(at(self))?.into_iter().flatten() {
            names.extend(entry.map_err(at(self))?.file_name().to_str().and_then(FileName::parse));
        }
        Ok(names)
    }

    fn open(&self, name: FileName) -> Result<Option<Box<dyn Blob>>, Error> {
        let path = self.path(name);
        let Some(file) = if_present(File::open(&path)).map_err(at(path.display()))? else {
            return Ok(None);
        };
        let size = file.metadata().map_err(at(path.display()))?.len();
        Ok(Some(Box::new(LocalFile { path, file, size })))
    }

    fn add(&self, name: FileName, bytes: &[u8]) -> Result<(), Error> {
        self.create()?;
        let path = self.path(name);
        durable::create(&path, durable::ORDINARY, |file| self.fill(file, bytes))
            .map_err(at(path.display()))
    }

    fn remove(&self, name: FileName) -> Result<(), Error> {
        let path = self.path(name);
        if_present(fs::remove_file(&path)).map(drop).map_err(at(path.display()))
    }

    fn remove_drafts(&self, age: Duration) -> Result<(), Error> {
        let folders = [&self.0, &self.0.join(EVIDENCE)];
        folders.iter().try_for_each(|folder| durable::remove_drafts(folder, age)).map_err(at(self))
    }
}

struct LocalFile {
    path: PathBuf,
    file: File,
    size: u64,
}

impl Blob for LocalFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; self.size.saturating_sub(offset).min(len as u64) as usize];
        self.file.read_exact_at(&mut bytes, offset).map_err(at(self.path.display()))?;
        Ok(bytes)
    }
}

impl Blob for Vec<u8> {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, Error> {
        let rest = self.get(offset as usize..).unwrap_or_default();
        Ok(rest[..len.min(rest.len())].to_vec())
    }
}
