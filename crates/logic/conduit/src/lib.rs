//! A reliable byte stream between two nodes, on which a lost packet costs milliseconds.
//!
//! Each byte has a place in the stream, and may travel in a *frame* on a TCP connection or in a
//! *datagram*. The receiver takes whichever comes first.
//!
//! - The stream normally uses the connection.
//! - When its oldest bytes are overdue, one datagram repeats them.
//! - If a repeat brings the peer bytes that it lacked, it's a *repair*, and proves a loss. The stream
//!   then makes a *detour*: it goes by datagrams, until there has been no repair for ten seconds.
//! - If three repeats of the same bytes go unanswered, the stream returns to the connection.
//!
//! So a sound network carries little but TCP, and one that passes no datagrams works as TCP does.
//! This crate has no I/O or clock, and believes what it's given: the caller must authenticate each
//! datagram. `journal/lossy-peer-links.md` has the designs that lost.

#![forbid(unsafe_code)]

mod flights;
mod incoming;
mod outgoing;
mod receipts;
mod window;
mod wire;

use std::ops::Range;
use std::time::Duration;

use qgate_types::Instant;

use self::flights::Flights;
use self::incoming::{Arrival, Deframer, Incoming, Part};
use self::outgoing::Outgoing;
use self::receipts::Receipts;
use self::wire::{DatagramHeader, FrameHeader, Kind};

/// With a tag of 16 bytes, this is the 1,200 that QUIC expects every path to carry.
pub const DATAGRAM_BYTES_MAX: usize = 1184;
/// The stream has no room while the peer has yet to acknowledge this much.
pub const BACKLOG_BYTES_MAX: u64 = 2 << 20;

const PIECE_BYTES_MAX: u64 = (DATAGRAM_BYTES_MAX - DatagramHeader::LEN) as u64;
/// How long a detour outlasts its latest repair.
const DETOUR_TIME: Duration = Duration::from_secs(10);
/// Repeats of the same bytes after which a detour ends. Each further lot of them is spaced wider.
const TRIES_MAX: u32 = 3;
/// The longest pause between probes, which also keep a firewall's state alive.
const PROBE_GAP: Duration = Duration::from_secs(1);
/// Datagrams count as blocked once none has been answered for this long.
const BLOCKED_AFTER: Duration = Duration::from_secs(5);

/// One end of the two streams between two nodes.
///
/// After any input, and at [`Self::wake_at`], call [`Self::poll_datagram`] until it has no more, and
/// then [`Self::poll_frame`] if the connection has taken all earlier frames.
pub struct Conduit {
    beat: Duration,
    outgoing: Outgoing,
    /// Where the last frame ended.
    framed: u64,
    detour: Option<Detour>,
    flights: Flights,
    tries: Tries,
    probe_gap: Duration,
    probe_at: Instant,
    began_at: Instant,
    answered_at: Option<Instant>,
    counts: Counts,

    incoming: Incoming,
    deframer: Deframer,
    receipts: Receipts,
    /// When the peer must be told what has arrived, by each way, if nothing else has told it.
    receipt_at: Instant,
    acknowledge_at: Instant,
    peers_repairs: u64,
}

/// What one end has sent by datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Those that held a piece of the stream.
    pub pieces: u64,
    /// The repeats that brought the peer bytes which it lacked, as far as it has said.
    pub repairs: u64,
}

/// Something that no conduit would send. The streams can't go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// A header is incomplete.
    #[error("the peer sent a datagram that is too short")]
    Short,
    /// A piece can't lie where its header says.
    #[error("the peer sent bytes that have no place in its stream")]
    Misplaced,
    /// More is acknowledged than there is.
    #[error("the peer acknowledged bytes that were never sent")]
    Unsent,
}

/// The repeats of the stream's oldest bytes that have gone unanswered.
#[derive(Default)]
struct Tries {
    count: u32,
    /// Where the latest began, and when it was sent.
    start: u64,
    at: Instant,
}

struct Detour {
    until: Instant,
    /// Where the last original ended.
    sent: u64,
}

impl Conduit {
    /// Starts both streams. Each end must write at least once in each `beat`, which carries its
    /// acknowledgements. One that doesn't causes needless repeats.
    pub fn new(now: Instant, beat: Duration) -> Self {
        Self {
            beat,
            outgoing: Outgoing::default(),
            framed: 0,
            detour: None,
            flights: Flights::new(),
            tries: Tries::default(),
            probe_gap: beat,
            probe_at: now,
            began_at: now,
            answered_at: None,
            counts: Counts::default(),
            incoming: Incoming::default(),
            deframer: Deframer::default(),
            receipts: Receipts::default(),
            receipt_at: Instant::NEVER,
            acknowledge_at: Instant::NEVER,
            peers_repairs: 0,
        }
    }

