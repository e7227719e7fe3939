//! Records as columns of small differences, which compress far better than whole bodies.
//!
//! A block's first write on each connection is stored whole and starts a *flow*. Later writes name
//! their flow and store only what differs: sequence, time, transaction id, ordinal and PDU.

use std::cell::RefCell;
use std::io::Write as _;

use foldhash::HashMap;
use qgate_chain::{
    Answer, BODY_BYTES_MAX, DropReason, LONG_PDU_BYTES_MAX, Origin, Outcome, Outcomes, Receipt,
    Receipts, Record, Session, Statement, WallTime, Write, WriteVersion,
};
use zstd::zstd_safe::{CCtx, CParameter, DCtx};

use crate::frame::{FRAME_BYTES_MAX, Fields, Kind};
use crate::records::Records;

/// What a search must know to pass over some records unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    /// No record has an earlier time. Wall clocks step, so any of them may be the earliest.
    pub earliest: WallTime,
    /// No record has a later time.
    pub latest: WallTime,
    /// No outcome, receipt or late mark is about a write with a lower index.
    pub settles_from: u64,
}

/// How many columns a block has whose frame is of this kind.
pub(crate) fn width(kind: u8) -> usize {
    if kind == Kind::Block5 as u8 { COLUMNS } else { COLUMNS_BEFORE_5 }
}

/// Compresses what `packer` has taken, which lies in its first `width` columns. Unless it `is_lasting`,
/// time matters more than size.
pub(crate) fn compress(packer: &Packer<'_>, width: usize, is_lasting: bool, out: &mut Vec<u8>) {
    let (columns, unused) = packer.columns.split_at(width);
    assert!(unused.iter().all(Vec::is_empty), "only records of format 5 use the last columns");
    let lengths = columns.iter().flat_map(|column| (column.len() as u32).to_be_bytes());
    let lengths: Vec<u8> = lengths.collect();
    let len = lengths.len() + columns.iter().map(Vec::len).sum::<usize>();
    let level = if is_lasting { ZSTD_LEVEL } else { QUICK_ZSTD_LEVEL };
    let compress = |context: &mut CCtx<'static>| {
        let mut encoder = zstd::Encoder::with_context(out, context);
        encoder.set_parameter(CParameter::CompressionLevel(level))?;
        encoder.set_pledged_src_size(Some(len as u64))?;
        encoder.write_all(&lengths)?;
        for column in columns {
            encoder.write_all(column)?;
            if is_lasting && column.len() >= OWN_TABLE_BYTES_MIN {
                encoder.flush()?;
            }
        }
        encoder.finish()
    };
    COMPRESSOR.with_borrow_mut(compress).expect("compressing into memory can't fail");
}

/// Unpacks one zstd frame, unless it would be longer than `len_max`.
pub(crate) fn decompress(packed: &[u8], len_max: usize) -> Option<Vec<u8>> {
    let len = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    let mut plain = Vec::with_capacity(usize::try_from(len).ok().filter(|&len| len <= len_max)?);
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut plain, packed)).ok()?;
    Some(plain)
}

/// What takes the records of a block as they are unpacked.
pub(crate) trait Sink {
    fn reserve(&mut self, _records: usize, _bytes: usize) {}
    fn push_record(&mut self, record: &Record<'_>);
}

impl Sink for Records {
    fn reserve(&mut self, records: usize, bytes: usize) {
        Records::reserve(self, records, bytes);
    }

