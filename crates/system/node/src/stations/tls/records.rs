//! Takes TLS records to and from a socket, and remembers when the last of them came.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use qgate_chain::WallTime;
use qgate_config::StationTls;
use qgate_station::Socket;
use rustls::{ServerConfig, ServerConnection};

use super::hello;
use crate::stations::stamped::{self, Stamped};
use crate::stations::tcp::TcpSocket;

/// The type, the version and the length.
const HEADER_LEN: usize = 5;
const READ_LEN: usize = 4096;

pub(super) struct Records {
    pub(super) tcp: TcpSocket,
    pub(super) tls: ServerConnection,
    /// It is kept until the first record shows whether the station asks for it.
    with_short_records: Option<Arc<ServerConfig>>,
    /// What has been decrypted, and not handed on.
    pub(super) plain: Vec<u8>,
    /// The start of a record.
    partial: Vec<u8>,
    /// So many bytes have been peeked at and decrypted, and still lie in the socket.
    ahead: usize,
    /// When the last byte came that has been read.
    pub(super) stamp: Option<WallTime>,
    /// Whether that may be the time of something that came behind the last plain text.
    pub(super) has_tail: bool,
    /// The last record had plain text.
    ends_in_text: bool,
    /// The station has closed its side, by TLS or by TCP.
    pub(super) has_ended: bool,
    /// How many bytes the socket has taken.
    pub(super) written: u64,
}

impl Records {
    pub(super) fn new(tcp: TcpSocket, tls: &StationTls) -> io::Result<Self> {
        Ok(Self {
            tcp,
            tls: ServerConnection::new(tls.server.clone()).map_err(io::Error::other)?,
            with_short_records: Some(tls.server_with_short_records.clone()),
            plain: Vec::new(),
            partial: Vec::new(),
            ahead: 0,
            stamp: None,
            has_tail: true,
            ends_in_text: false,
            has_ended: false,
            written: 0,
        })
    }

    /// Reads once, and says whether the socket may have more.
    pub(super) fn read(&mut self) -> io::Result<bool> {
        let mut buffer = [0; READ_LEN];
        let Stamped { len, stamp, may_be_fin } = match stamped::read(&self.tcp.stream, &mut buffer)
        {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            result => result?,
        };
        if len == 0 {
            self.has_ended = true;
            return Ok(false);
        }
        let known = self.ahead.min(len);
        self.ahead -= known;
        if known > 0 {
            // It repeats any error that the peek has met.
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
        self.decrypt(&buffer[known..len])?;
        let is_full = len == buffer.len();
        self.has_tail = is_full || may_be_fin || !self.partial.is_empty() || !self.ends_in_text;
        self.stamp = stamp;
        Ok(is_full)
    }

    /// Decrypts what lies in the socket, but leaves it there, or the loop would get no news of it.
    pub(super) fn peek(&mut self) {
        let mut buffer = [0; READ_LEN];
        let len = self.tcp.peek(&mut buffer);
        if let Some(new) = buffer.get(self.ahead..len) {
            self.ahead = len;
            _ = self.decrypt(new);
        }
    }

    /// Whether a peek has decrypted what no read has dated yet.
    pub(super) fn is_ahead(&self) -> bool {
        self.ahead > 0
    }

    /// Sends all that has been encrypted, or fails with [`ErrorKind::WouldBlock`].
    pub(super) fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.written += self.tls.write_tls(&mut self.tcp.stream)? as u64;
        }
        Ok(())
    }

    /// Goes record by record, since rustls doesn't say which of its input a text came from.
    fn decrypt(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.partial.extend_from_slice(bytes);
        let mut rest = &self.partial[..];
        while let [kind, _, _, high, low, ..] = *rest {
            let len = HEADER_LEN + usize::from(u16::from_be_bytes([high, low]));
            // What is no TLS at all must be refused without a wait for more.
            let len = if (20..=23).contains(&kind) { len } else { HEADER_LEN };
            let Some(mut record) = rest.split_off(..len) else { break };
            if let Some(config) = self.with_short_records.take()
                && hello::asks_for_short_records(record)
            {
                self.tls = ServerConnection::new(config).map_err(io::Error::other)?;
            }
            self.ends_in_text = false;
            while !record.is_empty() && !self.has_ended {
                self.tls.read_tls(&mut record)?;
                let state = self.tls.process_new_packets().map_err(io::Error::other)?;
                let start = self.plain.len();
                self.plain.resize(start + state.plaintext_bytes_to_read(), 0);
                self.tls.reader().read_exact(&mut self.plain[start..])?;
                (self.ends_in_text, self.has_ended) =
                    (self.plain.len() > start, state.peer_has_closed());
            }
        }
        self.partial.drain(..self.partial.len() - rest.len());
        Ok(())
    }
}
