//! The requests that stations send. Each can be recognised, and its answer known, from its bytes.

use qgate_modbus::PDU_LEN_MAX;

use crate::records::Sent;

/// A write's first four registers hold its id.
pub(crate) const REGISTERS_MIN: u16 = 4;
pub(crate) const REGISTERS_MAX: u16 = 123;
/// Stations write to the lower half of a controller's registers and poll the upper half.
pub(crate) const REGISTER_COUNT: u16 = 4096;
pub(crate) const UNIT: u8 = 1;

/// Screens poll blocks from here on. Their first four registers hold the time of the request's
/// arrival at the controller, so that an answer which was fetched for an earlier poll shows.
pub(crate) const BLOCKS_FROM: u16 = 10_000;
pub(crate) const BLOCKS_MAX: u16 = 2048;

const BLOCK_REGISTERS: u16 = 20;
const POLLED_FROM: u16 = REGISTER_COUNT / 2;
const READ_REGISTERS: u8 = 3;
const WRITE_REGISTERS: u8 = 16;

/// Names one write of one run.
#[repr(C)]
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    bytemuck::Pod,
    bytemuck::Zeroable,
    serde::Serialize,
    serde::Deserialize,
)]
pub(crate) struct WriteId {
    /// Drawn for each cell and run, and never 0.
    pub(crate) tag: u32,
    /// Counts the cell's writes from 0, in the order scheduled.
    pub(crate) sequence: u32,
}

/// The part of a request that decides its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Request {
    function: u8,
    address: u16,
    count: u16,
}

/// Room for one PDU.
pub(crate) type Pdu = [u8; PDU_LEN_MAX];

impl WriteId {
    /// Builds the write. All of it follows from the id and `count`, so any change shows.
    pub(crate) fn encode(self, count: u16, pdu: &mut Pdu) -> (Request, usize) {
        let id = u64::from(self.tag) << 32 | u64::from(self.sequence);
        let mut random = fastrand::Rng::with_seed(id ^ u64::from(count) << 24);
        let address = random.u16(..POLLED_FROM - count);
        let request = Request { function: WRITE_REGISTERS, address, count };
        let len = 6 + 2 * usize::from(count);
        pdu[..5].copy_from_slice(&request.head());
        pdu[5] = 2 * count as u8;
        pdu[6..14].copy_from_slice(&id.to_be_bytes());
        random.fill(&mut pdu[14..len]);
        (request, len)
    }

    /// The id of a station's write. Anything else, or a damaged write, has tag 0.
    pub(crate) fn of(pdu: &[u8]) -> Self {
        let &[WRITE_REGISTERS, _, _, 0, count, _, a, b, c, d, e, f, g, h, ..] = pdu else {
            return Self::default();
        };
        if !(REGISTERS_MIN..=REGISTERS_MAX).contains(&count.into()) {
            return Self::default();
        }
        let (tag, sequence) = (u32::from_be_bytes([a, b, c, d]), u32::from_be_bytes([e, f, g, h]));
        let (id, mut expected) = (Self { tag, sequence }, [0; PDU_LEN_MAX]);
        let (_, len) = id.encode(count.into(), &mut expected);
        if pdu == &expected[..len] { id } else { Self::default() }
    }
}

impl Request {
    /// A poll of `count` registers, at a place that `place` picks.
    pub(crate) fn poll(place: u16, count: u16) -> Self {
        let address = POLLED_FROM + place % (REGISTER_COUNT - POLLED_FROM - count);
        Self { function: READ_REGISTERS, address, count }
    }

    /// A screen's poll.
    pub(crate) fn block(number: u16) -> Self {
        let address = BLOCKS_FROM + number * BLOCK_REGISTERS;
        Self { function: READ_REGISTERS, address, count: BLOCK_REGISTERS }
    }

