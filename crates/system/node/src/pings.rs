//! Asks whether another machine can be reached, by starting a TCP handshake with it.
//!
//! Its kernel answers with a SYN-ACK or a reset even if the process there is paused or dead. A
//! firewall can send the same reset, even on this machine, so after a refusal the other must also
//! answer an echo request.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use qgate_cell::Instant;
use slab::Slab;
use socket2::Socket;

use crate::echo;
use crate::source::EventSource;
use crate::transport::handshake;

/// The pings that await an answer.
pub(crate) struct Pings {
    registry: Registry,
    pending: Slab<OpenPing>,
}

struct OpenPing {
    socket: Socket,
    sent_at: Instant,
    stage: Stage,
}

enum Stage {
    Handshake { own: IpAddr, to: IpAddr },
    Echo,
}

impl Pings {
    pub(crate) fn new(registry: Registry) -> Self {
        Self { registry, pending: Slab::new() }
    }

    /// Sends a ping from the node's `own` address. One that can't be sent is never answered.
    pub(crate) fn send(&mut self, own: IpAddr, to: SocketAddr, sent_at: Instant) {
        if let Ok(socket) = connect(own, to) {
            let stage = Stage::Handshake { own, to: to.ip().to_canonical() };
            self.watch(OpenPing { socket, sent_at, stage }, Interest::WRITABLE);
        }
    }

    /// Takes an event of a ping's socket, and says whether its machine has now answered it.
    pub(crate) fn is_answered(&mut self, slot: usize) -> bool {
        let Some(&OpenPing { ref socket, sent_at, ref stage }) = self.pending.get(slot) else {
            return false;
        };
        let &Stage::Handshake { own, to } = stage else {
            return echo::has_reply(socket, sent_at.0) && self.pending.try_remove(slot).is_some();
        };
        let answer = answer_to(&self.pending.remove(slot).socket);
        if answer != Some(Answer::Refused) {
            return answer.is_some();
        }
        // A node without privileges can't ask, and needn't if the peer shares its kernel.
        let Ok(socket) = echo::request(own, to, sent_at.0) else {
            return qgate_netlink::stays_on_loopback(to);
        };
        self.watch(OpenPing { socket, sent_at, stage: Stage::Echo }, Interest::READABLE);
        false
    }

    /// Gives up on the pings that left before `moment`.
    pub(crate) fn forget_before(&mut self, moment: Instant) {
        self.pending.retain(|_, pending| pending.sent_at >= moment);
    }

    fn watch(&mut self, pending: OpenPing, interest: Interest) {
        let token = EventSource::Ping(self.pending.vacant_key()).into();
        let source = &mut SourceFd(&pending.socket.as_raw_fd());
        if self.registry.register(source, token, interest).is_ok() {
            self.pending.insert(pending);
        }
    }
}

#[derive(PartialEq)]
enum Answer {
    Accepted,
    Refused,
}

/// The answer to a handshake that [`connect`] began, if one has come.
fn answer_to(socket: &Socket) -> Option<Answer> {
    match socket.take_error().ok()? {
        None => socket.peer_addr().is_ok().then_some(Answer::Accepted),
        Some(error) => {
            (error.kind() == io::ErrorKind::ConnectionRefused).then_some(Answer::Refused)
        }
    }
}

/// Begins a handshake that will never be finished.
fn connect(own: IpAddr, to: SocketAddr) -> io::Result<Socket> {
    let socket = handshake::socket(own, to)?;
    socket.set_nonblocking(true)?;
    // A reset takes the place of the last ACK, so pings can't fill a paused peer's accept queue.
    socket.set_tcp_quickack(false)?;
    socket.set_linger(Some(Duration::ZERO))?;
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpListener};

    use mio::{Events, Poll};
    use qgate_netlab::Host;

    use super::*;

    fn peer_answers(to: SocketAddr) -> bool {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let mut pings = Pings::new(poll.registry().try_clone().unwrap());
        pings.send(Ipv4Addr::UNSPECIFIED.into(), to, Instant(7));
        loop {
            poll.poll(&mut events, Some(Duration::from_secs(2))).unwrap();
            if events.is_empty() || pings.is_answered(0) {
                return !events.is_empty();
            }
        }
    }

    #[test]
    fn a_kernel_answers_for_a_process_that_is_stuck_or_gone() {
        let stuck = TcpListener::bind("127.0.0.1:0").unwrap();
        let gone = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        assert!(peer_answers(stuck.local_addr().unwrap()) && peer_answers(gone));
    }

    #[test]
    #[ignore = "needs root, ip and nft"]
    fn a_firewall_does_not_answer_for_a_peer() {
        let (node, _peer) = Host::pair();
        let answers = |to: &str| node.run(|| peer_answers(to.parse().unwrap()));
        for group_range in ["1 0", "0 0"] {
            node.sh(&format!("echo {group_range} > /proc/sys/net/ipv4/ping_group_range"));
            assert!(answers("10.0.0.2:7400") && answers("[fd00::2]:7400"));
        }
        for refusal in ["reject", "reject with tcp reset"] {
            node.sh(&format!(
                "nft flush ruleset; nft 'table inet t {{ chain c {{ type filter hook output priority 0;
                    tcp dport 7400 {refusal}; icmp type echo-request drop; }}; }}'"
            ));
            assert!(!answers("10.0.0.2:7400"), "{refusal}");
        }
    }
}
