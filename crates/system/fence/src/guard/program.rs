//! The instructions of the two filters on a guarded connection's segments.

use std::mem::offset_of;
use std::os::fd::{AsRawFd, RawFd};

use super::AFTERLIFE;
use super::copies::{DATE_SHIFT, FRAME_BYTES_MAX};
use super::table::{Beat, ENDS, Entry, Table, Way};
use crate::assembler::Register::{R0, R1, R2, R3, R4, R5, R6, R7, R8, R9, R10};
use crate::assembler::*;

type Op = crate::assembler::Op<Label>;

/// A loop that has begun no turn for this long may be paused. An idle one sleeps for longer, and its
/// requests are copied for nothing.
const STALL_NS: u32 = 1_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Label {
    Live,
    Ended,
    Void,
    Lowered,
    Withheld,
    Allowed,
    Reset,
    Astray,
    Seen,
    Dated,
    Restore,
    Drop,
    Pass,
}

/// Keeps from a station whatever its connection's heir could not go on from.
pub(super) fn egress(table: &Table) -> Vec<Instruction> {
    let mut ops = load_headers();
    ops.extend(find_entry(table, IP_ADDRESSES));
    ops.extend([
        Op::Load(BYTE, R8, (R10, TCP_FLAGS)),
        Op::Load(DOUBLE_WORD, R9, (R7, ENDED_AT)),
        Op::Jump(EQUAL, R9, 0, Label::Live),
        // Its socket is gone, and the kernel would reset whatever still comes here.
        Op::Jump(ANY_BIT, R8, SYN, Label::Void),
        Op::Call(KTIME_GET_NS),
        Op::Subtract(R0, R9),
        Op::Jump(SIGNED_LESS, R0, AFTERLIFE.as_nanos() as u32, Label::Drop),
        Op::Jump(ALWAYS, R0, 0, Label::Pass),
        // A new connection has the same ends.
        Op::Here(Label::Void),
        Op::Alu(MOVE, R0, 1),
        Op::Jump(ALWAYS, R0, 0, Label::Ended),
        Op::Here(Label::Live),
        Op::Jump(ANY_BIT, R8, SYN, Label::Pass),
        Op::Jump(ANY_BIT, R8, RST, Label::Reset),
        Op::Jump(ANY_BIT, R8, FIN, Label::Drop),
        Op::Load(WORD, R8, (R10, TCP_ACKNOWLEDGEMENT)),
        Op::Swap(R8, 32),
    ]);
    ops.extend(pass_if_allowed());
    ops.extend(data_length());
    ops.extend([
        Op::Store(WORD, (R7, WITHHELD), R8),
        Op::Jump(NOT_EQUAL, R0, 0, Label::Lowered),
        Op::Alu(MOVE, R0, 1),
        Op::Store(WORD, (R7, IS_OWED), R0),
        Op::Load(WORD, R9, (R7, ACKNOWLEDGED)),
        Op::Here(Label::Lowered),
        Op::Store(WORD, (R7, ACKNOWLEDGED), R9),
        Op::Load(DOUBLE_WORD, R0, (R7, WITHHELD_AT)),
        Op::Jump(NOT_EQUAL, R0, 0, Label::Withheld),
        Op::Store(WORD, (R7, ACKNOWLEDGED_THEN), R9),
        Op::Here(Label::Withheld),
    ]);
    // The process stores a new limit and then takes this time. So the limit is read once more.
    ops.extend([
        Op::Call(KTIME_GET_NS),
        Op::Copy(R1, R0),
        Op::Alu(MOVE, R0, 0),
        Op::CompareExchange((R7, WITHHELD_AT), R1),
    ]);
    ops.extend(pass_if_allowed());
    ops.extend(data_length());
    ops.extend([
        // With a lower number, a bare segment would pass for a sign of loss.
        Op::Jump(EQUAL, R0, 0, Label::Drop),
        Op::Swap(R9, 32),
        Op::Copy(R1, R6),
        Op::Alu(MOVE, R2, in_frame(TCP_CHECKSUM)),
        Op::Load(WORD, R3, (R10, TCP_ACKNOWLEDGEMENT)),
        Op::Copy(R4, R9),
        Op::Alu(MOVE, R5, 4),
        Op::Call(L4_CSUM_REPLACE),
        Op::Jump(NOT_EQUAL, R0, 0, Label::Drop),
        Op::Store(WORD, (R10, TCP_ACKNOWLEDGEMENT), R9),
    ]);
    ops.extend(store_bytes(in_frame(TCP_ACKNOWLEDGEMENT), (R10, TCP_ACKNOWLEDGEMENT), 4));
    ops.extend([
        Op::Jump(NOT_EQUAL, R0, 0, Label::Drop),
        Op::Jump(ALWAYS, R0, 0, Label::Pass),
        Op::Here(Label::Allowed),
        Op::Store(WORD, (R7, ACKNOWLEDGED), R8),
        Op::Jump(ALWAYS, R0, 0, Label::Pass),
        // A guarded socket doesn't linger, so its end always shows as a reset.
        Op::Here(Label::Reset),
        Op::Call(KTIME_GET_NS),
        Op::Here(Label::Ended),
        Op::Store(DOUBLE_WORD, (R7, ENDED_AT), R0),
        Op::Jump(ANY_BIT, R8, SYN, Label::Pass),
    ]);
    ops.extend(verdicts());
    assemble(&ops)
}

