//! What stations and controllers write down: for each cell, a file of fixed-size records and one
//! of totals. The totals come last, so their presence shows that the records are whole.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::marker::PhantomData;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use bytemuck::{Pod, Zeroable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::MICROSECOND;
use crate::error::{Context, Error, Result};
use crate::report::Distribution;
use crate::scenario::{read_json, write_json};
use crate::traffic::WriteId;

/// Names the format's version and, being in native byte order, the machine's.
const MAGIC: [u8; 8] = u64::from_be_bytes(*b"qgplant1").to_ne_bytes();
const CHUNK_LEN: usize = 64 << 10;

/// A kind of record, with the totals that go with it.
pub(crate) trait Record: Pod {
    const EXTENSION: &str;
    type Totals: Serialize + DeserializeOwned;
}

/// One write, as its station saw it.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
pub(crate) struct Sent {
    pub(crate) scheduled_ns: u64,
    pub(crate) sequence: u32,
    /// From the schedule to the start of the `send` call. The times below also count from the
    /// schedule.
    pub(crate) send_us: u32,
    /// To the end of the call. A station can lose its core in between.
    pub(crate) sent_us: u32,
    /// To the last time that the node's kernel was seen not to have acknowledged it.
    pub(crate) unacknowledged_us: u32,
    pub(crate) answer_us: u32,
    pub(crate) station: u8,
    pub(crate) controller: u8,
    /// One of the constants below.
    pub(crate) fate: u16,
}

/// A scheduled poll that got no answer. Answered ones are only counted.
#[repr(transparent)]
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
pub(crate) struct LostPoll(pub(crate) Sent);

/// What a cell's stations counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StationTotals {
    pub(crate) tag: u32,
    pub(crate) start_ns: u64,
    pub(crate) end_ns: u64,
    pub(crate) poll_round_trip: Distribution,
    pub(crate) wrong_answers: u64,
    pub(crate) disconnections: u64,
    pub(crate) blockages: Vec<Blockage>,
}

/// A time throughout which a station's TCP held a request that was overdue at the node. Later
/// requests on that connection wait behind it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Blockage {
    pub(crate) station: u8,
    pub(crate) controller: u8,
    /// When the first such request was sent.
    pub(crate) from_ns: u64,
    /// When the station first saw that there was none left.
    pub(crate) until_ns: u64,
}

/// One frame of a client's. Its `sequence` is its command's, and it is scheduled when it is sent.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
pub(crate) struct Attempt {
    pub(crate) sent: Sent,
    /// 1 if it was sent because the command's last frame went unanswered.
    pub(crate) is_resend: u8,
    /// 1 if it was the first request on its connection.
    pub(crate) opens_connection: u8,
    /// 1 if its transaction id differed from that of the first request on its connection.
    pub(crate) has_own_id: u8,
    pub(crate) padding: [u8; 3],
    /// The client's own port.
    pub(crate) port: u16,
}

/// What a cell's screens and clients counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClientTotals {
    pub(crate) tag: u32,
    pub(crate) screen_round_trip: Distribution,
    pub(crate) stale_answers: u64,
    pub(crate) wrong_answers: u64,
}

/// One write, as its controller's machine received it.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
pub(crate) struct Arrival {
    pub(crate) at_ns: u64,
    pub(crate) id: WriteId,
    pub(crate) controller: u64,
}

/// One write, as a capture saw it reach a machine. Only a plant in namespaces has these.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
pub(crate) struct Sighting {
    pub(crate) at_ns: u64,
    pub(crate) id: WriteId,
    /// One of the constants below.
    pub(crate) place: u64,
}

/// What a cell's controllers counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ControllerTotals {
    pub(crate) busiest_ns: u64,
    /// The most writes and polls that one of them served.
    pub(crate) busiest_requests: u64,
    /// The writes and polls that they all served.
    pub(crate) requests: u64,
    pub(crate) malformed: u64,
    /// How many writes came from each address.
    pub(crate) writes_from: BTreeMap<IpAddr, u64>,
    pub(crate) connections_peak: usize,
}

/// Writes one cell's records from a thread of its own, since a busy disk can stall any `write`.
pub(crate) struct Recorder<R> {
    path: PathBuf,
    chunk: Vec<u8>,
    chunks: mpsc::Sender<Vec<u8>>,
    writer: thread::JoinHandle<io::Result<()>>,
    record: PhantomData<R>,
}

