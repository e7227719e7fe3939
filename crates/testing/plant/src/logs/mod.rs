//! A cell's logs as the checker needs them, read through `qgate log` like any outside tool would.

mod remote;

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub(crate) use self::remote::{Client, Server};
use crate::error::{Context, Error, Result};
use crate::layout::Cell;
use crate::process;
use crate::traffic::WriteId;

/// A write's answer repeats its first five bytes.
const ECHO_DIGITS: usize = 10;

/// One node's copy of a cell's chain, with every link recomputed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// The start of each record's hash, up to the first bad record.
    pub(crate) hashes: Vec<[u8; 8]>,
    /// What is wrong with the record after those.
    pub(crate) damage: Option<String>,
    /// The index and body of each record in which a node took the lead.
    pub(crate) terms: Vec<(u64, Vec<u8>)>,
}

/// One logged write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Logged {
    pub(crate) index: u64,
    pub(crate) hash: [u8; 8],
    pub(crate) id: WriteId,
    /// The controller's position in the cell.
    pub(crate) controller: Option<u8>,
    /// Its station's port.
    pub(crate) port: u16,
    pub(crate) outcome: Outcome,
    /// About when it reached its first node, by that node's clock.
    pub(crate) time_us: i64,
    /// From no later than its arrival until it left for the controller, if it was forwarded.
    pub(crate) waited_us: Option<u32>,
    /// Whether the log says that its controller acknowledged it after the deadline.
    pub(crate) is_late: bool,
    /// Whether the log keeps the answer that a controller gives when it carries the write out.
    pub(crate) is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Forwarded,
    Dropped,
    InDoubt,
    Pending,
}

/// Why there is no digest of a log.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Unread {
    #[error("its host is out of reach")]
    OutOfReach,
    #[error("{0}")]
    Failed(String),
}

/// A cell's log in a folder on this machine.
#[derive(Clone, Copy)]
pub(crate) struct Folder<'a> {
    pub(crate) qgate: &'a Path,
    pub(crate) data: &'a Path,
    pub(crate) archive: Option<&'a Path>,
    pub(crate) cell: &'a Cell,
}

#[derive(Deserialize)]
struct RawLine<'a> {
    index: u64,
    kind: &'a str,
    prev: &'a str,
    body: &'a str,
    hash: &'a str,
}

#[derive(Deserialize)]
struct WriteLine<'a> {
    index: u64,
    station: std::net::SocketAddr,
    controller: &'a str,
    pdu: &'a str,
    outcome: Outcome,
    time: jiff::Timestamp,
    waited_us: Option<u32>,
    late_us: Option<u32>,
    answer: Option<&'a str>,
    hash: &'a str,
}

impl Folder<'_> {
    pub(crate) fn chain(self) -> Result<Chain> {
        let (mut chain, mut head) = (Chain::default(), [0; 32]);
        process::for_each_line(&mut self.command("raw"), |line| chain.extend(line, &mut head))?;
        Ok(chain)
    }

    pub(crate) fn writes(self) -> Result<Vec<Logged>> {
        let mut writes = Vec::new();
        process::for_each_line(&mut self.command("jsonl"), |line| {
            let line: WriteLine<'_> = serde_json::from_str(line).or_cannot("parse a log line")?;
            let controller = self.cell.controllers.iter().position(|c| c.name == line.controller);
            writes.push(Logged {
                index: line.index,
                hash: start_of(&hex::decode_to_array(line.hash).map_err(not_hex)?),
                id: WriteId::of(&hex::decode(line.pdu).map_err(not_hex)?),
                controller: controller.map(|position| position as u8),
                port: line.station.port(),
                outcome: line.outcome,
                time_us: line.time.as_microsecond(),
                waited_us: line.waited_us,
                is_late: line.late_us.is_some(),
                is_confirmed: line.answer.is_some_and(|it| line.pdu.get(..ECHO_DIGITS) == Some(it)),
            });
            Ok(())
        })?;
        Ok(writes)
    }

    pub(crate) fn command(self, format: &str) -> Command {
        let mut command = Command::new(self.qgate);
        command.arg("log").arg(self.data).args(["--cell", &self.cell.name, "--format", format]);
        command.args(archive_option(self.archive));
        command
    }
}

impl From<Error> for Unread {
    fn from(error: Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl Chain {
    /// Adds a `raw` line if it follows from `head`, the hash of the one before.
    fn extend(&mut self, line: &str, head: &mut [u8; 32]) -> Result<()> {
        if self.damage.is_some() {
            return Ok(());
        }
        let line: RawLine<'_> = serde_json::from_str(line).or_cannot("parse a log line")?;
        let body = hex::decode(line.body).map_err(not_hex)?;
        let hash: [u8; 32] =
            Sha256::new().chain_update(*head).chain_update(&body).finalize().into();
        if line.index != self.hashes.len() as u64 {
            self.damage = Some(format!("has index {}", line.index));
        } else if hex::decode_to_array(line.prev) != Ok(*head) {
            self.damage = Some("does not name the record before it".to_owned());
        } else if hex::decode_to_array(line.hash) != Ok(hash) {
            self.damage = Some("has the wrong hash".to_owned());
        } else {
            *head = hash;
            self.hashes.push(start_of(&hash));
            self.terms.extend((line.kind == "term").then_some((line.index, body)));
        }
        Ok(())
    }
}

/// The arguments that tell `qgate log` and `qgate verify` where released segments are.
pub(crate) fn archive_option(archive: Option<&Path>) -> impl Iterator<Item = &OsStr> {
    archive.into_iter().flat_map(|place| ["--archive".as_ref(), place.as_os_str()])
}

fn start_of(hash: &[u8; 32]) -> [u8; 8] {
    std::array::from_fn(|position| hash[position])
}

fn not_hex(error: hex::FromHexError) -> Error {
    Error::Invalid(format!("a log line has bad hex: {error}"))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn read_after(tamper: impl FnOnce(&mut Vec<Value>)) -> (usize, Option<String>) {
        let (mut lines, mut prev) = (Vec::new(), [0; 32]);
        for index in 0..4 {
            let hash: [u8; 32] = Sha256::digest([&prev[..], &[index]].concat()).into();
            let [prev_hex, body, hash_hex] = [&prev[..], &[index], &hash].map(hex::encode);
            lines.push(
                json!({"index": index, "kind": "write", "prev": prev_hex, "body": body, "hash": hash_hex}),
            );
            prev = hash;
        }
        tamper(&mut lines);
        let (mut chain, mut head) = (Chain::default(), [0; 32]);
        lines.iter().for_each(|line| chain.extend(&line.to_string(), &mut head).unwrap());
        (chain.hashes.len(), chain.damage)
    }

    #[test]
    fn a_gap_a_changed_body_and_a_broken_link_are_each_located() {
        let damaged = |what: &str| (2, Some(what.to_owned()));
        assert_eq!(read_after(|_| ()), (4, None));
        assert_eq!(read_after(|lines| drop(lines.remove(2))), damaged("has index 3"));
        assert_eq!(
            read_after(|lines| lines[2]["body"] = "ff".into()),
            damaged("has the wrong hash")
        );
        assert_eq!(
            read_after(|lines| lines[2]["prev"] = lines[0]["hash"].clone()),
            damaged("does not name the record before it")
        );
    }
}