/// Sends a station's segment on to both peers, if its event loop isn't turning.
pub(super) fn ingress(table: &Table) -> Vec<Instruction> {
    let mut ops = load_headers();
    ops.extend(data_length());
    ops.extend([Op::Jump(SIGNED_AT_MOST, R0, 0, Label::Pass), Op::Copy(R8, R0)]);
    for (size, from, to) in [(WORD, 4, 0), (WORD, 0, 4), (HALF_WORD, 10, 8), (HALF_WORD, 8, 10)] {
        ops.extend([
            Op::Load(size, R0, (R10, IP_ADDRESSES + from)),
            Op::Store(size, (R10, KEY + to), R0),
        ]);
    }
    ops.extend(find_entry(table, KEY));
    ops.extend(note_segment());
    ops.extend(look_up(table.beats.as_raw_fd(), (R7, BEAT)));
    ops.extend([Op::Copy(R8, R0), Op::Call(KTIME_GET_NS)]);
    ops.extend(date_copy());
    // One segment that stands for several would be cut up by a header that is no longer IP's.
    ops.extend([
        Op::Field(R0, SKB_LEN),
        Op::Jump(GREATER, R0, FRAME_BYTES_MAX as u32, Label::Pass),
        Op::Field(R0, SKB_GSO_SIZE),
        Op::Jump(NOT_EQUAL, R0, 0, Label::Pass),
    ]);
    ops.extend(look_up(table.ways.as_raw_fd(), (R10, KEY)));
    ops.push(Op::Copy(R7, R0));
    ops.extend(store_bytes(in_frame(IP), (R10, COPY_IP), 12));
    ops.push(Op::Jump(NOT_EQUAL, R0, 0, Label::Pass));
    for way in [0, size_of::<Way>() as i16] {
        ops.extend(store_bytes(0, (R7, way + offset_of!(Way, header) as i16), in_frame(IP)));
        ops.extend([
            Op::Jump(NOT_EQUAL, R0, 0, Label::Restore),
            Op::Copy(R1, R6),
            Op::Load(WORD, R2, (R7, way + offset_of!(Way, interface) as i16)),
            Op::Alu(MOVE, R3, 0),
            Op::Call(CLONE_REDIRECT),
        ]);
    }
    ops.push(Op::Here(Label::Restore));
    ops.extend(store_bytes(0, (R10, FRAME), in_frame(IP_ADDRESSES)));
    ops.push(Op::Jump(EQUAL, R0, 0, Label::Pass));
    ops.extend(verdicts());
    assemble(&ops)
}

/// Takes note of r8 bytes in the entry at r7, and leaves in r9 whether they surely are no repeat.
fn note_segment() -> Vec<Op> {
    vec![
        Op::Load(WORD, R1, (R10, TCP_SEQUENCE)),
        Op::Swap(R1, 32),
        Op::Combine(ADD, R8, R1),
        Op::Load(WORD, R2, (R7, SEEN)),
        Op::Copy(R0, R8),
        Op::Subtract(R0, R2),
        Op::Jump32(SIGNED_AT_MOST, R0, 0, Label::Astray),
        Op::Store(WORD, (R7, SEEN), R8),
        // After a gap, the bytes before have been lost, and these may have been sent long ago too.
        Op::Subtract(R1, R2),
        Op::Jump32(NOT_EQUAL, R1, 0, Label::Astray),
        Op::Load(WORD, R9, (R7, TELLS_REPEATS)),
        Op::Load(WORD, R3, (R7, ARRIVALS)),
        Op::Copy(R1, R3),
        Op::Alu(AND, R1, ENDS as u32 - 1),
        Op::Alu(LEFT_SHIFT, R1, 1),
        Op::Combine(ADD, R1, R7),
        Op::Store(HALF_WORD, (R1, offset_of!(Entry, ends) as i16), R8),
        Op::Alu(ADD, R3, 1),
        Op::Jump(ALWAYS, R0, 0, Label::Seen),
        // The station's window may have shrunk, so what it has shown of that no longer counts.
        Op::Here(Label::Astray),
        Op::Alu(MOVE, R9, 0),
        Op::Alu(MOVE, R3, 0),
        Op::Store(WORD, (R7, FLIGHT_MAX), R3),
        Op::Here(Label::Seen),
        Op::Store(WORD, (R7, ARRIVALS), R3),
        Op::Load(HALF_WORD, R0, (R10, IP_LENGTH)),
        Op::Store(HALF_WORD, (R10, COPY_IP + 2), R0),
    ]
}

