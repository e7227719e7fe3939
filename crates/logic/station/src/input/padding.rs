//! The byte or two that some adapters add behind each RTU request.
//!
//! A serial line ends a frame by silence, which TCP doesn't carry. So they may also be the start of
//! the next request. A checksum can pass by chance at a false start, so the start is chosen by what
//! the connection has shown, and given up only once no request can begin there.

use qgate_modbus::function::*;
use qgate_modbus::{Layouts, rtu};
use qgate_types::{Instant, TIMEOUT_MIN};

use super::PARTIAL_FRAME_TIME_MAX;
use super::framing::is_unfinished_request;
use crate::snapshot::{Moment, Offset};

pub(super) const PADDING_MAX: usize = 2;
/// What adapters are known to add. It stands in for a habit that has yet to show.
const USUAL: [&[u8]; 3] = [&[0], &[0, 0], b"\r\n"];

/// The bytes that came right behind the last request, until they are known to be one or the other.
#[derive(Default)]
pub(super) struct Padding {
    bytes: Vec<u8>,
    /// After this they can be the start of nothing.
    until: Instant,
    /// Until this they may come.
    expected_until: Instant,
    /// After this they are as likely to be the start of a request that comes in pieces.
    replied_at: Option<Instant>,
    /// How many came before it.
    early: usize,
    /// How many have been kept. Some may since have been handed back as a request's likely start.
    doubtful: usize,
    /// Whether `bytes` has all that has followed the last request.
    follows_request: bool,
    /// What stood between the last two requests.
    habit: Option<Vec<u8>>,
    /// That of the last request.
    pub(super) unit: u8,
}

/// A [`Padding`] in a snapshot.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct SavedPadding {
    bytes: Vec<u8>,
    /// Until when they can start a request, and until when they may come.
    ends: [Offset; 2],
    replied_at: Option<Offset>,
    /// How many came early, and how many are doubtful.
    counts: [usize; 2],
    follows_request: bool,
    habit: Option<Vec<u8>>,
    unit: u8,
}

impl SavedPadding {
    pub(super) fn is_sound(&self) -> bool {
        let [early, doubtful] = self.counts;
        self.bytes.len().max(early) <= doubtful && doubtful <= PADDING_MAX
    }

    pub(super) fn restore(self, moment: Moment) -> Padding {
        let Self { bytes, counts: [early, doubtful], follows_request, habit, unit, .. } = self;
        let [until, expected_until] = self.ends.map(|it| moment.restore(it));
        let replied_at = self.replied_at.map(|it| moment.restore(it));
        Padding {
            bytes,
            until,
            expected_until,
            replied_at,
            early,
            doubtful,
            follows_request,
            habit,
            unit,
        }
    }
}

impl Padding {
    pub(super) fn handle_request(&mut self, came_at: Instant) {
        self.settle();
        self.follows_request = true;
        // The station awaits its reply for that long, and so has no reason to begin another request.
        (self.expected_until, self.replied_at) = (came_at + TIMEOUT_MIN, None);
    }

    /// Nagle's rule holds them back until the request is acknowledged, which the reply may do.
    pub(super) fn handle_reply(&mut self, now: Instant) {
        (self.expected_until, self.replied_at) = (now + TIMEOUT_MIN, Some(now));
    }

    /// Whether `len` further bytes may be padding, if the last of them came `at` that time.
    pub(super) fn admits(&self, len: usize, at: Instant) -> bool {
        self.bytes.len() + len <= PADDING_MAX && at <= self.expected_until
    }

    pub(super) fn keep(&mut self, now: Instant, came_at: Instant, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.doubtful = self.doubtful.max(self.bytes.len());
        if self.replied_at.is_none_or(|it| came_at <= it) {
            self.early = self.bytes.len();
        }
        self.until = now + PARTIAL_FRAME_TIME_MAX;
    }

    pub(super) fn save(&self, moment: Moment) -> SavedPadding {
        SavedPadding {
            bytes: self.bytes.clone(),
            ends: [self.until, self.expected_until].map(|it| moment.save(it)),
            replied_at: self.replied_at.map(|it| moment.save(it)),
            counts: [self.early, self.doubtful],
            follows_request: self.follows_request,
            habit: self.habit.clone(),
            unit: self.unit,
        }
    }

    pub(super) fn clear(&mut self) {
        self.bytes.clear();
        (self.early, self.doubtful, self.follows_request) = (0, 0, false);
    }

    /// Notes that the kept bytes were padding.
    fn settle(&mut self) {
        if self.follows_request {
            self.bytes.clone_into(self.habit.get_or_insert_default());
        }
        self.clear();
    }

    /// What to put before the bytes that are read now.
    pub(super) fn bytes(&mut self, now: Instant) -> &[u8] {
        if self.until < now && !self.bytes.is_empty() {
            self.settle();
        }
        &self.bytes
    }

