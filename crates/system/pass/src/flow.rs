//! One passed connection. Nothing reaches its far end before its first lease, not even a handshake.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use qgate_address::Way;
use qgate_cell::{Instant, Now};
use qgate_chain::CloseCause;
use qgate_fence::{Cover, Mark, Route};
use socket2::Socket;

use crate::Surroundings;
use crate::datagrams::Datagrams;
use crate::errand::{Ending, Opening};
use crate::plan::{Device, DoorId, Plan};
use crate::remains::Remains;
use crate::stream::Stream;

/// The most that a packet takes on a cable beyond its payload: Ethernet's preamble, header, tag,
/// checksum and gap, and the headers of IPv6 and of TCP with timestamps.
const PACKET_OVERHEAD_BYTES: u64 = 42 + 40 + 32;

/// Never used twice.
pub(crate) type FlowId = usize;

pub(crate) type Side = usize;
pub(crate) const CALLER: Side = 0;
pub(crate) const CALLED: Side = 1;
pub(crate) const SIDES: [Side; 2] = [CALLER, CALLED];

/// How many of each side's bytes have been sent on.
pub(crate) type Moved = [u64; 2];

pub(crate) enum Progress {
    Waiting,
    Busy,
    EndedBy(Side),
    Silent,
}

pub(crate) struct Flow {
    pub(crate) call: Call,
    /// The caller's connection, or for datagrams the door's own socket.
    near: Arc<Socket>,
    far: Option<Socket>,
    payload: Payload,
    moved: Moved,
    /// The bytes and the packets that [`Self::take_wire_bytes`] has given. The kernel's count wraps.
    charged: (u64, u32),
    /// The end of its lease, or of its wait for the first.
    expires: Instant,
}

/// Who wants to reach what, and how.
pub(crate) struct Call {
    pub(crate) door: DoorId,
    pub(crate) caller: SocketAddr,
    pub(crate) target: SocketAddr,
    pub(crate) device: Arc<Device>,
    /// When the caller's right ends, in microseconds of Unix time.
    pub(crate) until_us: i64,
    pub(crate) path: Path,
}

/// The way to the controller.
pub(crate) struct Path {
    pub(crate) address: IpAddr,
    cover: Cover,
    route: Route,
    interface: Option<std::num::NonZeroU32>,
}

enum Payload {
    Stream(Stream),
    Datagrams(Datagrams),
}

impl Path {
    /// There is none while the fence is down, or while the gate could be taken for the device.
    pub(crate) fn to(
        address: IpAddr,
        Surroundings { addresses, fence, .. }: &Surroundings,
    ) -> Option<Self> {
        let cover = fence.cover(address);
        let route = cover.route();
        let interface = match (addresses.ways().to(address), &route) {
            (Way::None, _) | (_, Route::Unknown | Route::Broken(_)) => return None,
            (Way::Only(isolated), &Route::Fenced(fenced)) if isolated != fenced => return None,
            (Way::Only(interface), _) | (_, &Route::Fenced(interface)) => Some(interface),
            (Way::Any, _) => None,
        };
        Some(Self { address, cover, route, interface })
    }
}

impl Call {
    pub(crate) fn opening(&self, plan: &Plan) -> Opening {
        let DoorId { port, is_outbound, .. } = self.door;
        let (ends, own) = ([self.caller, self.target], self.controllers_side());
        Opening {
            transport: port.transport,
            is_outbound,
            remote: ends[1 - own],
            port: ends[own].port(),
            remote_name: plan.plant.station_name(ends[1 - own].ip()),
            controller: self.device.name.clone(),
        }
    }

    fn controllers_side(&self) -> Side {
        if self.door.is_outbound { CALLER } else { CALLED }
    }

    pub(crate) fn ended_by(&self, side: Side) -> CloseCause {
        if side == self.controllers_side() { CloseCause::Controller } else { CloseCause::Remote }
    }
}

impl Flow {
    pub(crate) fn new(now: Instant, call: Call, near: Arc<Socket>, expires: Instant) -> Self {
        let payload = match call.door.is_tcp() {
            true => Payload::Stream(Stream::default()),
            false => Payload::Datagrams(Datagrams::new(now, call.caller)),
        };
        Self { call, near, far: None, payload, moved: [0; 2], charged: (0, 0), expires }
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.far.is_some()
    }

