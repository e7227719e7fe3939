//! The filter's instructions, and just enough of an assembler to write them legibly.
//!
//! The encoding is that of RFC 9669.

use Register::{R0, R1, R6, R7, R8, R9};

use crate::mark::{HORIZON_TICKS, TAG, TICK_BITS, TICK_MASK, TICK_SHIFT};

/// A segment that nothing holds up comes from TCP to the filter in microseconds.
const WAIT_MIN_NS: u32 = 1_000_000;

/// One eBPF instruction, laid out as the kernel's `struct bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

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
        Op::SocketField(R8, SOCKET_PROTOCOL),
        Op::Jump(EQUAL, R8, libc::IPPROTO_UDP as u32, Label::HasSocket),
        Op::Jump(NOT_EQUAL, R8, libc::IPPROTO_TCP as u32, Label::Marked),
        Op::Here(Label::HasSocket),
        Op::SocketField(R8, SOCKET_MARK),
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

#[derive(Clone, Copy)]
enum Op {
    /// Names the next instruction.
    Here(Label),
    Copy(Register, Register),
    Subtract(Register, Register),
    /// 64-bit arithmetic on a register and a constant.
    Alu(u8, Register, u32),
    /// Loads a 32-bit field of the kernel's `struct __sk_buff`.
    Field(Register, i16),
    SetField(i16, Register),
    /// Loads one of 64 bits.
    WideField(Register, i16),
    /// Loads a 32-bit field of the `struct bpf_sock` that r0 points to.
    SocketField(Register, i16),
    /// Loads a big-endian number into r0, from an offset in the IP packet.
    Packet(u8, u32),
    /// Jumps forward if the register compares so with the constant.
    Jump(u8, Register, u32, Label),
    Call(u32),
    Exit,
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

#[derive(Clone, Copy)]
enum Register {
    R0 = 0,
    R1 = 1,
    R6 = 6,
    R7 = 7,
    R8 = 8,
    R9 = 9,
}

fn assemble(ops: &[Op]) -> Vec<Instruction> {
    let encode = |(position, &op): (usize, &Op)| {
        let (opcode, destination, source, offset, immediate) = match op {
            Op::Here(_) => return None,
            Op::Copy(to, from) => (CLASS_ALU64 | MOVE | FROM_REGISTER, to, from, 0, 0),
            Op::Subtract(to, from) => (CLASS_ALU64 | SUBTRACT | FROM_REGISTER, to, from, 0, 0),
            Op::Alu(code, to, value) => (CLASS_ALU64 | code, to, R0, 0, value),
            Op::Field(to, offset) => (LOAD_WORD, to, R6, offset, 0),
            Op::SetField(offset, from) => (STORE_WORD, R6, from, offset, 0),
            Op::WideField(to, offset) => (LOAD_DOUBLE_WORD, to, R6, offset, 0),
            Op::SocketField(to, offset) => (LOAD_WORD, to, R0, offset, 0),
            Op::Packet(size, at) => (LOAD_PACKET | size, R0, R0, 0, libc::SKF_NET_OFF as u32 + at),
            Op::Jump(test, register, value, label) => {
                (CLASS_JUMP | test, register, R0, distance(&ops[position + 1..], label), value)
            }
            Op::Call(helper) => (CLASS_JUMP | CALL, R0, R0, 0, helper),
            Op::Exit => (CLASS_JUMP | EXIT, R0, R0, 0, 0),
        };
        let (low, high) = match cfg!(target_endian = "little") {
            true => (destination, source),
            false => (source, destination),
        };
        let registers = (high as u8) << 4 | low as u8;
        Some(Instruction { opcode, registers, offset, immediate: immediate as i32 })
    };
    ops.iter().enumerate().filter_map(encode).collect()
}

/// The number of instructions in `ops` before `label`.
fn distance(ops: &[Op], label: Label) -> i16 {
    ops.iter()
        .take_while(|op| !matches!(op, Op::Here(here) if *here == label))
        .filter(|op| !matches!(op, Op::Here(_)))
        .count() as i16
}

const CLASS_JUMP: u8 = 0x05;
const CLASS_ALU64: u8 = 0x07;
const FROM_REGISTER: u8 = 0x08;
const LOAD_PACKET: u8 = 0x20;
const LOAD_WORD: u8 = 0x61;
const LOAD_DOUBLE_WORD: u8 = 0x79;
const STORE_WORD: u8 = 0x63;
const HALF_WORD: u8 = 0x08;
const BYTE: u8 = 0x10;

const ADD: u8 = 0x00;
const SUBTRACT: u8 = 0x10;
const OR: u8 = 0x40;
const AND: u8 = 0x50;
const LEFT_SHIFT: u8 = 0x60;
const RIGHT_SHIFT: u8 = 0x70;
const MOVE: u8 = 0xb0;

const ALWAYS: u8 = 0x00;
const EQUAL: u8 = 0x10;
const NOT_EQUAL: u8 = 0x50;
const CALL: u8 = 0x80;
const EXIT: u8 = 0x90;
const LESS: u8 = 0xa0;
const SIGNED_LESS: u8 = 0xc0;

const KTIME_GET_NS: u32 = 5;
const SK_FULLSOCK: u32 = 95;
const SKB_MARK: i16 = 8;
const SKB_PROTOCOL: i16 = 16;
/// TCP stamps each segment with the time of its sending, on the filter's clock.
const SKB_SENT_AT: i16 = 152;
const SKB_SOCKET: i16 = 168;
const SOCKET_PROTOCOL: i16 = 12;
const SOCKET_MARK: i16 = 16;
const TC_ACT_SHOT: i32 = 2;
/// No verdict: the interface's other filters still see the packet.
const TC_ACT_UNSPEC: i32 = -1;

const IPV6: u32 = (libc::ETH_P_IPV6 as u16).to_be() as u32;
const IPV4_HEADER_BYTES: u32 = 20;
const IPV6_HEADER_BYTES: u32 = 40;
const TCP_DATA_OFFSET: u32 = 12;
