//! The sockets of an event loop's lines, under the slots that its shard has given those.

use std::sync::Arc;

use mio::Registry;
use mio::event::Event;
use qgate_address::Ways;
use qgate_device::SocketId;
use qgate_device_io::{DeviceSockets, TcpSockets};
use qgate_fence::Fence;
use qgate_shard::Ready;

use crate::source::EventSource;

pub(crate) struct LineSockets {
    registry: Arc<Registry>,
    fence: Fence,
    ways: Ways,
    slots: Vec<Option<DeviceSockets>>,
}

impl LineSockets {
    pub(crate) fn new(registry: Registry, fence: Fence, ways: Ways) -> Self {
        Self { registry: Arc::new(registry), fence, ways, slots: Vec::new() }
    }

    pub(crate) fn open(&mut self, line: usize) {
        let first = line * SocketId::COUNT_MAX;
        let token_of = move |SocketId(socket)| EventSource::Line(first + socket).into();
        let sockets = TcpSockets::new(self.fence.clone(), self.registry.clone(), token_of);
        self.slots.resize_with(self.slots.len().max(line + 1), || None);
        self.slots[line] = Some(sockets.with_ways(self.ways.clone()).into());
    }

    pub(crate) fn close(&mut self, line: usize) {
        self.slots[line] = None;
    }

    pub(crate) fn of(&mut self, line: usize) -> &mut DeviceSockets {
        self.slots[line].as_mut().expect("the line has been opened")
    }

    /// What an event says about the socket with this number.
    pub(crate) fn news(number: usize, event: &Event) -> Ready {
        let (line, socket) = (number / SocketId::COUNT_MAX, SocketId(number % SocketId::COUNT_MAX));
        Ready::Line { line, socket, is_ending: event.is_read_closed() || event.is_error() }
    }
}
