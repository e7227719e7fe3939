//! The evidence against a second chain that a roster can't give.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, iter, thread};

use qgate_config::keys::{Placement, Roster};
use qgate_config::{Address, Plant, Tls};
use qgate_durable::if_present;
use qgate_history::Snapshot;
use qgate_priority::channel::channel;
use rustls::ClientConnection;

use crate::Error;
use crate::setup::Setup;
use crate::transport::handshake::{self, Inbound, Purpose};

/// How long each step of a look at a former address may take.
const STEP_TIME_MAX: Duration = Duration::from_secs(1);
/// Far more than the roster of the largest plant.
const ROSTER_BYTES_MAX: u64 = 64 << 20;

/// A folder from a release without rosters knows its cells' nodes by their signatures.
pub(crate) fn check_signers(plant: &Plant, node: &str, data: &Path) -> Result<(), Error> {
    if Roster::load(data)?.is_some() {
        return Ok(());
    }
    for cell in plant.cells_of(node) {
        // The store reports a history that can't be read.
        let Ok(history) = Snapshot::open(&qgate_store::history_of(data, &cell.name)) else {
            continue;
        };
        let mut heads = history.newest_heads().to_vec();
        heads.sort_by_key(|head| head.len);
        let newest = heads.into_iter().rev().take(cell.nodes.len());
        if let Some(signer) = newest.map(|head| head.node).find(|node| !cell.nodes.contains(node)) {
            return Err(Error::SignerMissing { cell: cell.name.clone(), signer });
        }
    }
    Ok(())
}

/// Whether an operator has copied histories into a new folder. A cell that was left out of that
/// may well have had a chain too.
pub(crate) fn is_restored(data: &Path) -> io::Result<bool> {
    let histories = if_present(fs::read_dir(data.join("history")))?;
    Ok(histories.is_some_and(|mut cells| cells.next().is_some()) && !data.join("log").exists())
}

/// Fetches another node's roster, if it answers.
pub(crate) fn ask(setup: &Setup, node: &str) -> Option<Roster> {
    let stream = handshake::connect(setup, node, Purpose::Roster).ok()?;
    stream.sock.set_read_timeout(Some(STEP_TIME_MAX)).ok()?;
    let mut text = String::new();
    // TLS fails this unless the sender has said that the text is whole.
    stream.take(ROSTER_BYTES_MAX).read_to_string(&mut text).ok()?;
    Roster::from_text(&text)
}

/// Where a cell is by the roster of this node or of another, if one bears out the `claimed` place.
/// An operator's files are no evidence.
pub(crate) fn confirm(setup: &Arc<Setup>, cell: &str, claimed: &Placement) -> Option<Placement> {
    let own = setup.roster.placement(cell)?;
    if own.since >= claimed.since {
        return Some(own.clone());
    }
    let mut nodes = BTreeSet::from_iter(claimed.nodes.iter().chain(&own.nodes));
    nodes.extend(claimed.former.keys().filter(|node| setup.plant.node(node).is_some()));
    let (answer, answers) = channel();
    // A paused node must not hold up the step of a move.
    for node in nodes.into_iter().filter(|node| **node != setup.name) {
        let (setup, node, answer) = (setup.clone(), node.clone(), answer.clone());
        let asker = thread::Builder::new().name("qgate-roster".into());
        asker.spawn(move || _ = answer.send(ask(&setup, &node))).ok()?;
    }
    drop(answer);
    let mut rosters = iter::from_fn(|| answers.recv_timeout(STEP_TIME_MAX).ok()).flatten();
    rosters.find_map(|it| it.placement(cell).filter(|it| it.since >= claimed.since).cloned())
}

/// Answers [`ask`].
pub(crate) fn tell(setup: &Setup, mut stream: Inbound) -> io::Result<()> {
    stream.write_all(setup.roster.to_text(setup.keys.plant_id()).as_bytes())?;
    stream.conn.send_close_notify();
    stream.flush()
}

/// A node that was installed afresh may have been given the bundle from before a move, and so may
/// the others that held the cell then. A cell that was forgotten may have begun again elsewhere.
/// The nodes that the file names for it know better.
pub(crate) fn learn_of_moves(mut setup: Setup, data: &Path) -> Result<Setup, Error> {
    let is_afresh = Roster::load(data)?.is_none();
    let unsure = setup.own_moves().filter(|it| is_afresh || setup.contested.contains(&it.cell));
    let new = unsure.flat_map(|it| it.to.iter().filter(|node| !it.from.contains(node)));
    for node in BTreeSet::from_iter(new.cloned()) {
        if let Some(theirs) = ask(&setup, &node) {
            setup.hear(&node, &theirs);
        }
    }
    setup.placed()
}

/// Three new machines under the old names would begin a chain of their own. So a node on a new
/// folder first makes sure that its key isn't in use where it used to be.
pub(crate) fn check_former_addresses(setup: &Setup, data: &Path) -> Result<(), Error> {
    if Roster::load(data)?.is_some() {
        return Ok(());
    }
    let mut former = setup.roster.addresses_of(&setup.name).iter().rev().skip(1);
    // A node that is paused or busy accepts the connection, and says nothing.
    let is_silent = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
    match former.find(|address| meet_self(setup, address).err().is_none_or(is_silent)) {
        Some(address) => Err(Error::RunsElsewhere(address.clone())),
        None => Ok(()),
    }
}

/// Succeeds if something at `address` proves that it has this node's key.
fn meet_self(setup: &Setup, address: &Address) -> io::Result<()> {
    // The far end will refuse its own key, but only after it has proved it.
    let mut config = Tls::anonymous_client_config(&setup.keys, &setup.name);
    let identity = &setup.tls.client_config(&setup.name).client_auth_cert_resolver;
    config.client_auth_cert_resolver = identity.clone();
    let address = address.resolve()?;
    let mut tls =
        ClientConnection::new(config.into(), address.ip().into()).map_err(io::Error::other)?;
    let mut socket = TcpStream::connect_timeout(&address, STEP_TIME_MAX)?;
    socket.set_read_timeout(Some(STEP_TIME_MAX))?;
    while tls.is_handshaking() {
        tls.complete_io(&mut socket)?;
    }
    Ok(())
}
