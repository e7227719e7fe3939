//! Shows that a node can do its part in a step of a move, before a sound node is taken out for it.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use qgate_audit::Source;
use qgate_durable as durable;
use qgate_priority::channel::channel;
use qgate_store::Store;

use crate::setup::Setup;
use crate::transport::handshake::{self, Purpose};

const TEST_FILE: &str = "flush-test";
/// The command gives a whole order 5 s.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(3);

/// Fails unless the node can flush to `data` and connect to each of `peers`.
pub(crate) fn prove(setup: &Setup, data: &Path, peers: &[String]) -> Result<(), String> {
    flush_in_time(data).map_err(|error| format!("its disk takes no write: {error}"))?;
    peers.iter().try_for_each(|peer| {
        let link = handshake::connect(setup, peer, Purpose::History);
        link.map(drop).map_err(|error| format!("it gets no link to {peer}: {error}"))
    })
}

/// The length and the tag of the node's copy of a chain, if it has one. A damaged one may
/// hide records that the cell went on without.
pub(crate) fn end_of_copy(store: &Store, cell: &str) -> Result<Option<(u64, u64)>, String> {
    let source = Source::of_store(store).map_err(|error| error.to_string())?;
    if !source.cells().iter().any(|it| it == cell) {
        return Ok(None);
    }
    let chain = source.chain(cell).ok().filter(|chain| chain.damage().is_none());
    let chain = chain.ok_or_else(|| {
        format!(
            "its old copy of the cell is damaged, and can't be compared with the chain; stop the \
             node, move history/{cell} out of its data folder, keep that, and start it"
        )
    })?;
    Ok(chain.tag_at(chain.range().end).map(|tag| (chain.range().end, tag)))
}

/// Fails if a node with such a copy would halt beside this one.
pub(crate) fn compare_copy(store: &Store, cell: &str, len: u64, tag: u64) -> Result<(), String> {
    // A copy that can't be read shows nothing.
    let Ok(chain) = Source::of_store(store).and_then(|it| it.chain(cell)) else { return Ok(()) };
    let is_beyond = len > chain.range().end && chain.damage().is_none();
    match is_beyond || chain.tag_at(len).is_some_and(|own| own != tag) {
        true => Err(format!("its chain doesn't begin with those {len} records")),
        false => Ok(()),
    }
}

/// The log of a quiet cell shows nothing of a disk that has hung.
fn flush_in_time(data: &Path) -> io::Result<()> {
    let (path, (done, result)) = (data.join(TEST_FILE), channel());
    let flush = move || {
        durable::replace(&path, durable::ORDINARY, |file| file.write_all(b"flushed\n"))?;
        durable::if_present(fs::remove_file(&path)).map(drop)
    };
    thread::Builder::new().name("qgate-flush-test".into()).spawn(move || done.send(flush()))?;
    result.recv_timeout(FLUSH_TIME_MAX).unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
}
