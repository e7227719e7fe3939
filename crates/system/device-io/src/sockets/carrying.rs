//! Carries a connection from the cell's source address to another node, as the stations' are carried.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_cell::SocketState;
use qgate_device::{DialError, SocketId, SocketPath, Sockets};

use super::{Aim, TcpSockets};
use crate::sys;

/// `TCP_ESTABLISHED`
const ESTABLISHED: u8 = 1;

impl TcpSockets {
    pub(super) fn try_park(&mut self, id: SocketId) -> io::Result<SocketState> {
        let open = self.get_mut(id);
        // The device would otherwise repeat its last answer, perhaps before the successor is ready.
        _ = socket2::SockRef::from(&open.stream).set_tcp_quickack(true);
        let state = qgate_address::park(&open.stream, &sys::tcp_info(&open.stream))?;
        // The kernel has acknowledged what is unread, so the device would never send it again.
        let is_whole = sys::tcp_info(&open.stream).tcpi_state == ESTABLISHED
            && rustix::io::ioctl_fionread(&open.stream) == Ok(0)
            && state.unacknowledged.is_empty();
        if !is_whole {
            qgate_address::unpark(&open.stream)?;
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        open.is_silenced = true;
        Ok(state)
    }

    pub(super) fn try_adopt(
        &mut self,
        id: SocketId,
        source: SocketAddr,
        state: &SocketState,
        round_trip: Duration,
    ) -> Result<SocketPath, DialError> {
        let aim = self.aim()?;
        if aim.address != state.station {
            return Err(DialError::Failed(io::ErrorKind::NotConnected.into()));
        }
        let (stream, retransmit_after) = self.restore(&aim, source, state)?;
        let path = SocketPath { source, guard: aim.guard, retransmit_after };
        self.keep(id, stream, aim, true)?;
        self.get_mut(id).round_trip = round_trip;
        self.is_established(id).inspect_err(|_| self.close(id))?;
        Ok(path)
    }

    /// Makes the socket of a parked connection.
    pub(super) fn restore(
        &self,
        aim: &Aim,
        source: SocketAddr,
        state: &SocketState,
    ) -> io::Result<(TcpStream, Option<Duration>)> {
        let (socket, retransmit_after) = self.socket_for(aim)?;
        socket.set_ip_transparent_v4(true)?;
        let socket = qgate_address::adopt_on(socket, source, state)?;
        Ok((TcpStream::from_std(socket.into()), retransmit_after))
    }
}
