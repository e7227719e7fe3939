//! A UDP socket to a controller, as the stream of bytes that a line reads and writes.

use std::io::{self, ErrorKind, Read};
use std::net::SocketAddr;
use std::num::NonZeroU32;

use qgate_cell::Instant;
use qgate_fence::Route;
use qgate_modbus::{FRAME_LEN_MAX, Frame, Length};
use socket2::{Domain, Socket, Type};

use crate::sockets::PRIORITY_INTERACTIVE;

/// One request is in flight at a time, so a read that finds more answers than this has met a flood.
const DATAGRAMS_MAX: usize = 64;

pub(crate) struct UdpLink {
    pub(crate) socket: Socket,
    pub(crate) route: Route,
    /// When the last send began.
    pub(crate) sent_at: Option<Instant>,
    pub(crate) has_been_answered: bool,
    /// What has left the kernel and not reached the line.
    unread: Vec<u8>,
}

impl UdpLink {
    /// Takes a new port, so that no answer to an earlier socket can come to this one.
    pub(crate) fn open(
        to: SocketAddr,
        route: Route,
        interface: Option<NonZeroU32>,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(to), Type::DGRAM.nonblocking(), None)?;
        socket.set_priority(PRIORITY_INTERACTIVE)?;
        if interface.is_some() {
            socket.bind_device_by_index_v4(interface)?; // On Linux this serves IPv6 too.
        }
        socket.connect(&to.into())?;
        // At a closed port of this machine it can draw that very port. A write would then confirm itself.
        if socket.local_addr()?.as_socket() == Some(to) {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        Ok(Self { socket, route, sent_at: None, has_been_answered: false, unread: Vec::new() })
    }

    /// A datagram keeps the mark that its socket has now, also while it waits for ARP.
    pub(crate) fn send(&mut self, now: Instant, frame: &[u8]) -> io::Result<usize> {
        self.socket.send(frame).inspect(|_| self.sent_at = Some(now)).map_err(explain)
    }

    /// Reads into the spare capacity of `input`. It leaves some only if the socket is then empty.
    pub(crate) fn receive(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        let mut buffer = [0; FRAME_LEN_MAX];
        for count in 0.. {
            match self.socket.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(explain(error)),
                Ok(_) if count == DATAGRAMS_MAX => {
                    return Err(io::Error::other("it floods this node"));
                }
                Ok(len) => frame_in(&buffer[..len])?.encode(&mut self.unread),
            }
        }
        let len = self.unread.len().min(input.capacity() - input.len());
        if len == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        input.extend(self.unread.drain(..len));
        Ok(len)
    }
}

/// A datagram's frame, without any padding. Part of one would join up with the next datagram.
///
/// Devices misstate the length in the header, so that counts only if the datagram bears it out.
fn frame_in(datagram: &[u8]) -> io::Result<Frame<'_>> {
    let find = || {
        let (&[high, low, 0, 0, _, _, unit], rest) = datagram.split_first_chunk()? else {
            return None;
        };
        let stated = Frame::parse_long(datagram).ok().flatten().map(|it| it.pdu);
        let pdu = match Length::of_reply(rest) {
            Length::Known(len) => stated.filter(|it| it.len() >= len).or(rest.get(..len))?,
            Length::Open => stated?,
            Length::Incomplete => return None,
        };
        Some(Frame { transaction: u16::from_be_bytes([high, low]), unit, pdu })
    };
    find().ok_or_else(|| io::Error::other("it sent a datagram that is no whole Modbus TCP frame"))
}

fn explain(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::ConnectionRefused => {
            io::Error::other("nothing listens on its UDP port; check address and protocol")
        }
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_reply_passes_whatever_length_it_states_and_a_part_of_one_never() {
        for pdu in [&[3, 4, 0, 1, 0, 2][..], &[6, 0, 1, 0, 2], &[0x86, 2]] {
            for stated in 0..12 {
                let datagram = [&[0, 9, 0, 0, 0, stated, 1], pdu].concat();
                assert_eq!(frame_in(&datagram).unwrap(), Frame { transaction: 9, unit: 1, pdu });
                assert!(frame_in(&datagram[..datagram.len() - 1]).is_err());
            }
        }
    }
}