    /// Takes a `stream` that begins with them, and leaves off those that aren't part of its request.
    pub(super) fn strip<'a>(&mut self, layouts: Layouts<'_>, stream: &'a [u8]) -> &'a [u8] {
        if self.doubtful == 0 {
            return stream;
        }
        // The station has gone on without a reply.
        if self.replied_at.is_none() {
            self.early = 0;
        }
        let last = self.doubtful.min(stream.len());
        let likely = self.likely_len(stream).min(last);
        let parse = |start| rtu::Frame::parse_request(layouts, &stream[start..]);
        // With no more than its checksum to speak for it, a request must also be all that has come.
        let is_whole = |&start: &usize| {
            let Ok(Some(frame)) = parse(start) else { return false };
            let end = start + frame.wire_len();
            let is_plain = stream.len() - end <= PADDING_MAX || matches!(parse(end), Ok(Some(_)));
            start == likely && is_plain || self.is_all(&stream[..start], &stream[end..])
        };
        let may_begin = |&start: &usize| {
            let function = stream.get(start + 1);
            // What follows such a frame is more likely the middle of a longer one.
            let is_suspect =
                start < last && matches!((parse(start), parse(last)), (Ok(Some(_)), Ok(None)));
            parse(start).is_ok()
                && !(is_suspect && start == likely)
                && function.is_none_or(|it| (1..EXCEPTION_BIT).contains(it))
        };
        let mut starts = (likely..=last).chain((0..likely).rev());
        let zeros = stream[..last].iter().take_while(|&&byte| byte == 0).count();
        // A request that is just all that has come beats one that leaves a byte over.
        let is_exact = |&start: &usize| matches!(parse(start), Ok(Some(it)) if start + it.wire_len() == stream.len());
        let start = (likely..=zeros)
            .find(is_exact)
            .into_iter()
            .chain([likely, last, zeros.max(likely)])
            .find(is_whole)
            .or_else(|| starts.find(may_begin));
        let (padding, request) = stream.split_at(start.unwrap_or(likely));
        padding.clone_into(&mut self.bytes);
        request
    }

    /// Whether the whole frame that begins what [`Self::strip`] has left may be none, but padding and
    /// the start of a longer one. That is likely behind a zero, or if only the longer is for the last unit.
    pub(super) fn has_rival(&self, layouts: Layouts<'_>, stream: &[u8]) -> bool {
        let mut starts = 1..=self.doubtful.saturating_sub(self.bytes.len());
        !starts.is_empty()
            && matches!(rtu::Frame::parse_request(layouts, stream), Ok(Some(_)))
            && starts.any(|start| {
                let is_likely =
                    stream[start - 1] == 0 || stream[start] == self.unit && stream[0] != self.unit;
                is_likely && is_unfinished_request(layouts, &stream[start..])
            })
    }

    /// How many of the first bytes there is reason to take for padding.
    fn likely_len(&self, kept: &[u8]) -> usize {
        let len_if_kept = |habit: &[u8]| if kept.starts_with(habit) { habit.len() } else { 0 };
        let is_broadcast = matches!(*kept, [0, function, ..] if matches!(function, WRITE_COIL | WRITE_REGISTER | WRITE_COILS | WRITE_REGISTERS) && function != self.unit);
        let usual =
            || USUAL.into_iter().filter(|_| !is_broadcast).map(len_if_kept).fold(0, usize::max);
        self.habit.as_deref().map_or_else(usual, len_if_kept).max(self.early.min(kept.len()))
    }

