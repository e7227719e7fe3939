//! The raw sockets that repair lost packets on one connection. They turn places in its two streams
//! into TCP's numbers, and back.

use std::io;
use std::num::NonZeroU32;
use std::os::fd::{AsFd, AsRawFd};

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use qgate_address::{Header, Position, Tap};
use qgate_device::{Overheard, Segment};
use qgate_fence::{Mark, now_ns};
use socket2::SockRef;

use crate::sockets::PRIORITY_INTERACTIVE;
use crate::sys;

/// What a connection's socket has carried, and what was set on it.
#[derive(Clone, Copy)]
pub(crate) struct Traffic {
    pub(crate) sent: u64,
    pub(crate) received: u64,
    pub(crate) mark: Mark,
    pub(crate) interface: Option<NonZeroU32>,
}

pub(crate) struct Repairer {
    /// The header of a segment at the start of both streams.
    origin: Header,
    /// The window that the device last offered.
    window: u16,
    /// Has no mark, so it sends only what the device can't take for data.
    listener: Option<Tap>,
    copier: Option<Copier>,
}

/// Sends copies under one mark. A copy that still waits in this machine, as for ARP, is judged by
/// its socket's mark when it leaves, so that mark is never put off.
struct Copier(Tap);

impl Repairer {
    pub(crate) fn new(stream: &TcpStream, traffic: Traffic) -> io::Result<Self> {
        let info = sys::tcp_info(stream);
        let origin = Position::origin(stream, &info, traffic.sent, traffic.received)?;
        Ok(Self { origin, window: 0, listener: None, copier: None })
    }

    /// Has `registry` report each of the device's segments under `token`.
    pub(crate) fn listen(
        &mut self,
        traffic: Traffic,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        if self.listener.is_none() {
            let tap = self.tap(traffic)?;
            registry.register(
                &mut SourceFd(&tap.as_fd().as_raw_fd()),
                token,
                Interest::READABLE,
            )?;
            self.listener = Some(tap);
        }
        Ok(())
    }

    /// Call [`Self::listen`] first.
    pub(crate) fn interject(&mut self, traffic: Traffic, segment: Segment<'_>) -> io::Result<()> {
        let listener = self.listener.as_ref().expect("it listens");
        match segment {
            Segment::Question { acknowledged } => {
                listener.send(self.header(acknowledged.wrapping_sub(1), traffic.received), &[0])
            }
            Segment::Complaint { departed } => {
                listener.send(self.header(departed, traffic.received), &[])
            }
            Segment::Filler { acknowledged, void } => {
                let Header { from, to, sequence, acknowledgement, .. } =
                    self.header(acknowledged, void.bytes().start);
                let inward = Header {
                    from: to,
                    to: from,
                    sequence: acknowledgement,
                    acknowledgement: sequence,
                    window: self.window,
                };
                listener.send(inward, &vec![u8::MAX; void.bytes().count()])
            }
            Segment::Copy { start, bytes } => {
                if self.copier.is_none() {
                    let tap = self.tap(traffic)?;
                    SockRef::from(&tap).set_mark(traffic.mark.bits())?;
                    self.copier = Some(Copier(tap));
                }
                let Copier(tap) = self.copier.as_ref().expect("it has just been opened");
                tap.send(self.header(start, traffic.received), bytes)
            }
        }
    }

    pub(crate) fn overhear(&mut self, traffic: Traffic) -> Option<Overheard> {
        let here = self.header(traffic.sent, traffic.received);
        let place = |near: u64, near_number: u32, number: u32| {
            near.checked_add_signed(number.wrapping_sub(near_number).cast_signed().into())
        };
        loop {
            let (heard, len) = self.listener.as_ref()?.overhear()?;
            // The device may hold another node's connection from this address and port.
            if let Some(start) = place(traffic.received, here.acknowledgement, heard.sequence)
                && let Some(acknowledged) =
                    place(traffic.sent, here.sequence, heard.acknowledgement)
                && acknowledged <= traffic.sent
            {
                self.window = heard.window;
                return Some(Overheard { bytes: start..start + len as u64, acknowledged });
            }
        }
    }

    /// Stops the copies that have yet to leave.
    pub(crate) fn recall_copies(&mut self) {
        self.copier = None;
    }

    /// The same, and stops listening.
    pub(crate) fn rest(&mut self) {
        (self.listener, self.copier) = (None, None);
    }

    fn tap(&self, traffic: Traffic) -> io::Result<Tap> {
        let tap = Tap::open(self.origin.from, self.origin.to, traffic.interface)?;
        SockRef::from(&tap).set_priority(PRIORITY_INTERACTIVE)?;
        Ok(tap)
    }

    fn header(&self, sent: u64, received: u64) -> Header {
        Header {
            sequence: self.origin.sequence.wrapping_add(sent as u32),
            acknowledgement: self.origin.acknowledgement.wrapping_add(received as u32),
            ..self.origin
        }
    }
}

impl Drop for Copier {
    fn drop(&mut self) {
        // The same call has worked on this socket before.
        _ = SockRef::from(&self.0).set_mark(Mark::until(now_ns()).bits());
    }
}
