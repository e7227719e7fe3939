//! One connection, from its accept until its station has proved a certificate or been refused.

use std::io::{ErrorKind, Read};
use std::net::{Shutdown, SocketAddr};
use std::sync::{Arc, Weak};

use qgate_cell::{Instant, Now};
use qgate_config::StationTls;
use qgate_station::Socket;

use super::TlsPort;
use super::peer::Refusal;
use super::records::Records;

pub(super) struct Handshake {
    pub(super) records: Records,
    pub(super) station: SocketAddr,
    pub(super) port: Weak<TlsPort>,
    /// [`TlsPort::stops`] and the certificates, when it was accepted.
    pub(super) stops: u64,
    pub(super) tls: Arc<StationTls>,
    pub(super) accepted_at: Instant,
    /// All that is unread came after this.
    pub(super) empty_at: Now,
    pub(super) vigil: super::vigil::Vigil,
    pub(super) is_readable: bool,
    /// It has been sent an alert, which a reset could destroy. So it stays until the station closes.
    pub(super) is_refused: bool,
}

pub(super) enum Stage {
    UnderWay,
    Proved,
    Over,
}

impl Handshake {
    /// Reads once, and answers. This is where the signatures are made and checked.
    pub(super) fn advance(&mut self) -> Stage {
        if self.is_refused {
            return self.linger();
        }
        let result = self.records.read();
        // A flight fits any socket's buffer.
        match result.and_then(|has_more| self.records.flush().map(|()| has_more)) {
            Ok(_) if !self.records.tls.is_handshaking() => {
                // Nagle's algorithm may be holding the first request back.
                self.records.tcp.acknowledge();
                return Stage::Proved;
            }
            // Its station has proved itself and sent a request, whatever has followed that.
            Err(_) if !self.records.plain.is_empty() => return Stage::Proved,
            // Health checks connect and hang up.
            Ok(_) if self.records.has_ended => return Stage::Over,
            Ok(has_more) => self.is_readable = has_more,
            Err(error) if error.raw_os_error().is_some() => return Stage::Over,
            Err(error) => {
                _ = self.records.flush();
                _ = self.records.tcp.stream.shutdown(Shutdown::Write);
                self.refuse(&error.into());
            }
        }
        Stage::UnderWay
    }

    /// Whether its station has had the node's flight, and so may have sent a request already.
    pub(super) fn is_urgent(&self) -> bool {
        self.records.written > 0
    }

    pub(super) fn refuse(&mut self, why: &Refusal) {
        if !std::mem::replace(&mut self.is_refused, true) {
            self.port.upgrade().inspect(|port| port.note_refusal(self.station, why));
        }
    }

    fn linger(&mut self) -> Stage {
        match self.records.tcp.stream.read(&mut [0; 4096]) {
            Ok(1..) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
            _ => return Stage::Over,
        }
        Stage::UnderWay
    }
}
