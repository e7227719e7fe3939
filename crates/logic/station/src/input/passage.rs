//! A connection's bytes while it moves between nodes. Each keeps the time at which it first came.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use qgate_modbus::{Frame, Layouts};
use qgate_types::{CARRIED_BYTES_MAX, Instant, Now, RETRY_GAP};
use serde::{Deserialize, Serialize};

use super::padding::SavedPadding;
use super::{Framing, Input, InputState, Piece, READ_BYTES_MAX, Unsplit};
use crate::snapshot::Moment;
use crate::{Received, Socket};

/// About what a piece's times take in a snapshot.
const TIMES_BYTES: usize = 24;
/// For so long after a move, the former node may still pass bytes on.
const STRAGGLING_TIME_MAX: Duration = RETRY_GAP.saturating_mul(2);

#[derive(Default)]
pub(super) struct CarriedInput {
    /// What has been read from a socket and not yet split.
    held: VecDeque<(Piece, Vec<u8>)>,
    /// On the former node, all that it has given up, from the start of a frame on.
    passed: Vec<u8>,
    /// Set on the new node.
    stragglers: Option<ExpectedBytes>,
}

/// The bytes that reached the former node after the snapshot. They come through the new socket,
/// where they look fresh.
struct ExpectedBytes {
    expected_until: Instant,
    /// How many bytes the new socket has given.
    read: u64,
    /// Where they end, and a time before the first unread one came.
    end: u64,
    unread: Option<Now>,
}

/// An [`Input`] in a snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SavedInput {
    framing: Option<Framing>,
    padding: SavedPadding,
    /// Each with the ages of a [`Piece`]'s three times.
    pieces: Vec<([Duration; 3], Vec<u8>)>,
}

impl Input {
    /// Moves what lies in the socket aside. It stays readable if the stream ends, or the room.
    pub(crate) fn hold(&mut self, now: Now, socket: &mut impl Socket) -> io::Result<()> {
        let mut size: usize = self.held().map(|(it, _)| it.len + TIMES_BYTES).sum();
        let mut buffer = [0; READ_BYTES_MAX];
        while self.state == InputState::Readable && size < CARRIED_BYTES_MAX {
            let piece = self.receive(now, socket, &mut buffer)?;
            self.hung_up |= piece.is_some_and(|it| it.len == 0);
            let Some(piece) = piece.filter(|it| it.len > 0) else { break };
            let bytes = buffer[..piece.len].to_vec();
            self.passage.get_or_insert_default().held.push_back((piece, bytes));
            size += piece.len + TIMES_BYTES;
            // Nagle's algorithm would keep the next request in the station, where nothing dates it.
            socket.acknowledge();
        }
        Ok(())
    }

    /// When the first of the bytes that it holds came.
    pub(crate) fn held_since(&self) -> Option<Instant> {
        self.held().next().map(|(it, _)| it.received.last_byte)
    }

    /// The same for the first that aren't part of a whole poll.
    pub(crate) fn urgent_since(
        &self,
        layouts: Layouts<'_>,
        is_poll: impl Fn(&[u8]) -> bool,
    ) -> Option<Instant> {
        let stream = self.unsplit();
        let frames = whole_frames(self.framing.or(Some(Framing::Mbap)), layouts, &stream);
        let polls_end: usize = frames.take_while(|it| is_poll(it.0.pdu)).map(|it| it.1).sum();
        let mut end = self.partial.len();
        self.held().find_map(|(it, _)| {
            end += it.len;
            (end > polls_end).then_some(it.received.last_byte)
        })
    }

    /// Gives up all that it holds, with a time before the first of it came.
    pub(crate) fn take_held(&mut self) -> (Instant, Vec<u8>) {
        let CarriedInput { held, passed, .. } = &mut **self.passage.get_or_insert_default();
        let empty_at = held.front().map_or(self.empty_at, |(it, _)| it.empty_at);
        let bytes = Vec::from_iter(held.drain(..).flat_map(|(_, bytes)| bytes));
        passed.extend_from_slice(&bytes);
        (empty_at.instant, bytes)
    }

