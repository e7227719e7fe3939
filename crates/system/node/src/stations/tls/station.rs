//! A TLS connection, as the stream of plain text that a session reads and writes.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::net::Shutdown;
use std::sync::{Arc, Weak};

use qgate_cell::{Instant, Now};
use qgate_station::{Position, Received, Socket, TcpState};
use qgate_types::Carrier;

use super::TlsPort;
use super::peer::Peer;
use super::records::Records;
use crate::stations::arrival;
use crate::stations::stamped::Stamped;
use crate::stations::tcp::TcpSocket;

/// Enough to fill a session's buffer from records of one byte each.
const READS_MAX: usize = 32;
/// After so many sends, the kernel is asked which of them have been acknowledged.
const SENDS_KEPT: usize = 64;

pub(crate) struct TlsStation {
    records: Records,
    peer: Arc<Peer>,
    /// Gone once the plant file takes no more TLS there.
    port: Weak<TlsPort>,
    /// That port has stopped listening during its handshake.
    pub(super) is_void: bool,
    /// What is still read is only counted.
    is_shut: bool,
    /// It waits until the requests that came ahead of it have been read.
    failure: Option<io::Error>,
    /// None of its requests came before this.
    pub(crate) greeted_at: Now,
    /// It answered probes during its handshake until this.
    pub(crate) seen_until: Instant,
    /// How much plain text has been encrypted, and how much of that the station has acknowledged.
    encrypted: u64,
    acknowledged: u64,
    /// The end of it that the socket has yet to take. The session offers that again.
    unsent: usize,
    /// Where each unacknowledged send ends, in the socket's bytes and in the plain text.
    sends: VecDeque<(u64, u64)>,
}

impl TlsStation {
    pub(super) fn new(
        records: Records,
        peer: Arc<Peer>,
        port: Weak<TlsPort>,
        greeted_at: Now,
        seen_until: Instant,
    ) -> Self {
        let (encrypted, acknowledged, unsent, sends) = Default::default();
        Self {
            records,
            peer,
            port,
            is_void: false,
            is_shut: false,
            failure: None,
            greeted_at,
            seen_until,
            encrypted,
            acknowledged,
            unsent,
            sends,
        }
    }

    pub(crate) fn is_at(&self, port: &Arc<TlsPort>) -> bool {
        !self.is_void && self.port.as_ptr() == Arc::as_ptr(port)
    }

    pub(crate) fn tcp(&self) -> &TcpSocket {
        &self.records.tcp
    }

    pub(crate) fn reset_on_close(&mut self) {
        self.records.tcp.reset_on_close();
    }

    /// As [`TcpSocket::shut_down`], after which nothing can be sent.
    pub(crate) fn shut_down(&mut self) {
        self.is_shut = true;
        self.notify_of_close();
        self.records.tcp.shut_down();
    }

    /// rustls sends that alert only once.
    fn notify_of_close(&mut self) {
        if !self.records.tcp.is_reset && self.unsent == 0 {
            self.records.tls.send_close_notify();
            _ = self.records.flush();
        }
    }

    /// Reads until it has `len` bytes of plain text, or the socket has no more.
    fn fill(&mut self, len: usize) -> io::Result<()> {
        for _ in 0..READS_MAX {
            if self.records.plain.len() >= len && !self.records.is_ahead()
                || !self.records.read()?
            {
                return Ok(());
            }
        }
        Err(ErrorKind::InvalidData.into())
    }
}

impl Socket for TlsStation {
    type Probe = qgate_address::Position;

    fn carrier(&self) -> &Carrier {
        &self.peer.carrier
    }

    fn instant(&mut self) -> Instant {
        self.records.tcp.instant()
    }

    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, now: Now) -> io::Result<Received> {
        if self.failure.is_none() {
            self.failure = self.fill(buffer.len()).err();
        }
        if let Some(error) = self.failure.take_if(|_| self.records.plain.is_empty()) {
            return Err(error);
        }
        let Records { ref tcp, ref mut plain, stamp, has_tail, has_ended, .. } = self.records;
        let len = plain.len().min(buffer.len());
        if len == 0 && !has_ended {
            return Err(ErrorKind::WouldBlock.into());
        }
        if has_ended {
            // The loop then hears of TLS's own close as it would of a FIN.
            _ = tcp.stream.shutdown(Shutdown::Read);
        }
        let read = Stamped { len, stamp, may_be_fin: has_tail };
        let received = arrival::STAMPS
            .with_borrow_mut(|it| arrival::date(it, read, buffer.len(), empty_at, now));
        if let Some(why) =
            self.peer.lapse_at(received.time.wall).filter(|_| len > 0 && !self.is_shut)
        {
            self.port.upgrade().inspect(|port| port.note_refusal(self.peer.station, &why));
            return Err(ErrorKind::PermissionDenied.into());
        }
        buffer[..len].copy_from_slice(plain.drain(..len).as_slice());
        Ok(received)
    }

    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        self.records.peek();
        let len = self.records.plain.len().min(buffer.len());
        buffer[..len].copy_from_slice(&self.records.plain[..len]);
        len
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsent == 0 {
            self.unsent = self.records.tls.writer().write(bytes)?;
            self.encrypted += self.unsent as u64;
        }
        assert!(self.unsent <= bytes.len(), "a session takes back nothing that it has framed");
        self.records.flush()?;
        self.sends.push_back((self.records.written, self.encrypted));
        if self.sends.len().is_multiple_of(SENDS_KEPT) {
            self.state();
        }
        // A send that takes less than all promises news of room, which only a full socket gives.
        let taken = std::mem::take(&mut self.unsent);
        match &bytes[taken..] {
            [] => Ok(taken),
            _ if taken == 0 => Err(ErrorKind::WriteZero.into()),
            rest => match self.send(rest) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(taken),
                result => Ok(taken + result?),
            },
        }
    }

    fn acknowledge(&mut self) {
        self.records.tcp.acknowledge();
    }

    fn state(&mut self) -> TcpState {
        let state = self.records.tcp.state();
        while let Some((_, end)) = self.sends.pop_front_if(|it| it.0 <= state.bytes_acknowledged) {
            self.acknowledged = end;
        }
        TcpState { bytes_acknowledged: self.acknowledged, ..state }
    }

    fn unacknowledged(&mut self) -> u64 {
        self.state();
        self.encrypted - self.acknowledged
    }

    fn locate(&mut self) -> io::Result<(Position, Self::Probe)> {
        self.records.tcp.locate()
    }

    fn probe(&mut self, probe: Self::Probe, acknowledges: bool) -> io::Result<()> {
        self.records.tcp.probe(probe, acknowledges)
    }
}

impl Drop for TlsStation {
    fn drop(&mut self) {
        self.notify_of_close();
    }
}