    /// Whether what is `behind` a request is at most the same `padding` again, come as early as that did.
    fn is_all(&self, padding: &[u8], behind: &[u8]) -> bool {
        behind.is_empty() || self.replied_at.is_none() && padding.starts_with(behind)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qgate_modbus::RequestLength;

    use super::*;

    fn request(unit: u8, pdu: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        rtu::Frame { unit, pdu }.encode(&mut bytes);
        bytes
    }

    /// What is taken for the next request, if `first` comes just after a reply and `rest` later.
    fn after_a_reply(first: &[u8], rest: &[u8]) -> Vec<u8> {
        let declared = &[RequestLength { begins: vec![65], bytes: 8, counted: false }];
        let at = |ms| Instant::default() + Duration::from_millis(ms);
        let mut padding = Padding::default();
        padding.handle_request(at(0));
        padding.handle_reply(at(200));
        assert!(padding.admits(first.len(), at(210)));
        padding.keep(at(210), at(210), first);
        let stream = [padding.bytes(at(250)), rest].concat();
        padding.strip(Layouts { declared, ..Layouts::STANDARD }, &stream).to_vec()
    }

    #[test]
    fn stray_bytes_that_follow_the_reply_do_not_spoil_the_next_request() {
        for strays in [&[0][..], &[0xff], b"\r\n"] {
            for unit in 1..=247 {
                let next = request(unit, &[6, 0, 117, 0, 1]);
                assert_eq!(after_a_reply(strays, &next), next, "{strays:?}");
            }
        }
    }

    #[test]
    fn nor_do_they_if_that_comes_in_pieces() {
        let next = request(1, &[6, 0, 117, 0, 1]);
        for strays in [&[0][..], &[0xff], b"\r\n"] {
            assert_eq!(first_taken(&mut Padding::default(), Some(5), strays, &next, 4), next);
        }
    }

    /// The next request, if `kept` comes 10 ms after the last, and `rest` in pieces of `size`.
    fn first_taken(
        padding: &mut Padding,
        reply_ms: Option<u64>,
        kept: &[u8],
        rest: &[u8],
        size: usize,
    ) -> Vec<u8> {
        let at = |ms| Instant::default() + Duration::from_millis(ms);
        padding.handle_request(at(0));
        reply_ms.inspect(|&ms| padding.handle_reply(at(ms)));
        padding.keep(at(30), at(10), kept);
        let mut partial = Vec::new();
        for piece in rest.chunks(size) {
            let stream = [padding.bytes(at(50)), &partial, piece].concat();
            partial = padding.strip(Layouts::STANDARD, &stream).to_vec();
            if let Some(frame) = rtu::Frame::parse_request(Layouts::STANDARD, &partial).unwrap()
                && !padding.has_rival(Layouts::STANDARD, &partial)
            {
                return partial[..frame.wire_len()].to_vec();
            }
        }
        // Nothing more comes, so a frame that has waited for its rival is taken.
        if rtu::Frame::parse_request(Layouts::STANDARD, &partial).unwrap().is_some() {
            partial
        } else {
            Vec::new()
        }
    }

    #[test]
    fn a_stray_zero_makes_no_broadcast_of_the_start_of_the_next_request() {
        let next = request(6, &[&[16, 6, 0x80, 0, 13, 26][..], &[7; 26]].concat());
        assert!(matches!(
            rtu::Frame::parse_request(Layouts::STANDARD, &[&[0], &next[..7]].concat()),
            Ok(Some(_))
        ));
        for reply_ms in [Some(20), Some(5), None] {
            for size in 1..=next.len() {
                let taken = first_taken(
                    &mut Padding { unit: 6, ..Padding::default() },
                    reply_ms,
                    &[0],
                    &next,
                    size,
                );
                assert_eq!(taken, next, "{reply_ms:?}, {size}");
            }
        }
    }

    #[test]
    fn a_station_that_adds_nothing_may_send_any_broadcast_byte_by_byte() {
        for (high, reply_ms) in (0..=255).flat_map(|it| [(it, Some(5)), (it, None)]) {
            let (mut padding, next) = (Padding::default(), request(0, &[6, high, 3, 0, 1]));
            assert_eq!(first_taken(&mut padding, reply_ms, &next[..2], &next[2..], 1), next);
        }
    }

    fn unit_after_a_rare_zero(size: usize) -> u8 {
        let next = request(6, &[&[16, 6, 0x80, 0, 13, 26][..], &[7; 26]].concat());
        let mut padding = Padding::default();
        padding.handle_request(Instant::default());
        first_taken(&mut padding, Some(5), &[0], &next, size)[0]
    }

    #[test]
    fn a_rare_zero_makes_no_broadcast_wherever_the_pieces_end() {
        assert!((1..=35).all(|size| unit_after_a_rare_zero(size) == 6));
    }

    #[test]
    fn a_request_may_come_in_pieces_behind_a_stray_byte_that_came_before_the_reply() {
        let at = |ms| Instant::default() + Duration::from_millis(ms);
        let next = request(1, &[6, 0, 117, 0, 1]);
        // The byte that follows the reply is the request's first, or a second stray one.
        for (second, rest) in [(next[0], &next[1..]), (b'\n', &next[..])] {
            let mut padding = Padding::default();
            padding.handle_request(at(0));
            padding.handle_reply(at(20));
            padding.keep(at(21), at(1), b"\r");
            assert!(padding.admits(1, at(25)));
            padding.keep(at(25), at(25), &[second]);
            let half = [padding.bytes(at(30)), &rest[..3]].concat();
            let partial = padding.strip(Layouts::STANDARD, &half);
            let stream = [padding.bytes(at(35)), partial, &rest[3..]].concat();
            assert_eq!(padding.strip(Layouts::STANDARD, &stream), next);
        }
    }

    #[test]
    fn a_request_that_begins_just_then_keeps_its_start_even_if_its_rest_looks_like_another() {
        let inner = request(65, &[6, 0, 2, 4, 9]);
        let outer = request(1, &inner);
        for split in 1..=PADDING_MAX {
            for end in (split + 1..=outer.len()).filter(|&it| (split, it) != (1, 1 + inner.len())) {
                assert_eq!(after_a_reply(&outer[..split], &outer[split..end]), outer[..end]);
            }
        }
    }
}