/// Passes the packet if the beat at r8 is recent at the time in r0. Otherwise it makes the start of
/// the copy's header, with a date if r9 says so.
fn date_copy() -> [Op; 21] {
    [
        Op::Load(DOUBLE_WORD, R2, (R8, offset_of!(Beat, at) as i16)),
        Op::Copy(R1, R0),
        Op::Subtract(R1, R2),
        Op::Jump(SIGNED_LESS, R1, STALL_NS, Label::Pass),
        // The filter's clock may have gained a quarter since.
        Op::Alu(RIGHT_SHIFT, R1, 2),
        Op::Subtract(R0, R1),
        Op::Load(DOUBLE_WORD, R2, (R8, offset_of!(Beat, offset) as i16)),
        Op::Combine(ADD, R0, R2),
        Op::Alu(RIGHT_SHIFT, R0, DATE_SHIFT),
        Op::Jump(NOT_EQUAL, R9, 0, Label::Dated),
        Op::Alu(MOVE, R0, 0),
        Op::Here(Label::Dated),
        Op::Copy(R1, R0),
        Op::Alu(RIGHT_SHIFT, R1, 32),
        Op::Swap(R1, 16),
        Op::Store(HALF_WORD, (R10, COPY_IP), R1),
        Op::Swap(R0, 32),
        Op::Store(WORD, (R10, COPY_IP + 4), R0),
        Op::Load(WORD, R0, (R8, offset_of!(Beat, tag) as i16)),
        Op::Swap(R0, 32),
        Op::Store(WORD, (R10, COPY_IP + 8), R0),
    ]
}

fn verdicts() -> [Op; 6] {
    [
        Op::Here(Label::Drop),
        Op::Alu(MOVE, R0, TC_ACT_STOLEN),
        Op::Exit,
        Op::Here(Label::Pass),
        Op::Alu(MOVE, R0, TC_ACT_UNSPEC as u32),
        Op::Exit,
    ]
}

/// Copies the headers to the stack, and passes all but TCP over plain IPv4 over Ethernet.
fn load_headers() -> Vec<Op> {
    let mut ops = vec![
        Op::Copy(R6, R1),
        Op::Field(R2, SKB_PROTOCOL),
        Op::Jump(NOT_EQUAL, R2, IPV4, Label::Pass),
        Op::Alu(MOVE, R2, 0),
    ];
    // Without `CAP_PERFMON`, the verifier lets a program read only what it has stored itself.
    ops.extend((FRAME & !7..0).step_by(8).map(|at| Op::Store(DOUBLE_WORD, (R10, at), R2)));
    ops.extend([
        Op::Copy(R3, R10),
        Op::Alu(ADD, R3, FRAME as u32),
        Op::Alu(MOVE, R4, in_frame(0)),
        Op::Call(SKB_LOAD_BYTES),
        Op::Jump(NOT_EQUAL, R0, 0, Label::Pass),
        Op::Load(HALF_WORD, R0, (R10, ETHER_TYPE)),
        Op::Jump(NOT_EQUAL, R0, IPV4, Label::Pass),
        Op::Load(BYTE, R0, (R10, IP)),
        Op::Jump(NOT_EQUAL, R0, 0x45, Label::Pass),
        Op::Load(BYTE, R0, (R10, IP_PROTOCOL)),
        Op::Jump(NOT_EQUAL, R0, libc::IPPROTO_TCP as u32, Label::Pass),
        Op::Load(HALF_WORD, R0, (R10, IP_FRAGMENT)),
        Op::Swap(R0, 16),
        Op::Alu(AND, R0, FRAGMENT_BITS),
        Op::Jump(NOT_EQUAL, R0, 0, Label::Pass),
    ]);
    ops
}

/// Has r7 point to the entry whose key lies at `key` on the stack, or passes the packet.
fn find_entry(table: &Table, key: i16) -> Vec<Op> {
    let place = look_up(table.places.as_raw_fd(), (R10, key));
    [&place[..], &look_up(table.entries.as_raw_fd(), (R0, 0)), &[Op::Copy(R7, R0)]].concat()
}