    /// Adds to the stream. Memory stays bounded if the caller heeds [`Self::has_room`].
    pub fn write(&mut self, bytes: &[u8]) {
        self.outgoing.push(bytes);
    }

    /// Whether all that was written has been sent, and the peer is keeping up.
    pub fn has_room(&self) -> bool {
        self.unsent().is_empty()
            && self.outgoing.end() - self.outgoing.acknowledged() < BACKLOG_BYTES_MAX
    }

    /// Takes bytes from the connection, and appends what they add to the peer's `stream`.
    ///
    /// Give it all that the connection has before any datagram, or a needless repeat passes for a repair.
    pub fn handle_frames(
        &mut self,
        now: Instant,
        mut bytes: &[u8],
        stream: &mut Vec<u8>,
    ) -> Result<(), Violation> {
        while let Some(part) = self.deframer.take(&mut bytes)? {
            match part {
                Part::Header(FrameHeader { received, start, end }) => {
                    // A frame skips only what has been acknowledged.
                    if start > end.min(self.incoming.received()) {
                        return Err(Violation::Misplaced);
                    }
                    self.handle_acknowledgement(received, self.detour.is_none())?;
                }
                Part::Piece(start, piece) => {
                    self.incoming.insert(start, piece, stream);
                    self.acknowledge_at = self.acknowledge_at.min(now + self.beat * 2);
                }
            }
        }
        Ok(())
    }

