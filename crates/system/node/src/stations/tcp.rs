//! The system calls on a station's TCP connection.

use std::io::{self, Write};
use std::time::Duration;

use mio::net::TcpStream;
use qgate_cell::{Instant, Now, SocketState};
use qgate_device_io::{tcp_info, unacknowledged_bytes};
use qgate_session::{Position, Received, Socket, TcpState};

use super::arrival;
use crate::clock;

pub(crate) struct TcpSocket {
    pub(super) stream: TcpStream,
    /// Kept from the first probe on, for the options that the handshake has fixed.
    agreed: Option<Box<libc::tcp_info>>,
    is_parked: bool,
}

impl TcpSocket {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self { stream, agreed: None, is_parked: false }
    }

    pub(super) fn park(&mut self) -> io::Result<SocketState> {
        qgate_address::park(&self.stream, &tcp_info(&self.stream))
            .inspect(|_| self.is_parked = true)
    }

    /// Has the connection end with a reset, which empties the station's side too.
    pub(super) fn reset_on_close(&self) {
        if self.is_parked {
            _ = qgate_address::unpark(&self.stream);
        }
        let linger = socket2::SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
        linger.expect("every TCP socket has this option");
    }
}

impl Socket for TcpSocket {
    type Probe = qgate_address::Position;

    fn instant(&mut self) -> Instant {
        clock::instant()
    }

    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, now: Now) -> io::Result<Received> {
        let mut read = || {
            arrival::STAMPS
                .with_borrow_mut(|it| arrival::receive(it, &self.stream, buffer, empty_at, now))
        };
        if self.is_parked { qgate_address::while_unparked(&self.stream, read) } else { read() }
    }

    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        self.stream.peek(buffer).unwrap_or(0)
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn acknowledge(&mut self) {
        // If the connection has broken, the next read says so.
        _ = socket2::SockRef::from(&self.stream).set_tcp_quickack(true);
    }

    fn state(&mut self) -> TcpState {
        const TCP_ESTABLISHED: u8 = 1;
        let info = tcp_info(&self.stream);
        TcpState {
            is_established: info.tcpi_state == TCP_ESTABLISHED,
            is_small_stack: info.tcpi_options == 0,
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            round_trip_min: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
            since_sent: Duration::from_millis(info.tcpi_last_data_sent.into()),
            since_received: Duration::from_millis(info.tcpi_last_data_recv.into()),
            since_acknowledged: Duration::from_millis(info.tcpi_last_ack_recv.into()),
            busy: Duration::from_micros(info.tcpi_busy_time),
            has_received: info.tcpi_data_segs_in > 0,
            has_reordered: info.tcpi_rcv_ooopack > 0,
            has_in_flight: info.tcpi_unacked > 0,
            bare_segments: info.tcpi_segs_in.wrapping_sub(info.tcpi_data_segs_in),
            bytes_acknowledged: info.tcpi_bytes_acked,
            duplicates: info.tcpi_dsack_dups,
            repeats: info.tcpi_total_retrans,
        }
    }

    fn unacknowledged(&mut self) -> u64 {
        unacknowledged_bytes(&self.stream)
    }

    fn locate(&mut self) -> io::Result<(Position, Self::Probe)> {
        if self.is_parked {
            return Err(io::ErrorKind::NotConnected.into());
        }
        let agreed = self.agreed.get_or_insert_with(|| Box::new(tcp_info(&self.stream)));
        let probe = Self::Probe::of(&self.stream, agreed, unacknowledged_bytes(&self.stream))?;
        Ok((Position { expected: probe.expected, announced: probe.announced }, probe))
    }

    fn probe(&mut self, probe: Self::Probe, acknowledges: bool) -> io::Result<()> {
        if acknowledges {
            probe.acknowledge()?;
        }
        probe.probe()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A session compares this count with its own, so the handshake must not be in it.
    #[test]
    fn the_kernel_counts_just_the_acknowledged_bytes_and_keeps_that_through_a_reset() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let station = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut socket = TcpSocket::new(TcpStream::from_std(listener.accept().unwrap().0));
        assert_eq!(socket.send(&[0; 12]).unwrap(), 12);
        while socket.unacknowledged() > 0 {
            std::thread::yield_now();
        }
        socket2::SockRef::from(&station).set_linger(Some(Duration::ZERO)).unwrap();
        drop(station);
        while socket.state().is_established {
            std::thread::yield_now();
        }
        assert_eq!(socket.state().bytes_acknowledged, 12);
    }
}
