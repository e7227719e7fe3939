//! Just enough of an assembler to write the filters legibly. The encoding is that of RFC 9669.

use std::os::fd::RawFd;

use Register::{R0, R1, R6};

/// One eBPF instruction, laid out as the kernel's `struct bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

/// A step of a program that keeps its packet in r6.
#[derive(Clone, Copy)]
pub(crate) enum Op<Label> {
    /// Names the next instruction.
    Here(Label),
    Copy(Register, Register),
    Subtract(Register, Register),
    /// 64-bit arithmetic on a register and a constant.
    Alu(u8, Register, u32),
    /// The same on two registers.
    Combine(u8, Register, Register),
    /// Turns so many low bits from the network's order into the machine's, or back.
    Swap(Register, u32),
    /// Loads a 32-bit field of the kernel's `struct __sk_buff`.
    Field(Register, i16),
    SetField(i16, Register),
    /// Loads one of 64 bits.
    WideField(Register, i16),
    /// Loads a number of this size, from an offset to a pointer.
    Load(u8, Register, (Register, i16)),
    Store(u8, (Register, i16), Register),
    /// Stores 64 bits if the place holds r0, and leaves what it held in r0. It needs Linux 5.12.
    CompareExchange((Register, i16), Register),
    /// Loads a big-endian number into r0, from an offset in the IP packet.
    Packet(u8, u32),
    /// Has r1 point to a map.
    Map(RawFd),
    /// Jumps forward if the register compares so with the constant.
    Jump(u8, Register, u32, Label),
    /// The same for its low 32 bits.
    Jump32(u8, Register, u32, Label),
    Call(u32),
    Exit,
}

#[derive(Clone, Copy)]
pub(crate) enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R5,
    R6,
    R7,
    R8,
    R9,
    /// The top of the stack.
    R10,
}

pub(crate) fn assemble<Label: Copy + PartialEq>(ops: &[Op<Label>]) -> Vec<Instruction> {
    let mut instructions = Vec::new();
    for (position, &op) in ops.iter().enumerate() {
        let to_label = |label| distance(&ops[position + 1..], label);
        let (opcode, destination, source, offset, immediate) = match op {
            Op::Here(_) => continue,
            Op::Copy(to, from) => (CLASS_ALU64 | MOVE | FROM_REGISTER, to, from, 0, 0),
            Op::Subtract(to, from) => (CLASS_ALU64 | SUBTRACT | FROM_REGISTER, to, from, 0, 0),
            Op::Alu(code, to, value) => (CLASS_ALU64 | code, to, R0, 0, value),
            Op::Combine(code, to, from) => (CLASS_ALU64 | code | FROM_REGISTER, to, from, 0, 0),
            Op::Swap(it, bits) => (TO_BIG_ENDIAN, it, R0, 0, bits),
            Op::Field(to, offset) => (LOAD | WORD, to, R6, offset, 0),
            Op::SetField(offset, from) => (STORE | WORD, R6, from, offset, 0),
            Op::WideField(to, offset) => (LOAD | DOUBLE_WORD, to, R6, offset, 0),
            Op::Load(size, to, (from, offset)) => (LOAD | size, to, from, offset, 0),
            Op::Store(size, (to, offset), from) => (STORE | size, to, from, offset, 0),
            Op::CompareExchange((to, offset), from) => {
                (ATOMIC | DOUBLE_WORD, to, from, offset, COMPARE_EXCHANGE)
            }
            Op::Packet(size, at) => (LOAD_PACKET | size, R0, R0, 0, libc::SKF_NET_OFF as u32 + at),
            // A source of 1 says that the constant is a map's descriptor.
            Op::Map(map) => (DOUBLE_WORD, R1, R1, 0, map as u32),
            Op::Jump(test, it, value, label) => (CLASS_JUMP | test, it, R0, to_label(label), value),
            Op::Jump32(test, it, value, label) => {
                (CLASS_JUMP32 | test, it, R0, to_label(label), value)
            }
            Op::Call(helper) => (CLASS_JUMP | CALL, R0, R0, 0, helper),
            Op::Exit => (CLASS_JUMP | EXIT, R0, R0, 0, 0),
        };
        let (low, high) = match cfg!(target_endian = "little") {
            true => (destination, source),
            false => (source, destination),
        };
        let registers = (high as u8) << 4 | low as u8;
        instructions.push(Instruction { opcode, registers, offset, immediate: immediate as i32 });
        if let Op::Map(_) = op {
            instructions.push(Instruction { opcode: 0, registers: 0, offset: 0, immediate: 0 });
        }
    }
    instructions
}

/// The number of instructions in `ops` before `label`.
fn distance<Label: PartialEq>(ops: &[Op<Label>], label: Label) -> i16 {
    let before = ops.iter().take_while(|op| !matches!(op, Op::Here(here) if *here == label));
    let length = |op: &Op<Label>| match op {
        Op::Here(_) => 0,
        Op::Map(_) => 2,
        _ => 1,
    };
    before.map(length).sum()
}

const CLASS_JUMP: u8 = 0x05;
const CLASS_JUMP32: u8 = 0x06;
const CLASS_ALU64: u8 = 0x07;
const FROM_REGISTER: u8 = 0x08;
const LOAD_PACKET: u8 = 0x20;
const LOAD: u8 = 0x61;
const STORE: u8 = 0x63;
const ATOMIC: u8 = 0xc3;
const COMPARE_EXCHANGE: u32 = 0xf1;
const TO_BIG_ENDIAN: u8 = 0xdc;
const CALL: u8 = 0x80;
const EXIT: u8 = 0x90;

pub(crate) const WORD: u8 = 0x00;
pub(crate) const HALF_WORD: u8 = 0x08;
pub(crate) const BYTE: u8 = 0x10;
pub(crate) const DOUBLE_WORD: u8 = 0x18;

pub(crate) const ADD: u8 = 0x00;
pub(crate) const SUBTRACT: u8 = 0x10;
pub(crate) const OR: u8 = 0x40;
pub(crate) const AND: u8 = 0x50;
pub(crate) const LEFT_SHIFT: u8 = 0x60;
pub(crate) const RIGHT_SHIFT: u8 = 0x70;
pub(crate) const MOVE: u8 = 0xb0;

pub(crate) const ALWAYS: u8 = 0x00;
pub(crate) const EQUAL: u8 = 0x10;
pub(crate) const GREATER: u8 = 0x20;
pub(crate) const ANY_BIT: u8 = 0x40;
pub(crate) const NOT_EQUAL: u8 = 0x50;
pub(crate) const LESS: u8 = 0xa0;
pub(crate) const SIGNED_LESS: u8 = 0xc0;
pub(crate) const SIGNED_AT_MOST: u8 = 0xd0;

pub(crate) const KTIME_GET_NS: u32 = 5;
pub(crate) const SKB_PROTOCOL: i16 = 16;
/// No verdict: the interface's other filters still see the packet.
pub(crate) const TC_ACT_UNSPEC: i32 = -1;