    /// Takes a datagram, and appends what it adds to the peer's `stream`. A copy changes nothing.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        datagram: &[u8],
        stream: &mut Vec<u8>,
    ) -> Result<(), Violation> {
        let (header, piece) = DatagramHeader::take(datagram)?;
        if !self.receipts.is_new(header.number) {
            return Ok(());
        }
        self.handle_acknowledgement(header.received, true)?;
        if self.flights.handle_receipts(now, header.receipts) {
            (self.answered_at, self.probe_gap) = (Some(now), self.beat);
            self.probe_at = now + if self.flights.is_timed() { PROBE_GAP } else { self.beat };
        }
        if header.repairs > self.counts.repairs {
            self.counts.repairs = header.repairs;
            self.make_detour(now + DETOUR_TIME);
        }
        match self.incoming.insert(header.start, piece, stream) {
            Arrival::Refused => return Ok(()),
            Arrival::New if header.kind == Kind::Repeat => self.peers_repairs += 1,
            Arrival::New | Arrival::Known => {}
        }
        // The peer waits to hear of a gap, of a repeat, and of the bulk that fills its window.
        if header.number > self.receipts.latest + 1
            || header.kind == Kind::Repeat
            || datagram.len() == DATAGRAM_BYTES_MAX && self.receipt_at != Instant::NEVER
        {
            self.receipt_at = now;
        } else if header.kind != Kind::Receipt {
            self.receipt_at = self.receipt_at.min(now + self.receipt_delay());
        }
        self.receipts.insert(header.number);
        Ok(())
    }

    /// Appends the next datagram that is due, and says whether there was one.
    pub fn poll_datagram(&mut self, now: Instant, out: &mut Vec<u8>) -> bool {
        let Some((kind, piece)) = self.next_piece(now) else { return false };
        let (number, received) = (self.flights.next_number(), self.incoming.received());
        let (start, receipts, repairs) = (piece.start, self.receipts, self.peers_repairs);
        DatagramHeader { kind, number, received, start, receipts, repairs }.put(out);
        self.outgoing.send(piece.clone(), now + self.patience(), out);
        self.receipt_at = Instant::NEVER;
        self.counts.pieces += u64::from(!piece.is_empty());
        if kind == Kind::Original {
            self.acknowledge_at = Instant::NEVER;
        }
        if kind != Kind::Receipt {
            self.flights.push(now, piece);
        }
        true
    }

    /// Appends a frame for the connection, if one is due.
    pub fn poll_frame(&mut self, now: Instant, out: &mut Vec<u8>) {
        let piece = match self.unsent() {
            piece if self.detour.is_none() && !piece.is_empty() => piece,
            _ if now >= self.acknowledge_at => 0..0,
            _ => return,
        };
        FrameHeader { received: self.incoming.received(), start: piece.start, end: piece.end }
            .put(out);
        (self.framed, self.acknowledge_at) = (self.framed.max(piece.end), Instant::NEVER);
        self.outgoing.send(piece, now + self.beat + self.patience(), out);
    }

    /// When there is next something to send, given whether the connection could take a frame.
    pub fn wake_at(&self, can_frame: bool) -> Instant {
        let has_unsent = !self.unsent().is_empty();
        let is_ready = match self.detour {
            Some(_) => (has_unsent || self.flights.has_lost()) && self.has_window(),
            None => has_unsent && can_frame,
        };
        if is_ready {
            return Instant::default();
        }
        let acknowledge_at = if can_frame { self.acknowledge_at } else { Instant::NEVER };
        self.repeat_at().min(self.probe_at).min(self.receipt_at).min(acknowledge_at)
    }

    /// Has the next frame take all that the peer may lack. The kernel delivers that even after a close.
    pub fn end_detour(&mut self) {
        self.detour = None;
        self.flights.start_over();
    }

    /// Whether this end's stream goes by datagrams.
    pub fn is_on_detour(&self) -> bool {
        self.detour.is_some()
    }

    /// Whether datagrams have long gone unanswered.
    pub fn is_blocked(&self, now: Instant) -> bool {
        now >= self.answered_at.unwrap_or(self.began_at) + BLOCKED_AFTER
    }

    /// The counts so far.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// Only one that came the stream's own way shows that this way works.
    fn handle_acknowledgement(&mut self, received: u64, is_proof: bool) -> Result<(), Violation> {
        if received > self.outgoing.end() {
            return Err(Violation::Unsent);
        }
        self.outgoing.acknowledge(received);
        if is_proof && received > self.tries.start {
            self.tries.count = 0;
        }
        Ok(())
    }

    fn make_detour(&mut self, until: Instant) {
        if self.detour.is_none() {
            // All that the connection has in hand is stuck behind the loss.
            self.outgoing.start_over();
            self.flights.start_over();
            self.tries = Tries::default();
        }
        self.detour.get_or_insert(Detour { until, sent: 0 }).until = until;
    }

    fn next_piece(&mut self, now: Instant) -> Option<(Kind, Range<u64>)> {
        if self.detour.as_ref().is_some_and(|detour| now >= detour.until) {
            self.end_detour();
        }
        if let Some(piece) = self.next_repeat(now) {
            if piece.start == self.outgoing.acknowledged() {
                self.count_try(now);
            }
            return Some((Kind::Repeat, piece));
        }
        let piece = first_piece(self.unsent());
        if self.detour.is_some() && !piece.is_empty() && self.has_window() {
            self.detour.as_mut()?.sent = piece.end;
            Some((Kind::Original, piece))
        } else if now >= self.probe_at {
            self.probe_gap = (self.probe_gap * 2).min(PROBE_GAP);
            self.probe_at = now + self.flights.round_trip() + self.probe_gap;
            Some((Kind::Probe, 0..0))
        } else {
            (now >= self.receipt_at).then_some((Kind::Receipt, 0..0))
        }
    }

    fn next_repeat(&mut self, now: Instant) -> Option<Range<u64>> {
        while self.flights.has_lost() && (self.detour.is_none() || self.has_window()) {
            let piece = self.outgoing.owed(self.flights.pop_lost()?);
            if self.detour.is_some() && !piece.is_empty() {
                return Some(piece);
            }
        }
        (now >= self.repeat_at()).then(|| first_piece(self.outgoing.under_way()))
    }

    fn count_try(&mut self, now: Instant) {
        if self.tries.count == TRIES_MAX {
            self.end_detour();
        }
        self.tries =
            Tries { count: self.tries.count + 1, start: self.outgoing.acknowledged(), at: now };
    }

    fn repeat_at(&self) -> Instant {
        let gap = self.patience() * self.tries.count.div_ceil(TRIES_MAX).max(1);
        let at = self.outgoing.overdue_at().max(self.tries.at + gap);
        if self.is_blocked(at) { Instant::NEVER } else { at }
    }

    /// What has yet to be sent by the present way.
    fn unsent(&self) -> Range<u64> {
        let sent = self.detour.as_ref().map_or(self.framed, |detour| detour.sent);
        self.outgoing.owed(sent..self.outgoing.end())
    }

    fn has_window(&self) -> bool {
        self.flights.has_room(self.outgoing.acknowledged())
    }

    /// How long a receipt may wait for a datagram that would carry it.
    fn receipt_delay(&self) -> Duration {
        self.beat / 5
    }

    /// How long a datagram's receipt may take.
    fn patience(&self) -> Duration {
        self.flights.round_trip() * 5 / 4 + self.receipt_delay() * 3 / 2
    }
}

fn first_piece(range: Range<u64>) -> Range<u64> {
    range.start..range.end.min(range.start + PIECE_BYTES_MAX)
}
