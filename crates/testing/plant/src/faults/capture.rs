//! Notes when each write reaches a node's machine and the controllers', by the kernel's stamps.
//!
//! That is evidence which neither a node nor a starved simulator can bend. A write has arrived once
//! it and all before it on its connection have, which is when TCP would let it be read.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use etherparse::{Ipv4Slice, TcpSlice};
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use nix::sys::socket::{self, ControlMessageOwned, MsgFlags, sockopt};
use nix::sys::time::TimeSpec;
use qgate_modbus::Frame;
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use crate::error::Result;
use crate::records::{Recorder, Sighting};
use crate::traffic::WriteId;

/// Enough for seconds of a campaign's load, if this thread loses its core.
const BUFFER_LEN: usize = 64 << 20;
/// The stamps are the kernel's, so it matters little when a packet is read.
const READ_GAP: Duration = Duration::from_millis(20);
/// Where an IPv4 header has its sender.
const SOURCE_OFFSET: u32 = 12;

/// A capture that is under way.
pub(crate) struct Capture {
    is_over: Arc<AtomicBool>,
    reader: Option<JoinHandle<Result<()>>>,
}

/// One direction of a connection, on whichever machine it arrives.
struct Flow {
    /// The number of the next byte in order, and when the last one before it came.
    next: u32,
    at_ns: u64,
    /// The start of a frame.
    bytes: Vec<u8>,
    /// The segments that aren't yet in order, each with its number and time.
    waiting: Vec<(u32, u64, Vec<u8>)>,
}

/// Opens a socket that gets a copy of the TCP packets for this thread's host, from one `sender` or all.
pub(super) fn tap(sender: Option<Ipv4Addr>) -> io::Result<Socket> {
    let tap = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::TCP))?;
    socket::setsockopt(&tap, sockopt::ReceiveTimestampns, &true)?;
    socket::setsockopt(&tap, sockopt::RcvBufForce, &BUFFER_LEN)?;
    // To connect it would also bind it to the host's own address, and so hide the floating ones.
    if let Some(sender) = sender {
        tap.attach_filter(&[
            SockFilter::new((BPF_LD | BPF_W | BPF_ABS) as u16, 0, 0, SOURCE_OFFSET),
            SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, 1, sender.to_bits()),
            SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
            SockFilter::new(BPF_RET as u16, 0, 0, 0),
        ])?;
    }
    Ok(tap)
}

impl Capture {
    /// Reads these taps, each with the [place](Sighting::place) that it's at.
    pub(super) fn start(taps: Vec<(Socket, u64)>, records: &Path) -> Result<Self> {
        let mut recorder = Recorder::<Sighting>::create(records, Sighting::FILE)?;
        let is_over = Arc::new(AtomicBool::new(false));
        let must_end = is_over.clone();
        let reader = thread::spawn(move || {
            let (mut flows, mut packets, mut buffer) = (HashMap::new(), vec![], vec![0; 1 << 16]);
            loop {
                let is_last = must_end.load(Ordering::Relaxed);
                for (tap, place) in &taps {
                    while let Some((len, at_ns)) = receive(tap, &mut buffer) {
                        packets.push((at_ns, *place, buffer[..len].to_vec()));
                    }
                }
                // A segment can reach two holders of an address, and the first counts.
                packets.sort_by_key(|it| it.0);
                for (at_ns, place, packet) in packets.drain(..) {
                    follow(&mut flows, &packet, at_ns, |at_ns, id| {
                        recorder.push(&Sighting { at_ns, id, place });
                    });
                }
                if is_last {
                    return recorder.finish(&());
                }
                thread::sleep(READ_GAP);
            }
        });
        Ok(Self { is_over, reader: Some(reader) })
    }

    /// Ends it, once all that has come is in the records.
    pub(crate) fn finish(mut self) -> Result<()> {
        self.is_over.store(true, Ordering::Relaxed);
        self.reader.take().map_or(Ok(()), |it| it.join().expect("the reader does not panic"))
    }
}

impl Drop for Capture {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
    }
}

fn receive(tap: &Socket, buffer: &mut [u8]) -> Option<(usize, u64)> {
    let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let flags = MsgFlags::empty();
    let message = socket::recvmsg::<()>(tap.as_raw_fd(), &mut buffers, Some(&mut control), flags);
    let message = message.ok()?;
    message.cmsgs().ok()?.find_map(|it| match it {
        ControlMessageOwned::ScmTimestampns(time) => {
            Some((message.bytes, Duration::from(time).as_nanos() as u64))
        }
        _ => None,
    })
}

