//! The line on the kernel's sockets.

mod closes;
mod deadlines;
mod device;
mod failover;
mod loss;
mod sockets;
mod stalls;
mod transfer;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use qgate_cell::Instant;
use qgate_config::Controller;
use qgate_device::SocketId;
use qgate_device_io::TcpSockets;
use qgate_fence::{Fence, Policy, now_ns};

use crate::rig::{AMPLE, Network};

type Rig = crate::rig::Rig<Kernel>;

/// For the tests that wait for a request to time out.
const TIMEOUT: Duration = Duration::from_secs(2);

struct Kernel {
    sockets: TcpSockets,
    poll: Poll,
}

impl Rig {
    fn new(address: SocketAddr, adjust: impl FnOnce(&mut Controller)) -> Self {
        Self::fenced(Policy::Auto, address, adjust)
    }

    fn fenced(policy: Policy, address: SocketAddr, adjust: impl FnOnce(&mut Controller)) -> Self {
        let mut settings =
            Controller { address: address.into(), timeout: AMPLE, ..Controller::default() };
        adjust(&mut settings);
        let fence = Fence::raise(policy, [address.ip()]).unwrap();
        let poll = Poll::new().unwrap();
        let registry = Arc::new(poll.registry().try_clone().unwrap());
        let sockets = TcpSockets::new(fence, registry, |SocketId(socket)| Token(socket));
        let mut rig = Self::on(Kernel { sockets, poll }, settings);
        // These tests are about the sockets. Holds would only add to what real time decides.
        rig.queue.forgets_holds = true;
        rig
    }
}

impl Network for Kernel {
    type Sockets = TcpSockets;

    fn now() -> Instant {
        now()
    }

    fn sockets(&mut self) -> &mut TcpSockets {
        &mut self.sockets
    }

    fn wait(&mut self, until: Instant) -> Vec<(SocketId, bool)> {
        let mut events = Events::with_capacity(4);
        self.poll.poll(&mut events, Some(until.since(now()))).unwrap();
        let news =
            events.iter().map(|it| (SocketId(it.token().0), it.is_read_closed() || it.is_error()));
        news.collect()
    }
}

fn now() -> Instant {
    Instant(now_ns())
}