impl Sent {
    /// The station had no connection, or no room on it.
    pub(crate) const UNSENT: u16 = 0;
    pub(crate) const UNANSWERED: u16 = 1;
    pub(crate) const ANSWERED: u16 = 2;
    /// It was answered with an exception.
    pub(crate) const REFUSED: u16 = 3;

    pub(crate) fn offset_us(&self, time_ns: u64) -> u32 {
        (time_ns.saturating_sub(self.scheduled_ns) / MICROSECOND).try_into().unwrap_or(u32::MAX)
    }
}

impl Record for Sent {
    const EXTENSION: &str = "sent";
    type Totals = StationTotals;
}

impl ClientTotals {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.screen_round_trip.merge(&other.screen_round_trip);
        self.stale_answers += other.stale_answers;
        self.wrong_answers += other.wrong_answers;
    }
}

impl Record for LostPoll {
    const EXTENSION: &str = "polls";
    type Totals = ();
}

impl Record for Attempt {
    const EXTENSION: &str = "attempts";
    type Totals = ClientTotals;
}

impl Sighting {
    pub(crate) const AT_NODE: u64 = 0;
    pub(crate) const AT_CONTROLLER: u64 = 1;
    /// All cells share one file, under this name.
    pub(crate) const FILE: &str = "capture";

    /// All of them, or none if there was no capture.
    pub(crate) fn read_all(dir: &Path) -> Result<Vec<Self>> {
        match records_path::<Self>(dir, Self::FILE).exists() {
            true => Ok(read(dir, Self::FILE)?.0),
            false => Ok(Vec::new()),
        }
    }
}

impl Record for Sighting {
    const EXTENSION: &str = "seen";
    type Totals = ();
}

impl Record for Arrival {
    const EXTENSION: &str = "received";
    type Totals = ControllerTotals;
}

impl<R: Record> Recorder<R> {
    pub(crate) fn create(dir: &Path, cell: &str) -> Result<Self> {
        fs::create_dir_all(dir).or_cannot_at("create", dir)?;
        let path = records_path::<R>(dir, cell);
        // Empty totals can't be taken for an earlier run's.
        File::create(totals_path(&path)).or_cannot_at("create a file in", dir)?;
        let mut file = File::create(&path).or_cannot_at("create", &path)?;
        let (chunks, queue) = mpsc::channel::<Vec<u8>>();
        let writer = thread::spawn(move || queue.iter().try_for_each(|c| file.write_all(&c)));
        Ok(Self { path, chunk: MAGIC.to_vec(), chunks, writer, record: PhantomData })
    }

    pub(crate) fn push(&mut self, record: &R) {
        self.chunk.extend_from_slice(bytemuck::bytes_of(record));
        if self.chunk.len() + size_of::<R>() > CHUNK_LEN {
            let full = std::mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK_LEN));
            // If the writer has failed, `finish` says why.
            self.chunks.send(full).ok();
        }
    }

    pub(crate) fn finish(self, totals: &R::Totals) -> Result<()> {
        self.chunks.send(self.chunk).ok();
        drop(self.chunks);
        self.writer.join().expect("the writer does not panic").or_cannot_at("write", &self.path)?;
        write_json(&totals_path(&self.path), totals)
    }
}

pub(crate) fn read<R: Record>(dir: &Path, cell: &str) -> Result<(Vec<R>, R::Totals)> {
    let path = records_path::<R>(dir, cell);
    let bytes = fs::read(&path).or_cannot_at("read", &path)?;
    let incomplete = || Error::Invalid(format!("{} is not a whole record file", path.display()));
    let totals = read_json(&totals_path(&path)).map_err(|_| incomplete())?;
    let records = bytes.strip_prefix(&MAGIC).filter(|rest| rest.len() % size_of::<R>() == 0);
    let records = records.ok_or_else(incomplete)?.chunks_exact(size_of::<R>());
    Ok((records.map(bytemuck::pod_read_unaligned).collect(), totals))
}

fn records_path<R: Record>(dir: &Path, cell: &str) -> PathBuf {
    dir.join(format!("{cell}.{}", R::EXTENSION))
}

fn totals_path(records: &Path) -> PathBuf {
    records.with_added_extension("json")
}
