//! A [`Network`] of plain sockets, for tests.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::LazyLock;

use qgate_cell::{Instant, Now, SocketState, Stragglers};
use qgate_station::{Position, Received, Socket, TcpState};

use super::Network;

pub(super) struct Loopback;

/// It may have a station, and the bytes which that sends just after the next read.
pub(super) struct Stream(TcpStream, pub(super) Option<(TcpStream, Vec<u8>)>);

pub(super) fn now() -> Now {
    static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    Now { instant: Instant(0) + START.elapsed(), ..Now::default() }
}

impl Network for Loopback {
    type Listener = TcpListener;
    type Socket = Stream;

    fn now(&self) -> Now {
        now()
    }

    fn instant(&self) -> Instant {
        now().instant
    }

    fn add_port(&mut self, listener: &TcpListener, _: usize) -> io::Result<bool> {
        listener.set_nonblocking(true).map(|()| true)
    }

    fn remove_port(&mut self, _: &TcpListener) -> io::Result<()> {
        Ok(())
    }

    fn listen(&mut self, _: &TcpListener) -> io::Result<()> {
        Ok(())
    }

    fn stop_listening(&mut self, _: &TcpListener) {}

    fn accept(&mut self, listener: &TcpListener) -> io::Result<(Stream, SocketAddr)> {
        listener.accept().map(|(stream, station)| (Stream(stream, None), station))
    }

    fn add_socket(&mut self, socket: &mut Stream, _: usize, _: u64) -> io::Result<()> {
        socket.0.set_nonblocking(true)
    }

    fn is_local(_: &Stream, _: SocketAddr) -> io::Result<bool> {
        Ok(true)
    }

    fn reset_on_close(_: &mut Stream) {}

    fn shut_down(socket: &mut Stream) {
        _ = socket.0.shutdown(Shutdown::Both);
    }

    fn park(_: &mut Stream) -> io::Result<SocketState> {
        Err(ErrorKind::Unsupported.into())
    }

    fn inject(_: &mut Stream, _: &Stragglers) -> io::Result<()> {
        unreachable!("it adopts no connection")
    }

    fn adopt(&mut self, _: &TcpListener, _: &SocketState) -> io::Result<Stream> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl Socket for Stream {
    type Probe = ();

    fn instant(&mut self) -> Instant {
        now().instant
    }

    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, time: Now) -> io::Result<Received> {
        let len = self.0.read(buffer);
        if let Some((mut station, mut bytes)) = self.1.take() {
            station.write_all(&bytes)?;
            while self.peek(&mut bytes) < bytes.len() {
                std::thread::yield_now();
            }
        }
        Ok(Received { len: len?, last_byte: empty_at.instant, time })
    }

    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        self.0.peek(buffer).unwrap_or(0)
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn acknowledge(&mut self) {}

    fn state(&mut self) -> TcpState {
        TcpState { is_established: true, ..TcpState::default() }
    }

    fn unacknowledged(&mut self) -> u64 {
        0
    }

    fn locate(&mut self) -> io::Result<(Position, ())> {
        Err(ErrorKind::Unsupported.into())
    }

    fn probe(&mut self, (): (), _: bool) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}