fn follow(
    flows: &mut HashMap<[SocketAddrV4; 2], Flow>,
    packet: &[u8],
    at_ns: u64,
    note: impl FnMut(u64, WriteId),
) {
    let Ok(ip) = Ipv4Slice::from_slice(packet) else { return };
    let Ok(tcp) = TcpSlice::from_slice(ip.payload().payload) else { return };
    let ends = [
        SocketAddrV4::new(ip.header().source_addr(), tcp.source_port()),
        SocketAddrV4::new(ip.header().destination_addr(), tcp.destination_port()),
    ];
    let sequence = tcp.sequence_number();
    if tcp.syn() {
        flows.insert(ends, Flow::new(sequence.wrapping_add(1)));
    } else if tcp.payload().len() > 1 || flows.contains_key(&ends) {
        // A connection may be older than the capture. A lone byte there may be a keepalive's.
        let flow = flows.entry(ends).or_insert_with(|| Flow::new(sequence));
        flow.take(sequence, at_ns, tcp.payload(), note);
    }
}

impl Flow {
    fn new(next: u32) -> Self {
        Self { next, at_ns: 0, bytes: Vec::new(), waiting: Vec::new() }
    }

    fn take(&mut self, sequence: u32, at_ns: u64, data: &[u8], mut note: impl FnMut(u64, WriteId)) {
        self.waiting.extend((!data.is_empty()).then(|| (sequence, at_ns, data.to_vec())));
        let is_reached = |next: u32, sequence: u32| next.wrapping_sub(sequence).cast_signed() >= 0;
        while let Some(place) = self.waiting.iter().position(|it| is_reached(self.next, it.0)) {
            let (sequence, at_ns, data) = self.waiting.remove(place);
            let new = data.get(self.next.wrapping_sub(sequence) as usize..).unwrap_or_default();
            if new.is_empty() {
                continue;
            }
            (self.next, self.at_ns) =
                (self.next.wrapping_add(new.len() as u32), self.at_ns.max(at_ns));
            self.bytes.extend(new);
            while let Ok(Some(frame)) = Frame::parse(&self.bytes) {
                let (id, len) = (WriteId::of(frame.pdu), frame.wire_len());
                if id.tag != 0 {
                    note(self.at_ns, id);
                }
                self.bytes.drain(..len);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::{REGISTERS_MIN, UNIT};

    #[test]
    #[ignore = "needs root"]
    fn a_tap_sees_what_its_sender_alone_sends_to_any_address_of_its_host() {
        let (near, far) = qgate_netlab::Host::pair();
        near.sh("ip addr add 10.0.0.50/32 dev lo");
        let tap = near.run(|| tap(Some(Ipv4Addr::new(10, 0, 0, 2)))).unwrap();
        for host in [&near, &far] {
            host.run(|| std::net::TcpStream::connect("10.0.0.50:502")).unwrap_err();
        }
        let mut buffer = [0; 128];
        receive(&tap, &mut buffer).expect("the tap has the SYN before it is refused");
        assert_eq!(buffer[12..20], [10, 0, 0, 2, 10, 0, 0, 50]);
    }

    #[test]
    fn a_write_has_arrived_once_it_and_all_before_it_have() {
        let mut stream = Vec::new();
        for sequence in 0..3 {
            let mut pdu = [0; qgate_modbus::PDU_LEN_MAX];
            let (_, len) = WriteId { tag: 1, sequence }.encode(REGISTERS_MIN, &mut pdu);
            Frame { transaction: 0, unit: UNIT, pdu: &pdu[..len] }.encode(&mut stream);
        }
        let (len, start, mut seen) = (stream.len() / 3, u32::MAX - 30, Vec::new());
        let mut flow = Flow::new(start);
        // The second is lost at first, and the first is repeated in vain.
        for (at_ns, bytes) in
            [(1, 0..len), (2, 2 * len..3 * len), (3, 0..len + 5), (4, len..2 * len)]
        {
            let sequence = start.wrapping_add(bytes.start as u32);
            flow.take(sequence, at_ns, &stream[bytes], |at_ns, id| seen.push((id.sequence, at_ns)));
        }
        assert_eq!(seen, [(0, 1), (1, 4), (2, 4)]);
    }
}
