//! Opens and shuts the doors, and decides who comes in.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::unix::SourceFd;
use qgate_address::{Attempt, Obstacle};
use qgate_chain::CloseCause;
use rustix::net::{RecvFlags, recvfrom};
use socket2::Socket;

use super::{Service, watch};
use crate::flow::{Call, Flow, FlowId, Path};
use crate::now;
use crate::plan::{BACKLOG, DoorId, Plan};

/// After this many, a door waits until the others have had their turn.
const READS_PER_TURN: usize = 16;

impl Service {
    pub(super) fn set_plan(&mut self, plan: Plan) {
        for socket in self.plan.sockets.values() {
            _ = self.poll.registry().deregister(&mut SourceFd(&socket.as_raw_fd()));
        }
        self.doors.clear();
        for (&door, socket) in &plan.sockets {
            self.last_number += 1;
            self.doors.insert(self.last_number, door);
            if let Err(error) = watch(&self.poll, socket, self.last_number) {
                tracing::error!("can't watch {} of {}: {error}", door.port, door.host);
            }
            // This has its names looked up before the first connection comes.
            self.places.may_take_modbus(&plan.plant, door.address());
        }
        for Flow { call, .. } in self.flows.values_mut() {
            let right = plan.right(call.door, call.caller.ip());
            let right = right.filter(|(device, _)| device.cell == call.device.cell);
            right.inspect(|it| call.device = it.0.clone());
            call.until_us = right.map_or(i64::MIN, |(_, until_us)| until_us);
        }
        self.plan = plan;
        let time_us = (self.surroundings.time)().0;
        self.close_where(CloseCause::Denied, |it, call| {
            time_us >= call.until_us || !it.has_way(call)
        });
        self.follow_addresses();
    }

    /// Whether a new call would go where this one does.
    pub(super) fn has_way(&self, call: &Call) -> bool {
        let way = self.plan.way(&self.places, (call.door, &call.device), call.caller);
        way == Some((call.path.address, call.target))
    }

    pub(super) fn follow_addresses(&mut self) {
        self.close_where(CloseCause::Stopped, |it, call| {
            !it.addresses.state(call.device.floating).is_held()
        });
        let inbound = self.plan.sockets.iter().filter(|(it, _)| it.is_tcp() && !it.is_outbound);
        for (door, socket) in inbound {
            // A handshake would confirm the station's ARP entry for a node that has lost the address.
            let done = match (self.addresses.state(door.host).is_held(), socket.is_listener()) {
                (true, Ok(false)) => socket.listen(BACKLOG),
                (false, Ok(true)) => socket.shutdown(Shutdown::Read),
                _ => Ok(()),
            };
            if let Err(error) = done {
                tracing::error!("can't listen on {}: {error}", door.address());
            }
        }
    }

    /// Takes some of what has arrived, and says whether more may have.
    pub(super) fn serve_door(&mut self, door: DoorId, buffer: &mut [u8]) -> bool {
        let socket = self.plan.sockets[&door].clone();
        (0..READS_PER_TURN).all(|_| match door.is_tcp() {
            true => self.accept(door, &socket).is_ok(),
            false => self.receive(door, &socket, buffer).is_ok(),
        })
    }

    fn accept(&mut self, door: DoorId, listener: &Socket) -> io::Result<()> {
        let (socket, caller) = listener.accept4(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC)?;
        let socket = Arc::new(socket);
        if let Some(id) = self.admit(door, caller.as_socket().expect("it came by IP"), &socket)
            && watch(&self.poll, &socket, id).is_err()
        {
            self.close(id, CloseCause::Stopped);
        }
        Ok(())
    }

    fn receive(&mut self, door: DoorId, socket: &Arc<Socket>, buffer: &mut [u8]) -> io::Result<()> {
        let (len, _, caller) = recvfrom(socket, &mut *buffer, RecvFlags::empty())?;
        let caller = caller.and_then(|it| it.try_into().ok()).expect("it came by IP");
        let known = self.by_caller.get(&(door, caller)).copied();
        if let Some(id) = known.or_else(|| self.admit(door, caller, socket)) {
            self.by_caller.insert((door, caller), id);
            self.flows.get_mut(&id).expect("it is open").push_datagram(now(), &buffer[..len]);
            self.ready.insert(id);
        }
        Ok(())
    }

    /// Has a new connection logged, or else counts it as blocked.
    fn admit(&mut self, door: DoorId, caller: SocketAddr, socket: &Arc<Socket>) -> Option<FlowId> {
        let judged = self.judge(door, caller);
        let call =
            judged.inspect_err(|&obstacle| self.count_blocked(door, caller, obstacle)).ok()?;
        self.last_number += 1;
        let (id, now) = (self.last_number, now());
        self.ledgers
            .entry(call.device.cell.clone())
            .or_default()
            .open(id, call.opening(&self.plan));
        self.flows.insert(id, Flow::new(now, call, socket.clone(), now + self.plan.lease() / 3));
        Some(id)
    }

    fn judge(&mut self, door: DoorId, caller: SocketAddr) -> Result<Call, Obstacle> {
        let right = self.plan.right(door, caller.ip());
        let time_us = (self.surroundings.time)().0;
        let (device, until_us) = right.filter(|it| time_us < it.1).ok_or(Obstacle::Denied)?;
        let way = self.plan.way(&self.places, (door, device), caller);
        let is_held = self.addresses.state(device.floating).is_held();
        let (place, target) = way.filter(|_| is_held).ok_or(Obstacle::NoWay)?;
        let path = Path::to(place, &self.surroundings).ok_or(Obstacle::NoWay)?;
        let call = Call { door, caller, target, device: device.clone(), until_us, path };
        self.limits.admit(now(), caller.ip()).then_some(call).ok_or(Obstacle::TooMany)
    }

    pub(super) fn count_blocked(&self, door: DoorId, caller: SocketAddr, obstacle: Obstacle) {
        // A controller that may not reach a server has been counted from its packet.
        if !door.is_outbound || obstacle != Obstacle::Denied {
            let (from, to, port) = (Some(caller.ip()), Some(door.host), Some(door.port));
            self.surroundings
                .addresses
                .blocked()
                .count(std::time::Instant::now(), Attempt { from, to, port, obstacle });
        }
    }
}
