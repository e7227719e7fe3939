//! A gateway without ids. Its units answer in order, and it gives each reply to its newest client.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qgate_config::{Controller, MatchReplies, Protocol};
use qgate_priority::Mutex;

use super::Rig;
use super::clock::{sleep, spawn, until};
use super::device::Device;
use super::network::Stream;
use crate::requests::Received;
use crate::rig::Order;

/// The ids of the units that exist.
pub(super) const UNITS: [u8; 2] = [1, 2];

pub(super) struct Bus {
    pub(super) device: Device,
    protocol: Protocol,
    /// Its leaders share a chain.
    unanswered: Arc<Mutex<Vec<Order>>>,
}

impl Bus {
    /// `serve` says how long a request takes, and what the reply is. While a unit is busy it is
    /// deaf, unless it `buffers`.
    pub(super) fn new(
        protocol: Protocol,
        buffers: bool,
        serve: impl Fn(&Received) -> (Duration, Option<Vec<u8>>) + 'static,
    ) -> Self {
        let (serve, newest) = (Rc::new(serve), Rc::new(RefCell::new(Stream::default())));
        let queues = UNITS.map(|_| Rc::new(RefCell::new(VecDeque::<Received>::new())));
        for queue in queues.clone() {
            let (serve, newest) = (serve.clone(), newest.clone());
            spawn(async move {
                loop {
                    until(|| !queue.borrow().is_empty()).await;
                    let request = queue.borrow()[0].clone();
                    let (takes, reply) = serve(&request);
                    sleep(takes).await;
                    queue.borrow_mut().pop_front();
                    reply.inspect(|pdu| newest.borrow().write(&request.reply(protocol, pdu)));
                }
            });
        }
        let device = Device::on_connection(async move |mut peer| {
            peer.protocol = protocol;
            newest.replace(peer.stream.clone());
            while let Some(request) = peer.request().await {
                let Some(place) = UNITS.iter().position(|&it| it == request.unit) else { continue };
                if buffers || queues[place].borrow().is_empty() {
                    queues[place].borrow_mut().push_back(request);
                }
            }
        });
        Self { device, protocol, unanswered: Arc::default() }
    }

    /// A node that has just become the leader.
    pub(super) fn leader(&self, adjust: impl FnOnce(&mut Controller)) -> Rig {
        let mut rig = Rig::new(self.device.address, |it| {
            (it.protocol, it.match_replies) = (self.protocol, MatchReplies::Order);
            adjust(it);
        });
        (rig.queue.has_predecessor, rig.queue.unanswered) = (true, self.unanswered.clone());
        rig
    }
}
