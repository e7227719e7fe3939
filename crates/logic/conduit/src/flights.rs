//! The datagrams that await their receipts, and what those tell of the path.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use qgate_types::Instant;

use crate::receipts::Receipts;
use crate::window::{self, Window};

/// What a datagram takes of the window beside its piece.
const OVERHEAD_BYTES: u64 = 128;
/// No more fit into the window.
const FLIGHTS_MAX: usize = (window::BYTES_MAX / OVERHEAD_BYTES) as usize;
/// The round trip is the median of this many, so that a stall doesn't count.
const SAMPLES: usize = 7;

pub(crate) struct Flights {
    /// How many datagrams have been sent.
    count: u64,
    awaited: VecDeque<Flight>,
    /// The pieces of those that a later one has overtaken.
    lost: VecDeque<Range<u64>>,
    window: Window,
    /// Newest first. Those not taken yet are zero, and a repeat that comes too soon does no harm.
    samples: [Duration; SAMPLES],
    round_trip: Duration,
}

struct Flight {
    number: u64,
    piece: Range<u64>,
    sent_at: Instant,
}

impl Flights {
    pub(crate) fn new() -> Self {
        let (count, awaited, lost, samples, round_trip) = Default::default();
        Self { count, awaited, lost, window: Window::FIRST, samples, round_trip }
    }

    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Whether the round trip rests on all of its samples.
    pub(crate) fn is_timed(&self) -> bool {
        !self.samples[SAMPLES - 1].is_zero()
    }

    /// Whether another piece may be sent, given how much of the stream the peer has.
    pub(crate) fn has_room(&self, acknowledged: u64) -> bool {
        let pieces = self.awaited.iter().map(|it| &it.piece).filter(|it| it.end > acknowledged);
        pieces.map(|it| it.end - it.start + OVERHEAD_BYTES).sum::<u64>() < self.window.bytes()
    }

    pub(crate) fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    /// Awaits a receipt for the latest datagram.
    pub(crate) fn push(&mut self, now: Instant, piece: Range<u64>) {
        if self.awaited.len() == FLIGHTS_MAX {
            self.awaited.pop_front();
        }
        self.awaited.push_back(Flight { number: self.count, piece, sent_at: now });
    }

    /// Settles each datagram up to the latest that has arrived, and says whether that one is news.
    pub(crate) fn handle_receipts(&mut self, now: Instant, receipts: Receipts) -> bool {
        let (mut is_news, mut arrived_bytes, mut lost_bytes) = (false, 0, 0);
        while let Some(flight) = self.awaited.pop_front_if(|it| it.number <= receipts.latest) {
            let Flight { number, piece, sent_at } = flight;
            if number == receipts.latest {
                self.note_round_trip(now.since(sent_at));
                is_news = true;
            }
            if receipts.contains(number) {
                arrived_bytes += piece.end - piece.start;
            } else if !piece.is_empty() {
                lost_bytes += piece.end - piece.start;
                self.lost.push_back(piece);
            }
        }
        self.window.handle_receipt(arrived_bytes, lost_bytes);
        is_news
    }

    pub(crate) fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    pub(crate) fn pop_lost(&mut self) -> Option<Range<u64>> {
        self.lost.pop_front()
    }

    /// Stops answering for the pieces that are under way. Their receipts still time the path.
    pub(crate) fn start_over(&mut self) {
        self.awaited.iter_mut().for_each(|flight| flight.piece = 0..0);
        self.lost.clear();
    }

    fn note_round_trip(&mut self, took: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = took.max(Duration::from_nanos(1));
        self.round_trip = *{ self.samples }.select_nth_unstable(SAMPLES / 2).1;
    }
}
