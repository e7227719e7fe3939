//! What a peer keeps of a connection's notes, so that it can carry that on when the holder is lost.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_modbus::Frame;
use qgate_types::{Instant, RETRY_GAP, SocketState};

use crate::ids::RECENT;
use crate::notes::{FirstNote, Note, Progress, stand_in};

/// An heir sends so much of the last replies again. A station that lacks more is reset.
const TAIL_BYTES: usize = 1400;
/// The frames that have ended are dropped once they may take this much.
const INPUT_SLACK: usize = 256;
/// By so much an heir's TCP timestamps lead, so that its station discards the former holder's segments.
const TIMESTAMP_LEAD: Duration = RETRY_GAP;

/// A connection at another node, as far as its notes go.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NotedConnection {
    /// Its numbers are those after the last byte that was read, and after the last that may have been sent.
    socket: SocketState,
    described_at: Instant,
    pub(crate) opened_at: Instant,
    pub(crate) round_trip: Duration,
    pub(crate) answers_probes: bool,
    /// Only the ids are known of the frames before this one.
    known_from: u32,
    /// The recent frames and the open ones, and the number of the first.
    pub(crate) input: Vec<u8>,
    pub(crate) first: u32,
    /// The reads that have brought those. The bytes before the first have no date.
    pub(crate) reads: VecDeque<NotedRead>,
    /// The input is trimmed when it has this length.
    trim_at: usize,
    /// Any further byte was first sent no earlier than this.
    pub(crate) clear_at: Instant,
    pub(crate) ids: (Option<u16>, u16),
    pub(crate) progress: Progress,
    tail: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct NotedRead {
    /// Where it begins in the input.
    pub(crate) start: usize,
    pub(crate) at: Instant,
    pub(crate) clear_at: Instant,
}

impl NotedConnection {
    /// One that no heir can carry on before its next note.
    pub fn new(note: FirstNote) -> Self {
        let FirstNote { mut socket, next, recent, begun, .. } = note;
        let unacknowledged = std::mem::take(&mut socket.unacknowledged);
        socket.sequences[1] = socket.sequences[1].wrapping_add(unacknowledged.len() as u32);
        let mut input = Vec::new();
        recent.iter().for_each(|&id| stand_in(id, &mut input));
        input.extend(begun);
        Self {
            socket,
            described_at: note.at,
            opened_at: note.opened_at,
            round_trip: note.round_trip,
            answers_probes: note.answers_probes,
            known_from: next,
            trim_at: input.len() + INPUT_SLACK,
            input,
            first: next.wrapping_sub(recent.len() as u32),
            reads: VecDeque::new(),
            clear_at: Instant::default(),
            ids: (None, 0),
            progress: Progress::default(),
            // The station has the byte before those, so any will do in its place.
            tail: [&[0], &unacknowledged[..]].concat(),
        }
    }

    /// Takes the next note.
    pub fn follow(&mut self, Note { reading, sent, progress }: Note<'_>) {
        self.progress = progress;
        let [read_end, sent_end] = &mut self.socket.sequences;
        *sent_end = sent_end.wrapping_add(sent.len() as u32);
        if self.tail.len() + sent.len() > 2 * TAIL_BYTES {
            self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        }
        self.tail.extend_from_slice(sent);
        let Some(it) = reading else { return };
        *read_end = read_end.wrapping_add(it.bytes.len() as u32);
        (self.clear_at, self.ids) = (it.at - Duration::from_millis(it.unseen_ms.into()), it.ids);
        if !it.bytes.is_empty() {
            let (start, clear_at) = (self.input.len(), self.clear_at);
            self.reads.push_back(NotedRead { start, at: it.at, clear_at });
            self.input.extend_from_slice(it.bytes);
            if self.input.len() >= self.trim_at {
                self.trim();
            }
        }
    }

    /// Its far end.
    pub fn station(&self) -> std::net::SocketAddr {
        self.socket.station
    }

    /// The number of its oldest open request, or else of its next.
    pub fn first_open(&self) -> u32 {
        self.progress.first_open
    }

    /// Whether every request that has ended has had its reply. The chain then has each such write.
    pub fn has_lost_nothing(&self) -> bool {
        !self.progress.has_silence
    }

    /// Whether the notes have all that an heir needs.
    pub fn is_whole(&self) -> bool {
        self.progress.is_plain
            && self.first_open().wrapping_sub(self.known_from).cast_signed() >= 0
            && self.start_of(self.first_open()).is_some()
    }

    /// A socket that has read all that was noted, and has had none of its last replies acknowledged.
    pub fn socket_at(&self, now: Instant) -> SocketState {
        let mut state = self.socket.after(now.since(self.described_at) + TIMESTAMP_LEAD);
        let tail = &self.tail[self.tail.len().saturating_sub(TAIL_BYTES)..];
        let [read_end, sent_end] = state.sequences;
        state.sequences[1] = sent_end.wrapping_sub(tail.len() as u32);
        state.unacknowledged = tail.to_vec();
        (state.windows[0], state.windows[4]) = (read_end, read_end);
        state
    }

    /// Whether its station has no timestamps, selective acknowledgements or window scaling.
    pub(crate) fn is_small_stack(&self) -> bool {
        let SocketState { timestamp, scales, has_sack, .. } = self.socket;
        timestamp.is_none() && scales.is_none() && !has_sack
    }

    /// Where the frame with this number begins in the input.
    pub(crate) fn start_of(&self, number: u32) -> Option<usize> {
        (0..number.wrapping_sub(self.first)).try_fold(0, |start, _| {
            Some(start + Frame::parse(&self.input[start..]).ok()??.wire_len())
        })
    }

    /// Forgets the frames that are neither open nor recent.
    fn trim(&mut self) {
        let first = self.first_open().wrapping_sub(RECENT);
        if first.wrapping_sub(self.first).cast_signed() > 0
            && let Some(len) = self.start_of(first)
        {
            self.input.drain(..len);
            self.first = first;
            if first.wrapping_sub(self.known_from).cast_signed() > 0 {
                self.known_from = first;
            }
            let gone = self.reads.partition_point(|it| it.start <= len);
            self.reads.drain(..gone.saturating_sub(1));
            self.reads.iter_mut().for_each(|it| it.start = it.start.saturating_sub(len));
        }
        self.trim_at = 2 * self.input.len() + INPUT_SLACK;
    }
}
