//! The line on virtual time and in-memory sockets. Every run of a test is the same.

mod chaos;
mod clock;
mod deadlines;
mod device;
mod failover;
mod lengths;
mod network;
mod quirks;
mod rtu;
mod slow;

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
}