    pub(crate) fn push_datagram(&mut self, now: Instant, datagram: &[u8]) {
        let Payload::Datagrams(datagrams) = &mut self.payload else {
            unreachable!("it came by UDP")
        };
        datagrams.push(now, datagram);
    }

    /// Takes a lease. The first opens the far socket, which `watch` is then given.
    pub(crate) fn lease(
        &mut self,
        expires: Instant,
        watch: impl FnOnce(&Socket) -> io::Result<()>,
    ) -> io::Result<()> {
        let (Call { door, target, path, .. }, is_first) = (&self.call, self.far.is_none());
        let far = match &mut self.far {
            Some(far) => far,
            none => &*none.insert(door.socket_for(*target, !door.is_outbound)?),
        };
        if let Route::Fenced(_) | Route::FencedLoopback = path.route {
            [&*self.near, far][self.call.controllers_side()].set_mark(mark(expires))?;
        }
        self.expires = expires;
        if is_first {
            if path.interface.is_some() && !door.is_outbound {
                far.bind_device_by_index_v4(path.interface)?; // On Linux this serves IPv6 too.
            }
            match far.connect(&(*target).into()) {
                Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
                _ => watch(far)?,
            }
        }
        Ok(())
    }

    /// What it has put on the controller's cable since the last call.
    pub(crate) fn take_wire_bytes(&mut self) -> u64 {
        let Some(far) = &self.far else { return 0 };
        let packets = match &self.payload {
            Payload::Stream(_) => {
                let info =
                    qgate_device_io::tcp_info([&*self.near, far][self.call.controllers_side()]);
                info.tcpi_segs_in.wrapping_add(info.tcpi_segs_out)
            }
            Payload::Datagrams(datagrams) => datagrams.packets,
        };
        let bytes = self.moved.iter().sum();
        let before = std::mem::replace(&mut self.charged, (bytes, packets));
        bytes - before.0 + u64::from(packets.wrapping_sub(before.1)) * PACKET_OVERHEAD_BYTES
    }

    /// Says why it may not go on, if it may not.
    pub(crate) fn check(&self, now: Now) -> Result<(), CloseCause> {
        let Call { until_us, path, .. } = &self.call;
        if now.wall.0 >= *until_us {
            return Err(CloseCause::Denied);
        } else if now.instant >= self.expires {
            return Err(CloseCause::NoQuorum);
        } else if !path.cover.is(&path.route) {
            return Err(CloseCause::Stopped);
        }
        Ok(())
    }

    /// Moves some bytes, and says whether more are waiting, or why it's over.
    pub(crate) fn advance(&mut self, now: Now, buffer: &mut [u8]) -> Result<bool, CloseCause> {
        self.check(now)?;
        let Call { door, path, .. } = &self.call;
        let Some(far) = &self.far else { return Ok(false) };
        let progress = match &mut self.payload {
            Payload::Stream(stream) => stream.advance([&self.near, far], buffer, &mut self.moved),
            Payload::Datagrams(datagrams) => {
                // Connections with other leases send to their controllers by the same socket.
                if door.is_outbound && matches!(path.route, Route::Fenced(_)) {
                    self.near.set_mark(mark(self.expires)).or(Err(CloseCause::Stopped))?;
                }
                datagrams.advance(now.instant, [&self.near, far], buffer, &mut self.moved)
            }
        };
        match progress {
            Progress::Waiting => Ok(false),
            Progress::Busy => Ok(true),
            Progress::EndedBy(side) => Err(self.call.ended_by(side)),
            Progress::Silent => Err(CloseCause::Idle),
        }
    }

    /// Discards whatever its sockets have yet to send.
    pub(crate) fn close(self, cause: CloseCause) -> (Call, Ending, Option<Remains>) {
        let Self { call, near, far, mut moved, expires, .. } = self;
        moved.rotate_left(call.door.is_outbound.into());
        let remains = far.map(|far| {
            let socket = if call.door.is_outbound { near } else { Arc::new(far) };
            if call.door.is_tcp() {
                // This resets it as a close would.
                _ = rustix::net::connect_unspec(&*socket);
            }
            Remains { socket, expires }
        });
        (call, Ending { cause, bytes: moved }, remains)
    }
}

fn mark(expires: Instant) -> u32 {
    Mark::until(expires.0).bits()
}
