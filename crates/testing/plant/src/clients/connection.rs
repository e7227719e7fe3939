//! A blocking connection with one request outstanding, as Modbus libraries make it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use qgate_modbus::Frame;

use crate::stations::CONNECT_TIMEOUT;
use crate::traffic::UNIT;

/// Dropping it closes it in the ordinary way, so its kernel goes on delivering what was sent.
pub(super) struct Connection {
    stream: TcpStream,
    port: u16,
    input: Vec<u8>,
    /// The transaction id of its first request.
    first_transaction: Option<u16>,
}

impl Connection {
    pub(super) fn open(address: SocketAddr) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
        stream.set_nodelay(true)?;
        Ok(Self {
            port: stream.local_addr()?.port(),
            stream,
            input: Vec::new(),
            first_transaction: None,
        })
    }

    /// Its own, by which the log names it.
    pub(super) fn port(&self) -> u16 {
        self.port
    }

    pub(super) fn first_transaction(&self) -> Option<u16> {
        self.first_transaction
    }

    pub(super) fn send(&mut self, transaction: u16, pdu: &[u8]) -> io::Result<()> {
        self.first_transaction.get_or_insert(transaction);
        let mut bytes = Vec::new();
        Frame { transaction, unit: UNIT, pdu }.encode(&mut bytes);
        self.stream.write_all(&bytes)
    }

    pub(super) fn half_close(&self) -> io::Result<()> {
        self.stream.shutdown(Shutdown::Write)
    }

    /// Waits for the PDU that answers `transaction`, and skips answers to earlier requests.
    ///
    /// The error's kind is `WouldBlock` after the timeout, and `InvalidData` for a wrong frame.
    pub(super) fn receive(&mut self, transaction: u16, timeout: Duration) -> io::Result<Vec<u8>> {
        let (until, mut buffer) = (Instant::now() + timeout, [0; 1024]);
        loop {
            while let Some(frame) = Frame::parse(&self.input).map_err(|_| ErrorKind::InvalidData)? {
                if frame.unit != UNIT {
                    return Err(ErrorKind::InvalidData.into());
                }
                let answer = (frame.transaction == transaction).then(|| frame.pdu.to_vec());
                self.input.drain(..frame.wire_len());
                if let Some(answer) = answer {
                    return Ok(answer);
                }
            }
            let left = until.saturating_duration_since(Instant::now());
            self.stream.set_read_timeout(Some(left.max(Duration::from_micros(1))))?;
            match self.stream.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(len) => self.input.extend_from_slice(&buffer[..len]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}