    #[inline]
    fn push_record(&mut self, record: &Record<'_>) {
        Records::push_record(self, record);
    }
}

impl<F: FnMut(&Record<'_>)> Sink for F {
    fn push_record(&mut self, record: &Record<'_>) {
        self(record);
    }
}

/// Adds `count` packed records to `records`, or as many as it can before returning `None`.
pub(crate) fn unpack(
    packed: &[u8],
    width: usize,
    count: usize,
    records: &mut impl Sink,
) -> Option<Scope> {
    let plain = decompress(packed, FRAME_BYTES_MAX)?;
    let (len, mut plain) = (plain.len(), Fields(&plain));
    let mut lengths = Fields(plain.bytes(4 * width)?);
    let mut unpacker = Unpacker::default();
    for column in &mut unpacker.columns[..width] {
        *column = Fields(plain.bytes(lengths.u32()? as usize)?);
    }
    records.reserve(count, len + count * RECORD_GROWTH_BYTES);
    for _ in 0..count {
        unpacker.record(records)?;
    }
    unpacker.columns.iter().chain([&plain]).all(|rest| rest.0.is_empty()).then_some(unpacker.scope)
}

thread_local! {
    // Making a context costs more than packing a small block.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

/// More than a record usually gains by unpacking, so that its buffer needn't grow.
const RECORD_GROWTH_BYTES: usize = 96;
const ZSTD_LEVEL: i32 = 1;
/// It builds no entropy tables for literals, and finds only long runs.
const QUICK_ZSTD_LEVEL: i32 = -20;
/// A column this long ends a zstd block, so that it gets an entropy table to itself.
const OWN_TABLE_BYTES_MIN: usize = 128;

/// A column of numbers. It takes two places: one for the first byte of each LEB128 number, and one
/// for the other bytes, whose statistics differ.
#[derive(Clone, Copy)]
enum Numbers {
    Op = 0,
    Sequence = 2,
    Time = 4,
    Transaction = 6,
    Length = 8,
    Target = 10,
    Code = 12,
    Wait = 14,
    Ordinal = 19,
    Settled = 21,
    Others = 23,
}

const PDU_HEADS: usize = 16;
const PDU_DATA: usize = 17;
const WHOLE: usize = 18;
const COLUMNS_BEFORE_5: usize = 19;
const COLUMNS: usize = 25;

/// Function, address, count and byte count, which repeat more than the values behind them.
const PDU_HEAD_BYTES: usize = 6;

const OP_WHOLE: u64 = 0;
const OP_ONE_OUTCOME: u64 = 1;
const OP_OUTCOMES: u64 = 2;
const OP_FIRST_FLOW: u64 = 3;

const CODE_ECHO: u64 = 0;
const CODE_PDU: u64 = 1;
const CODE_UNKNOWN: u64 = 2;
const CODE_IN_DOUBT: u64 = 3;
const CODE_FIRST_DROP: u64 = 4;
const CODE_REPEAT: u64 = 63;
const CODE_FIRST_RECEIPT: u64 = 64;

/// An ordinal has risen as the transaction id has. Any other number is one more than its step.
const ORDINAL_AS_TRANSACTION: u64 = 0;

/// What both sides remember, and take differences from.
#[derive(Default)]
struct Context<'a> {
    /// Each flow's latest write, and the place of its incarnation in `origins`.
    flows: Vec<(Write<'a>, usize)>,
    /// The latest of each incarnation.
    origins: Vec<Origin>,
    time: WallTime,
    target: u64,
}

impl<'a> Context<'a> {
    fn start_flow(&mut self, write: Write<'a>) {
        let seen = self.origins.iter().position(|o| o.incarnation == write.origin.incarnation);
        let origin = seen.unwrap_or_else(|| {
            self.origins.push(write.origin);
            self.origins.len() - 1
        });
        self.origins[origin] = write.origin;
        self.time = write.time;
        self.flows.push((write, origin));
    }
}

#[derive(Default)]
pub(crate) struct Packer<'a> {
    columns: [Vec<u8>; COLUMNS],
    context: Context<'a>,
    flow_numbers: HashMap<FlowKey<'a>, usize>,
}

/// All of a write that a flow doesn't store again.
type FlowKey<'a> =
    (u64, WriteVersion, Option<Session<'a>>, std::net::SocketAddr, Option<&'a str>, &'a str, u8);

impl<'a> Packer<'a> {
    pub(crate) fn record(&mut self, record: Record<'a>, body: &[u8]) {
        match record {
            Record::Outcomes(outcomes) => return self.outcomes(outcomes),
            Record::Write(write) => {
                let Write { origin, version, station, station_name, controller, unit, .. } = write;
                // `memcmp` takes a slow path for the dangling pointer of an empty string.
                let station_name = Some(station_name).filter(|name| !name.is_empty());
                let session = write.session.map(|session| Session { ordinal: 0, ..session });
                let key =
                    (origin.incarnation, version, session, station, station_name, controller, unit);
                let unused = self.context.flows.len();
                let flow = *self.flow_numbers.entry(key).or_insert(unused);
                if flow != unused {
                    return self.write(flow, write);
                }
                self.context.start_flow(write);
            }
            _ => {}
        }
        self.number(Numbers::Op, OP_WHOLE);
        self.whole(body);
    }

    fn write(&mut self, flow: usize, write: Write<'a>) {
        let (last, origin) = self.context.flows[flow];
        let last_sequence = self.context.origins[origin].sequence;
        self.number(Numbers::Op, OP_FIRST_FLOW + flow as u64);
        self.number(Numbers::Sequence, write.origin.sequence.wrapping_sub(last_sequence));
        self.signed(Numbers::Time, write.time.0.wrapping_sub(self.context.time.0));
        let transaction_step = u64::from(write.transaction.wrapping_sub(last.transaction));
        self.number(Numbers::Transaction, transaction_step);
        if let Some((session, last)) = write.session.zip(last.session) {
            let step = u64::from(session.ordinal.wrapping_sub(last.ordinal));
            let number = if step == transaction_step { ORDINAL_AS_TRANSACTION } else { step + 1 };
            self.number(Numbers::Ordinal, number);
        }
        self.number(Numbers::Length, write.pdu.len() as u64);
        let (head, data) = write.pdu.split_at(write.pdu.len().min(PDU_HEAD_BYTES));
        self.columns[PDU_HEADS].extend_from_slice(head);
        self.columns[PDU_DATA].extend_from_slice(data);
        self.context.flows[flow].0 = write;
        self.context.origins[origin] = write.origin;
        self.context.time = write.time;
    }

    fn outcomes(&mut self, outcomes: Outcomes<'_>) {
        match outcomes.statements().count() {
            1 => self.number(Numbers::Op, OP_ONE_OUTCOME),
            count => {
                self.number(Numbers::Op, OP_OUTCOMES);
                self.number(Numbers::Code, count as u64);
            }
        }
        for statement in outcomes.statements() {
            // These leave the last target alone, so that outcomes still step on by ones.
            let distance = statement.write().wrapping_sub(self.context.target).cast_signed();
            match statement {
                Statement::Outcome(target, outcome) => self.outcome(target, outcome),
                Statement::Repeat { write, of } => {
                    self.number(Numbers::Code, CODE_REPEAT);
                    self.signed(Numbers::Settled, distance);
                    self.number(Numbers::Others, write.wrapping_sub(of));
                }
                Statement::Receipts(Receipts { receipt, others, .. }) => {
                    self.number(Numbers::Code, CODE_FIRST_RECEIPT + receipt as u64);
                    self.signed(Numbers::Settled, distance);
                    self.number(Numbers::Others, others.into());
                }
            }
        }
    }

    fn outcome(&mut self, target: u64, outcome: Outcome<&[u8]>) {
        self.signed(Numbers::Target, target.wrapping_sub(self.context.target).cast_signed());
        self.context.target = target;
        let code = match outcome {
            Outcome::InDoubt => CODE_IN_DOUBT,
            Outcome::Dropped(reason) => CODE_FIRST_DROP + reason as u64,
            Outcome::Forwarded { waited_us, answer } => {
                self.number(Numbers::Wait, waited_us.into());
                match answer {
                    Answer::Echo => CODE_ECHO,
                    Answer::Unknown => CODE_UNKNOWN,
                    Answer::Pdu(pdu) => {
                        self.whole(pdu);
                        CODE_PDU
                    }
                }
            }
        };
        self.number(Numbers::Code, code);
    }

    fn whole(&mut self, bytes: &[u8]) {
        self.number(Numbers::Length, bytes.len() as u64);
        self.columns[WHOLE].extend_from_slice(bytes);
    }

    fn signed(&mut self, numbers: Numbers, value: i64) {
        self.number(numbers, ((value << 1) ^ (value >> 63)).cast_unsigned());
    }

    fn number(&mut self, numbers: Numbers, mut value: u64) {
        let mut column = numbers as usize;
        while value >= 0x80 {
            self.columns[column].push(value as u8 | 0x80);
            value >>= 7;
            column = numbers as usize + 1;
        }
        self.columns[column].push(value as u8);
    }
}

#[derive(Default)]
struct Unpacker<'a> {
    columns: [Fields<'a>; COLUMNS],
    context: Context<'a>,
    scope: Scope,
    /// Where a PDU or a list of outcomes is put together.
    scratch: Vec<u8>,
}

impl<'a> Unpacker<'a> {
    fn record(&mut self, records: &mut impl Sink) -> Option<()> {
        match self.number(Numbers::Op)? {
            OP_WHOLE => {
                let record = Record::decode(self.whole()?).ok()?;
                if let Record::Write(write) = record {
                    self.context.start_flow(write);
                }
                self.scope.include(&record);
                records.push_record(&record);
                Some(())
            }
            OP_ONE_OUTCOME => self.outcomes(1, records),
            OP_OUTCOMES => {
                let count = self.number(Numbers::Code)?;
                self.outcomes(count, records)
            }
            op => self.write(usize::try_from(op - OP_FIRST_FLOW).ok()?, records),
        }
    }

    fn write(&mut self, flow: usize, records: &mut impl Sink) -> Option<()> {
        let sequence_step = self.number(Numbers::Sequence)?;
        let time_step = self.signed(Numbers::Time)?;
        let transaction_step = u16::try_from(self.number(Numbers::Transaction)?).ok()?;
        let (last, _) = self.context.flows.get(flow)?;
        let pdu_bytes_max = last.version.pdu_bytes_max();
        let ordinal_step = match last.session {
            Some(_) => self.ordinal_step(transaction_step)?,
            None => 0,
        };
        let len = self.length().filter(|len| (1..=pdu_bytes_max).contains(len))?;
        let head = self.columns[PDU_HEADS].bytes(len.min(PDU_HEAD_BYTES))?;
        self.scratch.clear();
        self.scratch.extend_from_slice(head);
        self.scratch.extend_from_slice(self.columns[PDU_DATA].bytes(len - head.len())?);

        let Context { flows, origins, time, .. } = &mut self.context;
        let (last, origin) = flows.get_mut(flow)?;
        let origin = &mut origins[*origin];
        origin.sequence = origin.sequence.wrapping_add(sequence_step);
        time.0 = time.0.wrapping_add(time_step);
        last.transaction = last.transaction.wrapping_add(transaction_step);
        if let Some(session) = &mut last.session {
            session.ordinal = session.ordinal.wrapping_add(ordinal_step);
        }
        let write =
            Record::Write(Write { origin: *origin, time: *time, pdu: &self.scratch, ..*last });
        self.scope.include(&write);
        records.push_record(&write);
        Some(())
    }

    fn ordinal_step(&mut self, transaction_step: u16) -> Option<u32> {
        match self.number(Numbers::Ordinal)? {
            ORDINAL_AS_TRANSACTION => Some(transaction_step.into()),
            number => u32::try_from(number - 1).ok(),
        }
    }

    fn outcomes(&mut self, count: u64, records: &mut impl Sink) -> Option<()> {
        self.scratch.clear();
        for _ in 0..count {
            self.statement()?.encode(&mut self.scratch);
            if self.scratch.len() >= BODY_BYTES_MAX {
                return None;
            }
        }
        let outcomes = Record::Outcomes(Outcomes::parse(&self.scratch).ok()?);
        self.scope.include(&outcomes);
        records.push_record(&outcomes);
        Some(())
    }

    fn statement(&mut self) -> Option<Statement<'a>> {
        let code = self.number(Numbers::Code)?;
        if code < CODE_REPEAT {
            let step = self.signed(Numbers::Target)?;
            self.context.target = self.context.target.wrapping_add_signed(step);
            return Some(Statement::Outcome(self.context.target, self.outcome(code)?));
        }
        let write = self.context.target.wrapping_add_signed(self.signed(Numbers::Settled)?);
        let others = self.number(Numbers::Others)?;
        if code == CODE_REPEAT {
            return Some(Statement::Repeat { write, of: write.wrapping_sub(others) });
        }
        let receipt = *Receipt::ALL.get(usize::try_from(code - CODE_FIRST_RECEIPT).ok()?)?;
        Some(Statement::Receipts(Receipts {
            receipt,
            first: write,
            others: others.try_into().ok()?,
        }))
    }

    fn outcome(&mut self, code: u64) -> Option<Outcome<&'a [u8]>> {
        let answer = match code {
            CODE_ECHO => Answer::Echo,
            CODE_UNKNOWN => Answer::Unknown,
            CODE_PDU => Answer::Pdu(self.whole().filter(|pdu| pdu.len() <= LONG_PDU_BYTES_MAX)?),
            CODE_IN_DOUBT => return Some(Outcome::InDoubt),
            code => {
                let reason = DropReason::ALL.get(usize::try_from(code - CODE_FIRST_DROP).ok()?)?;
                return Some(Outcome::Dropped(*reason));
            }
        };
        Some(Outcome::Forwarded { waited_us: self.number(Numbers::Wait)?.try_into().ok()?, answer })
    }

    fn whole(&mut self) -> Option<&'a [u8]> {
        let len = self.length()?;
        self.columns[WHOLE].bytes(len)
    }

    fn length(&mut self) -> Option<usize> {
        self.number(Numbers::Length)?.try_into().ok()
    }

    #[inline]
    fn signed(&mut self, numbers: Numbers) -> Option<i64> {
        self.number(numbers).map(|value| (value >> 1).cast_signed() ^ -(value & 1).cast_signed())
    }

    #[inline]
    fn number(&mut self, numbers: Numbers) -> Option<u64> {
        let mut byte = self.columns[numbers as usize].u8()?;
        let (mut value, mut shift) = (u64::from(byte & 0x7f), 7);
        while byte >= 0x80 {
            byte = self.columns[numbers as usize + 1].u8()?;
            value |= u64::from(byte & 0x7f).checked_shl(shift)?;
            shift += 7;
        }
        Some(value)
    }
}
