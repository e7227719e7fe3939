//! A poll that is sent for a few more addresses, so that its reply has another size.

use qgate_config::Controller;
use qgate_modbus::function::*;
use qgate_modbus::{Access, Exception, reply_length_fits};

/// How many registers, or bytes of bits, are added. Many devices serve registers only in pairs.
const STEPS: [u16; 4] = [2, 1, 4, 3];

/// The reads that can stand for `poll`, best first. None of them needs logging.
pub(crate) fn wider_reads(settings: &Controller, poll: &[u8]) -> impl Iterator<Item = [u8; 5]> {
    STEPS.into_iter().filter_map(move |step| {
        let [function @ READ_COILS..=READ_INPUT_REGISTERS, high, low, _, _] = *poll else {
            return None;
        };
        let [many, count] =
            (quantity(poll) + step * if has_bits(poll) { 8 } else { 1 }).to_be_bytes();
        Some([function, high, low, many, count])
            .filter(|it| settings.classify(it) == Ok(Access::Read))
    })
}

/// The answer to `poll` that lies in the `reply` to a `wider` read, if any does.
pub(crate) fn narrow(poll: &[u8], wider: &[u8], reply: &[u8]) -> Option<Vec<u8>> {
    if Exception::of_reply(reply).is_some() {
        // Any other may be about the addresses that were added.
        return is_inconclusive(reply).then(|| reply.to_vec());
    } else if reply_length_fits(wider, reply.len()) != Some(true) {
        return None;
    }
    let count = usize::from(quantity(poll));
    let length = match has_bits(poll) {
        true => count.div_ceil(8),
        false => count * (reply.len() - 2) / usize::from(quantity(wider)),
    };
    let mut answer = reply[..2 + length].to_vec();
    answer[1] = length as u8;
    if has_bits(poll) {
        answer[1 + length] &= u8::MAX >> (8 * length - count);
    }
    Some(answer)
}

/// Whether `reply` says only that the unit is at work or out of reach. No slow command ends that way.
pub(crate) fn is_inconclusive(reply: &[u8]) -> bool {
    matches!(
        Exception::of_reply(reply),
        Some(Exception::ACKNOWLEDGE | Exception::BUSY | Exception::GATEWAY_NO_ANSWER)
    )
}

fn has_bits(read: &[u8]) -> bool {
    read[0] < READ_HOLDING_REGISTERS
}

fn quantity(read: &[u8]) -> u16 {
    u16::from_be_bytes([read[3], read[4]])
}
