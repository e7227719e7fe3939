//! The other nodes: whether they answer, how soon, and with the right key.

use std::io;
use std::time::{Duration, Instant};

use qgate_config::{Node, Plant, Tls};
use rayon::prelude::*;

use crate::finding::{Finding, Verdict};
use crate::network::connect;

const REFUSAL_WAIT: Duration = Duration::from_millis(500);

pub(crate) fn examine(plant: &Plant, node: &Node, tls: &Tls) -> Vec<Finding> {
    let peers: Vec<_> = plant.peers_of(&node.name).collect();
    peers.into_par_iter().map(|peer| examine_peer(peer, tls, plant.deadline)).collect()
}

fn examine_peer(peer: &Node, tls: &Tls, deadline: Duration) -> Finding {
    let (subject, address) = (format!("peer {}", peer.name), peer.address(peer.peer_port));
    let error = match handshake(peer, tls) {
        // A relayed write crosses the network to the leader, to a follower and back.
        Ok(round_trip) => {
            let (step, cure) = ("the keys match, and two round trips take", "move it closer");
            return Finding::timed(&subject, step, 2 * round_trip, deadline, cure);
        }
        Err(error) => error,
    };
    let (verdict, detail) = match error.kind() {
        io::ErrorKind::ConnectionRefused => {
            (Verdict::Warn, format!("its machine answers, but not on {address}; start the node"))
        }
        io::ErrorKind::InvalidData => (
            Verdict::Fail,
            format!("{address} has other keys ({error}); bring it these with `qgate apply`"),
        ),
        _ => (Verdict::Fail, format!("can't reach {address}: {error}; check routes and firewalls")),
    };
    Finding::new(verdict, &subject, detail)
}

/// Returns the round trip of the TCP handshake, which involves no work by the peer's process.
fn handshake(peer: &Node, tls: &Tls) -> io::Result<Duration> {
    let resolved = peer.address(peer.peer_port).resolve()?.into();
    let start = Instant::now();
    let mut stream = connect(&resolved)?;
    let round_trip = start.elapsed();
    let mut connection = tls.connect(&peer.name).map_err(io::Error::other)?;
    connection.complete_io(&mut stream)?;

    // In TLS 1.3 the client finishes first, and hears only afterwards that its key was refused.
    stream.set_read_timeout(Some(REFUSAL_WAIT + round_trip))?;
    match connection.complete_io(&mut stream) {
        Err(refusal) if refusal.kind() == io::ErrorKind::InvalidData => Err(refusal),
        _ => Ok(round_trip),
    }
}
