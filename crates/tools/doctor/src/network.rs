//! Connections that don't wait for long.

use std::io;
use std::net::TcpStream;
use std::time::Duration;

use qgate_config::{Address, Node};

pub(crate) const NETWORK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn connect(address: &Address) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address.resolve()?, NETWORK_TIMEOUT)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(NETWORK_TIMEOUT))?;
    Ok(stream)
}

/// Whether `node` listens for its peers.
pub(crate) fn is_running(node: &Node) -> bool {
    connect(&node.address(node.peer_port)).is_ok()
}

/// Runs `work` on many threads, since most of its time goes in waiting for the network.
pub(crate) fn in_parallel<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(32).build().expect("threads start").install(work)
}
