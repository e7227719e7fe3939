//! A controller's memory, and the Modbus functions that read and write it.

use crate::traffic::{BLOCKS_FROM, REGISTER_COUNT, REGISTERS_MIN, block_values, initial_value};

const ILLEGAL_FUNCTION: u8 = 1;
const ILLEGAL_ADDRESS: u8 = 2;

/// Holding registers, which also serve as input registers. Each is two bytes, high one first.
pub(super) struct Registers {
    controller: usize,
    bytes: Vec<u8>,
}

impl Registers {
    pub(super) fn new(controller: usize) -> Self {
        let values = (0..REGISTER_COUNT).map(|address| initial_value(controller, address));
        Self { controller, bytes: values.flat_map(u16::to_be_bytes).collect() }
    }

    /// Executes a well-formed request, and puts its answer in `answer`.
    pub(super) fn execute(&mut self, request: &[u8], arrival_ns: u64, answer: &mut Vec<u8>) {
        answer.clear();
        if let Err(code) = self.try_execute(request, arrival_ns, answer) {
            answer.extend([request[0] | 0x80, code]);
        }
    }

    fn try_execute(
        &mut self,
        request: &[u8],
        arrival_ns: u64,
        answer: &mut Vec<u8>,
    ) -> Result<(), u8> {
        match *request {
            [function @ (3 | 4), high, low, 0, count @ 1..=125] => {
                let (address, len) = (u16::from_be_bytes([high, low]), 2 * count);
                if address >= BLOCKS_FROM && u16::from(count) >= REGISTERS_MIN {
                    answer.extend([function, len]);
                    answer.extend(block_values(self.controller, address, count.into(), arrival_ns));
                } else {
                    let values = self.span([high, low], len.into())?;
                    answer.extend([function, len]);
                    answer.extend_from_slice(values);
                }
            }
            [6, high, low, ref values @ ..] | [16, high, low, _, _, _, ref values @ ..] => {
                self.span([high, low], values.len())?.copy_from_slice(values);
                answer.extend(request.iter().take(5));
            }
            _ => return Err(ILLEGAL_FUNCTION),
        }
        Ok(())
    }

    fn span(&mut self, address: [u8; 2], len: usize) -> Result<&mut [u8], u8> {
        let start = 2 * usize::from(u16::from_be_bytes(address));
        self.bytes.get_mut(start..start + len).ok_or(ILLEGAL_ADDRESS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_return_what_was_written_and_bad_requests_get_exceptions() {
        let (mut registers, mut answer) = (Registers::new(0), Vec::new());
        let exchanges: [(&[u8], &[u8]); 5] = [
            (&[16, 0, 8, 0, 2, 4, 1, 2, 3, 4], &[16, 0, 8, 0, 2]),
            (&[6, 0, 9, 7, 7], &[6, 0, 9, 7, 7]),
            (&[3, 0, 8, 0, 2], &[3, 4, 1, 2, 7, 7]),
            (&[3, 0x0f, 0xff, 0, 2], &[0x83, ILLEGAL_ADDRESS]),
            (&[65], &[0xc1, ILLEGAL_FUNCTION]),
        ];
        for (request, expected) in exchanges {
            registers.execute(request, 0, &mut answer);
            assert_eq!(answer, expected);
        }
    }
}
