//! The fence's instructions.

use crate::assembler::Register::{R0, R1, R6, R7, R8, R9};
use crate::assembler::*;
use crate::mark::{HORIZON_TICKS, TAG, TICK_BITS, TICK_MASK, TICK_SHIFT};

/// A segment that nothing holds up comes from TCP to the filter in microseconds.
const WAIT_MIN_NS: u32 = 1_000_000;

/// Drops a packet that has our tag and is past its deadline, unless it is a bare TCP segment.
///
/// Acknowledgements and resets must still pass, or a late answer could not come back and the
/// controller would never hear that the connection is gone.
///
/// A firewall may have cleared a packet's mark, or restored an earlier one, so a TCP socket's own
/// mark counts instead. A UDP socket may serve several deadlines at once, so its mark counts only
/// for a datagram that has lost our tag.
///
/// A segment that has waited, as for ARP, must meet both marks. Its socket's may have been lifted
/// meanwhile, since an earlier copy was acknowledged.
pub(crate) fn instructions() -> Vec<Instruction> {
    assemble(&[
        Op::Copy(R6, R1), // Packet loads find the packet in r6.
        Op::Field(R7, SKB_MARK),
        Op::WideField(R1, SKB_SOCKET),
        Op::Jump(EQUAL, R1, 0, Label::Marked),
        Op::Call(SK_FULLSOCK),
        Op::Jump(EQUAL, R0, 0, Label::Marked),
        Op::Load(WORD, R8, (R0, SOCKET_PROTOCOL)),
        Op::Jump(EQUAL, R8, libc::IPPROTO_UDP as u32, Label::HasSocket),
        Op::Jump(NOT_EQUAL, R8, libc::IPPROTO_TCP as u32, Label::Marked),
        Op::Here(Label::HasSocket),
        Op::Load(WORD, R8, (R0, SOCKET_MARK)),
        Op::Copy(R0, R7),
        Op::Alu(RIGHT_SHIFT, R0, TICK_BITS),
        Op::Jump(EQUAL, R0, TAG, Label::BothMarks),
        Op::Copy(R0, R8),
        Op::Alu(RIGHT_SHIFT, R0, TICK_BITS),
        Op::Jump(EQUAL, R0, TAG, Label::SocketsMark),
        Op::Jump(ALWAYS, R0, 0, Label::Pass),
        // A datagram keeps its mark, as does a segment that a tunnel has wrapped.
        Op::Here(Label::BothMarks),
        Op::Field(R0, SKB_PROTOCOL),
        Op::Jump(EQUAL, R0, IPV6, Label::BothMarksIpv6),
        Op::Packet(BYTE, 9),
        Op::Jump(EQUAL, R0, libc::IPPROTO_TCP as u32, Label::Segment),
        Op::Jump(ALWAYS, R0, 0, Label::Marked),
        Op::Here(Label::BothMarksIpv6),
        Op::Packet(BYTE, 6),
        Op::Jump(NOT_EQUAL, R0, libc::IPPROTO_TCP as u32, Label::Marked),
        Op::Here(Label::Segment),
        Op::WideField(R9, SKB_SENT_AT),
        Op::Jump(EQUAL, R9, 0, Label::SocketsMark),
        Op::Call(KTIME_GET_NS),
        Op::Copy(R1, R0),
        Op::Subtract(R1, R9),
        Op::Jump(SIGNED_LESS, R1, WAIT_MIN_NS, Label::SocketsMark),
        Op::Alu(RIGHT_SHIFT, R0, TICK_SHIFT),
        Op::Copy(R1, R7),
        Op::Subtract(R1, R0),
        Op::Alu(SUBTRACT, R1, 1),
        Op::Alu(AND, R1, TICK_MASK),
        Op::Jump(LESS, R1, HORIZON_TICKS, Label::SocketsMark),
        Op::Jump(ALWAYS, R0, 0, Label::Marked),
        Op::Here(Label::SocketsMark),
        Op::Copy(R7, R8),
        Op::SetField(SKB_MARK, R7), // For the fence under a tunnel.
        Op::Here(Label::Marked),
        Op::Copy(R0, R7),
        Op::Alu(RIGHT_SHIFT, R0, TICK_BITS),
        Op::Jump(NOT_EQUAL, R0, TAG, Label::Pass),
        // The packet is in time if 1 <= deadline - now <= HORIZON_TICKS, modulo the wrap-around.
        Op::Call(KTIME_GET_NS),
        Op::Alu(RIGHT_SHIFT, R0, TICK_SHIFT),
        Op::Subtract(R7, R0),
        Op::Alu(SUBTRACT, R7, 1),
        Op::Alu(AND, R7, TICK_MASK),
        Op::Jump(LESS, R7, HORIZON_TICKS, Label::Pass),
        Op::Field(R0, SKB_PROTOCOL),
        Op::Jump(EQUAL, R0, IPV6, Label::Ipv6),
        // IPv4 without options. Anything odder counts as payload.
        Op::Packet(BYTE, 0),
        Op::Jump(NOT_EQUAL, R0, 0x45, Label::Drop),
        Op::Packet(BYTE, 9),
        Op::Jump(NOT_EQUAL, R0, libc::IPPROTO_TCP as u32, Label::Drop),
        Op::Packet(HALF_WORD, 2),
        Op::Copy(R7, R0),
        Op::Alu(SUBTRACT, R7, IPV4_HEADER_BYTES),
        Op::Packet(BYTE, IPV4_HEADER_BYTES + TCP_DATA_OFFSET),
        Op::Jump(ALWAYS, R0, 0, Label::Tcp),
        Op::Here(Label::Ipv6),
        Op::Packet(BYTE, 6),
        Op::Jump(NOT_EQUAL, R0, libc::IPPROTO_TCP as u32, Label::Drop),
        Op::Packet(HALF_WORD, 4),
        Op::Copy(R7, R0),
        Op::Packet(BYTE, IPV6_HEADER_BYTES + TCP_DATA_OFFSET),
        // r7 is the segment's length, and the top of r0 is its header's length in words.
        Op::Here(Label::Tcp),
        Op::Alu(RIGHT_SHIFT, R0, 4),
        Op::Alu(LEFT_SHIFT, R0, 2),
        Op::Subtract(R7, R0),
        Op::Jump(NOT_EQUAL, R7, 0, Label::Drop),
        // Once a tunnel has wrapped the segment, the next fence could not tell that it is bare.
        // So it gets the latest deadline that there is.
        Op::Call(KTIME_GET_NS),
        Op::Alu(RIGHT_SHIFT, R0, TICK_SHIFT),
        Op::Alu(ADD, R0, HORIZON_TICKS),
        Op::Alu(AND, R0, TICK_MASK),
        Op::Alu(OR, R0, TAG << TICK_BITS),
        Op::SetField(SKB_MARK, R0),
        Op::Jump(ALWAYS, R0, 0, Label::Pass),
        Op::Here(Label::Drop),
        Op::Alu(MOVE, R0, TC_ACT_SHOT as u32),
        Op::Exit,
        Op::Here(Label::Pass),
        Op::Alu(MOVE, R0, TC_ACT_UNSPEC as u32),
        Op::Exit,
    ])
}

#[derive(Clone, Copy, PartialEq)]
enum Label {
    HasSocket,
    BothMarks,
    BothMarksIpv6,
    Segment,
    SocketsMark,
    Marked,
    Ipv6,
    Tcp,
    Drop,
    Pass,
}

const SK_FULLSOCK: u32 = 95;
const SKB_MARK: i16 = 8;
/// TCP stamps each segment with the time of its sending, on the filter's clock.
const SKB_SENT_AT: i16 = 152;
const SKB_SOCKET: i16 = 168;
const SOCKET_PROTOCOL: i16 = 12;
const SOCKET_MARK: i16 = 16;
const TC_ACT_SHOT: i32 = 2;

const IPV6: u32 = (libc::ETH_P_IPV6 as u16).to_be() as u32;
const IPV4_HEADER_BYTES: u32 = 20;
const IPV6_HEADER_BYTES: u32 = 40;
const TCP_DATA_OFFSET: u32 = 12;
