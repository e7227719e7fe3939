//! Odd requests, answers and settings, drawn so that they often fit each other just enough to be used.

use std::sync::Arc;

use fastrand::Rng;
use qgate_config::{AfterException5, Controller};
use qgate_modbus::{LONG_PDU_LEN_MAX, Span, Table, reply_length};

use crate::clock::ms;
use crate::settings::pick;

const FUNCTIONS: [u8; 26] =
    [1, 2, 3, 3, 3, 4, 5, 6, 6, 7, 8, 11, 12, 15, 16, 16, 17, 20, 21, 22, 23, 24, 43, 65, 90, 131];
/// The ends of the tables and of Enron's ranges, and some addresses that the usual load has.
const ADDRESSES: [u16; 12] = [0, 0, 1, 20, 32, 39, 701, 5001, 7001, 65_500, 65_534, 65_535];
const QUANTITIES: [u16; 14] = [0, 0, 1, 1, 2, 8, 9, 20, 121, 123, 125, 126, 2000, 65_535];

/// A controller's settings for odd devices, on top of the `usual` ones.
pub(crate) fn controller(seed: u64, usual: Controller) -> Controller {
    let rng = &mut Rng::with_seed(seed);
    let mut spans = |tables: &[Table]| {
        let span = |rng: &mut Rng| {
            Span::new(pick(rng, tables), pick(rng, &ADDRESSES), pick(rng, &[1, 2, 40]))
        };
        Vec::from_iter((0..rng.u8(..4)).map(|_| span(rng)))
    };
    let written = [Table::Coils, Table::HoldingRegisters];
    let (watch, run_once, logged_reads) = (spans(&written), spans(&written), spans(&Table::ALL));
    Controller {
        watch,
        run_once,
        logged_reads,
        enron: rng.bool(),
        gateway: rng.bool(),
        answers_reads: rng.u8(..8) > 0,
        echoes: pick(rng, &[None, Some(false), Some(true)]),
        after_exception_5: pick(
            rng,
            &[None, Some(AfterException5::Answer), Some(AfterException5::Nothing)],
        ),
        baud: pick(rng, &[None, None, Some(115_200)]),
        gap: ms(pick(rng, &[0, 0, 1])),
        keep_alive: ms(pick(rng, &[0, 0, 30])),
        ..usual
    }
}

/// A request that is mostly well-formed.
pub(crate) fn request(rng: &mut Rng) -> Arc<[u8]> {
    let (function, quantity) = (pick(rng, &FUNCTIONS), pick(rng, &QUANTITIES));
    let range = |rng: &mut Rng| [pick(rng, &ADDRESSES), quantity].map(u16::to_be_bytes).concat();
    let registers = usize::from(quantity) * pick(rng, &[2, 2, 4]);
    let body = match function {
        7 | 11 | 12 | 17 => Vec::new(),
        6 | 22 => [range(rng), bytes(rng, &[0, 2])].concat(),
        8 => [vec![0, rng.u8(..22)], bytes(rng, &[0, 2, 2, 30])].concat(),
        15 => [range(rng), counted(rng, usize::from(quantity).div_ceil(8))].concat(),
        16 => [range(rng), counted(rng, registers)].concat(),
        20 | 21 => counted(rng, 14),
        23 => [range(rng), range(rng), counted(rng, registers)].concat(),
        24 => bytes(rng, &[2]),
        43 => vec![pick(rng, &[13, 14]), 1, 0],
        65 | 90 => bytes(rng, &[0, 1, 4, 252, 253, LONG_PDU_LEN_MAX - 1]),
        _ => range(rng),
    };
    spoil(rng, [vec![function], body].concat())
}

/// An answer that mostly has the size that `request` asks for.
pub(crate) fn answer(rng: &mut Rng, request: &[u8]) -> Arc<[u8]> {
    let (function, usual) = (request[0], reply_length(request).unwrap_or(6));
    let pdu = match rng.u8(..16) {
        0 => vec![function | 0x80, pick(rng, &[0, 1, 2, 4, 5, 5, 6, 10, 11])],
        1 => request.to_vec(),
        2 => [vec![pick(rng, &FUNCTIONS)], bytes(rng, &[0, 1, 4, 252])].concat(),
        3 => [vec![function], counted(rng, 2 * (usual - 2))].concat(),
        _ if matches!(function, 5 | 6 | 15 | 16 | 22) => {
            request.iter().take(usual).copied().collect()
        }
        _ => [vec![function], counted(rng, usual - 2)].concat(),
    };
    spoil(rng, pdu)
}

fn bytes(rng: &mut Rng, lens: &[usize]) -> Vec<u8> {
    Vec::from_iter((0..pick(rng, lens)).map(|_| pick(rng, &[0, 0, 1, 3, 255])))
}

fn counted(rng: &mut Rng, len: usize) -> Vec<u8> {
    [vec![len as u8], bytes(rng, &[len.min(LONG_PDU_LEN_MAX)])].concat()
}

/// Now and then cuts a PDU short, lengthens it or changes a byte.
fn spoil(rng: &mut Rng, mut pdu: Vec<u8>) -> Arc<[u8]> {
    let place = rng.usize(..pdu.len());
    match rng.u8(..32) {
        0 => pdu.truncate(place + 1),
        1 => pdu.extend(bytes(rng, &[1, 2, 12])),
        2 => pdu[place] = rng.u8(..),
        _ => {}
    }
    pdu.truncate(LONG_PDU_LEN_MAX);
    pdu.into()
}