    /// When the controller got the request behind this answer to a screen, if the answer is right.
    pub(crate) fn read_ns(self, answer: &[u8], controller: usize) -> Option<u64> {
        let read_ns = u64::from_be_bytes(answer.get(2..10)?.try_into().ok()?);
        let values = block_values(controller, self.address, self.count, read_ns);
        let expected = [self.function, 2 * self.count as u8].into_iter().chain(values);
        answer.iter().copied().eq(expected).then_some(read_ns)
    }

    /// What an answer makes of this request, as a constant of [`Sent`]. A wrong answer has none.
    pub(crate) fn fate(self, answer: &[u8], controller: usize) -> Option<u16> {
        if self.is_answered_by(answer, controller) {
            Some(Sent::ANSWERED)
        } else {
            self.is_refused_by(answer).then_some(Sent::REFUSED)
        }
    }

    /// The whole of a poll, and the whole answer to a write.
    pub(crate) fn head(self) -> [u8; 5] {
        let ([a, b], [c, d]) = (self.address.to_be_bytes(), self.count.to_be_bytes());
        [self.function, a, b, c, d]
    }

    pub(crate) fn is_refused_by(self, answer: &[u8]) -> bool {
        matches!(answer, &[function, _] if function == self.function | 0x80)
    }

    fn is_answered_by(self, answer: &[u8], controller: usize) -> bool {
        match answer {
            [READ_REGISTERS, len, values @ ..] if self.function == READ_REGISTERS => {
                let expected = (self.address..self.address + self.count)
                    .flat_map(|address| initial_value(controller, address).to_be_bytes());
                usize::from(*len) == values.len() && values.iter().copied().eq(expected)
            }
            _ => self.function == WRITE_REGISTERS && answer == self.head(),
        }
    }
}

/// Differs between controllers, so that a poll answered by the wrong one shows.
pub(crate) fn initial_value(controller: usize, address: u16) -> u16 {
    (controller as u16).wrapping_mul(40_503).wrapping_add(address.wrapping_mul(257))
}

/// The bytes of the screens' registers from `address` on, for a request that came at `read_ns`.
pub(crate) fn block_values(
    controller: usize,
    address: u16,
    count: u16,
    read_ns: u64,
) -> impl Iterator<Item = u8> {
    let rest =
        (REGISTERS_MIN..count).map(move |n| initial_value(controller, address.wrapping_add(n)));
    read_ns.to_be_bytes().into_iter().chain(rest.flat_map(u16::to_be_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_with_any_byte_changed_loses_its_identity() {
        let (id, mut pdu) = (WriteId { tag: 7, sequence: 99 }, [0; PDU_LEN_MAX]);
        for count in [REGISTERS_MIN, 16, REGISTERS_MAX] {
            let (_, len) = id.encode(count, &mut pdu);
            assert_eq!(WriteId::of(&pdu[..len]), id);
            for position in 0..len {
                let mut damaged = pdu;
                damaged[position] ^= 1;
                assert_ne!(WriteId::of(&damaged[..len]), id, "byte {position} of {len}");
            }
        }
    }

    #[test]
    fn a_screens_answer_names_its_time_and_fits_only_its_own_block() {
        let poll = Request::block(1);
        let values = block_values(5, poll.address, poll.count, 77);
        let answer: Vec<u8> = [3, 2 * poll.count as u8].into_iter().chain(values).collect();
        assert_eq!(poll.read_ns(&answer, 5), Some(77));
        assert_eq!(poll.read_ns(&answer, 6), None);
        assert_eq!(Request::block(2).read_ns(&answer, 5), None);
    }

    #[test]
    fn only_the_right_controller_answers_a_poll() {
        let poll = Request::poll(0, 1);
        let [high, low] = initial_value(5, POLLED_FROM).to_be_bytes();
        assert!(poll.is_answered_by(&[3, 2, high, low], 5));
        assert!(!poll.is_answered_by(&[3, 2, high, low], 6));
        assert!(!poll.is_answered_by(&poll.head(), 5));
    }
}
