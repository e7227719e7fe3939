//! What all the cells of one engine share.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use qgate_consensus::{CellKey, Fifo, Instant, Journal};
use qgate_device::{Clock, DeviceOutput, Requester};

use crate::gate::SpareWrites;
use crate::request::Event;
use crate::sessions::Sessions;
use crate::wire::Message;

/// The time, the links and the disk, with what only the gates share.
pub(crate) struct Host<J: ?Sized = dyn Journal> {
    pub(crate) events: Fifo<Event>,
    pub(crate) sessions: Sessions,
    pub(crate) spare_writes: SpareWrites,
    /// The messages that end requests of this node's own stations, for the cell that is being visited.
    pub(crate) own_replies: Vec<u8>,
    /// Lent to each drive of a device, which then needs no allocation.
    pub(crate) device_output: DeviceOutput,
    /// When this process last woke from a pause that its peers may have noticed.
    pub(crate) woke_at: Instant,
    /// The length of all its pauses that a peer or a station may have noticed.
    pub(crate) slept: Duration,
    /// When it last heard no peer for long, so that its own cable may have been cut.
    pub(crate) cut_off: Range<Instant>,
    /// For encoding lists, which then needs no allocation.
    pub(crate) buffers: [Vec<u8>; 2],
    /// How many of these cells' floating addresses each node holds, by its name.
    pub(crate) addresses_held: BTreeMap<String, usize>,
    /// When one of these cells may next move its lead or an address by choice.
    pub(crate) may_move_at: Instant,
    /// When it last told its peers that it's full.
    pub(crate) full_at: Option<Instant>,
    /// When stations last fell silent just as their floating address came here.
    pub(crate) unreached_at: Option<Instant>,
    pub(crate) base: qgate_consensus::Host<J>,
}

/// What an input leaves to be done.
#[derive(Clone, Copy, PartialEq)]
#[must_use]
pub(crate) enum Sequel {
    /// Nothing before the next sweep.
    Sweep,
    /// Requests may be ready to move on, or the peers may have news.
    Traffic,
}

impl<J> Host<J> {
    pub(crate) fn new(base: qgate_consensus::Host<J>) -> Self {
        Self {
            events: Fifo::default(),
            sessions: Sessions::default(),
            spare_writes: SpareWrites::default(),
            own_replies: Vec::new(),
            device_output: DeviceOutput::default(),
            woke_at: Instant::default(),
            slept: Duration::ZERO,
            cut_off: Range::default(),
            buffers: Default::default(),
            addresses_held: BTreeMap::new(),
            may_move_at: Instant::default(),
            full_at: None,
            unreached_at: None,
            base,
        }
    }
}

impl Host {
    /// Sends the end of a request to the node where it arrived, which may be this one.
    pub(crate) fn reply(&mut self, cell: CellKey, requester: Requester, reply: &Message<'_>) {
        match requester.peer {
            // In a later incarnation, the same sequence is another station's request.
            Some(peer) if self.link(peer).incarnation() != Some(requester.origin.incarnation) => {}
            Some(peer) if matches!(reply, Message::PollReply { .. }) => {
                self.link_mut(peer).post_poll(cell, reply);
            }
            Some(peer) => self.link_mut(peer).post(cell, reply),
            None if requester.origin.incarnation == self.identity.incarnation => {
                qgate_consensus::wire::put(&mut self.own_replies, reply);
            }
            // An earlier process of this node has given the reply.
            None => {}
        }
    }

    /// The time, as a controller needs it.
    pub(crate) fn clock(&self) -> Clock {
        let (now, cut_off) = (self.instant(), (self.cut_off.start, self.cut_off.end));
        Clock { now, awake: now - self.slept, cut_off }
    }
}

impl<J: ?Sized> Deref for Host<J> {
    type Target = qgate_consensus::Host<J>;

    fn deref(&self) -> &Self::Target {
        &self.base
    }
}

impl<J: ?Sized> DerefMut for Host<J> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.base
    }
}
