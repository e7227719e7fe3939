//! A revision's `bind`, `peer_port` and `admin_port`, which the node takes up in full with a restart.

use std::net::{SocketAddr, TcpListener};

use qgate_config::Node;

use super::{NAME_TIME_MAX, Supervisor};
use crate::event_loop::Surroundings;
use crate::setup::Setup;
use crate::{Error, peer_port};

/// Fails if the node couldn't restart on `new`. No later revision would then reach it.
pub(super) fn check(running: Option<&Supervisor>, new: &Setup) -> Result<(), Error> {
    let (now, later) = (new.node(), after_restart(new));
    for (port, what) in [(later.peer_port, "peers"), (later.admin_port, "the admin port")] {
        let is_own = running.is_some_and(|node| has(node, port));
        listen(later.listen_address(if is_own { 0 } else { port }), what)?;
    }
    // A host that isn't this machine's may well be translated to the address that it binds.
    if later.bind != now.bind
        && !later.bind.is_unspecified()
        && let Ok(host) = qgate_names::within(&later.address(later.peer_port), NAME_TIME_MAX)
        && host.ip() != later.bind
        // Debian maps a machine's own name to a loopback address, which no other machine dials.
        && (!host.ip().is_loopback() || later.host == host.ip().to_string())
        && TcpListener::bind((host.ip(), 0)).is_ok()
    {
        return Err(Error::BindsElsewhere { bind: later.bind, host: host.ip() });
    }
    Ok(())
}

/// Opens each new port beside the old one, since peers and commands dial it as soon as they have `new`.
pub(super) fn follow(node: &mut Supervisor, new: &Setup) -> Result<(), Error> {
    let port = after_restart(new).peer_port;
    if !node.peer_ports.contains(&port) {
        let listener = listen(new.node().listen_address(port), "peers")?;
        let Surroundings { setup, history, .. } = node.surroundings.clone();
        peer_port::open(listener, setup, node.loops.clone(), history, node.store().clone())?;
        node.peer_ports.push(port);
    }
    let port = after_restart(new).admin_port;
    if !has(node, port) {
        node.admin.serve_too(listen(new.node().listen_address(port), "the admin port")?)?;
        node.admin_ports.push(port);
    }
    Ok(())
}

fn has(node: &Supervisor, port: u16) -> bool {
    node.peer_ports.contains(&port) || node.admin_ports.contains(&port)
}

pub(super) fn listen(address: SocketAddr, what: &str) -> Result<TcpListener, Error> {
    TcpListener::bind(address).map_err(|cause| Error::Listen { address, what: what.into(), cause })
}

fn after_restart(setup: &Setup) -> &Node {
    setup.rules.plant().node(&setup.name).expect("loading checked the name")
}
