//! The line on virtual time and in-memory sockets. Every run of a test is the same.

mod bus;
mod chaos;
mod clock;
mod deadlines;
mod device;
mod failover;
mod ignored;
mod late_polls;
mod late_replies;
mod lengths;
mod loss;
mod manners;
mod neighbours;
mod network;
mod odd_replies;
mod quirks;
mod readers;
mod recovery;
mod rtu;
mod scans;
mod sequels;
mod slow;
mod slow_units;
mod steady;
mod udp;
mod unanswered;
mod watchdogs;

use std::net::SocketAddr;
use std::time::Duration;

use qgate_config::Controller;

type Rig = crate::rig::Rig<network::Memory>;

const TIMEOUT: Duration = Duration::from_millis(400);

impl Rig {
    fn new(address: SocketAddr, adjust: impl FnOnce(&mut Controller)) -> Self {
        let mut settings =
            Controller { address: address.into(), timeout: TIMEOUT, ..Controller::default() };
        adjust(&mut settings);
        Self::on(network::Memory::default(), settings)
    }

    /// Waits until no reply to an earlier leader is expected any more.
    fn in_step(mut self) -> Self {
        self.run_for(4 * TIMEOUT);
        self
    }
}