    /// Holds again the frames that it has given up, and that end in the last `lost` bytes or beyond.
    pub(crate) fn take_back(&mut self, now: Now, layouts: Layouts<'_>, lost: usize) {
        let CarriedInput { held, passed, .. } = &mut **self.passage.get_or_insert_default();
        let passed = std::mem::take(passed);
        let arrived = &passed[..passed.len().saturating_sub(lost)];
        let start: usize = whole_frames(self.framing, layouts, arrived).map(|(_, len)| len).sum();
        passed[start..].rchunks(READ_BYTES_MAX).for_each(|it| held.push_front(undated(now, it)));
    }

    /// All that it has not handed on.
    pub(crate) fn save(&self, moment: Moment) -> SavedInput {
        let now = moment.0;
        let ages = |&Piece { empty_at, received, .. }: &Piece| {
            [empty_at.instant, received.last_byte, received.time.instant].map(|it| now.since(it))
        };
        let begun = self.kept.as_deref().map_or([now.since(self.partial_since); 3], ages);
        let begun = Some((begun, self.partial.clone())).filter(|it| !it.1.is_empty());
        let held = self.held().map(|(it, bytes)| (ages(it), bytes.clone()));
        let pieces = begun.into_iter().chain(held).collect();
        SavedInput { framing: self.framing, padding: self.padding.save(moment), pieces }
    }

    /// Gives that up, since another node has it.
    pub(crate) fn forget_unsplit(&mut self) {
        self.passage.get_or_insert_default().passed = std::mem::take(&mut self.partial);
        (self.partial_since, self.kept) = (Instant::NEVER, None);
        self.take_held();
    }

    /// Carries on from what was saved between that `moment` and `now`. A deadline goes by the earliest
    /// that a piece can have come, and a record's date by the latest.
    pub(crate) fn restore(&mut self, now: Now, saved: SavedInput, moment @ Moment(at): Moment) {
        let piece = |([empty, last_byte, age], bytes): ([Duration; 3], Vec<u8>)| {
            let (len, time) = (bytes.len(), now.back_at(now.instant - age));
            let received = Received { len, last_byte: at - last_byte, time };
            (Piece { len, empty_at: now.back_at(at - empty), received, has_moved: true }, bytes)
        };
        let stragglers = Some(ExpectedBytes {
            expected_until: now.instant + STRAGGLING_TIME_MAX,
            read: 0,
            end: 0,
            unread: None,
        });
        self.passage = Some(Box::new(CarriedInput {
            held: saved.pieces.into_iter().map(piece).collect(),
            passed: Vec::new(),
            stragglers,
        }));
        (self.framing, self.padding) = (saved.framing, saved.padding.restore(moment));
    }

    /// Begins with the `open` requests of a lost holder. Their dates are not its business.
    pub(crate) fn inherit(&mut self, now: Now, open: &[u8]) {
        let held = open.chunks(READ_BYTES_MAX).map(|it| undated(now, it)).collect();
        self.passage = Some(Box::new(CarriedInput { held, ..CarriedInput::default() }));
        self.framing = Some(Framing::Mbap);
    }

    /// Whether it holds bytes, or another node may yet pass some on.
    pub(crate) fn is_moving(&self) -> bool {
        self.passage.as_ref().is_some_and(|it| !it.held.is_empty() || it.stragglers.is_some())
    }

    pub(crate) fn expect_stragglers(&mut self, bytes: Range<u64>, at: Now) -> io::Result<bool> {
        let Some(it) = self.passage.as_mut().and_then(|it| it.stragglers.as_mut()) else {
            return Ok(false);
        };
        if bytes.start != it.end {
            return Err(io::Error::other("some of its bytes were lost between the nodes"));
        }
        // Their station may have repeated them meanwhile.
        let is_unread = bytes.end > it.read;
        (it.end, it.unread) = (bytes.end, it.unread.or(is_unread.then_some(at)));
        Ok(true)
    }

    /// When the bytes of a `read` came, unless the former node has passed them on.
    pub(crate) fn came_straight(&self, read: &Unsplit<'_>) -> Option<Range<Instant>> {
        let Piece { empty_at, received, has_moved, .. } = read.piece;
        let stragglers = self.passage.as_ref().and_then(|it| it.stragglers.as_ref());
        let is_straight = !has_moved && stragglers.is_none_or(|it| it.read > it.end);
        is_straight.then_some(empty_at.instant..received.time.instant)
    }