/// Has r0 point to the value of the key at this place, or passes the packet.
fn look_up(map: RawFd, (base, offset): (Register, i16)) -> [Op; 5] {
    [
        Op::Map(map),
        Op::Copy(R2, base),
        Op::Alu(ADD, R2, offset as u32),
        Op::Call(MAP_LOOKUP_ELEM),
        Op::Jump(EQUAL, R0, 0, Label::Pass),
    ]
}

/// Passes the packet unless the number in r8 is beyond the limit, which it leaves in r9.
fn pass_if_allowed() -> [Op; 4] {
    [
        Op::Load(WORD, R9, (R7, ALLOWED)),
        Op::Copy(R0, R8),
        Op::Subtract(R0, R9),
        Op::Jump32(SIGNED_AT_MOST, R0, 0, Label::Allowed),
    ]
}

/// Leaves the length of the segment's data in r0.
fn data_length() -> [Op; 7] {
    [
        Op::Load(HALF_WORD, R0, (R10, IP_LENGTH)),
        Op::Swap(R0, 16),
        Op::Load(BYTE, R1, (R10, TCP_DATA_OFFSET)),
        Op::Alu(RIGHT_SHIFT, R1, 4),
        Op::Alu(LEFT_SHIFT, R1, 2),
        Op::Alu(ADD, R1, (TCP - IP) as u32),
        Op::Subtract(R0, R1),
    ]
}

/// Writes so many bytes to this place in the packet.
fn store_bytes(place: u32, (base, from): (Register, i16), len: u32) -> [Op; 7] {
    [
        Op::Copy(R1, R6),
        Op::Alu(MOVE, R2, place),
        Op::Copy(R3, base),
        Op::Alu(ADD, R3, from as u32),
        Op::Alu(MOVE, R4, len),
        Op::Alu(MOVE, R5, 0),
        Op::Call(SKB_STORE_BYTES),
    ]
}

/// Where a field of the stack's copy lies in the packet.
const fn in_frame(field: i16) -> u32 {
    (field - FRAME) as u32
}

// The headers' places on the stack, where the IP header is aligned.
const FRAME: i16 = -54;
const ETHER_TYPE: i16 = FRAME + 12;
const IP: i16 = -40;
const IP_LENGTH: i16 = IP + 2;
const IP_FRAGMENT: i16 = IP + 6;
const IP_PROTOCOL: i16 = IP + 9;
/// The ports follow, so an outgoing segment's key lies here.
const IP_ADDRESSES: i16 = IP + 12;
const TCP: i16 = -20;
const TCP_SEQUENCE: i16 = TCP + 4;
const TCP_ACKNOWLEDGEMENT: i16 = TCP + 8;
const TCP_DATA_OFFSET: i16 = TCP + 12;
const TCP_FLAGS: i16 = TCP + 13;
const TCP_CHECKSUM: i16 = TCP + 16;

/// An incoming segment's key, and the first 12 bytes of its copy's IP header.
const KEY: i16 = -72;
const COPY_IP: i16 = -88;

const SEEN: i16 = offset_of!(Entry, seen) as i16;
const BEAT: i16 = offset_of!(Entry, beat) as i16;
const TELLS_REPEATS: i16 = offset_of!(Entry, tells_repeats) as i16;
const ARRIVALS: i16 = offset_of!(Entry, arrivals) as i16;
const FLIGHT_MAX: i16 = offset_of!(Entry, flight_max) as i16;
const ACKNOWLEDGED: i16 = offset_of!(Entry, acknowledged) as i16;
const ACKNOWLEDGED_THEN: i16 = offset_of!(Entry, acknowledged_then) as i16;
const IS_OWED: i16 = offset_of!(Entry, is_owed) as i16;
const ALLOWED: i16 = offset_of!(Entry, allowed) as i16;
const WITHHELD: i16 = offset_of!(Entry, withheld) as i16;
const WITHHELD_AT: i16 = offset_of!(Entry, withheld_at) as i16;
const ENDED_AT: i16 = offset_of!(Entry, ended_at) as i16;

const IPV4: u32 = (libc::ETH_P_IP as u16).to_be() as u32;
const FRAGMENT_BITS: u32 = 0x3fff;
const FIN: u32 = 1;
const SYN: u32 = 2;
const RST: u32 = 4;

const SKB_LEN: i16 = 0;
const SKB_GSO_SIZE: i16 = 176;

const MAP_LOOKUP_ELEM: u32 = 1;
const SKB_STORE_BYTES: u32 = 9;
const L4_CSUM_REPLACE: u32 = 11;
const CLONE_REDIRECT: u32 = 13;
const SKB_LOAD_BYTES: u32 = 26;
/// Discards a packet, and tells TCP that it has left. A plain drop would count as congestion.
const TC_ACT_STOLEN: u32 = 4;