    /// Forgets a move that is over. If bytes that the former node acknowledged have still not come,
    /// they never will, and the input ends.
    pub(crate) fn end_passage(&mut self, now: Instant, socket: &mut impl Socket) {
        let is_over = |it: &ExpectedBytes| now >= it.expected_until;
        let over = self.passage.take_if(|it| {
            self.state == InputState::Empty
                && it.held.is_empty()
                && it.passed.is_empty()
                && it.stragglers.as_ref().is_none_or(is_over)
        });
        if over.and_then(|it| it.stragglers).is_some_and(|it| it.read <= it.end)
            && lacks_bytes(socket)
        {
            self.end();
        }
    }

    /// All that has left the socket and has not been handed on.
    pub(crate) fn unsplit(&self) -> Vec<u8> {
        self.partial.iter().chain(self.held().flat_map(|(_, bytes)| bytes)).copied().collect()
    }

    fn held(&self) -> impl Iterator<Item = &(Piece, Vec<u8>)> {
        self.passage.iter().flat_map(|it| &it.held)
    }
}

impl SavedInput {
    /// Whether each piece is one that a read could have brought, on a connection that may have `had_request`.
    pub(crate) fn is_sound(&self, had_request: bool) -> bool {
        (self.framing.is_some() || !had_request)
            && self.pieces.iter().all(|(_, bytes)| (1..=READ_BYTES_MAX).contains(&bytes.len()))
            && self.padding.is_sound()
    }
}

impl CarriedInput {
    /// Takes the first piece that is held.
    pub(super) fn pop(&mut self, buffer: &mut [u8]) -> Option<Piece> {
        let (piece, bytes) = self.held.pop_front()?;
        buffer[..piece.len].copy_from_slice(&bytes);
        Some(piece)
    }

    /// How much of this `room` the next read may use. It ends with the stragglers, whose times differ.
    pub(super) fn next_read(&self, room: usize) -> usize {
        let left = self.stragglers.as_ref().map_or(0, |it| it.end.saturating_sub(it.read));
        if left == 0 { room } else { room.min(left as usize) }
    }

    /// Corrects the times of a piece from the socket. Whatever has waited behind stragglers gets
    /// their deadline too, until the socket `is_empty`.
    pub(super) fn backdate(
        &mut self,
        piece: Option<&mut Piece>,
        is_empty: bool,
        socket: &mut impl Socket,
    ) {
        let Some(ExpectedBytes { read, end, unread, .. }) = &mut self.stragglers else {
            return;
        };
        let are_stragglers = read < end;
        *read += piece.as_ref().map_or(0, |it| it.len as u64);
        if are_stragglers {
            // With two segments unacknowledged, a station repeats the second within two round trips.
            socket.acknowledge();
        }
        if let Some((piece, at)) = piece.zip(*unread) {
            (piece.empty_at, piece.received.last_byte) = (at, at.instant);
            if are_stragglers {
                piece.received.time.instant = at.instant;
            }
        }
        unread.take_if(|_| is_empty && read >= end);
    }
}

/// The whole frames at the start of `stream`, each with its size there.
fn whole_frames<'a>(
    framing: Option<Framing>,
    layouts: Layouts<'a>,
    mut stream: &'a [u8],
) -> impl Iterator<Item = (Frame<'a>, usize)> {
    let framing = framing.or_else(|| Framing::choose(layouts, stream, true).ok()?);
    std::iter::from_fn(move || {
        let (frame, len) = framing?.parse(layouts, stream).ok()??;
        stream = &stream[len..];
        Some((frame, len))
    })
}

fn undated(now: Now, bytes: &[u8]) -> (Piece, Vec<u8>) {
    let received = Received { len: bytes.len(), last_byte: now.instant, time: now };
    (Piece { len: bytes.len(), empty_at: now, received, has_moved: false }, bytes.to_vec())
}

pub(crate) fn lacks_bytes(socket: &mut impl Socket) -> bool {
    socket.locate().is_ok_and(|(it, _)| it.announced.wrapping_sub(it.expected).cast_signed() > 0)
}
